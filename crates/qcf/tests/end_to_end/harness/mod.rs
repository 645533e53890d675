//! Runs `qcf` and starts clusters that always clean up.

mod cluster;
mod command;
mod proxy;
#[expect(unused_imports, reason = "only the relay's tests vary the delay")]
#[path = "../../../../qcf-io/src/testing/mod.rs"]
mod testing;

use std::time::Duration;

pub use self::{
    cluster::{ClusterSlot, TestClient, TestCluster},
    command::{Output, QcfCommand, run_qcf},
    proxy::SlowProxy,
};

/// Only a failing test waits this long.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs a third-party program, and asserts that it succeeds.
#[track_caller]
pub fn run_program(command: &mut std::process::Command) {
    let program = command.get_program().to_owned();
    let output = command.output().unwrap_or_else(|error| {
        panic!("cannot run {program:?}, which .ci/install installs: {error}")
    });
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(
        output.status.success(),
        "{program:?} ended with {}:\n{stdout}\n{stderr}",
        output.status
    );
}

/// Polls `condition` until it holds.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let outcome = qcf::cluster::poll_until(WAIT_TIMEOUT, || Ok(condition().then_some(())));
    assert!(outcome.unwrap().is_some(), "timed out waiting until {description}");
}

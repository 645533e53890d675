//! Cleanup that also happens when the launcher is killed.
//!
//! A guard is a `qcf cluster guard` process that reads a pipe from the launcher. The kernel closes
//! the pipe however the launcher ends, and the guard then kills the cluster's processes.

use std::{
    io::{self, Read, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Stdio},
};

use anyhow::{Context, Result};

use super::{
    layout::Layout,
    process::{Program, kill_processes},
};

/// What a guard does when its owner ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Cleanup {
    KillProcesses,
    /// Kill the processes, then remove the cluster directory.
    RemoveDirectory,
}

/// Cleans up a cluster directory when it is dropped or this process dies.
pub struct Guard(Child);

impl Guard {
    /// Starts a guard. `directory` need not hold a cluster yet.
    pub fn spawn(qcf: &Program, directory: &Path, cleanup: Cleanup) -> Result<Self> {
        let cleanup = clap::ValueEnum::to_possible_value(&cleanup).expect("no variant is skipped");
        let child = qcf
            .build_command()
            .args(["cluster", "guard", "--cleanup", cleanup.get_name(), "--dir"])
            .arg(std::path::absolute(directory)?)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            // A signal to the launcher's process group must not reach the guard.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run {}", qcf.path.display()))?;
        Ok(Self(child))
    }

    /// Ends the guard without a cleanup.
    pub fn release(mut self) -> Result<()> {
        let pipe = self.0.stdin.as_mut().expect("standard input is piped");
        pipe.write_all(b"\n").context("the guard process has exited")
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // `wait` closes the pipe first. The guard reports its own errors on standard error.
        drop(self.0.wait());
    }
}

/// The body of the guard process: cleans up if standard input ends without any data.
pub fn run_guard(directory: &Path, cleanup: Cleanup) -> Result<()> {
    if io::stdin().read_exact(&mut [0]).is_ok() {
        return Ok(());
    }
    kill_processes(&Layout::new(directory)?.list_processes())?;
    if cleanup == Cleanup::RemoveDirectory && directory.try_exists()? {
        std::fs::remove_dir_all(directory)
            .with_context(|| format!("cannot remove {}", directory.display()))?;
    }
    Ok(())
}

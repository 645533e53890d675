//! `qcf cluster replace`.

use std::time::Instant;

use serde_json::json;

use crate::{
    cluster::Cluster,
    outcome::{CommandResult, OrBadInput, Report},
    progress::Progress,
    runtime::Interrupt,
};

pub fn run(cluster: &Cluster, indexes: &[usize]) -> CommandResult {
    cluster.check_replacement(indexes).or_bad_input()?;
    let start_time = Instant::now();
    let interrupt = Interrupt::install()?;
    let progress = Progress::start("Replacing servers");
    let config = cluster.replace_servers(indexes, |message| {
        progress.set_message(message);
        interrupt.check()
    })?;
    let (epoch, version) = (config.epoch, config.roster.version);
    let text = format!(
        "Replaced servers {indexes:?} in {:.1} s. Roster version {version} serves epoch {epoch}.",
        start_time.elapsed().as_secs_f64()
    );
    Ok(Report::new(json!({ "replaced": indexes, "epoch": epoch, "roster_version": version }), text))
}

//! The role that runs one relay and samples it.

use std::sync::Arc;

use anyhow::Result;
use qcf::cluster::Process;

use super::{
    Host,
    clock::Clock,
    exchange::{Exchange, Topic},
    sampler::sample_process,
    wait_for_exit,
};
use crate::history::{HistoryWriter, ProcessKind};

pub(super) async fn run_relay(host: Arc<Host>, exchange: Exchange, index: usize) -> Result<()> {
    host.wait_for_network(&exchange).await?;
    let process = host.cluster.get_layout().get_relay(index);
    let mut config: toml::Table = std::fs::read_to_string(process.get_config_file())?.parse()?;
    config.insert("delay_ms".into(), i64::try_from(host.options.delays.relay_delay_ms)?.into());
    std::fs::write(process.get_config_file(), config.to_string())?;
    host.start_process(&process, &["qcf", "relay"]).await?;
    tokio::select! {
        result = sample_jobs(&host, &exchange, &process, index) => result,
        error = wait_for_exit(&process) => Err(error),
    }
}

async fn sample_jobs(
    host: &Host,
    exchange: &Exchange,
    process: &Process,
    index: usize,
) -> Result<()> {
    for (_, exchange) in host.list_pending_jobs(exchange).await? {
        let clock = Clock::new(exchange.wait_for(Topic::Start).await?);
        let path = host.get_part_path(Topic::RelayHistory(index));
        let writer = HistoryWriter::create(&path)?;
        tokio::select! {
            result = exchange.wait_for::<()>(Topic::Restore) => result?,
            never = sample_process(process, (ProcessKind::Relay, index), None, clock, &writer) => match never {},
        }
        writer.flush()?;
        exchange.upload_file(Topic::RelayHistory(index), &path).await?;
        exchange.wait_for::<()>(Topic::Done).await?;
    }
    Ok(())
}

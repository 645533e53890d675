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
    set_config_value(&process, "delay_ms", host.options.delays.relay_delay_ms)?;
    host.start_process(&process, &["qcf", "relay"]).await?;
    let sample_jobs = async {
        for (_, exchange) in host.list_pending_jobs(&exchange).await? {
            sample_job(&host, &exchange, &process, index).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = sample_jobs => result,
        error = wait_for_exit(&process) => Err(error),
    }
}

fn set_config_value(process: &Process, name: &str, value: u64) -> Result<()> {
    let mut config: toml::Table = std::fs::read_to_string(process.get_config_file())?.parse()?;
    config.insert(name.into(), i64::try_from(value)?.into());
    Ok(std::fs::write(process.get_config_file(), config.to_string())?)
}

/// Samples `process` during one trace, uploads the samples, and waits for the trace's end.
async fn sample_job(
    host: &Host,
    exchange: &Exchange,
    process: &Process,
    index: usize,
) -> Result<()> {
    let (identity, topic) = ((ProcessKind::Relay, index), Topic::RelayHistory(index));
    let clock = Clock::new(exchange.wait_for(Topic::Start).await?);
    let path = host.get_part_path(topic);
    let writer = HistoryWriter::create(&path)?;
    tokio::select! {
        result = exchange.wait_for::<()>(Topic::Restore) => result?,
        never = sample_process(process, identity, None, clock, &writer) => match never {},
    }
    writer.flush()?;
    exchange.upload_file(topic, &path).await?;
    exchange.wait_for(Topic::Done).await
}

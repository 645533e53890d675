//! The role that runs one mix, applies its faults and samples it.

use std::sync::Arc;

use anyhow::Result;
use qcf::cluster::Process;
use qcf_protocol::envelope::Role;

use super::{
    Host,
    clock::{Clock, convert_ms_to_us},
    exchange::{Exchange, Topic},
    relay::{sample_job, set_config_value},
    run_blocking, wait_for_exit,
};
use crate::{
    history::ProcessKind,
    trace::{MixAction, Trace},
};

const ARGUMENTS: &[&str] = &["qcf", "mix"];

pub(super) async fn run_mix(host: Arc<Host>, exchange: Exchange, index: usize) -> Result<()> {
    host.wait_for_network(&exchange).await?;
    let process = &host.cluster.get_layout().get_mix(index);
    set_config_value(process, "round_trip_ms", host.estimate_round_trip_ms())?;
    host.start_process(process, ARGUMENTS).await?;
    for (job, exchange) in host.list_pending_jobs(&exchange).await? {
        let run_faults = async {
            apply_faults(&host, &job.trace, &exchange, process, index).await?;
            watch_process(process, exchange.wait_for::<()>(Topic::Done)).await?
        };
        let (kind, topic) = (ProcessKind::Mix, Topic::MixHistory(index));
        tokio::try_join!(run_faults, sample_job(&host, &exchange, process, (kind, index), topic))?;
    }
    Ok(())
}

async fn apply_faults(
    host: &Host,
    trace: &Trace,
    exchange: &Exchange,
    process: &Process,
    index: usize,
) -> Result<()> {
    let clock = Clock::new(watch_process(process, exchange.wait_for(Topic::Start)).await??);
    let [entry, exit]: [usize; 2] = exchange.wait_for(Topic::Route).await?;
    for (times_ms, fault) in trace.list_mix_faults() {
        let [start_us, end_us] = [times_ms.start, times_ms.end].map(convert_ms_to_us);
        // A host that was restarted has missed the earlier faults.
        if index != (if fault.mix == Role::Entry { entry } else { exit })
            || end_us < clock.get_time_us()
        {
            continue;
        }
        watch_process(process, clock.sleep_until_us(start_us)).await?;
        let target = process.clone();
        run_blocking(move || match fault.action {
            MixAction::Kill => target.kill(),
            MixAction::Pause => target.pause(),
        })
        .await?;
        clock.sleep_until_us(end_us).await;
        process.resume()?;
        host.start_process(process, ARGUMENTS).await?;
    }
    Ok(())
}

/// Fails if `process` exits before `future` ends.
async fn watch_process<T>(process: &Process, future: impl Future<Output = T>) -> Result<T> {
    tokio::select! {
        output = future => Ok(output),
        error = wait_for_exit(process) => Err(error),
    }
}

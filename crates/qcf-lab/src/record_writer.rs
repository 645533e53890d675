//! Saves the records of a setup with their work, as notices are saved. Mixing them would add cover,
//! and take hours for a large backlog.

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use qcf_client::core::{Core, Outcome};
use qcf_protocol::{LogId, Receipt, Record, Submission, mixing::MixingSlot};

use crate::send::FREE_WORK;

const ATTEMPT_COUNT: usize = 8;

/// Returns the current slot, with the period and the expiry of a record with work.
pub async fn get_work_slot(core: &Core) -> Result<MixingSlot> {
    let fresh =
        retry(|| async { Ok(core.start_operation().get_fresh_checkpoint().await?) }).await?;
    let (network, time_ms) = (fresh.get_network(), fresh.get_time_ms());
    let terms = network.get_work_terms_at(time_ms).context("the network has no slots")?;
    let slot = network.get_mixing_slot(network.get_open_slots(time_ms).start)?;
    Ok(MixingSlot { period: terms.period, expiry_s: terms.expiry_s, ..slot })
}

/// Submits all of `records` at once, which are for a slot from [`get_work_slot`].
pub async fn save_records(core: &Core, records: Vec<(LogId, Record)>) -> Result<Vec<Receipt>> {
    let submit = |(log, record)| async move {
        match core
            .start_operation()
            .submit(&Submission { log, record, work: Some(FREE_WORK) })
            .await
        {
            Outcome::Saved(receipt) => Ok(*receipt),
            outcome => bail!("a record of the setup has the outcome {outcome:?}"),
        }
    };
    try_join_all(records.into_iter().map(|record| retry(move || submit(record)))).await
}

/// Returns the first success, or the last error of [`ATTEMPT_COUNT`] attempts.
pub async fn retry<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for _ in 1..ATTEMPT_COUNT {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) => tracing::warn!("Retrying a call of the setup: {error:#}"),
        }
    }
    attempt().await
}

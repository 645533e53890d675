//! Keeps this server's files of key shares in line with the ledger: erases those that are no longer
//! used, reports those that are missing, so that a repair deals them again, and those that have returned.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
};

use qcf_consensus::Runtime;
use qcf_mixnet::{DecodedKeySet, KeyShares};
use qcf_protocol::mixing::{ShareReport, Statement};

use super::{Environment, environment::RESUBMISSION_INTERVAL};
use crate::{
    ledger::mixing::Keys,
    replica::{Tip, time::RoundTrips},
};

/// Between two reads of a file that was valid.
const VALID_INTERVAL: RoundTrips = RoundTrips(600.0);
/// The same for a file that was missing, unreadable or invalid.
const MISSING_INTERVAL: RoundTrips = RoundTrips(50.0);

#[derive(Default)]
pub struct ShareFiles {
    /// [`Keys::list_numbers`] and [`Keys::next_number`] at the last successful erasure.
    kept_numbers: Option<(BTreeSet<u64>, u64)>,
    /// By the number of the file.
    checks: BTreeMap<u64, FileCheck>,
    next_report_ms: u64,
}

/// The result of the last read of a file.
struct FileCheck {
    has_shares: bool,
    expiry_ms: u64,
}

impl ShareFiles {
    /// An old tip, as after a restart, erases no later file.
    pub async fn erase_unused<E: Runtime>(
        &mut self,
        environment: &Environment<E>,
        keys: &Keys,
    ) -> anyhow::Result<()> {
        let kept_numbers = (keys.list_numbers(), keys.next_number);
        if self.kept_numbers.as_ref() == Some(&kept_numbers) {
            return Ok(());
        }
        let (source, (numbers, next_number)) = (environment.keys.clone(), kept_numbers.clone());
        let is_unused = move |number| number < next_number && !numbers.contains(&number);
        match environment.run_blocking(move || Ok(source.erase_mixing_shares(&is_unused))).await? {
            Ok(()) => self.kept_numbers = Some(kept_numbers),
            Err(error) => {
                tracing::error!("cannot erase the shares of an old mixing key: {error:#}");
                environment.sleep(RESUBMISSION_INTERVAL).await;
            }
        }
        Ok(())
    }

    pub async fn report_changes<E: Runtime>(
        &mut self,
        environment: &Environment<E>,
        tip: &Tip,
        keys: &Keys,
    ) -> anyhow::Result<()> {
        let now_ms = environment.get_now_ms();
        let is_due = now_ms >= self.next_report_ms && environment.is_current(tip);
        let Some((own_index, roster_keys)) = tip.membership.as_ref().filter(|_| is_due) else {
            return Ok(());
        };
        self.next_report_ms = now_ms + environment.convert_to_ms(RESUBMISSION_INTERVAL);
        self.checks.retain(|_, check| now_ms < check.expiry_ms);
        for key in keys.list_keys() {
            let (share_number, time_ms) = (key.share_number, tip.ledger.time_ms);
            let has_shares = match self.checks.entry(share_number) {
                Entry::Occupied(entry) => entry.get().has_shares,
                Entry::Vacant(entry) => {
                    let shares = load_valid_shares(environment, share_number, key.public.decode()?);
                    let has_shares = shares.await?.is_some();
                    let interval = if has_shares { VALID_INTERVAL } else { MISSING_INTERVAL };
                    let expiry_ms = now_ms + environment.convert_to_ms(interval);
                    entry.insert(FileCheck { has_shares, expiry_ms }).has_shares
                }
            };
            let report = ShareReport { share_number, has_shares, time_ms };
            if keys.check_share_report(*own_index, &report, time_ms).is_err() {
                continue;
            }
            match has_shares {
                true => tracing::info!(
                    number = key.number,
                    "reporting the shares of a mixing key as present"
                ),
                false => tracing::warn!(
                    number = key.number,
                    "no shares of a mixing key; requesting a repair"
                ),
            }
            let report = Statement::Shares(report);
            let report = report.sign(&tip.network, *own_index, &roster_keys.signing_key);
            environment.submit_transaction(Arc::new(report)).await?;
        }
        Ok(())
    }
}

/// Returns `None` unless the file `share_number` holds shares of `key_set`. It may hold those of dealings
/// that a complaint has replaced since.
pub async fn load_valid_shares<E: Runtime>(
    environment: &Environment<E>,
    share_number: u64,
    key_set: DecodedKeySet,
) -> anyhow::Result<Option<Arc<KeyShares>>> {
    let source = environment.keys.clone();
    let load = move || {
        let shares = source.load_mixing_shares(share_number).inspect_err(|error| {
            tracing::error!(share_number, "cannot read the shares of a mixing key: {error:#}")
        });
        Ok(shares.ok().flatten().filter(|shares| shares.verify(&key_set).is_ok()).map(Arc::new))
    };
    environment.run_blocking(load).await
}

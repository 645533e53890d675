//! Keeps this server's files of key shares in line with the ledger: erases those that are no longer
//! used, and reports those that are missing, so that a repair deals them again.

use std::{collections::BTreeSet, sync::Arc};

use qcf_consensus::Runtime;
use qcf_mixnet::{DecodedKeySet, KeyShares};
use qcf_protocol::mixing::Statement;

use super::{Environment, environment::RESUBMISSION_INTERVAL};
use crate::{
    ledger::mixing::Keys,
    replica::{Tip, time::RoundTrips},
};

/// Between two reads of a file that was valid.
const CHECK_INTERVAL: RoundTrips = RoundTrips(600.0);

#[derive(Default)]
pub struct ShareFiles {
    /// [`Keys::list_numbers`] and [`Keys::next_number`] at the last successful erasure.
    kept_numbers: Option<(BTreeSet<u64>, u64)>,
    /// The files that were valid when they were read, which counts until `expiry_ms`.
    valid_numbers: BTreeSet<u64>,
    expiry_ms: u64,
    next_report_ms: u64,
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

    pub async fn report_missing<E: Runtime>(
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
        if now_ms >= self.expiry_ms {
            self.valid_numbers.clear();
            self.expiry_ms = now_ms + environment.convert_to_ms(CHECK_INTERVAL);
        }
        for key in keys.list_keys() {
            let share_number = key.share_number;
            if self.valid_numbers.contains(&share_number)
                || !keys.takes_missing_shares(*own_index, share_number)
            {
                continue;
            }
            if load_valid_shares(environment, share_number, key.public.decode()?).await?.is_some() {
                self.valid_numbers.insert(share_number);
                continue;
            }
            tracing::warn!(number = key.number, "no shares of a mixing key; requesting a repair");
            let report = Statement::SharesMissing { share_number };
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

//! Saves the records of a setup as an exit does, under passes that the lab signs with the mixes'
//! keys. That skips the envelopes, and no rule of the servers.

use std::{collections::HashMap, time::Duration};

use anyhow::{Result, bail};
use qcf::{cluster::Cluster, runtime::get_unix_time_ms};
use qcf_client::core::Core;
use qcf_crypto::ed25519::{PublicKey, SigningKey};
use qcf_mix::Submitter;
use qcf_protocol::{LogId, Network, Receipt, Record, RecordGroup, Slot};
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

/// Groups are spread over this many ended slots, so that none reaches its pass limit.
const SLOT_COUNT: usize = 64;
const ATTEMPT_COUNT: usize = 8;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(120);

pub struct RecordWriter {
    core: Core,
    exits: HashMap<PublicKey, (SigningKey, Submitter)>,
}

impl RecordWriter {
    pub fn new(cluster: &Cluster, core: &Core) -> Result<Self> {
        let load_exit = |index| {
            let key = cluster.load_mix_config(index)?.load_identity_key()?;
            Ok((key.get_public_key(), (key.clone(), Submitter::new(core.clone(), key))))
        };
        let exits = (0..cluster.list_mixes().len()).map(load_exit).collect::<Result<_>>()?;
        Ok(Self { core: core.clone(), exits })
    }

    /// Returns the receipts of the one group that `create_records` returns for a slot. It is called
    /// again if that slot expires.
    pub async fn save_group(
        &self,
        create_records: impl Fn(Slot) -> Result<Vec<(LogId, Record)>>,
    ) -> Result<Vec<Receipt>> {
        for _ in 0..ATTEMPT_COUNT {
            let network = self.core.get_network();
            let Some(slot) = choose_ended_slot(&network) else {
                sleep(Duration::from_secs(1)).await;
                continue;
            };
            let (key, submitter) = &self.exits[&slot.exit];
            let group = RecordGroup::sign(&network, slot.number, create_records(slot)?, key);
            if let Some(receipts) = timeout(ATTEMPT_TIMEOUT, submitter.submit_group(&group)).await?
            {
                return Ok(receipts);
            }
        }
        bail!("no slot took a group of records in {ATTEMPT_COUNT} attempts")
    }
}

/// Returns a recent slot of the current period. The lab's clocks agree with the servers'.
fn choose_ended_slot(network: &Network) -> Option<Slot> {
    let now_ms = get_unix_time_ms();
    let period = network.get_schedule().get_period(now_ms);
    let numbers = (0..network.get_slot_at(now_ms).ok()?.number).rev().take(SLOT_COUNT);
    let slots = numbers.filter_map(|number| network.get_slot(number).ok());
    slots
        .filter(|slot| slot.period == period && slot.get_expiry_ms() > now_ms)
        .choose(&mut rand::rng())
}

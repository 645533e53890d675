//! The pages of the own mailbox that a revoked device has downloaded, and lacks the keys for.
//!
//! Its cursors move like those of any other device, since a server could recognize it by a repeated
//! download. The pages enter the page queue once it has registered again. Until then they are in blocks,
//! which an encrypted file does not tell from those of the inbox.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_profile::{BLOCK_SIZE, BlockKind};
use qcf_protocol::{Network, constants::RECORD_SIZE};

use super::{QueueAllowance, QueuedPage};
use crate::{
    Mailbox, WarningCause,
    profile::{Entry, Identity, StorageResult, Transaction},
};

/// Leaves a block 64 bytes for the other fields of a page.
const BLOCK_RECORD_COUNT: usize = (BLOCK_SIZE - 64) / RECORD_SIZE;

/// Describes the blocks of [`BlockKind::HeldPages`], each of which is a sequence of [`QueuedPage`].
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct HeldPages {
    block_count: u32,
    record_count: u64,
    periods: BTreeSet<u32>,
}

impl Entry for HeldPages {
    const TABLE: &'static str = "held_pages";
    type Key = ();

    fn get_key(&self) {}
}

impl Transaction<'_> {
    /// Moves the cursor past `page` and stores it untried, unless the held pages would exceed one window.
    pub(in crate::read) fn hold_page(
        &self,
        page: &QueuedPage,
        allowance: QueueAllowance,
    ) -> StorageResult<()> {
        let mut held = self.get::<HeldPages>(&())?.unwrap_or_default();
        if held.record_count + page.records.len() as u64 > allowance.window {
            return Ok(());
        }
        let Some(mut start) = self.advance_cursor(page, allowance)? else { return Ok(()) };
        // A concurrent registration has ended since the download began.
        if self.find_own_revocation()?.is_none() {
            return self.enqueue_page(page, start);
        }
        let mut block = match held.block_count.checked_sub(1) {
            Some(last_index) => self.read_block(BlockKind::HeldPages, last_index)?,
            None => Vec::new(),
        };
        for records in page.records[(start - page.start) as usize..].chunks(BLOCK_RECORD_COUNT) {
            let bytes = borsh::to_vec(&QueuedPage { start, records: records.to_vec(), ..*page })?;
            if block.is_empty() || block.len() + bytes.len() > BLOCK_SIZE {
                block.clear();
                held.block_count += 1;
            }
            block.extend(bytes);
            self.write_block(BlockKind::HeldPages, held.block_count - 1, &block)?;
            start += records.len() as u64;
            held.record_count += records.len() as u64;
        }
        held.periods.insert(page.log.period);
        self.put(&held)
    }

    /// Moves the held pages to the page queue, unless the device is revoked. A period that the servers had
    /// deleted before the latest registration has no new key, and gets a warning instead. So does every period
    /// if the revocation's entry has ended without a registration.
    pub(in crate::read) fn release_held_pages(&self, network: &Network) -> StorageResult<()> {
        let Some(held) = self.get::<HeldPages>(&())? else { return Ok(()) };
        let (None, Some(identity)) = (self.find_own_revocation()?, self.get::<Identity>(&())?)
        else {
            return Ok(());
        };
        let claim = identity.certificate.get_claim(&identity.address);
        let first_key_period = match self.get_last_generation()? {
            Some(it) if it.revokes(claim.get_key_generation(), claim.time_s) => u32::MAX,
            _ => claim.get_first_key_period(network),
        };
        for &period in held.periods.range(..first_key_period) {
            let (cause, schedule) = (WarningCause::Deleted, network.get_schedule());
            self.add_warning(Mailbox::Own, cause, period..period + 1, schedule)?;
        }
        for index in 0..held.block_count {
            let block = self.read_block(BlockKind::HeldPages, index)?;
            self.write_block(BlockKind::HeldPages, index, &[])?;
            let mut bytes = block.as_slice();
            while !bytes.is_empty() {
                let page = QueuedPage::deserialize(&mut bytes)?;
                if page.log.period >= first_key_period {
                    self.enqueue_page(&page, page.start)?;
                }
            }
        }
        self.delete::<HeldPages>(&()).map(drop)
    }

    pub(super) fn count_held_records(&self) -> StorageResult<u64> {
        Ok(self.get::<HeldPages>(&())?.map_or(0, |held| held.record_count))
    }

    /// Returns the first period with a held record of `mailbox` that a registration can still open.
    pub(crate) fn find_first_held_period(&self, mailbox: Mailbox) -> StorageResult<Option<u32>> {
        if mailbox.to_canonical() != Mailbox::Own {
            return Ok(None);
        }
        let Some(held) = self.get::<HeldPages>(&())? else { return Ok(None) };
        Ok(held.periods.range(self.get_first_retained_period()?..).next().copied())
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::{
        Record,
        registration::{AddressDigests, Generation, RevocationEntry, RevocationList, to_seconds},
    };

    use super::*;
    use crate::tests::{
        simulation::Simulation,
        user::{User, get_ada, get_bob},
    };

    /// journal/bugs/fixed/revocation/held-301.md
    #[tokio::test(start_paused = true)]
    async fn held_pages_get_a_warning_when_the_revocation_ends_without_a_registration() {
        let simulation = Simulation::new(4);
        let (ada, network) = (User::register(&simulation, &get_ada()), &simulation.initial_network);
        let generation =
            Generation { time_s: to_seconds(simulation.lock().ledger.time_ms), nonce: 1 };
        let (profile, core) = (ada.get_profile(), ada.get_core());
        let store_list = |addresses: &[_]| {
            let mut list = RevocationList::default();
            for address in addresses {
                let digest = AddressDigests::new(network, address).address;
                list.push_entry(RevocationEntry::new(&digest, generation));
            }
            core.adopt_revocations(list);
            profile
                .write(|it| it.merge_revocations(core).and(it.release_held_pages(network)))
                .unwrap();
            profile.get_completeness().unwrap().list_missed_periods()
        };
        assert!(store_list(&[get_ada()]).is_empty());
        let (log, records) = (simulation.get_log(&get_ada()), vec![Record([0; RECORD_SIZE])]);
        let page = QueuedPage { mailbox: Mailbox::Own, log, start: 0, records };
        let allowance = profile.get_snapshot().unwrap().get_queue_allowance(0, false);
        profile.write(|it| it.hold_page(&page, allowance)).unwrap();
        assert_eq!(profile.read(|it| it.count_held_records()).unwrap(), 1);
        assert_eq!(store_list(&[get_bob(), get_bob()]), [log.period]);
    }
}

//! The profile's copy of the list of revocations, and which devices of its address are revoked.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Digest, Network,
    registration::{Generation, RevocationList},
};

use super::{Device, Entry, Identity, StorageResult, Transaction};
use crate::Core;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StoredRevocations(RevocationList);

/// The unverified pages of an interrupted download of the list.
#[derive(BorshSerialize, BorshDeserialize)]
struct PartialRevocations(RevocationList);

/// What most transactions need of [`StoredRevocations`], which can have 160 kB.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct RevocationSummary {
    count: u32,
    /// The current one of the profile's address.
    generation: Option<Generation>,
}

/// The latest generation of the profile's address, kept after its entry has ended.
#[derive(BorshSerialize, BorshDeserialize)]
struct LastGeneration(Generation);

/// A generation that a revoking call on this profile has tried to introduce.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct OwnGeneration(pub Generation);

/// The generation under which a device has registered. One without a row has none.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct DeviceGeneration {
    pub id: Digest,
    pub generation: Generation,
}

impl Entry for StoredRevocations {
    const TABLE: &'static str = "revocations";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for PartialRevocations {
    const TABLE: &'static str = "partial_revocations";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for RevocationSummary {
    const TABLE: &'static str = "revocation_summary";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for LastGeneration {
    const TABLE: &'static str = "last_generation";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for OwnGeneration {
    const TABLE: &'static str = "own_generation";
    type Key = Generation;

    fn get_key(&self) -> Generation {
        self.0
    }
}

impl Entry for DeviceGeneration {
    const TABLE: &'static str = "device_generation";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Transaction<'_> {
    pub(crate) fn get_revocations(&self) -> StorageResult<RevocationList> {
        let stored =
            if self.has_revocations()? { self.get::<StoredRevocations>(&())? } else { None };
        Ok(stored.map(|stored| stored.0).unwrap_or_default())
    }

    /// Gives the later of the two lists to both the profile and `core`.
    pub(crate) fn merge_revocations(&self, core: &Core) -> StorageResult<()> {
        let stored_pages = self.get::<PartialRevocations>(&())?.map(|it| it.0);
        match core.exchange_partial_revocations(stored_pages.clone()) {
            pages if pages == stored_pages => {}
            Some(pages) => self.put(&PartialRevocations(pages))?,
            None => _ = self.delete::<PartialRevocations>(&())?,
        }
        let (list, summary) =
            (core.get_revocations(), self.get::<RevocationSummary>(&())?.unwrap_or_default());
        if list.get_count() < summary.count {
            core.adopt_revocations(self.get_revocations()?);
        } else if list.get_count() > summary.count {
            let network = core.get_network();
            self.apply_new_revocations(&network, &self.get_revocations()?, &list)?;
            if (list.get_count() - summary.count) as usize > list.get_entries().len() {
                self.record_missed_revocations()?;
            }
            self.put(&StoredRevocations(list.clone()))?;
            self.summarize_revocations(&network, &list)?;
        }
        Ok(())
    }

    /// Must follow each change of the stored `list` or of the identity.
    pub(super) fn summarize_revocations(
        &self,
        network: &Network,
        list: &RevocationList,
    ) -> StorageResult<()> {
        if list.get_count() == 0 {
            return Ok(());
        }
        let identity = self.get::<Identity>(&())?;
        let generation = identity.and_then(|it| list.get_generation(network, &it.address));
        if let Some(last_generation) = generation.or(self.get_last_generation()?) {
            self.put(&LastGeneration(last_generation))?;
        }
        self.put(&RevocationSummary { count: list.get_count(), generation })
    }

    /// Returns the current generation of the address, if it revokes a device that registered under
    /// `generation` at `time_s`.
    pub(super) fn find_revocation(
        &self,
        generation: Option<Generation>,
        time_s: u32,
    ) -> StorageResult<Option<Generation>> {
        Ok(self.get_address_generation()?.filter(|it| it.revokes(generation, time_s)))
    }

    /// Returns the generation that has revoked this profile's latest registration.
    pub(crate) fn find_own_revocation(&self) -> StorageResult<Option<Generation>> {
        let Some(Identity { certificate, .. }) = self.get(&())? else { return Ok(None) };
        self.find_revocation(certificate.get_key_generation(), certificate.time_s)
    }

    pub(crate) fn is_own_generation(&self, generation: Generation) -> StorageResult<bool> {
        Ok(self.get::<OwnGeneration>(&generation)?.is_some())
    }

    /// Returns whether another device has revoked this one. The profile cannot read that device's notice,
    /// so the holder of any revoked device may be the one who now reads the address's requests.
    pub(super) fn is_revoked_by_other_device(&self) -> StorageResult<bool> {
        self.find_own_revocation()?.map_or(Ok(false), |it| Ok(!self.is_own_generation(it)?))
    }

    pub(super) fn list_revoked_device_ids(&self) -> StorageResult<HashSet<Digest>> {
        let mut ids = HashSet::new();
        let Some(current) = self.get_address_generation()? else { return Ok(ids) };
        for Device { label, time_ms, .. } in self.list()? {
            let generation = self.get::<DeviceGeneration>(&label.id)?.map(|it| it.generation);
            ids.extend(current.revokes(generation, (time_ms / 1000) as u32).then_some(label.id));
        }
        Ok(ids)
    }

    pub(super) fn store_device_generation(
        &self,
        id: Digest,
        generation: Option<Generation>,
    ) -> StorageResult<()> {
        generation.map_or(Ok(()), |generation| self.put(&DeviceGeneration { id, generation }))
    }

    /// Returns the latest generation that the profile has known its address to have.
    pub(crate) fn get_last_generation(&self) -> StorageResult<Option<Generation>> {
        Ok(self.get_address_generation()?.or(self.get::<LastGeneration>(&())?.map(|it| it.0)))
    }

    pub(super) fn get_revocation_count(&self) -> StorageResult<u32> {
        Ok(self.get::<RevocationSummary>(&())?.map_or(0, |summary| summary.count))
    }

    /// Returns whether any address of the network has revoked a device.
    pub(super) fn has_revocations(&self) -> StorageResult<bool> {
        Ok(self.get::<RevocationSummary>(&())?.is_some())
    }

    fn get_address_generation(&self) -> StorageResult<Option<Generation>> {
        Ok(self.get::<RevocationSummary>(&())?.and_then(|summary| summary.generation))
    }
}

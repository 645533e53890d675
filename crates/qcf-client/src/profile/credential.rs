//! The registered address of a profile, and its keys.

use std::{collections::BTreeMap, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{ed25519, ibe::IdentityKey};
use qcf_protocol::{
    Address, Digest, Network,
    archive::{is_archive, is_deleted},
    registration::{Claim, Generation, OwnershipCertificate},
};
use zeroize::ZeroizeOnDrop;

use super::{
    Device, Entry, Mailbox, Profile, ProfileError, ProfileErrorKind, StorageResult, Subscription,
    Transaction, devices::compute_device_id, revocations::OwnGeneration,
};
use crate::{Error, InputError, register::RegisterError};

/// The result of one registration.
#[derive(Clone)]
pub struct Credential {
    pub address: Address,
    pub device_key: ed25519::SigningKey,
    /// The sum of the sender tokens.
    pub certificate: OwnershipCertificate,
    /// The identity key of each period.
    pub keys: BTreeMap<u32, IdentityKey>,
    /// That of each notice archive.
    pub archive_keys: BTreeMap<u32, IdentityKey>,
    /// The key of each period under each generation of an address that has revoked devices, oldest
    /// generation first.
    pub generation_keys: Vec<(u32, Generation, IdentityKey)>,
}

/// The latest registration, with the keys of earlier ones that are still needed.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    pub address: Address,
    pub certificate: OwnershipCertificate,
    /// The last period that any registration has covered.
    pub last_period: u32,
    device_key: Secret<32>,
    keys: BTreeMap<u32, Secret<96>>,
}

/// Those of [`Credential::generation_keys`] that are still needed, in the same order.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct GenerationKeys(Vec<(u32, Generation, Secret<96>)>);

/// The device id of a registration that this profile has started. Whoever has copied the profile can
/// register with its device key again, so that key does not identify it.
#[derive(BorshSerialize, BorshDeserialize)]
struct OwnClaim(Digest);

/// A device key from [`Profile::add_device_key`], whose claim is unknown.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct OwnDevice(pub ed25519::PublicKey);

/// A device key from an earlier release, whose claim is unknown but no later than `max_time_s`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct EarlierDeviceKey {
    pub key: ed25519::PublicKey,
    pub max_time_s: u32,
}

#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct Secret<const SIZE: usize>([u8; SIZE]);

impl Entry for Identity {
    const TABLE: &'static str = "identity";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for GenerationKeys {
    const TABLE: &'static str = "generation_keys";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for OwnClaim {
    const TABLE: &'static str = "own_claim";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

impl Entry for OwnDevice {
    const TABLE: &'static str = "device";
    type Key = ed25519::PublicKey;

    fn get_key(&self) -> Self::Key {
        self.0
    }
}

impl Entry for EarlierDeviceKey {
    const TABLE: &'static str = "earlier_device_key";
    type Key = ed25519::PublicKey;

    fn get_key(&self) -> Self::Key {
        self.key
    }
}

impl Identity {
    pub fn get_device_key(&self) -> ed25519::SigningKey {
        ed25519::SigningKey::from_bytes(&self.device_key.0)
    }

    pub fn list_key_periods(&self, mailbox: Mailbox) -> Vec<u32> {
        let periods = self.keys.keys().copied();
        let get_mailbox =
            |period| if is_archive(period) { Mailbox::NoticeArchive } else { Mailbox::Own };
        periods.filter(|period| get_mailbox(*period) == mailbox).collect()
    }

    pub fn get_identity_key(&self, period: u32) -> StorageResult<Option<IdentityKey>> {
        self.keys.get(&period).map(|key| key.decode_key(period)).transpose()
    }
}

impl Secret<96> {
    fn decode_key(&self, period: u32) -> StorageResult<IdentityKey> {
        IdentityKey::from_bytes(&self.0).map_err(|error| {
            ProfileErrorKind::Damaged(format!("the key of period {period} is invalid: {error}"))
        })
    }
}

impl Profile {
    /// Returns the registered address.
    pub fn get_address(&self) -> Result<Option<Address>, ProfileError> {
        Ok(self
            .read(|transaction| transaction.get::<Identity>(&()))?
            .map(|identity| identity.address))
    }

    /// Returns the first and the last period whose key the profile holds.
    pub fn get_key_periods(&self) -> Result<Option<RangeInclusive<u32>>, ProfileError> {
        let identity = self.read(|transaction| transaction.get::<Identity>(&()))?;
        Ok(identity.and_then(|identity| {
            Some(*identity.list_key_periods(Mailbox::Own).first()?..=identity.last_period)
        }))
    }

    /// Returns the identity key of `period`, for an audit. It opens every record to the registered
    /// address in that period, and a copy outlives the profile's erasure of old keys. Records after a
    /// revocation need [`Self::export_generation_keys`].
    pub fn export_identity_key(&self, period: u32) -> Result<Option<IdentityKey>, ProfileError> {
        self.read(|transaction| match transaction.get::<Identity>(&())? {
            Some(identity) => identity.get_identity_key(period),
            None => Ok(None),
        })
    }

    /// Like [`Self::export_identity_key`], for each of [`Credential::generation_keys`].
    pub fn export_generation_keys(
        &self,
    ) -> Result<Vec<(u32, Generation, IdentityKey)>, ProfileError> {
        self.read(|transaction| transaction.list_generation_keys())
    }

    /// Marks a device key as this profile's, so that its notice raises no warning. Once the address has
    /// revoked devices, only [`Self::store_credential`] does that.
    pub fn add_device_key(&self, key: ed25519::PublicKey) -> Result<(), ProfileError> {
        self.write(|transaction| transaction.put(&OwnDevice(key)))
    }

    /// Stores a registration on `network`. Keys, cursors and messages of earlier registrations
    /// remain.
    pub fn store_credential(
        &self,
        network: &Network,
        credential: &Credential,
    ) -> Result<(), Error> {
        self.store_registration(network, credential, None)
    }

    /// With the `device_name` of a registration that this profile has made, also schedules a read of
    /// the notice archive.
    pub(crate) fn store_registration(
        &self,
        network: &Network,
        credential: &Credential,
        device_name: Option<&str>,
    ) -> Result<(), Error> {
        self.write(|transaction| {
            let previous = transaction.get::<Identity>(&())?;
            if previous.as_ref().is_some_and(|previous| previous.address != credential.address) {
                return Ok(Err(InputError::OtherAddress.into()));
            }
            let claim = credential.certificate.get_claim(&credential.address);
            // A call that was suspended before this commit must not replace a later revoking registration.
            if device_name.is_some() && transaction.get_revocations()?.is_revoked(network, &claim) {
                return Ok(Err(RegisterError::Superseded.into()));
            }
            transaction.store_network(network)?;
            let mut keys = previous.map(|previous| previous.keys).unwrap_or_default();
            keys.extend(
                credential
                    .keys
                    .iter()
                    .chain(&credential.archive_keys)
                    .map(|(period, key)| (*period, Secret(*key.as_bytes()))),
            );
            // `update_starts` adds the periods that an outage has extended.
            let subscription =
                transaction.get::<Subscription>(&Mailbox::Own)?.unwrap_or_else(|| Subscription {
                    first_promised_period: claim.get_period(network).saturating_sub(1),
                    ..Subscription::new(Mailbox::Own, keys.keys().copied().min().unwrap_or(0))
                });
            // The new keys may open periods that the last download left out.
            transaction.put(&Subscription { due_time_ms: None, ..subscription })?;
            transaction.add_own_claim(&claim)?;
            let device = Device::from_own_claim(network, &claim, device_name.unwrap_or_default());
            transaction.store_own_device(&device)?;
            transaction.store_device_generation(device.label.id, claim.get_key_generation())?;
            transaction.add_generation_keys(&credential.generation_keys)?;
            // Without cursors, a renewal reads what a first registration would.
            if let Some((_, archive)) = device_name.zip(credential.archive_keys.keys().next()) {
                transaction.put(&Subscription::new(Mailbox::NoticeArchive, *archive))?;
            }
            transaction.put(&Identity {
                address: credential.address.clone(),
                certificate: credential.certificate.clone(),
                last_period: keys.keys().copied().rfind(|it| !is_archive(*it)).unwrap_or_default(),
                device_key: Secret(*credential.device_key.to_bytes()),
                keys,
            })?;
            transaction.update_starts(network.get_schedule())?;
            transaction.update_desk_subscriptions(&transaction.extend_network(network)?)?;
            transaction.summarize_revocations(network, &transaction.get_revocations()?)?;
            Ok(Ok(()))
        })?
    }
}

impl Transaction<'_> {
    pub(crate) fn add_own_claim(&self, claim: &Claim) -> StorageResult<()> {
        if let Some(generation) = claim.get_key_generation().filter(|_| claim.scope.is_revoking) {
            self.put(&OwnGeneration(generation))?;
        }
        self.put(&OwnClaim(compute_device_id(claim)))
    }

    pub(crate) fn remove_own_claim(&self, claim: &Claim) -> StorageResult<()> {
        self.delete::<OwnClaim>(&compute_device_id(claim)).map(drop)
    }

    pub(crate) fn is_own_claim(&self, claim: &Claim) -> StorageResult<bool> {
        let earlier_key = self.get::<EarlierDeviceKey>(&claim.device_key)?;
        let has_own_key = earlier_key.is_some_and(|it| claim.time_s <= it.max_time_s)
            || self.get::<OwnDevice>(&claim.device_key)?.is_some();
        Ok(self.get::<OwnClaim>(&compute_device_id(claim))?.is_some()
            || (claim.get_key_generation().is_none() && has_own_key))
    }

    pub(crate) fn list_generation_keys(
        &self,
    ) -> StorageResult<Vec<(u32, Generation, IdentityKey)>> {
        let GenerationKeys(keys) = self.get(&())?.unwrap_or_default();
        keys.iter().map(|(period, it, key)| Ok((*period, *it, key.decode_key(*period)?))).collect()
    }

    /// A stored key that `new_keys` lacks is of an earlier generation or period.
    fn add_generation_keys(
        &self,
        new_keys: &[(u32, Generation, IdentityKey)],
    ) -> StorageResult<()> {
        if new_keys.is_empty() {
            return Ok(());
        }
        let GenerationKeys(mut keys) = self.get(&())?.unwrap_or_default();
        keys.retain(|old| !new_keys.iter().any(|new| (new.0, new.1) == (old.0, old.1)));
        keys.extend(
            new_keys.iter().map(|(period, it, key)| (*period, *it, Secret(*key.as_bytes()))),
        );
        self.put(&GenerationKeys(keys))
    }

    pub(crate) fn erase_keys_before(&self, first_kept_period: u32) -> StorageResult<()> {
        let GenerationKeys(mut keys) = self.get(&())?.unwrap_or_default();
        if keys.extract_if(.., |(period, ..)| *period < first_kept_period).count() > 0 {
            self.put(&GenerationKeys(keys))?;
        }
        let Some(mut identity) = self.get::<Identity>(&())? else { return Ok(()) };
        let key_count = identity.keys.len();
        identity.keys.retain(|period, _| !is_deleted(*period, first_kept_period));
        if identity.keys.len() < key_count { self.put(&identity) } else { Ok(()) }
    }
}

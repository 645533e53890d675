//! The part of an unfinished registration that survives the process.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{ed25519, multisig};
use qcf_protocol::{
    Address, Network, Roster, Schedule, ServerIndex,
    registration::{
        Claim, ClaimScope, CodeMac, Delegation, DeviceName, PostedNotice, RevocationList,
        to_seconds,
    },
};
use zeroize::ZeroizeOnDrop;

use super::{Code, notice::PendingNotice};
use crate::{
    Client, Profile, ProfileError,
    core::FreshCheckpoint,
    profile::{Entry, Identity, StorageResult, Transaction},
};

/// The candidates that are kept for one server until it has refused them. The true code is lost if
/// it arrives behind this many false ones, which takes 45 MB of mail.
const MAX_CANDIDATE_COUNT: usize = 1 << 20;
/// A claim without a code or a token is resumed only if it stays valid for this long, since its mail
/// may be delayed.
const MIN_REMAINING_LIFETIME_S: u32 = 1800;
/// A device with a roughly correct clock can predict a claim's time at this resolution.
const TIME_STEP_S: u32 = 60;

/// What the profile holds of a registration that has not finished.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct UnfinishedRegistration {
    pub address: Address,
    /// Whether the servers have been asked to mail codes.
    pub uses_codes: bool,
    /// The servers whose code is stored.
    pub code_count: usize,
    /// Whether it needs [`RegisterOptions::revoke_others`](super::RegisterOptions::revoke_others).
    pub is_revoking: bool,
}

/// Shares are not kept. The codes are, because they earn tokens under any later roster too.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Attempt {
    /// What the codes or the email prove.
    pub claim: Claim,
    device_seed: DeviceSeed,
    /// Whether a quorum has accepted the request for a challenge mail. An overload resets it, so that the
    /// next call repeats that request.
    pub is_challenged: bool,
    /// The candidates for the servers' codes, by the index that their mail names. The first server
    /// that accepts the request for its mail gets an empty entry, and no entry is removed.
    pub codes: BTreeMap<ServerIndex, BTreeSet<CodeMac>>,
    pub notice: Option<PostedNotice>,
    pub device_name: DeviceName,
    /// Stored as a row of its own.
    #[borsh(skip)]
    pub responses: Responses,
    /// Stored as a row of its own.
    #[borsh(skip)]
    pub pending_notice: Option<PendingNotice>,
    /// The device key of a revoking call. It is not stored, and neither are its tokens and its notice.
    #[borsh(skip)]
    pub delegate_key: Option<ed25519::SigningKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum AttemptStatus {
    /// It is stored or suspended.
    Unfinished,
    Registered,
    Discarded,
}

/// What the servers have sent, unverified. On a slow link, a 30 s slice has time for one step, so
/// the next slice must not repeat it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Responses {
    /// The roster whose servers sent `tokens`.
    pub roster_version: u32,
    pub tokens: BTreeMap<ServerIndex, multisig::Signature>,
    /// The collected emails that no honest server has refused for good.
    pub emails: BTreeSet<Vec<u8>>,
}

/// An attempt that a call for another address has replaced before it had a code. Either address may be
/// the mistyped one, so the mails of both must work.
#[derive(BorshSerialize, BorshDeserialize)]
struct SuspendedAttempt(Attempt, Responses);

#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct DeviceSeed([u8; 32]);

impl Entry for Attempt {
    const TABLE: &'static str = "registration";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for SuspendedAttempt {
    const TABLE: &'static str = "suspended_registration";
    type Key = ed25519::PublicKey;

    fn get_key(&self) -> Self::Key {
        self.0.claim.device_key
    }
}

impl Entry for Responses {
    const TABLE: &'static str = "registration_responses";
    type Key = ();

    fn get_key(&self) {}
}

impl Entry for PendingNotice {
    const TABLE: &'static str = "registration_notice";
    type Key = ();

    fn get_key(&self) {}
}

impl Attempt {
    pub fn new(address: &Address, time_s: u32) -> Self {
        let device_key = ed25519::SigningKey::generate(&mut rand::rng());
        Self {
            claim: Claim {
                address: address.clone(),
                device_key: device_key.get_public_key(),
                time_s,
                scope: ClaimScope::default(),
            },
            device_seed: DeviceSeed(*device_key.to_bytes()),
            is_challenged: false,
            codes: BTreeMap::new(),
            notice: None,
            device_name: DeviceName::default(),
            responses: Responses::default(),
            pending_notice: None,
            delegate_key: None,
        }
    }

    /// Returns whether this attempt still earns the keys of a future period.
    pub fn is_resumable(&self, fresh: &FreshCheckpoint) -> bool {
        let margin_s = if self.has_proof() { 0 } else { MIN_REMAINING_LIFETIME_S };
        self.claim.check_time(to_seconds(fresh.get_time_ms()).saturating_add(margin_s)).is_ok()
            && fresh.get_period() < *self.claim.get_periods(fresh.get_network()).end()
    }

    /// Returns whether one of `codes` is new. Those of other registrations go to `on_foreign_code`.
    pub fn add_codes(
        &mut self,
        network: &Network,
        codes: impl IntoIterator<Item = Code>,
        mut on_foreign_code: impl FnMut(Code),
    ) -> bool {
        let (tag, mut has_new_code) = (self.claim.compute_attempt_tag(network), false);
        let server_counts = self.list_rosters(network).into_iter().map(|it| it.members.len());
        let server_count = server_counts.max().unwrap_or_default();
        for code in codes {
            if code.tag != tag || usize::from(code.server_index) >= server_count {
                on_foreign_code(code);
                continue;
            }
            let candidates = self.codes.entry(code.server_index).or_default();
            has_new_code |= candidates.len() < MAX_CANDIDATE_COUNT && candidates.insert(code.mac);
        }
        has_new_code
    }

    /// Returns the roster of each epoch since the claim's time, the latest first.
    pub fn list_rosters<'a>(&self, network: &'a Network) -> Vec<&'a Roster> {
        let began_after_claim = |epoch: &u64| {
            let start_ms = network.get_transition(*epoch).map(|it| it.checkpoint.header.time_ms);
            start_ms.is_some_and(|time_ms| to_seconds(time_ms) >= self.claim.time_s)
        };
        let epoch = network.get_config().epoch;
        let earlier_epochs = (1..=epoch).rev().take_while(began_after_claim).map(|it| it - 1);
        [epoch].into_iter().chain(earlier_epochs).flat_map(|it| network.get_roster(it)).collect()
    }

    /// Makes the rest of this call use a device key that no copy of the profile has.
    pub fn delegate_to_new_key(&mut self) {
        self.delegate_key = Some(ed25519::SigningKey::generate(&mut rand::rng()));
        self.responses.tokens.clear();
        (self.notice, self.pending_notice) = (None, None);
    }

    /// Returns the claim that earns the tokens and the keys.
    pub fn get_device_claim(&self) -> Claim {
        let delegate_key = self.delegate_key.as_ref().map(|key| key.get_public_key());
        Claim { device_key: delegate_key.unwrap_or(self.claim.device_key), ..self.claim.clone() }
    }

    /// Returns the key of [`Self::get_device_claim`].
    pub fn get_device_key(&self) -> ed25519::SigningKey {
        self.delegate_key.clone().unwrap_or_else(|| self.get_proof_key())
    }

    /// Returns `None` unless the call has a delegate key.
    pub fn create_delegation(&self, network: &Network) -> Option<Delegation> {
        self.delegate_key.as_ref()?;
        Some(Delegation::new(network, &self.get_device_claim(), &self.get_proof_key()))
    }

    fn get_proof_key(&self) -> ed25519::SigningKey {
        ed25519::SigningKey::from_bytes(&self.device_seed.0)
    }

    /// Returns whether this attempt holds anything that its user has supplied.
    pub fn has_proof(&self) -> bool {
        self.codes.values().any(|codes| !codes.is_empty()) || !self.responses.tokens.is_empty()
    }

    pub async fn load(profile: &Profile) -> Result<Option<Self>, ProfileError> {
        profile.run_blocking(move |profile| profile.read(Self::read_rows)).await
    }

    /// Returns the attempt to resume, or else stores and returns this one. It is one transaction, so
    /// that calls that start together overwrite no attempt. `is_restart` deletes all others first.
    pub async fn select_or_insert(
        self,
        profile: &Profile,
        (fresh, revocations): (&FreshCheckpoint, &RevocationList),
        is_restart: bool,
    ) -> Result<Self, ProfileError> {
        let (fresh, revocations, claim) = (fresh.clone(), revocations.clone(), self.claim.clone());
        // The codes of an ordinary registration cannot revoke. Nor can those of a revocation that a block
        // has taken, and a device may have registered since.
        let is_usable = move |stored: &Self| {
            stored.is_resumable(&fresh)
                && revocations.is_claim_current(fresh.get_network(), &stored.claim)
                && (revocations.is_revocation_pending(fresh.get_network(), &stored.claim)
                    || !claim.scope.is_revoking
                    || stored.claim.address != claim.address)
        };
        let swap_rows = move |transaction: &Transaction| {
            if is_restart {
                Self::delete_rows(transaction)?;
            } else if let Some(stored) = Self::select(transaction, &self.claim.address, is_usable)?
            {
                return Ok(stored);
            }
            self.write_rows(transaction).map(|()| self)
        };
        Self::replace_rows(profile, swap_rows).await
    }

    /// Returns the resumable attempt for `address`, or one for another address that holds a proof.
    /// Suspends one that holds none.
    fn select(
        transaction: &Transaction,
        address: &Address,
        is_usable: impl Fn(&Self) -> bool,
    ) -> StorageResult<Option<Self>> {
        if let Some(current) = Self::read_rows(transaction)?.filter(&is_usable) {
            if current.claim.address == *address || current.has_proof() {
                return Ok(Some(current));
            }
            transaction.put(&SuspendedAttempt(current.clone(), current.responses))?;
        }
        let mut selected = None;
        for SuspendedAttempt(attempt, responses) in transaction.list()? {
            let (is_selected, is_resumable) =
                (attempt.claim.address == *address, is_usable(&attempt));
            if is_selected || !is_resumable {
                transaction.delete::<SuspendedAttempt>(&attempt.claim.device_key)?;
            }
            if is_selected && is_resumable {
                selected.insert(Self { responses, ..attempt }).write_rows(transaction)?;
            }
        }
        Ok(selected)
    }

    /// Edits the stored attempt in one transaction, if there is one, and returns it.
    pub async fn update(
        profile: &Profile,
        edit: impl FnOnce(&mut Self) + Send + 'static,
    ) -> Result<Option<Self>, ProfileError> {
        let update_rows = |transaction: &Transaction| {
            let Some(mut attempt) = Self::read_rows(transaction)? else { return Ok(None) };
            edit(&mut attempt);
            attempt.write_rows(transaction).map(|()| Some(attempt))
        };
        profile.run_blocking(|profile| profile.write(update_rows)).await
    }

    /// Adds `codes` to the stored attempts that they belong to, the suspended ones included.
    pub async fn store_codes(
        profile: &Profile,
        network: Arc<Network>,
        codes: BTreeSet<Code>,
    ) -> Result<(), ProfileError> {
        let add_codes = move |transaction: &Transaction| {
            for mut suspended in transaction.list::<SuspendedAttempt>()? {
                if suspended.0.add_codes(&network, codes.iter().copied(), drop) {
                    transaction.put(&suspended)?;
                }
            }
            let Some(mut attempt) = Self::read_rows(transaction)? else { return Ok(()) };
            attempt.add_codes(&network, codes, drop);
            attempt.write_rows(transaction)
        };
        profile.run_blocking(|profile| profile.write(add_codes)).await
    }

    pub async fn get_status(
        profile: &Profile,
        claim: Claim,
    ) -> Result<AttemptStatus, ProfileError> {
        let read_status = move |transaction: &Transaction| {
            if transaction.get::<Self>(&())?.is_some_and(|it| it.claim == claim)
                || transaction.get::<SuspendedAttempt>(&claim.device_key)?.is_some()
            {
                return Ok(AttemptStatus::Unfinished);
            }
            Ok(match transaction.get::<Identity>(&())? {
                Some(it) if it.certificate.get_claim(&it.address) == claim => {
                    AttemptStatus::Registered
                }
                _ => AttemptStatus::Discarded,
            })
        };
        profile.run_blocking(|profile| profile.read(read_status)).await
    }

    /// Deletes the rows, unless another call has replaced the attempt of `claim` with its own.
    pub async fn delete_finished(profile: &Profile, claim: Claim) -> Result<(), ProfileError> {
        let delete_rows = move |transaction: &Transaction| {
            let is_replaced = transaction
                .get::<Self>(&())?
                .is_some_and(|it| it.claim != claim && it.claim.address == claim.address);
            if is_replaced { Ok(()) } else { Self::delete_rows(transaction) }
        };
        Self::replace_rows(profile, delete_rows).await
    }

    pub async fn delete(profile: &Profile) -> Result<(), ProfileError> {
        Self::replace_rows(profile, Self::delete_rows).await
    }

    /// Runs `replace` in a transaction. A claim that it drops before the work of its notice is done is no
    /// longer the profile's own, since only a copy of the profile can still post one.
    async fn replace_rows<T: Send + 'static>(
        profile: &Profile,
        replace: impl FnOnce(&Transaction) -> StorageResult<T> + Send + 'static,
    ) -> Result<T, ProfileError> {
        let write = |transaction: &Transaction| {
            // A damaged attempt can still be discarded.
            let mut claims = transaction.list_unfinished_claims().unwrap_or_default();
            if let Ok(Some(it)) = Self::read_rows(transaction)
                && (it.notice.is_some()
                    || it
                        .pending_notice
                        .as_ref()
                        .is_some_and(|it| it.estimate_work_percent() == 100))
            {
                claims.retain(|claim| *claim != it.claim);
            }
            let result = replace(transaction)?;
            let mut kept = transaction.list_unfinished_claims()?;
            kept.extend(
                transaction.get::<Identity>(&())?.map(|it| it.certificate.get_claim(&it.address)),
            );
            claims
                .iter()
                .filter(|it| !kept.contains(it))
                .try_for_each(|it| transaction.remove_own_claim(it))?;
            Ok(result)
        };
        profile.run_blocking(|profile| profile.write(write)).await
    }

    fn delete_rows(transaction: &Transaction) -> StorageResult<()> {
        transaction.clear_table::<SuspendedAttempt>()?;
        transaction.delete::<Responses>(&())?;
        transaction.delete::<PendingNotice>(&())?;
        transaction.delete::<Self>(&()).map(drop)
    }

    fn read_rows(transaction: &Transaction) -> StorageResult<Option<Self>> {
        let responses = transaction.get(&())?.unwrap_or_default();
        let pending_notice = transaction.get(&())?;
        Ok(transaction.get(&())?.map(|attempt| Self { responses, pending_notice, ..attempt }))
    }

    fn write_rows(&self, transaction: &Transaction) -> StorageResult<()> {
        transaction.put(&self.responses)?;
        match &self.pending_notice {
            Some(notice) => transaction.put(notice)?,
            None => _ = transaction.delete::<PendingNotice>(&())?,
        }
        transaction.put(self)
    }
}

impl Transaction<'_> {
    /// Returns the claims of the stored attempt and of the suspended ones.
    pub(crate) fn list_unfinished_claims(&self) -> StorageResult<Vec<Claim>> {
        let suspended = self.list::<SuspendedAttempt>()?.into_iter().map(|it| it.0);
        Ok(suspended.chain(self.get::<Attempt>(&())?).map(|it| it.claim).collect())
    }
}

impl Client {
    /// Adds `codes` to the unfinished registration, if there is one. Uses no network.
    pub async fn store_codes(&self, codes: BTreeSet<Code>) -> Result<(), ProfileError> {
        Attempt::store_codes(&self.profile, self.core.get_network(), codes).await
    }
}

impl Profile {
    /// Returns the stored registration, whatever its age. [`Client::register`](crate::Client::register)
    /// continues it only if it began less than a day ago.
    pub fn get_unfinished_registration(
        &self,
    ) -> Result<Option<UnfinishedRegistration>, ProfileError> {
        let attempt = self.read(|transaction| transaction.get::<Attempt>(&()))?;
        Ok(attempt.map(|attempt| UnfinishedRegistration {
            address: attempt.claim.address.clone(),
            uses_codes: attempt.is_challenged || !attempt.codes.is_empty(),
            is_revoking: attempt.claim.scope.is_revoking,
            code_count: attempt.codes.values().filter(|codes| !codes.is_empty()).count(),
        }))
    }

    /// Its codes no longer work afterwards.
    pub async fn discard_registration(&self) -> Result<(), ProfileError> {
        Attempt::delete(self).await
    }
}

/// Returns the time of a claim that is made at `time_ms`: the start of its minute, or of its
/// period.
pub(super) fn round_claim_time(schedule: &Schedule, time_ms: u64) -> u32 {
    let period_start_ms = schedule.get_period_start_ms(schedule.get_period(time_ms));
    let minute_start_s = to_seconds(time_ms) / TIME_STEP_S * TIME_STEP_S;
    minute_start_s.max(to_seconds(period_start_ms.saturating_add(999)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn discarded_claim_stays_the_profiles_own_only_if_its_notice_may_have_been_posted() {
        use qcf_protocol::{
            codec,
            registration::Notice,
            testing::{START_MS, TestNetwork},
        };
        let test = TestNetwork::new(4, 1, 1);
        let terms = test.network.get_work_terms_at(START_MS).unwrap();
        for (last_solutions, expected) in [(vec![0u32, 1, 2], false), (vec![0, 1, 2, 3], true)] {
            let directory = tempfile::tempdir().unwrap();
            let profile = Profile::open(directory.path().join("profile"), None).unwrap();
            let mut attempt = Attempt::new(&Address::parse("ada@news.example").unwrap(), 0);
            let certificate = test.certify_claim(&attempt.claim, &[]);
            let notice = Notice::new(
                certificate,
                &attempt.get_device_key(),
                DeviceName::default(),
                rand::random(),
            );
            let work = [(4u32, vec![0, 1, 2, 3]), (4, last_solutions)];
            attempt.pending_notice =
                Some(borsh::from_slice(&codec::encode(&(notice, terms, work))).unwrap());
            profile
                .write(|it| attempt.write_rows(it).and(it.add_own_claim(&attempt.claim)))
                .unwrap();
            Attempt::delete(&profile).await.unwrap();
            assert_eq!(profile.read(|it| it.is_own_claim(&attempt.claim)).unwrap(), expected);
        }
    }

    #[test]
    fn claim_time_stays_in_its_period() {
        let schedule = Schedule { start_ms: 600_500, period_ms: 100_000 };
        for (time_ms, expected_s) in [(600_500, 601), (699_000, 660), (700_500, 701)] {
            assert_eq!(round_claim_time(&schedule, time_ms), expected_s);
        }
        // The device's clock may have any value.
        assert_eq!(round_claim_time(&schedule, 0), 601);
        assert!(round_claim_time(&schedule, u64::MAX) > u32::MAX - TIME_STEP_S);
    }
}

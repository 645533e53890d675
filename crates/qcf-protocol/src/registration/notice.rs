//! The record that tells an address's owner of a registration, and the proof that it is saved.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    ed25519,
    hash::derive_key,
    ibe::{Ephemeral, IdentityCache},
};

use super::{
    CLAIM_LIFETIME_S, Claim, DeviceName, NOTICE_LIFETIME_S, OwnershipCertificate, Refusal,
    VerifiedOwnership,
};
use crate::{
    Address, Checkpoint, LogId, Network, Plaintext, ReceiptProof, Record, RecordKind, Submission,
    VerifiedCheckpoint, VerifyError, WorkTerms,
    archive::{get_archive, is_archive, is_deleted},
    codec::encode,
    error::Encoding,
};

const NAME_LABEL: &str = "qcf-v1-device-name";

/// What determines a notice record, given its address, period and expiry.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    /// The sum of the ownership tokens.
    pub certificate: OwnershipCertificate,
    pub device_name: DeviceName,
    /// By the device key, so that a server cannot repeat the notice under another name.
    pub name_signature: ed25519::Signature,
    /// Hashed to the record's ephemeral scalar. It tests a guessed address, so no server stores
    /// it.
    pub seed: [u8; 32],
}

/// A notice with the receipts of its two records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PostedNotice {
    pub notice: Notice,
    /// Of the record in the mailbox, which the devices that are registered already will read.
    pub receipt: ReceiptProof,
    /// Of the record in the archive, which later devices will read.
    pub archive_receipt: ReceiptProof,
}

/// Verifies the body of a [`RecordKind::Notice`] record that was decrypted with a key of `address`.
///
/// Anyone can send a record of that kind. Only one that passes is evidence of a registration.
pub fn verify_notice(
    network: &Network,
    address: &Address,
    mut body: &[u8],
) -> Result<VerifiedOwnership, VerifyError> {
    let certificate = OwnershipCertificate::decode_compact(&mut body)?;
    if body.is_empty() {
        // Releases without sender tokens wrote only this.
        return certificate.verify(network, address);
    }
    let (device_name, name_signature) =
        borsh::from_slice(body).map_err(|_| VerifyError::Malformed(Encoding::DeviceName))?;
    Notice { certificate, device_name, name_signature, seed: [0; 32] }.verify(network, address)
}

/// Returns whether the registration of `ownership` can have posted `record` in `log`, with the
/// verified `body`. Otherwise it is a copy by someone who has seen the certificate.
pub fn is_notice_in_time(
    network: &Network,
    ownership: &VerifiedOwnership,
    log: LogId,
    record: &Record,
    mut body: &[u8],
) -> bool {
    // Every named request holds such a certificate. The releases that wrote it had no mixes.
    if OwnershipCertificate::decode_compact(&mut body).is_ok() && body.is_empty() {
        let age_s = record.get_expiry_s().saturating_sub(ownership.get_claim().time_s);
        return network.get_genesis().config.parameters.is_legacy()
            && !is_archive(log.period)
            && age_s <= CLAIM_LIFETIME_S + NOTICE_LIFETIME_S;
    }
    is_archive(log.period) || log.period <= ownership.get_periods().end().saturating_add(1)
}

impl Notice {
    pub fn new(
        certificate: OwnershipCertificate,
        device_key: &ed25519::SigningKey,
        device_name: DeviceName,
        seed: [u8; 32],
    ) -> Self {
        Self {
            certificate,
            name_signature: device_key.sign(NAME_LABEL, &device_name),
            device_name,
            seed,
        }
    }

    /// Returns the record for the mailbox and that for the archive. They still lack their work.
    pub fn create_submissions(
        &self,
        network: &Network,
        address: &Address,
        terms: &WorkTerms,
    ) -> [Submission; 2] {
        [terms.period, get_archive(terms.period)]
            .map(|period| self.create_submission(network, address, period, terms.expiry_s))
    }

    /// Encrypts the notice to `address`, for its own mailbox in the period or archive `period`. The
    /// result is deterministic.
    pub fn create_submission(
        &self,
        network: &Network,
        address: &Address,
        period: u32,
        expiry_s: u32,
    ) -> Submission {
        self.encrypt_record(network, address, period, expiry_s, &mut IdentityCache::default())
    }

    fn encrypt_record(
        &self,
        network: &Network,
        address: &Address,
        period: u32,
        expiry_s: u32,
        cache: &mut IdentityCache,
    ) -> Submission {
        let layout = network.get_latest_layout(period);
        let log = LogId { period, mailbox: layout.get_mailbox(&network.select_mailbox(address)) };
        let body =
            [self.certificate.encode_compact(), encode(&(&self.device_name, self.name_signature))];
        let plaintext = Plaintext::new(RecordKind::Notice, &body.concat())
            .expect("a notice has 233 bytes at most");
        let ephemeral = match is_archive(period) {
            true => Ephemeral::from_seed(&derive_key("qcf-v1-archive-seed", &self.seed, &[])),
            false => Ephemeral::from_seed(&self.seed),
        };
        let identity = network.encode_generation_identity(
            period,
            address,
            self.certificate.get_key_generation(),
        );
        let (point, secret) =
            network.get_master_public_key().encapsulate_with_cache(&identity, &ephemeral, cache);
        let record = Record::seal(&secret, &point, log, expiry_s, &plaintext);
        Submission { log, record, work: None }
    }

    fn verify(
        &self,
        network: &Network,
        address: &Address,
    ) -> Result<VerifiedOwnership, VerifyError> {
        self.certificate.device_key.verify(NAME_LABEL, &self.device_name, &self.name_signature)?;
        let mut ownership =
            self.certificate.verify_message(network, address, Claim::encode_token_message)?;
        ownership.device_name = self.device_name.clone();
        Ok(ownership)
    }
}

impl PostedNotice {
    /// Returns the periods and archives whose keys `claim` earns with this notice: its own, and then the
    /// others that the receipt's checkpoint retains beyond the schedule, as far as `claim` asks for them.
    pub fn list_key_tables(&self, claim: &Claim, network: &Network) -> Vec<u32> {
        let claim_tables = claim.list_tables(network);
        let extended_tables = self.receipt.checkpoint.header.get_extended_tables().iter();
        let first_period = claim.get_first_key_period(network);
        let other_tables = extended_tables
            .filter(|table| !claim_tables.contains(table) && !is_deleted(**table, first_period));
        claim_tables.iter().chain(other_tables).copied().collect()
    }

    /// Returns whether the notice no longer earns shares at `now_s`.
    ///
    /// The age follows from the record, since any later checkpoint also yields a receipt for it.
    pub fn is_expired(&self, network: &Network, now_s: u32) -> bool {
        let retained_periods = network.get_schedule().get_retained_periods(u64::from(now_s) * 1000);
        let expiry_s =
            self.receipt.record.get_expiry_s().min(self.archive_receipt.record.get_expiry_s());
        now_s > expiry_s.saturating_add(NOTICE_LIFETIME_S)
            || self.receipt.log.period < *retained_periods.start()
    }

    /// Verifies that the owner of the address of `claim` will fetch, decrypt and accept a notice of
    /// it.
    ///
    /// `verify_checkpoint` returns a verified checkpoint with the header of its argument, as
    /// [`Checkpoint::verify`] does. The rest costs one pairing check and two encryptions.
    pub fn verify(
        &self,
        claim: &Claim,
        network: &Network,
        now_s: u32,
        identity_cache: &mut IdentityCache,
        verify_checkpoint: impl Fn(&Checkpoint) -> Result<VerifiedCheckpoint, VerifyError>,
    ) -> Result<(), Refusal> {
        let Self { notice, receipt, archive_receipt } = self;
        if self.is_expired(network, now_s) {
            return Err(Refusal::NoticeExpired);
        }
        let mut is_saved = |receipt: &ReceiptProof| {
            let expiry_s = receipt.record.get_expiry_s();
            let expected = notice.encrypt_record(
                network,
                &claim.address,
                receipt.log.period,
                expiry_s,
                identity_cache,
            );
            let verify_inclusion = |verified: VerifiedCheckpoint| {
                let checkpoint = verified.get_checkpoint().clone();
                ReceiptProof { checkpoint, ..receipt.clone() }.verify_under(network, verified)
            };
            (expected.log, expected.record) == (receipt.log, receipt.record)
                && verify_checkpoint(&receipt.checkpoint).and_then(verify_inclusion).is_ok()
        };
        // An earlier period or archive stays open for some minutes, and is deleted too soon.
        let claim_period = claim.get_period(network);
        let is_valid = notice.certificate.get_claim(&claim.address) == *claim
            && (receipt.log.period >= claim_period && !is_archive(receipt.log.period))
            && archive_receipt.log.period >= get_archive(claim_period)
            && notice.verify(network, &claim.address).is_ok()
            && is_saved(receipt)
            && is_saved(archive_receipt);
        is_valid.then_some(()).ok_or(Refusal::InvalidNotice)
    }
}

impl std::fmt::Debug for Notice {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Notice").finish_non_exhaustive()
    }
}

impl Drop for Notice {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.seed);
    }
}

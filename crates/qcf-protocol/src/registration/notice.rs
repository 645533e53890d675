//! The record that tells an address's owner of a registration, and the proof that it is saved.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::ibe::Ephemeral;

use super::{Claim, NOTICE_LIFETIME_S, OwnershipCertificate, Refusal, VerifiedOwnership};
use crate::{
    Address, Checkpoint, LogId, Network, Plaintext, ReceiptProof, Record, RecordKind, Submission,
    VerifiedCheckpoint, VerifyError, error::require,
};

/// What determines a notice record, given its address, period and expiry.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    pub certificate: OwnershipCertificate,
    /// Hashed to the record's ephemeral scalar. It tests a guessed address, so no server stores
    /// it.
    pub seed: [u8; 32],
}

/// A notice with the receipt of its record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PostedNotice {
    pub notice: Notice,
    pub receipt: ReceiptProof,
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
    require(body.is_empty(), "the notice has trailing bytes")?;
    certificate.verify(network, address)
}

impl Notice {
    /// Encrypts the notice to `address`, for its own mailbox in `period`. The result is
    /// deterministic.
    pub fn create_submission(
        &self,
        network: &Network,
        address: &Address,
        period: u32,
        expiry_s: u32,
    ) -> Submission {
        let layout = network.get_config().parameters.get_layout(period);
        let log = LogId { period, mailbox: layout.get_mailbox(&network.select_mailbox(address)) };
        let plaintext = Plaintext::new(RecordKind::Notice, &self.certificate.encode_compact())
            .expect("a compact certificate has 105 bytes at most");
        let ephemeral = Ephemeral::from_seed(&self.seed);
        let (record, _) = Record::encrypt(network, address, log, expiry_s, &ephemeral, &plaintext);
        Submission { log, record, work: None }
    }
}

impl PostedNotice {
    /// Returns whether the notice no longer earns shares at `now_s`.
    ///
    /// The age follows from the record, since any later checkpoint also yields a receipt for it.
    pub fn is_expired(&self, network: &Network, now_s: u32) -> bool {
        let retained_periods = network.get_schedule().get_retained_periods(u64::from(now_s) * 1000);
        now_s > self.receipt.record.get_expiry_s().saturating_add(NOTICE_LIFETIME_S)
            || self.receipt.log.period < *retained_periods.start()
    }

    /// Verifies that the owner of the address of `claim` will fetch, decrypt and accept a notice of
    /// it.
    ///
    /// `verify_checkpoint` returns a verified checkpoint with the header of its argument, as
    /// [`Checkpoint::verify`] does. The rest costs one pairing check and one encryption.
    pub fn verify(
        &self,
        claim: &Claim,
        network: &Network,
        now_s: u32,
        verify_checkpoint: impl FnOnce(&Checkpoint) -> Result<VerifiedCheckpoint, VerifyError>,
    ) -> Result<(), Refusal> {
        let Self { notice, receipt } = self;
        if self.is_expired(network, now_s) {
            return Err(Refusal::NoticeExpired);
        }
        let is_expected_record = || {
            let expiry_s = receipt.record.get_expiry_s();
            let expected =
                notice.create_submission(network, &claim.address, receipt.log.period, expiry_s);
            (expected.log, expected.record) == (receipt.log, receipt.record)
        };
        let verify_inclusion = |verified: VerifiedCheckpoint| {
            let checkpoint = verified.get_checkpoint().clone();
            ReceiptProof { checkpoint, ..receipt.clone() }.verify_under(network, verified)
        };
        let is_valid = notice.certificate.get_claim(&claim.address) == *claim
            && notice.certificate.verify(network, &claim.address).is_ok()
            && is_expected_record()
            && verify_checkpoint(&receipt.checkpoint).and_then(verify_inclusion).is_ok();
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

//! Fixed-size encrypted records, and the submissions that carry them to a mailbox.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest, aead,
    hash::{derive_key, encode_labeled, hash_labeled},
    ibe::{Ephemeral, G1Bytes, PreparedKey, SharedSecret},
    work::Work,
};
use qcf_mixnet::RecordParts;
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use crate::{
    Address, FormatError, LogId, Network, VerifyError, WorkTerms,
    archive::{get_archive, is_archive},
    codec::check_size,
    constants::{MAX_NOTE_SIZE, PROTOCOL_VERSION, RECORD_SIZE, SLOT_LIFETIME_MS},
    error::{Field, require, require_equal},
    merkle::hash_leaf,
    registration::Generation,
    reply::MailboxPrefix,
};

const PLAINTEXT_SIZE: usize = 4 + MAX_NOTE_SIZE;
/// Starts a plaintext that names a reply mailbox, in place of the version.
const REPLY_MAILBOX_FLAG: u32 = 1 << 31;
/// Such a plaintext has the body's length in this many bits.
const LENGTH_BITS: u32 = 9;

/// One entry of a mailbox log. Without a key, only the expiry differs from random.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    bytemuck::Pod,
    bytemuck::Zeroable,
)]
#[repr(transparent)]
pub struct Record(pub [u8; RECORD_SIZE]);

pub(crate) const TRAILER_SIZE: usize = 4;

/// The fields of a [`Record`].
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Fields {
    expiry_s: [u8; 4],
    point: [u8; 48],
    ciphertext: [u8; PLAINTEXT_SIZE],
    tag: [u8; aead::TAG_SIZE],
}

/// What a record's body means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum RecordKind {
    Request = 1,
    NamedRequest = 2,
    Reply = 3,
    Notice = 4,
    FollowUp = 5,
    Backup = 6,
    /// A backup whose request a quorum of servers has accepted.
    AcceptedBackup = 7,
}

/// The content of a record: a kind and a body of at most [`MAX_NOTE_SIZE`] bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Plaintext {
    kind: RecordKind,
    body: Zeroizing<Vec<u8>>,
    /// The start of the padding. It is zero unless a follow-up with room for it has set it.
    pub(crate) trailer: [u8; TRAILER_SIZE],
    reply_mailbox: Option<MailboxPrefix>,
}

/// A record on its way to a mailbox log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub log: LogId,
    pub record: Record,
    /// See [`crate::beacon`]. Only blocks under parameters of version 1 hold submissions without.
    pub work: Option<Work>,
}

impl Plaintext {
    pub fn new(kind: RecordKind, body: &[u8]) -> Result<Self, FormatError> {
        check_size(body.len(), MAX_NOTE_SIZE)?;
        let body = Zeroizing::new(body.to_vec());
        Ok(Self { kind, body, trailer: [0; TRAILER_SIZE], reply_mailbox: None })
    }

    /// Names the mailbox of the replies to an anonymous request. That takes no byte of the body.
    pub fn with_reply_mailbox(self, reply_mailbox: Option<MailboxPrefix>) -> Self {
        Self { reply_mailbox, ..self }
    }

    pub fn get_reply_mailbox(&self) -> Option<MailboxPrefix> {
        self.reply_mailbox
    }

    pub fn get_kind(&self) -> RecordKind {
        self.kind
    }

    pub fn get_body(&self) -> &[u8] {
        &self.body
    }

    fn encode_header(&self) -> [u8; 4] {
        let (kind, length) = (self.kind as u8, self.body.len() as u16);
        let Some(prefix) = self.reply_mailbox else {
            let [low_byte, high_byte] = length.to_le_bytes();
            return [PROTOCOL_VERSION, kind, low_byte, high_byte];
        };
        let fields = u32::from(kind) << LENGTH_BITS | u32::from(length);
        (REPLY_MAILBOX_FLAG | u32::from(prefix.to_bits()) << 16 | fields).to_be_bytes()
    }

    /// Returns the kind, the body's length and the reply mailbox.
    fn decode_header(header: [u8; 4]) -> Option<(RecordKind, u16, Option<MailboxPrefix>)> {
        let value = u32::from_be_bytes(header);
        if value & REPLY_MAILBOX_FLAG == 0 {
            let (version, kind, length): (u8, _, _) = borsh::from_slice(&header).ok()?;
            return (version == PROTOCOL_VERSION).then_some((kind, length, None));
        }
        let (prefix, fields) = (MailboxPrefix::from_bits((value >> 16) as u16), value as u16);
        let kind = borsh::from_slice(&[(fields >> LENGTH_BITS) as u8]).ok()?;
        Some((kind, fields % (1 << LENGTH_BITS), Some(prefix)))
    }
}

impl Record {
    /// Like [`Self::encrypt_for_generation`], to an address that has revoked no device.
    pub fn encrypt(
        network: &Network,
        address: &Address,
        log: LogId,
        expiry_s: u32,
        ephemeral: &Ephemeral,
        plaintext: &Plaintext,
    ) -> (Self, SharedSecret) {
        Self::encrypt_for_generation(network, (address, None), log, expiry_s, ephemeral, plaintext)
    }

    /// Encrypts to `address` under its `generation`, in the period of `log`. Returns the secret shared
    /// with the recipient too.
    pub fn encrypt_for_generation(
        network: &Network,
        (address, generation): (&Address, Option<Generation>),
        log: LogId,
        expiry_s: u32,
        ephemeral: &Ephemeral,
        plaintext: &Plaintext,
    ) -> (Self, SharedSecret) {
        let identity = network.encode_generation_identity(log.period, address, generation);
        let (point, secret) = network.get_master_public_key().encapsulate(&identity, ephemeral);
        (Self::seal(&secret, &point, log, expiry_s, plaintext), secret)
    }

    /// Trial-decrypts. Returns `None` for a record that is invalid or meant for another identity.
    pub fn decrypt(&self, key: &PreparedKey, log: LogId) -> Option<(Plaintext, SharedSecret)> {
        key.decapsulate(&self.get_point(), |secret| Some((self.open(&secret, log)?, secret)))
    }

    /// Encrypts under a `secret` that depends on `point` and seals no other plaintext.
    pub fn seal(
        secret: &[u8; 32],
        point: &G1Bytes,
        log: LogId,
        expiry_s: u32,
        plaintext: &Plaintext,
    ) -> Self {
        let mut buffer = [0; PLAINTEXT_SIZE];
        buffer[..4].copy_from_slice(&plaintext.encode_header());
        let (body, padding) = buffer[4..].split_at_mut(plaintext.body.len());
        body.copy_from_slice(&plaintext.body);
        if let Some(trailer) = padding.first_chunk_mut() {
            *trailer = plaintext.trailer;
        }
        let (key, associated_data) = derive_aead_inputs(secret, log, expiry_s);
        let tag = aead::seal(&key, &associated_data, &mut buffer);
        bytemuck::cast(Fields {
            expiry_s: expiry_s.to_le_bytes(),
            point: point.0,
            ciphertext: buffer,
            tag,
        })
    }

    /// Reverses [`Self::seal`].
    pub fn open(&self, secret: &[u8; 32], log: LogId) -> Option<Plaintext> {
        let fields: &Fields = bytemuck::cast_ref(self);
        let mut buffer = Zeroizing::new(fields.ciphertext);
        let (key, associated_data) = derive_aead_inputs(secret, log, self.get_expiry_s());
        if !aead::open(&key, &associated_data, buffer.as_mut_slice(), &fields.tag) {
            return None;
        }
        let (kind, length, reply_mailbox) = Plaintext::decode_header(*buffer.first_chunk()?)?;
        let (body, padding) = buffer[4..].split_at_checked(length.into())?;
        let trailer = padding.first_chunk().copied().unwrap_or_default();
        Some(Plaintext { trailer, reply_mailbox, ..Plaintext::new(kind, body).ok()? })
    }

    /// Returns a record that nobody can decrypt. `point` is a fresh [`Ephemeral::get_point`].
    pub fn create_cover(point: &G1Bytes, expiry_s: u32, rng: &mut impl CryptoRng) -> Self {
        let (ciphertext, tag) = (rng.random(), rng.random());
        bytemuck::cast(Fields { expiry_s: expiry_s.to_le_bytes(), point: point.0, ciphertext, tag })
    }

    pub(crate) fn from_parts(parts: &RecordParts, expiry_s: u32) -> Self {
        let RecordParts { point, ciphertext, tag, .. } = *parts;
        bytemuck::cast(Fields { expiry_s: expiry_s.to_le_bytes(), point: point.0, ciphertext, tag })
    }

    pub(crate) fn to_parts(self, mailbox: u32) -> RecordParts {
        let Fields { point, ciphertext, tag, .. } = bytemuck::cast(self);
        RecordParts { mailbox, point: G1Bytes(point), ciphertext, tag }
    }

    /// Returns the last agreed time, in Unix seconds, at which a block may hold this record with work.
    /// For a group, see [`Slot::get_release_deadline_ms`](crate::Slot::get_release_deadline_ms).
    pub fn get_expiry_s(&self) -> u32 {
        u32::from_le_bytes(bytemuck::cast_ref::<_, Fields>(self).expiry_s)
    }

    /// Returns whether the expiry is before `time_ms`. To learn whether a group can still hold the
    /// record, pass a [cutoff](crate::Schedule::get_expiry_cutoff_ms).
    pub fn is_expired(&self, time_ms: u64) -> bool {
        time_ms > u64::from(self.get_expiry_s()) * 1000
    }

    /// Returns the start of the record's slot in `period`, in Unix milliseconds. The slots of a
    /// period's last hour share one expiry, and so get the start of the first of them. Returns `None` if no
    /// epoch of `network` gives a record of `period` this expiry.
    pub fn estimate_time_ms(&self, network: &Network, period: u32) -> Option<u64> {
        let expiry_s = self.get_expiry_s();
        // A slot that ends with a period or after it gives its records to the next one.
        let end_ms = (u64::from(expiry_s) * 1000).saturating_sub(SLOT_LIFETIME_MS + 1);
        let mixing_slot = network.get_mixing_slot(network.get_open_slots(end_ms).start);
        let slot = mixing_slot.map(|it| (it.start_ms, (it.period, it.expiry_s))).or_else(|_| {
            network.get_slot_at(end_ms).map(|it| (it.start_ms, (it.period, it.expiry_s)))
        });
        if let Ok((start_ms, terms)) = slot
            && terms == (period, expiry_s)
        {
            return Some(start_ms);
        }
        // Parameters of version 1 have no slots.
        let legacy_time_ms = network.get_genesis().config.parameters.is_legacy().then(|| {
            (u64::from(expiry_s) * 1000)
                .saturating_sub(network.get_schedule().get_max_lifetime_ms())
        });
        network.find_work_terms(period, expiry_s).map(|terms| terms.start_ms).or(legacy_time_ms)
    }

    /// Returns U.
    pub fn get_point(&self) -> G1Bytes {
        G1Bytes(bytemuck::cast_ref::<_, Fields>(self).point)
    }

    pub fn hash_leaf(&self) -> Digest {
        hash_leaf(&self.0)
    }
}

impl Submission {
    pub fn compute_id(&self) -> Digest {
        compute_record_id(self.log, &self.record.hash_leaf())
    }

    /// Checks that the record has work, a mailbox that exists and a slot's expiry. Returns the terms
    /// that its work and its block must meet.
    pub fn find_terms(&self, network: &Network) -> Result<WorkTerms, VerifyError> {
        let layout = network.get_latest_layout(self.log.period);
        require(self.work.is_some(), VerifyError::MissingWork)?;
        require(
            self.log.mailbox < layout.get_mailbox_count(),
            VerifyError::UnknownMailbox { mailbox_count: layout.get_mailbox_count() },
        )?;
        let (mut period, expiry_s) = (self.log.period, self.record.get_expiry_s());
        if is_archive(period) {
            period = network.get_schedule().get_period_of_expiry(expiry_s);
            require_equal(Field::RecordPeriod, self.log.period, get_archive(period))?;
        }
        (network.find_work_terms(period, expiry_s))
            .ok_or(VerifyError::NoSlotForRecord { period, expiry_s })
    }
}

/// Returns the id of the record with leaf hash `leaf` in `log`.
pub fn compute_record_id(log: LogId, leaf: &Digest) -> Digest {
    hash_labeled("qcf-v1-record-id", &(log, leaf))
}

/// The key depends on the associated data too, so that one secret under two expiries or in two
/// mailboxes never repeats a key stream.
fn derive_aead_inputs(
    secret: &[u8; 32],
    log: LogId,
    expiry_s: u32,
) -> (Zeroizing<[u8; 32]>, Vec<u8>) {
    let associated_data = encode_labeled("qcf-v1-record", &(log, expiry_s));
    (derive_key("qcf-v1-record-key", secret, &[&associated_data]), associated_data)
}

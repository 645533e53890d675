//! Replies, and the session key that a request and its reply establish.
//!
//! A reply is sealed under the request's secret and the Diffie-Hellman value of the two records' U.
//! An identity key that is seized later yields the first but not the second, so both the reply and
//! the session key are forward-secret once the source has erased its [`ReplyKey`].

use std::{fmt, io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    CryptoError, Digest,
    hash::{derive_key, hash_labeled},
    ibe::{Ephemeral, G1Bytes, PreparedKey},
};
use rand::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    LogId, MailboxSelector, Plaintext, Record, RecordKind,
    codec::{read_trailing, write_trailing},
    constants::{MAX_EXPIRY_STEP_S, MAX_EXPIRY_STEPS, MAX_MAILBOX_BITS, SLOT_LIFETIME_MS},
    note::PartLink,
    registration::Generation,
    thread::ThreadToken,
};

const DAY_MS: u64 = 24 * 3600 * 1000;
/// The day of the request and 30 more.
const POLLING_DAY_COUNT: u64 = 31;
/// One U in this many passes [`ReplyCapability::has_hint`].
const HINT_MODULUS: u8 = 16;
/// Set in the first byte of every compressed point. A stored [`ReplyCapability`] clears it to say that a
/// [`MailboxPrefix`] follows, so that one without keeps the encoding of earlier releases.
const COMPRESSION_FLAG: u8 = 0x80;

/// The first [`MAX_MAILBOX_BITS`] bits of a mailbox's hash, which select it under every layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct MailboxPrefix(u16);

/// The key that both sides hand to their messenger.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct SessionKey([u8; 32]);

/// What the recipient of a request needs to answer it.
#[derive(Clone, ZeroizeOnDrop)]
pub struct ReplyCapability {
    secret: [u8; 32],
    request_point: [u8; 48],
    request_expiry_s: u32,
    /// The mailbox that the request has named.
    #[zeroize(skip)]
    mailbox: Option<MailboxPrefix>,
}

/// What the sender of a request needs to read its replies.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct ReplyKey {
    capability: ReplyCapability,
    request_scalar: [u8; 32],
    /// That of the recipient, which a backup needs. Because of it, a key must end its stored row.
    #[borsh(serialize_with = "write_trailing", deserialize_with = "read_trailing")]
    #[zeroize(skip)]
    pub(crate) generation: Option<Generation>,
}

impl MailboxPrefix {
    /// Takes the lowest [`MAX_MAILBOX_BITS`] of `bits`.
    pub fn from_bits(bits: u16) -> Self {
        Self(bits % (1 << MAX_MAILBOX_BITS))
    }

    pub fn from_selector(selector: &MailboxSelector) -> Self {
        Self(
            u16::from_be_bytes([selector.hash.0[0], selector.hash.0[1]]) >> (16 - MAX_MAILBOX_BITS),
        )
    }

    pub fn to_bits(self) -> u16 {
        self.0
    }

    pub fn to_selector(self) -> MailboxSelector {
        let mut hash = Digest([0; 32]);
        hash.0[..2].copy_from_slice(&(self.0 << (16 - MAX_MAILBOX_BITS)).to_be_bytes());
        MailboxSelector::from_hash(hash)
    }
}

impl SessionKey {
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Returns the link to `reply`, the record that has this key.
    pub fn derive_part_link(&self, reply: &Record) -> PartLink {
        PartLink::derive(&self.0, reply)
    }
}

impl fmt::Debug for SessionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SessionKey(..)")
    }
}

impl ReplyCapability {
    /// `shared_secret` is the one that encrypting or decrypting `request` returned.
    pub fn new(request: &Record, shared_secret: &[u8; 32]) -> Self {
        Self::from_fields(&request.get_point(), request.get_expiry_s(), shared_secret)
    }

    fn from_fields(point: &G1Bytes, request_expiry_s: u32, shared_secret: &[u8; 32]) -> Self {
        Self {
            secret: *derive_key("qcf-v1-reply-secret", shared_secret, &[]),
            request_point: point.0,
            request_expiry_s,
            mailbox: None,
        }
    }

    /// Returns whether the request was encrypted to the identity of `key`.
    pub fn is_opened_by(&self, key: &PreparedKey) -> bool {
        let point = G1Bytes(self.request_point);
        let has_secret =
            |secret: &[u8; 32]| Self::from_fields(&point, 0, secret).secret == self.secret;
        key.decapsulate(&point, |secret| has_secret(&secret).then_some(())).is_some()
    }

    /// `mailbox` is the [`Plaintext::get_reply_mailbox`] of the request.
    pub fn with_mailbox(mut self, mailbox: Option<MailboxPrefix>) -> Self {
        self.mailbox = mailbox;
        self
    }

    /// Returns `None` if the mailbox follows from the request's secret.
    pub fn get_named_mailbox(&self) -> Option<MailboxPrefix> {
        self.mailbox
    }

    pub fn get_request_expiry_s(&self) -> u32 {
        self.request_expiry_s
    }

    /// Returns the mailbox of the replies to an anonymous request.
    pub fn select_mailbox(&self) -> MailboxSelector {
        if let Some(prefix) = self.mailbox {
            return prefix.to_selector();
        }
        let hash = Digest(*derive_key("qcf-v1-reply-mailbox", &self.secret, &[]));
        MailboxSelector::from_hash(hash)
    }

    /// Returns the token of the thread that this request starts.
    pub fn derive_thread_token(&self) -> ThreadToken {
        let key = derive_key("qcf-v1-thread-token", &self.secret, &[]);
        ThreadToken(std::array::from_fn(|index| key[index]))
    }

    /// Returns the link to `request`, the record that has this capability.
    pub fn derive_part_link(&self, request: &Record) -> PartLink {
        PartLink::derive(&self.secret, request)
    }

    /// Returns the agreed times, in Unix milliseconds, in which the source looks for replies. Both
    /// ends are day boundaries, so that polling does not reveal when the request was sent.
    pub fn get_polling_window(&self) -> Range<u64> {
        let expiry_ms = u64::from(self.request_expiry_s) * 1000;
        // A reply can be saved from the end of the request's slot on.
        let first_day = expiry_ms.saturating_sub(SLOT_LIFETIME_MS) / DAY_MS;
        // The end keeps its formula of version 1, by which stored requests were answered.
        let day = expiry_ms.saturating_sub(MAX_EXPIRY_STEPS * MAX_EXPIRY_STEP_S * 1000) / DAY_MS;
        first_day * DAY_MS..(day + POLLING_DAY_COUNT) * DAY_MS
    }

    /// Seals a [`RecordKind::Reply`] plaintext. Each reply has its own session key.
    pub fn seal_reply(
        &self,
        log: LogId,
        expiry_s: u32,
        plaintext: &Plaintext,
        rng: &mut impl CryptoRng,
    ) -> Result<(Record, SessionKey), CryptoError> {
        loop {
            let ephemeral = Ephemeral::generate(rng);
            let point = ephemeral.get_point();
            if self.has_hint(&point) {
                let agreed = ephemeral.agree(&G1Bytes(self.request_point))?;
                let (secret, session_key) = self.derive_keys(&agreed, &point);
                return Ok((Record::seal(&secret, &point, log, expiry_s, plaintext), session_key));
            }
        }
    }

    /// A source tries each of its open requests on each record. This keyed test spares it 15 of 16
    /// scalar multiplications, and without the secret the U of a reply still looks uniform.
    fn has_hint(&self, point: &G1Bytes) -> bool {
        hash_labeled("qcf-v1-reply-hint", &(self.secret, point)).0[0].is_multiple_of(HINT_MODULUS)
    }

    fn derive_keys(
        &self,
        agreed: &[u8; 48],
        reply_point: &G1Bytes,
    ) -> (Zeroizing<[u8; 32]>, SessionKey) {
        let material = Zeroizing::new([&self.secret[..], agreed].concat());
        let derive = |label| derive_key(label, &material, &[&self.request_point, &reply_point.0]);
        (derive("qcf-v1-reply-key"), SessionKey(*derive("qcf-v1-session-key")))
    }
}

impl BorshSerialize for ReplyCapability {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut point = self.request_point;
        if self.mailbox.is_some() {
            point[0] &= !COMPRESSION_FLAG;
        }
        (&self.secret, point, self.request_expiry_s).serialize(writer)?;
        self.mailbox.map_or(Ok(()), |prefix| prefix.serialize(writer))
    }
}

impl BorshDeserialize for ReplyCapability {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (secret, mut request_point, request_expiry_s): (_, [u8; 48], _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let has_mailbox = request_point[0] & COMPRESSION_FLAG == 0;
        let mailbox = has_mailbox.then(|| MailboxPrefix::deserialize_reader(reader)).transpose()?;
        request_point[0] |= COMPRESSION_FLAG;
        Ok(Self { secret, request_point, request_expiry_s, mailbox })
    }
}

impl ReplyKey {
    /// `ephemeral` is the one that the request of `capability` was encrypted with.
    pub fn new(capability: ReplyCapability, ephemeral: &Ephemeral) -> Self {
        Self { capability, request_scalar: *ephemeral.as_bytes(), generation: None }
    }

    /// `generation` is the one that the request was encrypted under.
    pub fn with_generation(mut self, generation: Option<Generation>) -> Self {
        self.generation = generation;
        self
    }

    /// Returns the scalar and the expiry of the request.
    pub(crate) fn get_request_inputs(&self) -> (&[u8; 32], u32) {
        (&self.request_scalar, self.capability.request_expiry_s)
    }

    pub(crate) fn from_request_inputs(
        ephemeral: &Ephemeral,
        expiry_s: u32,
        shared_secret: &[u8; 32],
        mailbox: Option<MailboxPrefix>,
    ) -> Self {
        let capability =
            ReplyCapability::from_fields(&ephemeral.get_point(), expiry_s, shared_secret);
        Self::new(capability.with_mailbox(mailbox), ephemeral)
    }

    pub fn get_capability(&self) -> &ReplyCapability {
        &self.capability
    }

    /// Returns a name for the record `reply_id` that only the holder of this key can link to it. The
    /// recipient of the request cannot, and the key of a restored request yields the same name.
    pub fn derive_reply_tag(&self, reply_id: &Digest) -> Digest {
        Digest(*derive_key("qcf-v1-reply-tag", &self.request_scalar, &[&reply_id.0]))
    }

    /// Trial-decrypts. Returns `None` for every record but a reply to this key's request.
    pub fn open_reply(&self, record: &Record, log: LogId) -> Option<(Plaintext, SessionKey)> {
        let point = Some(record.get_point()).filter(|point| self.capability.has_hint(point))?;
        let agreed = Ephemeral::from_bytes(&self.request_scalar).ok()?.agree(&point).ok()?;
        let (secret, session_key) = self.capability.derive_keys(&agreed, &point);
        let plaintext = record
            .open(&secret, log)
            .filter(|plaintext| plaintext.get_kind() == RecordKind::Reply)?;
        Some((plaintext, session_key))
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    const LOG: LogId = LogId { period: 2, mailbox: 5 };
    const EXPIRY_S: u32 = 1_800_000_030;

    fn create_reply_key(shared_secret: [u8; 32], seed: u8) -> ReplyKey {
        let ephemeral = Ephemeral::from_seed(&[seed; 32]);
        let request =
            Record::create_cover(&ephemeral.get_point(), EXPIRY_S, &mut StdRng::seed_from_u64(0));
        ReplyKey::new(ReplyCapability::new(&request, &shared_secret), &ephemeral)
    }

    fn seal_answer(key: &ReplyKey, kind: RecordKind, seed: u64) -> (Record, SessionKey) {
        let plaintext = Plaintext::new(kind, b"answer").unwrap();
        key.get_capability()
            .seal_reply(LOG, EXPIRY_S, &plaintext, &mut StdRng::seed_from_u64(seed))
            .unwrap()
    }

    #[test]
    fn both_sides_derive_one_session_key_for_each_reply() {
        let key = create_reply_key([1; 32], 1);
        let (record, session_key) = seal_answer(&key, RecordKind::Reply, 1);
        let (plaintext, opened_key) = key.open_reply(&record, LOG).unwrap();
        assert_eq!(plaintext.get_body(), b"answer");
        assert_eq!(opened_key, session_key);
        assert_ne!(seal_answer(&key, RecordKind::Reply, 2).1, session_key);
    }

    #[test]
    fn reply_needs_the_request_secret_and_the_request_scalar() {
        let key = create_reply_key([1; 32], 1);
        let (record, _) = seal_answer(&key, RecordKind::Reply, 1);
        assert!(create_reply_key([2; 32], 1).open_reply(&record, LOG).is_none());
        let seized_key =
            ReplyKey::new(key.get_capability().clone(), &Ephemeral::from_seed(&[9; 32]));
        assert!(seized_key.open_reply(&record, LOG).is_none());
    }

    #[test]
    fn reply_is_bound_to_its_log_and_kind() {
        let key = create_reply_key([1; 32], 1);
        let (record, _) = seal_answer(&key, RecordKind::Reply, 1);
        assert!(key.open_reply(&record, LogId { period: 3, ..LOG }).is_none());
        assert!(key.open_reply(&seal_answer(&key, RecordKind::Notice, 1).0, LOG).is_none());
    }

    #[test]
    fn stored_capability_keeps_its_mailbox_and_its_size_without_one() {
        let key = create_reply_key([1; 32], 1);
        for (mailbox, size) in [(None, 84), (Some(MailboxPrefix::from_bits(0x5a5b)), 86)] {
            let bytes = borsh::to_vec(&key.get_capability().clone().with_mailbox(mailbox)).unwrap();
            let loaded: ReplyCapability = borsh::from_slice(&bytes).unwrap();
            assert_eq!((bytes.len(), loaded.mailbox), (size, mailbox));
            assert_eq!(loaded.request_point, key.capability.request_point);
        }
    }

    #[test]
    fn prefix_selects_the_mailbox_of_its_hash_under_every_layout() {
        let selector = create_reply_key([1; 32], 1).get_capability().select_mailbox();
        let named_selector = MailboxPrefix::from_selector(&selector).to_selector();
        for bits in 0..=MAX_MAILBOX_BITS {
            let layout = &crate::Parameters::new(bits).layouts[0];
            assert_eq!(layout.get_mailbox(&named_selector), layout.get_mailbox(&selector));
        }
    }

    #[test]
    fn plaintext_names_a_mailbox_beside_a_body_of_any_length() {
        let point = Ephemeral::from_seed(&[1; 32]).get_point();
        for (bits, length) in [(0, 0), (1, 255), (0x7fff, 256)] {
            let plaintext = Plaintext::new(RecordKind::FollowUp, &vec![7; length]).unwrap();
            let plaintext = plaintext.with_reply_mailbox(Some(MailboxPrefix::from_bits(bits)));
            let record = Record::seal(&[1; 32], &point, LOG, EXPIRY_S, &plaintext);
            assert!(record.open(&[1; 32], LOG) == Some(plaintext));
        }
    }

    #[test]
    fn polling_window_spans_whole_days_around_the_request() {
        let window = create_reply_key([1; 32], 1).get_capability().get_polling_window();
        assert_eq!(window, 1_799_971_200_000..1_799_971_200_000 + 31 * DAY_MS);
    }
}

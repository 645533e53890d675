//! Trial decryption, without storage or network.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::ibe::{IdentityKey, PreparedKey};
use qcf_protocol::{
    Address, Digest, LogId, Network, Record, RecordKind,
    archive::is_archive,
    note::{NotePart, PartLink},
    registration::{
        Generation, NamedRequest, RevocationList, VerifiedOwnership, is_notice_in_time,
        verify_notice,
    },
    reply::{ReplyCapability, ReplyKey, SessionKey},
    thread::{ReplyTag, ThreadToken},
};
use rayon::prelude::*;

/// The keys to try on each record of a mailbox.
pub struct Keyring {
    network: Network,
    revocations: RevocationList,
    identity_keys: BTreeMap<u32, (Address, PreparedKey)>,
    /// The further keys of each period, oldest first.
    generation_keys: BTreeMap<u32, Vec<(Generation, PreparedKey)>>,
    reply_keys: Vec<(Digest, ReplyKey)>,
}

/// What a record says, with every claim in it verified. A malformed note has replacement
/// characters. If `part` is present, `note` is one part of a longer text, and only the last part can be
/// answered.
#[derive(Clone)]
pub enum Content {
    /// `sender` is the proven address of a named request. If its device is revoked, that address is
    /// `revoked_sender` instead.
    Request {
        note: String,
        part: Option<PartPosition>,
        sender: Option<Address>,
        revoked_sender: Option<Address>,
        generations: RequestGenerations,
        capability: ReplyCapability,
    },
    /// A further request by whoever knows the secret of the thread.
    FollowUp {
        note: String,
        part: Option<PartPosition>,
        thread_id: Digest,
        reply_tag: Option<ReplyTag>,
        capability: ReplyCapability,
    },
    Reply {
        note: String,
        part: Option<PartPosition>,
        request_id: Digest,
        session_key: SessionKey,
    },
    /// A device has registered the address.
    Notice(VerifiedOwnership),
}

/// Tells which revoked devices know the secret of a request, and so the token of its thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestGenerations {
    /// That of the key that has opened it.
    pub recipient: Option<Generation>,
    /// That of its proven sender when it was opened.
    pub sender: Option<Generation>,
}

/// Where a record belongs in a note of several.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct PartPosition {
    /// What the later parts list in `earlier_links`.
    pub link: PartLink,
    /// One for each earlier part, in order.
    pub earlier_links: Vec<PartLink>,
    pub part_count: u8,
}

/// The threads that trial-decrypt.
pub struct Decryptor(rayon::ThreadPool);

impl Content {
    pub fn get_part(&self) -> Option<&PartPosition> {
        match self {
            Self::Request { part, .. } | Self::FollowUp { part, .. } | Self::Reply { part, .. } => {
                part.as_ref()
            }
            Self::Notice(_) => None,
        }
    }
}

impl PartPosition {
    pub fn is_last(&self) -> bool {
        self.earlier_links.len() + 1 == usize::from(self.part_count)
    }
}

impl Keyring {
    /// Names and notices verify against the rosters that `network` knows.
    pub fn new(network: &Network) -> Self {
        Self {
            network: network.clone(),
            revocations: RevocationList::default(),
            identity_keys: BTreeMap::new(),
            generation_keys: BTreeMap::new(),
            reply_keys: Vec::new(),
        }
    }

    /// Names verify against `revocations`, which must be no older than the records.
    pub fn set_revocations(&mut self, revocations: RevocationList) {
        self.revocations = revocations;
    }

    /// Precomputes the pairing lines of `key`, the key of `address` in `period`.
    pub fn add_identity_key(&mut self, address: &Address, period: u32, key: &IdentityKey) {
        let prepared = key.prepare(&self.network.encode_identity(period, address));
        self.identity_keys.insert(period, (address.clone(), prepared));
    }

    /// Adds one of [`Credential::generation_keys`](crate::Credential::generation_keys), in their order.
    /// It is used only beside an identity key of `period`.
    pub fn add_generation_key(
        &mut self,
        address: &Address,
        (period, generation, key): &(u32, Generation, IdentityKey),
    ) {
        let identity = self.network.encode_generation_identity(*period, address, Some(*generation));
        self.generation_keys
            .entry(*period)
            .or_default()
            .push((*generation, key.prepare(&identity)));
    }

    pub fn has_identity_key(&self, period: u32) -> bool {
        self.identity_keys.contains_key(&period)
    }

    pub fn add_reply_key(&mut self, request_id: Digest, key: ReplyKey) {
        self.reply_keys.push((request_id, key));
    }

    /// Returns `None` for a record that is invalid, is meant for someone else, or holds a forged
    /// name or notice.
    pub fn decrypt_record(&self, log: LogId, record: &Record) -> Option<Content> {
        self.decrypt_with_network(&self.network, &self.revocations, log, record)
    }

    /// Like [`Self::decrypt_record`], with a `network` that may know later rosters, and later `revocations`.
    pub(super) fn decrypt_with_network(
        &self,
        network: &Network,
        revocations: &RevocationList,
        log: LogId,
        record: &Record,
    ) -> Option<Content> {
        self.open_as_recipient(network, revocations, log, record).or_else(|| {
            self.reply_keys.iter().find_map(|(request_id, key)| {
                let (plaintext, session_key) = key.open_reply(record, log)?;
                let (note, part) =
                    decode_note(plaintext.get_body(), session_key.derive_part_link(record));
                Some(Content::Reply { note, part, request_id: *request_id, session_key })
            })
        })
    }

    /// Returns the keys under which a sender can have created a record of `period` with `expiry_s`. Those
    /// are two for about a day after a revocation.
    fn list_keys<'a>(
        &'a self,
        first_key: &'a PreparedKey,
        period: u32,
        expiry_s: u32,
    ) -> impl Iterator<Item = (Option<Generation>, &'a PreparedKey)> {
        let later = self.generation_keys.get(&period).map_or(&[][..], Vec::as_slice).iter();
        let starts = later.clone().map(|(it, key)| (it.get_first_expiry_s(), (Some(*it), key)));
        let ends = later.map(|(it, _)| it.get_last_earlier_expiry_s()).chain([u32::MAX]);
        let keys = [(0, (None, first_key))].into_iter().chain(starts).zip(ends);
        keys.filter_map(move |((start, key), end)| (start..=end).contains(&expiry_s).then_some(key))
    }

    fn open_as_recipient(
        &self,
        network: &Network,
        revocations: &RevocationList,
        log: LogId,
        record: &Record,
    ) -> Option<Content> {
        let (address, key) = self.identity_keys.get(&log.period)?;
        let mut keys = self.list_keys(key, log.period, record.get_expiry_s());
        let (recipient, (plaintext, secret)) =
            keys.find_map(|(generation, key)| Some((generation, record.decrypt(key, log)?)))?;
        let mut revoked_sender = None;
        let (body, capability) = (plaintext.get_body(), ReplyCapability::new(record, &secret));
        let capability = capability.with_mailbox(plaintext.get_reply_mailbox());
        let link = capability.derive_part_link(record);
        let (note, sender) = match plaintext.get_kind() {
            kind if is_archive(log.period) && kind != RecordKind::Notice => return None,
            RecordKind::Request => (body, None),
            RecordKind::NamedRequest => {
                let request = NamedRequest::verify(
                    network,
                    address,
                    log,
                    record.get_expiry_s(),
                    &record.get_point(),
                    body,
                )
                .ok()?;
                let mut sender = Some(request.get_sender().clone());
                revoked_sender = sender.take_if(|_| request.is_revoked(network, revocations));
                (request.get_note(), sender)
            }
            RecordKind::FollowUp => {
                let (token, note) = ThreadToken::parse_follow_up(body)?;
                let (note, part) = decode_note(note, link);
                let (thread_id, reply_tag) =
                    (token.compute_thread_id(address), ReplyTag::from_follow_up(&plaintext));
                return Some(Content::FollowUp { note, part, thread_id, reply_tag, capability });
            }
            RecordKind::Notice => {
                let ownership = verify_notice(network, address, body).ok()?;
                let is_genuine = is_notice_in_time(network, &ownership, log, record, body);
                return is_genuine.then_some(Content::Notice(ownership));
            }
            // Anyone can encrypt to an address, but a real reply is sealed under its request's
            // secret.
            RecordKind::Reply | RecordKind::Backup | RecordKind::AcceptedBackup => return None,
        };
        let (note, part) = decode_note(note, link);
        let sender_generation =
            sender.as_ref().and_then(|it| revocations.get_generation(network, it));
        let generations = RequestGenerations { recipient, sender: sender_generation };
        Some(Content::Request { note, part, sender, revoked_sender, generations, capability })
    }
}

impl Decryptor {
    /// Starts `thread_count` threads, or one for each core if that is 0.
    pub fn new(thread_count: usize) -> Result<Self, rayon::ThreadPoolBuildError> {
        let builder =
            rayon::ThreadPoolBuilder::new().thread_name(|index| format!("qcf-decrypt-{index}"));
        // Without a handler, a panic in a spawned job would abort the app.
        builder.num_threads(thread_count).panic_handler(drop).build().map(Self)
    }

    pub fn get_thread_count(&self) -> usize {
        self.0.current_num_threads()
    }

    /// Returns the content of each of `records` that decrypts, with its index, in order. Blocks
    /// until done.
    pub fn decrypt_records(
        &self,
        keyring: &Keyring,
        log: LogId,
        records: &[Record],
    ) -> Vec<(usize, Content)> {
        let decrypt = |(index, record)| Some((index, keyring.decrypt_record(log, record)?));
        // Tasks of 3 ms keep every thread busy until the end, on cores of unequal speed too.
        self.0.install(|| {
            records.par_iter().enumerate().with_max_len(4).filter_map(decrypt).collect()
        })
    }

    /// Jobs start in the order of these calls.
    pub(crate) fn spawn_job(&self, job: impl FnOnce() + Send + 'static) {
        self.0.spawn_fifo(job);
    }
}

/// `link` is that of the record with the note `field`.
fn decode_note(field: &[u8], link: PartLink) -> (String, Option<PartPosition>) {
    let NotePart { text, links: earlier_links, part_count } = NotePart::decode(field);
    (text, (part_count > 1).then_some(PartPosition { link, earlier_links, part_count }))
}

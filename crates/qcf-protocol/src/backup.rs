//! Backup records, from which a codename restores a request on another device.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest,
    hash::derive_key,
    ibe::{Ephemeral, G1Bytes},
};
use rand::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    Address, LogId, MailboxSelector, Network, Plaintext, Record, RecordKind,
    codec::{encode, read_value},
    constants::MAX_NOTE_SIZE,
    note::{NoteField, NotePart},
    registration::Generation,
    reply::{MailboxPrefix, ReplyKey},
    thread::ThreadToken,
};

/// What the other fields of a [`RequestBackup`] leave of a record.
const NOTE_FIELD_SIZE: usize = MAX_NOTE_SIZE - 88;
/// Set in the encoded period of a backup whose token a generation follows.
const GENERATION_FLAG: u32 = 1 << 31;

/// Locates and opens the backups of one codename's requests to one recipient.
#[derive(Clone, ZeroizeOnDrop)]
pub struct BackupKey([u8; 32]);

/// What a device needs to read the replies to a request, and to follow up.
#[derive(Clone, ZeroizeOnDrop)]
pub struct RequestBackup {
    /// The id of the request's record.
    #[zeroize(skip)]
    pub id: Digest,
    pub period: u32,
    pub expiry_s: u32,
    request_scalar: [u8; 32],
    pub token: ThreadToken,
    /// That of the recipient. The encoding omits the fields after it.
    #[zeroize(skip)]
    generation: Option<Generation>,
    #[zeroize(skip)]
    pub note: BackupNote,
    /// Whether the request is accepted if this backup is: before it, or in the same submission.
    pub is_accepted: bool,
    /// The mailbox that the request has named for its replies.
    #[zeroize(skip)]
    pub reply_mailbox: Option<MailboxPrefix>,
}

/// As much of a note as its backup holds. A backup is one record, however long the note is.
#[derive(Clone, Default)]
pub struct BackupNote {
    field: NoteField,
    /// What fits beside a generation.
    short_field: NoteField,
}

impl BackupNote {
    /// Its duration depends on `text`, so call it before a connection is open.
    pub fn new(text: &str) -> Self {
        let [field, short_field] = [NOTE_FIELD_SIZE, NOTE_FIELD_SIZE - size_of::<Generation>()]
            .map(|size| NoteField::from_excerpt(text, size));
        Self { field, short_field }
    }

    pub fn to_text(&self) -> String {
        NotePart::decode(self.field.as_bytes()).text
    }
}

impl BackupKey {
    /// `seed` is the Argon2id hash of the codename.
    pub fn derive(seed: &[u8; 32], recipient: &Address) -> Self {
        Self(*derive_key("qcf-v1-backup-root", seed, &[recipient.as_str().as_bytes()]))
    }

    pub fn select_mailbox(&self) -> MailboxSelector {
        let hash = Digest(*derive_key("qcf-v1-backup-mailbox", &self.0, &[]));
        MailboxSelector::from_hash(hash)
    }

    /// Each record has a random U, and so a key of its own, on whichever device it is sealed.
    pub fn seal_backup(
        &self,
        backup: &RequestBackup,
        log: LogId,
        expiry_s: u32,
        rng: &mut impl CryptoRng,
    ) -> Record {
        let point = Ephemeral::generate(rng).get_point();
        Record::seal(&self.derive_secret(&point), &point, log, expiry_s, &backup.to_plaintext())
    }

    /// Trial-decrypts, without a public-key operation.
    pub fn open_backup(&self, record: &Record, log: LogId) -> Option<RequestBackup> {
        let plaintext = record.open(&self.derive_secret(&record.get_point()), log)?;
        let mut body = plaintext.get_body();
        let mut backup = RequestBackup::deserialize(&mut body).ok()?;
        let field = NoteField::from_bytes(body);
        backup.note = BackupNote { short_field: field.clone(), field };
        backup.reply_mailbox = plaintext.get_reply_mailbox();
        backup.is_accepted = plaintext.get_kind() == RecordKind::AcceptedBackup;
        (backup.is_accepted || plaintext.get_kind() == RecordKind::Backup).then_some(backup)
    }

    /// Returns the backup of a request that was never sent, which is the same on every device.
    pub fn derive_decoy(&self, index: u32) -> RequestBackup {
        let derive_value = |label| derive_key(label, &self.0, &[&index.to_le_bytes()]);
        RequestBackup {
            id: Digest(*derive_value("qcf-v1-decoy-id")),
            period: 0,
            expiry_s: 0,
            request_scalar: *Ephemeral::from_seed(&derive_value("qcf-v1-decoy-seed")).as_bytes(),
            token: ThreadToken(Default::default()),
            generation: None,
            note: BackupNote::default(),
            is_accepted: false,
            reply_mailbox: None,
        }
    }

    fn derive_secret(&self, point: &G1Bytes) -> Zeroizing<[u8; 32]> {
        derive_key("qcf-v1-backup-secret", &self.0, &[&point.0])
    }
}

impl RequestBackup {
    pub fn new(
        id: Digest,
        period: u32,
        key: &ReplyKey,
        token: ThreadToken,
        note: BackupNote,
    ) -> Self {
        let (request_scalar, expiry_s) = key.get_request_inputs();
        let request_scalar = *request_scalar;
        let reply_mailbox = key.get_capability().get_named_mailbox();
        Self {
            id,
            period,
            expiry_s,
            request_scalar,
            token,
            generation: key.generation,
            note,
            is_accepted: false,
            reply_mailbox,
        }
    }

    /// Recomputes the key of the request to `recipient`, with the polling window of a request that
    /// expires at `expiry_s`. Returns `None` for an invalid scalar.
    pub fn restore_key(
        &self,
        network: &Network,
        recipient: &Address,
        expiry_s: u32,
    ) -> Option<ReplyKey> {
        let ephemeral = Ephemeral::from_bytes(&self.request_scalar).ok()?;
        let identity = network.encode_generation_identity(self.period, recipient, self.generation);
        let (_, secret) = network.get_master_public_key().encapsulate(&identity, &ephemeral);
        let key = ReplyKey::from_request_inputs(&ephemeral, expiry_s, &secret, self.reply_mailbox);
        Some(key.with_generation(self.generation))
    }

    fn to_plaintext(&self) -> Plaintext {
        let fields = Zeroizing::new(encode(self));
        let note =
            if self.generation.is_some() { &self.note.short_field } else { &self.note.field };
        let body = Zeroizing::new([&fields, note.as_bytes()].concat());
        let kind = if self.is_accepted { RecordKind::AcceptedBackup } else { RecordKind::Backup };
        let plaintext = Plaintext::new(kind, &body).expect("the note was truncated to fit");
        plaintext.with_reply_mailbox(self.reply_mailbox)
    }
}

impl BorshSerialize for RequestBackup {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let period = self.period | self.generation.map_or(0, |_| GENERATION_FLAG);
        (self.id, period, self.expiry_s, &self.request_scalar, &self.token).serialize(writer)?;
        self.generation.map_or(Ok(()), |generation| generation.serialize(writer))
    }
}

impl BorshDeserialize for RequestBackup {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (id, period, expiry_s, request_scalar, token): (_, u32, _, _, _) = read_value(reader)?;
        Ok(Self {
            id,
            period: period & !GENERATION_FLAG,
            expiry_s,
            request_scalar,
            token,
            generation: (period & GENERATION_FLAG != 0).then(|| read_value(reader)).transpose()?,
            note: BackupNote::default(),
            is_accepted: false,
            reply_mailbox: None,
        })
    }
}

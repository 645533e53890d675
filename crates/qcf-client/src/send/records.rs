//! Creating the records that a client sends.

use std::fmt;

use qcf_crypto::ibe::Ephemeral;
use qcf_protocol::{
    Address, LogId, MailboxSelector, Network, Plaintext, Record, RecordKind, Submission,
    backup::{BackupKey, RequestBackup},
    constants::{MAX_NOTE_SIZE, SLOT_LIFETIME_MS},
    mixing::MixingSlot,
    note::{EncodedNote, NoteField},
    registration::{NamedSender, RevocationList},
    reply::{MailboxPrefix, ReplyCapability, ReplyKey, SessionKey},
    thread::{ReplyTag, ThreadToken},
};
use zeroize::Zeroizing;

use crate::InputError;

/// Text that fits in one record, with compression if it needs that.
#[derive(Clone, Default)]
pub struct Note {
    text: Zeroizing<String>,
    field: NoteField,
}

impl Note {
    /// A longer text is sent as a [`Draft`](super::Draft), with
    /// [`SendOptions::with_several_records`](super::SendOptions::with_several_records).
    pub fn new(text: impl Into<String>) -> Result<Self, InputError> {
        let text = Zeroizing::new(text.into());
        let note = EncodedNote::new(&text, MAX_NOTE_SIZE, 1)
            .map_err(|excess| InputError::from_excess(&text, excess))?;
        Ok(Self { text, field: note.encode_part(&[]) })
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }
}

impl AsRef<NoteField> for Note {
    fn as_ref(&self) -> &NoteField {
        &self.field
    }
}

impl fmt::Debug for Note {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Note(..)")
    }
}

/// Creates records with the period and the expiry of one slot, without storage.
#[derive(Clone, Copy)]
pub struct RecordBuilder<'a> {
    network: &'a Network,
    revocations: &'a RevocationList,
    period: u32,
    expiry_s: u32,
    /// The agreed time by which the slot's records are saved, unless there is an outage.
    release_deadline_ms: u64,
    reply_mailbox: Option<MailboxPrefix>,
}

impl<'a> RecordBuilder<'a> {
    /// `revocations` are those of the send's terms. Under an older list, a revoked device could read the
    /// records.
    pub fn new(network: &'a Network, revocations: &'a RevocationList, slot: &MixingSlot) -> Self {
        let release_deadline_ms = slot.end_ms + SLOT_LIFETIME_MS;
        Self {
            network,
            revocations,
            period: slot.period,
            expiry_s: slot.expiry_s,
            release_deadline_ms,
            reply_mailbox: None,
        }
    }

    /// Makes its anonymous requests name `reply_mailbox` for their replies.
    pub(super) fn with_reply_mailbox(self, reply_mailbox: Option<MailboxPrefix>) -> Self {
        Self { reply_mailbox, ..self }
    }

    /// Encrypts an anonymous request. The key reads its replies.
    pub fn create_request(
        &self,
        recipient: &Address,
        note: &impl AsRef<NoteField>,
    ) -> (Submission, ReplyKey) {
        let ephemeral = Ephemeral::generate(&mut rand::rng());
        self.encrypt_request(
            recipient,
            &ephemeral,
            &create_plaintext(note.as_ref(), RecordKind::Request),
        )
    }

    /// Encrypts a request that continues the thread of `token`, in answer to the reply with `session_key`.
    pub fn create_follow_up(
        &self,
        recipient: &Address,
        token: &ThreadToken,
        session_key: &SessionKey,
        note: &impl AsRef<NoteField>,
    ) -> Result<(Submission, ReplyKey), InputError> {
        self.create_tagged_follow_up(recipient, token, ReplyTag::new(session_key), note)
    }

    pub(super) fn create_tagged_follow_up(
        &self,
        recipient: &Address,
        token: &ThreadToken,
        reply_tag: ReplyTag,
        note: &impl AsRef<NoteField>,
    ) -> Result<(Submission, ReplyKey), InputError> {
        let ephemeral = Ephemeral::generate(&mut rand::rng());
        let field = note.as_ref().as_bytes();
        let plaintext = (token.create_follow_up(field, reply_tag))
            .map_err(|_| InputError::FollowUpTooLong { size: field.len() })?;
        Ok(self.encrypt_request(recipient, &ephemeral, &plaintext))
    }

    /// Encrypts a request that proves the address of `sender`.
    pub fn create_named_request(
        &self,
        sender: NamedSender,
        recipient: &Address,
        note: &impl AsRef<NoteField>,
    ) -> Result<(Submission, ReplyKey), InputError> {
        let network = self.network;
        let log = network.select_request_log(self.period, recipient);
        let claim = sender.certificate.get_claim(sender.address);
        if !claim.get_periods(network).contains(&log.period) {
            return Err(InputError::RegistrationExpired);
        }
        if self.revocations.is_revoked(network, &claim) {
            return Err(InputError::DeviceRevoked);
        }
        let ephemeral = Ephemeral::generate(&mut rand::rng());
        let plaintext = sender.create_plaintext(
            network,
            recipient,
            log,
            self.expiry_s,
            &ephemeral.get_point(),
            note.as_ref().as_bytes(),
        )?;
        Ok(self.encrypt_request(recipient, &ephemeral, &plaintext))
    }

    /// Seals a reply to the request of `capability`. `sender` is that of a named request.
    pub fn create_reply(
        &self,
        capability: &ReplyCapability,
        sender: Option<&Address>,
        note: &impl AsRef<NoteField>,
    ) -> Result<(Submission, SessionKey), InputError> {
        if self.release_deadline_ms > capability.get_polling_window().end {
            return Err(InputError::ReplyTooLate);
        }
        let selector = sender.map_or_else(
            || capability.select_mailbox(),
            |sender| self.network.select_mailbox(sender),
        );
        let log = self.select_log(&selector);
        let (record, session_key) = capability
            .seal_reply(
                log,
                self.expiry_s,
                &create_plaintext(note.as_ref(), RecordKind::Reply),
                &mut rand::rng(),
            )
            .map_err(|_| InputError::NotARequest)?;
        Ok((Submission { log, record, work: None }, session_key))
    }

    pub(super) fn create_backup(&self, key: &BackupKey, backup: &RequestBackup) -> Submission {
        let log = self.select_log(&key.select_mailbox());
        let record = key.seal_backup(backup, log, self.expiry_s, &mut rand::rng());
        Submission { log, record, work: None }
    }

    fn encrypt_request(
        &self,
        recipient: &Address,
        ephemeral: &Ephemeral,
        plaintext: &Plaintext,
    ) -> (Submission, ReplyKey) {
        let log = self.network.select_request_log(self.period, recipient);
        let plaintext = &plaintext.clone().with_reply_mailbox(self.reply_mailbox);
        let generation = self.revocations.get_generation(self.network, recipient);
        let (record, secret) = Record::encrypt_for_generation(
            self.network,
            (recipient, generation),
            log,
            self.expiry_s,
            ephemeral,
            plaintext,
        );
        (
            Submission { log, record, work: None },
            ReplyKey::new(
                ReplyCapability::new(&record, &secret).with_mailbox(self.reply_mailbox),
                ephemeral,
            )
            .with_generation(generation),
        )
    }

    fn select_log(&self, selector: &MailboxSelector) -> LogId {
        let period = self.period;
        LogId { period, mailbox: self.network.get_latest_layout(period).get_mailbox(selector) }
    }
}

fn create_plaintext(note: &NoteField, kind: RecordKind) -> Plaintext {
    Plaintext::new(kind, note.as_bytes()).expect("a note field fits in a record")
}

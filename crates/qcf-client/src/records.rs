//! Creating the records that a client sends.

use std::fmt;

use qcf_crypto::ibe::Ephemeral;
use qcf_protocol::{
    Address, Plaintext, Record, RecordKind, Submission,
    constants::MAX_NOTE_SIZE,
    registration::NamedSender,
    reply::{ReplyKey, ReplyTicket, SessionKey},
};
use zeroize::Zeroizing;

use crate::{InputError, core::FreshCheckpoint};

/// Text of at most 256 bytes of UTF-8.
#[derive(Clone, Default)]
pub struct Note(Zeroizing<String>);

impl Note {
    pub fn new(text: impl Into<String>) -> Result<Self, InputError> {
        let text = Zeroizing::new(text.into());
        if text.len() > MAX_NOTE_SIZE {
            Err(InputError::NoteTooLong { size: text.len() })
        } else {
            Ok(Self(text))
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    fn to_plaintext(&self, kind: RecordKind) -> Plaintext {
        Plaintext::new(kind, self.0.as_bytes()).expect("the constructor checked the size")
    }
}

impl fmt::Debug for Note {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Note(..)")
    }
}

/// Creates records whose period and expiry follow a fresh checkpoint.
pub trait CreateRecord {
    /// Encrypts an anonymous request. The key reads its replies.
    fn create_request(&self, recipient: &Address, note: &Note) -> (Submission, ReplyKey);

    /// Encrypts a request that proves the address of `sender`.
    fn create_named_request(
        &self,
        sender: NamedSender,
        recipient: &Address,
        note: &Note,
    ) -> Result<(Submission, ReplyKey), InputError>;

    /// Seals a reply to the request of `ticket`. `sender` is that of a named request.
    fn create_reply(
        &self,
        ticket: &ReplyTicket,
        sender: Option<&Address>,
        note: &Note,
    ) -> Result<(Submission, SessionKey), InputError>;
}

impl CreateRecord for FreshCheckpoint {
    fn create_request(&self, recipient: &Address, note: &Note) -> (Submission, ReplyKey) {
        let ephemeral = Ephemeral::generate(&mut rand::rng());
        encrypt_request(self, recipient, &ephemeral, &note.to_plaintext(RecordKind::Request))
    }

    fn create_named_request(
        &self,
        sender: NamedSender,
        recipient: &Address,
        note: &Note,
    ) -> Result<(Submission, ReplyKey), InputError> {
        let network = self.get_network();
        let log = self.select_log(&network.select_mailbox(recipient));
        if !sender.certificate.get_claim(sender.address).get_periods(network).contains(&log.period)
        {
            return Err(InputError::RegistrationExpired);
        }
        let ephemeral = Ephemeral::generate(&mut rand::rng());
        let plaintext = sender.create_plaintext(
            network,
            recipient,
            log,
            &ephemeral.get_point(),
            note.0.as_bytes(),
        )?;
        Ok(encrypt_request(self, recipient, &ephemeral, &plaintext))
    }

    fn create_reply(
        &self,
        ticket: &ReplyTicket,
        sender: Option<&Address>,
        note: &Note,
    ) -> Result<(Submission, SessionKey), InputError> {
        let expiry_s = self.choose_expiry_s();
        if u64::from(expiry_s) * 1000 > ticket.get_polling_window().end {
            return Err(InputError::ReplyTooLate);
        }
        let selector = sender.map_or_else(
            || ticket.select_mailbox(),
            |sender| self.get_network().select_mailbox(sender),
        );
        let log = self.select_log(&selector);
        let (record, session_key) = ticket
            .seal_reply(log, expiry_s, &note.to_plaintext(RecordKind::Reply), &mut rand::rng())
            .map_err(|_| InputError::NotARequest)?;
        Ok((Submission { log, record, work: None }, session_key))
    }
}

fn encrypt_request(
    checkpoint: &FreshCheckpoint,
    recipient: &Address,
    ephemeral: &Ephemeral,
    plaintext: &Plaintext,
) -> (Submission, ReplyKey) {
    let network = checkpoint.get_network();
    let log = checkpoint.select_log(&network.select_mailbox(recipient));
    let (record, secret) = Record::encrypt(
        network,
        recipient,
        log,
        checkpoint.choose_expiry_s(),
        ephemeral,
        plaintext,
    );
    (
        Submission { log, record, work: None },
        ReplyKey::new(ReplyTicket::new(&record, &secret), ephemeral),
    )
}

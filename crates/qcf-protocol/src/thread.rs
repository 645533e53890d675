//! Threads: the token with which a follow-up shows that it is from the sender of an earlier request.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest,
    hash::{derive_key, hash_labeled},
};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    Address, FormatError, Plaintext, RecordKind, codec::check_size, constants::MAX_NOTE_SIZE,
    record::TRAILER_SIZE, reply::SessionKey,
};

const TOKEN_SIZE: usize = 16;
pub const MAX_FOLLOW_UP_NOTE_SIZE: usize = MAX_NOTE_SIZE - TOKEN_SIZE;
/// The longest note of a follow-up that leaves room for a [`ReplyTag`].
pub const MAX_TAGGED_NOTE_SIZE: usize = MAX_FOLLOW_UP_NOTE_SIZE - TRAILER_SIZE;

/// A secret of the sender and the recipient of a thread's first request. Each can use it, so it
/// proves nothing to anyone else.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct ThreadToken(pub(crate) [u8; TOKEN_SIZE]);

/// Names the reply that a follow-up answers. Only the source and the replying device can compute it, so
/// it proves more than the [`ThreadToken`], which every device of the recipient knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplyTag([u8; TRAILER_SIZE]);

impl ReplyTag {
    pub fn new(session_key: &SessionKey) -> Self {
        let key = derive_key("qcf-v3-answered-reply", session_key.as_bytes(), &[]);
        Self(std::array::from_fn(|index| key[index]))
    }

    /// Returns the tag that earlier builds sent: the start of the reply's id. It proves nothing.
    pub fn from_reply_id(reply_id: &Digest) -> Self {
        Self(std::array::from_fn(|index| reply_id.0[index]))
    }

    /// Returns `None` if the note of `follow_up` left no room for a tag, or its sender set none.
    pub fn from_follow_up(follow_up: &Plaintext) -> Option<Self> {
        (follow_up.trailer != [0; TRAILER_SIZE]).then_some(Self(follow_up.trailer))
    }
}

impl ThreadToken {
    pub fn compute_digest(&self) -> Digest {
        hash_labeled("qcf-v1-thread-id", self)
    }

    /// Like [`compute_thread_id`].
    pub fn compute_thread_id(&self, recipient: &Address) -> Digest {
        compute_thread_id(&self.compute_digest(), recipient)
    }

    pub fn create_follow_up(&self, note: &[u8], tag: ReplyTag) -> Result<Plaintext, FormatError> {
        check_size(note.len(), MAX_FOLLOW_UP_NOTE_SIZE)?;
        let body = Zeroizing::new([&self.0, note].concat());
        let mut plaintext = Plaintext::new(RecordKind::FollowUp, &body)?;
        plaintext.trailer = tag.0;
        Ok(plaintext)
    }

    /// Splits the `body` of a [`RecordKind::FollowUp`] record into its token and its note.
    pub fn parse_follow_up(body: &[u8]) -> Option<(Self, &[u8])> {
        body.split_first_chunk().map(|(token, note)| (Self(*token), note))
    }
}

/// Returns the id that both sides show, which does not reveal the token. `recipient` is that of the
/// thread's requests, so the token starts a new thread if she sends it to another address.
pub fn compute_thread_id(token_digest: &Digest, recipient: &Address) -> Digest {
    hash_labeled("qcf-v1-thread-recipient", &(token_digest, recipient))
}

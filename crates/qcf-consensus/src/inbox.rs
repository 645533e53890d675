//! The queues from the replica to the engine. Each peer has its own share of each, and a
//! certificate is verified on the engine's task as it leaves the queue, while its sender is known.

use std::{num::NonZeroUsize, sync::Arc};

use bytes::Bytes;
use commonware_codec::{Decode, ReadExt};
use commonware_cryptography::{certificate::Scheme as _, ed25519::PublicKey};
use commonware_p2p::{Message, Receiver};
use qcf_protocol::ServerIndex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::{
    Channel,
    blocklist::{Blocklist, Misbehavior},
    certificates::verify_certificate,
    scheme::Scheme,
};

/// The messages of one peer that may wait on one channel: its votes of about 60 views.
pub(crate) const PEER_QUEUE_CAPACITY: usize = 128;
/// A resolver message is a request id, this tag for a response, and a length-prefixed certificate.
const RESOLVER_RESPONSE_TAG: u8 = 1;

type QueuedMessage = (ServerIndex, Bytes, OwnedSemaphorePermit);

pub(crate) struct InboxSender {
    messages: mpsc::UnboundedSender<QueuedMessage>,
    /// By roster index. These bound `messages`.
    slots: Vec<Arc<Semaphore>>,
}

pub(crate) struct InboxReceiver {
    channel: Channel,
    messages: mpsc::UnboundedReceiver<QueuedMessage>,
    scheme: Scheme,
    blocklist: Arc<Blocklist>,
}

pub(crate) fn create_inbox(
    channel: Channel,
    scheme: Scheme,
    blocklist: Arc<Blocklist>,
) -> (InboxSender, InboxReceiver) {
    let (sender, messages) = mpsc::unbounded_channel();
    let create_slots = |_| Arc::new(Semaphore::new(PEER_QUEUE_CAPACITY));
    let slots = scheme.participants().iter().map(create_slots).collect();
    (
        InboxSender { messages: sender, slots },
        InboxReceiver { channel, messages, scheme, blocklist },
    )
}

impl InboxSender {
    /// Drops `content` if [`PEER_QUEUE_CAPACITY`] messages of `sender` wait.
    pub(crate) fn enqueue(&self, sender: ServerIndex, content: Bytes) {
        if let Ok(slot) = self.slots[usize::from(sender)].clone().try_acquire_owned() {
            let _ = self.messages.send((sender, content, slot));
        }
    }
}

impl InboxReceiver {
    /// Returns what the engine receives in place of `content`, if anything.
    fn verify_message(&self, content: Bytes) -> Result<Option<Bytes>, Misbehavior> {
        match self.channel {
            Channel::Certificates => verify_certificate(&self.scheme, content),
            Channel::Resolver => self.verify_resolver_message(content),
            _ => Ok(Some(content)),
        }
    }

    fn verify_resolver_message(&self, content: Bytes) -> Result<Option<Bytes>, Misbehavior> {
        let (malformed, mut rest) =
            (Misbehavior::Malformed { size: content.len() }, content.clone());
        let tag =
            u64::read(&mut rest).and_then(|_id| u8::read(&mut rest)).map_err(|_| malformed)?;
        if tag != RESOLVER_RESPONSE_TAG {
            return Ok(Some(content));
        }
        let certificate = Bytes::decode_cfg(rest, &(..).into()).map_err(|_| malformed)?;
        // All certificates for one subject have the same length.
        let header = &content[..content.len() - certificate.len()];
        let verified = verify_certificate(&self.scheme, certificate)?;
        Ok(verified.map(|certificate| [header, &certificate].concat().into()))
    }
}

impl Receiver for InboxReceiver {
    type Error = std::io::Error;
    type PublicKey = PublicKey;

    /// Safe to cancel: it does not wait between taking a message and returning it.
    async fn recv(&mut self) -> Result<Message<PublicKey>, Self::Error> {
        while let Some((sender, content, _slot)) = self.messages.recv().await {
            if self.blocklist.is_blocked(sender) {
                continue;
            }
            match self.verify_message(content) {
                Ok(Some(content)) => return Ok((self.scheme.get_key(sender), content.into())),
                Ok(None) => {}
                Err(misbehavior) => self.blocklist.block_peer(sender, misbehavior),
            }
        }
        Err(std::io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        let capacity = self.scheme.participants().len() * PEER_QUEUE_CAPACITY;
        NonZeroUsize::new(capacity).unwrap_or(NonZeroUsize::MIN)
    }
}

impl std::fmt::Debug for InboxReceiver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "InboxReceiver({:?})", self.channel)
    }
}

//! What a mode can change, and the honest server that it acts on.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::BoxStream};
use qcf_consensus::{Channel, Inbound, PeerKey, PeerSender, votes::encode_vote};
use qcf_protocol::{
    ReadChunk, ReadRequest, Request, Response, Submission, VoteSubject,
    mixing::{EnvelopeSubmission, MixingRequest, PaddedUpload, Transaction},
};
use qcf_server::{
    Handler, Ledger, MixingFault, ReplicaHandle,
    replica::messages::{QueryResponse, RecoveryMessage, decode_message, encode_message},
};

use crate::{serve::control::Control, trace::Mode};

pub const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// The id of every query that a mode sends. Its response must not reach the replica, which would
/// block the honest sender for unsolicited messages.
pub const MODE_QUERY_ID: u64 = 0;

pub type Chunks = BoxStream<'static, ReadChunk>;

/// Each default is the honest behavior.
#[async_trait]
pub trait Behavior: Send + Sync {
    async fn answer_request(&self, server: &Server, request: Request) -> Response {
        server.handler.handle(request).await
    }

    fn answer_read(&self, server: &Server, request: ReadRequest) -> Chunks {
        server.read_honestly(request)
    }

    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        server.peer_sender.send(channel, peers, bytes);
    }

    fn get_proposal_delay(&self, _server: &Server) -> Duration {
        Duration::ZERO
    }

    fn admits_submission(&self, _server: &Server, _submission: &Submission) -> bool {
        true
    }

    fn admits_transaction(&self, _server: &Server, _transaction: &Transaction) -> bool {
        true
    }

    fn has_mixing_fault(&self, _server: &Server, _fault: MixingFault) -> bool {
        false
    }

    fn admits_nonces(&self, _server: &Server) -> bool {
        true
    }

    /// Called for each message from a peer, before the replica handles it.
    fn observe_message(&self, _server: &Server, _message: &Inbound) {}

    /// Called before the server, as leader, builds a block on `parent`.
    fn observe_proposal_parent(&self, _parent: &Arc<Ledger>) {}

    /// Called 40 times a second, also while the server is honest or has another mode.
    fn observe_state(&self, _server: &Server) {}

    /// Called 40 times a second while the server has this mode.
    fn send_unsolicited(&self, _server: &Server) {}
}

/// The honest parts of the server, as one mode sees them.
#[derive(Clone)]
pub struct Server {
    pub mode: Mode,
    pub peer_sender: Arc<dyn PeerSender>,
    pub handler: Arc<dyn Handler>,
    pub replica: ReplicaHandle,
    pub control: Arc<Control>,
}

/// Takes the variants of a lie in turn, so that a short test meets all of them.
#[derive(Default)]
pub struct RoundRobin(AtomicUsize);

impl Server {
    pub fn record_lie(&self) {
        self.control.record_lie(self.mode);
    }

    pub fn read_honestly(&self, request: ReadRequest) -> Chunks {
        self.handler.clone().read(request)
    }

    /// Returns the honest stream, with the result of `replace` in place of its fresh checkpoint.
    pub fn replace_fresh_chunk<F: Future<Output = ReadChunk> + Send + 'static>(
        &self,
        request: ReadRequest,
        replace: fn(Self) -> F,
    ) -> Chunks {
        let server = self.clone();
        let chunks = self.read_honestly(request).then(move |chunk| match chunk {
            ReadChunk::Fresh(..) => replace(server.clone()).left_future(),
            chunk => std::future::ready(chunk).right_future(),
        });
        chunks.boxed()
    }

    /// Counts a lie and sends it.
    pub fn send_lie(&self, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        self.record_lie();
        self.peer_sender.send(channel, peers, bytes);
    }

    /// Signs a vote of the latest epoch outside the engine, and records it for the history.
    pub fn sign_vote(&self, view: u64, subject: VoteSubject) -> Option<Bytes> {
        let tip = self.replica.get_tip()?;
        let (index, keys) = tip.membership.as_ref()?;
        let vote = encode_vote(tip.network.clone(), *index, &keys.signing_key, view, subject);
        self.control.record_vote(&vote);
        Some(vote)
    }

    /// Counts a lie, and leaves the client waiting until it cancels the request.
    pub async fn withhold_response<T>(&self) -> T {
        self.record_lie();
        std::future::pending().await
    }

    /// Sends a message. If it answers a peer that catches up, `falsify` may change the answer
    /// first, and returns whether it did.
    pub fn send_falsified_answer(
        &self,
        channel: Channel,
        peers: &[PeerKey],
        mut bytes: Bytes,
        falsify: impl FnOnce(&mut QueryResponse) -> bool,
    ) {
        if channel == Channel::Recovery
            && let Some(RecoveryMessage::Response(id, Some(mut answer))) = decode_message(&bytes)
            && falsify(&mut answer)
        {
            self.record_lie();
            bytes = encode_message(&RecoveryMessage::Response(id, Some(answer)));
        }
        self.peer_sender.send(channel, peers, bytes);
    }

    /// Returns the other members of the roster, in its order.
    pub fn list_peers(&self) -> Vec<PeerKey> {
        let Some(tip) = self.replica.get_tip() else { return Vec::new() };
        let own_index = tip.membership.as_ref().map(|(index, _)| *index);
        let members = tip.network.get_config().roster.members.iter().zip(0..);
        let peers = members.filter(|(_, index)| Some(*index) != own_index);
        peers.map(|(member, _)| member.descriptor.identity_key).collect()
    }
}

pub fn get_envelopes(request: &Request) -> Option<&EnvelopeSubmission> {
    match request {
        Request::Mixing(request)
            if let MixingRequest::Submit(submission)
            | MixingRequest::Upload(PaddedUpload { submission: Some(submission), .. }) =
                &**request =>
        {
            Some(submission)
        }
        _ => None,
    }
}

impl RoundRobin {
    pub fn select_variant<T: Copy>(&self, variants: &[T]) -> T {
        variants[self.0.fetch_add(1, Ordering::Relaxed) % variants.len()]
    }
}

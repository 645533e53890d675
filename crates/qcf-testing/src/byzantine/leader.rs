//! A leader that shows some voters a twin of each block that its replica proposes.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use qcf_consensus::{Channel, votes::decode_vote};
use qcf_protocol::{Block, Header, VoteSubject};
use qcf_server::replica::messages::{
    ProposalMessage, Query, QueryResponse, RecoveryMessage, decode_message, encode_message,
};

use super::{Attack, BlockDraft};
use crate::{cluster::Cluster, network::Message};

/// By the epoch and view of the proposal.
type Twins = BTreeMap<(u64, u64), Arc<Block>>;
/// Returns `None` to leave the proposal as it is.
type CreateTwin = Box<dyn FnMut(&mut Cluster, BlockDraft) -> Option<Block>>;

/// It sends the victims the twin and its votes for the twin, and supplies the twin on request.
pub struct TwinLeader {
    pub twins: Rc<RefCell<Twins>>,
    victims: Vec<usize>,
    /// They get neither block.
    excluded_servers: Vec<usize>,
    create_twin: CreateTwin,
    last_round: (u64, u64),
    last_received_header: Option<Header>,
}

impl TwinLeader {
    pub fn new(
        victims: Vec<usize>,
        create_twin: impl FnMut(&mut Cluster, BlockDraft) -> Option<Block> + 'static,
    ) -> Self {
        Self {
            twins: Rc::default(),
            victims,
            excluded_servers: Vec::new(),
            create_twin: Box::new(create_twin),
            last_round: (0, 0),
            last_received_header: None,
        }
    }

    pub fn withholding_from(self, excluded_servers: Vec<usize>) -> Self {
        Self { excluded_servers, ..self }
    }

    fn prepare_twin(&mut self, cluster: &mut Cluster, leader: usize, header: Header) -> Option<()> {
        let round = (header.epoch, header.view);
        let is_new = std::mem::replace(&mut self.last_round, round) != round;
        let parent = cluster.servers[leader].hooks.proposal_parent.lock().clone();
        let parent = parent.filter(|parent| is_new && parent.digest == header.parent)?;
        let mut draft = BlockDraft::new(cluster, parent, &header);
        draft.parent_header =
            self.last_received_header.take().filter(|last| last.compute_digest() == header.parent);
        let twin = (self.create_twin)(cluster, draft)?;
        self.twins.borrow_mut().insert(round, Arc::new(twin));
        Some(())
    }
}

impl Attack for TwinLeader {
    fn alter_sent(&mut self, cluster: &mut Cluster, mut message: Message) -> Option<Message> {
        if self.excluded_servers.contains(&message.recipient) {
            return None;
        }
        if !self.victims.contains(&message.recipient) {
            return Some(message);
        }
        if let Some(header) = decode_proposal_header(&message) {
            self.prepare_twin(cluster, message.sender, header);
            if let Some(twin) = self.twins.borrow().get(&self.last_round) {
                message.bytes = encode_message(&ProposalMessage::Whole(twin.clone()));
            }
        } else if message.channel == Channel::Votes
            && let Some(mut vote) = decode_vote(&message.bytes)
            && let Some(twin) = self.twins.borrow().get(&(vote.epoch, vote.view))
        {
            match &mut vote.subject {
                VoteSubject::Notarize { block, .. } | VoteSubject::Finalize { block, .. } => {
                    *block = twin.header.compute_digest()
                }
                VoteSubject::Nullify => return None,
            }
            message.bytes = cluster.sign_vote(message.sender, vote.view, vote.subject)?;
        }
        Some(message)
    }

    fn alter_received(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        if let Some(header) = decode_proposal_header(&message) {
            self.last_received_header = Some(header);
        }
        if message.channel == Channel::Recovery
            && !self.excluded_servers.contains(&message.sender)
            && let Some(RecoveryMessage::Query(id, Query::Blocks { digest, .. })) =
                decode_message(&message.bytes)
            && let Some(twin) =
                self.twins.borrow().values().find(|twin| twin.header.compute_digest() == digest)
        {
            let response =
                RecoveryMessage::Response(id, Some(QueryResponse::Blocks(vec![twin.clone()])));
            cluster.peers.lock().send_message(Message {
                sender: message.recipient,
                recipient: message.sender,
                channel: Channel::Recovery,
                bytes: encode_message(&response),
            });
            return None;
        }
        Some(message)
    }
}

/// Returns `None` if `message` is no proposal.
pub fn decode_proposal_header(message: &Message) -> Option<Header> {
    match (message.channel == Channel::Proposals).then(|| decode_message(&message.bytes))?? {
        ProposalMessage::Whole(block) => Some(block.header.clone()),
        ProposalMessage::Compact(block) => Some(block.header),
    }
}

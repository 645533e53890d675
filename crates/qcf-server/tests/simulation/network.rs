//! The peer network in memory: ordered links with delay, loss and partitions. It records every
//! vote.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, channel::mpsc, stream::BoxStream};
use parking_lot::Mutex;
use qcf_consensus::{
    Channel, Inbound, MAX_PEER_MESSAGE_SIZE, PeerKey, PeerSender, votes::decode_vote,
};
use qcf_protocol::{Roster, VoteSubject};
use rand::{RngExt, rngs::StdRng};

/// Servers are numbered by their order in the test network, whatever their roster index.
#[derive(Clone)]
pub struct Message {
    pub sender: usize,
    pub recipient: usize,
    pub channel: Channel,
    pub bytes: Bytes,
}

/// Alters a message, or drops it by returning `None`.
pub type Filter = Box<dyn FnMut(Message) -> Option<Message> + Send>;

pub struct Conditions {
    pub delay_ms: RangeInclusive<u64>,
    pub loss_probability: f64,
    /// Pairs of sender and recipient.
    pub cut_links: BTreeSet<(usize, usize)>,
    pub filter: Option<Filter>,
}

pub struct PeerNetwork {
    pub conditions: Conditions,
    /// The distinct votes that were sent, by server, epoch and view.
    pub votes: BTreeMap<(usize, u64, u64), Vec<VoteSubject>>,
    /// The servers that some peer has blocked for breaking the protocol.
    pub blocked: BTreeSet<usize>,
    keys: Vec<PeerKey>,
    connections: BTreeMap<usize, Connection>,
    /// The messages in flight on each link, with their earliest arrival time.
    links: BTreeMap<(usize, usize), VecDeque<(u64, Message)>>,
    now_ms: u64,
    rng: StdRng,
}

struct Connection {
    inbox: mpsc::UnboundedSender<Inbound>,
    /// The members of the last two rosters that the server tracked.
    rosters: [Vec<PeerKey>; 2],
}

struct Endpoint {
    network: Arc<Mutex<PeerNetwork>>,
    server: usize,
    /// Tells this run of the server from later ones.
    inbox: mpsc::UnboundedSender<Inbound>,
}

impl Default for Conditions {
    fn default() -> Self {
        Self { delay_ms: 10..=50, loss_probability: 0.0, cut_links: BTreeSet::new(), filter: None }
    }
}

impl PeerNetwork {
    pub fn new(keys: Vec<PeerKey>, rng: StdRng) -> Self {
        let (votes, blocked, connections, links) = Default::default();
        Self {
            conditions: Conditions::default(),
            votes,
            blocked,
            keys,
            connections,
            links,
            now_ms: 0,
            rng,
        }
    }

    pub fn connect(
        network: &Arc<Mutex<Self>>,
        server: usize,
    ) -> (Arc<dyn PeerSender>, BoxStream<'static, Inbound>) {
        let (inbox, inbound) = mpsc::unbounded();
        let endpoint = Endpoint { network: network.clone(), server, inbox: inbox.clone() };
        network
            .lock()
            .connections
            .insert(server, Connection { inbox, rosters: Default::default() });
        (Arc::new(endpoint), inbound.boxed())
    }

    /// What `server` has sent still arrives.
    pub fn disconnect(&mut self, server: usize) {
        self.connections.remove(&server);
        self.links.retain(|&(_, recipient), _| recipient != server);
    }

    pub fn deliver_due_messages(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        let mut due = Vec::new();
        for link in self.links.values_mut() {
            due.extend(std::iter::from_fn(|| link.pop_front_if(|(time_ms, _)| *time_ms <= now_ms)));
        }
        due.into_iter().for_each(|(_, message)| self.deliver_message(message));
    }

    /// Delivers `message` at once, whatever the conditions.
    pub fn deliver_message(&self, Message { sender, recipient, channel, bytes }: Message) {
        if let Some(connection) = self.connections.get(&recipient) {
            let _ = connection.inbox.unbounded_send(Inbound {
                channel,
                sender: self.keys[sender],
                bytes,
            });
        }
    }

    /// Returns a server, epoch and view with two votes that an honest server never both signs.
    pub fn find_double_signing(&self) -> Option<(usize, u64, u64)> {
        use VoteSubject::{Finalize, Notarize, Nullify};
        let are_conflicting = |pair| {
            matches!(
                pair,
                (Notarize { .. }, Notarize { .. })
                    | (Finalize { .. }, Finalize { .. } | Nullify)
                    | (Nullify, Finalize { .. })
            )
        };
        let has_conflict = |votes: &[VoteSubject]| {
            (0..votes.len()).any(|index| {
                votes[..index].iter().any(|&earlier| are_conflicting((earlier, votes[index])))
            })
        };
        self.votes.iter().find(|(_, votes)| has_conflict(votes)).map(|(key, _)| *key)
    }

    fn send_message(&mut self, message: Message) {
        let link = (message.sender, message.recipient);
        let is_connected = self.is_tracking(link.0, link.1) && self.is_tracking(link.1, link.0);
        let Conditions { delay_ms, loss_probability, cut_links, filter } = &mut self.conditions;
        if !is_connected || cut_links.contains(&link) || self.rng.random_bool(*loss_probability) {
            return;
        }
        let message = if let Some(filter) = filter { filter(message) } else { Some(message) };
        let time_ms = self.now_ms + self.rng.random_range(delay_ms.clone());
        self.links.entry(link).or_default().extend(message.map(|message| (time_ms, message)));
    }

    fn find_server(&self, key: &PeerKey) -> usize {
        self.keys.iter().position(|known| known == key).unwrap()
    }

    fn is_tracking(&self, server: usize, peer: usize) -> bool {
        self.connections.get(&server).is_some_and(|connection| {
            connection.rosters.iter().any(|keys| keys.contains(&self.keys[peer]))
        })
    }
}

impl PeerSender for Endpoint {
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes) {
        assert!(
            bytes.len() <= MAX_PEER_MESSAGE_SIZE,
            "a message of {} bytes on {channel:?}",
            bytes.len()
        );
        let mut network = self.network.lock();
        // An aborted task may still be polled once after the power was cut.
        let connection = network.connections.get(&self.server);
        if connection.is_none_or(|connection| !connection.inbox.same_receiver(&self.inbox)) {
            return;
        }
        if channel == Channel::Votes {
            let vote = decode_vote(&bytes).expect("an honest server's vote is well-formed");
            let votes = network.votes.entry((self.server, vote.epoch, vote.view)).or_default();
            if !votes.contains(&vote.subject) {
                votes.push(vote.subject);
            }
        }
        for key in recipients {
            let recipient = network.find_server(key);
            network.send_message(Message {
                sender: self.server,
                recipient,
                channel,
                bytes: bytes.clone(),
            });
        }
    }

    fn track_roster(&self, roster: &Roster) {
        if let Some(connection) = self.network.lock().connections.get_mut(&self.server) {
            connection.rosters.swap(0, 1);
            connection.rosters[1] =
                roster.members.iter().map(|member| member.descriptor.identity_key).collect();
        }
    }

    fn block_peer(&self, peer: &PeerKey) {
        let mut network = self.network.lock();
        let server = network.find_server(peer);
        network.blocked.insert(server);
    }
}

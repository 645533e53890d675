//! The peer network in memory: ordered connections with delay, loss and partitions. It records
//! every vote.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    task::Poll,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use qcf_consensus::{
    BLOCK_DURATION, Channel, Inbound, MAX_PEER_MESSAGE_SIZE, PeerKey, PeerSender,
    p2p::{INBOUND_QUEUE_CAPACITY, SILENCE_TIMEOUT},
    votes::decode_vote,
};
use qcf_protocol::{Descriptor, Digest, Roster, VoteSubject};
use rand::{RngExt, rngs::StdRng};
use tokio::sync::mpsc;

use crate::{
    connection::{BYTE_TRANSMISSION_TIME, Connection, get_transport_cost},
    machine::Machine,
    task::{defer_effect, get_poll_cost},
    uplink::Uplink,
};

/// The one-way trips of the TCP handshake and of the key exchange.
const HANDSHAKE_HOP_COUNT: u32 = 5;
/// The clock stands still within a poll, so a task that has worked this long gets no further
/// message until it has been charged.
const MAX_POLL_COST: Duration = Duration::from_micros(500);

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
    /// The bytes a second of each connection to these servers.
    pub slow_recipients: BTreeMap<usize, u32>,
    /// The bytes a second that all connections from each of these servers share.
    pub slow_uplinks: BTreeMap<usize, u32>,
}

pub struct PeerNetwork {
    pub conditions: Conditions,
    /// The distinct votes that were sent, by server, epoch and view.
    pub votes: BTreeMap<(usize, u64, u64), Vec<VoteSubject>>,
    /// The servers that some honest peer has blocked for breaking the protocol.
    pub blocked: BTreeSet<usize>,
    /// What the replicas of these servers send and receive is intercepted.
    pub byzantine_servers: BTreeSet<usize>,
    intercepted_sent: Vec<Message>,
    intercepted_received: Vec<Message>,
    keys: Vec<PeerKey>,
    hosts: BTreeMap<usize, Host>,
    /// By sender and recipient.
    connections: BTreeMap<(usize, usize), Connection>,
    /// By sender. Its messages reach their connections through it.
    uplinks: BTreeMap<usize, Uplink>,
    now: SystemTime,
    rng: StdRng,
}

/// A running server.
struct Host {
    machine: Arc<Machine>,
    inbox: mpsc::Sender<Inbound>,
    /// When its handshakes with the running peers are complete.
    connection_time: SystemTime,
    /// When the process last ran, and so could send keepalives.
    last_run_time: SystemTime,
    /// The members of the last two rosters that the server tracked, and of the pending one.
    rosters: [Vec<PeerKey>; 3],
    /// Each peer that the server has blocked, with the end of the block.
    blocked_until: BTreeMap<usize, SystemTime>,
}

#[derive(Clone)]
struct Endpoint {
    network: Arc<Mutex<PeerNetwork>>,
    server: usize,
    /// Tells this run of the server from later ones.
    machine: Arc<Machine>,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            delay_ms: 10..=50,
            loss_probability: 0.0,
            cut_links: BTreeSet::new(),
            filter: None,
            slow_recipients: BTreeMap::new(),
            slow_uplinks: BTreeMap::new(),
        }
    }
}

impl PeerNetwork {
    pub fn new(keys: Vec<PeerKey>, rng: StdRng) -> Self {
        Self {
            conditions: Conditions::default(),
            votes: BTreeMap::new(),
            blocked: BTreeSet::new(),
            byzantine_servers: BTreeSet::new(),
            intercepted_sent: Vec::new(),
            intercepted_received: Vec::new(),
            keys,
            hosts: BTreeMap::new(),
            connections: BTreeMap::new(),
            uplinks: BTreeMap::new(),
            now: SystemTime::UNIX_EPOCH,
            rng,
        }
    }

    pub fn connect(
        network: &Arc<Mutex<Self>>,
        server: usize,
        machine: Arc<Machine>,
    ) -> (Arc<dyn PeerSender>, BoxStream<'static, Inbound>) {
        let (inbox, mut messages) = mpsc::channel(INBOUND_QUEUE_CAPACITY);
        let inbound = stream::poll_fn(move |context| {
            if get_poll_cost() > MAX_POLL_COST {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            messages.poll_recv(context)
        });
        let (rosters, blocked_until) = Default::default();
        let last_run_time = network.lock().now;
        let delay = Duration::from_millis(*network.lock().conditions.delay_ms.end());
        let connection_time = last_run_time + HANDSHAKE_HOP_COUNT * delay;
        let host = Host {
            machine: machine.clone(),
            inbox,
            connection_time,
            last_run_time,
            rosters,
            blocked_until,
        };
        network.lock().hosts.insert(server, host);
        (Arc::new(Endpoint { network: network.clone(), server, machine }), inbound.boxed())
    }

    /// What has left `server` still arrives.
    pub fn disconnect(&mut self, server: usize) {
        self.hosts.remove(&server);
        clear_uplinks(&mut self.uplinks, server);
        self.connections.retain(|&(sender, recipient), connection| {
            if sender == server {
                connection.clear_send_queues();
            }
            recipient != server
        });
    }

    pub fn deliver_due_messages(&mut self, now: SystemTime) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.now, now)).unwrap();
        self.advance_uplinks(elapsed);
        for (&server, host) in &mut self.hosts {
            if host.machine.is_running() {
                host.last_run_time = now;
            } else if now > host.last_run_time + SILENCE_TIMEOUT {
                self.connections.retain(|link, _| link.0 != server && link.1 != server);
                clear_uplinks(&mut self.uplinks, server);
            }
        }
        for (&(sender, recipient), connection) in &mut self.connections {
            let Some(host) = self.hosts.get(&recipient) else { continue };
            while host.inbox.capacity() > 0
                && let Some(message) =
                    connection.read_message(&host.machine, host.rosters[1].len(), now)
            {
                if self.byzantine_servers.contains(&recipient) {
                    self.intercepted_received.push(message);
                } else {
                    host.enqueue_message(self.keys[sender], message);
                }
            }
        }
    }

    /// Returns what the replicas of Byzantine servers have sent, and what has arrived for them.
    pub fn take_intercepted_messages(&mut self) -> (Vec<Message>, Vec<Message>) {
        (std::mem::take(&mut self.intercepted_sent), std::mem::take(&mut self.intercepted_received))
    }

    /// Delivers `message` at once, whatever the conditions and the rate limits.
    pub fn deliver_message(&self, message: Message) {
        if let Some(host) = self.hosts.get(&message.recipient) {
            host.enqueue_message(self.keys[message.sender], message);
        }
    }

    /// Sends `message` under the conditions and the recipient's rate limits, but not the sender's.
    pub fn send_message(&mut self, message: Message) {
        let link = (message.sender, message.recipient);
        let is_connected = self.accepts_peer(link.0, link.1) && self.accepts_peer(link.1, link.0);
        let Conditions { delay_ms, loss_probability, cut_links, filter, slow_uplinks, .. } =
            &mut self.conditions;
        if !is_connected || cut_links.contains(&link) || self.rng.random_bool(*loss_probability) {
            return;
        }
        let message = if let Some(filter) = filter { filter(message) } else { Some(message) };
        let delay = Duration::from_millis(self.rng.random_range(delay_ms.clone()));
        let Some(message) = message else { return };
        match slow_uplinks.contains_key(&link.0) {
            true => self.uplinks.entry(link.0).or_default().push_message(message, delay),
            false => self.pass_to_connection(link, message, delay),
        }
    }

    /// Lets every blocked peer reconnect, as it may after `BLOCK_DURATION`.
    pub fn end_blocks(&mut self) {
        self.hosts.values_mut().for_each(|host| host.blocked_until.clear());
    }

    /// Returns the honest servers that have voted to notarize `block` in this epoch and view.
    pub fn list_voters(&self, (epoch, view): (u64, u64), block: Digest) -> BTreeSet<usize> {
        let is_for_block = |vote: &VoteSubject| matches!(vote, VoteSubject::Notarize { block: digest, .. } if *digest == block);
        let has_voted = |&server: &usize| {
            self.votes
                .get(&(server, epoch, view))
                .is_some_and(|votes| votes.iter().any(is_for_block))
        };
        (0..self.keys.len())
            .filter(|server| !self.byzantine_servers.contains(server))
            .filter(has_voted)
            .collect()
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

    fn pass_to_connection(&mut self, link: (usize, usize), message: Message, delay: Duration) {
        let connection = self.connections.entry(link).or_default();
        connection.byte_transmission_time = (self.conditions.slow_recipients.get(&link.1))
            .map_or(BYTE_TRANSMISSION_TIME, |&rate| Duration::from_secs(1) / rate);
        connection.send_message(message, delay, self.now);
    }

    /// An uplink that is no longer slow passes on all its messages.
    fn advance_uplinks(&mut self, elapsed: Duration) {
        let mut sent = Vec::new();
        for (sender, uplink) in &mut self.uplinks {
            let rate = self.conditions.slow_uplinks.get(sender);
            let byte_count = rate.map_or(f64::MAX, |&it| f64::from(it) * elapsed.as_secs_f64());
            sent.extend(uplink.transmit_bytes(byte_count));
        }
        for (delay, message) in sent {
            self.pass_to_connection((message.sender, message.recipient), message, delay);
        }
    }

    fn send_to_peers(&mut self, sender: usize, channel: Channel, keys: &[PeerKey], bytes: Bytes) {
        if channel == Channel::Votes {
            let vote = decode_vote(&bytes).expect("an honest server's vote is well-formed");
            let votes = self.votes.entry((sender, vote.epoch, vote.view)).or_default();
            if !votes.contains(&vote.subject) {
                votes.push(vote.subject);
            }
        }
        for key in keys {
            let recipient = self.find_server(key);
            let connection = self.connections.entry((sender, recipient)).or_default();
            if connection.take_send_token(channel, self.now) {
                self.hosts[&sender].machine.reserve_core(get_transport_cost(&bytes));
                let message = Message { sender, recipient, channel, bytes: bytes.clone() };
                if self.byzantine_servers.contains(&sender) {
                    self.intercepted_sent.push(message);
                } else {
                    self.send_message(message);
                }
            }
        }
    }

    fn block_peer(&mut self, server: usize, key: &PeerKey) {
        if self.byzantine_servers.contains(&server) {
            return;
        }
        let peer = self.find_server(key);
        self.blocked.insert(peer);
        self.connections.retain(|&link, _| link != (server, peer) && link != (peer, server));
        self.hosts.get_mut(&server).unwrap().blocked_until.insert(peer, self.now + BLOCK_DURATION);
    }

    fn find_server(&self, key: &PeerKey) -> usize {
        self.keys.iter().position(|known| known == key).unwrap()
    }

    fn accepts_peer(&self, server: usize, peer: usize) -> bool {
        self.hosts.get(&server).is_some_and(|host| {
            host.connection_time <= self.now
                && host.rosters.iter().any(|keys| keys.contains(&self.keys[peer]))
                && host.blocked_until.get(&peer).is_none_or(|&end| end <= self.now)
        })
    }
}

/// Drops what waits in `uplinks` to be sent by or to `server`.
fn clear_uplinks(uplinks: &mut BTreeMap<usize, Uplink>, server: usize) {
    uplinks.remove(&server);
    uplinks.values_mut().for_each(|uplink| uplink.remove_recipient(server));
}

impl Host {
    fn enqueue_message(&self, sender: PeerKey, Message { channel, bytes, .. }: Message) {
        let _ = self.inbox.try_send(Inbound { channel, sender, bytes });
    }
}

impl Endpoint {
    /// Calls `change` once the calling task has paid for its work, unless this run has ended.
    fn change_network(&self, change: impl FnOnce(&mut PeerNetwork, usize) + Send + 'static) {
        let Self { network, server, machine } = self.clone();
        defer_effect(move || {
            let mut network = network.lock();
            if network.hosts.get(&server).is_some_and(|host| Arc::ptr_eq(&host.machine, &machine)) {
                change(&mut network, server);
            }
        });
    }
}

impl PeerSender for Endpoint {
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes) {
        assert!(
            bytes.len() <= MAX_PEER_MESSAGE_SIZE,
            "a message of {} bytes on {channel:?}",
            bytes.len()
        );
        let keys = recipients.to_vec();
        self.change_network(move |network, server| {
            network.send_to_peers(server, channel, &keys, bytes)
        });
    }

    fn track_roster(&self, roster: &Roster) {
        let keys = roster.members.iter().map(|member| member.descriptor.identity_key).collect();
        self.change_network(move |network, server| {
            let rosters = &mut network.hosts.get_mut(&server).unwrap().rosters;
            rosters.swap(0, 1);
            rosters[1] = keys;
        });
    }

    fn track_pending_members(&self, descriptors: &[Descriptor]) {
        let keys = descriptors.iter().map(|descriptor| descriptor.identity_key).collect();
        self.change_network(move |network, server| {
            network.hosts.get_mut(&server).unwrap().rosters[2] = keys;
        });
    }

    fn refund_received_bytes(&self, &peer: &PeerKey, size: usize) {
        self.change_network(move |network, server| {
            let server_count = network.hosts[&server].rosters[1].len();
            let sender = network.keys.iter().position(|key| *key == peer).unwrap();
            if let Some(connection) = network.connections.get_mut(&(sender, server)) {
                connection.refund_bytes(size, server_count);
            }
        });
    }

    fn is_transferring(&self, peer: &PeerKey) -> bool {
        let network = self.network.lock();
        let sender = network.find_server(peer);
        let connection = network.connections.get(&(sender, self.server));
        connection.is_some_and(|connection| connection.is_transferring(network.now))
            || network.uplinks.get(&sender).is_some_and(|it| it.has_paced_message(self.server))
    }

    fn block_peer(&self, &peer: &PeerKey) {
        self.change_network(move |network, server| network.block_peer(server, &peer));
    }
}

//! The connections to the relays, and which relays have failed.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use hashlink::LruCache;
use parking_lot::Mutex;
use qcf_channel::{Connection, ConnectionOptions, MAX_GREETING_BYTES, connect_tcp};
use qcf_crypto::ed25519;
use qcf_protocol::{
    RelayEntry, codec,
    oblivious::{KeyList, MAX_SEALED_SIZE, VerifiedGatewayKey},
};
use tokio::time::{Instant, timeout};

use super::{ErrorKind, LinkId};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECTION_OPTIONS: ConnectionOptions = ConnectionOptions {
    max_response_bytes: MAX_SEALED_SIZE,
    silence_timeout: Duration::from_millis(600),
};
/// The interval between attempts to use a failed relay again.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Under [`Pooling::PerLink`], idle connections beyond this count close before their idle timeout.
const MAX_CACHED_CONNECTION_COUNT: usize = 128;
/// The links of the last 2 s of a busy load generator. A forgotten link is only admitted again.
const MAX_ASSIGNMENT_COUNT: usize = 1 << 16;

/// Which calls may share a connection to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pooling {
    /// One connection for each [`LinkId`], so that a connection links no two operations.
    PerLink,
    /// All links share a fixed set of connections. This saves the two round trips and the key list
    /// of each handshake (`journal/transport.md`), but lets the relay link every call. It is for
    /// load generators and cover traffic, which have no user to protect.
    Shared { connections_per_relay: usize },
}

/// A connection to a relay, with the gateway keys learned on it. Keys are never used on another
/// connection, where they could link the two.
pub struct RelayConnection {
    pub channel: Connection,
    pub listed_keys: KeyList,
    pub verified_keys: Mutex<HashMap<ed25519::PublicKey, VerifiedGatewayKey>>,
    /// The size of the greeting, until a reply has reported it.
    pub unreported_bytes: AtomicU64,
}

/// A connection attempt. It runs as a task, so it outlives a canceled call.
pub type Dial = Shared<BoxFuture<'static, Result<Arc<RelayConnection>, ErrorKind>>>;

pub struct Pool {
    relays: Vec<Arc<Relay>>,
    pooling: Pooling,
    /// By relay index and connection id.
    slots: Mutex<HashMap<(usize, u64), Slot>>,
    assignments: Mutex<LruCache<LinkId, Assignment>>,
}

/// The last word of a relay on the operation of one link, with that relay's index.
#[derive(Clone, Copy)]
enum Assignment {
    Admitted(usize),
    Refused(usize),
}

struct Relay {
    entry: RelayEntry,
    /// Set while the relay counts as failed.
    next_probe: Mutex<Option<Instant>>,
}

struct Slot {
    dial: Dial,
    last_use: Instant,
}

impl Pool {
    pub fn new(entries: &[RelayEntry], pooling: Pooling) -> Self {
        let create_relay =
            |entry: &RelayEntry| Arc::new(Relay { entry: entry.clone(), next_probe: None.into() });
        Self {
            relays: entries.iter().map(create_relay).collect(),
            pooling,
            slots: Mutex::default(),
            assignments: Mutex::new(LruCache::new(MAX_ASSIGNMENT_COUNT)),
        }
    }

    /// Returns the relay indexes in the order in which `link` tries them, with failed relays last.
    pub fn order_relays(&self, link: LinkId) -> Vec<usize> {
        // The low half of the link selects the connection, and the high half the relay.
        let first_index = match self.assignments.lock().get(&link) {
            None => (link.0 >> 33) as usize,
            Some(Assignment::Admitted(index)) => *index,
            Some(Assignment::Refused(index)) => index + 1,
        };
        let indexes =
            (0..self.relays.len()).map(|offset| (first_index + offset) % self.relays.len());
        let (mut order, failed): (Vec<_>, Vec<_>) =
            indexes.partition(|&index| self.check_health(index, link));
        // A second rotation spreads the links of a failed relay over all the others.
        if failed.contains(&(first_index % self.relays.len().max(1))) && !order.is_empty() {
            let offset = (link.0 >> 33) as usize / self.relays.len() % order.len();
            order.rotate_left(offset);
        }
        order.extend(failed);
        order
    }

    pub fn record_failure(&self, relay_index: usize) {
        self.relays[relay_index].record_failure();
    }

    pub fn is_admitted(&self, link: LinkId) -> bool {
        matches!(self.assignments.lock().get(&link), Some(Assignment::Admitted(_)))
    }

    pub fn is_refused(&self, link: LinkId) -> bool {
        matches!(self.assignments.lock().get(&link), Some(Assignment::Refused(_)))
    }

    /// Makes the later calls of `link` start at the relay that has answered it.
    pub fn record_admission(&self, relay_index: usize, link: LinkId) {
        self.assignments.lock().insert(link, Assignment::Admitted(relay_index));
    }

    /// Makes the next call of `link` start at the next relay, unless one has admitted it. The relay
    /// does not count as failed: all links would move at once, and overload the others.
    pub fn record_refusal(&self, relay_index: usize, link: LinkId) {
        let mut assignments = self.assignments.lock();
        if !matches!(assignments.get(&link), Some(Assignment::Admitted(_))) {
            assignments.insert(link, Assignment::Refused(relay_index));
        }
    }

    /// Returns the connection of `link` to a relay, and dials it if there is none.
    pub fn connect_relay(&self, relay_index: usize, link: LinkId) -> Dial {
        let connection_id = match self.pooling {
            Pooling::PerLink => link.0,
            Pooling::Shared { connections_per_relay } => {
                u64::from(link.0 as u32) % connections_per_relay.max(1) as u64
            }
        };
        let mut slots = self.slots.lock();
        if let Some(slot) =
            slots.get_mut(&(relay_index, connection_id)).filter(|slot| !slot.is_closed())
        {
            slot.last_use = Instant::now();
            return slot.dial.clone();
        }
        slots.retain(|_, slot| !slot.is_closed());
        if self.pooling == Pooling::PerLink && slots.len() >= MAX_CACHED_CONNECTION_COUNT {
            let idle_slots = slots.iter().filter(|(_, slot)| slot.is_idle());
            if let Some((&oldest_key, _)) = idle_slots.min_by_key(|(_, slot)| slot.last_use) {
                slots.remove(&oldest_key);
            }
        }
        let dial = self.relays[relay_index].clone().dial().boxed().shared();
        tokio::spawn(dial.clone());
        slots.insert(
            (relay_index, connection_id),
            Slot { dial: dial.clone(), last_use: Instant::now() },
        );
        dial
    }

    /// Returns whether a relay counts as healthy, and probes a failed one without waiting for it.
    fn check_health(&self, relay_index: usize, link: LinkId) -> bool {
        let mut next_probe = self.relays[relay_index].next_probe.lock();
        if next_probe.is_some_and(|instant| instant <= Instant::now()) {
            let dial = self.connect_relay(relay_index, link);
            let has_recovered =
                matches!(dial.peek(), Some(Ok(connection)) if connection.channel.is_responsive());
            *next_probe = (!has_recovered).then(|| Instant::now() + PROBE_INTERVAL);
        }
        next_probe.is_none()
    }
}

impl Relay {
    fn record_failure(&self) {
        self.next_probe.lock().get_or_insert_with(|| Instant::now() + PROBE_INTERVAL);
    }

    async fn dial(self: Arc<Self>) -> Result<Arc<RelayConnection>, ErrorKind> {
        match self.establish_connection().await {
            Ok(connection) => {
                *self.next_probe.lock() = None;
                Ok(Arc::new(connection))
            }
            Err(error) => {
                self.record_failure();
                Err(ErrorKind::RelayUnavailable(format!(
                    "cannot connect to {}: {error}",
                    self.entry.address
                )))
            }
        }
    }

    async fn establish_connection(&self) -> Result<RelayConnection, Box<dyn std::error::Error>> {
        let handshake = async {
            let stream = connect_tcp(&self.entry.address).await?;
            Connection::establish(stream, &self.entry.key, CONNECTION_OPTIONS).await
        };
        let channel = timeout(CONNECT_TIMEOUT, handshake).await??;
        Ok(RelayConnection {
            listed_keys: codec::decode(channel.get_greeting(), MAX_GREETING_BYTES)?,
            verified_keys: Mutex::default(),
            unreported_bytes: AtomicU64::new(channel.get_greeting().len() as u64),
            channel,
        })
    }
}

impl Slot {
    fn is_closed(&self) -> bool {
        self.dial.peek().is_some_and(|result| {
            !result.as_ref().is_ok_and(|connection| !connection.channel.is_closed())
        })
    }

    fn is_idle(&self) -> bool {
        matches!(self.dial.peek(), Some(Ok(connection)) if Arc::strong_count(connection) == 1)
    }
}

//! The open sessions of a server, and which of them a new connection replaces when it is full.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
    time::Duration,
};

use tokio::{
    task::{AbortHandle, Id, JoinSet},
    time::Instant,
};

/// A session that delivers a proof takes a few seconds.
const MAX_PROTECTED_AGE: Duration = Duration::from_secs(30);

/// Dropping it ends every session.
#[derive(Default)]
pub(super) struct Sessions {
    tasks: JoinSet<()>,
    entries: HashMap<Id, Entry>,
}

struct Entry {
    network: IpAddr,
    start: Instant,
    task: AbortHandle,
}

impl Sessions {
    /// Returns whether a session from `peer_ip` may start. Beyond `max_count`, it replaces the oldest
    /// session of the network that has most, unless that is no more than its own and the session is new.
    pub fn evict_if_full(&mut self, peer_ip: IpAddr, max_count: usize) -> bool {
        while let Some(result) = self.tasks.try_join_next_with_id() {
            self.entries.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
        }
        if self.entries.len() < max_count {
            return true;
        }
        let mut counts = HashMap::<_, usize>::new();
        self.entries.values().for_each(|entry| *counts.entry(entry.network).or_default() += 1);
        let own_count = counts.get(&get_network(peer_ip)).copied().unwrap_or_default();
        let now = Instant::now();
        let ranks = self.entries.iter().map(|(id, it)| (counts[&it.network], now - it.start, *id));
        let replaced = ranks
            .max_by_key(|(count, age, _)| (*count, *age))
            .filter(|(count, age, _)| *count > own_count || *age > MAX_PROTECTED_AGE)
            .and_then(|(.., id)| self.entries.remove(&id));
        replaced.inspect(|entry| entry.task.abort()).is_some()
    }

    pub fn spawn(&mut self, peer_ip: IpAddr, session: impl Future<Output = ()> + Send + 'static) {
        let task = self.tasks.spawn(session);
        let entry = Entry { network: get_network(peer_ip), start: Instant::now(), task };
        self.entries.insert(entry.task.id(), entry);
    }
}

/// One IPv6 customer has up to a /48.
fn get_network(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 80 << 80).into(),
        ip => ip,
    }
}

//! Lookups through the system's resolver, each on a thread of its own.
//!
//! All callers share the one lookup of a name, so retries start no further thread however long the
//! name server is silent.

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    thread,
    time::{Duration, Instant},
};

use dns_lookup::{AddrFamily, AddrInfoHints, SockType};
use parking_lot::Mutex;
use tokio::sync::watch;

/// A caller that timed out and retries within this time gets the answer of the slow lookup.
const ANSWER_LIFETIME: Duration = Duration::from_secs(2);
/// Both families for each server of three rosters of the largest size, and for relays and mail.
const MAX_LOOKUP_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Family {
    Ipv6,
    Ipv4,
    /// Only for an IPv4 address, which needs no query.
    Any,
}

type LookupFunction = fn(&str, Family) -> io::Result<Vec<IpAddr>>;
/// Holds `None` while the lookup runs.
type Lookup = watch::Receiver<Option<Answer>>;

pub struct Resolver {
    look_up_host: LookupFunction,
    lookups: Mutex<HashMap<(String, Family), Lookup>>,
}

struct Answer {
    result: Result<Vec<IpAddr>, String>,
    time: Instant,
}

impl Resolver {
    pub fn new(look_up_host: LookupFunction) -> Self {
        Self { look_up_host, lookups: Mutex::default() }
    }

    pub async fn resolve_host(&self, host: &str, family: Family) -> io::Result<Vec<IpAddr>> {
        let mut lookup = self.join_lookup(host, family)?;
        let answer = lookup.wait_for(Option::is_some).await.map_err(io::Error::other)?;
        let result = answer.as_ref().expect("the wait ends with an answer").result.clone();
        result.map_err(io::Error::other)
    }

    /// Starts the lookup unless it is running or has a recent answer.
    fn join_lookup(&self, host: &str, family: Family) -> io::Result<Lookup> {
        let mut lookups = self.lookups.lock();
        lookups.retain(|_, lookup| {
            lookup.borrow().as_ref().is_none_or(|answer| {
                answer.result.is_ok() && answer.time.elapsed() < ANSWER_LIFETIME
            })
        });
        let key = (host.to_owned(), family);
        if let Some(lookup) = lookups.get(&key) {
            return Ok(lookup.clone());
        }
        if lookups.len() >= MAX_LOOKUP_COUNT {
            return Err(io::Error::other(format!("{MAX_LOOKUP_COUNT} name lookups are running")));
        }
        let (sender, lookup) = watch::channel(None);
        let (look_up_host, host) = (self.look_up_host, host.to_owned());
        thread::Builder::new().name("qcf-name-lookup".into()).spawn(move || {
            let result = look_up_host(&host, family).map_err(|error| error.to_string());
            sender.send_replace(Some(Answer { result, time: Instant::now() }));
        })?;
        lookups.insert(key, lookup.clone());
        Ok(lookup)
    }
}

/// Asks for one family, because a call for both waits for a name server that drops AAAA queries.
pub fn call_getaddrinfo(host: &str, family: Family) -> io::Result<Vec<IpAddr>> {
    let family = match family {
        Family::Ipv6 => AddrFamily::Inet6.into(),
        Family::Ipv4 => AddrFamily::Inet.into(),
        Family::Any => AddrInfoHints::default().address,
    };
    let hints = AddrInfoHints {
        address: family,
        socktype: SockType::Stream.into(),
        ..AddrInfoHints::default()
    };
    let entries = dns_lookup::getaddrinfo(Some(host), None, Some(hints))?;
    entries.map(|entry| Ok(entry?.sockaddr.ip())).collect()
}

#[cfg(test)]
mod tests {
    use std::{
        net::Ipv4Addr,
        sync::atomic::{AtomicUsize, Ordering::SeqCst},
    };

    use futures::FutureExt;

    use super::*;

    #[test]
    fn abandoned_lookups_share_one_thread_and_delay_no_other_name() {
        static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
        static NAME_SERVER: Mutex<()> = Mutex::new(());
        let resolver = Resolver::new(|host, _| {
            if host == "slow.example" {
                CALL_COUNT.fetch_add(1, SeqCst);
                drop(NAME_SERVER.lock());
            }
            Ok(vec![Ipv4Addr::LOCALHOST.into()])
        });
        let resolve = |host| resolver.resolve_host(host, Family::Ipv4);

        let pause = NAME_SERVER.lock();
        for _ in 0..2 * MAX_LOOKUP_COUNT {
            assert!(resolve("slow.example").now_or_never().is_none());
        }
        futures::executor::block_on(resolve("fast.example")).unwrap();
        drop(pause);
        futures::executor::block_on(resolve("slow.example")).unwrap();
        assert_eq!(CALL_COUNT.load(SeqCst), 1);
    }

    #[tokio::test]
    async fn failed_lookup_is_repeated() {
        static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
        let resolver = Resolver::new(|_, _| match CALL_COUNT.fetch_add(1, SeqCst) {
            0 => Err(io::Error::other("no name server")),
            _ => Ok(vec![Ipv4Addr::LOCALHOST.into()]),
        });
        let resolve = || resolver.resolve_host("relay.example", Family::Ipv4);
        assert_eq!(resolve().await.unwrap_err().to_string(), "no name server");
        resolve().await.unwrap();
    }
}

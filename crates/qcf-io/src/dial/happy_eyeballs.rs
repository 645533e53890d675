//! Staggered connection attempts to the addresses of one name (RFC 8305).

use std::{collections::VecDeque, io, net::IpAddr, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until};

/// How long the IPv4 addresses wait for the IPv6 ones (section 3).
const RESOLUTION_DELAY: Duration = Duration::from_millis(50);
/// How long an attempt runs before the next one starts too (section 5).
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(150);
const IPV6_INDEX: usize = 0;
const IPV4_INDEX: usize = 1;

/// Returns the first connection, and cancels the other attempts. The families alternate, IPv6 first.
/// The error is that of an attempt, of IPv4 by preference, or else that of a lookup.
pub async fn race_connections<T, F: Future<Output = io::Result<T>>>(
    ipv6_lookup: impl Future<Output = io::Result<Vec<IpAddr>>>,
    ipv4_lookup: impl Future<Output = io::Result<Vec<IpAddr>>>,
    connect: impl Fn(IpAddr) -> F,
) -> io::Result<T> {
    let mut lookups = FuturesUnordered::from_iter([
        ipv6_lookup.map(|result| (IPV6_INDEX, result)).left_future(),
        ipv4_lookup.map(|result| (IPV4_INDEX, result)).right_future(),
    ]);
    let mut attempts = FuturesUnordered::new();
    let mut untried = [VecDeque::new(), VecDeque::new()];
    let (mut attempt_errors, mut lookup_errors) = ([None, None], [None, None]);
    let mut last_family_index = None;
    // `None` if the next attempt may start at once.
    let mut next_attempt_time: Option<Instant> = None;
    loop {
        let first_index = last_family_index.map_or(IPV6_INDEX, |index| 1 - index);
        if next_attempt_time.is_none()
            && let Some((index, address)) = [first_index, 1 - first_index]
                .into_iter()
                .find_map(|index| Some((index, untried[index].pop_front()?)))
        {
            attempts.push(connect(address).map(move |result| (index, result)));
            last_family_index = Some(index);
            next_attempt_time = Some(Instant::now() + CONNECTION_ATTEMPT_DELAY);
        }
        let has_untried = untried.iter().any(|addresses| !addresses.is_empty());
        tokio::select! {
            biased;
            Some((index, result)) = attempts.next() => match result {
                Ok(connection) => return Ok(connection),
                Err(error) => (attempt_errors[index], next_attempt_time) = (Some(error), None),
            },
            Some((index, result)) = lookups.next() => {
                match result {
                    Ok(addresses) => untried[index].extend(addresses),
                    Err(error) => lookup_errors[index] = Some(error),
                }
                if last_family_index.is_none() {
                    let awaits_ipv6 = index == IPV4_INDEX && !lookups.is_empty();
                    next_attempt_time = awaits_ipv6.then(|| Instant::now() + RESOLUTION_DELAY);
                }
            }
            () = sleep_until(next_attempt_time.unwrap_or_else(Instant::now)), if has_untried => {
                next_attempt_time = None;
            }
            else => break,
        }
    }
    let error = lookup_errors.into_iter().chain(attempt_errors).flatten().next_back();
    Err(error.unwrap_or_else(|| io::Error::other("the host name has no address")))
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const NEVER_MS: u64 = 3_600_000;

    /// Each lookup is its duration and its addresses. An address that ends in 1 accepts, one that
    /// ends in 2 refuses, and any other drops packets. Returns the result and its time.
    async fn run_race(ipv6: (u64, &[&str]), ipv4: (u64, &[&str])) -> (String, u128) {
        let look_up_host = async |(duration_ms, addresses): (u64, &[&str])| {
            sleep(Duration::from_millis(duration_ms)).await;
            match addresses {
                [] => Err(io::Error::other("no such name")),
                _ => Ok(addresses.iter().map(|address| address.parse().unwrap()).collect()),
            }
        };
        let connect = |address: IpAddr| async move {
            match address.to_string() {
                text if text.ends_with('1') => Ok(text),
                text if text.ends_with('2') => Err(io::Error::other(format!("{text} refused"))),
                _ => std::future::pending().await,
            }
        };
        let start = Instant::now();
        let result = race_connections(look_up_host(ipv6), look_up_host(ipv4), connect).await;
        (result.unwrap_or_else(|error| error.to_string()), start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn broken_family_costs_one_short_delay_at_most() {
        let working_ipv4 = (10, &["127.0.0.1"][..]);
        for (ipv6, ipv4, expected_result, expected_ms) in [
            ((30, &["::1"][..]), working_ipv4, "::1", 30),
            ((5, &["::3", "::4", "::5"]), working_ipv4, "127.0.0.1", 155),
            ((20, &["::2"]), working_ipv4, "127.0.0.1", 20),
            ((20, &[]), working_ipv4, "127.0.0.1", 20),
            ((NEVER_MS, &[]), working_ipv4, "127.0.0.1", 60),
            ((5, &["::1"]), (NEVER_MS, &[]), "::1", 5),
            ((900, &["::1"]), (10, &["127.0.0.3"]), "::1", 900),
            ((5, &[]), (10, &["127.0.0.3", "127.0.0.2", "127.0.0.1"]), "127.0.0.1", 160),
            ((90, &["::2"]), (10, &["127.0.0.2"]), "127.0.0.2 refused", 90),
            ((5, &["::2"]), (10, &[]), "::2 refused", 10),
            ((5, &[]), (10, &[]), "no such name", 10),
        ] {
            let (result, elapsed_ms) = run_race(ipv6, ipv4).await;
            assert_eq!((&*result, elapsed_ms), (expected_result, expected_ms), "{ipv6:?} {ipv4:?}");
        }
    }
}

//! Accepts TCP connections, within a rate for each source.

use std::{net::IpAddr, num::NonZeroU32, sync::Arc, time::Duration};

use commonware_utils::NZU32;
use governor::{DefaultKeyedRateLimiter, Quota};
use tokio::{
    net::TcpListener,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    PeerNetwork, connection::ConnectionError, handshakes::Handshakes, upgrader::HANDSHAKE_TIMEOUT,
};

/// An accept fails again at once while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The connections between two removals of the sources that have their whole burst again.
const CLEANUP_INTERVAL_COUNT: u64 = 1024;

/// Limits the handshakes of each network prefix, since each can cost a signature check.
struct SourceLimiter {
    ipv4_prefix_length: u32,
    ipv6_prefix_length: u32,
    limiter: DefaultKeyedRateLimiter<(bool, u128)>,
}

pub(super) async fn accept_peers(listener: TcpListener, network: Arc<PeerNetwork>) {
    // For a host and for a subnet. The bursts admit a whole roster on one host.
    let limiters = [SourceLimiter::new(32, 64, NZU32!(32)), SourceLimiter::new(24, 48, NZU32!(64))];
    let (handshakes, mut tasks) = (Arc::new(Handshakes::default()), JoinSet::new());
    for connection_count in 0_u64.. {
        let Ok((stream, source)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        while tasks.try_join_next().is_some() {}
        if connection_count.is_multiple_of(CLEANUP_INTERVAL_COUNT) {
            limiters.iter().for_each(|source_limiter| source_limiter.limiter.retain_recent());
        }
        if !limiters.iter().all(|limiter| limiter.take_token(source.ip())) {
            continue;
        }
        let (network, (handshake, displaced)) = (network.clone(), handshakes.start_handshake());
        tasks.spawn(async move {
            let upgrade = network.upgrader.accept_peer(stream, Arc::new(handshake), &network);
            let result = tokio::select! {
                biased;
                result = timeout(HANDSHAKE_TIMEOUT, upgrade) => result.map_err(Into::into).flatten(),
                _ = displaced => Err(ConnectionError::Displaced),
            };
            if let Err(error) = result {
                tracing::debug!(%error, "refused a connection to peer_listen");
            }
        });
    }
}

impl SourceLimiter {
    /// The burst is 8 s of `rate_per_s`.
    fn new(ipv4_prefix_length: u32, ipv6_prefix_length: u32, rate_per_s: NonZeroU32) -> Self {
        let quota = Quota::per_second(rate_per_s).allow_burst(rate_per_s.saturating_mul(NZU32!(8)));
        Self {
            ipv4_prefix_length,
            ipv6_prefix_length,
            limiter: DefaultKeyedRateLimiter::keyed(quota),
        }
    }

    fn take_token(&self, source: IpAddr) -> bool {
        let prefix = match source.to_canonical() {
            IpAddr::V4(ip) => (false, (ip.to_bits() >> (32 - self.ipv4_prefix_length)).into()),
            IpAddr::V6(ip) => (true, ip.to_bits() >> (128 - self.ipv6_prefix_length)),
        };
        self.limiter.check_key(&prefix).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_share_a_burst_only_within_their_prefix() {
        let limiter = SourceLimiter::new(24, 48, NZU32!(1));
        let count_bursts = |source: &str| {
            (0..100).filter(|_| limiter.take_token(source.parse().unwrap())).count() / 8
        };
        let sources =
            ["192.0.2.1", "::ffff:192.0.2.2", "198.51.100.1", "2001:db8::1", "2001:db8:0:1::1"];
        assert_eq!(sources.map(count_bursts), [1, 0, 1, 1, 0]);
    }
}

//! Limits the bytes that the replica decodes for each peer and serves to it. The network limits
//! only the message count.

use std::collections::HashMap;

use qcf_consensus::{Channel, Inbound, PeerKey};

use crate::ledger::Allowance;

/// Divided among the peers. At 40 servers each may send 6.4 MiB a second, ten times its share of
/// the highest record rate, and 13 of them together cost a fraction of a core.
const UNSOLICITED_KIB_PER_S: u32 = 256 * 1024;
/// Divided among the peers. At 40 servers, 26 of them refill a server with 600 MB in about 5 s.
const SERVED_KIB_PER_S: u32 = 192 * 1024;
/// In a small roster, one peer's share would let it keep the replica busy with encoding answers.
const MAX_SERVED_KIB_PER_S: u32 = 8 * 1024;
/// A lookup costs about as much as sending this many bytes.
const MIN_ANSWER_SIZE: usize = 16 * 1024;
/// Holds the largest block at the largest roster.
const INBOUND_BURST_S: u64 = 3;
const SERVED_BURST_S: u64 = 4;

/// The state of each token bucket. A token is 1 KiB.
#[derive(Default)]
pub struct Quotas(HashMap<(PeerKey, Bucket), u64>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Bucket {
    Unsolicited,
    Recovery,
    Served,
}

impl Quotas {
    /// Returns whether `message` is within its sender's quota. Messages below 1 KiB, such as votes,
    /// always are.
    pub fn admit_message(&mut self, message: &Inbound, server_count: usize, now_ms: u64) -> bool {
        let (bucket, rate_per_s) = match message.channel {
            Channel::Recovery => (Bucket::Recovery, 2 * MAX_SERVED_KIB_PER_S),
            _ => (Bucket::Unsolicited, UNSOLICITED_KIB_PER_S / server_count as u32),
        };
        let allowance = Allowance { rate_per_s, burst_s: INBOUND_BURST_S };
        let size = message.bytes.len();
        size < 1024 || self.take_tokens((message.sender, bucket), allowance, size, now_ms)
    }

    /// Returns whether `peer` may be sent `size` more bytes, and if so counts them.
    pub fn admit_answer(
        &mut self,
        peer: PeerKey,
        size: usize,
        server_count: usize,
        now_ms: u64,
    ) -> bool {
        let rate_per_s = (SERVED_KIB_PER_S / server_count as u32).min(MAX_SERVED_KIB_PER_S);
        let allowance = Allowance { rate_per_s, burst_s: SERVED_BURST_S };
        self.take_tokens((peer, Bucket::Served), allowance, size.max(MIN_ANSWER_SIZE), now_ms)
    }

    fn take_tokens(
        &mut self,
        key: (PeerKey, Bucket),
        allowance: Allowance,
        size: usize,
        now_ms: u64,
    ) -> bool {
        let full_us = self.0.entry(key).or_default();
        let next_full_us = allowance.take_tokens(*full_us, now_ms, size as u64 / 1024);
        *full_us = next_full_us.unwrap_or(*full_us);
        next_full_us.is_some()
    }
}

#[cfg(test)]
mod tests {
    use qcf_crypto::ed25519::PublicKey;

    use super::*;

    #[test]
    fn a_flooding_peer_loses_its_large_messages_and_nobody_else_does() {
        let create_message = |peer, channel, size| Inbound {
            channel,
            sender: PublicKey([peer; 32]),
            bytes: vec![0; size].into(),
        };
        let (mut quota, flood) = (Quotas::default(), create_message(1, Channel::Pending, 5 << 20));
        assert_eq!((0..100).filter(|_| quota.admit_message(&flood, 40, 1000)).count(), 3);
        assert!(quota.admit_message(&create_message(1, Channel::Votes, 100), 40, 1000));
        assert!(quota.admit_message(&create_message(2, Channel::Pending, 5 << 20), 40, 1000));
        assert!(quota.admit_message(&flood, 40, 2000));
    }
}

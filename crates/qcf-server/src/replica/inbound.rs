//! Limits the bytes that the replica decodes for each peer. The network limits only the message count.

use std::collections::HashMap;

use qcf_consensus::{Channel, Inbound, PeerKey};

use crate::ledger::Allowance;

/// Divided among the peers. At 40 servers each may send 6.4 MiB a second, ten times its share of
/// the highest record rate, and 13 of them together cost a fraction of a core.
const UNSOLICITED_KIB_PER_S: u32 = 256 * 1024;
/// Twice what an honest peer serves in a state transfer.
const RECOVERY_KIB_PER_S: u32 = 16 * 1024;
/// Holds the largest block at the largest roster, and the burst of a state transfer.
const BURST_S: u64 = 3;

/// The state of each peer's token buckets, by whether they count the recovery channel.
#[derive(Default)]
pub struct InboundQuota(HashMap<(PeerKey, bool), u64>);

impl InboundQuota {
    /// Returns whether `message` is within its sender's quota. Messages below 1 KiB, such as votes, always are.
    pub fn admit_message(&mut self, message: &Inbound, server_count: usize, now_ms: u64) -> bool {
        let size_kib = message.bytes.len() as u64 / 1024;
        if size_kib == 0 {
            return true;
        }
        let is_recovery = message.channel == Channel::Recovery;
        let rate_per_s = if is_recovery {
            RECOVERY_KIB_PER_S
        } else {
            UNSOLICITED_KIB_PER_S / server_count as u32
        };
        let full_us = self.0.entry((message.sender, is_recovery)).or_default();
        let next_full_us =
            Allowance { rate_per_s, burst_s: BURST_S }.take_tokens(*full_us, now_ms, size_kib);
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
        let (mut quota, flood) =
            (InboundQuota::default(), create_message(1, Channel::Pending, 5 << 20));
        assert_eq!((0..100).filter(|_| quota.admit_message(&flood, 40, 1000)).count(), 3);
        assert!(quota.admit_message(&create_message(1, Channel::Votes, 100), 40, 1000));
        assert!(quota.admit_message(&create_message(2, Channel::Pending, 5 << 20), 40, 1000));
        assert!(quota.admit_message(&flood, 40, 2000));
    }
}

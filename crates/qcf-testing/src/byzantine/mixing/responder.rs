//! A faulty attester, share provider and holder of outputs.

use std::collections::VecDeque;

use qcf_server::replica::messages::{JobResult, QueryResponse, RecoveryMessage, encode_message};
use rand::RngExt;

use super::decode_recovery_message;
use crate::{byzantine::Attack, cluster::Cluster, network::Message};

/// Just below the timeout of a blob's part.
const PART_DELAY_MS: u64 = 3700;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResponseFault {
    /// It answers no job.
    SilentJobs,
    /// It attests with a signature of another message, and offers more shares than a slice has.
    ForgedJobResults,
    /// Its signature of a slice is valid, and its share is not the one that it has signed.
    InvalidCheckShares,
    /// It attests, and answers no query for a blob.
    SilentBlobs,
    /// It attests, and denies that it has any blob.
    WithheldBlobs,
    /// One bit of each part of an output, a proof, a list of shares or a list of plaintexts is inverted.
    CorruptedBlobs,
    /// Likewise, and each part is late.
    LateCorruptedBlobs,
    /// Each part is valid and late.
    LateBlobs,
}

pub struct FaultyResponder {
    fault: ResponseFault,
    /// Each with the time at which it is sent.
    delayed: VecDeque<(u64, Message)>,
}

impl ResponseFault {
    pub const ALL: [Self; 8] = [
        Self::SilentJobs,
        Self::ForgedJobResults,
        Self::InvalidCheckShares,
        Self::SilentBlobs,
        Self::WithheldBlobs,
        Self::CorruptedBlobs,
        Self::LateCorruptedBlobs,
        Self::LateBlobs,
    ];
}

impl FaultyResponder {
    pub fn new(fault: ResponseFault) -> Self {
        Self { fault, delayed: VecDeque::new() }
    }
}

impl Attack for FaultyResponder {
    fn run_step(&mut self, cluster: &mut Cluster, _server: usize) {
        let now_ms = cluster.get_time_ms();
        while let Some((_, message)) = self.delayed.pop_front_if(|(due_ms, _)| *due_ms <= now_ms) {
            cluster.peers.lock().send_message(message);
        }
    }

    fn alter_sent(&mut self, cluster: &mut Cluster, mut message: Message) -> Option<Message> {
        use ResponseFault::*;
        let Some(RecoveryMessage::Response(id, Some(mut response))) =
            decode_recovery_message(&message).filter(|_| !cluster.is_byzantine(message.recipient))
        else {
            return Some(message);
        };
        match (self.fault, &mut response) {
            (SilentJobs, QueryResponse::Mixing(_)) | (SilentBlobs, QueryResponse::Blob(_)) => {
                return None;
            }
            (ForgedJobResults, QueryResponse::Mixing(result)) => match &mut **result {
                JobResult::HopAttested(signature) | JobResult::SliceAttested(signature, ..) => {
                    *signature = cluster.keys.servers[message.sender].signing_key.sign(b"forged")
                }
                JobResult::Shares(reference) => reference.size = u32::MAX,
            },
            (InvalidCheckShares, QueryResponse::Mixing(result)) => {
                if let JobResult::SliceAttested(_, share, _) = &mut **result {
                    share.point =
                        qcf_mixnet::ReceiverSecret::generate(&mut cluster.rng).get_point();
                }
            }
            (LateBlobs, QueryResponse::Blob(_)) => {}
            (WithheldBlobs, QueryResponse::Blob(part)) => *part = None,
            (CorruptedBlobs | LateCorruptedBlobs, QueryResponse::Blob(Some(part)))
                if !part.is_empty() =>
            {
                let index = cluster.rng.random_range(0..part.len());
                part[index] ^= 2;
            }
            _ => return Some(message),
        }
        message.bytes = encode_message(&RecoveryMessage::Response(id, Some(response)));
        if !matches!(self.fault, LateCorruptedBlobs | LateBlobs) {
            return Some(message);
        }
        self.delayed.push_back((cluster.get_time_ms() + PART_DELAY_MS, message));
        None
    }
}

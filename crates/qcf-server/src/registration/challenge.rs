//! The challenge proof: a code that is a MAC of the claim, mailed once for each proof of work.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use qcf_crypto::{ed25519, hash::derive_key};
use qcf_mail::{
    challenge::{build_challenge_mail, build_revoking_challenge_mail},
    code::Code,
    outbound::{MailQueue, QueueStatistics},
};
use qcf_protocol::{
    Rejection,
    registration::{
        ChallengeWork, Claim, CodeMac, MAX_CODES_PER_REQUEST, MAX_TIME_LEAD_S, Refusal,
        RegistrationResponse, WORK_LIFETIME_S,
    },
};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::{Context, Failure, StepResult, admission::admit_registration};

/// 700 registrations a second for the lifetime of their work, in about 20 MB.
const MAX_SPENT_WORK_COUNT: usize = 1 << 19;

pub(super) struct Challenger {
    /// Derived from the identity key, so that codes survive a restart and a change of roster.
    code_key: Zeroizing<[u8; 32]>,
    /// Random for each process.
    fingerprint_key: Zeroizing<[u8; 32]>,
    /// The time and fingerprint of each unexpired proof of work that has paid for a mail.
    spent_work: Mutex<BTreeSet<(u32, [u8; 16])>>,
    queue: Option<MailQueue>,
}

impl Challenger {
    pub fn new(identity_key: &ed25519::SigningKey, queue: Option<MailQueue>) -> Self {
        Self {
            code_key: derive_key("qcf-v1-code-key", identity_key.to_bytes().as_slice(), &[]),
            fingerprint_key: Zeroizing::new(rand::random()),
            spent_work: Mutex::default(),
            queue,
        }
    }

    /// Queues the challenge mail, unless `work` has already paid for one. The answer is the same.
    pub fn send_code(
        &self,
        claim: &Claim,
        work: &ChallengeWork,
        backlog: Duration,
        context: &Context,
    ) -> StepResult {
        let queue = self.queue.as_ref().ok_or(Refusal::MailDisabled)?;
        let network = &context.network;
        admit_registration(backlog, || work.compute_rank(claim, network))?;
        work.verify(claim, network, context.get_time_s())?;
        // The puzzle identifies the work: another solution of it pays for nothing more.
        let puzzle = claim.compute_work_challenge(network, work.time_s);
        let fingerprint = truncate(&derive_key(
            "qcf-v1-spent-work",
            self.fingerprint_key.as_slice(),
            &[&puzzle.0],
        ));
        if self.spend_work((work.time_s, fingerprint), context.get_time_s())? {
            let code = Code {
                server_index: context.index,
                tag: claim.compute_attempt_tag(network),
                mac: self.compute_mac(claim, context),
            };
            let server_count = network.get_config().roster.members.len();
            let build_mail = match claim.scope.is_revoking {
                true => build_revoking_challenge_mail,
                false => build_challenge_mail,
            };
            let mail = build_mail(
                queue.get_sender(),
                &claim.address,
                &code,
                server_count,
                SystemTime::now(),
            );
            // A full queue is a result of SMTP, which the answer must not reveal. The queue counts
            // it.
            queue.enqueue(claim.address.clone(), mail);
        }
        Ok(RegistrationResponse::Accepted)
    }

    pub fn check_code(
        &self,
        claim: &Claim,
        candidates: &[CodeMac],
        context: &Context,
    ) -> Result<(), Failure> {
        if candidates.len() > MAX_CODES_PER_REQUEST {
            return Err(Rejection::Invalid.into());
        }
        let expected = self.compute_mac(claim, context);
        let is_match = candidates.iter().any(|candidate| candidate.ct_eq(&expected).into());
        is_match.then_some(()).ok_or(Refusal::WrongCode.into())
    }

    pub fn get_statistics(&self) -> QueueStatistics {
        self.queue.as_ref().map(MailQueue::get_statistics).unwrap_or_default()
    }

    /// Returns whether `entry` was unspent.
    fn spend_work(&self, entry: (u32, [u8; 16]), now_s: u32) -> Result<bool, Rejection> {
        // The margin covers a concurrent request that saw an earlier checkpoint.
        let oldest_time_s = now_s.saturating_sub(WORK_LIFETIME_S + MAX_TIME_LEAD_S);
        let mut spent_work = self.spent_work.lock();
        while spent_work.first().is_some_and(|&(time_s, _)| time_s < oldest_time_s) {
            spent_work.pop_first();
        }
        if spent_work.len() >= MAX_SPENT_WORK_COUNT {
            return Err(Rejection::Overloaded);
        }
        Ok(spent_work.insert(entry))
    }

    fn compute_mac(&self, claim: &Claim, context: &Context) -> CodeMac {
        let digest = claim.compute_digest(&context.network);
        truncate(&derive_key("qcf-v1-code", self.code_key.as_slice(), &[&digest.0]))
    }
}

fn truncate<const SIZE: usize>(bytes: &[u8; 32]) -> [u8; SIZE] {
    std::array::from_fn(|index| bytes[index])
}

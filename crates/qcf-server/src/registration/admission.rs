//! Admission control: which new registrations a server refuses while its shares are behind.
//!
//! With f faulty servers a registration needs every other one. So each has a *rank* from 0 to 1 that all
//! servers compute alike, and each server refuses the highest ranks. Servers with equal backlogs then
//! refuse the same registrations (`journal/decisions/registration-admission.md`).

use std::time::Duration;

use qcf_crypto::hash::hash_labeled;
use qcf_protocol::registration::{Claim, Refusal};

use super::Context;

/// Refusals start at the first backlog, and include every rank at the second. A client repeats a request
/// after 6 s. A narrower range would oscillate, since shares are requested seconds after the admission.
const BACKLOG_RANGE_S: [f64; 2] = [2.0, 5.0];
/// An email pays no work, and keeps one rank for this long.
const EMAIL_RANK_LIFETIME_S: u32 = 60;

/// `compute_rank` runs only under overload.
pub(super) fn admit_registration(
    backlog: Duration,
    compute_rank: impl FnOnce() -> f64,
) -> Result<(), Refusal> {
    let [start_s, end_s] = BACKLOG_RANGE_S;
    let max_rank = (end_s - backlog.as_secs_f64()) / (end_s - start_s);
    let is_admitted = max_rank >= 1.0 || (max_rank > 0.0 && compute_rank() < max_rank);
    is_admitted.then_some(()).ok_or(Refusal::Overloaded)
}

pub(super) fn compute_email_rank(claim: &Claim, context: &Context) -> f64 {
    let interval = context.get_time_s() / EMAIL_RANK_LIFETIME_S;
    let digest =
        hash_labeled("qcf-v1-email-rank", &(claim.compute_digest(&context.network), interval));
    f64::from(u16::from_le_bytes([digest.0[0], digest.0[1]])) / 65_536.0
}

#[cfg(test)]
mod tests {
    use std::{collections::VecDeque, net::TcpListener, ops::ControlFlow, sync::Arc};

    use qcf_ceremony::RosterKeys;
    use qcf_crypto::{Digest, ed25519, work::Work};
    use qcf_protocol::{
        Address, Parameters, Response, Schedule,
        constants::DEFAULT_PERIOD_MS,
        registration::{
            ChallengeWork, RegistrationRequest, RegistrationResponse, Step, to_seconds,
        },
        testing::{START_MS, TestNetwork},
    };

    use super::*;
    use crate::registration::{MailConfig, Registrar};

    /// Returns which of 64 registrations the server at `index` refuses as overloaded.
    async fn list_refusals(
        index: u16,
        backlog_ms: u64,
        create_step: fn(ChallengeWork) -> Step,
    ) -> Vec<u8> {
        let parameters = Parameters { challenge_difficulty: 8, ..Parameters::new(2) };
        let schedule = Schedule { start_ms: START_MS, period_ms: DEFAULT_PERIOD_MS };
        let test = TestNetwork::with_parameters(4, parameters, schedule, 1);
        let (server, address) =
            (&test.servers[usize::from(index)], Address::parse("ada@news.example").unwrap());
        let sink = TcpListener::bind("127.0.0.1:0").unwrap();
        let config = MailConfig::for_sink(address.clone(), sink.local_addr().unwrap());
        let registrar = Registrar::new(&config, &server.identity_key).unwrap();
        registrar.0.step_pool.set_backlog(Duration::from_millis(backlog_ms));
        let keys =
            RosterKeys { signing_key: server.signing_key.clone(), share: server.share.into() };
        let context = Context {
            network: Arc::new(test.network.clone()),
            time_ms: test.time_ms,
            index,
            keys: Arc::new(keys),
            revocations: Default::default(),
        };
        let (time_s, mut refusals) = (to_seconds(test.time_ms), Vec::new());
        for seed in 0..64 {
            let device_key = ed25519::SigningKey::from_bytes(&[seed; 32]).get_public_key();
            let claim =
                Claim { address: address.clone(), device_key, time_s, scope: Default::default() };
            let puzzle = claim.compute_work_challenge(&test.network, time_s);
            let work = Work::solve(&puzzle, 8, || ControlFlow::Continue(())).unwrap();
            let step = create_step(ChallengeWork { time_s, work });
            let request = RegistrationRequest { epoch: 0, claim, step, delegation: None };
            let expected =
                Response::Registration(RegistrationResponse::Refused(Refusal::Overloaded));
            if registrar.handle(request, context.clone()).await == expected {
                refusals.push(seed);
            }
        }
        refusals
    }

    #[tokio::test]
    async fn servers_refuse_the_same_new_registrations_and_no_later_step() {
        for create_step in [Step::Challenge, |_| Step::RedeemEmail(Vec::new())] {
            assert_eq!(list_refusals(0, 2000, create_step).await, [0; 0]);
            let refusals = list_refusals(0, 3500, create_step).await;
            assert!((20..=44).contains(&refusals.len()), "{refusals:?}");
            assert_eq!(list_refusals(1, 3500, create_step).await, refusals);
            let fewer_refusals = list_refusals(2, 3000, create_step).await;
            assert!(fewer_refusals.iter().all(|seed| refusals.contains(seed)));
            assert_eq!(list_refusals(3, 5000, create_step).await.len(), 64);
        }
        assert_eq!(list_refusals(0, 5000, |_| Step::RedeemCode(Vec::new())).await, [0; 0]);
    }

    /// Offers registrations for 60 s to 27 servers that finish 300 to 326 a second, in steps of 100 ms.
    /// Shares are requested 1.5 s after all servers have admitted one. Returns how many a second were
    /// admitted, and the longest backlog.
    fn simulate_load(offered_rate: usize) -> (usize, Duration) {
        let compute_rank = |index: u32| {
            let puzzle = Digest(std::array::from_fn(|byte| index.to_le_bytes()[byte % 4]));
            Work::solve(&puzzle, 8, || ControlFlow::Continue(())).unwrap().compute_rank(&puzzle, 8)
        };
        let ranks = Vec::from_iter((0..601).map(compute_rank));
        let mut ranks = ranks.iter().cycle();
        let (mut backlogs, mut delayed_counts) = ([Duration::ZERO; 27], VecDeque::from([0; 15]));
        let (mut admitted_count, mut max_backlog) = (0, Duration::ZERO);
        for _ in 0..600 {
            let is_admitted =
                |rank: &&f64| backlogs.iter().all(|it| admit_registration(*it, || **rank).is_ok());
            let count = ranks.by_ref().take(offered_rate / 10).filter(is_admitted).count();
            admitted_count += count;
            delayed_counts.push_back(count);
            let arrival_count = delayed_counts.pop_front().unwrap() as u32;
            for (backlog, rate) in backlogs.iter_mut().zip(300..) {
                *backlog = (*backlog + Duration::from_secs(1) * arrival_count / rate)
                    .saturating_sub(Duration::from_millis(100));
                max_backlog = max_backlog.max(*backlog);
            }
        }
        (admitted_count / 60, max_backlog)
    }

    /// journal/bugs/open/server/throughput-1.md
    #[test]
    fn overload_costs_only_the_excess_and_keeps_the_backlog_short() {
        assert_eq!(simulate_load(300), (300, Duration::ZERO));
        for offered_rate in [400, 600, 900] {
            let (admitted_rate, max_backlog) = simulate_load(offered_rate);
            assert!(
                admitted_rate >= 300 && max_backlog < Duration::from_secs(7),
                "{offered_rate} offered: {admitted_rate} admitted, {max_backlog:?}"
            );
        }
    }
}

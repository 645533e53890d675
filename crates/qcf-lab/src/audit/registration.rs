//! The experiments on registration: has this address been registered before?

use std::{ops::ControlFlow, time::Duration};

use anyhow::{Context, Result, ensure};
use qcf_client::register::{Proof, Register, RegisterOptions};
use qcf_crypto::{ed25519, work::Work};
use qcf_protocol::{
    Address, Request, Response, ServerIndex,
    registration::{
        ChallengeWork, Claim, RegistrationRequest, RegistrationResponse, Step, to_seconds,
    },
};

use super::{
    experiment::{Experiment, Results, TrialQueue, run_workers},
    traffic::{Phone, list_addresses},
};
use crate::temporary_cluster::SERVER_COUNT;

impl Experiment<'_> {
    /// Compares whole first and repeated registrations, `worker_count` at a time.
    pub fn observe_registrations(&self, worker_count: usize) -> Result<Results> {
        let queue = &TrialQueue::new(&[false, true], self.pair_count);
        let prefixes: Vec<_> =
            (0..worker_count).map(|index| format!("member.{}.{index}.", self.is_leaky)).collect();
        let trials = run_workers(&prefixes, |prefix| async move {
            let mut addresses = list_addresses(prefix);
            let mut address = addresses.next().expect("the list is infinite");
            self.register_address(&address).await?;
            let mut trials = Vec::new();
            while let Some(is_repeated) = queue.pop() {
                if !is_repeated {
                    address = addresses.next().expect("the list is infinite");
                }
                let (delay, registration) =
                    (self.get_lookup_delay(is_repeated), self.register_address(&address));
                let view = self.tap.record_operation(Duration::ZERO, delay, registration).await?;
                trials.push((is_repeated, view.extract_features()));
            }
            Ok(trials)
        })?;
        Ok(Results::from_trials("First or repeated? From a whole registration", trials))
    }

    /// Compares the one step that a stranger can take for any address.
    pub fn observe_challenges(&self, phones: &[Phone]) -> Result<Results> {
        let queue = &TrialQueue::new(&[false, true], self.pair_count);
        let trials = run_workers(phones, |phone| async move {
            let time_s =
                to_seconds(self.core.start_operation().get_fresh_checkpoint().await?.get_time_ms());
            let mut trials = Vec::new();
            while let Some(is_registered) = queue.pop() {
                let request =
                    self.create_challenge(&phone.addresses[usize::from(!is_registered)], time_s)?;
                let server = rand::random_range(0..SERVER_COUNT as ServerIndex);
                let call = async {
                    let response = self.core.start_operation().call(server, &request).await?;
                    ensure!(
                        response == Response::Registration(RegistrationResponse::Accepted),
                        "a challenge was answered with {response:?}"
                    );
                    Ok(())
                };
                let delay = self.get_lookup_delay(is_registered);
                let view = self.tap.record_operation(Duration::ZERO, delay, call).await?;
                trials.push((is_registered, view.extract_features()));
            }
            Ok(trials)
        })?;
        Ok(Results::from_trials("First or repeated? From a stranger's challenge", trials))
    }

    async fn register_address(&self, address: &Address) -> Result<()> {
        let (operation, mut codes) =
            (self.core.start_operation(), self.cluster.watch_maildir(address));
        operation
            .register(address, Proof::Challenge(&mut codes), &RegisterOptions::default(), |_| {})
            .await?;
        Ok(())
    }

    fn create_challenge(&self, address: &Address, time_s: u32) -> Result<Request> {
        let network = &self.cluster.network;
        let device_key = ed25519::SigningKey::generate(&mut rand::rng()).get_public_key();
        let claim =
            Claim { address: address.clone(), device_key, time_s, scope: Default::default() };
        let difficulty = network.get_config().parameters.challenge_difficulty;
        let work = Work::solve(&claim.compute_work_challenge(network, time_s), difficulty, || {
            ControlFlow::Continue(())
        });
        let step = Step::Challenge(ChallengeWork {
            time_s,
            work: work.context("the puzzle has no solution")?,
        });
        Ok(Request::Registration(Box::new(RegistrationRequest {
            epoch: 0,
            claim,
            step,
            delegation: None,
        })))
    }
}

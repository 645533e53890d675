//! This server's part in each DKG, and the erasure of the shares of keys that are no longer used.
//!
//! The receiver's secret stays in memory, so no disk ever opens a dealing. A server that restarts during
//! a DKG has no shares of that key.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use qcf_consensus::Runtime;
use qcf_mixnet::{KeySet, KeyShares, Opening, ReceiverSecret};
use qcf_protocol::{
    Digest, ServerIndex,
    mixing::{DkgStep, Statement, Transaction},
};
use rand::rngs::StdRng;

use super::{Environment, environment::RESUBMISSION_INTERVAL, workers::Priority};
use crate::{
    ledger::mixing::{Dkg, Keys, create_dkg_context},
    replica::Tip,
};

/// The prices on the meter, for each server of the roster.
const DEALING_COST: Duration = Duration::from_micros(200);
const OPENING_COST: Duration = Duration::from_micros(1500);

/// What this server has contributed to one DKG.
struct Participation {
    number: u64,
    secret: Arc<ReceiverSecret>,
    has_dealt: bool,
    /// The digest of the dealings that it has opened.
    opened_dealings: Option<Digest>,
    /// Each with the time of its last submission.
    transactions: Vec<(Arc<Transaction>, Option<u64>)>,
}

enum Opened {
    Key(KeySet, Box<KeyShares>),
    Complaints(Vec<DkgStep>),
}

/// Returns once the replica has stopped.
pub async fn run_dkgs<E: Runtime>(environment: Arc<Environment<E>>) -> anyhow::Result<()> {
    let (mut tips, mut participation, mut kept_numbers) =
        (environment.replica.tip.clone(), None, None);
    while tips.changed().await.is_ok() {
        let Some(tip) = environment.replica.get_tip() else { continue };
        let Some(keys) = tip.ledger.get_mixing().map(|mixing| &mixing.keys) else { continue };
        let numbers = (keys.list_numbers(), keys.next_number);
        if kept_numbers.as_ref() != Some(&numbers)
            && erase_unused_shares(&environment, keys).await?
        {
            kept_numbers = Some(numbers);
        }
        let dkg = keys.dkg.as_ref();
        participation
            .take_if(|own: &mut Participation| dkg.is_none_or(|dkg| dkg.number != own.number));
        if let Some((dkg, (own_index, _))) = dkg.zip(tip.membership.as_ref())
            && environment.is_current(&tip)
        {
            let own = match &mut participation {
                Some(own) => own,
                None => participation
                    .insert(Participation::start(&environment, &tip, dkg, *own_index).await?),
            };
            own.take_steps(&environment, &tip, dkg, *own_index).await?;
            own.submit_transactions(&environment, &tip).await?;
        }
    }
    Ok(())
}

impl Participation {
    async fn start<E: Runtime>(
        environment: &Environment<E>,
        tip: &Tip,
        dkg: &Dkg,
        own_index: ServerIndex,
    ) -> anyhow::Result<Self> {
        let context = create_dkg_context(&tip.network, dkg.number);
        let generate = move |rng: &mut _| {
            let secret = ReceiverSecret::generate(rng);
            (secret.create_key(&context, own_index, rng), Arc::new(secret))
        };
        let (key, secret) =
            environment.compute(Priority::KeyGeneration, DEALING_COST, generate).await?;
        let mut own = Self {
            number: dkg.number,
            secret,
            has_dealt: false,
            opened_dealings: None,
            transactions: Vec::new(),
        };
        own.add_step(tip, DkgStep::Receiver(key));
        Ok(own)
    }

    async fn take_steps<E: Runtime>(
        &mut self,
        environment: &Environment<E>,
        tip: &Tip,
        dkg: &Dkg,
        own_index: ServerIndex,
    ) -> anyhow::Result<()> {
        let server_count = tip.network.get_config().roster.members.len();
        if !self.has_dealt && dkg.takes_dealing(own_index, server_count) {
            let (protocol, cost) =
                (dkg.create_protocol(&tip.network)?, DEALING_COST * server_count as u32);
            let dealing = environment
                .compute(Priority::KeyGeneration, cost, move |rng| protocol.deal(own_index, rng))
                .await??;
            self.has_dealt = true;
            self.add_step(tip, DkgStep::Dealing(Box::new(dealing)));
        }
        let dealings_digest = dkg.hash_dealings();
        let has_secret =
            dkg.receivers.get(&own_index).is_some_and(|key| key.point == self.secret.get_point());
        if !has_secret
            || !dkg.takes_readiness(own_index, server_count)
            || self.opened_dealings == Some(dealings_digest)
        {
            return Ok(());
        }
        let (protocol, state, secret) =
            (dkg.create_protocol(&tip.network)?, dkg.clone(), self.secret.clone());
        let open = move |rng: &mut _| open_dealings(&protocol, &state, own_index, &secret, rng);
        match environment
            .compute(Priority::KeyGeneration, OPENING_COST * server_count as u32, open)
            .await??
        {
            Opened::Complaints(complaints) => {
                tracing::warn!(
                    number = self.number,
                    count = complaints.len(),
                    "dealers sent invalid shares"
                );
                complaints.into_iter().for_each(|complaint| self.add_step(tip, complaint));
            }
            Opened::Key(key, shares) => {
                let (keys, number) = (environment.keys.clone(), self.number);
                if let Err(error) = environment
                    .run_blocking(move || Ok(keys.save_mixing_shares(number, &shares)))
                    .await?
                {
                    tracing::error!(number, "cannot save the shares of a mixing key: {error:#}");
                    environment.sleep(RESUBMISSION_INTERVAL).await;
                    return Ok(());
                }
                self.add_step(tip, DkgStep::Ready { dealings_digest, key });
            }
        }
        self.opened_dealings = Some(dealings_digest);
        Ok(())
    }

    fn add_step(&mut self, tip: &Tip, step: DkgStep) {
        let (own_index, keys) = tip.membership.as_ref().expect("a participant is a member");
        let statement = Statement::Dkg { number: self.number, step };
        self.transactions
            .push((Arc::new(statement.sign(&tip.network, *own_index, &keys.signing_key)), None));
    }

    /// A dealing that was too late becomes valid again after a complaint.
    async fn submit_transactions<E: Runtime>(
        &mut self,
        environment: &Environment<E>,
        tip: &Tip,
    ) -> anyhow::Result<()> {
        let (now_ms, interval_ms) =
            (environment.get_now_ms(), environment.convert_to_ms(RESUBMISSION_INTERVAL));
        for (transaction, submission_ms) in &mut self.transactions {
            if submission_ms.is_none_or(|submission_ms| now_ms >= submission_ms + interval_ms)
                && tip
                    .ledger
                    .check_transaction(&tip.network, tip.ledger.time_ms, transaction, |_, _| None)
                    .is_ok()
            {
                *submission_ms = Some(now_ms);
                environment.submit_transaction(transaction.clone()).await?;
            }
        }
        Ok(())
    }
}

/// Fails only if a block has taken an invalid dealing.
fn open_dealings(
    protocol: &qcf_mixnet::Dkg,
    dkg: &Dkg,
    own_index: ServerIndex,
    secret: &ReceiverSecret,
    rng: &mut StdRng,
) -> anyhow::Result<Opened> {
    let dealings = dkg
        .dealings
        .values()
        .map(|dealing| protocol.verify_dealing(dealing))
        .collect::<Result<Vec<_>, _>>()?;
    let (mut shares, mut complaints) = (Vec::new(), Vec::new());
    for dealing in &dealings {
        match protocol.open_dealing(dealing, own_index, secret, rng)? {
            Opening::Shares(dealt) => shares.push(dealt),
            Opening::Complaint(complaint) => complaints.push(DkgStep::Complaint(complaint)),
        }
    }
    if !complaints.is_empty() {
        return Ok(Opened::Complaints(complaints));
    }
    let key = protocol.aggregate_dealings(&dealings)?;
    let shares = protocol.aggregate_shares(
        &key.decode()?,
        own_index,
        shares.iter().map(|dealt| &**dealt),
    )?;
    Ok(Opened::Key(key, Box::new(shares)))
}

/// Returns whether it succeeded. An old tip, as after a restart, erases no later key.
async fn erase_unused_shares<E: Runtime>(
    environment: &Environment<E>,
    keys: &Keys,
) -> anyhow::Result<bool> {
    let (source, next_number): (_, u64) = (environment.keys.clone(), keys.next_number);
    let numbers: BTreeSet<u64> = keys.list_numbers();
    let erase = move || {
        Ok(source.erase_mixing_shares(&|number| number < next_number && !numbers.contains(&number)))
    };
    let Err(error) = environment.run_blocking(erase).await? else { return Ok(true) };
    tracing::error!("cannot erase the shares of an old mixing key: {error:#}");
    environment.sleep(RESUBMISSION_INTERVAL).await;
    Ok(false)
}

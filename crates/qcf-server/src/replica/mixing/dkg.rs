//! This server's part in each DKG, as a member of the current roster, of a pending one, or of both.
//!
//! The receiver's secret stays in memory, so no disk ever opens a dealing. A server that restarts during
//! a DKG has no shares from it, until a repair.

use std::{sync::Arc, time::Duration};

use qcf_ceremony::RosterKeys;
use qcf_consensus::Runtime;
use qcf_mixnet::{KeySet, KeyShares, Opening, ReceiverSecret};
use qcf_protocol::{
    Digest, ServerIndex,
    mixing::{DkgStep, Statement, Transaction},
};
use rand::rngs::StdRng;

use super::{
    Environment,
    environment::RESUBMISSION_INTERVAL,
    share_files::{ShareFiles, load_valid_shares},
    workers::Priority,
};
use crate::{
    hedged_rng::create_hedged_rng,
    hooks::MixingFault,
    ledger::mixing::{Dkg, Keys},
    replica::{Tip, evidence::Evidence},
};

/// The prices on the meter, for each server of the roster.
const DEALING_COST: Duration = Duration::from_micros(200);
const OPENING_COST: Duration = Duration::from_micros(1500);

/// A server's index and keys in one roster.
type Membership = (ServerIndex, Arc<RosterKeys>);

/// What this server has contributed to one DKG.
struct Participation {
    number: u64,
    /// `None` if this server is not in the receivers' roster.
    receiver: Option<(Membership, Arc<ReceiverSecret>)>,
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
    let (mut tips, mut participation, mut share_files) =
        (environment.replica.tip.clone(), None, ShareFiles::default());
    while tips.changed().await.is_ok() {
        let Some(tip) = environment.replica.get_tip() else { continue };
        let Some(keys) = tip.ledger.get_mixing().map(|mixing| &mixing.keys) else { continue };
        share_files.erase_unused(&environment, keys).await?;
        share_files.report_changes(&environment, &tip, keys).await?;
        // A member of a pending roster serves no client, so it cannot know that its tip is current.
        let is_guest = tip.membership.is_none()
            && keys.find_receiver_roster().is_some()
            && tip.is_in_latest_epoch();
        // A participation holds keys, and a removed server may never commit the block that ends its DKG.
        let dkg = keys.dkg.as_ref().filter(|_| is_guest || tip.membership.is_some());
        participation
            .take_if(|own: &mut Participation| dkg.is_none_or(|dkg| dkg.number != own.number));
        if let Some(dkg) = dkg.filter(|_| is_guest || environment.is_current(&tip)) {
            let own = match &mut participation {
                Some(own) => own,
                None => {
                    participation.insert(Participation::start(&environment, &tip, keys, dkg).await?)
                }
            };
            own.create_dealing(&environment, &tip, dkg).await?;
            own.receive_shares(&environment, &tip, dkg).await?;
            own.submit_transactions(&environment, &tip).await?;
        }
    }
    Ok(())
}

impl Participation {
    async fn start<E: Runtime>(
        environment: &Environment<E>,
        tip: &Tip,
        keys: &Keys,
        dkg: &Dkg,
    ) -> anyhow::Result<Self> {
        let mut own = Self {
            number: dkg.number,
            receiver: None,
            has_dealt: false,
            opened_dealings: None,
            transactions: Vec::new(),
        };
        let Some(membership) = load_receiver_membership(environment, tip, keys).await? else {
            return Ok(own);
        };
        let (context, own_index) = (dkg.create_context(&tip.network), membership.0);
        let roster_keys = membership.1.clone();
        let generate = move |rng: &mut _| {
            let (key, statement) = (&roster_keys.signing_key, (context, own_index));
            let rng = &mut create_hedged_rng(rng, key, "qcf-v3-receiver-secret", &statement);
            let secret = ReceiverSecret::generate(rng);
            (secret.create_key(&context, own_index, rng), Arc::new(secret))
        };
        let (key, secret) =
            environment.compute(Priority::KeyGeneration, DEALING_COST, generate).await?;
        own.add_step(tip, &membership, DkgStep::Receiver(key));
        Ok(Self { receiver: Some((membership, secret)), ..own })
    }

    async fn create_dealing<E: Runtime>(
        &mut self,
        environment: &Environment<E>,
        tip: &Tip,
        dkg: &Dkg,
    ) -> anyhow::Result<()> {
        let is_dealer = |(index, _): &&Membership| !self.has_dealt && dkg.takes_dealing(*index);
        let Some(membership) = tip.membership.as_ref().filter(is_dealer) else { return Ok(()) };
        self.has_dealt = true;
        let shares = match &dkg.source {
            Some(source) => {
                match load_valid_shares(environment, source.share_number, source.public.decode()?)
                    .await?
                {
                    None => return Ok(()),
                    shares => shares,
                }
            }
            None => None,
        };
        let (protocol, own_index) = (dkg.create_protocol(&tip.network)?, membership.0);
        let is_faulty = environment.hooks.has_mixing_fault(MixingFault::InvalidDealing);
        let victims = dkg.receivers.keys().filter(|&&server| is_faulty && server != own_index);
        let victims = Vec::from_iter(victims.copied());
        let roster_keys = membership.1.clone();
        let deal = move |rng: &mut _| {
            let (key, statement) = (&roster_keys.signing_key, (protocol.get_digest(), own_index));
            let rng = &mut create_hedged_rng(rng, key, "qcf-v3-mixing-dealing-secret", &statement);
            match shares {
                Some(shares) => protocol.deal_shares(&shares, &victims, rng),
                None => protocol.deal_with_invalid_shares(own_index, &victims, rng),
            }
        };
        let cost = DEALING_COST * dkg.receivers.len() as u32;
        let dealing = environment.compute(Priority::KeyGeneration, cost, deal).await??;
        self.add_step(tip, membership, DkgStep::Dealing(Box::new(dealing)));
        Ok(())
    }

    async fn receive_shares<E: Runtime>(
        &mut self,
        environment: &Environment<E>,
        tip: &Tip,
        dkg: &Dkg,
    ) -> anyhow::Result<()> {
        let Some((membership, secret)) = self.receiver.clone() else { return Ok(()) };
        let (own_index, dealings_digest) = (membership.0, dkg.hash_dealings());
        if !dkg.takes_readiness(own_index)
            || self.opened_dealings == Some(dealings_digest)
            || dkg.receivers[&own_index].point != secret.get_point()
        {
            return Ok(());
        }
        let (protocol, state) = (dkg.create_protocol(&tip.network)?, dkg.clone());
        let open = move |rng: &mut _| open_dealings(&protocol, &state, own_index, &secret, rng);
        // A reshare also evaluates each dealer's verification keys, and interpolates.
        let cost =
            OPENING_COST * dkg.receivers.len() as u32 * (1 + u32::from(dkg.source.is_some()));
        match environment.compute(Priority::KeyGeneration, cost, open).await?? {
            Opened::Complaints(complaints) => {
                tracing::warn!(
                    number = self.number,
                    count = complaints.len(),
                    "dealers sent invalid shares"
                );
                for step in complaints {
                    let (complaint, state) =
                        (self.add_step(tip, &membership, step), tip.prove_state());
                    let evidence = Evidence::MixingDealing { state, complaint };
                    environment.report_evidence(&tip.network, evidence).await?;
                }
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
                self.add_step(tip, &membership, DkgStep::Ready { dealings_digest, key });
            }
        }
        self.opened_dealings = Some(dealings_digest);
        Ok(())
    }

    fn add_step(
        &mut self,
        tip: &Tip,
        (own_index, keys): &Membership,
        step: DkgStep,
    ) -> Arc<Transaction> {
        let statement = Statement::Dkg { number: self.number, step };
        let transaction = Arc::new(statement.sign(&tip.network, *own_index, &keys.signing_key));
        self.transactions.push((transaction.clone(), None));
        transaction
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
                && tip.takes_transaction(transaction)
            {
                *submission_ms = Some(now_ms);
                match tip.membership {
                    Some(_) => environment.submit_transaction(transaction.clone()).await?,
                    None => environment.peers.send_to_members(tip, transaction.clone()),
                }
            }
        }
        Ok(())
    }
}

/// Returns this server's index and keys in the roster of the running DKG's receivers.
async fn load_receiver_membership<E: Runtime>(
    environment: &Environment<E>,
    tip: &Tip,
    keys: &Keys,
) -> anyhow::Result<Option<Membership>> {
    let Some(roster) = keys.find_receiver_roster().cloned() else {
        return Ok(tip.membership.clone());
    };
    let source = environment.keys.clone();
    let load = move || {
        let keys = source.load_roster_keys(&roster).inspect_err(|error| {
            tracing::error!("cannot read the keys of the pending roster: {error:#}")
        });
        Ok(keys.ok().flatten().and_then(|keys| {
            let public_key = keys.signing_key.get_public_key();
            let index = roster.members.iter().position(|it| it.signing_key == public_key)?;
            Some((index as ServerIndex, Arc::new(keys)))
        }))
    };
    environment.run_blocking(load).await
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

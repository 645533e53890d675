//! Checkpoints with the heads of one mailbox, fresh or not.

use std::{sync::Arc, time::Duration};

use qcf_protocol::{
    FreshnessProof, Heads, Layout, LogId, MailboxQuery, MailboxSelector, Network, Nonce,
    NonceProof, Request, Response, ServerIndex, VerifiedCheckpoint, VerifiedHead, VerifyError,
    beacon::{Beacon, BeaconProof},
    mailbox::verify_heads,
    mixing::VerifiedMixingView,
};
use rand::RngExt;
use tokio::time::Instant;

use super::{Fault, Operation, TimeoutError, device_sleep::SleepMeter, hedge::COMMIT_DELAY};

/// A verified checkpoint, and the heads of one mailbox under it.
#[derive(Clone, Debug)]
pub struct MailboxHeads {
    pub checkpoint: VerifiedCheckpoint,
    /// One for each retained period, oldest first. Empty if no mailbox was asked for.
    pub heads: Vec<VerifiedHead>,
    /// The client's nonce and its verified proof, if the checkpoint is fresh.
    pub nonce: Option<(Nonce, FreshnessProof)>,
}

/// A checkpoint that is provably newer than the call that asked for it. It is good for creating
/// records for a few seconds.
#[derive(Clone, Debug)]
pub struct FreshCheckpoint {
    mailbox_heads: MailboxHeads,
    beacon: Beacon,
    network: Arc<Network>,
    arrival_time: Instant,
    sleep_meter: SleepMeter,
}

impl MailboxHeads {
    /// Returns the agreed time in Unix milliseconds.
    pub fn get_time_ms(&self) -> u64 {
        self.checkpoint.get_header().time_ms
    }
}

impl FreshCheckpoint {
    /// `view` has just arrived, and its checkpoint holds the nonce, which was drawn when `sleep_meter`
    /// started.
    pub(super) fn from_view(
        network: Arc<Network>,
        view: &VerifiedMixingView,
        (nonce, proof): (Nonce, NonceProof),
        sleep_meter: SleepMeter,
    ) -> Result<Self, VerifyError> {
        let checkpoint = view.get_checkpoint().clone();
        let beacon_proof = (view.get_proof().record_beacon)
            .map(|beacon| BeaconProof { beacon, state_digest: view.get_view().compute_digest() });
        let beacon = Beacon::from_proof(&network, checkpoint.get_header(), beacon_proof)?;
        let nonce = Some((nonce, FreshnessProof::Block(proof)));
        let mailbox_heads = MailboxHeads { checkpoint, heads: Vec::new(), nonce };
        Ok(Self { mailbox_heads, beacon, network, arrival_time: Instant::now(), sleep_meter })
    }

    /// Returns the checkpoint with its nonce and proof.
    pub fn get_mailbox_heads(&self) -> &MailboxHeads {
        &self.mailbox_heads
    }

    /// Returns the beacon of the records with work that are created at this checkpoint's time.
    pub fn get_beacon(&self) -> Beacon {
        self.beacon
    }

    /// Returns a network that knows the epoch of this checkpoint.
    pub fn get_network(&self) -> &Network {
        &self.network
    }

    /// Returns the agreed time in Unix milliseconds.
    pub fn get_time_ms(&self) -> u64 {
        self.mailbox_heads.get_time_ms()
    }

    /// Returns a local time by which agreed time will have reached `time_ms`. It is earlier after the
    /// device has slept.
    pub fn to_instant(&self, time_ms: u64) -> Instant {
        let duration = Duration::from_millis(time_ms.saturating_sub(self.get_time_ms()));
        self.arrival_time + duration.saturating_sub(self.sleep_meter.get_sleep_time())
    }

    /// Returns an agreed time that has passed by now, in Unix milliseconds.
    pub fn estimate_time_ms(&self) -> u64 {
        self.get_time_ms() + self.get_age().as_millis() as u64
    }

    /// Returns the time since its arrival, the device's sleep included.
    pub(super) fn get_age(&self) -> Duration {
        self.arrival_time.elapsed() + self.sleep_meter.get_sleep_time()
    }

    pub fn get_period(&self) -> u32 {
        self.network.get_schedule().get_period(self.get_time_ms())
    }

    /// Returns how addresses map to mailboxes in the current period.
    pub fn get_layout(&self) -> Layout {
        self.network.get_latest_layout(self.get_period())
    }

    /// Returns the log for a record to `selector` that is created now.
    pub fn select_log(&self, selector: &MailboxSelector) -> LogId {
        LogId { period: self.get_period(), mailbox: self.get_layout().get_mailbox(selector) }
    }
}

impl Operation {
    /// Gets a fresh checkpoint without naming a mailbox.
    pub async fn get_fresh_checkpoint(&self) -> Result<FreshCheckpoint, TimeoutError> {
        loop {
            let watch = self.state.suspension.start_watch();
            let (_, (mailbox_heads, beacon)) = self.get_fresh_heads(None).await?;
            let (network, arrival_time) = (self.get_network(), Instant::now());
            // A response that waited through a suspension would make agreed time lag by as much.
            if !watch.was_suspended() {
                let sleep_meter = watch.sleep_meter;
                return Ok(FreshCheckpoint {
                    mailbox_heads,
                    beacon,
                    network,
                    arrival_time,
                    sleep_meter,
                });
            }
        }
    }

    pub(super) async fn get_fresh_heads(
        &self,
        selector: Option<&MailboxSelector>,
    ) -> Result<(ServerIndex, (MailboxHeads, Beacon)), TimeoutError> {
        self.run_hedged("a fresh checkpoint", COMMIT_DELAY, |server| {
            self.request_fresh(server, selector)
        })
        .await
    }

    pub(super) async fn request_fresh(
        &self,
        server: ServerIndex,
        selector: Option<&MailboxSelector>,
    ) -> Result<(MailboxHeads, Beacon), Fault> {
        loop {
            // Each call has its own nonce, so that servers cannot match the calls of one client by
            // it.
            let nonce = Nonce(rand::rng().random());
            let query = self.create_query(selector);
            let Response::Fresh(heads, proof, beacon_proof) =
                self.call(server, &Request::Fresh(nonce, query.clone())).await?
            else {
                return Err(Fault::UNEXPECTED_RESPONSE);
            };
            if let Some(mailbox_heads) =
                self.verify_mailbox_heads(server, selector, &query, heads).await?
            {
                let header = mailbox_heads.checkpoint.get_header();
                let beacon = Beacon::from_proof(&self.get_network(), header, beacon_proof)?;
                let proof = FreshnessProof::Block(proof);
                return Ok((self.verify_freshness(mailbox_heads, nonce, proof)?, beacon));
            }
        }
    }

    pub(super) async fn request_head(
        &self,
        server: ServerIndex,
        selector: &MailboxSelector,
    ) -> Result<MailboxHeads, Fault> {
        loop {
            let query = self.create_query(Some(selector));
            let Response::Heads(heads) = self.call(server, &Request::Head(query.clone())).await?
            else {
                return Err(Fault::UNEXPECTED_RESPONSE);
            };
            if let Some(mailbox_heads) =
                self.verify_mailbox_heads(server, Some(selector), &query, heads).await?
            {
                return Ok(mailbox_heads);
            }
        }
    }

    /// Returns `None` if a new configuration has outdated `query`, which must then be repeated.
    pub(super) async fn verify_mailbox_heads(
        &self,
        server: ServerIndex,
        selector: Option<&MailboxSelector>,
        query: &MailboxQuery,
        response: Heads,
    ) -> Result<Option<MailboxHeads>, Fault> {
        let checkpoint = self.verify_checkpoint(server, &response.checkpoint).await?;
        if self.create_query(selector) != *query {
            return Ok(None);
        }
        let heads = match selector {
            Some(selector) => {
                verify_heads(&self.get_network(), &checkpoint, selector, response.proofs)?
            }
            None => Vec::new(),
        };
        Ok(Some(MailboxHeads { checkpoint, heads, nonce: None }))
    }

    /// Marks the checkpoint of `heads` as fresh if `proof` shows that for `nonce`.
    pub(super) fn verify_freshness(
        &self,
        heads: MailboxHeads,
        nonce: Nonce,
        proof: FreshnessProof,
    ) -> Result<MailboxHeads, VerifyError> {
        match &proof {
            FreshnessProof::Block(proof) => proof.verify(&nonce, &heads.checkpoint)?,
            FreshnessProof::Attested(proof) => {
                let verified = self
                    .core
                    .0
                    .certificates
                    .verify_attestation(&self.get_network(), &proof.attestation)?;
                verified.verify_nonce(&nonce, &proof.in_root, &heads.checkpoint)?
            }
        }
        Ok(MailboxHeads { nonce: Some((nonce, proof)), ..heads })
    }

    pub(super) fn create_query(&self, selector: Option<&MailboxSelector>) -> MailboxQuery {
        match selector {
            Some(selector) if selector.is_for_archives => {
                MailboxQuery::for_archives(&self.get_network(), selector)
            }
            Some(selector) => MailboxQuery::new(&self.get_network(), selector),
            None => MailboxQuery(Vec::new()),
        }
    }
}

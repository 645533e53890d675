//! A registration within one epoch: a certificate from the tokens, the notice, and the keys.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::pending,
    sync::Arc,
};

use futures::future::join_all;
use parking_lot::Mutex;
use qcf_crypto::{
    ed25519, multisig,
    sealing::{OpeningKey, SealingKey},
};
use qcf_protocol::{
    Network, ServerIndex,
    archive::ARCHIVE_FLAG,
    registration::{Claim, Generation, PostedNotice, ShareRequest, to_seconds},
    roster::get_fault_limit,
};
use tokio::sync::{mpsc, watch};

use super::{
    RegisterError, Registered,
    attempt::round_claim_time,
    revocation::list_history,
    shares::SharePage,
    state::{Server, State},
    window::CallWindow,
    work::WorkSolver,
};
use crate::{
    Credential,
    core::{Operation, RoundTrips},
};

/// The interval between fresh checkpoints, which reveal a new epoch and the loss of the quorum.
const REFRESH_INTERVAL: RoundTrips = RoundTrips(30);
/// The first checkpoint and the notice each go to this many servers at once, which adds little to a
/// registration's 120 calls. With 13 of 40 servers silent, all five are in 1 draw of 500.
pub(super) const HEDGE_WIDTH: usize = 5;

/// Which servers are asked for a challenge mail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Challenges {
    All,
    /// Those whose code the source does not supply at once.
    IfMissing,
    None,
}

pub(super) struct Session<'a> {
    pub operation: &'a Operation,
    pub state: &'a watch::Sender<State>,
    pub network: Arc<Network>,
    /// What the tokens, the notice and the shares are for.
    pub claim: Claim,
    /// What the codes or the email prove. It differs in the device key if the call revokes.
    pub proof_claim: Claim,
    /// The generations of the address whose keys the claim earns.
    pub history: Vec<Generation>,
    pub opening_key: Arc<OpeningKey>,
    pub signed_sealing_key: (SealingKey, ed25519::Signature),
    pub challenges: Challenges,
    /// Replaced when it expires.
    pub work: Mutex<Arc<WorkSolver>>,
    pub window: CallWindow,
    /// The servers that have called this epoch or generation outdated since the last checkpoint.
    pub later_epoch_servers: watch::Sender<BTreeSet<ServerIndex>>,
}

/// The unverified answers of the servers, at most one from each.
pub(super) type Answers<T> = mpsc::UnboundedReceiver<(ServerIndex, T)>;

impl<'a> Session<'a> {
    /// Resets everything in `state` that depends on the epoch. Continues `early_work` if it is on
    /// this session's puzzle.
    pub fn start(
        operation: &'a Operation,
        state: &'a watch::Sender<State>,
        challenges: Challenges,
        early_work: Option<WorkSolver>,
    ) -> Self {
        let network = operation.get_network();
        state.send_modify(|state| {
            let (roster, responses) = (&network.get_config().roster, &mut state.attempt.responses);
            if std::mem::replace(&mut responses.roster_version, roster.version) != roster.version {
                responses.tokens.clear();
            }
            state.reset_servers(&network);
            state.valid_share_count = 0;
            if has_expired_notice(state) {
                state.edit_attempt().notice = None;
            }
            state.attempt.pending_notice.take_if(|notice| notice.is_expired(&state.fresh));
        });
        let State { attempt, fresh, revocations, .. } = &*state.borrow();
        let (claim, proof_claim) = (attempt.get_device_claim(), attempt.claim.clone());
        let history = list_history(&claim, &network, revocations);
        let work_time_s = match challenges {
            Challenges::All => round_claim_time(network.get_schedule(), fresh.get_time_ms()),
            // A server mails once for each puzzle, so a second mail needs another time.
            Challenges::IfMissing | Challenges::None => to_seconds(fresh.get_time_ms()),
        };
        let work = WorkSolver::new(&network, &proof_claim, work_time_s);
        let work = early_work.filter(|early| early.has_same_puzzle(&work)).unwrap_or(work);
        let opening_key = OpeningKey::generate(&mut rand::rng());
        let sealing_key = opening_key.get_sealing_key();
        let signature = ShareRequest::sign_sealing_key(
            &network,
            &claim,
            &attempt.get_device_key(),
            &sealing_key,
        );
        Self {
            operation,
            state,
            network,
            history,
            claim,
            proof_claim,
            opening_key: Arc::new(opening_key),
            signed_sealing_key: (sealing_key, signature),
            challenges,
            work: Mutex::new(Arc::new(work)),
            window: CallWindow::default(),
            later_epoch_servers: watch::Sender::default(),
        }
    }

    /// Returns `None` if the session is outdated, and another must take over.
    pub async fn run(&self) -> Result<Option<Registered>, RegisterError> {
        let (token_sender, tokens) = mpsc::unbounded_channel();
        let (page, shares) = SharePage::new(self.get_latest_history());
        let pages = watch::Sender::new(page);
        let call_servers = async {
            let indexes = 0..self.network.get_config().roster.members.len() as ServerIndex;
            let exchanges = indexes
                .clone()
                .map(|index| self.run_exchange(index, &token_sender, pages.subscribe()));
            let uses_email = self.state.borrow().uses_email;
            let polls = indexes.filter(|_| uses_email).map(|index| self.poll_intake(index));
            tokio::join!(join_all(exchanges), join_all(polls));
            pending::<Infallible>().await
        };
        tokio::select! {
            result = self.obtain_keys(tokens, shares, &pages) => result,
            result = self.wait_until_outdated() => result.map(|()| None),
            never = call_servers => match never {},
        }
    }

    pub fn edit_server(&self, index: ServerIndex, edit: impl FnOnce(&mut Server)) {
        self.state.send_modify(|state| edit(&mut state.servers[usize::from(index)]));
    }

    pub fn reject_server(&self, index: ServerIndex) {
        self.state.send_modify(|state| {
            state.servers[usize::from(index)].is_rejected = true;
            // A later call asks again, in case the server has been repaired.
            state.edit_attempt().responses.tokens.remove(&index);
        });
    }

    async fn obtain_keys(
        &self,
        mut tokens: Answers<multisig::Signature>,
        shares: Answers<Vec<u8>>,
        pages: &watch::Sender<SharePage>,
    ) -> Result<Option<Registered>, RegisterError> {
        let claim_tables = self.claim.list_tables(&self.network);
        let (posted, mut verifier) = tokio::join!(
            self.obtain_notice(&mut tokens),
            self.create_share_verifier(&claim_tables, self.get_latest_history())
        );
        let Some(posted) = posted? else { return Ok(None) };
        let tables = posted.list_key_tables(&self.claim, &self.network);
        if tables != claim_tables {
            verifier = self.create_share_verifier(&tables, self.get_latest_history()).await;
        }
        let PostedNotice { notice, receipt: notice_receipt, .. } = posted;
        let (mut keys, certificate, valid_share_count) =
            self.collect_keys(verifier?, shares).await?;
        // The certificate did not need these, but their senders are named all the same.
        let late_tokens = std::iter::from_fn(|| tokens.try_recv().ok()).collect();
        self.verify_tokens(late_tokens, Claim::encode_token_message).await?;
        let generation_keys =
            self.collect_generation_keys(&tables, keys.split_off(tables.len()), pages).await?;
        let mut keys = BTreeMap::from_iter(tables.into_iter().zip(keys));
        let archive_keys = keys.split_off(&ARCHIVE_FLAG);
        let credential = Credential {
            address: self.claim.address.clone(),
            device_key: self.state.borrow().attempt.get_device_key(),
            certificate,
            keys,
            archive_keys,
            generation_keys,
        };
        let rejected_servers = self.state.borrow().get_progress().rejected_servers;
        Ok(Some(Registered {
            credential,
            valid_share_count,
            rejected_servers,
            notice_receipt,
            device_name: notice.device_name.clone(),
        }))
    }

    async fn wait_until_outdated(&self) -> Result<(), RegisterError> {
        let fault_limit = get_fault_limit(self.network.get_config().roster.members.len());
        let mut servers = self.later_epoch_servers.subscribe();
        loop {
            // More than f, so that faulty servers cannot cause a reaction and time it.
            let is_proven =
                async { servers.wait_for(|servers| servers.len() > fault_limit).await.is_ok() };
            // Without link time, so that checkpoints take no bandwidth from a long upload.
            let uses_email = self.state.borrow().uses_email;
            let get_interval = || self.operation.get_delay(REFRESH_INTERVAL);
            let start = self.operation.start_stopwatch();
            self.run_with_timeout(start, uses_email, get_interval, is_proven).await;
            let stopwatch = self.operation.start_stopwatch();
            let fresh = match self.operation.get_fresh_checkpoint().await {
                // It may have waited behind an email. The supervisor's deadline bounds the retries.
                Err(_) if uses_email && self.was_link_busy(stopwatch) => continue,
                result => result?,
            };
            self.later_epoch_servers.send_modify(BTreeSet::clear);
            let has_same_history = self.check_history(&fresh).await?;
            let epoch = fresh.get_network().get_config().epoch;
            self.state.send_modify(|state| {
                state.record_checkpoint(fresh, self.operation.start_stopwatch())
            });
            if !has_same_history
                || epoch != self.network.get_config().epoch
                || has_expired_notice(&self.state.borrow())
            {
                return Ok(());
            }
        }
    }
}

fn has_expired_notice(state: &State) -> bool {
    let now_s = to_seconds(state.fresh.get_time_ms());
    state
        .attempt
        .notice
        .as_ref()
        .is_some_and(|notice| notice.is_expired(state.fresh.get_network(), now_s))
}

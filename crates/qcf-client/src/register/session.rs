//! A registration within one epoch: a certificate from the tokens, the notice, and the keys.

use std::{convert::Infallible, future::pending, sync::Arc};

use futures::future::join_all;
use qcf_crypto::{
    ed25519,
    ibe::IdentityKey,
    multisig,
    sealing::OpeningKey,
    threshold::{PublicPolynomial, ShareVerifier},
};
use qcf_protocol::{
    Network, ServerIndex, VerifyError,
    registration::{
        ChallengeWork, Claim, Notice, OwnershipCertificate, PostedNotice, ShareRequest, to_seconds,
    },
};
use tokio::{
    sync::{OnceCell, mpsc, watch},
    time::sleep,
};

use super::{
    RegisterError, Registered,
    state::{Server, State},
};
use crate::{
    Credential, Outcome,
    blocking::run_blocking,
    core::{Operation, Refusal},
};

/// The interval between fresh checkpoints, which reveal a new epoch and the loss of the quorum.
const REFRESH_ROUND_TRIPS: u32 = 30;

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
    pub claim: Claim,
    pub device_key: ed25519::SigningKey,
    pub opening_key: OpeningKey,
    pub challenges: Challenges,
    pub work: OnceCell<Option<ChallengeWork>>,
}

/// The unverified answers of the servers, at most one from each.
type Answers<T> = mpsc::UnboundedReceiver<(ServerIndex, T)>;
type Token = (ServerIndex, multisig::Signature);

impl<'a> Session<'a> {
    /// Resets everything in `state` that depends on the epoch.
    pub fn start(
        operation: &'a Operation,
        state: &'a watch::Sender<State>,
        challenges: Challenges,
    ) -> Self {
        let network = operation.get_network();
        state.send_modify(|state| {
            state.servers = vec![Server::default(); network.get_config().roster.members.len()];
            state.valid_share_count = 0;
            if has_expired_notice(state) {
                state.edit_attempt().notice = None;
            }
        });
        let attempt = &state.borrow().attempt;
        Self {
            operation,
            state,
            network,
            claim: attempt.claim.clone(),
            device_key: attempt.get_device_key(),
            opening_key: OpeningKey::generate(&mut rand::rng()),
            challenges,
            work: OnceCell::new(),
        }
    }

    /// Returns `None` if the session is outdated, and another must take over.
    pub async fn run(&self) -> Result<Option<Registered>, RegisterError> {
        let (token_sender, tokens) = mpsc::unbounded_channel();
        let (share_sender, shares) = mpsc::unbounded_channel();
        let call_servers = async {
            let indexes = 0..self.network.get_config().roster.members.len() as ServerIndex;
            let exchanges =
                indexes.clone().map(|index| self.run_exchange(index, &token_sender, &share_sender));
            let uses_email = self.state.borrow().uses_email;
            let polls = indexes.filter(|_| uses_email).map(|index| self.poll_intake(index));
            tokio::join!(join_all(exchanges), join_all(polls));
            pending::<Infallible>().await
        };
        tokio::select! {
            result = self.obtain_keys(tokens, shares) => result,
            result = self.wait_until_outdated() => result.map(|()| None),
            never = call_servers => match never {},
        }
    }

    pub fn edit_server(&self, index: ServerIndex, edit: impl FnOnce(&mut Server)) {
        self.state.send_modify(|state| edit(&mut state.servers[usize::from(index)]));
    }

    pub fn reject_server(&self, index: ServerIndex) {
        self.edit_server(index, |server| server.is_rejected = true);
    }

    async fn obtain_keys(
        &self,
        mut tokens: Answers<multisig::Signature>,
        shares: Answers<Vec<u8>>,
    ) -> Result<Option<Registered>, RegisterError> {
        let stored_notice = self.state.borrow().attempt.notice.clone();
        let posted = match stored_notice {
            Some(posted) => Some(posted),
            None => self.post_notice(self.build_certificate(&mut tokens).await?).await?,
        };
        let Some(PostedNotice { notice, receipt: notice_receipt }) = posted else {
            return Ok(None);
        };
        let (keys, valid_share_count) = self.collect_keys(shares).await?;
        // The certificate did not need these, but their senders are named all the same.
        self.verify_tokens(std::iter::from_fn(|| tokens.try_recv().ok()).collect()).await?;
        let credential = Credential {
            address: self.claim.address.clone(),
            device_key: self.device_key.clone(),
            certificate: notice.certificate.clone(),
            keys: self.claim.get_periods(&self.network).zip(keys).collect(),
        };
        let rejected_servers = self.state.borrow().get_progress().rejected_servers;
        Ok(Some(Registered { credential, valid_share_count, rejected_servers, notice_receipt }))
    }

    async fn build_certificate(
        &self,
        tokens: &mut Answers<multisig::Signature>,
    ) -> Result<OwnershipCertificate, VerifyError> {
        let roster = &self.network.get_config().roster;
        let mut valid_tokens = Vec::new();
        while valid_tokens.len() < roster.get_quorum() {
            let mut batch = Vec::new();
            while valid_tokens.len() + batch.len() < roster.get_quorum() {
                batch.push(receive(tokens).await);
            }
            valid_tokens.extend(self.verify_tokens(batch).await?);
        }
        Ok(OwnershipCertificate {
            roster_version: roster.version,
            device_key: self.claim.device_key,
            time_s: self.claim.time_s,
            signature: multisig::aggregate(valid_tokens.iter().map(|(_, token)| token))?,
            signers: valid_tokens.iter().map(|(index, _)| *index).collect(),
        })
    }

    /// Returns the tokens of `batch` whose sum is valid, and rejects the senders of the others.
    ///
    /// Two invalid tokens that cancel may pass together. The certificate then includes both.
    async fn verify_tokens(&self, batch: Vec<Token>) -> Result<Vec<Token>, VerifyError> {
        let keys = self.network.get_signing_keys(self.network.get_config().epoch)?.to_vec();
        let message = self.claim.encode_token_message(&self.network);
        let (valid, invalid): (Vec<_>, Vec<_>) = run_blocking(move || {
            let is_valid = |tokens: &[Token]| {
                let signer_keys = tokens.iter().map(|(index, _)| &keys[usize::from(*index)]);
                let sum = multisig::aggregate(tokens.iter().map(|(_, token)| token));
                sum.and_then(|sum| multisig::verify(signer_keys, &message, &sum)).is_ok()
            };
            let is_batch_valid = batch.len() > 1 && is_valid(&batch);
            batch.into_iter().partition(|token| is_batch_valid || is_valid(&[*token]))
        })
        .await;
        invalid.into_iter().for_each(|(index, _)| self.reject_server(index));
        Ok(valid)
    }

    /// Returns `None` if the record expired before a block held it.
    async fn post_notice(
        &self,
        certificate: OwnershipCertificate,
    ) -> Result<Option<PostedNotice>, RegisterError> {
        let (fresh, address) = (self.state.borrow().fresh.clone(), &self.claim.address);
        let notice = Notice { certificate, seed: rand::random() };
        let submission = notice.create_submission(
            fresh.get_network(),
            address,
            fresh.get_period(),
            fresh.choose_expiry_s(),
        );
        match self.operation.submit(&submission).await {
            Outcome::Saved(receipt) => {
                let posted = PostedNotice { notice, receipt: receipt.get_proof().clone() };
                self.state.send_modify(|state| state.edit_attempt().notice = Some(posted.clone()));
                Ok(Some(posted))
            }
            Outcome::Unknown(unanswered) | Outcome::Refused(Refusal::NeverSent(unanswered)) => {
                Err(unanswered.into())
            }
            Outcome::Refused(Refusal::Expired(_)) | Outcome::Unresolvable => Ok(None),
        }
    }

    /// Returns the key of each period, and the number of shares behind them.
    async fn collect_keys(
        &self,
        mut shares: Answers<Vec<u8>>,
    ) -> Result<(Vec<IdentityKey>, usize), VerifyError> {
        let (network, identities) =
            (self.network.clone(), self.claim.encode_identities(&self.network));
        let create_verifier = move || {
            let polynomial = PublicPolynomial::decode(&network.get_config().roster.polynomial)?;
            Ok::<_, VerifyError>(Arc::new(ShareVerifier::new(
                polynomial,
                &identities,
                &mut rand::rng(),
            )))
        };
        let verifier = run_blocking(create_verifier).await?;
        let members = &self.network.get_config().roster.members;
        let mut valid_shares = Vec::new();
        while valid_shares.len() < verifier.get_threshold() {
            let mut batch = Vec::new();
            while valid_shares.len() + batch.len() < verifier.get_threshold() {
                let (index, sealed) = receive(&mut shares).await;
                let info = ShareRequest::encode_sealing_info(&self.network, &self.claim, index);
                let (opened, verifier) = (self.opening_key.open(&info, &sealed), verifier.clone());
                let share_index = members[usize::from(index)].share_index.into();
                match run_blocking(move || verifier.decode_share(share_index, &opened?).ok()).await
                {
                    Some(share) => batch.push(share),
                    None => self.reject_server(index),
                }
            }
            let verifier = verifier.clone();
            let (valid, invalid) =
                run_blocking(move || verifier.verify_shares(batch, &mut rand::rng())).await;
            valid_shares.extend(valid);
            self.state.send_modify(|state| {
                state.valid_share_count = valid_shares.len();
                for (server, member) in state.servers.iter_mut().zip(members) {
                    server.is_rejected |= invalid.contains(&member.share_index.into());
                }
            });
        }
        let share_count = valid_shares.len();
        let keys = run_blocking(move || verifier.combine_shares(&valid_shares)).await;
        Ok((keys.ok_or(VerifyError::Invalid("a share index appears twice"))?, share_count))
    }

    async fn wait_until_outdated(&self) -> Result<(), RegisterError> {
        loop {
            sleep(REFRESH_ROUND_TRIPS * self.operation.get_timing().round_trip).await;
            let fresh = self.operation.get_fresh_checkpoint().await?;
            let epoch = fresh.get_network().get_config().epoch;
            self.state.send_modify(|state| state.fresh = fresh);
            if epoch != self.network.get_config().epoch || has_expired_notice(&self.state.borrow())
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

async fn receive<T>(answers: &mut Answers<T>) -> (ServerIndex, T) {
    answers.recv().await.expect("the session holds the sender")
}

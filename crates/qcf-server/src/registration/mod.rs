//! The server's side of registration: challenge mails, ownership tokens and key shares.
//!
//! Nothing here writes to disk or logs a request. `docs/reference/registration.md` describes the exchange.

mod admission;
mod challenge;
mod config;
mod email;
mod expiring_map;
mod intake;
mod issued_tokens;
mod shares;
mod step_pool;
#[cfg(test)]
mod tests;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use qcf_ceremony::RosterKeys;
use qcf_crypto::{ed25519, multisig};
use qcf_io::panics::catch_future_panic;
use qcf_mail::outbound::{MailQueue, QueueStatistics, SmtpConfigError};
use qcf_net::core::CertificateCache;
use qcf_protocol::{
    Network, Rejection, Response, ServerIndex,
    registration::{
        Claim, Delegation, Refusal, RegistrationRequest, RegistrationResponse, RevocationList,
        Step, to_seconds,
    },
};

pub use self::config::{IntakeConfig, MailConfig};
pub(crate) use self::shares::issue_probe_share;
use self::{
    admission::{admit_registration, compute_email_rank},
    challenge::Challenger,
    email::EmailVerifier,
    intake::ProofStore,
    issued_tokens::{IssuedTokens, TokenId},
    step_pool::{Stage, StepPool},
};

/// The concurrent operations that hold sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RegistrarLimits {
    /// One-email proofs from clients, which wait for DNS.
    pub verification_count: usize,
    pub intake_connection_count: usize,
}

impl Default for RegistrarLimits {
    fn default() -> Self {
        Self { verification_count: 256, intake_connection_count: 256 }
    }
}

/// Answers registration requests. Clones share their state.
#[derive(Clone)]
pub struct Registrar(Arc<State>);

/// What the server knows and holds at its latest checkpoint.
#[derive(Clone)]
pub struct Context {
    pub network: Arc<Network>,
    /// Agreed time.
    pub time_ms: u64,
    /// This server's index and keys in the latest roster of `network`.
    pub index: ServerIndex,
    pub keys: Arc<RosterKeys>,
    pub revocations: RevocationList,
}

struct State {
    challenger: Challenger,
    checkpoints: CertificateCache,
    email_verifier: EmailVerifier,
    issued_tokens: IssuedTokens,
    /// `None` unless this server is an intake server.
    proof_store: Option<ProofStore>,
    limits: RegistrarLimits,
    step_pool: StepPool,
    registration_count: AtomicU64,
}

/// Why a step gets no positive answer.
enum Failure {
    /// Repeating the request at once gives the same answer.
    Refused(Refusal),
    Rejected(Rejection),
}

type StepResult = Result<RegistrationResponse, Failure>;

impl Registrar {
    /// Creates a registrar that sends its mail on the current tokio runtime.
    pub fn new(
        config: &MailConfig,
        identity_key: &ed25519::SigningKey,
    ) -> Result<Self, SmtpConfigError> {
        Self::with_limits(config, identity_key, RegistrarLimits::default())
    }

    pub fn with_limits(
        config: &MailConfig,
        identity_key: &ed25519::SigningKey,
        limits: RegistrarLimits,
    ) -> Result<Self, SmtpConfigError> {
        let queue =
            config.get_outbound()?.map(|(smtp, sender)| MailQueue::new(smtp, sender.clone()));
        Ok(Self(Arc::new(State {
            challenger: Challenger::new(identity_key, queue.transpose()?),
            checkpoints: CertificateCache::default(),
            email_verifier: EmailVerifier::new(
                config.dns.clone(),
                identity_key.clone(),
                limits.verification_count,
            ),
            issued_tokens: IssuedTokens::default(),
            proof_store: config.intake.as_ref().map(|_| ProofStore::default()),
            limits,
            step_pool: StepPool::default(),
            registration_count: AtomicU64::new(0),
        })))
    }

    pub async fn handle(&self, request: RegistrationRequest, context: Context) -> Response {
        let result = catch_future_panic(self.run_step(request, context)).await;
        match result.unwrap_or(Err(Rejection::Unavailable.into())) {
            Ok(response) => Response::Registration(response),
            Err(Failure::Refused(refusal)) => {
                Response::Registration(RegistrationResponse::Refused(refusal))
            }
            Err(Failure::Rejected(rejection)) => Response::Rejected(rejection),
        }
    }

    /// Returns the counts of challenge mails, which are all zero if the server sends none.
    pub fn get_mail_statistics(&self) -> QueueStatistics {
        self.0.challenger.get_statistics()
    }

    /// Returns how often this process has released shares.
    pub fn get_registration_count(&self) -> u64 {
        self.0.registration_count.load(Ordering::Relaxed)
    }

    async fn run_step(&self, request: RegistrationRequest, context: Context) -> StepResult {
        let RegistrationRequest { epoch, claim, step, delegation } = request;
        match epoch.cmp(&context.network.get_config().epoch) {
            std::cmp::Ordering::Less => return Err(Refusal::OutdatedEpoch.into()),
            std::cmp::Ordering::Greater => return Err(Rejection::Unavailable.into()),
            std::cmp::Ordering::Equal => claim.check_time(context.get_time_s())?,
        }
        if !context.revocations.is_claim_current(&context.network, &claim) {
            return Err(Refusal::OtherGeneration.into());
        }
        let state = self.0.clone();
        let proof_claim = get_proof_claim(&claim, delegation.as_deref());
        match step {
            Step::Challenge(work) => {
                let backlog = state.step_pool.estimate_backlog();
                let send_code =
                    move || state.challenger.send_code(&proof_claim, &work, backlog, &context);
                self.0.step_pool.run(Stage::Challenge, None, send_code).await
            }
            Step::RedeemCode(candidates) => {
                state.challenger.check_code(&proof_claim, &candidates, &context)?;
                self.issue_token(claim, delegation, context).await
            }
            Step::CollectEmail => self.collect_email(&proof_claim, usize::MAX, &context),
            Step::CollectSmallEmail { max_bytes } => {
                self.collect_email(&proof_claim, max_bytes as usize, &context)
            }
            Step::RedeemEmail(message) => {
                let backlog = state.step_pool.estimate_backlog();
                admit_registration(backlog, || compute_email_rank(&proof_claim, &context))?;
                state.email_verifier.check_claim(&proof_claim, &message, &context.network).await?;
                self.issue_token(claim, delegation, context).await
            }
            Step::CollectShares(request) => {
                let token = state.issued_tokens.find_unspent_token(
                    &context.network,
                    &claim,
                    &request.token,
                );
                let release = move || {
                    shares::release_shares(
                        &claim,
                        &request,
                        token.is_some(),
                        &context,
                        &state.checkpoints,
                    )
                };
                let response = self.run_share_step(token, release).await?;
                self.0.registration_count.fetch_add(1, Ordering::Relaxed);
                Ok(response)
            }
        }
    }

    fn collect_email(&self, claim: &Claim, max_bytes: usize, context: &Context) -> StepResult {
        let store = self.0.proof_store.as_ref().ok_or(Refusal::NotIntake)?;
        Ok(store.collect(claim, max_bytes, &context.network)?)
    }

    async fn issue_token(
        &self,
        claim: Claim,
        delegation: Option<Box<Delegation>>,
        context: Context,
    ) -> StepResult {
        let state = self.0.clone();
        let sign_token = move || {
            let Context { network, revocations, .. } = &context;
            match &delegation {
                Some(delegation) => delegation.verify(network, revocations, &claim)?,
                // An intake has the email too, and could revoke before the owner does.
                None if revocations.is_revocation_pending(network, &claim) => {
                    return Err(Refusal::InvalidDelegation.into());
                }
                None => {}
            }
            let proof_claim = get_proof_claim(&claim, delegation.as_deref());
            let token = context.sign_token(&claim);
            state.issued_tokens.record_token(&context.network, &proof_claim, &claim, &token);
            Ok(RegistrationResponse::Token(token))
        };
        self.0.step_pool.run(Stage::Token, None, sign_token).await
    }

    /// `token` is spent only once `step` starts, so the retry of a shed or cancelled request keeps its priority.
    async fn run_share_step(
        &self,
        token: Option<TokenId>,
        step: impl FnOnce() -> StepResult + Send + 'static,
    ) -> StepResult {
        let (state, stage) =
            (self.0.clone(), token.map_or(Stage::RepeatedShares, |_| Stage::Shares));
        let step = move || {
            token.into_iter().for_each(|id| state.issued_tokens.spend_token(id));
            step()
        };
        self.0.step_pool.run(stage, token, step).await
    }
}

/// Returns the claim that the codes or the email must prove.
fn get_proof_claim(claim: &Claim, delegation: Option<&Delegation>) -> Claim {
    delegation.map_or_else(|| claim.clone(), |it| it.get_proof_claim(claim))
}

impl Context {
    fn get_time_s(&self) -> u32 {
        to_seconds(self.time_ms)
    }

    fn sign_token(&self, claim: &Claim) -> multisig::Signature {
        self.keys.signing_key.sign(&claim.encode_token_message(&self.network))
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

//! The health of every server, from answers that the client verifies.

use std::time::Duration;

use futures::future::join_all;
use qcf_crypto::threshold::{PublicPolynomial, ShareVerifier};
use qcf_protocol::{
    MailboxQuery, Rejection, Request, Response, ServerIndex, Submission, VerifiedCheckpoint,
    VerifyError,
    version::{RELEASE, WIRE_VERSION},
};
use serde::Serialize;
use tokio::time::{Instant, timeout};

use super::{Core, Fault, LastFault, Operation, TimeoutError, solve_work, timing::MAX_LINK_TIME};
use crate::transport::RelayHealth;

/// The result of [`Core::check_health`].
#[derive(Clone, Debug, Serialize)]
pub struct NetworkHealth {
    /// The release of this client.
    pub version: &'static str,
    /// That of this client, and so of every server that answered.
    pub wire_version: u16,
    pub epoch: u64,
    pub quorum: usize,
    pub active_count: usize,
    /// How many more servers may fail before writes or registrations stop. `None` if fewer than a
    /// quorum are active.
    ///
    /// It is an upper bound, because a lying server can answer a probe correctly.
    pub tolerated_failures: Option<usize>,
    pub servers: Vec<ServerHealth>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ServerHealth {
    pub index: ServerIndex,
    /// Chosen by the server's operator.
    pub name: String,
    pub state: HealthState,
    /// The height of the highest valid checkpoint that the server showed.
    pub height: Option<u64>,
    /// The time to a fresh checkpoint.
    pub latency_ms: Option<u64>,
    /// Why the server is not active.
    pub cause: Option<String>,
    /// Whether the cause lies with the device's link, the proxy or the relays.
    #[serde(skip)]
    pub is_link_failure: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum HealthState {
    /// It proved a fresh checkpoint, and answered every other probe.
    Active,
    /// It shows a valid checkpoint, but gives no fresh one, no key share or no receipt: it lags, is
    /// overloaded or has no quorum.
    Stale,
    /// It says that it is catching up, or cannot vote.
    Recovering,
    Unreachable,
    /// Its answer does not verify.
    Invalid,
}

impl Core {
    /// Connects to every relay. Each then sees this device's address, unless it uses a proxy.
    pub async fn check_relays(&self) -> Vec<RelayHealth> {
        self.0.transport.check_relays(self.start_operation().get_context()).await
    }

    /// Asks every server of the latest roster for a fresh checkpoint, and
    /// waits for each at most `probe_timeout` plus what the measured link adds. Each server also gets a read
    /// of a random mailbox, and a request for a key share.
    pub async fn check_health(&self, probe_timeout: Duration) -> NetworkHealth {
        let operation = self.start_operation();
        // If this fails, each probe fails too and names the cause.
        if let Ok(Err(error)) = timeout(MAX_LINK_TIME, operation.try_connect()).await {
            operation.record_link_failure(error);
        }
        loop {
            let network = self.get_network();
            let (epoch, roster) = (network.get_config().epoch, &network.get_config().roster);
            let probes = (0..).zip(&roster.members).map(|(index, member)| {
                operation.probe_server(index, member.descriptor.name.clone(), probe_timeout)
            });
            let servers = join_all(probes).await;
            if operation.has_epoch_ended(epoch, &servers).await {
                continue;
            }
            return NetworkHealth::new(epoch, roster.get_quorum(), servers);
        }
    }

    /// Pays for one cover record, and verifies its receipt from each server that is active in
    /// `health`. Nothing is probed if the network takes no such record. If a change applies
    /// meanwhile, the whole check starts again.
    pub async fn check_receipts(
        &self,
        mut health: NetworkHealth,
        probe_timeout: Duration,
    ) -> NetworkHealth {
        loop {
            let NetworkHealth { epoch, quorum, active_count, mut servers, .. } = health;
            let operation = self.start_operation();
            if active_count == 0 {
                return NetworkHealth::new(epoch, quorum, servers);
            }
            let active = servers.iter_mut().filter(|it| it.state == HealthState::Active);
            match operation.create_probe_record().await {
                Ok(Some(submission)) if self.get_network().get_config().epoch == epoch => {
                    let probe =
                        |server| operation.probe_receipt(server, &submission, probe_timeout);
                    join_all(active.map(probe)).await;
                }
                Ok(_) => {}
                // The quorum or the link was lost after the earlier probes.
                Err(error) => active.for_each(|server| {
                    (server.state, server.is_link_failure) =
                        (HealthState::Stale, error.is_link_failure());
                    server.cause = Some(format!("no receipt: {error}"));
                }),
            }
            if !operation.has_epoch_ended(epoch, &servers).await {
                return NetworkHealth::new(epoch, quorum, servers);
            }
            health = self.check_health(probe_timeout).await;
        }
    }
}

impl NetworkHealth {
    fn new(epoch: u64, quorum: usize, servers: Vec<ServerHealth>) -> Self {
        let active_count = servers.iter().filter(|s| s.state == HealthState::Active).count();
        Self {
            version: RELEASE,
            wire_version: WIRE_VERSION,
            epoch,
            quorum,
            active_count,
            tolerated_failures: active_count.checked_sub(quorum),
            servers,
        }
    }
}

impl Operation {
    /// A server that is in a later epoch fails its probes, and a relay learns of that epoch a moment
    /// after it.
    async fn has_epoch_ended(&self, epoch: u64, servers: &[ServerHealth]) -> bool {
        let may_be_ahead = |server: &ServerHealth| {
            !matches!(server.state, HealthState::Active | HealthState::Unreachable)
        };
        if servers.iter().any(may_be_ahead) {
            let _ = self.follow_claimed_epoch(epoch + 1).await;
        }
        self.get_network().get_config().epoch != epoch
    }

    async fn probe_server(
        &self,
        index: ServerIndex,
        name: String,
        probe_timeout: Duration,
    ) -> ServerHealth {
        let (start_time, stopwatch) = (Instant::now(), self.start_stopwatch());
        let get_timeout = || probe_timeout + self.get_link_margin();
        let measure_fresh = async {
            let (mailbox_heads, _) = self.request_fresh(index, None).await?;
            let latency = start_time.elapsed();
            self.probe_share(index).await?;
            Ok((mailbox_heads.checkpoint.get_header().height, latency))
        };
        let mut head_height = None;
        let check_read = async {
            let checkpoint = self.request_checkpoint(index).await?;
            head_height = Some(checkpoint.get_header().height);
            self.read_random_chunk(index, checkpoint.get_header().time_ms).await
        };
        let (fresh, read) = tokio::join!(
            self.run_with_timeout(stopwatch, get_timeout, measure_fresh),
            self.run_with_timeout(stopwatch, get_timeout, check_read),
        );
        let fresh = match read {
            Some(Err(fault)) if is_invalid(&fault) => Some(Err(fault)),
            _ => fresh,
        };
        let fault: Option<Fault> = match fresh {
            Some(Ok((height, latency))) => {
                let (height, latency_ms) = (Some(height), Some(latency.as_millis() as u64));
                let state = HealthState::Active;
                return ServerHealth {
                    index,
                    name,
                    state,
                    height,
                    latency_ms,
                    cause: None,
                    is_link_failure: false,
                };
            }
            Some(Err(fault)) => Some(fault),
            None => None,
        };
        let state = match &fault {
            Some(fault) if is_invalid(fault) => HealthState::Invalid,
            Some(Fault::Rejected(Rejection::Unavailable)) => HealthState::Recovering,
            Some(Fault::Rejected(_) | Fault::Invalid(_)) => HealthState::Stale,
            _ if head_height.is_some() => HealthState::Stale,
            _ => HealthState::Unreachable,
        };
        let (cause, is_link_failure) =
            match (fault, self.describe_timeout("a fresh checkpoint").last_fault) {
                (Some(Fault::Transport(error)), _) if error.kind.is_link_failure() => {
                    (error.to_string(), true)
                }
                (Some(fault), _) => (fault.to_string(), false),
                (None, Some(LastFault::Link(error))) => (error.to_string(), true),
                (None, _) => (
                    format!("no fresh checkpoint and key share within {:.0?}", get_timeout()),
                    false,
                ),
            };
        let cause = Some(cause);
        ServerHealth {
            index,
            name,
            state,
            height: head_height,
            latency_ms: None,
            cause,
            is_link_failure,
        }
    }

    async fn probe_share(&self, server: ServerIndex) -> Result<(), Fault> {
        let network = self.get_network();
        let (epoch, roster) = (network.get_config().epoch, &network.get_config().roster);
        let member = roster.members.get(usize::from(server)).ok_or(Rejection::Unavailable)?;
        let Response::ProbeShare(bytes) = self.call(server, &Request::ProbeShare(epoch)).await?
        else {
            return Err(Fault::UNEXPECTED_RESPONSE);
        };
        let polynomial = PublicPolynomial::decode(&roster.polynomial).map_err(VerifyError::from)?;
        let rng = &mut rand::rng();
        let verifier = ShareVerifier::new(polynomial, &[network.encode_probe_identity()], rng);
        let share = verifier.decode_share(member.share_index.into(), &bytes);
        match verifier.verify_shares(Vec::from_iter(share), rng).0.is_empty() {
            true => {
                Err(VerifyError::InvalidKeyShare { share_index: member.share_index.into() }.into())
            }
            false => Ok(()),
        }
    }

    /// Returns paid cover for a random mailbox, if the network takes any.
    async fn create_probe_record(&self) -> Result<Option<Submission>, TimeoutError> {
        let checkpoint = self.get_fresh_checkpoint().await?;
        let Some(terms) = checkpoint.get_network().get_work_terms_at(checkpoint.get_time_ms())
        else {
            return Ok(None);
        };
        let mailbox = rand::random_range(0..checkpoint.get_layout().get_desk_mailbox());
        let cover = terms.create_cover(mailbox, &mut rand::rng());
        let challenge = checkpoint.get_beacon().compute_challenge(cover.compute_id());
        Ok(Some(Submission { work: solve_work(challenge, terms.difficulty).await, ..cover }))
    }

    async fn probe_receipt(
        &self,
        server: &mut ServerHealth,
        submission: &Submission,
        probe_timeout: Duration,
    ) {
        let request_receipt = async {
            let request = Request::Submit(Box::new(submission.clone()));
            let response = self.call(server.index, &request).await?;
            self.verify_receipt(server.index, submission, response).await
        };
        let get_timeout = || probe_timeout + self.get_link_margin();
        let (state, cause) =
            match self.run_with_timeout(self.start_stopwatch(), get_timeout, request_receipt).await
            {
                Some(Ok(_)) => return,
                Some(Err(fault)) if is_invalid(&fault) => {
                    (HealthState::Invalid, format!("no valid receipt: {fault}"))
                }
                Some(Err(fault)) => (HealthState::Stale, format!("no receipt: {fault}")),
                None => (HealthState::Stale, format!("no receipt within {:.0?}", get_timeout())),
            };
        (server.state, server.cause) = (state, Some(cause));
    }

    async fn request_checkpoint(&self, server: ServerIndex) -> Result<VerifiedCheckpoint, Fault> {
        let request = Request::Head(MailboxQuery(Vec::new()));
        let Response::Heads(heads) = self.call(server, &request).await? else {
            return Err(Fault::UNEXPECTED_RESPONSE);
        };
        self.verify_checkpoint(server, &heads.checkpoint).await
    }
}

/// An answer of an epoch that the relay does not supply yet may well be valid.
fn is_invalid(fault: &Fault) -> bool {
    matches!(fault, Fault::Invalid(error) if !matches!(error, VerifyError::UnknownEpoch(_)))
}

//! Answers each kind of client request from the replica and the registrar.

mod read;
mod shedding;

use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use qcf_protocol::{
    EpochRange, ReadChunk, ReadRequest, Rejection, Request, Response,
    mixing::{MixingRequest, MixingResponse},
};

use self::shedding::{LoadClass, LoadShedder};
use crate::{
    Handler, ReplicaHandle,
    registration::{Context, Registrar, issue_probe_share},
    replica::State,
};

/// How long a request waits for a block, in round trips. It outlasts several failed leaders in a
/// row.
const COMMIT_TIMEOUT: u32 = 50;

pub struct Service {
    pub replica: ReplicaHandle,
    pub registrar: Registrar,
    shedder: LoadShedder,
}

#[async_trait]
impl Handler for Service {
    async fn handle(&self, request: Request) -> Response {
        self.answer_request(request).await.unwrap_or_else(Response::Rejected)
    }

    fn is_serving(&self) -> bool {
        self.replica.get_serving_tip().is_ok()
    }

    fn read(self: Arc<Self>, request: ReadRequest) -> BoxStream<'static, ReadChunk> {
        read::answer_read(self, request)
    }
}

impl Service {
    pub fn new(replica: ReplicaHandle, registrar: Registrar) -> Self {
        Self { replica, registrar, shedder: LoadShedder::default() }
    }

    fn check_load(&self, class: LoadClass) -> Result<(), Rejection> {
        self.shedder.admit_request(class, self.replica.get_status().loop_lag_ms)
    }

    async fn answer_request(&self, request: Request) -> Result<Response, Rejection> {
        let tip = match request {
            // They verify themselves, and a relay that was away may know only removed servers.
            Request::Transitions(_) => self.replica.get_tip().ok_or(Rejection::Unavailable)?,
            _ => self.replica.get_serving_tip()?,
        };
        Ok(match request {
            Request::Head(query) => Response::Heads(tip.prove_heads(&query)),
            Request::Transitions(first_epoch) => Response::Transitions(
                EpochRange::starting_at(first_epoch).collect_transitions(&tip.network),
            ),
            Request::Fresh(nonce, query) => {
                let (tip, proof) = self.wait_for_commit(self.replica.commit_nonce(nonce)).await?;
                Response::Fresh(tip.prove_heads(&query), proof, tip.get_beacon_proof())
            }
            Request::Submit(submission) => Response::Receipt(Box::new(
                self.wait_for_commit(self.replica.submit_record(*submission)).await?,
            )),
            Request::Mixing(request) => {
                Response::Mixing(Box::new(self.answer_sender(*request).await?))
            }
            Request::SubmitChange(change) if change.needs_reshare() => {
                self.replica.request_reshare(change)?;
                Response::Reshare(tip.create_reshare_report().map(Box::new))
            }
            Request::Reshare => Response::Reshare(tip.create_latest_reshare_report().map(Box::new)),
            Request::SubmitChange(change) => Response::Transitions(vec![
                self.wait_for_commit(self.replica.submit_change(change)).await?,
            ]),
            Request::Readiness(digest) => {
                Response::Readiness(self.replica.list_readiness(digest).await?)
            }
            Request::Read(_) => return Err(Rejection::Invalid),
            // Every other probe is answered from the other servers' votes.
            Request::ProbeShare(_) if self.replica.get_status().state != State::Active => {
                return Err(Rejection::Unavailable);
            }
            Request::ProbeShare(epoch) => {
                let membership = tip.membership.as_ref();
                let membership = membership.filter(|_| epoch == tip.network.get_config().epoch);
                let (_, keys) = membership.ok_or(Rejection::Unavailable)?;
                Response::ProbeShare(issue_probe_share(&tip.network, keys)?)
            }
            Request::Registration(request) => {
                let (index, keys) = tip.membership.clone().ok_or(Rejection::Unavailable)?;
                let context = Context {
                    network: tip.network.clone(),
                    time_ms: tip.checkpoint.header.time_ms,
                    index,
                    keys,
                    revocations: tip.get_revocations(),
                };
                self.registrar.handle(*request, context).await
            }
        })
    }

    async fn answer_sender(&self, request: MixingRequest) -> Result<MixingResponse, Rejection> {
        match &request {
            MixingRequest::Terms(terms) if terms.is_for_sync() => {
                self.check_load(LoadClass::Sync)?
            }
            MixingRequest::Terms(_) | MixingRequest::Submit(_) => {
                self.check_load(LoadClass::Send)?
            }
            // An upload follows the terms of the same server, and no other server could take it.
            _ => {}
        }
        Ok(match request {
            MixingRequest::Terms(request) => MixingResponse::Terms(
                self.wait_for_commit(self.replica.get_send_terms(request)).await?,
            ),
            MixingRequest::Submit(submission) => MixingResponse::Accepted(
                self.wait_for_commit(self.replica.submit_envelopes(submission)).await?,
            ),
            MixingRequest::Upload(upload) => {
                MixingResponse::Uploaded(self.replica.answer_upload(upload).await)
            }
            MixingRequest::FindManifests { first, last } => {
                MixingResponse::Manifests(self.replica.find_manifests(first, last)?)
            }
            MixingRequest::ListRevocations(start) => {
                self.replica.get_serving_tip()?.prove_revocations(start)
            }
            MixingRequest::RevocationPage(start) => {
                let list = self.replica.get_serving_tip()?.get_revocations();
                MixingResponse::RevocationPage(list.create_page(start))
            }
            MixingRequest::Revoke { revocation, start } => {
                let commit = self.replica.submit_revocation(revocation);
                self.wait_for_commit(commit).await?.prove_revocations(start)
            }
            MixingRequest::Evidence { server, kind, offset } => {
                let part = self.replica.read_evidence((server, kind), offset);
                let (bytes, size) = part.ok_or(Rejection::Unavailable)?;
                MixingResponse::Evidence { bytes, size }
            }
            MixingRequest::Report(epoch) => {
                // The report names servers by their index in that epoch.
                let tip = self.replica.get_serving_tip()?;
                let report = self.replica.create_mixing_report(&tip);
                let report = report.filter(|_| tip.network.get_config().epoch == epoch);
                MixingResponse::Report(report.ok_or(Rejection::Unavailable)?)
            }
        })
    }

    async fn wait_for_commit<T>(
        &self,
        commit: impl Future<Output = Result<T, Rejection>>,
    ) -> Result<T, Rejection> {
        self.limit_wait(COMMIT_TIMEOUT, Rejection::NoQuorum, commit).await
    }

    async fn limit_wait<T>(
        &self,
        round_trip_count: u32,
        rejection: Rejection,
        answer: impl Future<Output = Result<T, Rejection>>,
    ) -> Result<T, Rejection> {
        tokio::time::timeout(self.replica.get_round_trip() * round_trip_count, answer)
            .await
            .unwrap_or(Err(rejection))
    }
}

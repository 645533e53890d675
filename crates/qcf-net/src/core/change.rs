//! Submitting an operators' change of the roster or the parameters.

use qcf_protocol::{
    Change, Config, Digest, Request, Response,
    change::{readiness::ReadinessMap, reshare::ReshareReport},
};

use super::{
    Fault, Operation, TimeoutError,
    hedge::{COMMIT_DELAY, READ_DELAY},
};

impl Operation {
    /// Submits `change` until a verified transition starts its epoch, and returns that epoch's
    /// configuration. Another change may have taken the epoch, so the caller compares the two.
    pub async fn submit_change(&self, change: &Change) -> Result<Config, TimeoutError> {
        let epoch = change.proposal.epoch;
        let (submit, get_transition) =
            (&Request::SubmitChange(Box::new(change.clone())), &Request::Transitions(epoch));
        let attempt = |server| async move {
            let response = match self.call(server, submit).await {
                // A server that is past the epoch refuses the change, and has the transition.
                Err(fault @ Fault::Rejected(_)) => match self.call(server, get_transition).await? {
                    Response::Transitions(transitions) if transitions.is_empty() => {
                        return Err(fault);
                    }
                    response => response,
                },
                result => result?,
            };
            let Response::Transitions(transitions) = response else {
                return Err(Fault::UNEXPECTED_RESPONSE);
            };
            self.core.add_transitions(transitions)?;
            Ok(self.get_network().build_config(epoch)?)
        };
        Ok(self.run_hedged("the transition to the new epoch", COMMIT_DELAY, attempt).await?.1)
    }

    /// Returns one server's view of the pending reshare, which is not verified. With `change`, that
    /// server first requests the reshare that it needs.
    pub async fn fetch_reshare_report(
        &self,
        change: Option<&Change>,
    ) -> Result<Option<ReshareReport>, TimeoutError> {
        let request =
            &change.map_or(Request::Reshare, |it| Request::SubmitChange(it.clone().into()));
        let attempt = |server| async move {
            match self.call(server, request).await? {
                Response::Reshare(report) => Ok(report.map(|report| *report)),
                _ => Err(Fault::UNEXPECTED_RESPONSE),
            }
        };
        Ok(self.run_hedged("the state of the reshare", READ_DELAY, attempt).await?.1)
    }

    /// Returns one server's list of statements on the handover of the proposal `digest`. It is not
    /// verified and may be incomplete, so the caller merges several.
    pub async fn fetch_readiness(&self, digest: Digest) -> Result<ReadinessMap, TimeoutError> {
        let attempt = |server| async move {
            match self.call(server, &Request::Readiness(digest)).await? {
                Response::Readiness(statements) => Ok(statements),
                _ => Err(Fault::UNEXPECTED_RESPONSE),
            }
        };
        Ok(self.run_hedged("the new roster's readiness", READ_DELAY, attempt).await?.1)
    }
}

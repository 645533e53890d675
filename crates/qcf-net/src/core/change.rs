//! Submitting an operators' change of the roster or the parameters.

use qcf_protocol::{Change, Config, Digest, Request, Response, change::readiness::ReadinessMap};

use super::{
    Fault, Operation, TimeoutError,
    hedge::{COMMIT_DELAY, READ_DELAY},
};

impl Operation {
    /// Submits `change` until a verified link starts its epoch, and returns that epoch's
    /// configuration. Another change may have taken the epoch, so the caller compares the two.
    pub async fn submit_change(&self, change: &Change) -> Result<Config, TimeoutError> {
        let epoch = change.proposal.epoch;
        let (submit, get_link) =
            (&Request::SubmitChange(Box::new(change.clone())), &Request::Transitions(epoch));
        let attempt = |server| async move {
            let response = match self.call(server, submit).await {
                // A server that is past the epoch refuses the change, and has the link.
                Err(fault @ Fault::Rejected(_)) => match self.call(server, get_link).await? {
                    Response::Transitions(links) if links.is_empty() => return Err(fault),
                    response => response,
                },
                result => result?,
            };
            let Response::Transitions(links) = response else {
                return Err(Fault::UNEXPECTED_RESPONSE);
            };
            self.core.add_links(links)?;
            Ok(self.get_network().get_config_at(epoch)?.clone())
        };
        Ok(self.run_hedged("the link to the new epoch", COMMIT_DELAY, attempt).await?.1)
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

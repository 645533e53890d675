//! Holds a download's updates back until the client has the revocations of their checkpoint.
//!
//! So no name is verified against an older list, and a revoked device keeps every request that it can
//! read once it has registered again. The call for the list follows from headers alone.

use qcf_protocol::{VerifiedCheckpoint, registration::Claim};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

use super::commit::Update;
use crate::core::{Operation, TimeoutError};

pub(super) enum GateInput {
    /// That of the updates that follow.
    Checkpoint(VerifiedCheckpoint),
    Update(Update),
    /// The last input, with the checkpoint at which the download has ended.
    End(Option<VerifiedCheckpoint>),
}

/// Passes on each update of `inputs`. Once the device of `claim` is revoked, each page is a held one.
pub(super) async fn forward_updates(
    operation: &Operation,
    claim: Option<&Claim>,
    deadline: Instant,
    mut inputs: mpsc::UnboundedReceiver<GateInput>,
    on_update: impl Fn(Update),
) -> Result<(), TimeoutError> {
    let (mut checked_count, mut is_revoked, mut has_ended) = (0, false, false);
    while !has_ended && let Some(input) = inputs.recv().await {
        has_ended = matches!(input, GateInput::End(_));
        match input {
            GateInput::Checkpoint(it) | GateInput::End(Some(it))
                if it.get_header().get_revocation_count() > checked_count =>
            {
                let list =
                    timeout_at(deadline, operation.update_revocations(it.get_header())).await;
                let list =
                    list.map_err(|_| operation.describe_timeout("the list of revocations"))??;
                is_revoked |= claim.is_some_and(|it| list.is_revoked(&operation.get_network(), it));
                checked_count = list.get_count();
            }
            GateInput::Update(Update::Page(page, allowance)) if is_revoked => {
                on_update(Update::HeldPage(page, allowance))
            }
            GateInput::Update(update) => on_update(update),
            GateInput::Checkpoint(_) | GateInput::End(_) => {}
        }
    }
    Ok(())
}

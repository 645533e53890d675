//! What the replica is able to do, as one value.

/// In the order in which a server that starts far behind passes through them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The committed state is of an earlier epoch than the latest known one. No engine runs. A
    /// state transfer ends this mode, or else the last blocks of the previous epoch.
    Outdated,
    /// A state transfer writes to the logs, so no block is fetched or committed.
    Transferring,
    /// Commits blocks, and has no keys in the roster.
    Following,
    /// Commits blocks, and signs nothing until the `SigningFence` is lifted.
    Fenced,
    Voting,
}

/// The facts that determine the [`Mode`].
#[derive(Clone, Copy)]
pub struct ModeConditions {
    pub is_transferring: bool,
    pub is_in_latest_epoch: bool,
    pub has_keys: bool,
    pub is_fence_lifted: bool,
}

impl Mode {
    pub fn select(conditions: ModeConditions) -> Self {
        match conditions {
            ModeConditions { is_transferring: true, .. } => Self::Transferring,
            ModeConditions { is_in_latest_epoch: false, .. } => Self::Outdated,
            ModeConditions { has_keys: false, .. } => Self::Following,
            ModeConditions { is_fence_lifted: false, .. } => Self::Fenced,
            _ => Self::Voting,
        }
    }

    pub fn commits_blocks(self) -> bool {
        matches!(self, Self::Following | Self::Fenced | Self::Voting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_votes_only_with_keys_a_lifted_fence_and_a_current_state() {
        let voting = ModeConditions {
            is_transferring: false,
            is_in_latest_epoch: true,
            has_keys: true,
            is_fence_lifted: true,
        };
        let modes = [
            voting,
            ModeConditions { is_fence_lifted: false, ..voting },
            ModeConditions { has_keys: false, ..voting },
            ModeConditions { is_in_latest_epoch: false, ..voting },
            ModeConditions { is_transferring: true, is_in_latest_epoch: false, ..voting },
        ]
        .map(Mode::select);
        assert_eq!(
            modes,
            [Mode::Voting, Mode::Fenced, Mode::Following, Mode::Outdated, Mode::Transferring]
        );
        assert_eq!(modes.map(Mode::commits_blocks), [true, true, true, false, false]);
    }
}

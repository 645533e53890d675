//! Keeps a DKG or the batches at one stage, so that a trace's faults hit that stage.

use qcf_protocol::{
    Network,
    mixing::{DkgStep, Statement, Transaction, get_threshold},
};
use serde::{Deserialize, Serialize};

/// No leader proposes a transaction of `stage` in this time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    pub stage: Stage,
    /// `None` holds the stage from the start of the servers, and so for the first DKG.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from_ms: Option<u64>,
    pub until_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    ReceiverKey,
    Dealing,
    Readiness,
    FirstHop,
    /// With f + 1 hops, that of index f / 2, rounded up.
    MiddleHop,
    LastHop,
    Slice,
}

impl Hold {
    /// Converts its times to Unix milliseconds. `start_unix_ms` is `None` while time 0 is unknown.
    pub fn to_unix_time(self, start_unix_ms: Option<u64>) -> Self {
        let convert = |time_ms: u64| start_unix_ms.unwrap_or(u64::MAX).saturating_add(time_ms);
        Self { from_ms: self.from_ms.map(convert), until_ms: convert(self.until_ms), ..self }
    }

    pub fn applies_to(&self, network: &Network, transaction: &Transaction, time_ms: u64) -> bool {
        (self.from_ms.unwrap_or(0)..self.until_ms).contains(&time_ms)
            && self.stage.has_transaction(network, transaction)
    }

    pub fn delays_first_key(&self) -> bool {
        self.from_ms.is_none()
            && matches!(self.stage, Stage::ReceiverKey | Stage::Dealing | Stage::Readiness)
    }
}

impl Stage {
    fn has_transaction(self, network: &Network, transaction: &Transaction) -> bool {
        let hop_count = get_threshold(network.get_config().roster.members.len());
        match transaction {
            Transaction::Hop(certificate) => {
                let index = usize::from(certificate.hop.statement.hop.index);
                [
                    (Self::FirstHop, 0),
                    (Self::MiddleHop, hop_count / 2),
                    (Self::LastHop, hop_count - 1),
                ]
                .contains(&(self, index))
            }
            Transaction::Slice(_) => self == Self::Slice,
            Transaction::Statement(signed)
                if let Statement::Dkg { step, .. } = &signed.statement =>
            {
                matches!(
                    (self, step),
                    (Self::ReceiverKey, DkgStep::Receiver(_))
                        | (Self::Dealing, DkgStep::Dealing(_))
                        | (Self::Readiness, DkgStep::Ready { .. })
                )
            }
            _ => false,
        }
    }
}

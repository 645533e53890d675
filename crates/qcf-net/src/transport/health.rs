//! The health of each relay, by its own greeting.

use futures::future::join_all;
use serde::Serialize;
use tokio::time::Instant;

use super::{OperationContext, pool::Pool};

#[derive(Clone, Debug, Serialize)]
pub struct RelayHealth {
    pub index: usize,
    pub address: String,
    pub state: RelayState,
    /// The servers that the relay says it reaches.
    pub server_count: Option<usize>,
    /// The time to connect.
    pub latency_ms: Option<u64>,
    /// Why the relay is unreachable.
    pub cause: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum RelayState {
    Active,
    /// It reaches fewer than a quorum of the servers.
    Isolated,
    Unreachable,
}

pub async fn check_relays(pool: &Pool, context: &OperationContext) -> Vec<RelayHealth> {
    let network = context.get_network();
    let roster = &network.get_config().roster;
    let check_relay = |(index, relay_index)| async move {
        let start = Instant::now();
        let connection = pool.connect_relay(relay_index, context, drop).await;
        let server_count = connection.as_ref().ok().map(|connection| {
            let keys = roster.members.iter().map(|member| &member.descriptor.identity_key);
            keys.filter(|key| connection.get_greeting().keys.has_entry(key)).count()
        });
        RelayHealth {
            index,
            address: pool.get_relay_address(relay_index),
            state: match server_count {
                Some(count) if count >= roster.get_quorum() => RelayState::Active,
                Some(_) => RelayState::Isolated,
                None => RelayState::Unreachable,
            },
            server_count,
            latency_ms: server_count.map(|_| start.elapsed().as_millis() as u64),
            cause: connection.err().map(|error| error.to_string()),
        }
    };
    join_all(pool.list_relay_indexes().into_iter().enumerate().map(check_relay)).await
}

//! Fetches transitions without a relay, so that a public host follows the replacement of its last one.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use qcf_channel::{Connection, ConnectionOptions, connect_tcp};
use qcf_protocol::{
    CompactTransition, Descriptor, Request, Response,
    oblivious::{MAX_SEALED_SIZE, REQUEST_PATH, VerifiedGatewayKey},
};
use rand::seq::IndexedRandom;
use tokio::time::timeout;

use super::Core;

/// With a third of the gateways faulty, 1% of the calls fail.
const GATEWAY_COUNT: usize = 4;
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

impl Core {
    /// Adopts the first valid transitions that some random gateways return.
    ///
    /// It ignores the proxy and shows the servers this host's address, so only servers call it.
    pub async fn fetch_transitions_from_gateways(&self) {
        let network = self.get_network();
        let config = network.get_config();
        let mut queries: FuturesUnordered<_> = (config.roster.members)
            .sample(&mut rand::rng(), GATEWAY_COUNT)
            .map(|member| {
                timeout(QUERY_TIMEOUT, query_gateway(&member.descriptor, config.epoch + 1))
            })
            .collect();
        while let Some(result) = queries.next().await {
            let _ = self.add_transitions(result.ok().flatten().unwrap_or_default());
            if self.get_network().get_config().epoch > config.epoch {
                return;
            }
        }
    }
}

async fn query_gateway(server: &Descriptor, first_epoch: u64) -> Option<Vec<CompactTransition>> {
    let options = ConnectionOptions::new(MAX_SEALED_SIZE, QUERY_TIMEOUT);
    let stream = connect_tcp(&server.gateway_address).await.ok()?;
    let connection = Connection::establish(stream, &server.identity_key, options).await.ok()?;
    let key = VerifiedGatewayKey::decode(connection.get_greeting(), &server.identity_key).ok()?;
    let (sealed, opener) = key.seal_request(&Request::Transitions(first_epoch)).ok()?;
    let answer = connection.post(REQUEST_PATH, sealed.into()).await.ok()?;
    match opener.open_response(&answer.body) {
        Ok(Response::Transitions(transitions)) => Some(transitions),
        _ => None,
    }
}

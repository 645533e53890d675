//! A relay that tries to steer every operation to one server.

use std::{collections::HashSet, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use qcf_channel::{Connection, HttpResponse, Limits, Reservation, Responder, Service, StatusCode};
use qcf_crypto::ed25519::{PublicKey, SigningKey};
use qcf_net::{
    core::{Core, Timing},
    transport::{Pooling, RelayTransport},
};
use qcf_protocol::{
    RelayEntry, codec,
    oblivious::{KEY_PATH, KeyList, MAX_SEALED_SIZE, RelayGreeting, Route, TRANSITIONS_PATH},
};
use tokio::task::JoinSet;

use crate::harness::Cluster;

/// Half of them start at the steering relay, and half of those draw its server third or fourth.
const OPERATION_COUNT: usize = 64;

/// What the relay does with the servers other than its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Tactic {
    ReportUnreachable,
    DenyMembership,
    GarbleResponses,
    WithholdResponses,
    OmitKeys,
    /// Also claims a later epoch, whose roster would explain the missing keys.
    OmitKeysAndClaimEpoch,
}

/// Passes the requests for `favored_server` on to a real relay.
struct SteeringRelay {
    tactic: Tactic,
    favored_server: PublicKey,
    greeting: RelayGreeting,
    upstream: Connection,
    requested_servers: Mutex<HashSet<PublicKey>>,
}

#[async_trait]
impl Service for SteeringRelay {
    fn get_greeting(&self) -> Bytes {
        let mut greeting = self.greeting.clone();
        if matches!(self.tactic, Tactic::OmitKeys | Tactic::OmitKeysAndClaimEpoch) {
            let key = greeting.keys.find_key(&self.favored_server).unwrap();
            greeting.keys = KeyList::default();
            greeting.keys.add_key(&self.favored_server, &key);
        }
        greeting.epoch += u64::from(self.tactic == Tactic::OmitKeysAndClaimEpoch);
        codec::encode(&greeting).into()
    }

    async fn answer_request(
        &self,
        path: &str,
        body: Bytes,
        _: &mut Reservation,
        _: &Responder,
    ) -> Result<HttpResponse, StatusCode> {
        let server = match path {
            TRANSITIONS_PATH => None,
            KEY_PATH => Some(PublicKey(body[..].try_into().unwrap())),
            _ => Some(Route::decode_prefix(&body).unwrap().server),
        };
        self.requested_servers.lock().extend(server);
        match self.tactic {
            _ if server.is_none_or(|server| server == self.favored_server) => {
                Ok(self.upstream.post(path, body).await.unwrap())
            }
            Tactic::DenyMembership => Err(StatusCode::NOT_FOUND),
            Tactic::GarbleResponses => Ok(HttpResponse::from_body(vec![0; 3113])),
            Tactic::WithholdResponses => std::future::pending().await,
            _ => Err(StatusCode::BAD_GATEWAY),
        }
    }
}

/// Gets a checkpoint through an honest and a steering relay, or through the steering relay alone.
/// Returns the number of servers that the steering relay was asked for.
async fn count_steered_servers(cluster: &Cluster, tactic: Tactic, has_honest_relay: bool) -> usize {
    let (key, mut tasks) = (SigningKey::from_bytes(&[9; 32]), JoinSet::new());
    let listener = qcf_channel::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut relays = vec![RelayEntry { address, key: key.get_public_key() }];
    relays.extend(has_honest_relay.then(|| cluster.relay_entries[0].clone()));
    let relay = Arc::new(SteeringRelay {
        tactic,
        favored_server: cluster.get_server(0).identity_key,
        greeting: cluster.wait_for_complete_greeting().await,
        upstream: cluster.connect_relay().await,
        requested_servers: Mutex::default(),
    });
    let limits = Limits {
        max_connections: 8,
        max_request_bytes: MAX_SEALED_SIZE,
        memory_budget_bytes: 1 << 26,
        stall_timeout: Duration::from_secs(60),
    };
    let service = relay.clone();
    tasks.spawn(async move { qcf_channel::serve_https(listener, &key, limits, service).await });

    let transport = Arc::new(RelayTransport::new(&relays, Pooling::PerOperation));
    let timing = Timing { hedge_width: 1, timeout: Duration::from_secs(60), ..Timing::default() };
    let core = Core::new(cluster.keys.network.clone(), transport, timing);
    core.start_operation().get_fresh_checkpoint().await.unwrap();
    relay.requested_servers.lock().len()
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_gets_no_more_than_f_plus_1_draws_to_steer_an_operation() {
    let cluster = Cluster::start(1);
    for (tactic, max_count) in [
        (Tactic::ReportUnreachable, 2),
        (Tactic::DenyMembership, 2),
        (Tactic::GarbleResponses, 2),
        (Tactic::WithholdResponses, 2),
        (Tactic::OmitKeys, 0),
        (Tactic::OmitKeysAndClaimEpoch, 0),
    ] {
        let operations =
            (0..OPERATION_COUNT).map(|_| count_steered_servers(&cluster, tactic, true));
        let counts = join_all(operations).await;
        assert!(counts.iter().all(|&count| count <= max_count), "{tactic:?}: {counts:?}");
    }
}

/// The client cannot tell this from a real outage, in which the one server serves a stale read.
#[tokio::test(flavor = "multi_thread")]
async fn only_relay_is_used_whatever_it_reports() {
    let cluster = Cluster::start(1);
    for tactic in [Tactic::ReportUnreachable, Tactic::WithholdResponses, Tactic::OmitKeys] {
        assert!(count_steered_servers(&cluster, tactic, false).await >= 1);
    }
}

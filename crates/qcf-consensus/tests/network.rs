//! The peer network on loopback sockets.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_runtime::{Runner as _, Supervisor, tokio::Runner};
use futures::{StreamExt, stream::BoxStream};
use qcf_consensus::{Channel, Inbound, PeerKey, PeerSender, ProcessContext, p2p::start_network};
use qcf_protocol::{Roster, testing::TestNetwork};
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, sleep, timeout},
};

const MIB: usize = 1 << 20;
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The time after which nothing more is expected to arrive.
const QUIET_DURATION: Duration = Duration::from_secs(1);

#[test]
fn peer_can_make_a_server_hold_only_a_bounded_number_of_bytes_in_each_direction() {
    run_test(async |fixture| {
        let [first, mut second] = fixture.start_connected_pair().await;
        // The rate of the channel admits all of these.
        let content: Arc<[u8]> = vec![7; 4 * MIB].into();
        for _ in 0..60 {
            first.sender.send(Channel::Recovery, &[second.key], Bytes::from_owner(content.clone()));
            let queued_count = Arc::strong_count(&content) - 1;
            assert!(queued_count <= 4, "{queued_count} messages are queued");
            sleep(Duration::from_millis(10)).await;
        }
        let mut held = Vec::new();
        while held.len() < 3 {
            held.extend(second.inbound.next().await.filter(|message| message.bytes.len() > 1));
        }
        assert!(timeout(QUIET_DURATION, second.inbound.next()).await.is_err(), "over 16 MiB held");

        // What was queued arrives once the receiver frees its memory.
        drop(held);
        first.sender.send(Channel::Recovery, &[second.key], Bytes::from_static(b"."));
        assert_eq!(second.inbound.next().await.unwrap().bytes.len(), content.len());
        while second.inbound.next().await.unwrap().bytes.len() > 1 {}
    });
}

#[test]
fn idle_connections_make_room_for_a_peer() {
    run_test(async |fixture| {
        // Server 0 dials a closed port, so only server 1 can connect the two.
        let mut roster = fixture.select_roster(&[0, 1]);
        roster.members[1].descriptor.peer_address = fixture.addresses[2].to_string();
        let mut first = fixture.start_server(0, &roster);
        let mut idle_streams = Vec::new();
        while idle_streams.len() < 200 {
            idle_streams.extend(TcpStream::connect(fixture.addresses[0]).await);
            sleep(Duration::from_millis(1)).await;
        }
        // The timeout of a handshake is 5 s.
        let closed = timeout(QUIET_DURATION, idle_streams[100].read_u8()).await;
        assert!(closed.is_ok(), "100 newer connections did not displace an idle one");
        let second = fixture.start_server(1, &fixture.select_roster(&[0, 1]));
        wait_until_connected(&second, &mut first).await;
    });
}

/// Two servers that dial each other at once refuse each other's connection.
#[test]
fn only_the_server_with_the_lower_key_dials_at_first() {
    run_test(async |fixture| {
        let get_key = |server: usize| fixture.keys.servers[server].identity_key.get_public_key().0;
        let measure_first_dial = async |server: usize| {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut roster = fixture.select_roster(&[0, 1]);
            roster.members[1 - server].descriptor.peer_address =
                listener.local_addr().unwrap().to_string();
            let start = Instant::now();
            let _server = fixture.start_server(server, &roster);
            listener.accept().await.unwrap();
            start.elapsed()
        };
        let lower = usize::from(get_key(1) < get_key(0));
        let (first, second) =
            tokio::join!(measure_first_dial(lower), measure_first_dial(1 - lower));
        assert!(first < second && second >= Duration::from_secs(2), "{first:?} and {second:?}");
    });
}

#[test]
fn connection_to_a_pending_member_survives_the_change_that_adds_it() {
    run_test(async |fixture| {
        let (old_roster, new_roster) =
            (fixture.select_roster(&[0]), fixture.select_roster(&[0, 1]));
        let member = fixture.start_server(0, &old_roster);
        let mut candidate = fixture.start_server(1, &old_roster);
        member.sender.track_pending_members(&[new_roster.members[1].descriptor.clone()]);
        wait_until_connected(&member, &mut candidate).await;

        member.sender.track_roster(&new_roster);
        member.sender.track_pending_members(&[]);
        sleep(Duration::from_millis(50)).await;
        member.sender.send(Channel::Votes, &[candidate.key], Bytes::from_static(b"once"));
        while candidate.inbound.next().await.unwrap().channel != Channel::Votes {}
    });
}

struct Fixture {
    context: ProcessContext,
    keys: TestNetwork,
    addresses: Vec<SocketAddr>,
    /// Bound and not listening, so that no other process gets these ports.
    _reservations: Vec<TcpSocket>,
}

struct Server {
    key: PeerKey,
    sender: Arc<dyn PeerSender>,
    inbound: BoxStream<'static, Inbound>,
}

fn run_test(test: impl AsyncFnOnce(&Fixture)) {
    let directory = tempfile::tempdir().unwrap();
    let config = commonware_runtime::tokio::Config::new().with_storage_directory(directory.path());
    Runner::new(config).start(|context| async move {
        let reserve_port = |_| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            (socket.local_addr().unwrap(), socket)
        };
        let (addresses, _reservations) = (0..3).map(reserve_port).unzip();
        let (context, keys) = (ProcessContext::new(context).0, TestNetwork::new(4, 2, 1));
        let fixture = Fixture { context, keys, addresses, _reservations };
        timeout(TEST_TIMEOUT, test(&fixture)).await.expect("the test timed out");
    });
}

impl Fixture {
    fn select_roster(&self, servers: &[usize]) -> Roster {
        let roster = &self.keys.network.get_config().roster;
        let select_member = |&server: &usize| {
            let mut member = roster.members[server].clone();
            member.descriptor.peer_address = self.addresses[server].to_string();
            member
        };
        Roster { members: servers.iter().map(select_member).collect(), ..roster.clone() }
    }

    fn start_server(&self, server: usize, roster: &Roster) -> Server {
        let context = self.context.child("server").with_attribute("index", server);
        let identity = &self.keys.servers[server].identity_key;
        let (sender, inbound) =
            start_network(&context, self.keys.network.get_id(), identity, self.addresses[server]);
        sender.track_roster(roster);
        Server { key: identity.get_public_key(), sender, inbound }
    }

    async fn start_connected_pair(&self) -> [Server; 2] {
        let roster = self.select_roster(&[0, 1]);
        let [first, mut second] = [0, 1].map(|server| self.start_server(server, &roster));
        wait_until_connected(&first, &mut second).await;
        [first, second]
    }
}

/// Returns when `recipient` has received every message that `sender` has sent.
async fn wait_until_connected(sender: &Server, recipient: &mut Server) {
    for attempt in (0..=u8::MAX).cycle() {
        sender.sender.send(Channel::Pending, &[recipient.key], vec![attempt].into());
        let receive =
            async { while recipient.inbound.next().await.unwrap().bytes[0] != attempt {} };
        if timeout(Duration::from_millis(200), receive).await.is_ok() {
            return;
        }
    }
}

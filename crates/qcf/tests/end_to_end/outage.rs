//! Service after more than f servers were unreachable.

mod combined_faults;

use std::{thread, time::Duration};

use crate::harness::TestCluster;

/// Well beyond the 12 s for which a client waits for a fresh checkpoint.
const PAUSE_DURATION: Duration = Duration::from_secs(20);

/// The messages that queue on the connections of a paused server must not prolong the outage.
#[test]
fn a_send_is_saved_right_after_a_long_pause_of_half_the_servers() {
    let cluster = TestCluster::launch(4);
    let servers = [0, 1].map(|index| cluster.get_server(index).unwrap());
    servers.iter().for_each(|server| server.pause().unwrap());
    thread::sleep(PAUSE_DURATION);
    servers.iter().for_each(|server| server.resume().unwrap());
    cluster.create_client("source").send("ada@example.org", "after the pause");
}

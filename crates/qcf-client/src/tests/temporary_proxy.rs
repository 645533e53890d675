//! A temporary client that follows the proxy of a stored profile.

use tempfile::TempDir;

use super::{simulation::Simulation, user::User};
use crate::{Client, Core, Network, Profile};

const PROXY_ADDRESS: &str = "127.0.0.1:9";

/// Returns the stored profile as another process has opened it, and the temporary client.
fn open_clients(proxy_address: Option<&str>) -> (TempDir, Profile, Client) {
    let directory = tempfile::tempdir().unwrap();
    let [profile, other_process] = [(); 2].map(|()| Profile::open(&directory, None).unwrap());
    profile.set_proxy_address(proxy_address).unwrap();
    let network = Network::clone(&User::new(&Simulation::new(4)).get_core().get_network());
    let core = Core::with_standard_transport(network, proxy_address.map(str::to_owned), None);
    let core = profile.guard_connections_by_directory(core);
    (directory, other_process, Client::new(core, Profile::open_temporary().unwrap()).unwrap())
}

async fn can_dial(client: &Client) -> bool {
    client.get_core().get_dial_policy().unwrap().check_dial().await.is_ok()
}

#[tokio::test]
async fn temporary_client_connects_after_a_wipe_until_a_new_profile_has_another_proxy() {
    for proxy_address in [None, Some(PROXY_ADDRESS)] {
        let (directory, _profile, client) = open_clients(proxy_address);
        Profile::wipe(directory.path()).unwrap();
        assert!(can_dial(&client).await);
        assert!(!Profile::exists(&directory));
        let profile = Profile::open(&directory, None).unwrap();
        assert!(can_dial(&client).await);
        profile.set_proxy_address(Some("127.0.0.1:10")).unwrap();
        assert!(!can_dial(&client).await);
    }
}

#[tokio::test]
async fn temporary_client_connects_only_through_a_proxy_after_a_new_passphrase() {
    for proxy_address in [None, Some(PROXY_ADDRESS)] {
        let (_directory, profile, client) = open_clients(proxy_address);
        profile.set_passphrase(Some("a long pass phrase")).unwrap();
        assert_eq!(can_dial(&client).await, proxy_address.is_some());
        profile.set_passphrase(None).unwrap();
        assert!(can_dial(&client).await);
    }
}

/// See journal/bug-tombstone-3.md.
#[tokio::test]
#[should_panic(expected = "the client reports no cause")]
async fn temporary_client_reports_why_it_refuses_to_connect() {
    let (_directory, profile, client) = open_clients(None);
    profile.set_passphrase(Some("a long pass phrase")).unwrap();
    assert!(!can_dial(&client).await);
    assert!(client.check_proxy().await.is_err(), "the client reports no cause");
}

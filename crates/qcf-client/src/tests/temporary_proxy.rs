//! A temporary client that follows the proxy of a stored profile.

use tempfile::TempDir;

use super::{simulation::Simulation, user::User};
use crate::{Client, Core, Network, Profile, ProfileSecret};

const PROXY_ADDRESS: &str = "127.0.0.1:9";

/// Returns the stored profile as another process has opened it, and the temporary client.
fn open_clients(proxy_address: Option<&str>) -> (TempDir, Profile, Client) {
    let directory = tempfile::tempdir().unwrap();
    let [profile, other_process] = [(); 2].map(|()| Profile::open(&directory, None).unwrap());
    profile.set_proxy_address(proxy_address).unwrap();
    (directory, other_process, open_temporary_client(&profile, proxy_address))
}

fn open_temporary_client(profile: &Profile, proxy_address: Option<&str>) -> Client {
    let network = Network::clone(&User::new(&Simulation::new(4)).get_core().get_network());
    let core = Core::with_standard_transport(network, proxy_address.map(str::to_owned), None);
    let core = profile.guard_connections_by_directory(core);
    Client::new(core, Profile::open_temporary().unwrap()).unwrap()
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

/// A link that is removed and created again stands for many wipes.
#[cfg(unix)]
#[tokio::test]
async fn temporary_client_creates_no_profile_during_a_wipe() {
    use std::os::unix::fs::symlink;
    let directory = tempfile::tempdir().unwrap();
    let [target, link] = ["target", "link"].map(|name| directory.path().join(name));
    let other_process = Profile::open(&target, None).unwrap();
    symlink(&target, &link).unwrap();
    let client = open_temporary_client(&Profile::open(&link, None).unwrap(), Some(PROXY_ADDRESS));
    // The client cannot open the encrypted profile, so it tries again at each check.
    other_process.set_secret(Some(ProfileSecret::Key(&[1; 32]))).unwrap();
    let wipes = std::thread::spawn(move || {
        (0..20_000).try_for_each(|_| {
            std::fs::remove_file(&link)?;
            symlink(&target, &link)
        })
    });
    while !wipes.is_finished() {
        can_dial(&client).await;
    }
    wipes.join().unwrap().expect("the client has created the directory");
}

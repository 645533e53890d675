//! Which reshare a server would hand over to, and when it erases the others.

use std::{fs, thread, time::Duration};

use qcf_ceremony::*;
use qcf_protocol::{Config, Network, Roster};

use crate::{
    fixture::*,
    reshare::{get_terms, run_reshare},
};

fn propose_approved_reshare(network: &Network, servers: &[Server]) -> ChangeFile {
    let mut file = propose_roster(network, servers).unwrap();
    add_approvals(&mut file, network, &servers[..3]);
    file
}

fn load_pending_roster(server: &Server, config: &Config) -> Option<Roster> {
    server.keys.load_pending_handover(config).unwrap().map(|pending| pending.roster)
}

#[test]
fn the_latest_reshare_is_pending_unless_the_operator_has_abandoned_it() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let (server, config) = (&servers[0], network.get_config());
    assert_eq!(load_pending_roster(server, config), None);
    let first = run_reshare(&network, &propose_approved_reshare(&network, &servers), &servers);
    assert_eq!(load_pending_roster(server, config).as_ref(), Some(&first));

    let retry = propose_approved_reshare(&network, &servers);
    let digest = retry.get_proposal().compute_digest();
    server.keys.set_abandoned(&digest, true).unwrap();
    let second = run_reshare(&network, &retry, &servers);
    assert_eq!(load_pending_roster(server, config), None);
    assert!(server.keys.load_roster_keys(&first).unwrap().is_some());
    server.keys.set_abandoned(&digest, false).unwrap();
    assert_eq!(load_pending_roster(server, config).as_ref(), Some(&second));
    assert_eq!(load_pending_roster(server, &Config { epoch: 1, ..config.clone() }), None);
}

/// The wait can only miss a fault: a call that takes the lock never returns during it.
#[test]
fn consent_and_keys_change_only_with_the_lock_of_the_key_directory() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let (file, config) = (propose_approved_reshare(&network, &servers), network.get_config());
    let roster = run_reshare(&network, &file, &servers[1..]);
    let (server, terms) = (&servers[0], &get_terms(&file));
    let keys = &server.keys.load_roster_keys(&config.roster).unwrap().unwrap();
    let (directory, public_key) = (&server.keys, &keys.signing_key.get_public_key());
    let calls: [&(dyn Fn() -> Result<(), Error> + Sync); 7] = [
        &|| directory.save_roster_keys(terms, &roster, keys),
        &|| directory.save_attempt_keys(terms, &roster, keys),
        &|| directory.load_or_create_signing_key(terms, roster.version).map(drop),
        &|| directory.find_signing_key(public_key).map(drop),
        &|| directory.erase_retired_keys(&config.roster),
        &|| directory.erase_mixing_shares(|_| true),
        &|| directory.save_transitions(&network),
    ];
    let files = server.list_key_files();
    thread::scope(|scope| {
        let lock = fs::File::open(server.get_path("keys")).unwrap();
        lock.lock().unwrap();
        let threads = calls.map(|call| scope.spawn(move || call().unwrap()));
        thread::sleep(Duration::from_secs(2));
        assert_eq!(threads.map(|thread| thread.is_finished()), [false; 7]);
        assert_eq!(server.list_key_files(), files);
    });
    assert_eq!(load_pending_roster(server, config), Some(roster));
}

#[test]
fn keys_of_a_reshare_are_erased_once_no_block_can_apply_it() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let (file, config) = (propose_approved_reshare(&network, &servers), network.get_config());
    let roster = run_reshare(&network, &file, &servers);
    let expiry_ms = file.get_proposal().expiry_ms.unwrap();
    let superseding = Config { epoch: 1, ..config.clone() };
    let applied = Config { roster: roster.clone(), ..superseding.clone() };
    let cases = [
        (config, expiry_ms, true),
        (config, expiry_ms + 1, false),
        (&superseding, 0, false),
        (&applied, expiry_ms + 1, true),
    ];
    for (server, (config, time_ms, is_kept)) in servers.iter().zip(cases) {
        let share = server.keys.load_roster_keys(&roster).unwrap().unwrap().share;
        server.keys.erase_abandoned_keys(config, time_ms).unwrap();
        assert_eq!(server.has_on_disk(&share), is_kept);
        assert!(server.keys.load_roster_keys(&config.roster).unwrap().is_some());
    }
}

/// Server 3 holds no other keys, as a new server that was offline when its reshare expired. Its shares stay only
/// if the current roster lists it.
#[test]
fn mixing_shares_are_erased_with_the_last_roster_keys() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let (file, config) = (propose_approved_reshare(&network, &servers), network.get_config());
    fs::remove_dir_all(servers[3].get_path("keys/rosters")).unwrap();
    run_reshare(&network, &file, &servers);
    let expiry_ms = file.get_proposal().expiry_ms.unwrap();
    let mut without_last = config.clone();
    without_last.roster.members.pop();
    for (index, config, time_ms, expected) in [
        (0, &without_last, expiry_ms + 1, true),
        (3, &without_last, expiry_ms, true),
        (3, &without_last, expiry_ms + 1, false),
        (3, config, expiry_ms + 1, true),
    ] {
        let server = &servers[index];
        fs::create_dir_all(server.get_path("keys/mixing")).unwrap();
        fs::write(server.get_path("keys/mixing/1"), [7; 32]).unwrap();
        server.keys.erase_abandoned_keys(config, time_ms).unwrap();
        assert_eq!(server.has_on_disk(&[7; 32]), expected, "server {index} at {time_ms} ms");
    }
}

#[test]
fn operators_refuse_a_past_or_distant_expiry() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let propose_until = |expiry_ms| propose_roster_until(&network, &servers, expiry_ms).unwrap();
    let distant = propose_until(compute_expiry_ms(MAX_PROPOSAL_LIFETIME) + 3_600_000);
    assert_error(distant.approve(&network, &servers[0].operator), "the limit is 2592000 s");

    let file = propose_until(compute_expiry_ms(Default::default()) - 1000);
    assert_error(file.approve(&network, &servers[3].operator), "the proposal expired");
}

/// See `journal/bugs/fixed/server/signer-6.md`.
#[test]
fn abandoned_reshare_with_damaged_terms_is_erased() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let roster = run_reshare(&network, &propose_approved_reshare(&network, &servers), &servers);
    let server = &servers[0];
    let share = server.keys.load_roster_keys(&roster).unwrap().unwrap().share;
    let terms_file = server.list_key_files().into_iter().find(|path| path.ends_with("terms"));
    fs::write(terms_file.unwrap(), "damaged").unwrap();
    let superseding = Config { epoch: 1, ..network.get_config().clone() };
    server.keys.erase_abandoned_keys(&superseding, u64::MAX).unwrap();
    assert!(!server.has_on_disk(&share), "the share of the abandoned reshare is still on disk");
}

#[test]
fn start_restores_either_copy_of_the_terms_from_the_other() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    run_reshare(&network, &propose_approved_reshare(&network, &servers), &servers);
    let server = &servers[0];
    let path = server.list_key_files().into_iter().find(|path| path.ends_with("terms")).unwrap();
    let (copy_path, expected) = (path.with_file_name("terms-copy"), fs::read(&path).unwrap());
    // An earlier release wrote no copy.
    fs::remove_file(&copy_path).unwrap();
    server.keys.repair_files().unwrap();
    fs::write(&path, "damaged").unwrap();
    server.keys.repair_files().unwrap();
    assert!([path, copy_path].iter().all(|path| fs::read(path).unwrap() == expected));
}

//! The key directory through a reshare. The simulation of `qcf-server` tests the reshare itself.

use std::fs;

use qcf_ceremony::*;
use qcf_protocol::{Network, Roster};

use crate::fixture::*;

pub fn get_terms(file: &ChangeFile) -> Terms {
    let proposal = file.get_proposal();
    let expiry_ms = proposal.expiry_ms.unwrap();
    Terms { proposal_digest: proposal.compute_digest(), epoch: proposal.epoch, expiry_ms }
}

/// Stores what `servers` would as members that announce and then open a share. The shares are arbitrary.
pub fn run_reshare(network: &Network, file: &ChangeFile, servers: &[Server]) -> Roster {
    let (terms, mut roster) = (get_terms(file), network.get_config().roster.clone());
    roster.version += 1;
    let create_key =
        |it: &Server| it.keys.load_or_create_signing_key(&terms, roster.version).unwrap();
    let signing_keys = Vec::from_iter(servers.iter().map(create_key));
    for (member, key) in roster.members.iter_mut().zip(&signing_keys) {
        (member.signing_key, member.proof_of_possession) =
            (key.get_public_key(), key.prove_possession());
    }
    for (server, signing_key) in servers.iter().zip(signing_keys) {
        let keys = RosterKeys { signing_key, share: rand::random::<[u8; 32]>().into() };
        server.keys.save_roster_keys(&terms, &roster, &keys).unwrap();
    }
    roster
}

/// It has announced a signing key in the first case, and keeps its earlier one in the second.
#[test]
fn member_that_missed_the_handover_erases_its_old_share_and_keeps_the_key_that_opens_the_new_one() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let (old, terms) =
        (&network.get_config().roster, get_terms(&propose_roster(&network, &servers).unwrap()));
    for (index, server) in servers[..2].iter().enumerate() {
        let old_keys = server.keys.load_roster_keys(old).unwrap().unwrap();
        let announced = server.keys.load_or_create_signing_key(&terms, 1).unwrap();
        let repeated = server.keys.load_or_create_signing_key(&terms, 1).unwrap();
        assert_eq!(announced.get_public_key(), repeated.get_public_key());
        let mut keys = [announced, old_keys.signing_key];
        keys.rotate_left(index);
        let [listed, unlisted] = keys;
        let mut roster = old.clone();
        roster.members[index].signing_key = listed.get_public_key();
        for version in [1, 1, 2] {
            roster.version = version;
            server.keys.erase_retired_keys(&roster).unwrap();
            assert!(
                !server.has_on_disk(&old_keys.share) && !server.has_on_disk(&unlisted.to_bytes())
            );
            assert!(server.keys.find_signing_key(&listed.get_public_key()).unwrap().is_some());
        }
        let keys = RosterKeys { signing_key: listed.clone(), share: [7; 32].into() };
        assert!(!server.keys.has_saved_keys(&roster).unwrap());
        server.keys.save_roster_keys(&terms, &roster, &keys).unwrap();
        server.keys.erase_retired_keys(&roster).unwrap();
        assert!(server.keys.has_saved_keys(&roster).unwrap());
        assert!(!server.list_key_files().iter().any(|path| path.ends_with("signing.key")));

        roster.version = 3;
        roster.members.remove(index);
        server.keys.erase_retired_keys(&roster).unwrap();
        assert!(!server.has_on_disk(&listed.to_bytes()) && !server.has_on_disk(&[7; 32]));
    }
}

#[test]
fn retained_signing_key_outlasts_a_failed_read() {
    let servers = create_servers(4);
    let mut roster = run_founding(&servers).get_config().roster.clone();
    roster.version = 1;
    let (server, public_key) = (&servers[0], &roster.members[0].signing_key);
    server.keys.erase_retired_keys(&roster).unwrap();
    let path = server.get_path("keys/rosters/1-retained/signing.key");
    let content = fs::read(&path).unwrap();
    fs::write(&path, vec![1; content.len()]).unwrap();
    assert!(server.keys.find_signing_key(public_key).unwrap().is_none());
    server.keys.erase_retired_keys(&roster).unwrap();
    assert!(path.try_exists().unwrap(), "the signing key was erased");
    fs::write(&path, content).unwrap();
    assert!(server.keys.find_signing_key(public_key).unwrap().is_some());
}

#[test]
fn interrupted_erasure_of_an_abandoned_attempt_is_completed() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let [abandoned, current] = [(); 2].map(|()| {
        let mut file = propose_roster(&network, &servers).unwrap();
        add_approvals(&mut file, &network, &servers[..3]);
        run_reshare(&network, &file, &servers)
    });
    let server = &servers[0];
    let share = server.keys.load_roster_keys(&abandoned).unwrap().unwrap().share;
    let has_share = |path: &_| fs::read(path).unwrap().windows(32).any(|part| part == *share);
    let path = server.list_key_files().into_iter().find(has_share).unwrap();
    fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();

    server.keys.erase_retired_keys(&current).unwrap();
    assert!(!path.parent().unwrap().try_exists().unwrap());
    assert!(server.keys.load_roster_keys(&current).unwrap().is_some());
}

#[test]
fn handover_erases_retired_keys_and_abandoned_attempts() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let [abandoned, current] = [(); 2].map(|()| {
        let mut file = propose_roster(&network, &servers).unwrap();
        add_approvals(&mut file, &network, &servers[..3]);
        run_reshare(&network, &file, &servers)
    });
    let (server, old) = (&servers[0], &network.get_config().roster);
    // Until the handover, a restarted server must keep every roster's keys.
    server.keys.erase_retired_keys(old).unwrap();
    let [old_keys, abandoned_keys, current_keys] = [old, &abandoned, &current]
        .map(|roster| server.keys.load_roster_keys(roster).unwrap().unwrap());
    // A hard link outlives the removal, so it shows that the content is overwritten too.
    let is_old_key_file =
        |path: &_| fs::read(path).unwrap().windows(32).any(|part| part == *old_keys.share);
    let old_key_file = server.list_key_files().into_iter().find(is_old_key_file).unwrap();
    fs::hard_link(old_key_file, server.get_path("keys/link")).unwrap();

    server.keys.erase_retired_keys(&current).unwrap();
    for (keys, expected) in [(old_keys, false), (abandoned_keys, false), (current_keys, true)] {
        assert_eq!(server.has_on_disk(&keys.share), expected);
        assert_eq!(server.has_on_disk(&keys.signing_key.to_bytes()), expected);
    }
    assert!(server.keys.load_roster_keys(old).unwrap().is_none());
    assert!(server.keys.load_roster_keys(&current).unwrap().is_some());
    // Only the master public key now names the network.
    server.keys.check_network(&network).unwrap();
    let other = qcf_protocol::testing::TestNetwork::new(4, 2, 1).network;
    assert_error(server.keys.check_network(&other), "rosters belongs to another network");
}

#[test]
fn a_quorum_of_the_current_servers_must_stay() {
    let servers = create_servers(7);
    let network = run_founding(&servers[..4]);
    propose_roster(&network, &servers[1..]).unwrap();
    assert_error(propose_roster(&network, &servers[2..]), "only 2 current servers stay");
}

#[test]
fn no_change_is_built_without_a_quorum_of_current_operators() {
    let servers = create_servers(5);
    let network = run_founding(&servers[..4]);
    let mut file = propose_roster(&network, &servers).unwrap();
    add_approvals(&mut file, &network, &servers[..2]);
    add_approvals(&mut file, &network, &servers[..2]);
    assert_error(file.approve(&network, &servers[4].operator), "does not list the operator key");
    let other = propose_roster(&network, &servers).unwrap();
    let misplaced = other.approve(&network, &servers[2].operator).unwrap();
    assert_error(file.add_approval(&network, misplaced), "for another proposal");
    assert_error(file.build_change(&network), "2 of the 3 approvals");
    add_approvals(&mut file, &network, &servers[2..3]);
    assert!(file.build_change(&network).unwrap().needs_reshare());
    let proposal = file.get_proposal().clone();
    let unproven =
        ChangeFile::propose(&network, 0, proposal.parameters, proposal.descriptors, Vec::new());
    assert_error(unproven, "server-4 has no proofs of possession");
}

/// A server that replays blocks meets the earlier attempt again. The ledger then has no ciphertext left
/// for the share that it has confirmed.
#[test]
fn keys_of_an_earlier_attempt_do_not_replace_those_of_a_later_one() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let (server, file) = (&servers[0], propose_roster(&network, &servers).unwrap());
    let earlier = run_reshare(&network, &file, &servers);
    let mut later = earlier.clone();
    later.polynomial.swap(1, 2);
    let earlier_keys = server.keys.load_roster_keys(&earlier).unwrap().unwrap();
    let later_keys = RosterKeys { share: [7; 32].into(), ..earlier_keys.clone() };
    server.keys.save_roster_keys(&get_terms(&file), &later, &later_keys).unwrap();
    server.keys.save_roster_keys(&get_terms(&file), &earlier, &earlier_keys).unwrap();
    server.keys.erase_retired_keys(&later).unwrap();
    assert!(server.keys.load_roster_keys(&later).unwrap().is_some());
    assert!(!server.has_on_disk(&earlier_keys.share));
}

use std::{fs, time::Instant};

use blstrs::{G1Projective, Scalar};
use group::{Group, ff::Field};
use qcf_ceremony::*;
use qcf_protocol::{Network, Roster};

use crate::fixture::*;

/// An evaluation point and the share at it.
type Share = (Scalar, Scalar);

pub fn run_reshare(network: &Network, file: &ChangeFile, servers: &[Server]) -> Roster {
    let mut changes = run_concurrently(servers, |server| {
        let mut file = file.clone();
        file.join(network, &server.keys, server.get_options()).unwrap().wait_for_peers();
        file.save(&server.get_path("change.toml")).unwrap();
        fs::read(server.get_path("change.toml")).unwrap()
    });
    changes.dedup();
    assert_eq!(changes.len(), 1);
    let file = ChangeFile::load(&servers[0].get_path("change.toml")).unwrap();
    let change = file.build_change(network).unwrap();
    // A remembered success must not cover a change that differs only in a signature.
    let mut forged = change.clone();
    forged.handover.as_mut().unwrap().endorsements.swap(0, 1);
    assert!(forged.verify_authorization(network).is_err());
    change.handover.unwrap().roster
}

fn load_shares(servers: &[Server], roster: &Roster) -> Vec<Share> {
    let load_share = |(server, member): (&Server, &qcf_protocol::Member)| {
        let keys = server.keys.load_roster_keys(roster).unwrap().unwrap();
        let point = Scalar::from(u64::from(member.share_index) + 1);
        (point, Scalar::from_bytes_be(&keys.share).unwrap())
    };
    servers.iter().zip(&roster.members).map(load_share).collect()
}

/// Interpolates at 0 through the first share for each evaluation point.
fn derives_master_key(roster: &Roster, candidates: &[Share]) -> bool {
    let mut shares = candidates.to_vec();
    shares.sort_by_key(|(point, _)| *point);
    shares.dedup_by_key(|(point, _)| *point);
    let compute_term = |(point, share): &Share| -> Scalar {
        let others = shares.iter().filter(|(other, _)| other != point);
        others.map(|(other, _)| other * (other - point).invert().unwrap()).product::<Scalar>()
            * share
    };
    let secret: Scalar = shares.iter().map(compute_term).sum();
    (G1Projective::generator() * secret).to_compressed() == roster.polynomial[0].0
}

#[test]
fn replacing_13_of_40_keeps_the_master_key_and_makes_old_shares_useless() {
    let mut servers = create_servers(40);
    let start_time = Instant::now();
    let network = run_founding(&servers);
    eprintln!("founding: {:?}", start_time.elapsed());
    let old_roster = &network.get_config().roster;
    let old_shares = load_shares(&servers, old_roster);
    for (index, server) in servers[..13].iter_mut().enumerate() {
        *server = Server::create(&format!("replacement-{index}"));
    }
    let mut file = propose_roster(&network, &servers).unwrap();
    add_approvals(&mut file, &network, &servers[13..]);
    let start_time = Instant::now();
    let roster = run_reshare(&network, &file, &servers);
    eprintln!("reshare: {:?}", start_time.elapsed());
    let new_shares = load_shares(&servers, &roster);

    assert!(derives_master_key(&roster, &old_shares[..27]));
    assert!(derives_master_key(&roster, &new_shares[..27]));
    assert!(derives_master_key(&roster, &new_shares[13..]));
    // The 26 new shares are those at points where the attacker has no old share.
    let seized = &old_shares[..13];
    let is_unseized = |(point, _): &Share| seized.iter().all(|(other, _)| other != point);
    let leaked: Vec<_> = new_shares.iter().copied().filter(is_unseized).take(26).collect();
    for old_count in 0..=13 {
        for new_count in [26, 26.min(27 - old_count)] {
            let mixed = [&seized[..old_count], &leaked[..new_count]].concat();
            assert!(!derives_master_key(&roster, &mixed), "{old_count} old, {new_count} new");
        }
    }
    assert!(old_shares.iter().all(|old| new_shares.iter().all(|new| old.1 != new.1)));
    for (old, new) in old_roster.members.iter().zip(&roster.members) {
        assert_ne!(old.signing_key, new.signing_key);
    }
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
fn reshare_repairs_lost_and_damaged_shares_up_to_the_fault_limit() {
    let servers = create_servers(7);
    let network = run_founding(&servers);
    fs::remove_dir_all(servers[0].get_path("keys/rosters")).unwrap();
    let key_file =
        servers[1].list_key_files().into_iter().find(|path| path.ends_with("roster.key"));
    fs::write(key_file.unwrap(), [7; 100]).unwrap();
    assert_error(servers[1].keys.load_roster_keys(&network.get_config().roster), "checksum");
    let mut file = propose_roster(&network, &servers).unwrap();
    add_approvals(&mut file, &network, &servers[..5]);
    let roster = run_reshare(&network, &file, &servers);
    assert!(derives_master_key(&roster, &load_shares(&servers, &roster)[..5]));

    fs::remove_dir_all(servers[2].get_path("keys/rosters")).unwrap();
    let mut file = propose_roster(&network, &servers).unwrap();
    add_approvals(&mut file, &network, &servers[..5]);
    // A member that misses an announcement when the first one exits waits until its timeout.
    let messages = run_concurrently(&servers, |server| {
        let options = JoinOptions {
            timeout: Some(std::time::Duration::from_secs(30)),
            ..server.get_options()
        };
        file.clone().join(&network, &server.keys, options).err().unwrap().to_string()
    });
    let expected = "has 4; no share on: server-0 (0), server-1 (1), server-2 (2)";
    assert!(messages.iter().any(|message| message.contains(expected)), "{messages:?}");
}

#[test]
fn reshare_can_change_the_threshold() {
    let mut servers = create_servers(7);
    let network = run_founding(&servers[..4]);
    let mut file = propose_roster(&network, &servers).unwrap();
    add_approvals(&mut file, &network, &servers[..3]);
    let roster = run_reshare(&network, &file, &servers);
    let shares = load_shares(&servers, &roster);
    assert!(derives_master_key(&roster, &shares[2..]));
    assert!(!derives_master_key(&roster, &shares[3..]));
    servers.drain(..2);
    assert_error(propose_roster(&network, &servers), "only 2 current servers stay");
}

#[test]
fn nothing_is_dealt_without_a_quorum_of_current_operators() {
    let servers = create_servers(5);
    let network = run_founding(&servers[..4]);
    let mut file = propose_roster(&network, &servers).unwrap();
    add_approvals(&mut file, &network, &servers[..2]);
    add_approvals(&mut file, &network, &servers[..2]);
    assert_error(file.approve(&network, &servers[4].operator), "does not list the operator key");
    let other = propose_roster(&network, &servers).unwrap();
    let misplaced = other.approve(&network, &servers[2].operator).unwrap();
    assert_error(file.add_approval(&network, misplaced), "for another proposal");
    let result = file.join(&network, &servers[0].keys, servers[0].get_options());
    assert_error(result, "2 of the 3 approvals");
    add_approvals(&mut file, &network, &servers[2..3]);
    assert_error(file.build_change(&network), "no result");
    let proposal = file.get_proposal().clone();
    let unproven =
        ChangeFile::propose(&network, 0, proposal.parameters, proposal.descriptors, Vec::new());
    assert_error(unproven, "server-4 has no proofs of possession");
}

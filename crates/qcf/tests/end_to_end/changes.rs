//! Changes of the roster and the parameters of a serving cluster.

use std::{fs, process::Stdio, thread};

use qcf::{
    admin_client::fetch_text,
    cluster::{ServerState, kill_processes},
};
use qcf_ceremony::{ChangeFile, Document, KeyDirectory, load_network};
use qcf_client::core::{Core, Fault};
use qcf_protocol::{Handover, Layout, Rejection, Request, Roster, change::reshare::ReshareStage};
use qcf_server::config::ServerConfig;
use serde_json::{Value, json};

use crate::{
    founding::build_command,
    harness::{Output, TestCluster, wait_until},
};

const ADDRESS: &str = "ada@news.example";

fn open_keys(cluster: &TestCluster, index: usize) -> KeyDirectory {
    KeyDirectory::open(&cluster.load_server_config(index).unwrap().key_directory).unwrap()
}

pub fn run_in_cluster(cluster: &TestCluster, arguments: &str) -> Output {
    let command = build_command(cluster.get_layout().get_root(), arguments);
    command.with_variable("QCF_NETWORK", "network.toml").run_json()
}

fn wait_for_erasure(cluster: &TestCluster, index: usize, retired: &Roster) {
    let keys = open_keys(cluster, index);
    wait_until("the retired keys are erased", || {
        matches!(keys.load_roster_keys(retired), Ok(None))
    });
}

fn join_reshare(cluster: &TestCluster, index: usize) -> Output {
    let arguments = format!("--config server-{index}/config.toml --output result-{index}.toml");
    run_in_cluster(cluster, &format!("change join proposal.toml --timeout-s 120 {arguments}"))
}

/// Starts the reshare of `proposal.toml` without submitting its handover, and returns the new roster.
fn run_reshare(cluster: &TestCluster) -> Roster {
    let network = load_network(&cluster.get_layout().get_network_file()).unwrap();
    let file = ChangeFile::load(&cluster.get_path("proposal.toml")).unwrap();
    let change = file.build_change(&network).unwrap();
    let (core, runtime) = (
        Core::with_standard_transport(network, None, None),
        tokio::runtime::Runtime::new().unwrap(),
    );
    let mut result = None;
    wait_until("the reshare has finished", || {
        let report = runtime.block_on(core.start_operation().fetch_reshare_report(Some(&change)));
        if let Some(ReshareStage::Finished(roster)) = report.ok().flatten().map(|it| it.stage) {
            result = Some(roster);
        }
        result.is_some()
    });
    result.unwrap()
}

/// Approves `proposal.toml` with the operator keys of `indexes`, and collects the approvals.
pub fn approve_proposal(cluster: &TestCluster, proposal: &Value, indexes: &[usize]) -> Value {
    let digest = proposal["digest"].as_str().unwrap();
    let mut collect = String::from("change collect proposal.toml");
    for index in indexes {
        let arguments = format!(
            "change approve proposal.toml --digest {digest} \
            --operator-key server-{index}/operator.key --output approval-{index}.toml"
        );
        run_in_cluster(cluster, &arguments).expect_json(0);
        collect += &format!(" approval-{index}.toml");
    }
    run_in_cluster(cluster, &collect).expect_json(0)
}

#[test]
fn sends_continue_through_a_replacement_and_old_clients_keep_working() {
    let cluster = TestCluster::launch(7);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    let network_text = fs::read(&reporter.network_file).unwrap();
    let old_roster = load_network(&reporter.network_file).unwrap().get_config().roster.clone();
    let receipt_file = cluster.get_path("receipt").display().to_string();
    reporter.register(ADDRESS);
    source.run(&["send", ADDRESS, "--note", "before", "--receipt", &receipt_file]).expect_json(0);

    cluster.kill_servers(&[1]);
    let mut notes = vec!["before".to_owned()];
    let replaced = thread::scope(|scope| {
        let replace = scope.spawn(|| cluster.run_cluster_command(&["replace", "1", "4"]));
        while !replace.is_finished() {
            notes.push(format!("during {}", notes.len()));
            source.send(ADDRESS, notes.last().unwrap());
        }
        replace.join().unwrap().expect_json(0)
    });
    assert_eq!(replaced, json!({ "replaced": [1, 4], "epoch": 1, "roster_version": 1 }));
    for (index, member) in old_roster.members.iter().enumerate() {
        let keys = open_keys(&cluster, index);
        let is_same =
            keys.load_identity().unwrap().get_public_key() == member.descriptor.identity_key;
        assert_eq!(is_same, ![1, 4].contains(&index));
        wait_for_erasure(&cluster, index, &old_roster);
    }

    // Both new servers must now sign and issue shares.
    cluster.kill_servers(&[0, 2]);
    notes.push("after".into());
    let sent = cluster.create_client("new source").send(ADDRESS, "after");
    assert_eq!(sent["signers"], json!([1, 3, 4, 5, 6]));
    assert_eq!(reporter.fetch_notes(), notes);
    assert_eq!(source.run(&["receipt", "verify", &receipt_file]).expect_json(0)["valid"], true);
    let second_device = cluster.create_client("second device");
    second_device.register(ADDRESS);
    assert_eq!(second_device.fetch_notes(), notes);
    assert_eq!(fs::read(&reporter.network_file).unwrap(), network_text);
}

#[test]
fn operators_replace_a_dead_server_with_one_that_has_the_original_network_file() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    source.send(ADDRESS, "before");
    // An earlier change makes every network file outdated.
    let config = cluster.change_parameters(|parameters| parameters.record_difficulty = 77).unwrap();
    assert_eq!(
        (config.epoch, config.roster.version, config.parameters.record_difficulty),
        (1, 0, 77)
    );

    cluster.kill_servers(&[3]);
    let config = cluster.load_server_config(3).unwrap();
    fs::remove_dir_all(config.key_directory).unwrap();
    fs::remove_dir_all(config.data_directory).unwrap();
    fs::copy(&source.network_file, config.network_file).unwrap();
    let init = "server init --config server-3/config.toml --name successor --host 127.0.0.1 \
        --operator-key successor.key";
    run_in_cluster(&cluster, init).expect_json(0);
    let propose = "change propose --output proposal.toml --replace 3=descriptor.toml";
    let proposal =
        run_in_cluster(&cluster, &format!("{propose} --desk tips@news.example")).expect_json(0);
    assert_eq!(run_in_cluster(&cluster, "change inspect proposal.toml").expect_json(0), proposal);
    assert!(proposal["added"][0].as_str().unwrap().starts_with("server 3: successor"));
    assert_eq!(proposal["added"][1], "from period 0, desk: tips@news.example");

    assert_eq!(approve_proposal(&cluster, &proposal, &[0, 1])["next_step"], "approve");
    join_reshare(&cluster, 0).expect_error(2, "2 of the 3 approvals");
    assert_eq!(approve_proposal(&cluster, &proposal, &[2])["next_step"], "submit");
    // The steps of release 0.3 still work, and are not needed on server 1 or 2.
    [0, 3].into_iter().for_each(|index| _ = join_reshare(&cluster, index).expect_json(0));
    run_in_cluster(&cluster, "change submit proposal.toml --timeout-s 1")
        .expect_error(1, "timed out");

    run_in_cluster(&cluster, "server check --config server-3/config.toml").expect_json(0);

    // Until the handover, a restarted server still has its old keys.
    cluster.kill_servers(&[0]);
    cluster.start_server(0).unwrap();
    cluster.wait_for_server(0, ServerState::Active);
    source.send(ADDRESS, "pending");
    run_in_cluster(&cluster, "change submit result-0.toml --timeout-s 2")
        .expect_error(1, "successor (3) has not reported");
    cluster.start_server(3).unwrap();
    for file in ["result-3.toml", "result-0.toml"] {
        let submitted = run_in_cluster(&cluster, &format!("change submit {file}")).expect_json(0);
        assert_eq!(submitted, json!({ "epoch": 2, "roster_version": 1 }));
    }
    cluster.wait_for_server(3, ServerState::Active);
    let export = "server export-network --config server-3/config.toml --output latest.toml";
    assert_eq!(run_in_cluster(&cluster, export).expect_json(0)["epoch"], 2);
    let exported_file = cluster.get_layout().get_network_file().with_file_name("latest.toml");
    assert_eq!(load_network(&exported_file).unwrap().get_config().roster.version, 1);
    cluster.kill_servers(&[0]);
    assert_eq!(source.send(ADDRESS, "after")["signers"], json!([1, 2, 3]));
}

#[test]
fn reshare_repairs_a_server_whose_share_is_damaged() {
    let cluster = TestCluster::launch(4);
    cluster.kill_servers(&[0]);
    let rosters = cluster.load_server_config(0).unwrap().key_directory.join("rosters");
    let attempt = fs::read_dir(rosters).unwrap().next().unwrap().unwrap().path();
    fs::write(attempt.join("roster.key"), [0; 100]).unwrap();
    cluster.start_server(0).unwrap();
    cluster.replace_servers(&[], |_| Ok(())).unwrap();
    cluster.wait_for_server(0, ServerState::Active);
    cluster.kill_servers(&[1]);
    assert_eq!(cluster.create_client("reporter").register(ADDRESS)["valid_shares"], 3);
}

#[test]
fn server_that_is_down_at_the_handover_switches_keys_when_it_returns() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let old_roster = load_network(&source.network_file).unwrap().get_config().roster.clone();
    cluster.kill_servers(&[0]);
    // The new roster has no quorum until the new server has caught up.
    cluster.run_cluster_command(&["replace", "3"]).expect_json(0);
    source.send(ADDRESS, "without server 0");
    assert!(open_keys(&cluster, 0).load_roster_keys(&old_roster).unwrap().is_some());

    cluster.kill_servers(&[1, 2, 3]);
    [0, 2, 3].into_iter().for_each(|index| _ = cluster.start_server(index).unwrap());
    [0, 2, 3].into_iter().for_each(|index| cluster.wait_for_server(index, ServerState::Active));
    assert_eq!(source.send(ADDRESS, "with server 0")["signers"], json!([0, 2, 3]));
    wait_for_erasure(&cluster, 0, &old_roster);
}

#[test]
fn server_is_replaced_while_f_others_are_absent_and_those_get_their_shares_when_they_return() {
    let cluster = TestCluster::launch(7);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    let old_roster = load_network(&reporter.network_file).unwrap().get_config().roster.clone();
    reporter.register(ADDRESS);
    source.send(ADDRESS, "before");
    cluster.kill_servers(&[0, 1]);
    let list_paths = |index| {
        [format!("server-{index}"), format!("absent-{index}")].map(|name| cluster.get_path(&name))
    };
    (0..2).map(list_paths).for_each(|[usual, absent]| fs::rename(usual, absent).unwrap());
    for roster_version in 1..=2 {
        let replaced = cluster.run_cluster_command(&["replace", "6"]).expect_json(0);
        assert_eq!(replaced["roster_version"], roster_version);
    }
    source.send(ADDRESS, "during");

    // Two servers that took part stop first, so nothing is signed without both returning servers.
    cluster.kill_servers(&[2, 3]);
    (0..2).map(list_paths).for_each(|[usual, absent]| fs::rename(absent, usual).unwrap());
    (0..2).for_each(|index| _ = cluster.start_server(index).unwrap());
    for index in 0..2 {
        cluster.wait_for_server(index, ServerState::Active);
        wait_for_erasure(&cluster, index, &old_roster);
    }
    assert_eq!(source.send(ADDRESS, "after")["signers"], json!([0, 1, 4, 5, 6]));
    let second_device = cluster.create_client("second device");
    assert_eq!(second_device.register(ADDRESS)["valid_shares"], 5);
    assert_eq!(second_device.fetch_notes(), ["before", "during", "after"]);
}

#[test]
fn removed_server_erases_its_keys_and_the_others_move_down() {
    let cluster = TestCluster::launch(5);
    let reporter = cluster.create_client("reporter");
    let old_roster = load_network(&reporter.network_file).unwrap().get_config().roster.clone();
    let proposal = run_in_cluster(&cluster, "change propose --output proposal.toml --remove 0");
    approve_proposal(&cluster, &proposal.expect_json(0), &[1, 2, 3, 4]);
    run_in_cluster(&cluster, "change submit proposal.toml").expect_json(0);
    wait_for_erasure(&cluster, 0, &old_roster);
    cluster.run_cluster_command(&["replace", "4"]).expect_error(1, "use `qcf change`");

    cluster.kill_servers(&[0, 1]);
    assert_eq!(reporter.register(ADDRESS)["valid_shares"], 3);
    assert_eq!(cluster.create_client("source").send(ADDRESS, "note")["signers"], json!([1, 2, 3]));
    assert_eq!(reporter.fetch_notes(), ["note"]);
}

#[test]
fn mailbox_bits_change_at_a_period_boundary() {
    let cluster = TestCluster::launch_with(4, |spec| spec.period_ms = 6000);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    let old_mailbox = source.run(&["address", ADDRESS]).expect_json(0)["mailbox"].as_u64().unwrap();
    // Slots are open two periods ahead. A whole period is left for the change beyond them.
    let first_period = source.send("other@news.example", "")["period"].as_u64().unwrap() as u32 + 4;
    let layout = Layout { first_period, mailbox_bits: 0, desks: Default::default() };
    cluster.change_parameters(|parameters| parameters.layouts.push(layout)).unwrap();
    reporter.register(ADDRESS);
    wait_until("the layout's first period has started", || {
        let sent = source.send(ADDRESS, "note");
        let has_started = sent["period"].as_u64() >= Some(first_period.into());
        assert_eq!(sent["mailbox"], if has_started { 0 } else { old_mailbox });
        assert_eq!(reporter.fetch_notes(), ["note"]);
        has_started
    });
}

/// journal/bugs/fixed/client/operator-104.md
#[test]
fn address_prints_the_mailbox_of_the_current_period() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let expected = source.run(&["address", ADDRESS]).expect_json(0);
    let desks = [qcf_protocol::Address::parse(ADDRESS).unwrap()].into_iter().collect();
    let layout = Layout { first_period: 1, mailbox_bits: 0, desks };
    cluster.change_parameters(|parameters| parameters.layouts.push(layout)).unwrap();
    export_network(&cluster, 1);
    let arguments = format!("address {ADDRESS} --network current.toml");
    let printed = run_in_cluster(&cluster, &arguments).expect_json(0);
    assert_eq!((&printed["mailbox"], &printed["period"]), (&expected["mailbox"], &json!(0)));
}

#[test]
fn clients_and_cover_follow_the_replacement_of_the_only_relay() {
    let cluster = &TestCluster::launch(4);
    cluster.stop().unwrap();
    let set_cover_rate =
        |config: &mut ServerConfig| config.cover.records_per_mailbox_per_day = 43_200;
    cluster.edit_server_config(0, set_cover_rate).unwrap();
    let network_file = cluster.get_layout().get_network_file();
    let relays = load_network(&network_file).unwrap().get_relays().to_vec();
    let mut table: toml::Table = fs::read_to_string(&network_file).unwrap().parse().unwrap();
    table["relays"].as_array_mut().unwrap().pop();
    fs::write(&network_file, table.to_string()).unwrap();
    cluster.start_all();

    let propose =
        format!("change propose --output proposal.toml --remove-relay {}", relays[0].address);
    run_in_cluster(cluster, &propose).expect_error(2, "the last relay");
    let propose = format!("{propose} --relay {}={}", relays[1].address, relays[1].key);
    let proposal = run_in_cluster(cluster, &propose).expect_json(0);
    assert!(proposal["removed"].to_string().contains(&relays[0].address), "{proposal}");
    approve_proposal(cluster, &proposal, &[0, 1, 2]);
    run_in_cluster(cluster, "change submit proposal.toml").expect_json(0);
    fs::write(&network_file, table.to_string()).unwrap();
    let source = cluster.create_client("source");
    source.send(ADDRESS, "while both relays run");
    cluster.list_relays()[0].kill().unwrap();
    source.send(ADDRESS, "through the successor alone");

    let admin_address = cluster.get_topology().servers[0].admin;
    let has_metric = |line| fetch_text(admin_address, "/metrics").unwrap().contains(line);
    cluster.list_relays()[1].kill().unwrap();
    wait_until("cover fails", || has_metric("qcf_is_cover_failing 1"));

    // The only listed relay is lost before this change.
    let export = "server export-network --config server-0/config.toml --output current.toml";
    run_in_cluster(cluster, export).expect_json(0);
    fs::copy(cluster.get_layout().get_root().join("current.toml"), &network_file).unwrap();
    cluster.start_relay(0).unwrap();
    let propose = format!(
        "change propose --output proposal.toml --remove-relay {} --relay {}={}",
        relays[1].address, relays[0].address, relays[0].key
    );
    approve_proposal(cluster, &run_in_cluster(cluster, &propose).expect_json(0), &[0, 1, 2]);
    run_in_cluster(cluster, "change submit proposal.toml").expect_json(0);
    wait_until("cover resumes", || has_metric("qcf_is_cover_failing 0"));
}

#[test]
fn list_whose_only_relay_reaches_no_server_is_not_submitted() {
    let (cluster, other) = (TestCluster::launch(4), TestCluster::launch(4));
    let network = load_network(&cluster.get_layout().get_network_file()).unwrap();
    let address = &network.get_relays()[0].address;
    let propose = format!("change propose --output proposal.toml --remove-relay {address}");
    approve_proposal(&cluster, &run_in_cluster(&cluster, &propose).expect_json(0), &[0, 1, 2]);
    let relay = &cluster.list_relays()[1];
    relay.kill().unwrap();
    let mut config: toml::Table =
        std::fs::read_to_string(relay.get_config_file()).unwrap().parse().unwrap();
    config["network_file"] = other.get_layout().get_network_file().to_str().unwrap().into();
    std::fs::write(relay.get_config_file(), config.to_string()).unwrap();
    cluster.start_relay(1).unwrap();
    wait_until("the relay is isolated", || {
        run_in_cluster(&cluster, "status").stdout.contains("isolated")
    });
    run_in_cluster(&cluster, "change submit proposal.toml").expect_error(1, "reaches a quorum");
}

#[test]
fn removal_of_the_only_running_relay_is_not_submitted() {
    let cluster = TestCluster::launch(4);
    let network = load_network(&cluster.get_layout().get_network_file()).unwrap();
    let address = &network.get_relays()[0].address;
    let propose = format!("change propose --output proposal.toml --remove-relay {address}");
    approve_proposal(&cluster, &run_in_cluster(&cluster, &propose).expect_json(0), &[0, 1, 2]);
    cluster.list_relays()[1].kill().unwrap();
    let submit = || run_in_cluster(&cluster, "change submit proposal.toml");
    submit().expect_error(1, "no relay of the proposed list answers");
    cluster.start_all();
    assert_eq!(submit().expect_json(0)["epoch"], 1);
}

/// Writes `current.toml`, the network file of `epoch`.
fn export_network(cluster: &TestCluster, epoch: u64) {
    let export = "server export-network --config server-0/config.toml --output current.toml";
    wait_until("the exported file has the epoch", || {
        run_in_cluster(cluster, export).expect_json(0);
        let path = cluster.get_layout().get_root().join("current.toml");
        load_network(&path).unwrap().get_config().epoch == epoch
    });
}

#[test]
fn applied_change_is_reported_with_a_later_network_file_or_a_stopped_relay() {
    let cluster = TestCluster::launch(4);
    let network = load_network(&cluster.get_layout().get_network_file()).unwrap();
    let address = &network.get_relays()[0].address;
    let propose = format!("change propose --output proposal.toml --remove-relay {address}");
    approve_proposal(&cluster, &run_in_cluster(&cluster, &propose).expect_json(0), &[0, 1, 2]);
    let submit = |network_file| {
        let arguments = format!("change submit proposal.toml --network {network_file}");
        assert_eq!(run_in_cluster(&cluster, &arguments).expect_json(0)["epoch"], 1);
    };
    submit("network.toml");
    cluster.change_parameters(|parameters| parameters.record_difficulty = 6).unwrap();
    export_network(&cluster, 2);
    cluster.list_relays()[1].kill().unwrap();
    submit("network.toml");
    submit("current.toml");
}

#[test]
fn interrupted_replacement_leaves_a_working_roster() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    for step in ["Resharing", "Resharing the master key: ", "Ready for", "Moving", "Servers active"]
    {
        let interrupt = |message: &str| {
            anyhow::ensure!(!message.starts_with(step), "interrupted");
            Ok(())
        };
        assert_eq!(
            cluster.replace_servers(&[2], interrupt).unwrap_err().to_string(),
            "interrupted"
        );
        source.send(ADDRESS, step);
    }
    let mut replace = build_command(cluster.get_layout().get_root(), "cluster replace --dir . 2").0;
    let mut child = replace.stdout(Stdio::null()).spawn().unwrap();
    let change_file = cluster.get_layout().get_root().join("change.toml");
    wait_until("the change is approved", || {
        change_file.try_exists().unwrap() || child.try_wait().unwrap().is_some()
    });
    child.kill().unwrap();
    child.wait().unwrap();
    source.send(ADDRESS, "killed");

    cluster.run_cluster_command(&["replace", "2"]).expect_json(0);
    cluster.kill_servers(&[0]);
    assert_eq!(source.send(ADDRESS, "after")["signers"], json!([1, 2, 3]));
}

#[test]
fn cluster_restarts_with_a_replacement_that_had_taken_over_but_not_moved() {
    let cluster = TestCluster::launch(4);
    let interrupt = |message: &str| {
        anyhow::ensure!(!message.starts_with("Roster version"), "interrupted");
        Ok(())
    };
    cluster.replace_servers(&[3], interrupt).unwrap_err();
    wait_until("a server has stored the transition", || {
        !open_keys(&cluster, 0).load_transitions().unwrap().is_empty()
    });
    let replacement = cluster.get_layout().get_replacement(3);
    assert!(replacement.is_running().unwrap());
    cluster.run_cluster_command(&["down"]).expect_json(0);
    assert!(!replacement.is_running().unwrap());

    cluster.start_all();
    cluster.kill_servers(&[0]);
    assert_eq!(cluster.create_client("source").send(ADDRESS, "note")["signers"], json!([1, 2, 3]));
}

#[test]
fn change_to_a_relay_that_does_not_answer_with_its_key_is_not_submitted() {
    let cluster = TestCluster::launch(4);
    let network = load_network(&cluster.get_layout().get_network_file()).unwrap();
    let [first, second] = network.get_relays() else { panic!("the cluster has two relays") };
    let options = format!(
        "--remove-relay {} --relay {}={}",
        first.address,
        first.address.replace("127.0.0.1", "localhost"),
        second.key
    );
    let proposal =
        run_in_cluster(&cluster, &format!("change propose --output proposal.toml {options}"));
    approve_proposal(&cluster, &proposal.expect_json(0), &[0, 1, 2]);
    run_in_cluster(&cluster, "change submit proposal.toml")
        .expect_error(1, "the new relay localhost:");
    assert_eq!(run_in_cluster(&cluster, "status").expect_json(0)["epoch"], 0);
}

#[test]
fn replacement_succeeds_after_one_that_was_killed_during_its_reshare() {
    let cluster = TestCluster::launch(4);
    // The first reshare cannot end, since two servers have abandoned it.
    let change_file = cluster.get_path("change.toml");
    let set_abandoned = |is_abandoned| {
        let digest = ChangeFile::load(&change_file).unwrap().get_proposal().compute_digest();
        (2..4).for_each(|it| open_keys(&cluster, it).set_abandoned(&digest, is_abandoned).unwrap());
    };
    let abandon = |message: &str| {
        anyhow::ensure!(!message.starts_with("Resharing"), "interrupted");
        Ok(())
    };
    cluster.replace_servers(&[1], abandon).unwrap_err();
    set_abandoned(true);
    let mut command = build_command(cluster.get_layout().get_root(), "cluster replace 1 --dir .");
    let mut launcher = command.0.stderr(Stdio::null()).spawn().unwrap();
    let rosters = cluster.get_layout().get_replacement(1).get_directory().join("keys/rosters");
    wait_until("the new server has announced a key", || rosters.try_exists().unwrap());
    launcher.kill().unwrap();
    launcher.wait().unwrap();
    set_abandoned(false);
    // It finishes the first replacement before its own.
    assert_eq!(cluster.run_cluster_command(&["replace", "1"]).expect_json(0)["roster_version"], 2);
}

#[test]
fn server_that_loses_its_network_file_after_a_reshare_restores_it() {
    let cluster = TestCluster::launch(4);
    let old_roster = load_network(&cluster.get_layout().get_network_file()).unwrap();
    cluster.run_cluster_command(&["replace", "3"]).expect_json(0);
    wait_for_erasure(&cluster, 0, &old_roster.get_config().roster);
    cluster.kill_servers(&[0]);
    let config = cluster.load_server_config(0).unwrap();
    assert!(config.founding_file.is_some());
    fs::remove_dir_all(config.data_directory).unwrap();
    fs::remove_file(config.network_file).unwrap();
    run_in_cluster(&cluster, "server check --config server-0/config.toml").expect_json(0);
    cluster.start_server(0).unwrap();
    cluster.wait_for_server(0, ServerState::Active);
}

#[test]
fn bad_and_superseded_changes_are_refused() {
    let cluster = TestCluster::launch(4);
    for (arguments, cause) in [
        ("cluster replace --dir . 0 1", "at most 1 of 4"),
        ("cluster replace --dir . 4", "out of range"),
        ("change propose", "change nothing"),
        ("change propose --remove 0", "servers is 3, and must be from 4 to 128"),
        ("change propose --remove-desk tips@news.example", "not listed"),
        ("change propose --mailbox-bits 17", "max_mailbox_bits"),
        ("change propose --mailbox-bits 2 --from-period 0", "has not started"),
    ] {
        run_in_cluster(&cluster, arguments).expect_error(2, cause);
    }
    let propose = "change propose --output proposal.toml --record-difficulty 5";
    let proposal = run_in_cluster(&cluster, propose).expect_json(0);
    assert_eq!(approve_proposal(&cluster, &proposal, &[1, 2, 3])["next_step"], "submit");
    cluster.change_parameters(|parameters| parameters.record_difficulty = 6).unwrap();
    run_in_cluster(&cluster, "change submit proposal.toml")
        .expect_error(1, "another change started epoch 1");
    export_network(&cluster, 1);
    run_in_cluster(&cluster, "change submit proposal.toml --network current.toml")
        .expect_error(1, "another change started epoch 1");
}

#[test]
fn reshare_is_reported_as_applied_only_for_its_own_proposal() {
    let cluster = TestCluster::launch(4);
    for name in ["other.toml", "own.toml"] {
        let proposal = run_in_cluster(&cluster, "change propose --output proposal.toml --reshare");
        approve_proposal(&cluster, &proposal.expect_json(0), &[0, 1, 2]);
        fs::rename(cluster.get_path("proposal.toml"), cluster.get_path(name)).unwrap();
    }
    for _ in 0..2 {
        assert_eq!(run_in_cluster(&cluster, "change submit own.toml").expect_json(0)["epoch"], 1);
    }
    run_in_cluster(&cluster, "change submit other.toml")
        .expect_error(1, "another change started epoch 1");
}

#[test]
fn late_changes_are_refused_with_the_cause() {
    let cluster = TestCluster::launch_with(4, |spec| spec.period_ms = 5000);
    let source = cluster.create_client("source");
    let get_period = || source.send(ADDRESS, "note")["period"].as_u64().unwrap();
    // Slots are open two periods ahead.
    let first_period = get_period() + 4;
    let propose_approved = |options: &str, file_name: &str| {
        let propose = format!("change propose --output proposal.toml {options}");
        approve_proposal(&cluster, &run_in_cluster(&cluster, &propose).expect_json(0), &[0, 1, 2]);
        fs::rename(cluster.get_path("proposal.toml"), cluster.get_path(file_name)).unwrap();
    };
    propose_approved(&format!("--mailbox-bits 2 --from-period {first_period}"), "layout.toml");
    propose_approved("--record-difficulty 5 --lifetime-s 5", "expired.toml");
    let last_period = first_period.max(get_period() + 2);
    wait_until("both changes are late", || get_period() >= last_period);

    run_in_cluster(&cluster, "change submit layout.toml")
        .expect_error(3, &format!("period {first_period}, which started at"));
    run_in_cluster(&cluster, "change submit expired.toml").expect_error(3, "expired at");
    assert_eq!(run_in_cluster(&cluster, "status").expect_json(0)["epoch"], 0);
}

#[test]
fn new_server_that_no_peer_accepts_erases_the_share_of_an_expired_reshare() {
    let cluster = TestCluster::launch(4);
    cluster.kill_servers(&[3]);
    let config = cluster.load_server_config(3).unwrap();
    fs::remove_dir_all(&config.key_directory).unwrap();
    fs::remove_dir_all(config.data_directory).unwrap();
    let init = "server init --config server-3/config.toml --name successor --host 127.0.0.1 \
        --operator-key successor.key";
    run_in_cluster(&cluster, init).expect_json(0);
    let propose = "change propose --output proposal.toml --replace 3=descriptor.toml";
    let proposal = run_in_cluster(&cluster, &format!("{propose} --lifetime-s 30")).expect_json(0);
    approve_proposal(&cluster, &proposal, &[0, 1, 2]);
    cluster.start_server(3).unwrap();
    let roster = run_reshare(&cluster);
    wait_until("the new server has its share", || {
        matches!(open_keys(&cluster, 3).load_roster_keys(&roster), Ok(Some(_)))
    });
    cluster.kill_servers(&[3]);
    let count_attempts = |index| {
        let key_directory = cluster.load_server_config(index).unwrap().key_directory;
        key_directory.join("rosters").read_dir().unwrap().count()
    };
    wait_until("the continuing servers have erased the expired reshare", || {
        (0..3).all(|index| count_attempts(index) == 1)
    });
    assert_eq!(count_attempts(3), 2, "its signing key, and its share");
    cluster.start_server(3).unwrap();
    wait_until("the new server has erased its share", || count_attempts(3) == 0);
}

#[test]
fn abandoned_reshare_cannot_be_submitted_and_its_keys_are_erased() {
    let cluster = TestCluster::launch(4);
    let network = load_network(&cluster.get_layout().get_network_file()).unwrap();
    let proposal = run_in_cluster(&cluster, "change propose --output proposal.toml --reshare");
    approve_proposal(&cluster, &proposal.expect_json(0), &[0, 1, 2]);
    let abandoned = run_reshare(&cluster);
    // The servers keep statements in memory, so a restart ends those from before the withdrawal.
    cluster.kill_servers(&[0, 1, 2, 3]);
    let abandon =
        |index| format!("change abandon proposal.toml --config server-{index}/config.toml");
    for index in [0, 1] {
        run_in_cluster(&cluster, &abandon(index)).expect_json(0);
    }
    run_in_cluster(&cluster, &abandon(0)).expect_error(2, "does not consent");
    cluster.start_all();

    wait_until("only the two consenting servers are ready", || {
        let output = run_in_cluster(&cluster, "change submit proposal.toml --timeout-s 2");
        output.expect_json(1)["error"].as_str().unwrap().contains("2/4, and 3 are needed")
    });
    let file = ChangeFile::load(&cluster.get_path("proposal.toml")).unwrap();
    let mut change = file.build_change(&network).unwrap();
    change.handover = Some(Handover { roster: abandoned.clone(), endorsements: Vec::new() });
    let operation = Core::with_standard_transport(network.clone(), None, None).start_operation();
    let request = Request::SubmitChange(Box::new(change));
    let response = tokio::runtime::Runtime::new().unwrap().block_on(operation.call(2, &request));
    assert!(matches!(response, Err(Fault::Rejected(Rejection::Invalid))), "{response:?}");

    let config = cluster.change_parameters(|parameters| parameters.record_difficulty = 6).unwrap();
    assert_eq!((config.epoch, &config.roster), (1, &network.get_config().roster));
    for index in 0..4 {
        wait_for_erasure(&cluster, index, &abandoned);
        assert!(open_keys(&cluster, index).load_roster_keys(&config.roster).unwrap().is_some());
    }
}

#[test]
fn new_servers_vote_from_the_handover_while_another_server_is_paused() {
    let cluster = TestCluster::launch(7);
    let source = cluster.create_client("source");
    source.send(ADDRESS, "before");
    cluster.get_server(2).unwrap().pause().unwrap();
    let mut signers = None;
    let send_after_handover = |message: &str| {
        if message.starts_with("Roster version 1") && signers.is_none() {
            signers = Some(source.send(ADDRESS, "after")["signers"].clone());
        }
        Ok(())
    };
    cluster.replace_servers(&[0, 1], send_after_handover).unwrap();
    // Neither new server had restarted yet.
    let signers = signers.unwrap();
    assert!(signers.as_array().unwrap().iter().any(|index| index.as_u64() < Some(2)), "{signers}");
    assert_eq!(source.send(ADDRESS, "moved")["signers"].as_array().unwrap().len(), 5);
}

/// Stops servers 5 and 6 of 7, removes them and reshares again, so that no peer accepts them.
fn remove_stopped_servers_and_reshare(cluster: &TestCluster) {
    cluster.kill_servers(&[5, 6]);
    for options in ["--remove 5 --remove 6", "--reshare"] {
        let propose = format!("change propose --output proposal.toml {options}");
        let proposal = run_in_cluster(cluster, &propose).expect_json(0);
        let inspect = "change inspect proposal.toml --network network.toml";
        let text = build_command(cluster.get_layout().get_root(), inspect).run_text().stdout;
        assert_eq!(text.contains("faulty falls from 2 to 1"), options != "--reshare", "{text}");
        approve_proposal(cluster, &proposal, &[0, 1, 2, 3, 4]);
        run_in_cluster(cluster, "change submit proposal.toml").expect_json(0);
    }
}

/// Each start has a new copy of the keys on a tmpfs that is too small, in its own mount namespace.
#[cfg(feature = "interop-tests")]
#[test]
fn server_with_a_full_key_disk_erases_its_share_after_two_reshares() {
    let cluster = TestCluster::launch(7);
    remove_stopped_servers_and_reshare(&cluster);
    let script = r#"cd "$0" && mount -t tmpfs -o size=512k,mode=700 tmpfs "$0" &&
        tar -c --exclude votes . | tar -x --no-same-owner -C "$0" && "$@" 2>&1; find "$0/" -type f"#;
    let mut command = std::process::Command::new("unshare");
    command.args(["-rm", "sh", "-c", script]);
    command.arg(cluster.load_server_config(6).unwrap().key_directory);
    command.args([env!("CARGO_BIN_EXE_qcf"), "server", "run", "--config"]);
    command.arg(cluster.get_server(6).unwrap().get_config_file());
    wait_until("a start has erased the share", || {
        let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
        assert!(output.contains("is full") && output.contains("/identity.key"), "{output}");
        !output.contains("/roster.key")
    });
}

#[test]
fn servers_that_were_stopped_through_two_reshares_erase_their_shares() {
    let cluster = TestCluster::launch(7);
    let network = load_network(&cluster.get_layout().get_network_file()).unwrap();
    let old_roster = &network.get_config().roster;
    for index in [5, 6] {
        let path = cluster.load_server_config(index).unwrap().key_directory.join("mixing");
        wait_until("the server has mixing shares", || {
            path.read_dir().is_ok_and(|mut entries| entries.next().is_some())
        });
    }
    remove_stopped_servers_and_reshare(&cluster);
    let restart_removed_server = |index| {
        assert!(open_keys(&cluster, index).load_roster_keys(old_roster).unwrap().is_some());
        let directory = cluster.load_server_config(index).unwrap().key_directory.join("mixing");
        let has_mixing_shares = || directory.read_dir().unwrap().next().is_some();
        assert!(has_mixing_shares());
        cluster.start_server(index).unwrap();
        wait_for_erasure(&cluster, index, old_roster);
        wait_until("the mixing shares are erased", || !has_mixing_shares());
        cluster.kill_servers(&[index]);
    };
    let relay_state = cluster.list_relays()[0].get_config_file();
    let relay_state = qcf_relay::RelayConfig::load(&relay_state).unwrap().get_state_file();
    wait_until("relay 0 has stored both transitions", || {
        load_network(&relay_state).is_ok_and(|network| network.get_config().epoch == 2)
    });

    kill_processes(&cluster.list_relays()).unwrap();
    restart_removed_server(5);
    cluster.kill_servers(&[0, 1, 2, 3, 4]);
    cluster.start_relay(0).unwrap();
    restart_removed_server(6);
}

#[test]
fn output_replaces_no_key_and_no_file_of_another_kind() {
    let cluster = TestCluster::launch(4);
    let propose = "change propose --reshare";
    let proposal =
        run_in_cluster(&cluster, &format!("{propose} --output proposal.toml")).expect_json(0);
    // The second round replaces the approvals of the first.
    for _ in 0..2 {
        approve_proposal(&cluster, &proposal, &[0, 1, 2]);
    }
    let (config, key) = ("--config server-0/config.toml", "--operator-key server-0/operator.key");
    let digest = proposal["digest"].as_str().unwrap();
    let init = format!("server init {config} --name a --host b");
    for index in 0..4 {
        let options =
            format!("--config server-{index}/config.toml --name s{index} --host h{index}");
        let files = format!("--operator-key {index}.key --output {index}.toml");
        run_in_cluster(&cluster, &format!("server init {options} {files}")).expect_json(0);
    }
    let commands = [
        format!("change approve proposal.toml --digest {digest} {key}"),
        propose.into(),
        format!("change join proposal.toml {config} --timeout-s 1"),
        format!("{init} {key}"),
        "ceremony assemble 0.toml 1.toml 2.toml 3.toml --users 1".into(),
        format!("server export-network {config}"),
    ];
    for command in commands {
        let other_kind = if command.contains("export") { "proposal.toml" } else { "network.toml" };
        for output in ["server-0/operator.key", "server-0/config.toml", other_kind] {
            let read_output = || fs::read(cluster.get_layout().get_root().join(output)).unwrap();
            let expected = read_output();
            run_in_cluster(&cluster, &format!("{command} --output {output}"))
                .expect_error(2, &format!("{output} exists and is not"));
            assert_eq!(read_output(), expected, "{command}");
        }
    }
    run_in_cluster(&cluster, &format!("{init} --operator-key new.key --output ./new.key"))
        .expect_error(2, "new.key exists and is not");
}

#[test]
fn damaged_saved_changes_stop_no_export_or_reshare_and_the_check_names_the_remedy() {
    let cluster = TestCluster::launch(4);
    cluster.change_parameters(|parameters| parameters.record_difficulty = 6).unwrap();
    let keys = open_keys(&cluster, 0);
    wait_until("the change is saved", || !keys.load_transitions().unwrap().is_empty());
    let propose = "change propose --reshare --output proposal.toml";
    approve_proposal(&cluster, &run_in_cluster(&cluster, propose).expect_json(0), &[0, 1, 2]);
    // A running server could rewrite the file.
    cluster.kill_servers(&[0]);
    let path = cluster.load_server_config(0).unwrap().key_directory.join("network.toml");
    fs::write(path, "damaged").unwrap();
    export_network(&cluster, 1);
    let checks = run_in_cluster(&cluster, "server check --config server-0/config.toml");
    let checks = checks.expect_json(1)["checks"].to_string();
    assert!(checks.contains("rewrites it after its next start"), "{checks}");
    cluster.start_server(0).unwrap();
    cluster.kill_servers(&[1]);
    run_in_cluster(&cluster, "change submit proposal.toml").expect_json(0);
}

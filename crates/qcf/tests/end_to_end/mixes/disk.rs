//! Mixes whose disk is nearly full or damaged.

use std::fs;

use super::*;

/// Restarts mix 1 on a tmpfs of 64.5 MiB in a mount namespace of its own, and returns its state.
#[cfg(feature = "interop-tests")]
fn restart_on_small_disk(cluster: &TestCluster) -> Value {
    let (mix, config) = (&cluster.list_mixes()[1], cluster.load_mix_config(1).unwrap());
    mix.stop().unwrap();
    let script = r#"mount -t tmpfs -o size=66048k,mode=700 tmpfs "$0" && exec "$@""#;
    let arguments = ["-rm", "sh", "-c", script, config.data_directory.to_str().unwrap()];
    let program = qcf::cluster::Program::new("unshare", &arguments);
    mix.spawn(&program.with_arguments(&[env!("CARGO_BIN_EXE_qcf"), "mix"])).unwrap();
    wait_until("the mix has a checkpoint", || {
        fetch_mix_status(cluster, 1)["checkpoint_age_ms"].is_u64()
    });
    fetch_mix_status(cluster, 1)["state"].take()
}

#[cfg(feature = "interop-tests")]
#[test]
fn exit_with_little_space_delivers_what_it_has_accepted() {
    // Each batch needs more than the 0.5 MiB above the least free space of an active mix.
    let (cluster, sender) = launch_cluster_with(3, |spec| {
        spec.slot_settings.cover_per_mailbox_per_hour = 60_000;
    });
    restart_on_small_disk(&cluster);
    let start_ms = qcf::runtime::get_unix_time_ms();
    // The earlier process has issued the keys of the first slots, and those are gone.
    let mut uploads = std::iter::repeat_with(|| sender.upload_record(false)).take(1000);
    let is_new = |upload: &Upload| upload.slot.start_ms > start_ms + 3000;
    let upload = uploads.find(|it| is_new(it) && sender.get_route(&it.slot)[1] == 1).unwrap();
    assert!(sender.collect_receipt(&upload));
}

#[cfg(feature = "interop-tests")]
#[test]
fn exit_without_room_for_a_batch_is_full_and_its_slot_is_not_offered() {
    // The answers to the cover of slot 0 alone would take 58 MB.
    let (cluster, sender) = launch_cluster_with(3, |spec| {
        (spec.slot_settings.slot_s, spec.slot_settings.cover_per_mailbox_per_hour) = (600, 10_000);
    });
    assert_eq!(restart_on_small_disk(&cluster), "full");
    let upload = sender.upload_record(false);
    assert_eq!(sender.get_route(&upload.slot), [2, 0]);
}

#[test]
fn mix_with_damaged_configurations_starts_and_serves_its_answers() {
    let (cluster, sender) = launch_cluster(1);
    cluster.change_parameters(|parameters| parameters.challenge_difficulty = 77).unwrap();
    wait_until("the mix has the change", || fetch_mix_status(&cluster, 0)["epoch"] == 1);
    let upload = sender.upload_record(false);
    assert!(sender.collect_receipt(&upload));
    let directory = cluster.load_mix_config(0).unwrap().data_directory;
    for names in [&["network.toml"][..], &["network.toml", "network-copy.toml"]] {
        cluster.list_mixes()[0].stop().unwrap();
        for path in names.iter().map(|name| directory.join(name)) {
            let mut content = fs::read(&path).unwrap();
            let middle = content.len() / 2;
            content[middle] ^= 0x80;
            fs::write(path, content).unwrap();
        }
        cluster.start_mix(0).unwrap();
        wait_until("the mix is active", || {
            cluster.list_mixes()[0].ensure_running().unwrap();
            fetch_mix_status(&cluster, 0)["state"] == "active"
        });
        assert!(sender.collect_receipt(&upload));
    }
}

#[test]
fn mix_without_its_configurations_fetches_them_before_it_reads_its_slots() {
    check_start_after_a_change(|path| fs::remove_file(path).unwrap());
}

#[test]
fn mix_whose_first_read_of_each_configuration_fails_fetches_them() {
    // The first reader gets an empty FIFO, and every later one the intact file.
    check_start_after_a_change(|path| {
        let intact_path = path.with_extension("intact");
        fs::rename(&path, &intact_path).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        std::thread::spawn(move || {
            let _writer = fs::File::options().write(true).open(&path).unwrap();
            fs::rename(intact_path, path).unwrap();
        });
    });
}

/// Asserts that an entry with a slot of a later configuration starts after `damage_copy` of each copy.
fn check_start_after_a_change(damage_copy: fn(std::path::PathBuf)) {
    // A change applies two periods later.
    let (cluster, sender) = launch_cluster_with(2, |spec| spec.period_ms = 6000);
    let keys =
        Vec::from_iter(sender.core.get_network().get_mixes().iter().map(|it| it.identity_key));
    let config = cluster.change_parameters(|parameters| parameters.mixes.reverse()).unwrap();
    let mut uploads =
        std::iter::repeat_with(|| sender.upload_with_hook(Duration::from_secs(6), |_| true));
    let upload = uploads.find(|it| it.slot.number >= config.slot_history.first_slot).unwrap();
    let index = keys.iter().position(|key| *key == upload.slot.entry).unwrap();
    let directory = cluster.load_mix_config(index).unwrap().data_directory;
    cluster.list_mixes()[index].kill().unwrap();
    for name in ["network.toml", "network-copy.toml"] {
        damage_copy(directory.join(name));
    }
    cluster.start_mix(index).unwrap();
    wait_until("the mix is active", || {
        cluster.list_mixes()[index].ensure_running().unwrap();
        fetch_mix_status(&cluster, index)["state"] == "active"
    });
}

#[test]
fn read_error_at_a_start_exits_with_1_so_that_the_unit_restarts_the_service() {
    let cluster = TestCluster::create_with_mixes(4, 1, |_| {});
    cluster.start_all();
    cluster.stop().unwrap();
    let (mix, config) = (cluster.list_mixes().remove(0), cluster.load_mix_config(0).unwrap());
    let (relay, server) = (cluster.list_relays().remove(0), cluster.get_server(0).unwrap());
    for (process, arguments, path) in [
        (&mix, &["mix"][..], config.network_file.clone()),
        (&relay, &["relay"], config.network_file),
        (&mix, &["mix"], config.key_directory.join("identity.key")),
        (&server, &["server", "run"], server.get_config_file()),
    ] {
        let run = || {
            QcfCommand::new(arguments).with_option("--config", process.get_config_file()).run_json()
        };
        let _ = fs::remove_file(&path);
        run().expect_error(2, path.file_name().unwrap().to_str().unwrap());
        // Address 0 is not mapped, so a read fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        run().expect_error(1, "Input/output error");
    }
}

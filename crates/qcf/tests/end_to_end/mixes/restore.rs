//! A mix whose data directory is restored from a backup.

use super::*;

/// A lone mix restores its entry too, whose second batch has other cover.
#[test]
fn restored_mix_learns_from_the_servers_that_its_slot_was_released() {
    let (cluster, sender) = launch_cluster_with(1, |spec| {
        spec.slot_settings.cover_per_mailbox_per_hour = 36_000;
    });
    let upload = sender.upload_record(true);
    let (number, mix) = (upload.slot.number, &cluster.list_mixes()[0]);
    let directory = cluster.load_mix_config(0).unwrap().data_directory;
    let backup = ["entry/offer", "entry/envelopes", "exit/key"].map(|kind| {
        let path = directory.join(format!("{kind}-{number}"));
        (std::fs::read(&path).unwrap(), path)
    });
    assert!(sender.collect_receipt(&upload));

    mix.kill().unwrap();
    std::fs::remove_dir_all(&directory).unwrap();
    for (content, path) in backup {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    }
    cluster.start_mix(0).unwrap();
    assert!(!sender.collect_receipt(&upload), "the slot has a second release");
    assert!(qcf_mix::read_counts(&directory).unwrap().iter().all(|count| count.slot != number));
    assert!(sender.collect_receipt(&sender.upload_record(false)));
}

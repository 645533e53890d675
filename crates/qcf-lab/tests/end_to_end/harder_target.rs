//! The cover of a backlog, background fetches and the delays between regions.

use qcf_lab::history::Entry;
use serde_json::json;

use crate::{
    harness::*,
    hosts::{HOST_NAMES, prepare_hosts, run_host},
};

#[test]
fn a_fetch_reads_the_cover_of_its_time_offline() {
    let lab = Lab::create();
    let mut background = create_fetch(0, 1, 3600);
    background["is_background"] = true.into();
    let header = json!({"nodes": 4, "users": 10, "history_s": 7200, "history_cover_per_hour": 150});
    lab.write_trace("cover", header, vec![create_fetch(0, 0, 7200), background]);
    for options in ["--direct-backlog", ""] {
        let replayed = lab.replay("cover", options);
        expect_no_failure(&replayed, &[("foreground_fetch", 1), ("background_fetch", 1)]);
        for entry in &replayed.entries {
            let Entry::Fetch(fetch) = entry else { continue };
            let expected = if fetch.is_background { 150..170 } else { 300..320 };
            let count = fetch.ranges[0].end - fetch.ranges[0].cursor;
            assert!(expected.contains(&count), "{options}: {count}");
        }
    }
}

#[test]
fn a_distant_region_commits_half_a_round_trip_later_on_one_host_and_on_several() {
    let lab = Lab::create();
    let header = json!({"nodes": 4, "users": 2000, "regions": [[0, 1, 2], [3]],
        "region_rtt_ms": [[20, 600], [600, 20]]});
    lab.write_trace("regions", header, (0..25).map(|user| create_send(user * 200, user)).collect());
    expect_commit_lag(&lab.replay("regions", ""));

    let _ports = prepare_hosts(&lab);
    std::thread::scope(|scope| {
        for name in HOST_NAMES {
            scope.spawn(|| expect_exit(&run_host(&lab, name, "regions.jsonl"), 0));
        }
    });
    expect_commit_lag(&lab.read_results("regions"));
}

/// Expects that server 3 commits 290 ms after server 0, and server 1 at the same time.
fn expect_commit_lag(replayed: &Replayed) {
    expect_no_failure(replayed, &[("send", 25)]);
    let commits = replayed.list_commits();
    let get_median_lag_ms = |server| {
        let lags_ms =
            commits.iter().filter(|commit| commit.server == server).filter_map(|commit| {
                let other =
                    commits.iter().find(|other| (other.server, other.height) == (0, commit.height));
                Some(commit.unix_ms as i64 - other?.unix_ms as i64)
            });
        let mut lags_ms = Vec::from_iter(lags_ms);
        lags_ms.sort_unstable();
        lags_ms[lags_ms.len() / 2]
    };
    let lags_ms = [1, 3].map(get_median_lag_ms);
    println!("{lags_ms:?}");
    assert!(lags_ms[0].abs() < 100 && (200..450).contains(&lags_ms[1]), "{lags_ms:?}");
}

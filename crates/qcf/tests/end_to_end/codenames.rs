//! A source keeps only her codename, and a reporter tells her devices apart.

use std::fs;

use crate::harness::TestCluster;

const REPORTER: &str = "ada@news.example";

#[test]
fn source_without_a_profile_comes_back_to_a_reporter_with_two_devices() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    cluster.create_client("laptop").register(REPORTER);
    reporter.register(REPORTER);
    let device = &reporter.run(&["devices"]).expect_json(0)["devices"][1];
    assert_eq!(device["is_own"], false);
    let trust = ["devices", "--trust", device["id"].as_str().unwrap()];
    assert_eq!(reporter.run(&trust).expect_json(0)["devices"][1]["is_own"], true);

    let input = format!("{REPORTER}\ntip\n");
    let send = source.build_command(&["send", "--temporary"]).with_stdin(input.as_bytes());
    let sent = send.run_json().expect_json(0);
    assert!(sent["is_backed_up"] == true && !source.profile.try_exists().unwrap());
    assert_eq!(reporter.fetch_notes(), ["tip"]);
    reporter.run(&["reply", sent["id"].as_str().unwrap(), "--note", "who?"]).expect_json(0);

    let (words, file) = (sent["codename"].as_str().unwrap(), cluster.get_path("codename"));
    let restore = |words: &str| {
        fs::write(&file, words).unwrap();
        source
            .build_command(&["restore", REPORTER])
            .with_option("--codename-file", &file)
            .run_json()
    };
    restore(&format!("{words}xx")).expect_error(2, "word 10");
    let entries = &restore(&words.to_uppercase()).expect_json(0)["entries"];
    assert_eq!([&entries[0]["note"], &entries[1]["note"]], ["tip", "who?"]);
    let repeat = source.build_command(&["restore", REPORTER, "--temporary"]);
    let text = repeat.with_option("--codename-file", &file).run_text().stdout;
    assert!(text.contains("Found 1 of") && text.contains("may still be on its way"), "{text}");
    assert_eq!(source.run(&["outbox"]).expect_json(0)["restored"][0]["note"], "tip");
    source.run(&["reply", entries[1]["id"].as_str().unwrap(), "--note", "me"]).expect_json(0);
    assert_eq!(reporter.fetch_notes(), ["me"]);
    assert_eq!(source.run(&["codename"]).expect_json(0)["codename"], words);

    source.run(&["wipe"]).expect_error(2, "--yes");
    source.run(&["wipe", "--yes"]).expect_json(0);
    assert!(!source.profile.try_exists().unwrap());
}

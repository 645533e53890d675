//! Output and exit codes that all commands share, and the commands that need no network.

use std::{
    io::{Read, Write},
    net::TcpListener,
};

use crate::harness::{QcfCommand, run_qcf};

const NETWORK_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/network.toml");

#[test]
fn argument_errors_are_one_json_object() {
    run_qcf(&["no-such-command"]).expect_error(2, "no-such-command");
    run_qcf(&["cluster", "up"]).expect_error(2, "--dir");
    run_qcf(&["plan", "--send-rate", "NaN"]).expect_error(2, "--send-rate");
    run_qcf(&["demo", "--servers", "3"]).expect_error(2, "server count 3");
    run_qcf(&[]).expect_json(2);
}

#[test]
fn text_errors_go_to_standard_error_without_control_sequences() {
    let output = QcfCommand::new(&["cluster", "status", "--dir", "a\x1b[2J\u{9b}b"]).run_text();
    assert_eq!((output.exit_code, output.stdout.as_str()), (Some(2), ""));
    assert_eq!(output.stderr, "error: a\\u{1b}[2J\\u{9b}b holds no cluster\n");
}

#[test]
fn completions_list_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        let output = QcfCommand::new(&["completions", shell]).run_text();
        assert_eq!(output.exit_code, Some(0));
        assert!(output.stdout.contains("relay-delay-ms"), "{shell}");
    }
}

#[test]
fn plan_trades_anonymity_for_download() {
    let plan = run_qcf(&["plan", "--users", "2000000"]).expect_json(0);
    let get_column = |pointer: &str| -> Vec<u64> {
        let estimates = plan["estimates"].as_array().unwrap().iter();
        estimates.map(|estimate| estimate.pointer(pointer).unwrap().as_u64().unwrap()).collect()
    };
    assert_eq!(get_column("/mailboxes"), [256, 2048, 16_384]);
    assert_eq!(get_column("/users_per_mailbox"), [7813, 977, 122]);
    assert!(get_column("/download_bytes/p99").is_sorted_by(|left, right| left > right));
}

#[test]
fn utf16_note_and_new_passphrase_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (profile, file) = (directory.path().join("profile"), directory.path().join("passphrase"));
    let utf16: Vec<u8> = "open sesame".encode_utf16().flat_map(u16::to_le_bytes).collect();
    std::fs::write(&file, &utf16).unwrap();
    let build_command = |arguments| QcfCommand::new(arguments).with_option("--profile", &profile);
    let send = build_command(&["send", "ada@news.example"]).with_option("--network", NETWORK_FILE);
    send.with_stdin(&utf16).run_json().expect_error(2, "UTF-16");
    let _ = std::fs::remove_dir_all(&profile);
    for (arguments, option) in
        [(&["inbox"], "--passphrase-file"), (&["passphrase"], "--new-passphrase-file")]
    {
        build_command(arguments).with_option(option, &file).run_json().expect_error(2, "UTF-16");
    }
}

#[test]
fn profile_that_release_0_1_locked_with_a_utf16_file_opens() {
    let directory = tempfile::tempdir().unwrap();
    let (profile, file) = (directory.path().join("profile"), directory.path().join("passphrase"));
    qcf_client::Profile::open(&profile, Some("a\0b\0")).unwrap();
    std::fs::write(&file, "a\0b\0").unwrap();
    let inbox = QcfCommand::new(&["inbox"]).with_option("--profile", &profile);
    inbox.with_option("--passphrase-file", &file).run_json().expect_json(0);
}

#[test]
fn huge_configuration_file_is_refused_unread() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_len(3 << 30).unwrap();
    for arguments in [&["relay"][..], &["server", "run"], &["mailsink"]] {
        let command = QcfCommand::new(arguments).with_option("--config", file.path());
        command.run_json().expect_error(2, "more than 1048576 bytes");
    }
}

#[test]
fn imap_is_reached_only_through_the_proxy() {
    let directory = tempfile::tempdir().unwrap();
    let [proxy, imap] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let imap_port = imap.local_addr().unwrap().port();
    // qcf takes this host for a remote name, and a direct connection to it would reach `imap`.
    let command = QcfCommand::new(&["register", "ada@news.example", "--imap", "127.1"])
        .with_option("--imap-port", imap_port.to_string())
        .with_option("--socks5", proxy.local_addr().unwrap().to_string())
        .with_option("--network", NETWORK_FILE)
        .with_option("--profile", directory.path())
        .with_variable("QCF_IMAP_PASSWORD", "secret");
    let proxy_thread = std::thread::spawn(move || {
        let (mut stream, _) = proxy.accept().unwrap();
        let mut message = [0; 512];
        assert!(stream.read(&mut message).unwrap() > 0);
        // Selects no authentication.
        stream.write_all(&[5, 0]).unwrap();
        let size = stream.read(&mut message).unwrap();
        message[..size].to_vec()
    });
    command.run_json().expect_error(1, "the proxy does not reach it");
    let connect_by_name = [&[5, 1, 0, 3, 5][..], b"127.1", &imap_port.to_be_bytes()].concat();
    assert_eq!(proxy_thread.join().unwrap(), connect_by_name);
    imap.set_nonblocking(true).unwrap();
    assert!(imap.accept().is_err());
}

#[test]
fn profile_keeps_an_http_proxy_which_resolves_names_and_no_output_has_its_password() {
    let (directory, proxy) =
        (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = proxy.local_addr().unwrap();
    let create_command = |arguments: &[&str]| {
        QcfCommand::new(arguments)
            .with_variable("QCF_NETWORK", NETWORK_FILE)
            .with_variable("QCF_PROFILE", directory.path())
            .with_variable("QCF_IMAP_PASSWORD", "mail")
    };
    let proxy_thread = std::thread::spawn(move || {
        [(); 2].map(|()| {
            let (mut stream, mut message) = (proxy.accept().unwrap().0, [0; 512]);
            let size = stream.read(&mut message).unwrap();
            stream.write_all(b"HTTP/1.1 407 Denied\r\n\r\n").unwrap();
            String::from_utf8(message[..size].into()).unwrap()
        })
    });
    let register = ["register", "ada@news.example", "--imap", "mail.invalid"];
    let outputs = [
        create_command(&register).with_option("--proxy", format!("http://Ada:Secret@{address}")),
        create_command(&register),
        create_command(&["proxy"]),
    ]
    .map(QcfCommand::run_json);
    outputs[..2]
        .iter()
        .for_each(|output| output.expect_error(1, "refuses the user name or password"));
    assert_eq!(outputs[2].expect_json(0)["proxy"], format!("http://{address}"));
    assert!(
        outputs.iter().all(|it| !it.stdout.contains("Secret") && !it.stderr.contains("Secret"))
    );
    for request in proxy_thread.join().unwrap() {
        assert!(
            request.starts_with("CONNECT mail.invalid:993 ")
                && request.contains("QWRhOlNlY3JldA==")
        );
    }
    let both = create_command(&["status", "--proxy", "http://127.0.0.1:9"]);
    both.with_variable("QCF_SOCKS5", "127.0.0.1:9").run_json().expect_error(2, "--socks5");
}

/// See `journal/bugs/fixed/transport/https-1.md`.
#[test]
fn error_for_an_invalid_proxy_omits_its_password() {
    for value in ["https://Ada:Secret@proxy:1", "http://Ada:Secret@proxy", "Ada:Secret@proxy:1"] {
        for command in [
            QcfCommand::new(&["fetch"]).with_variable("QCF_PROXY", value),
            QcfCommand::new(&["fetch"]).with_variable("QCF_SOCKS5", value),
            QcfCommand::new(&["proxy", value]),
        ] {
            let output = command.run_json();
            output.expect_error(2, "HOST:PORT");
            assert!(!(output.stdout + &output.stderr).contains("Secret"), "{value}");
        }
        let help = QcfCommand::new(&["fetch", "--help"]).with_variable("QCF_SOCKS5", value);
        assert!(!help.run_json().stdout.contains("Secret"));
    }
}

#[test]
fn unexpanded_tilde_names_the_home_directory_or_is_refused() {
    let [home, work_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let create_command = |arguments: &[&str]| {
        let mut command = QcfCommand::new(arguments).with_variable("HOME", home.path());
        command.0.current_dir(&work_directory);
        command
    };
    std::fs::write(home.path().join("secret"), "open sesame").unwrap();
    let profile = qcf_client::Profile::open(home.path().join("source"), Some("open sesame"));
    profile.unwrap().set_proxy_address(Some("127.0.0.1:9")).unwrap();
    let with_options =
        create_command(&["proxy", "--profile=~/source", "--passphrase-file", "~/secret"]);
    let with_variables = create_command(&["proxy"])
        .with_variable("QCF_PROFILE", "~/source")
        .with_variable("QCF_PASSPHRASE_FILE", "~/secret");
    for command in [with_options, with_variables] {
        assert_eq!(command.run_json().expect_json(0)["socks5"], "127.0.0.1:9");
    }
    for arguments in [&["proxy", "--profile=~ada/source"][..], &["cluster", "status", "--dir=~ada"]]
    {
        create_command(arguments).run_json().expect_error(2, "unexpanded ~");
    }
    assert_eq!(std::fs::read_dir(&work_directory).unwrap().count(), 0);

    create_command(&["proxy", "--profile=./~/source"]).run_json().expect_json(0);
    create_command(&["proxy", "--profile=~/source"])
        .run_json()
        .expect_error(2, "directory named ~");
}

#[test]
fn profile_that_is_wiped_and_created_again_during_a_wait_for_input_is_not_used() {
    let directory = tempfile::tempdir().unwrap();
    let [profile, pipe] = ["profile", "pipe"].map(|name| directory.path().join(name));
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    qcf_client::Profile::open(&profile, None)
        .unwrap()
        .set_proxy_address(Some("127.0.0.1:9"))
        .unwrap();
    let command = QcfCommand::new(&["proxy"])
        .with_option("--profile", &profile)
        .with_option("--passphrase-file", &pipe);
    let call = std::thread::spawn(|| command.run_json());
    // This returns once the command has opened the pipe.
    let mut writer = std::fs::File::create(&pipe).unwrap();
    qcf_client::Profile::wipe(&profile).unwrap();
    qcf_client::Profile::open(&profile, None).unwrap();
    writer.write_all(b"open sesame").unwrap();
    drop(writer);
    call.join().unwrap().expect_error(1, "has been wiped");
}

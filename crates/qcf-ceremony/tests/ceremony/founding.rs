use std::{
    fs,
    io::Write,
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
    sync::mpsc,
    thread,
    time::Duration,
};

use qcf_ceremony::*;

use crate::fixture::*;

#[test]
fn founding_leaves_private_keys_and_no_seed() {
    let servers = create_servers(4);
    let network = run_founding(&servers);
    let roster = &network.get_config().roster;
    roster.validate().unwrap();
    for (server, member) in servers.iter().zip(&roster.members) {
        let keys = server.keys.load_roster_keys(roster).unwrap().unwrap();
        assert_eq!(keys.signing_key.get_public_key(), member.signing_key);
        for path in server.list_key_files() {
            assert_ne!(path.file_name().unwrap(), "seed.key");
            for entry in [&path, path.parent().unwrap()] {
                assert_eq!(fs::metadata(entry).unwrap().permissions().mode() & 0o077, 0);
            }
        }
    }
    // A member that was killed before it wrote the network file gets the same one again.
    assert_eq!(run_founding(&servers).get_id(), network.get_id());
}

#[test]
fn missing_member_is_named_and_an_interrupted_member_resumes() {
    let servers = create_servers(4);
    let founding = assemble_founding(&servers);
    let join =
        |server: &Server, options| founding.join(&server.keys, options).map(|result| result.0);
    thread::scope(|scope| {
        let (progress_sender, progress_receiver) = mpsc::channel();
        let on_progress =
            Box::new(move |progress: &Progress| _ = progress_sender.send(progress.clone()));
        let first = scope
            .spawn(|| join(&servers[0], JoinOptions { on_progress, ..servers[0].get_options() }));
        let second = scope.spawn(|| join(&servers[1], servers[1].get_options()));
        // Member 2 leaves and returns until member 0 has its announcement.
        while !progress_receiver.try_iter().any(|progress| progress.waiting_for == ["server-3 (3)"])
        {
            let options =
                JoinOptions { timeout: Some(Duration::from_secs(1)), ..servers[2].get_options() };
            assert_error(join(&servers[2], options), "server-3 (3)");
        }
        for garbage in [&[0xff; 4096][..], b"GET / HTTP/1.1\r\n\r\n", &[]] {
            TcpStream::connect(servers[0].listen).unwrap().write_all(garbage).unwrap();
        }
        let mut results =
            run_concurrently(&servers[2..], |server| join(server, server.get_options()));
        results.extend([first, second].map(|thread| thread.join().unwrap()));
        let ids: Vec<_> = results.into_iter().map(|result| *result.unwrap().get_id()).collect();
        assert_eq!(ids, [ids[0]; 4]);
    });
}

#[test]
fn member_with_another_founding_file_is_named() {
    let servers = create_servers(4);
    let [founding, mut other] = [(); 2].map(|()| assemble_founding(&servers));
    other.parameters.record_difficulty += 1;
    assert_ne!(founding.compute_short_digest(), other.compute_short_digest());
    let expected = "server-1 (1) joined a ceremony with another digest";
    let is_named = (1..20).any(|timeout_s| {
        let messages = run_concurrently(&servers[..2], |server| {
            let file = if server.listen == servers[0].listen { &founding } else { &other };
            let timeout = Some(Duration::from_secs(timeout_s));
            let result = file.join(&server.keys, JoinOptions { timeout, ..server.get_options() });
            result.err().unwrap().to_string()
        });
        messages[0].contains(expected)
    });
    assert!(is_named);
}

#[test]
fn outsider_and_port_in_use_are_reported() {
    let servers = create_servers(5);
    let founding = assemble_founding(&servers[..4]);
    let result = founding.join(&servers[4].keys, servers[4].get_options());
    assert_error(result, "does not list the identity key");
    let _listener = TcpListener::bind(servers[0].listen).unwrap();
    assert_error(founding.join(&servers[0].keys, servers[0].get_options()), "cannot listen");
}

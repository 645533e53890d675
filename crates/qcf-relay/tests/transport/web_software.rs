//! A relay with programs of other authors: nginx in front of it, tinyproxy before it, and curl as a visitor.

use std::{fs, net::SocketAddr, process::Stdio};

use futures::{StreamExt, future::try_join_all};
use qcf_channel::{StatusCode, connect_tcp};
use qcf_net::transport::{ErrorKind, Pooling, RelayTransport, Transport};
use qcf_protocol::{
    ReadRequest,
    oblivious::{MAX_SEALED_SIZE, REQUEST_PATH},
    read::MAX_STREAM_RECORD_COUNT,
};
use tokio::process::{Child, Command};

use crate::{
    certificates::{AUTHORITY, prepare_cluster},
    harness::{Cluster, WITHHELD_REQUEST, create_range, read_records, wait_until},
    https::try_read,
    node::Node,
};

const MANUAL: &str = include_str!("../../../../docs/transport.md");
/// A site's settings that would break a relay which relied on statuses, buffering or cookies.
const SITE_SETTINGS: &str =
    "proxy_intercept_errors on; error_page 400 404 409 413 429 502 503 =200 /;
    gzip on; gzip_types *; add_header Set-Cookie visitor=1; keepalive_requests 120;
    if ($http_x_maintenance) { return 503; } location / { return 200 News; }";

struct Site {
    cluster: Cluster,
    _nginx: Child,
    _ports: [Node; 2],
}

async fn start_program(command: &mut Command, address: SocketAddr) -> Child {
    let process = command.stdout(Stdio::null()).kill_on_drop(true).spawn();
    let process = process.expect("the program is on PATH; .ci/install installs it");
    wait_until("the program listens", async || connect_tcp(&address.to_string()).await.is_ok())
        .await;
    process
}

/// Starts one relay behind nginx, with the manual's `location` block unless `location` is given.
async fn start_site(listen_options: &str, location: Option<&str>) -> Site {
    let (mut cluster, ports) = (Cluster::prepare(1), [(); 2].map(|()| Node::reserve_port()));
    let [address, relay_address] = ports.each_ref().map(Node::get_address);
    let config = &mut cluster.relay_configs[0];
    config.web_server_listen = Some(relay_address);
    let [chain, key] = AUTHORITY.issue_certificate("localhost", 3000).write_files(config);
    let manual_block = MANUAL.split_once("```nginx\n").unwrap().1.split_once("```").unwrap().0;
    let location =
        location.unwrap_or(manual_block).replace("127.0.0.1:8445", &relay_address.to_string());
    let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|name| format!("{name}_temp_path {name};"));
    let text = format!(
        "daemon off; master_process off; pid nginx.pid; error_log stderr crit; events {{}}
        http {{ access_log access.log; {}
            server {{ listen {address} ssl {listen_options}; ssl_certificate {chain:?};
                ssl_certificate_key {key:?}; {location} {SITE_SETTINGS} }} }}",
        temporary_paths.concat(),
    );
    let directory = chain.parent().unwrap();
    fs::write(directory.join("nginx.conf"), text).unwrap();
    let program = ["/usr/sbin/nginx"].into_iter().find(|path| fs::metadata(path).is_ok());
    let mut command = Command::new(program.unwrap_or("nginx"));
    let _nginx =
        start_program(command.args(["-c", "nginx.conf", "-p"]).arg(directory), address).await;
    cluster.relay_entries[0].address = format!("https://localhost:{}/tips", address.port());
    cluster.start_all();
    wait_until("the relay listens", async || connect_tcp(&relay_address.to_string()).await.is_ok())
        .await;
    Site { cluster, _nginx, _ports: ports }
}

/// Returns the head and the body that curl gets from the relay's URL.
async fn run_curl(cluster: &Cluster, arguments: &[&str]) -> String {
    let root_file = cluster.relay_configs[0].key_file.with_file_name("root.pem");
    fs::write(&root_file, AUTHORITY.root.pem()).unwrap();
    let mut command = Command::new("curl");
    command
        .args(["--silent", "--show-error", "--include", "--noproxy", "*", "--cacert"])
        .arg(root_file);
    let output =
        command.args(arguments).arg(&cluster.relay_entries[0].address).output().await.unwrap();
    assert!(output.status.success(), "{arguments:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn nginx_carries_streams_unbuffered_with_statuses_and_cancellations() {
    let bare_location = "location /tips { proxy_pass http://127.0.0.1:8445/; }";
    let pooled_location =
        "ssl_protocols TLSv1.3; location /tips { proxy_pass http://127.0.0.1:8445;
        proxy_http_version 1.1; proxy_set_header Connection ''; proxy_request_buffering off; }";
    for location in [None, Some(bare_location), Some(pooled_location)] {
        let site = start_site("http2", location).await;
        let cluster = &site.cluster;
        cluster.wait_for_complete_greeting().await;
        let (transport, context) =
            (cluster.create_transport(Pooling::PerOperation), cluster.create_context());
        let server = cluster.get_server(0);
        // The site closes the connection after 120 requests.
        for _ in 0..4 {
            let reads = (0..40).map(|_| read_records(&transport, &server, &context, 64));
            try_join_all(reads).await.unwrap();
        }

        let call = transport.call(&server, &WITHHELD_REQUEST, &context);
        let has_count =
            |count| move || std::future::ready(cluster.script.get_withheld_count() == count);
        tokio::select! {
            result = call => panic!("{result:?}"),
            () = wait_until("the server has the request", has_count(1)) => {}
        }
        wait_until("the request is canceled", has_count(0)).await;

        // The server withholds the end of this stream, which is shorter than nginx's first buffer.
        let request = ReadRequest::Range(create_range(1, true));
        let mut stream = transport.open_stream(&server, &request, &context).await.unwrap();
        stream.chunks.next().await.unwrap().unwrap();
        assert_eq!(cluster.script.get_withheld_count(), 1);
        read_records(&transport, &server, &context, MAX_STREAM_RECORD_COUNT).await.unwrap();

        let connection = cluster.connect_relay().await;
        for (size, expected) in
            [(1, StatusCode::BAD_REQUEST), (MAX_SEALED_SIZE, StatusCode::NOT_FOUND)]
        {
            let response = connection.post(REQUEST_PATH, vec![0; size].into()).await.unwrap();
            assert_eq!(response.status, expected);
        }
        let log =
            fs::read_to_string(cluster.relay_configs[0].key_file.with_file_name("access.log"));
        assert_eq!(log.unwrap().contains("POST"), location.is_some());
    }
}

#[tokio::test]
async fn site_logs_no_request_that_fails_or_meets_a_rule_of_its_own() {
    let mut site = start_site("http2", None).await;
    let cluster = &mut site.cluster;
    let (transport, context) =
        (cluster.create_transport(Pooling::PerOperation), cluster.create_context());
    transport.connect(&context).await.unwrap();
    cluster.relays[0].kill();
    read_records(&transport, &cluster.get_server(0), &context, 1).await.unwrap_err();
    run_curl(cluster, &["--header", "x-maintenance: 1"]).await;
    // One process handles all requests, so it has logged the others before it answers this one.
    run_curl(cluster, &[]).await;
    let log = fs::read_to_string(cluster.relay_configs[0].key_file.with_file_name("access.log"));
    assert_eq!(log.unwrap(), "");
}

#[tokio::test]
async fn faults_of_a_site_are_not_taken_for_answers_of_its_relay() {
    for (listen_options, location, expected) in [
        ("", None, "does not offer HTTP/2"),
        ("http2", Some(""), "status 200 OK in place of the relay"),
        ("http2", Some("location /tips { return 307 /; }"), "status 307"),
    ] {
        let error =
            try_read(&start_site(listen_options, location).await.cluster).await.unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let mut site = start_site(
        "http2",
        Some("location /tips { proxy_pass http://127.0.0.1:8445; error_page 500 /; }"),
    )
    .await;
    let cluster = &mut site.cluster;
    let (transport, context) =
        (cluster.create_transport(Pooling::PerOperation), cluster.create_context());
    transport.connect(&context).await.unwrap();
    cluster.relays[0].kill();
    let error = read_records(&transport, &cluster.get_server(0), &context, 1).await.unwrap_err();
    assert!(
        matches!(&error.kind, ErrorKind::RelayUnavailable(cause) if cause.contains("502")),
        "{error}"
    );
}

/// Returns the result of a read through a site with `settings`.
async fn try_read_with_site_settings(settings: &str) -> Result<(), String> {
    let location = format!("{settings} location /tips {{ proxy_pass http://127.0.0.1:8445; }}");
    try_read(&start_site("http2", Some(&location)).await.cluster).await
}

/// journal/bugs/fixed/transport/https-110.md
#[tokio::test]
async fn site_may_add_large_cookies_to_each_response() {
    let value = "a".repeat(3000);
    let cookies = (0..30).map(|index| format!("add_header Set-Cookie consent{index}={value};"));
    try_read_with_site_settings(&String::from_iter(cookies)).await.unwrap();
}

/// journal/bugs/open/transport/https-109.md
#[tokio::test]
async fn site_without_keepalive_is_named_as_the_cause() {
    let error = try_read_with_site_settings("keepalive_timeout 0;").await.unwrap_err();
    assert!(error.contains("keep-alive"), "{error}");
}

/// An expected failure: see journal/bugs/open/transport/https-109.md.
#[tokio::test]
#[should_panic(expected = "the site carries no read")]
async fn site_without_keepalive_carries_a_read() {
    try_read_with_site_settings("keepalive_timeout 0;").await.expect("the site carries no read");
}

#[tokio::test]
async fn visitor_gets_an_ordinary_page_directly_and_through_nginx() {
    let mut cluster = prepare_cluster(&AUTHORITY.issue_certificate("localhost", 3000));
    let page_file = cluster.relay_configs[0].key_file.with_file_name("page.html");
    fs::write(&page_file, "<h1>Welcome to our paper</h1>").unwrap();
    cluster.relay_configs[0].page_file = Some(page_file);
    cluster.start_all();
    let (site, cookie) = (start_site("http2", None).await, format!("a={}", "b".repeat(3000)));
    for (cluster, page) in [(&cluster, "<h1>Welcome to our paper"), (&site.cluster, "<h1>Welcome")]
    {
        for version in ["--http1.1", "--http2"] {
            for (arguments, status, body) in [
                (&[][..], "200", page),
                (&["--tls-max", "1.2", "--cookie", &cookie], "200", page),
                (&["--head"], "200", ""),
                (&["--data", "a=b"], "405", "<h1>Method Not Allowed"),
            ] {
                let response = run_curl(cluster, &[&[version], arguments].concat()).await;
                assert!(
                    response.starts_with(&format!("HTTP/{} {status}", &version[6..])),
                    "{response}"
                );
                assert!(response.contains(body) && response.contains("text/html"), "{response}");
                let text = response.to_lowercase();
                assert!(
                    !["qcf", "relay", "\nx-"].iter().any(|word| text.contains(word)),
                    "{response}"
                );
            }
        }
    }
}

#[tokio::test]
async fn tinyproxy_carries_requests_to_nginx_and_failures_name_their_party() {
    let (mut site, proxy) = (start_site("http2", None).await, Node::reserve_port());
    let (address, path) =
        (proxy.get_address(), site.cluster.relay_configs[0].key_file.with_file_name("proxy.conf"));
    let fetch = async |cluster: &Cluster, credentials: &str| {
        let transport = RelayTransport::with_proxy(
            &cluster.relay_entries,
            format!("http://{credentials}{address}"),
        );
        read_records(&transport, &cluster.get_server(0), &cluster.create_context(), 256).await
    };
    let error = fetch(&site.cluster, "").await.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::ProxyUnavailable(_)) && !error.was_sent, "{error:?}");

    fs::write(
        &path,
        format!("Listen 127.0.0.1\nPort {}\nTimeout 60\nBasicAuth Ada Secret\n", address.port()),
    )
    .unwrap();
    let _process =
        start_program(Command::new("tinyproxy").args(["-d", "-c"]).arg(path), address).await;
    fetch(&site.cluster, "Ada:Secret@").await.unwrap();
    for (credentials, expected) in
        [("", "needs credentials"), ("Ada:wrong@", "refuses the user name")]
    {
        let error = fetch(&site.cluster, credentials).await.unwrap_err();
        let cause = match (credentials, &error.kind) {
            ("", ErrorKind::ProxyUnavailable(cause))
            | ("Ada:wrong@", ErrorKind::ProxyRefusedCredentials(cause)) => cause,
            _ => panic!("{error:?}"),
        };
        assert!(cause.contains(expected), "{error}");
    }
    let closed_port = Node::reserve_port();
    site.cluster.relay_entries[0].address = closed_port.get_address().to_string();
    let error = fetch(&site.cluster, "Ada:Secret@").await.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::RelayUnavailable(_)), "{error:?}");
}

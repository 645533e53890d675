//! The example app on the Python bindings, whose only relay is behind a news site's nginx.

use std::{
    fs::{self, File},
    io::Write,
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use qcf::cluster::PortRange;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use uniffi::TargetLanguage;

use crate::{
    bindings::generate_bindings,
    harness::{TestCluster, wait_until},
};

const APP_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../qcf-ffi/examples/news_app.py");
const REPORTER: &str = "reporter@example.org";
const SYNC_INTERVAL_S: &str = "1";

/// Dropping it sends SIGKILL.
struct Process(Child);

struct App {
    process: Process,
    output_file: PathBuf,
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

impl App {
    /// Its output continues that of earlier launches.
    fn launch(cluster: &TestCluster, bindings_directory: &Path) -> Self {
        let output_file = cluster.get_path("app.log");
        let output = File::options().create(true).append(true).open(&output_file).unwrap();
        let mut command = Command::new("python3");
        command
            .arg(APP_FILE)
            .args(["app-network.toml", "profile-app"].map(|it| cluster.get_path(it)));
        command.arg(SYNC_INTERVAL_S).env("PYTHONPATH", bindings_directory);
        command
            .env("QCF_CA_FILE", cluster.get_path("root.pem"))
            .stdin(Stdio::piped())
            .stdout(output);
        Self { process: Process(command.spawn().unwrap()), output_file }
    }

    fn count_lines(&self, prefix: &str) -> usize {
        let output = fs::read_to_string(&self.output_file).unwrap();
        output.lines().filter(|line| line.starts_with(prefix)).count()
    }

    fn wait_for_line(&self, prefix: &str) {
        wait_until(&format!("the app has printed {prefix:?}"), || self.count_lines(prefix) > 0);
    }
}

/// Writes the files of a site at `site_port` that forwards `/tips` to the first relay at `relay_port`.
fn configure_site(cluster: &TestCluster, site_port: u16, relay_port: u16) {
    let write_file = |name: &str, text: String| fs::write(cluster.get_path(name), text).unwrap();
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, "authority");
    let root = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let (parameters, key) =
        (CertificateParams::new(["localhost".into()]).unwrap(), KeyPair::generate().unwrap());
    write_file("root.pem", root.pem());
    write_file("site.pem", parameters.signed_by(&key, &root).unwrap().pem() + &key.serialize_pem());

    let paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|it| format!("{it}_temp_path {it};"));
    let nginx_config = format!(
        "daemon off; master_process off; pid nginx.pid; error_log stderr crit; events {{}}
        http {{ access_log access.log; {}
            server {{ listen 127.0.0.1:{site_port} ssl http2; ssl_certificate site.pem; ssl_certificate_key site.pem;
                location = /tips {{ proxy_pass http://127.0.0.1:{relay_port}; }} }} }}",
        paths.concat()
    );
    write_file("nginx.conf", nginx_config);

    let relay_file = cluster.get_layout().get_relay(0).get_config_file();
    let relay_config = fs::read_to_string(&relay_file).unwrap();
    fs::write(relay_file, format!("web_server_listen = '127.0.0.1:{relay_port}'\n{relay_config}"))
        .unwrap();

    let network_text = fs::read_to_string(cluster.get_layout().get_network_file()).unwrap();
    let mut network: toml::Table = network_text.parse().unwrap();
    let relays = network["relays"].as_array_mut().unwrap();
    relays.truncate(1);
    relays[0]["address"] = format!("https://localhost:{site_port}/tips").into();
    write_file("app-network.toml", network.to_string());
}

fn start_nginx(cluster: &TestCluster, site_port: u16) -> Process {
    let program = ["/usr/sbin/nginx"].into_iter().find(|path| fs::metadata(path).is_ok());
    let mut command = Command::new(program.unwrap_or("nginx"));
    let process = command.args(["-c", "nginx.conf", "-p"]).arg(cluster.get_path("")).spawn();
    let process = Process(process.expect("nginx is on PATH; .ci/install installs it"));
    wait_until("nginx listens", || TcpStream::connect(("127.0.0.1", site_port)).is_ok());
    process
}

#[test]
fn app_writes_offline_is_killed_syncs_through_nginx_and_gets_the_reply() {
    let bindings = generate_bindings(TargetLanguage::Python);
    let (cluster, ports) = (TestCluster::launch(4), PortRange::reserve(2).unwrap());
    let site_port = ports.get_base_port();
    cluster.list_relays()[0].kill().unwrap();
    configure_site(&cluster, site_port, site_port + 1);
    cluster.start_all();
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);

    let mut app = App::launch(&cluster, bindings.path());
    writeln!(app.process.0.stdin.as_mut().unwrap(), "{REPORTER} I have the documents.").unwrap();
    app.wait_for_line("Queued ");
    drop(app);

    // The second kill comes once the note is in an envelope, which has not left unless the machine is slow.
    let (_nginx, app) = (start_nginx(&cluster, site_port), App::launch(&cluster, bindings.path()));
    let profile = cluster.create_client("app").open_client().get_profile().clone();
    wait_until("a sync has sealed the note", || profile.count_outbox_entries().unwrap() > 0);
    drop(app);

    let app = App::launch(&cluster, bindings.path());
    let mut requests = Vec::new();
    let mut fetch_requests = || {
        let messages =
            reporter.run(&["fetch"]).expect_json(0)["messages"].as_array().unwrap().clone();
        requests.extend(messages.into_iter().filter(|message| message["kind"] == "request"));
        requests.clone()
    };
    wait_until("the reporter has the note", || !fetch_requests().is_empty());
    let request = fetch_requests().remove(0);
    assert_eq!(request["note"], "I have the documents.");
    reporter.run(&["reply", request["id"].as_str().unwrap(), "--note", "Call me."]).expect_json(0);
    app.wait_for_line("Reply: 'Call me.'");
    wait_until("the queue is empty", || profile.count_queued_notes().unwrap() == 0);

    assert_eq!((fetch_requests().len(), app.count_lines("Warning")), (1, 0));
    assert_eq!(profile.list_mailboxes().unwrap().len(), 1);
    assert!(fs::read_to_string(cluster.get_path("access.log")).unwrap().contains("POST /tips"));
}

//! `qcf ui` over HTTP, and in Chromium.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    process::{Child, Stdio},
    time::Duration,
};

use qcf::cluster::{PortRange, ServerState};
use qcf_client::Profile;
use serde_json::json;

use crate::harness::{SlowProxy, TestClient, TestCluster, wait_until};
use crate::notes::create_text;

const REPORTER: &str = "ada@news.example";

/// A running `qcf ui`, which is killed on drop.
pub struct TestUi {
    process: Child,
    host: String,
    token: String,
}

pub struct Response {
    status: u16,
    /// The headers and the body.
    pub text: String,
}

impl TestUi {
    pub fn launch(client: &TestClient) -> Self {
        Self::launch_with_interval(client, 1)
    }

    pub fn launch_with_interval(client: &TestClient, interval_s: u32) -> Self {
        Self::launch_with_options(client, &["--interval-s", &interval_s.to_string()])
    }

    fn launch_with_options(client: &TestClient, options: &[&str]) -> Self {
        let mut command = client.build_command(&[&["ui"], options].concat()).0;
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        let url = line.trim_end().strip_prefix("Open http://").expect(&line);
        let (host, token) = url.trim_end_matches('/').split_once('/').unwrap();
        Self { host: host.to_owned(), token: token.to_owned(), process }
    }

    /// Sends a request with exactly these `headers`, apart from those of the body.
    fn send_raw(&self, method: &str, path: &str, headers: &str, body: &str) -> Response {
        let mut stream = TcpStream::connect(&self.host).unwrap();
        let request = format!(
            "{method} {path} HTTP/1.1\r\n{headers}\r\nConnection: close\r\nContent-Length: {}\r\n\
             Content-Type: application/x-www-form-urlencoded\r\n\r\n{body}",
            body.len()
        );
        // A refusal may reset the connection before the whole body is read.
        let _ = stream.write_all(request.as_bytes());
        let mut text = String::new();
        let _ = stream.read_to_string(&mut text);
        Response { status: text.split(' ').nth(1).unwrap().parse().unwrap(), text }
    }

    pub fn get(&self, page: &str) -> Response {
        self.send_raw(
            "GET",
            &format!("/{}/{page}", self.token),
            &format!("Host: {}", self.host),
            "",
        )
    }

    pub fn post(&self, page: &str, form: &str) -> Response {
        let headers = format!("Host: {0}\r\nOrigin: http://{0}", self.host);
        self.send_raw("POST", &format!("/{}/{page}", self.token), &headers, form)
    }

    /// Follows the redirects of `response`.
    fn follow_redirects(&self, mut response: Response) -> (String, Response) {
        let mut location = String::new();
        while response.status == 303 {
            location = response.find_between("location: ", "\r").to_owned();
            response = self.get(&location);
        }
        (location, response)
    }

    /// Posts `form` to the Write page, and returns the first page that does not refresh itself.
    #[track_caller]
    pub fn submit_draft(&self, form: &str) -> Response {
        let response = self.post("write", form);
        response.expect(303, "location: ");
        let (mut location, mut page) = self.follow_redirects(response);
        wait_until("the page stops refreshing", || {
            let (next_location, next_page) = self.follow_redirects(self.get(&location));
            page = next_page;
            if !next_location.is_empty() {
                location = next_location;
            }
            !page.text.contains("\r\nrefresh: ")
        });
        page
    }
}

impl Drop for TestUi {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Response {
    #[track_caller]
    pub fn find_between(&self, prefix: &str, suffix: &str) -> &str {
        let (_, rest) = self.text.split_once(prefix).expect(&self.text);
        rest.split_once(suffix).unwrap().0
    }

    #[track_caller]
    pub fn expect(&self, status: u16, part: &str) {
        assert!(
            self.status == status && self.text.contains(part),
            "expected {status} with {part:?}: {}",
            self.text
        );
    }
}

#[test]
fn requests_without_the_token_or_from_elsewhere_are_refused() {
    let cluster = TestCluster::launch(4);
    let ui = TestUi::launch(&cluster.create_client("reporter"));
    let (path, host) = (format!("/{}/sent", ui.token), format!("Host: {}", ui.host));
    let port = ui.host.split_once(':').unwrap().1;
    ui.get("").expect(200, "content-security-policy: default-src 'none';");
    ui.send_raw("GET", &path, &format!("Host: localhost:{port}"), "").expect(200, "no-store");

    let short_token = format!("/{}/", &ui.token[1..]);
    for path in ["/", "/write", "/style.css", "//write", &short_token, &format!("/x/..{path}")] {
        ui.send_raw("GET", path, &host, "").expect(403, "token is missing or wrong");
    }
    for other_host in [format!("other.example:{port}"), "127.0.0.1".to_owned(), String::new()] {
        ui.send_raw("GET", &path, &format!("Host: {other_host}"), "").expect(403, "Host header");
    }
    for header in [
        "Origin: null",
        "Origin: http://127.0.0.1",
        "Origin: http://other.example",
        "Sec-Fetch-Site: same-site",
    ] {
        for method in ["GET", "POST"] {
            ui.send_raw(method, &path, &format!("{host}\r\n{header}"), "").expect(403, "origin");
        }
    }
    ui.send_raw("POST", &path, &host, "").expect(403, "another origin");
}

#[test]
fn bad_input_is_named_and_keeps_the_draft() {
    let cluster = TestCluster::launch(4);
    let ui = TestUi::launch(&cluster.create_client("source"));
    let submit_note = |note: &str| ui.submit_draft(&format!("address={REPORTER}&note={note}"));
    submit_note(&"x".repeat(5121)).expect(200, "it has 5121 characters, so cut about 1");
    let long_note = "y".repeat(66_000);
    submit_note(&long_note).expect(200, &format!(">\n{long_note}</textarea>"));
    let truncated = submit_note(&format!("start{}", "z".repeat(6_000_000)));
    truncated.expect(200, "its end was cut off");
    truncated.expect(200, ">\nstartzzz");
    ui.submit_draft("address=nobody&note=</textarea>").expect(200, "&lt;/textarea&gt;</textarea>");
    ui.submit_draft("address=Ada@News.Example").expect(200, &format!("value=\"{REPORTER}\""));
    submit_note("+%0D%0A").expect(200, "The note is empty");
    ui.submit_draft("address=ada@gmial.com&note=x").expect(200, "did you mean gmail.com?");
    submit_note("named&is_named=true").expect(200, "no registered");
    let orphan = ui.submit_draft(&format!("request_id={}&note=my+answer", "0".repeat(64)));
    orphan.expect(200, "has been deleted");
    orphan.expect(200, "my answer</textarea>");
    orphan.expect(200, "Drafts that were not sent");
    ui.post("codes", &format!("text={}", "x".repeat(100_000))).expect(422, "holds no code");
    ui.get(&format!("message?id={}", "0".repeat(64))).expect(404, "no such message");
    ui.get("message?id=1").expect(400, "This link is incomplete");
    let (path, host) = (format!("/{}", ui.token), format!("Host: {}", ui.host));
    ui.send_raw("GET", &path, &host, "").expect(303, &format!("location: {path}/"));
    ui.get("bulk").expect(405, "only through its button");
    ui.get("?page=4294967295").expect(200, "Nothing here yet");
    ui.get("sent").expect(200, "Nothing has been sent");
}

#[test]
fn form_is_sent_once_and_the_label_follows_the_network() {
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    let ui = TestUi::launch(&reporter);
    let form = format!("draft_id={}&address={REPORTER}&note=first%0D%0Asecond", "1".repeat(64));
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| ui.submit_draft(&form).expect(200, ">Saved<"));
        }
    });
    let outbox = reporter.run(&["outbox"]).expect_json(0);
    assert_eq!(outbox["entries"].as_array().unwrap().len(), 1);
    wait_until("a background fetch lists the note", || {
        let text = ui.get("").text;
        text.contains(">first\nsecond<") && text.contains(">Fresh<")
    });

    cluster.kill_servers(&[0, 1, 2, 3]);
    wait_until("the label is stale", || ui.get("").text.contains(">Stale<"));
    ui.get("").expect(200, "qcf keeps trying");
    ui.get("servers").expect(200, "0 of 4 servers answer");
    ui.post("register", &format!("address={REPORTER}"));
    wait_until("the registration has stopped", || {
        let text = ui.get("register").text;
        assert!(!text.contains("Add codes"), "{text}");
        text.contains("The registration has stopped")
    });
}

#[test]
fn refused_form_is_delivered_once_however_often_it_is_posted_again() {
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    let ui = TestUi::launch(&cluster.create_client("source"));
    let create_form = |page: &Response, note: &str| {
        let draft_id = page.find_between("name=\"draft_id\" value=\"", "\"");
        format!("draft_id={draft_id}&address={REPORTER}&note={note}")
    };
    let first_page = ui.get(ui.get("write").find_between("location: ", "\r"));
    let first_form = create_form(&first_page, "first");
    cluster.kill_servers(&[0, 1]);
    let refused_page = ui.submit_draft(&first_form);
    refused_page.expect(200, "safe to send again");

    cluster.start_all();
    (0..4).for_each(|index| cluster.wait_for_server(index, ServerState::Active));
    let second_form = create_form(&refused_page, "edited");
    let saved_page = ui.submit_draft(&second_form);
    saved_page.expect(200, ">Saved<");
    saved_page.expect(200, ">edited<");
    ui.submit_draft(&second_form).expect(200, ">Saved<");
    let repeated_page = ui.submit_draft(&first_form);
    repeated_page.expect(200, "had been sent before");
    repeated_page.expect(200, "first</textarea>");

    let delete_action = format!("delete-record{}", saved_page.find_between("delete-record", "\""));
    ui.post(&delete_action, "").expect(303, "location: sent");
    ui.submit_draft(&second_form).expect(200, "had been sent before");
    assert_eq!(reporter.fetch_notes(), ["edited"]);
}

#[test]
fn codename_is_ready_only_once_its_backups_have_receipts() {
    let cluster = TestCluster::launch(4);
    let ui = TestUi::launch(&cluster.create_client("source"));
    let form_page = ui.follow_redirects(ui.get("write")).1;
    let draft_id = form_page.find_between("name=\"draft_id\" value=\"", "\"");
    ui.submit_draft(&format!("draft_id={draft_id}&address={REPORTER}&note=x"))
        .expect(200, ">Saved<");
    ui.get("codename").expect(303, "location: profile");
    let back_up_requests = || {
        ui.post("codename", "").expect(303, "location: codename");
        wait_until("the backups end", || !ui.get("codename").text.contains(">Backing up<"));
        ui.get("codename")
    };

    cluster.kill_servers(&[0, 1, 2, 3]);
    back_up_requests().expect(200, "may not restore 1 of your requests");
    cluster.start_all();
    (0..4).for_each(|index| cluster.wait_for_server(index, ServerState::Active));
    back_up_requests().expect(200, ">Ready<");
}

#[test]
fn codename_offers_a_refused_backup_again_while_its_request_awaits_the_receipt() {
    let cluster = TestCluster::launch_with(4, |spec| spec.slot_settings.slot_s = 3600);
    let (source, proxy) = (cluster.create_client("source"), SlowProxy::start(Duration::ZERO));
    source.run(&["outbox"]).expect_json(0);
    // Forwards to `proxy` the connections that precede the outbox entry, and closes that of the backup.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (profile, target) = (Profile::open(&source.profile, None).unwrap(), proxy.get_address());
    profile.set_proxy_address(Some(&listener.local_addr().unwrap().to_string())).unwrap();
    runtime.spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            if profile.count_outbox_entries().unwrap() == 0 {
                let mut far = tokio::net::TcpStream::connect(&target).await.unwrap();
                tokio::spawn(
                    async move { tokio::io::copy_bidirectional(&mut near, &mut far).await },
                );
            }
        }
    });
    let ui = TestUi::launch(&source);
    ui.post("write", &format!("address={REPORTER}&note=tip"));
    wait_until("the request is accepted", || ui.get("sent").text.contains(">Accepted<"));
    ui.post("codename", "").expect(303, "location: codename");
    wait_until("the page offers the backup", || ui.get("codename").text.contains("Back up again"));
    ui.get("codename").expect(200, ">Incomplete<");
}

#[test]
fn form_from_before_a_restart_on_a_fixed_port_returns_its_text_and_changes_nothing() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let ports = PortRange::reserve(1).unwrap();
    let port = ports.get_base_port().to_string();
    let old_ui = TestUi::launch_with_options(&source, &["--port", &port]);
    let (old_host, old_token) = (old_ui.host.clone(), old_ui.token.clone());
    old_ui
        .submit_draft(&format!("address={REPORTER}&note=saved+draft&is_save_only=true"))
        .expect(200, "The draft is kept");
    drop(old_ui);

    let mut ui = TestUi::launch_with_options(&source, &["--port", &port]);
    assert_ne!(ui.host, old_host);
    ui.host = format!("127.0.0.1:{port}");
    let token = std::mem::replace(&mut ui.token, old_token);
    let response = ui.post("write", &format!("address={REPORTER}&note=<b>typed"));
    response.expect(403, "&lt;b&gt;typed</textarea>");
    assert!(!response.text.contains(&token) && !response.text.contains("saved draft"));
    ui.get("style.css").expect(200, "text/css");

    ui.token = token;
    ui.get("sent").expect(200, "Nothing has been sent");
    let page = ui.get(ui.get("write").find_between("location: ", "\r"));
    assert!(page.text.contains("saved draft") && !page.text.contains("typed"));
}

#[test]
fn send_during_an_outage_is_shown_everywhere_and_cancelled_by_its_deletion() {
    let cluster = TestCluster::launch(4);
    let (reporter, source) = (cluster.create_client("reporter"), cluster.create_client("source"));
    reporter.register(REPORTER);
    let (ui, killed_ui) = (TestUi::launch(&source), TestUi::launch(&source));
    cluster.kill_servers(&[0, 1]);
    let ids = ["1", "2", "3"].map(|digit| digit.repeat(64));
    for (id, ui) in ids.iter().zip([&ui, &ui, &killed_ui]) {
        let form = format!("draft_id={id}&address={REPORTER}&note=note+{}", &id[..1]);
        ui.follow_redirects(ui.post("write", &form)).1.expect(200, ">Sending<");
    }
    ui.get("sent").expect(200, "Being sent");
    assert!(!ui.follow_redirects(ui.get("write")).1.text.contains("were not sent"));
    drop(killed_ui);
    let drafts = source.run(&["outbox"]).expect_json(0)["drafts"].take();
    assert_eq!([0, 1, 2].map(|index| drafts[index]["is_sending"] == true), [true, true, false]);

    let response = ui.post(&format!("delete-draft?id={}", ids[0]), "");
    ui.follow_redirects(response).1.expect(200, "The send is cancelled");
    ui.post("autosave", &format!("draft_id={}&note=typed", ids[0])).expect(409, "");
    assert_eq!(source.run(&["delete", &ids[1][..8]]).expect_json(0)["cancelled"], json!([ids[1]]));
    cluster.start_all();
    let sent = source.run(&["send", "--draft", &ids[2][..8]]).expect_json(0);
    let response = ui.post(&format!("delete-draft?id={}", ids[2]), "");
    ui.follow_redirects(response).1.expect(200, "too late to cancel");
    source.run(&["delete", &ids[2][..8]]).expect_error(2, "too late to cancel");
    assert_eq!(reporter.fetch_notes(), ["note 3"]);

    source.run(&["delete", sent["id"].as_str().unwrap()]).expect_json(0);
    assert_eq!(source.run(&["outbox"]).expect_json(0), json!({ "entries": [], "drafts": [] }));
}

#[test]
fn refused_send_is_listed_under_sent_also_after_a_restart() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let ui = TestUi::launch(&source);
    cluster.kill_servers(&[0, 1]);
    let id = "1".repeat(64);
    let form = format!("draft_id={id}&address={REPORTER}&note=refused+note");
    ui.post("write", &form);
    wait_until("Sent stops refreshing", || {
        let text = ui.get("sent").text;
        assert_eq!(text.contains("Being sent"), text.contains("\r\nrefresh: "), "{text}");
        !text.contains("Being sent")
    });
    drop(ui);

    let ui = TestUi::launch(&source);
    ui.get("sent").expect(200, "Not sent: open one");
    ui.get(&format!("write?draft={id}")).expect(200, "safe to send again");
    cluster.start_all();
    ui.submit_draft(&form).expect(200, ">Saved<");
    assert!(!ui.get("sent").text.contains("Not sent"));
}

#[test]
fn page_says_what_a_codename_restores_and_when_a_stale_restore_adopts_it() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let codename = source.run(&["codename"]).expect_json(0)["codename"].take();
    let id = source.send(REPORTER, "tip")["id"].take();
    let page = TestUi::launch(&source).get(&format!("record?id={}", id.as_str().unwrap()));
    page.expect(200, "whoever has your codename can still restore the note and its replies");

    let ui = TestUi::launch(&cluster.create_client("shared"));
    cluster.kill_servers(&[0, 1]);
    let words = codename.as_str().unwrap().replace(' ', "+");
    let page = ui.post("restore", &format!("address={REPORTER}&codename={words}"));
    page.expect(422, "too few servers are working");
    page.expect(422, "These words are now this profile's codename");
    ui.follow_redirects(ui.get("write")).1.expect(200, "This profile has a codename");
}

#[test]
fn repeated_and_outdated_forms_and_a_changed_profile_get_true_labels() {
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    let ui = TestUi::launch(&reporter);
    reporter.fetch_notes();
    let notice_id = reporter.run(&["inbox"]).expect_json(0)["messages"][0]["id"].take();
    let notice = ui.get(&format!("message?id={}", notice_id.as_str().unwrap()));
    notice.expect(200, "stays until you trust it");
    let resend = ui.post("register", &format!("address={REPORTER}&uses_codes=true&resend=true"));
    resend.expect(422, "That registration has ended");
    ui.post("register", &format!("address={REPORTER}"));
    ui.get("register").expect(200, "Devices that can read your requests");
    ui.post("cancel-registration", "");

    let id = "1".repeat(64);
    let form = format!("draft_id={id}&address={REPORTER}&is_named=true&note=");
    let page = ui.submit_draft(&format!("{form}{}", create_text(1800)));
    page.expect(200, "it has 1800 characters");
    ui.post("autosave", &format!("{form}short")).expect(204, "");
    assert!(!ui.get(&format!("write?draft={id}")).text.contains("1800 characters"));

    qcf::cluster::kill_processes(&cluster.list_relays()).unwrap();
    ui.get("servers").expect(200, "This device cannot reach the network");

    let wiping_ui = TestUi::launch(&cluster.create_client("source"));
    for _ in 0..2 {
        wiping_ui.post("wipe", "").expect(200, "The profile is wiped");
    }
    let passphrase = reporter.build_command(&["passphrase"]);
    passphrase.with_variable("QCF_NEW_PASSPHRASE", "open sesame").run_json().expect_json(0);
    ui.get("").expect(500, "Another command has changed the profile's passphrase");
    reporter.run(&["wipe", "--yes"]).expect_json(0);
    ui.get("").expect(500, "The profile has been wiped");
}

#[test]
fn temporary_page_names_its_own_refusal_to_connect() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let profile = Profile::open(&source.profile, None).unwrap();
    let ui = TestUi::launch_with_options(&source, &["--temporary", "--interval-s", "1"]);
    ui.submit_draft(&format!("address={REPORTER}&note=first")).expect(200, "Saved");
    profile.set_passphrase(Some("open sesame")).unwrap();
    let page = ui.submit_draft(&format!("address={REPORTER}&note=second"));
    page.expect(200, "Not sent. qcf refuses to connect");
    wait_until("the inbox names the cause", || ui.get("").text.contains("qcf refuses to connect"));
    ui.get("servers").expect(200, "this client refuses to connect: profile ");
}

#[test]
fn temporary_page_follows_the_proxy_of_a_profile_that_is_created_later() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let ui = TestUi::launch_with_options(&source, &["--temporary", "--interval-s", "1"]);
    ui.submit_draft(&format!("address={REPORTER}&note=first")).expect(200, "Saved");
    assert!(!source.profile.try_exists().unwrap());
    let proxy = SlowProxy::start(Duration::ZERO);
    source.run(&["proxy", &proxy.get_address()]).expect_json(0);
    let page = ui.submit_draft(&format!("address={REPORTER}&note=second"));
    page.expect(200, "Not sent. qcf refuses to connect");
}

#[test]
fn wipe_asks_again_if_the_page_cannot_read_the_profile() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let ui = TestUi::launch(&source);
    let passphrase = source.build_command(&["passphrase"]);
    passphrase.with_variable("QCF_NEW_PASSPHRASE", "open sesame").run_json().expect_json(0);

    let question = ui.post("wipe", "");
    question.expect(422, "Nothing was wiped");
    question.expect(422, "Another command has changed the profile's passphrase");
    assert!(source.profile.join("profile.db").try_exists().unwrap());
    let field = question.find_between(r#"type="hidden" name=""#, "\"");
    ui.post("wipe", &format!("{field}=")).expect(200, "The profile is wiped");
    assert!(!source.profile.try_exists().unwrap());
}

#[test]
fn accepted_request_shows_when_its_receipt_is_due_also_after_a_restart() {
    let cluster = TestCluster::launch_with(4, |spec| spec.slot_settings.slot_s = 3600);
    let source = cluster.create_client("source");
    let ui = TestUi::launch(&source);
    assert!(!ui.follow_redirects(ui.get("write")).1.text.contains("too short"));
    ui.post("write", &format!("address={REPORTER}&note=waiting"));
    wait_until("the servers have accepted the request", || {
        ui.get("sent").text.contains(">Accepted<")
    });
    drop(ui);

    let ui = TestUi::launch(&source);
    let page = ui.get(&format!("record{}", ui.get("sent").find_between("href=\"record", "\"")));
    for expected in
        ["The servers have it, and will deliver it at about", ">waiting<", "refresh: 90"]
    {
        page.expect(200, expected);
    }
}

#[test]
fn registration_keeps_its_codes_across_an_outage_and_a_restart() {
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    let ui = TestUi::launch(&reporter);
    ui.post("register", &format!("address={REPORTER}"));
    let directory = cluster.get_layout().get_maildir_root().join(REPORTER).join("new");
    wait_until("4 mails have arrived", || directory.read_dir().is_ok_and(|it| it.count() == 4));
    let mut forms = directory.read_dir().unwrap().map(|entry| {
        let mail = std::fs::read(entry.unwrap().path()).unwrap();
        format!("text={}", String::from_iter(form_urlencoded::byte_serialize(&mail)))
    });
    ui.post("codes", &forms.next().unwrap());
    let profile = Profile::open(&reporter.profile, None).unwrap();
    wait_until("the code is stored", || {
        profile.get_unfinished_registration().unwrap().unwrap().code_count == 1
    });
    drop(ui);

    let ui = TestUi::launch(&reporter);
    cluster.kill_servers(&[0, 1]);
    ui.post("codes", &forms.next().unwrap());
    drop(ui);

    cluster.start_all();
    let ui = TestUi::launch(&reporter);
    ui.get("register").expect(200, "Codes stored so far: 2.");
    ui.post("codes", &forms.next().unwrap()).expect(303, "location: register");
    wait_until("the address is registered", || ui.get("register").text.contains(">Registered<"));
}

#[test]
fn registration_of_the_page_ends_when_a_command_restarts_it() {
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    let ui = TestUi::launch(&reporter);
    let directory = cluster.get_layout().get_maildir_root().join(REPORTER).join("new");
    let take_mails = || {
        wait_until("4 mails have arrived", || directory.read_dir().is_ok_and(|it| it.count() == 4));
        let mut text = Vec::new();
        for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            text.extend(std::fs::read(&path).unwrap());
            std::fs::remove_file(path).unwrap();
        }
        format!("text={}", String::from_iter(form_urlencoded::byte_serialize(&text)))
    };
    ui.post("register", &format!("address={REPORTER}"));
    take_mails();
    reporter.run(&["register", REPORTER, "--restart", "--paste"]).expect_json(1);
    let form = take_mails();
    wait_until("the page's registration has stopped", || {
        ui.get("register").text.contains("restarted this registration")
    });
    ui.post("codes", &form).expect(303, "location: register");
    wait_until("the address is registered", || ui.get("register").text.contains(">Registered<"));
}

#[test]
fn address_section_warns_of_expired_keys_beside_an_unfinished_renewal() {
    let cluster = TestCluster::launch_with(4, |spec| spec.period_ms = 3000);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    wait_until("the keys have run out", || reporter.run(&["fetch"]).stdout.contains("\"expired\""));
    reporter.run(&["register", REPORTER, "--paste"]).expect_json(1);
    let page = TestUi::launch(&reporter).get("register");
    page.expect(200, "Paused");
    page.expect(200, "have run out");
}

#[test]
fn listed_domain_gets_the_one_email_until_the_registration_is_cancelled() {
    let cluster = TestCluster::launch_with(4, |spec| {
        spec.parameters.dkim_domains = ["news.example".to_owned()].into();
    });
    let ui = TestUi::launch(&cluster.create_client("reporter"));
    ui.post("register", &format!("address={REPORTER}")).expect(303, "location: register");
    wait_until("the page shows the email", || ui.get("register").text.contains("href=\"mailto:"));
    ui.get("register").expect(200, "refresh: 5");
    ui.post("cancel-registration", "").expect(303, "location: register");
    ui.get("register").expect(200, "Email address");
}

#[cfg(feature = "interop-tests")]
#[test]
fn reporter_and_source_converse_in_chromium() {
    let cluster = TestCluster::launch(4);
    let uis = [("reporter", &[][..]), ("source", &[]), ("temporary", &["--temporary"])].map(
        |(name, options)| {
            TestUi::launch_with_options(
                &cluster.create_client(name),
                &[&["--interval-s", "1"], options].concat(),
            )
        },
    );
    crate::harness::run_program(
        std::process::Command::new("python3")
            .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/browser/conversation.py"))
            .arg(env!("CARGO_BIN_EXE_qcf"))
            .arg(cluster.get_path(""))
            .args(uis.iter().map(|ui| format!("http://{}/{}/", ui.host, ui.token))),
    );
}

#[cfg(feature = "interop-tests")]
#[test]
fn service_worker_of_an_earlier_origin_does_not_control_the_next_launch_in_chromium() {
    let cluster = TestCluster::launch(4);
    cluster.kill_servers(&[0, 1]);
    let (client, ports) = (cluster.create_client("source"), PortRange::reserve(1).unwrap());
    crate::harness::run_program(
        std::process::Command::new("python3")
            .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/browser/relaunch.py"))
            .args([env!("CARGO_BIN_EXE_qcf"), &ports.get_base_port().to_string()])
            .env("QCF_NETWORK", &client.network_file)
            .env("QCF_PROFILE", &client.profile),
    );
}

/// Runs the checks `names` of `tabs.py` with the profile of `client`.
#[cfg(feature = "interop-tests")]
#[track_caller]
pub fn run_tab_checks(client: &TestClient, names: &[&str]) {
    crate::harness::run_program(
        std::process::Command::new("python3")
            .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/browser/tabs.py"))
            .arg(env!("CARGO_BIN_EXE_qcf"))
            .args(names)
            .env("QCF_NETWORK", &client.network_file)
            .env("QCF_PROFILE", &client.profile),
    );
}

#[cfg(feature = "interop-tests")]
#[test]
fn inbox_actions_cover_only_what_was_shown_in_chromium() {
    let cluster = TestCluster::launch(4);
    let reporter = cluster.create_client("reporter");
    reporter.register(REPORTER);
    let names = [
        "select_all_covers_what_was_listed",
        "paging_skips_nothing",
        "forms_follow_the_opened_message",
        "deleted_reply_leaves_its_follow_up",
        "each_tab_keeps_its_reply",
    ];
    run_tab_checks(&reporter, &names);
}

#[cfg(feature = "interop-tests")]
#[test]
fn every_tab_shows_the_true_state_of_a_queued_note_in_chromium() {
    let cluster = TestCluster::launch(4);
    let source = cluster.create_client("source");
    let names = [
        "cancel_follows_the_note_that_replaced_it",
        "cancel_keeps_the_edit_of_another_tab",
        "sync_result_says_nothing_of_a_later_note",
    ];
    run_tab_checks(&source, &names);
    cluster.kill_servers(&[0, 1]);
    run_tab_checks(&source, &["second_tab_asks_while_the_note_is_being_sent"]);
}

#[cfg(feature = "interop-tests")]
#[test]
fn no_tab_loses_text_or_a_click_in_chromium() {
    let cluster = TestCluster::launch(4);
    cluster.kill_servers(&[0, 1]);
    let names = [
        "older_tab_overwrites_nothing",
        "text_outlasts_its_deleted_draft",
        "slow_click_cancels_the_send",
        "no_text_reaches_a_later_listener",
        "wipe_names_the_running_send",
        "counter_follows_the_note",
        "counter_and_question_claim_nothing_of_an_earlier_note",
    ];
    run_tab_checks(&cluster.create_client("source"), &names);
}

#[cfg(feature = "interop-tests")]
#[test]
fn delayed_click_posts_only_the_clicked_form_in_chromium() {
    let cluster = TestCluster::launch(4);
    let names = [
        "slow_save_posts_only_what_was_clicked",
        "slow_launch_check_posts_no_later_edit",
        "leaving_or_another_form_cancels_the_click",
    ];
    run_tab_checks(&cluster.create_client("source"), &names);
}

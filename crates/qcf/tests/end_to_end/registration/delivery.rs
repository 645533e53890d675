//! Challenge mails through a mail server that defers and refuses.

use std::sync::{Arc, Mutex};

use qcf_mail::inbound::{self, Mail, Receiver, Refusal, ServerOptions};
use qcf_protocol::Address;
use qcf_server::config::LogLevel;
use tokio::{net::TcpListener, runtime::Runtime};

use super::{REPORTER, assert_address_is_not_stored};
use crate::harness::{TestCluster, wait_until};

const UNKNOWN_RECIPIENT: &str = "ada.reed.unknown@news.example";

/// Answers 550 for [`UNKNOWN_RECIPIENT`], and 451 for others until `is_accepting`. Both quote the
/// address.
#[derive(Default)]
struct MailServer(Mutex<MailServerState>);

#[derive(Default)]
struct MailServerState {
    is_accepting: bool,
    deferral_count: usize,
    refusal_count: usize,
    messages: Vec<Vec<u8>>,
}

impl Receiver for MailServer {
    fn check_recipient(&self, recipient: &Address) -> Result<(), Refusal> {
        let mut state = self.0.lock().unwrap();
        if recipient.as_str() == UNKNOWN_RECIPIENT {
            state.refusal_count += 1;
            return Err(Refusal::permanent(recipient.as_str()));
        }
        state.deferral_count += usize::from(!state.is_accepting);
        state.is_accepting.then_some(()).ok_or_else(|| Refusal::temporary(recipient.as_str()))
    }

    async fn receive(&self, mail: Mail) -> Result<(), Refusal> {
        self.0.lock().unwrap().messages.push(mail.message);
        Ok(())
    }
}

#[test]
fn greylisted_mail_is_retried_from_memory_and_refused_mail_is_not() {
    let (runtime, mail_server) = (Runtime::new().unwrap(), Arc::new(MailServer::default()));
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let port = listener.local_addr().unwrap().port();
    runtime.spawn(inbound::serve(listener, ServerOptions::default(), mail_server.clone()));
    let cluster = TestCluster::create(4, |_| {});
    for index in 0..4 {
        let result = cluster.edit_server_config(index, |config| {
            config.log_level = LogLevel::Trace;
            let smtp = config.mail.smtp.as_mut().unwrap();
            (smtp.port, smtp.first_retry_delay_ms, smtp.max_retry_delay_ms) = (port, 20, 50);
        });
        result.unwrap();
    }
    cluster.start_all();

    let [unknown_user, owner] = ["unknown_user", "owner"].map(|name| cluster.create_client(name));
    let refused = unknown_user.run(&["register", UNKNOWN_RECIPIENT]).expect_json(1);
    let deferred = owner.run(&["register", REPORTER]).expect_json(1);
    assert_eq!(refused, deferred, "the answer depends on the result of SMTP");
    let get_state = || mail_server.0.lock().unwrap();
    wait_until("each mail is deferred about ten times", || get_state().deferral_count >= 40);
    assert_address_is_not_stored(&cluster);
    assert!((3..=4).contains(&get_state().refusal_count));

    get_state().is_accepting = true;
    wait_until("the mails arrive", || get_state().messages.len() >= 3);
    let thread = get_state().messages.concat();
    owner.build_command(&["register", REPORTER]).with_stdin(&thread).run_json().expect_json(0);
}

//! The collector's mail sink. It speaks SMTP and keeps only the challenge codes, in memory.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::Stream;
use parking_lot::Mutex;
use qcf_mail::{
    code::Code,
    inbound::{self, Mail, Receiver, Refusal, ServerOptions},
    read::extract_codes_from_message,
};
use qcf_protocol::Address;
use tokio::{net::TcpListener, sync::watch};

/// 128 servers with 128 pooled connections each.
const MAX_CONNECTION_COUNT: usize = 16_384;
/// How long codes are kept without a subscriber. Mail can arrive before its subscription does.
const RETENTION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct MailSink(Mutex<HashMap<Address, Inbox>>);

struct Inbox {
    codes: watch::Sender<Vec<Code>>,
    last_use: Instant,
}

impl MailSink {
    /// Serves SMTP on `listener` until the future is dropped.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let options =
            ServerOptions { max_connections: MAX_CONNECTION_COUNT, ..ServerOptions::default() };
        inbound::serve(listener, options, self).await;
    }

    /// Yields the retained codes of `address`, and then new ones as they arrive.
    pub fn subscribe(&self, address: Address) -> impl Stream<Item = Vec<Code>> + use<> {
        let is_retained = |inbox: &Inbox| {
            inbox.codes.receiver_count() > 0 || inbox.last_use.elapsed() < RETENTION
        };
        self.0.lock().retain(|_, inbox| is_retained(inbox));
        let receiver = self.open_inbox(address).subscribe();
        futures::stream::unfold((receiver, 0), |(mut receiver, start)| async move {
            let codes =
                receiver.wait_for(|codes| codes.len() > start).await.ok()?[start..].to_vec();
            let end = start + codes.len();
            Some((codes, (receiver, end)))
        })
    }

    fn open_inbox(&self, address: Address) -> watch::Sender<Vec<Code>> {
        let (mut inboxes, last_use) = (self.0.lock(), Instant::now());
        let inbox =
            inboxes.entry(address).or_insert_with(|| Inbox { codes: Default::default(), last_use });
        inbox.last_use = last_use;
        inbox.codes.clone()
    }
}

impl Receiver for MailSink {
    fn check_recipient(&self, _: &Address) -> Result<(), Refusal> {
        Ok(())
    }

    async fn receive(&self, mail: Mail) -> Result<(), Refusal> {
        let new_codes = extract_codes_from_message(&mail.message);
        for recipient in mail.recipients {
            self.open_inbox(recipient).send_modify(|codes| codes.extend(&new_codes));
        }
        Ok(())
    }
}

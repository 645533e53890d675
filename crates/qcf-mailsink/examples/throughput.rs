//! Measures the sink with the challenge mails of 1,000 registrations from 40 servers' queues.

use std::time::{Duration, Instant, SystemTime};

use qcf_mail::{
    challenge::build_challenge_mail,
    code::Code,
    outbound::{MailQueue, SmtpConfig},
};
use qcf_mailsink::{MailSink, SinkConfig};
use qcf_protocol::address::Address;

const SERVER_COUNT: usize = 40;
const REGISTRATION_COUNT: usize = 1000;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir()?;
    let config = SinkConfig::new(([127, 0, 0, 1], 0).into(), directory.path().into());
    let sink = MailSink::bind(config).await?;
    let smtp_config = SmtpConfig::for_plaintext(sink.get_smtp_address());
    tokio::spawn(sink.serve());
    let sender = Address::parse("qcf@server.example")?;
    let queues = (0..SERVER_COUNT).map(|_| MailQueue::new(&smtp_config, sender.clone()));
    let queues = queues.collect::<Result<Vec<_>, _>>()?;

    let start = Instant::now();
    for user_index in 0..REGISTRATION_COUNT {
        let recipient = Address::parse(&format!("user{user_index}@example.org"))?;
        for (server_index, queue) in (0..).zip(&queues) {
            let code = Code { server_index, tag: [0; 8], mac: [0; 12] };
            let now = SystemTime::now();
            let message = build_challenge_mail(&sender, &recipient, &code, SERVER_COUNT, now);
            queue.enqueue(recipient.clone(), message);
        }
    }
    while queues.iter().any(|queue| queue.get_statistics().pending > 0) {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let sent_count: u64 = queues.iter().map(|queue| queue.get_statistics().sent).sum();
    let rate = sent_count as f64 / start.elapsed().as_secs_f64();
    println!("{sent_count} mails, {rate:.0} mails/s");
    Ok(())
}

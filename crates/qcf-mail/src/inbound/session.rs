//! The state machine of one SMTP session.

use std::{io, sync::Arc};

use qcf_protocol::address::Address;
use tokio::net::TcpStream;

use super::{
    Mail, Receiver, Refusal, ServerOptions,
    command::Command,
    connection::{Connection, TOO_LARGE_TEXT},
};

/// RFC 5321, 4.5.3.1.8.
const MAX_RECIPIENTS: usize = 100;
/// A session that sends this many commands without delivering a message is closed, so that it
/// cannot hold a connection slot for ever.
const MAX_COMMANDS_PER_MESSAGE: usize = 3 * MAX_RECIPIENTS;

pub(super) async fn run_session<R: Receiver>(
    stream: TcpStream,
    options: Arc<ServerOptions>,
    receiver: Arc<R>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut connection = Connection::new(stream, options.timeout);
    connection.write_reply(220, &format!("{} ESMTP", options.hostname)).await?;
    let end = Session::new(&mut connection, &options, &*receiver, options.tls.is_some()).run();
    if let (Step::StartTls, Some(acceptor)) = (end.await?, &options.tls) {
        // The state of the plaintext session is discarded (RFC 3207, 4.2).
        let mut connection = connection.start_tls(acceptor).await?;
        Session::new(&mut connection, &options, &*receiver, false).run().await?;
    }
    Ok(())
}

/// What follows a command.
enum Step {
    Reply(u16, String),
    /// The reply was sent early.
    Continue,
    StartTls,
    Close,
}

impl Step {
    fn reply(code: u16, text: &str) -> Self {
        Self::Reply(code, text.to_owned())
    }

    fn from_result(result: Result<(), Refusal>) -> Self {
        result.map_or_else(Self::from, |()| Self::reply(250, "OK"))
    }
}

impl From<Refusal> for Step {
    fn from(refusal: Refusal) -> Self {
        Self::Reply(refusal.code, refusal.text)
    }
}

struct Session<'a, R> {
    connection: &'a mut Connection,
    options: &'a ServerOptions,
    receiver: &'a R,
    offers_tls: bool,
    is_greeted: bool,
    transaction: Option<Mail>,
    command_count: usize,
}

impl<'a, R: Receiver> Session<'a, R> {
    fn new(
        connection: &'a mut Connection,
        options: &'a ServerOptions,
        receiver: &'a R,
        offers_tls: bool,
    ) -> Self {
        let (is_greeted, transaction, command_count) = (false, None, 0);
        Self { connection, options, receiver, offers_tls, is_greeted, transaction, command_count }
    }

    /// Runs until the connection is to be closed or upgraded.
    async fn run(mut self) -> io::Result<Step> {
        while self.command_count < MAX_COMMANDS_PER_MESSAGE {
            self.command_count += 1;
            match self.handle_next_command().await {
                Ok(Step::Reply(code, text)) => self.connection.write_reply(code, &text).await?,
                Ok(Step::Continue) => {}
                Err(error) if error.kind() == io::ErrorKind::TimedOut => break,
                end => return end,
            }
        }
        self.connection.write_reply(421, "Closing an idle or unproductive connection").await?;
        Ok(Step::Close)
    }

    async fn handle_next_command(&mut self) -> io::Result<Step> {
        let Some(line) = self.connection.read_command().await? else {
            return Ok(Step::reply(500, "Line too long"));
        };
        Ok(match Command::parse(&line) {
            Err(refusal) => refusal.into(),
            Ok(Command::Hello { is_extended }) => self.greet(is_extended),
            Ok(Command::Mail { sender, declared_bytes }) => {
                Step::from_result(self.begin_transaction(sender, declared_bytes))
            }
            Ok(Command::Recipient(recipient)) => Step::from_result(self.add_recipient(recipient)),
            Ok(Command::Data) => self.receive_message().await?,
            Ok(Command::Reset) => {
                self.transaction = None;
                Step::reply(250, "OK")
            }
            Ok(Command::NoOperation) => Step::reply(250, "OK"),
            Ok(Command::Verify) => Step::reply(252, "Cannot verify addresses"),
            Ok(Command::StartTls) if self.offers_tls => {
                self.connection.write_reply(220, "Ready to start TLS").await?;
                Step::StartTls
            }
            Ok(Command::StartTls) => Step::reply(502, "STARTTLS is not available"),
            Ok(Command::Quit) => {
                self.connection.write_reply(221, "Closing the connection").await?;
                Step::Close
            }
        })
    }

    fn greet(&mut self, is_extended: bool) -> Step {
        self.is_greeted = true;
        self.transaction = None;
        let mut text = self.options.hostname.clone();
        if is_extended {
            let max_bytes = self.options.max_message_bytes;
            text += &format!("\nSIZE {max_bytes}\nPIPELINING\n8BITMIME\nSMTPUTF8");
            text += if self.offers_tls { "\nSTARTTLS" } else { "" };
        }
        Step::Reply(250, text)
    }

    fn begin_transaction(
        &mut self,
        sender: Option<Address>,
        declared_bytes: u64,
    ) -> Result<(), Refusal> {
        if !self.is_greeted || self.transaction.is_some() {
            return Err(Refusal::new(503, "MAIL requires EHLO and no open transaction"));
        }
        if declared_bytes > self.options.max_message_bytes as u64 {
            return Err(Refusal::new(552, TOO_LARGE_TEXT));
        }
        self.transaction = Some(Mail { sender, recipients: Vec::new(), message: Vec::new() });
        Ok(())
    }

    fn add_recipient(&mut self, recipient: Address) -> Result<(), Refusal> {
        let mail =
            self.transaction.as_mut().ok_or_else(|| Refusal::new(503, "RCPT requires MAIL"))?;
        if mail.recipients.len() == MAX_RECIPIENTS {
            return Err(Refusal::new(452, "Too many recipients"));
        }
        self.receiver.check_recipient(&recipient)?;
        if !mail.recipients.contains(&recipient) {
            mail.recipients.push(recipient);
        }
        Ok(())
    }

    async fn receive_message(&mut self) -> io::Result<Step> {
        let Some(mail) = self.transaction.take_if(|mail| !mail.recipients.is_empty()) else {
            return Ok(Step::reply(503, "DATA requires an accepted recipient"));
        };
        self.connection.write_reply(354, "End the message with <CRLF>.<CRLF>").await?;
        let Some(message) = self.connection.read_message(self.options.max_message_bytes).await?
        else {
            return Ok(Step::Continue);
        };
        let result = self.receiver.receive(Mail { message, ..mail }).await;
        if result.is_ok() {
            self.command_count = 0;
        }
        Ok(Step::from_result(result))
    }
}

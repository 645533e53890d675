//! SMTP framing: command lines, message data and replies, each bounded in size and time.

use std::{io, time::Duration};

use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    time::{Instant, timeout, timeout_at},
};
use tokio_rustls::TlsAcceptor;

/// The 512 bytes of RFC 5321 (4.5.3.1.4), with room for extension parameters.
const MAX_COMMAND_BYTES: u64 = 1024;
/// Longer lines of a message are read in several pieces.
const MAX_PIECE_BYTES: u64 = 8192;

pub(super) const TOO_LARGE_TEXT: &str =
    "The message is too large; send it again without attachments or images";

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub(super) struct Connection {
    stream: BufReader<Box<dyn Stream>>,
    timeout: Duration,
}

impl Connection {
    pub(super) fn new(stream: impl Stream + 'static, timeout: Duration) -> Self {
        Self { stream: BufReader::new(Box::new(stream)), timeout }
    }

    /// Drops buffered plaintext, so that no command sent before the handshake runs after it.
    pub(super) async fn start_tls(self, acceptor: &TlsAcceptor) -> io::Result<Self> {
        let stream = timeout(self.timeout, acceptor.accept(self.stream.into_inner())).await??;
        Ok(Self::new(stream, self.timeout))
    }

    /// Writes a reply of one line for each line of `text`.
    pub(super) async fn write_reply(&mut self, code: u16, text: &str) -> io::Result<()> {
        let mut reply = String::new();
        let mut lines = text.split('\n').peekable();
        while let Some(line) = lines.next() {
            let separator = if lines.peek().is_some() { '-' } else { ' ' };
            reply += &format!("{code}{separator}{line}\r\n");
        }
        let write = async {
            self.stream.write_all(reply.as_bytes()).await?;
            self.stream.flush().await
        };
        timeout(self.timeout, write).await?
    }

    /// Returns the next command line, or `None` if it was too long and has been skipped.
    pub(super) async fn read_command(&mut self) -> io::Result<Option<Vec<u8>>> {
        let deadline = Instant::now() + self.timeout;
        let mut line = Vec::new();
        let mut is_complete = true;
        loop {
            self.read_piece(&mut line, MAX_COMMAND_BYTES, deadline).await?;
            if line.ends_with(b"\n") {
                return Ok(is_complete.then_some(line));
            }
            is_complete = false;
        }
    }

    /// Reads message data up to `CRLF . CRLF`; a bare LF never ends it (RFC 5321, 4.1.1.4).
    ///
    /// As soon as the message exceeds `max_bytes`, this replies 552, discards the rest and returns
    /// `None`. Closing the connection instead would make the sender retry for days.
    pub(super) async fn read_message(&mut self, max_bytes: usize) -> io::Result<Option<Vec<u8>>> {
        let deadline = Instant::now() + self.timeout;
        let mut message = Some(Vec::new());
        let mut piece = Vec::new();
        let mut last_bytes = *b"\r\n";
        loop {
            self.read_piece(&mut piece, MAX_PIECE_BYTES, deadline).await?;
            let content = match (&last_bytes, piece.as_slice()) {
                (b"\r\n", b".\r\n") => return Ok(message),
                (b"\r\n", [b'.', unstuffed @ ..]) => unstuffed,
                (_, content) => content,
            };
            for &byte in &piece[piece.len().saturating_sub(2)..] {
                last_bytes = [last_bytes[1], byte];
            }
            let Some(buffer) = &mut message else { continue };
            buffer.extend_from_slice(content);
            if matches!(last_bytes, [previous, b'\n'] if previous != b'\r') {
                buffer.insert(buffer.len() - 1, b'\r');
            }
            if buffer.len() > max_bytes {
                message = None;
                self.write_reply(552, TOO_LARGE_TEXT).await?;
            }
        }
    }

    /// Replaces `piece` with the bytes up to and including the next LF, at most `max_bytes`.
    async fn read_piece(
        &mut self,
        piece: &mut Vec<u8>,
        max_bytes: u64,
        deadline: Instant,
    ) -> io::Result<()> {
        piece.clear();
        // `timeout_at` does not expire while data keeps being ready.
        if Instant::now() >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let mut limited = (&mut self.stream).take(max_bytes);
        match timeout_at(deadline, limited.read_until(b'\n', piece)).await?? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}

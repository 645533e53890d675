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
    "The message is too large; send it again without attachments or large images";

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub(super) struct Connection {
    stream: BufReader<Box<dyn Stream>>,
    /// Replies wait here while pipelined commands are at hand (RFC 2920, 3.2).
    replies: String,
    timeout: Duration,
}

impl Connection {
    pub(super) fn new(stream: impl Stream + 'static, timeout: Duration) -> Self {
        Self { stream: BufReader::new(Box::new(stream)), replies: String::new(), timeout }
    }

    /// Drops buffered plaintext, so that no command sent before the handshake runs after it.
    pub(super) async fn start_tls(self, acceptor: &TlsAcceptor) -> io::Result<Self> {
        let stream = timeout(self.timeout, acceptor.accept(self.stream.into_inner())).await??;
        Ok(Self::new(stream, self.timeout))
    }

    /// Queues a reply of one line for each line of `text`. It is written before a read would block.
    pub(super) fn queue_reply(&mut self, code: u16, text: &str) {
        let mut lines = text.split('\n').peekable();
        while let Some(line) = lines.next() {
            let separator = if lines.peek().is_some() { '-' } else { ' ' };
            self.replies += &format!("{code}{separator}{line}\r\n");
        }
    }

    pub(super) async fn flush_replies(&mut self) -> io::Result<()> {
        if self.replies.is_empty() {
            return Ok(());
        }
        let replies = std::mem::take(&mut self.replies);
        let write = async {
            self.stream.write_all(replies.as_bytes()).await?;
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
            append_piece(buffer, content);
            if buffer.len() > max_bytes {
                message = None;
                self.queue_reply(552, TOO_LARGE_TEXT);
            }
        }
    }

    /// Reads the `size` bytes of a BDAT command, and appends them to `message` if there is one.
    pub(super) async fn read_chunk(
        &mut self,
        size: u64,
        mut message: Option<&mut Vec<u8>>,
    ) -> io::Result<()> {
        let deadline = Instant::now() + self.timeout;
        let (mut remaining_size, mut piece) = (size, Vec::new());
        while remaining_size > 0 {
            self.read_piece(&mut piece, remaining_size.min(MAX_PIECE_BYTES), deadline).await?;
            remaining_size -= piece.len() as u64;
            if let Some(message) = &mut message {
                append_piece(message, &piece);
            }
        }
        Ok(())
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
        if !self.stream.buffer().contains(&b'\n') {
            self.flush_replies().await?;
        }
        let mut limited = (&mut self.stream).take(max_bytes);
        match timeout_at(deadline, limited.read_until(b'\n', piece)).await?? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}

/// Appends `piece`, which has no LF but at its end, and turns a bare LF into CRLF.
fn append_piece(message: &mut Vec<u8>, piece: &[u8]) {
    message.extend_from_slice(piece);
    if piece.ends_with(b"\n") && !message.ends_with(b"\r\n") {
        message.insert(message.len() - 1, b'\r');
    }
}

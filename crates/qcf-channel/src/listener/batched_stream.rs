//! The TLS stream under a listener's HTTP/2 connection, which reads and writes in batches.

use std::{
    io::{self, IoSlice, Write},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::Instant,
};
use tokio_rustls::server::TlsStream;

use super::{bbr_restart::BbrRestarts, handshake::Socket};

/// Reading pauses after this many bytes until every decoded request has been accepted. Otherwise
/// the canceled requests that queue up during a stall of this process would exceed the reset limit.
const READ_QUOTA_BYTES: usize = 32 << 10;

/// `h2` flushes after every DATA frame, which would be a system call for each segment. This stream
/// leaves the records in rustls's buffer of 64 KiB until that is full or `h2` has nothing to add.
pub struct BatchedStream {
    stream: TlsStream<Socket>,
    /// Present at a relay.
    restarts: Option<BbrRestarts>,
    /// The bytes that were read since the owner last reset this.
    read_bytes: Arc<AtomicUsize>,
    has_written_since_flush: bool,
}

impl BatchedStream {
    pub fn new(
        stream: TlsStream<Socket>,
        restarts: Option<BbrRestarts>,
        read_bytes: Arc<AtomicUsize>,
    ) -> Self {
        Self { stream, restarts, read_bytes, has_written_since_flush: false }
    }

    fn poll_write_records(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(restarts) = &mut self.restarts {
            // A refused option costs only speed.
            let _ = restarts.update_sender(&self.stream.get_ref().0.stream, Instant::now());
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// Encrypts as much of `slices` as fits the buffer.
    fn buffer_plaintext(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let byte_count = self.stream.get_mut().1.writer().write_vectored(slices)?;
        self.has_written_since_flush |= byte_count > 0;
        Ok(byte_count)
    }
}

impl AsyncRead for BatchedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read_bytes.load(Ordering::Relaxed) >= READ_QUOTA_BYTES {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let filled_before = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.read_bytes.fetch_add(buffer.filled().len() - filled_before, Ordering::Relaxed);
        result
    }
}

impl AsyncWrite for BatchedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let byte_count @ 1.. = self.buffer_plaintext(slices)? {
            return Poll::Ready(Ok(byte_count));
        }
        let flush = self.poll_write_records(context)?;
        match self.buffer_plaintext(slices)? {
            0 if flush.is_pending() => Poll::Pending,
            byte_count => Poll::Ready(Ok(byte_count)),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// The first flush after a write only wakes the task. `h2` flushes in each of its polls.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.has_written_since_flush) {
            context.waker().wake_by_ref();
            return Poll::Ready(Ok(()));
        }
        self.poll_write_records(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

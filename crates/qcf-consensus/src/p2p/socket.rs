//! A TCP connection as the byte stream that the handshake and the encryption run on.

use std::{
    io::{self, Cursor},
    time::Duration,
};

use commonware_runtime::{Error, IoBufMut, IoBufs, Sink, Stream};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader, Chain},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::timeout,
};

/// A connection on which no byte arrives for this long is closed. That discards what was queued for
/// a peer that is paused or cut off, which would delay the current messages when it returns.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const READ_BUFFER_SIZE: usize = 64 << 10;
/// A socket with this many unsent bytes takes no more, so a later vote overtakes the rest even if a link
/// has just become slower than its window assumes.
#[cfg(target_os = "linux")]
const MAX_UNSENT_SIZE: u32 = 16 << 10;

pub(super) struct SocketReader(BufReader<Chain<Cursor<Vec<u8>>, OwnedReadHalf>>);

pub(super) struct SocketWriter {
    inner: OwnedWriteHalf,
    /// Called before the next write.
    pub(super) on_write: Option<Box<dyn FnOnce() + Send + Sync>>,
}

/// `prefix` holds the bytes that were already read from `stream`.
pub(super) fn split_socket(
    stream: TcpStream,
    prefix: Vec<u8>,
) -> io::Result<(SocketReader, SocketWriter)> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_SIZE)?;
    // A close then discards the unsent bytes.
    stream.set_zero_linger()?;
    let (reader, writer) = stream.into_split();
    let reader = BufReader::with_capacity(READ_BUFFER_SIZE, Cursor::new(prefix).chain(reader));
    Ok((SocketReader(reader), SocketWriter { inner: writer, on_write: None }))
}

impl Stream for SocketReader {
    async fn recv(&mut self, size: usize) -> Result<IoBufs, Error> {
        let (mut buffer, mut read_size) = (IoBufMut::zeroed(size), 0);
        while read_size < size {
            match timeout(SILENCE_TIMEOUT, self.0.read(&mut buffer.as_mut()[read_size..])).await {
                Ok(Ok(part_size @ 1..)) => read_size += part_size,
                Ok(_) => return Err(Error::RecvFailed),
                Err(_) => return Err(Error::Timeout),
            }
        }
        Ok(buffer.freeze().into())
    }

    fn peek(&self, max_size: usize) -> &[u8] {
        let buffered = self.0.buffer();
        &buffered[..max_size.min(buffered.len())]
    }
}

impl Sink for SocketWriter {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        if let Some(on_write) = self.on_write.take() {
            on_write();
        }
        self.inner.write_all_buf(&mut bytes.into()).await.map_err(|_| Error::SendFailed)
    }
}

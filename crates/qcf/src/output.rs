//! Writes to standard output and standard error, which must not keep a stopped command from exiting.

use std::{
    io::{self, Write},
    os::fd::AsFd,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::runtime::has_termination_signal;

const POLL_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
/// After a termination signal, a stream may take nothing for this many timeouts in a row, which is 5 s.
const MAX_TIMEOUT_COUNT: u32 = 50;
/// `PIPE_BUF`: a writable pipe takes this many bytes without blocking.
const CHUNK_SIZE: usize = if cfg!(target_os = "linux") { 4096 } else { 512 };

pub fn write_stdout(text: &str) -> io::Result<()> {
    static TIMEOUT_COUNT: AtomicU32 = AtomicU32::new(0);
    write_line(io::stdout().lock(), text, &TIMEOUT_COUNT)
}

pub fn write_stderr(text: &str) -> io::Result<()> {
    static TIMEOUT_COUNT: AtomicU32 = AtomicU32::new(0);
    write_line(io::stderr().lock(), text, &TIMEOUT_COUNT)
}

/// `timeout_count` outlasts the call, so that many lines for a blocked stream cost one wait.
fn write_line(
    mut stream: impl Write + AsFd,
    text: &str,
    timeout_count: &AtomicU32,
) -> io::Result<()> {
    for chunk in [text, "\n"].concat().as_bytes().chunks(CHUNK_SIZE) {
        loop {
            let is_blocked = timeout_count.load(Relaxed) >= MAX_TIMEOUT_COUNT;
            let timeout = if is_blocked { Timespec::default() } else { POLL_TIMEOUT };
            match poll(&mut [PollFd::new(&stream, PollFlags::OUT)], Some(&timeout)) {
                Ok(0) if is_blocked => {
                    return Err(io::Error::new(io::ErrorKind::TimedOut, "the output is blocked"));
                }
                Ok(0) => _ = timeout_count.fetch_add(has_termination_signal().into(), Relaxed),
                Err(rustix::io::Errno::INTR) => {}
                // The write reports any other failure.
                _ => break,
            }
        }
        stream.write_all(chunk).and_then(|()| stream.flush())?;
        timeout_count.store(0, Relaxed);
    }
    Ok(())
}

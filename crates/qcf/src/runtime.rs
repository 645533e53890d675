//! The async runtime, signals and resource limits of a command.

use std::{
    io,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    time::UNIX_EPOCH,
};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::signal::unix::{SignalKind, signal};

use crate::outcome::CommandError;

/// Is set by SIGINT and SIGTERM, once the command handles them.
static TERMINATION_FLAG: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Runs `future` on a new multi-threaded runtime, without waiting for its background tasks.
pub fn block_on<T>(
    future: impl Future<Output = Result<T, CommandError>>,
) -> Result<T, CommandError> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

/// Installs handlers for SIGINT and SIGTERM, and returns a future that ends when one arrives.
pub fn listen_for_termination() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    register_flag(&TERMINATION_FLAG)?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Records SIGINT and SIGTERM, so that blocking code can clean up before it exits.
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    pub fn install() -> io::Result<Self> {
        let flag = Arc::new(AtomicBool::new(false));
        register_flag(&flag)?;
        register_flag(&TERMINATION_FLAG)?;
        Ok(Self(flag))
    }

    /// Fails once a signal has arrived.
    pub fn check(&self) -> anyhow::Result<()> {
        anyhow::ensure!(!self.0.load(Ordering::Relaxed), "interrupted by a signal");
        Ok(())
    }
}

/// Returns whether the command has handled a SIGINT or SIGTERM.
pub(crate) fn has_termination_signal() -> bool {
    TERMINATION_FLAG.load(Ordering::Relaxed)
}

fn register_flag(flag: &Arc<AtomicBool>) -> io::Result<()> {
    [SIGINT, SIGTERM]
        .into_iter()
        .try_for_each(|signal| signal_hook::flag::register(signal, flag.clone()).map(drop))
}

/// Returns the local clock in Unix milliseconds, or 0 if it is set before 1970.
pub fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Raises the soft limit on open files to the hard limit. The common default of 1,024 is too low
/// for a server or a relay. A failure leaves the limit unchanged.
pub(crate) fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Keeps a crash or SIGQUIT from writing the process's memory, with its keys and notes, to a file.
pub(crate) fn disable_core_dumps() -> io::Result<()> {
    // Linux ignores the limit if it pipes core dumps to a program.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?)
}

//! The threads and panics of a process that runs for months: a server, a relay or a mix.

use std::{
    cell::Cell,
    convert::Infallible,
    panic::{self, AssertUnwindSafe},
    time::Duration,
};

use anyhow::Context;

/// Well below the 10 s after which tokio ends an idle blocking thread.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);

thread_local! {
    static IS_PANIC_CAUGHT: Cell<bool> = const { Cell::new(false) };
}

/// Makes a panic in any thread or task end the process with exit code 1, for its service manager to
/// restart. It would otherwise keep running, and report no fault, without that task.
pub fn exit_on_panic() {
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        print_panic(info);
        if !IS_PANIC_CAUGHT.get() {
            std::process::exit(1);
        }
    }));
}

/// Runs a `step` that parses a stranger's input, and returns `None` if it panics. Such a panic does
/// not end the process, or one request could stop every server. So `step` must leave no shared state
/// half changed.
pub(crate) fn catch_panic<T>(step: impl FnOnce() -> T) -> Option<T> {
    let was_caught = IS_PANIC_CAUGHT.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(step));
    IS_PANIC_CAUGHT.set(was_caught);
    result.ok()
}

/// Starts rayon's global pool. Its first use would otherwise do that, and if a thread could not
/// start then, every later use would panic.
pub fn start_thread_pool() -> anyhow::Result<()> {
    rayon::ThreadPoolBuilder::new().build_global().context("cannot start the thread pool")
}

/// Keeps one blocking thread of the current runtime alive. While tokio has one, it queues a blocking
/// task for which no thread can start, instead of panicking.
pub async fn keep_blocking_thread() -> Infallible {
    loop {
        let _ = tokio::task::spawn_blocking(|| ()).await;
        tokio::time::sleep(KEEP_ALIVE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::{env, process::Command};

    use super::*;

    const CHILD_VARIABLE: &str = "QCF_TEST_PANIC";

    /// Runs itself in a child process, since the hook is global.
    #[tokio::test]
    async fn a_panic_in_a_detached_task_ends_the_process_and_a_caught_one_does_not() {
        if env::var_os(CHILD_VARIABLE).is_some() {
            exit_on_panic();
            assert_eq!(catch_panic(|| -> u8 { panic!("a caught panic") }), None);
            drop(tokio::spawn(async { panic!("a detached panic") }));
            return tokio::task::yield_now().await;
        }
        let output = Command::new(env::current_exe().unwrap())
            .args(["--nocapture", "daemon::tests::a_panic_in_a_detached_task"])
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("a detached panic"), "{output:?}");
    }
}

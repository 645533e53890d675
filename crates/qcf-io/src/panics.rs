//! Which panics end a server or a relay.

use std::{
    cell::Cell,
    future::poll_fn,
    panic::{self, AssertUnwindSafe},
    pin::pin,
    task::Poll,
};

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

/// Runs a `step` that serves a stranger's request, and returns `None` if it panics. Such a panic does
/// not end the process, or one request could stop every server. So `step` must leave no shared state
/// half changed.
pub fn catch_panic<T>(step: impl FnOnce() -> T) -> Option<T> {
    let was_caught = IS_PANIC_CAUGHT.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(step));
    IS_PANIC_CAUGHT.set(was_caught);
    result.ok()
}

/// Like [`catch_panic`], for each poll of `future`.
pub async fn catch_future_panic<T>(future: impl Future<Output = T>) -> Option<T> {
    let mut future = pin!(future);
    poll_fn(|context| match catch_panic(|| future.as_mut().poll(context)) {
        Some(poll) => poll.map(Some),
        None => Poll::Ready(None),
    })
    .await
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
            .args(["--nocapture", "panics::tests::a_panic_in_a_detached_task"])
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("a detached panic"), "{output:?}");
    }

    #[tokio::test]
    async fn panic_after_a_wait_is_caught() {
        let parse_after_wait = async |text: &str| {
            tokio::task::yield_now().await;
            text.parse::<u8>().unwrap()
        };
        assert_eq!(catch_future_panic(parse_after_wait("7")).await, Some(7));
        assert_eq!(catch_future_panic(parse_after_wait("")).await, None);
    }
}

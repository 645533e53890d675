//! UniFFI, with a hook for the moment at which an app takes an asynchronous result.
//!
//! UniFFI serializes a result in the future's last poll. The app can still cancel the call after
//! that poll, and UniFFI then frees the bytes without running any code of the library.
//!
//! `qcf-ffi` depends on this crate under the name `uniffi`, so the code that UniFFI's macros generate
//! calls the three functions below in place of UniFFI's own. Everything else is re-exported.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
pub use uniffi::*;

type CompletionHook = Arc<Mutex<Option<Box<dyn FnOnce() + Send>>>>;

/// By the raw handle of each future that has not been freed.
static COMPLETION_HOOKS: Mutex<BTreeMap<u64, CompletionHook>> = Mutex::new(BTreeMap::new());

tokio::task_local! {
    static CURRENT_HOOK: CompletionHook;
}

/// Runs `hook` when the app takes the result of the current call, after which nothing suspends the
/// app's task. If the app cancels the call instead, drops `hook` before the cancellation ends. Both
/// happen on the app's thread.
///
/// # Panics
///
/// Outside the body of an exported `async fn`.
pub fn set_completion_hook(hook: impl FnOnce() + Send + 'static) {
    CURRENT_HOOK.with(|current| *current.lock() = Some(Box::new(hook)));
}

#[doc(hidden)]
pub fn rust_future_new<F, T, Tag>(future: F, tag: Tag) -> Handle
where
    F: UniffiCompatibleFuture<std::result::Result<T, LiftArgsError>> + 'static,
    T: FutureLowerReturn<Tag> + 'static,
{
    let hook = CompletionHook::default();
    // Unboxed, the scope would copy the future on the app's stack, which can be 512 kB.
    let handle = uniffi::rust_future_new(CURRENT_HOOK.scope(hook.clone(), Box::pin(future)), tag);
    COMPLETION_HOOKS.lock().insert(handle.as_raw(), hook);
    handle
}

#[doc(hidden)]
#[allow(unsafe_code)]
pub mod ffi {
    pub use uniffi::ffi::*;

    use crate::COMPLETION_HOOKS;

    /// # Safety
    ///
    /// As for [`uniffi::ffi::rust_future_complete`].
    pub unsafe fn rust_future_complete<FfiType: FfiDefault>(
        handle: Handle,
        out_status: &mut RustCallStatus,
    ) -> FfiType {
        let entry = COMPLETION_HOOKS.lock().remove(&handle.as_raw());
        if let Some(hook) = entry.and_then(|hook| hook.lock().take()) {
            hook();
        }
        // SAFETY: the arguments and the contract are the caller's.
        unsafe { uniffi::ffi::rust_future_complete(handle, out_status) }
    }

    /// # Safety
    ///
    /// As for [`uniffi::ffi::rust_future_free`].
    pub unsafe fn rust_future_free<FfiType>(handle: Handle) {
        // Removed first, since another future may reuse the handle. Dropped outside the map's lock,
        // since a hook's destructor may block.
        let _entry = COMPLETION_HOOKS.lock().remove(&handle.as_raw());
        // SAFETY: the argument and the contract are the caller's.
        unsafe { uniffi::ffi::rust_future_free::<FfiType>(handle) }
    }
}

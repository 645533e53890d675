//! Undoes a cancelled change of secret, and keeps an undo that has failed for the client's next call.

use std::sync::Arc;

use parking_lot::Mutex;
use qcf_client::SecretChange;
use tokio::{sync::OwnedMutexGuard, task::block_in_place};

use crate::error::{QcfError, Result};

/// A change of secret whose result the app has not taken. A drop undoes it, and then releases the lock.
pub struct PendingSecret {
    change: Option<SecretChange>,
    undo: Arc<SecretUndo>,
    _lock: OwnedMutexGuard<()>,
}

/// The cancelled change of one client that has not been undone yet.
#[derive(Default)]
pub struct SecretUndo(Mutex<Option<SecretChange>>);

impl PendingSecret {
    /// `undo` has been finished under `lock`.
    pub fn new(change: SecretChange, undo: Arc<SecretUndo>, lock: OwnedMutexGuard<()>) -> Self {
        Self { change: Some(change), undo, _lock: lock }
    }

    pub fn keep(mut self) {
        self.change.take().into_iter().for_each(SecretChange::keep);
    }
}

impl Drop for PendingSecret {
    fn drop(&mut self) {
        if let Some(change) = self.change.take() {
            *self.undo.0.lock() = Some(change);
            // A cancellation cannot return the error, so the next call does.
            let _ = self.undo.finish();
        }
    }
}

impl SecretUndo {
    /// Restores the old secret if a cancelled change still stands, which blocks on the disk.
    pub fn finish(&self) -> Result<()> {
        if self.0.try_lock().is_some_and(|change| change.is_none()) {
            return Ok(());
        }
        block_in_place(|| {
            let mut change = self.0.lock();
            change.iter_mut().try_for_each(SecretChange::undo).map_err(|error| {
                QcfError::Storage(format!(
                    "a cancelled change of secret has not been undone, so keep both secrets until a \
                     call of this client succeeds: {error}"
                ))
            })?;
            *change = None;
            Ok(())
        })
    }
}

impl Drop for SecretUndo {
    /// A garbage collector may run this after the app has opened the profile with the new secret and
    /// discarded the old one, so it must not undo the change.
    fn drop(&mut self) {
        self.0.get_mut().take().into_iter().for_each(SecretChange::keep);
    }
}

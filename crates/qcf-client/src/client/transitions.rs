//! Stores the transitions to later epochs as they arrive, so that an interrupted call keeps them.

use tokio::sync::oneshot;

use super::Client;

impl Client {
    /// Runs `future` without delaying it, and returns once the transitions that the core has
    /// verified meanwhile are in the profile.
    pub(crate) async fn store_transitions_during<T>(&self, future: impl Future<Output = T>) -> T {
        let mut networks = self.core.subscribe_to_network();
        let (end_sender, mut end_receiver) = oneshot::channel::<()>();
        let run_future = async {
            let _end_sender = end_sender;
            future.await
        };
        let store_transitions = async {
            loop {
                tokio::select! {
                    biased;
                    Ok(()) = networks.changed() => {}
                    _ = &mut end_receiver => return,
                }
                let network = networks.borrow_and_update().clone();
                // Transitions can be downloaded again, and the call's own writes report a failing disk.
                let stored = self.profile.run_blocking(move |profile| {
                    profile.write(|transaction| transaction.store_network(&network))
                });
                let _ = stored.await;
            }
        };
        tokio::join!(run_future, store_transitions).0
    }
}

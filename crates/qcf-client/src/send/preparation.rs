//! The proof of work for the next send, while its user is still typing.

use crate::{Client, Error, core::Refusal};

impl Client {
    /// Does the proof of work for the next send of this client, and for its codename backup. That send then
    /// skips it for at least 30 minutes. The work depends on neither the recipient nor the note.
    ///
    /// It gets the terms of a send first, which shows a watcher of the connection that the user is about
    /// to write. So call it only if she has asked for it, and has been told that. The inner error says why
    /// the network would refuse a send now.
    pub async fn prepare_send(&self) -> Result<Result<(), Refusal>, Error> {
        self.check_proxy().await?;
        let has_codename = self.profile.run_blocking(|profile| profile.has_codename()).await?;
        let prepare = async {
            let (operation, record_count) =
                (self.core.start_operation(), 1 + usize::from(has_codename));
            Ok(operation.prepare_work(record_count, &self.prepared_work).await)
        };
        self.store_transitions_during(Box::pin(prepare)).await
    }
}

//! Sends each form at most once. Without JavaScript, a double click posts it twice.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use qcf_client::{Digest, Error, Outcome, SendReport};
use qcf_crypto::hash::hash_labeled;
use tokio::sync::OnceCell;

const MAX_REMEMBERED_FORM_COUNT: usize = 256;

/// The ids of the records that the latest forms created, by the hash of the form's fields.
#[derive(Default)]
pub struct Submissions(Mutex<VecDeque<(Digest, Arc<OnceCell<Digest>>)>>);

impl Submissions {
    /// Runs `send` unless a form with the same `fields` has created a record, and returns that
    /// record's id. An error says why nothing will arrive. Closing the tab does not cancel the
    /// send.
    pub async fn send_once(
        &self,
        fields: &[&str],
        send: impl Future<Output = Result<SendReport, Error>> + Send + 'static,
    ) -> Result<Digest, String> {
        let cell = self.get_cell(hash_labeled("qcf-ui-form", &fields));
        let send = async || {
            let report = send.await.map_err(|error| format!("Nothing was sent: {error}."))?;
            match report.outcome {
                Outcome::Refused(cause) => Err(format!(
                    "Refused: {cause}. Nothing will arrive, so it is safe to send again."
                )),
                _ => report.id.ok_or_else(|| "Nothing was sent.".to_owned()),
            }
        };
        let task = tokio::spawn(async move { cell.get_or_try_init(send).await.copied() });
        task.await.map_err(|error| {
            format!("Internal error: {error}. Look under Sent before you send again.")
        })?
    }

    fn get_cell(&self, key: Digest) -> Arc<OnceCell<Digest>> {
        let mut cells = self.0.lock();
        if let Some((_, cell)) = cells.iter().find(|(other, _)| *other == key) {
            return cell.clone();
        }
        let cell = Arc::new(OnceCell::new());
        cells.truncate(MAX_REMEMBERED_FORM_COUNT - 1);
        cells.push_front((key, cell.clone()));
        cell
    }
}

//! How a caller follows a send.

use std::{fmt, sync::Arc, time::Duration};

use qcf_protocol::Digest;

/// How to send. The default waits for the receipt.
///
/// ```no_run
/// # use qcf_client::{Client, Draft, SendOptions};
/// # async fn run(client: Client, draft: Draft) -> Result<(), Box<dyn std::error::Error>> {
/// // Returns once the network has accepted the note. A later `Client::sync` collects the receipt.
/// let options = SendOptions::default().without_waiting();
/// let report = client.send_with_options(&draft, &options, std::future::pending()).await?;
/// # Ok(())
/// # }
/// ```
#[derive(Clone, Default)]
pub struct SendOptions {
    pub(super) skips_receipt: bool,
    pub(super) allows_several_records: bool,
    pub(super) expected_version: Option<Digest>,
    on_progress: Option<Arc<dyn Fn(SendProgress) + Send + Sync>>,
    on_upload_end: Option<Arc<dyn Fn() + Send + Sync>>,
}

/// The steps of a send, in order. `Display` describes each in English.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendProgress {
    /// Getting a fresh checkpoint, and the keys of a slot.
    Connecting,
    /// Doing the proof of work. Deleting the draft still cancels the send.
    Working { percent: u8 },
    /// The note is in the outbox entry `id`, and may have left the device.
    Uploading { id: Digest },
    /// A quorum of servers has accepted the envelope, and that of its backup, so the app may quit. The record is
    /// not saved yet.
    Accepted { id: Digest, receipt_due_ms: u64, time_until_due: Duration },
}

impl SendOptions {
    /// Returns [`Outcome::Unknown`](crate::Outcome) once the network has accepted the envelope. A later
    /// sync, watch or [`Client::resolve_outbox`](crate::Client::resolve_outbox) collects the receipt.
    pub fn without_waiting(self) -> Self {
        Self { skips_receipt: true, ..self }
    }

    /// Lets the note take up to four records. Have the user confirm
    /// [`NoteSize::describe_cost`](super::NoteSize::describe_cost) first.
    pub fn with_several_records(self) -> Self {
        Self { allows_several_records: true, ..self }
    }

    /// Names the [version](super::Draft::get_version) that the caller has last read or stored. The send then fails with
    /// [`InputError::DraftChanged`](crate::InputError) instead of replacing another editor's text.
    pub fn with_expected_version(self, expected_version: Digest) -> Self {
        Self { expected_version: Some(expected_version), ..self }
    }

    /// Calls `on_progress` on the task that runs the send. It must return at once.
    pub fn with_progress(self, on_progress: impl Fn(SendProgress) + Send + Sync + 'static) -> Self {
        Self { on_progress: Some(Arc::new(on_progress)), ..self }
    }

    /// Calls `on_upload_end` like `on_progress`, once the uploads of the record and its backup have ended,
    /// accepted or not, and the send only waits for receipts.
    pub fn with_upload_end(self, on_upload_end: impl Fn() + Send + Sync + 'static) -> Self {
        Self { on_upload_end: Some(Arc::new(on_upload_end)), ..self }
    }

    pub(super) fn report_upload_end(&self) {
        self.on_upload_end.iter().for_each(|on_upload_end| on_upload_end());
    }

    pub(super) fn report_progress(&self, progress: SendProgress) {
        self.on_progress.iter().for_each(|on_progress| on_progress(progress));
    }
}

impl fmt::Display for SendProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Connecting => formatter.write_str("waiting for the network"),
            Self::Working { percent } => {
                write!(formatter, "computing the proof of work that limits spam: {percent}%")
            }
            Self::Uploading { .. } => {
                formatter.write_str("waiting for the network to accept the note")
            }
            Self::Accepted { time_until_due, .. } => {
                formatter.write_str("accepted, so you are done; the delivery takes about ")?;
                match time_until_due.as_secs() + 1 {
                    seconds @ ..90 => write!(formatter, "{seconds} s"),
                    seconds => write!(formatter, "{} minutes", seconds.div_ceil(60)),
                }
            }
        }
    }
}

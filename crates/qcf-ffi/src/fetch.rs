//! Fetching, syncing and watching.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use qcf_client::{FetchOptions, Freshness, Mailbox, ReportGuard};

use crate::{
    client::Client,
    completeness::{Completeness, KeyStatus, format_request_id},
    convert::parse_id,
    error::{QcfError, Result},
    message::{Message, convert_messages},
    queue::SyncUpload,
};

/// The result of a fetch or a sync.
#[derive(uniffi::Record)]
pub struct FetchReport {
    /// The request whose reply mailbox was read first; absent for the profile's own mailbox.
    pub request_id: Option<String>,
    /// If false, the messages are verified but later ones may exist: show `completeness` to the
    /// user. It covers the mailboxes that the call had to read.
    pub is_fresh: bool,
    /// The agreed time of the checkpoint, in Unix milliseconds.
    pub time_ms: u64,
    /// The messages that no earlier call has reported, oldest first. They are in the inbox too.
    pub messages: Vec<Message>,
    /// The state of the whole profile after this fetch.
    pub completeness: Completeness,
    /// The periods of the warnings in `completeness`.
    pub missed_periods: Vec<u32>,
    /// That of `completeness`.
    pub key_status: Option<KeyStatus>,
    pub bytes_received: u64,
    /// Whether a congested relay has deferred this sync. Ask for a wake-up in
    /// `completeness.next_sync_ms - time_ms`; no relay can defer the next call.
    #[uniffi(default = false)]
    pub is_deferred: bool,
    /// Present for a sync.
    #[uniffi(default = None)]
    pub upload: Option<SyncUpload>,
}

/// Counts of records, which never decrease during a fetch.
#[derive(uniffi::Record)]
pub struct FetchProgress {
    pub total_count: u64,
    pub downloaded_count: u64,
    /// May stay below `total_count`, since a fetch downloads up to 31 earlier records of a mailbox
    /// again and does not decrypt them. Only the call's return marks its end.
    pub decrypted_count: u64,
}

/// Is called on a thread of the library, and must return at once.
#[uniffi::export(with_foreign)]
pub trait FetchListener: Send + Sync {
    fn on_progress(&self, progress: FetchProgress);
}

/// Is called on a thread of the library.
#[uniffi::export(with_foreign)]
pub trait MessageListener: Send + Sync {
    /// Receives each message of a fetch's report as soon as it is decrypted. It reaches the inbox up
    /// to a second later, so one that a cancelled or concurrent fetch has shown can come again.
    fn on_messages(&self, messages: Vec<Message>);
}

/// Is called on a thread of the library, and must return at once.
#[uniffi::export(with_foreign)]
pub trait WatchListener: Send + Sync {
    /// Receives messages that are new to the profile.
    fn on_messages(&self, messages: Vec<Message>);
    /// A download has ended and is decrypted. Its messages came separately, and are not in `report`.
    fn on_fetched(&self, report: FetchReport);
    /// No server answered. The mailbox is fetched again at its next time.
    fn on_unreachable(&self, request_id: Option<String>, reason: String);
}

/// On drop, waits for a running callback and releases the listener. A cancelled fetch leaves a
/// decryption running, which must not enter the app's code after the call has ended.
struct ListenerGuard(Arc<Mutex<Option<Arc<dyn MessageListener>>>>);

#[uniffi::export]
impl Client {
    /// Reads every mailbox, or only that of the replies to `request_id`. Call it when the user asks.
    /// Servers can link mailboxes that are often read together, so a wake-up calls `sync`.
    ///
    /// After `time_budget_ms` and one more batch of decryptions, the fetch ends with a stale
    /// result, and the next one continues from there.
    #[uniffi::method(default(request_id = None, time_budget_ms = None, listener = None, message_listener = None))]
    pub async fn fetch(
        &self,
        request_id: Option<String>,
        time_budget_ms: Option<u32>,
        listener: Option<Arc<dyn FetchListener>>,
        message_listener: Option<Arc<dyn MessageListener>>,
    ) -> Result<FetchReport> {
        let mut options = create_options(time_budget_ms, listener);
        if let Some(id) = request_id {
            options = options.with_mailbox(Mailbox::Reply(parse_id(&id)?));
        }
        let call = self.run(|client| async move {
            let (options, _guard) = attach_message_listener(options, message_listener);
            Ok(guard_report(&client, client.fetch(&options).await?))
        });
        Ok(keep_report(call.await?))
    }

    /// Like `fetch` for the own mailbox and the reply mailboxes that are due. Call it at each
    /// wake-up, and ask for the next one in `completeness.next_sync_ms - time_ms`.
    ///
    /// It also makes one upload, which is a note of `queue_draft` or padding. Give it 15 s at least, and never
    /// let the time of a sync depend on the queue or on when the last one returned.
    #[uniffi::method(default(time_budget_ms = None, listener = None, message_listener = None))]
    pub async fn sync(
        &self,
        time_budget_ms: Option<u32>,
        listener: Option<Arc<dyn FetchListener>>,
        message_listener: Option<Arc<dyn MessageListener>>,
    ) -> Result<FetchReport> {
        let options = create_options(time_budget_ms, listener);
        let call = self.run(|client| async move {
            let (options, _guard) = attach_message_listener(options, message_listener);
            Ok(guard_report(&client, client.sync(&options).await?))
        });
        Ok(keep_report(call.await?))
    }

    /// Fetches every mailbox, each on its own random schedule, until it is cancelled or the profile
    /// fails.
    #[uniffi::method(default(mean_interval_ms = 10000))]
    pub async fn watch(
        &self,
        listener: Arc<dyn WatchListener>,
        mean_interval_ms: u32,
    ) -> Result<()> {
        use qcf_client::WatchEvent::{Fetched, Messages, Unreachable};
        if mean_interval_ms == 0 {
            return Err(QcfError::from_argument("mean_interval_ms", "expected at least 1"));
        }
        let on_event = move |event| match event {
            Messages(messages) => listener.on_messages(convert_messages(messages)),
            Fetched(report) => listener.on_fetched((*report).into()),
            Unreachable(mailbox, reason) => {
                listener.on_unreachable(format_request_id(mailbox), reason.to_string())
            }
            _ => {}
        };
        let mean_interval = Duration::from_millis(mean_interval_ms.into());
        self.run(|client| async move { match client.watch(mean_interval, on_event).await? {} })
            .await
    }
}

impl From<qcf_client::FetchReport> for FetchReport {
    fn from(report: qcf_client::FetchReport) -> Self {
        Self {
            is_deferred: report.is_deferred(),
            request_id: format_request_id(report.mailbox),
            is_fresh: report.freshness == Freshness::Fresh,
            time_ms: report.time_ms,
            messages: convert_messages(report.messages),
            missed_periods: report.completeness.list_missed_periods(),
            key_status: report.key_status.map(Into::into),
            completeness: report.completeness.into(),
            bytes_received: report.traffic.bytes_received,
            upload: report.upload.map(Into::into),
        }
    }
}

impl Drop for ListenerGuard {
    fn drop(&mut self) {
        self.0.lock().take();
    }
}

/// The app may cancel a call until it has taken the report.
fn guard_report(
    client: &qcf_client::Client,
    report: qcf_client::FetchReport,
) -> (ReportGuard, FetchReport) {
    (ReportGuard::new(client.get_profile(), &report.messages), report.into())
}

fn keep_report((guard, report): (ReportGuard, FetchReport)) -> FetchReport {
    uniffi::set_completion_hook(|| guard.keep());
    report
}

fn attach_message_listener(
    options: FetchOptions,
    listener: Option<Arc<dyn MessageListener>>,
) -> (FetchOptions, Option<ListenerGuard>) {
    let Some(listener) = listener else { return (options, None) };
    let listener = Arc::new(Mutex::new(Some(listener)));
    let guard = ListenerGuard(listener.clone());
    let on_messages = move |messages| {
        if let Some(listener) = &*listener.lock() {
            listener.on_messages(convert_messages(messages));
        }
    };
    (options.with_message_listener(on_messages), Some(guard))
}

fn create_options(
    time_budget_ms: Option<u32>,
    listener: Option<Arc<dyn FetchListener>>,
) -> FetchOptions {
    let mut options = FetchOptions::default();
    if let Some(time_budget_ms) = time_budget_ms {
        options = options.with_time_budget(Duration::from_millis(time_budget_ms.into()));
    }
    if let Some(listener) = listener {
        options = options.with_progress(move |progress| {
            listener.on_progress(FetchProgress {
                total_count: progress.total_count,
                downloaded_count: progress.downloaded_count,
                decrypted_count: progress.decrypted_count,
            });
        });
    }
    options
}

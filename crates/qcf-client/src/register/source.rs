//! Where challenge codes come from.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use async_trait::async_trait;
use parking_lot::Mutex;
use qcf_mail::read::{MaildirReader, extract_codes_from_message, read_codes};
use tokio::time::{Instant, sleep};

use super::Code;
use crate::blocking::run_blocking;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub type SourceError = Box<dyn std::error::Error + Send + Sync>;

/// Supplies codes. They may be repeated, false or from other registrations.
#[async_trait]
pub trait CodeSource: Send {
    /// Waits for further codes. Returns `None` if none will come.
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError>;

    /// Returns why the last poll could not read every message, if the source retries after that.
    fn get_poll_failure(&self) -> Option<String> {
        None
    }
}

/// Codes that are already at hand. The default has none, and so only has the challenges mailed.
#[derive(Default)]
pub struct FixedCodes(pub BTreeSet<Code>);

/// Watches a Maildir, which need not exist yet.
pub struct MaildirCodes {
    reader: Arc<Mutex<MaildirReader>>,
    directory: PathBuf,
    last_arrival: Instant,
    poll_failure: Option<String>,
}

impl FixedCodes {
    /// Finds the codes in pasted text or in one saved message.
    pub fn from_text(text: &str) -> Self {
        Self(extract_codes_from_message(text.as_bytes()))
    }

    /// Finds the codes in the contents of `.eml`, mbox or text files.
    pub fn from_files(contents: &[Vec<u8>]) -> Self {
        // Reading a slice does not fail.
        let read = |content: &Vec<u8>| read_codes(content.as_slice()).unwrap_or_default();
        Self(contents.iter().flat_map(read).collect())
    }
}

#[async_trait]
impl CodeSource for FixedCodes {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        Ok(Some(std::mem::take(&mut self.0)).filter(|codes| !codes.is_empty()))
    }
}

impl MaildirCodes {
    pub fn new(directory: PathBuf) -> Self {
        let reader = Arc::new(Mutex::new(MaildirReader::new(directory.clone())));
        Self { reader, directory, last_arrival: Instant::now(), poll_failure: None }
    }
}

#[async_trait]
impl CodeSource for MaildirCodes {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        loop {
            // The mails of one registration arrive together, so polling is fastest after an
            // arrival.
            sleep((self.last_arrival.elapsed() / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
                .await;
            let reader = self.reader.clone();
            let codes = run_blocking(move || reader.lock().read_new_codes()).await;
            let codes =
                codes.map_err(|error| format!("Maildir {}: {error}", self.directory.display()))?;
            self.poll_failure = self.reader.lock().get_read_failure();
            if !codes.is_empty() {
                self.last_arrival = Instant::now();
                return Ok(Some(codes));
            }
        }
    }

    fn get_poll_failure(&self) -> Option<String> {
        self.poll_failure.clone()
    }
}

//! A simulated phone that reconnects: it verifies its pages and, if it is sampled, trial-decrypts them.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
};

use qcf_client::{
    Content, Credential, Decryptor, Keyring,
    blocking::join_blocking,
    core::{FetchEvent, FetchPlan, Fetched, Freshness},
};
use qcf_protocol::{Digest, FreshnessProof, LogId, VerifiedPage};
use tokio::sync::oneshot;

use super::{
    PendingCredential, Shard,
    workload::{FetchTask, Task},
};
use crate::history::{
    DecryptedMessage, Encoded, Entry, FetchEntry, FetchOutcome, FetchedRange, Inbox, digest_leaves,
    digest_note,
};

const PHONE_THREAD_COUNT: usize = 4;

/// For each log, the position of its first page and the leaves of all pages in order of delivery.
type Deliveries = BTreeMap<LogId, (u64, Vec<Digest>)>;

impl Shard {
    pub(super) async fn run_fetch(
        self: Arc<Self>,
        mut task: Task,
        FetchTask { since_us, is_background, has_upload }: FetchTask,
        credential: Option<PendingCredential>,
    ) {
        let mut permit = self.fetch_permits.acquire().await;
        let (mut call, mut operation) = (self.start_call(&task), self.fetch_core.start_operation());
        let mut deferred_us = None;
        if is_background && let Ok(Some(delay)) = operation.check_deferral().await {
            drop((operation, permit));
            deferred_us = Some(task.at_us);
            task.at_us = self.clock.get_time_us() + delay.as_micros() as i64;
            self.clock.sleep_until_us(task.at_us).await;
            permit = self.fetch_permits.acquire().await;
            (call, operation) = (self.start_call(&task), self.fetch_core.start_operation());
        }
        let mut entry = FetchEntry {
            call,
            deferred_us,
            outcome: FetchOutcome::Failed,
            is_background,
            checkpoint: None,
            nonce: None,
            attested_nonce: None,
            ranges: Vec::new(),
            bytes_received: 0,
            inbox: None,
        };
        let credential = futures::future::OptionFuture::from(credential).await.flatten();
        let selector = self.core.get_network().select_mailbox(&task.address);
        let cursors = self.positions.get_cursors(task.mailbox, since_us);
        let plan = FetchPlan { cursors, ..FetchPlan::new(selector) };
        // The queue holds one mailbox at most.
        let (page_sender, pages) = mpsc::channel();
        let decryption = credential.map(|credential| {
            let (shard, cursors) = (self.clone(), plan.cursors.clone());
            tokio::task::spawn_blocking(move || shard.decrypt_pages(&credential, &cursors, pages))
        });

        if !is_background {
            operation.set_interactive();
        }
        let mut deliveries = Deliveries::new();
        let has_decryption = decryption.is_some();
        let receive_page = |event| {
            let FetchEvent::Page(page) = event else { return };
            let start = page.get_positions().start;
            let (_, leaves) =
                deliveries.entry(page.get_head().get_log()).or_insert((start, Vec::new()));
            leaves.extend(page.get_leaves());
            if has_decryption {
                drop(page_sender.send(page));
            }
        };
        let mut upload = None;
        let result = async {
            let (_download_guard, download_end) = oneshot::channel();
            if has_upload {
                // A sync dials for its upload once its read has connected, and otherwise makes none.
                operation.connect_for_terms().await?;
                upload = Some(tokio::spawn(self.clone().run_upload(task, download_end)));
            }
            operation.fetch(&plan, receive_page).await
        };
        let result = result.await;
        self.end_call(&mut entry.call, &operation);
        drop(page_sender);
        entry.bytes_received = operation.get_traffic().bytes_received;
        match result {
            Ok(fetched) => self.record_fetched(fetched, &plan, deliveries, &mut entry),
            Err(timeout_error) => {
                entry.call.error = Some(format!("no server gave {}", timeout_error.subject))
            }
        }
        if let Some(decryption) = decryption {
            entry.inbox = Some(join_blocking(decryption).await);
        }
        self.writer.write_entry(&Entry::Fetch(entry));
        drop((operation, permit));
        if let Some(upload) = upload {
            upload.await.expect("the upload of a simulated phone has panicked");
        }
    }

    /// Runs on its own threads, like a phone that has just woken up.
    fn decrypt_pages(
        &self,
        credential: &Credential,
        cursors: &BTreeMap<u32, u64>,
        pages: mpsc::Receiver<VerifiedPage>,
    ) -> Inbox {
        let decryptor =
            Decryptor::new(PHONE_THREAD_COUNT).expect("cannot start the phone's threads");
        let mut keyring = Keyring::new(&self.core.get_network());
        for (period, key) in &credential.keys {
            keyring.add_identity_key(&credential.address, *period, key);
        }
        let mut messages = Vec::new();
        for page in pages {
            let (log, positions) = (page.get_head().get_log(), page.get_positions());
            let cursor = cursors.get(&log.period).copied().unwrap_or(0);
            let start = cursor.clamp(positions.start, positions.end);
            let records = &page.get_records()[(start - positions.start) as usize..];
            for (index, content) in decryptor.decrypt_records(&keyring, log, records) {
                let (is_notice, note) = match content {
                    Content::Request { note, .. }
                    | Content::FollowUp { note, .. }
                    | Content::Reply { note, .. } => (false, note),
                    Content::Notice(_) => (true, String::new()),
                };
                let (position, note_digest) = (start + index as u64, digest_note(note.as_bytes()));
                messages.push(DecryptedMessage { log, position, is_notice, note_digest });
            }
        }
        Inbox { end_us: self.clock.get_time_us(), messages }
    }

    fn record_fetched(
        &self,
        fetched: Fetched,
        plan: &FetchPlan,
        mut deliveries: Deliveries,
        entry: &mut FetchEntry,
    ) {
        let Fetched { freshness, mailbox_heads, .. } = fetched;
        entry.outcome = match freshness {
            Freshness::Fresh => FetchOutcome::Fresh,
            Freshness::Stale => FetchOutcome::Stale,
        };
        match mailbox_heads.nonce.filter(|_| freshness == Freshness::Fresh) {
            Some((nonce, FreshnessProof::Block(proof))) => {
                entry.nonce = Some(Encoded((nonce, proof)))
            }
            Some((nonce, FreshnessProof::Attested(proof))) => {
                entry.attested_nonce = Some(Encoded((nonce, proof)))
            }
            None => {}
        }
        entry.checkpoint =
            Some(self.writer.write_checkpoint(mailbox_heads.checkpoint.get_checkpoint()));
        for head in &mailbox_heads.heads {
            let log = head.get_log();
            self.positions.observe_length(log, entry.call.end_us, head.get_length());
            let cursor = plan.cursors.get(&log.period).copied().unwrap_or(0);
            let (start, leaves) = deliveries.remove(&log).unwrap_or((cursor, Vec::new()));
            entry.ranges.push(FetchedRange {
                log,
                head: Encoded(head.get_proof().clone()),
                cursor,
                start,
                end: start + leaves.len() as u64,
                records_digest: digest_leaves(&leaves),
            });
        }
    }
}

//! The offline half of a read: runs the decryptions and commits that a [`CommitPlanner`] asks for.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{
    QueuedPage,
    commit::{Commit, CommitResult, Summary, SummaryMode, Update},
    commit_pacer::CommitPacer,
    commit_planner::{Changes, CommitPlanner},
    decryption::{BATCH_RECORDS_PER_THREAD, ProfileKeys, Trial, TriedPage},
    open_downloads::OpenDownloads,
    preview::Preview,
    session::SessionResult,
};
use crate::{Client, Decryptor, Error, Listing, Mailbox, ProfileError, blocking::run_blocking};

/// Whom a pipeline serves.
pub(super) enum Consumer {
    /// One session, whose only summary comes at the end. No decryption starts after `deadline`.
    /// `can_confirm` is that of each [`Commit`].
    Fetch { deadline: Option<Instant>, preview: Option<Arc<Preview>>, can_confirm: bool },
    /// Any number of sessions, with a summary after each commit.
    Watch,
}

pub(super) enum PipelineEvent {
    /// This many more records have been tried.
    Decrypted(u64),
    Summarized(Box<Summary>),
}

pub(super) struct Pipeline<'a> {
    client: &'a Client,
    decryptor: &'a Decryptor,
    consumer: Consumer,
    listing: Option<Listing>,
    /// It is emptied into `planner`, which has the bound.
    updates: mpsc::UnboundedReceiver<Update>,
    planner: CommitPlanner,
    pacer: CommitPacer,
    keys: ProfileKeys,
    /// Oldest first, without those that `collection` holds.
    trials: VecDeque<Trial>,
    collection: Option<BoxFuture<'static, Result<Collection, ProfileError>>>,
    commit: Option<BoxFuture<'static, (Changes, Result<CommitResult, ProfileError>)>>,
    /// Whether the last download of each mailbox was stored up to a fresh head.
    checks: BTreeMap<Mailbox, bool>,
    open_downloads: OpenDownloads,
    has_failed_session: bool,
    stored_sessions: Vec<SessionResult>,
}

/// The results of the oldest trials, and the other trials.
type Collection = (Vec<TriedPage>, VecDeque<Trial>);

impl<'a> Pipeline<'a> {
    /// Does all work that needs no page, which overlaps the connection to the relay.
    pub async fn start(
        client: &'a Client,
        consumer: Consumer,
        listing: Option<Listing>,
        updates: mpsc::UnboundedReceiver<Update>,
    ) -> Result<Self, Error> {
        let owner = client.clone();
        run_blocking(move || owner.get_decryptor().map(drop)).await?;
        let (decryptor, network) = (client.get_decryptor()?, client.core.get_network());
        // The first checkpoint needs these keys, and reports an invalid one.
        decryptor.spawn_job(move || drop(network.get_signing_keys(network.get_config().epoch)));
        let mut pipeline = Self {
            client,
            decryptor,
            consumer,
            listing,
            updates,
            planner: CommitPlanner::new(BATCH_RECORDS_PER_THREAD * decryptor.get_thread_count()),
            pacer: CommitPacer::default(),
            keys: ProfileKeys::default(),
            trials: VecDeque::new(),
            collection: None,
            commit: None,
            checks: BTreeMap::new(),
            open_downloads: OpenDownloads::default(),
            has_failed_session: false,
            stored_sessions: Vec::new(),
        };
        // A call decrypts one batch even without any time.
        pipeline.start_commit();
        Ok(pipeline)
    }

    pub async fn wait_for_event(&mut self) -> Result<PipelineEvent, Error> {
        loop {
            let pause_end = self.start_tasks();
            let commit_time =
                pause_end.or(self.planner.get_commit_time()).filter(|_| self.commit.is_none());
            tokio::select! {
                biased;
                Some(update) = self.updates.recv() => self.add_update(update),
                Some(collection) = OptionFuture::from(self.collection.as_mut()) => {
                    return Ok(PipelineEvent::Decrypted(self.finish_collection(collection?)));
                }
                Some((changes, result)) = OptionFuture::from(self.commit.as_mut()) => {
                    if let Some(summary) = self.finish_commit(changes, result)? {
                        return Ok(PipelineEvent::Summarized(Box::new(summary)));
                    }
                }
                Some(()) = OptionFuture::from(commit_time.map(sleep_until)) => {}
            }
        }
    }

    /// Returns the sessions whose every update is committed.
    pub fn take_stored_sessions(&mut self) -> Vec<SessionResult> {
        std::mem::take(&mut self.stored_sessions)
    }

    fn add_update(&mut self, update: Update) {
        if let Update::Finish(session, _) = &update {
            self.has_failed_session = session.find_failure().is_some();
        }
        self.planner.add_update(update, Instant::now());
    }

    /// Returns the end of the pause, if one defers the next commit.
    fn start_tasks(&mut self) -> Option<Instant> {
        while let Ok(update) = self.updates.try_recv() {
            self.add_update(update);
        }
        if let Consumer::Fetch { deadline: Some(deadline), .. } = self.consumer
            && deadline <= Instant::now()
        {
            self.planner.stop_decryption();
        }
        while let Some((page, update_index)) = self.planner.take_trial() {
            self.start_trial(page, Some(update_index));
        }
        if self.collection.is_none() && !self.trials.is_empty() {
            self.start_collection();
        }
        if self.commit.is_some() {
            return None;
        }
        // A watch has confirmed the last commit's messages by now, so that write is not in the pause.
        let is_watch = matches!(self.consumer, Consumer::Watch);
        let pause_end = self.pacer.check_pause(Instant::now()).filter(|_| is_watch);
        if pause_end.is_none() {
            self.start_commit();
        }
        pause_end
    }

    fn start_trial(&mut self, page: Arc<QueuedPage>, update_index: Option<u64>) {
        self.trials.push_back(Trial::start(
            self.decryptor,
            &self.keys,
            &self.client.core,
            page,
            update_index,
        ));
    }

    fn start_collection(&mut self) {
        let mut trials = std::mem::take(&mut self.trials);
        let preview = match &self.consumer {
            Consumer::Fetch { preview, .. } => preview.clone(),
            Consumer::Watch => None,
        };
        let collect = move || {
            let mut results = Vec::from_iter(trials.pop_front().map(Trial::wait_for_result));
            while trials.front().is_some_and(Trial::is_finished) {
                results.extend(trials.pop_front().map(Trial::wait_for_result));
            }
            preview.map_or(Ok(()), |preview| preview.show_pages(&results))?;
            Ok((results, trials))
        };
        self.collection = Some(run_blocking(collect).boxed());
    }

    /// Returns the number of tried records.
    fn finish_collection(&mut self, (results, mut trials): Collection) -> u64 {
        trials.append(&mut self.trials);
        (self.collection, self.trials) = (None, trials);
        let record_count = results.iter().map(|tried| tried.page.records.len() as u64).sum();
        results.into_iter().for_each(|tried| self.planner.add_result(tried));
        record_count
    }

    fn start_commit(&mut self) {
        let Some(changes) = self.planner.take_changes(Instant::now()) else { return };
        self.pacer.record_commit_start(Instant::now());
        // A failed fetch returns no report, so its messages stay for the next one.
        let (summary_mode, has_report) = match self.consumer {
            Consumer::Watch => (SummaryMode::Always, true),
            _ if self.planner.is_drained() => (SummaryMode::IfIdle, !self.has_failed_session),
            _ => (SummaryMode::Never, false),
        };
        let (client, keys) = (self.client.clone(), self.keys.clone());
        let listing = self.listing.clone().filter(|_| has_report);
        let can_confirm = matches!(self.consumer, Consumer::Fetch { can_confirm: true, .. });
        let commit = Commit { changes, keys, summary_mode, listing, can_confirm };
        let run = move || {
            let result = commit.run(&client);
            (commit.changes, result)
        };
        self.commit = Some(run_blocking(run).boxed());
    }

    fn finish_commit(
        &mut self,
        changes: Changes,
        result: Result<CommitResult, ProfileError>,
    ) -> Result<Option<Summary>, ProfileError> {
        self.commit = None;
        let result = match result {
            Ok(result) => result,
            Err(error) => {
                let is_retried =
                    error.is_io_error() && self.planner.retry_on_full_disk(changes, Instant::now());
                return if is_retried { Ok(None) } else { Err(error) };
            }
        };
        self.keys = result.keys;
        let mut checks = result.checks.into_iter();
        self.planner.record_commit(&result.loaded_pages, result.has_more_pages);
        result.loaded_pages.into_iter().for_each(|page| self.start_trial(Arc::new(page), None));
        for update in changes.updates {
            self.open_downloads.record_update(&update);
            match update {
                // One commit can hold several sessions of a mailbox.
                Update::End(..) => self.checks.extend(checks.next()),
                Update::Finish(mut session, stored) => {
                    session.keep_checks(|mailbox| self.checks.remove(&mailbox) == Some(true));
                    self.stored_sessions.push(*session);
                    drop(stored);
                }
                _ => {}
            }
        }
        let mut summary = result.summary;
        if let (Consumer::Watch, Some(summary)) = (&self.consumer, &mut summary) {
            self.open_downloads.retain_final_messages(summary);
        }
        Ok(summary)
    }
}

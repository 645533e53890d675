use qcf_protocol::{LogId, Record, constants::RECORD_SIZE};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::sync::oneshot;

use super::*;
use crate::{
    Mailbox,
    read::{page_queue::QueueAllowance, plan::Selection, session::SessionResult},
};

const PAGE_COUNT: u64 = 60;
const BATCH_RECORD_COUNT: usize = 8;

/// A planner with a model of its profile and threads. A page has one record, at its index.
struct Model {
    planner: CommitPlanner,
    now: Instant,
    downloaded_count: u64,
    trials: VecDeque<TriedPage>,
    commit: Option<Changes>,
    cursor: u64,
    queue: VecDeque<u64>,
    queue_capacity: usize,
    delivered: Vec<u64>,
    /// The cursor after each commit that moved it.
    cursors: Vec<u64>,
    is_finished: bool,
}

fn create_page(start: u64) -> QueuedPage {
    let (log, records) = (LogId { period: 0, mailbox: 0 }, vec![Record([0; RECORD_SIZE])]);
    QueuedPage { mailbox: Mailbox::Own, log, start, records }
}

impl Model {
    fn new(queue_capacity: usize) -> Self {
        Self {
            planner: CommitPlanner::new(BATCH_RECORD_COUNT),
            now: Instant::now(),
            downloaded_count: 0,
            trials: VecDeque::new(),
            commit: None,
            cursor: 0,
            queue: VecDeque::new(),
            queue_capacity,
            delivered: Vec::new(),
            cursors: Vec::new(),
            is_finished: false,
        }
    }

    fn download_page(&mut self) {
        self.now += Duration::from_millis(70);
        let update = match self.downloaded_count {
            start @ ..PAGE_COUNT => {
                Update::Page(Arc::new(create_page(start)), QueueAllowance::default())
            }
            PAGE_COUNT => {
                let session = SessionResult::new(Selection::All, Mailbox::Own);
                Update::Finish(Box::new(session), oneshot::channel().0)
            }
            _ => return,
        };
        self.downloaded_count += 1;
        self.planner.add_update(update, self.now);
    }

    fn finish_trial(&mut self) {
        if let Some(tried) = self.trials.pop_front() {
            self.planner.add_result(tried);
        }
    }

    fn start_tasks(&mut self) {
        while let Some((page, index)) = self.planner.take_trial() {
            self.trials.push_back(TriedPage::create_empty(page, Some(index)));
        }
        self.commit = self.commit.take().or_else(|| self.planner.take_changes(self.now));
    }

    fn finish_commit(&mut self) {
        let Some(changes) = self.commit.take() else { return };
        let is_tried = |start: &u64| changes.tried_pages.iter().any(|it| it.page.start == *start);
        let (mut pages, mut cursor) = (self.queue.clone(), self.cursor);
        for update in &changes.updates {
            if matches!(update, Update::Page(page, _) if page.start == cursor) {
                pages.push_back(cursor);
                cursor += 1;
            }
        }
        let (delivered, queue): (VecDeque<_>, _) = pages.into_iter().partition(is_tried);
        if queue.len() > self.queue_capacity {
            return assert!(self.planner.retry_on_full_disk(changes, self.now));
        }
        self.delivered.extend(delivered);
        self.cursors.extend((cursor > self.cursor).then_some(cursor));
        (self.queue, self.cursor) = (queue, cursor);
        let is_skipped = |start: &u64| changes.skipped_page_keys.iter().any(|key| key.2 == *start);
        let mut unskipped = self.queue.iter().filter(|start| !is_skipped(start));
        let loaded = unskipped.by_ref().take(changes.load_record_count);
        let loaded: Vec<_> = loaded.copied().map(create_page).collect();
        self.planner.record_commit(&loaded, unskipped.next().is_some());
        let start_trial = |page| TriedPage::create_empty(Arc::new(page), None);
        self.trials.extend(loaded.into_iter().map(start_trial));
        self.is_finished = self.planner.is_drained();
    }
}

#[test]
fn every_interleaving_ends_with_each_page_below_the_cursor_delivered_in_order_or_queued() {
    for seed in 0..3000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut model = Model::new([0, 5, 20, usize::MAX][seed as usize % 4]);
        let stop_step = rng.random_bool(0.3).then(|| rng.random_range(0..200));
        let weights = [(); 3].map(|()| rng.random_range(0.05..1.0));
        for step in 0.. {
            assert!(step < 20_000, "seed {seed} does not end");
            if stop_step == Some(step) {
                model.planner.stop_decryption();
            }
            let actions = [Model::download_page, Model::finish_trial, Model::finish_commit];
            for (action, weight) in actions.into_iter().zip(weights) {
                model.start_tasks();
                if rng.random_bool(weight) {
                    action(&mut model);
                }
            }
            assert!(model.trials.len() <= 2 * BATCH_RECORD_COUNT, "seed {seed}");
            if model.is_finished {
                break;
            }
        }
        let stored = model.delivered.iter().chain(&model.queue);
        assert!(stored.copied().eq(0..model.cursor), "seed {seed}: {:?}", model.delivered);
        assert!(stop_step.is_some() || model.delivered.len() == PAGE_COUNT as usize, "seed {seed}");
    }
}

#[test]
fn cursors_are_committed_at_the_same_positions_at_any_speed_of_decryption() {
    for downloads_per_trial in [1, 2, 7, 1000] {
        let mut model = Model::new(usize::MAX);
        for index in 0..=PAGE_COUNT {
            model.download_page();
            model.start_tasks();
            if index % downloads_per_trial == 0 {
                model.finish_trial();
            }
            for _ in 0..2 {
                model.start_tasks();
                model.finish_commit();
            }
        }
        assert_eq!(model.cursors, [16, 32, 48, 60], "{downloads_per_trial}");
    }
}

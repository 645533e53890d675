//! Lets the next poll of a mailbox continue after downloads that are not committed yet.
//!
//! Their commit takes longer if it stores messages, so the poll must not wait for it. This moves no
//! stored cursor: the profile rejects a page that does not continue what it has stored.

use std::collections::{BTreeMap, VecDeque};

use tokio::sync::oneshot::{self, error::TryRecvError};

/// Beyond this many uncommitted downloads of one mailbox, its polls wait for the disk.
const MAX_PENDING_COUNT: usize = 64;

/// The next position to download in each period.
type Cursors = BTreeMap<u32, u64>;

/// The uncommitted downloads of one mailbox, oldest first.
#[derive(Default)]
pub(super) struct PendingDownloads(VecDeque<PendingDownload>);

pub(super) struct PendingDownload {
    pub start_cursors: Cursors,
    pub end_cursors: Cursors,
    /// Closes once the download is committed.
    pub stored: oneshot::Receiver<()>,
}

impl PendingDownloads {
    pub async fn add_download(&mut self, download: PendingDownload) {
        self.0.push_back(download);
        if self.0.len() > MAX_PENDING_COUNT {
            let _ = (&mut self.0[0].stored).await;
            self.0.pop_front();
        }
    }

    /// Must precede the read of the stored cursors, which then include the removed downloads.
    pub fn remove_committed(&mut self) {
        self.0.retain_mut(|download| download.stored.try_recv() == Err(TryRecvError::Empty));
    }

    /// Skips a download that starts after `cursors`: the profile has rejected a page before it.
    pub fn advance_cursors(&self, first_period: u32, cursors: &mut Cursors) {
        for download in &self.0 {
            for (&period, &end) in download.end_cursors.range(first_period..) {
                let cursor = cursors.get(&period).copied().unwrap_or_default();
                if download.start_cursors.get(&period).is_none_or(|start| *start <= cursor) {
                    cursors.insert(period, end.max(cursor));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn download_after_a_rejected_page_advances_no_cursor() {
        let (mut downloads, mut senders) = (PendingDownloads::default(), VecDeque::new());
        for (start, end) in [(10, 20), (20, 30)] {
            let (sender, stored) = oneshot::channel();
            senders.push_back(sender);
            let (start_cursors, end_cursors) = ([(0, start)].into(), [(0, end)].into());
            downloads.add_download(PendingDownload { start_cursors, end_cursors, stored }).await;
        }
        let mut get_cursor = |stored_cursor| {
            let mut cursors = Cursors::from([(0, stored_cursor)]);
            downloads.remove_committed();
            downloads.advance_cursors(0, &mut cursors);
            cursors[&0]
        };
        assert_eq!((get_cursor(10), get_cursor(15), get_cursor(40)), (30, 30, 40));
        senders.pop_front();
        assert_eq!((get_cursor(20), get_cursor(15)), (30, 15));
    }
}

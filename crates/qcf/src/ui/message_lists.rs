//! The ids of recently shown lists of messages. A link or a form names its list, so that it refers
//! to what the user saw, whatever has been marked, answered, deleted or fetched since.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use qcf_client::Digest;

const MAX_LIST_COUNT: usize = 256;
/// The ids of all lists take 64 MB at most, beside the latest list.
const MAX_TOTAL_ID_COUNT: usize = 2_000_000;

/// The most recently used list comes first.
#[derive(Default)]
pub struct MessageLists(Mutex<VecDeque<(u64, Arc<[Digest]>)>>);

impl MessageLists {
    /// Returns the id of the list, which an equal list shares.
    pub fn add_list(&self, ids: &[Digest]) -> u64 {
        let mut lists = self.0.lock();
        let index = lists.iter().position(|list| *list.1 == *ids);
        let list = index.and_then(|index| lists.remove(index));
        let list = list.unwrap_or_else(|| (rand::random(), ids.into()));
        let (list_id, mut total_count) = (list.0, 0);
        lists.truncate(MAX_LIST_COUNT - 1);
        lists.retain(|list| {
            total_count += list.1.len();
            total_count <= MAX_TOTAL_ID_COUNT
        });
        lists.push_front(list);
        list_id
    }

    pub fn get_list(&self, list_id: u64) -> Option<Arc<[Digest]>> {
        let mut lists = self.0.lock();
        let index = lists.iter().position(|list| list.0 == list_id)?;
        let list = lists.remove(index)?;
        lists.push_front(list.clone());
        Some(list.1)
    }
}

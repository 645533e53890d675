//! The words of recent searches. A URL holds only their id, since the browser stores its history.

use std::collections::VecDeque;

use parking_lot::Mutex;

const MAX_SEARCH_COUNT: usize = 64;
const MAX_TEXT_LENGTH: usize = 512;

#[derive(Default)]
pub struct Searches(Mutex<VecDeque<(u32, String)>>);

impl Searches {
    pub fn add_text(&self, text: &str) -> u32 {
        let (mut searches, id) = (self.0.lock(), rand::random());
        searches.truncate(MAX_SEARCH_COUNT - 1);
        searches.push_front((id, text.chars().take(MAX_TEXT_LENGTH).collect()));
        id
    }

    pub fn get_text(&self, id: u32) -> Option<String> {
        self.0.lock().iter().find(|search| search.0 == id).map(|search| search.1.clone())
    }
}

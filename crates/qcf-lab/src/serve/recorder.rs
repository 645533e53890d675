//! Appends lines to a file on a thread of its own, so that a slow disk delays no vote.

use std::{
    path::PathBuf,
    sync::mpsc::{SyncSender, sync_channel},
};

use serde::Serialize;

use super::control::append_json_line;

/// The votes of several minutes. A full queue blocks, since a lost vote could hide a violation.
const QUEUE_CAPACITY: usize = 4096;

/// It does not sync: a line survives a kill once the thread has written it, but not a power loss.
pub struct Recorder<T>(SyncSender<T>);

impl<T: Serialize + Send + 'static> Recorder<T> {
    pub fn start(path: PathBuf) -> Self {
        let (sender, values) = sync_channel(QUEUE_CAPACITY);
        std::thread::spawn(move || {
            for value in values {
                if let Err(error) = append_json_line(&path, &value) {
                    tracing::error!("{error:#}");
                }
            }
        });
        Self(sender)
    }

    pub fn record_value(&self, value: T) {
        self.0.send(value).expect("the thread runs as long as its sender exists");
    }
}

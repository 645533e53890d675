//! Keeps each store that cannot be opened until the server provably holds all that it held.
//!
//! A peer's state may be older than such a store, whose own height may be unreadable. So only a
//! block with a nonce of this run shows that the server has caught up.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use anyhow::Context;
use qcf_consensus::Runtime;
use qcf_protocol::Nonce;
use qcf_store::Store;
use rand::RngExt;

use super::STORE_NAME;
use crate::ReplicaHandle;

const DIRECTORY_NAME: &str = "damaged";

pub struct Quarantine {
    directory: PathBuf,
    /// The height of a block that was built after this run started.
    current_height: OnceLock<u64>,
}

impl Quarantine {
    pub fn new(data_directory: &Path) -> Self {
        Self { directory: data_directory.join(DIRECTORY_NAME), current_height: OnceLock::new() }
    }

    pub fn exists(&self) -> std::io::Result<bool> {
        self.directory.try_exists()
    }

    /// Replaces a store that cannot be opened, as when a period file is missing, with an empty one
    /// that the server refills from its peers.
    pub fn open_or_replace_store(&self, path: &Path) -> anyhow::Result<(Store, Option<Vec<u8>>)> {
        match Store::open(path) {
            Err(error) if error.is_corrupt() => {
                // Either of two stores may hold records that the other lacks.
                let mut target = self.directory.join(STORE_NAME);
                for number in 2.. {
                    if !target.try_exists()? {
                        break;
                    }
                    target.set_file_name(format!("{STORE_NAME}-{number}"));
                }
                tracing::error!(%error, "moving the mailbox logs to {}; fetching them again from the peers", target.display());
                fs::create_dir_all(&self.directory)
                    .and_then(|()| fs::rename(path, target))
                    .with_context(|| format!("cannot move the corrupt {}", path.display()))?;
                Ok(Store::open(path)?)
            }
            result => Ok(result?),
        }
    }

    /// Returns once a block holds a new nonce.
    pub async fn find_current_height(
        self: Arc<Self>,
        mut context: impl Runtime,
        replica: ReplicaHandle,
    ) {
        while self.current_height.get().is_none() {
            match replica.commit_nonce(Nonce(context.random())).await {
                Ok((tip, _)) => _ = self.current_height.set(tip.ledger.height),
                Err(_) => context.sleep(replica.get_round_trip()).await,
            }
        }
    }

    /// `snapshot_height` is that of a durable snapshot.
    pub fn remove_if_replaced(&self, snapshot_height: u64) -> anyhow::Result<()> {
        let is_replaced = self.current_height.get().is_some_and(|&it| it <= snapshot_height);
        if is_replaced && self.exists()? {
            fs::remove_dir_all(&self.directory)
                .with_context(|| format!("cannot remove {}", self.directory.display()))?;
        }
        Ok(())
    }
}

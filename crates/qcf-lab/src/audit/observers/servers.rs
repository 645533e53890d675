//! What the observer's servers do and see. He holds one of four, which is f.
//!
//! It withholds, replays and falsely answers the sources' requests, to provoke a reaction that depends
//! on the recipient. The hops whose permutations he knows are modeled as hops that permute nothing.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, anyhow};
use qcf_protocol::mixing::BatchId;

use crate::{
    history::{BatchEntry, Entry},
    serve::control::{
        ControlFiles, DumpRequest, DumpResult, KnownHops, LieCounts, Settings, read_json,
        read_json_lines, write_json,
    },
    temporary_cluster::{SERVER_COUNT, TemporaryCluster},
    trace::Mode,
};

/// The honest turns make the sources return to this server.
const MODES: [(Option<Mode>, Option<Mode>); 4] = [
    (Some(Mode::FalseRefusal), None),
    (Some(Mode::StaleRead), Some(Mode::ForgeManifest)),
    (Some(Mode::Censor), None),
    (None, None),
];
/// No multiple of a slot, so that each mode meets each step of a send.
const MODE_DURATION: Duration = Duration::from_millis(1370);
const DUMP_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The files of every server, of which the first lies.
#[derive(Clone)]
pub struct Servers([ControlFiles; SERVER_COUNT]);

impl Servers {
    /// The servers of `cluster` run `qcf-lab serve`.
    pub fn new(cluster: &TemporaryCluster) -> Self {
        let layout = cluster.cluster.get_layout();
        Self(std::array::from_fn(|index| {
            ControlFiles::new(layout.get_server(index).get_directory())
        }))
    }

    /// Returns only on an error.
    pub async fn cycle_modes(self, known_hops: KnownHops) -> Result<()> {
        let settings =
            Settings { known_hops, byzantine_servers: [0].into(), ..Settings::default() };
        self.0.iter().try_for_each(|files| write_json(&files.settings, &settings))?;
        for (mode, mixing_mode) in MODES.into_iter().cycle() {
            write_json(&self.0[0].settings, &Settings { mode, mixing_mode, ..settings.clone() })?;
            tokio::time::sleep(MODE_DURATION).await;
        }
        Ok(())
    }

    pub fn count_lies(&self) -> u64 {
        read_json::<LieCounts>(&self.0[0].lie_counts).unwrap_or_default().values().sum()
    }

    /// Returns the public envelope counts and manifests, once a server has reached `min_height`.
    pub async fn read_batches(&self, min_height: u64) -> Result<BTreeMap<BatchId, BatchEntry>> {
        let files = &self.0[1];
        write_json(&files.dump_request, &DumpRequest { server: 1, min_height, has_leaves: true })?;
        let wait = async {
            while files.dump_request.try_exists()? {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let result: DumpResult =
                read_json(&files.dump_result).context("the dump has no result")?;
            result.map_err(|reason| anyhow!(reason))
        };
        tokio::time::timeout(DUMP_TIMEOUT, wait)
            .await
            .context("no server dumped its batches")??;
        let batches = read_json_lines(&files.dump).into_iter().filter_map(|entry| match entry {
            Entry::Batch(batch) => Some((BatchId { slot: batch.slot, index: batch.index }, batch)),
            _ => None,
        });
        Ok(batches.collect())
    }
}

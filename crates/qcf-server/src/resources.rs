//! The file descriptors and the disk space that a server needs before it starts.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use qcf_channel::get_spare_descriptor_count;
use qcf_protocol::constants::MAX_SERVER_COUNT;

use crate::{config::ServerConfig, registration::RegistrarLimits};

/// The vote journal has up to 32 open files, and the store one for each period and segment. The
/// runtimes, the listening sockets and the cover's connections take the rest.
const FILE_DESCRIPTOR_COUNT: usize = 192;
/// The vote journal takes 8 KiB for each of about 20 views, and a reshare writes a few keys.
const MIN_KEY_DISK_BYTES: u64 = 1 << 20;
const MIN_KEY_DISK_FILE_COUNT: u64 = 64;
/// A DKIM lookup may ask two name servers at once.
const DESCRIPTORS_PER_LOOKUP: usize = 2;

/// How many connections strangers may open or cause. The peers, the disk and the challenge mails
/// keep their descriptors whatever they do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionLimits {
    pub gateway_connection_count: usize,
    pub registrar: RegistrarLimits,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the disk of key_directory {directory} is full: {free_count} {unit} are free, and the vote \
     journal needs {min_count}"
)]
pub(crate) struct KeyDiskFull {
    directory: PathBuf,
    unit: &'static str,
    free_count: u64,
    min_count: u64,
}

impl ConnectionLimits {
    /// Divides the process's limit of open files.
    pub fn allocate(config: &ServerConfig) -> anyhow::Result<Self> {
        let reserved_count = qcf_consensus::p2p::get_max_descriptor_count(MAX_SERVER_COUNT)
            + FILE_DESCRIPTOR_COUNT
            + qcf_channel::admin::MAX_CONNECTION_COUNT
            + config.mail.smtp.as_ref().map_or(0, |smtp| smtp.max_connections);
        Ok(Self::divide(get_spare_descriptor_count(reserved_count)?, config.mail.intake.is_some()))
    }

    /// Returns whether the limit of open files lowers any of these.
    pub fn is_reduced(&self) -> bool {
        *self != Self::divide(usize::MAX, self.registrar.intake_connection_count > 0)
    }

    /// The gateway gets at least half of `spare_count`.
    fn divide(spare_count: usize, has_intake: bool) -> Self {
        let defaults = RegistrarLimits::default();
        let registrar = RegistrarLimits {
            verification_count: defaults.verification_count.min(spare_count / 16),
            intake_connection_count: match has_intake {
                true => defaults.intake_connection_count.min(spare_count / 8),
                false => 0,
            },
        };
        let registrar_count = DESCRIPTORS_PER_LOOKUP * registrar.verification_count
            + (1 + DESCRIPTORS_PER_LOOKUP) * registrar.intake_connection_count;
        let gateway_connection_count =
            qcf_channel::gateway::MAX_CONNECTION_COUNT.min(spare_count - registrar_count);
        Self { gateway_connection_count, registrar }
    }
}

/// Returns the free bytes of the file system of `key_directory`. Fails if the vote journal cannot
/// be written there.
pub fn check_key_disk(key_directory: &Path) -> anyhow::Result<u64> {
    let name = key_directory.display();
    let statistics = rustix::fs::access(key_directory, rustix::fs::Access::WRITE_OK)
        .and_then(|()| rustix::fs::statvfs(key_directory))
        .with_context(|| format!("cannot write key_directory {name}"))?;
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    let check_count = |unit, free_count, min_count| {
        let directory = key_directory.to_owned();
        ensure!(free_count >= min_count, KeyDiskFull { directory, unit, free_count, min_count });
        Ok(())
    };
    check_count("bytes", free_bytes, MIN_KEY_DISK_BYTES)?;
    // A file system without a fixed number of inodes reports none.
    if statistics.f_files > 0 {
        check_count("inodes", statistics.f_favail, MIN_KEY_DISK_FILE_COUNT)?;
    }
    Ok(free_bytes)
}

//! `qcf server check`: finds what would stop a server or expose its keys. It changes nothing, so it
//! may run beside the server.

mod mail;

use std::{
    cmp::max_by_key, fs, io::ErrorKind, os::unix::fs::MetadataExt, path::Path, time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use indicatif::DecimalBytes;
use qcf_ceremony::{Document, Founding, KeyDirectory, load_network};
use qcf_client::Core;
use qcf_consensus::vote_journal::{LostVotes, inspect_journal, is_journal_entry};
use qcf_io::files::PathKind;
use qcf_protocol::Network;
use qcf_server::{
    config::ServerConfig,
    replica::{check_period_files, find_network_id},
    resources::{self, ConnectionLimits},
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use self::mail::MailArguments;
use super::{
    ConfigArguments,
    export_network::{check_saved_changes, load_latest_network},
};
use crate::{
    admin_client::fetch_status,
    operator::connect_to_network,
    outcome::{CommandResult, Exit, OrBadInput, Report, format_error},
    progress::Progress,
    runtime::{block_on, get_unix_time_ms},
};

/// The retries of a failed check of the keys last 3 s, far longer than the syncs of an erasure.
const KEY_RETRY_COUNT: usize = 12;
const KEY_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A running server may be writing a file of the vote journal during a read.
const JOURNAL_READ_COUNT: usize = 4;
const JOURNAL_RETRY_INTERVAL: Duration = Duration::from_millis(30);
/// A third of the lead at which other servers stop voting for this server's blocks.
const MAX_CLOCK_SKEW_MS: u64 = qcf_protocol::constants::MAX_CLOCK_LEAD_MS / 3;
/// Each block carries one leader's clock, so the check takes the median of several.
const CLOCK_SAMPLE_COUNT: usize = 5;
/// What the server opens in its data directory, which may hold other files too.
const DATA_ENTRY_NAMES: [&str; 3] = ["mailboxes", "blocks", "index"];
/// The files in those directories, without their trailing numbers.
const DATA_FILE_PREFIXES: [&str; 6] =
    ["snapshot", "snapshot-copy", "scrub", "period-", "deleted-before-", "segment-"];
/// The directory of replaced mailbox logs, which the server removes with all its content.
const QUARANTINE_NAME: &str = "damaged";
const LOW_DISK_BYTES: u64 = 1 << 30;
const LOW_KEY_DISK_BYTES: u64 = 8 << 20;
/// The permission bits that a key, a password and a configuration must not have.
const KEY_MODE_MASK: u32 = 0o077;
const PASSWORD_MODE_MASK: u32 = 0o027;
const CONFIG_MODE_MASK: u32 = 0o022;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    server: ConfigArguments,
    #[command(flatten)]
    mail: MailArguments,
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    result: CheckStatus,
    detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
enum CheckStatus {
    Ok,
    Warning,
    Failed,
}

/// An error is [`CheckStatus::Failed`].
type CheckResult = Result<(CheckStatus, String)>;

pub fn run(arguments: &Arguments) -> CommandResult {
    let config = ServerConfig::load_for_production(&arguments.server.config).or_bad_input()?;
    let _progress = Progress::start("Checking the server");
    let checks = block_on(async { Ok(run_checks(arguments, &config).await) })?;

    let format_check = |check: &Check| {
        let status = format!("{:?}", check.result).to_lowercase();
        format!("{status:8} {:12} {}", check.name, check.detail)
    };
    let text = checks.iter().map(format_check).collect::<Vec<_>>().join("\n");
    let failure = checks.iter().find(|check| check.result == CheckStatus::Failed);
    let error = failure.map(|check| &check.detail);
    let report =
        Report::new(json!({ "ok": error.is_none(), "error": error, "checks": checks }), text);
    Ok(report.with_exit(if error.is_none() { Exit::Done } else { Exit::Failed }))
}

async fn run_checks(arguments: &Arguments, config: &ServerConfig) -> Vec<Check> {
    let mut results = vec![
        ("permissions", check_permissions(&arguments.server.config, config)),
        ("disk", check_disk(&config.data_directory)),
        ("logs", check_logs(config)),
        ("key_disk", check_key_disk(&config.key_directory)),
        ("vote_journal", check_vote_journal(&config.key_directory)),
        ("open_files", check_open_files(config)),
        ("mail", arguments.mail.check_delivery(config).await),
        ("mail_dns", arguments.mail.check_dns(&config.mail).await),
    ];
    match &config.founding_file {
        Some(founding_file) if matches!(config.network_file.try_exists(), Ok(false)) => {
            results.push(("keys", retry_key_check(|| check_founding(founding_file, config)).await));
        }
        _ => results.extend(check_membership(config).await),
    }
    let to_check = |(name, check_result): (_, CheckResult)| {
        let (result, detail) =
            check_result.unwrap_or_else(|error| (CheckStatus::Failed, format_error(&error)));
        Check { name, result, detail }
    };
    results.into_iter().map(to_check).collect()
}

async fn check_membership(config: &ServerConfig) -> Vec<(&'static str, CheckResult)> {
    let network = match load_latest_network(config) {
        Ok(network) => network,
        Err(error) => return vec![("network", Err(error))],
    };
    // The clock check follows roster changes, so that the keys are checked against the latest.
    let (clock, network) = match connect_to_network(network.clone(), None) {
        Ok(core) => (check_clock(&core).await, Network::clone(&core.get_network())),
        Err(error) => (Ok((CheckStatus::Warning, format!("not checked: {error}"))), network),
    };
    let clock = match clock {
        Ok((CheckStatus::Warning, cause)) => check_reported_clock(config, cause),
        result => result,
    };
    let keys = retry_key_check(|| {
        // A handover meanwhile erases the keys of `network`, and then saves its change.
        let saved = load_latest_network(config)?;
        let latest = max_by_key(&saved, &network, |network| network.get_config().epoch);
        check_keys(&config.key_directory, latest)
    })
    .await;
    vec![("clock", clock), ("keys", keys)]
}

/// The server overwrites a retired key file before it removes it, so only a lasting failure counts.
async fn retry_key_check(check: impl Fn() -> CheckResult) -> CheckResult {
    for _ in 0..KEY_RETRY_COUNT {
        if let Ok(result) = check() {
            return Ok(result);
        }
        tokio::time::sleep(KEY_RETRY_INTERVAL).await;
    }
    check()
}

fn check_permissions(config_file: &Path, config: &ServerConfig) -> CheckResult {
    check_mode(config_file, CONFIG_MODE_MASK)?;
    let password_file = config.mail.smtp.as_ref().and_then(|smtp| smtp.password_file.as_ref());
    let tls_key_file = config.mail.intake.as_ref().and_then(|intake| intake.key_file.as_ref());
    for path in password_file.into_iter().chain(tls_key_file) {
        check_mode(path, PASSWORD_MODE_MASK)?;
    }
    let keys = KeyDirectory::open(&config.key_directory)?;
    check_key_modes(&config.key_directory, &keys.get_vote_directory())?;
    Ok((CheckStatus::Ok, "only the owner can read the keys".into()))
}

/// Checks `path` and everything under it but the vote journal, which holds no secret.
fn check_key_modes(path: &Path, vote_directory: &Path) -> Result<()> {
    if path == vote_directory {
        return Ok(());
    }
    let result = check_entry_modes(path, vote_directory);
    // The server may have removed `path` since it was listed.
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        _ => result,
    }
}

fn check_entry_modes(path: &Path, vote_directory: &Path) -> Result<()> {
    check_mode(path, KEY_MODE_MASK)?;
    // Only root can list the `lost+found` of a volume.
    if path.try_is_dir()? && !path.ends_with("lost+found") {
        let entries = fs::read_dir(path).with_context(|| format!("cannot list {}", path.display()));
        for entry in entries? {
            check_key_modes(&entry?.path(), vote_directory)?;
        }
    }
    Ok(())
}

fn check_mode(path: &Path, forbidden_bits: u32) -> Result<()> {
    let name = path.display();
    let mode = fs::metadata(path).with_context(|| format!("cannot read {name}"))?.mode() & 0o777;
    let expected_mode = mode & !forbidden_bits;
    ensure!(
        mode == expected_mode,
        "{name} has the loose permissions {mode:03o}; run `chmod {expected_mode:03o} {name}`"
    );
    Ok(())
}

fn check_disk(data_directory: &Path) -> CheckResult {
    let existing = data_directory
        .ancestors()
        .find(|path| path.try_exists().unwrap_or(true))
        .unwrap_or(data_directory);
    let describe = || format!("cannot write data_directory {}", data_directory.display());
    ensure!(
        existing.try_is_dir().with_context(describe)?,
        "{} is not a directory",
        existing.display()
    );
    rustix::fs::access(existing, rustix::fs::Access::WRITE_OK).with_context(describe)?;
    for name in DATA_ENTRY_NAMES {
        check_write_access(&data_directory.join(name), is_data_file)?;
    }
    check_write_access(&data_directory.join(QUARANTINE_NAME), |path| {
        path.try_is_dir().unwrap_or(true)
    })?;
    let statistics = rustix::fs::statvfs(existing).with_context(describe)?;
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    let status = if free_bytes < LOW_DISK_BYTES { CheckStatus::Warning } else { CheckStatus::Ok };
    Ok((status, format!("{} are free for data_directory", DecimalBytes(free_bytes))))
}

fn is_data_file(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    DATA_FILE_PREFIXES.contains(&name.trim_end_matches(|it: char| it.is_ascii_digit()))
}

/// Checks `path`, and recursively each entry that `filter` accepts. The server may remove any meanwhile.
fn check_write_access(path: &Path, filter: fn(&Path) -> bool) -> Result<()> {
    use rustix::fs::{Access, access};

    let entries = access(path, Access::READ_OK | Access::WRITE_OK)
        .map_err(std::io::Error::from)
        .and_then(|()| fs::read_dir(path)?.collect::<Result<Vec<_>, _>>());
    match entries {
        Ok(entries) => {
            let mut paths = entries.iter().map(fs::DirEntry::path).filter(|path| filter(path));
            paths.try_for_each(|path| check_write_access(&path, filter))
        }
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(())
        }
        Err(error) => Err(error).with_context(|| {
            format!("cannot read and write {}; check its owner and mode", path.display())
        }),
    }
}

fn check_logs(config: &ServerConfig) -> CheckResult {
    let data_directory = &config.data_directory;
    if let Some(id) = find_network_id(data_directory)
        && load_network(&config.network_file).is_ok_and(|network| *network.get_id() != id)
    {
        bail!("data_directory belongs to network {id}, and network_file to another");
    }
    let file_count = check_period_files(data_directory).context(
        "the mailbox logs need a repair, so do not stop a running server before it has made that",
    )?;
    Ok((CheckStatus::Ok, format!("no period file is missing or truncated, of {file_count}")))
}

fn check_key_disk(key_directory: &Path) -> CheckResult {
    let free_bytes = resources::check_key_disk(key_directory)?;
    let status =
        if free_bytes < LOW_KEY_DISK_BYTES { CheckStatus::Warning } else { CheckStatus::Ok };
    Ok((status, format!("{} are free for key_directory", DecimalBytes(free_bytes))))
}

fn check_vote_journal(key_directory: &Path) -> CheckResult {
    let directory = KeyDirectory::open(key_directory)?.get_vote_directory();
    check_write_access(&directory, is_journal_entry)?;
    let mut report = inspect_journal(&directory)?;
    for _ in 1..JOURNAL_READ_COUNT {
        if !report.faulty_files.is_empty() {
            std::thread::sleep(JOURNAL_RETRY_INTERVAL);
            report = inspect_journal(&directory)?;
        }
    }
    let effect = match report.lost_votes {
        None => "the server corrects it at its next start".into(),
        Some(LostVotes::UpTo { epoch, view }) => {
            format!(
                "after its next start the server signs nothing up to view {view} of epoch {epoch}"
            )
        }
        Some(LostVotes::Any) => {
            "at its next start the server marks itself as restored, and then votes \
            only after a new block of the others"
                .into()
        }
    };
    match report.faulty_files.first() {
        Some(path) => {
            bail!("{} is damaged, missing or outdated, so check the disk; {effect}", path.display())
        }
        None if report.lost_votes.is_some() => Ok((CheckStatus::Warning, effect)),
        None => Ok((CheckStatus::Ok, "no file is damaged".into())),
    }
}

/// The service manager may give the server another limit than this process has.
fn check_open_files(config: &ServerConfig) -> CheckResult {
    let limits = ConnectionLimits::allocate(config)?;
    let status = if limits.is_reduced() { CheckStatus::Warning } else { CheckStatus::Ok };
    let count = limits.gateway_connection_count;
    Ok((status, format!("this shell's limit of open files allows {count} gateway connections")))
}

fn check_founding(founding_file: &Path, config: &ServerConfig) -> CheckResult {
    let founding = Founding::load(founding_file)?;
    let keys = open_intact_keys(&config.key_directory)?;
    if let Some(network) = founding.find_network(&keys)? {
        let (_, detail) = check_keys(&config.key_directory, &network)?;
        let effect = "network_file is missing, and the server restores it at its next start";
        return Ok((CheckStatus::Warning, format!("{detail}; {effect}")));
    }
    founding.check_key_directory(&keys)?;
    founding.check_start_time()?;
    founding.check_usability_unless_completed(&keys)?;
    let identity = keys.load_identity()?.get_public_key();
    let is_member =
        founding.list_descriptors().iter().any(|server| server.identity_key == identity);
    ensure!(is_member, "the identity key {identity} is not in {}", founding_file.display());
    let digest = founding.compute_short_digest();
    Ok((CheckStatus::Warning, format!("no share yet; the server will join the founding {digest}")))
}

fn open_intact_keys(key_directory: &Path) -> Result<KeyDirectory> {
    let keys = KeyDirectory::open(key_directory)?;
    if let Some(path) = keys.list_damaged_files()?.first() {
        bail!(
            "{} is damaged, so check the disk; the server corrects one flipped bit at its next start",
            path.display()
        );
    }
    Ok(keys)
}

fn check_keys(key_directory: &Path, network: &Network) -> CheckResult {
    let keys = open_intact_keys(key_directory)?;
    check_saved_changes(&keys)?;
    keys.check_network(network)?;
    keys.check_erasable()?;
    let identity = keys.load_identity()?.get_public_key();
    let roster = &network.get_config().roster;
    let (directory, version) = (key_directory.display(), roster.version);
    if let Some(handover) = keys.load_pending_handover(network.get_config())?
        && roster.find_index(&identity).is_none()
    {
        let version = handover.roster.version;
        return Ok((
            CheckStatus::Ok,
            format!("the keys are for roster version {version}, whose handover is pending"),
        ));
    }
    let has_run = keys.get_vote_directory().try_exists()?;
    if roster.find_index(&identity).is_none()
        && (!has_run || keys.has_later_reshare(network.get_config())?)
    {
        let detail = format!("the identity key {identity} joins the roster only through a change");
        return Ok((CheckStatus::Warning, detail));
    }
    let index = roster.find_index(&identity).ok_or_else(|| {
        anyhow!("the identity key {identity} in {directory} is not in roster version {version}")
    })?;
    ensure!(
        keys.load_roster_keys(roster)?.is_some(),
        "{directory} holds no share or signing key for roster version {version}; a reshare \
         repairs that"
    );
    Ok((
        CheckStatus::Ok,
        format!("the keys are those of server {index} in roster version {version}"),
    ))
}

async fn check_clock(core: &Core) -> CheckResult {
    let operation = core.start_operation();
    let mut skews_ms = Vec::new();
    for _ in 0..CLOCK_SAMPLE_COUNT {
        let start_ms = get_unix_time_ms();
        let agreed_ms = match operation.get_fresh_checkpoint().await {
            Ok(checkpoint) => checkpoint.get_time_ms(),
            Err(error) => return Ok((CheckStatus::Warning, format!("not checked: {error}"))),
        };
        skews_ms.push(compute_skew_ms(start_ms, agreed_ms, get_unix_time_ms()));
    }
    check_median_skew(skews_ms)
}

/// Without agreed time, as in an outage or before a new wire protocol starts, uses the running
/// server's comparison with its peers. An offset of 0 may mean that it has no samples.
fn check_reported_clock(config: &ServerConfig, cause: String) -> CheckResult {
    #[derive(Deserialize)]
    struct ClockStatus {
        clock_offset_ms: i64,
    }
    if let Ok(ClockStatus { clock_offset_ms }) = fetch_status(config.admin_listen) {
        require_small_skew(clock_offset_ms, "the clocks of more than f peers")?;
    }
    Ok((CheckStatus::Warning, cause))
}

/// Returns how far the local clock is provably ahead, given that the block with `agreed_ms` was
/// proposed between the local times `start_ms` and `end_ms`.
fn compute_skew_ms(start_ms: u64, agreed_ms: u64, end_ms: u64) -> i64 {
    agreed_ms.max(start_ms).min(end_ms) as i64 - agreed_ms as i64
}

fn check_median_skew(mut skews_ms: Vec<i64>) -> CheckResult {
    skews_ms.sort_unstable();
    require_small_skew(skews_ms[skews_ms.len() / 2], "agreed time")?;
    Ok((CheckStatus::Ok, format!("no skew above {MAX_CLOCK_SKEW_MS} ms from agreed time")))
}

fn require_small_skew(skew_ms: i64, reference: &str) -> Result<()> {
    ensure!(
        skew_ms.unsigned_abs() <= MAX_CLOCK_SKEW_MS,
        "the clock is skewed: it is at least {:.1} s {} {reference}; synchronize it with NTP",
        skew_ms.unsigned_abs() as f64 / 1000.0,
        if skew_ms > 0 { "ahead of" } else { "behind" },
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Root could list a real one, so a loose file in it shows whether it is listed.
    #[test]
    fn lost_and_found_of_a_key_volume_is_not_listed() {
        use std::os::unix::fs::PermissionsExt;

        let directory = tempfile::tempdir().unwrap();
        let (keys, votes) = (directory.path(), directory.path().join("votes"));
        fs::create_dir(keys.join("lost+found")).unwrap();
        fs::write(keys.join("lost+found/#12"), "").unwrap();
        for (name, mode) in [("", 0o700), ("lost+found", 0o700), ("lost+found/#12", 0o644)] {
            fs::set_permissions(keys.join(name), fs::Permissions::from_mode(mode)).unwrap();
        }
        check_key_modes(keys, &votes).unwrap();
        fs::rename(keys.join("lost+found"), keys.join("rosters")).unwrap();
        assert!(check_key_modes(keys, &votes).is_err());
    }

    #[test]
    fn entry_that_was_removed_since_its_listing_passes_and_a_dangling_link_fails() {
        let directory = tempfile::tempdir().unwrap();
        let [path, votes] = ["roster.key", "votes"].map(|name| directory.path().join(name));
        check_key_modes(&path, &votes).unwrap();
        std::os::unix::fs::symlink("missing", &path).unwrap();
        assert!(check_key_modes(&path, &votes).is_err());
    }

    #[test]
    fn latency_is_not_skew() {
        assert_eq!(compute_skew_ms(1000, 4000, 9000), 0);
        assert_eq!(compute_skew_ms(6000, 4000, 9000), 2000);
        assert_eq!(compute_skew_ms(1000, 4000, 1500), -2500);
    }

    #[test]
    fn skew_is_named_unless_only_a_minority_of_leaders_shows_it() {
        assert!(check_median_skew(vec![-2900, 0, 0, -2900, 0]).is_ok());
        let message = check_median_skew(vec![-2500, 0, -2500]).unwrap_err().to_string();
        assert!(message.contains("2.5 s behind"), "{message}");
    }
}

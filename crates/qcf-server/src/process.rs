//! Assembles the server process: the replica on one runtime and the clients' services on another,
//! so that a storm of reads never queues ahead of a vote.

use std::{
    net::SocketAddr,
    path::Path,
    sync::Arc,
    thread::{available_parallelism, sleep},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, ensure};
use commonware_runtime::Supervisor;
use qcf_ceremony::{KeyDirectory, RestoreMark, load_network};
use qcf_consensus::{
    PeerSender, ProcessContext, Timeouts,
    p2p::start_network,
    vote_journal::{JournalLock, LostVotes, VoteJournal},
};
use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::version::{RELEASE, WIRE_VERSION};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
};

use crate::{
    ReplicaHandle, Service, admin,
    config::ServerConfig,
    cover, daemon,
    hooks::{Hooks, NoHooks},
    registration::Registrar,
    replica::{KeySource, Replica, ReplicaConfig, check_pool::start_check_pool},
    resources::{ConnectionLimits, KeyDiskFull, check_key_disk},
    transition_fetcher,
};

/// Eight threads serve far more than a server's share of the reference load.
const MAX_CLIENT_THREAD_COUNT: usize = 8;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs a server until SIGTERM, SIGINT or an error. Everything that it has confirmed is on disk at
/// all times, so stopping needs no further step.
pub fn run(config: ServerConfig) -> anyhow::Result<()> {
    config.check_tuning().map_err(anyhow::Error::msg)?;
    run_with_hooks(config, Arc::new(NoHooks))
}

/// Like [`run`], for a test program that changes the server's behavior.
pub fn run_with_hooks(config: ServerConfig, hooks: Arc<dyn Hooks>) -> anyhow::Result<()> {
    tracing::info!(version = RELEASE, wire_version = WIRE_VERSION, "server starting");
    let network = load_network(&config.network_file)?;
    let keys = KeyDirectory::open(&config.key_directory)?;
    keys.check_network(&network)?;
    let identity = keys.load_identity()?;
    // The data may fill the same disk, so the replica first deletes the expired periods.
    let full_disk_error = match check_key_disk(&config.key_directory) {
        Ok(_) => None,
        Err(error) if error.is::<KeyDiskFull>() => Some(error),
        Err(error) => return Err(error),
    };
    if full_disk_error.is_none() {
        keys.repair_files()?;
    }
    let limits = ConnectionLimits::allocate(&config)?;
    if limits.is_reduced() {
        tracing::warn!(?limits, "the limit of open files is low; accepting fewer connections");
    }
    let (key_directory, vote_directory) = (config.key_directory.clone(), keys.get_vote_directory());
    let mut known_network = network.clone();
    known_network
        .restore_transitions(KeySource::load_transitions(&keys)?)
        .context("key_directory belongs to another network")?;
    let client_runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(available_parallelism()?.get().min(MAX_CLIENT_THREAD_COUNT))
        .thread_name("qcf-clients")
        .enable_all()
        .build()?;
    let check_pool = start_check_pool()?;
    let journal_lock = lock_vote_journal(&vote_directory)?;
    // A start on a full disk writes nothing, runs no engine, and only holds the lock.
    let journal = match full_disk_error {
        None => Some(VoteJournal::open(journal_lock, |lost| mark_lost_votes(&keys, lost))?),
        Some(_) => None,
    };
    let result = ProcessContext::run(journal, async |context| {
        let peer_listener = bind_listener("peer_listen", config.peer_listen)?;
        let (peer_sender, inbound) =
            start_network(&context, network.get_id(), &identity, peer_listener);
        let replica_config = ReplicaConfig {
            network,
            identity_key: identity.get_public_key(),
            keys: Arc::new(keys.clone()),
            data_directory: config.data_directory.clone(),
            timeouts: Timeouts { round_trip: config.get_round_trip() },
            tuning: config.consensus,
            wall_clock: Arc::new(SystemTime::now),
            peer_sender: peer_sender.clone(),
            check_pool: Some(check_pool.handle().clone()),
        };
        let mut replica =
            Replica::open_hooked(context.child("replica"), replica_config, hooks.clone())?;
        let is_disk_full = full_disk_error.is_some();
        match full_disk_error {
            Some(error) => replica.set_full_disk_error(error),
            // After the data directory has accepted the network, and before the first engine starts.
            None => keys.save_vote_network(&known_network)?,
        }
        tokio::spawn(daemon::keep_blocking_thread());
        client_runtime.spawn(daemon::keep_blocking_thread());
        client_runtime.spawn(transition_fetcher::run(
            known_network,
            replica.get_handle(),
            keys,
            is_disk_full,
        ));
        let clients = client_runtime.spawn(serve_clients(
            config,
            identity,
            replica.get_handle(),
            peer_sender,
            limits,
            hooks,
        ));
        // On a worker thread, the replica exchanges messages with the engine without waking
        // another thread.
        let replica = tokio::spawn(replica.run(inbound));
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        tokio::select! {
            result = replica => result?,
            result = clients => result?,
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        }
    });
    client_runtime.shutdown_timeout(Duration::from_secs(1));
    tracing::info!("stopped");
    result.map_err(|error| {
        let cause = check_key_disk(&key_directory).err().unwrap_or(error.into());
        cause.context(format!("I/O error on the vote journal {}", vote_directory.display()))
    })?
}

/// Sets the restore mark, unless the existing one already covers `lost_votes`.
fn mark_lost_votes(keys: &KeyDirectory, lost_votes: LostVotes) -> anyhow::Result<()> {
    let mark = match lost_votes {
        LostVotes::UpTo { epoch, view } => {
            RestoreMark::Resolved { epoch, first_signable_view: view.saturating_add(1) }
        }
        LostVotes::Any => RestoreMark::Pending,
    };
    if !keys.load_restore_mark()?.is_some_and(|existing| existing.covers(mark)) {
        keys.save_restore_mark(mark)?;
    }
    Ok(())
}

/// A killed process holds the lock until its last write has ended.
fn lock_vote_journal(directory: &Path) -> anyhow::Result<JournalLock> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        if let Some(lock) = JournalLock::try_acquire(directory)? {
            return Ok(lock);
        }
        ensure!(Instant::now() < deadline, "{} is in use by another process", directory.display());
        sleep(LOCK_RETRY_INTERVAL);
    }
}

async fn serve_clients(
    config: ServerConfig,
    identity: SigningKey,
    replica: ReplicaHandle,
    peers: Arc<dyn PeerSender>,
    limits: ConnectionLimits,
    hooks: Arc<dyn Hooks>,
) -> anyhow::Result<()> {
    let gateway_listener = bind_listener("gateway_listen", config.gateway_listen)?;
    let admin_listener = bind_listener("admin_listen", config.admin_listen)?;
    let registrar = Registrar::with_limits(&config.mail, &identity, limits.registrar)?;
    let get_network = {
        let replica = replica.clone();
        move || replica.get_tip().map(|tip| tip.network.clone())
    };
    if let Some(intake) = &config.mail.intake {
        let listener = bind_listener("mail.intake.listen", intake.listen)?;
        tokio::spawn(registrar.prepare_intake(listener, intake, get_network.clone())?);
    }
    let handler =
        hooks.wrap_handler(Arc::new(Service::new(replica.clone(), registrar.clone())), &replica);
    let gateway = qcf_channel::gateway::serve_limited(
        gateway_listener,
        identity,
        handler,
        config.get_round_trip(),
        qcf_channel::gateway::KEY_LIFETIME,
        limits.gateway_connection_count,
    );
    let is_cover_failing = Arc::default();
    tokio::select! {
        result = gateway => result,
        never = admin::serve(admin_listener, replica, peers, registrar, Arc::clone(&is_cover_failing)) => match never {},
        never = cover::run(config.cover, is_cover_failing, get_network) => match never {},
    }
}

fn bind_listener(setting: &str, address: SocketAddr) -> anyhow::Result<TcpListener> {
    qcf_channel::bind_listener(address)
        .with_context(|| format!("cannot listen on {setting} {address}"))
}

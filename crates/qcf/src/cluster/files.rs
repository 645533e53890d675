//! Writes the keys and configuration files of a new cluster.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use qcf_ceremony::{Addresses, Document, Founding, KeyDirectory, OperatorKey, SignedDescriptor};
use qcf_protocol::{RelayEntry, Schedule, constants::MAX_MAILBOX_BITS};
use qcf_relay::RelayConfig;
use qcf_server::config::{LogLevel, ServerConfig};
use serde::Serialize;

use super::{
    Cluster,
    layout::{
        DATA_DIRECTORY, FOUNDING_FILE, KEY_DIRECTORY, Layout, MAILDIR_ROOT, NETWORK_FILE,
        OPERATOR_KEY_FILE,
    },
    mail::{configure_server_mail, configure_sink},
    process::count_running,
    spec::ClusterSpec,
    topology::{ServerEndpoints, Topology},
};
use crate::runtime::get_unix_time_ms;

const RELAY_KEY_FILE: &str = "relay.key";

/// Creates the cluster directory, or removes from it the remains of an unfinished founding.
pub(super) fn clear_directory(layout: &Layout) -> Result<()> {
    let root = layout.get_root();
    fs::create_dir_all(root).with_context(|| format!("cannot create {}", root.display()))?;
    let network_file = layout.get_network_file();
    ensure!(!network_file.try_exists()?, "{} already exists", network_file.display());
    let processes = layout.list_processes();
    ensure!(count_running(&processes)? == 0, "a cluster is starting in {}", root.display());
    // Without a manifest of its own, the launcher did not create these files.
    let is_unfinished = Cluster::open(root).is_ok() && !layout.is_founded()?;
    let directories = processes.iter().map(|process| process.get_directory().to_owned());
    for path in directories.chain([layout.get_manifest_file(), layout.get_founding_file()]) {
        ensure!(is_unfinished || !path.try_exists()?, "{} already exists", path.display());
    }
    processes.iter().try_for_each(|process| Ok(fs::remove_dir_all(process.get_directory())?))
}

pub(super) fn write_process_directories(
    layout: &Layout,
    spec: &ClusterSpec,
    topology: &Topology,
) -> Result<()> {
    let write_server = |index| write_server(layout, spec, topology, index);
    let servers = (0..topology.servers.len()).map(write_server).collect::<Result<_>>()?;
    let write_relay = |index| write_relay(layout, spec, topology, index);
    let relays = (0..topology.relays.len()).map(write_relay).collect::<Result<_>>()?;
    write_mail_sink(layout, spec, topology)?;
    let parameters = spec.parameters.clone().with_server_mixing(spec.slot_settings);
    let founding = Founding {
        max_mailbox_bits: MAX_MAILBOX_BITS,
        schedule: Schedule { start_ms: get_unix_time_ms(), period_ms: spec.period_ms },
        parameters,
        relays,
        servers,
    };
    Ok(founding.save(&layout.get_founding_file())?)
}

pub(super) fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    fs::write(path, toml::to_string(value)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

fn write_server(
    layout: &Layout,
    spec: &ClusterSpec,
    topology: &Topology,
    index: usize,
) -> Result<SignedDescriptor> {
    let (process, endpoints) = (layout.get_server(index), &topology.servers[index]);
    let descriptor = create_server_keys(process.get_directory(), endpoints, index)?;
    let config = ServerConfig {
        network_file: NETWORK_FILE.into(),
        founding_file: Some(Path::new("..").join(FOUNDING_FILE)),
        data_directory: DATA_DIRECTORY.into(),
        key_directory: KEY_DIRECTORY.into(),
        peer_listen: endpoints.peer.listen,
        gateway_listen: endpoints.gateway.listen,
        ceremony_listen: endpoints.ceremony.listen,
        admin_listen: endpoints.admin,
        round_trip_ms: spec.get_round_trip_ms(topology.servers.len()),
        log_level: LogLevel::Info,
        mail: configure_server_mail(spec, topology, index)?,
        consensus: Default::default(),
        cover: Default::default(),
    };
    write_toml(&process.get_config_file(), &config)?;
    Ok(descriptor)
}

/// Creates the key directory and the operator key in `directory`.
pub(super) fn create_server_keys(
    directory: &Path,
    endpoints: &ServerEndpoints,
    index: usize,
) -> Result<SignedDescriptor> {
    let keys = KeyDirectory::create(&directory.join(KEY_DIRECTORY))?;
    let operator_key = OperatorKey::load_or_create(&directory.join(OPERATOR_KEY_FILE))?;
    let addresses = Addresses {
        peer: endpoints.peer.advertised.clone(),
        gateway: endpoints.gateway.advertised.clone(),
        ceremony: endpoints.ceremony.advertised.clone(),
    };
    let name = format!("server-{index}");
    Ok(SignedDescriptor::sign(&name, addresses, &keys.load_identity()?, &operator_key)?)
}

fn write_relay(
    layout: &Layout,
    spec: &ClusterSpec,
    topology: &Topology,
    index: usize,
) -> Result<RelayEntry> {
    let (process, endpoint) = (layout.get_relay(index), &topology.relays[index]);
    fs::create_dir(process.get_directory())?;
    let key = qcf_relay::create_key_file(&process.get_directory().join(RELAY_KEY_FILE))?;
    let network_file = Path::new("..").join(NETWORK_FILE);
    let config = RelayConfig {
        delay_ms: spec.relay_delay_ms,
        ..RelayConfig::new(endpoint.listen, network_file, RELAY_KEY_FILE.into())
    };
    write_toml(&process.get_config_file(), &config)?;
    Ok(RelayEntry { address: endpoint.advertised.clone(), key })
}

fn write_mail_sink(layout: &Layout, spec: &ClusterSpec, topology: &Topology) -> Result<()> {
    let process = layout.get_mail_sink();
    fs::create_dir(process.get_directory())?;
    fs::create_dir_all(layout.get_maildir_root())?;
    let config = configure_sink(spec, topology, Path::new("..").join(MAILDIR_ROOT))?;
    write_toml(&process.get_config_file(), &config)
}

//! The servers that replace others in a local cluster.
//!
//! A replacement has the addresses of the server that it replaces, and must run before the handover
//! while that server still holds them. So it first listens on other loopback addresses, and reaches
//! its peers by dialing them. After the handover, it restarts in the old server's directory.

use std::{fs, net::Ipv4Addr, path::Path};

use anyhow::{Context, Result};
use qcf_ceremony::{KeyDirectory, SignedDescriptor, load_network, save_network};
use qcf_protocol::Network;

use super::{
    Cluster, Process,
    files::{create_server_keys, write_toml},
    layout::{DATA_DIRECTORY, KEY_DIRECTORY, NETWORK_FILE, OPERATOR_KEY_FILE},
};

const TEMPORARY_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 3);
/// In a large cluster, the admin endpoint has the same port as the peer listener.
const TEMPORARY_ADMIN_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 4);

impl Cluster {
    /// Writes the keys and the configuration of the replacement of server `index`. Returns its
    /// descriptor.
    pub(super) fn create_replacement(
        &self,
        index: usize,
        network: &Network,
    ) -> Result<SignedDescriptor> {
        let process = self.layout.get_replacement(index);
        let directory = process.get_directory();
        let descriptor = create_server_keys(directory, &self.get_topology().servers[index], index)?;
        let mut config = self.load_server_config(index)?;
        config.key_directory = directory.join(KEY_DIRECTORY);
        config.data_directory = directory.join(DATA_DIRECTORY);
        config.network_file = directory.join(NETWORK_FILE);
        config.peer_listen.set_ip(TEMPORARY_IP.into());
        config.gateway_listen.set_ip(TEMPORARY_IP.into());
        config.admin_listen.set_ip(TEMPORARY_ADMIN_IP.into());
        config.mail.intake = None;
        save_network(&config.network_file, network)?;
        write_toml(&process.get_config_file(), &config)?;
        Ok(descriptor)
    }

    /// Starts every replacement that is stopped, and returns all of them.
    pub(super) fn start_replacements(&self) -> Result<Vec<Process>> {
        let replacements: Vec<_> =
            self.list_replacements()?.into_iter().map(|(_, process)| process).collect();
        for process in &replacements {
            self.start_process(process, &self.get_server_program()?)?;
        }
        Ok(replacements)
    }

    /// Restarts each replacement that the roster of `network` lists as the server that it replaces,
    /// and discards the others. Only one server is down at a time.
    pub(super) fn install_replacements(
        &self,
        network: &Network,
        observe: &mut impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        let replacements = self.list_replacements()?;
        for (position, (index, process)) in replacements.iter().enumerate() {
            if self.move_replacement(*index, network)? {
                self.start_server(*index)?;
                let message = format!("Moving the new servers: {position}/{}", replacements.len());
                self.wait_for_servers(&[*index], |_| observe(&message))?;
            }
            process.kill()?;
            remove_directory(process.get_directory())?;
        }
        Ok(())
    }

    /// Moves each replacement to which some server has stored the handover, as an interrupted
    /// [`Self::replace_servers`] leaves them. It needs no quorum, and starts nothing.
    pub(super) fn move_finished_replacements(&self) -> Result<()> {
        if self.list_replacements()?.is_empty() {
            return Ok(());
        }
        let load_stored_network = |server: &Process| {
            load_network(&server.get_directory().join(KEY_DIRECTORY).join(NETWORK_FILE)).ok()
        };
        let servers = self.list_servers();
        let networks = servers.iter().filter_map(load_stored_network);
        if let Some(network) = networks.max_by_key(|network| network.get_config().epoch) {
            for (index, _) in self.list_replacements()? {
                self.move_replacement(index, &network)?;
            }
        }
        Ok(())
    }

    fn list_replacements(&self) -> Result<Vec<(usize, Process)>> {
        let mut replacements = Vec::new();
        for index in 0..self.get_server_count() {
            let process = self.layout.get_replacement(index);
            if process.get_directory().try_exists()? {
                replacements.push((index, process));
            }
        }
        Ok(replacements)
    }

    /// Returns `false` unless the roster of `network` lists the replacement of server `index`.
    /// Every step can be repeated, and the new keys move last.
    fn move_replacement(&self, index: usize, network: &Network) -> Result<bool> {
        let (process, roster) = (self.layout.get_replacement(index), &network.get_config().roster);
        let directory = process.get_directory();
        let (new_keys, new_data) = (directory.join(KEY_DIRECTORY), directory.join(DATA_DIRECTORY));
        let identity = KeyDirectory::open(&new_keys).and_then(|keys| keys.load_identity());
        if !identity.is_ok_and(|identity| roster.find_index(&identity.get_public_key()).is_some()) {
            return Ok(false);
        }
        let config = self.load_server_config(index)?;
        self.get_server(index)?.kill()?;
        if let Ok(old_keys) = KeyDirectory::open(&config.key_directory) {
            old_keys.erase_retired_keys(roster)?;
        }
        remove_directory(&config.key_directory)?;
        fs::copy(directory.join(OPERATOR_KEY_FILE), self.layout.get_operator_key_file(index))?;
        process.kill()?;
        if new_data.try_exists()? {
            remove_directory(&config.data_directory)?;
            fs::rename(new_data, &config.data_directory)?;
        }
        fs::rename(new_keys, &config.key_directory)?;
        remove_directory(directory)?;
        Ok(true)
    }
}

fn remove_directory(path: &Path) -> Result<()> {
    if path.try_exists()? {
        fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

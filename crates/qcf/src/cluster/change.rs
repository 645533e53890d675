//! Changes of a local cluster, approved with the operator keys in its directory.

use std::{
    fs::{self, File},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use qcf_ceremony::{ChangeFile, DEFAULT_PROPOSAL_LIFETIME, Document, OperatorKey, load_network};
use qcf_protocol::{Config, Network, Parameters};

use super::{Cluster, Process};
use crate::{
    operator::{SubmitError, connect_to_network, submit_change},
    runtime::get_unix_time_ms,
};

/// Allows for 128 servers on 2 cores, and for several attempts.
const RESHARE_TIMEOUT: Duration = Duration::from_secs(600);

/// Unlocks on drop. Closing the file does not while a child that another thread has just forked
/// still holds a copy of it.
struct ChangeLock(File);

impl Drop for ChangeLock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl Cluster {
    /// Applies `edit` to the current parameters, and returns when the new epoch has started.
    ///
    /// It blocks, so async code calls it through `spawn_blocking`.
    pub fn change_parameters(&self, edit: impl FnOnce(&mut Parameters)) -> Result<Config> {
        let _lock = self.lock_changes()?;
        let network = self.finish_pending_change(&mut |_| Ok(()))?;
        let mut parameters = network.get_config().parameters.clone();
        edit(&mut parameters);
        let mut file =
            ChangeFile::propose(&network, choose_expiry_ms(), parameters, None, Vec::new())?;
        self.add_approvals(&mut file, &network)?;
        Ok(submit_file(&file, &network, |_| Ok(()))?.get_config().clone())
    }

    /// Gives the servers at `indexes` new keys and empty disks, by a reshare that needs only a quorum
    /// of running servers. They copy the logs while the old servers run, and it returns when they have
    /// taken over and are active. With no index, it refreshes every share.
    ///
    /// If it is killed, the old or the new roster keeps working, and the next call finishes or
    /// discards its work. `observe` is as in [`Self::start`].
    pub fn replace_servers(
        &self,
        indexes: &[usize],
        mut observe: impl FnMut(&str) -> Result<()>,
    ) -> Result<Config> {
        self.check_replacement(indexes)?;
        let _lock = self.lock_changes()?;
        observe("Reading the current roster")?;
        let network = self.finish_pending_change(&mut observe)?;
        let Config { parameters, roster, .. } = network.get_config().clone();
        let mut descriptors: Vec<_> =
            roster.members.iter().map(|member| member.descriptor.clone()).collect();
        let addresses = self.get_topology().servers.iter().map(|server| &server.peer.advertised);
        ensure!(
            addresses.eq(descriptors.iter().map(|descriptor| &descriptor.peer_address)),
            "a change has added, removed or moved servers of this cluster, so use `qcf change`"
        );
        let mut new_servers = Vec::new();
        for &index in indexes {
            let signed = self.create_replacement(index, &network)?;
            descriptors[index] = signed.descriptor.clone();
            new_servers.push(signed);
        }
        let mut file = ChangeFile::propose(
            &network,
            choose_expiry_ms(),
            parameters,
            Some(descriptors),
            new_servers,
        )?;
        self.add_approvals(&mut file, &network)?;
        file.save(&self.get_change_file())?;
        observe("Resharing the master key")?;
        let network = self.finish_pending_change(&mut observe)?;
        let has_roster = network.get_config().roster.version > roster.version;
        ensure!(has_roster, "the reshare expired, or another change took its epoch");
        self.wait_for_servers(indexes, observe)?;
        Ok(network.get_config().clone())
    }

    /// Fails if an index is out of range or repeated, or if fewer than a quorum would remain.
    pub fn check_replacement(&self, indexes: &[usize]) -> Result<()> {
        for (position, &index) in indexes.iter().enumerate() {
            self.get_server(index)?;
            ensure!(!indexes[..position].contains(&index), "server index {index} is given twice");
        }
        let server_count = self.get_server_count();
        let limit = qcf_protocol::roster::get_fault_limit(server_count);
        ensure!(
            indexes.len() <= limit,
            "one reshare replaces at most {limit} of {server_count} servers, not {}",
            indexes.len()
        );
        Ok(())
    }

    fn lock_changes(&self) -> Result<ChangeLock> {
        let file = File::create(self.layout.get_root().join("change.lock"))?;
        file.try_lock().context("another change of this cluster is in progress")?;
        Ok(ChangeLock(file))
    }

    fn get_change_file(&self) -> PathBuf {
        self.layout.get_root().join("change.toml")
    }

    /// Uses every operator key that still exists, since a test may have deleted some.
    fn add_approvals(&self, file: &mut ChangeFile, network: &Network) -> Result<()> {
        let paths =
            (0..self.get_server_count()).map(|index| self.layout.get_operator_key_file(index));
        for path in paths {
            if path.try_exists()? {
                file.add_approval(network, file.approve(network, &OperatorKey::load(&path)?)?)?;
            }
        }
        Ok(())
    }

    /// Submits the change file if there is one, installs the replacements that the
    /// current roster lists, discards the others, and returns the current network.
    fn finish_pending_change(
        &self,
        observe: &mut impl FnMut(&str) -> Result<()>,
    ) -> Result<Network> {
        let mut network = self.fetch_network()?;
        let change_file = self.get_change_file();
        if change_file.try_exists()? {
            let file = ChangeFile::load(&change_file)?;
            if file.get_proposal().epoch > network.get_config().epoch {
                let (replacements, start_time) = (self.start_replacements()?, Instant::now());
                let result = submit_file(&file, &network, |line| {
                    replacements.iter().try_for_each(Process::ensure_running)?;
                    // The next call proposes a later reshare, which replaces this one.
                    if start_time.elapsed() > RESHARE_TIMEOUT && line.starts_with("Resharing") {
                        fs::remove_file(&change_file)?;
                        bail!("the reshare timed out. {line}");
                    }
                    observe(line)
                });
                let is_final = |error: &anyhow::Error| {
                    let error = error.downcast_ref();
                    matches!(error, Some(SubmitError::Refused(_) | SubmitError::Superseded(_)))
                };
                network = match result {
                    Err(error) if is_final(&error) => self.fetch_network()?,
                    result => result?,
                };
                observe(&format!("Roster version {} serves", network.get_config().roster.version))?;
            }
            fs::remove_file(change_file)?;
        }
        self.install_replacements(&network, observe)?;
        Ok(network)
    }

    pub(super) fn fetch_network(&self) -> Result<Network> {
        let core = connect_to_network(load_network(&self.layout.get_network_file())?, None)?;
        run_to_completion(core.start_operation().get_fresh_checkpoint())?
            .context("a change needs a quorum of running servers")?;
        Ok(Network::clone(&core.get_network()))
    }
}

/// Returns `network` with the epoch that `file` starts.
fn submit_file(
    file: &ChangeFile,
    network: &Network,
    observe: impl FnMut(&str) -> Result<()>,
) -> Result<Network> {
    let change = file.build_change(network)?;
    let core = connect_to_network(network.clone(), None)?;
    run_to_completion(submit_change(&core, change, observe))??;
    Ok(Network::clone(&core.get_network()))
}

/// The servers share this machine's clock.
fn choose_expiry_ms() -> u64 {
    get_unix_time_ms() + DEFAULT_PROPOSAL_LIFETIME.as_millis() as u64
}

pub(super) fn run_to_completion<T>(future: impl Future<Output = T>) -> Result<T> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future))
}

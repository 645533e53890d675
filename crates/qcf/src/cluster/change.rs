//! Changes of a local cluster, approved with the operator keys in its directory.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use qcf_ceremony::{
    ChangeFile, DEFAULT_PROPOSAL_LIFETIME, Document, KeyDirectory, OperatorKey, load_network,
    save_network,
};
use qcf_protocol::{Config, Network, Parameters};

use super::{
    Cluster,
    files::{create_server_keys, write_toml},
    layout::{KEY_DIRECTORY, NETWORK_FILE, OPERATOR_KEY_FILE},
    poll_until,
};
use crate::{
    operator::{connect_to_network, submit_change},
    runtime::get_unix_time_ms,
};

/// Allows for 128 servers on 2 cores.
const CEREMONY_TIMEOUT_S: u64 = 120;
/// Inside a server's directory, the keys and configuration of the server that will replace it.
const REPLACEMENT_DIRECTORY: &str = "replacement";

/// A `qcf change join` process, which is killed on drop.
struct CeremonyProcess {
    child: Child,
    log_file: PathBuf,
}

impl Cluster {
    /// Applies `edit` to the current parameters, and returns when the new epoch has started.
    ///
    /// It blocks, so async code calls it through `spawn_blocking`.
    pub fn change_parameters(&self, edit: impl FnOnce(&mut Parameters)) -> Result<Config> {
        let _lock = self.lock_changes()?;
        let network = self.finish_pending_change()?;
        let mut parameters = network.get_config().parameters.clone();
        edit(&mut parameters);
        let mut file =
            ChangeFile::propose(&network, choose_expiry_ms(), parameters, None, Vec::new())?;
        self.add_approvals(&mut file, &network)?;
        Ok(self.submit_file(&file, network)?.get_config().clone())
    }

    /// Gives the servers at `indexes` new keys and empty disks, by a reshare with one process for
    /// each member, and returns when they are active. With no index, it refreshes every share.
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
        let network = self.finish_pending_change()?;
        let Config { parameters, roster, .. } = network.get_config().clone();
        let mut descriptors: Vec<_> =
            roster.members.into_iter().map(|member| member.descriptor).collect();
        let mut config_files: Vec<_> =
            self.list_servers().iter().map(|server| server.get_config_file()).collect();
        let mut new_servers = Vec::new();
        for &index in indexes {
            let directory = self.get_replacement_directory(index);
            let signed =
                create_server_keys(&directory, &self.get_topology().servers[index], index)?;
            config_files[index] = self.write_replacement_config(index, &network)?;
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
        self.run_reshare(&config_files, &mut observe)?;

        observe("Handing over to the new roster")?;
        let network = self.finish_pending_change()?;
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

    fn lock_changes(&self) -> Result<File> {
        let file = File::create(self.layout.get_root().join("change.lock"))?;
        file.try_lock().context("another change of this cluster is in progress")?;
        Ok(file)
    }

    fn get_change_file(&self) -> PathBuf {
        self.layout.get_root().join("change.toml")
    }

    fn get_replacement_directory(&self, index: usize) -> PathBuf {
        self.layout.get_server(index).get_directory().join(REPLACEMENT_DIRECTORY)
    }

    fn write_replacement_config(&self, index: usize, network: &Network) -> Result<PathBuf> {
        let directory = self.get_replacement_directory(index);
        let mut config = self.load_server_config(index)?;
        config.key_directory = directory.join(KEY_DIRECTORY);
        config.network_file = directory.join(NETWORK_FILE);
        save_network(&config.network_file, network)?;
        let path = directory.join("config.toml");
        write_toml(&path, &config)?;
        Ok(path)
    }

    /// Uses every operator key that still exists, since a test may have deleted some.
    fn add_approvals(&self, file: &mut ChangeFile, network: &Network) -> Result<()> {
        let paths =
            (0..self.get_server_count()).map(|index| self.layout.get_operator_key_file(index));
        for path in paths.filter(|path| path.exists()) {
            file.add_approval(network, file.approve(network, &OperatorKey::load(&path)?)?)?;
        }
        Ok(())
    }

    /// Runs `qcf change join` for every member, and puts the result in the change file.
    fn run_reshare(
        &self,
        config_files: &[PathBuf],
        observe: &mut impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        let output_directory = tempfile::tempdir_in(self.layout.get_root())?;
        let get_output = |index: usize| output_directory.path().join(format!("{index}.toml"));
        let spawn = |(index, config_file): (usize, &PathBuf)| {
            self.spawn_member(index, config_file, &get_output(index))
        };
        let mut members = config_files.iter().enumerate().map(spawn).collect::<Result<Vec<_>>>()?;
        let finished = poll_until(Duration::from_secs(2 * CEREMONY_TIMEOUT_S), || {
            members.iter_mut().try_for_each(CeremonyProcess::check_exit)?;
            let count = (0..members.len()).filter(|&index| get_output(index).exists()).count();
            observe(&format!("Resharing the master key: {count}/{}", members.len()))?;
            Ok((count == members.len()).then_some(()))
        })?;
        finished.context("the reshare timed out")?;
        Ok(ChangeFile::load(&get_output(0))?.save(&self.get_change_file())?)
    }

    fn spawn_member(
        &self,
        index: usize,
        config_file: &Path,
        output: &Path,
    ) -> Result<CeremonyProcess> {
        let log_file = self.layout.get_server(index).get_directory().join("ceremony.log");
        let child = (self.get_qcf_program()?.build_command())
            .args(["change", "join", "--timeout-s", &CEREMONY_TIMEOUT_S.to_string()])
            .arg(self.get_change_file())
            .args(["--config".as_ref(), config_file, "--output".as_ref(), output])
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::create(&log_file)?)
            .spawn()?;
        Ok(CeremonyProcess { child, log_file })
    }

    /// Submits the change file if its ceremony completed, installs the replacements that the
    /// current roster lists, discards the others, and returns the current network.
    fn finish_pending_change(&self) -> Result<Network> {
        let core = connect_to_network(load_network(&self.layout.get_network_file())?, None)?;
        run_to_completion(core.start_operation().get_fresh_checkpoint())?
            .context("a change needs a quorum of running servers")?;
        let mut network = Network::clone(&core.get_network());
        let change_file = self.get_change_file();
        if change_file.exists() {
            let file = ChangeFile::load(&change_file)?;
            if !file.needs_ceremony() && file.get_proposal().epoch > network.get_config().epoch {
                network = self.submit_file(&file, network)?;
            }
            fs::remove_file(change_file)?;
        }
        (0..self.get_server_count())
            .try_for_each(|index| self.install_replacement(index, &network))?;
        Ok(network)
    }

    fn submit_file(&self, file: &ChangeFile, network: Network) -> Result<Network> {
        let change = file.build_change(&network)?;
        let core = connect_to_network(network, None)?;
        run_to_completion(submit_change(&core, &change))??;
        Ok(Network::clone(&core.get_network()))
    }

    /// Every step can be repeated, and the new keys move last.
    fn install_replacement(&self, index: usize, network: &Network) -> Result<()> {
        let directory = self.get_replacement_directory(index);
        let (new_keys, roster) = (directory.join(KEY_DIRECTORY), &network.get_config().roster);
        let identity = KeyDirectory::open(&new_keys).and_then(|keys| keys.load_identity());
        if identity.is_ok_and(|identity| roster.find_index(&identity.get_public_key()).is_some()) {
            let config = self.load_server_config(index)?;
            self.get_server(index)?.kill()?;
            if let Ok(old_keys) = KeyDirectory::open(&config.key_directory) {
                old_keys.erase_retired_keys(roster)?;
            }
            remove_directory(&config.key_directory)?;
            remove_directory(&config.data_directory)?;
            fs::copy(directory.join(OPERATOR_KEY_FILE), self.layout.get_operator_key_file(index))?;
            save_network(&config.network_file, network)?;
            fs::rename(new_keys, &config.key_directory)?;
            self.start_server(index)?;
        }
        remove_directory(&directory)
    }
}

impl CeremonyProcess {
    /// Fails with the end of the log if the process has failed.
    fn check_exit(&mut self) -> Result<()> {
        if let Some(status) = self.child.try_wait()?.filter(|status| !status.success()) {
            let log = fs::read_to_string(&self.log_file)?;
            let last_line = log.lines().last().unwrap_or_default().trim_start_matches("error: ");
            bail!("the reshare failed ({status}): {last_line} (see {})", self.log_file.display());
        }
        Ok(())
    }
}

impl Drop for CeremonyProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The servers share this machine's clock.
fn choose_expiry_ms() -> u64 {
    get_unix_time_ms() + DEFAULT_PROPOSAL_LIFETIME.as_millis() as u64
}

fn run_to_completion<T>(future: impl Future<Output = T>) -> Result<T> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future))
}

fn remove_directory(path: &Path) -> Result<()> {
    if path.exists() {
        fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

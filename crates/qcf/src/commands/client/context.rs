//! The options that the client commands share, and the network, profile and client that they name.

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, anyhow};
use clap::{Args, builder::TypedValueParser};
use qcf_client::{
    Address, Client, Core, DatabaseFile, Error, Network, Profile, ProfileError, ProfileErrorKind,
};

use super::{
    input::{
        check_new_passphrase, is_interactive, prompt_new_passphrase, prompt_passphrase,
        read_passphrase,
    },
    proxy::describe_proxy,
};
use crate::{
    commands::proxy::{ProxyArguments, read_proxy_variable, warn_of_ignored_proxy},
    outcome::{CommandError, Exit, OrBadInput, print_diagnostic, print_warning},
    paths::create_path_parser,
};

const NETWORK_FILE_ERROR: &str = "cannot use the network file";
const PASSPHRASE_VARIABLE: &str = "QCF_PASSPHRASE";

/// The options of every client command. A command reads only those that it needs.
#[derive(Args)]
pub struct ProfileArguments {
    /// The network file
    #[arg(long, env = "QCF_NETWORK", value_name = "FILE")]
    pub network: Option<PathBuf>,
    /// The directory for keys and messages; created if it does not exist
    #[arg(long, env = "QCF_PROFILE", value_name = "DIR", value_parser = create_path_parser().map(ProfileDirectory::new))]
    profile: Option<ProfileDirectory>,
    /// Read the profile's passphrase from FILE [default: QCF_PASSPHRASE, or else a prompt]
    #[arg(long, env = "QCF_PASSPHRASE_FILE", value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

/// The options of a command that calls servers.
#[derive(Args)]
pub struct ClientArguments {
    #[command(flatten)]
    pub profile: ProfileArguments,
    #[command(flatten)]
    pub proxy: ProxyArguments,
    /// The round trip to a server on a fast link, which sets the hedging delays. A slower link is
    /// measured and needs no setting [default: 100]
    #[arg(long, env = "QCF_ROUND_TRIP_MS", value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=10_000))]
    round_trip_ms: Option<u64>,
    /// The number of threads that decrypt [default: one for each core]
    #[arg(long, env = "QCF_THREADS", value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
}

/// The directory of `--profile`, with the database that it held when the command started.
#[derive(Clone)]
struct ProfileDirectory {
    path: PathBuf,
    initial_file: Option<Arc<DatabaseFile>>,
}

impl ProfileDirectory {
    fn new(path: PathBuf) -> Self {
        // Opening the profile reports any error.
        Self { initial_file: DatabaseFile::open(&path).ok().map(Arc::new), path }
    }
}

impl ProfileArguments {
    pub fn load_network(&self) -> Result<Network, CommandError> {
        let path = self.get_network_file()?;
        qcf_io::files::read_network_file(path)
            .and_then(|file| qcf_io::files::verify_network_file(path, file, Vec::new()))
            .context(NETWORK_FILE_ERROR)
            .or_bad_input()
    }

    /// Verifies only those transitions of the network file that are new to the profile.
    fn open_network_and_profile(&self) -> Result<(Network, Profile), CommandError> {
        let path = self.get_network_file()?;
        let file =
            qcf_io::files::read_network_file(path).context(NETWORK_FILE_ERROR).or_bad_input()?;
        let profile = self.unlock_profile()?;
        let transitions =
            profile.list_verified_transitions(file.get_claimed_id()).map_err(convert_error)?;
        let network = qcf_io::files::verify_network_file(path, file, transitions);
        Ok((network.context(NETWORK_FILE_ERROR).or_bad_input()?, profile))
    }

    fn get_network_file(&self) -> Result<&Path, CommandError> {
        let path = self.network.as_deref();
        path.context("no network file: pass --network FILE or set QCF_NETWORK").or_bad_input()
    }

    /// Opens the profile of a command that has no proxy option.
    pub fn open_profile(&self) -> Result<Profile, CommandError> {
        self.open_profile_with(|| self.unlock_profile())
    }

    /// If `open` creates the profile, stores the proxy of the environment in it, since the next command
    /// may run without that variable.
    pub fn open_profile_with(
        &self,
        open: impl FnOnce() -> Result<Profile, CommandError>,
    ) -> Result<Profile, CommandError> {
        let is_new = !Profile::exists(self.get_directory()?);
        let proxy_address = if is_new { read_proxy_variable()? } else { None };
        let profile = open()?;
        if proxy_address.is_some() {
            store_proxy(&profile, proxy_address.as_deref())?;
        }
        Ok(profile)
    }

    /// On a terminal, offers a passphrase before it creates an unencrypted profile.
    fn unlock_profile(&self) -> Result<Profile, CommandError> {
        let directory = self.get_directory()?;
        // The passphrase file may be a pipe, and a wipe may come before its content.
        let has_existed = Profile::exists(directory);
        let is_new = || !has_existed && !Profile::exists(directory);
        let mut passphrase = read_passphrase(self.passphrase_file.as_deref(), PASSPHRASE_VARIABLE)?;
        if is_interactive() && passphrase.is_none() && is_new() {
            print_diagnostic(&format!(
                "Creating the profile {}. A passphrase encrypts its keys and notes.",
                directory.display()
            ));
            passphrase = prompt_new_passphrase(
                "Passphrase, or Enter for none: ",
                "cannot ask for a passphrase",
            )?;
        }
        if let Some(passphrase) = passphrase.as_ref().filter(|_| is_new()) {
            check_new_passphrase(passphrase)?;
        }
        let secret = passphrase.as_deref().map(String::as_str);
        self.check_identity()?;
        let result = match has_existed {
            true => Profile::open_existing(directory, secret),
            false => Profile::open(directory, secret),
        };
        let profile = match result {
            Err(error @ ProfileError { kind: ProfileErrorKind::PassphraseRequired, .. }) => {
                let hint =
                    format!("{error}; pass --passphrase-file FILE or set {PASSPHRASE_VARIABLE}");
                Profile::open_existing(directory, Some(&prompt_passphrase("Passphrase: ", &hint)?))
            }
            result => result,
        };
        self.check_identity()?;
        let profile = profile.map_err(convert_error)?;
        if passphrase.is_some() && !profile.has_passphrase() {
            print_warning("the profile is not encrypted; `qcf passphrase` encrypts it");
        }
        // A directory that held other files keeps its mode, since it may be one that others need.
        if directory.metadata().is_ok_and(|metadata| metadata.mode() & 0o077 != 0) {
            print_warning(format!(
                "other users can see the profile's size and times in the directory {}; give it mode \
                 0700, or use an empty directory",
                directory.display()
            ));
        }
        Ok(profile)
    }

    /// Calls `read`, which may wait for input, and fails at once if the profile has been wiped meanwhile.
    pub fn read_input<T>(
        &self,
        read: impl FnOnce() -> Result<T, CommandError>,
    ) -> Result<T, CommandError> {
        let input = read()?;
        self.check_identity().map(|()| input)
    }

    /// Fails if the profile that the command found at its start is gone, even if there is a new one. The
    /// command would otherwise connect without the proxy of the one that the user meant.
    fn check_identity(&self) -> Result<(), CommandError> {
        let Some(ProfileDirectory { path, initial_file: Some(file) }) = &self.profile else {
            return Ok(());
        };
        file.check_identity()
            .map_err(|kind| convert_error(ProfileError { directory: path.clone(), kind }))
    }

    fn find_directory(&self) -> Option<&Path> {
        self.profile.as_ref().map(|directory| directory.path.as_path())
    }

    /// Call it before listing a profile: a mistyped directory would look like an empty one.
    pub fn warn_if_new(&self) {
        if let Some(directory) = self.find_directory().filter(|path| !Profile::exists(path)) {
            print_warning(format!(
                "{} held no profile, so it is new and empty",
                directory.display()
            ));
        }
    }

    pub fn get_directory(&self) -> Result<&Path, CommandError> {
        let directory =
            self.find_directory().context("no profile: pass --profile DIR or set QCF_PROFILE");
        let directory = directory.or_bad_input()?;
        if directory.metadata().is_ok_and(|metadata| !metadata.is_dir()) {
            return Err(CommandError::bad_input(anyhow!(
                "profile {} is not a directory",
                directory.display()
            )));
        }
        Ok(directory)
    }
}

impl ClientArguments {
    /// Uses the proxy of the named profile. Creates that profile only to keep a new proxy.
    pub fn create_core(&self) -> Result<Core, CommandError> {
        self.create_core_with(self.proxy.get_address().is_some())
    }

    fn create_core_with(&self, creates_profile: bool) -> Result<Core, CommandError> {
        let network = self.profile.load_network()?;
        let directory = self.profile.find_directory();
        let has_profile = directory.is_some_and(|path| creates_profile || Profile::exists(path));
        let profile = match has_profile.then(|| self.profile.unlock_profile()).transpose() {
            // The command needs nothing from the profile.
            Err(error) if self.proxy.get_address().is_some() => {
                print_warning(format!(
                    "the proxy was not stored for later commands: {:#}",
                    error.cause
                ));
                None
            }
            result => result?,
        };
        self.profile.check_identity()?;
        let proxy_address = self.select_proxy(profile.as_ref())?;
        let core = Core::with_standard_transport(network, proxy_address, self.get_round_trip());
        Ok(match (profile, directory) {
            (Some(profile), _) => profile.guard_connections_by_directory(core),
            (None, Some(directory)) if !has_profile => {
                Profile::guard_connections_by_empty_directory(directory, core)
            }
            (None, _) => core,
        })
    }

    /// Returns the proxy of the options, which `profile` then keeps, or else that of `profile`.
    fn select_proxy(&self, profile: Option<&Profile>) -> Result<Option<String>, CommandError> {
        let address = match profile {
            Some(profile) => store_proxy(profile, self.proxy.get_address().as_deref())?,
            None => self.proxy.get_address(),
        };
        if address.is_none() {
            warn_of_ignored_proxy();
        }
        Ok(address)
    }

    pub fn open_client(&self) -> Result<Client, CommandError> {
        self.open_client_in(false)
    }

    /// With `is_temporary`, the profile is in memory, and takes only the proxy of the named one.
    pub fn open_client_in(&self, is_temporary: bool) -> Result<Client, CommandError> {
        if is_temporary {
            let profile = Profile::open_temporary().map_err(convert_error)?;
            return Client::new(self.create_core_with(false)?, profile).map_err(convert_error);
        }
        let (network, profile) = self.profile.open_network_and_profile()?;
        self.select_proxy(Some(&profile))?;
        // The client stores the proxy that it is given, so it gets only one that the user has named.
        let proxy_address = self.proxy.get_address();
        let client =
            Client::open_with_transport(network, profile, proxy_address, self.get_round_trip())
                .map_err(convert_error)?;
        Ok(client.with_thread_count(self.threads.unwrap_or_default().into()))
    }

    fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip_ms.map(Duration::from_millis)
    }
}

/// Stores `new_address` in `profile`, if there is one, and returns the proxy of `profile`.
fn store_proxy(
    profile: &Profile,
    new_address: Option<&str>,
) -> Result<Option<String>, CommandError> {
    let stored_address = profile.get_proxy_address().map_err(convert_error)?;
    let Some(address) = new_address.filter(|it| Some(*it) != stored_address.as_deref()) else {
        return Ok(stored_address);
    };
    profile.set_proxy_address(Some(address)).map_err(convert_error)?;
    print_diagnostic(&describe_proxy(address));
    Ok(Some(address.to_owned()))
}

/// Gives a client error the exit code of whoever is at fault.
pub fn convert_error(error: impl Into<Error>) -> CommandError {
    let error = error.into();
    let exit = match &error {
        Error::Profile(ProfileError {
            kind: ProfileErrorKind::Io(_) | ProfileErrorKind::Locked | ProfileErrorKind::Removed,
            ..
        }) => Exit::Failed,
        Error::Input(_) | Error::Profile(_) => Exit::BadInput,
        _ => Exit::Failed,
    };
    CommandError::new(exit, error)
}

pub fn parse_address(input: &str) -> Result<Address, CommandError> {
    Address::parse(input).context("invalid address").or_bad_input()
}

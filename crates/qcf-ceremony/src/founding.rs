//! The founding file, and the ceremony that turns it into a network file.

use std::{
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use qcf_crypto::{Digest, hash::hash_labeled};
use qcf_protocol::{
    Config, Descriptor, Genesis, Network, Parameters, RelayEntry, Schedule,
    constants::{MAX_CLOCK_LEAD_MS, MAX_MAILBOX_BITS, MIN_PERIOD_MS},
};
use serde::{Deserialize, Serialize};

use crate::{
    Document, Error, JoinOptions, KeyDirectory, Linger, ShortDigest, SignedDescriptor,
    descriptor::validate_members,
    driver::run_ceremony,
    plan::Plan,
    save_network,
    usability::{check_handover_capacity, check_layouts_and_domains},
};

/// Everything in a network file except the keys that the ceremony generates. Whoever assembles it
/// is not trusted: the operators compare its digest.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founding {
    pub max_mailbox_bits: u8,
    pub schedule: Schedule,
    pub parameters: Parameters,
    pub relays: Vec<RelayEntry>,
    /// In roster order.
    pub servers: Vec<SignedDescriptor>,
}

/// Joins the founding in `founding_file`, logs its progress, and writes `network_file`. Blocks
/// until every member has taken part. After a kill, the same call resumes.
pub fn found_network(
    founding_file: &Path,
    key_directory: &Path,
    listen: std::net::SocketAddr,
    network_file: &Path,
) -> Result<Network, Error> {
    let founding = Founding::load(founding_file)?;
    let keys = KeyDirectory::open(key_directory)?;
    if let Some(network) = founding.find_network(&keys)? {
        tracing::warn!("network_file is missing; restoring it from key_directory");
        return save_network(network_file, &network).map(|()| network);
    }
    tracing::info!(digest = %founding.compute_short_digest(), "joining the founding ceremony");
    let (network, _) = founding.join(&keys, JoinOptions::new(listen))?;
    save_network(network_file, &network)?;
    tracing::info!(network_id = %network.get_id(), "the founding ceremony is complete");
    Ok(network)
}

impl Founding {
    pub fn compute_short_digest(&self) -> ShortDigest {
        self.compute_digest().into()
    }

    /// Runs the distributed key generation. Every member gets the same network.
    pub fn join(
        &self,
        keys: &KeyDirectory,
        options: JoinOptions,
    ) -> Result<(Network, Linger), Error> {
        self.validate()?;
        self.check_usability_unless_completed(keys)?;
        self.check_key_directory(keys)?;
        self.check_start_time()?;
        let (result, linger) = run_ceremony(self.build_plan(), keys, options)?;
        let genesis = Genesis {
            max_mailbox_bits: self.max_mailbox_bits,
            schedule: self.schedule,
            config: Config::create_genesis(self.parameters.clone(), result.roster),
        };
        Ok((Network::new(genesis, self.relays.clone())?, linger))
    }

    /// Returns the network in `keys` if it is the one that this founding created.
    pub fn find_network(&self, keys: &KeyDirectory) -> Result<Option<Network>, Error> {
        Ok(keys.load_network()?.filter(|network| {
            let Genesis { schedule, config, .. } = network.get_genesis();
            let descriptors = config.roster.members.iter().map(|member| &member.descriptor);
            *schedule == self.schedule && descriptors.eq(&self.list_descriptors())
        }))
    }

    /// Agreed time begins at `start_ms`, and no slot ends before the servers' clocks have passed it.
    pub fn check_start_time(&self) -> Result<(), Error> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let lead = Duration::from_millis(self.schedule.start_ms).saturating_sub(now);
        if lead > Duration::from_millis(MAX_CLOCK_LEAD_MS) {
            return Err(Error::Invalid(format!(
                "the founding's start_ms is {} s ahead of this machine's clock; correct the clock \
                 of this machine, or that of the one that assembled it and assemble it again",
                lead.as_secs()
            )));
        }
        Ok(())
    }

    /// Refuses what would strand a new network. Loading does not, since a server restores its network
    /// file by the founding of an earlier release.
    pub fn check_usability(&self) -> Result<(), Error> {
        check_layouts_and_domains(&self.parameters, None, 0)?;
        check_handover_capacity(&self.parameters, None, &self.list_descriptors())
    }

    /// A founding that has completed in `keys` creates no new network: joining it restores the file.
    pub fn check_usability_unless_completed(&self, keys: &KeyDirectory) -> Result<(), Error> {
        if keys.has_completed(&self.build_plan())? { Ok(()) } else { self.check_usability() }
    }

    /// Checks that a server with `keys` can found the network.
    pub fn check_key_directory(&self, keys: &KeyDirectory) -> Result<(), Error> {
        keys.check_founding(&self.build_plan())
    }

    pub fn list_descriptors(&self) -> Vec<Descriptor> {
        self.servers.iter().map(|server| server.descriptor.clone()).collect()
    }

    pub(crate) fn build_plan(&self) -> Plan {
        Plan { id: self.compute_digest(), members: self.list_descriptors() }
    }

    fn compute_digest(&self) -> Digest {
        let Self { max_mailbox_bits, schedule, parameters, relays, .. } = self;
        let relays: Vec<_> = relays.iter().map(|relay| (&relay.address, relay.key)).collect();
        let content = (max_mailbox_bits, schedule, parameters, relays, self.list_descriptors());
        hash_labeled("qcf-v1-founding", &content)
    }
}

impl Document for Founding {
    const FORMAT: &'static str = "qcf-founding-2";
    const EARLIER_FORMATS: &'static [&'static str] = &["qcf-founding-1"];

    fn get_format(&self) -> &'static str {
        if self.parameters.is_legacy() { Self::EARLIER_FORMATS[0] } else { Self::FORMAT }
    }

    fn validate(&self) -> Result<(), Error> {
        if self.max_mailbox_bits > MAX_MAILBOX_BITS {
            return Err(Error::Invalid(format!("max_mailbox_bits exceeds {MAX_MAILBOX_BITS}")));
        }
        if self.schedule.period_ms < MIN_PERIOD_MS {
            return Err(Error::Invalid(format!("period_ms is below {MIN_PERIOD_MS}")));
        }
        self.parameters.validate(self.max_mailbox_bits)?;
        self.schedule.check_slot_length(self.parameters.slot_s)?;
        validate_members(&self.list_descriptors())?;
        self.servers.iter().try_for_each(Document::validate)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        net::{Ipv4Addr, TcpListener},
        process, thread,
    };

    use super::*;
    use crate::{Addresses, OperatorKey};

    #[test]
    fn founding_that_only_an_earlier_release_accepts_restores_the_network_file() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name: &str| directory.path().join(name);
        let create_member = |index: u8| {
            // A loopback address of its own keeps the port free.
            let [.., high, low] = process::id().to_be_bytes();
            let ip = Ipv4Addr::new(127, high | 0x80, low, 250 + index);
            let listen = TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap();
            let name = format!("server-{index}");
            let keys = KeyDirectory::create(&get_path(&name)).unwrap();
            let operator = OperatorKey::load_or_create(&get_path(&format!("{name}.key"))).unwrap();
            let addresses = Addresses {
                peer: format!("{ip}:1"),
                gateway: format!("{ip}:2"),
                ceremony: listen.to_string(),
            };
            let signed =
                SignedDescriptor::sign(&name, addresses, &keys.load_identity().unwrap(), &operator);
            (signed.unwrap(), (keys, listen))
        };
        let (servers, members): (_, Vec<_>) = (0..4).map(create_member).unzip();
        let mut parameters = Parameters::new(11);
        parameters.dkim_domains.insert("b\u{fc}cher.example".into());
        let founding = Founding {
            max_mailbox_bits: 11,
            schedule: Schedule { start_ms: 0, period_ms: 10_000_000 },
            parameters,
            relays: Vec::new(),
            servers,
        };
        assert!(founding.check_usability_unless_completed(&members[0].0).is_err());
        thread::scope(|scope| {
            for (keys, listen) in &members {
                let timeout = Some(Duration::from_secs(300));
                let (plan, options) =
                    (founding.build_plan(), JoinOptions { timeout, ..JoinOptions::new(*listen) });
                scope.spawn(move || run_ceremony(plan, keys, options).unwrap().1.wait_for_peers());
            }
        });
        let [founding_file, key_directory, network_file] =
            ["founding.toml", "server-0", "network.toml"].map(get_path);
        founding.save(&founding_file).unwrap();
        found_network(&founding_file, &key_directory, members[0].1, &network_file).unwrap();
        let network = crate::load_network(&network_file).unwrap();
        assert!(members[0].0.load_roster_keys(&network.get_config().roster).unwrap().is_some());
    }
}

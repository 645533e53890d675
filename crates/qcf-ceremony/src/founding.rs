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
    usability::{
        check_envelope_room, check_handover_room, check_layouts_and_domains, check_mix_keys,
    },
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
        self.check_usability()?;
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
        check_envelope_room(&self.parameters, None)?;
        check_handover_room(&self.parameters, None, &self.list_descriptors())?;
        check_mix_keys(&self.parameters.mixes, &self.list_descriptors())
    }

    /// Checks that a server with `keys` can found the network.
    pub fn check_key_directory(&self, keys: &KeyDirectory) -> Result<(), Error> {
        keys.check_founding(&self.build_plan())
    }

    pub fn list_descriptors(&self) -> Vec<Descriptor> {
        self.servers.iter().map(|server| server.descriptor.clone()).collect()
    }

    pub(crate) fn build_plan(&self) -> Plan {
        Plan { id: self.compute_digest(), members: self.list_descriptors(), previous: None }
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

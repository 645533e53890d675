//! Adds epochs to a network, and derives earlier states and proofs from them.

use std::sync::{Arc, Mutex, OnceLock};

use super::{CompactTransition, Config, Epoch, EpochRoster, EpochTransition, Network, Transition};
use crate::{
    Checkpoint, Digest, Schedule, VerifyError,
    error::{Field, require, require_digest, require_equal},
    slot::SlotTable,
};

impl Network {
    /// Verifies and adds the transition to the next epoch. A transition to a known epoch changes nothing.
    pub fn add_transition(&mut self, transition: impl Into<Transition>) -> Result<(), VerifyError> {
        let transition = transition.into();
        if transition.get_epoch() <= self.config.epoch {
            return Ok(());
        }
        let checkpoint = transition.get_checkpoint().clone().verify(self)?;
        require_equal(Field::HeaderEpoch, checkpoint.get_header().epoch, self.config.epoch)?;
        self.add_certified_transition(transition)
    }

    /// Adds transitions that this party has verified before, and has stored under a checksum. It
    /// verifies only the last, which shows that they belong to this network.
    pub fn restore_transitions(
        &mut self,
        transitions: impl IntoIterator<Item: Into<Transition>>,
    ) -> Result<(), VerifyError> {
        let (mut network, mut transitions) = (self.clone(), transitions.into_iter().peekable());
        while let Some(transition) = transitions.next() {
            match transitions.peek() {
                Some(_) => network.add_trusted_transition(transition.into())?,
                None => network.add_transition(transition)?,
            }
        }
        *self = network;
        Ok(())
    }

    /// Adds the later epochs of `other`, which is verified like every network.
    pub fn extend_from(&mut self, other: &Self) -> Result<(), VerifyError> {
        self.check_id(other.id)?;
        let epochs = self.config.epoch + 1..=other.config.epoch;
        self.restore_transitions(epochs.filter_map(|epoch| other.get_transition(epoch)))
    }

    /// Returns the transition that starts `epoch`.
    pub fn get_transition(&self, epoch: u64) -> Option<CompactTransition> {
        self.get_epoch(epoch).ok()?.transition.clone()
    }

    pub fn list_transitions(&self) -> Vec<CompactTransition> {
        self.epochs.iter().filter_map(|epoch| epoch.transition.clone()).collect()
    }

    /// Returns this network as it was in `epoch`, with the same relays. For an earlier epoch than the
    /// latest it applies every delta up to that epoch, so no stranger may cause a call.
    pub fn truncate(&self, epoch: u64) -> Result<Self, VerifyError> {
        let mut network = self.clone();
        if self.get_epoch(epoch)?.number < self.config.epoch {
            network.epochs.retain(|it| it.number <= epoch);
            network.config = Arc::new(network.replay_deltas(|_, _| {})?);
        }
        Ok(network)
    }

    /// Returns the configuration of `epoch`, at the cost of [`Self::truncate`].
    pub fn build_config(&self, epoch: u64) -> Result<Config, VerifyError> {
        Ok(Arc::unwrap_or_clone(self.truncate(epoch)?.config))
    }

    /// Returns the transitions that change the roster, and that to `epoch`. Each delta starts from the
    /// configuration of the transition before it in the list.
    pub(crate) fn list_sparse_transitions(
        &self,
        epoch: u64,
    ) -> Result<Vec<CompactTransition>, VerifyError> {
        let (mut transitions, mut base) = (Vec::new(), self.genesis.config.clone());
        self.replay_deltas(|CompactTransition { checkpoint, delta }, config| {
            if config.epoch == epoch || (config.epoch < epoch && delta.changes_roster()) {
                transitions.push(CompactTransition::new(checkpoint.clone(), &base, config));
                base = config.clone();
            }
        })?;
        Ok(transitions)
    }

    /// Like [`Self::add_transition`] for one of [`Self::list_sparse_transitions`]. The latest roster
    /// must have signed it. Its honest members sign in no epoch of another roster, so the skipped epochs
    /// had that roster. They stay unknown, so the network must not leave this crate.
    pub(crate) fn add_sparse_transition(
        &mut self,
        transition: Transition,
    ) -> Result<(), VerifyError> {
        if !transition.is_compact() {
            return self.add_transition(transition);
        }
        transition.get_checkpoint().verify_signature(self, self.config.epoch)?;
        self.add_certified_transition(transition)
    }

    /// Like [`Self::add_transition`], without a check of the signature or of the digest.
    pub(super) fn add_trusted_transition(
        &mut self,
        transition: Transition,
    ) -> Result<(), VerifyError> {
        if transition.get_epoch() > self.config.epoch {
            require_equal(Field::Epoch, transition.get_epoch(), self.config.epoch + 1)?;
            let (transition, config) = self.derive_config(transition)?;
            self.push_epoch(transition, config);
        }
        Ok(())
    }

    /// Returns whether `transition` gives a known epoch another configuration.
    pub(super) fn contradicts(&self, transition: &Transition) -> bool {
        self.get_epoch(transition.get_epoch()).is_ok_and(|known| match transition {
            Transition::Full(full) => full.config.compute_digest() != known.config_digest,
            Transition::Compact(compact) => {
                compact.checkpoint.header.config_digest != known.config_digest
                    || known.transition.as_ref().is_none_or(|known| known.delta != compact.delta)
            }
        })
    }

    /// The caller has verified the signature of `transition`.
    fn add_certified_transition(&mut self, transition: Transition) -> Result<(), VerifyError> {
        let (transition, config) = self.derive_config(transition)?;
        // After the check of the limits: a small delta can name the same desks in many layouts.
        let expected = transition.checkpoint.header.config_digest;
        require_digest(Field::ConfigDigest, config.compute_digest(), expected)?;
        transition.delta.check_canonical(&self.config, &config)?;
        self.push_epoch(transition, config);
        Ok(())
    }

    /// Returns the compact form of `transition` and its configuration, which is within the limits.
    fn derive_config(
        &self,
        transition: Transition,
    ) -> Result<(CompactTransition, Config), VerifyError> {
        let transition = match transition {
            Transition::Compact(transition) => *transition,
            Transition::Full(transition) => {
                let EpochTransition { checkpoint, config } = *transition;
                self.check_next_config(&config)?;
                CompactTransition::new(checkpoint, &self.config, &config)
            }
        };
        let epoch = transition.get_epoch();
        require(epoch > self.config.epoch, VerifyError::UnknownEpoch(epoch))?;
        let config = transition.delta.apply(&self.config, epoch)?;
        self.check_config(&config).map(|()| (transition, config))
    }

    fn push_epoch(&mut self, transition: CompactTransition, config: Config) {
        let relays = &config.parameters.relays;
        if config.epoch > self.file_epoch
            && !relays.is_empty()
            && *relays != self.config.parameters.relays
        {
            self.relays = relays.clone();
        }
        let (digest, previous) = (transition.checkpoint.header.config_digest, self.epochs.last());
        let epoch = Epoch::new(self.get_schedule(), &config, digest, previous.map(Arc::as_ref));
        let horizon_ms = (config.parameters.has_server_mixing)
            .then(|| self.get_offer_horizon_ms(transition.checkpoint.header.time_ms));
        self.epochs.push(Arc::new(Epoch { transition: Some(transition), horizon_ms, ..epoch }));
        self.config = Arc::new(config);
    }

    /// Passes each transition with its configuration to `visit`, and returns the last configuration.
    fn replay_deltas(
        &self,
        mut visit: impl FnMut(&CompactTransition, &Config),
    ) -> Result<Config, VerifyError> {
        let mut config = self.genesis.config.clone();
        for transition in self.epochs.iter().filter_map(|epoch| epoch.transition.as_ref()) {
            config = transition.delta.apply(&config, transition.get_epoch())?;
            visit(transition, &config);
        }
        Ok(config)
    }
}

impl Epoch {
    /// Shares with `previous` what has not changed. The result has no transition and no horizon.
    pub(super) fn new(
        schedule: &Schedule,
        config: &Config,
        config_digest: Digest,
        previous: Option<&Self>,
    ) -> Self {
        let roster = previous.map(|it| &it.roster).filter(|it| it.roster == config.roster);
        let create_roster = || {
            Arc::new(EpochRoster { roster: config.roster.clone(), signing_keys: OnceLock::new() })
        };
        let table = SlotTable::new(schedule, config);
        let same_table = previous.map(|it| &it.slot_table).filter(|it| ***it == table);
        Self {
            number: config.epoch,
            config_digest,
            transition: None,
            roster: roster.cloned().unwrap_or_else(create_roster),
            layouts: config.parameters.layouts.clone(),
            horizon_ms: None,
            slot_table: same_table.cloned().unwrap_or_else(|| Arc::new(table)),
            max_slot_s: config.parameters.slot_s.max(previous.map_or(0, |it| it.max_slot_s)),
            valid_next_rosters: Mutex::default(),
        }
    }

    /// Returns the time of the block before this epoch, or 0.
    pub(crate) fn get_start_ms(&self) -> u64 {
        self.get_checkpoint().map_or(0, |checkpoint| checkpoint.header.time_ms)
    }

    /// Returns the last checkpoint of the epoch before this one.
    pub(crate) fn get_checkpoint(&self) -> Option<&Checkpoint> {
        self.transition.as_ref().map(|transition| &transition.checkpoint)
    }
}

//! The ceremony as a state machine for one member, with no socket, disk or clock.
//!
//! A ceremony needs every member's endorsement of one roster, so it needs no coordinator: a member
//! that tells peers different things can only stop it, and is named. Every secret derives from one
//! seed, so a machine rebuilt from that seed repeats its messages exactly.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qcf_crypto::{Digest, ed25519, hash::derive_key, multisig};
use qcf_protocol::roster::Roster;
use rand::{SeedableRng, rngs::StdRng};
use zeroize::Zeroizing;

use crate::{
    Error,
    dkg::Dkg,
    key_directory::RosterKeys,
    message::{Announcement, Message, Step},
    plan::Plan,
    progress::Fault,
};

/// What the caller must do next.
pub(crate) enum Action {
    Send(usize, Message),
    /// Store the keys durably, then call [`Machine::endorse_roster`].
    StoreKeys(Box<Roster>, RosterKeys),
    /// Store every member's endorsement durably. The machine has nothing left to do.
    Complete(Vec<ed25519::Signature>),
}

pub(crate) struct Machine<'a> {
    plan: &'a Plan,
    own_index: usize,
    identity: ed25519::SigningKey,
    signing_key: multisig::SigningKey,
    dealer_seed: Zeroizing<[u8; 32]>,
    dkg: Dkg,
    /// Every sender and step seen so far. Later messages for the same pair are replays.
    received: BTreeSet<(usize, Step)>,
    /// Received messages that cannot be checked yet.
    deferred: Vec<(usize, Message)>,
    accepted: BTreeSet<(usize, Step)>,
    announcements: BTreeMap<usize, Announcement>,
    /// Known once every member has announced.
    dealers: Option<Vec<usize>>,
    is_finalized: bool,
    /// Of the roster whose keys are stored. A member endorses one roster in a ceremony.
    roster_digest: Option<Digest>,
    endorsements: BTreeMap<usize, ed25519::Signature>,
    faults: BTreeMap<usize, Fault>,
    actions: VecDeque<Action>,
}

impl<'a> Machine<'a> {
    /// `seed` must be stored durably before any action is performed.
    pub fn start(
        plan: &'a Plan,
        identity: ed25519::SigningKey,
        seed: &[u8; 32],
    ) -> Result<Self, Error> {
        let key_seed = derive_key("qcf ceremony signing key v1", seed, &[&plan.id.0]);
        let signing_key = multisig::SigningKey::generate(&mut StdRng::from_seed(*key_seed));
        let announcement = Announcement::sign(
            &plan.id,
            &identity,
            signing_key.get_public_key(),
            signing_key.prove_possession(),
        );
        let mut machine = Self {
            plan,
            own_index: plan.find_member(&identity.get_public_key())?,
            dkg: Dkg::new(plan, &identity)?,
            identity,
            signing_key,
            dealer_seed: derive_key("qcf ceremony dealer v1", seed, &[&plan.id.0]),
            received: BTreeSet::new(),
            deferred: Vec::new(),
            accepted: BTreeSet::new(),
            announcements: BTreeMap::new(),
            dealers: None,
            is_finalized: false,
            roster_digest: None,
            endorsements: BTreeMap::new(),
            faults: BTreeMap::new(),
            actions: VecDeque::new(),
        };
        machine.broadcast_message(Message::Announcement(announcement));
        machine.process_deferred()?;
        Ok(machine)
    }

    /// Takes a message from the authenticated member `sender`. An error is local; a fault of a
    /// peer appears in [`Self::get_faults`].
    pub fn receive_message(&mut self, sender: usize, message: Message) -> Result<(), Error> {
        self.defer_message(sender, message);
        self.process_deferred()
    }

    /// Endorses `roster`, whose keys the caller has stored durably, now or before a restart.
    pub fn endorse_roster(&mut self, roster: &Roster) -> Result<(), Error> {
        let roster_digest = self.roster_digest.insert(roster.compute_digest());
        let endorsement = self.plan.sign_endorsement(&self.identity, roster_digest);
        self.is_finalized = true;
        self.broadcast_message(Message::Endorsement(endorsement));
        self.process_deferred()
    }

    pub fn take_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns the earliest step that lacks a message, and the members that owe it.
    pub fn get_missing(&self) -> (Step, Vec<usize>) {
        use Step::*;
        [Announcement, Echo, Dealing, Acknowledgement, DealerLog, Endorsement]
            .into_iter()
            .map(|step| (step, self.list_missing(step)))
            .find(|(_, members)| !members.is_empty())
            .unwrap_or((Complete, Vec::new()))
    }

    pub fn get_faults(&self) -> &BTreeMap<usize, Fault> {
        &self.faults
    }

    fn list_missing(&self, step: Step) -> Vec<usize> {
        (0..self.plan.members.len())
            .filter(|&member| self.is_expected(member, step))
            .filter(|&member| !self.accepted.contains(&(member, step)))
            .collect()
    }

    fn is_expected(&self, sender: usize, step: Step) -> bool {
        let is_dealer = |member| self.dealers.as_ref().is_some_and(|all| all.contains(&member));
        match step {
            Step::Dealing | Step::DealerLog => is_dealer(sender),
            Step::Acknowledgement => is_dealer(self.own_index),
            _ => true,
        }
    }

    fn is_checkable(&self, step: Step) -> bool {
        match step {
            Step::Announcement => true,
            Step::Endorsement | Step::Complete => self.roster_digest.is_some(),
            _ => self.dealers.is_some(),
        }
    }

    fn defer_message(&mut self, sender: usize, message: Message) {
        if self.received.insert((sender, message.get_step())) {
            self.deferred.push((sender, message));
        }
    }

    fn send_message(&mut self, recipient: usize, message: Message) {
        if recipient == self.own_index {
            self.defer_message(recipient, message);
        } else {
            self.actions.push_back(Action::Send(recipient, message));
        }
    }

    fn broadcast_message(&mut self, message: Message) {
        for recipient in 0..self.plan.members.len() {
            self.send_message(recipient, message.clone());
        }
    }

    fn process_deferred(&mut self) -> Result<(), Error> {
        while let Some(position) =
            self.deferred.iter().position(|(_, message)| self.is_checkable(message.get_step()))
        {
            let (sender, message) = self.deferred.remove(position);
            let step = message.get_step();
            // Peers that were sent conflicting announcements may disagree on who deals, so an
            // unexpected message does not prove that its sender is faulty.
            if !self.is_expected(sender, step) {
                continue;
            }
            match self.accept_message(sender, message) {
                Ok(()) => _ = self.accepted.insert((sender, step)),
                Err((member, fault)) => _ = self.faults.entry(member).or_insert(fault),
            }
            self.advance_step()?;
        }
        Ok(())
    }

    /// Returns the faulty member on failure, which for an echo need not be `sender`.
    fn accept_message(&mut self, sender: usize, message: Message) -> Result<(), (usize, Fault)> {
        let blame_sender = |fault| (sender, fault);
        match message {
            Message::Announcement(announcement) => {
                if !self.is_signed_by(&announcement, sender)
                    || (announcement
                        .signing_key
                        .verify_possession(&announcement.proof_of_possession))
                    .is_err()
                {
                    return Err((sender, Fault::InvalidAnnouncement));
                }
                let is_copy = |other: &Announcement| other.signing_key == announcement.signing_key;
                if self.announcements.values().any(is_copy) {
                    return Err((sender, Fault::RepeatedSigningKey));
                }
                self.announcements.insert(sender, announcement);
            }
            Message::Echo(announcements) => self.check_echo(sender, &announcements)?,
            Message::Dealing(dealing) => {
                let reply = self.dkg.accept_dealing(sender, &dealing).map_err(blame_sender)?;
                self.send_message(sender, Message::Acknowledgement(reply));
            }
            Message::Acknowledgement(bytes) => {
                let log = self.dkg.accept_acknowledgement(sender, &bytes).map_err(blame_sender)?;
                if let Some(log) = log {
                    self.broadcast_message(Message::DealerLog(log));
                }
            }
            Message::DealerLog(bytes) => {
                self.dkg.accept_log(sender, &bytes).map_err(blame_sender)?
            }
            Message::Endorsement(endorsement) => {
                self.accept_endorsement(sender, endorsement).map_err(blame_sender)?;
            }
            Message::Complete(endorsements) => {
                for (member, endorsement) in endorsements.into_iter().enumerate() {
                    self.accept_endorsement(member, endorsement).map_err(blame_sender)?;
                }
            }
        }
        Ok(())
    }

    fn is_signed_by(&self, announcement: &Announcement, member: usize) -> bool {
        announcement.is_signed_by(&self.plan.id, &self.plan.members[member].identity_key)
    }

    fn check_echo(&self, sender: usize, echo: &[Announcement]) -> Result<(), (usize, Fault)> {
        if echo.len() != self.announcements.len() {
            return Err((sender, Fault::MalformedMessage));
        }
        match self.announcements.values().zip(echo).position(|(own, echoed)| !own.matches(echoed)) {
            None => Ok(()),
            Some(author) if self.is_signed_by(&echo[author], author) => {
                Err((author, Fault::ConflictingAnnouncements))
            }
            Some(_) => Err((sender, Fault::ForgedEcho)),
        }
    }

    fn accept_endorsement(
        &mut self,
        member: usize,
        endorsement: ed25519::Signature,
    ) -> Result<(), Fault> {
        if self.endorsements.contains_key(&member) {
            return Ok(());
        }
        let is_valid = |digest| self.plan.is_valid_endorsement(member, digest, &endorsement);
        if !self.roster_digest.as_ref().is_some_and(is_valid) {
            return Err(Fault::InvalidEndorsement);
        }
        self.endorsements.insert(member, endorsement);
        if self.endorsements.len() == self.plan.members.len() {
            self.actions.push_back(Action::Complete(self.endorsements.values().copied().collect()));
        }
        Ok(())
    }

    fn advance_step(&mut self) -> Result<(), Error> {
        if self.dealers.is_none() && self.announcements.len() == self.plan.members.len() {
            self.start_dealing()?;
        }
        if !self.is_finalized && self.get_missing().0 == Step::Endorsement {
            self.is_finalized = true;
            match self.dkg.finalize()? {
                Ok(sharing) => {
                    let announcements = self.announcements.values();
                    let roster = self.plan.build_roster(announcements, sharing.polynomial);
                    let signing_key = self.signing_key.clone();
                    let keys = RosterKeys { signing_key, share: sharing.share };
                    self.actions.push_back(Action::StoreKeys(Box::new(roster), keys));
                }
                Err(faults) => self.faults.extend(faults),
            }
        }
        Ok(())
    }

    fn start_dealing(&mut self) -> Result<(), Error> {
        self.broadcast_message(Message::Echo(self.announcements.values().cloned().collect()));
        let dealers = self.plan.list_dealers();
        if dealers.contains(&self.own_index) {
            let dealings = self.dkg.start_dealer(&self.dealer_seed)?;
            for (recipient, dealing) in dealings {
                self.send_message(recipient, Message::Dealing(dealing));
            }
        }
        self.dealers = Some(dealers);
        Ok(())
    }
}

#[cfg(test)]
mod tests;

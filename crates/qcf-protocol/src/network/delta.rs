//! The difference between two configurations.
//!
//! The sets, which can have thousands of entries, differ by entries. Everything else differs by a
//! range of its encoding, so a new version of the parameters needs no new kind of delta.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Address, Config, Layout, Parameters, SlotHistory, VerifyError,
    codec::encode,
    error::{Encoding, require},
    parameters::Desks,
};

const MALFORMED: VerifyError = VerifyError::Malformed(Encoding::ConfigDelta);

/// Turns one configuration into another. It proves nothing: the digest of the result must be checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConfigDelta {
    /// Of the parameters without their DKIM domains and desks.
    parameters: Splice,
    roster: Splice,
    slot_history: Splice,
    dkim_domains: SetDelta<String>,
    /// One for each new layout, from the desks that the old parameters give its first period.
    desks: Vec<SetDelta<Address>>,
}

/// Replaces what lies between the longest common prefix and the longest common suffix after it.
/// Between equal strings, it is the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Splice {
    offset: u32,
    removed_size: u32,
    inserted: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct SetDelta<T> {
    /// Whether it starts from the empty set. So no delta is much larger than its result, and each
    /// fits one message.
    is_replacement: bool,
    removed: Vec<T>,
    added: Vec<T>,
}

/// What [`SetDelta`] needs of a set.
trait Set<T>: Clone + Default + Extend<T> {
    fn remove_entry(&mut self, entry: &T);
}

impl ConfigDelta {
    pub fn compute(old: &Config, new: &Config) -> Self {
        let (old_parameters, new_parameters) = (&old.parameters, &new.parameters);
        let compare_desks = |layout: &Layout| {
            SetDelta::compute(&old_parameters.get_layout(layout.first_period).desks, &layout.desks)
        };
        Self {
            parameters: Splice::compute(
                &encode(&remove_sets(old_parameters)),
                &encode(&remove_sets(new_parameters)),
            ),
            roster: Splice::compute(&encode(&old.roster), &encode(&new.roster)),
            slot_history: Splice::compute(&encode_history(old), &encode_history(new)),
            dkim_domains: SetDelta::compute(
                &old_parameters.dkim_domains,
                &new_parameters.dkim_domains,
            ),
            desks: new_parameters.layouts.iter().map(compare_desks).collect(),
        }
    }

    /// Returns the configuration of `epoch`, which shares the memory of its desks with `old`.
    pub fn apply(&self, old: &Config, epoch: u64) -> Result<Config, VerifyError> {
        let old_parameters = &old.parameters;
        let mut parameters: Parameters =
            decode(&self.parameters.apply(encode(&remove_sets(old_parameters)))?)?;
        parameters.dkim_domains = self.dkim_domains.apply(&old_parameters.dkim_domains);
        for (layout, delta) in parameters.layouts.iter_mut().zip(&self.desks) {
            layout.desks = delta.apply(&old_parameters.get_layout(layout.first_period).desks);
        }
        let roster = match self.changes_roster() {
            true => decode(&self.roster.apply(encode(&old.roster))?)?,
            false => old.roster.clone(),
        };
        let history = self.slot_history.apply(encode_history(old))?;
        let slot_history = match parameters.is_legacy() && history.is_empty() {
            true => SlotHistory::default(),
            false => decode(&history)?,
        };
        Ok(Config { epoch, parameters, roster, slot_history })
    }

    /// Refuses every delta but that of [`Self::compute`], so that nobody can alter or inflate one.
    pub(crate) fn check_canonical(&self, old: &Config, new: &Config) -> Result<(), VerifyError> {
        require(*self == Self::compute(old, new), MALFORMED)
    }

    pub fn changes_roster(&self) -> bool {
        self.roster != Splice::default()
    }

    /// Returns the number of added and removed set entries. A copy allocates a string for each.
    pub fn count_entries(&self) -> usize {
        let desk_count: usize = self.desks.iter().map(SetDelta::count_entries).sum();
        desk_count + self.dkim_domains.count_entries()
    }
}

impl Splice {
    fn compute(old: &[u8], new: &[u8]) -> Self {
        if old == new {
            return Self::default();
        }
        let offset = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        let (old, new) = (&old[offset..], &new[offset..]);
        let suffix_size =
            old.iter().rev().zip(new.iter().rev()).take_while(|(old, new)| old == new).count();
        Self {
            offset: offset as u32,
            removed_size: (old.len() - suffix_size) as u32,
            inserted: new[..new.len() - suffix_size].to_vec(),
        }
    }

    fn apply(&self, old: Vec<u8>) -> Result<Vec<u8>, VerifyError> {
        let (prefix, rest) = old.split_at_checked(self.offset as usize).ok_or(MALFORMED)?;
        let suffix = rest.get(self.removed_size as usize..).ok_or(MALFORMED)?;
        Ok([prefix, &self.inserted, suffix].concat())
    }
}

impl<T: Clone + Ord + BorshSerialize> SetDelta<T> {
    fn compute<'a>(
        old: impl IntoIterator<Item = &'a T>,
        new: impl IntoIterator<Item = &'a T>,
    ) -> Self
    where
        T: 'a,
    {
        let (old, new) = (BTreeSet::from_iter(old), BTreeSet::from_iter(new));
        let create_delta = |is_replacement, base: &BTreeSet<&T>| Self {
            is_replacement,
            removed: base.difference(&new).copied().cloned().collect(),
            added: new.difference(base).copied().cloned().collect(),
        };
        let edit = create_delta(false, &old);
        if edit.removed.is_empty() {
            return edit;
        }
        let replacement = create_delta(true, &BTreeSet::new());
        std::cmp::min_by_key(edit, replacement, |delta| encode(delta).len())
    }

    fn apply<S: Set<T>>(&self, old: &S) -> S {
        let mut set = if self.is_replacement { S::default() } else { old.clone() };
        self.removed.iter().for_each(|entry| set.remove_entry(entry));
        set.extend(self.added.iter().cloned());
        set
    }

    fn count_entries(&self) -> usize {
        self.removed.len() + self.added.len()
    }
}

impl Set<String> for BTreeSet<String> {
    fn remove_entry(&mut self, entry: &String) {
        self.remove(entry);
    }
}

impl Set<Address> for Desks {
    fn remove_entry(&mut self, entry: &Address) {
        self.remove(entry);
    }
}

fn remove_sets(parameters: &Parameters) -> Parameters {
    let mut parameters = Parameters { dkim_domains: BTreeSet::new(), ..parameters.clone() };
    parameters.layouts.iter_mut().for_each(|layout| layout.desks = Desks::default());
    parameters
}

/// Returns the slot history as the encoding of `config` holds it.
fn encode_history(config: &Config) -> Vec<u8> {
    if config.parameters.is_legacy() { Vec::new() } else { encode(&config.slot_history) }
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, VerifyError> {
    crate::codec::decode(bytes, usize::MAX).map_err(|_| MALFORMED)
}

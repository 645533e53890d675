//! Looks up slots by number, by time and by a record's expiry.

use std::ops::Range;

use super::{Slot, SlotError, WorkTerms, history::SlotTerms};
use crate::{
    Config, Network, Schedule,
    constants::{MIN_OFFER_LEAD_MS, OFFER_LEAD_SLOT_COUNT, SLOT_LIFETIME_MS},
    mixing::{MAX_BATCH_ROW_COUNT, MAX_COVER_COUNT, MixingSlot, compute_cover_count},
};

/// The slots of one configuration.
#[derive(Debug, PartialEq)]
pub(crate) struct SlotTable {
    start_ms: u64,
    /// Oldest first. Empty for parameters of version 1.
    terms: Vec<SlotTerms>,
    has_server_mixing: bool,
}

/// The times of a slot, which may have no route.
pub(super) struct SlotSpan<'a> {
    pub number: u64,
    pub start_ms: u64,
    end_ms: u64,
    terms: &'a SlotTerms,
}

impl Network {
    /// Also finds a slot that expired in an earlier epoch.
    pub fn get_slot(&self, number: u64) -> Result<Slot, SlotError> {
        let SlotSpan { start_ms, end_ms, terms, .. } = self.find_slot_span(number)?;
        let (entry, exit) =
            select_route(number, terms.mix_keys.len() as u64).ok_or(SlotError::NoMix)?;
        let (period, settings) = (self.get_schedule().get_period(end_ms), terms.settings);
        Ok(Slot {
            number,
            start_ms,
            end_ms,
            period,
            expiry_s: compute_expiry_s(self.get_schedule(), period, end_ms),
            entry: terms.mix_keys[entry],
            exit: terms.mix_keys[exit],
            record_difficulty: settings.record_difficulty,
            pass_limit: u64::from(settings.pass_limit_per_s) * u64::from(settings.slot_s),
            cover_per_mailbox_per_hour: settings.cover_per_mailbox_per_hour,
            mailbox_count: self.count_mailboxes(period),
        })
    }

    /// Returns the slot `number` of a network whose servers mix.
    pub fn get_mixing_slot(&self, number: u64) -> Result<MixingSlot, SlotError> {
        if !self.get_config().parameters.has_server_mixing {
            return Err(SlotError::NoMix);
        }
        let SlotSpan { start_ms, end_ms, terms, .. } = self.find_slot_span(number)?;
        let period = self.get_schedule().get_period(end_ms);
        let mailbox_count = self.count_mailboxes(period);
        // Terms from before the servers mixed state the cover of one of two mixes, and have no limit.
        let first_table = self.list_slot_tables().find(|table| table.has_server_mixing);
        let first_terms = first_table.and_then(|table| table.terms.last());
        let factor = 1 + u64::from(first_terms.is_some_and(|terms| number < terms.first_slot));
        let single_count = compute_cover_count(&terms.settings, mailbox_count);
        // Stored blocks limit a doubled cover to half of a batch.
        let cover_count = (factor * single_count)
            .min(single_count.clamp((MAX_BATCH_ROW_COUNT / 2).into(), MAX_COVER_COUNT.into()));
        Ok(MixingSlot {
            number,
            start_ms,
            end_ms,
            period,
            expiry_s: compute_expiry_s(self.get_schedule(), period, end_ms),
            record_difficulty: terms.settings.record_difficulty,
            mailbox_count,
            cover_count: cover_count as u32,
        })
    }

    /// Returns the slots that take envelopes in a block at `time_ms`: the current one, and those that
    /// end by the [horizon](Self::get_offer_horizon_ms).
    pub fn get_open_slots(&self, time_ms: u64) -> Range<u64> {
        let find_number = |time_ms| self.find_span_at(time_ms).map_or(0, |span| span.number);
        find_number(time_ms)..find_number(self.get_offer_horizon_ms(time_ms))
    }

    /// Returns the slot that contains `time_ms`, also if it expired in an earlier epoch.
    pub fn get_slot_at(&self, time_ms: u64) -> Result<Slot, SlotError> {
        self.get_slot(self.find_span_at(time_ms).ok_or(SlotError::NoMix)?.number)
    }

    /// Returns the latest `end_ms` of a slot that is open under a checkpoint at `time_ms`.
    /// No change in a block at `time_ms` or later alters such a slot, or the layout of its period.
    pub fn get_offer_horizon_ms(&self, time_ms: u64) -> u64 {
        let current = self.find_span_at(time_ms);
        let last =
            current.and_then(|span| self.find_slot_span(span.number + OFFER_LEAD_SLOT_COUNT).ok());
        let max_lead_ms = self.get_schedule().period_ms.saturating_mul(2);
        last.map_or(time_ms, |span| {
            (span.end_ms.max(time_ms.saturating_add(MIN_OFFER_LEAD_MS)))
                .min(time_ms.saturating_add(max_lead_ms))
        })
    }

    /// Returns the terms of a record with work that is created at agreed time `time_ms`, or `None`
    /// under parameters of version 1. Its period is that of `time_ms`, whose logs exist already.
    pub fn get_work_terms_at(&self, time_ms: u64) -> Option<WorkTerms> {
        let (span, schedule) = (self.find_span_at(time_ms)?, self.get_schedule());
        let period = schedule.get_period(time_ms);
        self.find_work_terms(period, compute_expiry_s(schedule, period, span.end_ms))
    }

    /// Returns the terms of the first slot that gives `expiry_s` to a record with work in `period`.
    /// No change alters them between their `start_ms` and their expiry.
    pub fn find_work_terms(&self, period: u32, expiry_s: u32) -> Option<WorkTerms> {
        let schedule = self.get_schedule();
        let time_ms = (u64::from(expiry_s) * 1000).saturating_sub(SLOT_LIFETIME_MS + 1);
        let time_ms = time_ms.max(schedule.get_period_start_ms(period));
        let SlotSpan { start_ms, end_ms, terms, .. } = self.find_span_at(time_ms)?;
        let start_ms = start_ms.max(schedule.get_period_start_ms(period));
        let difficulty = terms.settings.record_difficulty;
        (compute_expiry_s(schedule, period, end_ms) == expiry_s).then_some(WorkTerms {
            period,
            expiry_s,
            start_ms,
            difficulty,
        })
    }

    fn count_mailboxes(&self, period: u32) -> u32 {
        self.get_period_layout(self.get_config().epoch, period).get_mailbox_count()
    }

    fn find_slot_span(&self, number: u64) -> Result<SlotSpan<'_>, SlotError> {
        let table = self.find_slot_table(|terms| terms.first_slot <= number);
        table.ok_or(SlotError::NoMix)?.find_span(number).ok_or(SlotError::Unknown { number })
    }

    /// Returns the slot that contains `time_ms`, or slot 0 for a time before the schedule's start.
    pub(super) fn find_span_at(&self, time_ms: u64) -> Option<SlotSpan<'_>> {
        let offset_ms = time_ms.saturating_sub(self.get_schedule().start_ms);
        self.find_slot_table(|terms| terms.offset_ms <= offset_ms)?.find_span_at(offset_ms)
    }

    /// Returns the latest table whose oldest terms pass `has_started`. Later ones have dropped those terms.
    fn find_slot_table(&self, has_started: impl Fn(&SlotTerms) -> bool) -> Option<&SlotTable> {
        self.list_slot_tables().rfind(|table| table.terms.first().is_some_and(&has_started))
    }
}

impl SlotTable {
    pub(crate) fn new(schedule: &Schedule, config: &Config) -> Self {
        let Config { parameters, slot_history: history, .. } = config;
        let latest = (!parameters.is_legacy()).then(|| history.build_terms(parameters));
        Self {
            start_ms: schedule.start_ms,
            terms: history.earlier_terms.iter().cloned().chain(latest).collect(),
            has_server_mixing: parameters.has_server_mixing,
        }
    }

    /// `offset_ms` counts from the schedule's start.
    fn find_span_at(&self, offset_ms: u64) -> Option<SlotSpan<'_>> {
        let terms = self.terms.iter().rfind(|terms| terms.offset_ms <= offset_ms)?;
        let index = (offset_ms - terms.offset_ms).checked_div(get_length_ms(terms))?;
        self.find_span(terms.first_slot.checked_add(index)?)
    }

    fn find_span(&self, number: u64) -> Option<SlotSpan<'_>> {
        let terms = self.terms.iter().rfind(|terms| terms.first_slot <= number)?;
        let elapsed_ms = (number - terms.first_slot).checked_mul(get_length_ms(terms))?;
        let start_ms = self.start_ms.checked_add(terms.offset_ms)?.checked_add(elapsed_ms)?;
        Some(SlotSpan {
            number,
            start_ms,
            end_ms: start_ms.checked_add(get_length_ms(terms))?,
            terms,
        })
    }
}

fn get_length_ms(terms: &SlotTerms) -> u64 {
    u64::from(terms.settings.slot_s) * 1000
}

/// Returns the indexes of the entry and the exit. Every ordered pair of mixes takes its turn.
fn select_route(number: u64, mix_count: u64) -> Option<(usize, usize)> {
    let entry = number.checked_rem(mix_count)?;
    let distance = 1 + (number / mix_count).checked_rem(mix_count - 1).unwrap_or(0);
    Some((entry as usize, ((entry + distance) % mix_count) as usize))
}

fn compute_expiry_s(schedule: &Schedule, period: u32, end_ms: u64) -> u32 {
    let expiry_ms =
        end_ms.saturating_add(SLOT_LIFETIME_MS).min(schedule.get_last_expiry_ms(period));
    (expiry_ms / 1000).try_into().unwrap_or(u32::MAX)
}

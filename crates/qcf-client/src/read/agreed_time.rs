//! What a profile keeps of its latest checkpoint.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Header, Schedule, codec::read_value};

use crate::profile::Entry;

/// The time of a verified checkpoint, with what offline calls need to interpret it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AgreedTime {
    pub schedule: Schedule,
    pub time_ms: u64,
    /// Stored only if present, so that a row without it keeps the encoding of earlier releases.
    extension: Option<Extension>,
}

/// The oldest period that the servers retain beyond the schedule.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Extension {
    period: u32,
    deletion_time_ms: u64,
}

impl Entry for AgreedTime {
    const TABLE: &'static str = "agreed time";
    type Key = ();

    fn get_key(&self) {}
}

impl AgreedTime {
    pub fn new(schedule: Schedule, header: &Header) -> Self {
        let extension = header.delay.as_ref().and_then(|delay| {
            let period = *delay.extended_tables.first()?;
            Some(Extension { period, deletion_time_ms: delay.deletion_time_ms })
        });
        Self { schedule, time_ms: header.time_ms, extension }
    }

    /// Returns the period before which the servers have deleted every one.
    pub fn get_first_period(&self) -> u32 {
        let first_scheduled_period = *self.schedule.get_retained_periods(self.time_ms).start();
        self.extension.map_or(first_scheduled_period, |extension| extension.period)
    }

    /// Returns an agreed time until which the servers keep `period`, if they retain it now.
    pub fn get_deadline_ms(&self, period: u32) -> u64 {
        let scheduled_ms = self.schedule.get_period_end_ms(period.saturating_add(1));
        self.extension.map_or(scheduled_ms, |it| scheduled_ms.max(it.deletion_time_ms))
    }
}

impl BorshSerialize for AgreedTime {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.schedule, self.time_ms).serialize(writer)?;
        self.extension.map_or(Ok(()), |extension| Some(extension).serialize(writer))
    }
}

impl BorshDeserialize for AgreedTime {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (schedule, time_ms) = read_value(reader)?;
        // An absent tag reads as `None`.
        let mut tag = [0];
        let _ = reader.read(&mut tag)?;
        Ok(Self { schedule, time_ms, extension: read_value(&mut tag.chain(reader))? })
    }
}

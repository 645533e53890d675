//! The reference deployment, which the profiles, the audit and the flood measurement model.

pub const USER_COUNT: u64 = 2_000_000;
pub const REPORTER_COUNT: u64 = 7_500;
/// The busiest reporters, who are listed as desks.
pub const DESK_COUNT: u64 = 300;
/// The default for [`USER_COUNT`] users.
pub const MAILBOX_BITS: u8 = 11;
pub const PEAK_SENDS_PER_S: u32 = 500;

//! The sizes and limits of protocol version 1. Changing one changes the protocol.

/// The first byte of every message and record plaintext.
pub const PROTOCOL_VERSION: u8 = 1;
/// The version of a new block's header, which selects the ledger's rules. A server executes a stored or
/// finalized block of an earlier version under the rules of that version, but votes for no new one.
pub const HEADER_VERSION: u8 = 2;

/// The longest note, and the size of the padded body of a record.
pub const MAX_NOTE_SIZE: usize = 256;
/// Expiry (4), U (48), encrypted version, kind and length (4), encrypted body, tag (16).
pub const RECORD_SIZE: usize = 4 + 48 + 4 + MAX_NOTE_SIZE + 16;

/// The smallest roster that tolerates one fault.
pub const MIN_SERVER_COUNT: usize = 4;
/// A signer set is a 128-bit map.
pub const MAX_SERVER_COUNT: usize = 128;

/// 32,768 mailboxes serve up to 59 million users, and their heads fit one peer message.
pub const MAX_MAILBOX_BITS: u8 = 15;
/// The default `mailbox_bits` leaves at least this mean number of users in a mailbox.
pub const MIN_USERS_PER_MAILBOX: u64 = 900;
/// The mailbox layouts that the parameters may list at once.
pub const MAX_LAYOUT_COUNT: usize = 4;

pub const DEFAULT_PERIOD_MS: u64 = 30 * 24 * 3600 * 1000;
/// The shortest period, for tests. An expiry step is a sixth of a short period, and 1 s at least.
pub const MIN_PERIOD_MS: u64 = 1000;
/// Under parameters of version 1, expiries were multiples of this step. Short periods shrink it.
pub const MAX_EXPIRY_STEP_S: u64 = 30;
/// The last expiry of a period lies this many steps after its end: 180 s.
pub const MAX_EXPIRY_STEPS: u64 = 6;
/// A server votes for a block only once its own clock is within this much of the block's time.
pub const MAX_CLOCK_LEAD_MS: u64 = 3000;

/// Blocks take a slot's records for this long after its end. Only a period under two hours closes
/// earlier.
pub const SLOT_LIFETIME_MS: u64 = 3600 * 1000;
/// The longest slot. With the lifetime, it bounds how long a server must recognize a replay.
pub const MAX_SLOT_S: u32 = 3600;
/// This many slots after the current one are open.
pub const OFFER_LEAD_SLOT_COUNT: u64 = 4;
/// Short slots are open this far ahead, which leaves a slow client time for its work.
pub const MIN_OFFER_LEAD_MS: u64 = 120 * 1000;
/// An entry mix of release 0.3 waited this long after the end of reservations for their envelopes.
pub const UPLOAD_GRACE_MS: u64 = 10 * 1000;
/// A configuration lists a removed mix for this long after its last slot expires.
pub const MIX_DRAIN_MS: u64 = 7 * 24 * 3600 * 1000;
/// The separate mixes that parameters of version 2 or 3 may list.
pub const MAX_MIX_COUNT: usize = 16;
/// The relays that the parameters may list.
pub const MAX_RELAY_COUNT: usize = 64;
/// The records under one pass. Their receipts fit one response.
pub const MAX_GROUP_RECORD_COUNT: usize = 128;
/// The servers' base quotas of a block add up to this. Each kind of payload gets a multiple of it.
pub const BLOCK_QUOTA_SUM: usize = 40;

/// A page never crosses a multiple of this many records: 84 kB.
pub const PAGE_RECORD_COUNT: u64 = 256;
/// A fetch starts at a multiple of this position, so that its start does not name the fetch before
/// it. Page responses are padded to a multiple of it.
pub const CURSOR_ALIGNMENT: u64 = 32;

/// 8,192 records are 2.7 MB, and 50,000 records a second at the default block interval.
pub const MAX_BLOCK_RECORD_COUNT: usize = 8192;
/// A full block of full groups.
pub const MAX_BLOCK_GROUP_COUNT: usize = MAX_BLOCK_RECORD_COUNT / MAX_GROUP_RECORD_COUNT;
/// Under parameters of version 1, an allowance accumulated for this long at most.
pub const ALLOWANCE_BURST_S: u64 = 10;

/// The padded size of every send and fetch request.
pub const REQUEST_SIZE: usize = 384;
/// The padded size of the upload of a sync. It holds the largest submission.
pub const UPLOAD_SIZE: usize = 2432;
/// The padded size of its response. It holds the acceptance of that submission in logs of 2^32 records.
pub const UPLOAD_RESPONSE_SIZE: usize = 13 * 1024;
/// The padded size of every registration request.
pub const REGISTRATION_REQUEST_SIZE: usize = 4096;
/// A registration request whose email does not fit that size is larger by this much.
pub const EMAIL_PADDING_SIZE: usize = 32 * 1024;
/// The padded size of heads, receipts and rejections, and the part of a page that holds its proof.
pub const RESPONSE_SIZE: usize = 3072;
/// The encoded size limit of a change, and so of a roster with its parameters.
pub const MAX_CHANGE_SIZE: usize = 192 * 1024;
/// The encoded size limit of a configuration's slot history: about 100 changes in an hour.
pub const MAX_SLOT_HISTORY_SIZE: usize = 16 * 1024;
/// No request or response is larger.
pub const MAX_MESSAGE_SIZE: usize = 256 * 1024;
/// The size limit of a document that holds no chain of changes. A chain has no limit.
pub const MAX_FILE_SIZE: usize = 64 * 1024 * 1024;

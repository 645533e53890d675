//! Senders for a network that still has the separate mixes. Only `audit` and `load` use them.

pub mod record_writer;
pub mod send;

//! The protocol client without storage or decryption keys. Apps use it through `qcf-client`;
//! servers, mixes and load generators use it directly.

pub mod blocking;
pub mod core;
pub mod retry;
pub mod transport;

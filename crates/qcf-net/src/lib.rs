//! The protocol client without storage or decryption keys. Apps use it through `qcf-client`;
//! servers and load generators use it directly.

pub mod core;
pub mod transport;

pub use qcf_io::{blocking, retry};

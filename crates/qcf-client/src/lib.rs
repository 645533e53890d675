//! The qcf client library: send, fetch and register.

pub mod transport;

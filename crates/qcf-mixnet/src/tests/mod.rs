//! Tests of whole steps. They are inside the crate so that a faulty party can use its internals.

mod batch;
mod decryption;
mod dkg;
mod envelope;
pub(crate) mod fixture;
mod malformed;
mod statistics;
mod vectors;

//! Tests of whole steps. They are inside the crate so that a faulty party can use its internals.

mod batch;
pub(crate) mod fixture;
mod vectors;

//! Tests of whole steps. They are inside the crate so that a faulty party can use its secrets.

mod batch;
mod fixture;

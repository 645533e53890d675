//! Helpers for the lab and for the tests that run real processes. No shipped program uses them.

mod delay;
mod slot;

pub use delay::{forward_with_delay, forward_with_variable_delay};
pub use slot::acquire_slot;

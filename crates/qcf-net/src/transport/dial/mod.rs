//! How an operation gets a connection to one of several relays: which to dial when, and whom to blame.
//!
//! A *dial* is one attempt at one relay. It passes through [`Stage`]s, and fails if one takes longer than
//! its idle timeout. A [`DialRace`] starts dials until one has verified its relay's key, or its deadline
//! passes. Neither knows the kind of proxy or of TLS: a [`Route`] holds all that differs.

mod progress;
mod race;
#[cfg(test)]
mod tests;
mod timers;

pub use progress::{DialProgress, Stage};
pub use race::{DialAction, DialConditions, DialRace};
pub use timers::Route;

//! The server that the lab runs: the real one, with hooks.

pub mod control;

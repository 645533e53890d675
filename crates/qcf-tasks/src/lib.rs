//! Retry schedules, random intervals, blocking tasks and the handling of panics for every qcf process.

pub mod blocking;
pub mod panics;
pub mod retry;

//! Retry schedules, random intervals and blocking tasks for every qcf process.

pub mod blocking;
pub mod retry;

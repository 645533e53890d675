//! Files, outgoing connections, retry schedules and tasks for every qcf process.

pub mod blocking;
pub mod dial;
pub mod files;
pub mod panics;
pub mod retry;
#[cfg(feature = "testing")]
pub mod testing;

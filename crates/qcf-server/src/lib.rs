//! The qcf server process.

pub mod config;
pub mod gateway;

pub use gateway::Handler;

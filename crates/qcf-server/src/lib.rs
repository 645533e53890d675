//! The qcf server process.

pub mod config;
pub mod gateway;
pub mod registration;

pub use gateway::Handler;

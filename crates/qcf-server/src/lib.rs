//! The qcf server process.

pub mod admin;
pub mod config;
pub mod cover;
pub mod gateway;
pub mod registration;

pub use gateway::Handler;

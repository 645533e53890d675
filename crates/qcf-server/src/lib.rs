//! The qcf server process.

pub mod config;

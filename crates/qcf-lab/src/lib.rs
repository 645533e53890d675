//! Load generation, fault injection and history checks for qcf. docs/development/lab.md is the manual.

mod audit;
mod byzantine;
mod check;
pub mod commands;
mod cover_pool;
mod desk;
mod flood;
mod generate;
pub mod history;
pub mod holds;
mod load;
pub mod phone;
mod record_writer;
mod reference;
pub mod regions;
pub mod replay;
mod report;
mod send;
mod serve;
mod statistics;
mod temporary_cluster;
pub mod trace;
mod transport;

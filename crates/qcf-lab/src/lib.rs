//! Load generation, fault injection and history checks for qcf. docs/lab.md is the manual.

pub mod audit;
pub mod byzantine;
pub mod check;
pub mod commands;
pub mod flood;
pub mod generate;
pub mod history;
pub mod replay;
pub mod report;
pub mod serve;
pub mod trace;

//! An engine whose journal is in real files.

mod faults;
mod fixture;
mod storage;
mod upgrade;

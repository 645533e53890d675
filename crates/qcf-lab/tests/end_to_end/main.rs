//! Runs the `qcf-lab` executable on small clusters of real processes.

mod audit;
mod byzantine;
mod check;
mod flood;
mod harder_target;
mod harness;
mod hostile;
mod hosts;
mod mixing;
mod replay;

//! Runs the `qcf-lab` executable on small clusters of real processes.

mod byzantine;
mod check;
mod harness;
mod replay;

//! Runs the `qcf-lab` executable on small clusters of real processes.

mod harness;
mod replay;

//! The qcf server process.

//! The qcf relay process.

//! Formats, limits and verification rules of qcf, without I/O or a clock.

pub mod address;

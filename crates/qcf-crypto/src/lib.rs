//! Identity-based encryption, key shares and signatures for qcf, without I/O.

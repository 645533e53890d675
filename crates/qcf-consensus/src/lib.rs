//! The wiring of the consensus engine and the peer network for qcf.

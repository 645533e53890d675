//! The key directory and the key generation and resharing ceremony of qcf.

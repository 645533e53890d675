//! Mailbox logs and the block log of a qcf server on disk.

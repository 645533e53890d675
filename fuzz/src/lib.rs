//! What several fuzz targets share.

use std::sync::LazyLock;

use qcf_protocol::{Checkpoint, Network, VerifiedCheckpoint};

/// The network of the test vectors, under which the seed inputs verify.
pub static NETWORK: LazyLock<Network> =
    LazyLock::new(|| Network::parse(include_str!("../../vectors/network.toml")).unwrap());

/// A valid checkpoint of [`NETWORK`]. Proofs are verified under it, because a mutated signature
/// would hide them from the fuzzer.
pub static CHECKPOINT: LazyLock<VerifiedCheckpoint> = LazyLock::new(|| {
    let file = qcf_protocol::ReceiptFile::decode(include_bytes!("../../vectors/receipt.bin"));
    Checkpoint::verify(file.unwrap().proof.checkpoint, &NETWORK).unwrap()
});

#[cfg(feature = "targets")]
pub mod seeded;

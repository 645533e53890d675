//! No mutation of a receipt proves another record or position.

#![no_main]

use qcf_fuzz::{CHECKPOINT, NETWORK};
use qcf_protocol::ReceiptFile;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(file) = ReceiptFile::decode(bytes) else { return };
    assert_eq!(file.encode(), bytes);
    let expected = ReceiptFile::decode(include_bytes!("../../vectors/receipt.bin")).unwrap().proof;
    let results =
        [file.proof.clone().verify_under(&NETWORK, CHECKPOINT.clone()), file.verify(&NETWORK)];
    for receipt in results.into_iter().flatten() {
        assert_eq!(*receipt.get_proof(), expected);
    }
});

//! The files that operators exchange, and key files with a correct checksum.

#![no_main]

use std::fs;

use qcf_ceremony::{Approval, ChangeFile, Document, Founding, OperatorKey, SignedDescriptor};
use qcf_crypto::hash::hash_parts;
use qcf_fuzz::NETWORK;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path();
    fs::write(path, bytes).unwrap();
    let _ = SignedDescriptor::load(path);
    let _ = Approval::load(path);
    let _ = Founding::load(path).map(|founding| founding.compute_short_digest());
    let _ = ChangeFile::load(path).map(|change| change.build_change(&NETWORK));
    fs::write(path, [bytes, &hash_parts(&[bytes]).0].concat()).unwrap();
    let _ = OperatorKey::load(path);
});

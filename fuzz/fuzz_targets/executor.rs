//! No block of a faulty leader makes the executor panic. See `block_fuzzer` in `qcf-testing`.
//!
//! It needs no seed inputs, since it mutates the transactions of a simulation that it runs first.

#![no_main]

use std::sync::LazyLock;

use qcf_testing::block_fuzzer::{Corpus, Input};

static CORPUS: LazyLock<Corpus> = LazyLock::new(Corpus::record);

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(input) = Input::decode(bytes) {
        CORPUS.check_input(&input);
    }
});

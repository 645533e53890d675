//! See `src/seeded/mixing_proof.rs`.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    qcf_fuzz::seeded::mixing_proof::check_input(bytes);
});

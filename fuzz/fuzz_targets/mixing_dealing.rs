//! See `src/seeded/mixing_dealing.rs`.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    qcf_fuzz::seeded::mixing_dealing::check_input(bytes);
});

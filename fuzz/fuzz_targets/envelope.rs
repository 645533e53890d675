//! See `src/seeded/envelope.rs`.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    qcf_fuzz::seeded::envelope::check_input(bytes);
});

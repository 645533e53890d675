//! See `src/seeded/revocation.rs`.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    qcf_fuzz::seeded::revocation::check_input(bytes);
});

//! See `src/seeded/master_dealing.rs`.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    qcf_fuzz::seeded::master_dealing::check_input(bytes);
});

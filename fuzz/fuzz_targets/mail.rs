//! Code extraction from text, messages and mbox files, and the subject of a proof email.

#![no_main]

use qcf_mail::code::extract_codes;
use qcf_mail::proof::ProofText;
use qcf_mail::read::{extract_codes_from_message, read_codes};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let text = String::from_utf8_lossy(bytes);
    for code in extract_codes(&text).into_iter().chain(extract_codes_from_message(bytes)) {
        assert!(extract_codes(&code.to_text()).contains(&code));
    }
    let _ = read_codes(bytes);
    ProofText::find_in_subject(bytes);
    ProofText::parse_subject(&text);
});

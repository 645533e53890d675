//! Canonicalization is idempotent.

#![no_main]

use qcf_protocol::Address;

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(address) = Address::parse(text) {
        assert_eq!(Address::parse(address.as_str()).as_ref(), Ok(&address));
        assert_eq!(Address::from_canonical(address.as_str()), Ok(address));
    }
});

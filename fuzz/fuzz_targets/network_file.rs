//! A network file that parses is written and read back unchanged.

#![no_main]

use qcf_protocol::Network;

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(network) = Network::parse(text) {
        let written = network.to_toml();
        assert_eq!(Network::parse(&written).unwrap().to_toml(), written);
    }
});

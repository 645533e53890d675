//! Messages between the members of a ceremony.

#![no_main]

use qcf_ceremony::Message;
use qcf_fuzz::NETWORK;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(message) = borsh::from_slice::<Message>(bytes) else { return };
    assert_eq!(borsh::to_vec(&message).unwrap(), bytes);
    if let Message::Announcement(announcement) = message {
        let identity_key = NETWORK.get_config().roster.members[0].descriptor.identity_key;
        assert!(!announcement.is_signed_by(NETWORK.get_id(), &identity_key));
        let _ = announcement.signing_key.verify_possession(&announcement.proof_of_possession);
    }
});

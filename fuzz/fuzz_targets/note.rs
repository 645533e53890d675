//! A note field expands to a bounded text, and a text that is encoded arrives unchanged.

#![no_main]

use qcf_protocol::{
    constants::MAX_NOTE_SIZE,
    note::{EncodedNote, MAX_PART_TEXT_SIZE, NotePart},
};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let text = NotePart::decode(&bytes[..bytes.len().min(MAX_NOTE_SIZE)]).text;
    assert!(text.len() <= MAX_PART_TEXT_SIZE);
    // Compression is a hundred times slower, so most inputs skip it.
    if bytes.len().is_multiple_of(64)
        && let Ok(note) = EncodedNote::new(&text, MAX_NOTE_SIZE / 2, 1)
    {
        assert_eq!(NotePart::decode(note.encode_part(&[]).as_bytes()).text, text);
    }
});

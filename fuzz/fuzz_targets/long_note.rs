//! A text in up to four compressed records arrives unchanged, or fits once its stated excess is cut.
//!
//! The first byte of an input is the size of the last record's note field, and the rest is the text.

#![no_main]

use qcf_protocol::{
    constants::MAX_NOTE_SIZE,
    note::{EncodedNote, MAX_PART_COUNT, NotePart, PartLink},
};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&last_field_size, text)) = bytes.split_first() else { return };
    let (last_field_size, mut text) = (last_field_size.into(), String::from_utf8_lossy(text));
    let encode = |text: &str| EncodedNote::new(text, last_field_size, MAX_PART_COUNT);
    let note = encode(&text).unwrap_or_else(|excess| {
        let kept_count = text.chars().count() - excess.character_count;
        text = text.chars().take(kept_count).collect();
        encode(&text).expect("the text fits without its excess")
    });
    let (mut links, mut decoded) = (Vec::<PartLink>::new(), String::new());
    for index in 0..note.get_part_count() {
        let (field, is_last) = (note.encode_part(&links), index + 1 == note.get_part_count());
        assert!(field.as_bytes().len() <= if is_last { last_field_size } else { MAX_NOTE_SIZE });
        let part = NotePart::decode(field.as_bytes());
        assert_eq!((&part.links, usize::from(part.part_count)), (&links, note.get_part_count()));
        decoded += &part.text;
        links.push(borsh::from_slice(&[index as u8; 16]).unwrap());
    }
    assert_eq!(decoded, text);
});

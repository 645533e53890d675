//! The compression of notes, and their division among records.

use proptest::prelude::*;
use qcf_protocol::{
    constants::MAX_NOTE_SIZE,
    note::{EncodedNote, MAX_PART_COUNT, MAX_PART_TEXT_SIZE, NotePart, PartLink},
    thread::MAX_FOLLOW_UP_NOTE_SIZE,
};

use super::get_seeded_config;

/// Each text, with the number of characters that it has at least.
const TIPS: [(&str, usize); 4] = [
    (
        "I work in the billing office of the county hospital. Since March, my manager has told us to \
         enter tests that were never done, mostly for patients over 70. I have copies of about 140 \
         invoices and two emails in which she gives the order. A colleague who complained was fired \
         last week, so please don't call the office or write to my work address. Can we agree on a \
         safe way for me to hand you the files?",
        400,
    ),
    (
        "Я работаю в отделе закупок городской больницы. С марта начальник велит нам оформлять \
         поставки лекарств, которых не было. У меня есть копии счетов и два письма с его указаниями. \
         Коллегу, который пожаловался, уволили. Пожалуйста, не звоните мне на работу.",
        250,
    ),
    (
        "أعمل في قسم المشتريات في مستشفى المدينة. منذ شهر مارس يطلب منا المدير تسجيل شحنات أدوية لم \
         تصل أبدًا. لدي نسخ من الفواتير ورسالتان يعطي فيهما هذه الأوامر. تم فصل زميل اشتكى الأسبوع \
         الماضي، لذلك أرجو ألا تتصلوا بالمكتب. كيف يمكنني تسليم الملفات إليكم بأمان؟",
        250,
    ),
    (
        "मैं शहर के अस्पताल के खरीद विभाग में काम करती हूँ। मार्च से प्रबंधक हमसे उन दवाओं के बिल बनवा रहे हैं जो कभी \
         आई ही नहीं। मेरे पास बिलों की प्रतियाँ और उनके दो ईमेल हैं। शिकायत करने वाले एक सहकर्मी को पिछले हफ्ते निकाल \
         दिया गया। कृपया दफ्तर में फोन न करें।",
        250,
    ),
];

/// Checks the size and the position of each part, and returns the text of all.
fn decode_parts(note: &EncodedNote, last_field_size: usize) -> String {
    let (mut text, mut links) = (String::new(), Vec::<PartLink>::new());
    for index in 0..note.get_part_count() {
        let field = note.encode_part(&links);
        let is_last = index + 1 == note.get_part_count();
        assert!(field.as_bytes().len() <= if is_last { last_field_size } else { MAX_NOTE_SIZE });
        let part = NotePart::decode(field.as_bytes());
        assert_eq!((&part.links, usize::from(part.part_count)), (&links, note.get_part_count()));
        text += &part.text;
        links.push(borsh::from_slice(&[index as u8 + 1; 16]).unwrap());
    }
    text
}

fn create_brotli_field(size: usize, window_bits: i32) -> Vec<u8> {
    let parameters = brotli::enc::BrotliEncoderParams { lgwin: window_bits, ..Default::default() };
    let mut field = vec![0b1000_0010];
    brotli::BrotliCompress(&mut &vec![b'a'; size][..], &mut field, &parameters).unwrap();
    field
}

#[test]
fn tip_of_several_sentences_fits_in_one_follow_up() {
    for (text, min_count) in TIPS {
        assert!(text.chars().count() >= min_count, "{}", text.chars().count());
        let note = EncodedNote::new(text, MAX_FOLLOW_UP_NOTE_SIZE, 1).unwrap();
        assert_eq!(decode_parts(&note, MAX_FOLLOW_UP_NOTE_SIZE), text);
    }
}

#[test]
fn cutting_the_excess_makes_a_note_fit() {
    let text = TIPS.map(|(text, _)| text).concat();
    for (field_size, part_count) in [(0, 4), (1, 4), (20, 4), (77, 1), (77, 4), (256, 1), (256, 3)]
    {
        let excess = EncodedNote::new(&text, field_size, part_count).err().unwrap();
        let count = text.chars().count() - excess.character_count;
        let text = String::from_iter(text.chars().take(count));
        let note = EncodedNote::new(&text, field_size, part_count).unwrap();
        assert_eq!(decode_parts(&note, field_size), text);
    }
}

#[test]
fn cutting_the_excess_of_four_records_is_enough_wherever_their_texts_end() {
    let words = Vec::from_iter(TIPS[0].0.split(' '));
    for divisor in [9, 14, 20] {
        let select_word = |index: usize| words[(index * index / divisor + index) % words.len()];
        let text = Vec::from_iter((0..800).map(select_word)).join(" ");
        let excess = EncodedNote::new(&text, MAX_NOTE_SIZE, MAX_PART_COUNT).err().unwrap();
        let text = &text[..text.len() - excess.character_count];
        let note = EncodedNote::new(text, MAX_NOTE_SIZE, MAX_PART_COUNT).unwrap();
        assert_eq!(note.get_part_count(), MAX_PART_COUNT);
    }
}

#[test]
fn repetitive_text_is_divided_at_the_expansion_limit() {
    let text = "a".repeat(MAX_PART_COUNT * MAX_PART_TEXT_SIZE);
    let note = EncodedNote::new(&text, MAX_NOTE_SIZE, usize::MAX).unwrap();
    assert_eq!(decode_parts(&note, MAX_NOTE_SIZE), text);
    let excess = EncodedNote::new(&(text + "a"), MAX_NOTE_SIZE, usize::MAX).err().unwrap();
    assert_eq!(excess.character_count, 1);
}

#[test]
fn field_that_expands_too_far_or_asks_for_a_large_window_is_not_decompressed() {
    let text = NotePart::decode(&create_brotli_field(MAX_PART_TEXT_SIZE, 16)).text;
    assert_eq!(text, "a".repeat(MAX_PART_TEXT_SIZE));
    for (size, window_bits) in [(MAX_PART_TEXT_SIZE + 1, 16), (1 << 20, 16), (100, 24)] {
        let field = create_brotli_field(size, window_bits);
        assert_eq!(NotePart::decode(&field).text, String::from_utf8_lossy(&field));
    }
}

proptest! {
    #![proptest_config(get_seeded_config())]

    #[test]
    fn text_that_fits_without_compression_is_its_own_field(text in "(?s).{0,64}") {
        let field = EncodedNote::new(&text, text.len(), 1).unwrap().encode_part(&[]);
        prop_assert_eq!(field.as_bytes(), text.as_bytes());
        prop_assert_eq!(NotePart::decode(field.as_bytes()).text, text);
    }

    #[test]
    fn any_text_arrives_unchanged(
        text in "(?s)(.|[\u{0}-\u{ff}]{4}|[а-я ]{4}|[\u{900}-\u{97f}]{4}|[\u{1f80}-\u{2070}]{3}){0,60}",
        field_size in 64..=MAX_NOTE_SIZE,
    ) {
        let note = EncodedNote::new(&text, field_size, MAX_PART_COUNT).unwrap();
        prop_assert_eq!(decode_parts(&note, field_size), text);
    }

    #[test]
    fn any_field_has_a_bounded_text(header in 0x80..0xc0_u8, rest in any::<[u8; 255]>(), size in 0..=255_usize) {
        let part = NotePart::decode(&[&[header], &rest[..size]].concat());
        prop_assert!(part.text.len() <= MAX_PART_TEXT_SIZE);
        prop_assert!(part.links.len() < part.part_count.into());
    }
}

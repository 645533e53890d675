//! Prints how many characters of each text file fit in a note, over passages that start at every
//! tenth line: the minimum, the 5th percentile and the median. See docs/performance.md.

use std::{env, fs, io, time::Instant};

use qcf_protocol::{
    constants::MAX_NOTE_SIZE,
    note::{EncodedNote, MAX_PART_COUNT},
    thread::MAX_FOLLOW_UP_NOTE_SIZE,
};

const PASSAGE_LENGTH: usize = 4000;
/// With 40 servers and an address of 20 bytes.
const NAMED_FIELD_SIZE: usize = 77;
const CASES: [(&str, usize, usize); 5] = [
    ("request or reply", MAX_NOTE_SIZE, 1),
    ("follow-up", MAX_FOLLOW_UP_NOTE_SIZE, 1),
    ("named", NAMED_FIELD_SIZE, 1),
    ("four records", MAX_NOTE_SIZE, MAX_PART_COUNT),
    ("four named", NAMED_FIELD_SIZE, MAX_PART_COUNT),
];

fn main() -> io::Result<()> {
    for path in env::args().skip(1) {
        let passages = list_passages(&fs::read_to_string(&path)?);
        println!("{path}: {} passages", passages.len());
        for (name, field_size, part_count) in CASES.into_iter().filter(|_| !passages.is_empty()) {
            let count_characters = |passage: &String| {
                let excess = EncodedNote::new(passage, field_size, part_count).err();
                PASSAGE_LENGTH - excess.map_or(0, |it| it.character_count)
            };
            let start = Instant::now();
            let mut counts = Vec::from_iter(passages.iter().map(count_characters));
            let duration = start.elapsed() / passages.len() as u32;
            counts.sort_unstable();
            let percentiles = [0, 5, 50].map(|percent| counts[counts.len() * percent / 100]);
            println!("  {name}: {percentiles:?}, {duration:.1?} for each search");
        }
    }
    Ok(())
}

fn list_passages(text: &str) -> Vec<String> {
    let lines = Vec::from_iter(text.lines().map(str::trim).filter(|line| !line.is_empty()));
    let create_passage = |index: usize| -> String {
        lines[index..]
            .iter()
            .flat_map(|line| line.chars().chain([' ']))
            .take(PASSAGE_LENGTH)
            .collect()
    };
    let passages = (0..lines.len()).step_by(10).map(create_passage);
    passages.filter(|passage| passage.chars().count() == PASSAGE_LENGTH).collect()
}

//! One byte for each letter of a note's main alphabet, where UTF-8 takes two or three.
//!
//! The first byte selects a window of 128 code points, as in the Standard Compression Scheme for Unicode.

/// Byte `n` selects the window that starts at code point `n * WINDOW_STEP`.
const WINDOW_STEP: u32 = 32;
const WINDOW_SIZE: u32 = 128;
/// Precedes the UTF-8 of a character that has no byte of its own.
const ESCAPE: u8 = 0x7f;
const FIRST_WINDOW_BYTE: u8 = 0x80;

/// Returns `None` if no window has a character of `text` that is not ASCII.
pub fn encode_text(text: &str) -> Option<Vec<u8>> {
    let window_index = select_window(text)?;
    let mut bytes = vec![window_index];
    for character in text.chars() {
        let offset = u32::from(character).wrapping_sub(u32::from(window_index) * WINDOW_STEP);
        if character < char::from(ESCAPE) {
            bytes.push(character as u8);
        } else if offset < WINDOW_SIZE {
            bytes.push(FIRST_WINDOW_BYTE + offset as u8);
        } else {
            bytes.push(ESCAPE);
            bytes.extend(character.encode_utf8(&mut [0; 4]).as_bytes());
        }
    }
    Some(bytes)
}

pub fn decode_text(mut bytes: &[u8]) -> Option<String> {
    let window_start = u32::from(*bytes.split_off_first()?) * WINDOW_STEP;
    let mut text = String::new();
    while let Some(&byte) = bytes.split_off_first() {
        match byte {
            ..ESCAPE => text.push(byte.into()),
            ESCAPE => {
                let size = bytes.first()?.leading_ones().max(1) as usize;
                text.push_str(str::from_utf8(bytes.split_off(..size)?).ok()?);
            }
            _ => text.push(char::from_u32(window_start + u32::from(byte - FIRST_WINDOW_BYTE))?),
        }
    }
    Some(text)
}

/// Returns the index of a window with the most characters of `text` that are not ASCII.
fn select_window(text: &str) -> Option<u8> {
    const STEPS_PER_WINDOW: usize = (WINDOW_SIZE / WINDOW_STEP) as usize;
    let mut counts = [0; u8::MAX as usize + STEPS_PER_WINDOW];
    for character in text.chars().filter(|character| !character.is_ascii()) {
        if let Some(count) = counts.get_mut((u32::from(character) / WINDOW_STEP) as usize) {
            *count += 1;
        }
    }
    let sums = counts.windows(STEPS_PER_WINDOW).map(|counts| counts.iter().sum::<usize>());
    sums.zip(0..=u8::MAX).max().filter(|(sum, _)| *sum > 0).map(|(_, index)| index)
}

//! Makes untrusted text safe to print on a terminal.

use std::{borrow::Cow, fs::File, io};

use rustix::termios::tcgetwinsize;
use unicode_segmentation::UnicodeSegmentation;

/// The process's own terminal, whatever its standard streams are redirected to.
pub const TERMINAL_PATH: &str = "/dev/tty";
/// Also applies on a wider terminal, which may be narrowed later, and to a file.
const MAX_COLUMN_COUNT: usize = 80;
const TAB_SPACES: &str = "    ";

/// Replaces every control character except newline and tab with a visible escape such as `\u{1b}`.
/// CRLF becomes a newline. All other text is unchanged.
pub fn escape_text(text: &str) -> Cow<'_, str> {
    let needs_escape = |character| is_control(character) && !matches!(character, '\n' | '\t');
    if text.contains("\r\n") {
        escape_matching(&text.replace("\r\n", "\n"), needs_escape).into_owned().into()
    } else {
        escape_matching(text, needs_escape)
    }
}

/// Like [`escape_text`], but also escapes newline and tab, for a value inside a line or a table.
pub fn escape_line(text: &str) -> String {
    escape_matching(text, is_control).into_owned()
}

/// Escapes and wraps `text`, and starts each row with `prefix`, so that a note cannot imitate the
/// program's own output. A row that the terminal wrapped itself would lack the prefix.
pub fn quote_text(text: &str, prefix: &str) -> String {
    quote_rows(text, prefix, get_column_count())
}

fn quote_rows(text: &str, prefix: &str, column_count: usize) -> String {
    let text = escape_text(text).replace('\t', TAB_SPACES);
    let max_width = column_count.saturating_sub(prefix.len());
    let mut rows = Vec::new();
    for mut line in text.split('\n') {
        while let Some(offset) = find_row_end(line, max_width) {
            let (row, rest) = line.split_at(offset);
            rows.push(row);
            line = rest;
        }
        rows.push(line);
    }
    prefix.to_owned() + &rows.join(&format!("\n{prefix}"))
}

/// Returns `None` if `line` fits. Terminals disagree on the width of most characters beyond ASCII,
/// so each counts as two columns. Only a grapheme that is wider than a row is split.
fn find_row_end(line: &str, max_width: usize) -> Option<usize> {
    let mut width = 0;
    let (end, _) = line.char_indices().find(|(offset, character)| {
        width += if character.is_ascii() { 1 } else { 2 };
        width > max_width && *offset > 0
    })?;
    let (mut space_end, mut grapheme_end) = (None, None);
    for (offset, grapheme) in line.grapheme_indices(true) {
        match offset + grapheme.len() {
            offset if offset > end => break,
            offset if grapheme == " " => space_end = Some(offset),
            offset => grapheme_end = Some(offset),
        }
    }
    Some(space_end.or(grapheme_end).unwrap_or(end))
}

/// A pager or `tee` shows piped output on the process's terminal.
fn get_column_count() -> usize {
    let own_size = File::open(TERMINAL_PATH).ok().and_then(|file| tcgetwinsize(file).ok());
    let sizes = [own_size, tcgetwinsize(io::stdout()).ok()].into_iter().flatten();
    let counts = sizes.map(|size| usize::from(size.ws_col)).filter(|count| *count > 0);
    counts.fold(MAX_COLUMN_COUNT, usize::min)
}

/// Aligns `rows` in columns, and escapes each cell with [`escape_line`].
pub fn format_table(rows: &[Vec<String>]) -> String {
    let get_width = |column: usize| {
        let cells = rows.iter().filter_map(|row| row.get(column));
        cells.map(|cell| escape_line(cell).chars().count()).max().unwrap_or(0)
    };
    let widths: Vec<_> = (0..rows.iter().map(Vec::len).max().unwrap_or(0)).map(get_width).collect();
    let format_row = |row: &Vec<String>| {
        let pad_cell = |(cell, &width): (&String, _)| format!("{:width$}  ", escape_line(cell));
        row.iter().zip(&widths).map(pad_cell).collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Formats a missing value as a dash.
pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// Escapes the control characters that JSON permits inside a string. The value is unchanged.
pub fn escape_json(compact_json: &str) -> Cow<'_, str> {
    replace_matching(compact_json, is_control, |character| {
        format!("\\u{:04x}", u32::from(character))
    })
}

fn escape_matching(text: &str, needs_escape: impl Fn(char) -> bool) -> Cow<'_, str> {
    replace_matching(text, needs_escape, |character| character.escape_default().collect())
}

fn replace_matching(
    text: &str,
    is_match: impl Fn(char) -> bool,
    get_replacement: impl Fn(char) -> String,
) -> Cow<'_, str> {
    let (mut replaced, mut copied_length) = (String::new(), 0);
    for (offset, character) in text.char_indices().filter(|(_, character)| is_match(*character)) {
        replaced += &text[copied_length..offset];
        replaced += &get_replacement(character);
        copied_length = offset + character.len_utf8();
    }
    if copied_length == 0 { text.into() } else { (replaced + &text[copied_length..]).into() }
}

/// Matches C0, DEL, C1, the line and paragraph separators, and the bidirectional embeddings,
/// overrides and isolates. Joiners and direction marks are part of ordinary writing and pass.
fn is_control(character: char) -> bool {
    matches!(character, '\0'..='\x1f' | '\x7f'..='\u{9f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_control_sequences() {
        assert_eq!(escape_text("a\x1b[2J\r\u{9b}\u{202e}b"), r"a\u{1b}[2J\r\u{9b}\u{202e}b");
        assert_eq!(escape_line("a\nb\tc"), r"a\nb\tc");
    }

    #[test]
    fn preserves_ordinary_text() {
        let text = "Grüße\t\"می\u{200c}خواهم\" \\ 👩\u{200d}💻\n";
        assert_eq!(escape_text(text), text);
    }

    #[test]
    fn quotes_every_line() {
        assert_eq!(quote_text("a\r\nsender: b", "> "), "> a\n> sender: b");
    }

    #[test]
    fn no_row_is_left_for_the_terminal_to_wrap() {
        for padding in ["\t", " ", "x", "\u{3000}", "\u{2800}", "한", "\x1b"] {
            let note = format!("a{}Request from", padding.repeat(90));
            for column_count in 6..=MAX_COLUMN_COUNT {
                let text = quote_rows(&note, "  | ", column_count);
                for row in text.lines() {
                    let width =
                        row.chars().count() + row.matches(|it: char| !it.is_ascii()).count();
                    assert!(row.starts_with("  | ") && width <= column_count, "{row:?}");
                }
                let rows = text.lines().map(|row| &row[4..]);
                assert_eq!(String::from_iter(rows), escape_text(&note).replace('\t', TAB_SPACES));
            }
        }
    }

    #[test]
    fn rows_end_between_graphemes() {
        for grapheme in ["e\u{301}", "कि", "น้ำ", "🇩🇪", "👩\u{200d}💻", "\u{1112}\u{1161}\u{11ab}"]
        {
            for column_count in 10..=MAX_COLUMN_COUNT {
                let text = quote_rows(&grapheme.repeat(40), "  | ", column_count);
                let is_whole = |row: &str| row[4..].replace(grapheme, "").is_empty();
                assert!(text.lines().all(is_whole), "{text}");
            }
        }
        let text = quote_rows(&format!("a{}", "\u{301}".repeat(100)), "  | ", 20);
        assert!(text.lines().all(|row| row.chars().count() <= 12), "{text}");
    }

    #[test]
    fn escaped_json_has_the_same_value() {
        let value = serde_json::json!({ "note": "\x1b\x7f\u{9b}\u{202e}é\n\\\u{85}" });
        let escaped = escape_json(&value.to_string()).into_owned();
        assert!(!escaped.chars().any(is_control));
        assert_eq!(serde_json::from_str::<serde_json::Value>(&escaped).unwrap(), value);
    }
}

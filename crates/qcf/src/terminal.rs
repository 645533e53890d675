//! Makes untrusted text safe to print on a terminal.

/// Replaces every control character except newline and tab with a visible escape such as `\u{1b}`.
/// CRLF becomes a newline. All other text is unchanged.
pub fn escape_text(text: &str) -> String {
    escape_matching(&text.replace("\r\n", "\n"), |character| {
        is_control(character) && !matches!(character, '\n' | '\t')
    })
}

/// Like [`escape_text`], but also escapes newline and tab, for a value inside a line or a table.
pub fn escape_line(text: &str) -> String {
    escape_matching(text, is_control)
}

/// Escapes `text` and starts each of its lines with `prefix`, so that a note of several lines
/// cannot imitate the program's own output.
pub fn quote_text(text: &str, prefix: &str) -> String {
    let lines: Vec<_> =
        escape_text(text).split('\n').map(|line| format!("{prefix}{line}")).collect();
    lines.join("\n")
}

/// Escapes the control characters that JSON permits inside a string. The value is unchanged.
pub(crate) fn escape_json(compact_json: &str) -> String {
    let mut escaped = String::with_capacity(compact_json.len());
    for character in compact_json.chars() {
        if is_control(character) {
            escaped.push_str(&format!("\\u{:04x}", u32::from(character)));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

fn escape_matching(text: &str, needs_escape: impl Fn(char) -> bool) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if needs_escape(character) {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Matches C0, DEL, C1, the line and paragraph separators, and the bidirectional embeddings,
/// overrides and isolates. Joiners and direction marks are part of ordinary writing and pass.
fn is_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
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
    fn escaped_json_has_the_same_value() {
        let value = serde_json::json!({ "note": "\x1b\x7f\u{9b}\u{202e}é\n\\\u{85}" });
        let escaped = escape_json(&value.to_string());
        assert!(!escaped.chars().any(is_control));
        assert_eq!(serde_json::from_str::<serde_json::Value>(&escaped).unwrap(), value);
    }
}

//! Values as HTML. `html!` escapes markup; these also make control characters visible.

use maud::{Markup, html};
use qcf_client::Address;

pub use crate::describe::format_short_id;
use crate::{
    describe::format_minute,
    terminal::{escape_line, escape_text},
};

/// Isolates a stranger's text, so that its direction and its combining marks affect nothing around
/// it.
pub fn render_note(note: &str) -> Markup {
    html! {
        @if note.is_empty() {
            p.muted { "No note." }
        } @else {
            blockquote.note dir="auto" { (escape_text(note)) }
        }
    }
}

pub fn render_address(address: &Address) -> Markup {
    render_line(address.as_str())
}

pub fn render_time(time_ms: u64) -> Markup {
    html! { small { (format_minute(time_ms)) } }
}

pub fn render_line(text: &str) -> Markup {
    html! { bdi { (escape_line(text)) } }
}

/// Groups the digits by three.
pub fn format_count(count: u32) -> String {
    match count {
        ..1000 => count.to_string(),
        _ => format!("{},{:03}", format_count(count / 1000), count % 1000),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn note_stays_text() {
        assert_eq!(
            render_note("</blockquote><b a=\"&\">\u{202e}\0\x1b\nשלום").into_string(),
            "<blockquote class=\"note\" dir=\"auto\">&lt;/blockquote&gt;&lt;b a=&quot;&amp;&quot;&gt;\
             \\u{202e}\\u{0}\\u{1b}\nשלום</blockquote>"
        );
    }

    #[test]
    fn counts_have_separators() {
        assert_eq!([999, 1000, 1_002_030].map(format_count), ["999", "1,000", "1,002,030"]);
    }
}

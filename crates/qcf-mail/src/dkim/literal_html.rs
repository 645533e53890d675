//! Recognizes HTML and CSS that leave no room for a responder's words.
//!
//! A stranger's name can open a tag or a style sheet, and his text can close it. So every word in one must
//! come from a closed list, and a number needs a unit. `>` after white space would be a quotation mark.

/// The lower-case HTML without a variable that precedes or divides a proof.
const FIXED_TOKENS: [&str; 7] = [
    "<!doctype html>",
    "<html class=\"apple-mail-supports-explicit-dark-mode\">",
    "<meta http-equiv=\"content-type\" content=\"text/html; charset=utf-8\">",
    "<meta charset=\"utf-8\">",
    "<br/>",
    "<br />",
    "&nbsp;",
];
/// Each list is separated by commas.
const ELEMENTS: &str = "html,head,body,div,p,span,font,br";
/// `body` is absent, because a form may write that word by itself.
const SELECTORS: &str = "div,p,li,span,p.msonormal,li.msonormal,div.msonormal";
const CLASSES: &str = ",gmail_default,msonormal,elementtoproof";
const PROPERTIES: &str = "background-color,color,font-family,font-size,font-style,font-weight,\
    line-break,line-height,margin,margin-bottom,margin-left,margin-right,margin-top,overflow-wrap,\
    padding,word-wrap,-webkit-line-break,-webkit-nbsp-mode";
const KEYWORDS: &str =
    "0,#000,#000000,after-white-space,black,break-word,inherit,normal,small,space,transparent";
const UNITS: &str = "px,pt,em,cm,in";
const FONTS: &str = "aptos,aptos_embeddedfont,aptos_msfontservice,arial,calibri,courier new,georgia,\
    helvetica,helvetica neue,monospace,roboto,sans-serif,segoe ui,serif,system-ui,tahoma,\
    times new roman,trebuchet ms,verdana,-apple-system";

/// Returns `text` with a space in place of each tag and style sheet that has no room for words.
pub(super) fn remove_literal_markup(text: &str) -> String {
    let (lower_case, mut output, mut offset) = (text.to_ascii_lowercase(), String::new(), 0);
    for (start, _) in text.match_indices(['<', '&']) {
        if start >= offset
            && let Some(rest) = skip_markup(&lower_case[start..])
        {
            output.extend([&text[offset..start], " "]);
            offset = text.len() - rest.len();
        }
    }
    output + &text[offset..]
}

/// Returns what follows the markup at the start of `html`. No search passes a further `<`, so the time of
/// all calls is linear.
fn skip_markup(html: &str) -> Option<&str> {
    if let Some(rest) = FIXED_TOKENS.iter().find_map(|token| html.strip_prefix(token)) {
        return Some(rest);
    }
    let html = html.strip_prefix('<')?;
    let (tag, rest) = html.split_at(html.find(['<', '>'])?);
    let rest = rest.strip_prefix('>')?;
    if matches!(tag, "style" | "style type=\"text/css\"") {
        let (sheet, rest) = rest.split_at(rest.find('<')?);
        return rest.strip_prefix("</style>").filter(|_| is_literal_sheet(sheet));
    }
    is_literal_tag(tag).then_some(rest)
}

fn is_literal_tag(tag: &str) -> bool {
    let Some((name, attributes)) = tag.split_once(|it: char| it.is_ascii_whitespace()) else {
        return is_listed(ELEMENTS, tag.strip_prefix('/').unwrap_or(tag));
    };
    let mut pieces = attributes.split_terminator('"');
    while let Some(attribute) = pieces.next() {
        let is_literal = match (attribute.trim_ascii_start(), pieces.next()) {
            ("dir=", Some(value)) => is_listed("auto,ltr,rtl", value),
            ("class=", Some(value)) => is_listed(CLASSES, value),
            ("face=", Some(value)) => is_font_list(value),
            ("style=", Some(value)) => is_literal_style(&value.replace("&quot;", "")),
            _ => false,
        };
        if !is_literal {
            return false;
        }
    }
    is_listed(ELEMENTS, name) && attributes.ends_with('"')
}

fn is_literal_sheet(sheet: &str) -> bool {
    sheet.trim_ascii().split_terminator('}').all(|rule| {
        rule.split_once('{').is_some_and(|(selectors, style)| {
            selectors.split(',').all(|it| is_listed(SELECTORS, it)) && is_literal_style(style)
        })
    })
}

fn is_literal_style(style: &str) -> bool {
    style.trim_ascii().split_terminator(';').all(|declaration| match declaration.split_once(':') {
        Some((name, _)) if !is_listed(PROPERTIES, name) => false,
        Some((name, value)) if name.trim_ascii() == "font-family" => is_font_list(value),
        Some((_, value)) => {
            is_rgb_color(value) || value.split_ascii_whitespace().all(is_literal_value)
        }
        None => false,
    })
}

fn is_font_list(value: &str) -> bool {
    value.replace(['"', '\''], "").split(',').all(|name| is_listed(FONTS, name))
}

fn is_literal_value(value: &str) -> bool {
    let unit = value.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
    is_listed(KEYWORDS, value) || (unit.len() < value.len() && is_listed(UNITS, unit))
}

/// No white space may follow a number, as it would a responder's.
fn is_rgb_color(value: &str) -> bool {
    let numbers = value.trim_ascii().strip_prefix("rgb(").and_then(|it| it.strip_suffix(')'));
    numbers.is_some_and(|it| it.split(',').all(|it| it.trim_ascii_start().parse::<u8>().is_ok()))
}

fn is_listed(list: &str, word: &str) -> bool {
    list.split(',').any(|listed| listed == word.trim_ascii())
}

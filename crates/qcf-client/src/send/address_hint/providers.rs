//! What the addresses of large mail providers look like.

use std::{collections::BTreeSet, ops::RangeInclusive};

use strsim::osa_distance;

/// Widely used mail providers. Those that differ from another by one edit must both be listed. The
/// first domain of each name is its usual one.
const PROVIDER_DOMAINS: &str = "aim.com aol.com comcast.net email.com fastmail.com fastmail.fm foxmail.com gmail.com \
    gmx.at gmx.com gmx.de gmx.net googlemail.com hotmail.com hotmail.co.uk hotmail.de hotmail.fr icloud.com live.com \
    mac.com mail.com mail.ru mailbox.org me.com msn.com outlook.com pm.me posteo.de posteo.net proton.me \
    protonmail.com protonmail.ch riseup.net tuta.com tutanota.com tutanota.de web.de yahoo.com yahoo.co.uk yandex.com \
    yandex.ru ymail.com zoho.com";
/// Names that nobody else uses, and that have mail only under the listed domains.
const GLOBAL_NAMES: [&str; 5] = ["gmail", "googlemail", "icloud", "protonmail", "tutanota"];
/// Names that nobody else uses, and that have mail under many countries' domains too.
const NATIONAL_NAMES: [&str; 4] = ["hotmail", "outlook", "yahoo", "yandex"];
/// One edit of a shorter name, such as `aol` or `live`, is often another organization's.
const MIN_ONE_EDIT_NAME_LENGTH: usize = 5;
const MIN_TWO_EDIT_NAME_LENGTH: usize = 7;
const GMAIL_DOMAINS: [&str; 2] = ["gmail.com", "googlemail.com"];
/// Without dots.
const GMAIL_NAME_LENGTHS: RangeInclusive<usize> = 6..=30;

pub(super) fn is_provider_domain(domain: &str) -> bool {
    let (name, suffix) = split_name(domain);
    PROVIDER_DOMAINS.split_whitespace().any(|known| known == domain)
        || (NATIONAL_NAMES.contains(&name) && is_country_suffix(suffix) && !is_typo_of_com(suffix))
}

/// Returns the provider's domain that `domain` resembles. `domain` is no provider's.
pub(super) fn suggest_provider_domain(domain: &str) -> Option<String> {
    let (name, suffix) = split_name(domain.strip_prefix("www.").unwrap_or(domain));
    let is_one_edit = |known: &&str| {
        let known_name = split_name(known).0;
        let is_other_country = known_name == name && suffix.len() == 2 && !is_typo_of_com(suffix);
        known_name.len() >= MIN_ONE_EDIT_NAME_LENGTH
            && !is_other_country
            && osa_distance(known, domain) == 1
    };
    let mut domains = PROVIDER_DOMAINS.split_whitespace();
    if let Some(known) = domains.clone().find(is_one_edit) {
        return Some(known.to_owned());
    }
    let is_listed_name = domains.clone().any(|known| split_name(known).0 == name);
    let is_meant = |known: &&str| *known == name || (!is_listed_name && is_typo(name, known));
    let known_name = GLOBAL_NAMES.into_iter().chain(NATIONAL_NAMES).find(is_meant)?;
    let usual_domain = domains.find(|known| split_name(known).0 == known_name)?;
    if NATIONAL_NAMES.contains(&known_name)
        && let Some(suffix) = correct_country_suffix(suffix)
    {
        return Some(format!("{known_name}.{suffix}"));
    }
    // An organization may name its own server after a product, as in `outlook.firm.com`.
    let is_suspect = match known_name == name {
        true => GLOBAL_NAMES.contains(&name) || !suffix.contains('.') || suffix.starts_with("com."),
        false => {
            osa_distance(suffix, "com") <= 1
                || is_country_suffix(suffix)
                || has_same_letters(name, known_name)
        }
    };
    is_suspect.then(|| usual_domain.to_owned())
}

/// Returns the provider's rule that `local_part` breaks. A tag after a plus sign is free.
pub(super) fn find_broken_rule(local_part: &str, domain: &str) -> Option<&'static str> {
    let name = local_part.split('+').next().unwrap_or_default();
    let has_only = |signs: &str| {
        !name.is_empty() && name.chars().all(|it| it.is_ascii_alphanumeric() || signs.contains(it))
    };
    if GMAIL_DOMAINS.contains(&domain) {
        let is_valid = has_only(".") && GMAIL_NAME_LENGTHS.contains(&name.replace('.', "").len());
        return (!is_valid).then_some("6 to 30 of the letters A to Z and digits, and dots,");
    }
    (is_provider_domain(domain) && !has_only("._-"))
        .then_some("only the letters A to Z, digits, dots, hyphens and underscores")
}

fn split_name(domain: &str) -> (&str, &str) {
    domain.split_once('.').unwrap_or((domain, ""))
}

/// Two edits of a short name count only if they double or swap its letters.
fn is_typo(name: &str, known_name: &str) -> bool {
    match osa_distance(name, known_name) {
        1 => true,
        2 => known_name.len() >= MIN_TWO_EDIT_NAME_LENGTH || has_same_letters(name, known_name),
        _ => name.strip_suffix("com") == Some(known_name),
    }
}

/// Returns `suffix` if it is a country's, or the commercial one of its country if it is an edit from that.
fn correct_country_suffix(suffix: &str) -> Option<String> {
    let country = suffix.rsplit('.').next()?;
    [suffix.to_owned(), format!("com.{country}"), format!("co.{country}")]
        .into_iter()
        .find(|it| is_country_suffix(it) && !is_typo_of_com(it) && osa_distance(it, suffix) <= 1)
}

fn has_same_letters(name: &str, known_name: &str) -> bool {
    BTreeSet::from_iter(name.chars()) == BTreeSet::from_iter(known_name.chars())
}

fn is_country_suffix(suffix: &str) -> bool {
    suffix.rsplit('.').next().is_some_and(|top_level| top_level.len() == 2)
        && psl::suffix(suffix.as_bytes())
            .is_some_and(|it| it.is_known() && it.as_bytes() == suffix.as_bytes())
}

/// These are countries' domains too, under which no listed provider has mail.
fn is_typo_of_com(suffix: &str) -> bool {
    matches!(suffix, "co" | "cm" | "om")
}

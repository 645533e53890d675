//! Likely mistakes in a recipient's address. A wrong address gets a receipt too, so only a check
//! before the send can catch them.

mod providers;

use icu_properties::{
    CodePointMapData,
    props::{GeneralCategory, GeneralCategoryGroup},
};
use qcf_protocol::{Address, Parameters};
use unicode_security::{GeneralSecurityProfile, MixedScript, skeleton};

use self::providers::{find_broken_rule, is_provider_domain, suggest_provider_domain};
use crate::{Client, Message, MessageKind, ProfileError};

const COMMON_TOP_LEVEL_DOMAINS: [&str; 6] = ["com", "org", "net", "edu", "gov", "example"];
/// The real top-level domains of three or more letters that are one edit from a common one.
const SIMILAR_TOP_LEVEL_DOMAINS: &str =
    "bet bom cam goo gop got mom mov nec new next ntt ong pet vet";
/// The top-level domains for tests and private networks, which the Public Suffix List omits.
const RESERVED_TOP_LEVEL_DOMAINS: [&str; 6] =
    ["example", "test", "invalid", "localhost", "local", "internal"];

/// Why an address is probably not the one that the user means. `Display` is a sentence for her.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum AddressHint {
    #[error("The domain may have a typo: did you mean {suggested_domain}?")]
    DomainTypo { suggested_domain: String },
    #[error(
        "The address contains \"{character}\" (U+{:04X}), which is not the Latin letter or the sign that it \
         resembles.",
        u32::from(*character)
    )]
    LookAlikeLetter { character: char },
    #[error("Text or a sign that does not belong to the address may have been pasted with it.")]
    AdjoiningText,
    #[error(
        "The address contains the capital \"{character}\". Only A to Z count as their small letters, so \
         write it as its owner does."
    )]
    CapitalLetter { character: char },
    #[error("The address may have a typo: its provider allows {rule} before the @ sign.")]
    ProviderRule { rule: &'static str },
}

impl AddressHint {
    /// Returns a hint if `address` imitates another. Show it with a verified sender too: the proof is of
    /// the imitation.
    pub fn find_look_alike(address: &Address) -> Option<Self> {
        find_look_alike_letter(address).map(|character| Self::LookAlikeLetter { character })
    }
}

impl Message {
    /// Returns a hint if the verified sender's address imitates another.
    pub fn find_sender_hint(&self) -> Option<AddressHint> {
        let MessageKind::Request { sender } = &self.kind else { return None };
        AddressHint::find_look_alike(sender.as_ref()?)
    }
}

impl Client {
    /// Compares `recipient` with large providers' addresses and the domains that the network lists. Show
    /// the hint before the send, and have the user confirm. Uses no network.
    pub fn find_address_hint(&self, recipient: &Address) -> Option<AddressHint> {
        find_hint(recipient, &self.core.get_network().get_config().parameters)
    }

    /// Like [`Self::find_address_hint`], unless the profile has registered `address` or has begun to.
    pub fn find_registration_hint(
        &self,
        address: &Address,
    ) -> Result<Option<AddressHint>, ProfileError> {
        let unfinished = self.get_profile().get_unfinished_registration()?.map(|it| it.address);
        let is_known =
            [self.get_profile().get_address()?, unfinished].contains(&Some(address.clone()));
        Ok(self.find_address_hint(address).filter(|_| !is_known))
    }
}

fn find_hint(address: &Address, parameters: &Parameters) -> Option<AddressHint> {
    let desks = parameters.layouts.iter().flat_map(|layout| &layout.desks);
    let listed_domains: Vec<_> = parameters
        .dkim_domains
        .iter()
        .map(String::as_str)
        .chain(desks.map(Address::get_domain))
        .map(|domain| idna::domain_to_unicode(domain).0)
        .collect();
    let local_part = address.as_str().rsplit_once('@')?.0;
    let (domain, _) = idna::domain_to_unicode(address.get_domain());
    AddressHint::find_look_alike(address)
        .or_else(|| has_adjoining_text(local_part, &domain).then_some(AddressHint::AdjoiningText))
        .or_else(|| {
            let character = local_part.chars().find(|it| it.is_uppercase())?;
            Some(AddressHint::CapitalLetter { character })
        })
        .or_else(|| {
            let suggested_domain = suggest_domain(&domain, &listed_domains)?;
            Some(AddressHint::DomainTypo { suggested_domain })
        })
        .or_else(|| {
            (has_trailing_word(address.get_domain()) && !listed_domains.contains(&domain))
                .then_some(AddressHint::AdjoiningText)
        })
        .or_else(|| {
            Some(AddressHint::ProviderRule { rule: find_broken_rule(local_part, &domain)? })
        })
}

/// Returns whether `domain` has an unknown top-level domain, and starts with a whole domain. The first
/// condition alone would also hold under a top-level domain that is newer than the Public Suffix List.
fn has_trailing_word(domain: &str) -> bool {
    let is_whole_domain = |text: &str| {
        text.rsplit_once('.').is_some_and(|(_, top_level)| {
            RESERVED_TOP_LEVEL_DOMAINS.contains(&top_level)
                || psl::suffix(text.as_bytes()).is_some_and(|suffix| suffix.is_known())
        })
    };
    let top_level = domain.rsplit('.').next().unwrap_or_default();
    !is_whole_domain(domain)
        && (domain.match_indices('.').any(|(index, _)| is_whole_domain(&domain[..index]))
            || COMMON_TOP_LEVEL_DOMAINS.iter().any(|common| top_level.starts_with(common)))
}

/// Chinese and Japanese put no space around an address, and their full stop counts as a dot. A quote
/// or a list mark is valid at its start, and a footnote mark becomes a digit.
fn has_adjoining_text(local_part: &str, domain: &str) -> bool {
    let (name, top_level) = domain.rsplit_once('.').unwrap_or_default();
    let signs = GeneralCategoryGroup::Punctuation.union(GeneralCategoryGroup::Symbol);
    let is_sign = |it: char| signs.contains(CodePointMapData::<GeneralCategory>::new().get(it));
    let has_prefix = local_part.starts_with(|it| is_sign(it) && !"+_".contains(it))
        || !local_part.is_single_script()
        || (domain.is_ascii() && !format!("a{local_part}").as_str().is_single_script());
    let is_other_script = |(_, label): (&str, &str)| {
        name.is_ascii() || !format!("{label}{top_level}").as_str().is_single_script()
    };
    let has_suffix = !top_level.is_single_script()
        || top_level.contains(char::is_numeric)
        || (!top_level.is_ascii() && name.rsplit_once('.').is_some_and(is_other_script))
        || name.contains(|it: char| !it.is_ascii() && is_sign(it));
    has_prefix || has_suffix
}

/// Finds a letter that imitates ASCII in a part that mixes scripts, or in a part of another script
/// that imitates ASCII throughout. Accented Latin letters and ordinary Cyrillic names are neither. No
/// ASCII address can be imitated under a real top-level domain of another script.
fn find_look_alike_letter(address: &Address) -> Option<char> {
    let (local_part, domain) = address.as_str().rsplit_once('@')?;
    let (domain, _) = idna::domain_to_unicode(domain);
    let imitates_ascii = |text: &str| skeleton(text).all(|character| character.is_ascii());
    let is_other_script = |text: &str| !format!("a{text}").as_str().is_single_script();
    let top_level = domain.rsplit('.').next()?;
    let can_imitate = !is_other_script(top_level)
        || psl::suffix(top_level.as_bytes()).is_none_or(|suffix| !suffix.is_known());
    let is_suspect = |part: &&str| {
        !part.is_single_script() || (can_imitate && imitates_ascii(part) && is_other_script(part))
    };
    let suspect_parts = domain.split('.').chain([local_part]).filter(is_suspect);
    let letter = suspect_parts
        .flat_map(str::chars)
        .find(|it| !it.is_ascii() && imitates_ascii(&it.to_string()));
    letter.or_else(|| find_look_alike_sign(local_part))
}

/// Finds an imitation of ASCII punctuation among ASCII letters, such as an accent for the apostrophe.
/// Also finds a symbol or a phonetic or obsolete letter there, which UTS 39 excludes from identifiers.
fn find_look_alike_sign(local_part: &str) -> Option<char> {
    let imitates_sign = |character: &char| {
        !character.is_ascii()
            && (!character.identifier_allowed()
                || skeleton(&character.to_string()).all(|it| it.is_ascii_punctuation()))
    };
    let has_ascii_letter = local_part.contains(|it: char| it.is_ascii_alphabetic());
    local_part.chars().find(imitates_sign).filter(|_| has_ascii_letter)
}

fn suggest_domain(domain: &str, listed_domains: &[String]) -> Option<String> {
    if is_provider_domain(domain) || listed_domains.iter().any(|known| known == domain) {
        return None;
    }
    let is_one_edit = |left: &str, right: &str| strsim::osa_distance(left, right) == 1;
    let listed_domain = listed_domains.iter().find(|known| is_one_edit(known, domain));
    if let Some(known) = listed_domain.cloned().or_else(|| suggest_provider_domain(domain)) {
        return Some(known);
    }
    let (name, top_level) = domain.rsplit_once('.')?;
    if top_level.len() == 2 || SIMILAR_TOP_LEVEL_DOMAINS.split(' ').any(|real| real == top_level) {
        return None;
    }
    let common =
        COMMON_TOP_LEVEL_DOMAINS.into_iter().find(|common| is_one_edit(common, top_level))?;
    Some(format!("{name}.{common}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_hint_for(address: &str) -> Option<AddressHint> {
        let parameters =
            Parameters { dkim_domains: ["paper.example".to_owned()].into(), ..Parameters::new(1) };
        find_hint(&Address::parse(address).unwrap(), &parameters)
    }

    #[test]
    fn typos_and_look_alike_letters_get_a_hint() {
        for (domain, expected) in [
            ("news.exmaple", "news.example"),
            ("gmial.com", "gmail.com"),
            ("gmail.co", "gmail.com"),
            ("papper.example", "paper.example"),
            ("firm.con", "firm.com"),
        ] {
            let expected = AddressHint::DomainTypo { suggested_domain: expected.to_owned() };
            assert_eq!(find_hint_for(&format!("ada@{domain}")), Some(expected));
        }
        for address in
            ["\u{430}da@news.example", "bo@p\u{430}per.example", "bo@\u{430}\u{440}\u{435}.com"]
        {
            assert_eq!(
                find_hint_for(address),
                Some(AddressHint::LookAlikeLetter { character: '\u{430}' })
            );
        }
    }

    #[test]
    fn imitations_of_punctuation_get_a_hint() {
        for character in ['\u{b4}', '\u{2bc}', '\u{2b9}', '\u{2032}', '\u{2d7}', '\u{2043}'] {
            let hint = find_hint_for(&format!("o{character}brien@news.example"));
            assert_eq!(hint, Some(AddressHint::LookAlikeLetter { character }));
        }
    }

    #[test]
    fn imitations_without_a_second_script_get_a_hint() {
        // Latin alpha, script g, small capital o, a Braille blank, a dental click and a divides sign.
        let characters = ['\u{251}', '\u{261}', '\u{1d0f}', '\u{2800}', '\u{1c0}', '\u{2223}'];
        let hints = characters.map(|it| find_hint_for(&format!("ed{it}tor@news.example")));
        let expected = characters.map(|character| Some(AddressHint::LookAlikeLetter { character }));
        assert_eq!(hints, expected);
    }

    #[test]
    fn pasted_text_and_capitals_that_are_kept_get_a_hint() {
        let addresses = "ada@news.example请联系 邮箱ada@news.example 'ada@news.example 请联系123456@qq.com \
            「123456@qq.com «иван@почта.рф ada@paper.com.谢谢 ada@paper.de² ada@paper.com—www.paper.com \
            ada@münchen.de.Спасибо ada@münchen。de。谢谢 иван@почта.рф.谢谢";
        for address in addresses.split_whitespace() {
            assert_eq!(find_hint_for(address), Some(AddressHint::AdjoiningText), "{address}");
        }
        for (address, character) in [("Иван@почта.рф", 'И'), ("JOSÉ@news.example", 'É')]
        {
            assert_eq!(find_hint_for(address), Some(AddressHint::CapitalLetter { character }));
        }
        let expected = AddressHint::DomainTypo { suggested_domain: "firm.com".to_owned() };
        assert_eq!(find_hint_for("ada@firm.cóm"), Some(expected));
    }

    #[test]
    fn ascii_word_after_a_whole_domain_gets_a_hint() {
        let addresses = "ada@paper.com.Thanks ada@paper。com。Thanks ada@paper.de.Danke ada@paper.co.uk.Hi \
            ada@news.example.Thanks ada@münchen.de.Grüße ada@paper.com.Thanks.Bye ada@paper.comThanks";
        for address in addresses.split_whitespace() {
            assert_eq!(find_hint_for(address), Some(AddressHint::AdjoiningText), "{address}");
        }
        let expected = AddressHint::DomainTypo { suggested_domain: "mail.news.com".to_owned() };
        assert_eq!(find_hint_for("ada@mail.news.con"), Some(expected));
    }

    #[test]
    fn subdomain_that_is_also_a_top_level_domain_gets_no_hint() {
        let domains = "paper.com.au paper.co.za paper.com.np paper.com.bd paper.co.ck mail.gov.scot \
            mail.gov.wales uni.edu.krd mail.net.berlin mail.news.example mail.news.test mail.news.internal \
            paper。com。cn firm.company firm.network firm.organic firm.future mail.firm-name.future";
        for domain in domains.split_whitespace() {
            assert_eq!(find_hint_for(&format!("ada@{domain}")), None, "{domain}");
        }
        let parameters =
            Parameters { dkim_domains: ["mail.news.lan".to_owned()].into(), ..Parameters::new(1) };
        assert_eq!(find_hint(&Address::parse("ada@mail.news.lan").unwrap(), &parameters), None);
    }

    #[test]
    fn domain_that_a_provider_does_not_have_gets_a_hint() {
        for (domains, expected) in [
            (
                "gmail.de gmail.co.uk gmail.org gmail.com.br gmial.con gmial.net gamil.de gamil.co gmailll.com www.gmail.com \
                gmal.fr gmailcom.com",
                "gmail.com",
            ),
            ("icloud.de iclould.con", "icloud.com"),
            ("protonmail.org protomial.com", "protonmail.com"),
            ("hotmail.org hotmial.net hotmale.com hotmial.con www.hotmail.com", "hotmail.com"),
            ("hotmial.be", "hotmail.be"),
            ("outlok.com.br", "outlook.com.br"),
            ("yahooo.co.jp", "yahoo.co.jp"),
            ("yahoo.con.br yahoo.cmo.br", "yahoo.com.br"),
            ("hotmail.con.uk hotmail.c.uk", "hotmail.co.uk"),
        ] {
            for domain in domains.split(' ') {
                let hint = AddressHint::DomainTypo { suggested_domain: expected.to_owned() };
                assert_eq!(
                    find_hint_for(&format!("ada.lovelace@{domain}")),
                    Some(hint),
                    "{domain}"
                );
            }
        }
    }

    #[test]
    fn local_part_that_its_provider_does_not_allow_gets_a_hint() {
        let addresses = "ada_lovelace@gmail.com ada-lovelace@googlemail.com josé.garcia@gmail.com a.da@gmail.com \
            ada.lovelace.countess.of.lovelace.byron@gmail.com o'brien@yahoo.com müller@gmx.de \
            josé@hotmail.es ada#1@outlook.com +tips@proton.me";
        for address in addresses.split_whitespace() {
            let text = find_hint_for(address).map(|hint| hint.to_string()).unwrap_or_default();
            assert!(text.contains("before the @ sign"), "{address}: {text}");
        }
        let addresses = "ada.lovelace+tips_1@gmail.com ada_l-1@outlook.de ada@yahoo.co.jp ada@email.cz ada@mail.de \
            ada@foxmail.com ada@outlook.firm.com ada@proton.com ada@gmx.ch ada@yandex.kz ada@grail.org \
            ada@lists.riseup.net ada@protonmail.ch ada@tutanota.de ada@outlet.com ada@fastmail.org";
        for address in addresses.split_whitespace() {
            assert_eq!(find_hint_for(address), None, "{address}");
        }
    }

    #[test]
    fn address_in_the_script_of_its_top_level_domain_gets_no_hint() {
        for address in ["иван@пример.рус", "сара@почта.рф", "иван@оса.рф"]
        {
            assert_eq!(find_hint_for(address), None, "{address}");
        }
        // A Latin o, and a Cyrillic top-level domain that does not exist.
        for address in ["иван@пoчта.рф", "ada@paper.\u{441}\u{430}"] {
            assert!(matches!(find_hint_for(address), Some(AddressHint::LookAlikeLetter { .. })));
        }
    }

    #[test]
    fn real_addresses_get_no_hint() {
        let addresses = "ada@news.example ada@ymail.com ada@mail.com ada@hotmail.be ada@love.com ada@firm.co \
            ada@clinic.vet josé@news.example mıra@news.example ada@bücher.example иван@почта.рф 田中@例え.jp o'brien@news.example ノリコ@例え.jp \
            ada@firm.vermögensberatung ada@例え.みんな иван@мой.сайт.рф +15550100@fax.example _ada@news.example 田中123@例え.jp ADA@news.example";
        for address in addresses.split_whitespace() {
            assert_eq!(find_hint_for(address), None, "{address}");
        }
    }
}

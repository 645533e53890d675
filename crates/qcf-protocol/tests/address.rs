use proptest::prelude::*;
use qcf_protocol::address::{Address, AddressError, AddressError::*};

#[test]
fn equivalent_spellings_have_one_canonical_form() {
    for (input, expected) in [
        ("Kim.Lee+Tips@Daily.Example", "kim.lee+tips@daily.example"),
        ("\u{feff}\u{200f} kim@daily.example\u{a0}\u{202c}\r\n", "kim@daily.example"),
        ("\"Lee, Kim <desk>\" <kim@daily.example>", "kim@daily.example"),
        ("Lee, Kim < kim@daily.example >", "kim@daily.example"),
        ("<kim@daily.example>", "kim@daily.example"),
        ("Kim@daily.example<mailto:kim@daily.example>", "kim@daily.example"),
        ("MAILTO:kim%2Btips@daily.example?subject=a@b&cc=", "kim+tips@daily.example"),
        ("mailto:%2Fkim@daily.example?body=Hello.", "/kim@daily.example"),
        ("o'lee@daily.example", "o'lee@daily.example"),
        ("kim@B\u{dc}cher.example", "kim@xn--bcher-kva.example"),
        ("kim@bu\u{308}cher.example", "kim@xn--bcher-kva.example"),
        ("kim@XN--BCHER-KVA.example", "kim@xn--bcher-kva.example"),
        ("kim@stra\u{df}e.example", "kim@xn--strae-oqa.example"),
        ("k\u{131}m@daily.example", "k\u{131}m@daily.example"),
        ("Rene\u{301}@daily.example", "ren\u{e9}@daily.example"),
        ("J\u{30c}@daily.example", "\u{1f0}@daily.example"),
    ] {
        assert_eq!(Address::parse(input).unwrap().as_str(), expected, "{input:?}");
    }
}

#[test]
fn refusal_names_the_cause() {
    let long_local_part = format!("{}@daily.example", "k".repeat(65));
    let long_address = format!("{0}@{0}.{0}.{0}.example", "k".repeat(63));
    let cases: &[(&str, AddressError)] = &[
        (" \u{200b}", Empty),
        (&long_local_part, LocalPartLength),
        (&long_address, TooLong),
        ("@daily.example", LocalPartLength),
        ("kim", MissingAtSign),
        ("\u{212a}im@daily.example", AsciiImitation),
        ("\u{ff4b}im@daily.example", AsciiImitation),
        ("o\u{2019}lee@daily.example", AsciiImitation),
        ("k\u{200b}im@daily.example", InvisibleCharacter),
        ("kim@dai\u{ad}ly.example", InvisibleCharacter),
        ("k im@daily.example", InvisibleCharacter),
        ("kim@other.example@daily.example", MultipleAtSigns),
        ("\"kim@other.example\"@daily.example", QuotedLocalPart),
        ("kim@daily.example\r\nBcc: bo@other.example", ControlCharacter),
        ("mailto:kim@daily.example%0D%0A", ControlCharacter),
        ("mailto:k%ff@daily.example", InvalidLink),
        ("kim@daily.example; bo@daily.example", MultipleAddresses),
        ("Kim <kim@daily.example>, Bo <bo@daily.example>", MultipleAddresses),
        ("\"kim@daily.example\" <bo@other.example>", MultipleAddresses),
        ("mailto:kim@daily.example?Bcc=bo@other.example", MultipleAddresses),
        ("k<im@daily.example", UnbalancedBracket),
        ("<<kim@daily.example>", UnbalancedBracket),
        ("kim(desk)@daily.example", InvalidCharacter),
        ("=?utf-8?q?bo=40other.example?=@daily.example", InvalidCharacter),
        ("\u{e000}@daily.example", InvalidCharacter),
        ("kim..lee@daily.example", MisplacedDot),
        ("kim@[192.0.2.1]", AddressLiteral),
        ("kim@192.0.2.1", AddressLiteral),
        ("kim@daily", DomainWithoutDot),
        ("kim@daily.example.", TrailingPunctuation),
        ("Kim <kim@daily.example>;", TrailingPunctuation),
        ("kim@daily.example\u{201d}", TrailingPunctuation),
        ("kim@daily.example\u{2019}s", TrailingPunctuation),
        ("kim@daily.example\u{2014}and", TrailingPunctuation),
        ("kim@daily.example\u{300d}", TrailingPunctuation),
        ("kim@daily.example\u{2122}", TrailingPunctuation),
        ("mailto:kim@daily.example%F0%9F%93%A7", TrailingPunctuation),
        ("kim@paper.xn--com-9o0a", TrailingPunctuation),
        ("kim@daily.example\u{3002}Thanks", MixedFullStops),
        ("kim@daily.example\u{ff0e}OK", MixedFullStops),
        ("Kim <kim@daily.example\u{ff61}Tel>", MixedFullStops),
        ("mailto://kim@daily.example", SlashAfterScheme),
        ("Kim <MAILTO:/kim@daily.example>", SlashAfterScheme),
        ("kim@-daily.example", InvalidDomain),
        ("kim@dai_ly.example", InvalidDomain),
    ];
    for (input, expected) in cases {
        assert_eq!(Address::parse(input), Err(*expected), "{input:?}");
    }
}

#[test]
fn decoders_accept_only_the_canonical_form() {
    let address = Address::parse("kim@daily.example").unwrap();
    assert_eq!(address.get_domain(), "daily.example");
    assert!(!format!("{address:?}").contains("kim"));
    assert_eq!(borsh::from_slice::<Address>(&borsh::to_vec(&address).unwrap()).unwrap(), address);
    assert_eq!(Address::from_canonical("Kim@daily.example"), Err(NotCanonical));
    assert!(borsh::from_slice::<Address>(&borsh::to_vec("Kim@daily.example").unwrap()).is_err());
    assert!(borsh::from_slice::<Address>(&u32::MAX.to_le_bytes()).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 4000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn canonicalization_is_idempotent(
        input in "([a-zA-Z%\u{300}-\u{310}]|\\PC){1,4}@([a-zA-Z]|\\PC){1,3}\\.example"
    ) {
        if let Ok(address) = Address::parse(&input) {
            prop_assert_eq!(Address::from_canonical(address.as_str()), Ok(address.clone()));
            prop_assert_eq!(Address::parse(address.as_str()), Ok(address));
        }
    }
}

/// A profile may hold a request to such an address, and some registries sell names with symbols.
#[test]
fn only_typed_top_level_domains_are_refused_for_a_symbol() {
    assert!(Address::from_canonical("kim@paper.xn--com-9o0a").is_ok());
    for input in ["kim@i\u{2764}.example", "kim@\u{4f8b}\u{3002}\u{92d}\u{93e}\u{930}\u{924}"] {
        assert!(Address::parse(input).is_ok(), "{input}");
    }
}

#[test]
fn full_width_at_sign_is_accepted_only_from_a_person() {
    for text in ["kim\u{ff20}daily.example", "Kim <kim\u{fe6b}daily\u{ff0e}example>"] {
        assert_eq!(Address::parse(text), Address::parse("kim@daily.example"), "{text}");
    }
    assert!(Address::from_header("kim\u{ff20}daily.example").is_err());
    assert_eq!(Address::parse("kim\u{ff20}other.example@daily.example"), Err(MultipleAtSigns));
}

//! The mechanisms that need other records than TXT. `tests/mail/spf.rs` has the others.

use mail_auth::hickory_resolver::proto::rr::rdata::{MX, PTR, TXT};

use super::*;

const DOMAIN: &str = "news.example";

struct Zone(Vec<(&'static str, RData)>);

impl RecordSource for Zone {
    async fn look_up(&self, name: &str, kind: RecordType) -> Result<Vec<RData>, LookupError> {
        let name = name.trim_end_matches('.');
        let records = self.0.iter().filter(|it| it.0 == name && it.1.record_type() == kind);
        let records = records.map(|(_, record)| record.clone()).collect();
        if name == "failing.example" { Err(LookupError) } else { Ok(records) }
    }
}

fn build_zone(terms: &str) -> Zone {
    let parse_name = |name| Name::from_ascii(name).unwrap();
    let parse_address = |text: &str| RData::from(text.parse::<IpAddr>().unwrap());
    let mut records = vec![
        (
            DOMAIN,
            RData::TXT(TXT::try_new(format!("v=spf1 {terms}").as_bytes().chunks(255)).unwrap()),
        ),
        (DOMAIN, parse_address("192.0.2.1")),
        (DOMAIN, parse_address("2001:db8::1")),
        (DOMAIN, RData::MX(MX::new(1, parse_name("Out.News.Example.")))),
        ("out.news.example", parse_address("192.0.2.9")),
        ("9.2.0.192.in-addr.arpa", RData::PTR(PTR(parse_name("out.news.example.")))),
        ("8.2.0.192.in-addr.arpa", RData::PTR(PTR(parse_name("out.news.example.")))),
        ("9.2.0.192.in-addr.news.list.example", parse_address("127.0.0.2")),
        ("1.0.ip6.example", parse_address("127.0.0.2")),
    ];
    let exchange = RData::MX(MX::new(1, parse_name("out.news.example.")));
    records.extend(vec![("large.example", exchange); MAX_QUERY_COUNT + 1]);
    Zone(records)
}

#[tokio::test]
async fn mechanisms_match_as_the_rfc_defines() {
    let eleven_queries = "a ".repeat(MAX_QUERY_COUNT) + "mx";
    for (terms, ip, expected) in [
        ("a", "192.0.2.1", Some(true)),
        ("a", "192.0.2.2", Some(false)),
        ("a/24", "192.0.2.2", Some(true)),
        ("a/24", "2001:db8::2", Some(false)),
        ("a:news.example/32//64", "2001:db8::2", Some(true)),
        ("a//64", "192.0.2.2", Some(false)),
        ("MX", "192.0.2.9", Some(true)),
        ("-mx +all", "192.0.2.9", Some(false)),
        ("mx:large.example", "192.0.2.9", Some(false)),
        ("ptr", "192.0.2.9", Some(true)),
        ("ptr", "192.0.2.8", Some(false)),
        ("ptr:ews.example", "192.0.2.9", Some(false)),
        ("exists:%{ir}.%{v}.%{d1r}.list.example", "192.0.2.9", Some(true)),
        ("exists:%{ir}.%{v}.%{d1r}.list.example", "192.0.2.8", Some(false)),
        ("exists:%{i2}.%{v}.example", "2001:db8::10", Some(true)),
        ("-exists:%{l}.deny.example +all", "192.0.2.9", Some(false)),
        ("mx exists:%{l}.allow.example", "192.0.2.9", Some(true)),
        ("a:1.example a:2.example mx", "192.0.2.9", Some(true)),
        ("a:1.example a:2.example a:3.example mx", "192.0.2.9", Some(false)),
        (&eleven_queries[2..], "192.0.2.9", Some(true)),
        (&eleven_queries, "192.0.2.9", Some(false)),
        ("-a:failing.example +all", "192.0.2.9", None),
    ] {
        let result = evaluate_policy(&build_zone(terms), DOMAIN, ip.parse().unwrap()).await;
        assert_eq!(result.ok(), expected.map(Some), "{terms} for {ip}");
    }
}

//! SPF policies of TXT records, through a name server.

use qcf_mail::proof::ProofError::IndirectDelivery;

use crate::support::*;

#[tokio::test]
async fn delivery_is_attested_only_for_the_result_pass() {
    let other_records = [
        ("pool.example.", "v=spf1 ip4:192.0.2.9 -all"),
        ("shared.example.", "v=spf1 include:pool.example -all"),
        ("soft.example.", "v=spf1 ~include:pool.example"),
        ("twice.example.", "v=spf1 +all\nv=spf1 -all"),
    ];
    let author = parse_address("ada@news.example");
    let mut wrong_results = Vec::new();
    for (policy, is_pass) in [
        ("v=spf1 include:shared.example -all", true),
        ("v=spf1 ?include:shared.example -all", false),
        ("v=spf1 -include:shared.example +all", false),
        ("v=spf1 include:soft.example ip4:192.0.2.9 -all", true),
        ("v=spf1 include:soft.example -all", false),
        ("v=spf1 include:absent.example +all", false),
        ("v=spf1 include:twice.example +all", false),
        ("v=spf1 include:news.example +all", false),
        ("V=SPF1  Redirect=shared.example  other=%{d}", true),
        ("v=spf1 redirect=shared.example ?all", false),
        ("v=spf1 redirect=shared.example redirect=pool.example", false),
        ("v=spf1 ip4:192.0.2.9 -all\nv=spf1 -all", false),
        ("v=spf1 ip4:192.0.2.9 unknown -all\nverification=1", false),
        ("v=spf1 ip4:192.0.2.9 include:nodot", false),
        ("v=spf1 ip4:192.0.2.9 a:%{x}.example", false),
        ("v=spf1 ip4:192.0.2.9\t-all", false),
        ("v=spf1 ip6:::/0 -all", false),
        ("v=spf1 ip6:::ffff:192.0.2.9 -all", false),
        ("v=spf1 ip4:192.0.2.9/33 -all", false),
        ("v=spf1 ip4:192.0.2.9/032 -all", false),
        ("v=spf1 ip4:192.0.2.0/29 -all", false),
        ("v=spf1 ip4:192.0.2.0/28 -all", true),
        ("v=spf1 ip4:0.0.0.0/0 -all", true),
        ("v=spf1", false),
    ] {
        let records = other_records.into_iter().chain([("news.example.", policy)]);
        let verifier = start_verifier(records.map(|it| (it.0.into(), it.1.into())).collect()).await;
        let result = verifier.check_delivery(&author, Some(&author), [192, 0, 2, 9].into()).await;
        if result != is_pass.then_some(()).ok_or(IndirectDelivery) {
            wrong_results.push((policy, result));
        }
    }
    assert_eq!(wrong_results, []);
}

/// Another server may be on the same private network.
#[tokio::test]
async fn private_client_is_not_attested_for_a_domain_without_a_policy() {
    let (verifier, author) = (start_verifier([].into()).await, parse_address("ada@news.example"));
    let result = verifier.check_delivery(&author, Some(&author), [10, 0, 0, 1].into());
    assert_eq!(result.await, Err(IndirectDelivery));
}

//! Second signatures, and votes for invalid blocks.

use qcf_protocol::{Digest, VoteSubject};

use super::{expect_no_violation, expect_violation, fixture::History};
use crate::{check::verdict::Promise, history::*};

const BLOCK: Digest = Digest([1; 32]);
const TWIN: Digest = Digest([2; 32]);

fn create_notarize(block: Digest) -> VoteSubject {
    VoteSubject::Notarize { parent_view: 4, block }
}

fn create_finalize(block: Digest) -> VoteSubject {
    VoteSubject::Finalize { parent_view: 4, block }
}

fn add_invalid_twin(history: &mut History, view: u64) {
    let entry = InvalidBlockEntry { epoch: 0, view, block: TWIN, defect: BlockDefect::WrongView };
    history.others.push(Entry::InvalidBlock(entry));
}

#[test]
fn second_signature_of_an_honest_server_in_a_view_is_a_violation() {
    for (first, second) in [
        (create_notarize(BLOCK), create_notarize(TWIN)),
        (create_notarize(BLOCK), VoteSubject::Notarize { parent_view: 3, block: BLOCK }),
        (create_finalize(BLOCK), create_finalize(TWIN)),
        (create_finalize(BLOCK), VoteSubject::Nullify),
        (VoteSubject::Nullify, create_finalize(BLOCK)),
    ] {
        expect_violation(Promise::Votes, "honest server 1 signed both", |history| {
            history.add_votes(1, &[(5, first), (6, first), (5, second)]);
        });
        expect_no_violation(|history| history.add_votes(1, &[(5, first), (6, second)]));

        let mut history = History::create_valid();
        history.add_votes(1, &[(5, first), (5, second)]);
        history.servers[1].is_honest = false;
        let text = history.check().to_string();
        assert!(
            text.contains("server 1 signed twice in 1 views") && text.ends_with("violations: 0"),
            "{text}"
        );
    }
}

#[test]
fn votes_that_the_protocol_allows_in_one_view_are_no_violation() {
    for second in [
        create_notarize(BLOCK),
        VoteSubject::Nullify,
        create_finalize(BLOCK),
        create_finalize(TWIN),
    ] {
        expect_no_violation(|history| {
            history.add_votes(1, &[(5, create_notarize(BLOCK)), (5, second)])
        });
    }
}

#[test]
fn honest_vote_for_a_block_in_the_view_where_it_is_invalid_is_a_violation() {
    for subject in [create_notarize(TWIN), create_finalize(TWIN)] {
        let vote_in = |view| {
            move |history: &mut History| {
                add_invalid_twin(history, 5);
                history.add_votes(1, &[(view, subject)]);
                history.add_votes(2, &[(5, create_notarize(BLOCK))]);
            }
        };
        expect_violation(Promise::Votes, "server 1 voted for a block with WrongView", vote_in(5));
        expect_no_violation(vote_in(6));
    }
}

#[test]
fn vote_that_its_server_did_not_sign_accuses_nobody() {
    expect_violation(Promise::Votes, "server 2 in view 5 has an invalid signature", |history| {
        history.add_votes(1, &[(5, VoteSubject::Nullify)]);
        let Some(Entry::Votes(entry)) = history.others.last_mut() else { unreachable!() };
        entry.server = 2;
    });
}

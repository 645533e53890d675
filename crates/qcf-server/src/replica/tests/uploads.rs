//! What the terms and the uploads of syncs cost a replica.

use std::time::Duration;

use futures::future::join_all;
use qcf_crypto::meter;
use qcf_protocol::{
    NonceProof, Parameters, SlotSettings,
    merkle::{Tree, hash_leaf},
    mixing::PaddedUpload,
};
use tokio::time::Instant;

use super::Harness;
use crate::replica::{handle::Command, testing::Fixture};

/// Runs `test` on a replica that mixes and has a tip.
fn run_with_tip(test: impl FnOnce(&mut Harness)) {
    let parameters = Parameters::new(2).with_server_mixing(SlotSettings::LOCAL);
    Harness::run(Fixture::with_parameters(4, parameters), async |harness| {
        let executed = harness.fixture.build_branch(1).remove(0);
        harness.commit_block(&executed).await;
        test(harness);
    });
}

#[test]
fn only_the_first_terms_under_a_tip_apply_the_rules_to_its_slots() {
    run_with_tip(|harness| {
        let handle = &harness.replica.handle;
        let tip = handle.get_tip().unwrap();
        let measure_offer = || meter::measure(|| handle.create_upload_offer(&tip)).1;
        assert!(measure_offer() > Duration::ZERO);
        assert_eq!(measure_offer(), Duration::ZERO);
    });
}

/// Uploads padding `count_per_ms` times for each millisecond of a second, and commits each nonce at once.
/// Expects that each upload is settled if `is_serving`, and none otherwise. Returns the number of commands to
/// the event loop.
fn count_commands(count_per_ms: u64, is_serving: bool) -> usize {
    let mut command_count = 0;
    run_with_tip(|Harness { replica, .. }| {
        replica.status_sender.send_modify(|status| status.is_serving = is_serving);
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(async {
            replica.handle.clock_origin = Instant::now();
            let (handle, mut commands) = (replica.get_handle(), replica.commands.take().unwrap());
            let uploads = (0..1000 * count_per_ms).map(|index| {
                let release_ms = 1 + index / count_per_ms;
                handle.answer_upload(PaddedUpload {
                    release_ms,
                    hold_ms: 2000,
                    ..Default::default()
                })
            });
            let proof = Tree::new(vec![hash_leaf(&[])]).prove_leaf(0);
            let proof = NonceProof { in_server: proof.clone(), in_block: proof };
            let serve_commands = async {
                while let Some(command) = commands.recv().await {
                    command_count += 1;
                    match command {
                        Command::CommitNonce(_, reply) => {
                            _ = reply.send((handle.get_tip().unwrap(), proof.clone()))
                        }
                        command => replica.handle_command(command).unwrap(),
                    }
                }
            };
            tokio::select! {
                answers = join_all(uploads) => assert!(answers.iter().all(|it| it.is_settled == is_serving)),
                () = serve_commands => unreachable!("the handle is alive"),
            }
        });
    });
    command_count
}

#[test]
fn commands_to_the_event_loop_do_not_grow_with_the_uploads() {
    assert_eq!([1, 5].map(|count_per_ms| count_commands(count_per_ms, true)), [20 * 6; 2]);
}

/// Such a server submits no note.
#[test]
fn server_that_is_catching_up_at_the_release_confirms_no_padding() {
    assert_eq!(count_commands(1, false), 0);
}

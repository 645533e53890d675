//! What anyone who sees a submission, or a decrypted record, can and cannot do with it.

use qcf_crypto::work::Work;
use qcf_protocol::{
    Rejection,
    mixing::{EnvelopeContent, EnvelopeSubmission, SealingSecret},
};
use qcf_testing::cluster::{Cluster, Setup};

#[test]
fn a_copy_with_other_work_gives_the_sender_her_acceptance_and_one_delivery() {
    Setup::for_mixing(4).run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let send = cluster.create_send(&terms, &[terms.get_open_slots(&cluster.network).start + 3]);
        let mut copy = send.submission.clone();
        copy.envelopes[0].work = Work([4, 5, 6, 7]);
        assert_eq!(submit(cluster, copy).await, Ok(()));
        cluster.sends.push(send);
        cluster.wait_for_acceptances(1000).await;
        cluster.wait_for_deliveries(30_000).await;
        // Its slot has ended.
        assert_eq!(submit(cluster, cluster.sends[0].submission.clone()).await, Ok(()));
    });
}

#[test]
fn a_submission_that_is_split_moved_altered_or_unpaid_is_refused() {
    Setup::for_mixing(4).run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let slot = terms.get_open_slots(&cluster.network).start + 5;
        let send = cluster.create_send(&terms, &[slot, slot + 1]);
        let alterations: [fn(&mut EnvelopeSubmission); 7] = [
            |it| it.envelopes.truncate(1),
            |it| it.envelopes.clear(),
            |it| it.envelopes.reverse(),
            |it| it.envelopes[1] = it.envelopes[0].clone(),
            |it| it.envelopes[0].slot += 2,
            |it| it.envelopes[1].sealed.row.0[32..].rotate_left(32),
            |it| it.envelopes[1].work = Work([0; 4]),
        ];
        for (index, alter) in alterations.into_iter().enumerate() {
            let mut submission = send.submission.clone();
            alter(&mut submission);
            assert_eq!(
                submit(cluster, submission).await,
                Err(Rejection::Invalid),
                "alteration {index}"
            );
        }
        cluster.sends.push(send);
        cluster.wait_for_acceptances(3000).await;
        cluster.wait_for_deliveries(30_000).await;
    });
}

#[test]
fn work_pays_for_one_envelope_in_any_slot() {
    Setup::for_mixing(4).run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let slot = terms.get_open_slots(&cluster.network).start + 5;
        for other_slot in [slot, slot + 1] {
            let [first, second] = cluster.create_sends_with_one_point(&terms, [slot, other_slot]);
            assert_eq!(submit(cluster, first.submission).await, Ok(()));
            assert_eq!(submit(cluster, second.submission).await, Err(Rejection::Invalid));
        }
    });
}

#[test]
fn an_ended_slot_and_an_expired_beacon_take_no_envelope() {
    Setup { slot_s: 3600, cover_per_mailbox_per_hour: 1, ..Setup::for_mixing(4) }.run(
        async |cluster| {
            let terms = cluster.get_send_terms().await;
            let [in_first_slot, early, late] =
                [0, 2, 2].map(|slot| cluster.create_send(&terms, &[slot]).submission);
            super::step_clocks(cluster, 79 * 60_000);
            cluster.wait_for_members().await;
            assert_eq!(submit(cluster, in_first_slot).await, Err(Rejection::Expired));
            assert_eq!(submit(cluster, early).await, Ok(()));
            super::step_clocks(cluster, 80 * 60_000);
            cluster.run_for(3000).await;
            assert_eq!(submit(cluster, late).await, Err(Rejection::Unavailable));
        },
    );
}

#[test]
fn a_record_in_a_second_envelope_is_not_appended_again() {
    Setup::for_mixing(4).run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let slot = terms.get_open_slots(&cluster.network).start + 3;
        let first = cluster.create_send(&terms, &[slot]);
        let content = EnvelopeContent {
            slot_key: terms.get_slot_key(&cluster.network, slot).unwrap(),
            secret: SealingSecret::generate(&mut cluster.rng),
            work: Work([0, 1, 2, 3]),
            mailbox: first.records[0].0.mailbox,
            record: first.records[0].1,
        };
        let second = cluster.seal_send(&terms, vec![content]);
        cluster.sends.extend([first, second]);
        cluster.wait_for_acceptances(3000).await;
        cluster.wait_for_deliveries(30_000).await;
    });
}

async fn submit(cluster: &mut Cluster, submission: EnvelopeSubmission) -> Result<(), Rejection> {
    // The terms may be of a block that this server has yet to commit.
    let height = (0..4).map(|server| cluster.get_status(server).height).max().unwrap();
    cluster
        .wait_until("server 1 has caught up", 1000, |it| it.get_status(1).height >= height)
        .await;
    let replica = cluster.get_replica(1).unwrap().clone();
    let acceptance =
        cluster.run_request(replica.submit_envelopes(submission.clone())).await.unwrap()?;
    acceptance.verify(&cluster.network, &submission).unwrap();
    Ok(())
}

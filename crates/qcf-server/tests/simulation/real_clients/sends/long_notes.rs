//! A note of several records takes consecutive slots, and arrives as one message.

use qcf_client::{AnsweredReply, Error, InputError, Message};

use super::*;

/// Returns hexadecimal digits, of which one record holds about 460.
pub fn create_text(length: usize) -> String {
    let hash = |index| qcf_crypto::hash::hash_labeled("note", &(length, index)).to_string();
    (0..length).map(hash).collect::<String>()[..length].to_owned()
}

/// Sends `draft`, and returns the one message that `recipient` gets.
async fn deliver_draft(
    cluster: &mut Cluster,
    sender: &User,
    draft: &Draft,
    recipient: &User,
    expected_record_count: usize,
) -> Message {
    let options = SendOptions::default().with_several_records();
    let send = sender.send_with_options(draft, &options, pending());
    let report = cluster.run_client(TIMEOUT_MS, send).await.unwrap();
    assert_eq!(report.record_count, expected_record_count);
    let mut messages = cluster.fetch_inbox(recipient).await.messages;
    messages.retain(|it| !matches!(it.kind, MessageKind::Notice { .. }));
    let [message] = messages.try_into().unwrap();
    let receipt = expect_receipt(&report);
    assert_eq!((&message.note, message.id), (&draft.note, receipt.compute_record_id()));
    if let MessageKind::Reply { session_key, .. } = &message.kind {
        assert_eq!(Some(session_key), report.session_key.as_ref());
    }
    message
}

fn create_answer(message: &Message, length: usize) -> Draft {
    Draft::new(Recipient::SenderOf { request_id: message.id }, create_text(length))
}

#[test]
fn a_request_a_reply_and_a_follow_up_of_several_records_form_one_thread_across_a_restore() {
    Setup::for_mixing(4).run(async |cluster| {
        let (reporter, source) = (create_recipient(cluster).await, cluster.create_user());
        let codename = cluster.run_client(TIMEOUT_MS, source.get_codename()).await.unwrap();
        let draft = create_draft(&create_text(1500));
        let result = cluster.run_client(TIMEOUT_MS, source.send_draft(&draft)).await;
        let Err(Error::Input(InputError::SeveralRecordsUnconfirmed(size))) = result else {
            panic!("{result:?}")
        };
        assert_eq!((size.character_count, size.record_count), (1500, Some(4)));
        let request = deliver_draft(cluster, &source, &draft, &reporter, 4).await;
        let reply =
            deliver_draft(cluster, &reporter, &create_answer(&request, 1100), &source, 3).await;

        let (device, address) = (cluster.create_user(), get_address());
        cluster.run_client(TIMEOUT_MS, device.restore_requests(&address, &codename)).await.unwrap();
        assert_eq!(fetch_notes(cluster, &device).await, [reply.note.as_str()]);
        let follow_up =
            deliver_draft(cluster, &device, &create_answer(&reply, 700), &reporter, 2).await;
        assert_eq!(
            (follow_up.thread_id, follow_up.is_follow_up, follow_up.answered_reply),
            (request.thread_id, true, Some(AnsweredReply::Own(reply.id)))
        );
    });
}

#[test]
fn a_named_request_of_several_records_shows_its_sender_who_gets_the_reply() {
    Setup::for_mixing(4).run(async |cluster| {
        let (reporter, source) = (create_recipient(cluster).await, cluster.create_user());
        let address = Address::parse("bo@firm.example").unwrap();
        cluster.register_user(&source, &address).await;
        let recipient =
            Recipient::Address { address: get_address().as_str().into(), is_named: true };
        let draft = Draft::new(recipient, create_text(1200));
        let request = deliver_draft(cluster, &source, &draft, &reporter, 4).await;
        assert_eq!(request.kind, MessageKind::Request { sender: Some(address) });
        deliver_draft(cluster, &reporter, &create_answer(&request, 700), &source, 2).await;
    });
}

//! Replies, follow-ups, named requests and codename backups take the same path as a request.

use qcf_client::{BackupStatus, Message, Note};

use super::*;

async fn fetch_last_message(cluster: &mut Cluster, user: &User) -> Message {
    cluster.fetch_inbox(user).await.messages.pop().unwrap()
}

/// Returns [`SendReport::is_backed_up`].
async fn send_reply(
    cluster: &mut Cluster,
    user: &User,
    message: &Message,
    note: &str,
) -> Option<bool> {
    let report = cluster
        .run_client(TIMEOUT_MS, user.reply(&message.id, &Note::new(note).unwrap()))
        .await
        .unwrap();
    expect_receipt(&report);
    report.is_backed_up
}

#[test]
fn a_codename_restores_a_request_with_its_reply_and_a_follow_up_continues_the_thread() {
    Setup::for_mixing(4).run(async |cluster| {
        let (reporter, source) = (create_recipient(cluster).await, cluster.create_user());
        let codename = cluster.run_client(TIMEOUT_MS, source.get_codename()).await.unwrap();
        let sent = send_without_waiting(cluster, &source, "tip").await;
        assert_eq!((sent.is_accepted, sent.backup_status), (true, Some(BackupStatus::Accepted)));
        assert_eq!(cluster.run_client(TIMEOUT_MS, source.back_up_requests()).await.unwrap(), []);
        let request = fetch_last_message(cluster, &reporter).await;
        send_reply(cluster, &reporter, &request, "go on").await;

        let (device, address) = (cluster.create_user(), get_address());
        let restore =
            cluster.run_client(TIMEOUT_MS, device.restore_requests(&address, &codename)).await;
        assert_eq!(restore.unwrap().request_ids, [sent.id.unwrap()]);
        let reply = fetch_last_message(cluster, &device).await;
        assert_eq!(reply.note, "go on");
        assert_eq!(send_reply(cluster, &device, &reply, "more").await, Some(true));
        let follow_up = fetch_last_message(cluster, &reporter).await;
        assert_eq!((follow_up.note.as_str(), follow_up.is_follow_up), ("more", true));
        assert_eq!(follow_up.thread_id, request.thread_id);
    });
}

#[test]
fn a_named_request_shows_its_sender_who_gets_the_reply() {
    Setup::for_mixing(4).run(async |cluster| {
        let (reporter, source) = (create_recipient(cluster).await, cluster.create_user());
        let (address, note) =
            (Address::parse("bo@firm.example").unwrap(), Note::new("hi").unwrap());
        cluster.register_user(&source, &address).await;
        let sent = cluster.run_client(TIMEOUT_MS, source.send_named(&get_address(), &note)).await;
        expect_receipt(&sent.unwrap());
        let request = fetch_last_message(cluster, &reporter).await;
        assert!(
            matches!(&request.kind, MessageKind::Request { sender } if *sender == Some(address))
        );
        send_reply(cluster, &reporter, &request, "hello").await;
        assert_eq!(fetch_notes(cluster, &source).await, ["hello"]);
    });
}

//! Follow-ups, and the thread that each side sees.

use super::{
    note_parts::create_long_text,
    pair::Pair,
    user::{DAY_MS, User, create_note, get_ada, get_bob},
};
use crate::{
    Digest, Error, InputError, Message, MessageKind, Note, ThreadEntry, profile::SentRequest,
};

/// Marks each sent note with `>`.
pub fn list_thread_notes(user: &User, id: &Digest) -> Vec<String> {
    let thread_id = user.get_profile().get_thread_id(id).unwrap().unwrap();
    let get_note = |entry| match entry {
        ThreadEntry::Received(message) => message.note,
        ThreadEntry::Sent(sent) => format!(">{}", sent.note),
    };
    user.get_profile().list_thread(&thread_id).unwrap().into_iter().map(get_note).collect()
}

/// Answers the message `id` of `sender`, and returns what `recipient` then fetches.
pub async fn exchange_note(sender: &User, id: &Digest, note: &str, recipient: &User) -> Message {
    let _ = sender.reply(id, &create_note(note)).await.unwrap();
    let [message] = recipient.fetch_fresh().await.messages.try_into().unwrap();
    message
}

#[tokio::test(start_paused = true)]
async fn both_sides_see_one_thread_that_outlasts_the_first_request() {
    let Pair { simulation, bob, .. } = Pair::new();
    let source = User::new(&simulation);
    let send_time_ms = simulation.lock().ledger.time_ms;
    let id = source.send_saved(&get_bob(), "tip").await.id.unwrap();
    let other_id = source.send_saved(&get_bob(), "unrelated").await.id.unwrap();
    let request = bob.fetch_fresh().await.messages.remove(0);
    assert!(request.time_ms.unwrap().abs_diff(send_time_ms) <= 600_000 && !request.is_follow_up);

    let reply = exchange_note(&bob, &id, "who?", &source).await;
    simulation.advance_time(40 * DAY_MS);
    source.fetch_fresh().await;
    let follow_up = exchange_note(&source, &reply.id, "an insider", &bob).await;
    assert_eq!(
        (&follow_up.kind, follow_up.is_follow_up),
        (&MessageKind::Request { sender: None }, true)
    );
    let last_reply = exchange_note(&bob, &follow_up.id, "go on", &source).await;
    for message in [&reply, &follow_up, &last_reply] {
        assert_eq!(message.thread_id, request.thread_id);
    }
    // Sent notes are erased after a month.
    assert_eq!(list_thread_notes(&source, &id), [">", "who?", ">an insider", "go on"]);
    assert_eq!(list_thread_notes(&bob, &last_reply.id), ["tip", ">", "an insider", ">go on"]);
    assert_eq!(list_thread_notes(&bob, &other_id), ["unrelated"]);
}

#[tokio::test(start_paused = true)]
async fn follow_up_has_less_room_and_needs_its_request_but_not_its_reply() {
    let Pair { simulation, ada, bob } = Pair::new();
    let id = ada.send_named(&get_bob(), &create_note("named")).await.unwrap().id.unwrap();
    bob.fetch_fresh().await;
    let replies =
        [exchange_note(&bob, &id, "a", &ada).await, exchange_note(&bob, &id, "b", &ada).await];
    simulation.take_calls();
    let full_note = (241..).map_while(|length| Note::new(create_long_text(length)).ok()).last();
    let result = ada.reply(&replies[0].id, &full_note.unwrap()).await;
    assert!(matches!(result, Err(Error::Input(InputError::SeveralRecordsUnconfirmed(_)))));
    assert!(simulation.take_calls().is_empty());

    let follow_up = exchange_note(&ada, &replies[0].id, &"x".repeat(240), &bob).await;
    assert_eq!(follow_up.note.len(), 240);
    ada.get_profile().delete_all(&[replies[0].id, id]).unwrap();
    assert_eq!(exchange_note(&bob, &follow_up.id, "c", &ada).await.thread_id, replies[1].thread_id);
    let result = ada.reply(&replies[1].id, &create_note("late")).await;
    assert!(matches!(result, Err(Error::Input(InputError::RequestDeleted))));
}

#[tokio::test(start_paused = true)]
async fn follow_up_is_proven_when_one_fetch_finds_it_with_its_request() {
    let Pair { simulation, ada, bob } = Pair::new();
    let id = ada.send_saved(&get_bob(), "tip").await.id.unwrap();
    bob.fetch_fresh().await;
    exchange_note(&ada, &exchange_note(&bob, &id, "who?", &ada).await.id, "me", &bob).await;
    let messages = User::register(&simulation, &get_bob()).fetch_fresh().await.messages;
    assert_eq!(Vec::from_iter(messages.iter().map(|it| it.is_follow_up)), [false, true]);
}

/// An answer to it would tell the recipient that the anonymous source owns the address.
#[tokio::test(start_paused = true)]
async fn follow_up_to_the_address_of_a_source_does_not_join_her_sent_or_restored_thread() {
    let Pair { simulation, ada, bob } = Pair::new();
    let codename = ada.get_codename().await.unwrap();
    let id = ada.send_saved(&get_bob(), "tip").await.id.unwrap();
    let other_id = bob.send_saved(&get_ada(), "hello").await.id.unwrap();
    bob.fetch_fresh().await;
    ada.fetch_fresh().await;
    let reply = exchange_note(&ada, &other_id, "hello", &bob).await;
    let replaced_token = bob.get_profile().write(|transaction| {
        let capability = transaction.get_inbox_entry(&id)?.unwrap().capability.unwrap();
        let token = capability.derive_thread_token();
        transaction.put(&SentRequest { id: other_id, address: get_ada(), token })
    });
    replaced_token.unwrap();

    let probe_id = bob.reply(&reply.id, &create_note("go on")).await.unwrap().id.unwrap();
    for device in [ada, User::register(&simulation, &get_ada())] {
        device.fetch_fresh().await;
        device.restore_requests(&get_bob(), &codename).await.unwrap();
        assert_eq!(list_thread_notes(&device, &id), [">tip"]);
        assert_eq!(list_thread_notes(&device, &probe_id), ["go on"]);
        assert!(!device.get_profile().get_message(&probe_id).unwrap().unwrap().is_follow_up);
    }
}

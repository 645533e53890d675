//! Sends while another process holds the profile's lock.

use super::*;

#[tokio::test(start_paused = true)]
async fn send_that_is_interrupted_during_a_wait_for_the_lock_stores_no_envelope() {
    for is_dropped in [false, true] {
        let simulation = Simulation::with_slots(4, SLOT_S);
        let (user, draft) = (User::new(&simulation), create_draft("note"));
        let (other_process, (lock_sender, lock_receiver)) = (user.reopen(), mpsc::sync_channel(0));
        let interruption = async {
            while simulation.take_calls().is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
            std::thread::spawn(move || {
                other_process.get_profile().write(|_| Ok(lock_receiver.iter().count()))
            });
            lock_sender.send(()).unwrap();
            for _ in 0..100 {
                advance(Duration::from_millis(10)).await;
            }
        };
        if is_dropped {
            tokio::select! {
                result = user.send_draft(&draft) => panic!("{result:?}"),
                () = interruption => {}
            }
        } else {
            let options = SendOptions::default();
            let report = user.send_with_options(&draft, &options, interruption).await.unwrap();
            assert!(matches!(report.outcome, Outcome::Refused(_)), "{report:?}");
        }
        drop(lock_sender);
        // The paused clock advances only after every blocking task has ended.
        sleep(Duration::from_secs(1)).await;
        let status = user.get_profile().get_draft_status(&draft.id).unwrap();
        assert_eq!(status, Some(DraftStatus::Unsent(draft)), "dropped: {is_dropped}");
    }
}

#[tokio::test(start_paused = true)]
async fn stopped_send_waits_only_briefly_for_the_lock_to_store_its_draft() {
    let simulation = Simulation::new(4);
    let (user, draft, options) =
        (User::new(&simulation), create_draft("note"), SendOptions::default());
    let (other_process, (lock_sender, lock_receiver)) = (user.reopen(), mpsc::sync_channel(0));
    std::thread::spawn(move || {
        other_process.get_profile().write(|_| Ok(lock_receiver.iter().count()))
    });
    lock_sender.send(()).unwrap();
    let mut send = std::pin::pin!(user.send_with_options(&draft, &options, async {}));
    assert!(futures::poll!(&mut send).is_pending());
    advance(Duration::from_secs(4)).await;
    let report = send.await.unwrap();
    assert!(matches!(report.outcome, Outcome::Refused(_)) && report.is_draft_stored);

    drop(lock_sender);
    let draft = create_draft("other note");
    let report = user.send_with_options(&draft, &options, async {}).await.unwrap();
    assert!(matches!(report.outcome, Outcome::Refused(_)) && report.is_draft_stored);
    let status = user.get_profile().get_draft_status(&draft.id).unwrap();
    assert_eq!((status, count_saved_records(&simulation)), (Some(DraftStatus::Unsent(draft)), 0));
}

/// journal/bugs/fixed/client/binding-5.md
#[tokio::test(start_paused = true)]
async fn stopped_send_leaves_a_draft_although_the_profile_is_locked_for_4_s() {
    let simulation = Simulation::new(4);
    let (user, draft, options) =
        (User::new(&simulation), create_draft("note"), SendOptions::default());
    let (other_process, (lock_sender, lock_receiver)) = (user.reopen(), mpsc::sync_channel(0));
    std::thread::spawn(move || {
        other_process.get_profile().write(|_| Ok(lock_receiver.iter().count()))
    });
    lock_sender.send(()).unwrap();
    let mut send = std::pin::pin!(user.send_with_options(&draft, &options, async {}));
    assert!(futures::poll!(&mut send).is_pending());
    advance(Duration::from_secs(4)).await;
    assert!(matches!(send.await.unwrap().outcome, Outcome::Refused(_)));
    drop(lock_sender);
    // A write waits until the lock is released.
    user.get_profile().write(|_| Ok(())).unwrap();
    let drafts = user.get_profile().list_drafts().unwrap();
    assert_eq!(drafts, std::slice::from_ref(&draft), "the stopped send left no draft");
}

#[tokio::test(start_paused = true)]
async fn stopped_send_under_a_lock_does_not_call_a_sent_draft_refused() {
    let simulation = Simulation::new(4);
    let (user, draft, options) =
        (User::new(&simulation), create_draft("note"), SendOptions::default());
    assert!(matches!(user.send_draft(&draft).await.unwrap().outcome, Outcome::Saved(_)));
    let (other_process, (lock_sender, lock_receiver)) = (user.reopen(), mpsc::sync_channel(0));
    std::thread::spawn(move || {
        other_process.get_profile().write(|_| Ok(lock_receiver.iter().count()))
    });
    lock_sender.send(()).unwrap();
    // The read that finds the draft sent waits for no lock, and so may end within the first poll.
    let send = user.send_with_options(&draft, &options, async {});
    let (result, ()) = tokio::join!(biased; send, advance(Duration::from_secs(4)));
    let error = result.map(|report| report.outcome).unwrap_err();
    assert!(error.to_string().contains("sent already"), "{error}");
}

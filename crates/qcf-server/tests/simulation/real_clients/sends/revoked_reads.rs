//! A revoked device reads like any other, and loses nothing if it registers again.
//! See journal/bugs/fixed/revocation/revoked-reads-1.md.

use qcf_client::{
    Note, WarningCause,
    register::{MaildirCodes, Proof, RegisterOptions},
};
use qcf_protocol::{constants::DEFAULT_PERIOD_MS, read::Origin};

use super::{
    long_notes::create_text,
    outages::{HOUR_MS, advance_time},
    *,
};

/// Registers `owner`, who revokes every other device.
async fn revoke_others(cluster: &mut Cluster, owner: &User) {
    let address = get_address();
    let mut codes = MaildirCodes::new(cluster.get_maildir_path(&address));
    let options = RegisterOptions { revoke_others: true, ..RegisterOptions::default() };
    let register = owner.register(&address, Proof::Challenge(&mut codes), &options, |_| {});
    cluster.run_client(TIMEOUT_MS, Box::pin(register)).await.unwrap();
}

/// Returns the origin of a fetch by `user`, and the notes that it reports.
async fn observe_fetch(
    cluster: &mut Cluster,
    (user, log): &(User, Arc<RequestLog>),
) -> (Origin, Vec<String>) {
    log.0.lock().clear();
    let notes = fetch_notes(cluster, user).await;
    let origin = log.0.lock().iter().find_map(|request| match request {
        Request::Read(ReadRequest::Mailbox(request)) => Some(request.origin.clone()),
        _ => None,
    });
    (origin.unwrap(), notes)
}

#[test]
fn a_revoked_device_has_the_cursors_of_any_other_before_and_after_it_registers_again() {
    // A request rounds its cursor down to a multiple of 32, so each batch must add more records.
    Setup { cover_per_mailbox_per_hour: 48 * 3600, ..Setup::for_mixing(4) }.run(async |cluster| {
        let logs = [(); 2].map(|()| Arc::new(RequestLog::default()));
        let [phone, laptop] = logs.map(|log| (cluster.create_intercepted_user(log.clone()), log));
        let sender = cluster.create_user();
        cluster.register_user(&phone.0, &get_address()).await;
        cluster.get_send_terms().await;
        revoke_others(cluster, &laptop.0).await;
        for device in [&phone, &laptop] {
            fetch_notes(cluster, &device.0).await;
        }
        let (notes, mut last_origin) = (["first".to_owned(), create_text(700)], Origin::default());
        for note in &notes {
            let (draft, options) =
                (create_draft(note), SendOptions::default().with_several_records());
            let send = sender.send_with_options(&draft, &options, pending());
            expect_receipt(&cluster.run_client(TIMEOUT_MS, send).await.unwrap());
            assert_eq!(fetch_notes(cluster, &laptop.0).await, [note.as_str()]);
            assert_eq!(fetch_notes(cluster, &phone.0).await, [""; 0]);
            let (origin, _) = observe_fetch(cluster, &laptop).await;
            assert_ne!(origin, last_origin);
            assert_eq!(observe_fetch(cluster, &phone).await, (origin.clone(), Vec::new()));
            last_origin = origin;
        }
        cluster.register_user(&phone.0, &get_address()).await;
        assert_eq!(observe_fetch(cluster, &phone).await, (last_origin, notes.to_vec()));
        assert!(phone.0.get_profile().get_completeness().unwrap().is_complete());
        assert_eq!(fetch_notes(cluster, &phone.0).await, [""; 0]);
    });
}

#[test]
fn a_revoked_device_keeps_the_key_of_a_held_reply_and_warns_of_a_deleted_period() {
    // The first case passes the end of polling. The second needs short steps, since a long one is an outage.
    for (period_ms, step_ms, step_count, is_deleted) in
        [(DEFAULT_PERIOD_MS, 33 * 24 * HOUR_MS, 1, false), (4 * HOUR_MS, HOUR_MS / 2, 21, true)]
    {
        Setup { period_ms, ..Setup::for_mixing(4) }.run(async |cluster| {
            let (phone, bob) = (create_recipient(cluster).await, cluster.create_user());
            let (bob_address, note) =
                (Address::parse("bob@news.example").unwrap(), Note::new("hi").unwrap());
            cluster.register_user(&bob, &bob_address).await;
            let send = phone.send_named(&bob_address, &note);
            let id = cluster.run_client(TIMEOUT_MS, send).await.unwrap().id.unwrap();
            fetch_notes(cluster, &bob).await;
            let laptop = cluster.create_user();
            revoke_others(cluster, &laptop).await;
            expect_receipt(&cluster.run_client(TIMEOUT_MS, bob.reply(&id, &note)).await.unwrap());
            assert_eq!(fetch_notes(cluster, &phone).await, [""; 0]);

            for step in 1..=step_count {
                advance_time(cluster, step * step_ms).await;
            }
            assert_eq!(fetch_notes(cluster, &phone).await, [""; 0]);
            cluster.register_user(&phone, &get_address()).await;
            assert_eq!(fetch_notes(cluster, &phone).await.len(), usize::from(!is_deleted));
            let warnings = phone.get_profile().get_completeness().unwrap().warnings;
            let causes = Vec::from_iter(warnings.into_iter().map(|it| (it.cause, it.periods)));
            assert_eq!(causes, Vec::from_iter(is_deleted.then_some((WarningCause::Deleted, 0..1))));
        });
    }
}

//! Random commands, kills, faults and clock steps on one profile, checked against what its user was told.
//!
//! `QCF_QUEUE_SEEDS=FIRST..END` runs other seeds.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use qcf_protocol::{Digest, Rejection};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rustix::fs::{XattrFlags, setxattr};
use tempfile::TempDir;
use tokio::time::timeout;

use super::{
    SLOT_MS, SYNC_INTERVAL_MS, create_long_note, create_simulation, direct_copies::send_directly,
    queue, run_sync,
};
use crate::{
    Client, Codename, Draft, DraftStatus, Error, FetchOptions, InputError, Profile, Recipient,
    SendOptions, SendStatus, SyncUpload,
    tests::{
        simulated_mixing::MixingBehavior,
        simulation::{Behavior, Simulation},
        user::{User, create_draft, create_note, get_ada},
    },
};

const STEP_COUNT: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Expectation {
    /// It arrives once, or the syncs report it.
    Delivered,
    /// It was cancelled or edited in time, and neither it nor its backup leaves.
    Withdrawn,
    /// Its entry was deleted, or the profile has been restored since it was queued.
    AtMostOnce,
    /// Like `Withdrawn`, but a restore may have made it a rejected draft.
    RestoredWithdrawn,
}

/// One text, with every draft under which the user has queued it.
struct ModelNote {
    drafts: Vec<Draft>,
    expectation: Expectation,
    has_direct_send: bool,
    /// Whether one of its direct sends was killed, or met a fault.
    has_faulty_direct_send: bool,
}

struct Model {
    simulation: Arc<Simulation>,
    ada: User,
    /// Each command opens it, like a process.
    directory: TempDir,
    codename: Codename,
    rng: StdRng,
    notes: Vec<ModelNote>,
    backup: Option<Vec<u8>>,
    has_abandoned_key: bool,
}

impl Model {
    async fn new(seed: u64) -> Self {
        let (simulation, directory) = (create_simulation(), tempfile::tempdir().unwrap());
        let source = open_client(&simulation, &directory);
        Self {
            ada: User::register(&simulation, &get_ada()),
            codename: source.get_codename().await.unwrap(),
            simulation,
            directory,
            rng: StdRng::seed_from_u64(seed),
            notes: Vec::new(),
            backup: None,
            has_abandoned_key: false,
        }
    }

    async fn run_step(&mut self) {
        let source = open_client(&self.simulation, &self.directory);
        let command = self.rng.random_range(0..100);
        println!("command {command}");
        match command {
            0..15 => self.queue_new_note(&source),
            15..30 => self.change_note(&source),
            30..45 => self.check_report(&source, &run_sync(&source).await.upload.unwrap()),
            45..65 => self.run_faulty_sync(&source).await,
            65..77 => self.simulation.advance_time(self.rng.random_range(0..2 * SYNC_INTERVAL_MS)),
            77..83 => drop(timeout(Duration::from_secs(60), source.back_up_requests()).await),
            83..89 => self.answer_requests(&source).await,
            89..94 => {
                let replies = source.get_profile().list_messages().unwrap();
                source
                    .get_profile()
                    .delete_all(&Vec::from_iter(replies.iter().map(|it| it.id)))
                    .unwrap();
            }
            94..96 => {
                self.simulation.abandon_key();
                self.has_abandoned_key = true;
            }
            96..98 => self.backup = Some(fs::read(self.get_database_path()).unwrap()),
            _ => {
                drop(source);
                self.restore_backup();
            }
        }
    }

    fn queue_new_note(&mut self, source: &Client) {
        let suffix = if self.rng.random_bool(0.2) { create_long_note() } else { String::new() };
        let mut draft =
            create_draft(&format!("note {}. {}", self.notes.len(), &suffix[..suffix.len() / 2]));
        if let Some(reply) = source.get_profile().list_messages().unwrap().choose(&mut self.rng) {
            let follow_up =
                Draft { recipient: Recipient::SenderOf { request_id: reply.id }, ..draft.clone() };
            if !source.get_profile().is_unanswerable_reply(&follow_up).unwrap() {
                draft = follow_up;
            }
        }
        queue(source, &draft);
        self.notes.push(ModelNote {
            drafts: vec![draft],
            expectation: Expectation::Delivered,
            has_direct_send: false,
            has_faulty_direct_send: false,
        });
    }

    /// Queues a note again, edits it or cancels it, as from a tab that shows any of its drafts.
    fn change_note(&mut self, source: &Client) {
        let (profile, rng) = (source.get_profile(), &mut self.rng);
        let is_live = |note: &&mut ModelNote| note.expectation == Expectation::Delivered;
        let Some(note) = self.notes.iter_mut().rev().filter(is_live).nth(rng.random_range(0..2))
        else {
            return;
        };
        let draft = note.drafts.choose(rng).unwrap().clone();
        // A refused direct send may have had its backup sent, and is reported until it is deleted.
        let is_refused = |_: &Digest, status: &SendStatus| *status == SendStatus::Refused;
        if note.has_direct_send && list_entry_texts(profile, is_refused).contains(&draft.note) {
            return;
        }
        match rng.random_range(0..5) {
            0 | 1 if list_unaccepted_texts(profile).contains(&draft.note) => {
                let copy = Draft { id: Draft::generate_id(), ..draft };
                if !profile.is_unanswerable_reply(&copy).unwrap() {
                    queue(source, &copy);
                    note.drafts.push(copy);
                }
            }
            2 => {
                let edit = Draft { note: format!("edit of {}", draft.id), ..draft };
                if let DraftStatus::Unsent(_) = profile.save_draft(&edit).unwrap() {
                    note.expectation = Expectation::Withdrawn;
                }
            }
            _ => match profile.delete_draft(&draft.id) {
                Ok(_) => note.expectation = Expectation::Withdrawn,
                Err(Error::Input(InputError::DraftAlreadySent { record_id })) => {
                    if rng.random_bool(0.3) {
                        assert!(
                            profile
                                .delete(&record_id)
                                .unwrap()
                                .not_withdrawn_ids
                                .contains(&record_id)
                        );
                        note.expectation = Expectation::AtMostOnce;
                    }
                }
                Err(error) => panic!("{error}"),
            },
        }
    }

    /// Sends the text of a queued note directly, queues such a text again, or moves to a copy of the profile.
    async fn run_direct_step(&mut self) {
        let source = open_client(&self.simulation, &self.directory);
        let command = self.rng.random_range(0..10);
        println!("direct command {command}");
        match command {
            0..2 => {
                self.simulation.set_mixing_behavior(MixingBehavior::StallUpload);
                run_sync(&source).await;
                self.simulation.set_mixing_behavior(MixingBehavior::Honest);
                self.send_queued_text(&source).await;
            }
            2..6 => self.send_queued_text(&source).await,
            6..9 => {
                let texts = list_unconfirmed_direct_texts(source.get_profile());
                for note in self.notes.iter().filter(|it| texts.contains(&it.drafts[0].note)) {
                    let copy = Draft { id: Draft::generate_id(), ..note.drafts[0].clone() };
                    let options = SendOptions::default().with_several_records();
                    let result = source.queue_draft(&copy, &options);
                    assert!(
                        matches!(
                            result,
                            Err(Error::Input(InputError::NoteBeingSent | InputError::UnknownId))
                        ),
                        "{result:?}"
                    );
                }
            }
            _ => {
                let backup = fs::read(self.get_database_path()).unwrap();
                drop(source);
                let path = self.get_database_path();
                fs::rename(&path, path.with_file_name(Draft::generate_id().to_string())).unwrap();
                fs::write(path, backup).unwrap();
            }
        }
    }

    /// Sends a text that is queued or has left the queue unsent. A sync may run while the draft awaits a
    /// confirmation, or while the send has no record yet.
    async fn send_queued_text(&mut self, source: &Client) {
        let profile = source.get_profile();
        let draft_texts = profile.list_drafts().unwrap().into_iter().map(|draft| draft.note);
        let texts = Vec::from_iter(draft_texts.chain(list_unaccepted_texts(profile)));
        let is_unsent = |note: &&mut ModelNote| {
            note.expectation == Expectation::Delivered && texts.contains(&note.drafts[0].note)
        };
        let Some(note) = self.notes.iter_mut().filter(is_unsent).choose(&mut self.rng) else {
            return;
        };
        let copy = Draft { id: Draft::generate_id(), ..note.drafts[0].clone() };
        if profile.is_unanswerable_reply(&copy).unwrap() {
            return;
        }
        let mut is_saved = false;
        if self.rng.random_bool(0.2) {
            is_saved = profile.save_draft(&copy).is_ok();
            run_sync(source).await;
        }
        let options = SendOptions::default().with_several_records().without_waiting();
        let claimed = match source.try_claim_draft(&copy, &options) {
            Ok(claimed) => claimed.unwrap(),
            Err(Error::Input(InputError::NoteBeingSent)) => {
                assert!(list_unaccepted_texts(profile).contains(&copy.note));
                return drop(profile.delete_draft(&copy.id).unwrap());
            }
            Err(Error::Input(InputError::DraftDeleted)) if is_saved => return,
            Err(error) => panic!("{error}"),
        };
        note.has_direct_send = true;
        note.drafts.push(copy.clone());
        if self.rng.random_bool(0.3) {
            run_sync(source).await;
        }
        drop(claimed);
        let behaviors = [
            MixingBehavior::Honest,
            MixingBehavior::OfflineUpload,
            MixingBehavior::StallUpload,
            MixingBehavior::RejectUpload(Rejection::NoQuorum),
        ];
        // Otherwise the send is killed before it has a record.
        if self.rng.random_bool(0.8) {
            let behavior = *behaviors.choose(&mut self.rng).unwrap();
            note.has_faulty_direct_send |= behavior != MixingBehavior::Honest;
            let _ = send_directly(&self.simulation, source, &copy, behavior).await;
        } else {
            note.has_faulty_direct_send = true;
        }
    }

    /// Runs two syncs at once, whose reports nobody reads.
    async fn run_faulty_sync(&mut self, source: &Client) {
        let other = open_client(&self.simulation, &self.directory);
        match self.rng.random_range(0..6) {
            0 | 1 => self.simulation.set_mixing_behavior(MixingBehavior::StallUpload),
            2 => self
                .simulation
                .set_mixing_behavior(MixingBehavior::RejectUpload(Rejection::NoQuorum)),
            3 => source.get_profile().kill_after_writes(self.rng.random_range(0..5)),
            4 => self.simulation.set_behavior(self.rng.random_range(1..5), Behavior::Dead),
            _ => {}
        }
        let options = FetchOptions::default();
        let mut run_until_killed = |client, max_ms| {
            timeout(
                Duration::from_millis(self.rng.random_range(0..max_ms)),
                Client::sync(client, &options),
            )
        };
        let _ = tokio::join!(run_until_killed(source, 8000), run_until_killed(&other, 2500));
        self.simulation.set_mixing_behavior(MixingBehavior::Honest);
        self.simulation.set_all(Behavior::Honest);
    }

    async fn answer_requests(&self, source: &Client) {
        self.simulation.advance_time(2 * SLOT_MS);
        if let Some(request) = self.ada.fetch_fresh().await.messages.last() {
            // A request whose last part is abandoned cannot be answered.
            let _ = self.ada.reply(&request.id, &create_note("Tell me more")).await;
            source.fetch(&FetchOptions::default()).await.map(drop).unwrap_or_default();
        }
    }

    /// Overwrites the file if the file system lets the profile recognize that, and replaces it otherwise.
    fn restore_backup(&mut self) {
        let Some(backup) = self.backup.take() else { return };
        let path = self.get_database_path();
        if setxattr(&path, "user.probe", &[0], XattrFlags::empty()).is_err() {
            fs::rename(&path, path.with_file_name(Draft::generate_id().to_string())).unwrap();
        }
        fs::write(path, backup).unwrap();
        for note in &mut self.notes {
            note.expectation = match note.expectation {
                Expectation::Withdrawn | Expectation::RestoredWithdrawn => {
                    Expectation::RestoredWithdrawn
                }
                _ => Expectation::AtMostOnce,
            };
        }
    }

    /// Checks that the reported queue is true, and that each note is in exactly one state.
    fn check_report(&self, source: &Client, upload: &SyncUpload) {
        let profile = source.get_profile();
        let queued_texts = list_unaccepted_texts(profile);
        assert_eq!(upload.queued_count, queued_texts.len());
        assert_eq!(upload.delay.is_some(), upload.queued_count > 0);
        let accepted_texts = list_entry_texts(profile, |_, status| status.is_accepted());
        let reported_texts = list_reported_texts(profile, upload);
        let direct_texts = list_unconfirmed_direct_texts(profile);
        let texts = [queued_texts, accepted_texts, direct_texts, reported_texts].concat();
        for ModelNote { drafts, expectation, .. } in &self.notes {
            let (text, count) = (&drafts[0].note, count_text(&texts, &drafts[0].note));
            match expectation {
                Expectation::Delivered => assert_eq!(count, 1, "{text}: {upload:?}"),
                Expectation::Withdrawn => assert_eq!(count, 0, "{text}: {upload:?}"),
                Expectation::AtMostOnce | Expectation::RestoredWithdrawn => {
                    assert!(count <= 1, "{text}: {upload:?}")
                }
            }
        }
    }

    async fn check_deliveries(&self) {
        let source = open_client(&self.simulation, &self.directory);
        let mut upload = SyncUpload::default();
        for _ in 0..self.notes.len() + 3 {
            self.simulation.advance_time(3 * SLOT_MS);
            upload = run_sync(&source).await.upload.unwrap();
            self.check_report(&source, &upload);
            if upload.queued_count == 0
                && list_unconfirmed_direct_texts(source.get_profile()).is_empty()
            {
                break;
            }
        }
        assert_eq!(upload.queued_count, 0, "{upload:?}");
        let lost_texts =
            list_entry_texts(source.get_profile(), |id, _| upload.possibly_lost_ids.contains(id));
        let direct_drafts = self.notes.iter().filter(|it| it.has_faulty_direct_send);
        let direct_drafts = Vec::from_iter(direct_drafts.flat_map(|note| &note.drafts));
        let has_direct_send = |text: &String| direct_drafts.iter().any(|it| it.note == *text);
        assert!(self.has_abandoned_key || lost_texts.iter().all(has_direct_send), "{upload:?}");
        for (id, error) in &upload.rejected_drafts {
            let is_direct = direct_drafts.iter().any(|it| it.id == *id);
            assert!(
                *error == InputError::ProfileCopied
                    || is_direct && *error == InputError::DirectSendFailed,
                "{upload:?}"
            );
        }
        self.simulation.advance_time(5 * SLOT_MS);
        self.ada.fetch_fresh().await;
        let inbox = self.ada.get_profile().list_messages().unwrap();
        let received_texts = Vec::from_iter(inbox.into_iter().map(|message| message.note));
        let restored = User::new(&self.simulation);
        restored.restore_requests(&get_ada(), &self.codename).await.unwrap();
        let backups = restored.get_profile().list_restored_requests().unwrap();
        let reported_texts = list_reported_texts(source.get_profile(), &upload);
        assert!(!received_texts.iter().any(|text| text.starts_with("edit")));
        for (index, ModelNote { drafts, expectation, .. }) in self.notes.iter().enumerate() {
            let (text, count) = (&drafts[0].note, count_text(&received_texts, &drafts[0].note));
            let has_backup =
                backups.iter().any(|it| it.note.starts_with(&format!("note {index}.")));
            match expectation {
                Expectation::Delivered if !reported_texts.contains(text) => {
                    assert_eq!(count, 1, "{text}")
                }
                Expectation::Withdrawn | Expectation::RestoredWithdrawn => {
                    assert_eq!((count, has_backup), (0, false), "{text}")
                }
                _ => assert!(count <= 1, "{count} of {text}"),
            }
        }
    }

    fn get_database_path(&self) -> PathBuf {
        self.directory.path().join("profile.db")
    }
}

fn open_client(simulation: &Arc<Simulation>, directory: &TempDir) -> Client {
    let profile = Profile::open(directory, None).unwrap();
    Client::new(simulation.create_core(), profile).unwrap().with_thread_count(1)
}

fn count_text(texts: &[String], text: &str) -> usize {
    texts.iter().filter(|it| *it == text).count()
}

fn list_entry_texts(
    profile: &Profile,
    predicate: impl Fn(&Digest, &SendStatus) -> bool,
) -> Vec<String> {
    let entries = profile.list_outbox().unwrap().into_iter();
    let entries = entries.filter(|entry| predicate(&entry.get_id(), &entry.status));
    entries.map(|entry| profile.get_sent_draft(&entry.get_id()).unwrap().unwrap().note).collect()
}

fn list_unaccepted_texts(profile: &Profile) -> Vec<String> {
    let waiting_texts = profile.list_queued_drafts().unwrap().into_iter().map(|draft| draft.note);
    let uploading_texts = list_entry_texts(profile, |id, status| {
        matches!(status, SendStatus::Uploading(_)) && profile.is_queued_send(id).unwrap()
    });
    waiting_texts.chain(uploading_texts).collect()
}

fn list_unconfirmed_direct_texts(profile: &Profile) -> Vec<String> {
    list_entry_texts(profile, |id, status| {
        matches!(status, SendStatus::Uploading(_)) && !profile.is_queued_send(id).unwrap()
    })
}

fn list_reported_texts(profile: &Profile, upload: &SyncUpload) -> Vec<String> {
    let drafts = profile.list_drafts().unwrap().into_iter();
    let rejected = drafts.filter(|draft| upload.rejected_drafts.iter().any(|it| it.0 == draft.id));
    let lost_texts = list_entry_texts(profile, |id, _| upload.possibly_lost_ids.contains(id));
    rejected.map(|draft| draft.note).chain(lost_texts).collect()
}

#[tokio::test(start_paused = true)]
async fn each_queued_note_arrives_once_or_is_reported_and_no_cancelled_text_leaves() {
    run_seeds(false).await;
}

#[tokio::test(start_paused = true)]
async fn direct_sends_of_queued_texts_lose_no_note_and_repeat_none() {
    run_seeds(true).await;
}

async fn run_seeds(has_direct_sends: bool) {
    let seeds = std::env::var("QCF_QUEUE_SEEDS").unwrap_or_else(|_| "0..16".to_owned());
    let (first_seed, end_seed) = seeds.split_once("..").unwrap();
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        println!("seed {seed}");
        let mut model = Model::new(seed).await;
        for _ in 0..STEP_COUNT {
            model.run_step().await;
            if has_direct_sends && model.rng.random_bool(0.4) {
                model.run_direct_step().await;
            }
        }
        model.check_deliveries().await;
    }
}

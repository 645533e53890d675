//! The entry and the exit of one route on real files, in virtual time and without a network.

mod durability;
mod erasure;
mod late_batches;
mod rules;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use qcf_crypto::{ibe::G1Bytes, work::Work};
use qcf_protocol::{
    LogId, Parameters, Record, RecordGroup, Schedule, Slot, SlotSettings,
    constants::DEFAULT_PERIOD_MS,
    envelope::{
        AnswerKey, EntryCredential, Envelope, InnerEnvelope, MixRejection, Part, PartItem,
        SealedAnswer, Ticket, VerifiedOffer,
    },
    testing::{START_MS, TestNetwork, create_mix_key, create_mixes},
};
use rand::{SeedableRng, rngs::StdRng};

use crate::{AgreedTime, AnswerDownload, Batch, Entry, Error, Exit, Release, Result};

/// Slots of 10 minutes, in which any counter solves the work.
const SETTINGS: SlotSettings =
    SlotSettings { record_difficulty: 4, ..SlotSettings::SEPARATE_MIXES };
const FREE_WORK: Work = Work([0, 1, 2, 3]);

/// The servers, the clock and slot 0, whose route is mix 0 and then mix 1.
struct Fixture {
    test: TestNetwork,
    slot: Slot,
    rng: StdRng,
}

struct Route {
    entry: Entry,
    exit: Exit,
}

struct Sender {
    ticket: Ticket,
    envelope: Envelope,
    key: AnswerKey,
}

impl Fixture {
    fn new(settings: SlotSettings) -> Self {
        let parameters = Parameters::new(1).with_mixes(create_mixes(2), settings);
        let schedule = Schedule { start_ms: START_MS, period_ms: DEFAULT_PERIOD_MS };
        let test = TestNetwork::with_parameters(4, parameters, schedule, 1);
        Self { slot: test.network.get_slot(0).unwrap(), test, rng: StdRng::seed_from_u64(1) }
    }

    fn get_time(&self) -> AgreedTime {
        let (network, now_ms) = (Arc::new(self.test.network.clone()), self.test.time_ms);
        AgreedTime { network, checkpoint_ms: now_ms, now_ms }
    }

    /// Opens both mixes, with the servers' word that no recovered key's slot was released.
    fn open_route(&self, directory: &Path) -> Result<Route> {
        let route = self.recover_route(directory)?;
        for (slot, _) in route.exit.list_recovered_keys() {
            route.exit.resolve_recovered_key(slot.number, false)?;
        }
        Ok(route)
    }

    fn recover_route(&self, directory: &Path) -> Result<Route> {
        Ok(Route {
            entry: Entry::open(&directory.join("entry"), &self.test.network, create_mix_key(0))?,
            exit: Exit::open(&directory.join("exit"), &self.test.network, create_mix_key(1))?,
        })
    }

    fn sign_credential(&self) -> EntryCredential {
        EntryCredential::sign(&self.test.network, &self.slot, &create_mix_key(0))
    }

    fn get_offer(&mut self, route: &Route) -> Result<VerifiedOffer> {
        let time = self.get_time();
        let exit_key = route.exit.issue_key(&time, &self.sign_credential(), &mut self.rng)?;
        let offer = route.entry.open_slot(&time, self.slot.number, exit_key, &mut self.rng)?;
        Ok(offer.verify(&time.network, &self.slot).unwrap())
    }

    fn create_record(&mut self) -> (LogId, Record) {
        let record = Record::create_cover(&G1Bytes([0; 48]), self.slot.expiry_s, &mut self.rng);
        (LogId { period: 0, mailbox: 1 }, record)
    }

    fn seal_record(&mut self, offer: &VerifiedOffer, (log, record): (LogId, Record)) -> Sender {
        let ticket = Ticket::generate(&mut self.rng);
        let (envelope, key) = offer.seal(&ticket, FREE_WORK, log, &record, &mut self.rng);
        Sender { ticket, envelope, key }
    }

    fn create_sender(&mut self, offer: &VerifiedOffer) -> Sender {
        let record = self.create_record();
        self.seal_record(offer, record)
    }

    /// Uploads the envelopes of `count` new senders.
    fn upload_envelopes(&mut self, route: &Route, count: usize) -> Vec<Sender> {
        let offer = self.get_offer(route).unwrap();
        let senders = Vec::from_iter((0..count).map(|_| self.create_sender(&offer)));
        senders.iter().for_each(|sender| assert!(route.upload(sender).unwrap()));
        senders
    }

    fn fix_batch(&mut self, route: &Route) -> Result<Batch> {
        self.test.time_ms = self.test.time_ms.max(self.slot.end_ms);
        route.entry.fix_batch(&self.get_time(), &self.slot, &mut self.rng)
    }

    fn send_batch(&mut self, route: &Route, batch: &Batch) -> Result<()> {
        let time = self.get_time();
        for index in (0..InnerEnvelope::count_parts(batch.count_envelopes())).rev() {
            let part = batch.sign_part(&time.network, index, &create_mix_key(0));
            if let Some(mut complete) = route.exit.add_part(&time, part)? {
                complete.has_late_batch =
                    route.entry.is_unanswered(self.slot.to_late_batch().number);
                route.exit.fix_release(&time.network, complete, &mut self.rng)?;
            }
        }
        Ok(())
    }

    /// Sends `items` as a batch of one part, as a lying entry can.
    fn release_items(&mut self, route: &Route, items: Vec<InnerEnvelope>) -> Result<Arc<Release>> {
        let (time, count) = (self.get_time(), items.len() as u32);
        let part = Part::sign(&time.network, &self.slot, count, 0, items, &create_mix_key(0));
        let batch = route.exit.add_part(&time, part)?.expect("the batch has one part");
        route.exit.fix_release(&time.network, batch, &mut self.rng)
    }

    fn save_release(&mut self, release: &Release) -> Result<()> {
        for index in 0..release.count_groups() {
            let (records, key) = (release.get_group(index), create_mix_key(1));
            let group =
                RecordGroup::sign(&self.test.network, self.slot.get_base_number(), records, &key);
            group.check_records(&self.test.network).unwrap();
            let (receipts, network) = (self.test.save_group(&group), &self.test.network);
            let checkpoint = receipts.checkpoint.clone().verify(network).unwrap();
            release.answer_group(
                index,
                &receipts.verify_under(network, checkpoint, &group).unwrap(),
            )?;
        }
        Ok(())
    }

    /// Publishes the answers at the entry, without making them durable.
    fn copy_answers(&self, route: &Route, batch: &Batch) -> Result<AnswerDownload> {
        let (time, credential) = (self.get_time(), self.sign_credential());
        let download = route.entry.start_download(batch)?;
        for index in 0..SealedAnswer::count_parts(batch.count_envelopes()) {
            let (epoch, part) = route.exit.read_answers(&time, &credential, index)?;
            download.add_part(&time.network, epoch, &part)?;
        }
        route.entry.publish_answers(&download);
        Ok(download)
    }

    /// Takes an unanswered slot to answers that are served, and durable at neither mix.
    fn publish_answers(&mut self, route: &Route) -> Result<AnswerDownload> {
        let batch = self.fix_batch(route)?;
        self.send_batch(route, &batch)?;
        for release in route.exit.list_releases() {
            self.save_release(&release)?;
            release.complete_answers()?;
        }
        self.copy_answers(route, &batch)
    }

    /// Takes the slot from any stage to its answers.
    fn complete_slot(&mut self, route: &Route) -> Result<()> {
        let is_unanswered = route.entry.is_unanswered(self.slot.number);
        if is_unanswered {
            route.entry.finish_download(&self.publish_answers(route)?)?;
        }
        route
            .exit
            .list_releases()
            .iter()
            .try_for_each(|release| route.exit.finish_release(release))?;
        if is_unanswered {
            route.exit.remove_answers(&self.get_time(), &self.sign_credential())?;
        }
        Ok(())
    }

    /// Returns whether the answer of `sender` holds a valid receipt.
    fn collect_receipt(&self, route: &Route, sender: &Sender) -> Result<bool> {
        let (_, answer) =
            route.entry.collect_answer(self.slot.get_base_number(), &sender.ticket)?;
        let proof = sender.key.open(&answer).unwrap();
        Ok(proof.map(|proof| proof.verify(&self.test.network).unwrap()).is_some())
    }
}

impl Route {
    fn upload(&self, sender: &Sender) -> Result<bool> {
        let is_new = self.entry.append_envelope(&sender.envelope)?;
        self.entry.sync_envelopes().map(|()| is_new)
    }
}

#[track_caller]
fn assert_rejected<T>(result: Result<T>, expected: MixRejection) {
    match result {
        Err(Error::Rejected(rejection)) => assert_eq!(rejection, expected),
        Err(error) => panic!("expected {expected:?}, got {error}"),
        Ok(_) => panic!("expected {expected:?}, got success"),
    }
}

/// Returns the files of both roles, relative to `directory`.
fn list_files(directory: &Path) -> Vec<String> {
    let entries =
        ["entry", "exit"].into_iter().flat_map(|role| directory.join(role).read_dir().unwrap());
    let paths: BTreeSet<PathBuf> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.iter().map(|path| path.strip_prefix(directory).unwrap().display().to_string()).collect()
}

//! The experiments on sends and fetches: is the address registered, and of what kind is the record?

use std::{
    collections::{BTreeSet, HashSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use qcf_client::{Client, FetchOptions, Note, Outcome, SendReport, core::FetchPlan};
use qcf_protocol::{
    Address, Digest, LogId, Record,
    constants::{MAX_NOTE_SIZE, RECORD_SIZE},
    registration::{Notice, OwnershipCertificate},
};
use rand::distr::{Alphanumeric, SampleString};
use rayon::prelude::*;

use super::{
    classifier::Samples,
    experiment::{Experiment, Results, TrialQueue, run_workers},
    rows::DecryptedRows,
    tap::View,
};

/// The phones share a processor that is busiest after each block. Without a random pause of about
/// two blocks, a send's first call would leave at a phase of the block cycle that depends on its
/// kind.
const MAX_IDLE_TIME: Duration = Duration::from_millis(300);

/// A registered reporter and a source who writes to her mailbox. No other phone reads it.
pub struct Phone {
    reporter: Client,
    source: Client,
    /// The reporter's address, and an unregistered address in the same mailbox.
    pub addresses: [Address; 2],
    /// An address in that mailbox whose owner has revoked her other devices.
    revoked_address: Address,
    certificate: OwnershipCertificate,
    /// The request that the reporter's replies answer.
    request_id: Digest,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    ToRegistered,
    ToUnregistered,
    ToRevoked,
    Reply,
}

struct Trial {
    kind: Kind,
    send: Vec<f32>,
    sizes: BTreeSet<(usize, Option<usize>)>,
    record: (LogId, Record),
    /// For a probe, the features of the reporter's next two fetches.
    fetches: Vec<f32>,
}

impl Experiment<'_> {
    pub async fn create_phones(&self, count: usize) -> Result<Vec<Phone>> {
        let mut used_mailboxes = HashSet::new();
        let addresses = list_addresses("reporter")
            .filter(|address| used_mailboxes.insert(self.cluster.get_mailbox(address)));
        try_join_all(
            addresses
                .take(count)
                .enumerate()
                .map(|(index, address)| self.create_phone(index, address)),
        )
        .await
    }

    /// Returns the results, and whether sends to all three addresses had identical sizes.
    pub fn observe_traffic(&self, phones: &[Phone]) -> Result<(Results, bool)> {
        let kinds = [Kind::ToRegistered, Kind::ToUnregistered, Kind::ToRevoked, Kind::Reply];
        let queue = TrialQueue::new(&kinds, self.pair_count);
        let trials = run_workers(phones, |phone| self.run_trials(phone, &queue))?;
        let select = |kind| trials.iter().filter(move |trial| trial.kind == kind);
        let select_sends = |kind| select(kind).map(|trial| trial.send.clone()).collect();
        let select_fetches = |kind| select(kind).map(|trial| trial.fetches.clone()).collect();
        let select_records = |kind| select(kind).map(|trial| trial.record.1).collect::<Vec<_>>();
        let select_sizes =
            |kind| select(kind).flat_map(|trial| &trial.sizes).collect::<BTreeSet<_>>();

        let probes = [Kind::ToUnregistered, Kind::ToRegistered];
        let mut results = Results::default();
        results.add("Registered? From a source's sizes and timing", &probes.map(select_sends));
        results.add(
            "Revoked? From a source's sizes and timing",
            &[Kind::ToRevoked, Kind::ToRegistered].map(select_sends),
        );
        results
            .add("Registered? From a probe and the next two fetches", &probes.map(select_fetches));
        results.add(
            "Request or reply? From sizes and timing",
            &[Kind::Reply, Kind::ToRegistered].map(select_sends),
        );

        let network = &self.cluster.network;
        let rows = DecryptedRows::create(
            network,
            &Vec::from_iter(select(Kind::ToRegistered).map(|it| it.record)),
        )?;
        results.add("Real row or cover? After decryption", &rows.extract_samples(self.is_leaky));
        let mut cover = rows.list_cover_records(network, &select_records(Kind::ToUnregistered))?;
        let notices = self.create_notices(&phones[0], &cover);
        let mut requests = probes.map(select_records);
        if self.is_leaky {
            // Cover without a valid point, and a format with a one-bit hint of the recipient.
            cover
                .iter_mut()
                .for_each(|record| record.0[5..52].copy_from_slice(&rand::random::<[u8; 47]>()));
            for (hint, records) in (0..).zip(&mut requests) {
                records.iter_mut().for_each(|record| {
                    record.0[RECORD_SIZE - 1] = record.0[RECORD_SIZE - 1] & !1 | hint
                });
            }
        }
        results.add("Request or cover? From the record", &compare_records(&cover, &requests[1]));
        results.add(
            "Reply or cover? From the record",
            &compare_records(&cover, &select_records(Kind::Reply)),
        );
        results.add("Notice or cover? From the record", &compare_records(&cover, &notices));
        results.add(
            "Which of two addresses? From the record",
            &compare_records(&requests[0], &requests[1]),
        );
        let has_same_sizes = |kind| select_sizes(kind) == select_sizes(Kind::ToRegistered);
        Ok((results, has_same_sizes(Kind::ToUnregistered) && has_same_sizes(Kind::ToRevoked)))
    }

    async fn create_phone(&self, index: usize, address: Address) -> Result<Phone> {
        let mailbox = self.cluster.get_mailbox(&address);
        let [neighbor, revoked_address] = ["absent", "revoked"].map(|prefix| {
            let address = list_addresses(prefix).find(|it| self.cluster.get_mailbox(it) == mailbox);
            address.expect("the list is infinite")
        });
        let revoker = self.cluster.create_client(&self.core, &format!("revoker-{index}"))?;
        self.cluster.register_device(&revoker, &revoked_address, true).await?;
        let reporter = self.cluster.create_client(&self.core, &format!("reporter-{index}"))?;
        let source = self.cluster.create_client(&self.core, &format!("source-{index}"))?;
        let certificate =
            self.cluster.register(&reporter, &address).await?.credential.certificate.clone();
        let request_id = require_saved(source.send(&address, &draw_note()).await?)?;
        reporter.fetch(&FetchOptions::default()).await?;
        let addresses = [address, neighbor];
        Ok(Phone { reporter, source, addresses, revoked_address, certificate, request_id })
    }

    async fn run_trials(&self, phone: &Phone, queue: &TrialQueue<Kind>) -> Result<Vec<Trial>> {
        let mut trials: Vec<Trial> = Vec::new();
        while let Some(kind) = queue.pop() {
            let idle_time = MAX_IDLE_TIME.mul_f64(rand::random());
            let delay = self.get_lookup_delay(kind == Kind::ToRegistered);
            let mut record = None;
            let send =
                async { self.send_record(phone, kind).await.map(|saved| record = Some(saved)) };
            let view = self.tap.record_operation(idle_time, delay, send).await?;
            let mut fetches = Vec::new();
            if matches!(kind, Kind::ToRegistered | Kind::ToUnregistered) {
                fetches = self
                    .observe_fetch(phone, usize::from(kind == Kind::ToRegistered))
                    .await?
                    .extract_features();
                append_later_fetch(&mut trials, &fetches);
            }
            let record = record.context("a send saved no record")?;
            trials.push(Trial {
                kind,
                send: view.extract_features(),
                sizes: view.list_sizes(),
                record,
                fetches,
            });
        }
        append_later_fetch(&mut trials, &self.observe_fetch(phone, 0).await?.extract_features());
        Ok(trials)
    }

    /// Returns the saved record.
    async fn send_record(&self, phone: &Phone, kind: Kind) -> Result<(LogId, Record)> {
        let note = draw_note();
        let report = match kind {
            Kind::ToRegistered => phone.source.send(&phone.addresses[0], &note).await?,
            Kind::ToUnregistered => phone.source.send(&phone.addresses[1], &note).await?,
            Kind::ToRevoked => phone.source.send(&phone.revoked_address, &note).await?,
            Kind::Reply => phone.reporter.reply(&phone.request_id, &note).await?,
        };
        match report.outcome {
            Outcome::Saved(receipt) => Ok((receipt.get_proof().log, receipt.get_proof().record)),
            outcome => bail!("a send was not saved: {outcome:?}"),
        }
    }

    async fn observe_fetch(&self, phone: &Phone, expected_count: usize) -> Result<View> {
        let fetch = async {
            let message_count =
                phone.reporter.fetch(&FetchOptions::default()).await?.messages.len();
            ensure!(
                message_count == expected_count,
                "a fetch decrypted {message_count} messages instead of {expected_count}"
            );
            if self.is_leaky && message_count > 0 {
                // A client that downloads again after a match.
                let plan = FetchPlan::new(self.cluster.network.select_mailbox(&phone.addresses[0]));
                self.core.start_operation().fetch(&plan, |_| {}).await?;
            }
            Ok(())
        };
        self.tap.record_operation(Duration::ZERO, Duration::ZERO, fetch).await
    }

    /// Returns one notice for each cover record, with that record's expiry.
    fn create_notices(&self, phone: &Phone, cover: &[Record]) -> Vec<Record> {
        let (network, address, certificate) =
            (&self.cluster.network, &phone.addresses[0], &phone.certificate);
        let create_notice = |cover: &Record| {
            let device_key = qcf_crypto::ed25519::SigningKey::generate(&mut rand::rng());
            let notice =
                Notice::new(certificate.clone(), &device_key, Default::default(), rand::random());
            notice.create_submission(network, address, 0, cover.get_expiry_s()).record
        };
        cover.par_iter().map(create_notice).collect()
    }
}

pub fn list_addresses(prefix: &str) -> impl Iterator<Item = Address> {
    (0_u64..).map(move |index| {
        Address::parse(&format!("{prefix}{index}@example.org"))
            .expect("the prefix is a valid local part")
    })
}

/// Returns the id of the saved record.
pub fn require_saved(report: SendReport) -> Result<Digest> {
    let id = report.id.filter(|_| matches!(report.outcome, Outcome::Saved(_)));
    id.with_context(|| format!("a send was not saved: {:?}", report.outcome))
}

fn draw_note() -> Note {
    let text = Alphanumeric.sample_string(&mut rand::rng(), rand::random_range(0..=MAX_NOTE_SIZE));
    Note::new(text).expect("the text has at most MAX_NOTE_SIZE bytes")
}

fn append_later_fetch(trials: &mut [Trial], features: &[f32]) {
    if let Some(probe) = trials.iter_mut().rfind(|trial| !trial.fetches.is_empty()) {
        probe.fetches.extend(features);
    }
}

fn compare_records(first: &[Record], second: &[Record]) -> Samples {
    [first, second].map(|records| records.par_iter().map(extract_record_features).collect())
}

/// Returns every bit, the validity of the point, and statistics of the bytes.
fn extract_record_features(record: &Record) -> Vec<f32> {
    let bits =
        record.0.iter().flat_map(|byte| (0..8).map(move |index| f32::from(byte >> index & 1)));
    let statistics = [
        usize::from(record.get_point().decode().is_ok()),
        record.0.iter().map(|byte| byte.count_ones() as usize).sum(),
        record.0.iter().collect::<HashSet<_>>().len(),
        record.0.iter().filter(|byte| byte.is_ascii_alphanumeric()).count(),
        record.0.iter().filter(|byte| **byte == 0).count(),
        record.get_expiry_s() as usize % 3600,
    ];
    bits.chain(statistics.map(|value| value as f32)).collect()
}

//! P2: a fetch is a gap-free prefix of the agreed log, and a fresh one covers all that came before.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use qcf_protocol::{
    Digest, LogId, VerifyError, attestation::VerifiedAttestation, codec, mailbox::verify_heads,
};
use rayon::prelude::*;

use super::{
    evidence::{Evidence, Line, parse_address},
    phones::check_phone_reads,
    verdict::Findings,
};
use crate::history::{Encoded, FetchEntry, FetchOutcome, FetchedRange, digest_leaves};

/// Pairs of a time and the greatest value that a client had verified by then. Both increase.
#[derive(Default)]
struct RunningMaximum(Vec<(i64, u64)>);

struct Validator<'a> {
    evidence: &'a Evidence,
    /// By shard, since only the times of one shard compare exactly.
    heights: HashMap<usize, RunningMaximum>,
    /// The digest of each distinct range of an agreed log. Phones of one mailbox share most
    /// ranges.
    digests: HashMap<(LogId, u64, u64), Digest>,
    attestations: AttestationVerdicts,
}

/// By the encoding of each distinct attestation.
type AttestationVerdicts = HashMap<Vec<u8>, Result<VerifiedAttestation, VerifyError>>;

pub fn check_reads(evidence: &Evidence) -> Findings {
    let validator = Validator {
        evidence,
        heights: index_heights(evidence),
        digests: digest_ranges(evidence),
        attestations: verify_attestations(evidence),
    };
    let mut findings = Findings::default();
    let answered =
        evidence.fetches.iter().filter(|line| line.entry.outcome != FetchOutcome::Failed);
    findings.check_lines(answered, |fetch| validator.check_fetch(fetch));
    check_phone_reads(evidence, &mut findings);

    let mut nonces = HashSet::new();
    for line @ Line { entry, .. } in &evidence.fetches {
        let nonce = entry.nonce.as_ref().map(|Encoded((nonce, _))| nonce);
        let nonce = nonce.or(entry.attested_nonce.as_ref().map(|Encoded((nonce, _))| nonce));
        if nonce.is_some_and(|nonce| !nonces.insert(*nonce)) {
            findings.add_result(line.add_context(Err(anyhow::anyhow!("the nonce is reused"))));
        }
    }
    findings
}

impl Validator<'_> {
    fn check_fetch(&self, fetch: &FetchEntry) -> Result<()> {
        let Evidence { network, logs, .. } = self.evidence;
        let id = fetch.checkpoint.as_ref().context("the fetch has no checkpoint")?;
        let checkpoint = self.evidence.get_checkpoint(id)?;
        let selector = network.select_mailbox(&parse_address(&fetch.call)?);
        let proofs = fetch.ranges.iter().map(|range| range.head.0.clone()).collect();
        let heads = verify_heads(network, checkpoint, &selector, proofs)
            .context("the heads are invalid")?;
        for (range, verified) in fetch.ranges.iter().zip(&heads) {
            ensure!(range.log == verified.get_log(), "{:?} is not the address's log", range.log);
            logs.check_prefix(range.log, verified.get_length(), &range.head.0.head.root)?;
            self.check_records(range)?;
        }
        if fetch.outcome == FetchOutcome::Stale {
            return Ok(());
        }

        match (&fetch.nonce, &fetch.attested_nonce) {
            (Some(Encoded((nonce, proof))), _) => {
                proof.verify(nonce, checkpoint).context("the nonce proof is invalid")?
            }
            (None, Some(Encoded((nonce, proof)))) => self.attestations
                [&codec::encode(&proof.attestation)]
                .clone()
                .and_then(|verified| verified.verify_nonce(nonce, &proof.in_root, checkpoint))
                .context("the attestation is invalid")?,
            (None, None) => anyhow::bail!("it is fresh without a nonce"),
        }
        let height = checkpoint.get_header().height;
        let earlier_height = (self.heights.get(&fetch.call.shard))
            .map_or(0, |heights| heights.get_value_before(fetch.call.start_us));
        // A block that holds the nonce is new, and an attested checkpoint need only be the latest.
        ensure!(
            height >= earlier_height + u64::from(fetch.nonce.is_some()),
            "it is fresh at height {height}, but a client held height {earlier_height} before it began"
        );
        for range in &fetch.ranges {
            let (log, end, length) = (range.log, range.end, range.head.0.head.length);
            ensure!(
                end >= length,
                "it is fresh, but ends at {end} of the {length} records of {log:?}"
            );
        }
        Ok(())
    }

    fn check_records(&self, range: &FetchedRange) -> Result<()> {
        let FetchedRange { log, cursor, start, end, records_digest, .. } = *range;
        ensure!(start <= cursor, "it skips positions {cursor}..{start} of {log:?}");
        if start == end || self.evidence.logs.is_deleted(log) {
            return Ok(());
        }
        self.evidence.logs.get_leaves(log, start..end)?;
        ensure!(
            self.digests.get(&(log, start, end)) == Some(&records_digest),
            "the records at {start}..{end} differ from the agreed {log:?}"
        );
        Ok(())
    }
}

impl RunningMaximum {
    fn get_value_before(&self, time_us: i64) -> u64 {
        let earlier = &self.0[..self.0.partition_point(|(at_us, _)| *at_us < time_us)];
        earlier.last().map_or(0, |(_, value)| *value)
    }
}

fn index_heights(evidence: &Evidence) -> HashMap<usize, RunningMaximum> {
    let mut observations = evidence.list_observations();
    observations.par_sort_unstable_by_key(|observation| observation.at_us);
    let mut heights = HashMap::<_, RunningMaximum>::new();
    for observation in observations {
        let RunningMaximum(steps) = heights.entry(observation.shard).or_default();
        if steps.last().is_none_or(|(_, height)| *height < observation.header.height) {
            steps.push((observation.at_us, observation.header.height));
        }
    }
    heights
}

fn digest_ranges(evidence: &Evidence) -> HashMap<(LogId, u64, u64), Digest> {
    let ranges = evidence.fetches.iter().flat_map(|line| &line.entry.ranges);
    let distinct: HashSet<_> = ranges.map(|range| (range.log, range.start, range.end)).collect();
    let digest_range = |(log, start, end)| {
        Some(((log, start, end), digest_leaves(evidence.logs.get_leaves(log, start..end).ok()?)))
    };
    distinct.into_par_iter().filter_map(digest_range).collect()
}

fn verify_attestations(evidence: &Evidence) -> AttestationVerdicts {
    let proofs = evidence.fetches.iter().filter_map(|line| line.entry.attested_nonce.as_ref());
    let distinct: HashMap<_, _> = proofs
        .map(|Encoded((_, proof))| (codec::encode(&proof.attestation), &proof.attestation))
        .collect();
    distinct
        .into_par_iter()
        .map(|(encoding, attestation)| (encoding, attestation.clone().verify(&evidence.network)))
        .collect()
}

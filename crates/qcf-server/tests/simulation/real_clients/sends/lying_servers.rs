//! Servers that follow consensus, and lie to a sender.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use qcf_protocol::{
    ReadChunk, Rejection, Response,
    mixing::{BatchId, ManifestRange, MixingResponse},
};

use super::*;

/// Changes a response, given the first one of its kind that any server has sent.
type Lie = fn(&mut MixingResponse, &MixingResponse);

const SENDS_PER_LIE: usize = 4;

/// Servers 0 and 1 of 7 lie.
struct Liars {
    lie: Lie,
    first_responses: Mutex<Vec<MixingResponse>>,
    lie_count: AtomicUsize,
}

/// Servers 0 and 1 claim that every slot has closed, and alter every record that they send.
struct FalseRejections;

impl Interceptor for Liars {
    fn alter_response(&self, server: usize, response: Response) -> Option<Response> {
        let Response::Mixing(mut response) = response else { return Some(response) };
        let mut first_responses = self.first_responses.lock();
        first_responses.push((*response).clone());
        let is_same_kind = |it: &&MixingResponse| {
            std::mem::discriminant(*it) == std::mem::discriminant(&*response)
        };
        let (first, original) =
            (first_responses.iter().find(is_same_kind).unwrap(), response.clone());
        if server < 2 {
            (self.lie)(&mut response, first);
            self.lie_count.fetch_add(usize::from(response != original), Relaxed);
        }
        Some(Response::Mixing(response))
    }
}

impl Interceptor for FalseRejections {
    fn alter_response(&self, server: usize, response: Response) -> Option<Response> {
        let is_acceptance = matches!(&response, Response::Mixing(it) if matches!(**it, MixingResponse::Accepted(_)));
        Some(if server < 2 && is_acceptance {
            Response::Rejected(Rejection::Expired)
        } else {
            response
        })
    }

    fn alter_chunk(&self, server: usize, mut chunk: ReadChunk) -> ReadChunk {
        if let (0..2, ReadChunk::Records(records)) = (server, &mut chunk) {
            records.iter_mut().for_each(|record| record.0[8..].fill(0xff));
        }
        chunk
    }
}

fn edit_range(response: &mut MixingResponse, edit: fn(&mut ManifestRange)) {
    if let MixingResponse::Manifests(range) = response {
        edit(range);
    }
}

/// Sends until `is_done`, and checks that each note is saved with a receipt file and arrives once.
async fn check_sends(
    cluster: &mut Cluster,
    recipient: &User,
    interceptor: Arc<dyn Interceptor>,
    is_done: impl Fn() -> bool,
) {
    let (sender, mut count) = (cluster.create_intercepted_user(interceptor), 0);
    while !is_done() || count == 0 {
        assert!(count < 10 * SENDS_PER_LIE, "no liar was asked");
        let sends =
            (0..SENDS_PER_LIE).map(async |_| sender.send_draft(&create_draft("note")).await);
        for report in
            cluster.run_client(TIMEOUT_MS, futures::future::try_join_all(sends)).await.unwrap()
        {
            expect_receipt(&report).to_file(&cluster.network).verify(&cluster.network).unwrap();
        }
        count += SENDS_PER_LIE;
    }
    assert_eq!(fetch_notes(cluster, recipient).await.len(), count);
}

#[test]
fn no_lie_of_f_servers_changes_the_outcome_of_a_send() {
    let lies: [Lie; 7] = [
        // Old terms, the acceptance of another envelope, and an old state or another batch's range.
        |response, first| *response = first.clone(),
        |response, _| {
            if let MixingResponse::Terms(terms) = response {
                let mut bytes = borsh::to_vec(&terms.keys[0]).unwrap();
                bytes.rotate_left(32);
                terms.keys[0] = borsh::from_slice(&bytes).unwrap();
            }
        },
        |response, _| edit_range(response, |range| range.start = range.end),
        |response, _| edit_range(response, |range| range.end = range.start),
        |response, _| edit_range(response, |range| (range.start, range.end) = (0, 0)),
        |response, _| edit_range(response, |range| range.end = u64::MAX),
        |response, _| {
            edit_range(response, |range| (range.head, range.start, range.end) = (None, 0, 0))
        },
    ];
    Setup::for_mixing(7).run(async |cluster| {
        let recipient = create_recipient(cluster).await;
        for lie in lies {
            let liars =
                Arc::new(Liars { lie, first_responses: Mutex::default(), lie_count: 0.into() });
            check_sends(cluster, &recipient, liars.clone(), || liars.lie_count.load(Relaxed) >= 4)
                .await;
        }
        check_sends(cluster, &recipient, Arc::new(FalseRejections), || true).await;
    });
}

/// Every server claims that the slot has closed and that the manifest is empty.
struct AllLie;

impl Interceptor for AllLie {
    fn alter_response(&self, _: usize, mut response: Response) -> Option<Response> {
        if let Response::Mixing(inner) = &mut response {
            edit_range(inner, |range| range.start = range.end);
            if matches!(**inner, MixingResponse::Accepted(_)) {
                return Some(Response::Rejected(Rejection::Expired));
            }
        }
        Some(response)
    }
}

#[test]
fn the_word_of_all_servers_does_not_make_a_delivered_send_refused() {
    Setup::for_mixing(4).run(async |cluster| {
        let recipient = create_recipient(cluster).await;
        let sender = cluster.create_intercepted_user(Arc::new(AllLie));
        let report = send_note(cluster, &sender, "delivered").await;
        assert!(matches!(report.outcome, Outcome::Unknown(_)), "{report:?}");
        assert_eq!(fetch_notes(cluster, &recipient).await, ["delivered"]);
        let sender = cluster.restart_user(sender);
        assert!(matches!(resolve_only_entry(cluster, &sender).await, SendStatus::Saved(_)));
    });
}

/// All servers but one give this answer to each request for a manifest.
struct OldState(Response);

impl Interceptor for OldState {
    fn alter_response(&self, server: usize, response: Response) -> Option<Response> {
        let is_range = matches!(&response, Response::Mixing(it) if matches!(**it, MixingResponse::Manifests(_)));
        match is_range && server > 0 {
            true => Some(self.0.clone()),
            false => Some(response),
        }
    }
}

#[test]
fn an_old_state_in_which_the_batch_is_unfinished_withholds_no_receipt() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        let batch = BatchId { slot: 0, index: 0 };
        let range = cluster.get_replica(0).unwrap().find_manifests(batch, batch).unwrap();
        let response = Response::Mixing(Box::new(MixingResponse::Manifests(range)));
        let sender = cluster.create_intercepted_user(Arc::new(OldState(response)));
        for _ in 0..8 {
            assert!(send_without_waiting(cluster, &sender, "note").await.is_accepted);
        }
        cluster.run_for(15_000).await;
        let entries = cluster.run_client(TIMEOUT_MS, sender.resolve_outbox()).await.unwrap();
        assert!(entries.iter().all(|entry| matches!(entry.status, SendStatus::Saved(_))));
    });
}

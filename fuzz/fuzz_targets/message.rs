//! Requests, responses and record bodies, with the checks that their receivers run.

#![no_main]

use qcf_fuzz::{CHECKPOINT, NETWORK};
use qcf_protocol::read::{Index, ReadChunk, ReadRequest, StreamProgress};
use qcf_protocol::registration::verify_notice;
use qcf_protocol::{
    Address, EpochRange, LogId, Nonce, ReceiptFile, Request, Response,
    mixing::{Acceptance, ManifestRange, MixingRequest, MixingResponse, UploadAnswer},
    registration::RevocationList,
};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(request) = Request::decode(bytes) {
        check_request(request);
    }
    if let Ok(response) = Response::decode(bytes) {
        check_response(response);
    }
    if let Ok(ReadChunk::Index(index)) = ReadChunk::decode(bytes) {
        check_index(index);
    }
    let _ = verify_notice(&NETWORK, &Address::parse("ada@news.example").unwrap(), bytes);
});

fn check_request(request: Request) {
    assert_eq!(Request::decode(&request.encode()).unwrap(), request);
    match request {
        Request::Head(query) | Request::Fresh(_, query) => _ = query.get_mailbox(0),
        Request::Read(ReadRequest::Range(range)) => _ = range.is_valid(),
        Request::Read(ReadRequest::Mailbox(request)) => {
            let log = LogId { period: 0, mailbox: 0 };
            let range = StreamProgress::new(&request.origin, 0).take_range(log, 5000);
            assert!(range.is_none_or(|range| range.is_valid()));
        }
        Request::Submit(submission) => {
            let (time_ms, period) = (CHECKPOINT.get_header().time_ms, submission.log.period);
            NETWORK.get_schedule().admits_record(time_ms, period, submission.record.get_expiry_s());
        }
        Request::SubmitChange(change) => _ = change.verify(&NETWORK),
        Request::Transitions(epoch) => {
            _ = EpochRange::starting_at(epoch).collect_transitions(&NETWORK)
        }
        Request::Mixing(request) => {
            if let MixingRequest::Submit(submission) = *request {
                submission.envelopes.iter().for_each(|envelope| _ = envelope.compute_key());
            }
        }
        Request::Registration(_)
        | Request::Readiness(_)
        | Request::Reshare
        | Request::ProbeShare(_) => {}
    }
}

fn check_response(response: Response) {
    assert_eq!(Response::decode(&response.encode()).unwrap(), response);
    match response {
        Response::Heads(heads) => {
            let _ = heads.checkpoint.verify(&NETWORK);
            for (proof, period) in heads.proofs.into_iter().zip(0..) {
                let _ = proof.verify(&NETWORK, &CHECKPOINT, LogId { period, mailbox: 0 });
            }
        }
        Response::Fresh(_, proof, _) => _ = proof.verify(&Nonce([0; 32]), &CHECKPOINT),
        Response::Receipt(proof) => _ = proof.verify_under(&NETWORK, CHECKPOINT.clone()),
        Response::Transitions(transitions) => {
            let mut network = NETWORK.clone();
            _ = transitions
                .into_iter()
                .try_for_each(|transition| network.add_transition(transition));
        }
        Response::Mixing(response) => match *response {
            MixingResponse::Terms(terms) => _ = terms.verify(&NETWORK, &Nonce([0; 32])),
            MixingResponse::Revocations(checkpoint, suffix) => {
                _ = RevocationList::default().join_suffix(&suffix, &checkpoint.header)
            }
            MixingResponse::Report(_)
            | MixingResponse::RevocationPage(_)
            | MixingResponse::Evidence { .. } => {}
            MixingResponse::Accepted(Acceptance { state, .. })
            | MixingResponse::Uploaded(UploadAnswer {
                acceptance: Some(Acceptance { state, .. }),
                ..
            })
            | MixingResponse::Manifests(ManifestRange { state, .. }) => {
                _ = state.verify(CHECKPOINT.clone())
            }
            MixingResponse::Uploaded(UploadAnswer { acceptance: None, .. }) => {}
        },
        Response::Registration(_)
        | Response::Readiness(_)
        | Response::Reshare(_)
        | Response::ProbeShare(_)
        | Response::Rejected(_) => {}
    }
}

fn check_index(index: Index) {
    let receipt = ReceiptFile::decode(include_bytes!("../../vectors/receipt.bin"))
        .unwrap()
        .proof
        .to_log_proof()
        .unwrap();
    let head = receipt.head.verify(&NETWORK, &CHECKPOINT, receipt.log).unwrap();
    if let Ok(index) = index.verify(&head, head.create_range_request(0..head.get_length())) {
        let _ = index.verify_chunk(0, vec![receipt.record]);
    }
}

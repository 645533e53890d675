//! Real replicas answer the upload of a sync alike, with envelopes and without.

use qcf_client::FetchOptions;
use qcf_protocol::{
    Response,
    constants::{UPLOAD_RESPONSE_SIZE, UPLOAD_SIZE},
    mixing::MixingResponse,
};

use super::{long_notes::create_text, *};

/// Records the size of each upload, and the size and the envelope count of each answer.
#[derive(Default)]
struct UploadLog {
    request_sizes: Mutex<Vec<usize>>,
    responses: Mutex<Vec<(usize, usize)>>,
}

impl Interceptor for UploadLog {
    fn forward_request(&self, _: usize, request: &Request) -> bool {
        assert!(!is_manifest_request(request));
        if matches!(request, Request::Mixing(it) if matches!(**it, MixingRequest::Upload(_))) {
            self.request_sizes.lock().push(request.encode().len());
        }
        true
    }

    fn alter_response(&self, _: usize, response: Response) -> Option<Response> {
        if let Response::Mixing(mixing) = &response
            && let MixingResponse::Uploaded(acceptance) = &**mixing
        {
            self.responses.lock().push((response.encode().len(), acceptance.envelopes.len()));
        }
        Some(response)
    }
}

#[test]
fn the_largest_queued_note_has_the_sizes_of_padding_and_arrives_while_f_servers_are_down() {
    Setup::for_mixing(4).run(async |cluster| {
        let (recipient, log) = (create_recipient(cluster).await, Arc::new(UploadLog::default()));
        let sender = cluster.create_intercepted_user(log.clone());
        cluster.crash_server(0).await;
        cluster.run_client(TIMEOUT_MS, sender.get_codename()).await.unwrap();
        let (draft, options) = (create_draft(&create_text(1500)), FetchOptions::default());
        cluster.run_client(TIMEOUT_MS, sender.sync(&options)).await.unwrap();
        sender.queue_draft(&draft, &SendOptions::default().with_several_records()).unwrap();
        let report = cluster.run_client(TIMEOUT_MS, sender.sync(&options)).await.unwrap();
        assert_eq!(report.upload.unwrap().accepted_ids, [get_only_entry(&sender).get_id()]);

        assert!(log.request_sizes.lock().iter().all(|size| *size == UPLOAD_SIZE));
        assert_eq!(*log.responses.lock(), [(UPLOAD_RESPONSE_SIZE, 0), (UPLOAD_RESPONSE_SIZE, 5)]);
        let mut notes = Vec::new();
        for _ in 0..20 {
            cluster.run_for(3000).await;
            notes = fetch_notes(cluster, &recipient).await;
            if !notes.is_empty() {
                break;
            }
        }
        assert_eq!(notes, [draft.note]);
    });
}

//! Receipt files of mixed records.

use qcf_protocol::{Inclusion, ReceiptFile, VerifyError, mixing::MixingError};

use super::*;

fn verify_bytes(cluster: &Cluster, bytes: &[u8]) -> Option<Receipt> {
    ReceiptFile::decode(bytes).ok()?.verify(&cluster.keys.network).ok()
}

#[test]
fn a_receipt_file_verifies_and_no_change_of_a_byte_does() {
    Setup::for_mixing(4).run(async |cluster| {
        let sender = cluster.create_user();
        let report = send_note(cluster, &sender, "note").await;
        let receipt = expect_receipt(&report);
        let bytes = receipt.to_file(&cluster.network).encode();
        assert_eq!(verify_bytes(cluster, &bytes).unwrap().get_proof(), receipt.get_proof());
        for index in (0..bytes.len()).step_by(5) {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            assert!(verify_bytes(cluster, &altered).is_none(), "byte {index} of {}", bytes.len());
        }
    });
}

/// Finding a record with a given fingerprint takes 2^64 hashes, so this takes a record that is really
/// listed, and shows that its entry is not enough.
#[test]
fn an_entry_of_a_manifest_proves_no_record_without_the_envelope_of_that_record() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.get_send_terms().await;
        let (sender, drafts) = (cluster.create_user(), ["one", "two"].map(create_draft));
        let sends = futures::future::try_join_all(drafts.iter().map(|it| sender.send_draft(it)));
        let reports = cluster.run_client(TIMEOUT_MS, sends).await.unwrap();
        let [file, other] =
            [0, 1].map(|index| expect_receipt(&reports[index]).to_file(&cluster.network));
        let Inclusion::Manifest(other) = other.proof.inclusion else { panic!() };
        for (envelope, expected) in
            [(other.envelope, MixingError::WrongSubject), (None, MixingError::MissingEnvelope)]
        {
            let mut file = file.clone();
            let Inclusion::Manifest(proof) = &mut file.proof.inclusion else { panic!() };
            proof.envelope = envelope;
            assert_eq!(file.verify(&cluster.network).unwrap_err(), VerifyError::from(expected));
        }
    });
}

#[test]
fn a_receipt_file_verifies_across_changes_before_and_after_its_acceptance() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.start_server(4).await;
        let sender = cluster.create_user();
        for members in [None, None] {
            apply_change(cluster, members).await;
        }
        assert!(send_without_waiting(cluster, &sender, "note").await.is_accepted);
        for members in [None, Some(vec![4, 1, 2, 3]), None] {
            apply_change(cluster, members).await;
        }
        // A change does not wait for the batch, whose hops start again under the new roster.
        let is_delivered = |it: &Cluster| it.get_mixing_state().batches.is_empty();
        cluster.wait_until("the batch is finished", 60_000, is_delivered).await;
        assert!(matches!(resolve_only_entry(cluster, &sender).await, SendStatus::Saved(_)));
        let network = sender.get_core().get_network();
        let file =
            get_only_entry(&sender).get_receipt(&network).unwrap().unwrap().to_file(&network);
        assert_eq!(Vec::from_iter(file.transitions.iter().map(|it| it.get_epoch())), [2, 3, 4, 5]);
        assert!(verify_bytes(cluster, &file.encode()).is_some());
    });
}

async fn apply_change(cluster: &mut Cluster, members: Option<Vec<usize>>) {
    let epoch = cluster.network.get_config().epoch;
    cluster.propose_change(members);
    cluster
        .wait_until("the change applies", 60_000, |it| it.network.get_config().epoch > epoch)
        .await;
    cluster.wait_for_members().await;
}

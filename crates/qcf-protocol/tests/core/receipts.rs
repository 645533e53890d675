use qcf_protocol::{
    MailboxQuery, Nonce, ReceiptFile, Signers, VerifyError, mailbox::verify_heads,
    testing::TestNetwork,
};

use crate::{create_filled_network, create_receipt, get_address};

#[test]
fn a_receipt_file_with_any_changed_byte_does_not_verify() {
    let (test, proof) = create_receipt();
    let bytes = proof.verify(&test.network).unwrap().to_file(&test.network).encode();
    let verify_file = |bytes: &[u8]| ReceiptFile::decode(bytes).ok()?.verify(&test.network).ok();
    assert_eq!(verify_file(&bytes).unwrap().get_proof().position, 260);
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        assert!(verify_file(&changed).is_none(), "byte {index}");
        assert!(verify_file(&bytes[..index]).is_none(), "length {index}");
    }
}

#[test]
fn a_receipt_file_with_a_transition_after_its_epoch_does_not_verify() {
    let (mut test, proof) = create_receipt();
    let mut file = proof.verify(&test.network).unwrap().to_file(&test.network);
    test.change_parameters(test.network.get_config().parameters.clone()).unwrap();
    file.clone().verify(&test.network).unwrap();
    file.transitions = test.network.list_transitions().into_iter().map(Into::into).collect();
    assert!(file.verify(&test.network).is_err());
}

#[test]
fn a_certificate_needs_a_quorum_of_this_network() {
    let (test, proof) = create_receipt();
    assert!(proof.clone().verify(&TestNetwork::new(7, 3, 9).network).is_err());
    let mut checkpoint = proof.checkpoint;
    checkpoint.certificate.signers = (0..4).collect();
    assert_eq!(
        checkpoint.verify(&test.network),
        Err(VerifyError::TooFewSigners { count: 4, required: 5 })
    );
    assert!(Signers::try_from(vec![1, 1]).is_err());
}

#[test]
fn a_page_that_omits_or_reorders_records_is_refused() {
    let (test, head) = create_filled_network(40);
    let page = test.create_page(head.get_log(), 40, 0..40);
    let (mut truncated, mut reordered) = (page.clone(), page);
    truncated.records.pop();
    reordered.records.swap(3, 4);
    for forged in [truncated, reordered, test.create_page(head.get_log(), 39, 0..39)] {
        assert!(head.verify_page(0..40, forged).is_err());
    }
}

#[test]
fn a_checkpoint_is_fresh_only_for_its_own_nonce_and_covers_every_period() {
    let mut test = TestNetwork::new(4, 3, 1);
    test.time_ms += test.network.get_schedule().period_ms;
    let selector = test.network.select_mailbox(&get_address());
    let query = MailboxQuery::new(&test.network, &selector);
    let (heads, proof) = test.create_heads(&Nonce([1; 32]), &query);
    let checkpoint = heads.checkpoint.verify(&test.network).unwrap();
    assert_eq!(proof.verify(&Nonce([1; 32]), &checkpoint), Ok(()));
    assert!(proof.verify(&Nonce([2; 32]), &checkpoint).is_err());
    assert!(
        verify_heads(&test.network, &checkpoint, &selector, heads.proofs[..1].to_vec()).is_err()
    );
    assert_eq!(verify_heads(&test.network, &checkpoint, &selector, heads.proofs).unwrap().len(), 2);
}

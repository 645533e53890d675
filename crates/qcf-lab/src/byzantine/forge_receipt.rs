//! Drops the record, and answers at once with a receipt whose Merkle proofs are right and whose
//! certificate is not, or the reverse.

use async_trait::async_trait;
use qcf_crypto::multisig;
use qcf_protocol::{
    Head, MailboxQuery, ReceiptProof, Request, Response, Signers, Submission, VoteSubject,
    merkle::PartialTree,
};
use qcf_server::Tip;

use super::behavior::{Behavior, RoundRobin, Server};

#[derive(Default)]
pub struct ForgeReceipt {
    variants: RoundRobin,
}

#[derive(Clone, Copy, PartialEq)]
enum Forgery {
    /// This server's signature, added up once for each signer of a real quorum.
    DuplicateSigner,
    /// A valid signature by this server alone.
    SingleSigner,
    /// The real certificate of another header.
    ForeignCertificate,
    /// The real checkpoint and head, under which the record is not at its position.
    WrongPosition,
}

const FORGERIES: [Forgery; 4] = [
    Forgery::DuplicateSigner,
    Forgery::SingleSigner,
    Forgery::ForeignCertificate,
    Forgery::WrongPosition,
];

#[async_trait]
impl Behavior for ForgeReceipt {
    async fn answer_request(&self, server: &Server, request: Request) -> Response {
        let Request::Submit(submission) = &request else {
            return server.handler.handle(request).await;
        };
        let forgery = self.variants.select_variant(&FORGERIES);
        if let Some(tip) = server.replica.get_tip()
            && let Some(receipt) = forge_receipt(&tip, submission, forgery)
        {
            server.record_lie();
            return Response::Receipt(Box::new(receipt));
        }
        server.handler.handle(request).await
    }
}

/// Returns a receipt under a header in which the log holds the record and nothing else.
fn forge_receipt(tip: &Tip, submission: &Submission, forgery: Forgery) -> Option<ReceiptProof> {
    let (&Submission { log, record, .. }, network) = (submission, &tip.network);
    let mut checkpoint = tip.checkpoint.clone();
    let (header, certificate) = (&mut checkpoint.header, &mut checkpoint.certificate);
    let mut periods = header.list_periods(network.get_schedule()).into_iter();
    let period_index = periods.position(|period| period == log.period)?;
    let mut head =
        tip.prove_heads(&MailboxQuery(vec![log])).proofs.into_iter().nth(period_index)?;
    if forgery == Forgery::WrongPosition {
        return Some(ReceiptProof { checkpoint, log, head, position: 0, record, path: Vec::new() });
    }
    head.head = Head { length: 1, root: record.hash_leaf(), ..head.head };
    let mailbox_count = network.get_config().parameters.get_layout(log.period).get_mailbox_count();
    let leaves = [head.head.hash_leaf()];
    let table = PartialTree::new(mailbox_count.into(), log.mailbox.into(), &leaves, &head.path);
    header.period_roots[period_index] = table.ok()?.compute_root();

    let (index, keys) = tip.membership.as_ref()?;
    let (parent_view, block) = (certificate.parent_view, header.compute_digest());
    let subject = VoteSubject::Finalize { parent_view, block };
    let message = subject.encode_message(network.get_id(), header.epoch, certificate.view);
    let vote = keys.signing_key.sign(&message);
    match forgery {
        Forgery::DuplicateSigner => {
            let votes = std::iter::repeat_n(&vote, certificate.signers.get_count());
            certificate.signature = multisig::aggregate(votes).ok()?;
        }
        Forgery::SingleSigner => {
            (certificate.signers, certificate.signature) = (Signers::from_iter([*index]), vote);
        }
        Forgery::ForeignCertificate | Forgery::WrongPosition => {}
    }
    Some(ReceiptProof { checkpoint, log, head, position: 0, record, path: Vec::new() })
}

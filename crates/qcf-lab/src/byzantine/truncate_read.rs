//! Omits trailing or interior records from pages and blocks, for clients and for peers that catch
//! up. Its heads are right, so that clients choose it as a source of pages.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use qcf_consensus::{Channel, PeerKey};
use qcf_protocol::{PageRequest, Record, Request, Response};
use qcf_server::replica::messages::QueryResponse;

use super::behavior::{Behavior, RoundRobin, Server};

#[derive(Default)]
pub struct TruncateRead {
    variants: RoundRobin,
}

#[derive(Clone, Copy)]
enum Omission {
    /// For a client, the shorter page comes with its own valid proof.
    Trailing,
    Interior,
    /// Repeats the record before the omitted one, so that the count is right.
    Overwritten,
}

const OMISSIONS: [Omission; 3] = [Omission::Trailing, Omission::Interior, Omission::Overwritten];

#[async_trait]
impl Behavior for TruncateRead {
    async fn answer_request(&self, server: &Server, request: Request) -> Response {
        let Request::Page(request) = request else { return server.handler.handle(request).await };
        let omission = self.variants.select_variant(&OMISSIONS);
        let shorter = PageRequest { end: request.end.saturating_sub(1), ..request };
        if matches!(omission, Omission::Trailing) && shorter.is_valid() {
            server.record_lie();
            return server.handler.handle(Request::Page(shorter)).await;
        }
        let mut response = server.handler.handle(Request::Page(request)).await;
        if let Response::Page(page) = &mut response
            && omit_record(&mut page.records, omission)
        {
            server.record_lie();
        }
        response
    }

    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        server.send_falsified_answer(channel, peers, bytes, |answer| match answer {
            // The other pages are right, so that the peer cannot stop at the first.
            QueryResponse::Pages(pages) => pages.last_mut().is_some_and(|page| {
                omit_record(&mut page.records, self.variants.select_variant(&OMISSIONS))
            }),
            QueryResponse::Blocks(blocks) => {
                // The header is authentic, and so has the digest that the peer asked for.
                let omitted =
                    blocks.iter_mut().map(|block| Arc::make_mut(block).body.submissions.pop());
                omitted.flatten().count() > 0
            }
            _ => false,
        });
    }
}

/// Returns whether there was a record to omit.
fn omit_record(records: &mut Vec<Record>, omission: Omission) -> bool {
    let middle = records.len() / 2;
    match omission {
        Omission::Interior if middle > 0 => _ = records.remove(middle),
        Omission::Overwritten if middle > 0 => records[middle] = records[middle - 1],
        _ => return records.pop().is_some(),
    }
    true
}

//! Damages each range that it streams to a client, and omits records from the pages and blocks of
//! peers that catch up. Its heads and first records are right, so that clients choose its stream.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use qcf_consensus::{Channel, PeerKey};
use qcf_protocol::{ReadChunk, ReadRequest, Record};
use qcf_server::replica::messages::QueryResponse;

use super::behavior::{Behavior, Chunks, RoundRobin, Server};

#[derive(Default)]
pub struct TruncateRead {
    variants: RoundRobin,
    damages: RoundRobin,
}

#[derive(Clone, Copy)]
enum Omission {
    Trailing,
    Interior,
    /// Repeats the record before the omitted one, so that the count is right.
    Overwritten,
}

#[derive(Clone, Copy)]
enum Damage {
    Omit(Omission),
    /// Ends the stream as if it were complete.
    Cut,
    /// Delays each chunk by this many round trips.
    Delay(u32),
    /// Sends the next chunk in place of this one.
    Reorder,
}

struct DamagedStream {
    server: Server,
    chunks: Chunks,
    damage: Damage,
    /// The chunks of records that are still sent as they are.
    intact_count: usize,
}

const DAMAGES: [Damage; 7] = [
    Damage::Omit(Omission::Trailing),
    Damage::Cut,
    Damage::Omit(Omission::Overwritten),
    // A trickle, just below the client's limit for one chunk.
    Damage::Delay(2),
    Damage::Omit(Omission::Interior),
    Damage::Delay(u32::MAX),
    Damage::Reorder,
];
const OMISSIONS: [Omission; 3] = [Omission::Trailing, Omission::Interior, Omission::Overwritten];

impl Behavior for TruncateRead {
    fn answer_read(&self, server: &Server, request: ReadRequest) -> Chunks {
        let (chunks, damage) =
            (server.read_honestly(request), self.damages.select_variant(&DAMAGES));
        let source = DamagedStream { server: server.clone(), chunks, damage, intact_count: 0 };
        let take_chunk =
            |mut source: DamagedStream| async { Some((source.take_chunk().await?, source)) };
        stream::unfold(source, take_chunk).fuse().boxed()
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

impl DamagedStream {
    async fn take_chunk(&mut self) -> Option<ReadChunk> {
        let mut chunk = self.chunks.next().await?;
        match &mut chunk {
            ReadChunk::Index(index) => self.intact_count = usize::from(index.roots.len() > 1),
            ReadChunk::Records(_) if self.intact_count > 0 => self.intact_count -= 1,
            ReadChunk::Records(records) => {
                self.server.record_lie();
                match self.damage {
                    Damage::Omit(omission) => _ = omit_record(records, omission),
                    Damage::Cut => return None,
                    Damage::Delay(count) => {
                        tokio::time::sleep(count * self.server.replica.get_round_trip()).await
                    }
                    Damage::Reorder => return self.chunks.next().await,
                }
            }
            _ => {}
        }
        Some(chunk)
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

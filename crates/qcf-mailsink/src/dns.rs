//! A DNS server over UDP that knows a fixed set of TXT records.

use std::collections::HashMap;

use hickory_proto::{
    op::{Message, MessageType, ResponseCode},
    rr::{RData, Record, RecordType, rdata::TXT},
};
use tokio::net::UdpSocket;

const MAX_QUERY_BYTES: usize = 1232;
const TIME_TO_LIVE_S: u32 = 300;

/// Serves `records`, whose keys are lower-case fully qualified names, until the future is dropped.
/// Each line of a value is one record.
pub async fn serve_text_records(socket: &UdpSocket, records: &HashMap<String, String>) {
    let mut buffer = [0; MAX_QUERY_BYTES];
    loop {
        let Ok((length, peer)) = socket.recv_from(&mut buffer).await else { continue };
        if let Some(response) = answer_query(&buffer[..length], records) {
            // The resolver repeats a query whose response is lost.
            let _ = socket.send_to(&response, peer).await;
        }
    }
}

fn answer_query(bytes: &[u8], records: &HashMap<String, String>) -> Option<Vec<u8>> {
    let request = Message::from_vec(bytes).ok()?;
    let query = request.queries.first()?;
    if request.metadata.message_type != MessageType::Query {
        return None;
    }
    let mut response = Message::response(request.metadata.id, request.metadata.op_code);
    response.metadata.authoritative = true;
    response.add_query(query.clone());
    match records.get(&query.name().to_ascii().to_ascii_lowercase()) {
        Some(text) if query.query_type() == RecordType::TXT => {
            for line in text.lines() {
                // One character string holds at most 255 bytes.
                let data = RData::TXT(TXT::try_new(line.as_bytes().chunks(255)).ok()?);
                response.add_answer(Record::from_rdata(query.name().clone(), TIME_TO_LIVE_S, data));
            }
        }
        Some(_) => {}
        None => response.metadata.response_code = ResponseCode::NXDomain,
    }
    response.to_vec().ok()
}

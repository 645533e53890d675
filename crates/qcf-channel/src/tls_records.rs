//! Whether the bytes that have arrived end inside a TLS record.
//!
//! A listener writes whole records, and only of whole responses and segments. So an incomplete
//! record waits for the link, and never for a party behind the listener.

/// The content type, the version and a 2-byte length (RFC 8446, section 5.1).
const HEADER_BYTES: usize = 5;
/// Says that the handshake waits for the listener's CPU time, if it arrives alone. It is the start of
/// the ServerHello's record, so the bytes of the connection stay those of any other.
pub const WAIT_NOTICE: [u8; 3] = [22, 3, 3];

#[derive(Default)]
pub struct RecordTracker {
    header: [u8; HEADER_BYTES],
    received_header_bytes: usize,
    missing_body_bytes: usize,
}

impl RecordTracker {
    pub fn add_bytes(&mut self, mut bytes: &[u8]) {
        loop {
            let body_bytes = self.missing_body_bytes.min(bytes.len());
            self.missing_body_bytes -= body_bytes;
            let Some((&byte, rest)) = bytes[body_bytes..].split_first() else { return };
            bytes = rest;
            self.header[self.received_header_bytes] = byte;
            self.received_header_bytes = (self.received_header_bytes + 1) % HEADER_BYTES;
            if self.received_header_bytes == 0 {
                self.missing_body_bytes = u16::from_be_bytes([self.header[3], byte]).into();
            }
        }
    }

    pub fn is_inside_record(&self) -> bool {
        self.received_header_bytes + self.missing_body_bytes > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boundaries_are_found_whatever_the_size_of_the_reads() {
        let records = [&[23, 3, 3, 1, 2][..], &[9; 258], &[23, 3, 3, 0, 1, 9]].concat();
        for read_bytes in 1..=records.len() {
            let (mut tracker, mut offset) = (RecordTracker::default(), 0);
            for read in records.chunks(read_bytes) {
                tracker.add_bytes(read);
                offset += read.len();
                assert_eq!(tracker.is_inside_record(), ![263, 269].contains(&offset), "{offset}");
            }
        }
    }
}

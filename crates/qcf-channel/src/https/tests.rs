use std::sync::Arc;

use qcf_crypto::ed25519::SigningKey;
use qcf_protocol::RelayEntry;
use tokio::io::{AsyncReadExt, duplex};
use tokio_rustls::rustls::{
    ClientConfig, ClientConnection, RootCertStore, crypto::aws_lc_rs::default_provider,
};

use super::*;

const KEY_SHARE_EXTENSION: u16 = 51;

/// A ClientHello without its random values: the fields before the extensions, and each of those.
#[derive(Debug, PartialEq, Eq)]
struct Fingerprint(Vec<u8>, Vec<(u16, Vec<u8>)>);

fn parse_fingerprint(record: &[u8]) -> Fingerprint {
    fn split_vector<'a>(bytes: &mut &'a [u8]) -> (u16, &'a [u8]) {
        let [tag, length] =
            [0, 2].map(|index| u16::from_be_bytes([bytes[index], bytes[index + 1]]));
        (tag, &bytes.split_off(..4 + length as usize).unwrap()[4..])
    }
    // The random field is at 11 to 43, and the session id, after its length, at 44 to 76.
    let extensions_offset = 78 + record[77] as usize + 4;
    let fields = [&record[..11], &record[43..44], &record[76..extensions_offset]].concat();
    let (mut rest, mut extensions) = (&record[extensions_offset..], Vec::new());
    while !rest.is_empty() {
        let (tag, mut value) = split_vector(&mut rest);
        if tag != KEY_SHARE_EXTENSION {
            extensions.push((tag, value.into()));
            continue;
        }
        value = &value[2..];
        while !value.is_empty() {
            let (group, share) = split_vector(&mut value);
            extensions.push((tag, [group, share.len() as u16].map(u16::to_be_bytes).concat()));
        }
    }
    // rustls shuffles them.
    extensions.sort_by_key(|(tag, _)| *tag);
    Fingerprint(fields, extensions)
}

#[tokio::test]
async fn client_hello_is_that_of_an_unmodified_rustls_client() {
    for (address, name) in [
        ("https://news.example/tips", "news.example"),
        ("relay.example:8443", "relay.example"),
        ("127.0.0.1:8443", "127.0.0.1"),
    ] {
        let mut config = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
        config.alpn_protocols = vec!["h2".into(), "http/1.1".into()];
        let mut expected = Vec::new();
        let connection = ClientConnection::new(Arc::new(config), name.try_into().unwrap());
        connection.unwrap().write_tls(&mut expected).unwrap();

        let key = SigningKey::from_bytes(&[1; 32]).get_public_key();
        let (relay, (near_end, mut far_end)) =
            (RelayEntry { address: address.into(), key }, duplex(1 << 16));
        let mut actual = Vec::with_capacity(1 << 16);
        tokio::select! {
            _ = HttpsHandshake::start(near_end, &relay, Arc::default()) => panic!("the handshake has ended"),
            _ = far_end.read_buf(&mut actual) => {}
        }
        assert_eq!(parse_fingerprint(&actual), parse_fingerprint(&expected));
    }
}

use std::fs;

use qcf_ceremony::*;

use crate::fixture::*;

#[test]
fn founding_file_survives_an_editor_but_not_an_edit() {
    let servers = create_servers(4);
    let (founding, path) = (assemble_founding(&servers), servers[0].get_path("founding.toml"));
    founding.save(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let load_text = |text: String| {
        fs::write(&path, text).unwrap();
        Founding::load(&path)
    };
    let resaved = load_text(format!("\u{feff}# comment\n{text}").replace('\n', "\r\n")).unwrap();
    assert_eq!(resaved.compute_short_digest(), founding.compute_short_digest());
    assert_error(SignedDescriptor::load(&path), "expected format \"qcf-descriptor-1\"");
    assert_error(load_text(text.replace("server-2", "other")), "server other did not sign");
    assert_error(load_text(text.replace("server-2", "SERVER-1")), "SERVER-1 appears twice");
    assert_error(load_text(text.replace("founding-2", "founding-3")), "qcf-founding-3");
    assert_error(load_text(text[..text.len() / 2].into()), "founding.toml");

    let key = servers[1].descriptor.descriptor.identity_key.to_string();
    let identity_point = format!("01{}", "00".repeat(31));
    assert_error(load_text(text.replace(&key, &identity_point)), "point is the identity");
}

#[test]
fn short_digest_is_parsed_as_people_type_it() {
    let digest = ShortDigest::from(qcf_protocol::Digest([0xab; 32]));
    let typed = format!(" {}\r\n", digest.to_string().to_uppercase().replace('-', " "));
    digest.confirm(&typed.parse().unwrap()).unwrap();
    assert_error(digest.confirm(&"0".repeat(40).parse().unwrap()), "not the expected");
    assert_error("abab".parse::<ShortDigest>(), "40 hexadecimal digits");
}

#[test]
fn key_directory_keeps_its_identity_and_names_damage() {
    let server = Server::create("server");
    let (path, identity_file) = (server.get_path("keys"), server.get_path("keys/identity.key"));
    let identity = KeyDirectory::create(&path).unwrap().load_identity().unwrap();
    assert_eq!(identity.get_public_key(), server.descriptor.descriptor.identity_key);
    let mut bytes = fs::read(&identity_file).unwrap();
    bytes[10] ^= 3;
    fs::write(&identity_file, bytes).unwrap();
    assert_error(KeyDirectory::create(&path), "identity.key: the checksum does not match");
    assert_error(KeyDirectory::open(&server.get_path("absent")), "no such key file");
}

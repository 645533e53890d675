//! Computes the published test vectors and compares them with `vectors/*.json`. Their inputs are
//! `network.toml`, `receipt.bin` and `identity.key` in that directory, which a real cluster made.
//!
//! A difference is a change of the protocol. `QCF_WRITE_VECTORS=1` writes the files, for new cases.

use std::{env, fs, ops::ControlFlow, path::PathBuf};

use qcf_crypto::{
    hash::hash_labeled,
    ibe::{Ephemeral, IdentityKey, hash_identity},
    work::Work,
};
use qcf_protocol::{
    Address, Heads, LogId, MailboxQuery, Network, Nonce, Plaintext, ReceiptFile, Record,
    RecordGroup, RecordKind, Rejection, Request, Response, Submission, VoteSubject,
    codec::encode,
    merkle::{compute_root, hash_leaf, list_proof_subtrees},
    note::NotePart,
    read::{Index, MailboxRequest, Origin, RangeRequest, ReadChunk, ReadRequest},
    record::compute_record_id,
    registration::{AddressDigests, Claim, ClaimScope, RevocationEntry, RevocationList},
    reply::ReplyCapability,
    testing::find_mix_key,
};
use serde_json::{Value, json};

const RECIPIENT: &str = "ada@news.example";
const ADDRESSES: [&str; 4] =
    [RECIPIENT, "tips@news.example", "bücher@news.example", "a+b@xn--bcher-kva.example"];

fn get_path(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../vectors", name].iter().collect()
}

fn load_network() -> Network {
    Network::parse(&fs::read_to_string(get_path("network.toml")).unwrap()).unwrap()
}

/// Returns the network with the transitions of the receipt.
fn load_compact_source() -> Network {
    let mut network = load_network();
    network.restore_transitions(load_receipt_file().transitions).unwrap();
    network
}

fn load_receipt_file() -> ReceiptFile {
    ReceiptFile::decode(&fs::read(get_path("receipt.bin")).unwrap()).unwrap()
}

#[track_caller]
fn assert_published(name: &str, cases: impl IntoIterator<Item = Value>) {
    let (path, computed) = (get_path(name), Value::from_iter(cases));
    if env::var_os("QCF_WRITE_VECTORS").is_some() {
        fs::write(&path, format!("{computed:#}\n")).unwrap();
    }
    let published: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    assert_eq!(computed, published, "{name}");
}

#[test]
fn addresses_match() {
    let inputs = [
        " Ada.Reed+Tips@News.Example\r\n",
        "Ada Reed <ada@news.example>",
        "mailto:ada%2Btips@news.example?subject=Hi",
        "\u{feff}ada@news.example\u{200b}",
        "bu\u{308}cher@Bücher.example",
        "Ünal@faß.example",
        "\u{212a}im@news.example",
        "\"ada reed\"@news.example",
        "ada@[192.0.2.1]",
        "ada@news.example, bob@news.example",
        "ada@localhost",
    ];
    let describe = |input| json!({ "input": input, "canonical": Address::parse(input).ok() });
    assert_published("addresses.json", inputs.map(describe));
}

#[test]
fn identities_and_mailboxes_match() {
    let network = load_network();
    let describe = |text, period| {
        let address = Address::parse(text).unwrap();
        let identity = network.encode_identity(period, &address);
        let layout = network.get_config().parameters.get_layout(period);
        json!({
            "address": address,
            "period": period,
            "identity": hex::encode(&identity),
            "point": hex::encode(hash_identity(&identity).to_compressed()),
            "mailbox": layout.get_mailbox(&network.select_mailbox(&address)),
        })
    };
    let cases = ADDRESSES.iter().flat_map(|text| [0, 3].map(|period| describe(text, period)));
    assert_published("identities.json", cases);
}

#[test]
fn revocations_match() {
    let (network, mut list) = (load_network(), RevocationList::default());
    let start_s = (network.get_schedule().start_ms / 1000) as u32;
    let describe = |(index, text): (u8, &str)| {
        let address = Address::parse(text).unwrap();
        let claim = Claim {
            scope: ClaimScope {
                extended_period: None,
                generation: list.get_generation(&network, &address),
                is_revoking: true,
            },
            address,
            device_key: qcf_crypto::ed25519::SigningKey::from_bytes(&[index; 32]).get_public_key(),
            time_s: start_s + 100 * u32::from(index),
        };
        let generation = claim.get_key_generation().unwrap();
        let digests = AddressDigests::new(&network, &claim.address);
        list.push_entry(RevocationEntry::new(&digests.address, generation));
        let last_period = generation.get_last_period(network.get_schedule());
        let identities = [last_period, last_period + 1].map(|period| {
            let identity =
                network.encode_generation_identity(period, &claim.address, Some(generation));
            (period.to_string(), Value::from(hex::encode(identity)))
        });
        let mut checkpoint = load_receipt_file().proof.checkpoint;
        checkpoint.header.revocations = list.get_head();
        json!({
            "address": claim.address,
            "device_key": hex::encode(claim.device_key.0),
            "time_s": claim.time_s,
            "claim": hex::encode(encode(&claim)),
            "claim_digest": claim.compute_digest(&network),
            "token_message": hex::encode(claim.encode_token_message(&network)),
            "nonce": generation.nonce,
            "last_period": last_period,
            "identities": serde_json::Map::from_iter(identities),
            "checkpoint": checkpoint,
            "checkpoint_encoding": hex::encode(encode(&checkpoint)),
            "header_digest": checkpoint.header.compute_digest(),
        })
    };
    assert_published(
        "revocations.json",
        (0..).zip([RECIPIENT, ADDRESSES[2], RECIPIENT]).map(describe),
    );
}

#[test]
fn periods_match() {
    let schedule = *load_network().get_schedule();
    let describe = |offset_ms: u64| {
        let time_ms = schedule.start_ms + offset_ms;
        json!({
            "time_ms": time_ms,
            "period": schedule.get_period(time_ms),
            "retained": Vec::from_iter(schedule.get_retained_periods(time_ms)),
        })
    };
    assert_published("periods.json", [0, 59_999, 60_000, 180_000, 180_001].map(describe));
}

#[test]
fn records_match() {
    let (network, address) = (load_network(), Address::parse(RECIPIENT).unwrap());
    let proof = load_receipt_file().proof;
    let (log, expiry_s) = (proof.log, proof.record.get_expiry_s());
    let key_text = fs::read_to_string(get_path("identity.key")).unwrap();
    let key = IdentityKey::from_bytes(&hex::FromHex::from_hex(key_text.trim()).unwrap()).unwrap();
    let key = key.prepare(&network.encode_identity(log.period, &address));
    let describe = |(seed, note): (u8, String)| {
        let ephemeral = Ephemeral::from_seed(&[seed; 32]);
        let plaintext = Plaintext::new(RecordKind::Request, note.as_bytes()).unwrap();
        let (record, secret) =
            Record::encrypt(&network, &address, log, expiry_s, &ephemeral, &plaintext);
        assert!(record.decrypt(&key, log).unwrap().0 == plaintext);
        json!({
            "address": address,
            "period": log.period,
            "mailbox": log.mailbox,
            "expiry_s": expiry_s,
            "note": note,
            "ephemeral_scalar": hex::encode(ephemeral.as_bytes()),
            "identity_key": key_text.trim(),
            "secret": hex::encode(*secret),
            "record": hex::encode(record.0),
            "id": compute_record_id(log, &record.hash_leaf()),
        })
    };
    let cases = [(1, String::new()), (2, "Können wir reden?".into()), (3, "x".repeat(256))];
    assert_published("records.json", cases.map(describe));
}

/// The fields are inputs, because another version of Brotli may compress a text differently.
#[test]
fn note_fields_match() {
    let load_cases = |name| -> Vec<Value> {
        serde_json::from_slice(&fs::read(get_path(name)).unwrap()).unwrap()
    };
    let decode_hex = |value: &Value| hex::decode(value.as_str().unwrap()).unwrap();
    let (cases, linked) = (load_cases("notes.json"), &load_cases("records.json")[0]);
    let record = Record(decode_hex(&linked["record"]).try_into().unwrap());
    let secret = decode_hex(&linked["secret"]).try_into().unwrap();
    let link = ReplyCapability::new(&record, &secret).derive_part_link(&record);
    let describe = |case: &Value| {
        let NotePart { text, links, part_count } = NotePart::decode(&decode_hex(&case["field"]));
        assert!(links.iter().all(|it| *it == link));
        let links = Vec::from_iter(links.iter().map(|link| hex::encode(encode(link))));
        json!({ "field": case["field"], "text": text, "links": links, "part_count": part_count })
    };
    assert_published("notes.json", cases.iter().map(describe));
}

#[test]
fn merkle_proofs_match() {
    let describe = |(size, start, end): (u8, u64, u64)| {
        let leaves: Vec<_> = (0..size).map(|index| hash_leaf(&[index])).collect();
        let subtrees = list_proof_subtrees(size.into(), &(start..end)).into_iter();
        let proof = subtrees.map(|s| compute_root(&leaves[s.start as usize..s.end as usize]));
        let (proof, root) = (Vec::from_iter(proof), compute_root(&leaves));
        json!({ "size": size, "start": start, "end": end, "proof": proof, "root": root })
    };
    let cases =
        [(1, 0, 1), (2, 1, 2), (7, 0, 7), (7, 2, 5), (7, 6, 7), (100, 32, 64), (255, 99, 100)];
    assert_published("merkle.json", cases.map(describe));
}

#[test]
fn checkpoints_and_receipt_match() {
    let (network, file) = (load_network(), load_receipt_file());
    let checkpoints = file.transitions.iter().map(|transition| transition.get_checkpoint());
    let cases = checkpoints.chain([&file.proof.checkpoint]).map(|checkpoint| {
        let (header, certificate) = (&checkpoint.header, &checkpoint.certificate);
        let block = header.compute_digest();
        let vote = VoteSubject::Finalize { parent_view: certificate.parent_view, block };
        let message = vote.encode_message(network.get_id(), header.epoch, certificate.view);
        json!({
            "checkpoint": checkpoint,
            "encoding": hex::encode(encode(checkpoint)),
            "signed_message": hex::encode(message),
        })
    });
    assert_published("checkpoints.json", cases);
    assert_published("receipt.json", [describe_receipt(&network, file)]);
}

/// Each pair of files is the network file of a local cluster, and the result of `qcf send --receipt`. The first
/// has a header of version 1 and a manifest without a salt.
#[test]
fn manifest_receipt_matches() {
    for name in ["manifest", "salted"] {
        let text = fs::read_to_string(get_path(&format!("{name}-network.toml"))).unwrap();
        let bytes = fs::read(get_path(&format!("{name}-receipt.bin"))).unwrap();
        let file = ReceiptFile::decode(&bytes).unwrap();
        assert_eq!((bytes[11], file.encode()), (3, bytes.clone()));
        let expected = describe_receipt(&Network::parse(&text).unwrap(), file);
        assert_published(&format!("{name}-receipt.json"), [expected]);
    }
}

/// The two files are of a local cluster whose clocks were stepped by 92 days after the send's acceptance.
#[test]
fn delayed_checkpoint_matches() {
    let text = fs::read_to_string(get_path("delayed-network.toml")).unwrap();
    let file = ReceiptFile::decode(&fs::read(get_path("delayed-receipt.bin")).unwrap()).unwrap();
    let (network, checkpoint) = (Network::parse(&text).unwrap(), file.proof.checkpoint.clone());
    let expected = json!({
        "checkpoint": checkpoint,
        "encoding": hex::encode(encode(&checkpoint)),
        "periods": checkpoint.header.list_periods(network.get_schedule()),
        "receipt": describe_receipt(&network, file),
    });
    assert_published("delayed-receipt.json", [expected]);
}

fn describe_receipt(network: &Network, file: ReceiptFile) -> serde_json::Value {
    let (log, position) = (file.proof.log, file.proof.position);
    let receipt = file.verify(network).unwrap();
    json!({
        "id": receipt.compute_record_id(),
        "period": log.period,
        "mailbox": log.mailbox,
        "position": position,
        "signers": receipt.get_checkpoint().get_signers(),
    })
}

#[test]
fn work_matches() {
    let describe = |difficulty: u32| {
        let challenge = hash_labeled("example", &difficulty);
        let solution = Work::solve(&challenge, difficulty, || ControlFlow::Continue(())).unwrap();
        let [a, b, c, d] = solution.0;
        [[a, b, c, d], [a, b, c, d + 1], [a, b, c, c], [b, a, c, d]].map(|counters| {
            let valid = Work(counters).verify(&challenge, difficulty);
            json!({ "challenge": challenge, "difficulty": difficulty, "counters": counters, "valid": valid })
        })
    };
    assert_published("work.json", [1, 258].into_iter().flat_map(describe));
}

/// `network-2.toml` has a genesis of version 1, and two changes: one lists three mixes, and the next
/// removes one and alters the slot length and the price.
#[test]
fn slots_and_passes_match() {
    let network = Network::parse(&fs::read_to_string(get_path("network-2.toml")).unwrap()).unwrap();
    let describe_slot = |number| {
        let slot = network.get_slot(number).unwrap();
        let mut record = Record([0; _]);
        record.0[..4].copy_from_slice(&slot.expiry_s.to_le_bytes());
        let records = [0, 1].map(|mailbox| (LogId { period: slot.period, mailbox }, record));
        let group = RecordGroup::sign(&network, number, records.into(), &find_mix_key(&slot.exit));
        json!({
            "slot": number, "end_ms": slot.end_ms, "period": slot.period, "expiry_s": slot.expiry_s,
            "entry": slot.entry, "exit": slot.exit, "record_difficulty": slot.record_difficulty,
            "group_id": group.compute_id(), "pass": group.pass,
        })
    };
    assert_published("slots.json", [0, 1, 2, 3, 5, 6, 7, 280, 281].map(describe_slot));
}

#[test]
fn network_files_with_server_mixing_match() {
    let source = Network::parse(&fs::read_to_string(get_path("network.toml")).unwrap()).unwrap();
    let describe_network = |relays: &[_]| {
        let mut genesis = source.get_genesis().clone();
        let settings = qcf_protocol::SlotSettings {
            slot_s: 20,
            record_difficulty: 16,
            pass_limit_per_s: 100,
            cover_per_mailbox_per_hour: 24,
        };
        genesis.config.parameters = genesis.config.parameters.with_server_mixing(settings);
        genesis.config.parameters.relays = relays.to_vec();
        let network = Network::new(genesis, source.get_relays().to_vec()).unwrap();
        json!({ "network_id": network.get_id(), "relay_count": relays.len(), "file": network.to_toml() })
    };
    assert_published("networks-4.json", [&[], source.get_relays()].map(describe_network));
}

#[test]
fn messages_match() {
    let proof = load_receipt_file().proof.to_log_proof().unwrap();
    let transitions = load_compact_source().list_transitions();
    let (log, record) = (proof.log, proof.record);
    let query = MailboxQuery(vec![log]);
    let heads = Heads { checkpoint: proof.checkpoint.clone(), proofs: vec![proof.head.clone()] };
    let origin = Origin {
        first_period: log.period,
        cursors: [(log.period + 1, 32)].into(),
        time_ms: Some(5),
    };
    let mailbox = MailboxRequest { nonce: Nonce([7; 32]), query: query.clone(), origin };
    let range = RangeRequest { log, length: 300, start: 32, end: 256 };
    let chunks = [
        ("Heads", ReadChunk::Heads { heads: heads.clone(), start: 32 }),
        (
            "Index",
            ReadChunk::Index(Index { roots: vec![record.hash_leaf()], proof: proof.path.clone() }),
        ),
        ("Records", ReadChunk::Records(vec![record])),
    ];
    let submission = Submission { log, record, work: Some(Work([1, 2, 3, 4])) };
    let requests = [
        ("Head", Request::Head(query.clone())),
        ("Fresh", Request::Fresh(Nonce([7; 32]), query)),
        ("Submit", Request::Submit(submission.into())),
        ("ReadMailbox", Request::Read(ReadRequest::Mailbox(mailbox))),
        ("ReadRange", Request::Read(ReadRequest::Range(range))),
        ("Transitions", Request::Transitions(1)),
    ];
    let responses = [
        ("Heads", Response::Heads(heads)),
        ("Receipt", Response::Receipt(proof.into())),
        ("Transitions", Response::Transitions(transitions[..1].to_vec())),
        ("Rejected", Response::Rejected(Rejection::Expired)),
    ];
    let describe = |direction, variant, bytes: Vec<u8>| {
        let end = bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1;
        let prefix = hex::encode(&bytes[..end]);
        json!({ "direction": direction, "variant": variant, "prefix": prefix, "size": bytes.len() })
    };
    let requests = requests.map(|(name, message)| describe("request", name, message.encode()));
    let responses = responses.map(|(name, message)| describe("response", name, message.encode()));
    let chunks = chunks.map(|(name, chunk)| describe("chunk", name, chunk.encode()));
    assert_published("messages.json", requests.into_iter().chain(responses).chain(chunks));
}

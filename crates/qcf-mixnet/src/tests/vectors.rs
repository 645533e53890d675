//! Verifies the messages in `vectors/mixing-*.json`, and recomputes every value that follows from
//! them. A difference is a change of the protocol. `QCF_WRITE_VECTORS=1` draws new messages.

use std::{env, fs, path::PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, uniform_point::UniformPoint};
use rand::{RngExt, rngs::StdRng};
use serde_json::{Value, json};

use super::fixture::*;
use crate::{
    group::{derive_point, derive_scalar, derive_weights},
    *,
};

const MODULUS: &str = "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
/// The x of a point whose order divides the cofactor.
const TORSION_X: &str = "0ccd40884cb1834492efbd0149a414535890f30477f9535103082ff438ca13d7f7e36e2f1d15dd8ca30397f12170831a";
const COVER_COUNT: u32 = 3;

/// A file with one case.
struct VectorFile {
    path: PathBuf,
    published: Option<Value>,
    computed: Value,
}

impl VectorFile {
    fn open(name: &str) -> Self {
        let path: PathBuf = [env!("CARGO_MANIFEST_DIR"), "../../vectors", name].iter().collect();
        let read = || serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let published = env::var_os("QCF_WRITE_VECTORS").is_none().then(read);
        Self { path, published, computed: json!({}) }
    }

    /// Returns the published list `name`, or what `create` returns if the file is being written.
    fn load_list<T: BorshSerialize + BorshDeserialize, I: IntoIterator<Item = T>>(
        &mut self,
        name: &str,
        create: impl FnOnce() -> I,
    ) -> Vec<T> {
        let decode = |text: &Value| borsh::from_slice(&hex::decode(text.as_str()?).ok()?).ok();
        let values: Vec<T> = match &self.published {
            Some(cases) => cases[0][name].as_array().unwrap().iter().filter_map(decode).collect(),
            None => create().into_iter().collect(),
        };
        self.put_list(name, &values);
        values
    }

    fn put_list<T: BorshSerialize>(&mut self, name: &str, values: impl IntoIterator<Item = T>) {
        self.computed[name] = values.into_iter().map(|value| encode_hex(&value)).collect();
    }

    fn put_value(&mut self, name: &str, value: &impl BorshSerialize) {
        self.computed[name] = encode_hex(value).into();
    }

    fn assert_published(self) {
        let computed = json!([self.computed]);
        match self.published {
            Some(published) => assert_eq!(computed, published),
            None => fs::write(self.path, format!("{computed:#}\n")).unwrap(),
        }
    }
}

fn encode_hex(value: &impl BorshSerialize) -> String {
    hex::encode(borsh::to_vec(value).unwrap())
}

fn describe_record(record: &RecordParts) -> Value {
    let (ciphertext, tag) = (hex::encode(record.ciphertext), hex::encode(record.tag));
    json!({ "mailbox": record.mailbox, "point": record.point, "ciphertext": ciphertext, "tag": tag })
}

#[test]
fn encodings_match() {
    let (mut file, mut rng) = (VectorFile::open("mixing-encodings.json"), create_rng(1));
    let seed = Digest(std::array::from_fn(|index| index as u8));
    file.put_value("seed", &seed);
    file.put_list("scalars", (0..2).map(|index| derive_scalar(&seed, index).to_bytes()));
    file.put_list("points", (0..2).map(|index| derive_point(&seed, index).compress().0));
    file.put_list("weights", derive_weights(&seed, 6).iter().map(|weight| weight.to_bytes()));

    let encodings = file.load_list("uniform_points", || {
        let mut edges = [UniformPoint([0; 48]); 6];
        edges[1].0[0] = 0x80;
        edges[2].0.fill(0xff);
        edges[3..5].fill(MODULUS.parse().unwrap());
        edges[4].0[47] -= 1;
        edges[5] = TORSION_X.parse().unwrap();
        edges.into_iter().chain([(); 6].map(|()| UniformPoint(rng.random())))
    });
    file.put_list("decoded_points", encodings.iter().map(UniformPoint::decode));

    let rows: Vec<Row> = (0..1025).map(|index| BATCH.derive_cover_row(index)).collect();
    let list = RowList::from_bytes(rows.iter().flat_map(|row| row.0).collect()).unwrap();
    file.put_value("batch_context", &BATCH);
    file.put_list("first_cover_rows", &rows[..2]);
    file.put_list("slice_digests_of_1025_cover_rows", list.get_slice_digests());
    file.put_value("digest_of_1025_cover_rows", &list.get_digest());
    file.assert_published();
}

#[test]
fn batch_matches() {
    let mut file = VectorFile::open("mixing-batch.json");
    let mut servers = check_dkg(&mut file, create_rng(2));
    let (sent, rows) = check_envelopes(&mut file, &mut servers);
    let output = check_hops(&mut file, &mut servers, &rows);
    let plaintexts = check_slice(&mut file, &mut servers, &output);
    let delivered = plaintexts.extract_plaintexts();
    assert!(sent.iter().all(|plaintext| delivered.contains(plaintext)));
    file.put_list("plaintexts", delivered.iter().map(|plaintext| plaintext.0));
    file.computed["log_count"] = LOG_COUNT.get().into();
    file.computed["records"] =
        plaintexts.decode_records(LOG_COUNT).iter().map(describe_record).collect();
    file.assert_published();
}

/// Dealers 6, 1 and 4 of 7 reshare a key of threshold 3 to 4 servers, with threshold 2.
#[test]
fn reshare_matches() {
    let (mut file, servers) = (VectorFile::open("mixing-reshare.json"), Servers::new(3, 7, 3));
    let Servers { mut rng, key_set, key_shares } = servers;
    let create_source = || [KeySet { server_count: 7, commitments: key_set.commitments.encode() }];
    let source = file.load_list("source_key_sets", create_source).remove(0);
    let context = DkgContext { number: 9, ..create_dkg_context(2, 4) };
    file.put_value("dkg_context", &context);
    let secrets =
        file.load_list("receiver_secrets", || [(); 4].map(|()| ReceiverSecret::generate(&mut rng)));
    let keys = file.load_list("receiver_keys", || {
        (0..).zip(&secrets).map(|(server, it)| Some(it.create_key(&context, server, &mut rng)))
    });
    let dkg = Dkg::new(context, keys).unwrap().with_source(source.clone());
    file.put_value("dkg_digest", &dkg.get_digest());
    let dealings = file.load_list("dealings", || {
        [6, 1, 4].map(|dealer| dkg.deal_shares(&key_shares[dealer], &[], &mut rng).unwrap())
    });
    let dealings = Vec::from_iter(dealings.iter().map(|it| dkg.verify_dealing(it).unwrap()));
    let key_set = dkg.aggregate_dealings(&dealings).unwrap();
    assert_eq!(key_set.commitments[0], source.commitments[0]);
    file.put_value("key_set", &key_set);
    let key_set = key_set.decode().unwrap();
    let key_shares = (0..).zip(&secrets).map(|(server, secret)| {
        let shares = open_shares(&dkg, &dealings, server, secret);
        dkg.aggregate_shares(&key_set, server, &shares).unwrap()
    });
    file.put_list("key_shares", key_shares);
    file.assert_published();
}

/// Server 1 is absent, and dealer 2 gives server 3 an invalid share.
fn check_dkg(file: &mut VectorFile, mut rng: StdRng) -> Servers {
    let (context, receivers) = (create_dkg_context(3, 5), [0, 2, 3, 4]);
    file.put_value("dkg_context", &context);
    let secrets =
        file.load_list("receiver_secrets", || [(); 5].map(|()| ReceiverSecret::generate(&mut rng)));
    let keys = file.load_list("receiver_keys", || {
        [0, 1, 2, 3, 4].map(|server| {
            let key = secrets[usize::from(server)].create_key(&context, server, &mut rng);
            receivers.contains(&server).then_some(key)
        })
    });
    for server in receivers {
        keys[usize::from(server)].unwrap().verify(&context, server).unwrap();
    }
    let dkg = Dkg::new(context, keys).unwrap();
    file.put_value("dkg_digest", &dkg.get_digest());
    let dealings = file.load_list("dealings", || {
        [(2, &[3][..]), (0, &[]), (3, &[]), (4, &[])].map(|(dealer, victims)| {
            dkg.deal_with_invalid_shares(dealer, victims, &mut rng).unwrap()
        })
    });
    let dealings: Vec<_> =
        dealings.iter().map(|dealing| dkg.verify_dealing(dealing).unwrap()).collect();
    file.put_list("dealing_digests", dealings.iter().map(VerifiedDealing::get_digest));
    let mut complain =
        |index: usize| [Complaint::create(&dealings[index], 3, &secrets[3], &mut rng)];
    let complaint = file.load_list("complaints", || complain(0))[0];
    dkg.verify_complaint(&dealings[0], &complaint).unwrap();
    let complaint = file.load_list("false_complaints", || complain(1))[0];
    assert_eq!(dkg.verify_complaint(&dealings[1], &complaint), Err(MixnetError::FalseComplaint));

    let key_set = dkg.aggregate_dealings(&dealings[1..]).unwrap();
    file.put_value("key_set", &key_set);
    file.put_value("key_set_digest", &key_set.compute_digest());
    let key_set = key_set.decode().unwrap();
    let compute_keys = |server| key_set.compute_verification_keys(server).unwrap();
    file.put_list("verification_keys", (0..5).map(compute_keys));
    let key_shares = receivers.map(|server| {
        let shares = open_shares(&dkg, &dealings[1..], server, &secrets[usize::from(server)]);
        dkg.aggregate_shares(&key_set, server, &shares).unwrap()
    });
    file.put_list("key_shares", &key_shares);
    Servers { rng, key_set, key_shares: key_shares.into() }
}

fn check_envelopes(file: &mut VectorFile, servers: &mut Servers) -> (Vec<RowPlaintext>, Vec<Row>) {
    let context = servers.get_envelope_context();
    file.put_value("envelope_context", &context);
    let rng = &mut servers.rng;
    let sent = file.load_list("sent_plaintexts", || {
        [(); 2].map(|()| RowPlaintext::encode(&draw_record(rng), LOG_COUNT, rng).unwrap().0)
    });
    let sent: Vec<_> = sent.into_iter().map(RowPlaintext).collect();
    let sealed = file.load_list("sealed_rows", || {
        sent.iter().map(|plaintext| servers.seal_plaintext(plaintext))
    });
    (sent, sealed.iter().map(|row| *row.verify(&context).unwrap().get_row()).collect())
}

fn check_hops(file: &mut VectorFile, servers: &mut Servers, rows: &[Row]) -> RowList {
    file.put_value("batch_context", &BATCH);
    file.computed["cover_count"] = COVER_COUNT.into();
    let create_input = || DecodedRows::create_first_input(&BATCH, rows, COVER_COUNT).unwrap();
    file.put_value("first_input_digest", &create_input().get_digest());
    let contexts =
        [(0, 4), (1, 0), (2, 2)].map(|(hop, author)| HopContext { batch: BATCH, hop, author });
    file.put_list("hop_contexts", contexts);
    let mut input = create_input();
    let created = contexts.map(|context| {
        let shuffle = servers.shuffle_rows(&context, &input);
        input = shuffle.decoded_output;
        (shuffle.output, shuffle.proof)
    });
    let mut outputs = file.load_list("hop_outputs", || created.iter().map(|hop| hop.0.clone()));
    let proofs = file.load_list("hop_proofs", || created.map(|hop| hop.1));
    let mut input = create_input();
    for (hop, context) in contexts.iter().enumerate() {
        input = proofs[hop].verify(&servers.get_key(), context, &input, &outputs[hop]).unwrap();
    }
    file.put_list("hop_output_digests", outputs.iter().map(RowList::get_digest));
    file.put_list("hop_proof_digests", proofs.iter().map(ShuffleProof::compute_digest));
    outputs.pop().unwrap()
}

fn check_slice(file: &mut VectorFile, servers: &mut Servers, output: &RowList) -> SlicePlaintexts {
    let (slice, key_set) = (decode_slice(output, 0), servers.key_set.clone());
    let lists = file
        .load_list("share_lists", || [3, 0, 1].map(|index| servers.create_shares(&slice, index)));
    let lists: Vec<_> =
        lists.iter().map(|list| slice.verify_shares(&key_set, list).unwrap()).collect();
    let plaintexts = slice.combine_shares(&key_set, &lists).unwrap();
    file.put_value("slice_plaintexts", &plaintexts);
    let (statement, shares) = servers.attest_slice(&slice, &plaintexts, &[1, 2, 3]);
    file.put_value("slice_statement", &statement);
    file.put_value("slice_seed", &statement.derive_seed(&key_set));
    statement.verify(&key_set, &file.load_list("check_shares", || shares)).unwrap();
    plaintexts
}

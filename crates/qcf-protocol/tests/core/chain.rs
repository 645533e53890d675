//! The cost of a long chain of changes, and its compact forms.

use std::{env, fs, ops::Range, path::PathBuf};

use qcf_protocol::{
    Address, CompactTransition, Config, EpochRange, Header, Layout, LogId, Network, NetworkFile,
    ReceiptFile, Record, Response, Roster, codec::encode, constants::MAX_MESSAGE_SIZE,
    parameters::Desks, testing::TestNetwork,
};

const LOG: LogId = LogId { period: 0, mailbox: 1 };

fn create_desks(indexes: Range<u32>) -> Desks {
    let create_desk = |index| format!("tips-{index:05}@news.example").parse::<Address>().unwrap();
    indexes.map(create_desk).collect()
}

/// Returns a certified transition to the configuration that `edit` makes of the latest one.
fn create_transition(
    test: &TestNetwork,
    edit: impl FnOnce(&mut Config),
) -> (CompactTransition, Config) {
    let old = test.network.get_config();
    let mut config = Config { epoch: old.epoch + 1, ..old.clone() };
    edit(&mut config);
    let header = test.prove_mailbox(0).checkpoint.header;
    let checkpoint = test.certify(Header { config_digest: config.compute_digest(), ..header });
    (CompactTransition::new(checkpoint, old, &config), config)
}

fn start_epoch(test: &mut TestNetwork, edit: impl FnOnce(&mut Config)) -> Config {
    let (transition, config) = create_transition(test, edit);
    test.network.add_transition(transition).unwrap();
    assert_eq!(*test.network.get_config(), config);
    config
}

fn replace_roster(test: &mut TestNetwork, seed: u64) {
    let next = TestNetwork::new(4, 3, seed);
    let members = next.network.get_config().roster.members.clone();
    start_epoch(test, |config| {
        config.roster =
            Roster { version: config.roster.version + 1, members, ..config.roster.clone() };
    });
    test.servers = next.servers;
}

fn create_receipt_file(test: &mut TestNetwork) -> ReceiptFile {
    let record: Record = borsh::from_slice(&[7; size_of::<Record>()]).unwrap();
    test.logs.insert(LOG, vec![record]);
    let heads = test.prove_mailbox(LOG.mailbox);
    let checkpoint = heads.checkpoint.verify(&test.network).unwrap();
    let head = heads.proofs[0].clone().verify(&test.network, &checkpoint, LOG).unwrap();
    let page = head.verify_page(0..1, test.create_page(LOG, 1, 0..1)).unwrap();
    page.find_receipt(&record).unwrap().verify(&test.network).unwrap().to_file(&test.network)
}

/// Has every kind of change, and two new rosters with other changes before, between and after them.
fn create_varied_chain() -> (TestNetwork, Vec<Config>) {
    let mut test = TestNetwork::new(4, 3, 1);
    let mut configs = vec![test.network.get_config().clone()];
    let edits: [fn(&mut Config); 7] = [
        |config| config.parameters.layouts[0].desks = create_desks(0..6),
        |config| config.parameters.dkim_domains = ["a.example".into(), "z.example".into()].into(),
        |config| {
            let desks = create_desks(1..8);
            config.parameters.layouts.push(Layout { first_period: 2, mailbox_bits: 4, desks });
        },
        |config| config.parameters.layouts[1].desks = create_desks(20..22),
        |config| config.slot_history.first_slot = 9,
        |_| {},
        |config| config.parameters.layouts.truncate(1),
    ];
    for (edit, index) in edits.into_iter().zip(0..) {
        configs.push(start_epoch(&mut test, edit));
        if [1, 4].contains(&index) {
            replace_roster(&mut test, 10 + index);
            configs.push(test.network.get_config().clone());
        }
    }
    (test, configs)
}

#[test]
fn files_and_messages_grow_by_the_size_of_each_change() {
    let mut test = TestNetwork::new(4, 3, 1);
    start_epoch(&mut test, |config| config.parameters.layouts[0].desks = create_desks(0..6000));
    let get_sizes = |test: &mut TestNetwork| {
        let (file, messages) = (test.network.to_toml(), encode(&test.network.list_transitions()));
        [file.len(), messages.len(), create_receipt_file(test).encode().len()]
    };
    let first_sizes = get_sizes(&mut test);
    for index in 0..50 {
        start_epoch(&mut test, |config| {
            config.parameters.layouts[0].desks = create_desks(index + 1..index + 6001);
            config.parameters.challenge_difficulty = index;
        });
    }
    let sizes = get_sizes(&mut test);
    for (index, max_growth) in [50 * 1200, 50 * 600, 100].into_iter().enumerate() {
        assert!(sizes[index] - first_sizes[index] < max_growth, "{first_sizes:?}, then {sizes:?}");
    }
    // No epoch has its own copy of an address.
    let locate_desk = |epoch| {
        let layout = test.network.get_table_layout(epoch, 1).unwrap();
        layout.desks.iter().nth(3000 - epoch as usize).unwrap().as_str().as_ptr()
    };
    assert_eq!(locate_desk(1), locate_desk(51));
}

#[test]
fn every_earlier_configuration_follows_from_the_network_file() {
    let (test, configs) = create_varied_chain();
    let text = test.network.to_toml();
    let restored = NetworkFile::parse(&text).unwrap().restore().unwrap();
    for network in [Network::parse(&text).unwrap(), restored] {
        for config in &configs {
            assert_eq!(network.build_config(config.epoch).unwrap(), *config);
            assert_eq!(network.get_roster(config.epoch), Ok(&config.roster));
        }
    }
}

#[test]
fn a_receipt_holds_only_the_changes_of_the_roster_and_its_own_epoch() {
    let (mut test, _) = create_varied_chain();
    let file = create_receipt_file(&mut test);
    assert_eq!(Vec::from_iter(file.transitions.iter().map(|it| it.get_epoch())), [3, 7, 9]);
    let genesis = test.network.truncate(0).unwrap();
    let verify = |bytes: &[u8]| ReceiptFile::decode(bytes).ok()?.verify(&genesis).ok();
    let bytes = file.encode();
    assert!(verify(&bytes).is_some() && file.clone().verify(&test.network).is_ok());
    for index in 0..file.transitions.len() {
        let mut altered = file.clone();
        altered.transitions.remove(index);
        assert!(verify(&altered.encode()).is_none(), "transition {index}");
    }
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        assert!(verify(&altered).is_none(), "byte {index}");
    }
}

#[test]
fn a_receipt_of_a_replaced_roster_fails_against_a_network_file_that_knows_its_epoch() {
    let (test, _) = create_varied_chain();
    let mut fork = TestNetwork::new(4, 3, 1);
    (0..5).for_each(|_| drop(start_epoch(&mut fork, |_| {})));
    assert!(create_receipt_file(&mut fork).verify(&test.network).is_err());
}

#[test]
fn a_delta_that_is_larger_than_necessary_is_refused() {
    let mut test = TestNetwork::new(4, 3, 1);
    let genesis = test.network.get_config().clone();
    start_epoch(&mut test, |config| config.parameters.layouts[0].desks = create_desks(0..9));
    let (transition, config) = create_transition(&test, |_| {});
    let inflated = CompactTransition::new(transition.checkpoint.clone(), &genesis, &config);
    assert_eq!(inflated.delta.apply(test.network.get_config(), 2), Ok(config));
    assert!(test.network.add_transition(inflated).is_err());
    test.network.add_transition(transition).unwrap();
}

#[test]
fn a_change_of_every_desk_fits_one_message() {
    let mut test = TestNetwork::new(4, 3, 1);
    for indexes in [0..7000, 7000..14_000] {
        start_epoch(&mut test, |config| config.parameters.layouts[0].desks = create_desks(indexes));
    }
    let transitions = EpochRange::starting_at(2).collect_transitions(&test.network);
    assert_eq!(transitions.len(), 1);
    assert!(Response::Transitions(transitions).encode().len() < MAX_MESSAGE_SIZE);
}

#[test]
fn a_stored_file_with_a_damaged_signature_is_refused() {
    let (test, _) = create_varied_chain();
    let get_signature = |epoch| {
        hex::encode(encode(&test.network.get_transition(epoch).unwrap().checkpoint.certificate))
    };
    let text = test.network.to_toml().replace(&get_signature(1), &get_signature(2));
    assert!(NetworkFile::parse(&text).unwrap().restore().is_err());
}

#[test]
fn the_published_compact_files_match() {
    let (mut test, _) = create_varied_chain();
    let receipt = create_receipt_file(&mut test).encode();
    let network = test.network.to_toml().into_bytes();
    for (name, bytes) in [("compact-network.toml", network), ("compact-receipt.bin", receipt)] {
        let path: PathBuf = [env!("CARGO_MANIFEST_DIR"), "../../vectors", name].iter().collect();
        if env::var_os("QCF_WRITE_VECTORS").is_some() {
            fs::write(&path, &bytes).unwrap();
        }
        assert!(fs::read(path).unwrap() == bytes, "{name}");
    }
}

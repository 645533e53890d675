//! Registrars, a mail sink and a transport in one process.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use parking_lot::Mutex;
use qcf_ceremony::RosterKeys;
use qcf_client::{
    Core, Timing,
    register::{
        Code, CodeSource, Event, MaildirCodes, Proof, Register, RegisterError, RegisterOptions,
        Registered,
    },
    transport::{OperationContext, Transport, TransportError, TransportResponse},
};
use qcf_crypto::ed25519;
use qcf_mail::read::get_maildir_path;
use qcf_mailsink::{MailSink, ProviderConfig, SinkConfig};
use qcf_protocol::{
    Address, Descriptor, EpochRange, LogId, MailboxQuery, Network, Nonce, Parameters, ReceiptProof,
    Request, Response, Schedule, ServerIndex, Submission,
    constants::DEFAULT_PERIOD_MS,
    registration::{Claim, RegistrationRequest, RegistrationResponse, Step, to_seconds},
    testing::{START_MS, TestNetwork},
};
use qcf_server::registration::{Context, IntakeConfig, MailConfig, Registrar};
use tempfile::TempDir;
use tokio::{net::TcpListener, sync::mpsc::UnboundedSender};

pub const INTAKE_COUNT: usize = 4;
/// The provider signs mail to this address too, and it ends in a Maildir.
pub const COPY_RECIPIENT: &str = "copy@other.example";

/// Replaces a server's honest answer. `None` withholds it.
pub type Lie = Arc<
    dyn Fn(ServerIndex, &RegistrationRequest, RegistrationResponse) -> Option<RegistrationResponse>
        + Send
        + Sync,
>;

pub struct Fixture {
    pub ledger: Mutex<TestNetwork>,
    pub registrars: Vec<Registrar>,
    pub lies: Mutex<BTreeMap<ServerIndex, Lie>>,
    /// If set, it gets every submitted record, and no server answers.
    pub submission_sink: Mutex<Option<UnboundedSender<Submission>>>,
    pub sink_address: SocketAddr,
    pub intake_sockets: Vec<SocketAddr>,
    pub directory: TempDir,
}

pub fn parse_address(text: &str) -> Address {
    Address::parse(text).unwrap()
}

pub fn get_reporter() -> Address {
    parse_address("ada@news.example")
}

pub fn list_intakes() -> Vec<Address> {
    (0..INTAKE_COUNT)
        .map(|index| parse_address(&format!("register@server-{index}.example")))
        .collect()
}

pub fn query_mailbox(mailbox: u32) -> MailboxQuery {
    MailboxQuery(vec![LogId { period: 0, mailbox }])
}

impl Fixture {
    /// Starts in period 3, with `news.example` as the DKIM domain.
    pub async fn start(server_count: usize) -> Arc<Self> {
        Self::start_with_name_server(server_count, None).await
    }

    /// `name_server` replaces that of the sink.
    pub async fn start_with_name_server(
        server_count: usize,
        name_server: Option<SocketAddr>,
    ) -> Arc<Self> {
        let parameters = Parameters {
            challenge_difficulty: 64,
            record_difficulty: 64,
            dkim_domains: ["news.example".to_owned()].into(),
            intake_addresses: list_intakes(),
            ..Parameters::new(2)
        };
        let schedule = Schedule { start_ms: START_MS, period_ms: DEFAULT_PERIOD_MS };
        let mut ledger = TestNetwork::with_parameters(server_count, parameters, schedule, 1);
        ledger.time_ms += 3 * DEFAULT_PERIOD_MS + 3_600_000;

        let (directory, any_port) =
            (TempDir::new().unwrap(), SocketAddr::from(([127, 0, 0, 1], 0)));
        let mut intake_listeners = Vec::new();
        for _ in 0..INTAKE_COUNT {
            intake_listeners.push(TcpListener::bind(any_port).await.unwrap());
        }
        let intake_sockets: Vec<_> =
            intake_listeners.iter().map(|listener| listener.local_addr().unwrap()).collect();
        let mut provider = ProviderConfig {
            dns_listen: any_port,
            domains: vec!["news.example".to_owned()],
            routes: list_intakes().into_iter().zip(intake_sockets.clone()).collect(),
        };
        let copy_sink =
            MailSink::bind(SinkConfig::new(any_port, directory.path().join("mail"))).await.unwrap();
        provider.routes.insert(parse_address(COPY_RECIPIENT), copy_sink.get_smtp_address());
        tokio::spawn(copy_sink.serve());
        let config = SinkConfig {
            provider: Some(provider),
            ..SinkConfig::new(any_port, directory.path().join("mail"))
        };
        let sink = MailSink::bind(config).await.unwrap();
        let (sink_address, dns_address) =
            (sink.get_smtp_address(), sink.get_dns_address().unwrap());
        tokio::spawn(sink.serve());

        let mut registrars = Vec::new();
        let mut intake_listeners = intake_listeners.into_iter();
        for server in &ledger.servers {
            let mut config =
                MailConfig::for_sink(parse_address("qcf@server.example"), sink_address);
            config.dns.name_servers = vec![name_server.unwrap_or(dns_address)];
            let listener = intake_listeners.next();
            config.intake = listener.as_ref().map(|_| IntakeConfig {
                listen: any_port,
                hostname: "localhost".to_owned(),
                certificate_file: None,
                key_file: None,
            });
            let registrar = Registrar::new(&config, &server.identity_key).unwrap();
            if let Some((listener, intake)) = listener.zip(config.intake) {
                let network = Arc::new(ledger.network.clone());
                tokio::spawn(
                    registrar
                        .prepare_intake(listener, &intake, move || Some(network.clone()))
                        .unwrap(),
                );
            }
            registrars.push(registrar);
        }
        Arc::new(Self {
            ledger: Mutex::new(ledger),
            registrars,
            lies: Mutex::default(),
            submission_sink: Mutex::default(),
            sink_address,
            intake_sockets,
            directory,
        })
    }

    pub fn get_network(&self) -> Network {
        self.ledger.lock().network.clone()
    }

    pub fn advance_time(&self, seconds: u32) {
        self.ledger.lock().time_ms += u64::from(seconds) * 1000;
    }

    pub fn create_core(self: &Arc<Self>, timeout: Duration) -> Core {
        let timing = Timing { round_trip: Duration::from_millis(20), timeout, ..Timing::default() };
        Core::new(self.get_network(), self.clone(), timing)
    }

    pub fn watch_maildir(&self) -> MaildirCodes {
        MaildirCodes::new(get_maildir_path(&self.directory.path().join("mail"), &get_reporter()))
    }

    /// Waits until the reporter has `count` different codes.
    pub async fn read_codes(&self, count: usize) -> BTreeSet<Code> {
        let (mut source, mut codes) = (self.watch_maildir(), BTreeSet::new());
        while codes.len() < count {
            codes.extend(source.read_codes().await.unwrap().unwrap());
        }
        codes
    }

    /// Returns the number of challenge mails that the server at `index` has queued.
    pub async fn count_mails(&self, index: usize) -> u64 {
        while self.registrars[index].get_mail_statistics().pending > 0 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        self.registrars[index].get_mail_statistics().sent
    }

    /// Registers the reporter without a profile, and with a timeout that only a failing test
    /// reaches.
    pub async fn register(
        self: &Arc<Self>,
        proof: Proof<'_>,
        on_event: impl FnMut(Event) + Send,
    ) -> Result<Registered, RegisterError> {
        let operation = self.create_core(Duration::from_secs(60)).start_operation();
        operation.register(&get_reporter(), proof, &RegisterOptions::default(), on_event).await
    }

    #[track_caller]
    pub fn assert_keys(&self, registered: &Registered) {
        let keys = &registered.credential.keys;
        assert_eq!(keys.keys().copied().collect::<Vec<_>>(), [2, 3, 4, 5, 6, 7, 8]);
        for (period, key) in keys {
            assert_eq!(
                key.as_bytes(),
                self.ledger.lock().extract_key(*period, &get_reporter()).as_bytes()
            );
        }
    }

    /// Returns a claim of the reporter's address at the current time, and its device key.
    pub fn create_claim(&self, device_seed: u8) -> (Claim, ed25519::SigningKey) {
        let device_key = ed25519::SigningKey::from_bytes(&[device_seed; 32]);
        let time_s = to_seconds(self.ledger.lock().time_ms);
        (
            Claim {
                address: get_reporter(),
                device_key: device_key.get_public_key(),
                time_s,
                scope: Default::default(),
            },
            device_key,
        )
    }

    /// Returns the honest answer of the server at `index`.
    pub async fn call_registrar(
        &self,
        index: ServerIndex,
        claim: &Claim,
        step: Step,
    ) -> RegistrationResponse {
        let request = RegistrationRequest {
            epoch: self.get_network().get_config().epoch,
            claim: claim.clone(),
            step,
            delegation: None,
        };
        match self.handle_registration(index, request).await {
            Response::Registration(response) => response,
            response => panic!("unexpected {response:?}"),
        }
    }

    /// Appends the record of `submission`, and returns its receipt.
    pub fn append_record(&self, submission: &Submission) -> ReceiptProof {
        let (mut ledger, log, record) = (self.ledger.lock(), submission.log, submission.record);
        let records = ledger.logs.entry(log).or_default();
        if !records.contains(&record) {
            records.push(record);
        }
        let (position, length) = (
            records.iter().position(|other| *other == record).unwrap() as u64,
            records.len() as u64,
        );
        let (mut heads, _) = ledger.create_heads(&Nonce([0; 32]), &MailboxQuery(vec![log]));
        let path = ledger.create_page(log, length, position..position + 1).proof;
        ReceiptProof {
            checkpoint: heads.checkpoint,
            log,
            head: heads.proofs.pop().unwrap(),
            position,
            record,
            path,
        }
    }

    pub async fn answer_request(&self, server: &Descriptor, request: &Request) -> Response {
        let index =
            self.get_network().get_config().roster.find_index(&server.identity_key).unwrap();
        match Request::decode(&request.encode()).unwrap() {
            Request::Fresh(nonce, _) => {
                let ledger = self.ledger.lock();
                let (heads, proof) = ledger.create_heads(&nonce, &query_mailbox(0));
                Response::Fresh(heads, proof, ledger.prove_beacon())
            }
            Request::Submit(submission) => {
                assert!(self.ledger.lock().has_valid_work(&submission));
                let sink = self.submission_sink.lock().clone();
                if let Some(sink) = sink {
                    sink.send(*submission).unwrap();
                    return pending().await;
                }
                Response::Receipt(Box::new(self.append_record(&submission)))
            }
            Request::Registration(request) => self.answer_registration(index, &request).await,
            request => panic!("unexpected {request:?}"),
        }
    }

    async fn handle_registration(
        &self,
        index: ServerIndex,
        request: RegistrationRequest,
    ) -> Response {
        let context = {
            let ledger = self.ledger.lock();
            let server = &ledger.servers[usize::from(index)];
            let keys =
                RosterKeys { signing_key: server.signing_key.clone(), share: server.share.into() };
            Context {
                network: Arc::new(ledger.network.clone()),
                time_ms: ledger.time_ms,
                index,
                keys: Arc::new(keys),
                revocations: Default::default(),
            }
        };
        // The share index is the server's first index, which a change of the roster keeps.
        let first_index =
            context.network.get_config().roster.members[usize::from(index)].share_index;
        self.registrars[usize::from(first_index)].handle(request, context).await
    }

    async fn answer_registration(
        &self,
        index: ServerIndex,
        request: &RegistrationRequest,
    ) -> Response {
        let lie = self.lies.lock().get(&index).cloned();
        match (self.handle_registration(index, request.clone()).await, lie) {
            (Response::Registration(response), Some(lie)) => match lie(index, request, response) {
                Some(response) => Response::Registration(response),
                None => pending().await,
            },
            (response, _) => response,
        }
    }
}

#[async_trait]
impl Transport for Fixture {
    async fn connect(&self, _: &OperationContext) -> Result<(), TransportError> {
        Ok(())
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        _: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        let transitions = epochs.collect_transitions(&self.get_network());
        Ok(TransportResponse::from_response(Response::Transitions(transitions)))
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        _: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        let response = self.answer_request(server, request).await;
        Ok(TransportResponse::from_response(Response::decode(&response.encode()).unwrap()))
    }
}

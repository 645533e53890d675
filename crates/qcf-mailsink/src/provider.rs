//! A mail provider that signs submitted messages and forwards them to intake servers.

use std::{collections::HashMap, fmt::Display, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use mail_auth::{
    common::{crypto::Ed25519Key, headers::HeaderWriter},
    dkim::{DkimSigner, Done},
};
use qcf_mail::{
    inbound::Refusal,
    outbound::{SmtpClient, SmtpConfig},
};
use qcf_protocol::address::{Address, canonicalize_domain};
use tokio::time::timeout;

use crate::{ProviderConfig, SinkError};

/// Bounds the attempts that wait for a stalled intake server.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(15);
const SIGNED_HEADERS: [&str; 12] = [
    "From",
    "To",
    "Cc",
    "Reply-To",
    "Subject",
    "Date",
    "Message-ID",
    "In-Reply-To",
    "References",
    "Auto-Submitted",
    "Content-Type",
    "Content-Transfer-Encoding",
];

pub(crate) struct Provider {
    signers: HashMap<String, DkimSigner<Ed25519Key, Done>>,
    key_records: HashMap<String, String>,
    routes: HashMap<Address, Arc<SmtpClient>>,
}

impl Provider {
    /// Generates a key for each domain. Keys last as long as the process, and have a random
    /// selector so that no resolver's cache holds an earlier process's key.
    pub(crate) fn new(config: &ProviderConfig) -> Result<Self, SinkError> {
        let selector = format!("s{:08x}", rand::random::<u32>());
        let (mut signers, mut key_records) = (HashMap::new(), HashMap::new());
        for domain in &config.domains {
            let domain = canonicalize_domain(domain).map_err(describe_error)?;
            let key = Ed25519Key::generate_pkcs8()
                .and_then(|document| Ed25519Key::from_pkcs8_der(&document))
                .map_err(describe_error)?;
            let public_key = data_encoding::BASE64.encode(&key.public_key());
            key_records.insert(
                format!("{selector}._domainkey.{domain}."),
                format!("v=DKIM1; k=ed25519; p={public_key}"),
            );
            let signer = DkimSigner::from_key(key).domain(&domain).selector(&selector);
            signers.insert(domain, signer.headers(SIGNED_HEADERS));
        }
        let mut routes = HashMap::new();
        for (intake, &address) in &config.routes {
            let client = SmtpClient::new(&SmtpConfig::for_plaintext(address), "localhost");
            routes.insert(intake.clone(), Arc::new(client.map_err(describe_error)?));
        }
        Ok(Self { signers, key_records, routes })
    }

    /// Returns the TXT record of each key, by fully qualified name.
    pub(crate) fn get_key_records(&self) -> &HashMap<String, String> {
        &self.key_records
    }

    pub(crate) fn has_route(&self, recipient: &Address) -> bool {
        self.routes.contains_key(recipient)
    }

    /// Signs `message` for the sender's domain and offers it to all `intakes`. The provider has no
    /// queue, so the submission succeeds only if one of them accepts it.
    pub(crate) async fn forward(
        &self,
        sender: Option<&Address>,
        intakes: &[Address],
        message: &[u8],
    ) -> Result<(), Refusal> {
        let (sender, signer) = sender
            .and_then(|sender| Some((sender, self.signers.get(sender.get_domain())?)))
            .ok_or_else(|| Refusal::permanent("The provider does not host the sender's domain"))?;
        let signature =
            signer.sign(message).map_err(|_| Refusal::permanent("The message has no headers"))?;
        let signed_message: Arc<[u8]> = [signature.to_header().as_bytes(), message].concat().into();
        // The attempts are detached, so that a stalled intake server does not delay the reply and
        // the others still get their copy after the first has accepted.
        let mut attempts = FuturesUnordered::new();
        for (intake, client) in self.routes.iter().filter(|route| intakes.contains(route.0)) {
            let (sender, intake) = (sender.clone(), intake.clone());
            let (client, message) = (client.clone(), signed_message.clone());
            attempts.push(tokio::spawn(async move {
                timeout(FORWARD_TIMEOUT, client.send(&sender, &intake, &message)).await
            }));
        }
        let mut refusal = Refusal::temporary("No intake server is available");
        while let Some(attempt) = attempts.next().await {
            match attempt {
                Ok(Ok(Ok(()))) => return Ok(()),
                Ok(Ok(Err(error))) if !error.is_temporary() => {
                    refusal = Refusal::permanent("An intake server refused the message");
                }
                _ => {}
            }
        }
        Err(refusal)
    }
}

fn describe_error(error: impl Display) -> SinkError {
    SinkError::Provider(error.to_string())
}

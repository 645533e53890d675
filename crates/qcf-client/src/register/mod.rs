//! Registration: proving an address to each server, posting its notice, and collecting key shares.
//!
//! [`Client::register`] resumes from the profile and stores the keys there. [`Register::register`]
//! does the same without storage. `docs/reference/registration.md` describes the exchange.

mod attempt;
mod emails;
mod error;
mod exchange;
mod imap;
mod intake;
mod notice;
mod progress;
mod revocation;
mod run;
mod session;
mod shares;
mod source;
mod state;
mod storage;
mod tokens;
mod viability;
mod window;
mod work;

use std::{collections::BTreeSet, time::Duration};

use qcf_mail::proof::{MIN_RECIPIENT_COUNT, ProofText};
pub use qcf_mail::{
    TlsMode,
    code::Code,
    read::imap::{ImapConfig, ImapCredential, ImapError},
};
pub use qcf_protocol::registration::{DeviceName, DeviceNameError};
use qcf_protocol::{Address, Network, ReceiptProof, ServerIndex};
use tokio::time::sleep;

use self::{attempt::Attempt, revocation::merge_revocations};
pub use self::{
    attempt::UnfinishedRegistration,
    error::RegisterError,
    imap::ImapCodes,
    progress::Progress,
    source::{CodeSource, FixedCodes, MaildirCodes, SourceError},
};
use crate::{
    Client, Credential, Error, InputError, ProfileError, ProfileErrorKind, core::Operation,
};

/// What a user must know before she confirms [`RegisterOptions::revoke_others`].
pub const REVOCATION_WARNING: &str = "First secure your email account: change its password, end its other \
    sessions, and check its forwarding rules. Whoever can read your mail can register again. Revoking cuts \
    off every other device, also your own and your colleagues', until it registers again. For about seven \
    months, anyone who guesses this address can then see that it is registered, and when it revoked. Your \
    relay, or whoever watches your connection, can then tie that connection to the address, so use Tor or \
    one that nobody ties to you. A revoked device keeps what it has, and can still read and answer the \
    requests that were sent before.";

const PROXY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How the user proves that the address is theirs.
pub enum Proof<'a> {
    /// Each server mails a code, and the source supplies the codes that have arrived.
    Challenge(&'a mut dyn CodeSource),
    /// The user sends the one message of [`Event::SendEmail`]. The network must list the domain.
    Email,
}

#[derive(Clone, Debug)]
pub struct RegisterOptions {
    /// How long to wait for codes or for the email. Losing the quorum ends the wait earlier.
    pub proof_timeout: Duration,
    /// On resuming, asks the servers whose code is missing to mail it again.
    pub resend: bool,
    /// Discards the unfinished registration, whose codes then no longer work.
    pub restart: bool,
    /// What the address's other devices, and the servers, see. `None` keeps the profile's last name.
    pub device_name: Option<DeviceName>,
    /// Revokes every other device of the address, so that none reads a request whose send starts after this
    /// call has returned. Show [`REVOCATION_WARNING`] first. A call that resumes it needs this too, and
    /// needs new codes or a new email if an earlier call stopped after a block had its revocation.
    pub revoke_others: bool,
}

/// What a registration tells its user while it runs.
#[derive(Clone, Debug)]
pub enum Event {
    /// The user must send this message from the address. It is the same on resuming.
    SendEmail(ProofEmail),
    Progress(Progress),
}

/// The prefilled message of a one-email proof.
#[derive(Clone, Debug)]
pub struct ProofEmail {
    pub recipients: Vec<Address>,
    pub text: ProofText,
}

/// A finished registration.
pub struct Registered {
    pub credential: Credential,
    /// The number of servers whose shares were verified and combined.
    pub valid_share_count: usize,
    /// The servers that sent an invalid token or share, in ascending order.
    pub rejected_servers: Vec<ServerIndex>,
    /// Proves that the notice of this registration is in the address's mailbox.
    pub notice_receipt: ReceiptProof,
    /// The name in that notice.
    pub device_name: DeviceName,
}

/// Returns whether `network` accepts [`Proof::Email`] for the domain of `address`.
pub fn is_email_proof_available(network: &Network, address: &Address) -> bool {
    let parameters = &network.get_config().parameters;
    parameters.dkim_domains.contains(address.get_domain())
        && BTreeSet::from_iter(&parameters.intake_addresses).len() >= MIN_RECIPIENT_COUNT
}

impl Default for RegisterOptions {
    fn default() -> Self {
        // Greylisting delays mail by up to ten minutes.
        Self {
            proof_timeout: Duration::from_secs(900),
            resend: false,
            restart: false,
            device_name: None,
            revoke_others: false,
        }
    }
}

impl ProofEmail {
    pub fn build_mailto_link(&self) -> String {
        self.text.build_mailto_link(&self.recipients)
    }
}

/// Registration without a profile.
pub trait Register {
    /// Registers `address` under a new device key, and returns the keys without storing them.
    fn register(
        &self,
        address: &Address,
        proof: Proof<'_>,
        options: &RegisterOptions,
        on_event: impl FnMut(Event) + Send,
    ) -> impl Future<Output = Result<Registered, RegisterError>> + Send;
}

impl Register for Operation {
    async fn register(
        &self,
        address: &Address,
        proof: Proof<'_>,
        options: &RegisterOptions,
        on_event: impl FnMut(Event) + Send,
    ) -> Result<Registered, RegisterError> {
        Ok(run::run_registration(self, None, address, proof, options, on_event).await?.0)
    }
}

impl Client {
    /// Registers `address`, or renews its keys, and stores them in the profile. The next fetch reads the notice
    /// archive, so that [`Profile::list_devices`](crate::Profile::list_devices) has the earlier devices.
    ///
    /// After an error, a cancellation or a kill, a call within a day continues with the codes that
    /// were collected. So an app may call it with no codes to have them mailed, and again with the
    /// text that the user pastes.
    pub async fn register(
        &self,
        address: &Address,
        proof: Proof<'_>,
        options: &RegisterOptions,
        on_event: impl FnMut(Event) + Send,
    ) -> Result<Registered, Error> {
        self.check_proxy().await?;
        let profile = self.get_profile();
        let registered_address = profile.run_blocking(|profile| profile.get_address()).await?;
        merge_revocations(profile, self.get_core()).await?;
        if registered_address.is_some_and(|registered| registered != *address) {
            return Err(InputError::OtherAddress.into());
        }
        let register = async {
            let operation = self.get_core().start_operation();
            tokio::select! {
                biased;
                result = run::run_registration(&operation, Some(profile), address, proof, options, on_event) => Ok(result?),
                error = self.wait_for_proxy() => Err(error),
            }
        };
        let (registered, claim) = self.store_transitions_during(register).await?;
        let (network, credential) = (self.get_core().get_network(), registered.credential.clone());
        let name = registered.device_name.clone();
        merge_revocations(profile, self.get_core()).await?;
        profile
            .run_blocking(move |profile| {
                profile.store_registration(&network, &credential, Some(name.as_str()))
            })
            .await?;
        Attempt::delete_finished(profile, claim).await?;
        Ok(registered)
    }

    /// Returns once the profile has got a proxy that this client lacks.
    async fn wait_for_proxy(&self) -> Error {
        loop {
            sleep(PROXY_CHECK_INTERVAL).await;
            if let Err(
                error @ Error::Profile(ProfileError {
                    kind: ProfileErrorKind::ProxyRequired, ..
                }),
            ) = self.check_proxy().await
            {
                return error;
            }
        }
    }
}

//! DNS lookups for DKIM keys and for the records that providers require of a sender.

mod spf;

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use futures::future::select_ok;
use mail_auth::hickory_resolver::{
    TokioResolver,
    config::{ConnectionConfig, NameServerConfig, ResolverConfig, ResolverOpts},
    net::runtime::TokioRuntimeProvider,
    proto::rr::{Name, RData, RecordType},
    system_conf::read_system_conf,
};
use serde::{Deserialize, Serialize};

pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// RFC 7208, 4.6.4.
const SPF_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ResolverSettings {
    /// Recursive DNS servers. If empty, the system's are used.
    pub name_servers: Vec<SocketAddr>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot create the DNS resolver: {0}")]
pub struct ResolverError(String);

#[derive(Debug, thiserror::Error)]
#[error("no name server answered the DNS query")]
pub struct LookupError;

/// Queries every name server, and takes the first answer that is not a failure. One resolver of the
/// library for all name servers would stop at the first REFUSED. Answers are cached in memory for
/// their time to live.
pub struct Resolver(pub(crate) Vec<TokioResolver>);

impl Resolver {
    pub fn new(settings: &ResolverSettings) -> Result<Self, ResolverError> {
        let (servers, options) = if settings.name_servers.is_empty() {
            let (config, options) =
                read_system_conf().map_err(|error| ResolverError(error.to_string()))?;
            (config.name_servers().to_vec(), options)
        } else {
            let servers = settings.name_servers.iter().map(describe_name_server).collect();
            (servers, ResolverOpts::default())
        };
        if servers.is_empty() {
            return Err(ResolverError("the system lists no name server".into()));
        }
        let build = |server| {
            let config = ResolverConfig::from_parts(None, Vec::new(), vec![server]);
            let builder =
                TokioResolver::builder_with_config(config, TokioRuntimeProvider::default());
            let resolver = builder.with_options(options.clone()).build();
            resolver.map_err(|error| ResolverError(error.to_string()))
        };
        servers.into_iter().map(build).collect::<Result<_, _>>().map(Self)
    }

    /// Returns each TXT record of `name`, with its strings concatenated.
    pub async fn look_up_text(&self, name: &str) -> Result<Vec<String>, LookupError> {
        Ok(extract_texts(self.look_up(name, RecordType::TXT).await?))
    }

    /// Returns the SPF records of `domain`. A valid policy has one.
    pub async fn look_up_spf(&self, domain: &str) -> Result<Vec<String>, LookupError> {
        Ok(spf::extract_policies(self.look_up(domain, RecordType::TXT).await?))
    }

    /// Returns whether the SPF policy of `domain` authorizes `ip`, or `None` if it has no policy. No
    /// query names a user.
    pub async fn evaluate_spf(
        &self,
        domain: &str,
        ip: IpAddr,
    ) -> Result<Option<bool>, LookupError> {
        let evaluation = spf::evaluate_policy(self, domain, ip);
        tokio::time::timeout(SPF_TIMEOUT, evaluation).await.map_err(|_| LookupError)?
    }

    /// Returns whether a PTR record of `ip` names a host that has this address.
    pub async fn has_confirmed_name(&self, ip: IpAddr) -> Result<bool, LookupError> {
        let kind = if ip.is_ipv4() { RecordType::A } else { RecordType::AAAA };
        for record in self.look_up(&Name::from(ip).to_ascii(), RecordType::PTR).await? {
            let RData::PTR(host) = record else { continue };
            let addresses = self.look_up(&host.0.to_ascii(), kind).await?;
            if addresses.iter().any(|address| address.ip_addr() == Some(ip)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

trait RecordSource: Sync {
    /// Returns no record if `name` is invalid or does not exist.
    fn look_up(
        &self,
        name: &str,
        kind: RecordType,
    ) -> impl Future<Output = Result<Vec<RData>, LookupError>> + Send;
}

impl RecordSource for Resolver {
    async fn look_up(&self, name: &str, kind: RecordType) -> Result<Vec<RData>, LookupError> {
        let Ok(mut name) = Name::from_str_relaxed(name) else { return Ok(Vec::new()) };
        name.set_fqdn(true);
        let name = &name;
        let query = |resolver: TokioResolver| async move {
            match resolver.lookup(name.clone(), kind).await {
                // The answer also holds the aliases that led to the records.
                Ok(lookup) => {
                    let records = lookup.answers().iter().map(|record| &record.data);
                    Ok(records.filter(|data| data.record_type() == kind).cloned().collect())
                }
                Err(error) if error.is_no_records_found() => Ok(Vec::new()),
                Err(_) => Err(LookupError),
            }
        };
        let queries: Vec<_> = self.0.iter().cloned().map(query).map(Box::pin).collect();
        let answer = tokio::time::timeout(LOOKUP_TIMEOUT, select_ok(queries)).await;
        Ok(answer.map_err(|_| LookupError)??.0)
    }
}

fn extract_texts(records: Vec<RData>) -> Vec<String> {
    let get_text = |record| match record {
        RData::TXT(text) => Some(String::from_utf8_lossy(&text.txt_data.concat()).into_owned()),
        _ => None,
    };
    records.into_iter().filter_map(get_text).collect()
}

fn describe_name_server(address: &SocketAddr) -> NameServerConfig {
    let mut connections = vec![ConnectionConfig::udp(), ConnectionConfig::tcp()];
    connections.iter_mut().for_each(|connection| connection.port = address.port());
    NameServerConfig::new(address.ip(), true, connections)
}

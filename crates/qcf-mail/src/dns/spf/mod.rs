//! Evaluation of an SPF policy (RFC 7208, section 4).
//!
//! `mail-auth` ends its evaluation at the innermost `include` and takes the first record that parses,
//! so it reports a pass where the RFC gives another result.

mod macros;
mod record;
#[cfg(test)]
mod tests;

use std::net::IpAddr;

use futures::{FutureExt, future::BoxFuture};
use mail_auth::hickory_resolver::proto::rr::{Name, RData, RecordType};

use self::{
    macros::DomainSpec,
    record::{Mechanism, PrefixLengths, Record},
};
use super::{LookupError, RecordSource, extract_texts};

/// The terms that query the DNS, and the names of one `mx` or `ptr` (RFC 7208, 4.6.4).
const MAX_QUERY_COUNT: usize = 10;
/// The terms whose query has no answer (RFC 7208, 4.6.4).
const MAX_VOID_QUERY_COUNT: usize = 2;

enum SpfError {
    Temporary,
    /// The RFC's `permerror`, or a result that depends on a value that no query may reveal.
    Permanent,
}

struct Evaluation<'a, S> {
    source: &'a S,
    sender_domain: &'a str,
    ip: IpAddr,
    query_count: usize,
    void_query_count: usize,
}

/// Returns whether the result is `pass`, or `None` if `domain` has no policy.
pub(super) async fn evaluate_policy(
    source: &impl RecordSource,
    domain: &str,
    ip: IpAddr,
) -> Result<Option<bool>, LookupError> {
    let ip = ip.to_canonical();
    let mut evaluation =
        Evaluation { source, sender_domain: domain, ip, query_count: 0, void_query_count: 0 };
    match evaluation.check_host(domain.to_owned()).await {
        Ok(result) => Ok(result),
        Err(SpfError::Permanent) => Ok(Some(false)),
        Err(SpfError::Temporary) => Err(LookupError),
    }
}

/// Returns the SPF records among the TXT `records`.
pub(super) fn extract_policies(records: Vec<RData>) -> Vec<String> {
    let mut texts = extract_texts(records);
    texts.retain(|text| text.split(' ').next().is_some_and(|it| it.eq_ignore_ascii_case("v=spf1")));
    texts
}

impl<S: RecordSource> Evaluation<'_, S> {
    fn check_host(&mut self, domain: String) -> BoxFuture<'_, Result<Option<bool>, SpfError>> {
        async move {
            let policies = extract_policies(self.source.look_up(&domain, RecordType::TXT).await?);
            let record = match &policies[..] {
                [] => return Ok(None),
                [policy] => Record::parse(policy).ok_or(SpfError::Permanent)?,
                _ => return Err(SpfError::Permanent),
            };
            for directive in &record.directives {
                if self.match_mechanism(&directive.mechanism, &domain).await? {
                    return Ok(Some(directive.is_pass));
                }
            }
            match &record.redirect {
                Some(target) => self.check_other_domain(target, &domain).await.map(Some),
                None => Ok(Some(false)),
            }
        }
        .boxed()
    }

    /// Evaluates the target of an `include` or a `redirect`, which must have a policy.
    async fn check_other_domain(
        &mut self,
        target: &DomainSpec,
        domain: &str,
    ) -> Result<bool, SpfError> {
        let name = self.start_query(Some(target), domain)?;
        self.check_host(name).await?.ok_or(SpfError::Permanent)
    }

    async fn match_mechanism(
        &mut self,
        mechanism: &Mechanism,
        domain: &str,
    ) -> Result<bool, SpfError> {
        match mechanism {
            Mechanism::All => Ok(true),
            Mechanism::Network(address, lengths) => Ok(lengths.has_same_prefix(*address, self.ip)),
            Mechanism::Include(target) => self.check_other_domain(target, domain).await,
            Mechanism::Exists(target) => {
                let name = self.start_query(Some(target), domain)?;
                Ok(!self.look_up_term(&name, RecordType::A).await?.is_empty())
            }
            Mechanism::A(target, lengths) => {
                let name = self.start_query(target.as_ref(), domain)?;
                let records = self.look_up_term(&name, self.get_address_type()).await?;
                Ok(self.contains_client(&records, *lengths))
            }
            Mechanism::Mx(target, lengths) => {
                let name = self.start_query(target.as_ref(), domain)?;
                let hosts = self.look_up_hosts(&name, RecordType::MX).await?;
                if hosts.len() > MAX_QUERY_COUNT {
                    return Err(SpfError::Permanent);
                }
                self.match_hosts(&hosts, *lengths).await
            }
            Mechanism::Ptr(target) => {
                let name = self.start_query(target.as_ref(), domain)?;
                let suffix = format!(".{}.", name.to_ascii_lowercase());
                let reverse_name = Name::from(self.ip).to_ascii();
                let mut hosts = self.look_up_hosts(&reverse_name, RecordType::PTR).await?;
                hosts.truncate(MAX_QUERY_COUNT);
                hosts.retain(|host| host.ends_with(&suffix) || *host == suffix[1..]);
                self.match_hosts(&hosts, PrefixLengths::default()).await
            }
        }
    }

    /// Counts a term that queries the DNS, and returns its name, which is `domain` by default.
    fn start_query(
        &mut self,
        target: Option<&DomainSpec>,
        domain: &str,
    ) -> Result<String, SpfError> {
        self.query_count += 1;
        let name = match target {
            Some(target) => target.expand_macros(domain, self.sender_domain, self.ip),
            None => Some(domain.to_owned()),
        };
        name.filter(|_| self.query_count <= MAX_QUERY_COUNT).ok_or(SpfError::Permanent)
    }

    async fn look_up_term(&mut self, name: &str, kind: RecordType) -> Result<Vec<RData>, SpfError> {
        let records = self.source.look_up(name, kind).await?;
        self.void_query_count += usize::from(records.is_empty());
        (self.void_query_count <= MAX_VOID_QUERY_COUNT)
            .then_some(records)
            .ok_or(SpfError::Permanent)
    }

    /// Returns the lower-case, fully qualified names in the MX or PTR records of `name`.
    async fn look_up_hosts(
        &mut self,
        name: &str,
        kind: RecordType,
    ) -> Result<Vec<String>, SpfError> {
        let get_host = |record| match record {
            RData::MX(record) => Some(record.exchange),
            RData::PTR(record) => Some(record.0),
            _ => None,
        };
        let hosts = self.look_up_term(name, kind).await?.into_iter().filter_map(get_host);
        Ok(hosts.map(|host| host.to_lowercase().to_ascii()).collect())
    }

    async fn match_hosts(
        &self,
        hosts: &[String],
        lengths: PrefixLengths,
    ) -> Result<bool, SpfError> {
        for host in hosts {
            let records = self.source.look_up(host, self.get_address_type()).await?;
            if self.contains_client(&records, lengths) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn contains_client(&self, records: &[RData], lengths: PrefixLengths) -> bool {
        let mut addresses = records.iter().filter_map(RData::ip_addr);
        addresses.any(|address| lengths.has_same_prefix(address, self.ip))
    }

    fn get_address_type(&self) -> RecordType {
        if self.ip.is_ipv4() { RecordType::A } else { RecordType::AAAA }
    }
}

impl From<LookupError> for SpfError {
    fn from(_: LookupError) -> Self {
        Self::Temporary
    }
}

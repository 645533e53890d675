//! The mail settings of a cluster. The sink takes all mail, and plays the provider of the DKIM
//! domains.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result};
use qcf_mailsink::{ProviderConfig, SinkConfig};
use qcf_protocol::Address;
use qcf_server::registration::{IntakeConfig, MailConfig};

use super::{
    spec::ClusterSpec,
    topology::{Endpoint, Topology},
};

/// Makes the servers that have an intake endpoint the intake servers, if `spec` lists a DKIM
/// domain.
pub(super) fn add_intake_addresses(spec: &mut ClusterSpec, topology: &Topology) -> Result<()> {
    let intakes = list_intakes(spec, topology)?;
    spec.parameters.intake_addresses = intakes.into_iter().map(|(address, _)| address).collect();
    Ok(())
}

pub(super) fn configure_server_mail(
    spec: &ClusterSpec,
    topology: &Topology,
    index: usize,
) -> Result<MailConfig> {
    let sender = Address::parse(&format!("server-{index}@qcf.example"))?;
    let mut config = MailConfig::for_sink(sender, topology.sink_smtp.listen);
    if let Some((smtp, (host, _))) =
        config.smtp.as_mut().zip(topology.sink_smtp.advertised.rsplit_once(':'))
    {
        smtp.host = host.to_owned();
    }
    config.dns.name_servers = vec![parse_endpoint(&topology.sink_dns)?];
    config.intake = get_intake(spec, topology, index).map(|endpoint| IntakeConfig {
        listen: endpoint.listen,
        hostname: format!("server-{index}.example"),
        certificate_file: None,
        key_file: None,
    });
    Ok(config)
}

pub(super) fn configure_sink(
    spec: &ClusterSpec,
    topology: &Topology,
    maildir_root: PathBuf,
) -> Result<SinkConfig> {
    let provider = ProviderConfig {
        dns_listen: topology.sink_dns.listen,
        domains: spec.parameters.dkim_domains.iter().cloned().collect(),
        routes: list_intakes(spec, topology)?.into_iter().collect(),
    };
    let provider = Some(provider).filter(|provider| !provider.domains.is_empty());
    Ok(SinkConfig { provider, ..SinkConfig::new(topology.sink_smtp.listen, maildir_root) })
}

/// Returns the mail address and the SMTP address of each intake server.
fn list_intakes(spec: &ClusterSpec, topology: &Topology) -> Result<Vec<(Address, SocketAddr)>> {
    let intakes = (0..topology.servers.len())
        .filter_map(|index| Some((index, get_intake(spec, topology, index)?)));
    intakes
        .map(|(index, endpoint)| {
            Ok((
                Address::parse(&format!("register@server-{index}.example"))?,
                parse_endpoint(endpoint)?,
            ))
        })
        .collect()
}

fn get_intake<'a>(
    spec: &ClusterSpec,
    topology: &'a Topology,
    index: usize,
) -> Option<&'a Endpoint> {
    topology.servers[index].intake.as_ref().filter(|_| !spec.parameters.dkim_domains.is_empty())
}

fn parse_endpoint(endpoint: &Endpoint) -> Result<SocketAddr> {
    let advertised = &endpoint.advertised;
    advertised
        .parse()
        .with_context(|| format!("mail endpoint {advertised} is not of the form ip:port"))
}

//! Checks that the SMTP relay takes a mail, and the DNS records that providers require of a sender.

use std::{net::IpAddr, time::SystemTime};

use anyhow::{Context, Result};
use clap::Args;
use qcf_ceremony::KeyDirectory;
use qcf_mail::{challenge::build_probe_mail, dns::Resolver, outbound::SmtpClient};
use qcf_protocol::Address;
use qcf_server::{
    config::ServerConfig,
    registration::{MailConfig, Registrar},
};

use super::{CheckResult, CheckStatus};

/// The top-level domains of rehearsals, which the public DNS does not hold (RFC 2606).
const RESERVED_SUFFIXES: [&str; 4] = [".example", ".test", ".invalid", ".localhost"];

#[derive(Args)]
pub struct MailArguments {
    /// Send the probe mail to ADDRESS [default: mail.sender]
    #[arg(long, value_name = "ADDRESS")]
    probe_to: Option<Address>,
    /// Also look up the key with which the SMTP relay signs
    #[arg(long, value_name = "SELECTOR")]
    dkim_selector: Option<String>,
    /// Also check SPF and reverse DNS for an address from which the SMTP relay sends; may be repeated
    #[arg(long, value_name = "IP")]
    sending_ip: Vec<IpAddr>,
}

impl MailArguments {
    pub(super) async fn check_delivery(&self, config: &ServerConfig) -> CheckResult {
        Registrar::new(&config.mail, &KeyDirectory::open(&config.key_directory)?.load_identity()?)?;
        let (Some(smtp), Some(sender)) = (&config.mail.smtp, &config.mail.sender) else {
            return Ok((
                CheckStatus::Warning,
                "mail.smtp is not set, so no challenge mail is sent".into(),
            ));
        };
        let recipient = self.probe_to.as_ref().unwrap_or(sender);
        let route =
            format!("a probe mail to {} through {}:{}", recipient.as_str(), smtp.host, smtp.port);
        let probe = build_probe_mail(sender, recipient, SystemTime::now());
        let client = SmtpClient::new(smtp, sender.get_domain())?;
        client
            .send(sender, recipient, &probe)
            .await
            .with_context(|| format!("cannot send {route}"))?;
        Ok((CheckStatus::Ok, format!("sent {route}")))
    }

    /// Gives only warnings, because the relay may rewrite the sender.
    pub(super) async fn check_dns(&self, config: &MailConfig) -> CheckResult {
        let Some(domain) = config.sender.as_ref().map(Address::get_domain) else {
            return Ok((CheckStatus::Ok, "not checked: mail.sender is not set".into()));
        };
        let is_reserved = RESERVED_SUFFIXES.iter().any(|suffix| domain.ends_with(suffix));
        if is_reserved && config.dns.name_servers.is_empty() {
            return Ok((CheckStatus::Ok, format!("not checked: {domain} is a reserved name")));
        }
        let find_problems =
            async { self.find_dns_problems(&Resolver::new(&config.dns)?, domain).await };
        Ok(match find_problems.await {
            Ok(problems) if problems.is_empty() => {
                let key = if self.dkim_selector.is_some() { " and a DKIM key" } else { "" };
                (CheckStatus::Ok, format!("{domain} has an SPF record, a DMARC policy{key}"))
            }
            Ok(problems) => (
                CheckStatus::Warning,
                format!("providers may refuse the mail: {}", problems.join("; ")),
            ),
            Err(error) => (CheckStatus::Warning, format!("not checked: {error}")),
        })
    }

    async fn find_dns_problems(&self, resolver: &Resolver, domain: &str) -> Result<Vec<String>> {
        let mut problems = Vec::new();
        let spf_count = resolver.look_up_spf(domain).await?.len();
        if spf_count != 1 {
            problems.push(format!("{domain} has {spf_count} SPF records, expected 1"));
        }
        if !has_dmarc_policy(resolver, domain).await? {
            problems.push(format!("_dmarc.{domain} needs exactly 1 DMARC record"));
        }
        if let Some(selector) = &self.dkim_selector {
            let name = format!("{selector}._domainkey.{domain}");
            let records = resolver.look_up_text(&name).await?;
            let mut tags = records.iter().flat_map(|record| record.split(';'));
            if !tags.any(|tag| tag.trim().strip_prefix("p=").is_some_and(|key| !key.is_empty())) {
                problems.push(format!("{name} has no DKIM key"));
            }
        }
        for &ip in &self.sending_ip {
            if resolver.evaluate_spf(domain, ip).await? == Some(false) {
                problems.push(format!(
                    "the SPF record of {domain} does not authorize {ip}, unless by a macro of the \
                     sender or the host name, which this check cannot expand"
                ));
            }
            if !resolver.has_confirmed_name(ip).await? {
                problems.push(format!("{ip} has no PTR record whose name resolves to it"));
            }
        }
        Ok(problems)
    }
}

/// A domain without a record has the policy of the closest parent that has one.
async fn has_dmarc_policy(resolver: &Resolver, mut domain: &str) -> Result<bool> {
    while let Some((_, parent)) = domain.split_once('.') {
        let records = resolver.look_up_text(&format!("_dmarc.{domain}")).await?;
        match records.iter().filter(|record| record.starts_with("v=DMARC1")).count() {
            0 => domain = parent,
            count => return Ok(count == 1),
        }
    }
    Ok(false)
}

#[cfg(all(test, feature = "local-cluster"))]
mod tests {
    use tokio::net::UdpSocket;

    use super::*;

    #[tokio::test]
    async fn each_missing_dns_record_is_named() {
        let records = [
            ("mail.good.example.", "v=spf1 ip4:127.0.0.1 -all\nverification=1"),
            ("_dmarc.good.example.", "v=DMARC1; p=reject"),
            ("main._domainkey.mail.good.example.", "v=DKIM1; p=AAAA"),
            ("bad.example.", "v=spf1 mx -all\nv=spf1 a -all"),
            ("main._domainkey.bad.example.", "v=DKIM1; p="),
        ];
        let records = records.map(|(name, text)| (name.into(), text.into())).into();
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut config = MailConfig::default();
        config.dns.name_servers.push(socket.local_addr().unwrap());
        tokio::spawn(async move { qcf_mailsink::dns::serve_text_records(&socket, &records).await });
        let check_sender = async |sender: &str, ip: &str| {
            let (dkim_selector, sending_ip) = (Some("main".into()), vec![ip.parse().unwrap()]);
            let config = MailConfig { sender: sender.parse().ok(), ..config.clone() };
            MailArguments { probe_to: None, dkim_selector, sending_ip }
                .check_dns(&config)
                .await
                .unwrap()
        };
        // The resolver library answers for loopback addresses itself.
        let (status, detail) = check_sender("qcf@mail.good.example", "127.0.0.1").await;
        assert_eq!(status, CheckStatus::Ok, "{detail}");
        let (status, detail) = check_sender("qcf@bad.example", "192.0.2.1").await;
        assert_eq!(status, CheckStatus::Warning);
        for expected in [
            "2 SPF records",
            "1 DMARC record",
            "no DKIM key",
            "no PTR record",
            "does not authorize",
        ] {
            assert!(detail.contains(expected), "{detail}");
        }
    }
}

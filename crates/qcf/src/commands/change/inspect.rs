//! Shows how a proposal differs from the current configuration, and what it still needs.

use qcf_ceremony::ChangeFile;
use qcf_protocol::{
    Descriptor, Network, Parameters,
    roster::{get_fault_limit, get_quorum},
};
use serde_json::json;

use crate::{
    commands::ceremony::{describe_server, parameters::describe_parameters},
    describe::format_time,
    outcome::{CommandResult, OrBadInput, Report},
};

pub fn describe_change(file: &ChangeFile, trusted: &Network) -> CommandResult {
    let network = file.verify_proposal(trusted).or_bad_input()?;
    let approvals = file.verify_approvals(&network).or_bad_input()?;
    let (current, proposal) = (network.get_config(), file.get_proposal());
    let old_servers: Vec<_> =
        current.roster.members.iter().map(|member| member.descriptor.clone()).collect();
    let new_servers = proposal.descriptors.as_ref().unwrap_or(&old_servers);
    let (old_lines, new_lines) =
        (describe_parameters(&current.parameters), describe_parameters(&proposal.parameters));
    // The first agreed list of relays replaces that of the network file.
    let mut effective = current.parameters.clone();
    if effective.relays.is_empty() && !proposal.parameters.relays.is_empty() {
        effective.relays = network.get_relays().to_vec();
    }
    let removed = [
        list_servers_missing_from(&old_servers, new_servers),
        list_missing_from(&describe_parameters(&effective), &new_lines),
    ]
    .concat();
    let added = [
        list_servers_missing_from(new_servers, &old_servers),
        list_missing_from(&new_lines, &old_lines),
    ]
    .concat();

    let quorum = current.roster.get_quorum();
    let next_step = match approvals.len() >= quorum {
        false => "approve",
        true => file.build_change(trusted).or_bad_input().map(|_| "submit")?,
    };
    let next_step = if proposal.expiry_ms.is_some() { next_step } else { "propose" };
    let mut lines =
        vec![format!("Proposal for epoch {} of network {}", proposal.epoch, network.get_id())];
    lines.extend(removed.iter().map(|line| format!("- {line}")));
    lines.extend(added.iter().map(|line| format!("+ {line}")));
    lines.extend(describe_upgrade(&current.parameters, &proposal.parameters));
    if let Some(servers) = &proposal.descriptors {
        lines.push(format!("The servers reshare the master key to {} servers.", servers.len()));
        let (old_limit, new_limit) =
            (current.roster.get_fault_limit(), get_fault_limit(servers.len()));
        if new_limit < old_limit {
            lines.push(format!(
                "The number of servers that may be faulty falls from {old_limit} to {new_limit}. \
                 The change applies only if {} of the {} servers take part. Otherwise remove fewer at a time.",
                get_quorum(servers.len()).max(old_limit + 1 + new_limit),
                servers.len(),
            ));
        }
    }
    lines.push(match proposal.expiry_ms {
        Some(expiry_ms) => format!("Expires: {}", format_time(expiry_ms)),
        None => "Expires: never, because release 0.1 wrote it. Servers refuse it.".into(),
    });
    lines.push(format!("Approvals: {} of the {quorum} needed", approvals.len()));
    if approvals.len() < quorum {
        let pending =
            old_servers.iter().zip(0..).filter(|(_, index)| !approvals.contains_key(index));
        let names: Vec<_> = pending.map(|(server, _)| server.name.as_str()).collect();
        lines.push(format!("Not approved by: {}", names.join(", ")));
    }
    let digest = file.compute_short_digest().to_string();
    lines.push(format!("Next step: qcf change {next_step}\n\nDigest: {digest}"));
    let json = json!({
        "digest": digest, "epoch": proposal.epoch, "removed": removed, "added": added,
        "reshare": proposal.descriptors.is_some(), "approvers": Vec::from_iter(approvals.keys()),
        "quorum": quorum, "next_step": next_step, "expiry_ms": proposal.expiry_ms,
    });
    Ok(Report::new(json, lines.join("\n")))
}

/// Returns what approvers must know of the change that makes the servers mix.
fn describe_upgrade(current: &Parameters, proposed: &Parameters) -> Vec<String> {
    if current.has_server_mixing || !proposed.has_server_mixing {
        return Vec::new();
    }
    let mut lines =
        vec!["From this change on, the servers mix. No later change can undo that.".into()];
    let get_cover =
        |it: &Parameters| f64::from(it.slot_s) * f64::from(it.cover_per_mailbox_per_hour) / 3600.0;
    if !current.is_legacy() {
        lines.push(format!(
            "A mailbox gets {:.3} cover records in a slot of {} s, in place of {:.3} from two mixes in {} s.",
            get_cover(proposed), proposed.slot_s, 2.0 * get_cover(current), current.slot_s
        ));
    }
    if !current.mixes.is_empty() {
        lines.push("The mixes have not been drained: a send that one still holds when it stops is not delivered.".into());
    }
    lines
}

fn list_servers_missing_from(servers: &[Descriptor], others: &[Descriptor]) -> Vec<String> {
    let missing = servers.iter().enumerate().filter(|(_, server)| !others.contains(server));
    missing.map(|(index, server)| format!("server {index}: {}", describe_server(server))).collect()
}

fn list_missing_from(lines: &[String], others: &[String]) -> Vec<String> {
    lines.iter().filter(|line| !others.contains(line)).cloned().collect()
}

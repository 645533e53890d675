//! `qcf cluster status`.

use qcf_protocol::roster::get_quorum;

use crate::{
    cluster::{Cluster, ServerStatus},
    outcome::{CommandResult, Report},
    terminal::{format_optional, format_table},
};

pub fn run(cluster: &Cluster) -> CommandResult {
    let status = cluster.get_status_with_leader()?;
    let mut rows = vec![["SERVER", "STATE", "HEIGHT", "PID", "LOG"].map(String::from).into()];
    rows.extend(status.servers.iter().map(format_row));
    let text = format!(
        "{}\n\nActive: {} of {} servers; a quorum is {}. Leader: {}.\n\
         Relays running: {} of {}. Mail sink: {}.",
        format_table(&rows),
        status.count_active(),
        status.servers.len(),
        get_quorum(status.servers.len()),
        format_optional(status.leader),
        status.relays.iter().filter(|relay| relay.pid.is_some()).count(),
        status.relays.len(),
        if status.mail_sink.pid.is_some() { "running" } else { "down" },
    );
    Ok(Report::new(status, text))
}

fn format_row(server: &ServerStatus) -> Vec<String> {
    vec![
        server.index.to_string(),
        format!("{:?}", server.state).to_lowercase(),
        format_optional(server.height),
        format_optional(server.pid),
        server.log_file.display().to_string(),
    ]
}

//! Reads a server's loopback admin endpoint.

use std::{net::SocketAddr, time::Duration};

use anyhow::Result;
use serde::de::DeserializeOwned;

/// A paused server accepts the connection and never answers.
const TIMEOUT: Duration = Duration::from_secs(2);

pub fn fetch_status<T: DeserializeOwned>(admin_address: SocketAddr) -> Result<T> {
    Ok(serde_json::from_str(&fetch_text(admin_address, "/status")?)?)
}

pub fn fetch_text(admin_address: SocketAddr, path: &str) -> Result<String> {
    // A proxy from the environment cannot reach this host's loopback interface.
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT)).build();
    let mut response = config.new_agent().get(format!("http://{admin_address}{path}")).call()?;
    Ok(response.body_mut().read_to_string()?)
}

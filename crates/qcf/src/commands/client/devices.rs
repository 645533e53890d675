//! `qcf devices`.

use clap::Args;
use qcf_client::Device;
use serde_json::json;

use super::{
    completeness::REVOCATION_COMMAND,
    context::{ProfileArguments, convert_error},
};
use crate::{
    describe::{
        UNKNOWN_DEVICE_ADVICE, describe_completeness, describe_device, describe_device_list,
        describe_exposure, describe_revoking_device, format_time,
    },
    outcome::{CommandResult, Report},
};

#[derive(Args)]
pub struct Arguments {
    /// Mark a device as yours or a colleague's. Compare the ID with `qcf devices` on that device,
    /// because anyone can choose any name
    #[arg(long, value_name = "ID")]
    trust: Vec<String>,
    /// Undo --trust
    #[arg(long, value_name = "ID", conflicts_with = "trust")]
    distrust: Vec<String>,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub fn run(arguments: Arguments) -> CommandResult {
    arguments.profile.warn_if_new();
    let profile = arguments.profile.open_profile()?;
    for (ids, is_own) in [(&arguments.trust, true), (&arguments.distrust, false)] {
        if !ids.is_empty() {
            profile.mark_devices(ids, is_own).map_err(convert_error)?;
        }
    }
    let completeness = profile.get_completeness().map_err(convert_error)?;
    let devices = profile.list_devices().map_err(convert_error)?;
    let encode_device = |device: &Device| {
        json!({
            "id": device.label.id,
            "name": device.label.name,
            "is_own": device.is_own,
            "is_this_profile": device.is_this_profile,
            "is_revoked": device.is_revoked,
            "may_have_later_keys": device.may_have_later_keys,
            "time_ms": device.time_ms,
            "keys_start_ms": device.keys_start_ms,
            "keys_end_ms": device.label.keys_end_ms,
        })
    };
    let json = json!({
        "devices": Vec::from_iter(devices.iter().map(encode_device)),
        "is_complete": completeness.is_complete(),
        "has_all_devices": completeness.has_all_devices(),
        "checked_time_ms": completeness.get_checked_time_ms(),
    });
    let mut paragraphs: Vec<_> = devices.iter().enumerate().map(format_device).collect();
    let revoker = describe_revoking_device(&completeness);
    paragraphs
        .extend(revoker.map(|text| format!("UNKNOWN: the device that revoked this one\n  {text}")));
    if devices.iter().any(Device::needs_warning) {
        paragraphs
            .push(format!("{UNKNOWN_DEVICE_ADVICE} `qcf devices --trust ID` marks a device, and {REVOCATION_COMMAND}"));
    }
    paragraphs.push(match devices.is_empty() {
        true => "The profile has no registered address.".to_owned(),
        false => format!(
            "{}\n{}",
            describe_device_list(&completeness),
            describe_completeness(&completeness)
        ),
    });
    Ok(Report::new(json, paragraphs.join("\n\n")))
}

fn format_device((index, device): (usize, &Device)) -> String {
    let state = match (device.is_this_profile, device.is_own) {
        (true, _) if index == 0 && device.is_revoked => "This profile, REVOKED",
        (true, _) if device.is_revoked => "Revoked, this profile's earlier registration",
        _ if device.is_revoked && !device.needs_warning() => "Revoked",
        (true, _) if index == 0 => "This profile",
        (true, _) => "This profile's other registration",
        (false, true) => "Trusted",
        (false, false) => "UNKNOWN",
    };
    let end = device
        .label
        .keys_end_ms
        .filter(|_| !device.is_revoked)
        .map(|it| format!(", reads requests until {}", format_time(it)));
    let (label, time) = (describe_device(&device.label), format_time(device.time_ms));
    let exposure = describe_exposure(device).map(|text| format!("\n  {text}")).unwrap_or_default();
    format!("{state}: {label}\n  registered {time}{}{exposure}", end.unwrap_or_default())
}

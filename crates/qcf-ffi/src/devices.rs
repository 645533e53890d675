//! The devices that hold keys of the profile's address.

use crate::{client::Client, error::Result};

/// One registration of the profile's address. A renewal counts as a new device.
#[derive(uniffi::Record)]
pub struct Device {
    /// Have the user compare its first 32 digits with those that the device itself shows.
    pub id: String,
    /// Chosen by whoever registered, so it proves nothing. Show it as text.
    pub name: String,
    /// The agreed time of the registration, in Unix milliseconds.
    pub time_ms: u64,
    /// The agreed time until which requests are readable by it.
    pub keys_end_ms: Option<u64>,
    /// If false, warn the user.
    pub is_own: bool,
    pub is_this_profile: bool,
    /// The agreed time from which requests are readable by it, which is before its registration.
    #[uniffi(default = None)]
    pub keys_start_ms: Option<u64>,
    /// Whether a later registration has revoked it. It then needs no warning, unless `may_have_later_keys`.
    #[uniffi(default = false)]
    pub is_revoked: bool,
    /// Whether the revocation has cut off this profile too. Whoever holds the device may have made it.
    #[uniffi(default = false)]
    pub may_have_later_keys: bool,
}

#[uniffi::export]
impl Client {
    /// Returns this profile, and each other device whose keys still open something. Say that the list
    /// is incomplete unless the completeness has `has_all_devices`. Uses no network.
    pub async fn list_devices(&self) -> Result<Vec<Device>> {
        let convert_device = |device: qcf_client::Device| Device {
            id: device.label.id.to_string(),
            name: device.label.name,
            time_ms: device.time_ms,
            keys_end_ms: device.label.keys_end_ms,
            keys_start_ms: device.keys_start_ms,
            is_own: device.is_own,
            is_revoked: device.is_revoked,
            may_have_later_keys: device.may_have_later_keys,
            is_this_profile: device.is_this_profile,
        };
        let devices = self.run_offline(|profile| Ok(profile.list_devices()?)).await?;
        Ok(devices.into_iter().map(convert_device).collect())
    }

    /// Sets whether the device is the user's own or a colleague's. Call it only at her command.
    pub async fn mark_device(&self, id: String, is_own: bool) -> Result<()> {
        self.run_offline(move |profile| Ok(profile.mark_devices(&[id], is_own)?)).await
    }
}

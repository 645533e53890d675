//! The devices that hold keys of the profile's address.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{
    Digest, LogId, Network,
    registration::{Claim, FUTURE_PERIOD_COUNT},
};

use super::{
    DeviceLabel, Entry, Identity, Message, MessageKind, Profile, ProfileError, StorageResult,
    Transaction, ids::find_by_prefix, message_store::SummaryKind, revocations::DeviceGeneration,
};
use crate::{
    Client, Completeness, Error, FetchOptions, InputError, KeyStatus, Mailbox, MailboxState,
};

/// One registration of the profile's address. A renewal counts as a new device.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[non_exhaustive]
pub struct Device {
    pub label: DeviceLabel,
    /// The agreed time of the registration, in Unix milliseconds.
    pub time_ms: u64,
    /// The last period for which it has a key.
    pub last_period: u32,
    /// Whether it is this profile, or the user has marked it as her own or a colleague's.
    pub is_own: bool,
    /// Also true of the profile's earlier registrations, which other devices list by their own ids.
    pub is_this_profile: bool,
    /// The agreed time from which requests are readable by it, in Unix milliseconds. That is before its
    /// registration. `None` until the profile has a checkpoint.
    #[borsh(skip)]
    pub keys_start_ms: Option<u64>,
    /// Whether a later registration has revoked it. It still opens what was sent before that.
    #[borsh(skip)]
    pub is_revoked: bool,
    /// Whether it is revoked by a device that has also revoked this profile, and that the profile cannot
    /// list. The same person may hold both, so a device that is not `is_own` still needs a warning.
    #[borsh(skip)]
    pub may_have_later_keys: bool,
}

/// The id of a registration by this profile whose notice has been delivered.
#[derive(BorshSerialize, BorshDeserialize)]
struct OwnNotice(Digest);

/// The first period for which a device has a key, where that is earlier than usual.
#[derive(BorshSerialize, BorshDeserialize)]
struct FirstPeriod {
    id: Digest,
    period: u32,
}

impl Entry for FirstPeriod {
    const TABLE: &'static str = "device_first_period";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.id
    }
}

impl Entry for OwnNotice {
    const TABLE: &'static str = "own_notice";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

impl Entry for Device {
    const TABLE: &'static str = "known_device";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.label.id
    }
}

impl DeviceLabel {
    pub(crate) fn new(network: &Network, claim: &Claim, name: &str) -> Self {
        let keys_end_ms =
            network.get_schedule().get_period_end_ms(*claim.get_periods(network).end());
        Self { id: compute_device_id(claim), name: name.to_owned(), keys_end_ms: Some(keys_end_ms) }
    }

    /// Returns the label of a registration that an earlier release has stored.
    pub(super) fn from_id(id: Digest) -> Self {
        Self { id, name: String::new(), keys_end_ms: None }
    }
}

impl Device {
    /// Returns whether the user has not marked it as known, and its holder may read new requests.
    pub fn needs_warning(&self) -> bool {
        !self.is_own && (!self.is_revoked || self.may_have_later_keys)
    }

    pub(crate) fn from_own_claim(network: &Network, claim: &Claim, name: &str) -> Self {
        Self {
            label: DeviceLabel::new(network, claim, name),
            time_ms: u64::from(claim.time_s) * 1000,
            last_period: *claim.get_periods(network).end(),
            is_own: true,
            is_this_profile: true,
            keys_start_ms: None,
            is_revoked: false,
            may_have_later_keys: false,
        }
    }

    /// Returns `None` unless `message` is a notice. The user must not have marked its device yet.
    pub(super) fn from_notice(message: &Message) -> Option<Self> {
        let MessageKind::Notice { is_own_device, time_s, last_period, .. } = message.kind else {
            return None;
        };
        let (label, time_ms) = (message.device.clone()?, u64::from(time_s) * 1000);
        Some(Self {
            label,
            time_ms,
            last_period,
            is_own: is_own_device,
            is_this_profile: is_own_device,
            keys_start_ms: None,
            is_revoked: false,
            may_have_later_keys: false,
        })
    }

    fn get_usual_first_period(&self) -> u32 {
        self.last_period.saturating_sub(FUTURE_PERIOD_COUNT + 1)
    }

    /// Returns what stands for the device's notice once the user has deleted it.
    fn into_notice(self, first_period: u32) -> Message {
        let period = self.last_period.saturating_sub(FUTURE_PERIOD_COUNT);
        Message {
            id: self.label.id,
            log: LogId { period, mailbox: 0 },
            position: 0,
            note: String::new(),
            kind: MessageKind::Notice {
                is_own_device: self.is_own,
                time_s: (self.time_ms / 1000) as u32,
                first_period,
                last_period: self.last_period,
            },
            time_ms: Some(self.time_ms),
            thread_id: None,
            is_follow_up: false,
            is_unverified_follow_up: false,
            answered_reply: None,
            device: Some(self.label),
            has_expired_keys: false,
            has_revoked_keys: self.is_revoked,
            may_have_later_keys: self.may_have_later_keys,
            revoked_sender: None,
            reply_deadline_ms: None,
            is_read: true,
            is_answered: false,
        }
    }
}

impl Completeness {
    /// Returns whether the profile has read every notice up to its last check of the address's mailbox,
    /// so that [`Profile::list_devices`] omits no device that had registered by then.
    pub fn has_all_devices(&self) -> bool {
        let holds_notices = |mailbox| matches!(mailbox, Mailbox::Own | Mailbox::NoticeArchive);
        self.untried_record_count == 0
            && self.mailboxes.iter().any(|status| status.mailbox == Mailbox::Own)
            && !self.key_status.is_some_and(KeyStatus::needs_registration)
            && !self.warnings.iter().any(|warning| holds_notices(warning.mailbox))
            && self.mailboxes.iter().all(|status| {
                !holds_notices(status.mailbox) || status.state == MailboxState::Checked
            })
    }
}

impl Client {
    /// Reads the notices of the devices that registered before this one. Call it after a registration.
    /// If it fails, the archive stays unchecked, and the next fetch or sync reads it.
    pub async fn fetch_earlier_notices(&self) -> Result<(), Error> {
        let options = FetchOptions::default().with_mailbox(Mailbox::NoticeArchive);
        Box::pin(self.clone().without_message_reports().fetch(&options)).await.map(drop)
    }
}

impl Profile {
    /// Returns this profile's latest registration, and then each other one whose keys still open a
    /// retained period, newest first. Show [`Completeness::has_all_devices`] beside it.
    pub fn list_devices(&self) -> Result<Vec<Device>, ProfileError> {
        self.read(|transaction| {
            let schedule = transaction.get_agreed_time()?.map(|time| time.schedule);
            let add_start = |device: Device| {
                let period = transaction.get_first_key_period(&device)?;
                Ok(Device {
                    keys_start_ms: schedule.map(|it| it.get_period_start_ms(period)),
                    ..device
                })
            };
            transaction.list_devices()?.into_iter().map(add_start).collect()
        })
    }

    /// Sets whether the user knows the devices whose ids start with `prefixes`, which ends or renews
    /// the alarm of their notices. If one is unknown, none changes.
    pub fn mark_devices(&self, prefixes: &[impl AsRef<str>], is_own: bool) -> Result<(), Error> {
        let marked = self.write(|transaction| {
            let mut devices = transaction.list_devices()?;
            devices.retain(|device| !device.is_this_profile);
            let mut ids: Vec<_> = devices.iter().map(Entry::get_key).collect();
            ids.sort_unstable();
            let found: Result<Vec<_>, _> =
                prefixes.iter().map(|it| find_by_prefix(&ids, it.as_ref())).collect();
            let is_marked = |label: &DeviceLabel| found.iter().flatten().any(|id| *id == label.id);
            for device in devices.into_iter().filter(|device| is_marked(&device.label)) {
                transaction.put(&Device { is_own, ..device })?;
            }
            for summary in transaction.select_summaries(|it| it.kind == SummaryKind::Notice)? {
                transaction.edit_message(&summary.id, |Message { kind, device, .. }| {
                    if let MessageKind::Notice { is_own_device, .. } = kind
                        && device.as_ref().is_some_and(is_marked)
                    {
                        *is_own_device = is_own;
                    }
                })?;
            }
            Ok(found.map(drop))
        })?;
        marked.map_err(|error| match error {
            InputError::UnknownId => InputError::UnknownDevice.into(),
            error => error.into(),
        })
    }
}

impl Transaction<'_> {
    /// A device stays for one more period, in which a copy of its notice may still be read.
    pub(crate) fn erase_devices_before(&self, first_retained_period: u32) -> StorageResult<()> {
        let latest_id = self.get_latest_device()?.map(|device| device.label.id);
        for Device { label, last_period, .. } in self.list()? {
            if last_period.saturating_add(1) < first_retained_period && Some(label.id) != latest_id
            {
                self.delete::<Device>(&label.id)?;
                self.delete::<OwnNotice>(&label.id)?;
                self.delete::<FirstPeriod>(&label.id)?;
                self.delete::<DeviceGeneration>(&label.id)?;
            }
        }
        Ok(())
    }

    /// Anyone who has read a notice can send it again.
    pub(super) fn has_seen_notice(&self, id: &Digest, is_own_device: bool) -> StorageResult<bool> {
        Ok(match is_own_device {
            true => self.get::<OwnNotice>(id)?.is_some(),
            false => self.get::<Device>(id)?.is_some(),
        })
    }

    /// Stores the device of `message`, if that is a notice.
    pub(super) fn record_notice(&self, message: &Message) -> StorageResult<()> {
        let Some(device) = Device::from_notice(message) else { return Ok(()) };
        if device.is_this_profile {
            self.put(&OwnNotice(device.label.id))?;
        }
        self.put(&self.get(&device.label.id)?.unwrap_or(device))
    }

    /// Call it for a notice that has been seen too: a device can repeat its claim for an earlier period.
    pub(super) fn record_first_key_period(
        &self,
        network: &Network,
        claim: &Claim,
    ) -> StorageResult<()> {
        let (device, period) =
            (Device::from_own_claim(network, claim, ""), claim.get_first_key_period(network));
        if period < self.get_first_key_period(&device)? {
            self.put(&FirstPeriod { id: device.label.id, period })?;
        }
        Ok(())
    }

    fn get_first_key_period(&self, device: &Device) -> StorageResult<u32> {
        let row = self.get::<FirstPeriod>(&device.label.id)?;
        Ok(row.map_or(device.get_usual_first_period(), |row| row.period))
    }

    pub(super) fn list_notices(&self) -> StorageResult<Vec<Message>> {
        let summaries = self.select_summaries(|summary| summary.kind == SummaryKind::Notice)?;
        self.scan_entries(&summaries, |_, entry| Some(entry.message))
    }

    pub(super) fn list_foreign_registrations(&self) -> StorageResult<Vec<Message>> {
        let notices = self.list_notices()?;
        let find_notice = |device: Device| {
            let is_subject =
                |it: &&Message| it.device.as_ref().is_some_and(|it| it.id == device.label.id);
            let first_period = self.get_first_key_period(&device)?;
            Ok(notices
                .iter()
                .find(is_subject)
                .cloned()
                .unwrap_or_else(|| device.into_notice(first_period)))
        };
        self.list_devices()?
            .into_iter()
            .rev()
            .filter(Device::needs_warning)
            .map(find_notice)
            .collect()
    }

    fn list_devices(&self) -> StorageResult<Vec<Device>> {
        let (latest, first_retained_period) =
            (self.get_latest_device()?, self.get_first_retained_period()?);
        let mut devices = self.list::<Device>()?;
        devices.retain(|it| it.last_period >= first_retained_period && Some(it) != latest.as_ref());
        devices.sort_by_key(|device| std::cmp::Reverse(device.time_ms));
        let revoked_ids = self.list_revoked_device_ids()?;
        let is_revoker_unknown = self.is_revoked_by_other_device()?;
        let mark_revoked = |device: Device| {
            let is_revoked = revoked_ids.contains(&device.label.id);
            Device { is_revoked, may_have_later_keys: is_revoked && is_revoker_unknown, ..device }
        };
        Ok(latest.into_iter().chain(devices).map(mark_revoked).collect())
    }

    /// Returns the profile's latest registration.
    fn get_latest_device(&self) -> StorageResult<Option<Device>> {
        let Some(Identity { address, certificate, last_period, .. }) = self.get(&())? else {
            return Ok(None);
        };
        let id = compute_device_id(&certificate.get_claim(&address));
        // An earlier release stored no row for its own registration.
        Ok(Some(self.get(&id)?.unwrap_or(Device {
            label: DeviceLabel::from_id(id),
            time_ms: u64::from(certificate.time_s) * 1000,
            last_period,
            is_own: true,
            is_this_profile: true,
            keys_start_ms: None,
            is_revoked: false,
            may_have_later_keys: false,
        })))
    }

    /// Stores the profile's next registration. The previous one stays listed.
    pub(super) fn store_own_device(&self, device: &Device) -> StorageResult<()> {
        self.get_latest_device()?.iter().chain([device]).try_for_each(|it| self.put(it))
    }
}

/// No server requires a new device key, so the time and the generation tell two registrations of one key
/// apart.
pub(super) fn compute_device_id(claim: &Claim) -> Digest {
    let Claim { device_key, time_s, .. } = claim;
    match claim.get_key_generation() {
        Some(generation) => hash_labeled("qcf-v3-device-id", &(device_key, time_s, generation)),
        None => hash_labeled("qcf-v1-device-id", &(device_key, time_s)),
    }
}

//! The one registration that runs in the background, across page loads.

use std::{collections::BTreeSet, time::Duration};

use async_trait::async_trait;
use parking_lot::Mutex;
use qcf_client::{
    Address, Client, Error,
    register::{
        Code, CodeSource, DeviceName, Event, Progress, Proof, ProofEmail, RegisterError,
        RegisterOptions, SourceError,
    },
};
use tokio::{
    sync::{mpsc, watch},
    task::AbortHandle,
    time::timeout,
};

use crate::describe::{NO_QUORUM_TEXT, describe_outage};

const MAX_QUEUED_PASTE_COUNT: usize = 8;
/// A form's response waits until the registration has been unchanged for this many round trips.
const SETTLE_ROUND_TRIPS: u32 = 10;
/// The background fetches continue where this one stops.
const NOTICE_FETCH_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Registration {
    task: Mutex<Option<Task>>,
}

/// The state of the latest registration.
#[derive(Clone)]
pub struct Status {
    pub address: Address,
    pub device_name: DeviceName,
    pub uses_email: bool,
    pub is_revoking: bool,
    pub email: Option<ProofEmail>,
    pub progress: Progress,
    /// `None` while it runs.
    pub result: Option<Result<(), String>>,
}

struct Task {
    status: watch::Receiver<Status>,
    codes: mpsc::Sender<BTreeSet<Code>>,
    handle: AbortHandle,
}

struct PastedCodes(mpsc::Receiver<BTreeSet<Code>>);

impl Registration {
    /// Replaces the running registration. The client resumes an unfinished one for the same
    /// address.
    pub fn start(
        &self,
        client: Client,
        address: Address,
        uses_email: bool,
        options: RegisterOptions,
    ) {
        let (sender, status) = watch::channel(Status {
            address: address.clone(),
            device_name: options.device_name.clone().unwrap_or_default(),
            uses_email,
            is_revoking: options.revoke_others,
            email: None,
            progress: Progress::default(),
            result: None,
        });
        let (codes, receiver) = mpsc::channel(MAX_QUEUED_PASTE_COUNT);
        let task = tokio::spawn(async move {
            let mut source = PastedCodes(receiver);
            let proof = if uses_email { Proof::Email } else { Proof::Challenge(&mut source) };
            let on_event = |event| {
                sender.send_modify(|status| match event {
                    Event::SendEmail(email) => status.email = Some(email),
                    Event::Progress(progress) => status.progress = progress,
                });
            };
            let result = client.register(&address, proof, &options, on_event).await;
            if result.is_ok() {
                // The list of devices says if this fails.
                let _ = timeout(NOTICE_FETCH_TIMEOUT, client.fetch_earlier_notices()).await;
            }
            sender.send_modify(|status| {
                status.result = Some(result.map(drop).map_err(describe_error))
            });
        });
        *self.task.lock() = Some(Task { status, codes, handle: task.abort_handle() });
    }

    /// Returns whether a running registration took the codes.
    pub fn add_codes(&self, codes: BTreeSet<Code>) -> bool {
        self.task.lock().as_ref().is_some_and(|task| task.codes.try_send(codes).is_ok())
    }

    pub fn cancel(&self) {
        *self.task.lock() = None;
    }

    pub fn get_status(&self) -> Option<Status> {
        self.task.lock().as_ref().map(|task| task.status.borrow().clone())
    }

    /// Returns once the registration has ended, or seems to wait for the user.
    pub async fn wait_until_settled(&self, round_trip: Duration) {
        let Some(mut status) = self.task.lock().as_ref().map(|task| task.status.clone()) else {
            return;
        };
        while let Ok(Ok(())) = timeout(round_trip * SETTLE_ROUND_TRIPS, status.changed()).await {}
    }
}

fn describe_error(error: Error) -> String {
    match error {
        Error::Register(RegisterError::Timeout(error)) => describe_outage(&error).to_owned(),
        Error::Register(RegisterError::NoQuorum { .. }) => NO_QUORUM_TEXT.to_owned(),
        error => format!("The cause: {error}."),
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.handle.abort();
    }
}

#[async_trait]
impl CodeSource for PastedCodes {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        Ok(self.0.recv().await)
    }
}

//! Syncs through a relay that defers background reads.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use qcf_protocol::{Descriptor, EpochRange, ReadRequest, Request};

use super::HOUR_MS;
use crate::{
    Client, Core, FetchOptions, FetchReport, Freshness, Profile,
    core::Timing,
    tests::{
        simulation::Simulation,
        user::{DAY_MS, User, get_ada, list_notes},
    },
    transport::{OperationContext, Transport, TransportError, TransportResponse, TransportStream},
};

struct DeferringRelay(Arc<Simulation>);

#[async_trait]
impl Transport for DeferringRelay {
    async fn connect(&self, context: &OperationContext) -> Result<(), TransportError> {
        context.record_deferral();
        self.0.connect(context).await
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.0.call(server, request, context).await
    }

    async fn open_stream(
        &self,
        server: &Descriptor,
        request: &ReadRequest,
        context: &OperationContext,
    ) -> Result<TransportStream, TransportError> {
        self.0.open_stream(server, request, context).await
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.0.fetch_transitions(epochs, context).await
    }
}

/// Returns Ada, who has read her mailbox. The agreed time is not behind the device's clock.
async fn create_user() -> (Arc<Simulation>, User) {
    let simulation = Simulation::new(4);
    let device_time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let lag_ms = device_time_ms.saturating_sub(simulation.lock().ledger.time_ms);
    simulation.advance_time(lag_ms);
    let ada = User::register(&simulation, &get_ada());
    ada.fetch_fresh().await;
    (simulation, ada)
}

/// Returns the client of a new process.
fn open_client(simulation: &Arc<Simulation>, user: &User) -> Client {
    let transport = Arc::new(DeferringRelay(simulation.clone()));
    let core = Core::new(simulation.initial_network.clone(), transport, Timing::default());
    core.seed_schedule(1);
    Client::new(core, Profile::open(&user.directory, None).unwrap()).unwrap()
}

async fn run_sync(simulation: &Arc<Simulation>, user: &User) -> FetchReport {
    open_client(simulation, user).sync(&FetchOptions::default()).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn relay_defers_every_second_sync_at_most_and_no_fetch() {
    let (simulation, ada) = create_user().await;
    for _ in 0..2 {
        let _ = User::new(&simulation).send_saved(&get_ada(), "tip").await;
        simulation.take_calls();
        let deferred = run_sync(&simulation, &ada).await;
        assert!(deferred.is_deferred() && simulation.take_calls().is_empty());
        assert_eq!(deferred.freshness, Freshness::Stale);
        assert!(!ada.get_profile().get_completeness().unwrap().is_complete());
        let delay_ms = deferred.completeness.get_next_sync_ms().unwrap() - deferred.time_ms;
        assert!((90_000..570_000).contains(&delay_ms), "{delay_ms}");

        let repeat = run_sync(&simulation, &ada).await;
        assert_eq!((repeat.freshness, list_notes(&repeat)), (Freshness::Fresh, vec!["tip"]));
        assert!(!repeat.is_deferred());
    }
    let fetched = open_client(&simulation, &ada).fetch(&FetchOptions::default()).await.unwrap();
    assert_eq!(fetched.freshness, Freshness::Fresh);
}

/// journal/bugs/fixed/client/clients-4.md
#[tokio::test(start_paused = true)]
async fn fetch_between_two_syncs_allows_no_second_deferral() {
    let (simulation, ada) = create_user().await;
    for _ in 0..2 {
        assert!(run_sync(&simulation, &ada).await.is_deferred());
        ada.fetch_fresh().await;
        assert!(run_sync(&simulation, &ada).await.upload.unwrap().is_confirmed);
    }
}

#[tokio::test(start_paused = true)]
async fn sync_within_a_day_of_a_deadline_by_the_device_clock_is_not_deferrable() {
    let (_, ada) = create_user().await;
    let profile = ada.get_profile();
    let deadline_ms = profile.get_completeness().unwrap().get_deadline_ms().unwrap();
    let allows_deferral = |time_ms| {
        let device_time = SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms);
        profile.get_snapshot().unwrap().rows.allows_deferral(device_time)
    };
    let times_ms = [0, deadline_ms - DAY_MS - HOUR_MS, deadline_ms - HOUR_MS, deadline_ms + DAY_MS];
    assert_eq!(times_ms.map(allows_deferral), [true, true, false, false]);
}

/// journal/bugs/fixed/client/firstsync-1.md
#[tokio::test(start_paused = true)]
async fn first_sync_of_a_profile_that_awaits_a_reply_is_deferred_too() {
    let (simulation, _) = create_user().await;
    let source = User::new(&simulation);
    let _ = source.send_saved(&get_ada(), "tip").await;
    assert!(run_sync(&simulation, &source).await.is_deferred());
    assert_eq!(run_sync(&simulation, &source).await.freshness, Freshness::Fresh);
}

/// A relay could otherwise tell a new profile from one that awaits a reply.
#[tokio::test(start_paused = true)]
async fn first_sync_of_a_new_profile_is_deferred_like_any_other() {
    let (simulation, _) = create_user().await;
    let reader = User::new(&simulation);
    for _ in 0..2 {
        simulation.take_calls();
        let deferred = run_sync(&simulation, &reader).await;
        assert!(deferred.is_deferred() && simulation.take_calls().is_empty());
        let delay_ms = deferred.completeness.get_next_sync_ms().unwrap() - deferred.time_ms;
        assert!((90_000..570_000).contains(&delay_ms), "{delay_ms}");
        assert_eq!(run_sync(&simulation, &reader).await.freshness, Freshness::Fresh);
    }
}

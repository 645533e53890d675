//! Races against simulated relays and proxies, in virtual time.

use std::{collections::BTreeMap, time::Duration};

use qcf_protocol::version::VersionMismatch;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::Instant;

use super::{
    DialAction, DialConditions, DialProgress, DialRace, Route, Stage,
    timers::{IDLE_TIMEOUT, PROXY_RELEASE_TIME, RACE_TIMEOUT},
};
use crate::transport::ErrorKind;

const SEED_COUNT: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Relay {
    Working,
    Dead,
    /// It accepts TCP connections, and sends nothing.
    Paused,
    /// It drops every packet.
    Filtered,
    OtherVersion,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Proxy {
    Absent,
    Concurrent,
    /// It serves one connection at a time, and stays busy for `release_time` after each.
    Serial {
        release_time: Duration,
        is_silent: bool,
    },
    /// It serves no connection after the first `served_count`.
    Failing {
        served_count: usize,
        is_silent: bool,
    },
}

#[derive(Clone, Debug)]
struct Scenario {
    relays: Vec<Relay>,
    proxy: Proxy,
    round_trip: Duration,
    /// Whether the first circuit stalls in the handshake, whatever its relay.
    is_first_circuit_stalled: bool,
    /// What other operations receive meanwhile.
    other_bytes_per_s: u64,
}

#[derive(Debug)]
struct Outcome {
    result: Result<usize, ErrorKind>,
    duration: Duration,
    wait_time: Duration,
    dial_count: usize,
}

enum Event {
    Stage(Stage),
    End(Result<usize, ErrorKind>),
}

impl Scenario {
    fn new(relays: &[Relay], proxy: Proxy, round_trip_ms: u64) -> Self {
        let round_trip = Duration::from_millis(round_trip_ms);
        Self {
            relays: relays.into(),
            proxy,
            round_trip,
            is_first_circuit_stalled: false,
            other_bytes_per_s: 0,
        }
    }

    fn draw(rng: &mut StdRng, max_relay_count: usize, kinds: &[Relay], proxy: Proxy) -> Self {
        let relay_count = rng.random_range(1..=max_relay_count);
        let relays = Vec::from_iter((0..relay_count).map(|_| *kinds.choose(rng).unwrap()));
        Self::new(&relays, proxy, rng.random_range(1..=1000))
    }

    fn run_race(&self) -> Outcome {
        let route =
            if self.proxy == Proxy::Absent { Route::DIRECT } else { Route::ANONYMITY_NETWORK };
        let (start, candidates) = (Instant::now(), Vec::from_iter(0..self.relays.len()));
        let get_conditions = |now: Instant| DialConditions {
            now,
            round_trip: Duration::ZERO,
            has_wait_notice: false,
            received_bytes: (now - start).as_secs() * self.other_bytes_per_s,
        };
        let mut race =
            DialRace::start(route, &candidates, candidates.len(), false, get_conditions(start));
        let (mut now, mut proxy_free_time, mut dial_count) = (start, start, 0);
        let mut events = BTreeMap::new();
        let (result, winner) = 'race: loop {
            while let Some(action) = race.pop_action() {
                match action {
                    DialAction::Dial { id, relay_index, .. } => {
                        let steps = self.plan_dial(id, relay_index, now, &mut proxy_free_time);
                        let steps = steps.into_iter().enumerate();
                        events.extend(steps.map(|(index, (time, it))| ((time, id, index), it)));
                        dial_count += 1;
                    }
                    DialAction::ExcludeRelay(_) => {}
                    DialAction::Fail(error) => break 'race (Err(error), None),
                }
            }
            let timer = race.get_timer();
            let Some(entry) = events.first_entry().filter(|it| it.key().0 <= timer) else {
                now = timer;
                race.handle_timer(get_conditions(now));
                continue;
            };
            let ((time, id, _), event) = entry.remove_entry();
            now = time;
            match event {
                Event::Stage(stage) => race.record_stage(id, stage, now),
                Event::End(Ok(relay_index)) => break (Ok(relay_index), Some(id)),
                Event::End(Err(error)) => race.record_failure(id, error, get_conditions(now)),
            }
        };
        let wait_time = race.get_wait_time(winner, now);
        Outcome { result, duration: now - start, wait_time, dial_count }
    }

    /// Returns the events of the dial `id`, which starts at `start`.
    fn plan_dial(
        &self,
        id: usize,
        relay_index: usize,
        start: Instant,
        proxy_free_time: &mut Instant,
    ) -> Vec<(Instant, Event)> {
        let (first_stage, proxy_failure) = match self.proxy {
            Proxy::Absent => (Stage::Tcp, None),
            Proxy::Serial { is_silent, .. } if start < *proxy_free_time => {
                (Stage::Tcp, Some(is_silent))
            }
            Proxy::Failing { served_count, is_silent } if id >= served_count => {
                (Stage::Tcp, Some(is_silent))
            }
            _ => (Stage::Tunnel, None),
        };
        if let Some(is_silent) = proxy_failure {
            let delay =
                if is_silent { Stage::ProxyGreeting.get_idle_timeout() } else { Duration::ZERO };
            return vec![(
                start + delay,
                Event::End(Err(ErrorKind::ProxyUnavailable(String::new()))),
            )];
        }
        let is_stalled = id == 0 && self.is_first_circuit_stalled;
        let relay = if is_stalled { Relay::Paused } else { self.relays[relay_index] };
        let (open_time, failure) =
            (start + self.round_trip, ErrorKind::RelayUnavailable(String::new()));
        let (end, result) = match relay {
            Relay::Working => (open_time + self.round_trip, Ok(relay_index)),
            Relay::Dead => (open_time, Err(failure)),
            Relay::Paused => (open_time + Stage::Handshake.get_idle_timeout(), Err(failure)),
            Relay::Filtered => (start + first_stage.get_idle_timeout(), Err(failure)),
            Relay::OtherVersion => {
                let (address, mismatch) = (String::new(), VersionMismatch { remote_version: 2 });
                (open_time + self.round_trip, Err(ErrorKind::RelayVersion { address, mismatch }))
            }
        };
        if let Proxy::Serial { release_time, .. } = self.proxy {
            *proxy_free_time = end + release_time;
        }
        let mut events = vec![(start, Event::Stage(first_stage))];
        if !matches!(relay, Relay::Dead | Relay::Filtered) {
            events.push((open_time, Event::Stage(Stage::Handshake)));
        }
        events.push((end, Event::End(result)));
        events
    }
}

fn iterate_generators() -> impl Iterator<Item = StdRng> {
    (0..SEED_COUNT).map(StdRng::seed_from_u64)
}

fn draw_serial_proxy(rng: &mut StdRng, is_silent: bool) -> Proxy {
    Proxy::Serial { release_time: rng.random_range(Duration::ZERO..PROXY_RELEASE_TIME), is_silent }
}

fn is_proxy_blamed(outcome: &Outcome) -> bool {
    matches!(outcome.result, Err(ErrorKind::ProxyUnavailable(_)))
}

#[test]
fn race_connects_if_and_only_if_a_relay_works() {
    let kinds = [Relay::Working, Relay::Dead, Relay::Paused, Relay::Filtered, Relay::OtherVersion];
    for mut rng in iterate_generators() {
        let proxy = *[Proxy::Absent, Proxy::Concurrent].choose(&mut rng).unwrap();
        let mut scenario = Scenario::draw(&mut rng, 5, &kinds, proxy);
        scenario.round_trip *= rng.random_range(1..=6);
        let outcome = scenario.run_race();
        let has_working_relay = scenario.relays.contains(&Relay::Working);
        assert_eq!(outcome.result.is_ok(), has_working_relay, "{scenario:?} {outcome:?}");
        assert!(!is_proxy_blamed(&outcome), "{scenario:?} {outcome:?}");
        assert!(outcome.duration <= RACE_TIMEOUT, "{scenario:?} {outcome:?}");
        assert!(outcome.dial_count <= scenario.relays.len() + 1, "{scenario:?} {outcome:?}");
    }
}

#[test]
fn proxy_that_serves_one_connection_at_a_time_only_delays_the_race() {
    for mut rng in iterate_generators() {
        // Each connection that a silent proxy ignores takes 12 s, so the deadline allows for fewer relays.
        let is_silent = rng.random();
        let (proxy, max_relay_count) =
            (draw_serial_proxy(&mut rng, is_silent), if is_silent { 2 } else { 3 });
        let kinds = [Relay::Working, Relay::Dead, Relay::Paused];
        let scenario = Scenario::draw(&mut rng, max_relay_count, &kinds, proxy);
        let outcome = scenario.run_race();
        let has_working_relay = scenario.relays.contains(&Relay::Working);
        assert_eq!(outcome.result.is_ok(), has_working_relay, "{scenario:?} {outcome:?}");
        assert!(!is_proxy_blamed(&outcome), "{scenario:?} {outcome:?}");
    }
}

#[test]
fn stalled_first_circuit_is_replaced_behind_any_proxy_that_works() {
    for mut rng in iterate_generators() {
        let proxies = [
            Proxy::Concurrent,
            draw_serial_proxy(&mut rng, false),
            draw_serial_proxy(&mut rng, true),
        ];
        let proxy = *proxies.choose(&mut rng).unwrap();
        let mut scenario = Scenario::draw(&mut rng, 5, &[Relay::Working], proxy);
        scenario.is_first_circuit_stalled = true;
        let outcome = scenario.run_race();
        assert!(outcome.result.is_ok(), "{scenario:?} {outcome:?}");
    }
}

#[test]
fn proxy_that_has_failed_is_blamed() {
    for mut rng in iterate_generators() {
        let (served_count, is_silent) = (rng.random_range(0..=1), rng.random());
        let proxy = Proxy::Failing { served_count, is_silent };
        let scenario = Scenario::draw(&mut rng, 5, &[Relay::Paused, Relay::Filtered], proxy);
        let outcome = scenario.run_race();
        assert!(is_proxy_blamed(&outcome), "{scenario:?} {outcome:?}");
        let max_duration = match (served_count, is_silent) {
            (0, false) => Duration::ZERO,
            (0, true) => IDLE_TIMEOUT,
            _ => RACE_TIMEOUT,
        };
        assert!(
            outcome.duration <= max_duration && outcome.dial_count <= 16,
            "{scenario:?} {outcome:?}"
        );
    }
}

#[test]
fn wait_for_paused_relays_is_reported_and_grows_linearly() {
    for (proxy, other_bytes_per_s, expected_ms) in [
        (Proxy::Absent, 0, [0, 400, 1200, 2800, 4400, 6000]),
        (Proxy::Concurrent, 4000, [0, 2020, 4440, 7660, 10_880, 12_010]),
        (Proxy::Concurrent, 0, [0, 2020, 4040, 6060, 8080, 10_100]),
    ] {
        let wait_times_ms = [0, 1, 2, 3, 4, 5].map(|paused_count| {
            let relays = [vec![Relay::Paused; paused_count], vec![Relay::Working]].concat();
            let scenario = Scenario { other_bytes_per_s, ..Scenario::new(&relays, proxy, 10) };
            scenario.run_race().wait_time.as_millis()
        });
        assert_eq!(wait_times_ms, expected_ms, "{proxy:?}");
    }
}

#[test]
fn slowest_link_keeps_its_first_dial_and_all_its_link_time() {
    for (proxy, expected_dial_count) in [(Proxy::Absent, 3), (Proxy::Concurrent, 1)] {
        let outcome = Scenario::new(&[Relay::Working; 3], proxy, 6000).run_race();
        assert_eq!(
            (outcome.result, outcome.wait_time, outcome.dial_count),
            (Ok(0), Duration::ZERO, expected_dial_count)
        );
    }
}

#[test]
fn mismatch_is_always_named_but_permanent_only_at_most_relays() {
    let relays = [Relay::OtherVersion, Relay::OtherVersion, Relay::Dead, Relay::Dead];
    let get_error =
        |count| Scenario::new(&relays[..count], Proxy::Absent, 1).run_race().result.unwrap_err();
    let mismatch = get_error(3);
    assert!(matches!(mismatch, ErrorKind::RelayVersion { .. }), "{mismatch}");
    assert_eq!(get_error(4), ErrorKind::RelayUnavailable(mismatch.to_string()));
}

#[tokio::test(start_paused = true)]
async fn only_a_later_stage_restarts_the_idle_timeout() {
    let (progress, start) = (DialProgress::default(), Instant::now());
    let trickle_bytes = async {
        loop {
            tokio::time::sleep(Duration::from_secs(5)).await;
            progress.advance_to(Stage::Tunnel);
        }
    };
    let result: Result<(), _> = progress.run_stage(Stage::ProxyGreeting, trickle_bytes).await;
    assert_eq!(result.unwrap_err().to_string(), "no connection within 30s");
    assert_eq!(start.elapsed().as_secs(), 35);
}

//! The health check while a change applies.

use super::*;

#[tokio::test(start_paused = true)]
async fn servers_of_an_epoch_that_the_relay_learns_late_are_never_invalid() {
    for (lag, expected) in [(6, HealthState::Active), (600, HealthState::Stale)] {
        let simulation = Simulation::new(4);
        let core = simulation.create_core();
        simulation.change_parameters(|_| {});
        simulation.lock().is_relay_withholding_transitions = true;
        let relay = simulation.clone();
        tokio::spawn(async move {
            sleep(COMMIT_TIME + lag * ROUND_TRIP).await;
            relay.lock().is_relay_withholding_transitions = false;
        });
        let health = core.check_health(Duration::from_secs(8)).await;
        let states = Vec::from_iter(health.servers.iter().map(|server| server.state));
        assert_eq!(states, [expected; 4], "a lag of {lag} round trips");
    }
}

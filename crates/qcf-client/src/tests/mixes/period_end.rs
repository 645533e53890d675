//! A send of a period's last hour that its mixes release after the record's expiry.

use super::*;
use crate::SearchResult;

const MINUTE_MS: u64 = 60_000;

#[tokio::test(start_paused = true)]
async fn record_that_is_released_after_its_expiry_is_neither_called_refused_nor_skipped() {
    let simulation = Simulation::with_mixes(4, 4, SLOT_S);
    let (source, reporter) = (User::new(&simulation), User::register(&simulation, &get_ada()));
    let end_ms = simulation.initial_network.get_schedule().get_period_end_ms(0);
    simulation.lock().ledger.time_ms = end_ms - 19 * MINUTE_MS;
    let id = send_without_waiting(&source).await.id.unwrap();
    simulation.set_mix_behavior(MixBehavior::WithholdAnswer);
    simulation.advance_time(60 * MINUTE_MS);
    assert!(reporter.fetch_fresh().await.messages.is_empty());
    let expected = SearchResult::NotExpired { expiry_ms: end_ms + 60 * MINUTE_MS };
    assert_eq!(source.search_unknown_record(&id).await.unwrap(), expected);

    simulation.set_mix_behavior(MixBehavior::Honest);
    assert!(matches!(resolve_status(&source).await, SendStatus::Saved(_)));
    assert_eq!(list_notes(&reporter.fetch_fresh().await), ["note"]);
}

//! The servers accept envelopes, shuffle them and decrypt them.

use qcf_testing::cluster::Setup;

#[test]
fn accepted_envelopes_are_delivered_once() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.start_sends(10).await;
        cluster.wait_for_acceptances(3000).await;
        cluster.wait_for_deliveries(30_000).await;
        cluster.check_convergence().await;
    });
}

//! Tests of the simulation itself: that work takes time, and that its limits can fail.

use std::{sync::Arc, time::Duration};

use commonware_runtime::{Clock, Runner, Spawner, Supervisor, deterministic};
use futures::future::join_all;
use qcf_crypto::{Digest, work::Work};
use qcf_testing::{
    byzantine::WithheldVotes,
    cluster::Setup,
    context::ServerContext,
    disk::DiskImage,
    machine::{DiskLatency, Machine},
};
use tokio::sync::oneshot;

#[test]
fn three_busy_tasks_share_two_cores() {
    run_on_machine(async |context| {
        let start = context.current();
        let spawn_task = |_| context.child("busy").spawn(async |_| verify_work_for(60));
        join_all((0..3).map(spawn_task)).await;
        assert_elapsed_ms(&context, start, 90);
    });
}

#[test]
fn a_wakeup_follows_the_work_before_it_and_not_the_work_after_it() {
    run_on_machine(async |context| {
        let (start, (sender, receiver)) = (context.current(), oneshot::channel());
        let waiter = context.child("waiter").spawn(async |_| receiver.await);
        context.sleep(Duration::from_millis(1)).await;
        let worker = context.child("worker").spawn(async |_| {
            verify_work_for(30);
            sender.send(()).unwrap();
            verify_work_for(60);
        });
        waiter.await.unwrap().unwrap();
        assert_elapsed_ms(&context, start, 31);
        worker.await.unwrap();
        assert_elapsed_ms(&context, start, 91);
    });
}

#[test]
#[should_panic(expected = "no new record was saved")]
fn more_than_f_servers_that_withhold_their_votes_exceed_the_stall_limit() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        for server in 0..2 {
            cluster.add_attack(server, WithheldVotes::default());
        }
        // Nor do they lead, or they would vote for their own blocks.
        cluster.peers.lock().conditions.cut_links = [(0, 1), (1, 0)].into();
        cluster.run_within_limits(5000).await;
    });
}

#[test]
#[should_panic(expected = "bytes of heap")]
fn a_server_that_holds_too_much_memory_exceeds_the_heap_limit() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        let _held = cluster.get_machine(0).heap.track(|| Vec::<u8>::with_capacity(100 << 20));
        cluster.run_within_limits(1000).await;
    });
}

fn run_on_machine(scenario: impl AsyncFnOnce(ServerContext)) {
    let config = deterministic::Config::new().with_cycle(Duration::from_micros(10));
    deterministic::Runner::new(config).start(async |context| {
        let disk = DiskImage::create_empty();
        let machine = Machine::new(
            context.child("machine"),
            disk.data.device.clone(),
            DiskLatency::default(),
        );
        scenario(ServerContext::new(context, disk.votes.clone(), Arc::new(machine))).await
    });
}

/// Verifies as many proofs of work as the meter charges `duration_ms` for.
fn verify_work_for(duration_ms: u64) {
    let count = Duration::from_millis(duration_ms).div_duration_f64(Work::VERIFICATION_COST);
    (0..count.round() as usize)
        .for_each(|_| assert!(Work([0, 1, 2, 3]).verify(&Digest([0; 32]), 4)));
}

/// The margin is for two time slices and the runtime's own steps.
#[track_caller]
fn assert_elapsed_ms(clock: &impl Clock, start: std::time::SystemTime, expected_ms: u128) {
    let elapsed_ms = clock.current().duration_since(start).unwrap().as_millis();
    assert!((expected_ms..expected_ms + 5).contains(&elapsed_ms), "{elapsed_ms} ms elapsed");
}

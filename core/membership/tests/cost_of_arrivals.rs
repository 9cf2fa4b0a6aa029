//! What a wave's return costs every node. The test has a program of its own, since it counts all allocations.

mod cluster;

use std::alloc::System;

use cluster::*;
use paddock_membership::*;
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Hosts boot at their own pace, and guests wait for each entry of arrivals.
#[test]
fn late_arrivals_of_a_wave_cost_no_more_for_the_open_fills_of_the_earlier_ones() {
    let mut cluster = Cluster::new(0, 0);
    for host in 0..100 {
        (1..=12).for_each(|drive| _ = cluster.store(&format!("n{host}/{drive}")));
        cluster.join(&format!("n{host}"), &format!("z{}", host / 20));
    }
    cluster.command(Command::create_disk("large", 20 << 40)).unwrap();
    cluster.log_boots();
    (0..20).for_each(|host| cluster.stop(&format!("n{host}")));
    cluster.run_for(seconds(10));
    assert!(cluster.state.stand_in_count() > 1000);

    let allocations_of_last_four = |cluster: &mut Cluster| {
        let arrivals = (16..20).map(|host| Event::Arrive(cluster.arrival(&format!("n{host}"), "").into()));
        let (events, region) = (Vec::from_iter(arrivals), Region::new(ALLOCATOR));
        assert!(cluster.order_all(events).epoch.is_some());
        region.change().allocations
    };
    let stopped = cluster.state.clone();
    let alone = allocations_of_last_four(&mut cluster);
    cluster.state = stopped;
    (0..16).for_each(|host| cluster.start(&format!("n{host}")));
    assert!(cluster.state.plain_moves() > 1000);
    let after_the_others = allocations_of_last_four(&mut cluster);

    assert!(after_the_others <= alone + 100, "{after_the_others} allocations, against {alone}");
}

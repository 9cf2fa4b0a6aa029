//! Measures the state, the balancer and `status` at 600 nodes and 40,000 disks.
//!
//! `cargo run --release -p paddock-membership --example larchfield`
#![allow(clippy::disallowed_methods, reason = "a measurement needs a clock")]

#[path = "../tests/cluster/mod.rs"]
mod cluster;

use std::time::{Duration, Instant};

use cluster::*;
use paddock_membership::*;

fn main() {
    let mut cluster = timed("join 600 nodes", || Cluster::new(600, 20));
    let before = resident_mib();
    timed("create 40,000 disks, 1,000 an entry, keeping the last view", || {
        for first in (0..40_000).step_by(1000) {
            let _view = cluster.state.clone();
            let seen = cluster.state.position();
            let create = |i| Event::command(Command::create_disk(&format!("vm-{i}"), 50 * GIB), seen);
            cluster.order_all((first..first + 1000).map(create).collect());
            cluster.log.clear();
        }
    });
    println!("{} slots in {} MiB", cluster.state.slots().count(), resident_mib() - before);

    let snapshot = timed("encode a snapshot", || paddock_types::encoding::encode_numbered(&cluster.state));
    let before = resident_mib();
    let decoded: State = timed("decode it", || paddock_types::encoding::decode(&snapshot).unwrap());
    println!("{} KiB encoded, {} MiB decoded", snapshot.len() >> 10, resident_mib() - before);
    assert!(decoded == cluster.state);

    let wave = Command::BeginMaintenance {
        nodes: cluster.state.waves().remove(0),
        lasts: seconds(900),
        grace: None,
        renews: false,
    };
    timed("check a wave", || cluster.command(wave).unwrap());
    timed("status, calm", || cluster.health());
    (1..=31).for_each(|i| cluster.stop(&format!("n{i}")));
    let health = timed("status, a crash during the wave", || cluster.health());
    println!("{}", health.verdict);
    step_until_quiet("level them away", &mut cluster);
    timed("30 rejoin", || (1..=30).for_each(|i| cluster.start(&format!("n{i}"))));
    step_until_quiet("give their seats back", &mut cluster);
    cluster.wipe("n31");
    timed("return with an empty store", || cluster.start("n31"));

    cluster.state = decoded;
    (601..=660).for_each(|i| cluster.join(&format!("n{i}"), &format!("z{}", i % 20 + 1)));
    rebalance(&mut cluster);
}

/// Each event gets an entry of its own, and each resync ends at once.
fn step_until_quiet(what: &str, cluster: &mut Cluster) {
    let (mut longest_poll, mut longest_apply, mut total) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    loop {
        cluster.now += Duration::from_millis(250);
        let clock = Instant::now();
        let mut events = cluster.balancer.poll(cluster.now, &cluster.state, &cluster.reports);
        longest_poll = longest_poll.max(clock.elapsed());
        events.extend(cluster.move_reports());
        if events.is_empty() {
            return println!(
                "{what}: {total:.1?} to apply, {longest_apply:.1?} at most; longest poll {longest_poll:.1?}"
            );
        }
        for event in events {
            let (_view, clock) = (cluster.state.clone(), Instant::now());
            _ = cluster.order(event);
            (longest_apply, total) = (longest_apply.max(clock.elapsed()), total + clock.elapsed());
        }
    }
}

/// Incoming replicas are filled at once, so this measures planning alone.
fn rebalance(cluster: &mut Cluster) {
    let (start, epoch, copies) = (cluster.now, cluster.state.epoch(), cluster.state.slots().count() * 3);
    let (mut longest_poll, mut longest_apply, mut end) = (Duration::ZERO, Duration::ZERO, start);
    while cluster.now - start < seconds(120) {
        let clock = Instant::now();
        let mut events = cluster.balancer.poll(cluster.now, &cluster.state, &cluster.reports);
        longest_poll = longest_poll.max(clock.elapsed());
        events.extend(cluster.move_reports());
        if events.is_empty() {
            cluster.now = cluster.balancer.deadline();
        } else {
            let (_view, clock) = (cluster.state.clone(), Instant::now());
            end = cluster.order_all(events).epoch.map_or(end, |_| cluster.now);
            longest_apply = longest_apply.max(clock.elapsed());
        }
    }
    assert_eq!(cluster.health().slots.moving, 0);
    let (moves, epochs) = (cluster.moves_opened(), cluster.state.epoch().0 - epoch.0);
    println!(
        "60 join: {moves} moves (the minimum is {}) in {epochs} epochs and {:?}",
        copies * 60 / 660,
        end - start
    );
    println!("longest poll {longest_poll:?}, longest apply {longest_apply:?}");
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{what}: {:.1?}", start.elapsed());
    result
}

fn resident_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

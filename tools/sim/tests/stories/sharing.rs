//! Disks that share a gateway or drives: their limits, and the throttling of a busy disk for a quiet one.

use std::num::NonZeroU64;
use std::time::Duration;

use paddock_gateway::IoError;
use paddock_membership::{Command, Limits};
use paddock_sim::story::{Block, Cluster, Guest, Pending, Sim, Traffic};
use paddock_types::OBJECT_BLOCKS;

use crate::{MOMENT, monday};

fn limit(cluster: &mut Cluster, block: Block, operations_per_second: u64) {
    let limits =
        Limits { operations_per_second: NonZeroU64::new(operations_per_second), ..Limits::default() };
    cluster.command(Command::LimitDisk { disk: block.disk, limits });
    cluster.run_for(MOMENT);
}

fn begin_writes(cluster: &mut Cluster, guest: Guest, first: Block, count: u64) -> Vec<Pending> {
    (0..count).map(|number| cluster.begin_write(guest, first.plus(number), "tuesday")).collect()
}

#[test]
fn a_disk_at_its_limit_gets_its_rate_holds_up_nobody_and_goes_on_when_the_limit_is_lifted() {
    let (mut cluster, slow, block) = monday(Sim::new());
    let other = cluster.create_disk("web-2");
    let free = cluster.open(slow.gateway, other);
    limit(&mut cluster, block, 2);

    let writes = begin_writes(&mut cluster, slow, block, 100);
    cluster.write(free, other, "meanwhile");
    cluster.run_for(Duration::from_millis(4750));
    assert_eq!(writes.iter().filter(|&&write| cluster.has_ended(write)).count(), 10);

    limit(&mut cluster, block, 0);
    assert!(writes.iter().all(|&write| cluster.has_ended(write)));
}

#[test]
fn a_write_that_waited_for_its_limit_never_lands_after_a_takeover() {
    let (mut cluster, old, block) = monday(Sim::new());
    limit(&mut cluster, block, 1);
    cluster.read(old, block);
    let late = cluster.begin_write(old, block, "tuesday");

    let new = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.finish(late), Err(IoError::Fenced));
    assert_eq!(cluster.read(new, block), "monday");
}

#[test]
fn a_busy_disk_keeps_to_its_window_only_while_a_quiet_one_on_any_host_uses_its_drives() {
    keep_a_busy_disk_to_its_window(Duration::ZERO);
}

#[test]
fn a_busy_disk_does_so_too_once_it_has_spent_the_default_credit() {
    keep_a_busy_disk_to_its_window(paddock_gateway::Tuning::default().fairness.max_credit);
}

fn keep_a_busy_disk_to_its_window(max_credit: Duration) {
    let (mut cluster, busy, block) = monday(Sim::new().nodes(3).tune(move |it| {
        let fairness = &mut it.gateway.fairness;
        (fairness.busy_load, fairness.memory, fairness.max_credit) = (4, 1, max_credit);
    }));
    let other = cluster.create_disk("web-2");
    let quiet = cluster.open(cluster.gateway(2), other);
    let [replica, others @ ..] = cluster.replicas(block);
    // Only one replica hears of the writes, so none ends, and that replica shows how many have started.
    let started_of_fifty = |cluster: &mut Cluster, word| {
        let blocks = (0..50).map(|number| Block { number, ..block });
        let interception = cluster.intercept(Traffic::Io, &[busy.gateway], &others);
        let writes: Vec<_> = blocks.clone().map(|block| cluster.begin_write(busy, block, word)).collect();
        cluster.run_for(MOMENT / 10);
        let started = blocks.filter(|&block| cluster.copy_on(replica, block) == Some(word)).count();
        cluster.release(interception);
        for write in writes {
            assert_eq!(cluster.finish(write), Ok(""));
        }
        started
    };

    for (writes, word, started) in [(1, "tuesday", 50), (20, "wednesday", 4), (0, "thursday", 50)] {
        if !max_credit.is_zero() {
            for write in begin_writes(&mut cluster, busy, block.plus(50), 200) {
                assert_eq!(cluster.finish(write), Ok(""));
            }
        }
        for _ in 0..writes {
            cluster.write(quiet, other, word);
        }
        cluster.read(busy, block);
        assert_eq!(started_of_fifty(&mut cluster, word), started, "beside {writes} writes");
        cluster.run_for(Duration::from_secs(2));
    }
}

#[test]
fn a_drive_keeps_bulk_writes_from_its_store_for_a_quiet_disk_but_never_falls_far_behind() {
    for (quiet_writes, bulk_writes, kept_back) in [(1, 50, 0..=0), (20, 50, 45..=49), (20, 1000, 690..=700)] {
        let sim = Sim::new()
            .nodes(3)
            .tune(|it| (it.gateway.fairness.bulk_load, it.gateway.fairness.memory) = (4, 16));
        let (mut cluster, busy, block) = monday(sim);
        let other = cluster.create_disk("web-2");
        let quiet = cluster.open(cluster.gateway(2), other);
        for write in begin_writes(&mut cluster, busy, block, 50) {
            assert_eq!(cluster.finish(write), Ok(""));
        }
        for _ in 0..quiet_writes {
            cluster.write(quiet, other, "meanwhile");
        }
        cluster.run_for(MOMENT / 10);

        // The writes end where the object does, so all go to one slot.
        let first = block.plus(u64::from(OBJECT_BLOCKS) - bulk_writes);
        let [slow, ..] = cluster.replicas(block);
        let before = cluster.counters(slow).writes;
        cluster.hang_drive(slow);
        for write in begin_writes(&mut cluster, busy, first, bulk_writes) {
            assert_eq!(cluster.finish(write), Ok(""));
        }
        cluster.run_for(Duration::from_millis(5));
        let waiting = bulk_writes - (cluster.counters(slow).writes - before);
        assert!(kept_back.contains(&waiting), "{waiting} of {bulk_writes} wait, beside {quiet_writes}");

        cluster.resume(slow);
        cluster.wait_until(|cluster| cluster.counters(slow).writes - before >= bulk_writes);
        cluster.run_for(MOMENT);
        assert_eq!(cluster.copy_on(slow, first.plus(bulk_writes - 1)), Some("tuesday"));
    }
}

#[test]
fn requests_that_wait_for_capacity_on_a_link_are_sent_oldest_first() {
    let (mut cluster, guest, block) = monday(Sim::new().tune(|it| it.gateway.window_bytes = 4096));
    let writes = Vec::from_iter((0..20).map(|at| cluster.begin_write(guest, block.plus(at), "tuesday")));

    // A link has space for one of them at a time. If newer ones went first, a steady load would starve an old one.
    cluster.wait_until(|cluster| cluster.has_ended(writes[19]));
    assert!(writes[..10].iter().all(|&write| cluster.has_ended(write)));
}

#[test]
fn the_writes_that_wait_for_a_slow_zone_take_a_few_windows_and_not_one_for_each_node() {
    const WINDOW_BLOCKS: usize = 16;
    let sim = Sim::new().nodes(36).zones(3).tune(|it| {
        it.gateway.window_bytes = WINDOW_BLOCKS * 4096;
        // A slow node answers now and then, and so is never taken for down.
        it.gateway.silence = Duration::from_secs(60);
    });
    let mut cluster = sim.start();
    let block = cluster.create_disk_of("web-1", 1 << 30);
    let guest = cluster.open(cluster.gateway(1), block);
    let zone = cluster.member(cluster.nodes()[0]).zone.clone();
    let slow = Vec::from_iter(cluster.nodes().into_iter().filter(|&node| cluster.member(node).zone == zone));

    let queues = cluster.intercept(Traffic::Io, &[cluster.gateway(1)], &slow);
    for nth in 0..400 {
        cluster.write(guest, block.plus(nth * 512), "tuesday");
    }

    let queued = cluster.intercepted(queues);
    // Beside the windows, each node may have one write and a few small requests, such as a ping.
    assert!(queued <= 4 * WINDOW_BLOCKS + 4 * slow.len(), "{queued} requests wait for {} nodes", slow.len());
    cluster.release(queues);
    cluster.settle();
}

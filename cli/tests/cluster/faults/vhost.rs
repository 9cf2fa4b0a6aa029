//! The promises, for a guest whose disks are vhost-user-blk devices. It never repeats a request.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};
use std::{mem, process};

use paddock_load::{Area, Disks, Load, Pace, Workload};

use super::{DISKS, crowded};
use crate::cpu_waits::CpuWaits;
use crate::isolation::in_own_process;
use crate::nbd::raw::{READ, WRITE, request};
use crate::rig::{Rig, WAIT_TIMEOUT, keeps_writing, until};
use crate::vhost::bridge;

/// How long a request may wait, including its gateway's restart.
const MAX_STALL: Duration = Duration::from_secs(1);

#[test]
fn a_vhost_user_guest_only_waits_while_nodes_and_its_gateway_are_killed_and_paused() {
    in_own_process(|| {
        let rig = Rig::new();
        let mut disks = bridged_disks(&rig);
        let load = disks.start(&crowded()).unwrap();
        let [z1, z2, z3] = ["z1", "z2", "z3"].map(|zone| rig.zone(zone));
        keeps_writing(&load);

        rig.kill(&z1).unwrap();
        keeps_writing(&load);
        rig.stop(&["g1"]).unwrap();
        rig.start(&["g1"]).unwrap();
        keeps_writing(&load);
        rig.start(&z1).unwrap();
        rig.settle();

        // The gateway dies with full queues, whose writes are on a minority. Its successor does without that.
        let majority = [z2, z3].concat();
        rig.pause(&majority).unwrap();
        until("writes are stuck", || load.report().stalled_disks == DISKS as u64);
        rig.kill(&["g1"]).unwrap();
        rig.pause(&z1).unwrap();
        rig.resume(&majority).unwrap();
        rig.start(&["g1"]).unwrap();
        keeps_writing(&load);
        rig.resume(&z1).unwrap();
        rig.settle();

        rig.pause(&["g1"]).unwrap();
        until("the gateway is reported gone", || {
            rig.admin().gateways().unwrap().iter().any(|gateway| gateway.name == "g1" && !gateway.running)
        });
        rig.resume(&["g1"]).unwrap();
        keeps_writing(&load);

        load.stop().assert_clean();
        rig.read_back_from_every_pair(&mut disks);
    });
}

/// At full speed, a kill finds requests in every state: waiting, under way, done, and handed back.
#[test]
fn no_request_in_a_vhost_user_queue_is_lost_or_answered_twice_however_often_the_gateway_dies() {
    in_own_process(|| {
        let rig = Rig::new();
        let mut disks = bridged_disks(&rig);
        let load = disks.start(&Workload { pace: Pace::Peak, ..crowded() }).unwrap();

        let restart = || rig.kill(&["g1"]).and_then(|()| rig.start(&["g1"])).unwrap();
        let mut stalls = Vec::new();
        stalls_only_briefly(&rig, &load, || {
            for _ in 0..10 {
                keeps_writing(&load);
                restart();
                keeps_writing(&load);
                restart();
                // Otherwise the next gateway could take up a request that this one has overlooked.
                stalls.push(answers_all_that_is_due(&load));
            }
        });
        // A busy machine may spoil some rounds, but must not hide that every restart is slow.
        assert!(stalls.iter().any(|&stall| stall < MAX_STALL), "the longest waits were {stalls:?}");

        load.stop().assert_clean();
        rig.read_back_from_every_pair(&mut disks);
    });
}

/// No request waits for longer than [`MAX_STALL`] while `work` runs, unless for a processor.
fn stalls_only_briefly(rig: &Rig, load: &Load<'_>, work: impl FnOnce() + Send) {
    let (mut stalls, mut longest, mut looked_at) = (Vec::new(), load.report().longest_stall, Instant::now());
    let note_stall = || {
        let (since, stall) = (mem::replace(&mut looked_at, Instant::now()), load.report().longest_stall);
        if mem::replace(&mut longest, stall) < stall {
            stalls.push((since - stall, Instant::now(), stall));
        }
    };
    let cpu_waits = CpuWaits::during(rig, process::id(), note_stall, work);
    for (start, end, stall) in stalls {
        let excused = cpu_waits.between(start, end);
        assert!(
            stall < MAX_STALL + excused,
            "a request waited {stall:?}, and {excused:?} of that for the CPU"
        );
    }
}

/// Waits until no request that is due by now is still unanswered. Returns the longest wait since the last call.
fn answers_all_that_is_due(load: &Load<'_>) -> Duration {
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    keeps_writing(load);
    until("every disk is served", || {
        let age = began.elapsed();
        longest = longest.max(load.take_latencies().longest);
        // That takes long enough for the load to note the wait of each unanswered request.
        keeps_writing(load);
        let latest = load.take_latencies().longest;
        longest = longest.max(latest);
        latest < age
    });
    longest
}

#[test]
fn a_read_is_not_answered_before_a_write_in_another_queue_that_a_new_gateway_would_repeat() {
    const OBJECT: u64 = 4 << 20;
    in_own_process(|| {
        let rig = Rig::new();
        rig.offer_vhost("g1", "");
        rig.run("disk create vm 256M");
        // The start of an object, and two replicas of the one before it that it does not need.
        let (boundary, paused) = (1..64)
            .find_map(|object| {
                let [mut before, after] = [object - 1, object].map(|it| rig.replicas("vm", it * OBJECT));
                before.retain(|node| !after.contains(node));
                Some((object * OBJECT, before.get(..2)?.to_vec()))
            })
            .unwrap();
        bridge(rig.vhost_socket("g1", "vm"), 256 << 20);
        let mut guest = UnixStream::connect(rig.dir().join("vm")).unwrap();
        guest.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        guest.write_all(&[0; 20]).unwrap();
        guest.read_exact(&mut [0; 18 + 32 + 20]).unwrap();

        // Half of the write stalls. While it is unanswered, the bridge puts each single request into the other queue.
        rig.pause(&paused).unwrap();
        guest.write_all(&[request(WRITE, boundary - 4096, 8192), vec![7; 8192]].concat()).unwrap();
        // This answer shows that the gateway has taken the write, and that other reads go on.
        guest.write_all(&request(READ, boundary + 4096, 4096)).unwrap();
        guest.read_exact(&mut [0; 16 + 4096]).unwrap();
        guest.write_all(&request(READ, boundary, 4096)).unwrap();
        guest.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        assert!(guest.read(&mut [0]).is_err(), "the read is answered before the write that it has seen");

        rig.resume(&paused).unwrap();
        guest.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        guest.read_exact(&mut [0; 2 * 16 + 4096]).unwrap();
    });
}

fn bridged_disks(rig: &Rig) -> Disks {
    rig.offer_vhost("g1", "");
    let create = |number| {
        rig.run(&format!("disk create vm-{number} 64M"));
        bridge(rig.vhost_socket("g1", &format!("vm-{number}")), 64 << 20)
    };
    let mut disks = Disks::blank((1..=DISKS).map(create));
    disks.options.area = Area::WHOLE.thinned_to(256 << 10);
    disks.options.timeout = WAIT_TIMEOUT;
    disks.fill().unwrap().assert_clean();
    disks
}

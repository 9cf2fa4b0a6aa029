//! The promises, for a guest whose disks are vhost-user-blk devices. It never repeats a request.

use paddock_load::{Area, Disks, Pace, Workload};

use super::{DISKS, crowded};
use crate::isolation::in_own_process;
use crate::rig::{Rig, WAIT_TIMEOUT, keeps_writing, until};
use crate::vhost::bridge;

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

        for _ in 0..10 {
            keeps_writing(&load);
            until("every disk is served", || load.report().stalled_disks == 0);
            rig.kill(&["g1"]).unwrap();
            rig.start(&["g1"]).unwrap();
        }

        keeps_writing(&load);
        load.stop().assert_clean();
        rig.read_back_from_every_pair(&mut disks);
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

//! Other drives take the writes of those that are reserved for maintenance.

use paddock_admin_types::NodeState;
use paddock_dev::Options;

use crate::rig::{self, Rig, until};

#[test]
fn a_second_failure_during_a_wave_stalls_no_guest_and_the_stand_ins_show() {
    let rig = Rig::with(&Options { nodes: 5, zones: 5, ..rig::options() });
    let mut disks = rig.filled_disks(2);
    let name = rig.admin().disks().unwrap().remove(0).name;
    let [home, second, _] = <[String; 3]>::try_from(rig.replicas(&name, 0)).unwrap();
    let load = disks.start(&rig::steady()).unwrap();

    let said = rig.run(&format!("maintenance begin {home}"));
    assert!(said.contains("so one more failure stalls no guest"), "{said}");
    let location = rig.admin().locate(&name, 0).unwrap();
    let stand_in = location.stand_in.unwrap();
    assert_eq!((&location.replicas[0], location.stands_in_for.as_ref()), (&stand_in, Some(&home)));
    assert!(rig.run("status").contains("STAND_INS") && rig.member(&stand_in).stand_in_slots > 0);
    let held = rig.member(&second).stand_in_slots;
    rig.stop(&[&home]).unwrap();
    rig.kill(&[&second]).unwrap();
    rig::keeps_writing(&load);
    until("the second node is reported gone", || rig.member(&second).state == NodeState::Away);
    assert_eq!(rig.status().slots.stalled, 0);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();

    let data = rig.manifest().unwrap().node(&second).unwrap().data.clone();
    let inspected: serde_json::Value = rig.json(&format!("inspect {}", data.display()));
    assert_eq!(inspected[0]["stand_in_slots"], held);
    rig.start(&[&home, &second]).unwrap();
    rig.settle();
    assert_eq!((rig.status().slots.with_stand_in, rig.replicas(&name, 0).remove(0)), (0, home));
    assert_eq!(rig.total(&rig.nodes(), r#"paddock_resync_received_bytes_total{reason="move"}"#), 0);
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_cluster_with_no_zone_to_spare_says_so() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    rig.run("disk create web-1 4M");
    let said = rig.run("maintenance begin n1");
    assert!(said.contains("none in 1 of 1 slot, since there is no zone to spare"), "{said}");
}

#[test]
fn a_node_that_is_told_to_stop_gets_its_stand_ins_before_its_goodbye() {
    let rig = Rig::with(&Options { nodes: 5, zones: 5, ..rig::options() });
    rig.run("disk create web-1 4M");
    rig.settle();
    let [home, other, _] = <[String; 3]>::try_from(rig.replicas("web-1", 0)).unwrap();
    rig.stop(&[&home]).unwrap();
    until("the node is away", || rig.member(&home).state == NodeState::Away);

    let epochs: Vec<serde_json::Value> = rig.json(&format!("epochs --node {other}"));
    let first = |words| epochs.iter().position(|it| it["cause"].as_str().unwrap().contains(words));
    assert!(first("levelling opened").is_some_and(|it| Some(it) < first("said goodbye")), "{epochs:?}");
}

//! Nodes reboot, vanish and join under a load that checks every answer.

use std::collections::BTreeSet;
use std::process::{Command, Stdio};
use std::time::Duration;

use paddock_admin_types::EpochRecord;
use paddock_dev::{Cluster, Error, Options};
use paddock_load::nbd;

use crate::rig::{self, CATCH_UP_BYTES, MOVED_BYTES, Rig, USED_BYTES, keeps_writing, steady, succeed, until};

const DISKS: usize = 4;

#[test]
fn a_zone_that_is_stopped_and_rejoins_within_grace_moves_nothing() {
    a_zone_goes_away_and_rejoins(|cluster, zone| cluster.stop(zone), |cluster, zone| cluster.start(zone));
}

#[test]
fn a_zone_that_is_killed_and_rejoins_within_grace_moves_nothing() {
    a_zone_goes_away_and_rejoins(|cluster, zone| cluster.kill(zone), |cluster, zone| cluster.start(zone));
}

#[test]
fn a_zone_that_is_paused_and_rejoins_within_grace_moves_nothing() {
    a_zone_goes_away_and_rejoins(|cluster, zone| cluster.pause(zone), |cluster, zone| cluster.resume(zone));
}

type Action = fn(&Cluster, &[String]) -> Result<(), Error>;

fn a_zone_goes_away_and_rejoins(leave: Action, come_back: Action) {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let placement = replicas_of_every_object(&rig);
    let load = disks.start(&steady()).unwrap();

    // One after the other, so that the second absence rests on what the first zone caught up on.
    for zone in [rig.zone("z1"), rig.zone("z2")] {
        keeps_writing(&load);
        leave(&rig, &zone).unwrap();
        rig.until_status("the zone is Away", |status| status.nodes.away == 3);
        keeps_writing(&load);

        come_back(&rig, &zone).unwrap();
        rig.settle();
        assert!(rig.total(&zone, CATCH_UP_BYTES) > 0, "the zone missed writes");
        assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    }

    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
    assert_eq!(replicas_of_every_object(&rig), placement);
}

#[test]
fn a_node_away_past_grace_is_replaced_and_then_another_can_be_lost() {
    let rig = Rig::with(&Options { grace: Duration::from_secs(5), ..rig::options() });
    let mut disks = rig.filled_disks(DISKS);
    let before = rig.replicas("vm-1", 0);
    let load = disks.start(&steady()).unwrap();
    keeps_writing(&load);

    rig.kill(&before[..1]).unwrap();
    rig.until_status("the node is Out", |status| status.nodes.out == 1);
    rig.settle();
    assert!(replicas_of_every_object(&rig).iter().all(|replicas| !replicas.contains(&before[0])));

    // The first block now has one original replica left, so its quorum needs the new copy.
    rig.kill(&before[1..2]).unwrap();
    keeps_writing(&load);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn six_nodes_that_join_at_once_agree_on_the_epochs_and_take_their_share() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(2 * DISKS);
    let load = disks.start(&steady()).unwrap();
    keeps_writing(&load);

    let incoming_replicas = rig.add(6).unwrap();
    rig.until_status("all are members", |status| status.nodes.up == 15);
    rig.settle();
    keeps_writing(&load);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();

    let epoch = rig.status().epoch;
    let record_of = |node: &String| rig.json::<Vec<EpochRecord>>(&format!("epochs --node {node}"));
    until("every node has the last epoch", || {
        rig.nodes().iter().all(|node| rig.metric(node, "paddock_epoch") == epoch)
    });
    let first = record_of(&rig.nodes()[0]);
    assert!(first.iter().map(|record| record.epoch).eq(1..=epoch), "{first:?}");
    for record in rig.nodes().iter().map(record_of) {
        assert!(!record.is_empty() && first.ends_with(&record), "{record:?}\nis not the end of\n{first:?}");
    }

    assert!(incoming_replicas.iter().all(|node| rig.metric(node, MOVED_BYTES) > 0));
    // Their fair share is 6 in 15. It is reached once the former replicas have deleted theirs.
    until("the incoming replicas hold their share", || {
        let percent = 100 * rig.total(&incoming_replicas, USED_BYTES) / rig.total(&rig.nodes(), USED_BYTES);
        (32..=48).contains(&percent)
    });
}

#[test]
fn a_write_waits_while_two_replicas_are_down_and_completes_when_one_returns() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    rig.run("disk create probe 4M");
    let mut probe = rig.client("probe");
    probe.write(0, &[1; 4096]).unwrap();
    let replicas = rig.replicas("probe", 0);
    let load = disks.start(&steady()).unwrap();
    keeps_writing(&load);

    rig.kill(&replicas[..2]).unwrap();
    // Long enough for the cluster to notice, and to be tempted to go on without them.
    probe.timeout = 3 * rig::options().lease;
    assert!(matches!(probe.write(0, &[2; 4096]), Err(nbd::Error::TimedOut(_))));
    let status = rig.status();
    assert!(status.nodes.away == 2 && status.slots.stalled > 0, "{status:?}");

    rig.start(&replicas[..1]).unwrap();
    probe.timeout = rig::WAIT_TIMEOUT;
    probe.wait().unwrap();
    assert_eq!(probe.read(0, 4096).unwrap(), [2; 4096]);
    keeps_writing(&load);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn every_acknowledged_write_survives_killing_every_process() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let everything = rig.manifest().unwrap().names();

    for _ in 0..2 {
        let load = disks.start(&steady()).unwrap();
        keeps_writing(&load);
        rig.kill(&everything).unwrap();
        // Losing the gateway is an error to this load, which does not reconnect.
        let report = load.stop();
        assert_eq!(report.violation_count(), 0, "{report}");

        rig.start(&everything).unwrap();
        rig.await_service().unwrap();
        disks.read_back().unwrap().assert_clean();
    }
    rig.settle();
}

#[test]
fn fio_verifies_its_writes_while_a_zone_is_killed_and_rejoins() {
    let rig = Rig::new();
    rig.run("disk create vm 64M");
    let fio = |arguments: &str| {
        let mut fio = Command::new("fio");
        let job =
            "--name=vm --ioengine=nbd --rw=randwrite --bs=16k --iodepth=16 --verify=crc32c --verify_fatal=1";
        fio.args(job.split(' '))
            .args(arguments.split(' '))
            .arg(format!("--uri={}", rig.process("g1").uri("vm")));
        fio.current_dir(rig.dir()).stdout(Stdio::null());
        fio
    };
    let empty = rig.total(&rig.nodes(), USED_BYTES);
    // 4,096 writes at this rate take ten seconds or more, and are verified as they go.
    let mut writer = fio("--rate_iops=,400 --verify_backlog=256").spawn().unwrap();
    until("fio is writing", || rig.total(&rig.nodes(), USED_BYTES) > empty);

    let zone = rig.zone("z3");
    rig.kill(&zone).unwrap();
    rig.until_status("the zone is Away", |status| status.nodes.away == 3);
    rig.start(&zone).unwrap();
    assert!(writer.wait().unwrap().success());
    rig.settle();

    // Now every read rests on the zone that caught up.
    rig.kill(&rig.zone("z1")).unwrap();
    succeed(&mut fio("--verify_only"));
}

fn replicas_of_every_object(rig: &Rig) -> Vec<BTreeSet<String>> {
    let objects =
        (1..=DISKS).flat_map(|disk| (0..16).map(move |object| (format!("vm-{disk}"), object << 22)));
    objects.map(|(disk, offset)| rig.replicas(&disk, offset).into_iter().collect()).collect()
}

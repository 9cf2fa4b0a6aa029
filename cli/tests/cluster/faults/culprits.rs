//! Links and drives that pass heartbeats, and yet do not carry data as they should. These tests need root and nftables.

use std::time::{Duration, Instant};

use paddock_admin_types::{MaintenanceReservation, Status, Top, VoterState};
use paddock_dev::{Options, Partition};

use super::{DISKS, NEW, crowded};
use crate::rig::{self, MOVED_BYTES, Rig, keeps_writing};

fn six_nodes() -> Rig {
    Rig::with(&Options { nodes: 6, ..rig::options() })
}

fn named(status: &Status, code: &str) -> Vec<String> {
    status.exceptions.iter().filter(|it| it.code == code).flat_map(|it| it.names.clone()).collect()
}

impl Rig {
    fn shrink_mtu(&self, host: &str) -> Partition {
        let host = [host.to_owned()];
        Partition::of_large_packets(&self.addresses(&host), &self.addresses(&self.all_but(&host))).unwrap()
    }

    #[track_caller]
    fn names_within(&self, seconds: u64, code: &str, culprit: &str) {
        let began = Instant::now();
        self.until_status("the culprit alone is named", |status| named(status, code) == [culprit]);
        println!("{code} named {culprit} after {:?}", began.elapsed());
        assert!(began.elapsed() < Duration::from_secs(seconds));
    }

    #[track_caller]
    fn refuses_to_stop_another_zone_than(&self, zone: &str, reason: &str) {
        let wave = self.zone(if zone == "z1" { "z2" } else { "z1" }).join(" ");
        let refusal = self.attempt(&format!("maintenance begin {wave}"));
        assert!(
            refusal.status.code() == Some(3) && String::from_utf8_lossy(&refusal.stderr).contains(reason),
            "{refusal:?}"
        );
        assert_eq!(self.attempt("wait --timeout 3s").status.code(), Some(7));
    }
}

#[test]
fn a_node_that_drops_large_packets_is_named_in_an_idle_cluster_and_holds_up_waves_but_no_export() {
    let rig = six_nodes();
    rig.run("disk create vm 64M");
    let mut guest = rig.client("vm");
    for block in (0..16_384).step_by(7) {
        guest.write(block * 4096, &NEW).unwrap();
    }
    rig.settle();
    let nodes = rig.admin().nodes().unwrap();
    let victim = nodes.iter().rfind(|it| it.voter != Some(VoterState::Leading)).unwrap();

    let partition = rig.shrink_mtu(&victim.name);
    rig.names_within(30, "LINKS_BROKEN", &victim.name);
    rig.refuses_to_stop_another_zone_than(&victim.zone, "no data passes");

    // The replicas now differ, so that small digests alone cannot reconcile the snapshot.
    for block in (1..16_384).step_by(1024) {
        guest.write(block * 4096, &NEW).unwrap();
    }
    rig.run("disk snapshot vm night");
    let (image, socket) = (rig.dir().join("night.raw"), rig.process("n1").socket);
    rig.run(&format!("disk export vm@night {} --socket {}", image.display(), socket.display()));
    for (block, data) in std::fs::read(image).unwrap().chunks(4096).enumerate() {
        assert!(data == if block % 7 == 0 || block % 1024 == 1 { NEW } else { [0; 4096] }, "block {block}");
    }
    assert_eq!(
        (rig.status().nodes.away, rig.total(&rig.all_but(&["g1".into(), victim.name.clone()]), MOVED_BYTES)),
        (0, 0)
    );

    rig.run(&format!("maintenance begin {}", victim.name));
    rig.run(&format!("maintenance end {}", victim.name));
    drop(partition);
    rig.settle();
}

#[test]
fn a_gateway_that_drops_large_packets_is_named_while_its_guest_idles() {
    let rig = six_nodes();
    rig.run("disk create vm 64M");
    let _guest = rig.client("vm");
    rig.settle();

    let partition = rig.shrink_mtu("g1");
    rig.names_within(30, "LINKS_BROKEN", "g1");
    rig.refuses_to_stop_another_zone_than("z1", "no data passes between g1");

    drop(partition);
    rig.settle();
}

#[test]
fn a_slow_drive_is_named_and_heads_top_and_only_its_own_zone_may_stop() {
    let rig = six_nodes();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    let fail = |how| rig.run(&format!("dev fail-drive --dir {} n2/1 --how {how}", rig.dir().display()));

    fail("slow");
    rig.names_within(90, "DRIVES_SLOW", "n2/1");
    keeps_writing(&load);
    let top: Top = rig.json("top --limit 3 --sort operations");
    assert_eq!(Vec::from_iter(top.drives.iter().map(|it| it.slow)), [true, false, false]);
    assert!(
        top.disks.len() == 3
            && top.disks.is_sorted_by(|a, b| a.operations_per_second >= b.operations_per_second)
    );
    let text = rig.run("top");
    assert!(text.lines().any(|line| line.starts_with("n2/1") && line.contains("slow")), "{text}");
    assert!(rig.metric("n2", r#"paddock_drive_requests_per_second{drive="n2/1"}"#) > 0);
    let zone = rig.member("n2").zone;
    rig.refuses_to_stop_another_zone_than(&zone, "is slow");
    rig.run("maintenance begin n2");
    rig.run("maintenance end n2");

    fail("none");
    rig.settle();
    load.stop().assert_clean();
}

#[test]
fn a_wave_is_not_approved_before_its_stand_ins_are_ready() {
    // With this lease, no probe shows the broken link within the request.
    let rig = Rig::with(&Options { nodes: 6, zones: 6, lease: Duration::from_secs(10), ..rig::options() });
    rig.settle();
    let mut slots = (0..).map(|nth| {
        rig.run(&format!("disk create vm-{nth} 4M"));
        rig.replicas(&format!("vm-{nth}"), 0)
    });
    let follows = |name: &String| rig.member(name).voter != Some(VoterState::Leading);
    let replicas = slots.find(|replicas| replicas.iter().all(follows)).unwrap();
    let [one, other] = [1, 2].map(|nth| rig.addresses(&replicas[nth..=nth]));
    let partition = Partition::between(&one, &other).unwrap();
    let wave =
        MaintenanceReservation { nodes: replicas[..1].to_vec(), lasts_seconds: 3600, ..Default::default() };

    let admin = rig.admin().as_of_now().unwrap();
    let refusal = admin.begin_maintenance(&wave).unwrap_err();
    assert_eq!(refusal.code, MaintenanceReservation::STAND_INS_PENDING, "{refusal:?}");

    drop(partition);
    let renewal = MaintenanceReservation { renew: true, ..wave };
    let stand_ins = admin.begin_maintenance(&renewal).unwrap();
    assert!(stand_ins.covered_slots > 0 && stand_ins.uncovered_slots == 0, "{stand_ins:?}");

    rig.run(&format!("maintenance end {}", replicas[0]));
    rig.settle();
    assert_eq!(admin.begin_maintenance(&renewal).unwrap_err().code, "overtaken");
}

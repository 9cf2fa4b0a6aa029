//! Drives that are pulled, wiped, grown, or swapped between bays and between hosts.

use paddock_admin_types::NodeState;

use super::hosts;
use crate::rig::{MOVED_BYTES, until};

const REPAIRED_BYTES: &str = r#"paddock_resync_received_bytes_total{reason="repair"}"#;

#[test]
fn drives_that_have_changed_bays_keep_their_names_and_their_data() {
    let rig = hosts(3, false);
    rig.under_load(|_| {
        rig.stop(&["n2"]).unwrap();
        rig.shell("n2", "cd data; mv store spare; mv store-2 store; mv store-4 store-2; mv spare store-4");
        rig.start(&["n2"]).unwrap();
        rig.settle();

        assert!(rig.drive("n2/1").path.ends_with("/store-4") && rig.drive("n2/4").path.ends_with("/store-2"));
        assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
        assert!(!rig.run("epochs --node n1").contains("data missing"));

        // The configuration lists this drive at the path where another is now, which the next start must still find.
        rig.run("drive remove n2/1 --yes --wait");
        until("it is closed", || rig.log_of("n2").contains("can be pulled"));
    });
    assert_eq!(rig.status().drives.up, 11);
}

#[test]
fn dev_fails_and_mends_the_named_drive_although_it_has_changed_bays() {
    let rig = hosts(3, false);
    rig.stop(&["n2"]).unwrap();
    rig.shell("n2", "cd data; mv store spare; mv store-2 store; mv spare store-2");
    rig.start(&["n2"]).unwrap();
    rig.settle();
    let fail = |how| rig.run(&format!("dev fail-drive --dir {} n2/1 --how {how}", rig.dir().display()));

    fail("errors");
    until("a drive has failed", || rig.status().drives.failed > 0);
    assert_eq!(["n2/1", "n2/2"].map(|name| rig.drive(name).failed), [true, false]);

    rig.stop(&["n2"]).unwrap();
    fail("none");
    rig.start(&["n2"]).unwrap();
    until("every drive is up", || rig.status().drives.up == 12);
}

#[test]
fn drives_that_are_swapped_between_hosts_are_refused_untouched_and_serve_once_they_are_back() {
    let rig = hosts(3, false);
    let swap = "mv data/store-2 spare; mv ../n3/data/store-2 data/store-2; mv spare ../n3/data/store-2";
    rig.under_load(|_| {
        rig.stop(&["n2", "n3"]).unwrap();
        rig.shell("n2", &format!("{swap}; cksum data/store-2 >sum"));
        rig.start(&["n2", "n3"]).unwrap();
        for node in ["n2", "n3"] {
            rig.until_up(&format!("{node}/1"));
            until("it says why", || rig.log_of(node).contains("it belongs to another node"));
            assert_eq!(rig.drive(&format!("{node}/2")).state, NodeState::Away);
        }

        rig.stop(&["n2", "n3"]).unwrap();
        rig.shell("n2", &format!("cksum data/store-2 | cmp - sum; {swap}"));
        rig.start(&["n2", "n3"]).unwrap();
        rig.settle();
        assert!(!rig.run("epochs --node n1").contains("data missing"));
    });
}

#[test]
fn a_drive_that_is_wiped_is_filled_by_itself_whether_or_not_its_node_runs() {
    let rig = hosts(3, false);
    rig.under_load(|_| {
        rig.shell("n2", "fallocate --punch-hole --length 1G data/store-3");
        until("it is scrubbed", || rig.log_of("n2").contains("superblock of the drive n2/3"));
        until("it is being repaired", || rig.metric("n2", REPAIRED_BYTES) > 0);
        rig.run("scrub n2");
        rig.settle();

        rig.stop(&["n2"]).unwrap();
        rig.shell("n2", "rm data/store-4");
        rig.start(&["n2"]).unwrap();
        rig.settle();
        assert!(rig.drive("n2/4").used_bytes > Some(0) && rig.metric("n2", REPAIRED_BYTES) > 0);
    });
}

#[test]
fn a_copy_of_a_drive_in_another_drive_s_bay_is_refused_untouched() {
    let rig = hosts(3, false);
    rig.under_load(|_| {
        rig.stop(&["n2"]).unwrap();
        rig.shell("n2", "mv data/store-3 spare; cp data/store-2 data/store-3; cksum data/store-3 >sum");
        rig.start(&["n2"]).unwrap();
        rig.until_up("n2/2");
        until("it says why", || rig.log_of("n2").contains("it is drive 2 of this node"));
        assert!(rig.drive("n2/2").path.ends_with("/store-2"));

        rig.shell("n2", "cksum data/store-3 | cmp - sum; mv spare data/store-3");
        rig.until_up("n2/3");
    });
}

#[test]
fn as_root_a_device_that_is_pulled_is_recovered_and_serves_again_when_it_is_put_back() {
    let rig = hosts(4, true);
    rig.under_load(|_| {
        rig.shell("n2", "mv drive-2 pulled");
        until("it has been recovered", || rig.drive("n2/2").slots == 0);
        assert!(rig.drive("n2/2").failed);

        rig.shell("n2", "mv pulled drive-2");
        until("it has slots again", || rig.drive("n2/2").slots > 0);
        assert_eq!(rig.status().drives.failed, 0);
    });
}

#[test]
fn as_root_a_blank_device_in_a_dead_one_s_bay_replaces_it_by_itself_or_at_once_when_told() {
    let rig = hosts(3, true);
    rig.under_load(|_| {
        // The second would take many minutes to read.
        for (number, size) in [(1, "512M"), (2, "4T")] {
            let resize = |size| {
                let line = format!(
                    "truncate -s {size} drive-{number}.img; losetup --set-capacity $(readlink drive-{number})"
                );
                rig.shell("n2", &line);
            };
            let name = format!("n2/{number}");
            resize("0");
            until("it has failed", || rig.drive(&name).failed);
            // A write that was under way may have extended the image again.
            resize("0");
            resize(size);
            until("the new one is being read", || {
                rig.log_of("n2").matches("all of it is read").count() == number
            });
            if number == 2 {
                rig.run(&format!("drive replace {name} {} --capacity 512M --yes", rig.drive(&name).path));
            }
            rig.until_up(&name);
            rig.settle();
        }
    });
}

#[test]
fn as_root_a_device_that_has_grown_takes_a_larger_share() {
    let rig = hosts(4, true);
    rig.under_load(|_| {
        let before = rig.drive("n2/2");
        rig.shell("n2", "truncate -s 4G drive-2.img; losetup --set-capacity $(readlink drive-2)");

        until("it has more slots", || rig.drive("n2/2").slots > before.slots);
        assert_eq!((before.size_bytes, rig.drive("n2/2").size_bytes), (512 << 20, 4 << 30));

        rig.run(&format!("drive add n2 {} --capacity 1G", before.path));
        until("it has that capacity", || rig.drive("n2/2").size_bytes == 1 << 30);
        assert!(!rig.run("epochs --node n1").contains("data missing"));
    });
}

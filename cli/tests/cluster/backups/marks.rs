//! What is made from a disk that may have lost data has that mark too.

use paddock_nbd_client::Client;

use super::points::{init, refused};
use super::policies::{await_next_second, set_policy};
use super::{contents, export, feed};
use crate::nbd::small_cluster;
use crate::rig::{Rig, WAIT_TIMEOUT, until};

fn is_marked(rig: &Rig, disk: &str) -> bool {
    rig.admin().disk(disk).unwrap().may_have_lost_data
}

fn marks_of_points(rig: &Rig) -> Vec<bool> {
    let points = rig.json::<Vec<serde_json::Value>>("backup list vm");
    points.iter().map(|it| it["may_have_lost_data"] == true).collect()
}

/// Takes the snapshot as a runner whose clock is ahead would, and returns its name.
fn take_snapshot(rig: &Rig, night: usize) -> String {
    let name = format!("auto.nightly.2999{night:04}T000000Z");
    await_next_second();
    rig.run(&format!("disk snapshot vm {name}"));
    name
}

#[test]
fn exports_and_backups_of_a_marked_disk_carry_the_mark_and_push_no_sound_point_out() {
    let rig = small_cluster(1);
    let dev = |words: &str| rig.run(&format!("dev {words} --dir {}", rig.dir().display()));
    dev("add --nodes 3 --pool slow");
    rig.run("wait");
    rig.run("disk create vm 1M --pool slow --label backup=yes");
    init(&rig);
    set_policy(&rig, "every = '1s'\nsnapshots = 9\nbackups = 1");
    rig.client("vm").write(0, b"monday.").unwrap();
    let monday = take_snapshot(&rig, 1);
    rig.run("backup run --once");
    let sound = export(&rig, &format!("vm@{monday} -"));
    let tuesday = take_snapshot(&rig, 2);
    rig.run("wait");
    for words in ["kill n4 n5", "wipe n4 n5", "start n4 n5"] {
        dev(words);
    }
    until("the loss is accepted", || rig.attempt("accept-loss --yes").status.success());
    rig.run("wait");

    // The snapshot is older than the loss, which may have changed it all the same.
    rig.run("backup run --once");
    assert_eq!(marks_of_points(&rig), [false, true]);
    rig.run("backup restore vm --as restored");
    assert!(is_marked(&rig, "restored"));

    for export in ["vm".to_owned(), format!("vm@{tuesday}")] {
        assert!(
            Client::open(&rig.uri(&export), WAIT_TIMEOUT)
                .is_err_and(|it| it.to_string().contains("acknowledge-loss vm"))
        );
    }
    refused(&rig, "disk export vm - --raw", "may_have_lost_data");
    refused(&rig, &format!("disk export vm {}", rig.dir().join("vm.raw").display()), "may_have_lost_data");
    assert_eq!(&export(&rig, "vm - --raw --unmarked")[..7], b"monday.");
    feed(&rig, "import - copy", &export(&rig, "vm -")).unwrap();
    assert!(is_marked(&rig, "copy"));

    rig.run("disk acknowledge-loss --all");
    assert_eq!(&contents(&rig, "copy")[..7], b"monday.");
    feed(&rig, "import - old", &export(&rig, &format!("vm@{tuesday} -"))).unwrap();
    feed(&rig, "import - sound", &sound).unwrap();
    assert_eq!(["old", "sound"].map(|it| is_marked(&rig, it)), [true, false]);
    for disk in ["restored", "copy", "old", "sound"] {
        rig.run(&format!("disk label {disk} --remove backup"));
    }
    take_snapshot(&rig, 3);
    rig.run("backup run --once");
    assert_eq!(marks_of_points(&rig), [false]);
}

/// From the empty disk's snapshot `monday`.
fn marked_diff() -> Vec<u8> {
    let diff = paddock_diff::Diff {
        source: "vm".into(),
        from: "monday".into(),
        to: "tuesday".into(),
        size: 1 << 20,
        check: paddock_diff::Check::Whole,
        checksum: paddock_diff::Checksum::default(),
        may_have_lost_data: true,
    };
    let mut bytes = Vec::new();
    paddock_diff::Writer::new(&mut bytes, paddock_diff::Header::Diff(diff)).unwrap().finish().unwrap();
    bytes
}

#[test]
fn a_group_keeps_its_last_moment_of_which_no_disk_is_marked() {
    let rig = small_cluster(1);
    for disk in ["vm", "log"] {
        rig.run(&format!("disk create {disk} 1M --label backup=yes --label vm=web"));
    }
    init(&rig);
    set_policy(&rig, "every = '1s'\nsnapshots = 9\nbackups = 1");
    let night = |night: usize| {
        await_next_second();
        rig.run(&format!("disk snapshot vm log auto.nightly.2999{night:04}T000000Z"));
        rig.run("backup run --once");
    };
    let times_of = |disk| {
        let points = rig.json::<Vec<serde_json::Value>>(&format!("backup list {disk}"));
        Vec::from_iter(points.iter().map(|it| it["time"].as_u64().unwrap()))
    };
    night(1);
    let sound = times_of("log");
    rig.run("disk snapshot vm monday");
    feed(&rig, "apply - vm", &marked_diff()).unwrap();

    (2..=5).for_each(night);

    for disk in ["vm", "log"] {
        let kept = times_of(disk);
        assert!(kept.starts_with(&sound) && kept.len() < 5, "{disk} has {kept:?}");
    }
}

#[test]
fn a_diff_passes_its_mark_on_to_the_disk_that_it_is_applied_to() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    rig.run("disk snapshot vm monday");

    feed(&rig, "apply - vm", &marked_diff()).unwrap();

    assert!(is_marked(&rig, "vm"));
    rig.run("disk snapshot vm wednesday");
    let next = export(&rig, "vm@wednesday - --since tuesday");
    assert!(
        paddock_diff::Changes::header(&paddock_diff::Reader::new(&next[..]).unwrap()).may_have_lost_data()
    );
}

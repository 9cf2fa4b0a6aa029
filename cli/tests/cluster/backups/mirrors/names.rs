//! Names that mean another disk at the other site, and names that projects choose.

use super::surprises::{heal, shell, sites};
use super::{Counter, group, moment_of, sync};
use crate::backups::contents;
use crate::backups::points::refused;
use crate::backups::settings::{found_shop, opens_at};
use crate::rig::{Rig, until};

fn run_at_node(rig: &Rig) -> bool {
    rig.attempt(&format!("mirror run --once --socket {}", rig.process("n1").socket.display()))
        .status
        .success()
}

#[test]
fn an_old_copy_s_snapshots_do_not_go_to_whoever_uses_its_name_next() {
    let (a, b) = sites();
    a.run("disk create till 1M --label mirror=dr --label project=shop");
    a.run("disk detach log");
    assert!(run_at_node(&a) && run_at_node(&b));
    b.run("disk snapshot log monday");

    for (disk, label) in [("till", "project=blog"), ("log", "vm=db")] {
        let old = b.admin().disk(disk).unwrap();
        a.run(&format!("disk remove {disk} --with-snapshots --yes"));
        a.run(&format!("disk create {disk} 2M --label mirror=dr --label {label}"));
        assert!(run_at_node(&a));

        assert!(!run_at_node(&b), "{disk} was overwritten");

        b.run(&format!("disk rename {disk} old-{disk}"));
        assert!(run_at_node(&b));
        let kept = b.admin().disk(&format!("old-{disk}")).unwrap();
        assert_eq!(
            (kept.labels, kept.restricted, kept.snapshots),
            (old.labels, old.restricted, old.snapshots)
        );
        assert_eq!(b.admin().disk(disk).unwrap().snapshots.len(), 1);
    }
}

#[test]
fn a_new_disk_of_another_group_does_not_overwrite_the_copy_of_the_disk_that_had_its_name() {
    let (a, b) = sites();
    a.client("data").write(0, &[7; 512]).unwrap();
    sync(&a, &b);
    let old = b.admin().disk("data").unwrap();
    a.run("disk rename data root");
    a.run("disk create data 1M --label mirror=dr --label vm=other");
    a.run("mirror demote dr --group other");
    assert!(run_at_node(&b));

    b.run("mirror promote dr --force");

    assert_eq!(b.client(&format!("data.old-{}", old.id)).read(0, 512).unwrap(), vec![7; 512]);
    assert_eq!(b.client("data").read(0, 512).unwrap(), vec![0; 512]);
}

#[test]
fn a_standby_is_closed_before_it_gets_a_closed_disk_s_data() {
    let (a, b) = sites();
    sync(&a, &b);
    a.run("disk attach data --to g1");
    a.client("data").write(0, &[7; 512]).unwrap();
    a.run("disk create taken 1M --label mirror=dr --label vm=db");
    b.run("disk create taken 1M");

    assert!(run_at_node(&a) && !run_at_node(&b));

    let snapshots = b.admin().disk("data").unwrap().snapshots;
    assert!(snapshots.len() == 2 && !opens_at(&b, "g1", &format!("data@{}", snapshots[1].name)));
}

#[test]
fn a_group_that_waits_for_a_name_goes_on_once_the_source_s_disk_is_renamed() {
    let (a, b) = sites();
    b.run("disk create taken 1M");
    a.run("disk create taken 1M --label mirror=dr --label vm=db");
    shell(&a, "paddock mirror run --once; paddock mirror run --once");
    refused(&b, "mirror run --once", "disk_exists");

    a.run("disk rename taken free");
    heal(&a, &b);

    assert_eq!(group(&b).disks, ["data", "free", "log"]);
}

#[test]
fn a_snapshot_that_is_named_for_a_later_term_is_no_point_and_no_project_can_take_one() {
    let (a, b) = sites();
    sync(&a, &b);
    let later = b.admin().disk("log").unwrap().mirror.unwrap().snapshot.unwrap().replacen(".1.", ".2.", 1);
    shell(&a, &format!("for it in data log; do paddock disk snapshot $it {later}; done"));
    Counter::at(&a, 0).count(5);
    sync(&a, &b);

    a.run("mirror demote dr");
    b.run("mirror promote dr");

    assert_eq!(moment_of(&b, ""), 5);
    found_shop(&a);
    let as_shop = format!("--config {}", a.dir().join("shop/admin.toml").display());
    a.run(&format!("{as_shop} disk create till 1M"));
    refused(&a, &format!("{as_shop} disk snapshot till {later}"), "bad_name");
}

#[test]
fn advice_has_a_group_s_name_as_one_word() {
    let (a, b) = sites();
    shell(&a, "paddock disk create odd 1M --label mirror=dr --label 'vm=x; y'");
    sync(&a, &b);
    a.run("disk remove odd --with-snapshots --yes");
    sync(&a, &b);

    assert!(shell(&b, "paddock mirror rehearse dr 2>&1").contains("--group 'x; y' means"));
}

#[test]
fn a_project_raises_its_own_limit_after_a_move() {
    let (a, b) = sites();
    let as_shop = |rig: &Rig, line| {
        rig.run(&format!("--config {} {line}", rig.dir().join("shop/admin.toml").display()))
    };
    found_shop(&a);
    found_shop(&b);
    as_shop(&a, "disk create till 1M --label mirror=dr");
    as_shop(&a, "disk create capped 1M --label mirror=dr");
    a.run("disk limit capped --operations 300");
    for line in ["disk limit till --operations 100", "disk limit capped --operations 100"] {
        as_shop(&a, line);
    }
    a.run("mirror demote dr");
    b.run("mirror promote dr");

    as_shop(&b, "disk limit till --operations 5000");
    as_shop(&b, "disk limit capped --operations 5000");

    let limits = ["till", "capped"].map(|disk| b.admin().disk(disk).unwrap().limits.operations_per_second);
    assert_eq!(limits, [Some(5000), Some(300)]);
}

#[test]
fn a_disk_that_is_restored_beside_its_mirrored_original_joins_neither_its_group_nor_its_mirror() {
    let (a, b) = sites();
    sync(&a, &b);
    shell(&a, "paddock backup init backups --key-copy copy.key; paddock backup now data");

    a.run("backup restore data --as trial");
    a.run("disk rename data root");
    a.run("backup restore data --as later-trial");

    let groups: Vec<super::Group> = a.json("mirror status");
    assert_eq!(Vec::from_iter(groups.iter().map(|it| it.disks.join(" "))), ["log root"]);
}

#[test]
fn a_new_disk_does_not_overwrite_the_last_copy_of_the_one_that_had_its_name_at_either_site() {
    let (a, b) = sites();
    for (source, standby, byte) in [(&a, &b, 7), (&b, &a, 8)] {
        source.client("data").write(0, &[byte; 512]).unwrap();
        sync(source, standby);
        let old = standby.admin().disk("data").unwrap();
        let point = old.mirror.unwrap().snapshot.unwrap();
        until("it is removed", || source.attempt("disk remove data --with-snapshots --yes").status.success());
        source.run("disk create data 2M --label mirror=dr --label vm=db");
        // This one is copied in full too, and into its own copy.
        source.run(&format!("disk remove log@{point} --yes"));

        heal(source, standby);
        source.run("mirror demote dr");
        standby.run("mirror promote dr");

        assert_eq!(contents(standby, &format!("data.old-{}@{point}", old.id))[..512], [byte; 512]);
        assert_eq!(contents(standby, "data")[..512], [0; 512]);
        assert!(standby.admin().disks().unwrap().iter().all(|it| !it.name.starts_with("log.old")));
    }
}

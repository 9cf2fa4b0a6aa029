//! `paddock backup` where the obvious points are not those that the operator means, or are not sound.

use std::fs;
use std::io::Write;

use paddock_admin_client::Client;
use paddock_admin_types::{Disk, Problem, Snapshot};
use paddock_backup::{Backups, Cluster, Exported, Watcher};
use paddock_diff::{Changes, Check, Checksum, Diff, Full, Header, Writer};

use super::faulty::FaultyStore;
use super::points::{init, objects, points, refused, restored};
use super::policies::{Nights, await_next_second, set_policy};
use super::{MIB, bash, contents};
use crate::nbd::small_cluster;
use crate::rig::{Rig, succeed, until};

/// The disks `os` and `data` of the VM `web`, with one point each. The policy is not due again during a test.
fn stored_vm(rig: &Rig) {
    init(rig);
    set_policy(rig, "every = '365days'\nsnapshots = 9\nbackups = 9");
    for disk in ["os", "data"] {
        rig.run(&format!("disk create {disk} 1M --label backup=yes --label vm=web"));
    }
    rig.run("backup run --once");
}

fn restored_disks(rig: &Rig, options: &str) -> Vec<String> {
    let restored: Vec<serde_json::Value> = rig.json(&format!("backup restore --group web {options}"));
    restored.iter().map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_group_whose_disks_came_back_one_by_one_is_not_restored_in_part() {
    let rig = small_cluster(1);
    stored_vm(&rig);
    for disk in ["os", "data"] {
        rig.run(&format!("disk remove {disk} --with-snapshots --purge --force --yes"));
    }
    for disk in ["os", "data"] {
        await_next_second();
        rig.run(&format!("backup restore {disk}"));
        rig.run("backup run --once");
    }

    let said = refused(&rig, "backup restore --group web --suffix 2", "group_incomplete");

    assert!(said.contains("lacks data") && rig.admin().disk("os2").is_err(), "{said}");
    let time = said.split("moment of ").nth(1).unwrap().split(" lacks").next().unwrap();
    let again =
        refused(&rig, &format!("backup restore --group web --suffix 2 --at {time}"), "group_incomplete");
    assert!(again.contains("lacks data"), "{again}");
    let advice = said.split("add ").nth(1).unwrap().split(" to restore").next().unwrap();
    assert_eq!(restored_disks(&rig, &format!("--suffix 2 {advice}")), ["os2"]);
}

#[test]
fn a_policy_that_has_only_a_part_of_a_group_does_not_pass_for_all_of_it() {
    let rig = small_cluster(1);
    stored_vm(&rig);
    let often = "[policy.often]\nlabel = 'often'\ngroup_by = 'vm'\nevery = '1s'\nsnapshots = 9\nbackups = 9";
    set_policy(&rig, &format!("every = '365days'\nsnapshots = 9\nbackups = 9\n{often}"));
    rig.run("disk label data often=yes");
    await_next_second();
    rig.run("backup run --once");

    assert_eq!(restored_disks(&rig, "--suffix 2"), ["os2", "data2"]);
}

#[test]
fn a_moment_that_lacks_a_disk_of_its_vm_is_restored_only_without_that_disk_by_name() {
    let rig = small_cluster(1);
    stored_vm(&rig);
    let lacks = |disk: &str| {
        let said = refused(&rig, "backup restore --group web --suffix 2", "group_incomplete");
        assert!(said.contains(&format!("lacks {disk}\"")), "{said}");
    };
    for _ in 0..2 {
        await_next_second();
        rig.run("backup now os --group web");
        lacks("data");
    }
    rig.run("disk create scratch 1M --label vm=web");
    set_policy(&rig, "every = '1s'\nsnapshots = 9\nbackups = 9");
    await_next_second();
    rig.run("backup run --once");
    lacks("scratch");

    assert_eq!(restored_disks(&rig, "--suffix 2 --without scratch"), ["os2", "data2"]);

    let labels = rig.admin().disk("os2").unwrap().labels;
    assert!(labels.contains_key("backup") && !labels.contains_key("vm"), "a copy joins no group: {labels:?}");
}

#[test]
fn a_point_does_not_grow_with_the_disks_that_only_share_its_group_s_label() {
    let rig = small_cluster(1);
    stored_vm(&rig);
    for number in 0..65 {
        rig.run(&format!("disk create scratch-{number} 1M --label vm=web"));
    }
    set_policy(&rig, "every = '1s'\nsnapshots = 9\nbackups = 9");
    await_next_second();
    rig.run("backup run --once");

    let said = refused(&rig, "backup restore --group web --suffix 2", "group_incomplete");

    assert!(said.contains("lacks unselected:65\""), "{said}");
    assert_eq!(restored_disks(&rig, "--suffix 2 --without unselected:65"), ["os2", "data2"]);
}

#[test]
fn a_group_restore_that_fails_leaves_none_of_its_disks() {
    let rig = small_cluster(1);
    stored_vm(&rig);
    super::points::lose_spares(&rig);
    fs::remove_file(objects(&rig, "_data").pop().unwrap()).unwrap();

    refused(&rig, "backup restore --group web --suffix 2", "backup_damaged");

    assert_eq!(rig.admin().disks().unwrap().len(), 2);
}

#[test]
fn a_group_restore_takes_the_later_of_two_moments_of_one_second() {
    let rig = small_cluster(1);
    init(&rig);
    set_policy(&rig, "every = '1s'\nsnapshots = 9\nbackups = 9");
    let config = fs::read_to_string(rig.dir().join("backup.toml")).unwrap();
    // The copy has the mode that a file with keys needs.
    fs::copy(rig.dir().join("backup.toml"), rig.dir().join("earlier.toml")).unwrap();
    fs::write(rig.dir().join("earlier.toml"), config.replace("nightly", "weekly")).unwrap();
    rig.run("disk create vm 1M --label backup=yes --label vm=web");
    // The later snapshot has the name that sorts first.
    let name = |policy, number| format!("auto.{policy}.2999{number:04}T000000Z");
    let mut number = 0;
    until("two snapshots fall into one second", || {
        number += 1;
        let [.., earlier, later] = &["weekly", "nightly"].map(|policy| {
            rig.admin().snapshot("vm", &name(policy, number)).unwrap().snapshots.pop().unwrap().created
        });
        earlier == later
    });
    succeed(&mut bash(
        &rig,
        "paddock backup run --once --backup-config earlier.toml; paddock backup run --once",
    ));

    let restored: serde_json::Value = rig.json("backup restore --group web --suffix 2");

    assert_eq!(restored[0]["from"]["snapshot"], name("nightly", number));
}

#[test]
fn another_cluster_s_newer_points_are_not_passed_over() {
    let (rig, other) = (small_cluster(1), small_cluster(1));
    let key = init(&rig);
    other.run(&format!("backup init {} --key {}", rig.dir().join("store").display(), key.display()));
    for site in [&rig, &other] {
        site.run("disk create vm 1M");
        await_next_second();
        site.run("backup now vm --group web");
    }

    for line in ["backup restore vm --as copy", "backup restore --group web --suffix 2"] {
        refused(&rig, line, "ambiguous");
        rig.run(&format!("{line} --cluster {}", rig.admin().cluster()));
        other.run(line);
    }
}

#[test]
fn a_name_that_has_passed_to_another_disk_neither_restores_nor_forgets_the_first() {
    let rig = small_cluster(1);
    init(&rig);
    rig.run("disk create draft 1M");
    rig.run("backup now draft");
    rig.run("disk rename draft ledger");
    refused(&rig, "backup forget draft --yes", "renamed");
    rig.run("disk create draft 1M");

    refused(&rig, "backup restore draft --as copy", "ambiguous");
    refused(&rig, "backup forget draft --yes", "renamed");

    rig.run("backup restore ledger --as copy");
}

#[test]
fn a_standby_s_disks_are_not_stored_as_one_moment() {
    let (source, standby, store) = (small_cluster(1), small_cluster(1), FaultyStore::start());
    for disk in ["data", "log"] {
        source.run(&format!("disk create {disk} 1M --label mirror=dr --label vm=db"));
    }
    store.prepare(&source, "mirror enable dr --label mirror=dr --group-by vm --store");
    store.prepare(
        &standby,
        &format!("mirror follow dr --key {} --store", source.dir().join("mirror.key").display()),
    );
    source.run("mirror run --once");
    standby.run("mirror run --once");
    init(&standby);

    refused(&standby, "backup now data log --group db", "standby");
}

#[test]
fn a_former_name_alone_forgets_no_backup_of_a_renamed_disk() {
    let rig = small_cluster(1);
    init(&rig);
    rig.run("disk create draft 1M");
    rig.run("backup now draft");
    rig.run("disk rename draft ledger");
    rig.run("backup now ledger");

    refused(&rig, "backup forget draft --yes", "renamed");

    assert_eq!(points(&rig, "ledger").len(), 2);
    rig.run(&format!("backup forget draft:{} --yes", rig.admin().disk("ledger").unwrap().id));
    assert!(points(&rig, "ledger").is_empty());
}

#[test]
fn status_misses_a_shard_whose_runner_has_never_started() {
    let rig = small_cluster(1);
    init(&rig);
    set_policy(&rig, "every = '1s'\nsnapshots = 9\nbackups = 9");
    succeed(&mut bash(&rig, r#"sed -i '1i shard = "2/2"' backup.toml; paddock backup run --once"#));

    until("the other shard is named", || {
        rig.status().exceptions.iter().any(|it| it.names.iter().any(|name| name.contains(".1-of-2.")))
    });
}

/// Exports every snapshot as empty, but says of a full backup what it is told to.
struct Forgetful(Client, Checksum);

impl Cluster for Forgetful {
    fn admin(&self) -> &Client {
        &self.0
    }

    fn open_snapshot(&self, _: &Disk, _: &Snapshot) -> Result<Box<dyn std::any::Any>, Problem> {
        Ok(Box::new(()))
    }

    fn export(
        &self,
        disk: &Disk,
        snapshot: &Snapshot,
        base: Option<(&Snapshot, Option<Checksum>)>,
        output: &mut dyn Write,
    ) -> Result<Exported, Problem> {
        let (source, to, size) = (disk.name.clone(), snapshot.name.clone(), snapshot.size);
        let header = match base {
            Some((from, checksum)) => Header::Diff(Diff {
                may_have_lost_data: false,
                source,
                from: from.name.clone(),
                to,
                size,
                check: Check::Whole,
                checksum: checksum.unwrap(),
            }),
            None => Header::Full(Full {
                source,
                snapshot: Some(to),
                size,
                settings: None,
                may_have_lost_data: false,
            }),
        };
        Writer::new(output, header).unwrap().finish().unwrap();
        Ok(Exported {
            checksum: base.map_or(self.1, |it| it.1.unwrap()),
            data_bytes: 0,
            may_have_lost_data: false,
        })
    }

    fn change_standby(&self, _: &Disk, _: &mut dyn Changes) -> Result<(), Problem> {
        unreachable!("it has no mirror")
    }

    fn import(
        &self,
        _: &str,
        _: &mut dyn Changes,
        _: Option<paddock_admin_types::MirrorMark>,
    ) -> Result<u64, Problem> {
        unreachable!("it only stores")
    }
}

impl Watcher for Forgetful {
    fn remark(&self, _: &str) {}

    fn progress(&self, _: String, _: u64) -> Box<dyn Fn(u64) + '_> {
        Box::new(|_| ())
    }
}

#[test]
fn a_chain_that_has_missed_a_change_stays_damaged_and_its_diffs_are_not_restored() {
    let rig = small_cluster(1);
    init(&rig);
    let mut nights = Nights::new(&rig, "snapshots = 9\nbackups = 2");
    let mut night = |checksum| {
        nights.day();
        let cluster = Forgetful(rig.admin(), checksum);
        Backups::open(&rig.dir().join("backup.toml"), &cluster).unwrap().run_once(&cluster).map(drop)
    };
    let mut written = Checksum::default();
    written.include(0, &[1; MIB]);
    night(Checksum::default()).unwrap();
    night(Checksum::default()).unwrap();

    assert_eq!(night(written).unwrap_err().code, "chain_differs");

    let [full, diff, _] = &points(&rig, "vm")[..] else { panic!("three nights") };
    refused(&rig, &format!("backup verify --point {}", diff.point), "chain_differs");
    assert_eq!(points(&rig, "vm")[1].condition, "damaged");
    let restore = format!("backup restore vm --point {} --as copy", diff.point);
    refused(&rig, &restore, "chain_differs");
    rig.run(&format!("backup restore vm --point {} --as first", full.point));
    fs::remove_file(objects(&rig, "/differs.").pop().unwrap()).unwrap();
    rig.run(&restore);
}

#[test]
fn a_runner_finds_rot_by_itself_and_builds_no_diff_on_it() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 9\nbackups = 20\nread_back_every = '1s'");
    nights.day_and_night();
    nights.day_and_night();
    let full = points(&rig, "vm").swap_remove(0).point;
    let object = objects(&rig, &format!("{full}/{full}/")).pop().unwrap();
    let mut bytes = fs::read(&object).unwrap();
    let whole = bytes.clone();
    bytes[5000] ^= 1;
    fs::write(&object, &bytes).unwrap();
    nights.day_and_night();
    assert!(fs::read(&object).unwrap() == whole, "the runner has not mended it");
    fs::write(object, bytes).unwrap();
    super::points::lose_spares(&rig);

    nights.day_and_night();

    let conditions = Vec::from_iter(points(&rig, "vm").into_iter().map(|it| it.condition));
    assert_eq!(conditions, ["damaged", "damaged", "damaged", "stored"]);
    assert!(restored(&rig, "vm") == nights.guest.image);
}

#[test]
fn a_group_keeps_its_last_whole_moment_while_one_disk_s_uploads_fail() {
    let rig = small_cluster(1);
    let mut nights = Nights::in_a_folder(&rig, "snapshots = 1\nbackups = 1");
    rig.run("disk create log 1M --label backup=yes --label vm=web");
    rig.run("disk label vm vm=web");
    nights.day_and_night();
    let (first, log) = (nights.guest.image.clone(), rig.admin().disk("log").unwrap().id);
    succeed(&mut bash(&rig, &format!("f=$(echo store/_data/*/{log}); mv $f kept; touch $f")));
    for _ in 2..=4 {
        nights.day();
        assert!(!rig.attempt("backup run --once").status.success());
    }
    succeed(&mut bash(&rig, &format!("f=$(echo store/_data/*/{log}); rm $f; mv kept $f")));

    assert_eq!(nights.listed(), [1, 4]);
    assert_eq!(restored_disks(&rig, "--suffix 2"), ["vm2", "log2"]);
    assert!(contents(&rig, "vm2") == first);
    for disk in ["vm2", "log2"] {
        rig.run(&format!("disk remove {disk} --with-snapshots --purge --force --yes"));
    }
    nights.day_and_night();
    nights.day_and_night();
    assert!(!nights.listed().contains(&1));
}

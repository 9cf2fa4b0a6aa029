//! A disk's copies stay in its pool, and the trouble of one pool is not another's.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use paddock_admin_types::{Disk, Health, Pool};
use paddock_dev::Options;
use paddock_known_issue::expect_failure;
use paddock_load::{Area, Disks};

use crate::rig::{self, PADDOCK, Rig, USED_BYTES, WAIT_TIMEOUT, keeps_writing, steady, succeed, until};

const MIB: u64 = 1 << 20;
const FAST: [&str; 3] = ["n1", "n2", "n3"];
const SLOW: [&str; 3] = ["n4", "n5", "n6"];

/// `FAST` are the default pool, and `SLOW` are the pool `slow`.
fn two_pools(options: &Options) -> Rig {
    let rig = Rig::with(&Options { nodes: 3, ..options.clone() });
    rig.run(&format!("dev add --nodes 3 --pool slow --dir {}", rig.dir().display()));
    rig.settle();
    rig
}

fn filled(rig: &Rig, disk: &str, pool: &str) -> Disks {
    rig.run(&format!("disk create {disk} 64M --pool {pool}"));
    let mut disks = Disks::blank([rig.uri(disk)]);
    disks.options.area = Area::WHOLE.thinned_to(256 << 10);
    disks.options.timeout = WAIT_TIMEOUT;
    disks.fill().unwrap().assert_clean();
    disks
}

#[track_caller]
fn assert_is_on(rig: &Rig, disk: &str, nodes: &[&str]) {
    let holders = BTreeSet::from_iter((0..16).flat_map(|object| rig.replicas(disk, object * 4 * MIB)));
    assert_eq!(Vec::from_iter(&holders), nodes);
}

fn health(rig: &Rig) -> Vec<Health> {
    rig.json::<Vec<Pool>>("pool list").iter().map(|pool| pool.health).collect()
}

#[track_caller]
fn refusal(rig: &Rig, line: &str) -> String {
    let output = rig.attempt(line);
    assert!(!output.status.success(), "{line} was not refused");
    String::from_utf8_lossy(&output.stderr).into_owned()
}

fn roll(rig: &Rig, options: &str) {
    let dir = rig.dir().display();
    let restart = format!("{PADDOCK} dev stop --dir {dir} {{}} && {PADDOCK} dev start --dir {dir} {{}}");
    succeed(rig.command(&format!("maintenance roll --no-reboot {options} --exec")).arg(restart));
}

#[test]
fn two_pools_serve_their_disks_through_a_roll_of_every_node() {
    let rig = two_pools(&rig::options());
    let mut disks = [filled(&rig, "db", "default"), filled(&rig, "archive", "slow")];
    let loads = disks.each_mut().map(|it| it.start(&steady()).unwrap());
    loads.iter().for_each(keeps_writing);

    roll(&rig, "");

    for load in loads {
        keeps_writing(&load);
        load.stop().assert_clean();
    }
    rig.settle();
    assert_is_on(&rig, "db", &FAST);
    assert_is_on(&rig, "archive", &SLOW);
    disks.iter_mut().for_each(|it| it.read_back().unwrap().assert_clean());
}

#[test]
fn a_pool_is_served_and_rolled_while_another_is_dead() {
    let rig = two_pools(&rig::options());
    let mut disks = [filled(&rig, "db", "default"), filled(&rig, "archive", "slow")];
    let [db, archive] = disks.each_mut().map(|it| it.start(&steady()).unwrap());
    keeps_writing(&archive);

    rig.power_off(&SLOW[..2]).unwrap();
    rig.kill(&SLOW[2..]).unwrap();
    until("only the dead pool is stalled", || health(&rig) == [Health::Ok, Health::Stalled]);
    keeps_writing(&db);
    rig.run("wait --pool default --timeout 60s");
    assert!(!rig.attempt("wait --timeout 1s").status.success());
    roll(&rig, "--pool default");
    keeps_writing(&db);
    filled(&rig, "new", "default");

    rig.start(&SLOW).unwrap();
    for load in [archive, db] {
        keeps_writing(&load);
        load.stop().assert_clean();
    }
}

#[test]
fn a_full_pool_borrows_no_space_and_fails_no_write_of_another() {
    let rig = two_pools(&Options { capacity_bytes: 32 * MIB, ..rig::options() });
    rig.run("disk create glutton 64M --pool slow");
    let mut glutton = rig.client("glutton");
    assert!((0..64).any(|at| glutton.write(at * MIB, &vec![1; 1 << 20]).is_err()));

    until("only the full pool complains", || health(&rig) == [Health::Ok, Health::Degraded]);
    assert_eq!(rig.total(&FAST.map(String::from), USED_BYTES), 0);
    filled(&rig, "db", "default").read_back().unwrap().assert_clean();
}

#[test]
fn a_pool_waits_for_its_own_node_although_another_pool_has_one_to_spare_in_that_zone() {
    let rig = two_pools(&Options { grace: Duration::from_secs(1), ..rig::options() });
    let mut disks = filled(&rig, "archive", "slow");

    rig.kill(&["n4"]).unwrap();
    rig.until_status("n4 is out", |status| status.nodes.out == 1);
    disks.fill().unwrap().assert_clean();

    assert_eq!(rig.total(&FAST.map(String::from), USED_BYTES), 0);
    assert_eq!(health(&rig), [Health::Ok, Health::Degraded]);
}

#[test]
fn a_clone_in_another_pool_needs_its_origin_s_pool_until_it_is_flattened() {
    let rig = two_pools(&rig::options());
    rig.run("disk create image 64M --pool slow");
    rig.client("image").write(5 * MIB, b"golden").unwrap();
    rig.run("disk snapshot image 1");
    rig.run("disk clone image@1 near");
    rig.run("disk clone image@1 far --pool default");
    let pools = |name| {
        let disk = rig.json::<Disk>(&format!("disk info {name}"));
        [vec![disk.pool], disk.other_pools].concat()
    };
    assert_eq!(pools("near"), ["slow"]);
    assert_eq!(pools("far"), ["default", "slow"]);
    assert_eq!(rig.client("far").read(5 * MIB, 6).unwrap(), b"golden");

    rig.run("disk flatten far");
    until("the clone has all its data", || pools("far") == ["default"]);
    rig.kill(&SLOW).unwrap();
    assert_eq!(rig.client("far").read(5 * MIB, 6).unwrap(), b"golden");
}

#[test]
fn a_mistyped_pool_is_refused_and_a_pool_in_two_zones_takes_no_disk() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    rig.run("pool create slow");
    rig.add_to(Some("slow"), 2).unwrap();
    rig.run("disk create vm 64M");
    rig.run("disk snapshot vm 1");

    for line in [
        "disk create new 1G",
        "disk clone vm@1 new",
        "disk list",
        "node add n9 --zone z1",
        "wait --timeout 1s",
        "maintenance plan",
        "project quota default 1G",
    ] {
        let said = refusal(&rig, &format!("{line} --pool slwo"));
        assert!(said.contains("no pool"), "{line}: {said}");
    }
    assert!(refusal(&rig, "disk create new 1G --pool slow").contains("zones"));
    assert!(refusal(&rig, "pool remove slow").contains("node"));
    assert_eq!(health(&rig).len(), 2);
    rig.settle();
}

#[test]
fn a_drained_node_changes_its_pool_under_load() {
    let rig = two_pools(&rig::options());
    rig.await_members(&rig.add(1).unwrap()).unwrap();
    let mut disks = [filled(&rig, "db", "default"), filled(&rig, "archive", "slow")];
    let loads = disks.each_mut().map(|it| it.start(&steady()).unwrap());

    rig.settle();
    assert!(refusal(&rig, "node pool n7 slow").contains("drain"));
    rig.run("node drain n7 --wait");
    rig.run("node pool n7 slow");
    rig.run("node undrain n7");
    rig.restart(&["n7"]).unwrap();
    rig.settle();

    loads.into_iter().for_each(|load| load.stop().assert_clean());
    assert_is_on(&rig, "db", &FAST);
    assert_eq!(rig.member("n7").pool, "slow");
    assert!(rig.member("n7").slots > 0);
    disks.iter_mut().for_each(|it| it.read_back().unwrap().assert_clean());
}

#[test]
fn a_wait_for_a_drain_succeeds_although_another_pool_has_too_few_zones() {
    let rig = Rig::with(&Options { nodes: 4, ..rig::options() });
    rig.run("disk create vm 64M");
    rig.run("pool create slow");
    rig.await_members(&rig.add_to(Some("slow"), 1).unwrap()).unwrap();
    rig.until_status("the new pool lacks zones", |status| {
        status.exceptions.iter().any(|it| it.code == "TOO_FEW_ZONES")
    });

    let drain = rig.attempt("node drain n2 --wait");

    expect_failure("the copying cannot be finished", || assert!(drain.status.success(), "{drain:?}"));
    until("the drain has ended", || rig.member("n2").slots == 0);
}

#[test]
fn a_roll_of_one_pool_runs_its_command_on_no_node_of_another_pool_s_interrupted_roll() {
    let rig = two_pools(&rig::options());
    let nodes_of_failed_roll = |pool: &str| {
        let file = rig.dir().join(format!("asked-by-{pool}"));
        let mut roll = rig.command(&format!("maintenance roll --no-reboot --yes --pool {pool} --exec"));
        let output = roll.arg(format!("echo {{}} >> {}; false", file.display())).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("the command failed for"), "{output:?}");
        Vec::from_iter(fs::read_to_string(file).unwrap().lines().map(String::from))
    };
    assert!(nodes_of_failed_roll("slow").iter().all(|it| SLOW.contains(&it.as_str())));

    let asked = nodes_of_failed_roll("default");

    expect_failure("of another pool", || {
        assert!(asked.iter().all(|it| FAST.contains(&it.as_str())), "{asked:?} are of another pool");
    });
}

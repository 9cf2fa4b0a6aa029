//! What format 3 checks where a command about disks is applied.

mod cluster;

use cluster::{Cluster, GIB, admin_of, seconds};
use paddock_membership::*;
use paddock_types::{DiskId, Position};

impl Cluster {
    fn command_as_of(&mut self, seen: Position, command: Command) -> Outcome {
        self.order(self.state.event_for(command, Provenance { seen, era: None, caller: None, time: 0 }))
    }

    fn command_of_shop(&mut self, mut command: Command) -> Outcome {
        command.default_to_project("shop");
        let (seen, caller) = (self.state.position(), Some(admin_of("shop")));
        self.order(self.state.event_for(command, Provenance { seen, era: None, caller, time: 0 }))
    }
}

/// d1 has the snapshots `monday` and `tuesday`.
fn with_snapshots() -> (Cluster, DiskId) {
    let mut cluster = Cluster::new(3, 3).with_disks(2);
    let disk = cluster.disk("d1").id;
    cluster.hello("g1", 1);
    for name in ["monday", "tuesday"] {
        cluster.command(Command::Snapshot { disk, name: name.into() }).unwrap();
    }
    (cluster, disk)
}

fn removal(disk: DiskId, purge: bool) -> Command {
    Command::RemoveDisk { disk, how: Removal { force: true, purge, snapshots: Some(SnapshotsFate::Removed) } }
}

#[track_caller]
fn assert_overtakes(change: &Command, late: &Command) {
    let (mut cluster, _) = with_snapshots();
    let seen = cluster.state.position();
    cluster.command(change.clone()).unwrap();
    let before = cluster.state.clone();

    assert_eq!(
        cluster.command_as_of(seen, late.clone()),
        Err(Refusal::Overtaken),
        "{late:?} after {change:?}"
    );

    assert!(cluster.state.disks().eq(before.disks()) && cluster.state.settings() == before.settings());
    cluster.command_as_of(before.position(), late.clone()).unwrap();
}

#[test]
fn a_late_removal_or_roll_back_spares_a_disk_that_another_command_has_changed() {
    let (_, disk) = with_snapshots();
    for change in [
        Command::Snapshot { disk, name: "new".into() },
        Command::SnapshotDisks { groups: vec![vec![disk]], name: "new".into(), retention: None },
        Command::RemoveSnapshot { disk, name: "tuesday".into() },
        Command::RollBack { disk, snapshot: "tuesday".into() },
        Command::GrowDisk { disk, size: 60 * GIB },
        Command::LabelDisk { disk, set: Labels::from_iter([Label::new("project", "bank")]), unset: vec![] },
    ] {
        for late in
            [removal(disk, true), removal(disk, false), Command::RollBack { disk, snapshot: "monday".into() }]
        {
            assert_overtakes(&change, &late);
        }
    }
}

#[test]
fn a_removal_and_a_shorter_stay_in_the_trash_do_not_pass_each_other() {
    let (_, disk) = with_snapshots();
    assert_overtakes(&Command::SetTrash(seconds(0)), &removal(disk, false));
    assert_overtakes(&removal(disk, false), &Command::SetTrash(seconds(0)));
}

#[test]
fn a_change_of_another_disk_holds_up_no_removal() {
    let (mut cluster, disk) = with_snapshots();
    let seen = cluster.state.position();
    cluster.command(Command::GrowDisk { disk: cluster.disk("d2").id, size: 60 * GIB }).unwrap();

    assert_eq!(cluster.command_as_of(seen, removal(disk, true)), Ok(()));
}

#[test]
fn a_late_removal_in_a_stored_log_replays_as_it_was_first_applied() {
    let settings = Settings { format: Format::THIRD, ..Settings::default() };
    let mut cluster = Cluster::founded_with(settings, 3, 3).with_disks(2);
    let disk = cluster.disk("d1").id;
    let stored = Event::command(removal(disk, true), cluster.state.position());
    cluster.command(Command::Snapshot { disk, name: "new".into() }).unwrap();

    assert_eq!(cluster.order(stored), Ok(()));
}

#[test]
fn a_plain_command_event_has_every_check_in_format_4() {
    let (mut cluster, disk) = with_snapshots();
    let late = Event::command(removal(disk, true), cluster.state.position());
    cluster.command(Command::Snapshot { disk, name: "new".into() }).unwrap();

    assert_eq!(cluster.order(late), Err(Refusal::Overtaken));
}

#[test]
fn a_project_s_snapshots_and_trash_count_against_its_quota_until_they_are_gone() {
    let mut cluster = Cluster::new(3, 3);
    cluster.command(Command::SetQuota { project: "shop".into(), bytes: Some(2 * GIB) }).unwrap();
    cluster.command_of_shop(Command::create_disk("web", GIB)).unwrap();
    let disk = cluster.disk("web").id;
    let snapshot = |name: &str| Command::Snapshot { disk, name: name.into() };
    let is_over = |outcome| matches!(outcome, Err(Refusal::FootprintOverQuota { .. }));
    cluster.command_of_shop(snapshot("monday")).unwrap();

    let batch = Command::SnapshotDisks { groups: vec![vec![disk]], name: "tuesday".into(), retention: None };
    assert!(is_over(cluster.command_of_shop(batch)));
    assert!(is_over(cluster.command_of_shop(snapshot("tuesday"))));
    cluster.command_of_shop(Command::RemoveSnapshot { disk, name: "monday".into() }).unwrap();
    cluster.command_of_shop(snapshot("tuesday")).unwrap();
    cluster.command_as_of(cluster.state.position(), snapshot("operator-s-backup")).unwrap();
    assert_eq!(cluster.state.footprint("shop"), 2 * GIB);

    cluster.command_of_shop(removal(disk, false)).unwrap();
    assert!(is_over(cluster.command_of_shop(Command::create_disk("next", GIB))));
    cluster.command_of_shop(Command::PurgeDisk { disk }).unwrap();
    cluster.command_of_shop(Command::create_disk("next", 2 * GIB)).unwrap();
}

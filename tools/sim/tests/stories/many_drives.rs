//! A node's drives fail, come and go one by one.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_health::{Code, Level};
use paddock_membership::{Command, MemberState, Refusal, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Thread, Traffic};
use paddock_store_api::MemoryDevice;
use paddock_types::{DriveId, SlotId};

use crate::{minutes, monday};

/// Also has enough slots for every drive. Returns one of the block's drives.
fn monday_on(nodes: usize, drives: &'static [usize]) -> (Cluster, Guest, Block, DriveId) {
    let (mut cluster, guest, block) =
        monday(Sim::new().nodes(nodes).drives(drives).grace(Duration::from_secs(90)));
    cluster.create_disk_of("large", 400 << 30);
    cluster.settle();
    let drive = cluster.slot(block).homes()[0];
    (cluster, guest, block, drive)
}

fn seats(cluster: &Cluster) -> BTreeSet<(SlotId, DriveId)> {
    cluster.state().slots().flat_map(|(slot, homes)| homes.map(|home| (slot, home))).collect()
}

fn codes(cluster: &mut Cluster) -> Vec<Code> {
    cluster.health(cluster.leader().unwrap()).exceptions.iter().map(|it| it.code).collect()
}

#[test]
fn a_drive_that_fails_or_hangs_is_soon_recovered_by_other_nodes_and_no_other_seat_moves() {
    for (fault, seconds) in [(Cluster::fail as fn(&mut Cluster, DriveId), 15), (Cluster::jam, 30)] {
        let (mut cluster, guest, block, drive) = monday_on(5, &[3]);
        let (before, node) = (seats(&cluster), cluster.host_with(drive));
        let rejoin_epoch = cluster.member(node).rejoin_epoch;
        fault(&mut cluster, drive);
        cluster.write(guest, block, "tuesday");
        let held = cluster.state().slot_count(drive);
        assert!(cluster.comes_within(Duration::from_secs(seconds), |it| it.state().slot_count(drive) < held));
        cluster.settle();

        let after = seats(&cluster);
        assert!(before.difference(&after).all(|&(_, home)| home == drive));
        assert!(after.difference(&before).all(|&(_, home)| home.host() != drive.host()));
        assert!(BTreeSet::from_iter(after.difference(&before).map(|it| it.1)).len() > 4);
        assert_eq!(
            (cluster.member(node).state, cluster.member(node).rejoin_epoch),
            (MemberState::Up, rejoin_epoch)
        );
        cluster.run_for(cluster.lease());
        let health = cluster.health(node);
        assert!(
            health.is_settled(cluster.lease()) && (health.drives.up, health.drives.failed) == (14, 1),
            "{health:?}"
        );
        assert_eq!(codes(&mut cluster), [Code::DrivesFailed]);
        assert_eq!(cluster.read(guest, block), "tuesday");

        cluster.mend(drive);
        cluster.swap_in(drive, MemoryDevice::new(1));
        cluster.settle();
        let by_node = |seats: BTreeSet<(SlotId, DriveId)>| {
            BTreeSet::from_iter(seats.into_iter().map(|it| (it.0, it.1.host())))
        };
        assert_eq!(by_node(seats(&cluster)), by_node(before));
        assert!(cluster.state().slot_count(drive) + 1 >= held);
    }
}

#[test]
fn among_three_nodes_a_failed_drive_is_recovered_within_its_node_and_its_replacement_is_filled() {
    let (mut cluster, guest, block, drive) = monday_on(3, &[3]);
    let held = cluster.state().slot_count(drive);
    cluster.fail(drive);
    cluster.wait_until(|it| it.state().slot_count(drive) == 0);
    cluster.settle();

    cluster.swap_in(drive, MemoryDevice::new(1));
    cluster.wait_until(|it| it.state().slot_count(drive) >= held * 3 / 4);
    cluster.settle();
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_drive_that_fails_while_one_of_three_nodes_is_away_or_out_is_recovered_within_its_node() {
    for state in [MemberState::Away, MemberState::Out] {
        let (mut cluster, guest, block, drive) = monday_on(3, &[2]);
        let absent = cluster.replicas(block)[1];
        cluster.stop(absent, Ending::Goodbye);
        cluster.wait_until(|it| {
            it.member(absent).state == state && it.slot(block).seats[1].standing == Standing::Vacant
        });
        cluster.write(guest, block, "tuesday");
        cluster.fail(drive);
        assert_eq!(cluster.read(guest, block), "tuesday");
        assert_eq!(cluster.member(absent).state, state);
    }
}

#[test]
fn a_failed_drive_is_recovered_within_its_node_if_the_next_ranked_one_is_full_away_or_reserved() {
    let hindrances: [fn(&mut Cluster, HostId); 3] = [
        Cluster::fill_drive,
        |cluster, node| cluster.stop(node, Ending::Goodbye),
        |cluster, node| {
            let nodes = vec![cluster.id(node)];
            cluster.command(Command::BeginMaintenance {
                nodes,
                lasts: minutes(60),
                grace: None,
                renews: false,
            });
        },
    ];
    for (case, hinder) in hindrances.into_iter().enumerate() {
        let (mut cluster, guest, block, _) = monday_on(4, &[3, 3, 3, 1]);
        let (drive, spare) = (cluster.drive(cluster.nodes()[0]), cluster.nodes()[3]);
        hinder(&mut cluster, spare);
        cluster.run_for(2 * cluster.lease());
        cluster.fail(drive);
        cluster.comes_within(minutes(1), |it| it.state().slot_count(drive) == 0);
        let state = cluster.state();
        assert_eq!(
            state.slots_of(drive).next().map(|it| (state.slot(it), state.target(it))),
            None,
            "case {case}"
        );
        assert!(state.slots().all(|(slot, homes)| {
            state.target(slot).is_some_and(|target| target.iter().all(|it| homes.contains(it)))
        }));
        assert_eq!(cluster.read(guest, block), "monday");
    }
}

#[test]
fn an_absent_drive_is_needed_while_its_slots_could_not_be_filled_without_it() {
    let (mut cluster, _, block, drive) = monday_on(3, &[2]);
    let is_needed = |it: &Cluster| it.state().reason_to_keep(drive).is_some();
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    cluster.unplug(drive);
    cluster.nodes().into_iter().for_each(|node| cluster.launch(node));
    cluster.run_for(4 * cluster.lease());
    assert!(is_needed(&cluster), "only it can verify the other two");

    cluster.mend(drive);
    cluster.settle();
    cluster.unplug(drive);
    cluster.run_for(4 * cluster.lease());
    assert!(cluster.slot(block).standing_of(drive) == Some(Standing::Vacant) && !is_needed(&cluster));

    cluster.slot(block).holders().for_each(|holder| cluster.fail(holder));
    cluster.run_for(cluster.lease());
    assert!(is_needed(&cluster), "its old copy is the last");
}

#[test]
fn an_only_drive_most_of_a_nodes_drives_and_one_that_is_missing_get_the_nodes_grace_period() {
    type Fault = fn(&mut Cluster, DriveId);
    let cases: [(&[usize], u16, Fault); 3] =
        [(&[1], 1, Cluster::fail), (&[3], 2, Cluster::fail), (&[3], 1, Cluster::unplug)];
    for (drives, count, fault) in cases {
        let (mut cluster, guest, block, drive) = monday_on(4, drives);
        let (before, first) = (seats(&cluster), drive.host().drive(1));
        (1..=count).for_each(|number| fault(&mut cluster, drive.host().drive(number)));
        assert!(!cluster.comes_within(Duration::from_secs(85), |it| it.state().is_out(first)));
        assert!(seats(&cluster) == before && cluster.state().is_host_present(drive.host()));

        cluster.wait_until(|it| it.state().slot_count(first) == 0);
        assert_eq!(cluster.read(guest, block), "monday");
    }
}

#[test]
fn status_is_degraded_and_promises_no_copying_while_most_of_a_nodes_drives_have_failed() {
    let (mut cluster, guest, block, drive) = monday_on(4, &[3]);
    let other = drive.host().drive(drive.number() % 3 + 1);
    [drive, other].into_iter().for_each(|it| cluster.fail(it));
    cluster.write(guest, block, "tuesday");
    cluster.run_for(Duration::from_secs(30));

    let health = cluster.health(cluster.leader().unwrap());

    assert_eq!((health.drives.failed, health.slots.moving, health.level), (2, 0, Level::Degraded));
    let failed = health.exceptions.iter().find(|it| it.code == Code::DrivesFailed).unwrap();
    assert!(failed.next.contains("only after the grace period"), "{health:?}");
}

#[test]
fn a_failed_drive_stays_failed_over_a_reboot_and_a_node_with_no_working_drive_still_rejoins() {
    let (mut cluster, _, _, drive) = monday_on(4, &[2]);
    let node = cluster.host_with(drive);
    cluster.fail(drive);
    cluster.wait_until(|it| it.state().is_out(drive));
    cluster.stop(node, Ending::Goodbye);
    (1..=2).for_each(|number| cluster.unplug(drive.host().drive(number)));
    cluster.launch(node);
    cluster.wait_until(|it| it.member(node).state == MemberState::Up);
    assert!(cluster.state().is_out(drive));
    let mut codes = codes(&mut cluster);
    codes.retain(|&it| it != Code::StandIns);
    assert!(codes.starts_with(&[Code::DrivesAway, Code::DrivesFailed]));
}

#[test]
fn a_nodes_drives_rejoin_in_one_epoch_and_do_not_wait_long_for_one_that_is_stuck() {
    let (mut cluster, _, _, stuck) = monday_on(3, &[4]);
    let node = cluster.host_with(stuck);
    cluster.stop(node, Ending::Goodbye);
    cluster.start(node);
    let epoch = cluster.member(node).rejoin_epoch;
    assert!(cluster.state().drives_of(stuck.host()).all(|(_, it)| it.rejoin_epoch == epoch));

    cluster.stop(node, Ending::Goodbye);
    cluster.launch(node);
    cluster.starve(stuck);
    assert!(cluster.comes_within(cluster.lease(), |it| it.member(node).state.is_present()));
    assert!(
        cluster.state().drives_of(stuck.host()).all(|(drive, it)| it.state.is_present() == (drive != stuck))
    );
    cluster.mend(stuck);
    cluster.settle();
}

#[test]
fn a_drive_that_is_exchanged_for_an_old_copy_is_not_proven_by_its_nodes_process() {
    let (mut cluster, guest, block, drive) = monday_on(3, &[2]);
    let [_, partner, third] = cluster.replicas(block);
    let image = cluster.image_of(drive);
    let missed = cluster.intercept(Traffic::Io, &[guest.gateway], &[third]);
    let resyncs = cluster.intercept(Traffic::Resyncs, &[partner], &cluster.nodes());
    cluster.write(guest, block, "tuesday");
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.lose(missed);
    // Neither a heartbeat nor the drive's departure tells of the write.
    cluster.pause(cluster.host_with(drive), &[Thread::Liveness]);
    cluster.swap_in(drive, image);
    cluster.wait_until(|it| it.is_open(drive));
    let rejoin_epoch = |it: &Cluster| it.state().drive(drive).unwrap().rejoin_epoch;
    let earlier = rejoin_epoch(&cluster);
    cluster.resume(cluster.host_with(drive));
    cluster.wait_until(|it| rejoin_epoch(it) > earlier);
    assert_eq!(cluster.slot(block).standing_of(drive), Some(Standing::Unverified));

    cluster.release(resyncs);
    cluster.settle();
}

#[test]
fn what_the_voters_have_heard_of_a_drive_is_logged_before_its_node_rejoins_without_it() {
    let (mut cluster, guest, block, drive) = monday_on(3, &[2]);
    let (node, logged) =
        (cluster.host_with(drive), |it: &Cluster| it.state().drive(drive).unwrap().watermark);
    let earlier = logged(&cluster);
    cluster.write(guest, block, "tuesday");
    cluster.wait_until(|it| logged(it) > earlier);
    cluster.write(guest, block, "wednesday");
    cluster.run_for(cluster.lease() / 4);

    let (earlier, session) = (logged(&cluster), cluster.member(node).session);
    cluster.stop(node, Ending::Kill);
    cluster.unplug(drive);
    cluster.launch(node);
    cluster.wait_until(|it| it.member(node).session != session);
    assert!(logged(&cluster) > earlier);
}

#[test]
fn no_node_of_another_zone_may_stop_while_a_drive_is_away() {
    let (mut cluster, _, block, drive) = monday_on(3, &[2]);
    cluster.intercept_all(Traffic::Notices);
    cluster.unplug(drive);
    cluster.wait_until(|it| !it.state().is_present(drive));
    let nodes = vec![cluster.slot(block).homes()[1].host()];
    let wave = Command::BeginMaintenance { nodes, lasts: minutes(5), grace: None, renews: false };
    assert!(matches!(cluster.state().dry_run_command(&wave), Err(Refusal::Unsafe(_))));
}

#[test]
fn a_new_drive_and_one_that_grows_take_their_share_and_one_that_is_removed_hands_its_seats_over() {
    let (mut cluster, guest, block, old) = monday_on(3, &[1]);
    let (all, node) = (cluster.state().slot_count(old), cluster.host_with(old));
    let removal = Command::RemoveDrive { drive: old, force: false };
    assert!(matches!(cluster.state().dry_run_command(&removal), Err(Refusal::LastDrive { .. })));

    let new = cluster.add_drive(node);
    cluster.wait_until(|it| it.state().is_present(new));
    assert!(!cluster.health(node).is_settled(minutes(1)));
    cluster.wait_until(|it| it.state().slot_count(new) >= all * 2 / 5);
    cluster.grow(new, 3);
    cluster.wait_until(|it| it.state().slot_count(new) >= all * 3 / 5);

    cluster.command(removal);
    cluster.wait_until(|it| it.state().drive(old).unwrap().is_removed());
    cluster.settle();
    assert_eq!((cluster.state().slot_count(new), cluster.objects_on(node)), (all, 0));
    cluster.stop(node, Ending::Kill);
    cluster.launch(node);
    cluster.settle();
    assert!(cluster.state().drive(old).unwrap().is_removed());
    assert_eq!(cluster.read(guest, block), "monday");
}

/// The seeds' check of needless moves sees only those between nodes.
#[test]
fn no_slot_moves_between_a_node_s_drives_at_rest_or_for_a_restart() {
    let (mut cluster, guest, block, drive) = monday_on(3, &[3]);
    let (before, node) = (seats(&cluster), cluster.host_with(drive));
    let has_moved = |cluster: &Cluster| {
        let mut incoming = cluster.state().moves().filter_map(|(slot, it)| Some((slot, it.incoming()?)));
        incoming.any(|seat| !before.contains(&seat))
    };
    for ending in [Ending::Goodbye, Ending::Kill, Ending::PowerLoss] {
        cluster.stop(node, ending);
        cluster.write(guest, block, "tuesday");
        assert!(!cluster.comes_within(cluster.lease() * 3, has_moved), "{ending:?}");
        cluster.launch(node);
        assert!(!cluster.comes_within(minutes(2), has_moved), "{ending:?}");
        cluster.settle();
        assert!(seats(&cluster) == before, "{ending:?}");
    }
}

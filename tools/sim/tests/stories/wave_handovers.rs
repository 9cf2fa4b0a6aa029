//! A wave's reports are logged apart from their handovers, and its epochs are worked out beforehand (joint-quorum rule).

use std::time::Duration;

use paddock_membership::{Command, Move, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Traffic};

use crate::{MOMENT, minutes, monday};

/// Eight nodes with many slots, among which any absence counts as a wave.
fn cluster() -> (Cluster, Guest, Block) {
    let sim = Sim::new().nodes(8).zones(8).grace(minutes(3)).tune(|it| it.consensus.many_moves = 0);
    let (mut cluster, guest, block) = monday(sim);
    cluster.create_disk_of("large", 1 << 40);
    cluster.settle();
    (cluster, guest, block)
}

fn reserve(cluster: &mut Cluster, node: HostId) {
    let nodes = vec![cluster.id(node)];
    cluster.command(Command::BeginMaintenance { nodes, lasts: minutes(60), grace: None, renews: false });
}

fn is_reported(cluster: &Cluster, block: Block) -> bool {
    cluster.slot(block).moving.is_some_and(Move::is_reported)
}

#[test]
fn reports_that_come_one_after_another_make_one_epoch() {
    let (mut cluster, guest, block) = cluster();
    let ([home, ..], before) = (cluster.replicas(block), cluster.state().epoch());
    let reports = Vec::from_iter(
        cluster
            .nodes()
            .into_iter()
            .map(|it| cluster.intercept(Traffic::ResyncReports, &[it], &cluster.everyone())),
    );

    reserve(&mut cluster, home);
    cluster.wait_until(|cluster| cluster.state().plain_moves() > 0);
    for report in reports {
        cluster.run_for(Duration::from_millis(150));
        cluster.release(report);
    }
    cluster.wait_until(|cluster| cluster.state().moves().next().is_none());

    assert_eq!(cluster.state().stand_in_count(), cluster.state().slot_count(cluster.drive(home)) as usize);
    assert_eq!(cluster.state().epoch(), before.next().next());
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_drive_that_never_reports_keeps_only_its_own_slots_from_their_stand_ins() {
    let (mut cluster, _, block) = cluster();
    let [home, silent, _] = cluster.replicas(block);
    cluster.intercept(Traffic::ResyncReports, &[silent], &cluster.everyone());

    reserve(&mut cluster, home);
    let has_some =
        cluster.comes_within(Duration::from_secs(8), |cluster| cluster.state().stand_in_count() > 0);

    assert!(has_some);
    for slot in cluster.state().slots_of(cluster.drive(home)) {
        let is_shared = cluster.state().replicas_of(slot).unwrap().contains(&cluster.drive(silent));
        assert_eq!(cluster.state().stand_in_of(slot).is_none(), is_shared, "slot {slot}");
    }
}

#[test]
fn a_handover_that_waits_is_called_off_when_a_drive_that_has_reported_is_wiped() {
    let (mut cluster, guest, block) = cluster();
    let replicas @ [home, wiped, _] = cluster.replicas(block);
    cluster.intercept(Traffic::ResyncReports, &cluster.nodes_but(&replicas), &cluster.everyone());
    reserve(&mut cluster, home);
    cluster.wait_until(|cluster| is_reported(cluster, block));

    cluster.stop(wiped, Ending::Goodbye);
    cluster.wipe(wiped);
    cluster.run_for(Duration::from_secs(8));

    assert_eq!(cluster.standing(home, block), Some(Standing::Verified));
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_command_that_comes_between_a_rehearsal_and_its_epoch_takes_effect() {
    let (mut cluster, _, block) = cluster();
    let [home, ..] = cluster.replicas(block);
    // The epoch's barrier waits for these.
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &cluster.nodes(), &cluster.nodes());
    reserve(&mut cluster, home);
    cluster.run_for(MOMENT / 4);
    assert_eq!(cluster.state().plain_moves(), 0);

    let nodes = vec![cluster.id(home)];
    cluster.command(Command::create_disk("web-2", 1 << 20));
    cluster.release(heartbeats);
    cluster.wait_until(|cluster| cluster.slot(block).stand_in().is_some());
    cluster.command(Command::EndMaintenance { nodes });
    cluster.settle();

    assert!(cluster.state().disk_named("web-2").is_some());
}

#[test]
fn one_host_s_return_takes_few_epochs_at_the_pace_of_a_thousand_nodes() {
    assert!(epochs_of_a_return(|cluster, host| cluster.move_away(host, Duration::from_millis(100))) <= 3);
    // Its drives' fills then end one by one, over some seconds.
    assert!(epochs_of_a_return(|cluster, host| cluster.limit_resyncs_to(host, 4096)) <= 6);
}

fn epochs_of_a_return(hinder: fn(&mut Cluster, HostId)) -> u64 {
    let mut cluster = Sim::new().nodes(8).zones(8).drives(&[4; 8]).grace(minutes(3)).paced_as(1000).start();
    for nth in 0..60 {
        cluster.create_disk_of(&format!("vm-{nth}"), 64 << 20);
    }
    cluster.settle();
    let host = cluster.nodes_but(&[cluster.leader().unwrap()])[0];
    cluster.stop(host, Ending::Goodbye);
    cluster.run_for(2 * cluster.lease());
    assert!(cluster.state().stand_in_count() > 100);
    hinder(&mut cluster, host);

    let before = cluster.state().epoch();
    cluster.start(host);
    cluster.wait_until(|cluster| cluster.state().stand_in_count() == 0);

    cluster.state().epoch().0 - before.0
}

//! A disk belongs to a host: claims, holds, bars and migration.

mod cluster;

use cluster::*;
use paddock_membership::*;
use paddock_types::*;

/// A disk with a snapshot, which a guest on the first of three hosts has open.
fn running_guest() -> (Cluster, DiskId, [GatewayProcess; 3]) {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let disk = cluster.disk("d1").id;
    cluster.command(Command::Snapshot { disk, name: "monday".into() }).unwrap();
    let hosts = ["g1", "g2", "g3"].map(|name| cluster.hello(name, 1));
    cluster.open(hosts[0]).unwrap();
    (cluster, disk, hosts)
}

fn roll_back(cluster: &mut Cluster) -> Outcome {
    cluster.command(Command::RollBack { disk: cluster.disk("d1").id, snapshot: "monday".into() })
}

fn remove(cluster: &mut Cluster, force: bool) -> Outcome {
    let disk = cluster.disk("d1").id;
    _ = cluster.command(Command::RemoveSnapshot { disk, name: "monday".into() });
    cluster.command(Command::RemoveDisk { disk, force })
}

fn is_barred(cluster: &Cluster, host: GatewayProcess) -> bool {
    cluster.state.is_barred("d1", host.gateway)
}

fn owner(cluster: &Cluster) -> Option<GatewayId> {
    cluster.disk("d1").ownership.owner().map(Claim::host)
}

#[test]
fn the_last_client_to_close_releases_the_disk_and_no_late_list_claims_it_again() {
    let (mut cluster, _, [first, second, _]) = running_guest();
    let late = cluster.client_list(first, &[1, 2]);
    cluster.order(late.clone()).unwrap();
    cluster.list_clients(first, &[2]).unwrap();
    assert!(cluster.open(second).is_err());

    cluster.list_clients(first, &[]).unwrap();
    assert_eq!(cluster.order(late), Err(Refusal::Stale));
    cluster.open(second).unwrap();
    assert!(!is_barred(&cluster, first));
}

#[test]
fn an_absent_gateway_keeps_its_disk_for_the_whole_hold_whoever_leads() {
    let (mut cluster, _, [first, second, _]) = running_guest();
    cluster.report_gone(first);
    cluster.run_for(seconds(60));
    cluster.elect();
    cluster.run_for(seconds(59));
    assert!(cluster.open(second).is_err());
    for refused in [roll_back(&mut cluster), remove(&mut cluster, false)] {
        assert!(matches!(refused, Err(Refusal::Held { .. })), "{refused:?}");
    }

    // An election loses at most the part that had not been logged.
    cluster.run_for(seconds(12));
    cluster.open(second).unwrap();
}

/// A gateway whose view is behind may not know of the bar.
#[test]
fn no_host_lists_a_name_that_read_a_removed_snapshot_at_another() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, [first, second]) = (cluster.disk("d1").id, ["g1", "g2"].map(|name| cluster.hello(name, 1)));
    cluster.command(Command::Snapshot { disk, name: "monday".into() }).unwrap();
    let read = |cluster: &mut Cluster, by: GatewayProcess, name| {
        let status = cluster.state.export_status("d1@monday", by.gateway).unwrap();
        cluster.order(Event::Clients(Box::new(ClientList {
            disk,
            snapshot: status.snapshot,
            by,
            replaces: status.version,
            serial: 1,
            clients: [ClientIdentity::Named(name)].into(),
            unreachable: 0,
            writer: None,
            presence: Presence::Connected,
            replaced: Box::default(),
        })))
    };
    read(&mut cluster, first, 1).unwrap();
    cluster.command(Command::RemoveSnapshot { disk, name: "monday".into() }).unwrap();
    cluster.command(Command::Snapshot { disk, name: "monday".into() }).unwrap();

    assert_eq!(read(&mut cluster, second, 1), Err(Refusal::Stale));
    read(&mut cluster, second, 2).unwrap();
}

#[test]
fn time_alone_bars_nobody() {
    let (mut cluster, _, [first, second, _]) = running_guest();
    let since = cluster.disk("d1").ownership.owner().unwrap().since;
    cluster.report_gone(first);
    cluster.run_for(seconds(3600));

    let restarted = cluster.hello("g1", 2);
    cluster.open(restarted).unwrap();
    assert_eq!(cluster.disk("d1").ownership.owner().unwrap().since, since);
    assert!(cluster.open(second).is_err());
}

#[test]
fn a_hold_runs_only_while_the_gateway_is_absent_and_then_begins_anew() {
    let (mut cluster, _, [_, second, _]) = running_guest();
    for session in 2..5 {
        let restarted = cluster.hello("g1", session);
        cluster.run_for(seconds(600));
        assert!(cluster.open(second).is_err());
        cluster.report_gone(restarted);
        cluster.run_for(seconds(100));
        assert!(cluster.open(second).is_err());
    }
    cluster.run_for(seconds(25));
    cluster.open(second).unwrap();
}

#[test]
fn whatever_takes_a_disk_from_an_absent_host_bars_it_until_it_is_readmitted() {
    let takings: [fn(&mut Cluster, [GatewayProcess; 3]); 6] = [
        |cluster, _| cluster.command(Command::TakeOver { disk: cluster.disk("d1").id }).unwrap(),
        |cluster, [first, ..]| cluster.command(Command::Evict { host: first.gateway, force: false }).unwrap(),
        |cluster, [_, second, _]| {
            cluster.run_for(seconds(122));
            cluster.open(second).unwrap();
            cluster.list_clients(second, &[]).unwrap();
        },
        |cluster, _| {
            cluster.run_for(seconds(122));
            roll_back(cluster).unwrap();
        },
        |cluster, _| {
            cluster.run_for(seconds(122));
            remove(cluster, false).unwrap();
            cluster.command(Command::CreateDisk { name: "d1".into(), size: GIB }).unwrap();
        },
        |cluster, _| {
            remove(cluster, true).unwrap();
            cluster.command(Command::CreateDisk { name: "d1".into(), size: GIB }).unwrap();
        },
    ];
    for take in takings {
        let (mut cluster, _, hosts @ [first, ..]) = running_guest();
        cluster.report_gone(first);
        take(&mut cluster, hosts);
        assert_ne!(
            cluster.disk("d1").attachment,
            Some(first),
            "a host that is only cut off could still write"
        );

        let restarted = cluster.hello("g1", 2);
        assert!(is_barred(&cluster, first) && cluster.open(restarted).is_err());
        let migration = Command::Migrate { disk: cluster.disk("d1").id, to: Some(first.gateway) };
        assert!(matches!(cluster.command(migration), Err(Refusal::Barred { .. })));

        cluster
            .command(Command::Readmit { host: first.gateway, disk: Some("another".into()), force: false })
            .unwrap();
        assert!(is_barred(&cluster, first));
        cluster.command(Command::Readmit { host: first.gateway, disk: None, force: false }).unwrap();
        cluster.open(restarted).unwrap();
    }
}

#[test]
fn a_guest_that_has_lost_its_disk_cannot_be_migrated_past_its_bar() {
    let (mut cluster, disk, [_, second, third]) = running_guest();
    let migrate = Command::Migrate { disk, to: Some(second.gateway) };
    cluster.command(migrate.clone()).unwrap();
    cluster.command(Command::TakeOver { disk }).unwrap();
    assert!(matches!(cluster.command(migrate.clone()), Err(Refusal::NothingToMigrate { .. })));

    cluster.open(third).unwrap();
    cluster.command(migrate).unwrap();
}

#[test]
fn a_destination_that_only_opens_never_gets_the_disk_even_while_the_source_is_absent() {
    let (mut cluster, disk, [source, destination, _]) = running_guest();
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.report_gone(source);
    cluster.run_for(seconds(122));
    cluster.list_clients(destination, &[1]).unwrap();
    assert!(cluster.attach(destination).is_err());
    assert_eq!(owner(&cluster), Some(source.gateway));

    cluster.command(Command::Migrate { disk, to: None }).unwrap();
    assert_eq!(cluster.disk("d1").attachment, Some(source));
    assert_eq!(owner(&cluster), Some(source.gateway));
    assert!(matches!(cluster.state.bar("d1", destination.gateway), Some(Bar { covers_host: false, .. })));
    let restarted = cluster.hello("g1", 2);
    cluster.open(restarted).unwrap();
}

#[test]
fn a_destination_that_has_attached_a_disk_to_read_it_is_fenced_when_its_migration_ends() {
    let (mut cluster, disk, [_, destination, third]) = running_guest();
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.list_clients(destination, &[1]).unwrap();
    cluster.command(Command::TakeOver { disk }).unwrap();
    cluster.attach(destination).unwrap();
    assert_eq!(owner(&cluster), None);

    cluster.list_clients(third, &[1]).unwrap();
    assert_eq!(cluster.disk("d1").attachment, None, "the destination can still write");
}

#[test]
fn the_first_write_moves_the_disk_for_good_and_bars_the_source_s_clients_until_they_close() {
    let (mut cluster, disk, [source, destination, _]) = running_guest();
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.list_clients(destination, &[1]).unwrap();
    cluster.order(cluster.switch_over(destination)).unwrap();
    assert!(cluster.attach(destination).is_err(), "the source has not drained");

    cluster
        .order(Event::Detach { disk, generation: cluster.disk("d1").generation, owes_hints: false })
        .unwrap();
    assert!(cluster.attach(source).is_err());
    cluster.attach(destination).unwrap();
    assert_eq!((owner(&cluster), cluster.disk("d1").unclean), (Some(destination.gateway), true));
    let cancelled = cluster.command(Command::Migrate { disk, to: None });
    assert!(matches!(cancelled, Err(Refusal::AlreadyMigrated { .. })));

    let Some(&Bar { since, ref clients, covers_host: false, .. }) = cluster.state.bar("d1", source.gateway)
    else {
        panic!()
    };
    let closed =
        Event::BarredClientClosed { name: "d1".into(), host: source.gateway, since, client: clients[0] };
    cluster.order(closed).unwrap();
    assert_eq!(cluster.state.bar("d1", source.gateway), None);
}

#[test]
fn a_guest_that_has_moved_and_not_written_yet_is_protected_and_can_move_on() {
    let (mut cluster, disk, [source, destination, third]) = running_guest();
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.list_clients(destination, &[1]).unwrap();
    assert!(matches!(cluster.command(Command::FinishMigration { disk }), Err(Refusal::InUse { .. })));
    cluster.list_clients(source, &[]).unwrap();
    assert!(cluster.open(source).is_err() && cluster.open(third).is_err());
    assert!(matches!(roll_back(&mut cluster), Err(Refusal::InUse { .. })));

    cluster.command(Command::Migrate { disk, to: Some(third.gateway) }).unwrap();
    assert_eq!(owner(&cluster), Some(destination.gateway));
    cluster.attach(destination).unwrap();
}

#[test]
fn a_source_gets_no_new_writer_while_the_destination_s_claim_protects_the_disk() {
    let (mut cluster, disk, [source, destination, _]) = running_guest();
    cluster.list_clients(source, &[1, 2]).unwrap();
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.list_clients(destination, &[1]).unwrap();

    let Event::Clients(mut list) = cluster.client_list(source, &[2]) else { panic!() };
    list.writer = Some(list.clients[0]);
    assert_eq!(cluster.order(Event::Clients(list)), Err(Refusal::Stale));
    cluster.list_clients(source, &[2]).unwrap();
}

/// The guest would learn the new size at the source, and could bring it to a gateway that has not heard of it.
#[test]
fn a_disk_does_not_grow_while_both_sides_of_its_migration_have_it_open() {
    let (mut cluster, disk, [source, destination, _]) = running_guest();
    let size = cluster.disk("d1").size;
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.command(Command::GrowDisk { disk, size: 2 * size }).unwrap();

    cluster.list_clients(destination, &[1]).unwrap();
    let refused = cluster.command(Command::GrowDisk { disk, size: 3 * size });
    assert!(matches!(refused, Err(Refusal::StillMigrating { .. })), "{refused:?}");
    cluster.command(Command::GrowDisk { disk, size: 2 * size }).unwrap();

    cluster.list_clients(source, &[]).unwrap();
    cluster.command(Command::GrowDisk { disk, size: 3 * size }).unwrap();
}

#[test]
fn naming_the_next_destination_takes_the_disk_from_no_guest_that_may_have_moved() {
    for is_source_dead in [false, true] {
        let (mut cluster, disk, [source, destination, third]) = running_guest();
        cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
        cluster.list_clients(destination, &[1]).unwrap();
        if is_source_dead {
            cluster.report_gone(source);
            cluster.run_for(seconds(122));
        }
        let before = cluster.disk("d1").ownership.clone();
        for next in [third].into_iter().chain((!is_source_dead).then_some(source)) {
            let refused = cluster.command(Command::Migrate { disk, to: Some(next.gateway) });
            assert!(matches!(refused, Err(Refusal::StillMigrating { .. })), "{refused:?}");
            assert_eq!(cluster.disk("d1").ownership, before);
        }

        let (command, guest) = if is_source_dead {
            (Command::FinishMigration { disk }, destination)
        } else {
            (Command::Migrate { disk, to: None }, source)
        };
        cluster.command(command).unwrap();
        cluster.command(Command::Migrate { disk, to: Some(third.gateway) }).unwrap();
        assert_eq!(owner(&cluster), Some(guest.gateway));
    }
}

#[test]
fn claims_holds_and_bars_survive_the_state_s_encoding() {
    let (mut cluster, disk, [_, second, _]) = running_guest();
    cluster.command(Command::TakeOver { disk }).unwrap();
    cluster.open(second).unwrap();
    cluster.report_gone(second);
    cluster.run_for(seconds(30));

    let bytes = postcard::to_stdvec(&cluster.state).unwrap();
    assert_eq!(postcard::from_bytes::<State>(&bytes).unwrap(), cluster.state);
}

#[test]
fn a_gateway_that_never_said_hello_is_fenced_when_the_disk_is_attached_to_another() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, rightful) = (cluster.disk("d1").id, cluster.hello("g1", 1));
    let stranger = GatewayProcess { gateway: GatewayId::of("stranger"), session: Session(1) };
    cluster.open(stranger).unwrap();
    cluster.list_clients(stranger, &[]).unwrap();

    cluster.command(Command::SetAccess { disk, access: Access::Only(rightful.gateway) }).unwrap();
    assert_eq!(cluster.disk("d1").attachment, None, "the stranger can still write");
}

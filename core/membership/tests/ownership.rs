//! A disk admits only the keys of its attachments: holds, revocations, bars, migration and tokens.

mod cluster;

use cluster::*;
use paddock_membership::*;
use paddock_types::*;

/// A disk with a snapshot, which a guest on the first of three hosts has open.
fn running_guest() -> (Cluster, DiskId, [GatewayProcess; 3]) {
    running_guest_in(Format::NEWEST)
}

fn running_guest_in(format: Format) -> (Cluster, DiskId, [GatewayProcess; 3]) {
    let mut cluster = Cluster::founded_with(Settings { format, ..Settings::default() }, 3, 3).with_disks(1);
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
    cluster.command(Command::purge(disk, force))
}

fn is_barred(cluster: &Cluster, host: GatewayProcess) -> bool {
    cluster.state.owners().is_barred("d1", host.gateway)
}

fn is_revoked(cluster: &Cluster, key: Key) -> bool {
    cluster.state.owners().revocations("d1").iter().any(|it| it.key == key)
}

/// The gateway says that its VM has ended, and has never written.
fn close_unwritten(cluster: &mut Cluster, by: GatewayProcess) {
    let Event::Owner(mut event) = cluster.step(by, vm_on(by), Step::End) else { unreachable!() };
    let OwnerEvent::Report(report) = &mut *event else { unreachable!() };
    report.is_unwritten = true;
    cluster.order(Event::Owner(event)).unwrap();
}

fn issue(cluster: &mut Cluster, at: GatewayProcess, role: Role, label: &str) -> Result<Token, Refusal> {
    let token =
        Box::new(NewToken { snapshot: None, host: at.gateway, role, label: label.into(), random: [7; 12] });
    cluster.command(Command::CreateToken { disk: cluster.disk("d1").id, token })?;
    Ok(cluster.state.token_for("d1", at.gateway, label).unwrap().0)
}

fn owner(cluster: &Cluster) -> Option<GatewayId> {
    cluster.disk("d1").ownership.owner().map(|owner| owner.host)
}

#[test]
fn a_disk_admits_no_second_key_until_its_client_has_closed_and_no_late_report_attaches_that_again() {
    let (mut cluster, _, [first, second, _]) = running_guest();
    let late = cluster.step(first, vm_on(first), Step::Connect);
    assert!(cluster.connect(first, name(1)).is_err() && cluster.open(second).is_err());

    cluster.close(first).unwrap();
    assert_eq!(cluster.order(late), Err(Refusal::Stale));
    cluster.open(second).unwrap();
    assert!(!is_barred(&cluster, first) && !is_revoked(&cluster, vm_on(first)));
}

#[test]
fn a_lapsed_key_keeps_nobody_out_and_resumes_until_the_disk_is_opened_or_changed() {
    let changes: [fn(&mut Cluster, GatewayProcess); 5] = [
        |cluster, other| {
            cluster.open(other).unwrap();
            cluster.close(other).unwrap();
        },
        |cluster, other| {
            cluster.open(other).unwrap();
            close_unwritten(cluster, other);
        },
        |cluster, _| roll_back(cluster).unwrap(),
        |cluster, _| cluster.command(Command::TakeOver { disk: cluster.disk("d1").id }).unwrap(),
        |cluster, _| {
            remove(cluster, false).unwrap();
            cluster.command(Command::create_disk("d1", GIB)).unwrap();
        },
    ];
    for change in changes {
        let (mut cluster, _, [first, second, third]) = running_guest();
        let lapse =
            |cluster: &mut Cluster| cluster.order(cluster.step(first, vm_on(first), Step::Lapse)).unwrap();
        lapse(&mut cluster);
        cluster.open(first).unwrap();

        lapse(&mut cluster);
        change(&mut cluster, second);

        assert!([first, third].into_iter().all(|at| cluster.connect(at, vm_on(first)).is_err()));
        assert!(!is_barred(&cluster, first));
        cluster.command(Command::Readmit { host: first.gateway, disk: None, force: true }).unwrap();
        assert!(cluster.open(first).is_err());
    }
}

#[test]
fn a_host_with_64_revoked_names_admits_new_names_once_it_is_readmitted_and_none_of_those() {
    let (mut cluster, _, [host, ..]) = running_guest();
    cluster.close(host).unwrap();
    for number in 0..64 {
        cluster.connect(host, name(number)).unwrap();
        cluster.order(cluster.step(host, name(number), Step::Lapse)).unwrap();
        roll_back(&mut cluster).unwrap();
    }
    let admission = |cluster: &Cluster, key| {
        cluster.state.export_status("d1", host.gateway).unwrap().admission(key).is_ok()
    };
    assert!(!admission(&cluster, name(64)) && admission(&cluster, vm_on(host)));
    let token = issue(&mut cluster, host, Role::Writer, "").unwrap();
    cluster.connect(host, Key::issued(token)).unwrap();
    cluster.command(Command::RemoveToken(token)).unwrap();

    cluster.command(Command::LiftBars { host: host.gateway, disk: None }).unwrap();
    assert!(admission(&cluster, name(64)));
    assert!((0..64).all(|number| !admission(&cluster, name(number))));
}

#[test]
fn a_host_with_64_revoked_names_admits_a_new_one_without_an_operator() {
    let (mut cluster, _, [host, ..]) = running_guest();
    cluster.close(host).unwrap();
    for number in 0..64 {
        cluster.connect(host, name(number)).unwrap();
        cluster.order(cluster.step(host, name(number), Step::Lapse)).unwrap();
        roll_back(&mut cluster).unwrap();
    }

    let is_admitted = cluster.connect(host, name(64)).is_ok();

    paddock_known_issue::expect_failure("is refused", || assert!(is_admitted, "the name is refused"));
}

#[test]
fn a_token_keeps_its_disk_whatever_its_client_and_its_gateway_do_until_it_is_removed() {
    let (mut cluster, _, [first, second, _]) = running_guest();
    assert!(matches!(issue(&mut cluster, first, Role::Writer, ""), Err(Refusal::InUse { .. })));
    cluster.close(first).unwrap();
    let token = issue(&mut cluster, first, Role::Writer, "").unwrap();
    assert_eq!(issue(&mut cluster, first, Role::Writer, ""), Ok(token));
    assert!(matches!(issue(&mut cluster, first, Role::Reader, ""), Err(Refusal::LabelTaken { .. })));
    assert!(matches!(issue(&mut cluster, first, Role::Writer, "a\nb"), Err(Refusal::BadLabel { .. })));
    assert!(cluster.connect(second, Key::issued(token)).is_err(), "it works on another host");

    cluster.connect(first, Key::issued(token)).unwrap();
    cluster.attach(first).unwrap();
    cluster.order(cluster.step(first, Key::issued(token), Step::End)).unwrap();
    cluster.report_gone(first);
    cluster.run_for(seconds(3600));
    assert!(cluster.open(first).is_err() && cluster.open(second).is_err());
    for refused in [roll_back(&mut cluster), issue(&mut cluster, second, Role::Writer, "").map(drop)] {
        assert!(matches!(refused, Err(Refusal::HasToken { .. })), "{refused:?}");
    }

    for _ in 0..2 {
        cluster.command(Command::RemoveToken(token)).unwrap();
    }
    assert_eq!(cluster.disk("d1").attachment, None, "a host that is only cut off could still write");
    assert!(cluster.connect(first, Key::issued(token)).is_err() && !is_barred(&cluster, first));
    assert_ne!(issue(&mut cluster, first, Role::Writer, ""), Ok(token));
}

#[test]
fn a_take_over_ends_a_token_and_a_new_one_works_on_the_host_that_it_has_barred() {
    let (mut cluster, disk, [host, ..]) = running_guest();
    cluster.close(host).unwrap();
    for command in [Command::TakeOver { disk }, Command::Evict { host: host.gateway, force: false }] {
        let tokens = [(Role::Writer, "vm"), (Role::Reader, "backup")]
            .map(|(role, label)| Key::issued(issue(&mut cluster, host, role, label).unwrap()));
        assert!(tokens.iter().all(|&key| cluster.connect(host, key).is_ok()));

        cluster.command(command).unwrap();

        assert!(tokens.into_iter().chain([name(1)]).all(|key| cluster.connect(host, key).is_err()));
    }
}

#[test]
fn removing_a_writer_s_token_finishes_its_migration_and_removing_the_standby_s_cancels_it() {
    for removes_writer in [false, true] {
        let (mut cluster, _, [source, destination, third]) = running_guest();
        cluster.close(source).unwrap();
        let writer = issue(&mut cluster, source, Role::Standby, "").unwrap();
        let standby = issue(&mut cluster, destination, Role::Standby, "").unwrap();
        assert!(
            issue(&mut cluster, third, Role::Standby, "").is_err()
                && cluster.connect(destination, name(1)).is_err()
        );

        let as_writer = issue(&mut cluster, destination, Role::Writer, "");
        assert!(matches!(as_writer, Err(Refusal::LabelTaken { .. })), "{as_writer:?}");

        let (removed, kept) = if removes_writer { (writer, standby) } else { (standby, writer) };
        cluster.command(Command::RemoveToken(removed)).unwrap();

        let ownership = &cluster.disk("d1").ownership;
        assert_eq!(
            Vec::from_iter(ownership.attachments().map(|it| (it.key, it.role))),
            [(Key::issued(kept), Role::Writer)]
        );
        assert_eq!(ownership.migration(), None);
    }
}

#[test]
fn a_read_only_token_works_only_where_the_disk_is_served_and_gives_way_to_a_writer() {
    let (mut cluster, _, [first, second, third]) = running_guest();
    let [near, far] =
        [first, second].map(|host| Key::issued(issue(&mut cluster, host, Role::Reader, "").unwrap()));
    cluster.connect(first, near).unwrap();
    assert!(cluster.connect(second, far).is_err());
    cluster.close(first).unwrap();
    assert!(cluster.connect(second, far).is_err(), "two hosts serve the disk");

    cluster.connect(third, vm_on(third)).unwrap();

    assert_eq!(cluster.disk("d1").attachment, None, "the reader's host can still write");
    assert!(!cluster.disk("d1").ownership.is_used_by(first));
    cluster.close(third).unwrap();
    cluster.connect(second, far).unwrap();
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

/// A gateway whose view is behind may not know of the revocation.
#[test]
fn no_host_attaches_a_name_that_read_a_removed_snapshot_at_another() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, [first, second]) = (cluster.disk("d1").id, ["g1", "g2"].map(|name| cluster.hello(name, 1)));
    cluster.command(Command::Snapshot { disk, name: "monday".into() }).unwrap();
    let reads = |cluster: &mut Cluster, by: GatewayProcess, key| {
        let ExportStatus { snapshot, version: replaces, .. } =
            cluster.state.export_status("d1@monday", by.gateway).unwrap();
        let steps = vec![KeyStep::new(key, Step::Connect, Vec::new())];
        cluster
            .order(
                OwnerEvent::Report(KeyReport {
                    disk,
                    snapshot,
                    by,
                    replaces,
                    serial: 1,
                    steps,
                    is_unwritten: false,
                })
                .into(),
            )
            .unwrap();
        cluster.state.export_status("d1@monday", by.gateway).unwrap().record(key).is_some()
    };
    assert!(reads(&mut cluster, first, name(1)));
    cluster.command(Command::RemoveSnapshot { disk, name: "monday".into() }).unwrap();
    cluster.command(Command::Snapshot { disk, name: "monday".into() }).unwrap();

    assert!(!reads(&mut cluster, second, name(1)));
    assert!(reads(&mut cluster, second, name(2)));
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
fn whatever_takes_a_disk_from_an_absent_host_keeps_its_guest_out_and_only_a_take_over_or_an_eviction_bars_it()
{
    let takings: [fn(&mut Cluster, [GatewayProcess; 3]); 6] = [
        |cluster, _| cluster.command(Command::TakeOver { disk: cluster.disk("d1").id }).unwrap(),
        |cluster, [first, ..]| cluster.command(Command::Evict { host: first.gateway, force: false }).unwrap(),
        |cluster, [_, second, _]| {
            cluster.run_for(seconds(122));
            cluster.open(second).unwrap();
            cluster.close(second).unwrap();
        },
        |cluster, _| {
            cluster.run_for(seconds(122));
            roll_back(cluster).unwrap();
        },
        |cluster, _| {
            cluster.run_for(seconds(122));
            remove(cluster, false).unwrap();
            cluster.command(Command::create_disk("d1", GIB)).unwrap();
        },
        |cluster, _| {
            remove(cluster, true).unwrap();
            cluster.command(Command::create_disk("d1", GIB)).unwrap();
        },
    ];
    for (take, bars) in takings.into_iter().zip([true, true, false, false, false, false]) {
        let (mut cluster, _, hosts @ [first, ..]) = running_guest();
        cluster.report_gone(first);
        take(&mut cluster, hosts);
        assert_ne!(
            cluster.disk("d1").attachment,
            Some(first),
            "a host that is only cut off could still write"
        );

        let restarted = cluster.hello("g1", 2);
        assert!(is_barred(&cluster, first) == bars && cluster.open(restarted).is_err());
        let migration = Command::Migrate { disk: cluster.disk("d1").id, to: Some(first.gateway) };
        assert_eq!(matches!(cluster.command(migration), Err(Refusal::Barred { .. })), bars);

        cluster
            .command(Command::Readmit { host: first.gateway, disk: Some("another".into()), force: false })
            .unwrap();
        assert_eq!(is_barred(&cluster, first), bars);
        cluster.command(Command::Readmit { host: first.gateway, disk: None, force: false }).unwrap();
        assert!(cluster.open(restarted).is_err(), "the old guest was let in");
        cluster.connect(restarted, name(1)).unwrap();
    }
}

#[test]
fn a_guest_that_has_lost_its_disk_cannot_be_migrated_to_a_new_key() {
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
    cluster.connect(destination, vm_on(destination)).unwrap();
    assert!(cluster.attach(destination).is_err());
    assert_eq!(owner(&cluster), Some(source.gateway));

    cluster.command(Command::Migrate { disk, to: None }).unwrap();
    assert_eq!(cluster.disk("d1").attachment, Some(source));
    assert_eq!(owner(&cluster), Some(source.gateway));
    assert!(is_revoked(&cluster, vm_on(destination)) && !is_barred(&cluster, destination));
    let restarted = cluster.hello("g1", 2);
    cluster.open(restarted).unwrap();
}

#[test]
fn a_take_over_fences_a_standby_too() {
    let (mut cluster, disk, [_, destination, third]) = running_guest();
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.connect(destination, vm_on(destination)).unwrap();

    cluster.command(Command::TakeOver { disk }).unwrap();

    assert!(cluster.attach(destination).is_err());
    assert_eq!(cluster.disk("d1").attachment, None, "the destination can still write");
    cluster.open(third).unwrap();
}

#[test]
fn the_first_write_moves_the_disk_for_good_and_revokes_the_source_s_key_until_its_client_is_done() {
    let (mut cluster, disk, [source, destination, _]) = running_guest();
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.connect(destination, vm_on(destination)).unwrap();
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

    let [Revocation { key, host, since, .. }] = *cluster.state.owners().revocations("d1") else { panic!() };
    assert!(key == vm_on(source) && !is_barred(&cluster, source));
    let ended = |since| OwnerEvent::RevokedEnded { export: "d1".into(), host, key, since }.into();
    assert_eq!(cluster.order(ended(Position(since.0 - 1))), Err(Refusal::Stale));
    cluster.order(ended(since)).unwrap();
    assert!(!is_revoked(&cluster, key));
}

#[test]
fn a_guest_that_has_moved_and_not_written_yet_is_protected_and_can_move_on() {
    let (mut cluster, disk, [source, destination, third]) = running_guest();
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.connect(destination, vm_on(destination)).unwrap();
    assert!(matches!(cluster.command(Command::FinishMigration { disk }), Err(Refusal::InUse { .. })));
    cluster.close(source).unwrap();
    assert!(cluster.open(source).is_err() && cluster.open(third).is_err());
    assert!(matches!(roll_back(&mut cluster), Err(Refusal::InUse { .. })));

    cluster.command(Command::Migrate { disk, to: Some(third.gateway) }).unwrap();
    assert_eq!(owner(&cluster), Some(destination.gateway));
    cluster.attach(destination).unwrap();
}

#[test]
fn a_source_gets_no_new_writer_while_a_standby_protects_the_disk() {
    let (mut cluster, disk, [source, destination, _]) = running_guest();
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.connect(destination, vm_on(destination)).unwrap();
    cluster.order(cluster.step(source, vm_on(source), Step::Break)).unwrap();
    cluster.run_for(seconds(122));

    assert!(cluster.connect(source, name(2)).is_err());
    cluster.connect(source, vm_on(source)).unwrap();
}

/// The guest would learn the new size at the source, and could bring it to a gateway that has not heard of it.
#[test]
fn a_disk_does_not_grow_while_both_sides_of_its_migration_have_it_open() {
    let (mut cluster, disk, [source, destination, _]) = running_guest();
    let size = cluster.disk("d1").size;
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.command(Command::GrowDisk { disk, size: 2 * size }).unwrap();

    cluster.connect(destination, vm_on(destination)).unwrap();
    let refused = cluster.command(Command::GrowDisk { disk, size: 3 * size });
    assert!(matches!(refused, Err(Refusal::StillMigrating { .. })), "{refused:?}");
    cluster.command(Command::GrowDisk { disk, size: 2 * size }).unwrap();

    cluster.close(source).unwrap();
    cluster.command(Command::GrowDisk { disk, size: 3 * size }).unwrap();
}

#[test]
fn naming_the_next_destination_takes_the_disk_from_no_guest_that_may_have_moved() {
    for is_source_dead in [false, true] {
        let (mut cluster, disk, [source, destination, third]) = running_guest();
        cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
        cluster.connect(destination, vm_on(destination)).unwrap();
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
fn attachments_holds_and_revocations_survive_the_state_s_encoding() {
    let (mut cluster, disk, [_, second, _]) = running_guest();
    cluster.command(Command::TakeOver { disk }).unwrap();
    cluster.open(second).unwrap();
    issue(&mut cluster, second, Role::Reader, "backup").unwrap();
    cluster.report_gone(second);
    cluster.run_for(seconds(30));

    let bytes = paddock_types::encoding::encode_numbered(&cluster.state);
    assert_eq!(paddock_types::encoding::decode::<State>(&bytes).unwrap(), cluster.state);
}

#[test]
fn a_gateway_that_never_said_hello_is_fenced_when_the_disk_is_attached_to_another() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, rightful) = (cluster.disk("d1").id, cluster.hello("g1", 1));
    let stranger = GatewayProcess { gateway: GatewayId::of("stranger"), session: Session(1) };
    cluster.open(stranger).unwrap();
    cluster.close(stranger).unwrap();

    cluster.command(Command::SetAccess { disk, access: Access::Only(rightful.gateway) }).unwrap();
    assert_eq!(cluster.disk("d1").attachment, None, "the stranger can still write");
}

#[test]
fn a_process_from_before_an_upgrade_is_readmitted_without_force_only_if_it_is_no_hypervisor() {
    let (mut cluster, disk, [host, ..]) = running_guest_in(Format::THIRD);
    let process = Process { boot: 0xaaaa_1234, pid: 7, started: 99 };
    let (program, hypervisor) = (Key::Process(process, Program::AtSocket(1)), Key::vm(process));
    cluster.close(host).unwrap();
    cluster.connect(host, program.shortened()).unwrap();
    cluster.command(Command::TakeOver { disk }).unwrap();
    let other = cluster.hello("g4", 1);
    assert!(cluster.connect(other, program).is_err());

    cluster.command(Command::Readmit { host: host.gateway, disk: None, force: false }).unwrap();
    assert!([host, other].into_iter().all(|at| cluster.connect(at, hypervisor).is_err()));
    cluster.connect(host, program).unwrap();

    cluster.command(Command::TakeOver { disk }).unwrap();
    assert!(cluster.connect(other, program).is_err());
}

#[test]
fn a_readmitted_host_s_guest_migrates_although_a_name_or_a_process_of_another_namespace_has_lost_its_disk_there()
 {
    let vm_in = |namespace: u64| Key::vm(Process { boot: namespace << 16 | 0x1234, pid: 7, started: 99 });
    for (format, loser) in [(Format::FIRST, Key::named([1; 16])), (Format::THIRD, vm_in(1))] {
        let mut cluster =
            Cluster::founded_with(Settings { format, ..Settings::default() }, 3, 3).with_disks(1);
        let (disk, host) = (cluster.disk("d1").id, cluster.hello("g1", 1));
        cluster.connect(host, loser).unwrap();
        cluster.command(Command::TakeOver { disk }).unwrap();
        let earlier = Command::Readmit { host: host.gateway, disk: None, force: false };
        cluster
            .command(if format == Format::FIRST {
                earlier
            } else {
                Command::readmit(host.gateway, None, false)
            })
            .unwrap();
        cluster.connect(host, vm_in(2)).unwrap();
        cluster.order(Event::RaiseFormat(Format::FOURTH)).unwrap();

        let obstacle =
            cluster.state.replaced_guest(cluster.disk("d1"), Some(host.gateway), GatewayId::of("g2"));
        assert_eq!(obstacle, None, "{loser:?}");
    }
}

#[test]
fn a_client_from_before_an_upgrade_that_reconnects_during_its_migration_displaces_nobody() {
    let mut cluster = Cluster::founded_with(Settings::default(), 3, 3).with_disks(1);
    cluster.order(Event::WatchLosses).unwrap();
    let (disk, source, to) = (cluster.disk("d1").id, cluster.hello("g1", 1), cluster.hello("g2", 1));
    let (guest, standby) = (Key::named([1; 16]), Key::named([2; 16]));
    cluster.connect(source, guest.shortened()).unwrap();
    cluster.command(Command::Migrate { disk, to: Some(to.gateway) }).unwrap();
    cluster.connect(to, standby).unwrap();

    cluster.connect(source, guest).unwrap();

    let disk = cluster.disk("d1");
    assert_eq!(disk.ownership.writer().map(|it| it.key), Some(guest));
    assert_eq!(disk.ownership.standby().map(|it| it.key), Some(standby));
    assert_eq!(cluster.state.replaced_guest(disk, None, GatewayId::of("g3")), None);
}

#[test]
fn a_readmission_from_before_format_3_still_counts_after_the_rise() {
    let mut cluster =
        Cluster::founded_with(Settings { format: Format::FIRST, ..Settings::default() }, 3, 3).with_disks(1);
    let (disk, host) = (cluster.disk("d1").id, cluster.hello("g1", 1));
    cluster.connect(host, Key::named([1; 16])).unwrap();
    cluster.command(Command::TakeOver { disk }).unwrap();
    cluster.command(Command::Readmit { host: host.gateway, disk: None, force: false }).unwrap();
    cluster.connect(host, Key::named([2; 16])).unwrap();

    cluster.order(Event::RaiseFormat(Format::THIRD)).unwrap();
    cluster.order(Event::WatchLosses).unwrap();

    assert_eq!(
        cluster.state.replaced_guest(cluster.disk("d1"), Some(host.gateway), GatewayId::of("g2")),
        None
    );
}

#[test]
fn a_disk_that_has_got_two_writers_in_format_3_keeps_the_one_that_is_served_when_the_format_rises() {
    for is_source_served in [true, false] {
        let settings = Settings { format: Format::THIRD, ..Settings::default() };
        let mut cluster = Cluster::founded_with(settings, 3, 3).with_disks(1);
        let [source, destination] = ["g1", "g2"].map(|name| cluster.hello(name, 1));
        let writers = |cluster: &Cluster| {
            let writers = cluster.disk("d1").ownership.attachments().filter(|it| it.role == Role::Writer);
            Vec::from_iter(writers.map(|it| it.host))
        };
        let apply = |cluster: &mut Cluster, event| {
            let proposals = vec![cluster.propose(event)];
            cluster.state.apply(&Entry { position: cluster.state.position().next(), term: 1, proposals });
        };
        let vm = Key::vm(Process { boot: 0x1_0001, pid: 7, started: 9 });
        cluster.connect(source, vm.shortened()).unwrap();
        let token = Key::issued(issue(&mut cluster, destination, Role::Standby, "").unwrap());
        for (by, key) in [(source, vm), (destination, token)] {
            let event = cluster.step(by, key, Step::Connect);
            apply(&mut cluster, event);
        }
        let to = if is_source_served { source } else { destination };
        let (disk, replaces) = (cluster.disk("d1").id, cluster.disk("d1").generation);
        apply(&mut cluster, Event::Attach { disk, to, replaces });
        assert_eq!(writers(&cluster).len(), 2);

        apply(&mut cluster, Event::RaiseFormat(Format::FOURTH));

        assert_eq!(writers(&cluster), [to.gateway]);
        assert!(is_revoked(&cluster, if is_source_served { token } else { vm }));
        cluster.state.check_invariants();
    }
}

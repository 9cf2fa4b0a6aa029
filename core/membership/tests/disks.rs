//! Disks and their attachments (quorum-write and unclean-disk rules).

mod cluster;

use cluster::*;
use paddock_health::Code;
use paddock_membership::*;
use paddock_types::*;

#[test]
fn a_disk_needs_three_zones_a_plain_name_and_a_sane_size() {
    let create = |name: &str, size| Command::create_disk(name, size);
    let mut cluster = Cluster::new(4, 2);
    assert_eq!(cluster.command(create("d1", GIB)), Err(Refusal::TooFewZones { zones: 2 }));
    cluster.join("n5", "");
    for size in [0, 1000, u64::MAX - 511] {
        assert_eq!(cluster.command(create("d1", size)), Err(Refusal::BadSize { size }));
    }
    for name in ["", "-d", "a/b", "a@b"] {
        assert_eq!(cluster.command(create(name, GIB)), Err(Refusal::BadName { name: name.into() }));
    }
    cluster.command(create("d1", GIB)).unwrap();
    assert_eq!(cluster.command(create("d1", GIB)), Err(Refusal::DiskExists { name: "d1".into() }));
}

#[test]
fn a_command_committed_twice_takes_effect_once() {
    let mut cluster = Cluster::new(3, 3);
    let create = cluster.propose(Event::command(Command::create_disk("d1", GIB), cluster.state.position()));
    cluster.commit(vec![create.clone()]);
    cluster.command(Command::purge(cluster.disk("d1").id, false)).unwrap();
    assert_eq!(cluster.commit(vec![create.clone()]).outcomes, [(create.id, Ok(()))]);
    assert_eq!((cluster.state.disks().count(), cluster.state.slots().count()), (0, 0));
}

#[test]
fn growing_into_new_slots_makes_no_epoch() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, epoch) = (cluster.disk("d1").id, cluster.state.epoch());
    cluster.command(Command::GrowDisk { disk, size: 64 * GIB }).unwrap();
    assert_eq!(cluster.state.epoch(), epoch);
    cluster.command(Command::GrowDisk { disk, size: 65 * GIB }).unwrap();
    assert_eq!((cluster.state.epoch(), cluster.state.slots().count()), (epoch, 16));
    assert!(matches!(cluster.command(Command::GrowDisk { disk, size: GIB }), Err(Refusal::Shrinks { .. })));
}

#[test]
fn a_disk_in_use_is_refused_by_its_owner_s_name_until_its_hold_has_expired_or_it_is_overruled() {
    let releases: [fn(&mut Cluster, GatewayProcess); 3] = [
        |cluster, first| {
            cluster.report_gone(first);
            cluster.run_for(seconds(122));
        },
        |cluster, _| {
            let restarted = cluster.hello("g1", 2);
            cluster.report_gone(restarted);
            cluster.run_for(seconds(122));
        },
        |cluster, _| cluster.command(Command::TakeOver { disk: cluster.disk("d1").id }).unwrap(),
    ];
    for release in releases {
        let mut cluster = Cluster::new(3, 3).with_disks(1);
        let (first, second) = (cluster.hello("g1", 1), cluster.hello("g2", 1));
        cluster.open(first).unwrap();
        let Disk { id: disk, generation, .. } = *cluster.disk("d1");
        let in_use = Err(Refusal::InUse { name: "d1".into(), owner: "g1".into() });
        assert!(cluster.open(second).is_err() && cluster.attach(second).is_err());
        let admission = cluster.state.export_status("d1", second.gateway).unwrap().admission(vm_on(second));
        assert!(matches!(admission, Err(Obstacle::InUse(writer)) if writer.process() == Some(first)));
        assert_eq!(cluster.command(Command::purge(disk, false)), in_use);

        release(&mut cluster, first);
        cluster.open(second).unwrap();
        let fenced = [
            Event::Attach { disk, to: first, replaces: generation },
            Event::Detach { disk, generation, owes_hints: false },
            Event::MarkedClean { disk, generation },
        ];
        assert!(cluster.order_all(fenced.into()).outcomes.iter().all(|(_, outcome)| outcome.is_err()));
        assert!(cluster.disk("d1").unclean && cluster.disk("d1").attachment == Some(second));
    }
}

#[test]
fn quiescing_needs_no_consistency_check_but_cancels_none() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (gateway, disk) = (cluster.hello("g1", 1), cluster.disk("d1").id);
    let drain_and_attach = |cluster: &mut Cluster| {
        cluster
            .order(Event::Detach { disk, generation: cluster.disk("d1").generation, owes_hints: false })
            .unwrap();
        cluster.open(gateway).unwrap();
        cluster.disk("d1").unclean
    };
    cluster.open(gateway).unwrap();
    assert!(!drain_and_attach(&mut cluster));
    cluster.open(gateway).unwrap();
    assert!(drain_and_attach(&mut cluster));
    cluster.order(Event::MarkedClean { disk, generation: cluster.disk("d1").generation }).unwrap();
    assert!(!drain_and_attach(&mut cluster));
}

#[test]
fn a_switch_over_counts_only_for_its_own_migration_and_process() {
    let mut cluster = Cluster::new(3, 3);
    cluster.command(Command::create_disk("d1", GIB)).unwrap();
    let (by, disk) = (cluster.hello("g1", 1), cluster.disk("d1").id);
    let source = cluster.hello("g2", 1);
    cluster.connect(source, vm_on(source)).unwrap();
    let migrate = |cluster: &mut Cluster| {
        cluster.close(by).unwrap();
        cluster.command(Command::Migrate { disk, to: None }).unwrap();
        cluster.command(Command::Migrate { disk, to: Some(by.gateway) }).unwrap();
        cluster.connect(by, vm_on(by)).unwrap();
        cluster.switch_over(by)
    };
    let (earlier, claim) = (migrate(&mut cluster), migrate(&mut cluster));
    assert_eq!(cluster.order(earlier), Err(Refusal::Stale));
    cluster.order(claim.clone()).unwrap();
    assert!(cluster.state.is_switching_over(cluster.disk("d1")));
    cluster
        .order_all(vec![claim, Event::GatewayHello { name: "g1".into(), session: Session(2), serial: None }]);
    assert!(!cluster.state.is_switching_over(cluster.disk("d1")));
}

#[test]
fn a_late_event_neither_brings_a_withdrawn_switch_over_back_nor_withdraws_the_next() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (by, disk) = (cluster.hello("g1", 1), cluster.disk("d1").id);
    let source = cluster.hello("g2", 1);
    cluster.connect(source, vm_on(source)).unwrap();
    cluster.command(Command::Migrate { disk, to: Some(by.gateway) }).unwrap();
    cluster.connect(by, vm_on(by)).unwrap();
    let first = cluster.disk("d1").switch_over_request().unwrap();
    cluster.order(Event::SwitchOver(first)).unwrap();
    cluster.order(Event::WithdrawSwitchOver(first)).unwrap();

    assert_eq!(cluster.order(Event::SwitchOver(first)), Err(Refusal::Stale));
    assert_eq!(cluster.attach(by), Err(Refusal::Stale));

    cluster.order(cluster.switch_over(by)).unwrap();
    assert_eq!(cluster.order(Event::WithdrawSwitchOver(first)), Err(Refusal::Stale));
    cluster.attach(by).unwrap();
    assert!(cluster.disk("d1").ownership.is_owned_by(by));
}

#[test]
fn a_switch_over_ends_with_its_standby_although_the_migration_goes_on() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let [source, destination] = ["g1", "g2"].map(|name| cluster.hello(name, 1));
    cluster.open(source).unwrap();
    cluster.command(Command::Migrate { disk: cluster.disk("d1").id, to: Some(destination.gateway) }).unwrap();
    cluster.connect(destination, name(1)).unwrap();
    cluster.order(cluster.switch_over(destination)).unwrap();
    cluster.order(cluster.step(destination, name(1), Step::Break)).unwrap();
    cluster.run_for(cluster.state.settings().hold * 2);

    cluster.connect(destination, name(2)).unwrap();
    assert!(!cluster.state.is_switching_over(cluster.disk("d1")));
}

fn set_access(cluster: &mut Cluster, access: Access) -> Outcome {
    cluster.command(Command::SetAccess { disk: cluster.disk("d1").id, access })
}

#[test]
fn a_disk_that_an_operator_attached_goes_to_no_other_gateway_even_when_its_own_is_gone() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (first, second) = (cluster.hello("g1", 1), cluster.hello("g2", 1));
    set_access(&mut cluster, Access::Only(first.gateway)).unwrap();
    cluster.open(first).unwrap();
    assert!(matches!(set_access(&mut cluster, Access::Nobody), Err(Refusal::InUse { .. })));

    cluster.report_gone(first);
    assert!(matches!(set_access(&mut cluster, Access::Nobody), Err(Refusal::Held { .. })));
    cluster.run_for(seconds(122));
    assert!(cluster.open(second).is_err());
    let elsewhere = set_access(&mut cluster, Access::Only(second.gateway));
    assert!(matches!(elsewhere, Err(Refusal::AttachedElsewhere { .. })));

    // It may be only cut off, so detaching fences it.
    let generation = cluster.disk("d1").generation;
    set_access(&mut cluster, Access::Nobody).unwrap();
    assert!(cluster.disk("d1").generation > generation && cluster.disk("d1").unclean);
    assert!(cluster.open(first).is_err() && cluster.open(second).is_err());
    set_access(&mut cluster, Access::Only(second.gateway)).unwrap();
    cluster.open(second).unwrap();
}

#[test]
fn no_other_gateway_may_call_a_disk_clean_or_quiesced_while_its_own_has_not_opened_it() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (owner, stranger) = (cluster.hello("g1", 1), cluster.hello("g2", 1));
    cluster.open(owner).unwrap();
    cluster.command(Command::TakeOver { disk: cluster.disk("d1").id }).unwrap();
    set_access(&mut cluster, Access::Only(owner.gateway)).unwrap();

    let Disk { id: disk, generation, .. } = *cluster.disk("d1");
    for event in [Event::MarkedClean { disk, generation }, Event::Quiesced { disk, generation }] {
        let is_barred =
            |by: GatewayProcess| event.speaks_for_another(Peer::Gateway(by.gateway), &cluster.state);
        assert_eq!([owner, stranger].map(is_barred), [false, true], "{event:?}");
    }
}

#[test]
fn a_host_whose_disk_was_taken_cannot_call_it_clean_before_the_next_owner_opens_it() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (fenced, next) = (cluster.hello("g1", 1), cluster.hello("g2", 1));
    cluster.open(fenced).unwrap();
    cluster.command(Command::TakeOver { disk: cluster.disk("d1").id }).unwrap();

    let Disk { id: disk, generation, .. } = *cluster.disk("d1");
    assert_eq!(cluster.order(Event::MarkedClean { disk, generation }), Err(Refusal::Stale));
    cluster.open(next).unwrap();
    assert!(cluster.disk("d1").unclean, "the writes that the fenced host left would not be settled");
}

#[test]
fn a_migration_that_was_left_behind_takes_no_disk_from_the_gateway_that_gets_it_next() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let [source, destination, next] = ["g1", "g2", "g3"].map(|name| cluster.hello(name, 1));
    let disk = cluster.disk("d1").id;
    set_access(&mut cluster, Access::Only(source.gateway)).unwrap();
    cluster.open(source).unwrap();
    cluster.command(Command::Migrate { disk, to: Some(destination.gateway) }).unwrap();
    cluster.connect(destination, vm_on(destination)).unwrap();
    let claim = cluster.switch_over(destination);
    set_access(&mut cluster, Access::Only(source.gateway)).unwrap();
    assert!(cluster.disk("d1").is_open_to(destination.gateway), "repeating a command changes nothing");

    assert!(set_access(&mut cluster, Access::Only(next.gateway)).is_err());
    cluster.command(Command::TakeOver { disk }).unwrap();
    set_access(&mut cluster, Access::Only(next.gateway)).unwrap();
    cluster.open(next).unwrap();
    assert_eq!(cluster.order(claim), Err(Refusal::Stale));
    assert!(!cluster.disk("d1").is_open_to(destination.gateway));
}

#[test]
fn a_node_that_replaces_its_background_attachment_gets_no_disk_that_was_detached_meanwhile() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, guest) = (cluster.disk("d1").id, cluster.hello("g1", 1));
    cluster.open(guest).unwrap();
    cluster.command(Command::TakeOver { disk }).unwrap();
    cluster.command(Command::Snapshot { disk, name: "daily".into() }).unwrap();
    let background = GatewayProcess { gateway: GatewayId::of("n1"), session: cluster.member("n1").session };
    cluster
        .order(Event::AttachInBackground { disk, to: background, replaces: cluster.disk("d1").generation })
        .unwrap();

    set_access(&mut cluster, Access::Nobody).unwrap();
    cluster.attach(background).unwrap();
    assert!(cluster.connect(background, vm_on(background)).is_err());
    assert_eq!(cluster.disk("d1").ownership, Ownership::default());
}

#[test]
fn access_and_withdrawn_tokens_survive_the_state_s_encoding() {
    let mut cluster = Cluster::new(3, 3).with_disks(2);
    set_access(&mut cluster, Access::Nobody).unwrap();
    cluster.command(Command::MakeJoinToken { token: Box::default(), clock: 7 }).unwrap();
    cluster.command(Command::WithdrawJoinTokens { serial: Some(7) }).unwrap();

    let bytes = paddock_types::encoding::encode_numbered(&(&cluster.state, "more"));
    let (state, more): (State, String) = paddock_types::encoding::decode(&bytes).unwrap();

    assert_eq!((&state, &*more), (&cluster.state, "more"));
    assert_eq!([6, 7, 8].map(|serial| state.is_join_token_withdrawn(serial)), [false, true, false]);
}

#[test]
fn status_names_a_disk_that_only_its_gateway_knows_to_be_waiting() {
    let mut cluster = Cluster::new(6, 3).with_disks(2);
    let waiting = [(cluster.state.disk_named("d2").unwrap().id, 1500)].into_iter().collect();
    let heard = cluster.reports.get_mut(&paddock_types::Peer::Node(id("n1"))).unwrap();
    heard.report.gateway.traffic = Some(Traffic { waiting, ..Traffic::default() });

    let [exception] = &cluster.health().exceptions[..] else { panic!("{:?}", cluster.codes()) };
    assert_eq!((exception.code, &exception.names[..]), (Code::DisksWaiting, &["d2".to_owned()][..]));
    assert_eq!(cluster.health().verdict, "Requests wait on 1 of 2 disks.");
}

#[test]
fn status_counts_the_waiting_disks_that_a_gateway_cannot_name_and_warns_of_a_long_wait() {
    let mut cluster = Cluster::new(6, 3).with_disks(9);
    let waiting = cluster.state.disks().take(8).map(|disk| (disk.id, 30_000)).collect();
    let heard = cluster.reports.get_mut(&paddock_types::Peer::Node(id("n1"))).unwrap();
    heard.report.gateway.traffic = Some(Traffic { waiting, waiting_disks: 8, ..Traffic::default() });

    let health = cluster.health();
    assert_eq!(health.verdict, "Requests wait on 8 of 9 disks.");
    assert_eq!(health.level, paddock_health::Level::Warning);
}

#[test]
fn a_new_disk_starts_on_running_nodes_if_two_of_a_slot_s_targets_are_away() {
    for come_back in [false, true] {
        let mut cluster = Cluster::new(6, 3);
        for (name, zone) in [("n7", "z1"), ("n8", "z2")] {
            cluster.join(name, zone);
            cluster.stop(name);
        }
        cluster.run_for(seconds(30));
        let mut cluster = cluster.with_disks(8);
        assert_eq!(cluster.health().slots.stalled, 0);

        if come_back {
            for name in ["n7", "n8"] {
                cluster.start(name);
                cluster.catch_up(name);
            }
        } else {
            cluster.run_for(seconds(600));
        }
        cluster.settle();
    }
}

/// One slot in sixteen is in use, and a quarter of those are stalled.
fn with_stalled_slots() -> Cluster {
    let mut cluster = Cluster::new(6, 3);
    cluster.command(Command::create_disk("large", Disk::MAX_BYTES)).unwrap();
    cluster.stop("n1");
    cluster.stop("n3");
    assert!(has_stalled_slot(&cluster, "large"));
    cluster
}

fn has_stalled_slot(cluster: &Cluster, disk: &str) -> bool {
    cluster.disk(disk).slots().into_iter().any(|slot| cluster.state.is_stalled(slot))
}

#[test]
fn a_new_disk_shares_no_stalled_slot_with_other_disks() {
    let mut cluster = with_stalled_slots();
    for name in (0..50).map(|number| format!("new-{number}")) {
        cluster.command(Command::create_disk(&name, 64 * GIB)).unwrap();
        assert!(!has_stalled_slot(&cluster, &name), "{name} is stalled from the start");
    }
}

#[test]
fn a_disk_that_is_very_large_or_grows_gets_no_stalled_slot() {
    let mut cluster = with_stalled_slots();
    cluster.command(Command::create_disk("huge", Disk::MAX_BYTES)).unwrap();
    cluster.command(Command::create_disk("grown", GIB)).unwrap();
    cluster.command(Command::GrowDisk { disk: cluster.disk("grown").id, size: 4096 * GIB }).unwrap();

    for name in ["huge", "grown"] {
        assert!(!has_stalled_slot(&cluster, name), "{name} is stalled although it was never written");
    }
}

#[test]
fn years_of_nightly_snapshots_leave_a_few_runs_of_aliases_without_what_was_rolled_back() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, first) = (cluster.disk("d1").id, cluster.disk("d1").top);
    let (mut kept, mut discarded) = (Vec::new(), Vec::new());
    for night in 0..1100 {
        kept.push(cluster.disk("d1").top);
        cluster.command(Command::Snapshot { disk, name: format!("s{night}") }).unwrap();
        let transfer = cluster.disk("d1").history.reconciliation.unwrap();
        cluster.order(Event::Transferred { disk, transfer }).unwrap();
        if night == 500 {
            discarded.push(cluster.disk("d1").top);
            cluster.command(Command::RollBack { disk, snapshot: format!("s{night}") }).unwrap();
        }
        if night > 0 {
            cluster.command(Command::RemoveSnapshot { disk, name: format!("s{}", night - 1) }).unwrap();
        }
    }
    assert_eq!(Vec::from_iter(cluster.state.ids_of(first)), kept);
    assert!(kept.iter().all(|&id| cluster.state.resolve_layer(id) == Some(first)));
    assert_eq!(
        (cluster.state.aliases_of(first).count(), cluster.state.resolve_layer(discarded[0])),
        (2, None)
    );
}

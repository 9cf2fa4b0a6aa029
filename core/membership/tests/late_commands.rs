//! A command takes effect at most once, and only on the state that its caller saw (command rule).

mod cluster;

use cluster::{Cluster, GIB, id, name, seconds, vm_on};
use paddock_membership::{
    Access, Caller, Command, Entry, Event, Intent, Outcome, Proposal, Provenance, Refusal, Step,
};

impl Cluster {
    /// A command that is given now, and has not reached the log yet.
    fn give(&mut self, command: Command) -> Proposal {
        self.propose(Event::command(command, self.state.position()))
    }

    fn deliver(&mut self, proposal: &Proposal) -> Outcome {
        self.commit(vec![proposal.clone()]).outcomes.remove(0).1
    }

    /// Gives more commands than the state remembers.
    fn flood(&mut self) {
        for _ in 0..5 {
            let event = Event::command(Command::PauseRecovery(false), self.state.position());
            self.order_all(vec![event; 1000]);
        }
    }
}

/// d1 has the snapshot `monday`.
fn with_snapshot() -> (Cluster, Command) {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let disk = cluster.disk("d1").id;
    cluster.command(Command::Snapshot { disk, name: "monday".into() }).unwrap();
    (cluster, Command::RollBack { disk, snapshot: "monday".into() })
}

#[test]
fn a_roll_back_is_not_applied_again_after_its_outcome_was_forgotten() {
    let (mut cluster, roll_back) = with_snapshot();
    let roll_back = cluster.give(roll_back);
    cluster.deliver(&roll_back).unwrap();
    let top = cluster.disk("d1").top;

    cluster.flood();

    assert_eq!(cluster.deliver(&roll_back), Err(Refusal::Forgotten));
    assert_eq!(cluster.disk("d1").top, top);
}

/// Neither is compared with the commands that have passed it, so only its remembered outcome can stop a repeat.
#[test]
fn a_disk_or_snapshot_that_was_removed_is_not_made_again_by_a_repeat() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, name) = (cluster.disk("d1").id, String::from("monday"));
    let commands = [Command::create_disk("d2", GIB), Command::Snapshot { disk, name: name.clone() }];
    let repeats = commands.map(|it| cluster.give(it));
    for command in &repeats {
        cluster.deliver(command).unwrap();
    }
    cluster.command(Command::purge(cluster.disk("d2").id, false)).unwrap();
    cluster.command(Command::RemoveSnapshot { disk, name }).unwrap();

    for outcome in [Ok(()), Err(Refusal::Forgotten)] {
        for command in &repeats {
            assert_eq!(cluster.deliver(command), outcome);
        }
        assert!(cluster.state.disk_named("d2").is_none());
        assert!(cluster.state.snapshot_named("d1@monday").is_none());
        cluster.flood();
    }
}

#[test]
fn a_late_roll_back_or_removal_spares_what_a_guest_wrote_since_even_one_that_was_running_already() {
    for was_running in [false, true] {
        let (mut cluster, roll_back) = with_snapshot();
        let (disk, g1) = (cluster.disk("d1").id, cluster.hello("g1", 1));
        if was_running {
            cluster.connect(g1, vm_on(g1)).unwrap();
        }
        let late = [roll_back.clone(), Command::purge(disk, false)].map(|it| cluster.give(it));

        cluster.connect(g1, vm_on(g1)).unwrap();
        cluster.close(g1).unwrap();

        for command in &late {
            assert_eq!(cluster.deliver(command), Err(Refusal::Overtaken));
        }
        cluster.command(roll_back).unwrap();
    }
}

#[test]
fn a_late_take_over_eviction_or_forced_removal_spares_a_guest_that_came_or_came_back_since() {
    for has_come_back in [false, true] {
        let mut cluster = Cluster::new(3, 3).with_disks(1);
        let (disk, g1) = (cluster.disk("d1").id, cluster.hello("g1", 1));
        if has_come_back {
            cluster.open(g1).unwrap();
            cluster.report_gone(g1);
        }
        let commands = [
            Command::TakeOver { disk },
            Command::Evict { host: g1.gateway, force: false },
            Command::purge(disk, true),
        ];
        let late = commands.map(|it| cluster.give(it));

        let g1 = cluster.hello("g1", 2);
        cluster.connect(g1, vm_on(g1)).unwrap();

        for command in &late {
            assert_eq!(cluster.deliver(command), Err(Refusal::Overtaken));
        }
        assert!(cluster.disk("d1").ownership.is_owned_by(g1));
    }
}

#[test]
fn a_guest_cannot_keep_its_disk_by_listing_the_same_clients_again() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let g1 = cluster.hello("g1", 1);
    cluster.open(g1).unwrap();
    let take_over = cluster.give(Command::TakeOver { disk: cluster.disk("d1").id });

    cluster.connect(g1, vm_on(g1)).unwrap();

    cluster.deliver(&take_over).unwrap();
}

#[test]
fn a_late_readmission_does_not_lift_a_bar_that_was_set_since() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, g1) = (cluster.disk("d1").id, cluster.hello("g1", 1));
    cluster.open(g1).unwrap();
    let commands = [
        Command::Readmit { host: g1.gateway, disk: None, force: false },
        Command::SetAccess { disk, access: Access::Only(g1.gateway) },
    ];
    let late = commands.map(|it| cluster.give(it));

    cluster.command(Command::TakeOver { disk }).unwrap();

    for command in &late {
        assert_eq!(cluster.deliver(command), Err(Refusal::Overtaken));
    }
    assert!(cluster.state.owners().barred_hosts("d1").eq([g1.gateway]));
}

#[test]
fn a_late_command_does_not_hit_a_newer_snapshot_of_the_same_name() {
    let (mut cluster, roll_back) = with_snapshot();
    let disk = cluster.disk("d1").id;
    let removal = Command::RemoveSnapshot { disk, name: "monday".into() };
    let late = [roll_back, removal.clone()].map(|it| cluster.give(it));

    cluster.command(removal).unwrap();
    cluster.command(Command::Snapshot { disk, name: "monday".into() }).unwrap();

    for command in &late {
        assert_eq!(cluster.deliver(command), Err(Refusal::Overtaken));
    }
}

#[test]
fn a_request_whose_name_was_looked_up_late_does_not_hit_a_newer_disk() {
    let mut cluster = Cluster::new(3, 3);
    let seen = cluster.state.position();
    cluster = cluster.with_disks(1);

    let removal = Command::purge(cluster.disk("d1").id, true);

    assert_eq!(cluster.order(Event::command(removal, seen)), Err(Refusal::Overtaken));
}

#[test]
fn a_late_command_does_not_undo_a_later_decision_about_a_node() {
    let mut cluster = Cluster::new(6, 3);
    let (node, nodes) = (id("n1"), vec![id("n1")]);
    let removal = cluster.give(Command::SetIntent { node, intent: Intent::Remove });
    let end = cluster.give(Command::EndMaintenance { nodes: nodes.clone() });
    let other = cluster.give(Command::SetWeight { node, weight: 2 });

    cluster.command(Command::SetIntent { node, intent: Intent::Serve }).unwrap();
    cluster
        .command(Command::BeginMaintenance { nodes, lasts: seconds(60), grace: None, renews: false })
        .unwrap();

    assert_eq!(cluster.deliver(&removal), Err(Refusal::Overtaken));
    assert_eq!(cluster.deliver(&end), Err(Refusal::Overtaken));
    cluster.deliver(&other).unwrap();
}

#[test]
fn a_repeat_is_answered_with_its_own_disk_after_that_was_removed_and_its_name_reused() {
    let mut cluster = Cluster::new(3, 3);
    let creation = cluster.give(Command::create_disk("d1", GIB));
    cluster.deliver(&creation).unwrap();
    let first = cluster.disk("d1").clone();

    cluster.command(Command::purge(first.id, false)).unwrap();
    cluster = cluster.with_disks(1);

    cluster.deliver(&creation).unwrap();
    assert_eq!(cluster.state.disk_of_command(creation.id), Some(&first));
}

#[test]
fn a_removal_is_answered_although_the_trash_was_emptied_at_once() {
    let mut cluster = Cluster::new(3, 3);
    let creation = cluster.give(Command::create_disk("d1", GIB));
    cluster.deliver(&creation).unwrap();
    let disk = cluster.disk("d1").clone();
    let removal = cluster.give(Command::RemoveDisk { disk: disk.id, how: Default::default() });
    cluster.deliver(&removal).unwrap();

    cluster.order(Event::EmptyTrash(vec![(cluster.state.position(), disk.id)])).unwrap();

    assert_eq!(cluster.state.disk(disk.id), None);
    assert_eq!([creation, removal].map(|it| cluster.state.disk_of_command(it.id)), [Some(&disk); 2]);
}

#[test]
fn a_command_is_refused_if_its_caller_is_revoked_before_it_is_applied() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let caller =
        Some(Caller { subject: "admin/thief".into(), serial: 7, basis: 7, scope: Default::default() });
    let removal = Command::purge(cluster.disk("d1").id, true);
    let removal =
        Event::Command(removal, Provenance { seen: cluster.state.position(), era: None, caller, time: 0 });

    cluster.command(Command::Revoke { subject: "admin/thief".into(), through: 7 }).unwrap();

    assert_eq!(cluster.order(removal), Err(Refusal::Revoked { subject: "admin thief".into() }));
}

#[test]
fn a_command_from_before_a_forced_quorum_is_refused_since_its_outcome_may_have_been_lost() {
    let (mut cluster, roll_back) = with_snapshot();
    let (seen, era) = (cluster.state.position(), cluster.state.era());
    let late = cluster
        .propose(Event::Command(roll_back, Provenance { seen, era: Some(era), caller: None, time: 0 }));

    let entry = Entry { position: seen.next(), term: era.next_term(), proposals: vec![late] };

    assert_eq!(cluster.state.apply(&entry).outcomes[0].1, Err(Refusal::Forgotten));
}

#[test]
fn a_flood_of_commands_does_not_keep_a_revocation_or_the_withdrawal_of_a_token_out() {
    let mut cluster = Cluster::new(3, 3);
    cluster.command(Command::MakeJoinToken { token: Box::default(), clock: 7 }).unwrap();
    let revocation = cluster.give(Command::RevokeAll { subject: "admin/thief".into(), clock: 0 });
    let withdrawal = cluster.give(Command::WithdrawJoinTokens { serial: Some(7) });

    cluster.command(Command::Revoke { subject: "admin/thief".into(), through: 1 }).unwrap();
    cluster.flood();

    assert_eq!([cluster.deliver(&revocation), cluster.deliver(&withdrawal)], [Ok(()), Ok(())]);
    assert!(cluster.state.is_revoked("admin/thief", 7) && cluster.state.is_join_token_withdrawn(7));
}

#[test]
fn a_late_copy_of_a_revocation_or_withdrawal_spares_the_token_that_was_made_after_it_had_succeeded() {
    let revocation = Command::RevokeAll { subject: "node/n2".into(), clock: 0 };
    for command in [revocation, Command::WithdrawJoinTokens { serial: None }] {
        let mut cluster = Cluster::new(3, 3);
        let [first, second] = [(); 2].map(|()| cluster.give(command.clone()));
        cluster.deliver(&second).unwrap();
        cluster.command(Command::MakeJoinToken { token: Box::default(), clock: 7 }).unwrap();

        assert_eq!(cluster.deliver(&first), Err(Refusal::Overtaken));
        cluster.flood();
        assert!(cluster.deliver(&second).is_err());

        assert!(!cluster.state.is_revoked("node/n2", 7) && !cluster.state.is_join_token_withdrawn(7));
    }
}

/// A host that keeps opening its disks for new clients looks just the same, so the refusal says what always works.
#[test]
fn a_late_eviction_or_take_over_spares_a_guest_that_its_caller_did_not_see_and_names_force() {
    for evicts in [false, true] {
        let mut cluster = Cluster::new(3, 3).with_disks(1);
        let (g1, disk) = (cluster.hello("g1", 1), cluster.disk("d1").id);
        cluster.connect(g1, vm_on(g1)).unwrap();
        let command = if evicts {
            Command::Evict { host: g1.gateway, force: false }
        } else {
            Command::TakeOver { disk }
        };
        let late = cluster.give(command);

        cluster.close(g1).unwrap();
        cluster.connect(g1, name(2)).unwrap();

        let refusal = cluster.deliver(&late).unwrap_err();
        assert_eq!(refusal, Refusal::Overtaken);
        assert!(refusal.to_string().contains("paddock gateway evict HOST --force"), "{refusal}");
    }
}

#[test]
fn a_gateway_that_keeps_opening_a_disk_for_new_clients_can_be_evicted_by_force() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let g1 = cluster.hello("g1", 1);
    cluster.connect(g1, vm_on(g1)).unwrap();
    let eviction = cluster.give(Command::Evict { host: g1.gateway, force: true });

    cluster.close(g1).unwrap();
    cluster.connect(g1, name(2)).unwrap();
    let g1 = cluster.hello("g1", 2);
    cluster.order(cluster.step(g1, name(2), Step::End)).unwrap();
    cluster.connect(g1, name(3)).unwrap();

    assert!(cluster.deliver(&eviction).is_ok(), "the eviction is refused");
    assert!(cluster.connect(g1, name(4)).is_err());
}

#[test]
fn a_late_forced_eviction_spares_a_guest_that_its_caller_never_saw() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let g1 = cluster.hello("g1", 1);
    let eviction = cluster.give(Command::Evict { host: g1.gateway, force: true });
    cluster.open(g1).unwrap();

    let is_refused = cluster.deliver(&eviction).is_err();

    paddock_known_issue::expect_failure("it is evicted", || assert!(is_refused, "it is evicted"));
}

#[test]
fn a_readmission_calls_off_a_forced_eviction_that_is_still_on_its_way() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let g1 = cluster.hello("g1", 1);
    let eviction = cluster.give(Command::Evict { host: g1.gateway, force: true });

    cluster.command(Command::Readmit { host: g1.gateway, disk: None, force: false }).unwrap();
    cluster.open(g1).unwrap();

    assert_eq!(cluster.deliver(&eviction), Err(Refusal::Overtaken));
}

//! A token has one process, and moves with its guest. A loaded guest, and a client from before a forced quorum, get only
//! what the cluster can vouch for.

use paddock_gateway::{IoError, OpenError};
use paddock_membership::{Command, Event, Format, Key, Process, Removal, Role, Token};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Traffic};

use crate::given_up_changes::{force_back_to, leave_a_voter_behind, six_nodes};
use crate::ownership::order;
use crate::{MOMENT, monday};

pub(crate) fn vm(pid: u32) -> Key {
    Key::vm(Process { boot: 0, pid: 1000 + pid, started: 1 })
}

fn token_in(token: Token, pid: u32) -> Key {
    Key::issued(token).used_by(vm(pid).process())
}

fn name_in(pid: u32) -> Key {
    Key::named([1; 16]).used_by(vm(pid).process())
}

/// Makes the key with which the hypervisor of some number opens the disk.
type Keys = Box<dyn Fn(u32) -> Key>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shows {
    Plain,
    Name,
    Token,
}

/// Hypervisor 1 has written "monday" at the first gateway.
fn guest_that(shows: Shows, sim: Sim) -> (Cluster, Guest, Block, Keys) {
    let mut cluster = sim.start();
    let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
    order(&mut cluster, Command::Snapshot { disk: block.disk, name: "empty".into() });
    let keys: Keys = match shows {
        Shows::Plain => Box::new(vm),
        Shows::Name => Box::new(name_in),
        Shows::Token => {
            let token = cluster.issue(gateway, block, Role::Writer);
            Box::new(move |pid| token_in(token, pid))
        }
    };
    let guest = cluster.open_showing(keys(1), gateway, "web-1").unwrap();
    cluster.write(guest, block, "monday");
    (cluster, guest, block, keys)
}

fn restart(cluster: &mut Cluster, gateway: HostId) {
    cluster.stop(gateway, Ending::Kill);
    cluster.launch(gateway);
}

fn migrate(cluster: &mut Cluster, block: Block, to: Option<HostId>) {
    let to = to.map(|host| cluster.gateway_id(host));
    order(cluster, Command::Migrate { disk: block.disk, to });
}

#[track_caller]
fn assert_is_fenced(cluster: &mut Cluster, guest: Guest, block: Block) {
    let write = cluster.begin_write(guest, block, "sunday");
    assert_eq!(cluster.finish(write), Err(IoError::Fenced));
}

#[track_caller]
fn assert_needs_an_operator(opened: Result<Guest, OpenError>) {
    assert!(matches!(opened, Err(OpenError::LoadedGuest { .. })), "{opened:?}");
}

#[test]
fn a_second_process_with_a_guest_s_token_or_name_is_refused_until_that_guest_has_ended() {
    for shows in [Shows::Token, Shows::Name] {
        let (mut cluster, guest, block, keys) = guest_that(shows, Sim::new());
        let assert_alone = |cluster: &mut Cluster| {
            for second in [keys(2), keys(2).used_by(None)] {
                assert!(
                    cluster.open_showing(second, guest.gateway, "web-1").is_err(),
                    "{second:?} was let in"
                );
            }
        };
        assert_alone(&mut cluster);
        restart(&mut cluster, guest.gateway);
        assert_alone(&mut cluster);
        let guest = cluster.reconnect(guest, "web-1").unwrap();
        cluster.write(guest, block, "tuesday");

        cluster.close(guest);

        let next = cluster.open_showing(keys(2), guest.gateway, "web-1").unwrap();
        assert_eq!(cluster.read(next, block), "tuesday");
    }
}

#[test]
fn a_process_is_refused_a_token_that_a_client_over_tcp_has_open() {
    let (mut cluster, first, block, keys) = guest_that(Shows::Token, Sim::new());
    cluster.close(first);
    let remote = cluster.open_showing(keys(1).used_by(None), first.gateway, "web-1").unwrap();

    assert!(cluster.open_showing(keys(2), first.gateway, "web-1").is_err());

    cluster.write(remote, block, "tuesday");
}

#[test]
fn a_process_that_closes_after_a_loss_does_not_get_its_token_back_from_a_later_one() {
    let (mut cluster, first, block, keys) = guest_that(Shows::Token, Sim::new());
    restart(&mut cluster, first.gateway);
    let first = cluster.reconnect(first, "web-1").unwrap();
    cluster.disconnect(first);
    let second = cluster.open_showing(keys(2), first.gateway, "web-1").unwrap();
    cluster.write(second, block, "tuesday");
    cluster.close(second);

    assert!(matches!(cluster.reconnect(first, "web-1"), Err(OpenError::Revoked { .. })));
}

#[test]
fn a_guest_that_was_connected_when_the_format_rose_has_its_token_to_itself() {
    let (mut cluster, guest, block, keys) = guest_that(Shows::Token, Sim::new().in_format_3());

    cluster.propose_as_node(cluster.nodes()[0], Event::RaiseFormat(Format::FOURTH));
    cluster.run_for(MOMENT);

    cluster.write(guest, block, "tuesday");
    restart(&mut cluster, guest.gateway);
    assert!(cluster.open_showing(keys(2), guest.gateway, "web-1").is_err());
    cluster.reconnect(guest, "web-1").unwrap();
}

#[test]
fn a_guest_migrates_there_and_back_with_its_token_or_name_and_no_source_writes_again() {
    for shows in [Shows::Token, Shows::Name] {
        let (mut cluster, source, block, keys) = guest_that(shows, Sim::new());
        let there = cluster.gateway(2);
        assert!(cluster.load_guest(keys(2), there, "web-1").is_err());
        migrate(&mut cluster, block, Some(there));
        let moved = cluster.load_guest(keys(2), there, "web-1").unwrap();
        cluster.write(moved, block, "tuesday");
        assert_is_fenced(&mut cluster, source, block);

        restart(&mut cluster, source.gateway);
        migrate(&mut cluster, block, Some(source.gateway));
        assert!(cluster.reconnect(source, "web-1").is_err(), "the old source has passed for the destination");
        cluster.end_process(source);
        let back = cluster.load_guest(keys(3), source.gateway, "web-1").unwrap();
        cluster.close(moved);
        cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_none());
        assert_eq!(cluster.read(back, block), "tuesday");

        cluster.close(back);
        assert!(shows == Shows::Name || cluster.open_showing(keys(4), there, "web-1").is_err());
        cluster.open_showing(keys(4), source.gateway, "web-1").unwrap();
    }
}

#[test]
fn an_unseen_source_that_may_still_run_keeps_its_token_from_moving_back() {
    let (mut cluster, first, block, keys) = guest_that(Shows::Token, Sim::new());
    let (token, there) = (keys(1).used_by(None), cluster.gateway(2));
    cluster.close(first);
    let source = cluster.open_showing(token, first.gateway, "web-1").unwrap();
    migrate(&mut cluster, block, Some(there));
    let moved = cluster.open_showing(token, there, "web-1").unwrap();
    cluster.write(moved, block, "tuesday");
    cluster.break_connection(source);
    cluster.run_for(MOMENT);

    migrate(&mut cluster, block, Some(source.gateway));

    let returned = cluster.reconnect(source, "web-1");
    assert!(matches!(returned, Err(OpenError::LostHereBefore { .. })), "{returned:?}");
    cluster.write(moved, block, "wednesday");
}

#[test]
fn a_token_stays_with_its_source_if_its_migration_fails_or_is_cancelled() {
    let (mut cluster, source, block, keys) = guest_that(Shows::Token, Sim::new());
    let there = cluster.gateway(2);
    migrate(&mut cluster, block, Some(there));
    let failed = cluster.load_guest(keys(2), there, "web-1").unwrap();
    cluster.close(failed);
    let second = cluster.load_guest(keys(3), there, "web-1").unwrap();

    migrate(&mut cluster, block, None);

    assert_is_fenced(&mut cluster, second, block);
    assert!(matches!(cluster.load_guest(keys(4), there, "web-1"), Err(OpenError::UnknownToken { .. })));
    cluster.write(source, block, "tuesday");
}

/// The guest may have moved, and run at the destination without having written.
#[test]
fn a_source_s_token_starts_no_new_guest_beside_a_standby_that_has_another_key() {
    for has_token in [true, false] {
        let (mut cluster, source, block, keys) = guest_that(Shows::Token, Sim::new());
        let there = cluster.gateway(2);
        let key = if has_token {
            token_in(cluster.issue(there, block, Role::Standby), 2)
        } else {
            migrate(&mut cluster, block, Some(there));
            name_in(2)
        };
        let destination = cluster.load_guest(key, there, "web-1").unwrap();
        cluster.close(source);

        let opened = cluster.open_showing(keys(3), source.gateway, "web-1");

        assert!(matches!(opened, Err(OpenError::InUse { .. })), "{opened:?}");
        assert_eq!(cluster.read(destination, block), "monday");
        migrate(&mut cluster, block, None);
        let guest = cluster.open_showing(keys(4), source.gateway, "web-1").unwrap();
        cluster.write(guest, block, "tuesday");
        assert_is_fenced(&mut cluster, destination, block);
    }
}

#[test]
fn a_guest_migrates_to_a_new_process_on_its_own_host() {
    for shows in [Shows::Plain, Shows::Name, Shows::Token] {
        let (mut cluster, old, block, keys) = guest_that(shows, Sim::new());
        migrate(&mut cluster, block, Some(old.gateway));
        assert!(cluster.open_showing(keys(2), old.gateway, "web-1").is_err(), "a second VM has started");
        let new = cluster.load_guest(keys(3), old.gateway, "web-1").unwrap();
        assert_eq!(cluster.read(new, block), "monday");
        cluster.write(old, block, "tuesday");
        assert_eq!(cluster.read(new, block), "tuesday");

        cluster.write(new, block, "wednesday");

        assert_is_fenced(&mut cluster, old, block);
        restart(&mut cluster, old.gateway);
        assert!(cluster.reconnect(old, "web-1").is_err(), "{shows:?}");
        let new = cluster.reconnect(new, "web-1").unwrap();
        assert_eq!(cluster.read(new, block), "wednesday");
    }
}

#[test]
fn the_first_write_of_a_new_process_on_its_guest_s_own_host_does_not_land_if_a_cancellation_comes_first() {
    let (mut cluster, old, block, keys) = guest_that(Shows::Token, Sim::new());
    migrate(&mut cluster, block, Some(old.gateway));
    let new = cluster.load_guest(keys(2), old.gateway, "web-1").unwrap();
    let proposals = cluster.intercept(Traffic::Events, &[old.gateway], &cluster.nodes());
    let first = cluster.begin_write(new, block, "tuesday");
    cluster.run_for(MOMENT);

    migrate(&mut cluster, block, None);

    cluster.release(proposals);
    assert_eq!(cluster.finish(first), Err(IoError::Fenced));
    assert_eq!(cluster.read(old, block), "monday");
}

#[test]
fn a_saved_guest_is_restored_only_with_the_issued_token_that_it_ran_with() {
    for shows in [Shows::Plain, Shows::Name, Shows::Token] {
        let (mut cluster, saved, block, keys) = guest_that(shows, Sim::new());
        cluster.close(saved);

        let restored = cluster.load_guest(keys(2), saved.gateway, "web-1");

        if shows == Shows::Token {
            assert_eq!(cluster.read(restored.unwrap(), block), "monday");
        } else {
            assert_needs_an_operator(restored);
        }
    }
}

#[test]
fn a_saved_guest_is_not_restored_with_a_token_that_an_unseen_client_has_used_since() {
    let sims = || [Sim::new(), Sim::new().in_format_4()];
    let ends = [Cluster::close, Cluster::break_connection];
    for (sim, end) in ends.into_iter().flat_map(|end| sims().map(|sim| (sim, end))) {
        let (mut cluster, saved, block, keys) = guest_that(Shows::Token, sim);
        cluster.close(saved);
        let other = cluster.open_showing(keys(1).used_by(None), saved.gateway, "web-1").unwrap();
        cluster.write(other, block, "tuesday");
        end(&mut cluster, other);

        assert_needs_an_operator(cluster.load_guest(keys(2), saved.gateway, "web-1"));
    }
}

#[test]
fn a_saved_guest_gets_a_disk_that_was_rolled_back_neither_with_its_token_nor_with_a_new_one() {
    let (mut cluster, saved, block, keys) = guest_that(Shows::Token, Sim::new());
    cluster.close(saved);
    order(&mut cluster, Command::RemoveToken(saved.key.token().unwrap()));
    order(&mut cluster, Command::RollBack { disk: block.disk, snapshot: "empty".into() });
    let new = cluster.issue(saved.gateway, block, Role::Writer);

    assert!(matches!(
        cluster.load_guest(keys(2), saved.gateway, "web-1"),
        Err(OpenError::UnknownToken { .. })
    ));
    assert_needs_an_operator(cluster.load_guest(token_in(new, 3), saved.gateway, "web-1"));
}

#[test]
fn an_operator_admits_one_saved_guest_and_only_to_the_disk_as_it_was() {
    let (mut cluster, saved, block, _) = guest_that(Shows::Plain, Sim::new());
    let (admit, gateway) = (Command::Admit { disk: block.disk, snapshot: None }, saved.gateway);
    cluster.close(saved);
    cluster.run_for(MOMENT);

    order(&mut cluster, admit.clone());

    let restored = cluster.load_guest(vm(2), gateway, "web-1").unwrap();
    restart(&mut cluster, gateway);
    let restored = cluster.reconnect(restored, "web-1").unwrap();
    cluster.close(restored);
    assert_needs_an_operator(cluster.load_guest(vm(3), gateway, "web-1"));
    order(&mut cluster, admit);
    order(&mut cluster, Command::RollBack { disk: block.disk, snapshot: "empty".into() });
    assert_needs_an_operator(cluster.load_guest(vm(4), gateway, "web-1"));
}

#[test]
fn a_name_that_has_lost_its_disk_is_refused_for_good_although_its_process_has_ended() {
    let (mut cluster, old, block, keys) = guest_that(Shows::Name, Sim::new());
    order(&mut cluster, Command::TakeOver { disk: block.disk });
    cluster.close(old);
    cluster.run_for(MOMENT);
    cluster.readmit(old.gateway, block);

    for key in [keys(2), keys(2).used_by(None)] {
        assert!(matches!(cluster.open_showing(key, old.gateway, "web-1"), Err(OpenError::Revoked { .. })));
    }
}

#[test]
fn a_process_from_before_a_forced_quorum_gets_no_disk_that_it_does_not_have_on_record() {
    let (mut cluster, on_record, block) = monday(six_nodes());
    let (first, other) = (cluster.create_disk("db"), cluster.create_disk("spare"));
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    for (renamed, name) in [(first, "former"), (other, "db")] {
        order(&mut cluster, Command::RenameDisk { disk: renamed.disk, name: name.into() });
    }
    let unrecorded = cluster.open_showing(vm(1), on_record.gateway, "db").unwrap();

    force_back_to(&mut cluster, stale, &[entries]);

    for _ in 0..2 {
        for gateway in [cluster.gateway(1), cluster.gateway(2)] {
            let refusal = cluster.open_showing(unrecorded.key, gateway, "db");
            assert!(matches!(refusal, Err(OpenError::OlderThanForcedQuorum { .. })), "{refusal:?}");
        }
        let newer = cluster.open_showing(vm(2), unrecorded.gateway, "db").unwrap();
        cluster.disconnect(newer);
        cluster.run_for(MOMENT);
        restart(&mut cluster, unrecorded.gateway);
    }
    order(&mut cluster, Command::Admit { disk: first.disk, snapshot: None });
    cluster.reconnect(unrecorded, "db").unwrap();
}

/// The guest asks for the name before its gateway has heard of the new disk.
#[test]
fn a_running_guest_that_has_lost_a_disk_is_not_reported_as_ended_when_the_disk_s_name_is_used_again() {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk("web-1");
    let host = cluster.nodes().into_iter().find(|&it| cluster.leader() != Some(it)).unwrap();
    let guest = cluster.open_showing(name_in(1), host, "web-1").unwrap();
    cluster.write(guest, block, "monday");
    cluster.break_connection(guest);
    order(&mut cluster, Command::TakeOver { disk: block.disk });
    let how = Removal { force: true, purge: true, ..Removal::default() };
    order(&mut cluster, Command::RemoveDisk { disk: block.disk, how });
    cluster.run_for(cluster.lease());

    let held = cluster.intercept(Traffic::Events, &cluster.nodes(), &[host]);
    cluster.create_disk("web-1");
    let again = cluster.begin_reconnect(guest, "web-1");
    cluster.run_for(MOMENT);
    cluster.release_in_order(held);

    assert!(cluster.finish_open(again).is_err());
    cluster.run_for(cluster.lease());
    assert!(cluster.state().owners().revocations("web-1").iter().any(|it| it.key == name_in(1)));
}

#[test]
fn a_take_over_during_a_migration_takes_the_disk_from_both_sides() {
    for shows in [Shows::Plain, Shows::Name, Shows::Token] {
        let (mut cluster, source, block, keys) = guest_that(shows, Sim::new());
        let there = cluster.gateway(2);
        migrate(&mut cluster, block, Some(there));
        let destination = cluster.load_guest(keys(2), there, "web-1").unwrap();

        order(&mut cluster, Command::TakeOver { disk: block.disk });

        assert_is_fenced(&mut cluster, destination, block);
        assert_is_fenced(&mut cluster, source, block);
        assert!(cluster.reconnect(destination, "web-1").is_err(), "{shows:?}");
        let next = cluster.open_showing(vm(3), there, "web-1").unwrap();
        assert_eq!(cluster.read(next, block), "monday");
    }
}

/// The gateway's report of the reconnection is made in format 3, and is ordered after the rise.
fn reconnect_as_the_format_rises(format: Format) {
    let (mut cluster, _, block, _) = guest_that(Shows::Token, Sim::new().in_format_3());
    let (there, nodes) = (cluster.gateway(2), cluster.nodes());
    let key = token_in(cluster.issue(there, block, Role::Standby), 2);
    let guest = cluster.load_guest(key, there, "web-1").unwrap();
    cluster.write(guest, block, "tuesday");
    restart(&mut cluster, there);
    cluster.run_for(cluster.lease());
    let report = cluster.intercept(Traffic::Events, &[there], &nodes);
    cluster.begin_reconnect(guest, "web-1");
    cluster.run_for(MOMENT);
    cluster.stop(there, Ending::Kill);
    cluster.propose_as_node(nodes[0], Event::RaiseFormat(format));
    cluster.wait_until(|cluster| cluster.state().format() == format);
    cluster.release(report);
    cluster.run_for(MOMENT);

    cluster.launch(there);
    let guest = cluster.load_guest(key, there, "web-1").expect("the guest is refused");
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_guest_that_has_migrated_in_keeps_its_disk_if_it_reconnects_as_the_format_rises() {
    reconnect_as_the_format_rises(Format::FIFTH);
}

#[test]
fn a_guest_that_has_migrated_in_keeps_its_disk_if_it_reconnects_as_the_format_rises_only_to_4() {
    paddock_known_issue::expect_failure("the guest is refused", || {
        reconnect_as_the_format_rises(Format::FOURTH)
    });
}

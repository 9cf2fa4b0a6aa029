//! A guest that has lost its disk finds no way back to it, and none of its writes lands any more.

use paddock_gateway::{IoError, OpenError};
use paddock_membership::{Command, CopyId, Format, Key, Origin, Process, Program, Role};
use paddock_sim::story::{Block, Cluster, Ending, Guest, Sim, Traffic};

use crate::ownership::{monday_in_a_program, order};
use crate::succession::succeed;
use crate::{MOMENT, minutes, monday};

#[test]
fn a_guest_does_not_resume_after_a_copy_or_shared_writers_although_they_have_written_nothing() {
    for (key, writes) in
        [Key::Copy(CopyId(1)), Key::Shared].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut cluster, old, block) = monday(Sim::new());
        cluster.stop(old.gateway, Ending::Kill);
        cluster.run_for(minutes(3));
        let visitor = cluster.open_showing(key, cluster.gateway(2), "web-1").unwrap();
        if writes {
            cluster.write(visitor, block, "tuesday");
        }
        cluster.close(visitor);
        cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());

        cluster.launch(old.gateway);

        let refusal = cluster.reconnect(old, "web-1").err();
        let lost = OpenError::Revoked { name: "web-1".into(), host: "g1".into() };
        assert_eq!(refusal, Some(lost), "after {key:?}");
    }
}

#[test]
fn a_write_that_a_closed_connection_has_left_does_not_land_after_its_token_s_removal() {
    let mut cluster = Sim::new().start();
    let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
    let tokens = [Role::Writer, Role::Reader].map(|role| cluster.issue(gateway, block, role));
    let [writer, reader] = tokens.map(|token| cluster.open_with(token, gateway, "web-1").unwrap());
    cluster.write(writer, block, "monday");
    let stall = cluster.intercept(Traffic::Writes, &[gateway], &cluster.nodes());
    let left = cluster.begin_write(writer, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.begin_closing(writer);

    order(&mut cluster, Command::RemoveToken(tokens[0]));

    cluster.release(stall);
    assert_eq!(cluster.finish(left), Err(IoError::Fenced));
    assert_eq!(cluster.read(reader, block), "monday");
}

/// A gateway says hello only once its heartbeats are answered.
#[test]
fn a_returning_host_is_not_barred_by_its_own_client_that_comes_before_its_hello() {
    let (mut cluster, old, _) = monday(Sim::new());
    cluster.stop(old.gateway, Ending::Kill);
    cluster.run_for(minutes(3));
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[old.gateway], &cluster.nodes());
    cluster.launch(old.gateway);
    cluster.run_for(cluster.lease() / 5);
    let early = cluster.begin_open_as(2, old.gateway, "web-1");
    cluster.run_for(cluster.lease() / 5);
    cluster.release(heartbeats);

    assert!(matches!(cluster.finish_open(early), Err(OpenError::Held { .. })), "it has displaced the guest");
    cluster.reconnect(old, "web-1").unwrap();
}

#[test]
fn a_replaced_program_stays_out_after_a_readmission_of_either_format() {
    for format in [Format::FIRST, Format::THIRD] {
        let (mut cluster, old, block) = monday_in_a_program();
        cluster.stop(old.gateway, Ending::Kill);
        order(&mut cluster, Command::TakeOver { disk: block.disk });
        cluster.launch(old.gateway);

        let host = cluster.gateway_id(old.gateway);
        let (earlier, later) =
            (Command::Readmit { host, disk: None, force: false }, Command::LiftBars { host, disk: None });
        order(&mut cluster, if format < Format::THIRD { earlier } else { later });

        assert!(matches!(cluster.reconnect(old, "web-1"), Err(OpenError::Revoked { .. })));
    }
}

#[test]
fn a_replaced_guest_does_not_migrate_to_its_disk_while_that_is_free() {
    let (mut cluster, _old, block) = monday(Sim::new());
    let successor = cluster.take_over(cluster.gateway(2), block);
    cluster.write(successor, block, "tuesday");
    cluster.close(successor);

    let destination = cluster.load_guest(crate::one_writer::vm(1), cluster.gateway(2), "web-1");

    assert!(matches!(destination, Err(OpenError::LoadedGuest { .. })), "its destination was let in");
}

#[test]
fn a_write_that_a_dead_job_has_left_does_not_land_on_that_of_another_job_of_its_run() {
    let mut cluster = Sim::new().start();
    let (block, run) =
        (cluster.create_disk("web-1"), Key::Process(Process { boot: 0, pid: 1, started: 1 }, Program::Jobs));
    let [dead, other] = [(); 2].map(|()| cluster.open_showing(run, cluster.gateway(1), "web-1").unwrap());
    cluster.hang_up_on_gateway(dead);
    cluster.write(other, block, "wednesday");

    let late = cluster.begin_write(dead, block, "tuesday");
    _ = cluster.stalls(late);

    assert_eq!(cluster.read(other, block), "wednesday", "the dead job's write has landed");
}

/// An unseen client has written with a token, which is then removed. A new guest has the disk on the same host.
fn replace_unseen_guest(
    sim: Sim,
    before: impl Fn(&mut Cluster, Guest) -> Guest,
) -> (Cluster, [Guest; 2], Block) {
    let mut cluster = sim.start();
    let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
    let token = cluster.issue(gateway, block, Role::Writer);
    let old = cluster.open_with(token, gateway, "web-1").unwrap();
    cluster.write(old, block, "monday");
    let old = before(&mut cluster, old);
    order(&mut cluster, Command::RemoveToken(token));
    let token = cluster.issue(gateway, block, Role::Writer);
    let new = cluster.open_with(token, gateway, "web-1").unwrap();
    (cluster, [old, new], block)
}

fn may_migrate(cluster: &mut Cluster, guest: Guest, block: Block) -> bool {
    cluster.run_for(MOMENT);
    let [from, to] = [guest.gateway, cluster.gateway(2)].map(|it| cluster.gateway_id(it));
    cluster.state().replaced_guest(cluster.disk(block), Some(from), to).is_none()
}

fn restart_and_reconnect(cluster: &mut Cluster, guest: Guest, ending: Ending) -> Guest {
    cluster.stop(guest.gateway, ending);
    cluster.launch(guest.gateway);
    cluster.reconnect(guest, "web-1").unwrap()
}

#[test]
fn a_replaced_guest_that_is_unseen_holds_up_a_migration_however_it_has_lost_its_connection() {
    let losses: [fn(&mut Cluster, [Guest; 2], Block); 4] = [
        |cluster, [old, _], _| cluster.break_connection(old),
        |cluster, [_, new], _| _ = restart_and_reconnect(cluster, new, Ending::Kill),
        |cluster, [_, new], _| _ = restart_and_reconnect(cluster, new, Ending::Goodbye),
        |cluster, [_, new], block| _ = succeed(cluster, block, [new]),
    ];
    for (case, lose) in losses.into_iter().enumerate() {
        let (mut cluster, guests @ [_, new], block) = replace_unseen_guest(Sim::new(), |_, old| old);

        lose(&mut cluster, guests, block);

        assert!(!may_migrate(&mut cluster, new, block), "in case {case}");
        let host = cluster.gateway_id(new.gateway);
        order(&mut cluster, Command::readmit(host, None, false));
        assert!(may_migrate(&mut cluster, new, block), "after the operator's word in case {case}");
    }
}

#[test]
fn a_replaced_guest_that_has_said_goodbye_holds_up_no_migration_although_it_had_once_reconnected() {
    let (mut cluster, [old, new], block) =
        replace_unseen_guest(Sim::new(), |cluster, old| restart_and_reconnect(cluster, old, Ending::Kill));
    assert!(!may_migrate(&mut cluster, new, block));

    cluster.disconnect(old);

    assert!(may_migrate(&mut cluster, new, block));
}

#[test]
fn a_replaced_guest_on_a_mapped_device_holds_up_a_migration_only_until_its_machine_reboots() {
    for boot in [1, 2] {
        let (mut cluster, [_, new], block) = replace_unseen_guest(Sim::new(), |cluster, old| {
            cluster.connect_from(Origin::Kernel(1));
            cluster.disconnect(old);
            let old = cluster.reconnect(old, "web-1").unwrap();
            cluster.stop(old.gateway, Ending::PowerLoss);
            cluster.launch(old.gateway);
            cluster.connect_from(Origin::Kernel(boot));
            old
        });

        assert_eq!(may_migrate(&mut cluster, new, block), boot == 2);
    }
}

#[test]
fn a_vm_migrates_with_a_disk_that_was_unplugged_from_it_and_plugged_in_again() {
    let mut cluster = Sim::new().start();
    let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
    let plug = |cluster: &mut Cluster| {
        let key = Key::issued(cluster.issue(gateway, block, Role::Writer));
        cluster.open_showing(key.used_by(crate::one_writer::vm(1).process()), gateway, "web-1").unwrap()
    };
    let unplugged = plug(&mut cluster);
    cluster.break_connection(unplugged);
    order(&mut cluster, Command::RemoveToken(unplugged.key.token().unwrap()));

    let guest = plug(&mut cluster);

    assert!(may_migrate(&mut cluster, guest, block));
}

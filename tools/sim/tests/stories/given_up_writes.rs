//! A write that its client has given up lands after nobody's read, in whichever order its gateway learns of things.

use paddock_membership::{Command, Key, Role};
use paddock_sim::story::{Block, Cluster, Guest, Sim};

use crate::MOMENT;
use crate::one_writer::vm;
use crate::ownership::order;
use crate::succession::succeed;

/// Who reads the disk beside its writer.
#[derive(Clone, Copy, Debug)]
enum Look {
    Snapshot,
    Reader,
    Destination,
    LocalDestination,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Look,
    Reconnect,
    Succeed,
}

fn take_a_look(cluster: &mut Cluster, look: Look, writer: Guest, block: Block) {
    let reader = match look {
        Look::Snapshot => {
            return order(cluster, Command::Snapshot { disk: block.disk, name: "daily".into() });
        }
        Look::Reader => {
            let token = cluster.issue(writer.gateway, block, Role::Reader);
            cluster.open_with(token, writer.gateway, "web-1")
        }
        Look::Destination | Look::LocalDestination => {
            let to = if matches!(look, Look::Destination) { cluster.gateway(2) } else { writer.gateway };
            order(cluster, Command::Migrate { disk: block.disk, to: Some(cluster.gateway_id(to)) });
            cluster.load_guest(vm(2), to, "web-1")
        }
    };
    let reader = reader.unwrap();
    assert_eq!(cluster.read(reader, block), "monday");
    cluster.close(reader);
    cluster.run_for(MOMENT);
}

/// Returns the connection that was open before the steps, and the one that was opened among them.
fn go_through(look: Look, steps: &[Step]) -> (Cluster, Guest, Option<Guest>, Block) {
    let mut cluster = Sim::new().start();
    let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
    // A reader holds nothing against the open connection of a process that the gateway sees.
    let process = vm(1).process().filter(|_| !matches!(look, Look::Reader));
    let key = Key::issued(cluster.issue(gateway, block, Role::Writer)).used_by(process);
    let (mut old, mut new) = (cluster.open_showing(key, gateway, "web-1").unwrap(), None);
    cluster.write(old, block, "monday");
    for step in steps {
        match (step, &mut new) {
            (Step::Look, _) => take_a_look(&mut cluster, look, old, block),
            (Step::Reconnect, _) => {
                if key.is_unseen() {
                    order(&mut cluster, Command::Admit { disk: block.disk, snapshot: None });
                }
                new = Some(cluster.reconnect(old, "web-1").unwrap());
            }
            (Step::Succeed, Some(new)) => [old, *new] = succeed(&mut cluster, block, [old, *new]),
            (Step::Succeed, None) => [old] = succeed(&mut cluster, block, [old]),
        }
    }
    (cluster, old, new, block)
}

fn assert_lands_in_no_order(look: Look) {
    use Step::{Look, Reconnect, Succeed};
    for steps in [
        &[Look, Reconnect][..],
        &[Reconnect, Look],
        &[Succeed, Look, Reconnect],
        &[Succeed, Reconnect, Look],
        &[Look, Succeed, Reconnect],
        &[Reconnect, Succeed, Look],
        &[Look, Reconnect, Succeed],
        &[Reconnect, Look, Succeed],
    ] {
        let (mut cluster, old, new, block) = go_through(look, steps);
        cluster.abandon(old);

        cluster.begin_write(old, block, "late");
        cluster.run_for(MOMENT);

        assert_eq!(cluster.read(new.unwrap(), block), "monday", "after {steps:?}");
    }
}

#[test]
fn a_given_up_write_does_not_land_after_a_snapshot_in_any_order() {
    assert_lands_in_no_order(Look::Snapshot);
}

#[test]
fn a_given_up_write_does_not_land_after_a_reader_s_read_in_any_order() {
    assert_lands_in_no_order(Look::Reader);
}

#[test]
fn a_given_up_write_does_not_land_after_a_destination_s_read_in_any_order() {
    assert_lands_in_no_order(Look::Destination);
    assert_lands_in_no_order(Look::LocalDestination);
}

#[test]
fn a_write_that_arrives_with_its_connection_s_end_does_not_land_after_any_read() {
    for look in [Look::Snapshot, Look::Reader, Look::Destination, Look::LocalDestination] {
        let (mut cluster, old, _, block) = go_through(look, &[Step::Look]);
        cluster.hang_up_on_gateway(old);

        cluster.begin_write(old, block, "late");
        cluster.run_for(MOMENT);

        let new = cluster.reconnect(old, "web-1").unwrap();
        assert_eq!(cluster.read(new, block), "monday", "after a {look:?}");
    }
}

#[test]
fn a_writer_with_one_connection_is_not_hung_up_on_for_anybody_s_read() {
    for look in [Look::Snapshot, Look::Reader, Look::Destination, Look::LocalDestination] {
        let (mut cluster, guest, _, block) = go_through(look, &[Step::Look, Step::Succeed]);

        cluster.write(guest, block, "tuesday");
    }
}

#[test]
fn a_reader_costs_a_process_with_two_connections_neither() {
    let mut cluster = Sim::new().start();
    let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
    let key = Key::issued(cluster.issue(gateway, block, Role::Writer)).used_by(vm(1).process());
    let older = cluster.open_showing(key, gateway, "web-1").unwrap();
    cluster.reconnect(older, "web-1").unwrap();
    cluster.write(older, block, "monday");

    take_a_look(&mut cluster, Look::Reader, older, block);

    cluster.write(older, block, "tuesday");
}

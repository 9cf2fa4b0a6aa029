//! A writer whose process the gateway cannot see has one connection, and reconnects from where it came.

use paddock_gateway::OpenError;
use paddock_membership::{Command, Key, Origin, Role};
use paddock_sim::story::{Block, Cluster, Ending, Guest, Sim, Traffic};

use crate::MOMENT;
use crate::one_writer::vm;
use crate::ownership::order;

fn machine(number: u8) -> Origin {
    Origin::Address([10, 0, 0, number].into())
}

/// A guest has written "monday": one with a token, and one with a name.
fn guests(origin: Origin) -> [(Cluster, Guest, Block); 2] {
    [true, false].map(|has_token| {
        let mut cluster = Sim::new().start();
        let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
        let key = if has_token {
            Key::issued(cluster.issue(gateway, block, Role::Writer))
        } else {
            Key::named([1; 16])
        };
        cluster.connect_from(origin);
        let guest = cluster.open_showing(key, gateway, "web-1").unwrap();
        cluster.write(guest, block, "monday");
        (cluster, guest, block)
    })
}

fn open_from(cluster: &mut Cluster, origin: Origin, guest: Guest) -> Result<Guest, OpenError> {
    cluster.connect_from(origin);
    cluster.reconnect(guest, "web-1")
}

fn admit(cluster: &mut Cluster, block: Block) {
    order(cluster, Command::Admit { disk: block.disk, snapshot: None });
}

#[test]
fn a_second_connection_of_an_unseen_writer_is_refused_unless_the_first_ends_meanwhile() {
    for (mut cluster, guest, block) in guests(Origin::UnixSocket) {
        let second = cluster.reconnect(guest, "web-1");
        assert!(matches!(second, Err(OpenError::AlreadyConnected { .. })), "{second:?}");
        cluster.write(guest, block, "tuesday");

        let stall = cluster.intercept(Traffic::Writes, &[guest.gateway], &cluster.nodes());
        cluster.begin_write(guest, block, "wednesday");
        let next = cluster.begin_reconnect(guest, "web-1");
        cluster.run_for(MOMENT / 4);
        cluster.hang_up_on_gateway(guest);

        cluster.finish_open(next).unwrap();
        cluster.release(stall);
    }
}

#[test]
fn over_tcp_only_a_name_has_several_connections_and_only_from_one_address() {
    for (mut cluster, guest, _) in guests(machine(1)) {
        assert!(open_from(&mut cluster, machine(2), guest).is_err());
        assert_eq!(open_from(&mut cluster, machine(1), guest).is_ok(), guest.key.is_name());
    }
}

#[test]
fn an_unseen_writer_that_has_lost_its_connection_keeps_its_key_from_clients_elsewhere() {
    for restarts in [false, true] {
        for (mut cluster, guest, block) in guests(machine(1)) {
            cluster.break_connection(guest);
            if restarts {
                cluster.stop(guest.gateway, Ending::Kill);
                cluster.launch(guest.gateway);
            }

            let local = cluster.open_showing(guest.key.used_by(vm(2).process()), guest.gateway, "web-1");
            for second in [local, open_from(&mut cluster, machine(2), guest)] {
                assert!(matches!(second, Err(OpenError::UsedFromElsewhere { .. })), "{second:?}");
            }

            let guest = open_from(&mut cluster, machine(1), guest).unwrap();
            assert_eq!(cluster.read(guest, block), "monday");
        }
    }
}

#[test]
fn an_unseen_writer_s_key_works_from_anywhere_as_soon_as_it_has_said_goodbye() {
    for (mut cluster, guest, _) in guests(machine(1)) {
        cluster.disconnect(guest);

        open_from(&mut cluster, machine(2), guest).unwrap();
    }
}

#[test]
fn an_operator_lets_one_connection_in_beside_a_dead_one_whose_write_then_lands_after_no_read() {
    for (mut cluster, dead, block) in guests(machine(1)) {
        cluster.abandon(dead);
        order(&mut cluster, Command::Snapshot { disk: block.disk, name: "daily".into() });
        admit(&mut cluster, block);

        let moved = open_from(&mut cluster, machine(2), dead).unwrap();

        assert!(open_from(&mut cluster, machine(3), dead).is_err(), "a third connection was let in");
        cluster.break_connection(moved);
        assert!(open_from(&mut cluster, machine(1), dead).is_err(), "the first client has returned");
        let moved = open_from(&mut cluster, machine(2), dead).unwrap();
        cluster.begin_write(dead, block, "late");
        cluster.run_for(MOMENT);
        assert_eq!(cluster.read(moved, block), "monday");
    }
}

//! A client that has a right to its disk gets it.

use paddock_known_issue::expect_failure;
use paddock_membership::{Access, Command};
use paddock_sim::story::{Block, Cluster, HostId, Sim, Traffic};

use crate::ownership::{monday_over_tcp, order};
use crate::{MOMENT, minutes, monday};

/// Whether a guest gets the disk after the command, of which its gateway hears half a lease late.
fn opens_after(cluster: &mut Cluster, command: Command, gateway: HostId, block: Block) -> bool {
    let delay = cluster.intercept(Traffic::Events, &cluster.nodes(), &[gateway]);
    order(cluster, command);
    let guest = cluster.begin_open(gateway, block);
    cluster.run_for(cluster.lease() / 2);
    cluster.release(delay);
    cluster.finish_open(guest).is_ok()
}

#[test]
fn a_gateway_that_hears_late_of_its_readmission_refuses_no_guest() {
    let (mut cluster, old, block) = monday(Sim::new());
    order(&mut cluster, Command::TakeOver { disk: block.disk });
    let readmit = Command::Readmit { host: cluster.gateway_id(old.gateway), disk: None, force: false };
    assert!(opens_after(&mut cluster, readmit, old.gateway, block));
}

/// The gateway sees the same if the guest's second device of the old disk reconnects.
#[test]
fn a_guest_that_has_lost_a_connection_gets_a_new_disk_under_the_name_of_one_that_it_has_closed() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.break_connection(guest);
    let again = cluster.reconnect(guest, "web-1").unwrap();
    cluster.disconnect(again);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    order(&mut cluster, Command::purge(block.disk, false));
    cluster.create_disk("web-1");

    let plugged_in = cluster.reconnect(guest, "web-1");

    expect_failure("Revoked", || _ = plugged_in.unwrap());
}

#[test]
fn a_standby_that_closes_after_losing_a_connection_can_come_back_and_frees_the_disk_in_the_end() {
    let (mut cluster, source, block) = monday(Sim::new());
    let to = Some(cluster.gateway_id(cluster.gateway(2)));
    order(&mut cluster, Command::Migrate { disk: block.disk, to });
    let standby = cluster.open(cluster.gateway(2), block);
    cluster.break_connection(standby);

    for word in ["tuesday", "wednesday"] {
        cluster.write(source, block, word);
        let again = cluster.reconnect(standby, "web-1").unwrap();
        assert_eq!(cluster.read(again, block), word);
        cluster.disconnect(again);
        cluster.run_for(MOMENT);
    }

    cluster.close(source);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
}

#[test]
fn a_named_standby_that_closes_after_losing_a_connection_can_come_back() {
    let (mut cluster, _, block) = monday(Sim::new());
    let to = Some(cluster.gateway_id(cluster.gateway(2)));
    order(&mut cluster, Command::Migrate { disk: block.disk, to });
    let standby = cluster.open_as(2, cluster.gateway(2), "web-1").unwrap();
    cluster.break_connection(standby);
    let again = cluster.reconnect(standby, "web-1").unwrap();
    cluster.disconnect(again);
    cluster.run_for(MOMENT);

    let back = cluster.reconnect(standby, "web-1");

    cluster.disconnect(back.unwrap());
    cluster.run_for(MOMENT);
    cluster.open_as(3, cluster.gateway(2), "web-1").expect("a standby that has closed keeps the next out");
}

#[test]
fn a_named_client_resumes_at_another_gateway_and_then_at_the_first() {
    let (mut cluster, guest, _) = monday_over_tcp();
    cluster.break_connection(guest);
    cluster.run_for(minutes(3));
    let elsewhere = cluster.open_as(1, cluster.gateway(2), "web-1").unwrap();
    cluster.break_connection(elsewhere);
    cluster.run_for(minutes(3));

    let back = cluster.reconnect(guest, "web-1");

    expect_failure("Revoked", || _ = back.unwrap());
}

#[test]
fn a_host_opens_a_disk_that_was_attached_to_it_although_a_voter_has_just_fallen_silent() {
    let (mut cluster, old, block) = monday(Sim::new());
    let (disk, access) = (block.disk, Access::Only(cluster.gateway_id(old.gateway)));
    for voter in cluster.voters().repeat(8) {
        order(&mut cluster, Command::TakeOver { disk });
        order(&mut cluster, Command::SetAccess { disk, access: Access::Nobody });
        let entries = cluster.intercept(Traffic::Events, &[voter], &[old.gateway]);
        cluster.command(Command::SetAccess { disk, access });
        cluster.wait_until(|cluster| cluster.disk(block).access == access);

        cluster.open(old.gateway, block);

        cluster.release(entries);
    }
}

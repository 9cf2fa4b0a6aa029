//! A disk's gateway vouches for an unverified drive that no other can verify (rejoin rule).

use paddock_known_issue::expect_failure;
use paddock_membership::{Command, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Traffic};
use paddock_types::{DiskId, OBJECT_BLOCKS, OBJECT_BYTES};
use paddock_wire::{FencingToken, Refusal, ReplyBody, RequestBody};

use crate::{minutes, monday, seven_nodes};

/// Returns the two holders that are left.
fn with_a_vacant_seat() -> (Cluster, Guest, Block, [HostId; 2]) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [absent, holders @ ..] = cluster.replicas(block);
    cluster.stop(absent, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.standing(absent, block) == Some(Standing::Vacant));
    cluster.run_for(cluster.lease() * 2);
    (cluster, guest, block, holders)
}

fn stays_lost(cluster: &mut Cluster, block: Block) -> bool {
    !cluster.comes_within(cluster.lease() * 4, |cluster| !cluster.state().is_lost(cluster.slot_id(block)))
}

#[test]
fn the_last_holder_of_a_slot_needs_no_operator_after_a_loss_of_power_if_its_gateway_runs() {
    let (mut cluster, guest, block, holders @ [dead, last]) = with_a_vacant_seat();
    cluster.write(guest, block, "tuesday");
    cluster.stop_all(&holders, Ending::PowerLoss);
    cluster.wipe(dead);
    cluster.start(last);
    cluster.start(dead);

    assert!(!stays_lost(&mut cluster, block));
    assert_eq!(cluster.read(guest, block), "tuesday");
}

/// After a second loss of power the drive has all that it had in its last boot.
#[test]
fn no_vouch_verifies_a_drive_that_has_lost_its_very_last_write() {
    for reboots_again in [false, true] {
        let (mut cluster, guest, block, [dead, last]) = with_a_vacant_seat();
        let backup = cluster.back_up(last);
        cluster.write(guest, block, "tuesday");
        cluster.restore(last, backup);
        cluster.wipe(dead);
        cluster.start(last);
        if reboots_again {
            cluster.begin_write(guest, block.plus(1), "later");
            cluster.run_for(cluster.lease() * 2);
            cluster.stop(last, Ending::PowerLoss);
            cluster.start(last);
        }
        cluster.start(dead);

        assert!(stays_lost(&mut cluster, block));
        assert_eq!(cluster.standing(last, block), Some(Standing::Unverified));
    }
}

/// At its first loss of power, the stand-in has acknowledged nothing.
#[test]
fn no_vouch_verifies_a_stand_in_that_has_lost_a_write_in_its_second_loss_of_power() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [home, dead, _] = cluster.replicas(block);
    let nodes = vec![cluster.id(home)];
    cluster.command(Command::BeginMaintenance { nodes, lasts: minutes(60), grace: None, renews: false });
    cluster.wait_until(|cluster| cluster.slot(block).stand_in().is_some());
    let stand_in = cluster.host_with(cluster.slot(block).stand_in().unwrap());
    cluster.intercept_all(Traffic::Resyncs);
    cluster.stop(stand_in, Ending::PowerLoss);
    cluster.start(stand_in);
    cluster.run_for(cluster.lease() * 2);
    let backup = cluster.back_up(stand_in);
    cluster.write(guest, block, "tuesday");
    cluster.wait_for_copy(stand_in, block, "tuesday");
    cluster.restore(stand_in, backup);
    cluster.wipe(dead);
    cluster.start(stand_in);
    cluster.start(dead);

    cluster.run_for(cluster.lease() * 4);
    assert_eq!(cluster.standing(stand_in, block), Some(Standing::Unverified));
}

/// The slot is lost, and nobody knows what its last holder has acknowledged.
fn without_its_gateway() -> (Cluster, Block, HostId) {
    let (mut cluster, guest, block, [dead, last]) = with_a_vacant_seat();
    cluster.stop_all(&[guest.gateway, dead, last], Ending::PowerLoss);
    cluster.wipe(dead);
    cluster.launch(guest.gateway);
    cluster.start(dead);
    (cluster, block, last)
}

#[test]
fn a_gateway_cannot_vouch_for_the_slot_of_another_host_s_disk() {
    let (mut cluster, block, last) = without_its_gateway();
    cluster.start(last);
    let (own, slot) = (cluster.create_disk("web-2"), cluster.slot_id(block));
    let gateway = cluster.open(cluster.gateway(2), own).gateway;
    cluster.wait_until(|cluster| cluster.disk(own).attachment.is_some());
    let mut vouch = |disk: DiskId| {
        let token = FencingToken { disk, generation: cluster.state().disk(disk).unwrap().generation };
        cluster.ask_as(gateway, last, RequestBody::Vouch { token, slot, last_seen: None })
    };

    assert_eq!(vouch(block.disk), ReplyBody::Refused(Refusal::Invalid));
    assert!(vouch(own.disk).is_done());
    assert!(stays_lost(&mut cluster, block));
}

#[test]
fn the_last_holder_of_a_slot_needs_no_operator_although_its_gateway_has_lost_power_too() {
    let (mut cluster, block, last) = without_its_gateway();
    cluster.start(last);
    let is_lost = stays_lost(&mut cluster, block);
    expect_failure("counts as lost", || assert!(!is_lost, "the slot's data counts as lost"));
}

/// One replica has "tuesday" only from the gateway's word, and another stays off.
fn black_out_the_nodes(loses_write: bool) -> (Cluster, Guest, Block) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [dead, partner, _] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    let backup = cluster.back_up(partner);
    cluster.write_to(&[dead, partner], guest, block, "tuesday");
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    if loses_write {
        cluster.restore(partner, backup);
    }
    cluster.nodes_but(&[dead]).into_iter().for_each(|node| cluster.launch(node));
    (cluster, guest, block)
}

#[test]
fn a_blackout_that_spares_the_hypervisors_needs_nobody_although_a_host_stays_off() {
    let (mut cluster, guest, block) = black_out_the_nodes(false);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.comes_within(cluster.lease() * 3, |cluster| cluster.has_ended(read)));
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn after_such_a_blackout_no_vouch_verifies_a_drive_that_has_lost_a_write() {
    let (mut cluster, _, block) = black_out_the_nodes(true);
    cluster.run_for(minutes(1));
    assert!(cluster.state().is_stalled(cluster.slot_id(block)));
}

#[test]
fn a_gateway_vouches_after_a_blackout_for_drives_that_its_guest_has_yet_to_use() {
    let is_read = |has_used_them: bool| {
        let mut cluster = Sim::new().nodes(9).start();
        let first = cluster.create_disk_of("web-1", 64 * OBJECT_BYTES);
        let objects = (1..64).map(|it| first.plus(it * u64::from(OBJECT_BLOCKS)));
        let used = cluster.replicas(first);
        let shared = |it: &Block| cluster.replicas(*it).iter().filter(|it| used.contains(it)).count();
        let block = objects.min_by_key(shared).unwrap();
        let dead = cluster.replicas(block).into_iter().max_by_key(|it| used.contains(it)).unwrap();
        let guest = cluster.open(cluster.gateway(1), first);
        cluster.write(guest, if has_used_them { block } else { first }, "tuesday");
        cluster.run_for(cluster.lease() * 2);
        cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
        cluster.nodes_but(&[dead]).into_iter().for_each(|node| cluster.launch(node));
        let read = cluster.begin_read(guest, block);
        cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read))
    };

    assert!(is_read(true));
    let is_read = is_read(false);
    expect_failure("the read waits", || assert!(is_read, "the read waits"));
}

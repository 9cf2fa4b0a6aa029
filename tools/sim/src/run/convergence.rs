//! What it means for a cluster to have converged.

use paddock_membership::{Drive, Intent, MemberState};
use paddock_replica::Replica;
use paddock_store_api::BlockStore;
use paddock_types::{DriveId, Seats, SlotId};

use crate::world::World;

/// Describes what keeps the cluster from having converged. `None` once every node is `Up` or gone for good, and
/// every slot is at its target with three equal copies and no fourth.
pub(crate) fn unconverged(world: &World) -> Option<String> {
    members(world).or_else(|| drives(world)).or_else(|| placement(world)).or_else(|| copies(world))
}

fn members(world: &World) -> Option<String> {
    let head = world.head();
    for (host, node) in world.nodes() {
        let (name, member) = (&world.host(host).name, head.member(node));
        let leaves =
            world.retired.contains(&host) || member.is_some_and(|member| member.intent == Intent::Remove);
        let is_back = member.map(|member| member.session).as_ref() == world.host(host).sessions.last()
            && world.host(host).process.as_ref().is_some_and(|process| !process.is_leaving);
        match member.map(|member| member.state) {
            Some(MemberState::Out) | None if world.retired.contains(&host) && !head.is_voter(node) => {}
            Some(MemberState::Up) if is_back && !leaves => {}
            state => {
                return Some(format!(
                    "{name} is {state:?}; has rejoined: {is_back}; a voter: {}",
                    head.is_voter(node)
                ));
            }
        }
    }
    if let Some(host) = world.running().find(|&host| world.reports_rollback(host)) {
        return Some(format!("the gateway of {} still reports a rollback", world.host(host).name));
    }
    (head.voters().len() < 3).then(|| format!("there are {} voters", head.voters().len()))
}

fn drives(world: &World) -> Option<String> {
    let head = world.head();
    world.drives().into_iter().find_map(|drive| {
        let (name, record) = (world.label(drive), head.drive(drive));
        let is_up = |it: &Drive| {
            it.state == MemberState::Up
                && it.removal.is_none()
                && it.conversion.is_none()
                && world.bay(drive).openings.last() == Some(&it.opening)
                && world.replica(drive).is_some()
        };
        if head.is_host_present(drive.host())
            && !record.is_some_and(|it| {
                is_up(it)
                    || it.is_removed()
                    || (it.state == MemberState::Out && world.bay(drive).defect.is_some())
            })
        {
            return Some(format!("{name} is {record:?}"));
        }
        head.has_incomplete_copies(drive).then(|| {
            let (unheld, unverified) = (head.unheld_slots(drive).next(), head.unverified_slots(drive).next());
            format!("{name} has no seat in slot {unheld:?}, and is unverified in slot {unverified:?}")
        })
    })
}

fn placement(world: &World) -> Option<String> {
    let head = world.head();
    let at_target = |slot, replicas: Seats<DriveId>| {
        head.check_zones(head.pool_of(replicas[0])).is_ok()
            && head.target(slot).is_some_and(|target| replicas.iter().all(|drive| target.contains(drive)))
    };
    let misplaced = head.slots().find(|&(slot, replicas)| !at_target(slot, replicas)).map(|(slot, _)| slot);
    let misplaced =
        misplaced.or(head.slots().map(|(slot, _)| slot).find(|&it| head.stand_in_of(it).is_some()));
    let slot = misplaced.or(head.moves().next().map(|(slot, _)| slot))?;
    Some(format!("slot {slot} is not at its target: {}", describe(world, slot)))
}

fn copies(world: &World) -> Option<String> {
    let head = world.head();
    if let Some((slot, _)) = head.slots().find(|&(slot, replicas)| !have_equal_copies(world, slot, replicas))
    {
        return Some(format!("the copies of slot {slot} differ: {}", describe(world, slot)));
    }
    for (drive, _) in head.drives().filter(|(_, record)| record.state == MemberState::Up) {
        let is_spare = |&(slot, _): &(SlotId, _)| head.slot(slot).is_none_or(|slot| !slot.is_holder(drive));
        if let Some((slot, _)) = store_of(world, drive).and_then(|store| store.slots().find(is_spare)) {
            return Some(format!("{} still stores slot {slot}", head.drive_name(drive)));
        }
    }
    None
}

pub(super) fn have_equal_copies(world: &World, slot: SlotId, replicas: Seats<DriveId>) -> bool {
    let [a, b, c] = replicas.map(|drive| store_of(world, drive).map(|store| store.slot_digest(slot)));
    a == b && b == c
}

fn store_of(world: &World, drive: DriveId) -> Option<&impl BlockStore> {
    world.replica(drive).map(Replica::store)
}

fn describe(world: &World, slot: SlotId) -> String {
    let head = world.head();
    let names = |drives: Seats<DriveId>| drives.map(|drive| head.drive_name(drive)).join(" ");
    let (replicas, target) = (head.slot(slot).map(|slot| names(slot.homes())), head.target(slot).map(names));
    let incoming_replica =
        head.slot(slot).and_then(|slot| slot.incoming()).map(|drive| head.drive_name(drive));
    format!("replicas {replicas:?}, target {target:?}, incoming replica {incoming_replica:?}")
}

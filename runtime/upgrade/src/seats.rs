//! Turns each slot's replicas into seats.
//!
//! A move is called off, which is always safe. A copy that must not count as it is loses its seat, and its drive returns by
//! a fill. That covers a replica that was being rebuilt, and one with writes that were ruled out in its absence.

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::{Seat, Standing};
use paddock_types::{Seats, SlotId};

use crate::Error;
use crate::old::membership::{AssignedReplica, MemberState, State};
use crate::plan::Summaries;
use crate::state::drive_of;

pub(crate) fn convert(old: &State) -> BTreeMap<SlotId, Seats<Seat>> {
    let mut ruled_out = BTreeSet::new();
    for disk in old.disks().filter(|disk| disk.history.needs_background_job()) {
        for slot in disk.slots() {
            let excluded = old.excluded_copy_of(disk, slot).map(|copy| copy.node);
            ruled_out.extend(old.left_out_of_disk(disk, slot).chain(excluded).map(|node| (node, slot)));
        }
    }
    let seat = |slot, AssignedReplica { node, assignment }| {
        let standing = if !old.trusts(node, slot) || ruled_out.contains(&(node, slot)) {
            Standing::Lost
        } else if old.is_verified(node, slot) && old.expect_member(node).rejoin_epoch >= old.forced_at() {
            Standing::Verified
        } else {
            Standing::Unverified
        };
        Seat { standing, ..Seat::new(drive_of(node), assignment) }
    };
    old.slots()
        .filter_map(|(slot, _)| Some((slot, old.slot(slot)?.replicas.map(|it| seat(slot, it)))))
        .collect()
}

/// Refuses a slot that would stall after the upgrade: one that lacks a copy, and does not have two that are proven whole.
pub(crate) fn check(old: &State, summaries: &Summaries, without: &BTreeSet<String>) -> Result<(), Error> {
    for (slot, seats) in convert(old) {
        let flaw = |seat: &Seat| {
            let (member, summary) = (old.member(seat.drive.host())?, summaries.get(&seat.drive.host()));
            let (is_lacking, flaw) = match seat.standing {
                _ if member.state == MemberState::Out || without.contains(&member.name) => {
                    (true, "is absent")
                }
                _ if summary.is_some_and(|it| it.losses.contains(slot)) => (true, "has lost stamps"),
                Standing::Lost | Standing::Vacant => (true, "had yet to be rebuilt or checked"),
                Standing::Unverified => (false, "was unverified"),
                _ if summary.is_some_and(|it| !it.proof.is_closed) => (false, "did not stop cleanly"),
                Standing::Verified => return None,
            };
            Some((is_lacking, format!("{} {flaw}", member.name)))
        };
        let (lacking, flaws): (Vec<_>, Vec<_>) = seats.iter().filter_map(flaw).unzip();
        if flaws.len() > 1 && lacking.contains(&true) {
            return Err(Error::unsettled(format!(
                "slot {slot} lacks two whole copies: {}",
                flaws.join(", and ")
            )));
        }
    }
    match old.loss_accepted.get_min() {
        Some(slot) => Err(Error::unsettled(format!("slot {slot} was being rebuilt after an accepted loss"))),
        None => Ok(()),
    }
}

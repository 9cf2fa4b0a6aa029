//! Evens out the drives of each node, by moves that stay within the node.
//!
//! A drive with too few seats for its size, such as a new one, takes them from the others. Slots differ in size too, so
//! a drive that is much fuller than its node also gives some to the emptiest. Nobody knows the size of each slot, so
//! that goes a few slots at a time. It never leaves a drive with too few seats, and so the two rules cannot fight.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use paddock_membership::{MAX_MOVES_INTO_NODE, PlannedMove, Reports, SpaceEstimate, State, store_of};
use paddock_placement::tie_break;
use paddock_types::{DriveId, NodeId, SlotId, Time};

use crate::Tuning;
use crate::batch::Batch;
use crate::scan::NeededMove;

/// A drive sheds slots once it is this many percent fuller than its node.
const TOLERANCE_PERCENT: u128 = 3;
/// A node's drives are compared only after it has had no move for this many ticks. Until then they may have old copies.
const QUIET_TICKS: u32 = 60;
const DRIVES_PER_TICK: usize = 500;

#[derive(Clone, Debug, Default)]
pub(crate) struct Evening {
    /// When the nodes are next looked at. That visits every drive, so it is rarer in a large cluster.
    pub(crate) due: Time,
    /// When the drives are next compared by their bytes.
    comparison_due: Option<Time>,
    /// The nodes that have had a move since they were last compared.
    disturbed: BTreeSet<NodeId>,
}

/// How many seats should move between two drives of one node.
#[derive(Clone, Copy)]
struct Shift {
    from: DriveId,
    to: DriveId,
    seats: usize,
}

impl Evening {
    /// Adds moves to a batch that is otherwise complete. A node that is still to receive slots is left alone, since
    /// those go to its emptiest drives anyway.
    pub(crate) fn add_moves(
        &mut self,
        now: Time,
        (state, reports, space): (&State, &Reports, &SpaceEstimate),
        needed_moves: &[NeededMove],
        batch: &mut Batch,
        tuning: &Tuning,
    ) {
        let steps = state.planned_moves().map(|(.., step)| step);
        self.disturbed
            .extend(steps.flat_map(|step| [step.outgoing_replica.host(), step.incoming_replica.host()]));
        if now < self.due {
            return;
        }
        self.due = now
            + tuning.tick * u32::try_from(state.paced_drives() / DRIVES_PER_TICK).expect("drives are few");
        let receiving = BTreeSet::from_iter(needed_moves.iter().map(|needed| needed.to));
        let next = now + tuning.tick * QUIET_TICKS;
        let disturbed = (*self.comparison_due.get_or_insert(next) <= now).then(|| {
            self.comparison_due = Some(next);
            mem::take(&mut self.disturbed)
        });
        let mut shifts = Vec::new();
        for (node, _) in state.members().filter(|(node, _)| !receiving.contains(node)) {
            let by_seats = shifts_by_seats(state, space, node);
            if by_seats.is_empty() && disturbed.as_ref().is_some_and(|nodes| !nodes.contains(&node)) {
                shifts.extend(shifts_by_bytes(state, reports, node).into_iter().flatten());
            }
            shifts.extend(by_seats);
        }
        // The counts of seats do not show the moves that are open.
        let shifting =
            BTreeSet::from_iter(state.moves().filter_map(|(_, moving)| Some(moving.incoming()?.host())));
        shifts.retain(|shift| !shifting.contains(&shift.to.host()));
        open(&shifts, state, space, batch, tuning);
    }
}

fn open(shifts: &[Shift], state: &State, space: &SpaceEstimate, batch: &mut Batch, tuning: &Tuning) {
    let mut slots: BTreeMap<DriveId, Vec<SlotId>> =
        shifts.iter().map(|shift| (shift.from, Vec::new())).collect();
    for (slot, homes) in state.slots().take_while(|_| !shifts.is_empty()) {
        for home in homes {
            slots.entry(home).and_modify(|slots| slots.push(slot));
        }
    }
    for &Shift { from, to, mut seats } in shifts {
        let slots = slots.get_mut(&from).expect("each shift's source is listed");
        slots.sort_by_cached_key(|&slot| tie_break(slot, to));
        for &slot in &*slots {
            if seats == 0 || !batch.can_take(state, space, to, false, tuning) {
                break;
            }
            let step = PlannedMove { slot, outgoing_replica: from, incoming_replica: to };
            seats -= usize::from(batch.try_shift(state, space, step, tuning));
        }
    }
}

/// Each owed seat comes from the drive that is then the most crowded.
fn shifts_by_seats(state: &State, space: &SpaceEstimate, node: NodeId) -> Vec<Shift> {
    let (mut shifts, mut given) = (Vec::<Shift>::new(), BTreeMap::<DriveId, i64>::new());
    for (to, owed) in space.owed_seats(node) {
        let spare = state.spare_seats(node);
        for _ in 0..owed.min(MAX_MOVES_INTO_NODE) {
            let given_by = |drive| given.get(&drive).copied().unwrap_or(0);
            let able = spare.iter().filter(|&&(drive, spare)| spare > given_by(drive));
            let Some(&(from, _)) = able.max_by_key(|&&(drive, _)| state.crowding(drive, -given_by(drive)))
            else {
                break;
            };
            *given.entry(from).or_default() += 1;
            match shifts.iter_mut().find(|it| (it.from, it.to) == (from, to)) {
                Some(shift) => shift.seats += 1,
                None => shifts.push(Shift { from, to, seats: 1 }),
            }
        }
    }
    shifts
}

/// Pairs the fullest drive with the emptiest, the second fullest with the second emptiest, and so on.
fn shifts_by_bytes(state: &State, reports: &Reports, node: NodeId) -> Option<Vec<Shift>> {
    let drives = state.spare_seats(node).into_iter().map(|(drive, spare)| {
        let store = store_of(reports, drive)?;
        Some(Load {
            drive,
            spare,
            used: store.used_bytes.into(),
            capacity: store.capacity_bytes.max(1).into(),
        })
    });
    let mut loads: Vec<_> = drives.collect::<Option<_>>()?;
    loads.sort_by_key(|it| it.fill_with(0));
    let (used, capacity): (u128, u128) =
        (loads.iter().map(|it| it.used).sum(), loads.iter().map(|it| it.capacity).sum());
    let pairs = loads.iter().rev().filter(|it| it.spare > 0).zip(&loads);
    Some(
        pairs
            .filter_map(|(from, to)| shift_by_bytes(state, from, to, used * from.capacity / capacity))
            .collect(),
    )
}

/// `share` is what the fuller drive would have, if all were equally full.
fn shift_by_bytes(state: &State, from: &Load, to: &Load, share: u128) -> Option<Shift> {
    let (excess, slot_bytes) =
        (from.used.saturating_sub(share), from.used / u128::from(state.slot_count(from.drive)));
    // Drives that are nearly empty differ by many percent, and that does no harm.
    // An excess of a slot or two would only pass from drive to drive for ever.
    let is_worth_it =
        excess * 100 > (share * TOLERANCE_PERCENT).max(from.capacity) && excess > 2 * slot_bytes;
    let helps = |&seats: &u128| {
        to.fill_with(seats * slot_bytes) < from.fill_with(0) && seats <= from.spare.unsigned_abs().into()
    };
    let seats = (1..=(excess / slot_bytes.max(1) / 2).max(1)).take_while(helps).count();
    (is_worth_it && seats > 0).then_some(Shift { from: from.drive, to: to.drive, seats })
}

struct Load {
    drive: DriveId,
    /// How many seats it may give away.
    spare: i64,
    used: u128,
    capacity: u128,
}

impl Load {
    /// In fixed point.
    fn fill_with(&self, more_bytes: u128) -> u128 {
        ((self.used + more_bytes) << u32::BITS) / self.capacity
    }
}

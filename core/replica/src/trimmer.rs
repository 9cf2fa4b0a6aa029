//! Frees the blocks of a hidden layer that every branch above it has overwritten (coalescing rule).
//!
//! After a roll-back, two layers can lie on a removed snapshot's, which can then be coalesced with neither. So each drive
//! deletes just those versions that it would delete in a coalesce with either. No read through a branch changes.

use std::collections::BTreeMap;
use std::{iter, mem};

use paddock_membership::{MemberState, Seat, Standing};
use paddock_store_api::{BlockStore, Done, Op};
use paddock_types::{
    BlockRange, Blocks, Digest, Epoch, LayerId, ObjectId, Position, ReserveAccess, SlotId, Time, Version,
    whole_layer,
};

use crate::context::{Context, StoreResult, after, read_one_layer};
use crate::job::Job;

/// How many objects are looked at between two pauses, if none of them needs to be read.
const OBJECTS_PER_STEP: usize = 64;
/// Anti-entropy fetches deleted versions back from a drive that has yet to delete them. Sweeps are this many times as
/// frequent, so that such versions die out.
const SWEEPS_PER_COMPARISON: u32 = 4;

#[derive(Debug, Default)]
pub(crate) struct Trimmer {
    layers: BTreeMap<(SlotId, LayerId), Hidden>,
    /// Where the present sweep goes on in each layer that it has not finished.
    sweep: Vec<ObjectId>,
    reading: Option<Reading>,
    rest_until: Time,
}

#[derive(Debug)]
struct Hidden {
    /// An entry that shows the layer as hidden.
    since: Position,
    /// The objects that had nothing to free, with the sum of their digests here and in the branches.
    settled: BTreeMap<ObjectId, Digest>,
}

/// One object, whose versions are read in the hidden layer and then in each branch.
#[derive(Debug)]
struct Reading {
    object: ObjectId,
    digests: Digest,
    /// See [`basis`].
    basis: (Epoch, Option<Position>),
    unread_branches: Vec<Vec<LayerId>>,
    /// The hidden versions that every branch so far has overwritten. `None` until they have been read.
    overwritten: Option<Vec<(u16, Version)>>,
}

impl Trimmer {
    pub(crate) fn add(&mut self, slot: SlotId, layer: LayerId, since: Position) {
        self.layers.entry((slot, layer)).or_insert(Hidden { since, settled: BTreeMap::new() });
    }

    pub(crate) fn deadline(&self) -> Time {
        if self.reading.is_some() || self.layers.is_empty() { Time::NEVER } else { self.rest_until }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>) {
        if cx.now < self.deadline() {
            return;
        }
        if let Some(from) = self.sweep.pop() {
            self.rest_until = cx.now + cx.tuning.merge_gap;
            self.look_from(cx, from);
        } else {
            self.sweep.extend(self.layers.keys().map(|&(slot, layer)| *whole_layer(slot, layer).start()));
            self.rest_until = cx.now + cx.tuning.anti_entropy_rest / SWEEPS_PER_COMPARISON;
        }
    }

    /// Begins to read the next object that every branch has written, and that has changed since it was last read.
    fn look_from(&mut self, cx: &mut Context<impl BlockStore>, from: ObjectId) {
        let (key, branches) = ((from.slot, from.layer), cx.view.branches_over(from.layer));
        let Some(disk) = cx.view.disk_of_layer(from.layer).filter(|_| !branches.is_empty()) else {
            self.layers.remove(&key);
            return;
        };
        let hidden = self.layers.get_mut(&key).expect("a layer is removed only when the sweep has left it");
        let layers = || branches.iter().flatten().copied().chain([from.layer]);
        // Like a merge, this waits for reconciliations, and until the store has recorded the snapshot's removal.
        if !is_at_rest(cx, from.slot)
            || cx.view.unreconciled_since(layers()).is_some()
            || cx.reliance.require(hidden.since.max(disk.history.revision)).is_err()
        {
            return;
        }
        let objects = Vec::from_iter(cx.objects_of_layer(from).take(OBJECTS_PER_STEP).map(|(it, _)| it));
        let due = objects.iter().find_map(|&object| {
            let digest_in = |layer| cx.digest_of(ObjectId { layer, ..object });
            let is_in_all = branches.iter().all(|branch| branch.iter().any(|&it| digest_in(it).is_some()));
            let digests: Digest = is_in_all.then(|| layers().filter_map(digest_in).sum())?;
            (hidden.settled.get(&object) != Some(&digests)).then_some((object, digests))
        });
        let last = due.map(|(object, _)| object).or(objects.last().copied());
        self.sweep.extend(last.and_then(after).filter(|next| next.layer == from.layer));
        if let Some((object, digests)) = due {
            let basis = basis(cx, object.layer);
            self.reading =
                Some(Reading { object, digests, basis, unread_branches: branches, overwritten: None });
            cx.submit(Job::Trim, read_one_layer(object, BlockRange::OBJECT, false));
        }
    }

    /// If the read has failed, or its basis has changed, the object is left to the next sweep.
    pub(crate) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        result: StoreResult,
        is_serving: bool,
    ) {
        let mut reading = self.reading.take().expect("only one read is outstanding");
        let Ok(Done::Blocks(found)) = result else { return };
        if !is_serving || reading.basis != basis(cx, reading.object.layer) {
            return;
        }
        let (object @ ObjectId { slot, layer, index }, found) =
            (reading.object, Vec::from_iter(found.versions()));
        let overwritten = match mem::take(&mut reading.overwritten) {
            None => iter::zip(0.., found).filter(|&(_, it)| it != Version::UNWRITTEN).collect(),
            Some(mut hidden) => {
                hidden.retain(|&(block, version)| {
                    let above = found[usize::from(block)];
                    above > version && !above.is_damaged()
                });
                hidden
            }
        };
        if overwritten.is_empty() {
            let hidden = self.layers.get_mut(&(slot, layer)).expect("no layer is removed during a read");
            hidden.settled.insert(object, reading.digests);
        } else if let Some(branch) = reading.unread_branches.pop() {
            let (layers, range) = (branch.into(), BlockRange::OBJECT);
            self.reading = Some(Reading { overwritten: Some(overwritten), ..reading });
            cx.submit(Job::Trim, Op::Read { slot, layers, index, range, with_data: false });
        } else {
            for run in overwritten.chunk_by(|one, next| one.0 + 1 == next.0) {
                let range = BlockRange::new(run[0].0, run[run.len() - 1].0 + 1);
                let blocks = Blocks::uniform(range, Version::UNWRITTEN, Default::default());
                cx.submit(
                    Job::Ignored,
                    Op::Replace { object, blocks, reserve_access: ReserveAccess::WholeReserve },
                );
            }
        }
    }
}

/// What must not change between the first read and the deletion: the epoch, and the revision of the layer's disk. After a
/// coalesce, the hidden layer's id also names the blocks of a branch.
fn basis(cx: &Context<impl BlockStore>, layer: LayerId) -> (Epoch, Option<Position>) {
    (cx.view.epoch(), cx.view.disk_of_layer(layer).map(|disk| disk.history.revision))
}

/// Whether no drive has to hear all of the slot's writes from this one. A resync compares one layer at a time, so it could
/// pass a branch before a write came, and the hidden layer after the older version went.
fn is_at_rest(cx: &Context<impl BlockStore>, slot: SlotId) -> bool {
    let is_up = |drive| cx.view.drive(drive).is_some_and(|it| it.state == MemberState::Up);
    let is_sound =
        |seat: &Seat| seat.standing == Standing::Verified && seat.is_at_home() && is_up(seat.drive);
    cx.view
        .slot(slot)
        .is_some_and(|it| it.is_holder(cx.me) && it.moving.is_none() && it.seats.iter().all(is_sound))
}

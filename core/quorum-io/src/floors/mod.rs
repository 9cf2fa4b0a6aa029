//! Remembers the stamps of this gateway's latest writes, so that no read returns an older block (floor rule).
//!
//! The cluster notices that a drive has lost a write only once the voters have heard that drive's next heartbeat. If both
//! drives that acknowledged a write lose it before that, only the gateway knows that it existed. The write's stamp is
//! the block's *floor*, and a version below the floor counts as a damaged copy of that write.

mod batch;
mod heartbeats;
mod holders;
mod overrides;
mod place;
mod succession;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use paddock_gateway_types::Context;
use paddock_membership::{Disk, Event, Excerpt, Floor};
use paddock_types::{Blocks, DiskId, DriveId, LayerId, ObjectIndex, Position, SlotId, Stamp, Time, Version};
use paddock_wire::FencingToken;

use self::batch::{Batch, Check, Origin, Trace};
pub use self::heartbeats::HeartbeatRequests;
use self::holders::Holders;
use self::overrides::Overrides;
pub(crate) use self::place::{Place, runs};
pub(crate) use self::succession::SavedBatch;
use crate::progress::{Boot, Progress};

/// By this sweep after a write, its drives have had a later heartbeat answered, or have been reported gone. Sweeps are at
/// least a lease apart, and come only with answers, so a blackout does not count. Nor does a sweep count if the log has not
/// grown since the last, since nobody is reported gone while the voters are down.
const SWEEPS_UNTIL_HEARD: u64 = 4;
/// A disk keeps at most this many batches for one slot, and as many again that are in doubt.
const MAX_BATCHES: usize = 4;
const MAX_RUNS_IN_A_BATCH: usize = 4096;
/// The voters drop a gateway's event of over 1 KiB.
pub(crate) const MAX_IN_AN_EVENT: usize = 24;

#[derive(Debug, Default)]
pub struct Floors {
    /// Oldest first. Each slot has its own, so that the writes to others push out nothing while its drives are down.
    batches: BTreeMap<(DiskId, SlotId), Vec<Batch>>,
    sweeps: u64,
    sweep_at: Time,
    /// How many of the sweeps have counted, and how far the log had come at the last.
    counted: (u64, Position),
}

impl Floors {
    /// Notes a write to the layer that a quorum has acknowledged, after this `round` of requests for heartbeats.
    pub(crate) fn note_write(
        &mut self,
        cx: &Context,
        round: u64,
        (layer, index): (LayerId, ObjectIndex),
        blocks: &Blocks,
    ) {
        if let Some(batch) = self.batch_for_write(cx, (layer, index)) {
            (batch.check, batch.trace) = (Check::Open, Trace::None);
            (batch.round, batch.written_at) = (round, cx.now);
            for (run, version) in runs(index, blocks).filter(|&(_, version)| version != Version::UNWRITTEN) {
                batch.insert(run, version.stamp);
            }
        }
    }

    /// Notes the damaged versions among these, which must have been acknowledged. The next read may miss their only copy.
    /// Returns whether any is news.
    pub(crate) fn note_damage(
        &mut self,
        cx: &Context,
        layer: LayerId,
        index: ObjectIndex,
        blocks: &Blocks,
    ) -> bool {
        let Some(batch) = self.open_batch(cx, (layer, index), |_| Holders::default()) else {
            return false;
        };
        let mut is_news = false;
        for (run, version) in runs(index, blocks).filter(|(_, version)| version.is_damaged()) {
            is_news |= batch.stamps.get(&run.start) != Some(&version.stamp);
            batch.insert(run, version.stamp);
        }
        is_news
    }

    /// The floors at the place that are higher than `stamp`, whether this gateway remembers them or the log has them. They may
    /// reach beyond it.
    pub(crate) fn above(
        &self,
        view: &Excerpt,
        place: Place,
        stamp: Stamp,
    ) -> impl Iterator<Item = (Range<u64>, Stamp)> {
        let Place { layer, index, since, .. } = place;
        let batches =
            view.disk_of_layer(layer).and_then(|disk| self.batches.get(&(disk.id, disk.slot_of(index))));
        let logged =
            view.logged_floors(layer).filter(move |it| it.stamp > stamp && it.overlaps(&place.numbers()));
        (batches.into_iter().flatten())
            .filter(move |it| it.highest > stamp)
            .flat_map(move |it| {
                let here = it.stamps.overlapping(place.numbers());
                here.filter(move |&(_, &floor)| floor > stamp && it.shows_in(view, layer))
            })
            .map(|(run, &stamp)| (run.clone(), stamp))
            .chain(logged.map(|it| (it.blocks.clone(), it.stamp)))
            .filter(move |(_, stamp)| since.is_none_or(|since| stamp.generation >= since))
    }

    pub(crate) fn has_any(&self, view: &Excerpt, place: Place) -> bool {
        self.above(view, place, Stamp::default()).next().is_some()
    }

    /// The objects in which a read of this layer has floors. A drive lists no object whose only write it has lost.
    pub fn objects(&self, view: &Excerpt, layer: LayerId) -> BTreeSet<ObjectIndex> {
        let Some(disk) = view.disk_of_layer(layer) else { return BTreeSet::new() };
        let remembered =
            self.of(disk.id).filter(|it| it.shows_in(view, layer)).flat_map(|it| it.stamps.iter());
        let runs = remembered.map(|(run, _)| run).chain(view.logged_floors(layer).map(|it| &it.blocks));
        runs.flat_map(place::objects).filter(|index| index.offset() < disk.size).collect()
    }

    /// Whether two holders of some of the disk's writes have stopped, and no check of those has begun.
    pub fn has_unchecked(&self, view: &Excerpt, disk: DiskId) -> bool {
        self.of(disk).any(|it| it.awaits_check(view))
    }

    /// The disk's objects whose writes must be looked for now, and the latest stamp of those.
    pub fn take_unchecked(&mut self, view: &Excerpt, disk: DiskId) -> (BTreeSet<ObjectIndex>, Stamp) {
        let (mut objects, mut latest) = (BTreeSet::new(), Stamp::default());
        for batch in self.of_mut(disk).filter(|it| it.awaits_check(view) && !view.is_stalled(it.origin.slot))
        {
            batch.check = Check::Begun;
            for (run, &stamp) in batch.stamps.iter() {
                objects.extend(place::objects(run));
                latest = latest.max(stamp);
            }
        }
        (objects, latest)
    }

    /// Notes that every object which has been [taken](Self::take_unchecked) has been looked at.
    pub fn note_checked(&mut self, disk: DiskId) {
        for batch in self.of_mut(disk).filter(|it| it.check == Check::Begun) {
            batch.check = Check::Ended;
        }
    }

    /// The holders of those writes to the disk whose check has yet to begin, unless they have been taken before.
    pub(crate) fn take_undeposited(
        &mut self,
        view: &Excerpt,
        progress: &Progress,
        now: Time,
        disk: DiskId,
    ) -> Vec<Boot> {
        let new = self.of_mut(disk).filter(|it| it.trace == Trace::None && it.awaits_check(view));
        leave_trace(new.filter(|it| it.needs_trace(view, progress, now)), Trace::Deposited)
    }

    /// The silent or stopped holders of the writes that have two of those, and of which the log has no trace yet.
    pub(crate) fn exposed(
        &self,
        view: &Excerpt,
        progress: &Progress,
        now: Time,
    ) -> impl Iterator<Item = (DiskId, Boot)> {
        let all =
            self.batches.iter().flat_map(|(&(disk, _), batches)| batches.iter().map(move |it| (disk, it)));
        all.filter(move |(_, it)| {
            (it.trace, it.check) == (Trace::None, Check::Open)
                && it.origin.holders.unheard(view).count() >= 2
                && it.needs_trace(view, progress, now)
        })
        .flat_map(|(disk, it)| it.origin.holders.unheard(view).map(move |holder| (disk, holder)))
    }

    /// Whether writes to the disk rely on a deposit of watermarks.
    pub(crate) fn needs_deposit(&self, disk: DiskId) -> bool {
        self.of(disk).any(|it| it.trace == Trace::Deposited && it.check != Check::Ended)
    }

    /// The holders of those writes to the disk whose loss only this gateway would notice. The caller must log their watermarks.
    pub(crate) fn take_untraced(
        &mut self,
        view: &Excerpt,
        progress: &Progress,
        now: Time,
        disk: DiskId,
    ) -> Vec<Boot> {
        leave_trace(self.of_mut(disk).filter(|it| it.needs_trace(view, progress, now)), Trace::Logged)
    }

    /// The running drives that the voters must hear before they would notice the loss of the disk's writes.
    pub(crate) fn unheard_drives(
        &self,
        view: &Excerpt,
        progress: &Progress,
        disk: &Disk,
    ) -> BTreeSet<DriveId> {
        let awaited = self.unwatched(view, progress, disk).flat_map(|it| it.awaited(view, progress));
        awaited.map(|(drive, _)| drive).collect()
    }

    /// The floors of the disk's newest writes whose loss nobody else would notice.
    pub fn newest_unheard(
        &self,
        view: &Excerpt,
        progress: &Progress,
        disk: &Disk,
        most: usize,
    ) -> Vec<Floor> {
        let runs = self.unwatched(view, progress, disk).flat_map(|it| it.stamps.iter());
        let mut floors = Vec::from_iter(runs.map(|(blocks, &stamp)| Floor { blocks: blocks.clone(), stamp }));
        floors.sort_by_key(|it| Reverse(it.stamp));
        floors.truncate(most);
        floors
    }

    pub fn has_unheard_before(&self, view: &Excerpt, progress: &Progress, disk: &Disk, round: u64) -> bool {
        self.unwatched(view, progress, disk).any(|it| it.round < round)
    }

    /// Notes that the running holders have all the disk's writes. A batch with three of those survives the loss of two.
    pub fn note_three_copies(&mut self, view: &Excerpt, disk: DiskId) {
        for batch in self.of_mut(disk).filter(|it| it.origin.holders.are_three_running(view)) {
            batch.skip_check();
        }
    }

    /// Spares the disk's next attachment the check of the writes that the voters have heard of.
    pub fn note_detachment(&mut self, view: &Excerpt, progress: &Progress, disk: DiskId) {
        for batch in self.of_mut(disk).filter(|it| it.is_watched(view, progress)) {
            batch.skip_check();
        }
    }

    fn of(&self, disk: DiskId) -> impl Iterator<Item = &Batch> {
        self.batches.range(slots_of(disk)).flat_map(|(_, batches)| batches)
    }

    fn of_mut(&mut self, disk: DiskId) -> impl Iterator<Item = &mut Batch> {
        self.batches.range_mut(slots_of(disk)).flat_map(|(_, batches)| batches)
    }

    fn unwatched(&self, view: &Excerpt, progress: &Progress, disk: &Disk) -> impl Iterator<Item = &Batch> {
        self.of(disk.id).filter(|it| {
            it.check == Check::Open && !it.is_watched(view, progress) && it.shows_in(view, disk.top)
        })
    }

    /// A batch's origin takes many look-ups, and one for each snapshot. It cannot change until the state does.
    fn batch_for_write(
        &mut self,
        cx: &Context,
        (layer, index): (LayerId, ObjectIndex),
    ) -> Option<&mut Batch> {
        let (view, now) = (&cx.view, cx.now);
        let disk = view.disk_of_layer(layer)?;
        let slot = (disk.id, disk.slot_of(index));
        let is_current = |it: &Batch| {
            (it.origin.layer, it.current_at, it.began) == (layer, Some(view.position()), self.sweeps)
                && it.stamps.len() < MAX_RUNS_IN_A_BATCH
        };
        if now < self.sweep_at && self.batches.get(&slot).and_then(|it| it.last()).is_some_and(is_current) {
            return self.batches.get_mut(&slot)?.last_mut();
        }
        let batch = self.open_batch(cx, (layer, index), |slot| Holders::of(view, slot))?;
        batch.current_at = Some(view.position());
        Some(batch)
    }

    fn open_batch(
        &mut self,
        cx: &Context,
        (layer, index): (LayerId, ObjectIndex),
        holders_of: impl FnOnce(SlotId) -> Holders,
    ) -> Option<&mut Batch> {
        let (view, now) = (&cx.view, cx.now);
        if self.sweep_at <= now {
            self.sweep(cx);
        }
        let (disk, overrides) = view.disk_of_layer(layer).zip(Overrides::of(view, layer))?;
        let slot = disk.slot_of(index);
        let origin = Origin { layer, slot, overrides, holders: holders_of(slot) };
        let batches = self.batches.entry((disk.id, slot)).or_default();
        let is_open = |it: &Batch| {
            it.origin == origin
                && it.stamps.len() < MAX_RUNS_IN_A_BATCH
                && (it.began == self.sweeps || origin.holders.is_empty())
        };
        if let Some(open) = batches.iter().rposition(is_open) {
            return batches.get_mut(open);
        }
        let is_alike = |it: &Batch| it.is_in_doubt(view) == origin.holders.are_in_doubt(view);
        if let Some(oldest) = batches.iter().position(is_alike)
            && batches.iter().filter(|it| is_alike(it)).count() >= MAX_BATCHES
        {
            batches.remove(oldest);
        }
        let (stamps, highest, check, trace, round) = Default::default();
        batches.push(Batch {
            origin,
            current_at: None,
            began: self.sweeps,
            counted: self.counted.0,
            stamps,
            highest,
            written_at: now,
            check,
            trace,
            round,
        });
        batches.last_mut()
    }

    /// Forgets the writes whose loss the cluster would notice by now.
    fn sweep(&mut self, cx: &Context) {
        let (view, now) = (&cx.view, cx.now);
        (self.sweeps, self.sweep_at) = (self.sweeps + 1, now + view.settings().lease);
        self.counted = (self.counted.0 + u64::from(view.position() > self.counted.1), view.position());
        let in_doubt = self.batches.values().flatten().filter(|it| it.is_in_doubt(view));
        let mut beginnings = Vec::from_iter(in_doubt.map(|it| it.began));
        beginnings.sort_unstable();
        let too_old = beginnings.into_iter().nth_back(cx.tuning.batches_in_doubt);
        self.batches.retain(|&(disk, _), batches| {
            let is_attached = || view.disk(disk).is_some_and(|it| it.attachment == Some(cx.me));
            batches.retain(|it| {
                self.counted.0 < it.counted + SWEEPS_UNTIL_HEARD
                    || (it.is_in_doubt(view) && Some(it.began) > too_old)
                    || (it.is_owed_a_check(view) && is_attached())
            });
            for batch in batches.iter_mut() {
                batch.origin.overrides.follow_flattening(view, batch.origin.layer);
            }
            !batches.is_empty()
        });
    }
}

/// The events that log these floors.
pub fn events(
    FencingToken { disk, generation }: FencingToken,
    floors: &[Floor],
) -> impl Iterator<Item = Event> {
    floors.chunks(MAX_IN_AN_EVENT).map(move |floors| Event::LogFloors {
        disk,
        generation,
        floors: floors.to_vec(),
    })
}

/// Returns the batches' holders.
fn leave_trace<'a>(batches: impl Iterator<Item = &'a mut Batch>, trace: Trace) -> Vec<Boot> {
    let mut holders = BTreeSet::new();
    for batch in batches {
        batch.trace = trace;
        holders.extend(batch.origin.holders.iter());
    }
    Vec::from_iter(holders)
}

fn slots_of(disk: DiskId) -> RangeInclusive<(DiskId, SlotId)> {
    (disk, SlotId(0))..=(disk, SlotId(u32::MAX))
}

//! Remembers the stamps of this gateway's latest writes, so that no read returns an older block (floor rule).
//!
//! The cluster notices that a drive has lost a write only once the voters have heard that drive's next heartbeat. If both
//! drives that acknowledged a write lose it before that, only the gateway knows that it existed. The write's stamp is
//! the block's *floor*, and a version below the floor counts as a damaged copy of that write.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::ops::{Range, RangeInclusive};

use paddock_membership::{
    Disk, DiskRecovery, Drive, Event, Floor, MemberState, ReplicaSet, Seat, Snapshot, Standing, State,
};
use paddock_types::{
    BlockRange, Blocks, BlocksBuilder, DiskId, DriveId, Epoch, Generation, LayerId, OBJECT_BLOCKS,
    ObjectIndex, Position, SlotId, Stamp, Time, Version,
};
use paddock_wire::{Class, FencingToken};
use rangemap::RangeMap;
use smallvec::SmallVec;

/// By this sweep after a write, its drives have had a later heartbeat answered, or have been reported gone. Sweeps are at
/// least a lease apart, and come only with answers, so a blackout does not count.
const SWEEPS_UNTIL_HEARD: u64 = 4;
/// A disk keeps at most this many batches for one slot, and as many again that are in doubt.
const MAX_BATCHES: usize = 4;
const MAX_RUNS_IN_A_BATCH: usize = 4096;
/// Beyond this many batches in doubt, over all disks, the oldest are forgotten.
const MAX_BATCHES_IN_DOUBT: usize = 1024;
/// The voters drop a gateway's event of over 1 KiB.
const MAX_IN_AN_EVENT: usize = 24;

#[derive(Debug, Default)]
pub struct Floors {
    /// Oldest first. Each slot has its own, so that the writes to others push out nothing while its drives are down.
    batches: BTreeMap<(DiskId, SlotId), Vec<Batch>>,
    sweeps: u64,
    sweep_at: Time,
    /// How often drives have been asked for a heartbeat.
    round: u64,
    /// When and how to [ask](super::heartbeats) next, if no write comes first.
    pub(super) next_ask: Option<(Time, Class)>,
}

/// Floors that are forgotten together.
#[derive(Debug)]
struct Batch {
    origin: Origin,
    /// How many sweeps there had been. It takes floors until the next.
    began: u64,
    /// By the block's number on its disk.
    stamps: RangeMap<u64, Stamp>,
    /// A check has begun since its last write, or it needs none.
    is_checked: bool,
    /// The last round before its last write.
    round: u64,
    /// The holders that have answered no later round.
    unheard: SmallVec<[(DriveId, Epoch); 3]>,
}

/// Where a batch's writes went.
#[derive(Debug, PartialEq, Eq)]
struct Origin {
    layer: LayerId,
    overrides: Overrides,
    /// The slot's holders, each with its latest rejoin. Empty for blocks that are known to be lost.
    holders: SmallVec<[(DriveId, Epoch); 3]>,
}

/// The latest commands by which an operator may have given up writes to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Overrides {
    /// An accepted loss changes this. So does the end of a flattening, which gives nothing up.
    rewritten_at: Position,
    is_clone: bool,
    recovery: Option<Position>,
}

/// Some blocks of one object, as a layer and those below it show them.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub layer: LayerId,
    pub index: ObjectIndex,
    pub range: BlockRange,
    /// Only stamps of this generation and later ones matter.
    pub since: Option<Generation>,
}

impl Floors {
    /// Notes a write to the layer that a quorum has acknowledged.
    pub fn note_write(
        &mut self,
        view: &State,
        now: Time,
        layer: LayerId,
        index: ObjectIndex,
        blocks: &Blocks,
    ) {
        let slot = view.disk_of_layer(layer).and_then(|disk| view.slot(disk.slot_of(index)));
        let holders = slot.into_iter().flat_map(|slot| slot.holders());
        let holders = holders.filter_map(|drive| Some((drive, view.drive(drive)?.rejoin_epoch))).collect();
        let round = self.round;
        self.next_ask = Some((now + view.settings().lease, Class::Background));
        if let Some(batch) = self.open_batch(view, now, (layer, index), holders) {
            (batch.is_checked, batch.round) = (false, round);
            batch.unheard.clone_from(&batch.origin.holders);
            batch.stamps.extend(
                runs(index, blocks).filter(|it| it.1 != Version::UNWRITTEN).map(|it| (it.0, it.1.stamp)),
            );
        }
    }

    /// Notes the damaged versions among these, which must have been acknowledged. The next read may miss their only copy.
    /// Returns whether any is news.
    pub(crate) fn note_damage(
        &mut self,
        view: &State,
        now: Time,
        layer: LayerId,
        index: ObjectIndex,
        blocks: &Blocks,
    ) -> bool {
        let Some(Batch { stamps, .. }) = self.open_batch(view, now, (layer, index), SmallVec::new()) else {
            return false;
        };
        let mut is_news = false;
        for (run, version) in runs(index, blocks).filter(|(_, version)| version.is_damaged()) {
            is_news |= stamps.get(&run.start) != Some(&version.stamp);
            stamps.insert(run, version.stamp);
        }
        is_news
    }

    pub fn has_unchecked(&self, view: &State, disk: DiskId) -> bool {
        let mut slots = self.batches.range(slots_of(disk));
        slots.any(|(&(_, slot), batches)| batches.iter().any(|it| it.needs_check(view, slot)))
    }

    /// The disk's objects whose writes must be looked for now, and the latest stamp of those.
    pub fn take_unchecked(&mut self, view: &State, disk: DiskId) -> (BTreeSet<ObjectIndex>, Stamp) {
        let (mut objects, mut latest) = (BTreeSet::new(), Stamp::default());
        let index = |block| u32::try_from(block / u64::from(OBJECT_BLOCKS)).expect("it is within an object");
        for (&(_, slot), batches) in self.batches.range_mut(slots_of(disk)) {
            for batch in batches.iter_mut().filter(|it| it.needs_check(view, slot)) {
                batch.is_checked = true;
                for (run, &stamp) in batch.stamps.iter() {
                    objects.extend((index(run.start)..=index(run.end - 1)).map(ObjectIndex));
                    latest = latest.max(stamp);
                }
            }
        }
        (objects, latest)
    }

    pub fn next_round(&mut self) -> u64 {
        self.round += 1;
        self.round
    }

    /// Notes that the voters have heard this boot of a drive since it was asked in that round.
    pub fn note_heard(&mut self, holder: (DriveId, Epoch), round: u64) {
        for batch in self.batches.values_mut().flatten().filter(|it| it.round < round) {
            batch.unheard.retain(|it| *it != holder);
        }
    }

    /// The running drives that the voters must hear before they would notice the loss of the disk's writes.
    pub fn unheard_drives(&self, view: &State, disk: &Disk) -> BTreeSet<DriveId> {
        let batches = self.unheard(view, disk).filter(|it| it.origin.stopped(view) < 2);
        batches
            .flat_map(|it| &it.unheard)
            .filter(|it| !has_stopped(view, it))
            .map(|&(drive, _)| drive)
            .collect()
    }

    /// The floors of the disk's newest writes whose loss nobody else would notice.
    pub fn newest_unheard(&self, view: &State, disk: &Disk, most: usize) -> Vec<Floor> {
        let runs = self.unheard(view, disk).flat_map(|it| it.stamps.iter());
        let mut floors = Vec::from_iter(runs.map(|(blocks, &stamp)| Floor { blocks: blocks.clone(), stamp }));
        floors.sort_by_key(|it| Reverse(it.stamp));
        floors.truncate(most);
        floors
    }

    pub fn has_unheard_before(&self, view: &State, disk: &Disk, round: u64) -> bool {
        self.unheard(view, disk).any(|it| it.round < round)
    }

    fn unheard(&self, view: &State, disk: &Disk) -> impl Iterator<Item = &Batch> {
        let batches = self.batches.range(slots_of(disk.id)).flat_map(move |(&(_, slot), batches)| {
            batches.iter().filter(move |it| !it.is_checked && !it.is_heard(view, slot))
        });
        batches.filter(|it| it.origin.shows_in(view, disk.top))
    }

    /// Notes that the running holders have all the disk's writes. A batch with three of those survives the loss of two.
    pub fn note_three_copies(&mut self, view: &State, disk: DiskId) {
        for batch in self.batches.range_mut(slots_of(disk)).flat_map(|(_, batches)| batches) {
            batch.is_checked |=
                batch.origin.holders.len() == ReplicaSet::COPIES && batch.origin.stopped(view) == 0;
        }
    }

    /// Spares the disk's next attachment the check of the writes that the voters have heard of.
    pub fn note_detachment(&mut self, view: &State, disk: DiskId) {
        for (&(_, slot), batches) in self.batches.range_mut(slots_of(disk)) {
            for batch in batches {
                batch.is_checked |= batch.is_heard(view, slot);
            }
        }
    }

    pub(crate) fn has_any(&self, view: &State, place: Place) -> bool {
        self.at(view, place).next().is_some()
    }

    /// What was `found` at the place, with a damaged version for each block that is below its floor. `None` if none is.
    pub(crate) fn enforce(&self, view: &State, place: Place, found: &Blocks) -> Option<Blocks> {
        let mut known = self.at(view, place).peekable();
        known.peek()?;
        let numbers = numbers(place.index, place.range);
        let mut floors = SmallVec::<[_; 16]>::from_elem(Stamp::default(), place.range.count().into());
        let offset = |number: u64| {
            usize::try_from(number.clamp(numbers.start, numbers.end) - numbers.start)
                .expect("it is within an object")
        };
        for (run, stamp) in known {
            for floor in &mut floors[offset(run.start)..offset(run.end)] {
                *floor = stamp.max(*floor);
            }
        }
        if iter::zip(found.versions(), &floors).all(|(version, &floor)| version.stamp >= floor) {
            return None;
        }
        let mut raised = BlocksBuilder::new(found.start);
        for ((_, version, data), floor) in iter::zip(found.iter(), floors) {
            if version.stamp >= floor {
                raised.push(version, data);
            } else {
                raised.push(missing(floor), None);
            }
        }
        Some(raised.finish().with_checksum())
    }

    fn at(&self, view: &State, place: Place) -> impl Iterator<Item = (Range<u64>, Stamp)> {
        let Place { layer, index, range, since } = place;
        let batches =
            view.disk_of_layer(layer).and_then(|disk| self.batches.get(&(disk.id, disk.slot_of(index))));
        let batches = batches.into_iter().flatten();
        let logged = view.logged_floors(layer).filter(move |it| it.overlaps(&numbers(index, range)));
        batches
            .filter(move |it| it.stamps.overlaps(&numbers(index, range)) && it.origin.shows_in(view, layer))
            .flat_map(move |it| it.stamps.overlapping(numbers(index, range)))
            .map(|(run, &stamp)| (run.clone(), stamp))
            .chain(logged.map(|it| (it.blocks.clone(), it.stamp)))
            .filter(move |(_, stamp)| since.is_none_or(|since| stamp.generation >= since))
    }

    fn open_batch(
        &mut self,
        view: &State,
        now: Time,
        (layer, index): (LayerId, ObjectIndex),
        holders: SmallVec<[(DriveId, Epoch); 3]>,
    ) -> Option<&mut Batch> {
        if self.sweep_at <= now {
            self.sweep(view, now);
        }
        let (disk, origin) =
            (view.disk_of_layer(layer)?, Origin { layer, overrides: Overrides::of(view, layer)?, holders });
        let batches = self.batches.entry((disk.id, disk.slot_of(index))).or_default();
        let is_open = |it: &Batch| {
            it.origin == origin
                && it.stamps.len() < MAX_RUNS_IN_A_BATCH
                && (it.began == self.sweeps || origin.holders.is_empty())
        };
        if let Some(open) = batches.iter().rposition(is_open) {
            return batches.get_mut(open);
        }
        let is_alike = |it: &Batch| it.origin.is_in_doubt(view) == origin.is_in_doubt(view);
        if let Some(oldest) = batches.iter().position(is_alike)
            && batches.iter().filter(|it| is_alike(it)).count() >= MAX_BATCHES
        {
            batches.remove(oldest);
        }
        let (stamps, is_checked, round, unheard) = Default::default();
        batches.push(Batch { origin, began: self.sweeps, stamps, is_checked, round, unheard });
        batches.last_mut()
    }

    /// Forgets the writes whose loss the cluster would notice by now.
    fn sweep(&mut self, view: &State, now: Time) {
        (self.sweeps, self.sweep_at) = (self.sweeps + 1, now + view.settings().lease);
        let in_doubt = self.batches.values().flatten().filter(|it| it.origin.is_in_doubt(view));
        let mut beginnings = Vec::from_iter(in_doubt.map(|it| it.began));
        beginnings.sort_unstable();
        let too_old = beginnings.into_iter().nth_back(MAX_BATCHES_IN_DOUBT);
        self.batches.retain(|_, batches| {
            batches.retain(|it| {
                self.sweeps < it.began + SWEEPS_UNTIL_HEARD
                    || (it.origin.is_in_doubt(view) && Some(it.began) > too_old)
            });
            for batch in batches.iter_mut() {
                batch.origin.follow_flattening(view);
            }
            !batches.is_empty()
        });
    }
}

impl Batch {
    /// Each write is on two holders, so the voters have then heard one that has it. One holder that has rejoined or has
    /// been replaced counts as heard once its seat is whole again, since the log has a watermark from then.
    fn is_heard(&self, view: &State, slot: SlotId) -> bool {
        let seats = || view.slot(slot).into_iter().flat_map(|it| it.seats);
        let is_successor = |seat: Seat| {
            let is_new = |it: &Drive| !self.origin.holders.contains(&(seat.drive, it.rejoin_epoch));
            (seat.standing, seat.stand_in) == (Standing::Verified, None)
                && view.drive(seat.drive).is_some_and(|it| it.state == MemberState::Up && is_new(it))
        };
        let has_stayed = |&(drive, rejoin_epoch): &(DriveId, Epoch)| {
            seats().any(|it| it.holder() == Some(drive))
                && view.drive(drive).is_some_and(|it| it.rejoin_epoch == rejoin_epoch)
        };
        let has_successor = self.origin.stopped(view) < 2 && seats().any(is_successor);
        self.unheard.iter().filter(|it| !has_successor || has_stayed(it)).count() < 2
    }

    fn needs_check(&self, view: &State, slot: SlotId) -> bool {
        !self.is_checked && self.origin.stopped(view) >= 2 && !view.is_stalled(slot)
    }
}

impl Origin {
    /// Whether a read of this layer must show the writes.
    fn shows_in(&self, view: &State, layer: LayerId) -> bool {
        self.overrides.are_the_latest(view, layer)
            && view.resolve_layer(self.layer).is_some_and(|written| view.chain(layer).any(|it| it == written))
    }

    /// Lets a loss that is accepted after a flattening void the floors. Until then they would give errors.
    fn follow_flattening(&mut self, view: &State) {
        let now = view.resolve_layer(self.layer).and_then(|layer| Overrides::of(view, layer));
        if let Some(now) = now.filter(|now| self.overrides.is_clone && !now.is_clone) {
            (self.overrides.rewritten_at, self.overrides.is_clone) = (now.rewritten_at, false);
        }
    }

    /// Whether the writes may be gone unnoticed: two of the holders have stopped since, or one has yet to catch up.
    fn is_in_doubt(&self, view: &State) -> bool {
        let is_catching_up = |&(drive, rejoin_epoch): &(DriveId, Epoch)| {
            view.drive(drive)
                .is_some_and(|it| it.rejoin_epoch != rejoin_epoch && it.state == MemberState::CatchingUp)
        };
        self.stopped(view) >= self.holders.len().min(2) || self.holders.iter().any(is_catching_up)
    }

    /// How many of the holders have stopped since.
    fn stopped(&self, view: &State) -> usize {
        self.holders.iter().filter(|it| has_stopped(view, it)).count()
    }
}

impl Overrides {
    fn of(view: &State, layer: LayerId) -> Option<Self> {
        let history = &view.disk_of_layer(layer)?.history;
        Some(Self {
            rewritten_at: history.rewritten_at,
            is_clone: view.base(layer).is_some(),
            recovery: history.recovery.map(|it| it.asked_at),
        })
    }

    /// A recovery counts once it has ended, and not for the snapshots from before it. If it runs on this gateway, it finds
    /// the lost blocks by their floors.
    fn are_the_latest(self, view: &State, layer: LayerId) -> bool {
        let Some((now, disk)) = Self::of(view, layer).zip(view.disk_of_layer(layer)) else { return false };
        let spares_layer = |recovery: DiskRecovery| {
            let is_earlier = |it: &Snapshot| it.layer == layer && it.requested.position <= recovery.asked_at;
            recovery.outcome.is_none() || disk.history.snapshots.iter().any(is_earlier)
        };
        (now.rewritten_at == self.rewritten_at || (self.is_clone && !now.is_clone))
            && (now.recovery == self.recovery || disk.history.recovery.is_none_or(spares_layer))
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

/// What a read finds in place of a version that is below this floor.
pub(crate) fn missing(floor: Stamp) -> Version {
    Version::untagged(floor).damaged()
}

fn has_stopped(view: &State, &(drive, rejoin_epoch): &(DriveId, Epoch)) -> bool {
    view.drive(drive).is_none_or(|it| it.rejoin_epoch != rejoin_epoch || !it.state.is_present())
}

fn slots_of(disk: DiskId) -> RangeInclusive<(DiskId, SlotId)> {
    (disk, SlotId(0))..=(disk, SlotId(u32::MAX))
}

fn numbers(index: ObjectIndex, range: BlockRange) -> Range<u64> {
    let first = u64::from(index.0) * u64::from(OBJECT_BLOCKS);
    first + u64::from(range.start)..first + u64::from(range.end)
}

/// The spans, by the numbers of their blocks on the disk.
pub fn runs(index: ObjectIndex, blocks: &Blocks) -> impl Iterator<Item = (Range<u64>, Version)> {
    blocks.spans.iter().scan(blocks.start, move |end, span| {
        *end += span.count;
        Some((numbers(index, BlockRange::new(*end - span.count, *end)), span.version))
    })
}

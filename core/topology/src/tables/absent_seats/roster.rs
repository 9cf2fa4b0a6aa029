//! The part of [`AbsentSeats`](super::AbsentSeats) that only new levellings change, and its indexes.

use std::ops::Range;
use std::sync::OnceLock;

use paddock_types::{DriveId, Epoch, SlotId};
use rustc_hash::FxHashMap;

use super::Plan;

#[derive(Debug, Default)]
pub(super) struct Roster {
    /// In order of slot. A seat's *place* is its index here.
    plans: Vec<Plan>,
    /// For each 64 slots, which of them are listed, and how many are listed before them.
    listed: Vec<(u64, usize)>,
    /// The first thread that asks makes it for all.
    by_drive: OnceLock<ByDrive>,
}

#[derive(Debug)]
struct ByDrive {
    /// Each drive's index in `drives`.
    numbers: FxHashMap<DriveId, u32>,
    drives: Vec<OfDrive>,
    /// Grouped by drive, and in order within each group.
    places: Vec<u32>,
}

#[derive(Debug)]
struct OfDrive {
    drive: DriveId,
    group: Range<usize>,
    /// The earliest levelling that has chosen it as a stand-in.
    chosen_in: Option<Epoch>,
}

impl Roster {
    pub(super) fn new(plans: Vec<Plan>) -> Self {
        let mut listed = Vec::new();
        for (place, plan) in plans.iter().enumerate() {
            let (word, bit) = locate(plan.slot);
            listed.resize(word + 1, (0, place));
            listed[word].0 |= bit;
        }
        Self { plans, listed, by_drive: OnceLock::new() }
    }

    #[inline]
    pub(super) fn plan(&self, place: usize) -> &Plan {
        &self.plans[place]
    }

    #[inline]
    pub(super) fn place_of(&self, slot: SlotId) -> Option<usize> {
        let (word, bit) = locate(slot);
        let &(bits, before) = self.listed.get(word)?;
        (bits & bit != 0).then(|| before + (bits & (bit - 1)).count_ones() as usize)
    }

    /// The places whose plans name the drive, in order.
    pub(super) fn places_near(&self, drive: DriveId) -> impl Iterator<Item = usize> {
        let ByDrive { numbers, drives, places } = self.by_drive();
        let group = numbers.get(&drive).map_or(0..0, |&number| drives[number as usize].group.clone());
        places[group].iter().map(|&place| place as usize)
    }

    pub(super) fn stand_ins(&self) -> impl Iterator<Item = (DriveId, Epoch)> {
        self.by_drive().drives.iter().filter_map(|it| Some((it.drive, it.chosen_in?)))
    }

    fn by_drive(&self) -> &ByDrive {
        self.by_drive.get_or_init(|| ByDrive::of(&self.plans))
    }
}

impl ByDrive {
    /// A counting sort, since a list for each of 12,000 drives would take longer to allocate than to fill.
    fn of(plans: &[Plan]) -> Self {
        let (mut numbers, mut drives) = (FxHashMap::default(), Vec::<OfDrive>::new());
        let mut mentions = Vec::with_capacity(4 * plans.len());
        for (place, plan) in (0_u32..).zip(plans) {
            let mut mention = |drive, chosen_in: Option<Epoch>| {
                let number = *numbers.entry(drive).or_insert_with(|| {
                    drives.push(OfDrive { drive, group: 0..0, chosen_in });
                    u32::try_from(drives.len() - 1).expect("there are few drives")
                });
                let of_drive = &mut drives[number as usize];
                of_drive.group.end += 1;
                if let Some(epoch) = chosen_in {
                    of_drive.chosen_in = Some(of_drive.chosen_in.map_or(epoch, |it| it.min(epoch)));
                }
                mentions.push((number, place));
            };
            for home in plan.homes {
                mention(home, None);
            }
            if let Some(stand_in) = plan.stand_in {
                mention(stand_in, Some(plan.opened.epoch()));
            }
        }
        let mut start = 0;
        for OfDrive { group, .. } in &mut drives {
            (*group, start) = (start..start, start + group.end);
        }
        let mut places = vec![0; mentions.len()];
        for (number, place) in mentions {
            let group = &mut drives[number as usize].group;
            places[group.end] = place;
            group.end += 1;
        }
        Self { numbers, drives, places }
    }
}

#[inline]
fn locate(slot: SlotId) -> (usize, u64) {
    ((slot.0 / u64::BITS) as usize, 1 << (slot.0 % u64::BITS))
}

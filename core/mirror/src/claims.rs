//! The records of sites that keep none: those that run release 0.4.0, or have yet to reach format 5. Their version is 0.
//!
//! Such a site says in the store only that it leads, by a *claim*, and that its group has lost its last disk, by an *end*.
//! Every site writes those beside its notes. This module can go once no upgrade may begin at format 4.

use crate::{Mark, Point, Record, Side};

/// The number that release 0.4.0 gives each last point. It opens a standby without force at no other.
pub const FINAL: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Claim {
    pub term: u32,
    pub base: Option<Point>,
}

/// The rest of what the store lists of the group.
#[derive(Clone, Copy, Default)]
pub struct Traces {
    /// The latest term that has ended, with its newest point at that time.
    pub end: Option<(u32, Option<Point>)>,
    /// The newest that is stored or acknowledged.
    pub newest: Option<Point>,
}

impl Traces {
    /// A runner that was paused may note an end after the group has got a disk again, and has gone on.
    fn has_ended(&self, term: u32) -> bool {
        self.end.is_some_and(|(ended, point)| ended >= term && point >= self.newest)
    }

    fn record_of(&self, Claim { term, base }: Claim) -> Record {
        let leads = !self.has_ended(term);
        let last = Some(Point { term, number: FINAL }).filter(|&it| leads && self.newest == Some(it));
        let side = leads.then_some(if last.is_some() { Side::Demoted } else { Side::Source });
        Record { side, term, last, base, ..Record::default() }
    }
}

/// This site's record, by the latest of its disks' marks, and by its own latest claim.
pub fn own_record(mark: Option<Mark>, claim: Option<Claim>, traces: &Traces) -> Record {
    // Every disk that had a mark may have been replaced.
    let claim = claim.filter(|claim| mark.is_none_or(|mark| mark.term < claim.term));
    let record = match (claim, mark) {
        (None, None) => return Record::default(),
        (Some(claim), None | Some(Mark { side: Side::Source | Side::Standby, .. })) => {
            traces.record_of(claim)
        }
        (_, Some(Mark { term, side: Side::Standby, .. })) => {
            Record { side: Some(Side::Standby), term, ..Record::default() }
        }
        (_, Some(Mark { term, side: Side::Source, point, .. })) if traces.has_ended(term) => {
            Record { term, base: point, ..Record::default() }
        }
        (_, Some(Mark { term, side, point, .. })) => {
            let last = (side == Side::Demoted).then_some(Point { term, number: FINAL });
            Record { side: Some(side), term, last, base: point, ..Record::default() }
        }
    };
    // Neither a mark nor a claim says whether its promotion was forced.
    let marked = mark.filter(|it| it.side != Side::Standby && it.term > 1).map(|it| it.term);
    let promoted = marked.or(record.base.map(|base| base.term.saturating_add(1)));
    Record { forced: record.side.and(promoted), ..record }
}

/// Another site's record, by its latest claim. `own` is this site's latest claim.
pub fn other_record(claim: Claim, own: Option<Claim>, traces: &Traces) -> Record {
    // A claim does not say whether its promotion was forced. One that may have answered this site's own counts as forced in
    // its term. Otherwise the later terms may come from moves that were called off.
    let forced = match own {
        Some(own) if claim.term >= own.term && claim.term > 1 => Some(claim.term),
        _ => claim.base.map(|base| base.term.saturating_add(1)),
    };
    Record { forced, ..traces.record_of(claim) }
}

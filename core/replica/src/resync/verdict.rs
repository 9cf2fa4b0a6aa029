//! Decides what a resync does with one block, given what each seat has shown (fill and damage rules).

use paddock_types::{Seats, Shown, Version, pick};

use super::goal::Reason;

/// One block, as far as a resync has seen it.
#[derive(Clone, Debug)]
pub(super) struct Copies {
    /// They include this drive's, if it holds a seat.
    pub seats: Seats<Shown>,
    pub own: Version,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Terms {
    pub reason: Reason,
    /// The drive's version is that of an old copy, and has answered no request.
    pub may_lower: bool,
    pub has_heard_everyone: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Keep,
    /// A damaged version becomes a lost mark.
    Take(Version),
    /// The same, for a block that has nothing which could stay beneath its mark. It first takes a source's older data.
    MarkUnwritten(Version),
    HearEveryone,
    /// A levelling has met a version that it cannot copy.
    Uncopyable,
}

pub(super) fn verdict(copies: &Copies, terms: Terms, is_acknowledged: impl Fn(Version) -> bool) -> Verdict {
    let Copies { seats, own } = copies;
    let shown = || seats.iter().filter_map(|seat| seat.version());
    // An old copy may have an orphan write, so it counts only as data for a write that a seat shows.
    let supply = shown().any(|it| it.is_same_write(*own)).then_some(*own);
    let picked = pick(*seats, supply.as_slice(), is_acknowledged).version;
    if picked < *own && !terms.may_lower {
        return Verdict::Keep;
    }
    if picked.is_damaged() && !terms.has_heard_everyone {
        return Verdict::HearEveryone;
    }
    if picked == *own {
        return Verdict::Keep;
    }
    if !picked.is_damaged() {
        return Verdict::Take(picked);
    }
    let best_good = shown().filter(|it| !it.is_damaged()).max().unwrap_or_default();
    let is_certain = seats.iter().all(|seat| matches!(seat, Shown::Verified(_) | Shown::Vacant));
    let needs_mark = match terms.reason {
        Reason::Level { .. } => return Verdict::Uncopyable,
        Reason::Fill { .. } | Reason::Verify { .. } => true,
        // This drive has lost nothing, so it can leave the block as it is until the doubt has ended.
        Reason::CatchUp | Reason::Repair | Reason::AntiEntropy(_) | Reason::Offer { .. } => is_certain,
    };
    if !needs_mark {
        if best_good > *own { Verdict::Take(best_good) } else { Verdict::Keep }
    } else if *own == Version::UNWRITTEN {
        Verdict::MarkUnwritten(picked)
    } else {
        Verdict::Take(picked)
    }
}

//! How many slots of the drives that are about to stop have stand-ins, and why the others have none.

use std::collections::BTreeSet;

use paddock_membership::{Reports, Spares, State};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cover {
    pub covered: usize,
    /// The slots in which one more failure would make guests wait.
    pub uncovered: usize,
    /// Those of them that may yet get a stand-in.
    pub pending: usize,
    reasons: BTreeSet<&'static str>,
}

impl Cover {
    /// This visits every slot in use, if any drive is about to stop.
    pub fn of(state: &State, reports: &Reports) -> Self {
        let mut cover = Self::default();
        let stopping =
            BTreeSet::from_iter(state.drives().map(|(drive, _)| drive).filter(|&it| state.is_stopping(it)));
        if stopping.is_empty() {
            return cover;
        }
        let (roomy, all) = (
            Spares::of(state, &state.crowded_nodes(reports, Spares::CROWDED_PERCENT)),
            Spares::of(state, &[]),
        );
        for (id, homes) in state.slots() {
            let Some(nth) = homes.iter().position(|home| stopping.contains(home)) else { continue };
            let seat = state.slot(id).expect("the slot is in use").seats[nth];
            let reason = if !state.wants_stand_in(seat) {
                (seat.stand_in.is_none() || state.has_failed_stand_in(seat)).then_some("none is left")
            } else if roomy.pick(id, homes, nth).is_some() {
                cover.pending += 1;
                Some("the other replicas have not resynced yet")
            } else if all.pick(id, homes, nth).is_some() {
                Some("the other nodes are too full")
            } else if all.is_damaged(id) {
                Some("a block there is damaged")
            } else {
                Some("there is no zone to spare")
            };
            *if reason.is_some() { &mut cover.uncovered } else { &mut cover.covered } += 1;
            cover.reasons.extend(reason);
        }
        cover
    }

    /// Why some slots are uncovered.
    pub fn reason(&self) -> Option<String> {
        (self.uncovered > 0).then(|| Vec::from_iter(self.reasons.iter().copied()).join(", or "))
    }
}

//! The commands by which an operator gives up writes to a disk. They void the floors that a gateway remembers.

use paddock_membership::{DiskRecovery, Excerpt, Snapshot};
use paddock_types::{LayerId, Position};

/// The latest commands by which an operator may have given up writes to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct Overrides {
    loss_accepted_at: Position,
    /// In format 3, only this shows an accepted loss. It also changes at the end of a flattening, which gives nothing up.
    rewritten_at: Position,
    is_clone: bool,
    recovery: Option<Position>,
}

impl Overrides {
    pub(super) fn of(view: &Excerpt, layer: LayerId) -> Option<Self> {
        let history = &view.disk_of_layer(layer)?.history;
        Some(Self {
            loss_accepted_at: history.loss_accepted_at,
            rewritten_at: history.rewritten_at,
            is_clone: view.base(layer).is_some(),
            recovery: history.recovery.map(|it| it.asked_at),
        })
    }

    /// Lets a loss that is accepted after a flattening void the floors. Until then they would give errors.
    pub(super) fn follow_flattening(&mut self, view: &Excerpt, layer: LayerId) {
        let now = view.resolve_layer(layer).and_then(|layer| Self::of(view, layer));
        if let Some(now) = now.filter(|now| self.is_clone && !now.is_clone) {
            (self.rewritten_at, self.is_clone) = (now.rewritten_at, false);
        }
    }

    /// A recovery counts once it has ended, and not for the snapshots from before it. If it runs on this gateway, it finds
    /// the lost blocks by their floors.
    pub(super) fn are_the_latest(self, view: &Excerpt, layer: LayerId) -> bool {
        let Some((now, disk)) = Self::of(view, layer).zip(view.disk_of_layer(layer)) else { return false };
        let spares_layer = |recovery: DiskRecovery| {
            let is_earlier = |it: &Snapshot| it.layer == layer && it.requested.position <= recovery.asked_at;
            recovery.outcome.is_none() || disk.history.snapshots.iter().any(is_earlier)
        };
        now.loss_accepted_at == self.loss_accepted_at
            && (now.rewritten_at == self.rewritten_at || (self.is_clone && !now.is_clone))
            && (now.recovery == self.recovery || disk.history.recovery.is_none_or(spares_layer))
    }
}

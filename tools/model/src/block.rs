//! One drive's copy of the block. Each write has different data, so a version's tag stands for its data too.

use paddock_types::{Pick, Shown, Tag, Version, pick};

use crate::switch::{Rules, Switch};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Block {
    /// Damaged if its data has rotted, or if it is a lost mark.
    pub version: Version,
    /// The good data that a mark hides.
    pub beneath: Option<Version>,
}

impl Block {
    pub(crate) fn of(version: Version) -> Self {
        Self { version, beneath: None }
    }

    /// The version whose data an operator could still get from this copy.
    pub(crate) fn data(self) -> Option<Version> {
        if self.version.is_damaged() { self.beneath } else { Some(self.version) }
    }

    /// After a fill, even if that lowers it.
    pub(crate) fn made_equal(self, other: Self, rules: Rules) -> Self {
        if !other.version.is_damaged() {
            return other;
        }
        match self.data() {
            Some(own) if own.is_same_write(other.version) => Self::of(own),
            _ if rules.breaks(Switch::MarkDestroys) => Self::of(other.version),
            own => Self { beneath: own.filter(|&it| it != Version::UNWRITTEN).or(other.beneath), ..other },
        }
    }

    /// After a write, or any other resync.
    pub(crate) fn merged(self, other: Self, rules: Rules) -> Self {
        let is_higher = rules.rank(other.version) > rules.rank(self.version);
        if is_higher { self.made_equal(other, rules) } else { self }
    }
}

impl Rules {
    /// What versions are compared by.
    pub(crate) fn rank(self, version: Version) -> Version {
        if self.breaks(Switch::StampOnly) { Version { tag: Tag::NONE, ..version } } else { version }
    }

    pub(crate) fn pick(self, seats: [Shown; 3], incoming: Option<Version>, is_sealed: bool) -> Pick {
        let judge = |seat| match seat {
            Shown::Unknown if self.breaks(Switch::PickIgnoresDoubt) => Shown::Vacant,
            _ => seat,
        };
        pick(seats.map(judge), incoming.as_slice(), |_| is_sealed || self.breaks(Switch::NoPassingOver))
    }
}

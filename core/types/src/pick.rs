//! Which version of a block counts, when its replicas differ and some copies are damaged (damage rule). Reads and
//! resyncs both decide by [`pick`], so neither can undo what the other has settled.

use crate::{Content, Seats, Version};

/// What is known of one seat's copy of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shown {
    /// The seat has had no write that the other two lack.
    Vacant,
    /// The seat is lost, or has not answered. It may have had any write.
    Unknown,
    /// The holder has this version, but may have lost a higher one.
    Unverified(Version),
    Verified(Version),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pick {
    /// Damaged if the block has no good copy. It is then the highest version that anybody has shown.
    pub version: Version,
    /// A higher version was passed over. Its data may yet come back, so a read must outrank it with a new stamp.
    pub has_passed_over: bool,
}

/// The highest version that has a good copy, or may have been acknowledged.
///
/// A version may have been acknowledged if two seats may have stored it, or if it `is_known_acknowledged`, as every
/// version of a sealed layer is. `unseated` are the copies of other replicas, such as a move's incoming one. They can
/// supply data, but are no evidence of an acknowledgement.
pub fn pick(
    seats: Seats<Shown>,
    unseated: &[Version],
    is_known_acknowledged: impl Fn(Version) -> bool,
) -> Pick {
    let may_be_acknowledged = |version: Version| {
        seats.iter().filter(|seat| seat.may_have_had(version)).count() >= 2 || is_known_acknowledged(version)
    };
    let shown = || seats.iter().filter_map(|seat| seat.version()).chain(unseated.iter().copied());
    let highest = shown().max().unwrap_or_default();
    let best = shown().filter(|&it| it.content != Content::Damaged || may_be_acknowledged(it)).max();
    let version = best.filter(|it| it.content != Content::Damaged).unwrap_or(highest);
    Pick { version, has_passed_over: version < highest }
}

impl Shown {
    pub fn version(self) -> Option<Version> {
        match self {
            Self::Vacant | Self::Unknown => None,
            Self::Unverified(version) | Self::Verified(version) => Some(version),
        }
    }

    /// A higher version may have overwritten it.
    fn may_have_had(self, damaged: Version) -> bool {
        match self {
            Self::Vacant => false,
            Self::Unknown | Self::Unverified(_) => true,
            Self::Verified(version) => version >= damaged,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Generation, Stamp};

    /// `2` is a good copy of the second write, and `2x` a damaged one.
    fn version(text: &str) -> Version {
        let sequence = text[..1].parse().unwrap();
        let mut version = Version::UNWRITTEN;
        version.stamp = Stamp { generation: Generation(1), sequence };
        version.content = if text.ends_with('x') { Content::Damaged } else { Content::Data };
        version
    }

    fn seat(text: &str) -> Shown {
        match text {
            "vacant" => Shown::Vacant,
            "unknown" => Shown::Unknown,
            _ => text
                .strip_suffix('?')
                .map_or(Shown::Verified(version(text)), |it| Shown::Unverified(version(it))),
        }
    }

    #[test]
    fn a_damaged_version_is_passed_over_only_if_it_cannot_have_been_acknowledged() {
        let table = [
            (["2", "1", "1"], None, "2", false),
            (["2x", "2", "1"], None, "2", false),
            (["2x", "1", "1"], None, "1", true),
            (["2x", "1", "vacant"], None, "1", true),
            (["2x?", "1", "1"], None, "1", true),
            (["2x", "1", "1"], Some("2x"), "1", true),
            (["2x", "2x", "1"], None, "2x", false),
            (["2x", "1", "unknown"], None, "2x", false),
            (["2x", "1?", "1"], None, "2x", false),
            (["3x", "2x", "1"], None, "3x", false),
            (["2x", "2x", "1"], Some("2"), "2", false),
        ];
        for (seats, unseated, expected, has_passed_over) in table {
            let picked = pick(seats.map(seat), unseated.map(version).as_slice(), |_| false);
            assert_eq!(
                picked,
                Pick { version: version(expected), has_passed_over },
                "{seats:?} {unseated:?}"
            );
        }
    }

    #[test]
    fn a_version_that_is_known_to_be_acknowledged_counts_with_one_damaged_copy() {
        assert_eq!(pick(["2x", "1", "1"].map(seat), &[], |_| true).version, version("2x"));
    }
}

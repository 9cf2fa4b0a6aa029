//! Tells from a voter's log that its heartbeat was sent after this process had started (rejoin rule).
//!
//! A voter that restarts forgets the watermarks that it has heard. A delayed heartbeat from before that may show an older
//! watermark than one of those, and must not let it vouch for a drive. A heartbeat that was sent later shows no older watermark.

use paddock_types::Position;

use crate::order::Tip;

/// The entries that are known to have been made after this process started.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RecentEntries {
    /// The first position that this process installed which included its own join or return.
    returned_at: Option<Position>,
    /// The term of the latest entry that it has installed.
    term: u64,
}

impl RecentEntries {
    pub(super) fn install(&mut self, installed: Tip, has_rejoined: bool) {
        if has_rejoined {
            self.returned_at.get_or_insert(installed.position);
        }
        self.term = installed.term;
    }

    /// The log of that term's leader holds the return, so its entries from there on are later. Those of
    /// another term may be of any age, since a deposed leader's log can reach beyond that position.
    pub(super) fn contains(self, tip: Tip) -> bool {
        tip.term == self.term && self.returned_at.is_some_and(|returned_at| tip.position >= returned_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_entries_that_follow_the_return_in_the_installed_term_are_recent() {
        let tip = |term, position| Tip { term, position: Position(position) };
        let mut recent = RecentEntries::default();
        recent.install(tip(3, 9), false);
        assert!(!recent.contains(tip(3, 9)));

        recent.install(tip(3, 10), true);
        recent.install(tip(3, 12), true);
        assert!(recent.contains(tip(3, 10)) && recent.contains(tip(3, 13)));
        assert!(!recent.contains(tip(3, 9)));
        assert!(!recent.contains(tip(2, 13)) && !recent.contains(tip(4, 13)));
    }
}

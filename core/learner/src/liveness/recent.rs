//! Tells, from the log position in another voter's heartbeat, that the heartbeat was sent after this process
//! had started (rejoin rule).
//!
//! A voter that restarts forgets the store watermarks that it has heard. A heartbeat that was delayed from
//! before the restart may show an older watermark than one of those, and a drive that was rolled back would
//! pass a check against it. A heartbeat that was sent after the restart cannot show an older watermark.

use paddock_types::Position;

use crate::log::LogId;

/// The entries that are known to have been made after this process started.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RecentEntries {
    /// The first position that this process installed which included its own join or rejoin.
    rejoined_at: Option<Position>,
    /// The term of the latest entry that it has installed.
    term: u64,
}

impl RecentEntries {
    pub(super) fn install(&mut self, installed: LogId, has_rejoined: bool) {
        if has_rejoined {
            self.rejoined_at.get_or_insert(installed.position);
        }
        self.term = installed.term;
    }

    /// Whether `last` was made after this process's rejoin. The leader of the installed term has the rejoin
    /// in its log, so that leader's entries from there on are later. An entry of another term may be of any
    /// age, because a deposed leader's log can reach beyond the position of the rejoin.
    pub(super) fn contains(self, last: LogId) -> bool {
        last.term == self.term && self.rejoined_at.is_some_and(|rejoined_at| last.position >= rejoined_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_entries_that_follow_the_rejoin_in_the_installed_term_are_recent() {
        let last = |term, position| LogId { term, position: Position(position) };
        let mut recent = RecentEntries::default();
        recent.install(last(3, 9), false);
        assert!(!recent.contains(last(3, 9)));

        recent.install(last(3, 10), true);
        recent.install(last(3, 12), true);
        assert!(recent.contains(last(3, 10)) && recent.contains(last(3, 13)));
        assert!(!recent.contains(last(3, 9)));
        assert!(!recent.contains(last(2, 13)) && !recent.contains(last(4, 13)));
    }
}

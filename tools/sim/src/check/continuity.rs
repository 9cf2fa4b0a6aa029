//! What the guests of one disk name may see, however often they reconnect.
//!
//! A guest is identified by the log position at which it first opened the name, and keeps that identity through
//! reconnections and migrations. A request of its may fail. One that succeeds must not show the guest what another
//! guest has written since, an older state or another disk. A write must not succeed once another guest has written.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use paddock_types::{Generation, Position};

use super::{Anomaly, History, Rank};
use crate::guest::Value;

/// A way in which a disk changed under a guest that only reconnected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Discontinuity {
    #[error("a running guest read write {0}, which another guest has made since")]
    ChangedByAnother(u64),
    #[error("a running guest read {0:?} from a disk that had been rolled back or replaced under it")]
    ResetUnderGuest(Value),
    #[error("a guest's write was acknowledged after another guest had written the disk")]
    WroteAfterAnotherGuest,
    #[error("a guest's write was acknowledged after its disk had been rolled back or replaced")]
    WroteAfterReset,
    #[error(transparent)]
    History(#[from] Anomaly),
}

/// The record of one disk name, across every disk and guest that has had it.
#[derive(Debug, Default)]
pub(crate) struct Continuity {
    /// The log positions at which the name began to mean an empty disk again, because the disk was rolled back to
    /// an empty snapshot or removed.
    resets: BTreeSet<Position>,
    /// Each connection on which a write has taken effect, by its position, and its guest.
    changes: BTreeSet<(Position, Position)>,
    /// The history of each block since each reset, keyed by the position of the reset and the block's number.
    histories: BTreeMap<(Position, u64), History>,
    /// The connection on which each write was first sent, and its guest, by the write's tag.
    writers: BTreeMap<u64, (Position, Position)>,
}

/// One sending of a request. A write that is sent again keeps its tag, and so its data.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Attempt {
    guest: Position,
    pub(crate) tag: u64,
    pub(crate) block: u64,
    /// The tag of the latest earlier write to the block that had been acknowledged when the request was sent, or 0.
    pub(crate) acknowledged: u64,
    /// The gateway's log position when it accepted the connection that carries the request.
    connected: Position,
    /// The block's [`History::floor`] when the request was sent.
    floor: Rank,
    /// Another guest had changed the disk by then.
    is_replaced: bool,
}

impl Attempt {
    fn rank(self) -> Rank {
        rank(self.guest, self.tag)
    }
}

fn rank(guest: Position, tag: u64) -> Rank {
    Rank { generation: Generation(guest.0), tag }
}

impl Continuity {
    pub(crate) fn reset(&mut self, at: Position) {
        self.resets.insert(at);
    }

    /// An operator has accepted the loss of the blocks, so any value that one ever had may come back.
    pub(crate) fn forgive(&mut self) {
        for history in self.histories.values_mut() {
            history.forgive(&[]);
        }
    }

    pub(crate) fn send(&mut self, guest: Position, connected: Position, tag: u64, block: u64) -> Attempt {
        Attempt {
            guest,
            tag,
            block,
            acknowledged: self.history(guest, block).acknowledged_before(rank(guest, tag)),
            connected,
            floor: self.history(guest, block).floor(),
            is_replaced: self.was_changed(guest, Position(u64::MAX)),
        }
    }

    pub(crate) fn begin_write(&mut self, write: Attempt) {
        if let Entry::Vacant(first) = self.writers.entry(write.tag) {
            first.insert((write.connected, write.guest));
            self.history(write.guest, write.block).begin_write(write.rank(), Value::Tagged(write.tag));
        }
    }

    pub(crate) fn acknowledge(&mut self, write: Attempt) -> Result<(), Discontinuity> {
        if came_between(&self.resets, write) {
            return Err(Discontinuity::WroteAfterReset);
        }
        if write.is_replaced || self.was_changed(write.guest, write.connected) {
            return Err(Discontinuity::WroteAfterAnotherGuest);
        }
        self.changes.insert((write.connected, write.guest));
        Ok(self.history(write.guest, write.block).acknowledge(write.rank())?)
    }

    pub(crate) fn fail(&mut self, write: Attempt, next_tag: u64) {
        self.history(write.guest, write.block).fail(write.rank(), next_tag);
    }

    pub(crate) fn read(&mut self, read: Attempt, value: Value) -> Result<(), Discontinuity> {
        self.judge(read, value, |history| history.read(read.rank(), read.floor, value))?;
        if let Value::Tagged(tag) = value {
            self.changes.extend(self.writers.get(&tag));
        }
        Ok(())
    }

    /// Judges a read by a client that is no guest. It may see any guest's write, but nothing stale.
    pub(crate) fn inspect(&mut self, read: Attempt, value: Value) -> Result<(), Discontinuity> {
        if self.resets.last().is_some_and(|&reset| reset > read.guest) {
            return Ok(());
        }
        Ok(self.history(read.guest, read.block).allows(read.floor, value)?)
    }

    fn judge(
        &mut self,
        read: Attempt,
        value: Value,
        by_history: impl FnOnce(&mut History) -> Result<(), Anomaly>,
    ) -> Result<(), Discontinuity> {
        let verdict = match value {
            Value::Tagged(tag)
                if self.writers.get(&tag).is_some_and(|&(at, by)| by != read.guest && at > read.guest) =>
            {
                Err(Discontinuity::ChangedByAnother(tag))
            }
            _ => by_history(self.history(read.guest, read.block)).map_err(Discontinuity::from),
        };
        match verdict {
            Err(_) if came_between(&self.resets, read) => Err(Discontinuity::ResetUnderGuest(value)),
            verdict => verdict,
        }
    }

    /// Whether another guest has written, on a connection from between this guest's first open and `until`.
    fn was_changed(&self, guest: Position, until: Position) -> bool {
        self.changes.iter().any(|&(connected, by)| by != guest && guest < connected && connected <= until)
    }

    fn history(&mut self, guest: Position, block: u64) -> &mut History {
        let reset = self.resets.range(..=guest).next_back().copied().unwrap_or_default();
        self.histories.entry((reset, block)).or_default()
    }
}

/// Whether one of these events lies between the guest's first open and the connection that it now uses.
fn came_between(events: &BTreeSet<Position>, attempt: Attempt) -> bool {
    events.range(..=attempt.connected).next_back().is_some_and(|&event| event > attempt.guest)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Position = Position(10);

    /// The guest that started at `FIRST` has had write 1 acknowledged.
    fn one_guest() -> Continuity {
        let mut disk = Continuity::default();
        assert_eq!(write(&mut disk, FIRST, FIRST, 1), Ok(()));
        disk
    }

    fn write(
        disk: &mut Continuity,
        guest: Position,
        connected: Position,
        tag: u64,
    ) -> Result<(), Discontinuity> {
        let write = disk.send(guest, connected, tag, 0);
        disk.begin_write(write);
        disk.acknowledge(write)
    }

    fn read(disk: &mut Continuity, connected: Position, value: Value) -> Result<(), Discontinuity> {
        let read = disk.send(FIRST, connected, 9, 0);
        disk.read(read, value)
    }

    #[test]
    fn a_guest_that_reconnects_to_its_own_disk_goes_on() {
        let mut disk = one_guest();
        assert_eq!(read(&mut disk, Position(30), Value::Tagged(1)), Ok(()));
        assert_eq!(write(&mut disk, FIRST, Position(30), 10), Ok(()));
    }

    #[test]
    fn a_guest_that_reconnects_after_another_may_neither_write_nor_see_its_data() {
        let mut disk = one_guest();
        assert_eq!(write(&mut disk, Position(20), Position(20), 3), Ok(()));
        for connected in [FIRST, Position(30)] {
            assert_eq!(write(&mut disk, FIRST, connected, 4), Err(Discontinuity::WroteAfterAnotherGuest));
        }
        assert_eq!(read(&mut disk, Position(30), Value::Tagged(3)), Err(Discontinuity::ChangedByAnother(3)));
    }

    #[test]
    fn a_guest_that_resumes_after_another_has_only_opened_replaces_that_one() {
        let mut disk = one_guest();
        assert_eq!(write(&mut disk, FIRST, Position(30), 2), Ok(()));
        assert_eq!(
            write(&mut disk, Position(20), Position(40), 3),
            Err(Discontinuity::WroteAfterAnotherGuest)
        );
    }

    #[test]
    fn a_guest_that_reconnects_after_a_roll_back_may_neither_write_nor_see_the_older_data() {
        let mut disk = one_guest();
        disk.reset(Position(20));
        assert_eq!(
            read(&mut disk, Position(30), Value::Zero),
            Err(Discontinuity::ResetUnderGuest(Value::Zero))
        );
        assert_eq!(write(&mut disk, FIRST, Position(30), 10), Err(Discontinuity::WroteAfterReset));
    }
}

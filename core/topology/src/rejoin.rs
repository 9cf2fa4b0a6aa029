//! Judges a drive that rejoins (rejoin rule).
//!
//! Evidence that a drive has gone back can always be missing, so it only raises the alarm. Safety rests on this: a
//! drive counts at once only if it proves that it is complete.

use paddock_state_base::{Feature, Format};
use paddock_types::{DriveId, Epoch, Losses, Watermark};
use serde::{Deserialize, Serialize};

use crate::{Drive, DriveArrival, Standing, Topology};

/// A drive that a gateway has seen forget writes has no proof at its next rejoin.
pub const LOGGED_REVERTS: Feature = Feature::since(Format::FIFTH);

/// What a rejoin finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The drive lacks data that it is known to have had, or is of another history. It loses its seats.
    Behind,
    /// The drive is as the node's last process left it. It keeps its seats, and catches up.
    Proven,
    /// Nothing shows either. It keeps its seats, which become unverified.
    Unproven,
}

/// The store that held a drive's seats until the node rejoined with another. It is merely absent for as long as those
/// seats are lost, since a lost seat acknowledges nothing and no write is ruled out without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerStore {
    /// The highest watermark that the store is known to have had.
    pub(crate) watermark: Watermark,
    /// The node's last rejoin with it.
    pub(crate) rejoin_epoch: Epoch,
    was_verified: bool,
}

impl Topology {
    /// Even if the process is the same, the drive is checked: the host may have been reverted together with its
    /// memory.
    pub fn judge(&self, arrival: &DriveArrival, record: &Drive) -> Verdict {
        let found = arrival.watermark;
        // The store has recorded an earlier rejoin that the store of the last rejoin had not, so it is another copy.
        let is_other_image = record.watermark.boot < found.boot && found.boot < record.rejoin_epoch;
        if self.is_of_other_history(arrival, record)
            || is_other_image
            || !known_watermarks(arrival, record).all(|known| found.covers(known))
            || arrival.losses == Losses::All
        {
            return Verdict::Behind;
        }
        // The store has been open since the last rejoin, or its last watermark is known, or it never served. In
        // the last case the drive needs no more than it had at that rejoin, which is the logged watermark.
        let has_proof = arrival.opening == record.opening
            || arrival.proof.last.is_some_and(|last| last.boot == record.rejoin_epoch)
            || !record.is_boot_logged();
        // A forced quorum may have given up a later rejoin, of any drive or host, and uses the numbers of epochs again.
        if has_proof && record.rejoin_epoch >= self.forced_at() { Verdict::Proven } else { Verdict::Unproven }
    }

    /// Whether a store that is behind was as it is now at some time since the drive's last rejoin and its last report.
    /// The drive has held its seats ever since, so whatever has been ruled out since was outranked on a quorum.
    pub(crate) fn is_earlier_state(&self, arrival: &DriveArrival, drive: DriveId) -> bool {
        let (found, record) = (arrival.watermark, self.expect_drive(drive));
        let is_lost = |slot| self.slot(slot).and_then(|it| it.standing_of(drive)) == Some(Standing::Lost);
        (found.store, found.boot) == (record.watermark.store, record.rejoin_epoch)
            && (record.last_report.boot != found.boot || found.covers(record.last_report))
            && arrival.losses == Losses::None
            && !self.is_of_other_history(arrival, record)
            && !self.unheld_slots(drive).any(is_lost)
    }

    /// What to remember of the store that the node had before it arrived with one that is behind.
    pub(crate) fn former_store(
        &self,
        arrival: &DriveArrival,
        record: &Drive,
        was_verified: bool,
    ) -> Option<FormerStore> {
        let own = known_watermarks(arrival, record).filter(|it| it.store == record.watermark.store);
        Some(FormerStore { watermark: own.max()?, rejoin_epoch: record.rejoin_epoch, was_verified })
    }

    /// Judges the arrival as if the node had last run with the former store.
    pub(crate) fn judge_former(&self, arrival: &DriveArrival, former: FormerStore) -> Verdict {
        let found = arrival.watermark;
        // The note of a later rejoin is a replacement's, even if that was a copy of this store. It proves nothing, and
        // refutes nothing. A note of the store's own rejoin can do both.
        let last = arrival.proof.last.filter(|last| last.boot == former.rejoin_epoch);
        if found.boot != former.rejoin_epoch
            || !last.into_iter().chain([former.watermark]).all(|known| found.covers(known))
            || arrival.losses != Losses::None
            || former.rejoin_epoch < self.forced_at()
            || !self.has_had(arrival.proof.relies_on)
        {
            Verdict::Behind
        } else if former.was_verified && (last.is_some() || arrival.proof.is_closed) {
            Verdict::Proven
        } else {
            Verdict::Unproven
        }
    }

    /// Whether the store has recorded an entry, a rejoin or an epoch that this log has not had. It has then served, or
    /// deleted data, under entries that a forced quorum gave up.
    fn is_of_other_history(&self, arrival: &DriveArrival, record: &Drive) -> bool {
        let served_until = if record.state.is_present() { self.epoch().next() } else { record.left_at };
        !self.has_had(arrival.proof.relies_on)
            || arrival.watermark.boot > record.rejoin_epoch
            || arrival.proof.complete_before > served_until
    }
}

/// The watermarks that the node's store is known to have had: from the log, its own proof, and the voters.
fn known_watermarks(arrival: &DriveArrival, record: &Drive) -> impl Iterator<Item = Watermark> + use<> {
    // A store serves only after its arrival is logged, so a watermark of any other store says nothing. A
    // watermark from before the latest rejoin was judged then, and must not count against the node twice.
    let heard = arrival
        .heard_watermark
        .filter(|heard| heard.store == record.watermark.store && heard.boot == record.rejoin_epoch);
    // A note may also be of a later rejoin, which a forced quorum has given up.
    let last = arrival.proof.last.filter(|last| last.boot >= record.rejoin_epoch);
    [Some(record.watermark), last, heard].into_iter().flatten()
}

//! Quorum arithmetic: which of a slot's three seats decide.
//!
//! Every acknowledged write is on two of the three seats, and any two sets of two share a seat. So
//! whoever hears two seats sees every acknowledged write (Gifford, "Weighted voting for replicated data",
//! 1979).
//!
//! Several questions below have the same answer today. They have separate names because callers ask them for
//! different reasons, and a replica that is not a full copy would count for some and not for others. Ask the
//! question that states your reason.

use paddock_types::{DriveId, Epoch, Seats};

use crate::{Move, Pass, Seat, Standing};

/// How many of a slot's seats make a majority.
const MAJORITY: usize = ReplicaSet::COPIES / 2 + 1;

/// The drives that store one slot in one epoch, and which subsets of them are enough for what.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaSet {
    seats: Seats<(DriveId, Standing)>,
    /// The seat that a move changes, and its holder after the handover.
    next: Option<(usize, Option<DriveId>)>,
    /// The move is a [first pass](Pass::First). It ends in no handover, and so needs no joint quorum.
    is_first_pass: bool,
}

impl ReplicaSet {
    /// How many copies of each slot the cluster keeps, each in another zone.
    pub const COPIES: usize = paddock_types::SEATS;

    /// Three verified holders, and no move.
    pub fn new(holders: Seats<DriveId>) -> Self {
        Self::of(holders.map(|drive| Seat::new(drive, Epoch::default())), None)
    }

    pub(crate) fn of(seats: Seats<Seat>, moving: Option<Move>) -> Self {
        Self {
            seats: seats.map(|seat| (seat.occupant(), seat.standing)),
            next: moving.map(|moving| (moving.seat, moving.successor())),
            is_first_pass: moving.and_then(Move::pass) == Some(Pass::First),
        }
    }

    /// Whether a write may be acknowledged once these drives have stored it (quorum-write rule).
    ///
    /// In a move that takes a majority of the seats both before and after the handover (joint-quorum
    /// rule). If D replaces A, a write on only A and B would be left on B alone when A deletes its copy.
    pub fn is_write_quorum(self, has_stored: impl Fn(DriveId) -> bool) -> bool {
        self.is_joint_majority(has_stored)
    }

    /// Whether the answers of these drives are enough to decide a read or a listing (quorum-read rule): one of
    /// them has each acknowledged write, and one of them would have refused a gateway that is behind or
    /// fenced.
    pub fn is_read_quorum(self, has_answered: impl Fn(DriveId) -> bool) -> bool {
        self.is_joint_majority(has_answered)
    }

    /// Whether so many answers make no quorum, whoever they are from.
    #[inline]
    pub fn are_too_few_for_a_quorum(self, answers: usize) -> bool {
        answers < MAJORITY
    }

    /// Whether a read must write a version back before returning it, given the drives that have reported the
    /// version. Otherwise a later read could miss all of them, and return the version before.
    pub fn needs_read_repair(self, has_reported: impl Fn(DriveId) -> bool) -> bool {
        !self.is_joint_majority(has_reported)
    }

    /// Whether the copies on these drives hold every acknowledged write between them, so that the slot is
    /// neither stalled nor lost (no-silent-loss rule). An incoming replica is not a copy until the handover.
    pub fn has_enough_copies(self, has_copy: impl Fn(DriveId) -> bool) -> bool {
        is_majority(self.holders(), has_copy)
    }

    /// Whether a replica that missed writes but kept its data may serve after resyncing from these sources
    /// (catch-up rule). A write that it missed is on both other replicas, so one source is enough, even one
    /// that has left the slot since.
    pub fn can_catch_up_from(self, sources: &[DriveId]) -> bool {
        !sources.is_empty()
    }

    /// Whether a drive has every acknowledged write once it has been made equal to these drives. It takes two seats
    /// that are verified and heard, or vacant.
    pub fn can_fill_from(self, is_heard: impl Fn(DriveId) -> bool) -> bool {
        let is_known = |&(drive, standing): &(DriveId, Standing)| match standing {
            Standing::Verified => is_heard(drive),
            Standing::Vacant => true,
            Standing::Unverified | Standing::Lost => false,
        };
        self.seats.into_iter().filter(is_known).count() >= MAJORITY
    }

    /// Whether an unverified holder has every write that it has acknowledged, once it has resynced from these drives.
    /// Such a write may be on any one other seat, unless that is vacant.
    pub fn can_verify_from(self, holder: DriveId, is_heard: impl Fn(DriveId) -> bool) -> bool {
        let mut others = self.seats.into_iter().filter(|&(drive, _)| drive != holder);
        others.all(|(drive, it)| !it.may_have_had_writes() || (it.is_held() && is_heard(drive)))
    }

    /// Whether the drive's answer shows every write that it has acknowledged, together with the answers of these drives.
    /// Only an unverified holder that has not resynced needs those.
    pub fn is_backed(self, drive: DriveId, has_answered: impl Fn(DriveId) -> bool) -> bool {
        !self.seats.contains(&(drive, Standing::Unverified)) || self.can_verify_from(drive, has_answered)
    }

    /// Whether the drive holds a seat beside an unverified one, and so may have the last copy of a write.
    pub fn is_needed_to_verify(self, drive: DriveId) -> bool {
        self.holders().contains(&Some(drive))
            && self.seats.iter().any(|&(other, standing)| other != drive && standing == Standing::Unverified)
    }

    /// Every drive that a write is sent to, and so every drive that may have a write that was never
    /// acknowledged.
    pub fn every_replica(self) -> impl Iterator<Item = DriveId> {
        self.holders().into_iter().flatten().chain(self.next.and_then(|(_, incoming)| incoming))
    }

    /// Whether these drives include [every replica](Self::every_replica). Only their answers can show that no
    /// write of a dead gateway is hidden anywhere (unclean-disk rule), or that no good copy of a block is
    /// left. No answers can show that while a seat is lost, since its drive may be put back.
    pub fn is_every_replica(self, is_included: impl Fn(DriveId) -> bool) -> bool {
        self.seats.iter().all(|&(_, standing)| standing != Standing::Lost)
            && self.every_replica().all(is_included)
    }

    /// Whether a write cannot have been acknowledged, given how many replicas may ever have stored it. The
    /// caller must count each replica that it has not heard, or that may have lost data, as one that may
    /// have.
    pub fn was_never_acknowledged(self, possible_copies: usize) -> bool {
        possible_copies < MAJORITY
    }

    fn holders(self) -> Seats<Option<DriveId>> {
        self.seats.map(|(drive, standing)| standing.is_held().then_some(drive))
    }

    #[inline]
    fn is_joint_majority(self, counts: impl Fn(DriveId) -> bool) -> bool {
        let held = self.seats.iter().filter(|&&(drive, standing)| standing.is_held() && counts(drive));
        held.count() >= MAJORITY && (self.next.is_none() || self.is_majority_after_handover(&counts))
    }

    #[cold]
    fn is_majority_after_handover(self, counts: &dyn Fn(DriveId) -> bool) -> bool {
        let after_handover = |(seat, holder): (usize, Option<DriveId>)| {
            let mut holders = self.holders();
            holders[seat] = holder;
            holders
        };
        self.is_first_pass || self.next.map(after_handover).is_none_or(|next| is_majority(next, counts))
    }
}

fn is_majority(holders: Seats<Option<DriveId>>, counts: impl Fn(DriveId) -> bool) -> bool {
    holders.into_iter().flatten().filter(|&drive| counts(drive)).count() >= MAJORITY
}

#[cfg(test)]
mod tests {
    use Standing::{Lost, Unverified, Vacant, Verified};

    use super::*;

    /// Every subset of the drives. The seats are those of A, B and C, and D is the only other drive.
    const SUBSETS: [&str; 16] =
        ["", "A", "B", "C", "D", "AB", "AC", "AD", "BC", "BD", "CD", "ABC", "ABD", "ACD", "BCD", "ABCD"];
    const TWO_OF_ABC: &str = "AB AC BC";

    type Question = fn(ReplicaSet, &dyn Fn(DriveId) -> bool) -> bool;

    fn drive(name: char) -> DriveId {
        paddock_types::NodeId(name.into()).drive(1)
    }

    /// `next` is who has the seat of A after the move, if there is one.
    fn set(standings: [Standing; 3], next: Option<Option<char>>) -> ReplicaSet {
        let seats = [0, 1, 2].map(|seat| (drive(['A', 'B', 'C'][seat]), standings[seat]));
        ReplicaSet { seats, is_first_pass: false, next: next.map(|incoming| (0, incoming.map(drive))) }
    }

    /// The sets that the question accepts, and of which it accepts no part.
    fn least(replicas: ReplicaSet, question: Question) -> Vec<&'static str> {
        let accepts = |subset: &str| question(replicas, &|id| subset.chars().any(|it| drive(it) == id));
        let is_least = |subset: &&str| subset.chars().all(|it| !accepts(&subset.replace(it, "")));
        SUBSETS.into_iter().filter(|subset| accepts(subset)).filter(is_least).collect()
    }

    #[test]
    fn each_question_needs_exactly_these_nodes() {
        let quorums: [Question; 3] = [
            |set, drives| set.is_write_quorum(drives),
            |set, drives| set.is_read_quorum(drives),
            |set, drives| !set.needs_read_repair(drives),
        ];
        let others: [Question; 3] = [
            |set, drives| set.can_fill_from(drives),
            |set, drives| set.can_verify_from(drive('B'), drives),
            |set, drives| set.is_every_replica(drives),
        ];
        // The seat of A and its move; a quorum; a fill's sources, what verifies B, and every replica.
        let table = [
            (Verified, None, TWO_OF_ABC, [TWO_OF_ABC, "AC", "ABC"]),
            (Verified, Some(Some('D')), "BC ABD ACD", [TWO_OF_ABC, "AC", "ABCD"]),
            (Verified, Some(None), "BC", [TWO_OF_ABC, "AC", "ABC"]),
            (Unverified, None, TWO_OF_ABC, ["BC", "AC", "ABC"]),
            (Vacant, None, "BC", ["B C", "C", "BC"]),
            (Vacant, Some(Some('A')), "BC", ["B C", "C", "ABC"]),
            (Lost, None, "BC", ["BC", "", ""]),
            (Lost, Some(Some('A')), "BC", ["BC", "", ""]),
        ];
        for (standing, next, quorum, answers) in table {
            let replicas = set([standing, Verified, Verified], next);
            for (question, answer) in
                quorums.map(|it| (it, quorum)).into_iter().chain(others.into_iter().zip(answers))
            {
                assert_eq!(least(replicas, question).join(" "), answer, "{standing:?}, {next:?}");
            }
        }
    }

    #[test]
    fn every_read_quorum_meets_every_write_quorum_across_the_start_and_end_of_a_move() {
        for (standing, next) in Standing::ALL.into_iter().flat_map(|it| [(it, None), (it, Some('D'))]) {
            let (before, during) =
                [None, Some(next)].map(|next| set([standing, Verified, Verified], next)).into();
            let mut after = before;
            after.seats[0] = next.map_or((drive('A'), Vacant), |incoming| (drive(incoming), Verified));
            for (written, read) in [(before, before), (before, during), (during, before), (during, after)] {
                for writers in least(written, |set, drives| set.is_write_quorum(drives)) {
                    for readers in least(read, |set, drives| set.is_read_quorum(drives)) {
                        assert!(writers.chars().any(|it| readers.contains(it)), "{writers} {readers}");
                    }
                }
            }
        }
    }

    /// A write is on two seats. Of those, a lost one shows it to nobody and an unverified one may not. If one is vacant,
    /// the write is on both others.
    #[test]
    fn a_fill_and_a_verification_hear_every_write_whatever_the_seats_count_for() {
        let all = Standing::ALL.into_iter();
        let triples = all.flat_map(|a| Standing::ALL.map(|b| Standing::ALL.map(|c| [a, b, c]))).flatten();
        for standings in triples.filter(|it| it.iter().filter(|&&it| it == Vacant).count() < 2) {
            let standing = |name: char| standings["ABC".find(name).expect("a seat")];
            let replicas = set(standings, None);
            for pair in TWO_OF_ABC.split(' ').filter(|pair| pair.chars().all(|it| standing(it) != Vacant)) {
                for heard in least(replicas, |set, drives| set.can_fill_from(drives)) {
                    let shows = |it| heard.contains(it) && standing(it) == Verified;
                    assert!(pair.chars().any(shows), "{standings:?}: a fill from {heard} misses {pair}");
                }
                for heard in least(replicas, |set, drives| set.can_verify_from(drive('B'), drives)) {
                    let shows = |it| heard.contains(it) && standing(it).is_held();
                    assert!(
                        pair.chars().any(shows),
                        "{standings:?}: B resyncs from {heard}, and misses {pair}"
                    );
                }
            }
        }
    }

    #[test]
    fn one_source_is_enough_for_a_catch_up_and_one_copy_is_not_enough_for_an_acknowledgement() {
        let set = set([Verified; 3], None);
        assert!(!set.can_catch_up_from(&[]) && set.can_catch_up_from(&[drive('B')]));
        assert_eq!([0, 1, 2, 3].map(|copies| set.was_never_acknowledged(copies)), [true, true, false, false]);
    }
}

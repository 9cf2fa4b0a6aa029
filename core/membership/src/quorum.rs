//! Quorum arithmetic: the only place that knows that a slot has three replicas, and that two of them decide.
//!
//! Every acknowledged write is on two of the three replicas, and any two sets of two share a replica. So
//! whoever hears two replicas sees every acknowledged write (Gifford, "Weighted voting for replicated data",
//! 1979).
//!
//! Several questions below have the same answer today. They have separate names because callers ask them for
//! different reasons, and a replica that is not a full copy would count for some and not for others. Ask the
//! question that states your reason. Whether a node is present, trusted or verified is the caller's to
//! decide, in the predicate.

use paddock_types::NodeId;

/// How many of a slot's replicas make a majority.
const MAJORITY: usize = ReplicaSet::COPIES / 2 + 1;

/// The nodes that store one slot in one epoch, and which subsets of them are enough for what.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaSet {
    /// The replicas that have the slot's data. In a move they include the outgoing replica.
    current: [NodeId; Self::COPIES],
    replacement: Option<Replacement>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Replacement {
    outgoing: NodeId,
    incoming: NodeId,
}

impl ReplicaSet {
    /// How many copies of each slot the cluster keeps, each in another zone.
    pub const COPIES: usize = 3;

    /// The replicas of a slot that is not moving, or whose move does not matter to the question.
    pub fn new(current: [NodeId; Self::COPIES]) -> Self {
        Self { current, replacement: None }
    }

    /// The same slot while `incoming` is being backfilled to replace `outgoing`.
    pub fn with_move(self, outgoing: NodeId, incoming: NodeId) -> Self {
        Self { replacement: Some(Replacement { outgoing, incoming }), ..self }
    }

    /// Whether a write may be acknowledged once these nodes have stored it (quorum-write rule).
    ///
    /// In a move that takes a majority of the replicas both before and after the handover (joint-quorum
    /// rule). If D replaces A, a write on only A and B would be left on B alone when A deletes its copy.
    pub fn is_write_quorum(self, has_stored: impl Fn(NodeId) -> bool) -> bool {
        self.is_joint_majority(has_stored)
    }

    /// Whether the answers of these nodes are enough to decide a read or a listing (quorum-read rule): one of
    /// them has each acknowledged write, and one of them would have refused a gateway that is behind or
    /// fenced.
    pub fn is_read_quorum(self, has_answered: impl Fn(NodeId) -> bool) -> bool {
        self.is_joint_majority(has_answered)
    }

    /// Whether a read must write a version back before returning it, given the nodes that have reported the
    /// version. Otherwise a later read could miss all of them, and return the version before.
    pub fn needs_read_repair(self, has_reported: impl Fn(NodeId) -> bool) -> bool {
        !self.is_joint_majority(has_reported)
    }

    /// Whether the copies on these nodes hold every acknowledged write between them, so that the slot is
    /// neither stalled nor lost (no-silent-loss rule). An incoming replica is not a copy until the handover.
    pub fn has_enough_copies(self, has_copy: impl Fn(NodeId) -> bool) -> bool {
        is_majority(self.current, has_copy)
    }

    /// Whether a replica that missed writes but kept its data may serve after resyncing from these sources
    /// (catch-up rule). A write that it missed is on both other replicas, so one source is enough, even one
    /// that has left the slot since.
    pub fn can_catch_up_from(self, sources: &[NodeId]) -> bool {
        !sources.is_empty()
    }

    /// Whether `replica`, which has lost data, is whole again after resyncing from these sources (rejoin
    /// rule). A write that it acknowledged and lost may be on either other replica alone, so it needs both.
    pub fn can_rebuild_from(self, replica: NodeId, is_source: impl Fn(NodeId) -> bool) -> bool {
        self.can_backfill_from(|node| node != replica && is_source(node))
    }

    /// Whether a node that starts empty has every acknowledged write after resyncing from these sources
    /// (joint-quorum rule). Only the current replicas count.
    pub fn can_backfill_from(self, is_source: impl Fn(NodeId) -> bool) -> bool {
        is_majority(self.current, is_source)
    }

    /// Every node that a write is sent to, and so every node that may have a write that was never
    /// acknowledged.
    pub fn every_replica(self) -> impl Iterator<Item = NodeId> {
        self.current.into_iter().chain(self.replacement.map(|replacement| replacement.incoming))
    }

    /// Whether these nodes include [every replica](Self::every_replica). Only their answers can show that no
    /// write of a dead gateway is hidden anywhere (unclean-disk rule), or that no good copy of a block is
    /// left.
    pub fn is_every_replica(self, is_included: impl Fn(NodeId) -> bool) -> bool {
        self.every_replica().all(is_included)
    }

    /// Whether a write cannot have been acknowledged, given how many replicas may ever have stored it. The
    /// caller must count each replica that it has not heard, or that may have lost data, as one that may
    /// have.
    pub fn was_never_acknowledged(self, possible_copies: usize) -> bool {
        possible_copies < MAJORITY
    }

    fn is_joint_majority(self, counts: impl Fn(NodeId) -> bool) -> bool {
        let after_handover = |Replacement { outgoing, incoming }| {
            self.current.map(|node| if node == outgoing { incoming } else { node })
        };
        is_majority(self.current, &counts)
            && self.replacement.map(after_handover).is_none_or(|next| is_majority(next, &counts))
    }
}

fn is_majority(replicas: [NodeId; ReplicaSet::COPIES], counts: impl Fn(NodeId) -> bool) -> bool {
    replicas.into_iter().filter(|&node| counts(node)).count() >= MAJORITY
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every subset of the nodes. The replicas are A, B and C, and in a move D replaces A.
    const SUBSETS: [&str; 16] =
        ["", "A", "B", "C", "D", "AB", "AC", "AD", "BC", "BD", "CD", "ABC", "ABD", "ACD", "BCD", "ABCD"];
    const TWO_OF_ABC: &str = "AB AC BC ABC ABD ACD BCD ABCD";
    const JOINT: &str = "BC ABC ABD ACD BCD ABCD";

    type Question = fn(ReplicaSet, &dyn Fn(NodeId) -> bool) -> bool;

    fn node(name: char) -> NodeId {
        NodeId(name.into())
    }

    fn at_rest() -> ReplicaSet {
        ReplicaSet::new(['A', 'B', 'C'].map(node))
    }

    fn moving() -> ReplicaSet {
        at_rest().with_move(node('A'), node('D'))
    }

    fn accepted(replicas: ReplicaSet, question: Question) -> Vec<&'static str> {
        let is_accepted = |subset: &&str| question(replicas, &|id| subset.chars().any(|it| node(it) == id));
        SUBSETS.into_iter().filter(is_accepted).collect()
    }

    #[test]
    fn each_question_accepts_exactly_these_sets_of_nodes() {
        let table: [(&str, Question, &str, &str); 7] = [
            ("write", |set, nodes| set.is_write_quorum(nodes), TWO_OF_ABC, JOINT),
            ("read", |set, nodes| set.is_read_quorum(nodes), TWO_OF_ABC, JOINT),
            ("no read repair", |set, nodes| !set.needs_read_repair(nodes), TWO_OF_ABC, JOINT),
            ("copies", |set, nodes| set.has_enough_copies(nodes), TWO_OF_ABC, TWO_OF_ABC),
            ("backfill", |set, nodes| set.can_backfill_from(nodes), TWO_OF_ABC, TWO_OF_ABC),
            (
                "rebuild B",
                |set, nodes| set.can_rebuild_from(node('B'), nodes),
                "AC ABC ACD ABCD",
                "AC ABC ACD ABCD",
            ),
            ("every replica", |set, nodes| set.is_every_replica(nodes), "ABC ABCD", "ABCD"),
        ];
        for (name, question, when_at_rest, when_moving) in table {
            assert_eq!(accepted(at_rest(), question).join(" "), when_at_rest, "{name}, at rest");
            assert_eq!(accepted(moving(), question).join(" "), when_moving, "{name}, in a move");
        }
    }

    #[test]
    fn every_read_quorum_meets_every_write_quorum_across_the_start_and_end_of_a_move() {
        let handed_over = ReplicaSet::new(['D', 'B', 'C'].map(node));
        let (before, during) = (at_rest(), moving());
        for (written, read) in [(before, before), (before, during), (during, before), (during, handed_over)] {
            for writers in accepted(written, |set, nodes| set.is_write_quorum(nodes)) {
                for readers in accepted(read, |set, nodes| set.is_read_quorum(nodes)) {
                    let is_replica = |it| read.every_replica().any(|replica| replica == node(it));
                    assert!(
                        writers.chars().any(|it| readers.contains(it) && is_replica(it)),
                        "{writers} {readers}"
                    );
                }
            }
        }
    }

    #[test]
    fn one_source_is_enough_for_a_catch_up_and_one_copy_is_not_enough_for_an_acknowledgement() {
        for set in [at_rest(), moving()] {
            assert!(!set.can_catch_up_from(&[]) && set.can_catch_up_from(&[node('B')]));
            assert_eq!(
                [0, 1, 2, 3].map(|copies| set.was_never_acknowledged(copies)),
                [true, true, false, false]
            );
        }
    }
}

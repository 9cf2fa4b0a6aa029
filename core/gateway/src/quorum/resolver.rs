//! Weighs the answers to a read: which version wins, and what must be written before it is returned (quorum-read and unclean-disk rules).

use std::collections::BTreeSet;
use std::ptr;

use paddock_membership::ReplicaSet;
use paddock_types::{Blocks, BlocksBuilder, Content, Generation, NodeId, Stamp, Version};
use smallvec::SmallVec;

/// What each replica has said of one range of blocks, all under one epoch.
#[derive(Debug, Default)]
pub(crate) struct ReadResolver {
    answers: SmallVec<[(NodeId, Blocks); 3]>,
}

/// What a read found.
#[derive(Debug)]
pub(crate) struct ReadResult {
    /// The winning version of each block, with its data if that was wanted. It is damaged if no replica
    /// that has answered has a good copy.
    pub blocks: Blocks,
    /// One for each block, or none at all if every block is settled.
    pub repairs: Vec<ReadRepair>,
    /// The winners that were never acknowledged: every replica has caught up and answered, and only one has them.
    pub orphans: Vec<Stamp>,
    /// A replica that was not heard may have the last copy of a later write, if a drive lost the other unnoticed.
    /// A read accepts that risk (promise 7). A discard does not, because that write would come back and undo it.
    pub may_be_stale: bool,
}

/// What makes sure that no later read contradicts this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadRepair {
    None,
    /// Less than a write quorum has reported the winner (quorum-read rule).
    WriteBack,
    /// A replica that was not heard may have a higher stamp from a dead writer. A fresh one buries it (unclean-disk rule).
    Restamp,
    /// The same for a lone write that was heard of, and is worthless.
    UndoOrphan,
}

/// What the answers are held against.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadPolicy<'a> {
    pub replicas: ReplicaSet,
    pub with_data: bool,
    /// A winner of an earlier generation than this must be rewritten.
    pub restamp_before: Option<Generation>,
    /// A winner of an earlier generation than this was sealed, and so is on a write quorum already. Replicas
    /// refuse such a stamp from a gateway, and one that lacks it gets it by a resync.
    pub sealed_before: Generation,
    /// Every replica has caught up and answered.
    pub all_are_current: bool,
    /// See [`ReadResult::may_be_stale`].
    pub may_be_stale: bool,
    /// Only once every replica has answered, only for a read that may draw a stamp or settles nothing, and only if
    /// no replica is suspected of a rollback.
    pub undo: Option<OrphanUndo<'a>>,
}

/// A winner that only one of all the replicas has can be buried under the value that it would have replaced.
///
/// Keeping it is the safer choice, for its second copy may be on a disk that was rolled back too little to
/// notice. So it is buried only if it is damaged, or is one of the writes that this gateway has `abandoned`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OrphanUndo<'a> {
    pub abandoned: &'a BTreeSet<Stamp>,
}

#[derive(Debug)]
pub(crate) enum Resolution {
    Decided(ReadResult),
    /// These replicas have a winning version whose data nobody has sent.
    NeedsData(SmallVec<[NodeId; 4]>),
}

impl ReadResolver {
    pub(crate) fn record(&mut self, node: NodeId, blocks: Blocks) {
        self.forget(node);
        self.answers.push((node, blocks));
    }

    pub(crate) fn forget(&mut self, node: NodeId) {
        self.answers.retain(|(earlier, _)| *earlier != node);
    }

    pub(crate) fn has_heard(&self, node: NodeId) -> bool {
        self.answers.iter().any(|(heard, _)| *heard == node)
    }

    /// Must not be called before a read quorum has answered.
    pub(crate) fn resolve(&self, policy: ReadPolicy) -> Resolution {
        assert!(
            policy.replicas.is_read_quorum(|node| self.has_heard(node)),
            "resolved a read without a quorum"
        );
        match self.unanimous(policy) {
            Some(blocks) => Resolution::Decided(ReadResult {
                blocks: blocks.clone(),
                repairs: Vec::new(),
                orphans: Vec::new(),
                may_be_stale: policy.may_be_stale,
            }),
            None => self.resolve_each_block(policy),
        }
    }

    /// The common case, which copies nothing.
    fn unanimous(&self, policy: ReadPolicy) -> Option<&Blocks> {
        let mut answers = self.answers.iter().map(|(_, blocks)| blocks);
        let chosen = answers.clone().find(|blocks| !policy.with_data || blocks.is_complete())?;
        let settled = |version: Version| version.content != Content::Damaged && !policy.must_restamp(version);
        let has_other_data = |blocks: &Blocks| {
            !ptr::eq(blocks, chosen) && !blocks.data.is_empty() && blocks.data != chosen.data
        };
        let agreed = answers.all(|blocks| blocks.spans == chosen.spans && !has_other_data(blocks));
        (agreed && chosen.spans.iter().all(|span| settled(span.version))).then_some(chosen)
    }

    fn resolve_each_block(&self, policy: ReadPolicy) -> Resolution {
        let range = self.answers[0].1.range();
        let mut copies: Vec<_> = self.answers.iter().map(|(node, blocks)| (*node, blocks.iter())).collect();
        let (mut found, mut repairs, mut orphans) = (BlocksBuilder::new(range.start), Vec::new(), Vec::new());
        for _ in range.iter() {
            let said: SmallVec<[_; 4]> = copies
                .iter_mut()
                .filter_map(|(node, blocks)| blocks.next().map(|(_, version, data)| (*node, version, data)))
                .collect();
            let versions = || said.iter().map(|&(_, version, _)| version);
            let highest = versions().max().expect("answers cover the range");
            let restored =
                policy.undo.and_then(|undo| undo.version_to_restore(policy.replicas, highest, versions()));
            let (is_undone, winner) = (restored.is_some(), restored.unwrap_or(highest));
            let agreeing = || said.iter().filter(|&&(_, version, _)| version == winner);
            // Only a gateway that lies gives one stamp to different data. A reconciliation picks the same copy (reconciliation rule).
            let data = agreeing().filter_map(|&(_, _, data)| data).max().filter(|_| policy.with_data);
            if policy.with_data && winner.has_data() && data.is_none() {
                return Resolution::NeedsData(agreeing().map(|&(node, ..)| node).collect());
            }
            found.push(winner, data);
            if policy.all_are_current && policy.replicas.was_never_acknowledged(agreeing().count()) {
                orphans.push(winner.stamp);
            }
            repairs.push(if policy.must_restamp(winner) {
                ReadRepair::Restamp
            } else if is_undone {
                ReadRepair::UndoOrphan
            } else if winner.stamp.generation < policy.sealed_before
                || !policy.replicas.needs_read_repair(|node| agreeing().any(|&(agrees, ..)| agrees == node))
            {
                ReadRepair::None
            } else {
                ReadRepair::WriteBack
            });
        }
        if repairs.iter().all(|&repair| repair == ReadRepair::None) {
            repairs.clear();
        }
        Resolution::Decided(ReadResult {
            blocks: found.finish(),
            repairs,
            orphans,
            may_be_stale: policy.may_be_stale,
        })
    }
}

impl OrphanUndo<'_> {
    /// The version under which to bury `highest`, if any. Good data is never given up for a damaged copy,
    /// which may even be the second copy of the same write.
    fn version_to_restore(
        self,
        replicas: ReplicaSet,
        highest: Version,
        versions: impl Iterator<Item = Version> + Clone,
    ) -> Option<Version> {
        let is_orphan =
            replicas.was_never_acknowledged(versions.clone().filter(|&version| version == highest).count());
        let below = versions.filter(|&version| version != highest).max();
        let is_worthless = highest.content == Content::Damaged || self.abandoned.contains(&highest.stamp);
        below.filter(|below| is_orphan && is_worthless && below.content != Content::Damaged)
    }
}

impl ReadPolicy<'_> {
    fn must_restamp(self, winner: Version) -> bool {
        self.restamp_before.is_some_and(|generation| winner.stamp.generation < generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_orphan_write_is_never_undone_to_a_damaged_copy() {
        let version =
            |sequence, content| Version { stamp: Stamp { generation: Generation(1), sequence }, content };
        let orphan = version(2, Content::Data);
        let abandoned = &BTreeSet::from([orphan.stamp]);
        let replicas = ReplicaSet::new([1, 2, 3].map(NodeId));
        let version_to_restore = |below| {
            OrphanUndo { abandoned }.version_to_restore(
                replicas,
                orphan,
                [orphan, below, Version::UNWRITTEN].into_iter(),
            )
        };

        assert_eq!(version_to_restore(version(1, Content::Data)), Some(version(1, Content::Data)));
        assert_eq!(version_to_restore(version(1, Content::Damaged)), None);
        assert_eq!(version_to_restore(version(2, Content::Damaged)), None);
    }
}

//! A survey finds the blocks of a layer whose highest version is not on a quorum yet, by hearing every replica. It
//! serves the consistency check of a top layer, and the reconciliation of a sealed one.
//!
//! A read of two replicas may miss such a version today, and find it tomorrow. Once there is none, every quorum gives
//! the same answer, whatever lower versions are left. A version names its data, so no data need be compared.
//!
//! No replica need have caught up, or be verified. A resync only passes on what some holder has, and all are heard. A
//! drive whose seat is vacant is no replica: it returns by a fill, which lets none of its own versions in.

use std::collections::BTreeMap;

use paddock_gateway_types::Context;
use paddock_types::{BlockRange, Blocks, BlocksBuilder, DriveId, ObjectIndex, Version};
use paddock_wire::{IndexPage, ObjectPage, Reply, ReplyBody, RequestBody, Target};

use crate::quorum::call::QuorumCall;
use crate::quorum::tracker::ReplicaTracker;

#[derive(Debug)]
pub struct Survey {
    pub call: QuorumCall,
    target: Target,
    subject: Subject,
    pages: Vec<(DriveId, ObjectPage)>,
    copies: Vec<(DriveId, Blocks)>,
}

#[derive(Clone, Copy, Debug)]
pub enum Subject {
    /// The digests of the slot's objects, from this one on.
    Objects(ObjectIndex),
    /// The versions of one object's blocks.
    Blocks(ObjectIndex),
}

#[derive(Debug)]
pub enum Unsettled {
    /// These objects may have such blocks.
    Objects(IndexPage),
    /// The highest version of each such block. The others are unwritten here.
    Blocks(Blocks),
}

impl Survey {
    pub fn new(call: QuorumCall, target: Target, subject: Subject) -> Self {
        Self { call, target, subject, pages: Vec::new(), copies: Vec::new() }
    }

    pub fn accept(&mut self, cx: &Context, drive: DriveId, reply: Reply) {
        self.call.accept(cx, drive, reply, |answer| match (self.subject, answer) {
            (Subject::Objects(from), ReplyBody::Objects(page)) => {
                page.next.is_none_or(|next| next > from).then(|| self.pages.push((drive, page)))
            }
            (Subject::Blocks(_), ReplyBody::Blocks(blocks) | ReplyBody::NotResynced(blocks)) => {
                (blocks.range() == BlockRange::OBJECT).then(|| self.copies.push((drive, blocks)))
            }
            _ => None,
        });
    }

    /// Sends whatever requests are needed now, and returns the result once every replica has answered.
    pub fn advance(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) -> Option<Unsettled> {
        let (replicas, target, slot) = (self.call.replicas(), self.target, self.call.slot_id());
        let is_enough = |counts: &dyn Fn(DriveId) -> bool| {
            replicas.is_every_replica(counts) && replicas.is_read_quorum(counts)
        };
        if is_enough(&|drive| self.call.has_answered(drive)) {
            return Some(match self.subject {
                Subject::Objects(_) => Unsettled::Objects(self.unsettled_objects()),
                Subject::Blocks(_) => Unsettled::Blocks(self.unsettled_blocks()),
            });
        }
        // Only an epoch can bring the missing replica, or take its seat. The others would then have to be asked again.
        if is_enough(&|drive| cx.view.is_present(drive)) {
            self.call.ask_all(cx, tracker, |_| match self.subject {
                Subject::Objects(from) => RequestBody::ObjectDigests { target, slot, from },
                Subject::Blocks(index) => RequestBody::Read {
                    target,
                    index,
                    range: BlockRange::OBJECT,
                    with_data: false,
                    since: None,
                },
            });
        }
        None
    }

    /// The most digests that one replica has sent.
    pub fn listed_objects(&self) -> usize {
        self.pages.iter().map(|(_, page)| page.objects.len()).max().unwrap_or(0)
    }

    /// An object is settled if its digest is equal on a quorum, and on every replica that has it.
    fn unsettled_objects(&self) -> IndexPage {
        let next = self.pages.iter().filter_map(|(_, page)| page.next).min();
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (drive, page) in &self.pages {
            for &(index, digest) in
                page.objects.iter().filter(|&&(index, _)| next.is_none_or(|next| index < next))
            {
                copies.entry(index).or_default().push((*drive, digest));
            }
        }
        copies.retain(|_, copies| {
            copies.iter().any(|&(_, digest)| digest != copies[0].1)
                || self
                    .call
                    .replicas()
                    .needs_read_repair(|drive| copies.iter().any(|&(has_it, _)| has_it == drive))
        });
        IndexPage { objects: copies.into_keys().collect(), next }
    }

    /// A damaged copy counts, since a read that meets it goes on to the others.
    fn unsettled_blocks(&self) -> Blocks {
        let copies =
            Vec::from_iter(self.copies.iter().map(|(drive, it)| (*drive, Vec::from_iter(it.versions()))));
        let mut unsettled = BlocksBuilder::new(0);
        for block in BlockRange::OBJECT.iter().map(usize::from) {
            let highest = copies.iter().map(|(_, versions)| versions[block]).max().unwrap_or_default();
            let has_it = |drive| {
                copies.iter().any(|(it, versions)| *it == drive && versions[block].is_same_write(highest))
            };
            unsettled.push(
                if self.call.replicas().needs_read_repair(has_it) { highest } else { Version::UNWRITTEN },
                None,
            );
        }
        unsettled.finish()
    }
}

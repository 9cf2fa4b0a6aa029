//! Lists the objects that exist in one slot of a chain, so that only those need be read.
//!
//! Every acknowledged write is on a write quorum, so the union of the lists of a read quorum misses no
//! object.

use std::collections::BTreeMap;
use std::task::Poll;

use paddock_gateway_types::Context;
use paddock_membership::MemberState;
use paddock_types::{DriveId, Generation, ObjectIndex};
use paddock_wire::{IndexPage, Reply, ReplyBody, RequestBody, Target};

use crate::quorum::call::QuorumCall;
use crate::quorum::tracker::ReplicaTracker;

#[derive(Debug)]
pub struct Listing {
    pub call: QuorumCall,
    target: Target,
    from: ObjectIndex,
    since: Option<Generation>,
    answers: BTreeMap<DriveId, ReplicaList>,
}

/// One replica's latest answer.
#[derive(Debug)]
struct ReplicaList {
    page: IndexPage,
    caught_up: bool,
}

impl Listing {
    pub fn new(call: QuorumCall, target: Target, from: ObjectIndex) -> Self {
        Self { call, target, from, since: None, answers: BTreeMap::new() }
    }

    /// Lets the replicas leave out the objects that have only stamps of generations before this one.
    pub fn since(self, since: Option<Generation>) -> Self {
        Self { since, ..self }
    }

    pub fn accept(&mut self, cx: &Context, drive: DriveId, reply: Reply) {
        let fits = |answer| match answer {
            ReplyBody::Listed { page, caught_up } if page.next.is_none_or(|next| next > self.from) => {
                Some(ReplicaList { page, caught_up })
            }
            _ => None,
        };
        if let Some(list) = self.call.accept(cx, drive, reply, fits) {
            self.answers.insert(drive, list);
        }
    }

    /// Sends whatever requests are needed now, and returns one page of the list once enough replicas have
    /// answered.
    pub fn advance(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) -> Option<IndexPage> {
        if self.has_heard_enough(cx) {
            return Some(self.union());
        }
        // A replica that was still catching up may have finished by the time that it is asked again.
        for (&drive, _) in self.answers.iter().filter(|(_, list)| !list.caught_up) {
            self.call.reopen_later(cx, drive);
        }
        self.ask(cx, tracker);
        None
    }

    /// As [`Self::advance`], for a guest. It gives up where it would have to wait for a fault to end, since reads may get on
    /// all the same: a replica that is catching up answers them object by object.
    pub(crate) fn attempt(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
    ) -> Poll<Option<IndexPage>> {
        if self.rules_out_others(cx, |drive| self.answers.get(&drive).is_some_and(|list| list.caught_up)) {
            return Poll::Ready(Some(self.union()));
        }
        if self.may_succeed(cx, tracker) {
            self.ask(cx, tracker);
        }
        // Trying to send is what marks a silent replica as down.
        if self.may_succeed(cx, tracker) { Poll::Pending } else { Poll::Ready(None) }
    }

    fn may_succeed(&self, cx: &Context, tracker: &ReplicaTracker) -> bool {
        self.rules_out_others(cx, |drive| match self.answers.get(&drive) {
            Some(list) => list.caught_up,
            None => tracker.may_answer(cx, drive) && !self.call.has_refused(drive),
        })
    }

    /// Whether no read can find an object that these replicas lack. An unclean disk may have an orphan write on any one
    /// replica (unclean-disk rule).
    fn rules_out_others(&self, cx: &Context, counts: impl Fn(DriveId) -> bool) -> bool {
        let is_unclean = self
            .target
            .fencing_token()
            .is_some_and(|it| cx.view.disk(it.disk).is_none_or(|disk| disk.unclean));
        let replicas = self.call.replicas();
        replicas.is_read_quorum(&counts) && (!is_unclean || replicas.is_every_replica(&counts))
    }

    fn ask(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) {
        let (&Self { target, from, since, .. }, slot) = (&*self, self.call.slot_id());
        self.call.ask_all(cx, tracker, |_| RequestBody::List { target, slot, from, since });
    }

    /// A replica that has not caught up may lack a write that it once acknowledged (catch-up rule), so its
    /// list counts only when no other replica is left to hear. It must count then, because a full replica may
    /// never catch up. An unverified replica counts only
    /// together with every other holder (rejoin rule).
    fn has_heard_enough(&self, cx: &Context) -> bool {
        let has_caught_up = |drive| self.answers.get(&drive).is_some_and(|list| list.caught_up);
        self.call.replicas().is_read_quorum(has_caught_up) || self.has_heard_all_that_remain(cx)
    }

    /// Whether a read quorum has answered, and every other replica too unless it is out.
    fn has_heard_all_that_remain(&self, cx: &Context) -> bool {
        let is_out = |drive| cx.view.drive(drive).is_none_or(|record| record.state == MemberState::Out);
        let is_backed = |drive| {
            self.answers.contains_key(&drive)
                && self.call.replicas().is_backed(drive, |it| self.answers.contains_key(&it))
        };
        self.call.replicas().is_read_quorum(is_backed)
            && self
                .call
                .replicas()
                .every_replica()
                .all(|drive| self.answers.contains_key(&drive) || is_out(drive))
    }

    /// The union of the replicas' pages, cut off where the shortest ends. Beyond that, one replica's objects
    /// are unknown.
    fn union(&self) -> IndexPage {
        let next = self.answers.values().filter_map(|list| list.page.next).min();
        let listed = self.answers.values().flat_map(|list| list.page.objects.iter().copied());
        let mut objects: Vec<_> = listed.filter(|&index| next.is_none_or(|next| index < next)).collect();
        objects.sort_unstable();
        objects.dedup();
        IndexPage { objects, next }
    }
}

//! A quorum write, and the room for it (quorum-write rule).
//!
//! No data leaves before a write quorum has room for it, so a full cluster refuses a write whole, and
//! leaves nothing on a minority that a later read would need space to settle. Nearly always the replicas
//! have said, with their last answers, that they have plenty. Only otherwise are they asked first.

use bytes::Bytes;
use paddock_membership::{Format, MemberState};
use paddock_types::{Allowance, Blocks, LayerId, NodeId, ObjectIndex};
use paddock_wire::{FencingToken, Refusal, Reply, ReplyBody, RequestBody, WriteKind};
use smallvec::SmallVec;

use crate::context::Context;
use crate::quorum::call::Round;
use crate::quorum::tracker::Links;

#[derive(Debug)]
pub(crate) struct Writing {
    pub round: Round,
    pub write: Write,
    stage: Stage,
}

#[derive(Debug)]
pub(crate) struct Write {
    pub fence: FencingToken,
    pub index: ObjectIndex,
    pub blocks: Blocks,
    pub cause: Cause,
}

/// Why something is written, which decides what it may do about a full replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    Guest,
    /// A read cannot end without it, so it may have this much if there is no ordinary room.
    Remedy(Allowance),
    /// A read brings an acknowledged write to a replica that missed it. It can end without that.
    Repair,
    Transfer(LayerId),
}

#[derive(Debug)]
enum Stage {
    /// Nothing has been sent but the versions.
    Asking(Allowance),
    /// The replicas that had room are held to it, even if that takes some of their reserve.
    Storing { had_room: SmallVec<[NodeId; 4]> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Written {
    OnQuorum,
    /// There is no room.
    Nowhere,
    /// There was less room than it seemed, as when something else fills a store's file system.
    PerhapsOnMinority,
}

impl Writing {
    pub(crate) fn new(cx: &Context, round: Round, write: Write) -> Self {
        // Zeroes ask for room too, because their stamps may need a new record or page of a table.
        let stage = match write.cause {
            _ if cx.view.format() >= Format::ROOM => Stage::Asking(Allowance::Ordinary),
            Cause::Remedy(_) => Stage::Storing { had_room: round.slot.all_replicas().collect() },
            _ => Stage::Storing { had_room: SmallVec::new() },
        };
        Self { round, write, stage }
    }

    pub(crate) fn accept(&mut self, cx: &Context, node: NodeId, mut reply: Reply) {
        // A read can end without its repair, so it does not wait until a replica has space.
        // Nor does it wait for room to settle blocks, because it may use the reserve, or find them settled when it
        // starts again. A store cannot tell the zeroes of such a write from a discard, which does wait.
        let seeks_room = matches!((self.write.cause, &self.stage), (Cause::Remedy(_), Stage::Asking(_)));
        if (self.write.cause == Cause::Repair || seeks_room)
            && reply.answer == ReplyBody::Refused(Refusal::AwaitsSpace)
        {
            reply.answer = ReplyBody::Refused(Refusal::Full);
        }
        self.round.accept(cx, node, reply, |answer| answer.is_done().then_some(()));
    }

    /// Asks whoever must be asked now. `None` until the write is decided.
    pub(crate) fn advance(&mut self, cx: &mut Context, links: &mut Links) -> Option<Written> {
        match self.stage {
            Stage::Asking(allowance) => self.find_room(cx, links, allowance),
            Stage::Storing { .. } => self.store(cx, links),
        }
    }

    fn find_room(&mut self, cx: &mut Context, links: &mut Links, allowance: Allowance) -> Option<Written> {
        // A read does not wait for a replica that has room and is silent.
        let is_awaited = |node| self.write.cause == Cause::Guest || links.may_answer(cx, node);
        let has_room =
            |&node: &NodeId| links.has_plenty(node) && is_awaited(node) || self.round.has_answered(node);
        let had_room: SmallVec<_> = self.round.slot.all_replicas().filter(has_room).collect();
        if self.round.replicas().is_write_quorum(|node| had_room.contains(&node)) {
            return self.enter(cx, links, Stage::Storing { had_room });
        }
        let is_refused = self.is_refused(cx, links);
        if is_refused && allowance != self.most_allowed() {
            return self.enter(cx, links, Stage::Asking(self.most_allowed()));
        }
        let ask = |allowance| {
            let Write { fence, index, ref blocks, cause } = self.write;
            let versions = Blocks { start: blocks.start, spans: blocks.spans.clone(), data: Bytes::new() };
            RequestBody::Room { fence, index, versions, kind: cause.kind(false), allowance }
        };
        if is_refused {
            self.round.restart(links);
            self.round.ask_all(cx, links, |_| ask(None));
            return Some(Written::Nowhere);
        }
        self.round.ask_all(cx, links, |_| ask(Some(allowance)));
        None
    }

    fn store(&mut self, cx: &mut Context, links: &mut Links) -> Option<Written> {
        if self.round.replicas().is_write_quorum(|node| self.round.has_answered(node)) {
            self.round.leave_stragglers(cx, links);
            return Some(Written::OnQuorum);
        }
        if self.is_refused(cx, links) {
            return Some(Written::PerhapsOnMinority);
        }
        let Write { fence, index, ref blocks, cause } = self.write;
        // If a replica that had room has fallen silent since, a remedy needs another to take its place. So does a
        // guest's write in a slot that is nearly full, where it would have been refused had that been known.
        let is_let_down = (matches!(cause, Cause::Remedy(_))
            || cause == Cause::Guest && self.is_nearly_full(cx, links))
            && !self
                .round
                .replicas()
                .is_write_quorum(|node| self.had_room(node) && links.may_answer(cx, node));
        let expected: SmallVec<[_; 4]> =
            self.round.slot.all_replicas().filter(|&node| is_let_down || self.had_room(node)).collect();
        let kind = |node| cause.kind(expected.contains(&node));
        self.round.ask_all(cx, links, |node| RequestBody::Write {
            fence,
            index,
            blocks: blocks.clone(),
            kind: kind(node),
        });
        None
    }

    /// The most that the write may ask for, once there is no ordinary room.
    fn most_allowed(&self) -> Allowance {
        match self.write.cause {
            Cause::Guest | Cause::Repair => Allowance::Ordinary,
            Cause::Remedy(most) if self.round.slot.moving.is_none() => most,
            // In a move, every block may be short of a quorum.
            Cause::Remedy(_) | Cause::Transfer(_) => Allowance::HalfReserve,
        }
    }

    /// Whether no replica of the slot is known to have plenty of room.
    fn is_nearly_full(&self, cx: &Context, links: &Links) -> bool {
        cx.view.format() >= Format::ROOM && !self.round.slot.all_replicas().any(|node| links.has_plenty(node))
    }

    fn had_room(&self, node: NodeId) -> bool {
        matches!(&self.stage, Stage::Storing { had_room } if had_room.contains(&node))
    }

    /// Whether the full replicas leave no quorum that is worth waiting for.
    fn is_refused(&self, cx: &Context, links: &Links) -> bool {
        let round = &self.round;
        let is_awaited = |node| match (self.write.cause, &self.stage) {
            (Cause::Repair, _) | (Cause::Remedy(_) | Cause::Transfer(_), Stage::Asking(_)) => {
                links.may_answer(cx, node)
            }
            // The absent replica is probably full too, and the write would hold up reads of its blocks for nothing.
            (Cause::Guest, Stage::Asking(_)) if self.is_nearly_full(cx, links) => links.may_answer(cx, node),
            // A replica that may yet return is waited for, because a reboot must cause no error.
            _ => cx.view.member(node).is_some_and(|member| member.state != MemberState::Out),
        };
        round.slot.all_replicas().any(|node| round.is_full(node))
            && !round.replicas().is_write_quorum(|node| !round.is_full(node) && is_awaited(node))
    }

    fn enter(&mut self, cx: &mut Context, links: &mut Links, stage: Stage) -> Option<Written> {
        self.round.restart(links);
        self.stage = stage;
        self.advance(cx, links)
    }
}

impl Cause {
    fn kind(self, is_expected: bool) -> WriteKind {
        match self {
            Self::Transfer(into) => WriteKind::Transfer(into),
            _ if is_expected => WriteKind::Expected,
            _ => WriteKind::Ordinary,
        }
    }
}

//! Feeds gateways: sends each its excerpt of the state, and the outcomes of its proposals (excerpt rule).
//!
//! Any node answers a gateway that asks, with or without a quorum. The [shipper](crate::shipper) says when a
//! subscriber is due a push.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use paddock_learner::applied::{AppliedEntry, AppliedState};
use paddock_learner::codec::{budget, size_of};
use paddock_learner::log::Log;
use paddock_learner::message::{Contents, Excerpt, ExcerptRequest, Ordered, Statement};
use paddock_learner::proposer::{MAX_IN_FLIGHT, checksum};
use paddock_learner::{MAX_MESSAGE_BYTES, Outbox};
use paddock_membership::{Cut, Cutter, PartId, Place, Proposal, ProposalId, Refusal, patch};
use paddock_types::{GatewayId, Peer, Position, Time};

use crate::shipper::SUBSCRIPTION_TIMEOUT;

/// A gateway chooses what it asks for, and how often. So it is charged this for each byte that is encoded or sent for
/// it, which is some three times what that takes, and it waits once it owes more than [`MAX_DEBT`].
const COST_PER_BYTE: Duration = Duration::from_nanos(40);
const MAX_DEBT: Duration = Duration::from_secs(1);
/// A push for which no I/O waits stops at this debt already, so that an epoch finds credit left.
const MAX_DEBT_WITHOUT_HURRY: Duration = Duration::from_millis(250);
/// Readers are served in the order of their debts. A first excerpt costs many times as much as an epoch does, and when a
/// voter dies many need one at once. So it is queued as if its reader had this debt, and the others' epochs go ahead.
const DEBT_OF_NEW_READERS: Duration = Duration::from_millis(100);
/// Looking at a proposal or at a part's id is charged as this many bytes.
const BYTES_PER_LOOK: usize = 8;
/// After this much work the feeder pauses, so that the driver sends what it has and hears the other voters.
const BURST_BYTES: usize = 512 << 10;
const PAUSE: Duration = Duration::from_micros(200);
/// Room for what a message has beside its excerpt.
const ENVELOPE_BYTES: usize = 1024;
/// What the list of an excerpt's parts and the new ones may take together. The rest is for the outcomes of proposals.
const MAX_CONTENTS_BYTES: usize = MAX_MESSAGE_BYTES / 16 * 15;

pub(crate) struct Feeder {
    batch_bytes: usize,
    /// Only while there are readers.
    cutter: Option<Cutter>,
    readers: BTreeMap<GatewayId, Reader>,
    /// The readers that are owed an excerpt, each after the time from which it may have that.
    due: BTreeSet<(Time, GatewayId)>,
    /// The work since the last pause, and when that ends.
    burst: (usize, Time),
    /// When to look for readers that have stopped asking.
    sweep_at: Time,
    /// For each entry of the log that this process has applied, the proposals that were refused, by their places in it.
    refusals: BTreeMap<Position, BTreeMap<usize, Refusal>>,
}

#[derive(Default)]
struct Reader {
    /// Its last request, as it would be now if all that was sent since has arrived.
    request: ExcerptRequest,
    /// The sum of that request's parts.
    total: PartId,
    /// The bundles among those parts that this node has made, and among the parts before: a request may have crossed
    /// the last push.
    bundles: BTreeMap<PartId, (Place, Bytes)>,
    awaited: BTreeSet<ProposalId>,
    /// Its place in [`Feeder::due`].
    turn: Option<Time>,
    /// It is forgotten then, unless it asks again.
    until: Time,
    /// By then it has paid for the work so far.
    paid_at: Time,
    /// Until its first excerpt is cut, it comes after the readers that have paid by then.
    queued_behind: Time,
}

impl Feeder {
    pub(crate) fn new(batch_bytes: usize) -> Self {
        let (cutter, readers, due, burst, refusals) = Default::default();
        Self { batch_bytes, cutter, readers, due, burst, sweep_at: Time::NEVER, refusals }
    }

    pub(crate) fn ask(&mut self, now: Time, gateway: GatewayId, mut request: ExcerptRequest) {
        let new = || Reader { queued_behind: now + DEBT_OF_NEW_READERS, ..Reader::default() };
        let reader = self.readers.entry(gateway).or_insert_with(new);
        request.subjects.truncate(ExcerptRequest::MAX_SUBJECTS);
        reader.awaited = request.awaited.drain(..).take(MAX_IN_FLIGHT).collect();
        reader.set_parts(mem::take(&mut request.parts));
        reader.request = ExcerptRequest { parts: mem::take(&mut reader.request.parts), ..request };
        reader.until = now + SUBSCRIPTION_TIMEOUT;
        self.sweep_at = self.sweep_at.min(reader.until);
        self.push_to(now, gateway, true);
    }

    pub(crate) fn push_to(&mut self, now: Time, gateway: GatewayId, is_urgent: bool) {
        let Some(reader) = self.readers.get_mut(&gateway) else { return };
        let must_wait = !is_urgent && reader.paid_at > now + MAX_DEBT_WITHOUT_HURRY;
        let credit = if must_wait { MAX_DEBT_WITHOUT_HURRY } else { MAX_DEBT };
        let turn =
            Time::ZERO + (reader.paid_at.max(reader.queued_behind) - Time::ZERO).saturating_sub(credit);
        if reader.turn.is_none_or(|earlier| turn < earlier) {
            if let Some(earlier) = reader.turn.replace(turn) {
                self.due.remove(&(earlier, gateway));
            }
            self.due.insert((turn, gateway));
        }
    }

    pub(crate) fn proposed(&mut self, gateway: GatewayId, proposals: &[Proposal]) {
        if let Some(Reader { awaited, .. }) = self.readers.get_mut(&gateway) {
            // The gateway may have had the outcomes of all the earlier ones from another node.
            let room = 2 * MAX_IN_FLIGHT - awaited.len();
            awaited.extend(proposals.iter().map(|proposal| proposal.id).take(room));
        }
    }

    pub(crate) fn installed(&mut self, entries: &[AppliedEntry]) {
        for AppliedEntry { entry, outcomes } in entries {
            let refused =
                outcomes.iter().enumerate().filter_map(|(nth, (_, it))| Some((nth, it.clone().err()?)));
            self.refusals.insert(entry.position, refused.collect());
        }
    }

    pub(crate) fn poll(&mut self, now: Time, applied: &AppliedState, log: &Log, outbox: &mut Outbox) {
        self.refusals.extract_if(..=log.base(), |_, _| true).for_each(drop);
        // The burst itself took longer than a pause, so that is timed from the next poll.
        if self.burst.0 >= BURST_BYTES {
            self.burst = (0, now + PAUSE);
        }
        while let Some(&(at, gateway)) = self.due.first()
            && at.max(self.burst.1) <= now
            && self.burst.0 < BURST_BYTES
        {
            self.due.pop_first();
            self.burst.0 += self.feed(now, gateway, applied, log, outbox);
        }
        if self.due.is_empty() {
            self.burst.0 = 0;
        } else if self.burst.0 >= BURST_BYTES {
            self.burst.1 = now + PAUSE;
        }
        if now >= self.sweep_at {
            self.sweep(now);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due.first().map_or(self.sweep_at, |&(at, _)| at.max(self.burst.1).min(self.sweep_at))
    }

    /// Returns the work.
    fn feed(
        &mut self,
        now: Time,
        gateway: GatewayId,
        applied: &AppliedState,
        log: &Log,
        outbox: &mut Outbox,
    ) -> usize {
        let Some(reader) = self.readers.get_mut(&gateway) else { return 0 };
        reader.turn = None;
        let (state, ExcerptRequest { position, epoch, .. }) = (applied.state(), &reader.request);
        let (position, mut work) = (*position, 0);
        let mut excerpt = Excerpt {
            id: applied.last_id(),
            follows: Some(position).filter(|&it| it >= log.base() && it > Position(0)),
            past_epoch: applied.digest_of(*epoch).map(|digest| (*epoch, digest)),
            contents: Contents::None,
            ordered: Vec::new(),
        };
        // A gateway that is ahead learns only that this node answers.
        if position <= state.position() {
            let cutter = self.cutter.get_or_insert_with(|| Cutter::new(state));
            cutter.follow(state);
            let (cut, cutting) = cutter.cut(gateway, &reader.request.subjects);
            let Some(cut) = cut else {
                reader.charge(now, cutting);
                self.push_to(now, gateway, true);
                return cutting;
            };
            reader.queued_behind = Time::ZERO;
            (excerpt.contents, work) = (reader.contents(&cut, self.batch_bytes), cutting);
            (reader.request.position, reader.request.epoch) = (state.position(), state.epoch());
            for (&position, refusals) in self.refusals.range(position.next()..) {
                let Some(entry) = log.get(position).filter(|_| !reader.awaited.is_empty()) else { break };
                work += entry.proposals.len() * BYTES_PER_LOOK;
                for (nth, Proposal { id, event }) in entry.proposals.iter().enumerate() {
                    if reader.awaited.remove(id) {
                        let outcome = refusals.get(&nth).cloned().map_or(Ok(()), Err);
                        excerpt.ordered.push(Ordered { id: *id, event: checksum(event), position, outcome });
                    }
                }
            }
        }
        let bytes = size_of(&excerpt);
        work += bytes + reader.request.subjects.len() * BYTES_PER_LOOK;
        reader.charge(now, work);
        if bytes + ENVELOPE_BYTES <= MAX_MESSAGE_BYTES {
            outbox.send(Peer::Gateway(gateway), Statement::Excerpt(Box::new(excerpt)));
        } else {
            tracing::warn!(
                gateway = state.host_name(gateway),
                "a gateway has too many disks to be told of them"
            );
        }
        work
    }

    fn sweep(&mut self, now: Time) {
        for (gateway, _) in self.readers.extract_if(.., |_, it| it.until.max(it.paid_at) <= now) {
            if let Some(cutter) = &mut self.cutter {
                cutter.forget(gateway);
            }
        }
        self.sweep_at = now + SUBSCRIPTION_TIMEOUT;
        if self.readers.is_empty() {
            (self.cutter, self.sweep_at) = (None, Time::NEVER);
        }
    }
}

impl Reader {
    fn charge(&mut self, now: Time, work: usize) {
        self.paid_at = self.paid_at.max(now) + COST_PER_BYTE * u32::try_from(work).unwrap_or(u32::MAX);
    }

    fn set_parts(&mut self, parts: BTreeSet<PartId>) {
        self.bundles.retain(|id, _| parts.contains(id) || self.request.parts.contains(id));
        (self.total, self.request.parts) = (PartId::sum(parts.iter().copied()), parts);
    }

    /// What takes the gateway to this excerpt, or nearer to it.
    fn contents(&mut self, cut: &Cut, batch_bytes: usize) -> Contents {
        let all = Vec::from_iter(cut.parts().map(|(&id, _)| id));
        let total = PartId::sum(all.iter().copied());
        let contents = if total == self.total {
            Contents::Same(total)
        } else {
            // An excerpt is of use only once it is whole, and parts keep changing. So each message must carry many.
            let room = MAX_CONTENTS_BYTES.saturating_sub(all.len() * size_of(&total));
            let (mut fits, mut is_whole) = (budget(room.min(4 * batch_bytes)), true);
            let fitting = self.lacking(cut).take_while(|(_, bytes)| {
                is_whole = fits(bytes.len());
                is_whole
            });
            let (sent, new): (Vec<_>, _) = fitting.unzip();
            self.set_parts(if is_whole {
                all.iter().copied().collect()
            } else {
                self.request.parts.iter().copied().chain(sent).collect()
            });
            Contents::Listed { all, new }
        };
        for (id, place, bytes) in cut.bundles().filter(|(id, ..)| self.request.parts.contains(id)) {
            self.bundles.entry(id).or_insert_with(|| (place, bytes.clone()));
        }
        contents
    }

    /// The parts that the gateway lacks, each with what to send for it. The patches come first, since a gateway that is
    /// being sent a large excerpt drops a bundle that is out of date.
    fn lacking(&self, cut: &Cut) -> impl Iterator<Item = (PartId, Bytes)> {
        let held = self.bundles.iter().filter(|(id, _)| self.request.parts.contains(id));
        let bases = BTreeMap::from_iter(held.map(|(&id, (place, bytes))| (*place, (id, &bytes[..]))));
        let with_base = |(&id, bytes)| {
            (id, bytes, Place::of(Bytes::as_ref(bytes)).and_then(|it| bases.get(&it).copied()))
        };
        let mut lacking =
            Vec::from_iter(cut.parts().filter(|(id, _)| !self.request.parts.contains(id)).map(with_base));
        lacking.sort_by_key(|(_, _, base)| base.is_none());
        lacking
            .into_iter()
            .map(|(id, bytes, base)| (id, base.map_or_else(|| bytes.clone(), |base| patch(base, bytes))))
    }
}

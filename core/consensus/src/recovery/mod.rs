//! The voter-recovery rule: a process that has just started may have an old disk, and so may have forgotten a vote or an
//! acknowledgement. It takes no part in Raft until one of these has **cleared** it:
//!
//! 1. It has installed a proposal of its own. A majority ordered that without it and after it started,
//!    so it has everything that was ever committed with its help, and no candidate that it voted for can win.
//! 2. Nobody leads, and it has heard enough other voters to have met every majority. It asks twice. The
//!    first answers show the highest term that it can have voted in, the **fence**: one above theirs.
//!    The second come from voters that have moved up to the fence, so that no leader who remembers a
//!    forgotten acknowledgement can add to their logs. It then votes only above the fence, and only for
//!    a log as new as their newest, the **floor**. A change of voters at the end of any of these logs
//!    may have been committed, so it must also have met every majority of the voters that would follow.
//!    A voter that has stopped counts as heard if a attester has its **last words**, and this disk seems sound.
//! 3. A attester saw it stop, and its disk covers the watermark that it had then (see `attester`).
//! 4. An operator vouches for it. Or it is the only voter, its file is sound, and all its contacts have answered:
//!    a founder's old file does not know that there are other voters by now, but they do.
//!
//! The last two can be wrong about the disk, so the newest log that it has heard of gets a **head start**.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::{Intent, Session, State};
use paddock_types::{NodeId, Time};

use crate::attester::sightings::{LastWords, Sighting};
use crate::message::{Inquiry, Statement, Testimony};
use crate::order::{LogWatermark, Order, Tip};
use crate::output::Outbox;
use crate::voters::majority;
use crate::{Config, Output, Role};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// A testimony stays true, but the voter that gave it may be gone, and its log with it.
const FRESH_FOR: Duration = Duration::from_secs(2);
/// The weaker ways wait this long, so that whoever knows better can speak first.
const OBJECTIONS: Duration = Duration::from_millis(300);
/// Enough for several elections. It must end, since the voter with the newest log may never stand.
const HEAD_START: Duration = Duration::from_secs(3);
/// A voter that is cleared on trust skips up to so many terms. If it begins a second history, they give that away.
const LONGEST_LEAP: u64 = 1 << 16;

pub(crate) struct Restart {
    me: NodeId,
    session: Session,
    /// Those of other nodes.
    contacts: BTreeSet<String>,
    /// The watermark on the disk at the start.
    found: LogWatermark,
    whole: bool,
    /// Until then the weaker ways wait.
    objections_until: Time,
    ask_at: Time,
    /// The voters that the testimonies and the fence are about.
    voters: Vec<NodeId>,
    /// Those, and any that may have been seated since.
    asked: BTreeSet<NodeId>,
    testimonies: BTreeMap<NodeId, Account>,
    fence: Option<u64>,
    /// A voter has heard, or the log holds, a later watermark than the disk has.
    refuted: bool,
    vouched_until: Time,
    /// The operator vouched for it while it waited for a floor. Lost disks pass a floor on, so no log may reach it.
    is_overruled: bool,
    /// When a floor that is only a head start is dropped.
    head_start_until: Option<Time>,
}

/// A testimony as it was heard, with what came along.
pub(crate) struct Account {
    pub(crate) at: Time,
    pub(crate) testimony: Testimony,
    pub(crate) coming_voters: Option<Vec<NodeId>>,
    pub(crate) last_words: LastWords,
}

impl Restart {
    pub(crate) fn new(
        me: NodeId,
        config: &Config,
        found: LogWatermark,
        whole: bool,
        state: &State,
        now: Time,
    ) -> Self {
        let is_own =
            |contact: &String| matches!(&config.role, Role::Node { address, .. } if address == contact);
        let contacts: BTreeSet<_> =
            config.contacts.iter().filter(|contact| !is_own(contact)).cloned().collect();
        let alone = contacts.is_empty() && state.members().nth(1).is_none();
        Self {
            me,
            session: config.session,
            contacts,
            found,
            whole,
            objections_until: if alone { now } else { now + OBJECTIONS },
            ask_at: now,
            voters: Vec::new(),
            asked: BTreeSet::new(),
            testimonies: BTreeMap::new(),
            fence: None,
            refuted: false,
            vouched_until: Time::ZERO,
            is_overruled: false,
            head_start_until: None,
        }
    }

    /// False from when the disk is known to have lost something until it has caught up.
    pub(crate) fn is_whole(&self) -> bool {
        self.whole
    }

    pub(crate) fn testify(
        &self,
        now: Time,
        inquiry: Inquiry,
        order: &mut Order,
        sighting: Option<Sighting>,
    ) -> Testimony {
        let has_leader = order.leader(now).is_some();
        if let Some(fence) = inquiry.fence.filter(|_| !has_leader) {
            order.raise_term(fence);
        }
        let watermark = match order.unmet_floor() {
            _ if self.whole => Some(order.watermark()),
            // The floor is as new as anything that the lost disk had acknowledged.
            floor => floor.map(|tip| LogWatermark { tip, ..order.watermark() }),
        };
        Testimony { session: inquiry.session, position: order.committed(), watermark, has_leader, sighting }
    }

    pub(crate) fn hear(&mut self, from: NodeId, heard: Account) {
        let Testimony { session, sighting, .. } = heard.testimony;
        if session == self.session && (self.asked.contains(&from) || self.is_sole()) {
            self.refuted |= sighting.is_some_and(|sighting| !self.found.covers(sighting.watermark));
            self.testimonies.insert(from, heard);
        }
    }

    /// The disk is old, whatever a attester says.
    pub(crate) fn refute(&mut self) {
        self.refuted = true;
    }

    pub(crate) fn force_quorum(&mut self, now: Time) {
        self.vouched_until = now + FRESH_FOR;
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, order: &mut Order, outbox: &mut Outbox) {
        if self.head_start_until.take_if(|until| now >= *until).is_some() {
            order.set_floor(Tip::default());
        }
        if order.is_voter() && !(order.is_cleared() && order.unmet_floor().is_none()) {
            if !state.voters().eq(self.voters.iter().copied()) {
                (self.voters, self.fence, self.ask_at) = (state.voters().collect(), None, now);
                self.testimonies.clear();
            }
            for (_, removed) in state.members().filter(|(_, member)| member.intent == Intent::Remove) {
                self.contacts.remove(&removed.address);
            }
            self.testimonies.retain(|_, heard| now - heard.at < FRESH_FOR);
            let voter_plans = self.voter_plans(order);
            self.asked = voter_plans.iter().flatten().copied().filter(|&voter| voter != self.me).collect();
            self.judge(now, order, &voter_plans);
            self.ask(now, order, outbox);
        } else {
            self.ask_at = Time::NEVER;
            self.voters.clear();
            self.asked.clear();
        }
        self.whole |= order.is_cleared() && order.unmet_floor().is_none();
    }

    pub(crate) fn deadline(&self) -> Time {
        self.ask_at
    }

    fn ask(&mut self, now: Time, order: &Order, outbox: &mut Outbox) {
        if now >= self.ask_at {
            self.ask_at = now + ASK_EVERY;
            let inquiry = Inquiry { session: self.session, fence: self.fence, position: order.committed() };
            for &voter in &self.asked {
                outbox.tell(voter, Statement::Inquiry(inquiry));
            }
            for address in self.contacts.iter().filter(|_| self.is_sole()) {
                outbox.push(Output::Contact {
                    address: address.clone(),
                    message: Statement::Inquiry(inquiry).into(),
                });
            }
        }
    }

    /// The voters as installed, and as they may have become with this one among them.
    fn voter_plans(&self, order: &Order) -> Vec<Vec<NodeId>> {
        let heard = self.testimonies.values().filter_map(|heard| heard.coming_voters.clone());
        let coming = heard.chain(order.coming_voters());
        coming
            .filter(|voters| voters.len() > 1 && voters.contains(&self.me))
            .chain([self.voters.clone()])
            .collect()
    }

    /// What the attesters say for the voters that cannot speak. It rests on clocks, so it is only a second choice.
    fn last_words(&self, order: &Order) -> LastWords {
        let are_needed = !order.is_cleared() && self.whole && !self.refuted && !self.is_witnessed();
        let all = self.testimonies.values().filter(|_| are_needed).flat_map(|heard| &heard.last_words);
        all.filter(|(voter, _)| !self.testimonies.contains_key(voter))
            .map(|(&voter, &watermark)| (voter, watermark))
            .collect()
    }

    /// Whether the others that have reached `term`, or stopped, meet every majority of each seating.
    fn has_met(&self, voter_plans: &[Vec<NodeId>], last_words: &LastWords, term: u64) -> bool {
        let watermark_of = |voter| self.testimonies.get(voter).map(|heard| heard.testimony.watermark);
        voter_plans.iter().all(|voters| {
            let watermarks: Vec<_> = voters.iter().filter_map(watermark_of).collect();
            let stopped = voters.iter().filter(|voter| last_words.contains_key(voter)).count();
            let reached = watermarks.iter().flatten().filter(|watermark| watermark.term >= term).count();
            // A node with a lost disk that does not know of its voter will never have more to say.
            let is_all_said = *voters != self.voters
                && watermarks.len() + 1 == voters.len()
                && reached == watermarks.iter().flatten().count();
            reached + stopped > voters.len() - majority(voters.len()) || is_all_said
        })
    }

    fn judge(&mut self, now: Time, order: &mut Order, voter_plans: &[Vec<NodeId>]) {
        // With a leader the first way is open. A voter that is ahead may know of other voters than these.
        if self.testimonies().any(|testimony| testimony.has_leader || testimony.position > order.committed())
        {
            return;
        }
        let last_words = self.last_words(order);
        let terms = self.watermarks().chain(last_words.values().copied()).map(|watermark| watermark.term);
        let fence = terms.fold(order.watermark().term, u64::max) + 1;
        if self.fence.is_none() && !order.is_cleared() && self.has_met(voter_plans, &last_words, 0) {
            (self.fence, self.ask_at) = (Some(fence), now);
        }
        self.is_overruled = order.is_cleared()
            && (now < self.vouched_until || self.is_overruled && self.head_start_until.is_some());
        let is_met = |&fence: &u64| !self.is_overruled && self.has_met(voter_plans, &last_words, fence);
        if let Some(fence) = self.fence.filter(is_met) {
            let fenced =
                self.watermarks().filter(|watermark| watermark.term >= fence).chain(last_words.into_values());
            let floor = fenced.map(|watermark| watermark.tip).max().expect("at least one is needed");
            self.head_start_until = None;
            if order.is_cleared() {
                order.set_floor(floor);
            } else {
                order.clear(now, fence, floor);
            }
        } else if now < self.vouched_until || (!order.is_cleared() && self.is_vouched_for(now)) {
            self.vouched_until = Time::ZERO;
            self.head_start_until.get_or_insert(now + HEAD_START);
            let leap = if order.is_cleared() { 0 } else { self.session.0 % LONGEST_LEAP };
            order.clear(
                now,
                fence + leap,
                self.watermarks().map(|watermark| watermark.tip).max().unwrap_or_default(),
            );
        }
    }

    fn is_vouched_for(&self, now: Time) -> bool {
        let is_unopposed = self.is_sole() && self.testimonies.len() >= self.contacts.len();
        // Rot can cut a founder's file back to when it was the only voter, so that too needs a whole disk.
        self.whole && now >= self.objections_until && (self.is_witnessed() || is_unopposed)
    }

    fn is_witnessed(&self) -> bool {
        let saw_stop = |testimony: &Testimony| testimony.sighting.is_some_and(|sighting| sighting.stopped);
        !self.refuted && self.testimonies().any(saw_stop)
    }

    fn is_sole(&self) -> bool {
        self.voters.len() == 1
    }

    fn testimonies(&self) -> impl Iterator<Item = &Testimony> {
        self.testimonies.values().map(|heard| &heard.testimony)
    }

    fn watermarks(&self) -> impl Iterator<Item = LogWatermark> {
        self.testimonies().filter_map(|testimony| testimony.watermark)
    }
}

//! A model of the revert checks (rejoin rule): a node that is reverted with its memory, its trail, and three grantors.
//!
//! It visits every state with up to three heartbeats and checks, one snapshot and one revert. Every message arrives at any time
//! and any number of times, and the answers to one may be held up until after the revert. The promise is that the node serves
//! no new link if a majority has heard a heartbeat that it has forgotten.
//!
//! It leaves out the comparison of the clocks, the watermarks, and grantors that restart or change.

use clap::ValueEnum;

use crate::search::visit_all;

const MAX_MESSAGES: usize = 3;

/// Breaks one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Flaw {
    /// One grantor's answer is enough.
    OneAnswer,
    /// A link is served after a check that is older than its first request.
    EarlierCheck,
    /// An answer counts by the time that it names, although the node does not remember that check.
    ForgottenCheck,
    /// A grantor takes a heartbeat's id although the trail does not cover the one that it has.
    GrantorForgets,
    /// The node compares only the numbers of the ids.
    ComparesNumbers,
}

/// A heartbeat's number, and which message it was. No two messages leave in the same microsecond of the node's clock.
type Id = (u8, usize);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Trail {
    answered: u8,
    unanswered: Vec<Id>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    /// The messages that it remembers. Their count is its clock.
    sent: Vec<usize>,
    trail: Trail,
}

/// A heartbeat has a trail, and a check none.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Message {
    sent: usize,
    trail: Option<Trail>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    node: Node,
    snapshot: Option<Node>,
    /// The node's clock just after the revert, when a link's first request comes.
    first_request: Option<usize>,
    messages: Vec<Message>,
    kept: [Id; 3],
    /// The message whose answers are held up, and the ids that they name.
    held_up: Option<(usize, [Id; 3])>,
    /// For each grantor, the latest time of a message that it has answered since the revert.
    checked: [usize; 3],
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Heartbeat,
    Check,
    Deliver {
        grantor: usize,
        nth: usize,
        is_heard: bool,
    },
    /// The latest message reaches all grantors, and their answers are held up.
    HoldUp,
    LateAnswer {
        grantor: usize,
    },
    /// A majority's answers let the node drop its oldest id.
    DropId,
    Snapshot,
    Revert,
}

/// Returns the number of states, or the steps that break the promise.
pub fn explore(flaw: Option<Flaw>) -> Result<usize, String> {
    visit_all(World::default(), World::steps, |world, step| world.take(step, &|it| flaw == Some(it)))
}

impl Trail {
    fn covers(&self, id: Id) -> bool {
        id.0 <= self.answered || self.unanswered.contains(&id)
    }

    fn last_number(&self) -> u8 {
        self.unanswered.last().map_or(self.answered, |id| id.0)
    }
}

impl World {
    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let mut steps = vec![Heartbeat, Check, HoldUp, DropId, Snapshot, Revert];
        for grantor in 0..self.kept.len() {
            steps.push(LateAnswer { grantor });
            for nth in 0..self.messages.len() {
                steps.extend([true, false].map(|is_heard| Deliver { grantor, nth, is_heard }));
            }
        }
        steps
    }

    /// Returns whether the promise holds, or `None` if the step is not possible, or stops the node.
    fn take(&mut self, step: Step, has: &impl Fn(Flaw) -> bool) -> Option<bool> {
        match step {
            Step::Heartbeat | Step::Check => {
                let (nth, node) = (self.messages.len(), &mut self.node);
                (nth < MAX_MESSAGES).then_some(())?;
                node.sent.push(nth);
                let is_heartbeat = matches!(step, Step::Heartbeat);
                if is_heartbeat {
                    node.trail.unanswered.push((node.trail.last_number() + 1, nth));
                }
                let trail = is_heartbeat.then(|| node.trail.clone());
                self.messages.push(Message { sent: node.sent.len(), trail });
            }
            Step::Deliver { grantor, nth, is_heard } => {
                self.deliver(grantor, nth, has);
                if is_heard {
                    self.hear(grantor, nth, self.kept[grantor], has)?;
                }
            }
            Step::HoldUp => {
                let nth = self.messages.len().checked_sub(1).filter(|_| self.held_up.is_none())?;
                for grantor in 0..self.kept.len() {
                    self.deliver(grantor, nth, has);
                }
                self.held_up = Some((nth, self.kept));
            }
            Step::LateAnswer { grantor } => {
                let (nth, kept) = self.held_up?;
                self.hear(grantor, nth, kept[grantor], has)?;
            }
            // After the revert, such answers would already have broken the promise.
            Step::DropId => {
                let oldest = *self.node.trail.unanswered.first().filter(|_| self.first_request.is_none())?;
                (self.kept.iter().filter(|&&id| id >= oldest).count() >= 2).then_some(())?;
                self.node.trail.answered = self.node.trail.unanswered.remove(0).0;
            }
            Step::Snapshot => {
                (self.snapshot.is_none() && self.first_request.is_none()).then_some(())?;
                self.snapshot = Some(self.node.clone());
            }
            Step::Revert => {
                self.node = self.snapshot.take()?;
                // Nothing is promised of any other revert.
                (self.kept.iter().filter(|&&id| !self.node.trail.covers(id)).count() >= 2).then_some(())?;
                self.first_request = Some(self.node.sent.len());
            }
        }
        let since = self.first_request.filter(|_| !has(Flaw::EarlierCheck)).unwrap_or(0);
        let answers = self.checked.iter().filter(|&&sent| sent > since).count();
        Some(answers < if has(Flaw::OneAnswer) { 1 } else { 2 })
    }

    fn deliver(&mut self, grantor: usize, nth: usize, has: &impl Fn(Flaw) -> bool) {
        if let Some(trail) = &self.messages[nth].trail
            && (trail.covers(self.kept[grantor]) || has(Flaw::GrantorForgets))
        {
            self.kept[grantor] = *trail.unanswered.last().expect("a heartbeat has an id");
        }
    }

    /// The reverted node gets an answer that names the id `kept`.
    fn hear(&mut self, grantor: usize, nth: usize, kept: Id, has: &impl Fn(Flaw) -> bool) -> Option<()> {
        self.first_request?;
        let (node, Message { sent, trail }) = (&self.node, &self.messages[nth]);
        let has_number = has(Flaw::ComparesNumbers) && kept.0 <= node.trail.last_number();
        (node.trail.covers(kept) || has_number).then_some(())?;
        let is_remembered = trail.is_some() || node.sent.contains(&nth) || has(Flaw::ForgottenCheck);
        (*sent <= node.sent.len() && is_remembered).then_some(())?;
        self.checked[grantor] = self.checked[grantor].max(*sent);
        Some(())
    }
}

//! A model of a gateway that is reverted with its memory (version rule): one block, three drives, and no voters.
//!
//! It visits every state with up to three stamps for the block, one snapshot and one revert. A write reaches any drive at any
//! time and any number of times, and other blocks use up stamps. The promises are that a write which began after the revert
//! is acknowledged only if it outranks every acknowledged write, and that only a reverted gateway stops.

use clap::ValueEnum;

use crate::search::visit_all;

const MAX_WRITES: usize = 3;
const MAX_SEQUENCE: u8 = 4;

/// Breaks one rule, or asks for more than it gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Flaw {
    /// No drive says that a write is outranked.
    DrivesSayNothing,
    /// A drive compares only the stamps, and not the tags.
    IgnoresTags,
    /// A drive names its highest stamp, and the gateway stops if it has not drawn that.
    ComparesCounters,
    /// The gateway also believes the answers to writes that it has acknowledged.
    BelievesStragglers,
    /// The promise also covers the forgotten writes that were never acknowledged.
    PromisesTooMuch,
}

/// A sequence number and a tag.
type Version = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Gateway {
    sequence: u8,
    /// The write that holds the block's lock, and the drives that have answered it.
    write: Option<(Version, [bool; 3])>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    gateway: Gateway,
    snapshot: Option<Gateway>,
    /// How many writes had been sent at the revert.
    reverted_at: Option<usize>,
    has_stopped: bool,
    sent: Vec<Version>,
    stored: [Version; 3],
    /// The highest.
    acknowledged: Version,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Write { tag: u8 },
    WriteElsewhere,
    Deliver { nth: usize, drive: usize, is_heard: bool },
    Snapshot,
    Revert,
}

/// Returns the number of states, or the steps that break a promise.
pub fn explore(flaw: Option<Flaw>) -> Result<usize, String> {
    visit_all(World::default(), World::steps, |world, step| world.take(step, |it| flaw == Some(it)))
}

impl World {
    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::WriteElsewhere, Step::Snapshot, Step::Revert];
        steps.extend([0, 1].map(|tag| Step::Write { tag }));
        for nth in 0..self.sent.len() {
            for drive in 0..self.stored.len() {
                steps.extend([true, false].map(|is_heard| Step::Deliver { nth, drive, is_heard }));
            }
        }
        steps
    }

    /// Returns whether the promises hold, or `None` if the step is not possible.
    fn take(&mut self, step: Step, has: impl Fn(Flaw) -> bool) -> Option<bool> {
        (!self.has_stopped).then_some(())?;
        match step {
            Step::Write { tag } => {
                let version = (self.draw()?, tag);
                // The same version would be the same data.
                let is_new = self.sent.len() < MAX_WRITES && !self.sent.contains(&version);
                (is_new && self.gateway.write.is_none()).then_some(())?;
                self.sent.push(version);
                self.gateway.write = Some((version, [false; 3]));
            }
            Step::WriteElsewhere => _ = self.draw()?,
            Step::Deliver { nth, drive, is_heard } => {
                let before = self.stored[drive];
                self.stored[drive] = before.max(self.sent[nth]);
                if is_heard {
                    return Some(self.hear(nth, drive, before, has));
                }
            }
            Step::Snapshot => {
                (self.snapshot.is_none() && self.reverted_at.is_none()).then_some(())?;
                self.snapshot = Some(self.gateway);
            }
            Step::Revert => (self.gateway, self.reverted_at) = (self.snapshot.take()?, Some(self.sent.len())),
        }
        Some(true)
    }

    fn draw(&mut self) -> Option<u8> {
        self.gateway.sequence += 1;
        Some(self.gateway.sequence).filter(|&it| it <= MAX_SEQUENCE)
    }

    /// The gateway gets the answer of a drive that had stored `before`.
    fn hear(&mut self, nth: usize, drive: usize, before: Version, has: impl Fn(Flaw) -> bool) -> bool {
        let version = self.sent[nth];
        let is_outranked = if has(Flaw::ComparesCounters) {
            before.0 > self.gateway.sequence
        } else if has(Flaw::IgnoresTags) {
            before.0 > version.0
        } else {
            before > version && !has(Flaw::DrivesSayNothing)
        };
        let awaited = self.gateway.write.as_mut().filter(|(it, _)| *it == version);
        if is_outranked && (awaited.is_some() || has(Flaw::BelievesStragglers)) {
            self.has_stopped = true;
            return self.reverted_at.is_some();
        }
        let Some((_, answered)) = awaited else { return true };
        answered[drive] = true;
        if answered.iter().filter(|&&it| it).count() < 2 {
            return true;
        }
        self.gateway.write = None;
        let rival = if has(Flaw::PromisesTooMuch) { self.stored } else { [self.acknowledged; 3] };
        self.acknowledged = self.acknowledged.max(version);
        // A write that was under way at the snapshot has been sent in both histories, and may have been overwritten in one.
        self.reverted_at.is_some_and(|at| nth < at) || rival.iter().all(|&it| it <= version)
    }
}

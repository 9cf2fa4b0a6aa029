//! A model of the succession rule: one block, and two processes of a gateway that share a session and a generation.
//!
//! It visits every state with up to three writes and one snapshot. Writes and events stay in the network for any time, and
//! either process may die at any step. The drives count as one, since the rule changes nothing about quorums. The promises
//! are that a read returns the last acknowledged write, and that no write is acknowledged in a layer that is being sealed.

use std::collections::BTreeSet;

use clap::ValueEnum;

use crate::search::visit_all;

const MAX_WRITES: u8 = 3;

/// Breaks one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Flaw {
    /// The successor counts its stamps from zero.
    StampsStartAgain,
    /// The old process saves the disk while its report that the disk is quiesced is on its way.
    SavesWhileSealing,
    /// The old process reports the disk as quiesced after it has saved it.
    SavedProcessProposes,
    /// The old process goes on without having seen its successor's end.
    GoesOnBesideSuccessor,
    /// A process that starts after a crash keeps the generation too.
    CrashKeepsGeneration,
}

/// A generation and a sequence number.
type Stamp = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Process {
    latest: Stamp,
    /// It has reported its generation as quiesced.
    is_sealing: bool,
    is_saved: bool,
    /// Its unacknowledged write, with the data.
    write: Option<(Stamp, u8)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    generation: u8,
    has_snapshot: bool,
    /// The generation that a proposal reports as quiesced.
    proposal: Option<u8>,
    in_network: BTreeSet<(Stamp, u8)>,
    stored: (Stamp, u8),
    writes: u8,
    /// The old process and its successor.
    processes: [Option<Process>; 2],
    /// What the old process has sent, until the successor acts on it or ends.
    legacy: Option<Stamp>,
    has_crashed: bool,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Write(usize),
    Deliver(Stamp, u8),
    Acknowledge(usize),
    ReportQuiesced(usize),
    Seal,
    Install(usize),
    Save,
    CallOff,
    TakeOver,
    Die(usize),
    RestartAfterCrash,
}

/// Returns the number of states, or the steps that break a promise.
pub fn explore(flaw: Option<Flaw>) -> Result<usize, String> {
    let first = World { processes: [Some(Process::default()), None], ..World::default() };
    visit_all(first, World::steps, |world, step| world.take(step, |it| flaw == Some(it)))
}

impl World {
    fn steps(&self) -> Vec<Step> {
        let of_process = [Step::Write, Step::Acknowledge, Step::ReportQuiesced, Step::Install, Step::Die];
        (of_process.into_iter().flat_map(|step| [step(0), step(1)]))
            .chain(self.in_network.iter().map(|&(stamp, data)| Step::Deliver(stamp, data)))
            .chain([Step::Seal, Step::Save, Step::CallOff, Step::TakeOver, Step::RestartAfterCrash])
            .collect()
    }

    /// Returns whether the promises hold, or `None` if the step is not possible.
    fn take(&mut self, step: Step, has: impl Fn(Flaw) -> bool) -> Option<bool> {
        let is_idle = |it: &&mut Process| it.write.is_none() && !it.is_sealing;
        match step {
            Step::Write(who) => {
                let process = self.processes[who].as_mut().filter(|it| is_idle(it) && !it.is_saved)?;
                self.writes = Some(self.writes + 1).filter(|&it| it <= MAX_WRITES)?;
                process.latest.1 += 1;
                self.in_network.insert(*process.write.insert((process.latest, self.writes)));
            }
            // The network may deliver it again.
            Step::Deliver(stamp, data) => {
                if stamp.0 == self.generation && stamp > self.stored.0 {
                    self.stored = (stamp, data);
                }
            }
            Step::Acknowledge(who) => {
                let (stamp, data) = self.processes[who].as_mut()?.write.take()?;
                (stamp.0 == self.generation && stamp <= self.stored.0).then_some(())?;
                return Some(self.stored.1 == data && self.proposal != Some(stamp.0));
            }
            Step::ReportQuiesced(who) => {
                let may_act = |it: &&mut Process| !it.is_saved || has(Flaw::SavedProcessProposes);
                let process = self.processes[who].as_mut().filter(is_idle).filter(may_act)?;
                (!self.has_snapshot).then_some(())?;
                (process.is_sealing, self.proposal) = (true, Some(process.latest.0));
            }
            Step::Seal => {
                if self.proposal.take()? == self.generation {
                    (self.generation, self.has_snapshot) = (self.generation + 1, true);
                }
            }
            // A write that was refused is sent again as a new one.
            Step::Install(who) => {
                let process = self.processes[who].as_mut().filter(|it| it.latest.0 < self.generation)?;
                (process.latest.0, process.is_sealing, process.write) = (self.generation, false, None);
            }
            Step::Save => {
                self.processes[1].is_none().then_some(())?;
                let old = self.processes[0].as_mut().filter(|it| it.write.is_none() && !it.is_saved)?;
                (!old.is_sealing || has(Flaw::SavesWhileSealing)).then_some(())?;
                (old.is_saved, self.legacy) = (true, Some(old.latest));
            }
            Step::CallOff => {
                self.processes[0].as_mut().filter(|it| it.is_saved)?.is_saved = false;
                self.legacy.take_if(|_| !has(Flaw::GoesOnBesideSuccessor));
            }
            Step::TakeOver => {
                let (generation, sequence) = self.legacy.take()?;
                let latest = (generation, if has(Flaw::StampsStartAgain) { 0 } else { sequence });
                self.processes = [None, Some(Process { latest, ..Process::default() })];
            }
            Step::Die(who) => _ = self.processes[who].take()?,
            Step::RestartAfterCrash => {
                (self.processes == [None, None] && !self.has_crashed).then_some(())?;
                self.generation += u8::from(!has(Flaw::CrashKeepsGeneration));
                let process = Process { latest: (self.generation, 0), ..Process::default() };
                (self.processes[0], self.legacy, self.has_crashed) = (Some(process), None, true);
            }
        }
        Some(true)
    }
}

//! What a gateway has of the state, and what it wants (excerpt rule).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use paddock_membership::{Assembly, PartId, Parts, Place, Subject, unpatch};
use paddock_types::Position;

use crate::codec::{MAX_MESSAGE_BYTES, budget, size_of};
use crate::log::LogId;
use crate::message::{Contents, ExcerptRequest};

const REMEMBERED_TERMS: usize = 64;

#[derive(Default)]
pub(crate) struct Holdings {
    installed: Assembly,
    /// Parts of an excerpt that is not complete yet.
    spare: Parts,
    /// The bundles that were last replaced. If another node has done that, the source still sends patches for them.
    former: Parts,
    /// How often each subject is held.
    held: BTreeMap<Subject, usize>,
    /// Those of them that the installed excerpt does not cover.
    lacking: BTreeSet<Subject>,
    /// The positions that are known to be of each of the latest terms. They serve only to detect a fork.
    terms: VecDeque<(u64, RangeInclusive<Position>)>,
}

/// What has come of a node's answer.
pub(crate) enum Receipt {
    New(Box<Assembly>),
    /// It is the excerpt that is installed.
    Installed,
    /// It was too large for one message, or the node was wrong about what this gateway has or wants.
    Incomplete,
    /// It has no excerpt, or a malformed one.
    Useless,
}

impl Holdings {
    /// Returns whether a node must be asked for it.
    pub(crate) fn hold(&mut self, subject: Subject) -> bool {
        *self.held.entry(subject.clone()).or_default() += 1;
        !self.installed.state().covers(&subject) && self.lacking.insert(subject)
    }

    pub(crate) fn release(&mut self, subject: &Subject) {
        let count = self.held.get_mut(subject).expect("only what is held is released");
        *count -= 1;
        if *count == 0 {
            self.held.remove(subject);
            self.lacking.remove(subject);
        }
    }

    pub(crate) fn lacking_subjects(&self) -> usize {
        self.lacking.len()
    }

    /// If there are too many, the new ones wait.
    pub(crate) fn subjects(&self) -> Vec<Subject> {
        let (mut fits, held) = (budget(MAX_MESSAGE_BYTES / 2), self.covered().chain(&self.lacking));
        let held = held.take(ExcerptRequest::MAX_SUBJECTS).take_while(|subject| fits(size_of(subject)));
        let mut all = Vec::from_iter(held.cloned());
        all.sort();
        all
    }

    pub(crate) fn part_ids(&self) -> BTreeSet<PartId> {
        self.installed.parts().keys().chain(self.spare.keys()).copied().collect()
    }

    /// `position` must not be before the installed one.
    pub(crate) fn receive(&mut self, position: Position, contents: Contents) -> Receipt {
        let all = match contents {
            Contents::None => return Receipt::Useless,
            Contents::Same(total) => {
                let sets = [self.installed.parts().keys().copied().collect(), self.part_ids()];
                let found = sets.into_iter().find(|ids| PartId::sum(ids.iter().copied()) == total);
                let Some(all) = found else { return Receipt::Incomplete };
                all
            }
            Contents::Listed { all, new } => {
                let all = BTreeSet::from_iter(all);
                // At an epoch several nodes may answer alike.
                if all.iter().any(|id| !self.installed.parts().contains_key(id)) {
                    let new = new.into_iter().filter_map(|sent| unpatch(sent, |base| self.find(base)));
                    self.spare.extend(Vec::from_iter(new.map(|bytes| (PartId::of(&bytes), bytes))));
                }
                self.spare.retain(|id, _| all.contains(id));
                all
            }
        };
        if position == self.installed.state().position() && self.installed.parts().keys().eq(&all) {
            return Receipt::Installed;
        }
        let find = |id| Some((id, self.find(id)?.clone()));
        let Some(parts) = all.into_iter().map(find).collect() else { return Receipt::Incomplete };
        let Some(assembly) = self.installed.with(position, parts) else { return Receipt::Useless };
        // The workers rely on what they hold, so a subject that was covered must stay so.
        let covers_the_same = assembly.state().covers_the_same_as(self.installed.state());
        if covers_the_same || self.covered().all(|subject| assembly.state().covers(subject)) {
            Receipt::New(Box::new(assembly))
        } else {
            Receipt::Incomplete
        }
    }

    pub(crate) fn install(&mut self, LogId { term, position }: LogId, assembly: Assembly) {
        self.lacking.retain(|subject| !assembly.state().covers(subject));
        let is_replaced = |&(id, bytes): &(&PartId, &Bytes)| {
            Place::of(bytes).is_some() && !assembly.parts().contains_key(id)
        };
        let replaced = self.installed.parts().iter().filter(is_replaced);
        let replaced = Parts::from_iter(replaced.map(|(&id, bytes)| (id, bytes.clone())));
        if !replaced.is_empty() {
            self.former = replaced;
        }
        (self.installed, self.spare) = (assembly, Parts::new());
        let first = self.terms.pop_back_if(|(last, _)| *last == term).map_or(position, |(_, it)| *it.start());
        self.terms.push_back((term, first..=position));
        self.terms.drain(..self.terms.len().saturating_sub(REMEMBERED_TERMS));
    }

    pub(crate) fn term_at(&self, position: Position) -> Option<u64> {
        self.terms.iter().rfind(|(_, positions)| positions.contains(&position)).map(|&(term, _)| term)
    }

    pub(crate) fn check_invariants(&self) {
        let lacking = self.held.keys().filter(|subject| !self.installed.state().covers(subject));
        assert!(lacking.eq(&self.lacking), "a subject is missing, and nobody looks for it");
    }

    fn find(&self, id: PartId) -> Option<&Bytes> {
        [self.installed.parts(), &self.spare, &self.former].into_iter().find_map(|parts| parts.get(&id))
    }

    fn covered(&self) -> impl Iterator<Item = &Subject> {
        self.held.keys().filter(|subject| !self.lacking.contains(subject))
    }
}

//! The record of why each epoch began, which `paddock epochs` shows.

use std::collections::BTreeMap;

use paddock_state_base::words::{count, list};
use paddock_types::Epoch;
use serde::{Deserialize, Serialize};

/// A summary of one epoch. Comparing two nodes' records shows whether they have derived the same state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRecord {
    pub epoch: Epoch,
    /// In words: "n1, n2 and n3 said goodbye; 12 moves called off".
    pub cause: String,
    /// Covers the members, their states and every slot's replicas, as the epoch began.
    pub digest: u64,
}

/// What one entry has changed so far. If there is anything, the entry makes an epoch.
#[derive(Clone, Debug, Default)]
pub struct Causes {
    named: BTreeMap<&'static str, Vec<String>>,
    counted: BTreeMap<(&'static str, &'static str), usize>,
}

impl Causes {
    /// Records that something happened to a named thing, as in "n1 joined".
    pub(crate) fn name(&mut self, name: String, action: &'static str) {
        self.named.entry(action).or_default().push(name);
    }

    /// Records that something happened to one more of many things, as in "12 moves opened".
    pub(crate) fn count(&mut self, noun: &'static str, action: &'static str) {
        self.count_many(1, noun, action);
    }

    pub(crate) fn count_many(&mut self, many: usize, noun: &'static str, action: &'static str) {
        *self.counted.entry((noun, action)).or_default() += many;
    }

    pub fn in_words(&self) -> Option<String> {
        let named = self.named.iter().map(|(action, names)| format!("{} {action}", list(names)));
        let counted = self.counted.iter().map(|((noun, action), &n)| format!("{} {action}", count(n, noun)));
        let causes: Vec<_> = named.chain(counted).collect();
        (!causes.is_empty()).then(|| causes.join("; "))
    }
}

//! The record of why each epoch began, which `paddock epochs` shows.

use std::collections::BTreeMap;

use crate::old::types::Epoch;
use serde::{Deserialize, Serialize};

use crate::old::membership::words::{count, list};

/// A summary of one epoch. Comparing two nodes' records shows whether they have derived the same state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EpochRecord {
    pub(crate) epoch: Epoch,
    /// In words: "n1, n2 and n3 said goodbye; 12 moves called off".
    pub(crate) cause: String,
    /// Covers the members, their states and every slot's replicas, as the epoch began.
    pub(crate) digest: u64,
}

/// What one entry has changed so far. If there is anything, the entry makes an epoch.
#[derive(Debug, Default)]
pub(crate) struct Causes {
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
        *self.counted.entry((noun, action)).or_default() += 1;
    }

    pub(crate) fn in_words(&self) -> Option<String> {
        let named = self.named.iter().map(|(action, names)| format!("{} {action}", list(names)));
        let counted = self.counted.iter().map(|((noun, action), &n)| format!("{} {action}", count(n, noun)));
        let causes: Vec<_> = named.chain(counted).collect();
        (!causes.is_empty()).then(|| causes.join("; "))
    }
}

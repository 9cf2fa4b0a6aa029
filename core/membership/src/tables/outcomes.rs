//! Makes commands idempotent, by remembering the outcomes of the latest ones.

use std::sync::Arc;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::{Outcome, ProposalId};

/// A proposer stops retrying once it sees its command in the log, so a repeat follows the original closely.
const REMEMBERED: usize = 4096;

/// How the latest commands ended, so that a repeat changes nothing and ends the same way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    by_id: OrdMap<ProposalId, Arc<Outcome>>,
    oldest_first: Vector<ProposalId>,
}

impl Outcomes {
    pub(crate) fn get(&self, id: ProposalId) -> Option<&Outcome> {
        self.by_id.get(&id).map(Arc::as_ref)
    }

    pub(crate) fn remember(&mut self, id: ProposalId, outcome: Outcome) {
        self.by_id.insert(id, Arc::new(outcome));
        self.oldest_first.push_back(id);
        if self.oldest_first.len() > REMEMBERED
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.by_id.remove(&oldest);
        }
    }
}

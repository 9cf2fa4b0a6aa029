//! What a process has installed: the replicated state, and its own record of the latest epochs.

use std::collections::VecDeque;
use std::sync::Arc;

use paddock_membership::{
    Applied, AuditRecord, Entry, EpochRecord, Event, NUMBERED_STATE, Outcome, ProposalId, Settings, State,
    StateWith, View,
};
use paddock_types::{Epoch, encoding};
use serde::{Deserialize, Serialize};

use crate::log::LogId;

/// Entries are applied one by one, so the epochs in the record are consecutive (in-order-log rule).
#[derive(Debug)]
pub struct AppliedState {
    view: Arc<View>,
    /// The term of the last entry.
    term: u64,
    history: VecDeque<Arc<EpochRecord>>,
    history_epochs: usize,
    audited: Vec<AuditRecord>,
    rehearsed: Option<Rehearsed>,
}

/// The entry that is expected next, and what comes of it.
#[derive(Debug)]
struct Rehearsed {
    entry: Arc<Entry>,
    view: Arc<View>,
    applied: Applied,
}

/// All that the entries up to one position imply. Taking a snapshot is cheap, because the state's collections
/// are persistent. Encoding one is not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub state: State,
    /// The term of the last entry.
    pub term: u64,
    pub history: VecDeque<Arc<EpochRecord>>,
}

/// An entry, with the outcome of each of its proposals.
pub struct AppliedEntry {
    pub entry: Arc<Entry>,
    pub outcomes: Vec<(ProposalId, Outcome)>,
}

impl Snapshot {
    /// The state of a process that knows nothing yet. Every cluster begins at a later position.
    pub fn blank() -> Self {
        Self { state: State::genesis(Settings::default()), term: 0, history: VecDeque::new() }
    }

    pub fn last_id(&self) -> LogId {
        LogId { term: self.term, position: self.state.position() }
    }

    pub fn to_wire(&self) -> Vec<u8> {
        self.numbered()
            .unwrap_or_else(|| encoding::encode(&StateWith(&self.state, (self.term, &self.history))))
    }

    pub(crate) fn from_wire(bytes: &[u8]) -> Option<Self> {
        if encoding::is_numbered(bytes) {
            return encoding::decode(bytes);
        }
        let StateWith(state, (term, history)) = encoding::decode(bytes)?;
        Self { state, term, history }.unless_misread()
    }

    /// Before format 4, a file has the parts in another order than the wire.
    pub fn to_file(&self) -> Vec<u8> {
        self.numbered()
            .unwrap_or_else(|| encoding::encode(&(StateWith(&self.state, ()), self.term, &self.history)))
    }

    pub fn from_file(bytes: &[u8]) -> Option<Self> {
        if encoding::is_numbered(bytes) {
            return encoding::decode(bytes);
        }
        let (StateWith(state, ()), term, history) = encoding::decode(bytes)?;
        Self { state, term, history }.unless_misread()
    }

    /// Release 0.3.0 can apply the rise to format 4, and save the result before it stops. That state lacks the rise's
    /// conversions, so it counts as damaged, and the node fetches another.
    fn unless_misread(self) -> Option<Self> {
        (!self.state.has(NUMBERED_STATE)).then_some(self)
    }

    fn numbered(&self) -> Option<Vec<u8>> {
        self.state.has(NUMBERED_STATE).then(|| encoding::encode_numbered(self))
    }
}

impl AppliedState {
    pub fn new(Snapshot { state, term, history }: Snapshot, history_epochs: usize) -> Self {
        Self {
            view: Arc::new(View::new(state)),
            term,
            history,
            history_epochs,
            audited: Vec::new(),
            rehearsed: None,
        }
    }

    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn state(&self) -> &State {
        self.view.state()
    }

    pub fn last_id(&self) -> LogId {
        LogId { term: self.term, position: self.state().position() }
    }

    /// Whether the process has yet to hear from a cluster. A real state always has a voter.
    pub fn is_blank(&self) -> bool {
        self.view.voters().len() == 0
    }

    pub fn apply(&mut self, entry: Arc<Entry>) -> AppliedEntry {
        self.term = entry.term;
        let applied = match self.rehearsed.take().filter(|it| it.entry == entry) {
            Some(Rehearsed { view, applied, .. }) => {
                self.view = view;
                applied
            }
            None => Arc::make_mut(&mut self.view).apply(entry.clone()),
        };
        self.history.extend(applied.epoch.map(Arc::new));
        self.history.drain(..self.history.len().saturating_sub(self.history_epochs));
        self.audited.extend(applied.audited);
        AppliedEntry { entry, outcomes: applied.outcomes }
    }

    /// Applies the entry that `last` announces to a copy of the state, which nobody sees unless that very entry follows.
    ///
    /// Requests wait from when the first process has installed an epoch until the last of theirs has. So a node does the
    /// work of a large one before it confirms the barrier, and the epoch itself then takes no time to apply.
    pub fn rehearse(&mut self, last: &Entry) {
        let announced = last.proposals.iter().find_map(|it| match &it.event {
            Event::Rehearsal(bytes) => encoding::decode(bytes),
            _ => None,
        });
        self.rehearsed = announced.map(|proposals| {
            let entry =
                Arc::new(Entry { position: self.state().position().next(), term: self.term, proposals });
            let mut view = View::clone(&self.view);
            let applied = view.apply(Arc::clone(&entry));
            view.slots.make_indexes();
            Rehearsed { entry, view: Arc::new(view), applied }
        });
    }

    /// The records of the commands that were applied since the last call.
    pub fn take_audited(&mut self) -> Vec<AuditRecord> {
        std::mem::take(&mut self.audited)
    }

    pub(crate) fn check_invariants(&self) {
        if let (Some(first), Some(last)) = (self.history.front(), self.history.back()) {
            assert_eq!(
                last.epoch,
                self.state().epoch(),
                "the record of epochs does not end in the current one"
            );
            assert_eq!(last.epoch.0 - first.epoch.0 + 1, self.history.len() as u64, "an epoch was skipped");
        }
    }

    pub fn history(&self) -> impl Iterator<Item = &EpochRecord> {
        self.history.iter().map(Arc::as_ref)
    }

    /// `None` if the record no longer has that epoch, or not yet.
    pub fn digest_of(&self, epoch: Epoch) -> Option<u64> {
        let nth = epoch.0.checked_sub(self.history.front()?.epoch.0)?;
        Some(self.history.get(usize::try_from(nth).ok()?)?.digest)
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot { state: self.state().clone(), term: self.term, history: self.history.clone() }
    }
}

#[cfg(test)]
mod tests {
    use paddock_membership::Format;

    use super::*;

    fn in_format(format: Format) -> Snapshot {
        let state = State::genesis(Settings { format, ..Settings::default() });
        Snapshot { state, term: u64::MAX, ..Snapshot::blank() }
    }

    #[test]
    fn release_0_3_0_finds_the_term_of_a_snapshot_before_its_tables() {
        let [old, new] = [Format::FIRST, Format::THIRD].map(|format| in_format(format).to_wire());
        let term_and_history = postcard::to_stdvec(&(u64::MAX, 0_u8)).unwrap();

        assert!(old.ends_with(&term_and_history) && new[..old.len()].ends_with(&term_and_history));
    }

    #[test]
    fn a_snapshot_of_any_format_survives_the_wire_and_the_file_and_is_numbered_only_in_format_4() {
        for format in [Format::FIRST, Format::THIRD, Format::FOURTH] {
            let snapshot = in_format(format);
            let (wire, file) = (snapshot.to_wire(), snapshot.to_file());
            for (bytes, read) in [(&wire, Snapshot::from_wire(&wire)), (&file, Snapshot::from_file(&file))] {
                assert_eq!(encoding::is_numbered(bytes), format == Format::FOURTH);
                assert_eq!(read.map(|it| (it.state, it.term)), Some((snapshot.state.clone(), u64::MAX)));
            }
        }
    }

    #[test]
    fn a_state_that_release_0_3_0_has_raised_to_format_4_is_not_believed() {
        let Snapshot { state, term, history } = in_format(Format::FOURTH);
        assert!(Snapshot::from_file(&encoding::encode(&(StateWith(&state, ()), term, &history))).is_none());
        assert!(Snapshot::from_wire(&encoding::encode(&StateWith(&state, (term, &history)))).is_none());
    }
}

//! The host's notes of which disk each client has got, and how far its process has written them to a file.
//!
//! A client is served only once its note would outlast this process. It could otherwise come back to another disk.

use std::sync::LazyLock;
use std::time::Duration;

use paddock_gateway::{AdmissionNotes, Admitted, Past};

use crate::{Key, Process, Time, keys};

/// A host's own drive may hang while its guests are well.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// When this process began, as in [`Process::started`].
static STARTED: LazyLock<u64> =
    LazyLock::new(|| keys::this_process().ok().flatten().map_or(0, |it| it.started));

#[derive(Debug, Default)]
pub struct Notes {
    all: AdmissionNotes,
    version: u64,
    /// `None` if the process keeps no file.
    written: Option<u64>,
}

/// A note that its client waits for.
#[derive(Clone, Copy)]
pub(crate) struct AwaitedNote {
    version: u64,
    until: Time,
}

impl Notes {
    pub fn from_file(all: AdmissionNotes) -> Self {
        Self { all, version: 0, written: Some(0) }
    }

    /// The notes to write, and their version.
    pub fn latest(&self) -> (AdmissionNotes, u64) {
        (self.all.clone(), self.version)
    }

    pub fn set_written(&mut self, version: u64) {
        self.written = self.written.max(Some(version));
    }

    pub(crate) fn past_of(&self, export: &str, key: Key, incoming: Option<Process>) -> Past {
        let admitted_process = incoming.and_then(|it| self.all.get(export, Key::Vm(it)));
        let is_older_vm = matches!(key, Key::Vm(vm) if (1..*STARTED).contains(&vm.started));
        let (admitted, first_admitted) = (self.all.get(export, key), self.all.first_admitted(key));
        Past { incoming, admitted, admitted_process, is_older_vm, first_admitted }
    }

    pub(crate) fn all(&self) -> &AdmissionNotes {
        &self.all
    }

    /// For a change that nothing waits for.
    pub(crate) fn all_mut(&mut self) -> &mut AdmissionNotes {
        self.version += 1;
        &mut self.all
    }

    /// `receiver` is the client's process, if that was started to receive a guest. Its note is the later of the two, so
    /// the key's never outlasts it.
    pub(crate) fn insert(
        &mut self,
        now: Time,
        export: &str,
        key: Key,
        receiver: Option<Process>,
        admitted: Admitted,
    ) -> Option<AwaitedNote> {
        let mut is_known = self.written == Some(self.version);
        for key in [key].into_iter().chain(receiver.map(Key::Vm)) {
            is_known &= self.all.has_target_of(export, key, admitted);
            self.all.insert(export, key, admitted);
        }
        self.version += 1;
        (!is_known).then_some(AwaitedNote { version: self.version, until: now + LONGEST_WAIT })
    }
}

impl AwaitedNote {
    pub(crate) fn is_pending(self, now: Time, notes: &Notes) -> bool {
        now < self.until && notes.written.is_some_and(|written| written < self.version)
    }
}

//! What a host knows of a client's past, and the cluster's state does not.

use std::collections::VecDeque;

use paddock_gateway_types::OpenError;
use paddock_membership::{Era, Excerpt, ExportStatus, Format, Key, KeyState, Process, Role};
use paddock_types::{DiskId, Generation};
use serde::{Deserialize, Serialize};

use super::ExportId;

#[derive(Clone, Copy, Debug, Default)]
pub struct Past {
    /// The client's process, if that is a hypervisor which has yet to receive a running guest.
    pub incoming: Option<Process>,
    /// What its key was last let in to under this name.
    pub admitted: Option<Admitted>,
    /// What the `incoming` process was last let in to under this name, with any key.
    pub admitted_process: Option<Admitted>,
    /// The client is a VM that began before this gateway's process, and so may have been served by an earlier one.
    pub is_older_vm: bool,
    /// When its key was first let in to any export, as far as the host has notes of that.
    pub first_admitted: Option<Generation>,
}

/// The disk or snapshot that a client has got, and the state's latest generation at that time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admitted {
    pub target: ExportId,
    pub at: Generation,
}

/// A host's latest admissions, oldest first. They must outlast its gateway's process, because a forced quorum can take
/// the state's own record of them away.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AdmissionNotes(VecDeque<(Key, String, Admitted)>);

impl Past {
    /// Why the client must not have an export that the state would give it.
    pub(super) fn objection(
        &self,
        view: &Excerpt,
        name: &str,
        status: ExportStatus,
        key: Key,
    ) -> Option<OpenError> {
        let is_another = |it: Admitted| {
            let (era, position) = Era::and_position(it.at);
            it.target != (status.disk.id, status.snapshot) && view.era_at(position) != era
        };
        if self.admitted.is_some_and(is_another) {
            return Some(OpenError::AnotherDisk { name: name.to_owned() });
        }
        if self.may_be_forgotten(view, status, key) {
            return Some(OpenError::MayHaveHadAnother { name: name.to_owned() });
        }
        let hypervisor = self.incoming.filter(|_| !self.has_had_it(status, key))?;
        let role = status.admission(key).ok();
        // An admin has chosen what a token reads.
        if role == Some(Role::Standby) || (role == Some(Role::Reader) && key.is_token()) {
            return None;
        }
        objection_to_arrival(view, status, Some(hypervisor))
    }

    /// Whether the host may have lost its notes of a VM, whose disk's name a forced quorum has given back to this disk.
    fn may_be_forgotten(&self, view: &Excerpt, status: ExportStatus, key: Key) -> bool {
        let is_known = self.admitted.is_some()
            || status.record(key).is_some()
            || self.first_admitted.is_some_and(|at| Era::and_position(at).0 < view.era());
        self.is_older_vm && !is_known && view.era_at(status.disk.named.max(status.disk.opened)) < view.era()
    }

    /// Whether the client reconnects. Any process can show a name or a token whose client is awaited. If the host has no
    /// note of that client, as after an upgrade, a refusal could cut a rightful guest off.
    fn has_had_it(&self, status: ExportStatus, key: Key) -> bool {
        let is_awaited = status.record(key).is_some_and(|it| it.state != KeyState::Idle);
        match key.process() {
            Some(_) => is_awaited || self.admitted.is_some(),
            None => is_awaited && (self.admitted_process.is_some() || self.admitted.is_none()),
        }
    }
}

/// Why a guest that has run before must not get the export outside a migration.
pub fn objection_to_arrival(
    view: &Excerpt,
    status: ExportStatus,
    hypervisor: Option<Process>,
) -> Option<OpenError> {
    let host = view.host_name(status.replaced_guest_for(hypervisor)?);
    let needs_force = view.format() >= Format::THIRD;
    Some(OpenError::MayBeReplaced { name: status.name.to_owned(), host, needs_force })
}

impl AdmissionNotes {
    /// Only the latest entries of the log can be given up, so the oldest note makes way.
    const MAX: usize = 8192;
    /// What the host knows of a hypervisor itself is kept under names that no export has.
    const RUN: &str = "";
    const DENIAL: &str = "!";

    pub fn get(&self, export: &str, key: Key) -> Option<Admitted> {
        self.0.iter().find(|(other, name, _)| *other == key && name == export).map(|&(.., admitted)| admitted)
    }

    pub fn first_admitted(&self, key: Key) -> Option<Generation> {
        let is_export = |name: &str| ![Self::RUN, Self::DENIAL].contains(&name);
        self.0.iter().filter(|(other, name, _)| *other == key && is_export(name)).map(|(.., it)| it.at).min()
    }

    /// Whether a gateway that had lost this admission's note would still know its disk.
    pub fn has_target_of(&self, export: &str, key: Key, admitted: Admitted) -> bool {
        self.get(export, key).is_some_and(|it| it.target == admitted.target)
    }

    /// Whether this host has served a running guest in that hypervisor, as far as it has [noted](Self::note_run).
    pub fn has_run_in(&self, hypervisor: Process) -> bool {
        self.get(Self::RUN, Key::Vm(hypervisor)).is_some()
    }

    pub fn note_run(&mut self, hypervisor: Process) {
        self.insert(
            Self::RUN,
            Key::Vm(hypervisor),
            Admitted { target: (DiskId(0), None), at: Generation::default() },
        );
    }

    /// Whether the hypervisor's guest was last [noted](Self::note_denial) as one that may have wrong memory.
    pub fn is_denied(&self, hypervisor: Process) -> bool {
        self.changes_of_denial(hypervisor) % 2 == 1
    }

    /// The note counts its changes in place of a generation, so that the later of two shows.
    pub fn note_denial(&mut self, hypervisor: Process, is_denied: bool) {
        if self.is_denied(hypervisor) != is_denied {
            let at = Generation(self.changes_of_denial(hypervisor) + 1);
            self.insert(Self::DENIAL, Key::Vm(hypervisor), Admitted { target: (DiskId(0), None), at });
        }
    }

    fn changes_of_denial(&self, hypervisor: Process) -> u64 {
        self.get(Self::DENIAL, Key::Vm(hypervisor)).map_or(0, |it| it.at.0)
    }

    /// Takes in those of the other notes that are the later ones.
    pub fn merge(&mut self, other: Self) {
        for (key, export, admitted) in other.0 {
            if self.get(&export, key).is_none_or(|own| own.at < admitted.at) {
                self.insert(&export, key, admitted);
            }
        }
    }

    pub fn insert(&mut self, export: &str, key: Key, admitted: Admitted) {
        self.0.retain(|(other, name, _)| *other != key || name != export);
        if self.0.len() >= Self::MAX {
            self.0.pop_front();
        }
        self.0.push_back((key, export.to_owned(), admitted));
    }
}

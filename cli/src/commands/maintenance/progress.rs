//! How far a roll has come. Every change is in the file before the roll acts on it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use paddock_admin_client::PreparedReservation;
use paddock_admin_types::{Kind, Node, NodeState, Problem};
use paddock_types::ClusterId;
use serde::{Deserialize, Serialize};

use crate::context::Outcome;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Progress {
    #[serde(skip)]
    path: PathBuf,
    /// Whose nodes these are. Another cluster may have the same names.
    cluster: Option<ClusterId>,
    /// The command by which the nodes in `done` were rebooted.
    #[serde(default)]
    command: String,
    done: BTreeSet<String>,
    /// The nodes of the wave under way that are not back yet.
    wave: BTreeMap<String, Reboot>,
    /// The id of the reservation that this roll has made for each node of its last wave.
    #[serde(default)]
    reservations: BTreeMap<String, u64>,
    /// The request that may have made reservations which are not noted there yet.
    #[serde(default)]
    request: Option<PreparedReservation>,
}

#[derive(Serialize, Deserialize)]
struct Reboot {
    /// The process that the node ran just before its command.
    session: String,
    /// The boot that its host was in then. `None` if any new process will do.
    boot_id: Option<String>,
    /// Whether the command was started, and is not known to have failed.
    commanded: bool,
    /// Whether the command was ever started. One that has failed may have queued a reboot all the same.
    #[serde(default)]
    tried: bool,
    /// Whether the command has ended well. The reboot may still be queued, so the command is never repeated.
    #[serde(default)]
    succeeded: bool,
}

/// The boot id of each node's host, by the node's name.
pub(super) type BootIds = BTreeMap<String, String>;

impl Reboot {
    fn of(node: &Node, boot_ids: &BootIds, commanded: bool) -> Self {
        let boot_id = boot_ids.get(&node.name).cloned();
        Self { session: node.session.clone(), boot_id, commanded, tried: false, succeeded: false }
    }

    /// `None` if the node runs a new process, and does not say in which boot.
    fn has_happened(&self, node: &Node, boot_id: impl FnOnce() -> Option<String>) -> Option<bool> {
        match &self.boot_id {
            _ if self.session == node.session => Some(false),
            Some(before) => Some(boot_id()? != *before),
            None => Some(true),
        }
    }
}

impl Progress {
    pub(super) fn load(path: PathBuf, cluster: ClusterId) -> Outcome<Self> {
        let progress = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            json => json.and_then(|json| Ok(serde_json::from_slice(&json)?)),
        };
        let progress = progress.map_err(|error| unusable(&path, &error))?;
        if progress.cluster.is_some_and(|noted| noted != cluster) {
            let message = format!("{} has the progress of a roll of another cluster", path.display());
            return Err(Problem::new(Kind::Conflict, "progress_file", message)
                .next("name another file with --progress"));
        }
        Ok(Self { path, cluster: Some(cluster), ..progress })
    }

    pub(super) fn wave(&self) -> Vec<String> {
        self.wave.keys().cloned().collect()
    }

    pub(super) fn done(&self) -> Vec<String> {
        self.done.iter().cloned().collect()
    }

    /// A roll with another command is another roll, which must reach every node but those that have `had_it` already.
    pub(super) fn set_command(&mut self, command: &str, had_it: &[String]) -> Outcome {
        if self.command == command {
            return Ok(());
        }
        command.clone_into(&mut self.command);
        self.done.retain(|name| had_it.contains(name));
        self.save()
    }

    pub(super) fn is_done(&self, name: &str) -> bool {
        self.done.contains(name)
    }

    /// Whether the node is in the wave, and has caught up after its reboot. `boot_id` asks the node for its present one.
    pub(super) fn is_back(&self, node: &Node, boot_id: impl FnOnce() -> Option<String>) -> bool {
        let reboot = self.wave.get(&node.name).filter(|_| node.state == NodeState::Up);
        reboot.is_some_and(|reboot| reboot.has_happened(node, boot_id) == Some(true))
    }

    /// Whether the node is in the wave, and has neither rebooted nor gone down after its command.
    pub(super) fn is_yet_to_reboot(&self, node: &Node, boot_id: impl FnOnce() -> Option<String>) -> bool {
        let Some(reboot) = self.wave.get(&node.name) else { return false };
        if !reboot.commanded {
            return reboot.has_happened(node, boot_id) == Some(false);
        }
        // A node that was reset is listed as up for a lease, so only its own answer shows that it still runs.
        let answer = (node.state != NodeState::Away).then(boot_id).flatten();
        answer.is_some() && reboot.has_happened(node, || answer) == Some(false)
    }

    pub(super) fn was_commanded(&self, name: &str) -> bool {
        self.wave.get(name).is_some_and(|reboot| reboot.commanded)
    }

    /// Whether the node's command has failed or was cut short, so that nobody knows what it has done.
    pub(super) fn is_in_doubt(&self, name: &str) -> bool {
        self.wave.get(name).is_some_and(|reboot| (reboot.tried || reboot.commanded) && !reboot.succeeded)
    }

    pub(super) fn has_succeeded(&self, name: &str) -> bool {
        self.wave.get(name).is_some_and(|reboot| reboot.succeeded)
    }

    pub(super) fn note_success(&mut self, name: &str) -> Outcome {
        self.wave.get_mut(name).expect("only the wave gets commands").succeeded = true;
        self.save()
    }

    /// `boot_ids` has those of the nodes' hosts that must reboot.
    pub(super) fn begin_wave(&mut self, nodes: &[Node], boot_ids: &BootIds) -> Outcome {
        self.wave = nodes.iter().map(|node| (node.name.clone(), Reboot::of(node, boot_ids, false))).collect();
        self.reservations.clear();
        self.save()
    }

    pub(super) fn request(&self) -> Option<PreparedReservation> {
        self.request.clone()
    }

    pub(super) fn note_request(&mut self, request: Option<PreparedReservation>) -> Outcome {
        self.request = request;
        self.save()
    }

    /// Call this just after the wave has been reserved.
    pub(super) fn note_reservations(&mut self, nodes: &[Node]) -> Outcome {
        let wave = nodes.iter().filter(|node| self.wave.contains_key(&node.name));
        self.reservations =
            wave.filter_map(|it| Some((it.name.clone(), it.maintenance_reservation_id?))).collect();
        self.request = None;
        self.save()
    }

    /// Whether the node is in the wave, and has a reservation that this roll has not noted as its own.
    pub(super) fn is_reserved_by_another(&self, node: &Node) -> bool {
        let is_foreign = |id| self.reservations.get(&node.name) != Some(&id);
        self.wave.contains_key(&node.name) && node.maintenance_reservation_id.is_some_and(is_foreign)
    }

    /// A node that is not in `boot_ids`, because it is away, must still leave the boot that it last named.
    pub(super) fn set_commanded(&mut self, nodes: &[Node], boot_ids: &BootIds, commanded: bool) -> Outcome {
        for node in nodes {
            let mut reboot = Reboot { tried: true, ..Reboot::of(node, boot_ids, commanded) };
            reboot.boot_id = reboot.boot_id.or_else(|| self.wave.get(&node.name)?.boot_id.clone());
            self.wave.insert(node.name.clone(), reboot);
        }
        self.save()
    }

    /// Lets any new process count, for a wave that was begun in the belief that its hosts would reboot.
    pub(super) fn expect_no_reboot(&mut self) {
        for reboot in self.wave.values_mut() {
            reboot.boot_id = None;
        }
    }

    pub(super) fn leave_out(&mut self, is_gone: impl Fn(&str) -> bool) -> Outcome {
        self.wave.retain(|name, _| !is_gone(name));
        self.save()
    }

    pub(super) fn finish(&mut self, names: Vec<String>) -> Outcome {
        self.wave.retain(|name, _| !names.contains(name));
        self.done.extend(names);
        self.save()
    }

    pub(super) fn clear(&mut self) -> Outcome {
        (self.done, self.wave) = Default::default();
        self.save()
    }

    /// Ends the roll, and returns how many nodes it rebooted.
    pub(super) fn remove(self) -> usize {
        _ = fs::remove_file(&self.path);
        self.done.len()
    }

    fn save(&self) -> Outcome {
        let json = serde_json::to_vec_pretty(self).expect("progress is plain data");
        paddock_durable::replace(&self.path, json).map_err(|error| unusable(&self.path, &error))
    }
}

pub(super) fn unusable(path: &Path, error: &io::Error) -> Problem {
    Problem::new(
        Kind::Failed,
        "progress_file",
        format!("cannot note the roll's progress in {}", path.display()),
    )
    .because(error)
    .next("name another file with --progress")
}

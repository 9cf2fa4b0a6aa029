//! How far a roll has come. Every change is in the file before the roll acts on it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use paddock_admin_types::{Kind, Node, NodeState, Problem};
use serde::{Deserialize, Serialize};

use crate::context::Outcome;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Progress {
    #[serde(skip)]
    path: PathBuf,
    done: BTreeSet<String>,
    /// The nodes of the wave under way that are not back yet.
    wave: BTreeMap<String, Reboot>,
}

#[derive(Serialize, Deserialize)]
struct Reboot {
    /// The process that the node ran just before its command.
    session: String,
    /// Whether the command was started, and is not known to have failed.
    commanded: bool,
}

impl Progress {
    pub(super) fn load(path: PathBuf) -> Outcome<Self> {
        let progress = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            json => json.and_then(|json| Ok(serde_json::from_slice(&json)?)),
        };
        let progress = progress.map_err(|error| unusable(&path, &error))?;
        Ok(Self { path, ..progress })
    }

    pub(super) fn wave(&self) -> Vec<String> {
        self.wave.keys().cloned().collect()
    }

    pub(super) fn is_done(&self, name: &str) -> bool {
        self.done.contains(name)
    }

    /// Whether the node is in the wave, and a new process of it has caught up.
    pub(super) fn is_back(&self, node: &Node) -> bool {
        node.state == NodeState::Up && self.wave.get(&node.name).is_some_and(|it| it.session != node.session)
    }

    /// Whether the node is in the wave, and has neither restarted nor gone down after its command.
    pub(super) fn needs_command(&self, node: &Node) -> bool {
        let reboot = self.wave.get(&node.name).filter(|reboot| reboot.session == node.session);
        reboot.is_some_and(|reboot| !reboot.commanded || node.state != NodeState::Away)
    }

    pub(super) fn begin_wave(&mut self, nodes: &[Node]) -> Outcome {
        let reboot = |node: &Node| Reboot { session: node.session.clone(), commanded: false };
        self.wave = nodes.iter().map(|node| (node.name.clone(), reboot(node))).collect();
        self.save()
    }

    pub(super) fn set_commanded(&mut self, nodes: &[Node], commanded: bool) -> Outcome {
        for node in nodes {
            self.wave.insert(node.name.clone(), Reboot { session: node.session.clone(), commanded });
        }
        self.save()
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

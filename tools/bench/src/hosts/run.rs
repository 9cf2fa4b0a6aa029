//! All that the hosts of one run have recorded, read from a copy of their logs folders.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::epochs::{Epochs, time_of};
use super::records::Micros;
use super::{ACTIONS_FILE, GUESTS_FILE, LOAD_ACTION, PHASE_PREFIX, VERDICTS_FILE, WATCH_FILE, guests, watch};
use crate::entries;
use crate::error::{Error, cannot};

/// What a node logs as it ends a step of its work, and what the summary calls that step.
const MILESTONES: [(&str, &str); 5] = [
    ("INFO stopped", "stopped"),
    ("has started", "started"),
    ("this node is catching up", "rejoined"),
    ("reports a drive's resyncs", "ended their resyncs"),
    ("this node is up", "were up"),
];

#[derive(Default)]
pub(super) struct Run {
    pub(super) hosts: Vec<HostRecords>,
    pub(super) epochs: Epochs,
    /// When each phase was first begun on any host.
    pub(super) phases: BTreeMap<String, Micros>,
    /// The steps that the hosts have taken, and what the admin was told.
    pub(super) actions: Vec<(Micros, String)>,
    pub(super) loads_begun: usize,
    pub(super) verdicts: Vec<Verdict>,
}

pub(super) struct HostRecords {
    pub(super) name: String,
    pub(super) samples: Vec<watch::Sample>,
    /// Empty on a storage host.
    pub(super) guests: Vec<guests::Sample>,
    /// For each node, its [`MILESTONES`] in order of time.
    pub(super) nodes: Vec<Vec<(Micros, &'static str)>>,
}

/// The fields of a load's report that are summed up.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Verdict {
    pub(super) reads: u64,
    pub(super) writes: u64,
    pub(super) errors: u64,
    pub(super) violations: BTreeMap<String, u64>,
}

impl Run {
    pub(super) fn read(folder: &Path) -> Result<Self, Error> {
        fs::read_dir(folder).map_err(cannot("list", folder))?;
        let mut run = Self::default();
        for (index, logs) in entries(folder).iter().enumerate() {
            let name = logs.file_name().unwrap_or_default().to_string_lossy().into_owned();
            for line in fs::read_to_string(logs.join(ACTIONS_FILE)).unwrap_or_default().lines() {
                run.add_action(&name, line);
            }
            run.verdicts.extend(records(&logs.join(VERDICTS_FILE)));
            let (samples, guests) = (records(&logs.join(WATCH_FILE)), records(&logs.join(GUESTS_FILE)));
            let mut host = HostRecords { name, samples, guests, nodes: Vec::new() };
            for path in entries(logs).iter().filter(|path| path.extension().is_some_and(|it| it == "log")) {
                let log = fs::read_to_string(path).map_err(cannot("read", path))?;
                // One host may have both nodes and gateways.
                if path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(super::NODE_PREFIX)) {
                    run.epochs.read_log(index, &log);
                } else {
                    run.epochs.read_gateway_log(index, &log);
                }
                if host.stores() {
                    host.nodes.push(log.lines().filter_map(milestone).collect());
                }
            }
            run.hosts.push(host);
        }
        run.actions.sort();
        Ok(run)
    }

    fn add_action(&mut self, host: &str, line: &str) {
        let (Some(at), Some((_, action))) = (time_of(line), line.split_once(' ')) else { return };
        self.loads_begun += usize::from(action == LOAD_ACTION);
        match action.strip_prefix(PHASE_PREFIX) {
            Some(phase) => {
                let began = self.phases.entry(phase.to_owned()).or_insert(at);
                *began = at.min(*began);
            }
            None => self.actions.push((at, format!("{host}: {action}"))),
        }
    }
}

impl HostRecords {
    pub(super) fn stores(&self) -> bool {
        self.guests.is_empty()
    }
}

fn milestone(line: &str) -> Option<(Micros, &'static str)> {
    let (_, step) = MILESTONES.into_iter().find(|(text, _)| line.contains(text))?;
    Some((time_of(line)?, step))
}

/// A host may lack the file, and its last line may be cut short.
fn records<T: DeserializeOwned>(path: &Path) -> Vec<T> {
    fs::read_to_string(path).unwrap_or_default().lines().flat_map(serde_json::from_str).collect()
}

//! Waiting until launched processes serve I/O, and saying why if they never will.

use std::collections::BTreeSet;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};
use std::{fs, thread};

use paddock_admin_client::Client;
use paddock_admin_types::{Exception, Intent, NodeState, Status};

use crate::process::Run;
use crate::{Cluster, Error, Manifest, Process};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// How long the cluster has to say whether a process that exited is one that was removed.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// `Err` says what is still in the way.
type Readiness = Result<(), String>;

impl Cluster {
    /// Waits until I/O works: every node that was launched has joined or rejoined, the voters vote,
    /// and every gateway is known and listens. Data may still be catching up or moving.
    pub fn await_service(&self) -> Result<(), Error> {
        let began = Instant::now();
        let (manifest, client) = (self.manifest()?, self.client()?);
        let launched: Vec<&Process> = manifest.processes().filter(|process| process.pid.is_some()).collect();
        // A node that was removed from the cluster exits again at once, which is not a failure.
        let needed = |removed: &BTreeSet<String>| -> Vec<&Process> {
            launched.iter().copied().filter(|process| !removed.contains(&process.name)).collect()
        };
        await_ready(|| {
            let waited = began.elapsed();
            let members = Members::of(&client);
            let needed = needed(&members.removed);
            if members.error.is_none() || waited > REMOVAL_TIMEOUT {
                check_alive(&needed)?;
            }
            Ok(members.include(&manifest, &needed).and_then(|()| listen(&needed)).and_then(|()| {
                are_known(&client, &needed)?;
                let status = client.status().map_err(|problem| problem.message)?;
                if is_serving(&status, waited) { Ok(()) } else { Err(status.obstacle().to_owned()) }
            }))
        })
    }

    /// Waits until these nodes have joined or rejoined.
    pub fn await_members(&self, names: &[String]) -> Result<(), Error> {
        let (manifest, client) = (self.manifest()?, self.client()?);
        let nodes: Vec<&Process> =
            manifest.processes().filter(|process| names.contains(&process.name)).collect();
        await_ready(|| check_alive(&nodes).map(|()| Members::of(&client).include(&manifest, &nodes)))
    }
}

#[derive(Default)]
struct Members {
    present: BTreeSet<String>,
    removed: BTreeSet<String>,
    /// Why the cluster could not be asked.
    error: Option<String>,
}

impl Members {
    fn of(client: &Client) -> Self {
        let nodes = match client.nodes() {
            Ok(nodes) => nodes,
            Err(problem) => return Self { error: Some(problem.message), ..Self::default() },
        };
        let mut members = Self::default();
        for node in nodes {
            match (node.state, node.intent) {
                (NodeState::Up | NodeState::CatchingUp, _) => members.present.insert(node.name),
                (_, Intent::Remove) => members.removed.insert(node.name),
                _ => false,
            };
        }
        members
    }

    fn include(&self, manifest: &Manifest, processes: &[&Process]) -> Readiness {
        let mut nodes = processes.iter().filter(|process| manifest.node(&process.name).is_some());
        let missing = nodes.find(|node| !self.present.contains(&node.name));
        self.error.clone().or(missing.map(|node| format!("{} has not joined", node.name))).map_or(Ok(()), Err)
    }
}

/// Just after a cold start the state still lists every node as `Up`, so each must also have sent a new
/// heartbeat.
fn is_serving(status: &Status, waited: Duration) -> bool {
    let voters_are_ready =
        status.exceptions.iter().all(|exception| exception.code != Exception::VOTERS_HEALING);
    status.quorum && voters_are_ready && status.was_heard_within(waited)
}

fn listen(processes: &[&Process]) -> Readiness {
    let not_listening = processes.iter().find(|process| UnixStream::connect(&process.socket).is_err());
    not_listening.map_or(Ok(()), |process| Err(format!("{} does not serve NBD", process.name)))
}

/// No command can name a gateway until the event that registers it is in the log.
fn are_known(client: &Client, processes: &[&Process]) -> Readiness {
    let known = client.gateways().map_err(|problem| problem.message)?;
    let unknown = processes.iter().find(|process| known.iter().all(|gateway| gateway.name != process.name));
    unknown.map_or(Ok(()), |process| Err(format!("{} has not been heard", process.name)))
}

fn check_alive(processes: &[&Process]) -> Result<(), Error> {
    let has_ended = |process: &&&Process| Run::recorded(process).is_none_or(|run| run.has_ended());
    let Some(process) = processes.iter().find(has_ended) else { return Ok(()) };
    let log = fs::read_to_string(&process.log).unwrap_or_default();
    let last_log_line =
        log.lines().rfind(|line| !line.starts_with(' ')).unwrap_or("it logged nothing").to_owned();
    Err(Error::Exited { name: process.name.clone(), last_log_line, log: process.log.clone() })
}

fn await_ready(mut check: impl FnMut() -> Result<Readiness, Error>) -> Result<(), Error> {
    let deadline = Instant::now() + READY_TIMEOUT;
    while let Err(obstacle) = check()? {
        if Instant::now() > deadline {
            return Err(Error::NotReady { obstacle });
        }
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

//! The cluster on which the month is replayed, and what can be measured of it from outside.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use paddock_admin_client::Client;
use paddock_admin_types::Status;
use paddock_dev::{Cluster, Process};
use paddock_load::Uri;
use rustix::io::Errno;
use rustix::process::{Pid, setpriority_process};

use super::Plan;
use crate::error::cannot;
use crate::system::{Copied, Environment, disk_name, in_parallel, process, scrape};
use crate::{Error, interrupt};

const GUESTS_NICENESS: i32 = -15;

pub(super) struct Testbed {
    pub(super) cluster: Cluster,
    pub(super) admin: Client,
    pub(super) plan: Plan,
    program: PathBuf,
}

/// What each running node has received from resyncs since it started, by its process id.
pub(super) struct Resynced(BTreeMap<i32, Copied>);

impl Testbed {
    pub(super) fn up(dir: &Path, environment: &Environment, plan: Plan) -> Result<Self, Error> {
        let Plan { nodes, zones, gateways, .. } = plan;
        let (program, options) = (environment.program()?, environment.options(nodes, zones, gateways));
        let cluster = environment.cluster_up(dir, &options)?;
        Ok(Self { admin: cluster.client()?, cluster, plan, program })
    }

    /// The first disks, dealt out to the gateways.
    pub(super) fn loaded_uris(&self) -> Result<Vec<Uri>, Error> {
        let gateways = self.cluster.manifest()?.gateways;
        let disks = gateways.iter().cycle().zip(0..self.plan.loaded_disks);
        Ok(disks.map(|(gateway, number)| Uri::unix(&gateway.socket, disk_name(number))).collect())
    }

    pub(super) fn nodes(&self) -> Result<Vec<Process>, Error> {
        Ok(self.cluster.manifest()?.nodes.into_iter().map(|node| node.process).collect())
    }

    /// Raises the priority of the gateways' threads and the load's, if the plan says so.
    pub(super) fn put_guests_first(&self) -> Result<(), Error> {
        let own = std::process::id().cast_signed();
        let gateways = self.cluster.manifest()?.gateways.into_iter().filter_map(|gateway| gateway.pid);
        let threads = gateways.chain([own]).filter(|_| self.plan.guests_first).flat_map(process::threads);
        // The nodes that the main thread starts would inherit its priority.
        for (thread, ..) in threads.filter(|&(thread, ..)| thread != own) {
            match setpriority_process(Pid::from_raw(thread), GUESTS_NICENESS) {
                Ok(()) | Err(Errno::SRCH) => {}
                Err(errno) => return Err(cannot("raise the priority of", &self.program)(errno.into())),
            }
        }
        Ok(())
    }

    pub(super) fn voters(&self) -> Result<Vec<String>, Error> {
        Ok(self.admin.status()?.voters.into_iter().map(|status| status.node).collect())
    }

    /// Returns how long it took until everything had three good copies in the right place.
    pub(super) fn settle(&self) -> Result<Duration, Error> {
        let began = Instant::now();
        // In short waits, so that Ctrl-C is noticed.
        interrupt::until("the cluster has settled", || {
            Ok(self.admin.wait(Duration::from_secs(5), |_| {}).is_ok())
        })?;
        Ok(began.elapsed())
    }

    pub(super) fn await_status(
        &self,
        what: &'static str,
        holds: impl Fn(&Status) -> bool,
    ) -> Result<(), Error> {
        interrupt::until(what, || Ok(self.admin.status().is_ok_and(|status| status.quorum && holds(&status))))
    }

    /// Runs a command as an operator would. Returns how long it took, and how many lines it printed.
    pub(super) fn time_command(&self, line: &str) -> Result<(Duration, usize), Error> {
        let mut command = Command::new(&self.program);
        command.args(line.split(' ')).env("PADDOCK_CONFIG", self.cluster.admin_config());
        let began = Instant::now();
        let printed = process::output(&mut command)?.stdout;
        Ok((began.elapsed(), String::from_utf8_lossy(&printed).lines().count()))
    }

    pub(super) fn resynced(&self) -> Result<Resynced, Error> {
        let running: Vec<_> =
            self.nodes()?.into_iter().filter_map(|node| Some((node.pid?, node.metrics))).collect();
        let counts = in_parallel(&running, |(pid, url)| Ok((*pid, scrape(url.clone())?)))?;
        Ok(Resynced(counts.into_iter().collect()))
    }

    /// The space that the cluster's files take.
    pub(super) fn stored_bytes(&self) -> u64 {
        fn under(folder: &Path) -> u64 {
            let size = |entry: fs::DirEntry| match entry.metadata() {
                Ok(found) if found.is_dir() => under(&entry.path()),
                found => found.map_or(0, |found| found.blocks() * 512),
            };
            fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
        }
        under(self.cluster.dir())
    }
}

impl Resynced {
    pub(super) fn since(&self, before: &Self) -> Copied {
        self.0.iter().fold(Copied::default(), |sum, (pid, now)| {
            let then = before.0.get(pid).copied().unwrap_or_default();
            Copied {
                catch_up_bytes: sum.catch_up_bytes + now.catch_up_bytes - then.catch_up_bytes,
                moved_bytes: sum.moved_bytes + now.moved_bytes - then.moved_bytes,
            }
        })
    }
}

//! One night under load, and what happens to the cluster meanwhile.

use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_client::Client;
use paddock_admin_types::{Disk, SnapshotBatch};
use paddock_load::{Disks, Pace, Workload};

use super::Plan;
use super::results::Outcome;
use crate::system::{Action, Member, Paddock, Replicated, Role, System};
use crate::trace::{Trace, WARM_UP};
use crate::{Error, interrupt};

const BATCHES_PER_SECOND: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Trial {
    /// The load alone
    Calm,
    /// Snapshots and removals at the given pace
    Night,
    /// The same as fast as `paddock disk snapshot --all` asks for them
    AllAtOnce,
    /// A zone is rebooted, with no snapshots
    WaveAlone,
    /// A zone is rebooted during the night
    Wave,
    /// A node has been killed before the night
    NodeDown,
    /// `paddock backup run` takes the snapshots, and stores them in a folder: in full the first time, and then as diffs
    Backups,
}

/// The disks that are backed up.
pub(super) struct Fleet<'a> {
    pub(super) plan: &'a Plan,
    pub(super) paddock: &'a Paddock,
    pub(super) admin: Client,
    pub(super) names: &'a [String],
    pub(super) nights: u32,
}

/// How one night's commands went.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub(super) struct Night {
    pub(super) disks_per_second: f64,
    pub(super) failed_disks: usize,
}

impl Trial {
    pub(super) fn measure(
        self,
        fleet: &mut Fleet<'_>,
        [disks, others]: &mut [Disks; 2],
    ) -> Result<Outcome, Error> {
        let Fleet { plan, paddock, .. } = *fleet;
        paddock.settle()?;
        let nodes = paddock.members()?.into_iter().filter(|member| member.role != Role::Gateway);
        let (zone, mut down): (Vec<_>, Vec<_>) =
            nodes.partition(|it| it.role == Role::Node { zone: "z1".into() });
        down.truncate((self == Self::NodeDown).into());
        paddock.apply(Action::Kill, &down)?;
        interrupt::until("the node is reported gone", || {
            Ok(fleet.admin.status().is_ok_and(|status| status.quorum && status.nodes.away == down.len()))
        })?;

        let length = Duration::from_secs(plan.disks.into()) / plan.pace;
        let (pace, duration) = (Pace::PerSecond(plan.rate.into()), length + 3 * interrupt::CLUSTER_TIMEOUT);
        let workload = Workload { pace, mix: plan.guests.mix.clone(), duration, seed: fleet.nights.into() };
        let loads = [disks.start(&workload)?, others.start(&workload)?];
        // Connecting and attaching are no part of a night.
        interrupt::sleep(2 * WARM_UP)?;
        let [disks, others] = loads.map(|load| {
            load.take_latencies();
            load
        });
        let before = fleet.admin.status()?.epoch;
        let (disks, (others, night)) = Trace::record(&self.to_string(), disks, |_| {
            Trace::record("others", others, |_| self.play(fleet, &zone, length))
        })?;
        let epochs = fleet.admin.status()?.epoch - before;
        fleet.await_last_night()?;
        paddock.apply(Action::Start, &down)?;
        Ok(Outcome { trial: self.to_string(), night, epochs, disks, others })
    }

    fn play(self, fleet: &mut Fleet<'_>, zone: &[Member], length: Duration) -> Result<Option<Night>, Error> {
        let paddock = fleet.paddock;
        thread::scope(|scope| {
            let has_wave = matches!(self, Self::Wave | Self::WaveAlone);
            let wave = has_wave.then(|| scope.spawn(|| reboot(paddock, zone, length / 3)));
            let night = match self {
                Self::Calm | Self::WaveAlone => interrupt::sleep(length).map(|()| None),
                Self::Backups => fleet.run_policy().map(Some),
                Self::AllAtOnce => fleet.back_up(None).map(Some),
                Self::Night | Self::Wave | Self::NodeDown => fleet.back_up(Some(fleet.plan.pace)).map(Some),
            };
            wave.map_or(Ok(()), |wave| wave.join().expect("a wave does not panic")).and(night)
        })
    }
}

fn reboot(paddock: &Paddock, zone: &[Member], away: Duration) -> Result<(), Error> {
    let names = Vec::from_iter(zone.iter().map(|node| node.name.as_str())).join(" ");
    paddock.run(&format!("maintenance begin {names}"))?;
    paddock.apply(Action::Stop, zone)?;
    interrupt::sleep(away)?;
    paddock.apply(Action::Start, zone)?;
    paddock.run(&format!("maintenance end {names}"))?;
    paddock.settle()
}

impl Fleet<'_> {
    /// Gives each disk a snapshot, and removes its oldest. Returns once the last disk's is reconciled.
    pub(super) fn back_up(&mut self, pace: Option<u32>) -> Result<Night, Error> {
        self.nights += 1;
        let (name, keep) = (format!("night-{}", self.nights), Some(self.plan.keep));
        let size = pace.map_or(self.plan.disks, |pace| pace.div_ceil(BATCHES_PER_SECOND));
        let gap = pace.map_or(Duration::ZERO, |pace| Duration::from_secs(size.into()) / pace);
        let (began, mut failed_disks) = (Instant::now(), 0);
        for (nth, names) in (0..).zip(self.names.chunks(size as usize)) {
            interrupt::sleep((gap * nth).saturating_sub(began.elapsed()))?;
            let groups = names.iter().map(|name| vec![name.clone()]).collect();
            let batch = SnapshotBatch { name: name.clone(), groups, keep, prefix: None };
            let asked = Instant::now();
            let progress =
                self.admin.snapshot_disks(&batch, |_| asked.elapsed() < interrupt::CLUSTER_TIMEOUT);
            failed_disks += names.len() - progress.map_or(0, |it| it.taken.len());
        }
        let last = self.names.last().expect("there is a disk");
        interrupt::until("the last snapshot is reconciled", || {
            Ok(self.admin.disk(last).is_ok_and(|it| is_done(&it)))
        })?;
        Ok(Night { disks_per_second: self.names.len() as f64 / began.elapsed().as_secs_f64(), failed_disks })
    }

    fn run_policy(&self) -> Result<Night, Error> {
        let policy = r"[policy.bench]\nlabel = 'set=fleet'\nevery = '1s'\nsnapshots = 1\nbackups = 30";
        self.paddock.shell(&format!(
            r#"[ -e backup.toml ] || {{ paddock backup init store --key-copy copy.key; sed -i "/policy/,\$c {policy}" backup.toml; }}"#
        ))?;
        let began = Instant::now();
        let stored = self.paddock.json::<Vec<serde::de::IgnoredAny>>("backup run --once --json")?.len();
        let disks_per_second = stored as f64 / began.elapsed().as_secs_f64();
        Ok(Night { disks_per_second, failed_disks: self.names.len() - stored })
    }

    /// Listing every disk is heavy, so it is left until the load has ended.
    pub(super) fn await_last_night(&self) -> Result<(), Error> {
        interrupt::until("every snapshot is reconciled", || Ok(self.admin.disks()?.iter().all(is_done)))
    }
}

fn is_done(disk: &Disk) -> bool {
    disk.pending_snapshot.is_none() && !disk.coalescing && disk.snapshots.iter().all(|it| it.reconciled)
}

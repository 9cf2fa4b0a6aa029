//! What happens in the month. Each event begins and ends with a settled cluster, and the load never stops.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_types::{EpochRecord, MaintenanceReservation, NodeState, Status};
use paddock_dev::{Cluster, Partition};
use paddock_load::{Client, Latencies, Load, Uri};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::testbed::Testbed;
use super::{Results, costs};
use crate::system::{MIB, disk_name, gauge, in_parallel};
use crate::threads::ThreadTimes;
use crate::{Error, interrupt};

/// A disk has stalled when an operation has waited this long.
const STALL_THRESHOLD: Duration = Duration::from_secs(1);
/// How long a disk that was only slow may take to work off its backlog.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Event {
    /// A zone is reserved, stopped and started again
    Wave,
    /// As many nodes, picked at random, are killed and started again
    Reboots,
    /// A tenth more nodes join at once
    Joins,
    /// Healthy nodes, voters among them, go unheard until they are reported gone
    FalseAlarm,
    /// A rejoining node is the only way to a quorum for blocks that it missed
    OnlyWay,
    /// A node crashes during a wave
    Crash,
    /// Every process is killed, and started again
    ColdStart,
    /// During a wave, nodes join, others are falsely reported gone, and a stale one returns
    AllAtOnce,
    /// Every host loses power, and is started again
    Blackout,
}

pub(super) struct EventRunner<'a> {
    testbed: &'a Testbed,
    load: &'a Load<'a>,
    results: &'a mut Results,
    rng: SmallRng,
    /// Of the present event.
    latencies: Latencies,
}

impl<'a> EventRunner<'a> {
    pub(super) fn new(testbed: &'a Testbed, load: &'a Load<'a>, results: &'a mut Results) -> Self {
        let rng = SmallRng::seed_from_u64(testbed.plan.seed);
        Self { testbed, load, results, rng, latencies: Latencies::default() }
    }

    pub(super) fn calm(&mut self) -> Result<(), Error> {
        self.results.begin("calm");
        let times = self.thread_times()?;
        interrupt::sleep(self.testbed.plan.outage)?;
        self.note_latencies(true);
        self.note_thread_times(&times)?;
        Ok(())
    }

    fn thread_times(&self) -> Result<ThreadTimes, Error> {
        Ok(ThreadTimes::of(&self.testbed.cluster.manifest()?))
    }

    fn note_thread_times(&mut self, before: &ThreadTimes) -> Result<(), Error> {
        for (kind, time) in self.thread_times()?.sums_since(before) {
            self.results.seconds(kind.into(), time, None);
        }
        Ok(())
    }

    pub(super) fn perform(&mut self, event: Event) -> Result<(), Error> {
        let (resynced, before) = (self.testbed.resynced()?, self.load.report());
        let times = self.thread_times()?;
        self.load.take_latencies();
        match event {
            Event::Wave => self.wave(),
            Event::Reboots => self.reboots(),
            Event::Joins => self.joins(),
            Event::FalseAlarm => self.false_alarm(),
            Event::OnlyWay => self.only_way(),
            Event::Crash => self.crash(),
            Event::ColdStart => self.restart_everything("6. a cold start", |cluster, all| cluster.kill(all)),
            Event::AllAtOnce => self.all_at_once(),
            Event::Blackout => {
                self.restart_everything("8. a blackout", |cluster, all| cluster.power_off(all))
            }
        }?;
        self.await_no_stalls()?;
        self.note_latencies(matches!(event, Event::Wave | Event::Joins | Event::Crash));
        self.note_thread_times(&times)?;
        let after = self.load.report();
        let wrong = after.errors + after.violation_count() - before.errors - before.violation_count();
        self.results.note("errors and wrong answers", wrong as f64, "", Some(0.0));
        if !matches!(event, Event::Joins | Event::AllAtOnce) {
            let copied = self.testbed.resynced()?.since(&resynced);
            self.results.note("caught up", copied.catch_up_bytes as f64 / MIB, "MiB", None);
            self.results.note("moved", copied.moved_bytes as f64, "B", Some(0.0));
        }
        Ok(())
    }

    fn wave(&mut self) -> Result<(), Error> {
        self.results.begin("1. a wave");
        let zone = self.begin_wave()?;
        interrupt::sleep(self.testbed.plan.away)?;
        self.bring_back(&zone)?;
        Ok(self.testbed.admin.end_maintenance(&zone)?)
    }

    fn reboots(&mut self) -> Result<(), Error> {
        self.results.begin("1. random reboots");
        let victims = self.pick(self.testbed.plan.nodes / self.testbed.plan.zones, &[])?;
        self.testbed.cluster.kill(&victims)?;
        interrupt::sleep(self.testbed.plan.away)?;
        self.bring_back(&victims)
    }

    fn joins(&mut self) -> Result<(), Error> {
        self.results.begin("2. a join storm");
        let Testbed { cluster, admin, plan, .. } = self.testbed;
        let (before, resynced, began) = (admin.status()?, self.testbed.resynced()?, Instant::now());
        let joiners = cluster.add(plan.nodes.div_ceil(10))?.len();
        self.results.seconds("launching them", began.elapsed(), None);
        let members = before.nodes.up + joiners;
        interrupt::until("all are members", || {
            Ok(admin.nodes()?.iter().filter(|node| node.state == NodeState::Up).count() == members)
        })?;
        self.results.seconds("until all were members", began.elapsed(), Some(10.0));
        self.testbed.settle()?;
        self.results.seconds("until balanced", began.elapsed(), None);

        // The least that any scheme could move is the joiners' share of what is stored.
        let least = before.used_bytes as f64 * joiners as f64 / members as f64;
        let moved = self.testbed.resynced()?.since(&resynced).moved_bytes as f64;
        self.results.note("moved", moved / least, "x least", Some(1.06));

        // A rebalance that began before the last join would have to be followed by another.
        let causes = self.compare_epochs(before.epoch)?;
        let is_join = |cause: &&String| cause.contains(" joined");
        let late_joins = causes.iter().skip_while(is_join).filter(is_join).count();
        self.results.count("rebalances", 1 + late_joins, Some(1));
        Ok(())
    }

    /// Counts where the nodes' lists of epochs differ. Returns the causes of the epochs after `since`.
    fn compare_epochs(&mut self, since: u64) -> Result<Vec<String>, Error> {
        let admin = &self.testbed.admin;
        let records = in_parallel(&admin.nodes()?, |node| Ok(admin.epochs_of(node)?))?;
        let mut epochs = BTreeMap::<u64, &EpochRecord>::new();
        let differs = |record: &&Vec<EpochRecord>| record.last() != records[0].last();
        let behind = records.iter().filter(differs).count();
        let forked =
            records.iter().flatten().filter(|&each| *epochs.entry(each.epoch).or_insert(each) != each);
        self.results.count("differences between nodes' epochs", behind + forked.count(), Some(0));

        let causes: Vec<_> = epochs.range(since + 1..).map(|(_, record)| record.cause.clone()).collect();
        self.results.count("epochs", causes.len(), None);
        Ok(causes)
    }

    fn false_alarm(&mut self) -> Result<(), Error> {
        self.results.begin("3. a false alarm");
        let Testbed { cluster, plan, .. } = self.testbed;
        let mut voters = self.testbed.voters()?;
        voters.shuffle(&mut self.rng);
        let mut victims = voters[..(voters.len() - 1) / 2].to_vec();
        victims.extend(self.pick((plan.nodes / 30).saturating_sub(victims.len()), &voters)?);

        let partition = self.silence(&victims)?;
        let began = Instant::now();
        self.testbed.await_status("they are reported gone", |status| status.nodes.away >= victims.len())?;
        self.results.seconds("until reported gone", began.elapsed(), None);
        self.results.count(
            "others reported gone",
            self.testbed.admin.status()?.nodes.away - victims.len(),
            Some(0),
        );
        drop(partition);
        cluster.resume(&victims)?;
        self.results.seconds("back to three copies", self.testbed.settle()?, None);
        Ok(())
    }

    /// Keeps the voters and the grantors from hearing the victims, until the result is dropped and the victims are
    /// resumed.
    fn silence(&self, victims: &[String]) -> Result<Option<Partition>, Error> {
        let Status { voters, grantors, .. } = self.testbed.admin.status()?;
        let listeners: BTreeSet<_> = voters.into_iter().map(|voter| voter.node).chain(grantors).collect();
        let listeners = Vec::from_iter(listeners);
        let manifest = self.testbed.cluster.manifest()?;
        let addresses = |names: &[String]| -> Vec<_> {
            names.iter().filter_map(|name| Some(manifest.process(name)?.address)).collect()
        };
        // Only root can filter packets. Anybody can freeze a process, which silences its data links too.
        let partition = Partition::between(&addresses(victims), &addresses(&listeners)).ok();
        if partition.is_none() {
            self.testbed.cluster.pause(victims)?;
        }
        Ok(partition)
    }

    fn only_way(&mut self) -> Result<(), Error> {
        const MISSED_BYTES: u32 = 1 << 20;
        self.results.begin("4. the only way");
        let Testbed { cluster, admin, plan, .. } = self.testbed;
        let (name, gateway) = (disk_name(plan.disks - 1), cluster.manifest()?.first_gateway().clone());
        let replicas = admin.locate(&name, 0)?.replicas;
        let (rejoiner, other) = (&replicas[..1], &replicas[1..2]);
        let mut disk = Client::open(&Uri::unix(&gateway.socket, name), interrupt::CLUSTER_TIMEOUT)?;
        let [old, new] = [1, 2].map(|byte| vec![byte; MISSED_BYTES as usize]);
        disk.write(0, &old)?;
        cluster.stop(rejoiner)?;
        disk.write(0, &new)?;
        cluster.stop(other)?;

        // The gateway learns of the rejoin as soon as anybody does.
        let away = || gauge(&gateway.metrics, r#"paddock_nodes{state="away"}"#);
        interrupt::until("both are away", || Ok(away()? == 2))?;
        let reader = thread::spawn(move || (disk.read(0, MISSED_BYTES), Instant::now()));
        let launched = Instant::now();
        cluster.start(rejoiner)?;
        let mut last_seen_away = launched;
        interrupt::until("it has rejoined", || {
            let now = Instant::now();
            let has_rejoined = away()? < 2;
            if !has_rejoined {
                last_seen_away = now;
            }
            Ok(has_rejoined)
        })?;
        let (read, answered) = reader.join().expect("reading does not panic");
        self.results.seconds("from its launch to the read", answered - launched, None);
        self.results.seconds("from its rejoin to the read", answered - last_seen_away, Some(1.0));
        if read? != new {
            return Err(Error::StaleRead);
        }
        self.bring_back(other)
    }

    fn crash(&mut self) -> Result<(), Error> {
        self.results.begin("5. a crash during a wave");
        let Testbed { cluster, admin, plan, .. } = self.testbed;
        let mut absent = self.begin_wave()?;
        let zone = absent.clone();
        absent.extend(self.pick(1, &zone)?);
        cluster.kill(&absent[zone.len()..])?;
        self.testbed.await_status("the crash is noticed", |status| status.nodes.away == absent.len())?;
        interrupt::sleep(plan.outage)?;

        costs::status(self.testbed, self.results)?;
        let exceptions = admin.status()?.exceptions.into_iter();
        let named: BTreeSet<_> =
            exceptions.filter(|each| each.code == "DISKS_STALLED").flat_map(|each| each.names).collect();
        self.note_stall_so_far("longest stall while they were down");
        let mut unnamed = self.latencies.stalled_disks.clone();
        unnamed.retain(|&disk| !named.contains(&disk_name(disk)));
        // The small month shares its machine with other tests.
        let goal = (plan.nodes >= 600).then_some(0);
        self.results.count("disks that waited a second, and were not named", unnamed.len(), goal);
        let unserved = self.never_served(unnamed)?;
        self.results.count("stalled disks that status did not name", unserved.len(), Some(0));
        // The goal is for 600 nodes. With fewer, each holds a larger share of the slots.
        let goal = (plan.nodes >= 600).then_some(2.0);
        self.results.note(
            "all disks that status named",
            100.0 * named.len() as f64 / plan.disks as f64,
            "%",
            goal,
        );
        self.bring_back(&absent)?;
        Ok(admin.end_maintenance(&zone)?)
    }

    fn all_at_once(&mut self) -> Result<(), Error> {
        self.results.begin("7. all at once");
        let Testbed { cluster, admin, plan, .. } = self.testbed;
        let before = admin.status()?;
        let zone = self.begin_wave()?;
        let voters = self.testbed.voters()?;
        let mut unheard = self.pick(plan.nodes.div_ceil(30) + 1, &[&zone[..], &voters[..]].concat())?;
        let stale = unheard.split_off(unheard.len() - 1);

        cluster.pause(&stale)?;
        let partition = self.silence(&unheard)?;
        let members = before.nodes.up + cluster.add(plan.nodes.div_ceil(10))?.len();
        let absent = [&zone[..], &unheard[..], &stale[..]].concat();
        interrupt::until("all have joined or are reported gone", || {
            let nodes = admin.nodes()?;
            let away = nodes.iter().filter(|node| node.state == NodeState::Away);
            Ok(nodes.len() == members
                && away.filter(|node| absent.contains(&node.name)).count() == absent.len())
        })?;

        cluster.resume(&stale)?;
        interrupt::sleep(plan.outage)?;
        drop(partition);
        cluster.resume(&unheard)?;
        cluster.start(&zone)?;
        let began = Instant::now();
        // The joins may have given the zone slots, and none moves to a node while that is reserved.
        self.testbed.await_status("all have caught up", |status| {
            status.nodes.up == members && status.slots.degraded == 0
        })?;
        self.results.seconds("back to three copies", began.elapsed(), None);
        admin.end_maintenance(&zone)?;
        self.testbed.settle()?;
        self.results.seconds("until balanced", began.elapsed(), None);
        self.compare_epochs(before.epoch)?;
        Ok(())
    }

    fn restart_everything(
        &mut self,
        title: &'static str,
        end: impl FnOnce(&Cluster, &[String]) -> Result<(), paddock_dev::Error>,
    ) -> Result<(), Error> {
        self.results.begin(title);
        let everything = self.testbed.cluster.manifest()?.names();
        end(&self.testbed.cluster, &everything)?;
        // By now every disk has an operation waiting, or soon will.
        interrupt::sleep(STALL_THRESHOLD)?;
        let began = Instant::now();
        self.testbed.cluster.start(&everything)?;
        self.testbed.put_guests_first()?;
        self.results.seconds("launching them", began.elapsed(), None);
        self.await_no_stalls()?;
        self.results.seconds("until every disk was served", began.elapsed(), Some(60.0));
        self.testbed.settle()?;
        self.results.seconds("until settled", began.elapsed(), None);
        Ok(())
    }

    /// Reserves and stops the zone of the first voter, so that the wave moves a voter too.
    fn begin_wave(&mut self) -> Result<Vec<String>, Error> {
        let Testbed { cluster, admin, .. } = self.testbed;
        let (manifest, voter) = (cluster.manifest()?, self.testbed.voters()?.remove(0));
        let nodes = manifest.zone(&manifest.node(&voter).expect("a voter is a node").zone);
        let began = Instant::now();
        admin.begin_maintenance(&MaintenanceReservation {
            nodes: nodes.clone(),
            lasts_seconds: 3600,
            ..MaintenanceReservation::default()
        })?;
        self.results.seconds("maintenance begin", began.elapsed(), Some(10.0));
        self.note_stall_so_far("longest stall meanwhile");
        cluster.stop(&nodes)?;
        Ok(nodes)
    }

    fn bring_back(&mut self, nodes: &[String]) -> Result<(), Error> {
        self.testbed.cluster.start(nodes)?;
        self.results.seconds("back to three copies", self.testbed.settle()?, None);
        self.note_stall_so_far("longest stall until then");
        Ok(())
    }

    /// Covers the time since the last such figure, or since the event began.
    fn note_stall_so_far(&mut self, name: &'static str) {
        let latest = self.load.take_latencies();
        self.results.milliseconds(name, latest.longest, None);
        self.latencies.add(&latest);
    }

    fn pick(&mut self, count: usize, spared: &[String]) -> Result<Vec<String>, Error> {
        let names = self.testbed.nodes()?.into_iter().map(|node| node.name);
        let names: Vec<_> = names.filter(|name| !spared.contains(name)).collect();
        Ok(names.choose_multiple(&mut self.rng, count).cloned().collect())
    }

    /// Those of the disks that stay stalled. The others were only slow, as on a busy machine.
    fn never_served(&mut self, mut disks: BTreeSet<usize>) -> Result<BTreeSet<usize>, Error> {
        let deadline = Instant::now() + BACKLOG_TIMEOUT;
        while !disks.is_empty() && Instant::now() < deadline {
            interrupt::sleep(STALL_THRESHOLD)?;
            let latest = self.load.take_latencies();
            self.latencies.add(&latest);
            if latest.count() > 0 {
                disks.retain(|disk| latest.stalled_disks.contains(disk));
            }
        }
        Ok(disks)
    }

    /// Waits until no disk is stalled.
    fn await_no_stalls(&mut self) -> Result<(), Error> {
        self.latencies.add(&self.load.take_latencies());
        interrupt::until("every disk is served", || {
            interrupt::sleep(POLL_INTERVAL)?;
            let latest = self.load.take_latencies();
            self.latencies.add(&latest);
            Ok(latest.count() > 0 && latest.stalled_disks.is_empty())
        })
    }

    fn note_latencies(&mut self, must_not_stall: bool) {
        let mut seen = std::mem::take(&mut self.latencies);
        seen.add(&self.load.take_latencies());
        self.results.milliseconds("median latency", seen.latency(0.5), None);
        self.results.milliseconds("p99.9", seen.latency(0.999), None);
        self.results.milliseconds("longest stall", seen.longest, must_not_stall.then_some(1000.0));
        let share = 100.0 * seen.stalled_disks.len() as f64 / self.testbed.plan.loaded_disks as f64;
        self.results.note("loaded disks that stalled", share, "%", None);
    }
}

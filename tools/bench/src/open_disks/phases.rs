//! What is done to the cluster. Each phase begins and ends with three copies of everything, and the load never stops.

use std::time::Duration;

use paddock_admin_client::Client;
use paddock_admin_types::{Node, NodeState, Status};
use paddock_dev::{Limp, Partition};

use super::Plan;
use super::cores::Cores;
use super::meter::{Meter, Progress};
use super::results::{HEALED, Results};
use crate::holders::Holders;
use crate::system::{Action, Dead, Member, Paddock, Replicated, Role, System, addresses, names};
use crate::waits::Watch;
use crate::{Error, interrupt};

const ALARMED_NODES: usize = 4;
const LIMP_PAUSED: Duration = Duration::from_millis(60);
const LIMP_RUNNING: Duration = Duration::from_millis(40);
/// For this long after a stop or the closing, a stall still counts to it.
const AFTERMATH: Duration = Duration::from_secs(2);
/// Asking for the gateways makes a node visit every open disk.
const CLOSING_POLL_INTERVAL: Duration = Duration::from_millis(250);
const NO_PROGRESS: Progress<'static> = &|| None;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Phase {
    /// Nothing fails
    Calm,
    /// A zone is reserved and stopped, a host of another zone dies in silence, and all return
    Wave,
    /// A zone dies in silence, then a host of another, and all return
    Deaths,
    /// Four nodes of four zones are cut off from all grantors and voters
    FalseAlarm,
    /// All the held disks are closed at once
    Close,
}

pub(super) struct Stage<'a> {
    plan: &'a Plan,
    meter: Meter<'a>,
    admin: Client,
    holders: Option<Holders>,
    results: &'a mut Results,
    /// The nodes of each zone. Those of the leader and of the admin client's first contact come last.
    zones: Vec<Vec<Member>>,
    limping: Vec<Member>,
}

impl<'a> Stage<'a> {
    pub(super) fn new(
        plan: &'a Plan,
        paddock: &'a Paddock,
        cores: &'a Cores,
        watch: &'a Watch<'a>,
        holders: Holders,
        results: &'a mut Results,
    ) -> Result<Self, Error> {
        let (leader, mut nodes) = (paddock.leader()?, paddock.members()?);
        nodes.retain(|it| it.role != Role::Gateway);
        let mut zones = Vec::from_iter(nodes.chunk_by(|a, b| a.role == b.role).rev().map(<[_]>::to_vec));
        zones.sort_by_key(|zone| zone[0].role == leader.role);
        let (meter, admin) = (Meter { paddock, cores, watch }, paddock.admin()?);
        Ok(Self { plan, meter, admin, holders: Some(holders), results, zones, limping: Vec::new() })
    }

    /// Returns false, and leaves out the later phases, if the cluster has not recovered from one within the limit.
    pub(super) fn perform(&mut self, phases: &[Phase]) -> Result<bool, Error> {
        self.limping = self.plain_nodes(self.plan.limping, &self.listeners()?)?;
        let pids = self.limping.iter().map(|it| it.pid);
        let _limp = Limp::with_turns(pids, LIMP_PAUSED, LIMP_RUNNING).map_err(Error::Signal)?;
        let (zone, host) = (self.zones[0].clone(), self.zones[1][..1].to_vec());
        for phase in phases {
            let has_recovered = match phase {
                Phase::Calm => self.calm(),
                Phase::Wave => self.wave(&zone, &host),
                Phase::Deaths => self.deaths(&zone, &host),
                Phase::FalseAlarm => self.false_alarm(),
                Phase::Close => self.close(),
            }?;
            if !has_recovered {
                self.results.is_cut_short = true;
                return Ok(false);
            }
        }
        self.holders.as_mut().map_or(Ok(()), Holders::check).map(|()| true)
    }

    fn calm(&mut self) -> Result<bool, Error> {
        let outage = self.plan.outage;
        self.step("calm", NO_PROGRESS, || interrupt::sleep(outage)).map(|()| true)
    }

    fn wave(&mut self, zone: &[Member], host: &[Member]) -> Result<bool, Error> {
        let (paddock, list) = (self.meter.paddock, names(zone).join(" "));
        self.step_until_covered("begin", zone, || paddock.run(&format!("maintenance begin {list}")))?;
        self.step("stop", NO_PROGRESS, || {
            paddock.apply(Action::Stop, zone)?;
            interrupt::sleep(AFTERMATH)
        })?;
        let dead = self.death("crash", host)?;
        let has_recovered = self.recovery("return", &[zone, host].concat(), || {
            paddock.apply(Action::Start, zone)?;
            paddock.revive(dead)
        })?;
        paddock.run(&format!("maintenance end {list}")).map(|()| has_recovered)
    }

    fn deaths(&mut self, zone: &[Member], host: &[Member]) -> Result<bool, Error> {
        let paddock = self.meter.paddock;
        let dead = [self.death("zone-dies", zone)?, self.death("host-dies", host)?];
        self.recovery("revive", &[zone, host].concat(), || {
            dead.into_iter().try_for_each(|it| paddock.revive(it))
        })
    }

    fn false_alarm(&mut self) -> Result<bool, Error> {
        let (listeners, outage) = (self.listeners()?, self.plan.outage);
        let alarmed = self.plain_nodes(ALARMED_NODES, &listeners)?;
        let cut = self.step_until_covered("cut", &alarmed, || {
            let cut = Partition::between(&addresses(&alarmed), &addresses(&listeners))?;
            interrupt::sleep(outage).map(|()| cut)
        })?;
        self.recovery(HEALED, &alarmed, || {
            drop(cut);
            Ok(())
        })
    }

    /// Its progress is the share of the disks that are no longer attached.
    fn close(&mut self) -> Result<bool, Error> {
        let Some(mut holders) = self.holders.take() else { return Ok(true) };
        self.step("read-back", NO_PROGRESS, || holders.check())?;
        let (admin, plan) = (self.meter.paddock.admin()?, self.plan);
        let closed = || {
            interrupt::sleep(CLOSING_POLL_INTERVAL).ok()?;
            let attached: usize = admin.gateways().ok()?.iter().map(|it| it.disks).sum();
            Some(1.0 - attached.saturating_sub(plan.checked.into()) as f64 / plan.held().max(1) as f64)
        };
        let watch = self.meter.watch;
        self.step("close", &closed, || {
            drop(holders);
            let are_closed = interrupt::within(plan.limit, || Ok(closed() == Some(1.0)))?;
            interrupt::sleep(AFTERMATH)?;
            Ok(are_closed && watch.await_no_stall(plan.limit)?)
        })
    }

    fn death<'n>(&mut self, name: &'static str, nodes: &'n [Member]) -> Result<Dead<'n>, Error> {
        let (paddock, outage) = (self.meter.paddock, self.plan.outage);
        self.step_until_covered(name, nodes, || {
            let dead = paddock.kill_silently(nodes)?;
            interrupt::sleep(outage).map(|()| dead)
        })
    }

    /// The step's progress is the share of the nodes' slots that have got a stand-in. A slot that has one gets no second.
    fn step_until_covered<T>(
        &mut self,
        name: &'static str,
        nodes: &[Member],
        action: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let admin = self.meter.paddock.admin()?;
        let before = admin.nodes_as_last_known()?;
        let theirs = before.iter().filter(|it| names(nodes).contains(&it.name.as_str()));
        let slots: usize = theirs.map(|it| it.slots as usize).sum();
        let covered = || {
            let stand_ins = |all: &[Node]| all.iter().map(|it| it.stand_in_slots).sum();
            let more =
                usize::saturating_sub(stand_ins(&admin.nodes_as_last_known().ok()?), stand_ins(&before));
            Some(more as f64 / slots.max(1) as f64)
        };
        self.step(name, &covered, action)
    }

    /// The step lasts until all has three copies and no guest is stalled. Its progress is the share of the nodes that are up.
    fn recovery(
        &mut self,
        name: &'static str,
        nodes: &[Member],
        action: impl FnOnce() -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let (Meter { paddock, watch, .. }, limit) = (self.meter, self.plan.limit);
        let admin = paddock.admin()?;
        let up = || {
            let mut all = admin.nodes_as_last_known().ok()?;
            all.retain(|it| it.state == NodeState::Up && names(nodes).contains(&it.name.as_str()));
            Some(all.len() as f64 / nodes.len() as f64)
        };
        self.step(name, &up, || {
            action()?;
            Ok(paddock.await_three_copies(limit)? && watch.await_no_stall(limit)?)
        })
    }

    fn step<T>(
        &mut self,
        name: &'static str,
        progress: Progress<'_>,
        action: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (step, outcome) = self.meter.measure(name, progress, action)?;
        eprintln!(
            "{name}: {:.1} s, {} epochs, longest stall {:.0} ms",
            step.seconds, step.epochs, step.stall_ms
        );
        self.results.steps.push(step);
        Ok(outcome)
    }

    /// The nodes that judge whether others are alive.
    fn listeners(&self) -> Result<Vec<Member>, Error> {
        let Status { voters, grantors, .. } = self.admin.status()?;
        let listens =
            |it: &&Member| grantors.contains(&it.name) || voters.iter().any(|voter| voter.node == it.name);
        Ok(self.zones.iter().flatten().filter(listens).cloned().collect())
    }

    /// Nodes of as many zones that neither listen nor limp. The two zones whose nodes are restarted are left out.
    fn plain_nodes(&self, count: usize, listeners: &[Member]) -> Result<Vec<Member>, Error> {
        let is_plain =
            |it: &&Member| listeners.iter().chain(&self.limping).all(|other| other.name != it.name);
        let found = self.zones[2..].iter().filter_map(|zone| zone.iter().find(is_plain));
        let found = Vec::from_iter(found.take(count).cloned());
        if found.len() == count { Ok(found) } else { Err(Error::TooFewPlainNodes) }
    }
}

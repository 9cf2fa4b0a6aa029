//! The exceptions that `paddock status` lists: all that is out of the ordinary, in one line for each kind
//! however large the cluster is.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use paddock_membership::words::{count, list, natural, span};
use paddock_membership::{
    BlockId, DISK_SERVICE, Disk, Drive, DriveInfo, ENCRYPTED_DRIVES, Intent, Member, MemberState, PoolId,
    Protection, Reports, Seat, Service, SpaceEstimate, State, StoreReport, Suspicion, Trouble, store_of,
};
use paddock_types::{DriveId, NodeId, Peer};
use serde::{Deserialize, Serialize};

use crate::culprits::Culprits;
use crate::service::Unserved;
use crate::{Findings, Health, Level, hints, running};

const NEAR_FULL_PERCENT: u8 = 80;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exception {
    pub code: Code,
    pub message: String,
    /// What the operator should do, if anything.
    pub next: String,
    /// All the nodes, gateways or disks concerned. The message names only a few.
    pub names: Vec<String>,
}

macro_rules! codes {
    ($($code:ident = $name:literal, $level:ident, $next:literal;)*) => {
        /// Names a kind of exception for scripts and runbooks. The names never change.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum Code {
            $(#[serde(rename = $name)] $code,)*
        }

        impl Code {
            /// The gravest first.
            pub const ALL: &[Self] = &[$(Self::$code),*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$code => $name,)* }
            }

            pub fn level(self) -> Level {
                match self { $(Self::$code => Level::$level,)* }
            }

            pub fn next_step(self) -> &'static str {
                match self { $(Self::$code => $next,)* }
            }
        }
    };
}

codes! {
    DataLost = "DATA_LOST", Stalled, "start the nodes that are out; if they are gone for good, paddock accept-loss";
    DisksStalled = "DISKS_STALLED", Stalled, "start the absent nodes; the disks resume by themselves";
    DisksLackSpace = "DISKS_LACK_SPACE", Degraded, "start any absent node; add nodes, or remove disks and purge the trash";
    FormatTooOld = "FORMAT_TOO_OLD", Stalled, "nothing if it passes; if not, take `hold_format` out of every configuration, and upgrade or stop every older program";
    DrivesUnverified = "DRIVES_UNVERIFIED", Degraded, "start the nodes that they wait for; if one is gone for good, paddock accept-loss --node NODE";
    RollbackSeen = "ROLLBACK_SEEN", Degraded, "unless that node stops by itself, stop it, and start it again with an empty data folder";
    NodesOut = "NODES_OUT", Degraded, "start them if you can; otherwise paddock wait, while their copies are made anew";
    NodesAway = "NODES_AWAY", Degraded, "start them before their grace ends, and nothing is copied";
    DrivesAway = "DRIVES_AWAY", Degraded, "look at their cables and their node's log; if they return before their grace ends, nothing is copied";
    NodesSilent = "NODES_SILENT", Degraded, "nothing if it passes; if not, look at those hosts' links and load";
    NodesFlapping = "NODES_FLAPPING", Degraded, "look at their logs and drives; their copies are made anew until they catch up";
    Rebuilding = "REBUILDING", Degraded, "paddock wait; stop no node in another zone until then";
    CatchingUp = "CATCHING_UP", Degraded, "paddock wait";
    StandIns = "STAND_INS", Degraded, "nothing; they end once the absent or reserved nodes are back, or after paddock maintenance end";
    WritesMissed = "WRITES_MISSED", Degraded, "nothing if it passes; if not, look for a slow or full node";
    BlocksLost = "BLOCKS_LOST", Degraded, "start any absent replica; otherwise restore the files there from a backup, or see paddock disk recover";
    DisksNeedChecking = "DISKS_NEED_CHECKING", Warning, "check or restore them; they admit no new client until paddock disk acknowledge-loss NAME";
    DrivesSetAside = "DRIVES_SET_ASIDE", Warning, "export their blocks if you may need them, as the runbook says; then paddock drive release DRIVE";
    OtherHistory = "OTHER_HISTORY", Warning, "stop any of them that runs as a second cluster, and check your disks and snapshots; then paddock accept-loss";
    LinksBroken = "LINKS_BROKEN", Warning, "look at the MTU, cable, switch port and firewall of those hosts; stop no other zone until then";
    LinksSlow = "LINKS_SLOW", Warning, "look at the speed and the error counters of those hosts' ports; until then, stop other zones only with paddock maintenance begin";
    DrivesSlow = "DRIVES_SLOW", Warning, "paddock top, and look at those drives and their hosts; if it lasts, paddock drive replace";
    DrivesFailed = "DRIVES_FAILED", Warning, "paddock drive replace, or paddock drive remove; their copies are made anew meanwhile";
    ServicesDown = "SERVICES_DOWN", Warning, "those hosts' logs say why; each tries again every second, unless another process has its path";
    RecoveryHeld = "RECOVERY_HELD", Warning, "add nodes, or remove disks and purge the trash";
    NearFull = "NEAR_FULL", Warning, "add nodes, or remove disks and purge the trash";
    TooFewZones = "TOO_FEW_ZONES", Warning, "add or start a node in another zone";
    HostSpansZones = "HOST_SPANS_ZONES", Warning, "give the nodes of one host one zone, with paddock node zone";
    UpgradeStuck = "UPGRADE_STUCK", Warning, "start them with the new program; if a host is dead, paddock gateway evict HOST; a node also waits for its grace period";
    ZonesAssumed = "ZONES_ASSUMED", Warning, "name each one's physical host or rack, with paddock node zone NODE ZONE";
    RecoveryPaused = "RECOVERY_PAUSED", Warning, "paddock recovery resume";
    DisksWaiting = "DISKS_WAITING", Ok, "nothing if it passes; if not, look at their limits, and the network to and between nodes";
    Rebalancing = "REBALANCING", Ok, "nothing; to follow it, paddock recovery watch";
    Drained = "DRAINED", Ok, "remove them, or put them back in service";
    Upgrading = "UPGRADING", Ok, "upgrade or start them, or take `hold_format` out of their configuration";
    Maintenance = "MAINTENANCE", Ok, "paddock maintenance end, when they are back";
    RevertsUnguarded = "REVERTS_UNGUARDED", Ok, "give them a hardware clock, or never revert or copy them with their memory";
    GatewaysAway = "GATEWAYS_AWAY", Ok, "start that gateway; if its host is dead, paddock gateway evict HOST";
    DisksHeld = "DISKS_HELD", Ok, "nothing if their VMs still run; if their host is dead, paddock gateway evict HOST";
    HostsBarred = "HOSTS_BARRED", Ok, "stop their old VMs, then paddock gateway readmit HOST";
    DrivesConverting = "DRIVES_CONVERTING", Ok, "nothing; each is emptied, erased and filled again";
    DrivesPlain = "DRIVES_PLAIN", Ok, "paddock drive encrypt DRIVE --wait, for each in turn";
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

pub(crate) fn find(
    state: &State,
    reports: &Reports,
    space: &SpaceEstimate,
    health: &Health,
    findings: &Findings,
    culprits: &Culprits,
    unserved: &Unserved,
) -> Vec<Exception> {
    let mut found = ExceptionList { state, list: Vec::new() };
    found.in_slots(reports, health, findings);
    found.in_lost_entries();
    found.in_accepted_losses();
    found.in_unverified_seats();
    found.in_drives(reports);
    found.in_outages();
    found.in_encryption();
    found.in_culprits(culprits);
    found.in_services(reports);
    found.in_virtual_machines(reports);
    found.in_blocks();
    found.in_guests(unserved, health);
    found.in_ownership();
    found.in_members();
    found.in_space(reports, space, findings);
    found.in_formats(reports);
    found.list.sort_by_key(|exception| exception.code);
    found.list
}

struct ExceptionList<'a> {
    state: &'a State,
    list: Vec<Exception>,
}

impl ExceptionList<'_> {
    fn in_slots(&mut self, reports: &Reports, health: &Health, findings: &Findings) {
        let slots = health.slots;
        let some = |number| count(number, "slot");
        self.in_lost_slots(slots.lost, findings);
        self.add(Code::DisksStalled, slots.stalled > 0, || {
            format!("stalled: {}", list(&health.stalled_disks))
        });
        if !findings.stalls_for_absent_node {
            let next = "no replica is absent; see the other exceptions, or paddock wait if there are none";
            self.advise(Code::DisksStalled, next);
        }
        // Only a gateway knows that a replica missed its write, so it is believed, and named in case it lies.
        let names = |ids: BTreeSet<_>| Vec::from_iter(ids.into_iter().map(|id| self.state.host_name(id)));
        let owing = names(hints::senders(self.state, reports));
        let unheard = names(&hints::unheard(self.state, reports) | &findings.unaccounted);
        self.add(Code::WritesMissed, findings.behind > 0 && health.nodes.catching_up == 0, || {
            let mut message = format!("a running replica is behind in up to {}", some(findings.behind));
            if !unheard.is_empty() {
                message += &format!(", or more, since the leader does not hear {}", list(&unheard));
            }
            if !owing.is_empty() {
                message += &format!("; reported by {}", list(&owing));
            }
            message
        });
        self.in_zones();
        self.add(Code::RecoveryPaused, self.state.settings().recovery.paused, || "recovery is paused".into());
        self.add(Code::Rebalancing, slots.moving > 0, || format!("{} to move", some(slots.moving)));
    }

    fn in_zones(&mut self) {
        let state = self.state;
        if !state.has_several_pools() {
            return self.add(Code::TooFewZones, state.check_zones(PoolId::DEFAULT).is_err(), || {
                format!("3 copies need 3 zones, and nodes serve in {}", state.zones_in(PoolId::DEFAULT))
            });
        }
        let short = state.pools().filter(|&(pool, _)| lacks_zones(state, pool));
        let short = short.map(|(pool, name)| (name.into(), format!("{name} ({})", state.zones_in(pool))));
        self.described(
            Code::TooFewZones,
            "3 copies need 3 zones, and nodes serve in fewer in the pool",
            short.collect(),
        );
    }

    /// Names the nodes whose copies the lost slots lack.
    fn in_lost_slots(&mut self, slots: usize, findings: &Findings) {
        let (out, empty) = (&findings.out_of_lost_slots, &findings.without_data_in_lost_slots);
        let prefix =
            format!("too few copies are left of {}; out, or back without data", count(slots, "slot"));
        self.drives(Code::DataLost, &prefix, |drive, _| out.contains(&drive) || empty.contains(&drive));
        if out.is_empty() {
            self.advise(
                Code::DataLost,
                "put back any replaced drive that still reads; then paddock accept-loss",
            );
        }
    }

    /// Names the drives and processes that remember entries which the log has lost. Those drives must be accepted before
    /// any lost slot, so they take the place of that exception.
    fn in_lost_entries(&mut self) {
        let state = self.state;
        let nodes = BTreeSet::from_iter(state.drives_set_aside().map(|(_, node)| node.to_owned()));
        if !nodes.is_empty() {
            self.list.retain(|exception| exception.code != Code::DataLost);
            let prefix = "the cluster has lost its latest changes, so disks or snapshots may have vanished; the drives \
                          that acted on those changes are set aside, unchanged, on";
            self.names(Code::DataLost, prefix, nodes.into_iter().collect());
            self.advise(
                Code::DataLost,
                "copy those drives if you may need their blocks; then paddock accept-loss",
            );
        }
        let forked = state.forked_peers().map(|peer| state.peer_name(peer)).collect();
        self.names(
            Code::OtherHistory,
            "seen with changes that this cluster has never had, or has lost",
            forked,
        );
    }

    fn in_accepted_losses(&mut self) {
        let state = self.state;
        let disks = state.suspect_disks(None).filter(|disk| !disk.is_removed()).map(|disk| {
            let offset = disk.failing_block.map(|block| block * paddock_types::BLOCK_BYTES as u64);
            let failure = offset.map_or(String::new(), |it| format!(" (a read has failed at byte {it})"));
            (disk.name.clone(), format!("{}{failure}", disk.name))
        });
        self.described(
            Code::DisksNeedChecking,
            "blocks may have gone back to older data or zeroes in",
            disks.collect(),
        );
        let drives = BTreeSet::from_iter(state.unreleased_drives().map(|drive| state.drive_label(drive)));
        let prefix =
            "given up and back since, perhaps with the last copy of lost writes, and so kept out unchanged";
        self.names(Code::DrivesSetAside, prefix, drives.into_iter().collect());
    }

    /// Names the replicas that reads wait for, because other drives may be old (rejoin rule).
    fn in_unverified_seats(&mut self) {
        let state = self.state;
        let (mut unverified, mut awaited) = (BTreeSet::new(), BTreeSet::new());
        // A drive beside two that are running, and have their data, is only catching up.
        let slots = (state.doubted_drives() > 0).then(|| state.slots_missing_a_drive());
        for id in slots.into_iter().flatten().filter(|&slot| !state.has_lost_data(slot)) {
            let seats = state.slot(id).expect("the slot is in use").seats;
            let is_missed =
                |seat: &&Seat| seat.standing.may_have_had_writes() && !state.is_source(seat.occupant(), id);
            let waits =
                |it: &&Seat| state.is_present(it.drive) && state.unverified_since(it.drive, id).is_some();
            for waiting in seats.iter().filter(waits) {
                for missed in seats.iter().filter(is_missed) {
                    unverified.insert(waiting.drive);
                    awaited.insert(missed.occupant());
                }
            }
        }
        let unverified = list(&Vec::from_iter(unverified.into_iter().map(|drive| state.drive_name(drive))));
        let prefix = format!(
            "nothing is known to be lost, but the drives of {unverified} can be verified only by nodes that are \
             absent or have lost data"
        );
        self.drives(Code::DrivesUnverified, &prefix, |drive, _| awaited.contains(&drive));
        let whole = if awaited.is_empty() { 0 } else { state.plan_whole_copies().unverified_slots.len() };
        let are_present = awaited.iter().all(|&drive| state.is_present(drive));
        if whole > 0 {
            let start = if are_present { "" } else { "start the nodes that they wait for; or, " };
            let next = format!(
                "{start}if no drive was put back from an older copy, paddock accept-loss --whole-copies, which frees {} \
                 and cuts no guest off",
                count(whole, "slot")
            );
            self.advise(Code::DrivesUnverified, &next);
        } else if are_present {
            self.advise(
                Code::DrivesUnverified,
                "if no drive was put back from an older copy, paddock accept-loss",
            );
        }
    }

    fn in_drives(&mut self, reports: &Reports) {
        let state = self.state;
        let (mut gateways, mut rolled_back) = (Vec::new(), BTreeSet::new());
        for peer in running(state) {
            let Some(drive) = reports.get(&peer).and_then(|received| received.report.gateway.rolled_back)
            else {
                continue;
            };
            rolled_back.insert(drive);
            gateways.push(state.peer_name(peer));
        }
        let prefix =
            format!("reads and writes on {} need both other replicas, after a revert of", list(&gateways));
        self.drives(Code::RollbackSeen, &prefix, |drive, _| rolled_back.contains(&drive));
    }

    /// Names the drives that their nodes do without, each with all that helps to find it.
    fn in_outages(&mut self) {
        let state = self.state;
        let set_aside = BTreeSet::from_iter(
            state.drives_set_aside().map(|(drive, _)| drive).chain(state.unreleased_drives()),
        );
        for (code, prefix, is_failed) in
            [(Code::DrivesFailed, "failed", true), (Code::DrivesAway, "away", false)]
        {
            let concerned = state
                .drives_needing_care()
                .filter(|(drive, _)| !set_aside.contains(drive))
                .filter(|&(drive, it)| !it.is_being_erased() || state.slot_count(drive) > 0)
                .filter(|&(drive, it)| it.is_failed() == is_failed && !state.is_host_out(drive.host()));
            let drives = concerned.filter_map(|(drive, it)| {
                let trouble = match it.outage.as_ref()?.trouble {
                    Trouble::Missing if it.is_being_erased() => "being erased",
                    Trouble::Erasing => "being erased",
                    Trouble::Missing => "missing",
                    Trouble::Hung => "hangs",
                    Trouble::Errors => "I/O errors",
                };
                Some(describe(state.drive_label(drive), &it.info, trouble))
            });
            self.described(code, prefix, drives.collect());
        }
        let waits = |(drive, it): (DriveId, &Drive)| {
            it.is_failed() && it.state == MemberState::Away && state.are_most_drives_away(drive.host())
        };
        if state.drives_needing_care().any(waits) {
            let next = "most of a node's drives are down, so check its controller; their copies are made anew only \
                        after the grace period, or at once with paddock drive replace or paddock drive remove";
            self.advise(Code::DrivesFailed, next);
        }
    }

    fn in_encryption(&mut self) {
        let state = self.state;
        let (mut converting, mut plain) = (Vec::new(), Vec::new());
        for (drive, it) in
            state.drives().filter(|&(drive, it)| !it.is_removed() && !state.is_host_out(drive.host()))
        {
            if it.conversion.is_some() {
                converting.push(state.drive_label(drive));
            } else if it.info.protection != Protection::Encrypted && state.has(ENCRYPTED_DRIVES) {
                plain.push(state.drive_label(drive));
            }
        }
        self.names(Code::DrivesConverting, "being encrypted", converting);
        self.names(Code::DrivesPlain, "not encrypted", plain);
    }

    fn in_culprits(&mut self, culprits: &Culprits) {
        let state = self.state;
        self.described(
            Code::LinksBroken,
            "heartbeats pass, but no data, on the links of",
            culprits.blamed_hosts(state),
        );
        self.nodes(
            Code::LinksSlow,
            "far slower than the others, or losing packets, on the links of",
            |node, _| culprits.slow_ports.contains(&node),
        );
        let drives = culprits.slow_drives.iter().filter_map(|slow| {
            let trouble = format!("{} ms a request", slow.pace.latency_micros / 1000);
            Some(describe(state.drive_label(slow.drive), &state.drive(slow.drive)?.info, &trouble))
        });
        self.described(Code::DrivesSlow, "far slower than their like for a minute", drives.collect());
    }

    fn in_services(&mut self, reports: &Reports) {
        let hosts = running(self.state).filter_map(|peer| {
            let keys = Vec::from_iter(reports.get(&peer)?.report.services_down.iter().map(Service::key));
            let name = (!keys.is_empty()).then(|| self.state.peer_name(peer))?;
            Some((name.clone(), format!("{name} ({})", keys.join(", "))))
        });
        self.described(Code::ServicesDown, "running without a part of their configuration", hosts.collect());
    }

    fn in_virtual_machines(&mut self, reports: &Reports) {
        let blind = |node| reports.get(&Peer::Node(node)).map(|it| it.report.blind_spots).unwrap_or_default();
        let prefix =
            "virtual, and each taken for a zone of its own, so one physical host may have several copies";
        // `node zone` changes the state, and not the node's configuration.
        self.nodes(Code::ZonesAssumed, prefix, |node, member| blind(node).zone && member.zone == member.name);
        let prefix = "in virtual machines without a hardware clock, and so may not notice a revert";
        self.nodes(Code::RevertsUnguarded, prefix, |node, _| blind(node).clock);
    }

    fn in_blocks(&mut self) {
        let (mut places, mut names, mut clones_over) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
        for (disk, block) in self.state.lost_blocks() {
            let layer = block.object.layer;
            let clones: &Vec<_> = clones_over
                .entry(layer)
                .or_insert_with(|| self.state.clones_over(layer).iter().map(|it| it.name.clone()).collect());
            places.push(describe_place(disk, block, clones));
            if clones.is_empty() || !disk.is_purged() {
                names.insert(disk.name.clone());
            }
        }
        self.add(Code::BlocksLost, !places.is_empty(), || {
            format!("no good copy is left of {}: {}", count(places.len(), "block"), list(&places))
        });
        let clones = BTreeSet::from_iter(clones_over.into_values().flatten());
        if let Some(exception) = self.list.iter_mut().find(|it| it.code == Code::BlocksLost) {
            exception.names = names.union(&clones).cloned().collect();
            if !clones.is_empty() {
                exception.next =
                    format!("{}; then flatten or purge {}", exception.next, list(&Vec::from_iter(clones)));
            }
        }
    }

    /// Names the disks that are not served although enough of their replicas are thought to be running.
    fn in_guests(&mut self, unserved: &Unserved, health: &Health) {
        let names = |disks: &BTreeSet<String>| Vec::from_iter(disks.iter().cloned());
        let prefix = "writes of new data wait or fail, since too few running replicas have space, on";
        self.names(Code::DisksLackSpace, prefix, names(&unserved.lacking_space));
        self.names(Code::GatewaysAway, "in use at a gateway that is away", names(&unserved.without_gateway));
        let is_unexplained = |name: &&String| {
            health.stalled_disks.binary_search(name).is_err() && !unserved.lacking_space.contains(*name)
        };
        let prefix = match unserved.unnamed_waiting {
            0 => "a request has waited over a second on".to_owned(),
            more => format!("a request has waited over a second on these, and on {more} more"),
        };
        self.names(
            Code::DisksWaiting,
            &prefix,
            unserved.waiting.keys().filter(is_unexplained).cloned().collect(),
        );
    }

    fn in_ownership(&mut self) {
        let state = self.state;
        let held = BTreeSet::from_iter(state.held_disks().map(|disk| disk.name.clone()));
        self.names(Code::DisksHeld, "held for a client that may reconnect", held.into_iter().collect());
        let barred = BTreeSet::from_iter(state.owners().bars().map(|(_, host)| host));
        let names = barred.into_iter().map(|host| state.host_name(host)).collect();
        self.names(Code::HostsBarred, "barred from disks that were taken from them", names);
    }

    fn in_members(&mut self) {
        let state = self.state;
        let away = state.members().filter(|(_, member)| member.state == MemberState::Away);
        let left = away.map(|(_, member)| state.grace_left(member)).min().unwrap_or_default();
        self.nodes(
            Code::NodesAway,
            &format!("away, with about {} of grace left", span(left)),
            |_, member| member.state == MemberState::Away,
        );
        self.nodes(Code::NodesOut, "out, and not yet replaced", |node, member| {
            member.state == MemberState::Out && state.host_slot_count(node) > 0
        });
        let awaited = state.drives().filter(|&(drive, record)| {
            record.state == MemberState::Out
                && !state.is_given_up(drive)
                && (state.backs_damaged_copies(drive) || state.damage_in_slots_of(drive).next().is_some())
        });
        let awaited = Vec::from_iter(awaited.map(|(drive, _)| state.drive_name(drive)));
        if !awaited.is_empty() {
            let next = format!(
                "start {}: a node that is out may have the last good copy of a damaged block; \
                 if it is gone for good, paddock node remove NODE --force",
                list(&awaited)
            );
            self.advise(Code::NodesOut, &next);
            let next = format!(
                "start {}, which may have a good copy; otherwise restore the files there from a backup, or see \
                 paddock disk recover",
                list(&awaited)
            );
            self.advise(Code::BlocksLost, &next);
        }
        self.drives(
            Code::NodesFlapping,
            "rejoining again and again without catching up, or too full to",
            |_, record| record.is_flapping() && record.state != MemberState::Out,
        );
        let spanning = state.nodes_of_hosts_that_span_zones();
        self.nodes(Code::HostSpansZones, "in different zones, but on one host", |node, _| {
            spanning.contains(&node)
        });
        self.drives(Code::Rebuilding, "rebuilding lost data", |drive, record| {
            record.state.is_present() && state.has_lost_data_on(drive)
        });
        self.drives(Code::CatchingUp, "catching up", |_, record| record.state == MemberState::CatchingUp);
        self.nodes(Code::Drained, "drained", |node, member| {
            member.intent == Intent::Drain
                && state.host_slot_count(node) == 0
                && state.host_stand_in_count(node) == 0
        });
        self.nodes(Code::NodesSilent, "silent now, or repeatedly of late", |_, member| {
            matches!(member.suspicion, Suspicion::Silent | Suspicion::Unsteady)
        });
        let prefix = format!("standing in for other nodes in {}", count(state.stand_in_count(), "slot"));
        self.nodes(Code::StandIns, &prefix, |node, _| state.host_stand_in_count(node) > 0);
        self.nodes(Code::Maintenance, "reserved for maintenance", |_, member| member.maintenance.is_some());
    }

    fn in_space(&mut self, reports: &Reports, space: &SpaceEstimate, findings: &Findings) {
        let near = |drive, record: &Drive| {
            let store = store_of(reports, drive).filter(|_| record.state.is_present());
            store.into_iter().flat_map(near_limits)
        };
        let limits: BTreeSet<_> =
            self.state.drives().flat_map(|(drive, record)| near(drive, record)).collect();
        let limits = Vec::from_iter(limits).join(", ").replace('_', " ");
        self.drives(
            Code::NearFull,
            &format!("over {NEAR_FULL_PERCENT}% full ({limits})"),
            |drive, record| near(drive, record).next().is_some(),
        );
        if findings.outgoing.iter().any(|&drive| space.must_keep_slots(drive)) {
            self.drives(Code::RecoveryHeld, "the other nodes could not hold the data of", |drive, _| {
                findings.outgoing.contains(&drive) && space.must_keep_slots(drive)
            });
        } else {
            self.drives(Code::RecoveryHeld, "no space for more slots on", |drive, _| {
                findings.incoming.contains(&drive) && space.free_slots_on(drive) == Some(0)
            });
        }
    }

    fn in_formats(&mut self, reports: &Reports) {
        let (state, current) = (self.state, self.state.format());
        let readers = Vec::from_iter(state.log_readers(reports));
        let offered = readers.iter().map(|it| it.format).max().unwrap_or(current);
        let behind = Vec::from_iter(readers.iter().filter(|it| current < offered && it.format < offered));
        let names = Vec::from_iter(behind.iter().map(|it| it.name.to_owned()));
        self.add(Code::FormatTooOld, !state.has(DISK_SERVICE), || {
            "the cluster still has the format of release 0.2.0, in which no disk is served".into()
        });
        if behind.iter().all(|it| !it.is_running) {
            let text =
                format!("every running process is upgraded, but the protections of {offered} wait for");
            self.names(Code::UpgradeStuck, &text, names.clone());
        }
        self.names(Code::Upgrading, &format!("the cluster uses {current}, and {offered} waits for"), names);
    }

    fn add(&mut self, code: Code, applies: bool, message: impl FnOnce() -> String) {
        if applies {
            self.list.push(Exception {
                code,
                message: message(),
                next: code.next_step().into(),
                names: Vec::new(),
            });
        }
    }

    /// Replaces the usual next step of the exception with this code, if there is one.
    fn advise(&mut self, code: Code, next: &str) {
        if let Some(exception) = self.list.iter_mut().find(|exception| exception.code == code) {
            exception.next = next.into();
        }
    }

    fn nodes(&mut self, code: Code, prefix: &str, concerns: impl Fn(NodeId, &Member) -> bool) {
        let concerned = self.state.members().filter(|&(node, member)| concerns(node, member));
        self.names(code, prefix, concerned.map(|(_, member)| member.name.clone()).collect());
    }

    fn drives(&mut self, code: Code, prefix: &str, concerns: impl Fn(DriveId, &Drive) -> bool) {
        let concerned = self.state.drives().filter(|&(drive, record)| concerns(drive, record));
        self.names(code, prefix, concerned.map(|(drive, _)| self.state.drive_name(drive)).collect());
    }

    fn names(&mut self, code: Code, prefix: &str, names: Vec<String>) {
        self.described(code, prefix, names.into_iter().map(|name| (name.clone(), name)).collect());
    }

    /// Each name comes with the words that stand for it in the message.
    fn described(&mut self, code: Code, prefix: &str, mut concerned: Vec<(String, String)>) {
        concerned.sort_by(|a, b| natural(&a.0).cmp(&natural(&b.0)));
        let (names, words): (Vec<_>, Vec<_>) = concerned.into_iter().unzip();
        if !names.is_empty() {
            let message = format!("{prefix}: {}", list(&words));
            self.list.push(Exception { code, message, next: code.next_step().into(), names });
        }
    }
}

/// A pool that has neither nodes nor disks lacks nothing.
pub(crate) fn lacks_zones(state: &State, pool: PoolId) -> bool {
    state.check_zones(pool).is_err() && (state.zones_in(pool) > 0 || state.slots_in(pool).next().is_some())
}

/// The names of the limits that the store is about to reach.
pub(crate) fn near_limits(store: StoreReport) -> impl Iterator<Item = &'static str> {
    let limits = store.utilization.limits().into_iter();
    limits.filter(|&(_, percent)| percent > NEAR_FULL_PERCENT).map(|(limit, _)| limit)
}

fn describe_place(disk: &Disk, block: BlockId, clones: &[String]) -> String {
    let (name, offset) = (&disk.name, block.offset());
    let snapshot = disk.history.snapshots.iter().find(|it| it.layer == block.object.layer);
    match (snapshot.map(|it| &it.name), clones) {
        (None, []) => format!("{name} at byte {offset}"),
        (Some(snapshot), []) => format!("{name}@{snapshot} at byte {offset}"),
        (Some(snapshot), _) => format!("{name}@{snapshot} at byte {offset} (the base of {})", list(clones)),
        (None, _) if disk.is_purged() => format!("the base of {} at byte {offset}", list(clones)),
        // The disk may have overwritten the block since.
        (None, _) => format!("the base of {} at byte {offset} (from {name})", list(clones)),
    }
}

/// The label, and words as in `n2/3 (/dev/sdc, serial S4X1, hangs)`.
fn describe(label: String, info: &DriveInfo, trouble: &str) -> (String, String) {
    let serial = if info.serial.is_empty() { String::new() } else { format!(", serial {}", info.serial) };
    let words = format!("{label} ({}{serial}, {trouble})", info.path).replace(char::is_control, "?");
    (label, words)
}

//! Events from a compromised gateway, any command of an admin, and any event or report of a node,
//! applied to the replicated state.
//!
//! Applying must not panic, since every process would, at every start. A gateway's event must change no disk
//! that it may not use, no snapshot, and no bar. The state must survive its encoding, and status must describe it.

use std::mem;
use std::sync::LazyLock;
use std::time::Duration;

use paddock_balancer::{Balancer, Tuning};
use paddock_health::{Health, Preview};
use paddock_membership::{
    Command, Disk, Entry, Event, Proposal, ProposalId, ReceivedReport, Report, Reports, Role, Session, State,
    StoreReport, Traffic, Transfer,
};
use paddock_types::{DiskId, DriveProof, GatewayId, Losses, Peer, StoreId, Time, Watermark};

use crate::Reached;
use crate::input::Input;
use crate::storage::{ATTACKER, Cluster, arrival, attacker_may_propose};
use crate::values::Dictionary;

pub const MILESTONES: &[&str] = &[
    "a gateway changes its disk",
    "a command makes a disk",
    "a node's event makes an epoch",
    "a slot is handed over",
    "a layer is coalesced",
    "a store that was given up returns",
];

/// More slots than this make a run slow, and show nothing new.
const MAX_SLOTS: usize = 2000;

/// The states from which a run starts, which random events would hardly reach: steady, with moves, before and after a
/// coalesce, with lost slots, and after their loss is accepted.
static STARTS: LazyLock<[State; 6]> = LazyLock::new(|| {
    let mut cluster = Cluster::new().0;
    // Any host may open this disk, but the bystander owns it.
    cluster.open_new_disk("guest");
    let mut state = cluster.view.state().clone();
    let join = |state: &mut State, name, store| {
        let found = Watermark { store: StoreId(store), ..Watermark::default() };
        let proof = DriveProof { complete_before: state.epoch(), last: Some(found), ..DriveProof::default() };
        let event = arrival(state, name, Session(state.position().0), found, Losses::None, proof);
        assert!(apply(state, [event]), "{name} is refused");
    };
    let (steady, mut lost) = (state.clone(), state.clone());
    for name in ["n4", "n5"] {
        join(&mut state, name, 0);
    }
    let (mut balancer, reports) = (Balancer::new(Tuning::default()), honest_reports(&state));
    for seconds in 0..30 {
        let events = balancer.poll(Time::ZERO + Duration::from_secs(seconds), &state, &reports);
        apply(&mut state, events);
    }
    // One move has been reported, and waits for the balancer.
    let (slot, filled) = state.moves().next().expect("slots move to the new nodes");
    let (node, moves) = (filled.incoming().expect("a fill"), vec![(slot, filled.epoch)]);
    let &paddock_membership::Drive { rejoin_epoch, watermark, .. } =
        state.drive(node).expect("it has joined");
    assert!(apply(&mut state, [Event::MovesResynced { drive: node, rejoin_epoch, moves, watermark }]));
    let (moving, disk) = (state.clone(), state.disk_named("own").expect("the fixture has it").id);
    apply(
        &mut state,
        [Event::command(Command::RemoveSnapshot { disk, name: "monday".into() }, moving.position())],
    );
    let mut coalesced = state.clone();
    while let Some(transfer) = first_transfer(&coalesced, disk) {
        assert!(apply(&mut coalesced, [Event::Transferred { disk, transfer }]));
    }
    for wiped in ["n1", "n2"] {
        join(&mut lost, wiped, 1);
    }
    let (mut given_up, plan) = (lost.clone(), lost.plan_loss(&[]).expect("slots are lost"));
    assert!(apply(&mut given_up, [Event::command(plan.command(), lost.position())]));
    [steady, moving, state, coalesced, lost, given_up]
});

/// Also has the fixture's first stores while they are given up, since no drive's record names them.
fn dictionary_of(state: &State) -> Dictionary {
    let mut dictionary = Dictionary::of(state);
    for (drive, _) in state.drives() {
        let found = Watermark { store: StoreId(drive.host().0.into()), ..Watermark::default() };
        if state.misses_return_of(drive, found) {
            dictionary.add(&(drive, found));
        }
    }
    dictionary
}

fn first_transfer(state: &State, disk: DiskId) -> Option<Transfer> {
    state.ready_transfers(state.disk(disk)?).next()
}

fn honest_reports(state: &State) -> Reports {
    let store = StoreReport { capacity_bytes: 1 << 40, ..StoreReport::default() };
    let report = |drive| Report { stores: [(drive, store)].into_iter().collect(), ..Report::default() };
    let heard = |drive| ReceivedReport { report: report(drive), ..ReceivedReport::default() };
    state.drives().map(|(drive, _)| (Peer::Node(drive.host()), heard(drive))).collect()
}

pub fn run(bytes: &[u8]) -> Reached {
    let (input, mut reached) = (&mut Input(bytes), Reached::new());
    let mut state = input.choose(&*STARTS);
    let (mut reports, mut now) = (honest_reports(&state), Time::ZERO);
    let (mut dictionary, mut balancer) = (dictionary_of(&state), Balancer::new(Tuning::default()));
    let mut delayed = None;
    while !input.is_empty() && state.slots().nth(MAX_SLOTS).is_none() {
        let before = state.clone();
        let is_accepted = match input.byte() {
            0..80 => {
                let event = dictionary.generate(input).filter(|event| attacker_may_propose(&state, event));
                // The voters check an event when it arrives, and others may be ordered before it.
                let event = if input.one_in(4) { mem::replace(&mut delayed, event) } else { event };
                let is_accepted = apply(&mut state, event.clone());
                check_attacker_kept_to_its_disks(&before, &state, event.as_ref(), &mut reached);
                is_accepted
            }
            80..144 => {
                let command: Option<Command> = dictionary.generate(input);
                if let Some(command) = command.as_ref().filter(|_| input.one_in(8)) {
                    _ = Preview::of(&state, &reports, command);
                }
                let is_accepted =
                    apply(&mut state, command.map(|command| Event::command(command, before.position())));
                if state.disks().count() > before.disks().count() {
                    reached.insert("a command makes a disk");
                }
                is_accepted
            }
            // Random events would hardly name a transfer exactly.
            144..152 => {
                let ends = state.disks().filter_map(|disk| Some((disk.id, first_transfer(&state, disk.id)?)));
                let ends = Vec::from_iter(ends.map(|(disk, transfer)| Event::Transferred { disk, transfer }));
                apply(&mut state, ends)
            }
            152..224 => {
                let events: Vec<Event> = dictionary.generate(input).unwrap_or_default();
                let is_accepted = apply(&mut state, events.into_iter().take(4));
                if state.epoch() > before.epoch() {
                    reached.insert("a node's event makes an epoch");
                }
                is_accepted
            }
            224..240 => {
                now += Duration::from_secs(1 << input.below(12));
                let events = balancer.poll(now, &state, &reports);
                apply(&mut state, events)
            }
            240.. => {
                if let Some((peer, report)) = dictionary.generate::<(Peer, _)>(input) {
                    reports.insert(peer, ReceivedReport { report, ..ReceivedReport::default() });
                }
                false
            }
        };
        if is_accepted {
            dictionary = dictionary_of(&state);
            let cause = &state.epoch_record().cause;
            if cause.contains("handed over") {
                reached.insert("a slot is handed over");
            }
            if state.unreleased_drives().next().is_some() {
                reached.insert("a store that was given up returns");
            }
            let coalesced = |state: &State| state.disks().filter(|disk| has_aliases(state, disk)).count();
            if coalesced(&state) > coalesced(&before) {
                reached.insert("a layer is coalesced");
            }
        }
    }
    state.check_invariants();
    balancer.check_invariants();
    _ = (Health::of(&state, &reports), state.waves());
    let traffic =
        reports.values().filter_map(|heard| heard.report.gateway.traffic.clone()).reduce(Traffic::plus);
    _ = traffic.map(|traffic| traffic.latencies.quantile(0.99));
    let encoded = paddock_types::encoding::encode_numbered(&state);
    assert!(
        paddock_types::encoding::decode(&encoded) == Some(state),
        "the state does not survive its encoding"
    );
    reached
}

/// Applies the events as one entry. Returns whether any was accepted.
fn apply(state: &mut State, events: impl IntoIterator<Item = Event>) -> bool {
    let position = state.position().next();
    let ids = (u128::from(position.0) << 64..).map(ProposalId);
    let proposals = Vec::from_iter(ids.zip(events).map(|(id, event)| Proposal { id, event }));
    if proposals.is_empty() {
        return false;
    }
    let applied = state.apply(&Entry { position, term: 1, proposals });
    // Each refusal is formatted, because an admin would be shown it, and formatting must not panic either.
    let refusals = applied.outcomes.iter().filter_map(|(_, outcome)| outcome.as_ref().err());
    refusals.map(ToString::to_string).count() < applied.outcomes.len()
}

fn check_attacker_kept_to_its_disks(
    before: &State,
    after: &State,
    event: Option<&Event>,
    reached: &mut Reached,
) {
    assert_eq!(before.disks().count(), after.disks().count(), "a gateway made or removed a disk");
    assert!(before.members().eq(after.members()), "a gateway changed a node");
    let attacker = GatewayId::of(ATTACKER);
    for disk in before.disks() {
        for (host, _) in before.gateways() {
            let stays =
                after.owners().is_barred(&disk.name, host) || !before.owners().is_barred(&disk.name, host);
            assert!(stays, "a gateway lifted a bar");
        }
        for revoked in before.owners().revocations(&disk.name).iter().filter(|it| it.host != attacker) {
            let mut later = after.owners().revocations(&disk.name).iter();
            assert!(
                later.any(|it| (it.host, it.key) == (revoked.host, revoked.key)),
                "a gateway let a key back in"
            );
        }
    }
    assert!(
        after.owners().tokens().all(|(it, _)| before.owners().token(it).is_some()),
        "a gateway made a token"
    );
    for (old, new) in before.disks().zip(after.disks()).filter(|(old, new)| old != new) {
        let is_attached = old.attachment.is_some_and(|owner| owner.gateway == attacker);
        if is_attached || may_use(before, old, attacker) {
            reached.insert("a gateway changes its disk");
        } else {
            // Any gateway may probe a disk's owner, which changes only the count of probes.
            let mut allowed = Disk { probes: new.probes, ..old.clone() };
            // A group's snapshot falls due on all its disks once the attacker has made its own one clean.
            if let Some(mut member) = old.history.group {
                member.is_due |= before.disks().zip(after.disks()).any(|(was, is)| {
                    was.history.group == Some(member)
                        && (was.unclean && !is.unclean)
                        && is.history.group.is_some_and(|it| it.is_due)
                });
                allowed.history.group = Some(member);
            }
            // A clone that waits for the attacker's disk is finished once that disk is sealed.
            if let Some(paddock_membership::Unfinished::Clone(origin)) = old.unfinished
                && let Some((was, is)) = before.disk(origin).zip(after.disk(origin))
                && was.attachment.is_some_and(|owner| owner.gateway == attacker)
                && is.history.sealed.contains(&was.top)
            {
                (allowed.unfinished, allowed.ownership_changed) = (None, after.position());
            }
            if event.is_some_and(|it| may_mark(before, old, it))
                && new.suspect_since == Some(after.position())
            {
                allowed.suspect_since = new.suspect_since;
                if new.history.marked_at == after.position() {
                    allowed.history.marked_at = after.position();
                }
                let attacker = GatewayId::of(ATTACKER);
                allowed.ousted_hosts.retain(|host| *host != attacker || new.ousted_hosts.contains(host));
            }
            assert_eq!(allowed, *new, "a gateway changed another's disk by {event:?}");
        }
        for snapshot in &old.history.snapshots {
            let kept = new.history.snapshot(snapshot.id).map(|kept| (&kept.name, kept.size, kept.sealed));
            assert_eq!(kept, Some((&snapshot.name, snapshot.size, snapshot.sealed)), "a snapshot changed");
        }
    }
}

/// Whether the attacker's event may mark another's disk as having lost data. Only watermarks may, whose signatures the
/// voters have checked by then: those of a drive that stores the disk, or those of a disk that it may have had.
fn may_mark(state: &State, disk: &Disk, event: &Event) -> bool {
    let (Event::WatermarksSeen(seen) | Event::LateWatermarks { seen, .. }) = event else { return false };
    let attacker = GatewayId::of(ATTACKER);
    let mut slots = disk.slots().into_iter().filter_map(|id| state.slot(id));
    slots.any(|slot| seen.iter().any(|it| slot.seat_of(it.drive).is_some()))
        || (matches!(event, Event::LateWatermarks { disk: id, .. } if *id == disk.id)
            && (disk.ousted_hosts.contains(&attacker)
                || disk.attachment.is_some_and(|it| it.gateway == attacker)))
}

/// Whether the host is entitled to change the disk. The rule is restated here, so that a mistake in the state
/// machine's own version cannot excuse itself.
fn may_use(state: &State, disk: &Disk, host: GatewayId) -> bool {
    let ownership = &disk.ownership;
    let is_free = ownership.attachments().all(|it| it.role == Role::Reader || !it.protects());
    let is_let_in = disk.is_open_to(host) && !state.owners().is_barred(&disk.name, host);
    ownership.records().iter().any(|it| it.host == host)
        || (is_let_in && (is_free || ownership.is_destination(host)))
}

pub(super) fn has_aliases(state: &State, disk: &Disk) -> bool {
    state.chain(disk.top).any(|layer| state.aliases_of(layer).next().is_some())
}

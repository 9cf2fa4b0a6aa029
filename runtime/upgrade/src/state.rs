//! Converts the replicated state, and refuses one whose meaning depends on a mechanism that no longer exists.

use std::collections::BTreeMap;
use std::sync::Arc;

use paddock_membership::{
    Absence, Access, BlockId, CopyId, Disk, Drive, Era, EraStart, Format, GatewayMember, History, Import,
    ImportedCredentials, Intent, JoinToken, Labels, Layer, LazyBox, Limits, Member, MemberState, Moment,
    OwnerChange, Ownership, Recovery, Session, Settings, Snapshot, SnapshotId, State, StaticDefault, Stock,
    Unfinished, VoterBoot, Writers,
};
use paddock_types::{DriveId, NodeId, Position};

use crate::old::membership as old;
use crate::plan::Summaries;
use crate::{Error, Summary};

/// Over how many slots the old program striped each 64 GiB.
const STRIPE_WIDTH: u8 = 16;

/// Each node has become a host with this one drive.
pub(crate) fn drive_of(node: NodeId) -> DriveId {
    node.drive(1)
}

pub(crate) fn check(state: &old::State) -> Result<(), Error> {
    let not_at_rest = |problem| Err(Error::NotAtRest(problem));
    for (node, member) in state.members() {
        let name = &member.name;
        if member.state == old::MemberState::Out && state.slot_count(node) > 0 {
            return not_at_rest(format!("{name} was out, and its data had not been copied elsewhere"));
        }
        if state.distrusted_slots(node).next().is_some() {
            return not_at_rest(format!("{name} was being rebuilt"));
        }
    }
    if state.unverified != Default::default() || !state.loss_accepted.is_empty() {
        return not_at_rest("some copies had not been verified".into());
    }
    if state.moves().next().is_some() {
        return not_at_rest("slots were moving".into());
    }
    state.disks().try_for_each(|disk| check_disk(state, disk))
}

fn check_disk(state: &old::State, disk: &old::Disk) -> Result<(), Error> {
    let (name, history) = (&disk.name, &*disk.history);
    let refuse = |problem, cure| Err(Error::NeedsOperator { problem, cure });
    if history.needs_background_job() || history.exclusion.is_some() || !history.left_out.is_empty() {
        let problem = format!("{name} was being snapshotted, coalesced, flattened or checked");
        return refuse(
            problem,
            format!("wait with all nodes up until `paddock disk info {name}` shows no such work"),
        );
    }
    let is_barred = |host| state.bars.get(name).and_then(|bars| bars.get(&host)).is_some_and(is_in_force);
    match &disk.ownership {
        old::Ownership::Migrating(_) => {
            refuse(format!("{name} was migrating"), "finish or cancel the migration".into())
        }
        // The old program's clients cannot be recognised, so a bar must keep out the whole host or nobody.
        old::Ownership::Owned(claim) if is_barred(claim.by.gateway) => refuse(
            format!("{name} was in use on a host where an earlier client is barred from it"),
            "stop the present client".into(),
        ),
        _ => Ok(()),
    }
}

fn is_in_force(bar: &old::Bar) -> bool {
    bar.covers_host || !bar.clients.is_empty() && !bar.is_readmitted
}

/// The state must have passed [`check`]. A node that is not in `weights` keeps its own.
pub(crate) fn convert(old: &old::State, summaries: &Summaries, weights: &BTreeMap<NodeId, u32>) -> State {
    let era = |it: &old::EraStart| EraStart {
        term: it.term,
        position: it.position,
        epoch: it.epoch,
        follows: it.follows,
    };
    let gateway = |(_, it): (_, &old::GatewayMember)| GatewayMember {
        name: it.name.clone(),
        live: false,
        session: Session(it.session.0),
        since: it.since,
    };
    let seats =
        |slot| old.slot(slot).map(|it| (slot, it.replicas.map(|it| (drive_of(it.node), it.assignment))));
    let accepted_losses = old.accepted_losses.iter().flat_map(|(&slot, loss)| {
        loss.data_given_up_at.map(|at| (slot, at, true)).into_iter().chain([(slot, loss.at, false)])
    });
    let damage = old.damage.iter().map(|(&node, blocks)| {
        (drive_of(node), blocks.iter().map(|it| BlockId { object: it.object, block: it.block }).collect())
    });
    let bars = old.bars.iter().flat_map(|(name, bars)| {
        bars.iter().filter(|(_, bar)| is_in_force(bar)).map(|(&host, bar)| (name.clone(), host, bar.since))
    });
    // The old program kept no dates. With an early one, a script that removes old snapshots would remove them all.
    let time = summaries.values().map(|it| it.stopped_at).max().unwrap_or(0);
    State::from(Import {
        position: old.position,
        epoch: old.epoch(),
        cause: "upgraded".into(),
        eras: old.eras.iter().map(era).collect(),
        mark: old.mark,
        settings: settings(&old.settings),
        members: old
            .members()
            .map(|(node, it)| member(it, *weights.get(&node).unwrap_or(&it.weight)))
            .collect(),
        drives: old
            .members()
            .map(|(node, it)| (drive_of(node), drive(it, summaries.get(&node).copied())))
            .collect(),
        voters: old.voters().collect(),
        gateways: old.gateways().map(gateway).collect(),
        seats: old.slots().filter_map(|(slot, _)| seats(slot)).collect(),
        accepted_losses: accepted_losses.collect(),
        damage: damage.collect(),
        disks: old.disks().map(|it| disk(it, Moment { position: old.position, time })).collect(),
        layers: old.layers.by_id.iter().map(|(&id, it)| (id, layer(it))).collect(),
        last_id: old.last_id,
        bars: bars.collect(),
        credentials: credentials(&old.credentials),
    })
}

fn settings(&old::Settings { cluster, lease, grace, hold, recovery, format }: &old::Settings) -> Settings {
    let old::Recovery { paused, cap_bytes_per_second } = recovery;
    let recovery = Recovery { paused, cap_bytes_per_second, ..Recovery::default() };
    Settings { cluster, lease, grace, hold, recovery, format: Format(format.0), ..Settings::default() }
}

fn member_state(state: old::MemberState) -> MemberState {
    match state {
        old::MemberState::Up => MemberState::Up,
        old::MemberState::CatchingUp => MemberState::CatchingUp,
        old::MemberState::Away => MemberState::Away,
        old::MemberState::Out => MemberState::Out,
    }
}

fn member(old: &old::Member, weight: u32) -> Member {
    let (old::VoterBoot { serial, number }, boot_logged_at) = old.voter_boot;
    Member {
        name: old.name.clone(),
        zone: old.zone.clone(),
        weight,
        stock: Stock::default(),
        address: old.address.clone(),
        state: member_state(old.state),
        rejoin_epoch: old.rejoin_epoch,
        session: Session(old.session.0),
        serial: old.serial,
        removed_serial: old.removed_serial,
        first_serial: old.first_serial,
        voter_boot: (VoterBoot { serial, number }, boot_logged_at),
        intent: match old.intent {
            old::Intent::Serve => Intent::Serve,
            old::Intent::Drain => Intent::Drain,
            old::Intent::Remove => Intent::Remove,
        },
        // A node that is removed and `Out` has retired, since it has no slots.
        is_given_up: old.is_given_up
            || (old.intent, old.state) == (old::Intent::Remove, old::MemberState::Out),
        absence: old.absence.map(|it| Absence { since: it.since, elapsed: it.elapsed }),
        // A reservation would now give the node's seats to stand-ins.
        maintenance: None,
        heartbeat: None,
        reach: Default::default(),
    }
}

fn drive(old: &old::Member, summary: Option<&Summary>) -> Drive {
    Drive {
        info: Arc::new(summary.map(|it| it.drive.clone()).unwrap_or_default()),
        state: member_state(old.state),
        rejoin_epoch: old.rejoin_epoch,
        watermark: old.watermark,
        opening: Session(old.session.0),
        outage: None,
        removal: None,
        rejoins: 0,
        rejoins_while_behind: old.rejoins_while_behind,
        left_at: old.continuity.left_at,
        lost_at: old.continuity.lost_at,
        last_report: summary.map_or(old.watermark, |it| it.watermark),
        is_earlier_state: false,
    }
}

fn disk(old: &old::Disk, now: Moment) -> Disk {
    let old::Limits { operations_per_second, bytes_per_second, burst } = *old.limits;
    Disk {
        id: old.id,
        name: old.name.clone(),
        size: old.size,
        lineage: old.lineage,
        salts: boxed(old.salts.0.clone().into()),
        stripe_width: STRIPE_WIDTH,
        top: old.top,
        generation: old.generation,
        attachment: None,
        attached_in: old.generation,
        last_host: old.last_host,
        // No replicas have been compared by their tags yet.
        unclean: true,
        probes: 0,
        probes_answered: 0,
        // The old program knew too little of a client to derive its key. It attaches anew when it reconnects.
        ownership: Ownership::default(),
        ownership_changed: now.position,
        created: old.created,
        created_at: now.time,
        named: old.created,
        labels: Labels::default(),
        removed: LazyBox::default(),
        opened: old.opened,
        closed: old.closed,
        drain: None,
        last_owner_change: OwnerChange::Ordinary,
        history: boxed(history(&old.history, now.time)),
        limits: boxed(Limits { operations_per_second, bytes_per_second, burst }),
        access: match old.access {
            old::Access::Anyone => Access::Anyone,
            old::Access::Only(host) => Access::Only(host),
            old::Access::Nobody => Access::Nobody,
        },
        unfinished: old.unfinished.map(|unfinished| match unfinished {
            old::Unfinished::Import(copy) => Unfinished::Import(CopyId(copy.0)),
            old::Unfinished::Apply(copy) => Unfinished::Apply { copy: CopyId(copy.0), base: None },
        }),
    }
}

fn history(old: &old::History, time: u64) -> History {
    let snapshot = |old: &old::Snapshot| Snapshot {
        id: SnapshotId(old.id.0),
        name: old.name.clone(),
        layer: old.layer,
        size: old.size,
        sealed: old.sealed,
        requested: Moment { position: Era::and_position(old.sealed).1, time },
        has_lost_data: old.has_lost_data,
        checksum: None,
    };
    let mut history = History::default();
    history.snapshots = old.snapshots.iter().map(snapshot).collect();
    (history.sealed, history.rolled_back, history.grown_at) =
        (old.sealed.clone(), old.rolled_back, old.grown_at);
    history
}

fn layer(old: &old::Layer) -> Layer {
    Layer {
        lineage: old.lineage,
        parent: old.parent,
        writable_since: old.writable_since,
        unreconciled_since: old.unreconciled_since,
        coalesced_at: Position(0),
        writers: match old.writers {
            old::Writers::None => Writers::None,
            old::Writers::One(host) => Writers::One(host),
            old::Writers::Several => Writers::Several,
        },
    }
}

fn credentials(old: &old::Credentials) -> ImportedCredentials {
    let revocations = old.node_revocations.history.iter();
    ImportedCredentials {
        highest_serial: old.highest_serial,
        subjects: old
            .subjects
            .iter()
            .map(|(name, all)| (name.clone(), all.iter().copied().collect()))
            .collect(),
        // Old tokens no longer work, and these have expired.
        tokens: old.tokens.iter().map(|&serial| (serial, JoinToken::default())).collect(),
        withdrawn: old.withdrawn.clone().into_iter().collect(),
        revoked: old.revoked.clone().into_iter().collect(),
        all_revoked: old
            .all_revoked
            .iter()
            .map(|(name, it)| (name.clone(), it.position, it.min_basis))
            .collect(),
        last_revocation: old.last_revocation,
        node_revocations: revocations.map(|(it, _)| (it.position, it.node, it.through)).collect(),
    }
}

fn boxed<T: StaticDefault + Default>(value: T) -> LazyBox<T> {
    let mut lazy = LazyBox::<T>::default();
    lazy.set(value);
    lazy
}

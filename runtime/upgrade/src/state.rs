//! Converts the replicated state.

use std::collections::BTreeMap;
use std::sync::Arc;

use paddock_membership::{
    Absence, Access, BlockId, CopyId, Disk, Drive, DriveInfo, Era, EraStart, Format, GatewayMember, History,
    Import, ImportedCredentials, Intent, JoinToken, Labels, Layer, LazyBox, Limits, Member, MemberState,
    Moment, OwnerChange, Ownership, Recovery, Session, Settings, Snapshot, SnapshotId, State, StaticDefault,
    Stock, Unfinished, VoterBoot, Writers,
};
use paddock_types::{DriveId, LayerId, NodeId, Position};

use crate::old::membership as old;
use crate::plan::Summaries;
use crate::{clients, seats};

/// Over how many slots the old program striped each 64 GiB.
const STRIPE_WIDTH: u8 = 16;

/// Each node has become a host with this one drive.
pub(crate) fn drive_of(node: NodeId) -> DriveId {
    node.drive(1)
}

/// A node without a summary is taken to be like the others, until it says otherwise.
pub(crate) fn capacity_bytes(summaries: &Summaries, node: NodeId) -> u64 {
    let mean =
        || summaries.values().map(|it| it.drive.size_bytes).sum::<u64>() / summaries.len().max(1) as u64;
    summaries.get(&node).map_or_else(mean, |summary| summary.drive.size_bytes)
}

/// The state must have passed [`check`](crate::plan::check). A node that is not in `weights` keeps its own.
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
    let accepted_losses = old.accepted_losses.iter().flat_map(|(&slot, loss)| {
        loss.data_given_up_at.map(|at| (slot, at, true)).into_iter().chain([(slot, loss.at, false)])
    });
    let damage = old.damage.iter().map(|(&node, blocks)| {
        (drive_of(node), blocks.iter().map(|it| BlockId { object: it.object, block: it.block }).collect())
    });
    // The old program kept no dates. With an early one, a script that removes old snapshots would remove them all.
    let time = summaries.values().map(|it| it.stopped_at).max().unwrap_or(0);
    let ids = &Reopened::of(old);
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
        drives: old.members().map(|(node, it)| (drive_of(node), drive(node, it, summaries))).collect(),
        voters: old.voters().collect(),
        gateways: old.gateways().map(gateway).collect(),
        seats: seats::convert(old),
        accepted_losses: accepted_losses.collect(),
        damage: damage.collect(),
        disks: old.disks().map(|it| disk(it, Moment { position: old.position, time }, ids)).collect(),
        layers: old.layers.by_id.keys().map(|&id| (ids.swap(id), layer(old, id, ids))).collect(),
        last_id: old.last_id,
        bars: clients::bars(old),
        keys: clients::keys(old),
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
        placed_after: Default::default(),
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
        suspicion: Default::default(),
        pool: paddock_membership::PoolId::DEFAULT,
    }
}

fn drive(node: NodeId, old: &old::Member, summaries: &Summaries) -> Drive {
    let summary = summaries.get(&node);
    let unknown = || DriveInfo { size_bytes: capacity_bytes(summaries, node), ..DriveInfo::default() };
    Drive {
        owes_offers_since: None,
        info: Arc::new(summary.map_or_else(unknown, |it| it.drive.clone())),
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
        unproven_rejoins: Vec::new(),
        conversion: None,
        contents: Default::default(),
        last_report: summary.map_or(old.watermark, |it| it.watermark),
        is_earlier_state: false,
    }
}

fn disk(old: &old::Disk, now: Moment, ids: &Reopened) -> Disk {
    let old::Limits { operations_per_second, bytes_per_second, burst } = *old.limits;
    Disk {
        id: old.id,
        name: old.name.clone(),
        size: old.size,
        lineage: old.lineage,
        salts: boxed(old.salts.0.clone().into()),
        stripe_width: STRIPE_WIDTH,
        top: ids.swap(old.top),
        generation: old.generation,
        attachment: None,
        attached_in: old.generation,
        last_host: old.last_host,
        // No replicas have been compared by their tags yet.
        unclean: true,
        probes: 0,
        probes_answered: 0,
        // The import adds the keys. A migration whose destination has no client yet ends.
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
        suspect_since: None,
        failing_block: None,
        mirror: None,
        ousted_hosts: Vec::new(),
        last_owner_change: match old.last_owner_change {
            old::OwnerChange::Ordinary => OwnerChange::Ordinary,
            old::OwnerChange::Migrated => OwnerChange::Migrated,
            old::OwnerChange::Taken => OwnerChange::Taken,
        },
        history: boxed(history(&old.history, now, ids)),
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
        pool: paddock_membership::PoolId::DEFAULT,
    }
}

/// The import plans the background jobs anew. An old one has only copied blocks with their stamps, which changes no read.
fn history(old: &old::History, now: Moment, ids: &Reopened) -> History {
    let snapshot = |old: &old::Snapshot| Snapshot {
        id: SnapshotId(old.id.0),
        name: old.name.clone(),
        layer: ids.swap(old.layer),
        size: old.size,
        sealed: old.sealed,
        requested: Moment { position: Era::and_position(old.sealed).1, ..now },
        has_lost_data: old.has_lost_data,
        checksum: None,
        is_vouched_for: false,
    };
    let mut history = History::default();
    history.snapshots = old.snapshots.iter().map(snapshot).collect();
    (history.sealed, history.rolled_back, history.grown_at) =
        (old.sealed.iter().map(|&id| ids.swap(id)).collect(), old.rolled_back, old.grown_at);
    (history.pending, history.flattening) = (old.pending.clone(), old.flattening);
    if old.pending.is_some() {
        history.requested = now;
    }
    history
}

/// To coalesce the top layer, the old program put it under the hidden one, and *reopened* that. Today a layer's id is above
/// its parent's. Every read goes through both of the two, so they can swap their ids without their data.
struct Reopened(BTreeMap<LayerId, LayerId>);

impl Reopened {
    fn of(old: &old::State) -> Self {
        let under = |(&id, layer): (&LayerId, &old::Layer)| {
            let parent = layer.parent.filter(|&parent| parent > id)?;
            (old.layer(parent)?.lineage == layer.lineage).then_some([(id, parent), (parent, id)])
        };
        Self(old.layers.by_id.iter().filter_map(under).flatten().collect())
    }

    fn swap(&self, id: LayerId) -> LayerId {
        *self.0.get(&id).unwrap_or(&id)
    }
}

fn layer(state: &old::State, id: LayerId, ids: &Reopened) -> Layer {
    let pair = [id, ids.swap(id)];
    let [old, other] = pair.map(|id| &state.layers.by_id[&id]);
    // The import makes the two one top layer, and the disk's consistency check then compares the replicas.
    let is_top = state.disk_of_layer(id).is_some_and(|disk| pair.contains(&disk.top));
    Layer {
        lineage: old.lineage,
        parent: old.parent.map(|parent| ids.swap(parent)),
        writable_since: old.writable_since,
        unreconciled_since: state.unreconciled_since(pair).filter(|_| !is_top),
        coalesced_at: Position(0),
        writers: match old.writers.union(other.writers) {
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

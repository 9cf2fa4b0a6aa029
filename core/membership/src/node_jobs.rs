//! Finds the background jobs that fall to one node, at a cost that follows what has changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use paddock_state_base::changed_keys;
use paddock_types::{DiskId, LayerId, NodeId, ObjectIndex, SlotId};

use crate::{State, View};

/// Work that the cluster's state assigns to a node, and that no client asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeJob {
    /// Attach the disk of this name, which has no guest, to run its consistency check or to quiesce it for a snapshot.
    Attach(String),
    /// Flatten the disk, or reconcile its layers, whenever that falls to the node, until the disk has no transfer left.
    Transfer(DiskId),
    /// Somebody waits for this layer's reconciliation. Every node is told, since the work may pass to any.
    Hasten(LayerId),
    /// Probe the links to other nodes, for as long as the process runs.
    ProbeLinks,
}

#[derive(Debug)]
pub struct NodeJobs {
    node: NodeId,
    view: Option<Arc<View>>,
    /// The disks with work for an attachment, whose first slot is on this node. No other disk's job can fall to it.
    nearby: BTreeSet<DiskId>,
}

impl NodeJobs {
    pub fn new(node: NodeId) -> Self {
        Self { node, view: None, nearby: BTreeSet::new() }
    }

    /// The jobs that may have fallen to the node since the last call. Starting a job twice does no harm.
    pub fn follow(&mut self, view: &Arc<View>) -> Vec<NodeJob> {
        let (node, earlier) = (self.node, self.view.replace(Arc::clone(view)));
        let mut jobs = Vec::from_iter(earlier.is_none().then_some(NodeJob::ProbeLinks));
        let disks = earlier.as_ref().map(|it| view.disks_changed_since(it)).unwrap_or_default();
        let mut slots = Vec::new();
        // Comparing the slots is most of the cost, and only a disk with a job can be concerned by them.
        if view.disks.with_jobs().next().is_some() {
            jobs.extend(newly_awaited(view, earlier.as_deref(), &disks).into_iter().map(NodeJob::Hasten));
            slots = match &earlier {
                Some(earlier) => view.slots_changed_since(earlier),
                None => view.slots().map(|(slot, _)| slot).collect(),
            };
            slots.retain(|&slot| is_on(view, slot, node));
        }
        let arrived = slots.iter().filter(|&&slot| earlier.as_ref().is_none_or(|it| !is_on(it, slot, node)));
        let mut concerned =
            BTreeSet::from_iter(arrived.flat_map(|&slot| view.disks.with_jobs_in(slot)).chain(disks));
        if let Some(earlier) = earlier {
            // A member that comes or goes passes jobs on, and a gateway that goes leaves its disks to the nodes.
            if earlier.epoch() != view.epoch() || !slots.is_empty() {
                concerned.extend(&self.nearby);
            }
            for host in changed_keys(&earlier.gateways, &view.gateways) {
                concerned.extend(view.disks.attached_to(host).chain(view.owners.index().of_host(host)));
            }
        }
        concerned
            .extend(view.damaged_disks().map(|disk| disk.id).chain(view.owners.index().disks_with_standby()));
        for id in concerned {
            self.nearby.remove(&id);
            let Some(disk) = view.disk(id).filter(|disk| is_on(view, disk.slot_of(ObjectIndex(0)), node))
            else {
                continue;
            };
            if view.has_background_work(disk) {
                self.nearby.insert(id);
            }
            if view.needs_background_attachment(disk) && view.background_node(disk) == Some(node) {
                jobs.push(NodeJob::Attach(disk.name.clone()));
            }
            if disk.history.transfers().next().is_some() {
                jobs.push(NodeJob::Transfer(id));
            }
        }
        jobs
    }
}

/// The unreconciled layers for which somebody may have begun to wait. The state shows every reader, so none has to ask.
fn newly_awaited(view: &View, earlier: Option<&View>, changed: &[DiskId]) -> BTreeSet<LayerId> {
    let all = earlier.is_none().then(|| view.disks()).into_iter().flatten();
    let disks = all.chain(changed.iter().filter_map(|&disk| view.disk(disk)));
    let opened = view.owners.snapshots_opened_since(earlier.map_or(&Default::default(), |it| &it.owners));
    let snapshots = opened.into_iter().filter_map(|name| view.snapshot_named(name));
    let by_readers = snapshots.flat_map(|(_, snapshot)| view.layers_awaited_under(snapshot.layer));
    disks.flat_map(|disk| view.layers_awaited_by(disk)).chain(by_readers).collect()
}

fn is_on(state: &State, slot: SlotId, node: NodeId) -> bool {
    state.replicas_of(slot).is_some_and(|homes| homes.iter().any(|drive| drive.host() == node))
}

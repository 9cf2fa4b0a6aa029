//! Finds the background jobs that fall to one node, at a cost that follows what has changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use paddock_state_base::changed_keys;
use paddock_types::{DiskId, NodeId, ObjectIndex, SlotId};

use crate::{State, View};

/// Work that the cluster's state assigns to a node, and that no client asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeJob {
    /// Attach the disk of this name, which has no guest, to run its consistency check or to quiesce it for a snapshot.
    Attach(String),
    /// Flatten the disk, or reconcile its layers.
    Transfer(DiskId),
    /// Probe the links to other nodes, for as long as the process runs.
    ProbeLinks,
}

#[derive(Debug)]
pub struct NodeJobs {
    node: NodeId,
    view: Option<Arc<View>>,
    /// The disks with jobs whose first slot is on this node. No other disk's job can fall to it.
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
        let (disks, slots) = match &earlier {
            // Comparing the slots is most of the cost, and only a disk with a job can be concerned by them.
            _ if view.disks.with_jobs().next().is_none() => {
                (earlier.as_ref().map(|it| view.disks_changed_since(it)).unwrap_or_default(), Vec::new())
            }
            Some(earlier) => (view.disks_changed_since(earlier), view.slots_changed_since(earlier)),
            None => (Vec::new(), view.slots().map(|(slot, _)| slot).collect()),
        };
        let slots = slots.into_iter().filter(|&slot| is_on(view, slot, node));
        let mut concerned =
            BTreeSet::from_iter(slots.flat_map(|slot| view.disks.with_jobs_in(slot)).chain(disks));
        if let Some(earlier) = earlier {
            // A member that comes or goes passes jobs on, and a gateway that goes leaves its disks to the nodes.
            if earlier.epoch() != view.epoch() {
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
            if disk.history.needs_background_job() {
                self.nearby.insert(id);
            }
            if view.needs_background_attachment(disk) && view.background_node(disk) == Some(node) {
                jobs.push(NodeJob::Attach(disk.name.clone()));
            }
            if view.transfer_node(disk) == Some(node) || view.other_reconcilers(disk).any(|it| it == node) {
                jobs.push(NodeJob::Transfer(id));
            }
        }
        jobs
    }
}

fn is_on(state: &State, slot: SlotId, node: NodeId) -> bool {
    state.replicas_of(slot).is_some_and(|homes| homes.iter().any(|drive| drive.host() == node))
}

//! The fence: an older epoch or generation is refused, and a newer one waits until it is installed (fencing rule).

use std::cmp::Ordering;

use paddock_membership::{Disk, View};
use paddock_types::{Epoch, GatewayId, LayerId, Peer, Position};
use paddock_wire::{FencingToken, Refusal, Target};

/// Why a request does not go to the store now.
#[derive(Debug)]
pub(crate) enum Halt {
    /// The sender's epoch or generation is over.
    Stale,
    /// This node lacks events that the sender has.
    Behind,
    /// This node is about to be able to answer.
    Wait,
    Refuse(Refusal),
}

/// Every other check knows a node's own gateway by its name, so no gateway's credential may have that name.
pub(crate) fn check_sender(view: &View, peer: Peer) -> Result<(), Halt> {
    if view.poses_as_node(peer) { Err(Halt::Refuse(Refusal::Invalid)) } else { Ok(()) }
}

pub(crate) fn check_epoch(view: &View, epoch: Epoch) -> Result<(), Halt> {
    match epoch.cmp(&view.epoch()) {
        Ordering::Less => Err(Halt::Stale),
        Ordering::Equal => Ok(()),
        Ordering::Greater => Err(Halt::Behind),
    }
}

/// The fence's disk, once this node has applied the entry that began the fence's generation.
fn installed_disk(view: &View, fence: FencingToken) -> Result<&Disk, Halt> {
    if fence.generation.position() > view.position() {
        return Err(Halt::Behind);
    }
    view.disk(fence.disk).ok_or(Halt::Stale)
}

pub(crate) fn check_generation(view: &View, fence: FencingToken) -> Result<&Disk, Halt> {
    let disk = installed_disk(view, fence)?;
    match fence.generation.cmp(&disk.generation) {
        Ordering::Less => Err(Halt::Stale),
        Ordering::Equal => Ok(disk),
        Ordering::Greater => Err(Halt::Refuse(Refusal::Invalid)),
    }
}

/// Generations are no secret, so knowing one must not be enough to write under it.
pub(crate) fn check_writer(view: &View, disk: &Disk, peer: Peer) -> Result<(), Halt> {
    let gateway = match peer {
        Peer::Gateway(gateway) => Some(gateway),
        Peer::Node(node) => view.member(node).map(|member| GatewayId::of(&member.name)),
    };
    match disk.attachment {
        Some(owner) if Some(owner.gateway) == gateway => Ok(()),
        Some(_) => Err(Halt::Refuse(Refusal::Invalid)),
        // The third copy of an acknowledged write, overtaken by the detach. A hint will bring it.
        None => Err(Halt::Stale),
    }
}

/// A transfer writes into a layer that snapshots show, so only a node may carry one out. A gateway that
/// could would be able to rewrite those snapshots, and their clones on other hosts.
pub(crate) fn check_transfer(
    view: &View,
    fence: FencingToken,
    into: LayerId,
    peer: Peer,
) -> Result<&Disk, Halt> {
    if matches!(peer, Peer::Gateway(_)) {
        return Err(Halt::Refuse(Refusal::Invalid));
    }
    let disk = installed_disk(view, fence)?;
    match disk.history.transfer {
        Some(transfer) if (transfer.generation(), transfer.into) == (fence.generation, into) => Ok(disk),
        _ => Err(Halt::Stale),
    }
}

/// Access changes without an epoch, so a gateway that is refused may be ahead of this node, or behind it.
pub(crate) fn check_reader(view: &View, target: Target, peer: Peer, sender: Position) -> Result<(), Halt> {
    let Peer::Gateway(gateway) = peer else { return Ok(()) };
    let may_read = match target {
        Target::Disk(fence) => view.disk(fence.disk).is_some_and(|disk| view.may_read(gateway, disk)),
        Target::Sealed(layer) | Target::Layer(layer) => !view.is_withheld(gateway, layer),
        Target::Base { clone, layer } => view.may_read_base(gateway, clone, layer),
    };
    match may_read {
        true => Ok(()),
        false if sender > view.position() => Err(Halt::Behind),
        false => Err(Halt::Stale),
    }
}

//! Keeps a host that was reverted together with its memory from answering over a link that the revert has not broken
//! (rejoin rule). [`new_links`](super::new_links) covers the others.
//!
//! Such a link has carried nothing since the snapshot, so the writes that the node has forgotten came over another. A
//! gateway that sent them itself sees the watermark fall. Anyone else is owed them only after an entry of the log, such
//! as the one that gave it the disk, and the node can have installed that entry only after the revert. So a read waits
//! until a majority of the grantors has answered a revert check or a heartbeat that was sent after the entries on which it
//! depends. A guest's reads depend on no snapshot, no reconciliation of its own writes and no coalesce.

use std::sync::Arc;

use paddock_membership::{Disk, View};
use paddock_store_api::BlockStore;
use paddock_types::{DriveId, GatewayId, LayerId, Peer, SlotId, Time};
use paddock_wire::{Request, RequestBody, Target};

use crate::context::Context;
use crate::fencing::check_writer;

#[derive(Debug, Default)]
pub(super) struct NewEntries {
    /// A view that was installed before a heartbeat that a majority of the voters has answered.
    confirmed: Option<Arc<View>>,
    /// A later one, for which a request waits. Without it, a steady stream of entries could outrun every heartbeat.
    awaited: Option<Unconfirmed>,
    /// When the present view was installed. `None` for the replica's first, until that has been asked for.
    installed_at: Option<Time>,
}

#[derive(Debug)]
struct Unconfirmed {
    view: Arc<View>,
    since: Time,
}

impl NewEntries {
    /// If the request may not be served yet, returns the time from which it needs a heartbeat.
    pub(super) fn needs_heartbeat(
        &mut self,
        cx: &Context<impl BlockStore>,
        peer: Peer,
        request: &Request,
    ) -> Option<Time> {
        let is_confirmed = |earlier: &View| {
            earlier.position() == cx.view.position()
                || Views { earlier, now: &cx.view, me: cx.me }.agree_on(peer, &request.body)
        };
        // A request of another epoch is not served under this view anyway.
        if request.epoch != cx.view.epoch() || self.confirmed.as_deref().is_some_and(is_confirmed) {
            return None;
        }
        let since = *self.installed_at.get_or_insert(cx.now);
        Some(self.awaited.get_or_insert_with(|| Unconfirmed { view: Arc::clone(&cx.view), since }).since)
    }

    pub(super) fn install(&mut self, now: Time) {
        self.installed_at = Some(now);
    }

    pub(super) fn heartbeat_answered(&mut self, cx: &Context<impl BlockStore>, sent: Time) {
        if let Some(awaited) = self.awaited.take_if(|awaited| awaited.since <= sent) {
            self.confirmed = Some(awaited.view);
        }
        if *self.installed_at.get_or_insert(cx.now) <= sent {
            self.confirmed = Some(Arc::clone(&cx.view));
        }
    }
}

/// Compares two views in what decides which writes an answer must show.
struct Views<'a> {
    earlier: &'a View,
    now: &'a View,
    me: DriveId,
}

impl Views<'_> {
    fn agree_on(&self, peer: Peer, request: &RequestBody) -> bool {
        match *request {
            RequestBody::Read { target, index, .. } | RequestBody::ReadBeneath { target, index, .. } => {
                let layer = self.layer_of(target);
                let lineage = layer.and_then(|layer| self.now.layer(layer)).map(|layer| layer.lineage);
                let disk = lineage.and_then(|lineage| self.now.disk_of(lineage));
                layer.zip(disk).is_none_or(|(layer, disk)| {
                    self.agree_on_layer(peer, layer) && self.agree_on_copy(disk.slot_of(index))
                })
            }
            RequestBody::ObjectDigests { target, slot, .. } | RequestBody::List { target, slot, .. } => {
                self.agree_on_listing(peer, target, slot)
            }
            RequestBody::Resync(ref query) => {
                let Peer::Node(node) = peer else { return true };
                let slot = query.slot();
                // A link names only the node that asks, so this covers each of its drives.
                let agree_on_need = |(drive, _)| {
                    self.same(|view| {
                        let place = view
                            .slot(slot)
                            .map(|it| (it.assignment(drive), it.moving.map(|moving| moving.epoch)));
                        (
                            view.drive(drive).map(|it| it.rejoin_epoch),
                            place,
                            view.unverified_since(drive, slot),
                        )
                    })
                };
                self.now.drives_of(node).all(agree_on_need) && self.agree_on_copy(slot)
            }
            _ => true,
        }
    }

    fn layer_of(&self, target: Target) -> Option<LayerId> {
        match target {
            Target::Disk(token) => self.now.disk(token.disk).map(|disk| disk.top),
            _ => target.sealed_layer(),
        }
    }

    fn agree_on_listing(&self, peer: Peer, target: Target, slot: SlotId) -> bool {
        self.layer_of(target).is_none_or(|layer| self.agree_on_layer(peer, layer)) && self.agree_on_copy(slot)
    }

    fn agree_on_layer(&self, peer: Peer, layer: LayerId) -> bool {
        let Some(is) = self.now.disk_of_layer(layer) else { return true };
        let Some(was) = self.earlier.disk(is.id) else { return false };
        self.agree_on_writers(peer, layer, [was, is]) && self.agree_on_nodes_writes(peer, layer, [was, is])
    }

    /// A writer knows of its own writes for as long as it stays attached. Anyone else is owed a write to a top layer only
    /// after some change of the disk, and one to a sealed layer once that is sealed.
    fn agree_on_writers(&self, peer: Peer, layer: LayerId, [was, is]: [&Disk; 2]) -> bool {
        if layer != is.top {
            let top_since = self.earlier.oldest_writable_generation(was);
            top_since == self.now.oldest_writable_generation(is)
                || self.now.layer(layer).is_some_and(|layer| layer.writable_since < top_since)
        } else if check_writer(self.now, is, peer).is_ok() {
            was.attached_in == is.attached_in
        } else {
            was == is
        }
    }

    /// A reader is owed what a flattening has written, and what a reconciliation has made of another host's writes.
    fn agree_on_nodes_writes(&self, peer: Peer, layer: LayerId, [was, is]: [&Disk; 2]) -> bool {
        let reader = || match peer {
            Peer::Gateway(gateway) => gateway,
            Peer::Node(node) => GatewayId::of(&self.now.name_of(node)),
        };
        let is_newly_settled = |&id: &LayerId| {
            self.earlier.layer(id).is_some_and(|it| it.writers.has_other_than(reader()))
                && self.now.unreconciled_since([id]).is_none()
                && self.now.chain(layer).any(|shown| Some(shown) == self.now.resolve_layer(id))
        };
        was.history.rewritten_at == is.history.rewritten_at
            && (was.history.reconciliation.is_none() || !was.history.sealed.iter().any(is_newly_settled))
    }

    /// A fill, a levelling and a verification each end in an entry that makes this node's copy count for more.
    fn agree_on_copy(&self, slot: SlotId) -> bool {
        self.same(|view| (view.slot(slot).map(|slot| slot.standing_of(self.me)), view.levelled_in(slot)))
    }

    fn same<T: PartialEq>(&self, part: impl Fn(&View) -> T) -> bool {
        part(self.earlier) == part(self.now)
    }
}

//! Keeps a host that was reverted together with its memory from answering over a link that the revert has not broken
//! (rejoin rule). [`new_links`](super::new_links) covers the others.
//!
//! Such a link has carried nothing since the snapshot, so the writes that the node has forgotten came from someone
//! else. A reader is owed those only after an entry of the log, such as the one that gave it the disk, and the node
//! can have installed that entry only after the revert. So a read waits until a majority of the voters has answered a
//! heartbeat that was sent after the entries on which it depends.

use std::sync::Arc;

use paddock_membership::{Seat, Standing, View};
use paddock_store_api::BlockStore;
use paddock_types::{DriveId, LayerId, Peer, SlotId, Time};
use paddock_wire::{Request, RequestBody, Target};

use crate::Output;
use crate::context::Context;
use crate::fencing::{Blocked, check_writer};

#[derive(Debug, Default)]
pub(super) struct NewEntries {
    /// A view that was installed before a heartbeat that a majority of the voters has answered.
    confirmed: Option<Arc<View>>,
    next: Option<Unconfirmed>,
}

#[derive(Debug)]
struct Unconfirmed {
    view: Arc<View>,
    since: Time,
    /// A request waits for it, and a heartbeat has been asked for.
    is_awaited: bool,
}

impl NewEntries {
    /// Whether the request may be served. Asks for a heartbeat if it may not.
    pub(super) fn check(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        peer: Peer,
        request: &Request,
    ) -> Result<(), Blocked> {
        let is_confirmed = |earlier: &View| {
            earlier.position() == cx.view.position()
                || Views { earlier, now: &cx.view, me: cx.me }.agree_on(peer, &request.body)
        };
        // A request of another epoch is not served under this view anyway.
        if request.epoch != cx.view.epoch() || self.confirmed.as_deref().is_some_and(is_confirmed) {
            return Ok(());
        }
        if self.next.as_ref().is_none_or(|next| !next.is_awaited) {
            self.next = Some(Unconfirmed { view: Arc::clone(&cx.view), since: cx.now, is_awaited: true });
            cx.out.push_back(Output::HeartbeatWanted);
        }
        Err(Blocked::AwaitsHeartbeat)
    }

    pub(super) fn heartbeat_answered(&mut self, cx: &Context<impl BlockStore>, sent: Time) {
        if let Some(next) = self.next.take_if(|next| next.since <= sent) {
            self.confirmed = Some(next.view);
        }
        self.next.get_or_insert_with(|| Unconfirmed {
            view: Arc::clone(&cx.view),
            since: cx.now,
            is_awaited: false,
        });
    }
}

/// Compares two views in what decides which writes an answer must show.
struct Views<'a> {
    earlier: &'a View,
    now: &'a View,
    me: DriveId,
}

impl<'a> Views<'a> {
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

    /// A sealed layer's chain changes when a node has written to it. A top
    /// layer's writer knows of its own writes within a generation. Anyone else is owed a write to a top layer only
    /// after some change of the disk.
    fn agree_on_layer(&self, peer: Peer, layer: LayerId) -> bool {
        let chain = |view: &'a View| view.chain(layer).map(move |id| (id, view.layer(id)));
        let disk_with_it_on_top = |view: &'a View| {
            view.layer(layer).and_then(|it| view.disk_of(it.lineage)).filter(|disk| disk.top == layer)
        };
        chain(self.earlier).eq(chain(self.now))
            && match (disk_with_it_on_top(self.earlier), disk_with_it_on_top(self.now)) {
                (Some(was), Some(is)) if check_writer(self.now, is, peer).is_ok() => {
                    was.generation == is.generation
                }
                (was, is) => was == is,
            }
    }

    /// A fill, a levelling and a verification each end in an entry that makes this node's copy count for more.
    fn agree_on_copy(&self, slot: SlotId) -> bool {
        let is_vacant = |seat: Seat| seat.standing == Standing::Vacant;
        self.same(|view| view.slot(slot).map(|slot| (slot.standing_of(self.me), slot.seats.map(is_vacant))))
    }

    fn same<T: PartialEq>(&self, part: impl Fn(&View) -> T) -> bool {
        part(self.earlier) == part(self.now)
    }
}

use std::sync::Arc;

use paddock_membership::{Event, StoreReport, View};
use paddock_store_api::BlockStore;
use paddock_types::{Epoch, Losses, NodeId, Position, SlotId, Time, Watermark};
use paddock_wire::{Reply, Request};

use crate::context::Context;
use crate::damage::Damage;
use crate::job::Job;
use crate::reclaim::Reclaim;
use crate::rejoin::Standing;
use crate::resync::Resync;
use crate::scrub::Scrub;
use crate::service::{Parts, Service};
use crate::{Caller, Counters, ScrubProgress, Tuning};

/// Feed it inputs and drive its store, then [`poll`](Self::poll) until it has no more to say, and
/// poll again by its [`deadline`](Self::deadline). Polling may give the store more to do.
pub struct Replica<S> {
    cx: Context<S>,
    standing: Standing,
    service: Service,
    /// Present exactly while the node's return holds.
    resync: Option<Resync>,
    scrub: Scrub,
    damage: Damage,
    reclaim: Reclaim,
}

#[derive(Clone, Debug)]
pub enum Output {
    Reply {
        link: u64,
        reply: Reply,
    },
    Request {
        to: NodeId,
        request: Request,
    },
    Propose(Event),
    /// Others have come at least this far; the group layer should fetch at once.
    Behind(Position),
    /// The group layer should join or return, and answer with [`Replica::rejoined`].
    Rejoin {
        found: Watermark,
        lost: Losses,
    },
}

impl<S: BlockStore> Replica<S> {
    pub fn new(me: NodeId, store: S, view: Arc<View>, now: Time, tuning: Tuning) -> Self {
        let mut cx = Context::new(me, store, view, now, tuning);
        let (standing, scrub) = (Standing::new(&mut cx), Scrub::new(&cx));
        let (service, damage, reclaim) = Default::default();
        Self { cx, standing, service, resync: None, scrub, damage, reclaim }
    }

    pub fn install(&mut self, now: Time, view: Arc<View>) {
        assert!(view.position() >= self.cx.view.position(), "installed an older view");
        (self.cx.now, self.cx.view) = (now, view);
        self.review_standing();
        if let Some(resync) = &mut self.resync {
            resync.install(&mut self.cx);
        }
        self.reclaim.install(&self.cx);
        self.service.forget_links();
        self.serve(Service::release);
    }

    pub fn set_lease(&mut self, until: Time) {
        self.standing.lease_until = until;
    }

    pub fn rejoined(&mut self, now: Time, epoch: Epoch, forfeited: &[SlotId]) {
        self.cx.now = now;
        self.standing.rejoined(&mut self.cx, epoch, forfeited);
    }

    pub fn request(&mut self, now: Time, caller: Caller, request: Request) {
        self.cx.now = now;
        self.review_standing();
        self.serve(|service, parts| service.request(parts, caller, request));
    }

    pub fn reply(&mut self, now: Time, from: NodeId, reply: Reply) {
        self.cx.now = now;
        self.review_standing();
        if let Some(resync) = &mut self.resync {
            resync.reply(&mut self.cx, from, reply);
        }
    }

    /// Whatever was sent to `node` and not answered is lost.
    pub fn disconnected(&mut self, now: Time, node: NodeId) {
        self.cx.now = now;
        if let Some(resync) = &mut self.resync {
            resync.disconnected(&self.cx, node);
        }
    }

    pub fn poll(&mut self, now: Time) -> Option<Output> {
        self.cx.now = now;
        if self.cx.out.is_empty() {
            self.hear_store();
            self.run_background();
            // The store may finish some of what it was just given without touching its device.
            while self.hear_store() {
                self.run_background();
            }
        }
        self.cx.out.pop_front()
    }

    pub fn deadline(&self) -> Time {
        let chores = self.scrub.deadline().min(self.damage.deadline()).min(self.reclaim.deadline());
        let background = |resync: &Resync| resync.deadline(&self.cx).min(chores);
        self.resync.as_ref().map_or(Time::NEVER, background).min(self.service.deadline())
    }

    pub fn store(&self) -> &S {
        &self.cx.store
    }

    /// For driving its device. Operations are the replica's to submit and to collect.
    pub fn store_mut(&mut self) -> &mut S {
        &mut self.cx.store
    }

    /// Whether the node has returned, and would answer if it has a lease.
    pub fn has_rejoined(&self) -> bool {
        self.resync.is_some()
    }

    pub fn report(&self) -> StoreReport {
        StoreReport {
            watermark: self.cx.store.watermark(),
            capacity_bytes: self.cx.store.capacity_bytes(),
            used_bytes: self.cx.store.used_bytes(),
            slots_behind: self.slots_behind(),
            resynced_bytes: self.cx.counters.resync_received_bytes.total(),
            catch_up_bytes: self.cx.counters.resync_received_bytes.catch_up,
            fill: self.cx.store.fill(),
            hinted_by: self.cx.hinted_by(),
            compared_within: self
                .resync
                .as_ref()
                .and_then(|resync| Some(self.cx.now - resync.complete_as_of?)),
        }
    }

    pub fn counters(&self) -> Counters {
        self.cx.counters
    }

    pub fn start_scrub(&mut self, now: Time) {
        self.scrub.start(now);
    }

    pub fn scrub_progress(&self) -> ScrubProgress {
        let blocks_left = self.damage.blocks_left(&self.cx).map(|count| count as u64);
        ScrubProgress { blocks_left, ..self.scrub.progress }
    }

    /// A node that is between returns does not know what it lacks, and must not say that it lacks nothing.
    fn slots_behind(&self) -> u32 {
        self.resync.as_ref().map_or(1, Resync::slots_behind).try_into().unwrap_or(u32::MAX)
    }

    /// Says whether the store had finished anything.
    fn hear_store(&mut self) -> bool {
        let mut heard = false;
        self.review_standing();
        while let Some((job, result)) = self.cx.poll_store() {
            heard = true;
            if let Job::Standing = job {
                self.standing.store_done(&mut self.cx);
            }
            self.review_standing();
            match (job, self.resync.as_mut()) {
                (Job::Answer(admitted), _) => {
                    self.serve(|service, parts| service.store_done(parts, &admitted, result))
                }
                (Job::Resync(local), Some(resync)) => resync.store_done(&mut self.cx, local, result),
                (Job::Scrub(object), resync) => self.scrub.store_done(&mut self.cx, resync, object, result),
                (Job::Review(object), _) => self.damage.store_done(&mut self.cx, object, result),
                (Job::Resync(_) | Job::Standing | Job::Nobody, _) => {}
            }
        }
        heard
    }

    fn run_background(&mut self) {
        self.service.expire(&mut self.cx);
        self.cx.store.expire(self.cx.now);
        let Some(resync) = &mut self.resync else { return };
        if resync.run(&mut self.cx) {
            self.serve(Service::release);
        }
        self.scrub.tick(&mut self.cx);
        let is_repairing = self.slots_behind() > 0;
        self.damage.tick(&mut self.cx, is_repairing);
        self.reclaim.tick(&mut self.cx);
    }

    /// Ends the resync when its return no longer holds, and starts one when a new return does.
    fn review_standing(&mut self) {
        let rejoin_epoch = self.standing.rejoin_epoch(&self.cx);
        if rejoin_epoch.is_none() {
            self.standing.review(&mut self.cx);
        }
        if rejoin_epoch != self.resync.as_ref().map(|resync| resync.rejoin_epoch) {
            self.resync = rejoin_epoch.map(|epoch| Resync::new(&mut self.cx, epoch));
            if self.resync.is_some() {
                self.reclaim.search_all(&mut self.cx);
            }
            self.serve(Service::release);
        }
    }

    fn serve(&mut self, act: impl FnOnce(&mut Service, &mut Parts<S>)) {
        act(
            &mut self.service,
            &mut Parts { cx: &mut self.cx, standing: &self.standing, resync: self.resync.as_mut() },
        );
    }
}

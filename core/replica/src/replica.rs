use std::sync::Arc;

use paddock_membership::{Event, StoreReport, View};
use paddock_store::Store;
use paddock_types::{Epoch, Losses, Mark, NodeId, Position, SlotId, Time};
use paddock_wire::{Reply, Request};

use crate::context::Context;
use crate::damage::Damage;
use crate::job::Job;
use crate::merge::Merge;
use crate::reclaim::Reclaim;
use crate::scrub::Scrub;
use crate::service::{Parts, Service};
use crate::standing::Standing;
use crate::{Caller, Counters, ScrubProgress, Tuning};

/// Feed it inputs and drive its store, then [`poll`](Self::poll) until it has no more to say, and
/// poll again by its [`deadline`](Self::deadline). Polling may give the store more to do.
pub struct Replica {
    cx: Context,
    standing: Standing,
    service: Service,
    /// Present exactly while the node's return holds.
    merge: Option<Merge>,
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
    /// The group layer should join or return, and answer with [`Replica::returned`].
    Return {
        found: Mark,
        lost: Losses,
    },
}

impl Replica {
    pub fn new(me: NodeId, store: Store, view: Arc<View>, now: Time, tuning: Tuning) -> Self {
        let mut cx = Context::new(me, store, view, now, tuning);
        cx.follow_format();
        let (standing, scrub) = (Standing::new(&mut cx), Scrub::new(&cx));
        let (service, damage, reclaim) = Default::default();
        Self { cx, standing, service, merge: None, scrub, damage, reclaim }
    }

    pub fn install(&mut self, now: Time, view: Arc<View>) {
        assert!(view.position() >= self.cx.view.position(), "installed an older view");
        (self.cx.now, self.cx.view) = (now, view);
        self.cx.follow_format();
        self.review_standing();
        if let Some(merge) = &mut self.merge {
            merge.install(&mut self.cx);
        }
        self.reclaim.install(&self.cx);
        self.service.forget_links();
        self.serve(Service::release);
    }

    pub fn set_lease(&mut self, until: Time) {
        self.standing.lease_until = until;
    }

    pub fn returned(&mut self, now: Time, epoch: Epoch, forfeited: &[SlotId]) {
        self.cx.now = now;
        self.standing.returned(&mut self.cx, epoch, forfeited);
    }

    pub fn request(&mut self, now: Time, caller: Caller, request: Request) {
        self.cx.now = now;
        self.review_standing();
        self.serve(|service, parts| service.request(parts, caller, request));
    }

    pub fn reply(&mut self, now: Time, from: NodeId, reply: Reply) {
        self.cx.now = now;
        self.review_standing();
        if let Some(merge) = &mut self.merge {
            merge.reply(&mut self.cx, from, reply);
        }
    }

    /// Whatever was sent to `node` and not answered is lost.
    pub fn disconnected(&mut self, now: Time, node: NodeId) {
        self.cx.now = now;
        if let Some(merge) = &mut self.merge {
            merge.disconnected(&self.cx, node);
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
        let background = |merge: &Merge| merge.deadline(&self.cx).min(chores);
        self.merge.as_ref().map_or(Time::NEVER, background).min(self.service.deadline())
    }

    pub fn store(&self) -> &Store {
        &self.cx.store
    }

    /// For driving its device. Operations are the replica's to submit and to collect.
    pub fn store_mut(&mut self) -> &mut Store {
        &mut self.cx.store
    }

    /// Whether the node has returned, and would answer if it has a lease.
    pub fn is_admitted(&self) -> bool {
        self.merge.is_some()
    }

    pub fn report(&self) -> StoreReport {
        StoreReport {
            mark: self.cx.store.mark(),
            capacity_bytes: self.cx.store.capacity_bytes(),
            used_bytes: self.cx.store.used_bytes(),
            slots_behind: self.slots_behind(),
            merged_bytes: self.cx.counters.merge_received_bytes.total(),
            catch_up_bytes: self.cx.counters.merge_received_bytes.catch_up,
            fill: self.cx.store.fill(),
            hinted_by: self.cx.hinted_by(),
            compared_within: self.merge.as_ref().and_then(|merge| Some(self.cx.now - merge.complete_as_of?)),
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
        self.merge.as_ref().map_or(1, Merge::slots_behind).try_into().unwrap_or(u32::MAX)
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
            match (job, self.merge.as_mut()) {
                (Job::Answer(admitted), _) => {
                    self.serve(|service, parts| service.store_done(parts, &admitted, result))
                }
                (Job::Merge(local), Some(merge)) => merge.store_done(&mut self.cx, local, result),
                (Job::Scrub(object), merge) => self.scrub.store_done(&mut self.cx, merge, object, result),
                (Job::Review(object), _) => self.damage.store_done(&mut self.cx, object, result),
                (Job::Merge(_) | Job::Standing | Job::Nobody, _) => {}
            }
        }
        heard
    }

    fn run_background(&mut self) {
        self.service.expire(&mut self.cx);
        self.cx.store.lapse(self.cx.now);
        let Some(merge) = &mut self.merge else { return };
        if merge.run(&mut self.cx) {
            self.serve(Service::release);
        }
        self.scrub.tick(&mut self.cx);
        let is_repairing = self.slots_behind() > 0;
        self.damage.tick(&mut self.cx, is_repairing);
        self.reclaim.tick(&mut self.cx);
    }

    /// Ends the merge when its return no longer holds, and starts one when a new return does.
    fn review_standing(&mut self) {
        let return_epoch = self.standing.return_epoch(&self.cx);
        if return_epoch.is_none() {
            self.standing.review(&mut self.cx);
        }
        if return_epoch != self.merge.as_ref().map(|merge| merge.return_epoch) {
            self.merge = return_epoch.map(|epoch| Merge::new(&mut self.cx, epoch));
            if self.merge.is_some() {
                self.reclaim.search_all(&mut self.cx);
            }
            self.serve(Service::release);
        }
    }

    fn serve(&mut self, act: impl FnOnce(&mut Service, &mut Parts)) {
        act(
            &mut self.service,
            &mut Parts { cx: &mut self.cx, standing: &self.standing, merge: self.merge.as_mut() },
        );
    }
}

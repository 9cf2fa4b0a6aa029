//! What the data threads share: the replica, its device, and what waits to be sent. One holds it at a time.
//!
//! Each thread has one queue of posts, and a link changes threads through that same queue. So a link's
//! replies leave in the order in which the replica gave them, whoever polled it and wherever the link is.

use std::collections::BTreeMap;
use std::sync::Arc;

use paddock_device::Driver;
use paddock_event_loop::Subscription;
use paddock_net::{LinkId, Released};
use paddock_process::{ReplicaEffect, ReplicaTask, ToReplica, Unsent};
use paddock_replica::{ScrubProgress, Tuning};
use paddock_store::Store;
use paddock_types::{NodeId, Time};
use paddock_wire::{Reply, Request};

use super::load::Loads;
use crate::Handle;
use crate::shared::{DataPath, FIRST, MOST_THREADS};

pub(super) struct Hub {
    handle: Handle,
    data: Arc<DataPath>,
    pub(super) replica: ReplicaTask<Store>,
    pub(super) driver: Driver,
    views: Subscription,
    posts: [Unsent<Post>; MOST_THREADS],
    /// Which thread has each link that the first one does not.
    pub(super) lent: BTreeMap<LinkId, usize>,
    pub(super) loads: Loads,
    /// When the first thread will next look at the replica's timers.
    alarm: Time,
}

/// What only the thread that has the link can do.
pub(super) enum Post {
    Reply(LinkId, Reply),
    Request(NodeId, Request),
    TakeOver(Released),
}

impl Hub {
    pub(super) fn new(handle: Handle, data: Arc<DataPath>, store: Store, driver: Driver) -> Self {
        let replica = ReplicaTask::new(
            NodeId::of(handle.name()),
            store,
            handle.view(),
            handle.now(),
            Tuning::default(),
        );
        let first = Arc::clone(data.thread(FIRST));
        let views = handle.subscribe(move || first.mailbox.wake());
        let (posts, lent, loads) = Default::default();
        Self { handle, data, replica, driver, views, posts, lent, loads, alarm: Time::NEVER }
    }

    /// Gives the replica its inputs, and passes on all that it has to say.
    pub(super) fn run(&mut self, me: usize, inputs: impl IntoIterator<Item = ToReplica>) {
        let now = self.handle.now();
        self.replica.handle(now, self.data.lease(), self.views.changed(), inputs);
        while let Some(effect) = self.replica.poll(now) {
            self.carry_out(me, effect);
        }
    }

    /// The scrub's progress, before a pass that this starts has done anything.
    pub(super) fn scrub(&mut self, start: bool) -> ScrubProgress {
        let input = start.then_some(ToReplica::StartScrub);
        self.replica.handle(self.handle.now(), self.data.lease(), self.views.changed(), input);
        self.replica.machine().scrub_progress()
    }

    /// Takes what a thread has to send.
    pub(super) fn collect(&mut self, me: usize, posts: &mut Vec<Post>) {
        let mut readings = self.handle.0.readings();
        readings.counters = self.replica.machine().counters();
        self.replica.release(&mut readings.reports, &mut self.posts[me], posts);
    }

    /// The thread must have given the link all the posts that were made for it.
    pub(super) fn pass_on(&mut self, me: usize, link: Released, to: usize) {
        self.lent.remove(&link.id);
        self.lent.extend((to != FIRST).then_some((link.id, to)));
        self.post(me, to, Post::TakeOver(link));
    }

    /// Until when a thread may sleep. Only the first keeps the replica's timers, so that the others can rest.
    pub(super) fn deadline(&mut self, me: usize) -> Time {
        let due = self.replica.deadline();
        if me == FIRST {
            self.alarm = due;
            return due;
        }
        if due < self.alarm {
            self.alarm = due;
            self.data.thread(FIRST).mailbox.wake();
        }
        Time::NEVER
    }

    fn carry_out(&mut self, me: usize, effect: ReplicaEffect) {
        match effect {
            ReplicaEffect::Reply { link, reply } => {
                let owner = self.lent.get(&LinkId(link)).copied().unwrap_or(FIRST);
                self.post(me, owner, Post::Reply(LinkId(link), reply));
            }
            ReplicaEffect::Request { to, request } => self.post(me, FIRST, Post::Request(to, request)),
            ReplicaEffect::ToControl(request) => self.handle.ask_control(request),
        }
    }

    /// A thread collects its own posts before it sleeps. Any other is woken by the first that it gets.
    fn post(&mut self, me: usize, to: usize, post: Post) {
        if to != me && self.posts[to].is_empty() {
            self.data.thread(to).mailbox.wake();
        }
        self.posts[to].push(post);
    }
}

//! What the data threads share: the replica, its device, and what waits to be sent. One holds it at a time.
//!
//! Each thread has one queue of posts, and a link changes threads through that same queue. So a link's
//! replies leave in the order in which the replica gave them, whoever polled it and wherever the link is.

use std::collections::BTreeMap;
use std::sync::Arc;

use paddock_device::Driver;
use paddock_event_loop::Subscription;
use paddock_net::{LinkId, Released};
use paddock_replica::{Output, Replica, Tuning};
use paddock_store::Store;
use paddock_types::{NodeId, Time};
use paddock_wire::{Reply, Request};

use super::load::Loads;
use crate::Handle;
use crate::shared::{DataPath, FIRST, Input, MOST_THREADS, ToControl};

pub(super) struct Hub {
    handle: Handle,
    data: Arc<DataPath>,
    pub(super) replica: Replica,
    pub(super) driver: Driver,
    views: Subscription,
    posts: [Vec<Post>; MOST_THREADS],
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
        let replica =
            Replica::new(NodeId::of(handle.name()), store, handle.view(), handle.now(), Tuning::default());
        let first = Arc::clone(data.thread(FIRST));
        let views = handle.subscribe(move || first.mailbox.wake());
        let (posts, lent, loads) = Default::default();
        Self { handle, data, replica, driver, views, posts, lent, loads, alarm: Time::NEVER }
    }

    /// Gives the replica the latest view and lease, then the inputs, and passes on all that it has to say.
    pub(super) fn run(&mut self, me: usize, inputs: impl IntoIterator<Item = Input>) {
        let now = self.handle.now();
        self.replica.set_lease(self.data.lease());
        if let Some(view) = self.views.changed() {
            self.replica.install(now, view);
        }
        inputs.into_iter().for_each(|input| self.hear(now, input));
        while let Some(output) = self.replica.poll(now) {
            self.act(me, output);
        }
    }

    /// Takes a thread's posts. A watermark sent to the voters covers every write that they acknowledge.
    pub(super) fn collect(&mut self, me: usize, posts: &mut Vec<Post>) {
        let mut reports = self.handle.0.reports();
        reports.store = Some(self.replica.report());
        reports.counters = self.replica.counters();
        posts.append(&mut self.posts[me]);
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

    fn hear(&mut self, now: Time, input: Input) {
        match input {
            Input::Request(caller, request) => self.replica.request(now, caller, request),
            Input::Reply(from, reply) => self.replica.reply(now, from, reply),
            Input::Disconnected(node) => self.replica.disconnected(now, node),
            Input::Rejoined { epoch, forfeited } => self.replica.returned(now, epoch, &forfeited),
            Input::Scrub { start, answer } => {
                if start {
                    self.replica.start_scrub(now);
                }
                _ = answer.send(self.replica.scrub_progress());
            }
        }
    }

    fn act(&mut self, me: usize, output: Output) {
        let control = &self.handle.0.control.mailbox;
        match output {
            Output::Reply { link, reply } => {
                let owner = self.lent.get(&LinkId(link)).copied().unwrap_or(FIRST);
                self.post(me, owner, Post::Reply(LinkId(link), reply));
            }
            Output::Request { to, request } => self.post(me, FIRST, Post::Request(to, request)),
            Output::Propose(event) => self.handle.propose(event),
            Output::Behind(position) => control.offer(ToControl::Behind { position, hint: None }),
            Output::Return { found, lost } => control.post(ToControl::Return { found, lost }),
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

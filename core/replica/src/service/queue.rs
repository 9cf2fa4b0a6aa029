//! Decides who goes first at a drive.
//!
//! Nothing can be reordered once the store has it. So the requests that can wait are kept here, before their admission,
//! and the store gets only as many of them as build no queue. All others pass at once. To the replication rules, the
//! wait is just a slower link.
//!
//! There are two *lanes*. Bulk requests give way while a quiet disk uses the drive, and background requests while any
//! guest does. Each lane may always have one request in the store, and serves its links in equal shares of work, so
//! nothing starves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use paddock_types::{AdaptiveWindow, Sample, Time};
use paddock_wire::{Class, Request, RequestBody};

use crate::background_window::BackgroundWindow;

/// This much work in the store does not count against the bulk window, so that small requests can still share a commit.
const FREE_WORK: u64 = 3;
/// A lane stops giving way while more writes than this wait, which is about 8 MiB. Their senders wait only for the other two
/// replicas, so this one would fall ever further behind, and in the end miss writes.
const MAX_WAITING_WRITE_WORK: u64 = 1400;

#[derive(Debug)]
pub(super) struct Queue<T> {
    lanes: [Lane<T>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LaneId {
    Bulk,
    Background,
}

/// A request's part of its lane's window, from its admission until the store has finished it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticket {
    lane: LaneId,
    work: u64,
    admitted_at: Time,
}

#[derive(Debug)]
struct Lane<T> {
    gives_way_until: Time,
    /// The waiting requests of each link, oldest first, with their work.
    links: BTreeMap<u64, VecDeque<(T, u64)>>,
    /// Those links, by how much work each has had. A new one begins level with the one that was served last.
    turns: BTreeSet<(u64, u64)>,
    served: u64,
    waiting_write_work: u64,
    in_store: u64,
    window: Window,
}

#[derive(Debug)]
enum Window {
    /// It keeps nearly every answer prompt. The kinds are the powers of two of a request's work, and whether the answer had data.
    Bulk(AdaptiveWindow<(u32, bool)>),
    /// It takes what the drive has to spare, since a resync that falls behind the guests never ends.
    Background(BackgroundWindow),
}

impl Ticket {
    /// `None` if the request never gives way.
    pub(super) fn of(now: Time, request: &Request) -> Option<Self> {
        let lane = match (request.class, &request.body) {
            (Class::Quiet | Class::Ordinary, _)
            | (
                _,
                RequestBody::Ping
                | RequestBody::Probe
                | RequestBody::Hint { .. }
                | RequestBody::CheckOffers { .. }
                | RequestBody::AwaitHeartbeat { .. }
                | RequestBody::Vouch { .. },
            ) => return None,
            (Class::Bulk, _) => LaneId::Bulk,
            (Class::Background, _) => LaneId::Background,
        };
        Some(Self { lane, work: request.body.work(), admitted_at: now })
    }
}

/// Whether the queue might keep the request.
pub(super) fn may_wait(request: &Request) -> bool {
    request.class >= Class::Bulk || matches!(request.body, RequestBody::Ping)
}

fn write_work(request: &Request) -> u64 {
    if matches!(request.body, RequestBody::Write { .. }) { request.body.work() } else { 0 }
}

impl<T: AsRef<Request>> Default for Queue<T> {
    fn default() -> Self {
        let windows = [Window::Bulk(AdaptiveWindow::default()), Window::Background(BackgroundWindow::new(1))];
        Self { lanes: windows.map(Lane::new) }
    }
}

impl<T: AsRef<Request>> Queue<T> {
    /// Returns the request if it need not wait.
    pub(super) fn push(&mut self, now: Time, link: u64, item: T) -> Option<T> {
        let request = item.as_ref();
        let lane = match Ticket::of(now, request) {
            Some(ticket) => Some(&mut self.lanes[ticket.lane as usize])
                .filter(|lane| !lane.links.is_empty() || now < lane.open_at()),
            // The reply to a ping must follow those to the earlier writes on its link.
            None if matches!(request.body, RequestBody::Ping) => {
                self.lanes.iter_mut().find(|lane| lane.links.contains_key(&link))
            }
            None => None,
        };
        let Some(lane) = lane else { return Some(item) };
        let (waiting, work) = (lane.links.entry(link).or_default(), request.body.work());
        if waiting.is_empty() {
            lane.turns.insert((lane.served + work, link));
        }
        lane.waiting_write_work += write_work(request);
        waiting.push_back((item, work));
        None
    }

    /// The next request whose turn has come. If it is admitted, [`begin`](Self::begin) must precede the next call.
    pub(super) fn pop(&mut self, now: Time) -> Option<T> {
        self.lanes.iter_mut().find_map(|lane| lane.pop(now))
    }

    pub(super) fn begin(&mut self, ticket: Ticket) {
        self.lanes[ticket.lane as usize].in_store += ticket.work;
    }

    pub(super) fn end(&mut self, now: Time, ticket: Ticket, has_data: bool, slack: Duration) {
        let (lane, work, took) =
            (&mut self.lanes[ticket.lane as usize], ticket.work, now - ticket.admitted_at);
        if now < lane.gives_way_until {
            match &mut lane.window {
                Window::Bulk(window) => {
                    window.observe(
                        Sample { kind: (work.ilog2(), has_data), work, took },
                        lane.in_store,
                        slack,
                    );
                }
                Window::Background(window) => window.observe(work, took, lane.in_store, slack),
            }
        }
        lane.in_store -= work;
    }

    /// Says until when quiet disks, and any guests, count as using the drive.
    pub(super) fn give_way(&mut self, quiet_disks_until: Time, guests_until: Time) {
        let [bulk, background] = &mut self.lanes;
        (bulk.gives_way_until, background.gives_way_until) = (quiet_disks_until, guests_until);
    }

    pub(super) fn deadline(&self) -> Time {
        let waiting = self.lanes.iter().filter(|lane| !lane.links.is_empty());
        waiting.map(|lane| lane.open_at()).fold(Time::NEVER, Time::min)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &T> {
        self.lanes.iter().flat_map(|lane| lane.links.values().flatten()).map(|(item, _)| item)
    }

    /// `tickets` are those of the requests in the store.
    pub(super) fn check_invariants(&self, tickets: impl Iterator<Item = Ticket>) {
        let mut in_store = [0; 2];
        for ticket in tickets {
            in_store[ticket.lane as usize] += ticket.work;
        }
        for (lane, in_store) in self.lanes.iter().zip(in_store) {
            assert_eq!(lane.in_store, in_store, "a lane's window does not match the store's work");
            assert_eq!(lane.turns.len(), lane.links.len(), "a link has no turn, or two");
        }
    }
}

impl<T: AsRef<Request>> Lane<T> {
    fn new(window: Window) -> Self {
        let (links, turns) = Default::default();
        Self {
            gives_way_until: Time::ZERO,
            links,
            turns,
            served: 0,
            waiting_write_work: 0,
            in_store: 0,
            window,
        }
    }

    /// When the store may be given another request, unless it finishes one before.
    fn open_at(&self) -> Time {
        let has_room = match &self.window {
            Window::Bulk(window) => window.has_room(self.in_store.saturating_sub(FREE_WORK)),
            Window::Background(window) => window.has_room(self.in_store),
        };
        if has_room || self.waiting_write_work > MAX_WAITING_WRITE_WORK {
            Time::ZERO
        } else {
            self.gives_way_until
        }
    }

    fn pop(&mut self, now: Time) -> Option<T> {
        if self.turns.is_empty() || now < self.open_at() {
            return None;
        }
        let (turn, link) = self.turns.pop_first()?;
        self.served = turn;
        let waiting = self.links.get_mut(&link)?;
        let (item, _) = waiting.pop_front()?;
        self.waiting_write_work -= write_work(item.as_ref());
        match waiting.front() {
            Some((_, work)) => _ = self.turns.insert((turn + work, link)),
            None => _ = self.links.remove(&link),
        }
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use paddock_types::{BlockRange, Epoch, LayerId, ObjectIndex, Position};
    use paddock_wire::{RequestId, Target};

    use super::*;

    const SECOND: u64 = 1_000_000;

    /// A request, with the number of its sender, and the microsecond at which it came.
    struct Asked(Request, usize, u64);

    impl AsRef<Request> for Asked {
        fn as_ref(&self) -> &Request {
            &self.0
        }
    }

    fn request(class: Class, body: RequestBody) -> Request {
        Request {
            id: RequestId(0),
            epoch: Epoch(0),
            position: Position(0),
            revision: Position(0),
            class,
            body,
        }
    }

    fn read(class: Class, blocks: u16) -> Request {
        let (target, range) = (Target::Sealed(LayerId(0)), BlockRange::new(0, blocks));
        request(
            class,
            RequestBody::Read { target, index: ObjectIndex(0), range, with_data: true, since: None },
        )
    }

    /// Each sender keeps so many reads of so many blocks outstanding. The store does a unit of work in 10 µs, in order,
    /// and each answer then takes `latency` more. Returns each sender's percentage of the store's time, and longest wait.
    fn run(latency: u64, senders: &[(Class, usize, u16)]) -> Vec<(u64, u64)> {
        let (mut queue, mut store, mut free_at) = (Queue::default(), VecDeque::new(), 0);
        let mut seen = vec![(0, 0); senders.len()];
        let mut to_send =
            VecDeque::from_iter(senders.iter().enumerate().flat_map(|(it, sender)| vec![it; sender.1]));
        queue.give_way(Time::NEVER, Time::NEVER);
        for micros in (0..SECOND).step_by(10) {
            let now = Time::from_micros(micros);
            while let Some((_, ticket, Asked(request, sender, at))) =
                store.pop_front_if(|it: &mut (_, _, _)| it.0 <= micros)
            {
                if let Some(ticket) = ticket {
                    queue.end(now, ticket, true, Duration::from_micros(50));
                }
                seen[sender] = (seen[sender].0 + 10 * request.body.work(), seen[sender].1.max(micros - at));
                to_send.push_back(sender);
            }
            let push =
                |it: usize| queue.push(now, it as u64, Asked(read(senders[it].0, senders[it].2), it, micros));
            let mut passed = Vec::from_iter(to_send.pop_front().and_then(push));
            while let Some(asked) = passed.pop().or_else(|| queue.pop(now)) {
                let ticket = Ticket::of(now, &asked.0);
                if let Some(ticket) = ticket {
                    queue.begin(ticket);
                }
                free_at = micros.max(free_at) + 10 * asked.0.body.work();
                store.push_back((free_at + latency, ticket, asked));
            }
        }
        Vec::from_iter(seen.into_iter().map(|(busy, longest)| (busy * 100 / SECOND, longest)))
    }

    #[test]
    fn a_quiet_disk_hardly_waits_in_a_store_that_floods_keep_busy_and_share_by_links() {
        for latency in [200, 1000] {
            let seen = run(latency, &[(Class::Quiet, 1, 1), (Class::Bulk, 200, 16), (Class::Bulk, 300, 1)]);
            assert!(seen[0].1 <= 3 * (latency + 10), "{seen:?}");
            assert!(seen[1].0 >= 42 && seen[2].0 >= 42, "{seen:?}");
        }
    }

    #[test]
    fn no_class_starves_beside_a_flood_of_the_others() {
        let seen =
            run(200, &[(Class::Ordinary, 100, 1), (Class::Bulk, 100, 16), (Class::Background, 100, 16)]);
        assert!(seen[0].0 >= 75 && seen.iter().all(|&(percent, _)| percent >= 4), "{seen:?}");
    }

    #[test]
    fn a_ping_stays_behind_the_waiting_requests_of_its_own_link_alone() {
        let (mut queue, now) = (Queue::default(), Time::ZERO);
        queue.give_way(Time::from_micros(SECOND), Time::ZERO);
        queue.begin(Ticket::of(now, &read(Class::Bulk, 256)).unwrap());
        assert!(queue.push(now, 1, Asked(read(Class::Bulk, 1), 0, 0)).is_none());
        let passes =
            |link| queue.push(now, link, Asked(request(Class::Ordinary, RequestBody::Ping), 1, 0)).is_some();
        assert_eq!([1, 2].map(passes), [false, true]);

        let later = queue.deadline();
        assert!(std::iter::from_fn(|| queue.pop(later)).map(|it| it.1).eq([0, 1]));
    }
}

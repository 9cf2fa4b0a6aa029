//! A new gateway does every unanswered write again. A guest that has read such a write, and then overwritten it,
//! must not see it come back.

#![cfg(test)]

use std::collections::BTreeSet;
use std::sync::Arc;

use paddock_gateway::{Export, Io, Outcome};
use paddock_known_issue::expect_failure;
use paddock_virtqueue::{DirtyLog, Memory, Overlaps, PART_BYTES, Ring, SECTOR_BYTES, start_ring, stop_ring};
use rand::prelude::*;
use virtio_bindings::virtio_blk::{VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT};
use virtio_queue::QueueT;
use vm_memory::{Bytes, GuestAddress, GuestMemoryMmap};

const DISK: Export = Export { size: 4 << 20, read_only: false };
/// The offset of the sector that is written twice. A read from the disk's start gets to it in its second part.
const TARGET: u64 = PART_BYTES as u64;
const OLD: u8 = 1;
const NEW: u8 = 2;
const COMES_BACK: &str = "a write that was read and overwritten comes back";

/// Each queue has this much of the guest's memory.
const QUEUE_BYTES: u32 = 10 << 20;
/// Where a queue's parts lie in that. Each of its requests has a buffer with a header, data and a status.
const AVAILABLE: u32 = 0x400;
const USED: u32 = 0x800;
const BUFFERS: [u64; 3] = [1 << 20, 4 << 20, 7 << 20];
const HEADER_BYTES: u32 = 16;

/// The guest's side of a queue.
struct GuestQueue {
    memory: Memory,
    base: u32,
    queued: u16,
}

impl GuestQueue {
    /// Sets the queue up anew, as a driver does.
    fn reset(&mut self) {
        self.memory.write_slice(&[0; 0x1000], GuestAddress(self.base.into())).unwrap();
        self.queued = 0;
    }

    /// Returns the address of the last byte that is read.
    fn read(&mut self, offset: u64, length: u32) -> GuestAddress {
        GuestAddress(self.queue(VIRTIO_BLK_T_IN, offset, &[], length) + u64::from(length) - 1)
    }

    fn write(&mut self, byte: u8) {
        self.queue(VIRTIO_BLK_T_OUT, TARGET, &[byte; 512], 0);
    }

    /// Returns the address of the answer.
    fn queue(&mut self, kind: u32, offset: u64, data: &[u8], read_bytes: u32) -> u64 {
        let put = |at, parts: &[&[u8]]| self.memory.write_slice(&parts.concat(), GuestAddress(at)).unwrap();
        let (head, buffer) = (self.queued * 2, u64::from(self.base) + BUFFERS[usize::from(self.queued)]);
        let sent_bytes = HEADER_BYTES + u32::try_from(data.len()).unwrap();
        let (at, answer) = (u64::from(self.base) + u64::from(head) * 16, buffer + u64::from(sent_bytes));
        put(buffer, &[&u64::from(kind).to_le_bytes(), &(offset / SECTOR_BYTES).to_le_bytes(), data]);
        put(at, &[&buffer.to_le_bytes(), &sent_bytes.to_le_bytes(), &[1, 0], &(head + 1).to_le_bytes()]);
        put(at + 16, &[&answer.to_le_bytes(), &(read_bytes + 1).to_le_bytes(), &[2, 0, 0, 0]]);
        put(u64::from(self.base + AVAILABLE) + 4 + u64::from(self.queued) * 2, &[&head.to_le_bytes()]);
        put(u64::from(self.base + AVAILABLE) + 2, &[&(self.queued + 1).to_le_bytes()]);
        self.queued += 1;
        answer
    }

    fn is_answered(&self) -> bool {
        self.answered() == self.queued
    }

    fn answered(&self) -> u16 {
        self.memory.read_obj(GuestAddress(u64::from(self.base + USED) + 2)).unwrap()
    }
}

/// A guest with two queues, and its disk.
struct Scene {
    queues: [GuestQueue; 2],
    /// What the target sector has held, oldest first. The rest of the disk is zeroes.
    history: Vec<u8>,
    has_event_indices: bool,
    /// The guest uses only its first queue.
    has_one_queue: bool,
    /// The next ring that is started may answer out of order.
    may_trade: bool,
    gateway: Gateway,
}

/// What is lost when a gateway is killed.
#[derive(Default)]
struct Gateway {
    rings: [Ring; 2],
    overlaps: Overlaps,
}

/// A request that has been begun: its queue, its number and its next I/O.
type Begun = (usize, u64, Io);

impl Scene {
    fn new() -> Self {
        Self::with_event_indices(true)
    }

    fn with_event_indices(has_event_indices: bool) -> Self {
        Self::with(has_event_indices, false)
    }

    fn with(has_event_indices: bool, has_one_queue: bool) -> Self {
        let ranges = [(GuestAddress(0), 2 * QUEUE_BYTES as usize)];
        let memory = Arc::new(GuestMemoryMmap::from_ranges(&ranges).unwrap());
        let queues = [0, QUEUE_BYTES].map(|base| GuestQueue { memory: memory.clone(), base, queued: 0 });
        let mut scene = Self {
            queues,
            history: vec![0],
            has_event_indices,
            has_one_queue,
            may_trade: false,
            gateway: Gateway::default(),
        };
        scene.restart_gateway();
        scene
    }

    fn restart_gateway(&mut self) {
        self.gateway = Gateway::default();
        self.start(0);
        if !self.has_one_queue {
            self.start(1);
        }
    }

    fn start(&mut self, queue: usize) {
        let (ring, GuestQueue { memory, base, .. }) = (&mut self.gateway.rings[queue], &self.queues[queue]);
        ring.queue.set_size(16);
        ring.queue.set_desc_table_address(Some(*base), None);
        ring.queue.set_avail_ring_address(Some(base + AVAILABLE), None);
        ring.queue.set_used_ring_address(Some(base + USED), None);
        ring.queue.set_event_idx(self.has_event_indices);
        (ring.enabled, ring.is_alone, ring.may_trade) = (true, self.has_one_queue, self.may_trade);
        start_ring(&mut self.gateway.rings, queue, memory, &DirtyLog::default()).unwrap();
    }

    fn stop(&mut self, queue: usize) {
        stop_ring(&mut self.gateway.rings, queue);
        self.publish();
    }

    /// Begins the queue's next request as the frontend does, unless there is none or it must wait.
    fn begin(&mut self, queue: usize) -> Option<Begun> {
        let (Gateway { rings, overlaps }, memory) = (&mut self.gateway, &self.queues[queue].memory);
        let request = overlaps.next(rings, queue, memory, DISK).unwrap()?;
        let access = request.access().unwrap();
        let (number, io) = rings[queue].begin(request, "vm", memory, &DirtyLog::default()).unwrap().unwrap();
        overlaps.begin(queue, number, access);
        Some((queue, number, io))
    }

    /// Carries out one part of a request, and returns the next.
    fn carry_out(&mut self, (queue, number, io): Begun) -> Option<Begun> {
        let outcome = match io {
            Io::Read { offset, length } => {
                let byte = if offset == TARGET { self.target() } else { 0 };
                Outcome::Data([vec![byte; length as usize].into()].into())
            }
            Io::Write { data, .. } => {
                self.history.push(data[0]);
                self.history.dedup();
                Outcome::Done
            }
            other => panic!("the guest has not asked for {other:?}"),
        };
        let next = self.gateway.rings[queue].proceed(number, Ok(outcome), &DirtyLog::default()).unwrap();
        next.map(|io| (queue, number, io))
    }

    fn publish(&mut self) {
        for (index, ring) in self.gateway.rings.iter_mut().enumerate() {
            ring.publish(&self.queues[index].memory, &DirtyLog::default(), usize::MAX).unwrap();
            self.gateway.overlaps.forget_finished(index, ring);
        }
    }

    /// Carries out all parts of a request, and hands back what may be handed back.
    fn finish(&mut self, mut request: Option<Begun>) {
        while let Some(part) = request {
            request = self.carry_out(part);
        }
        self.publish();
    }

    /// Serves the queue as far as it may go.
    fn serve(&mut self, queue: usize) {
        while let request @ Some(_) = self.begin(queue) {
            self.finish(request);
        }
    }

    fn serve_to_the_end(&mut self) {
        for queue in [1, 0].repeat(2 * BUFFERS.len()) {
            self.serve(queue);
        }
        assert!(self.queues.iter().all(GuestQueue::is_answered), "a request waits for ever");
    }

    fn target(&self) -> u8 {
        *self.history.last().unwrap()
    }

    /// The write is done, but waits in the first queue behind a read that does not end.
    fn write_behind_a_slow_request(&mut self) {
        self.queues[0].read(0, 512);
        self.begin(0).unwrap();
        self.queues[0].write(OLD);
        self.serve(0);
        assert_eq!(self.target(), OLD);
    }

    /// If the second queue's read has returned that write, the guest overwrites it. Then a new gateway takes over.
    fn loses_an_overwrite_after(mut self, read: GuestAddress) -> bool {
        let has_read =
            self.queues[1].is_answered() && self.queues[1].memory.read_obj::<u8>(read).unwrap() == OLD;
        if has_read {
            self.queues[1].write(NEW);
            self.serve(1);
        }
        self.restart_gateway();
        self.serve_to_the_end();
        has_read && self.history != [0, OLD, NEW]
    }
}

#[test]
fn a_request_for_other_bytes_passes_one_that_waits_for_a_stalled_write() {
    let mut scene = Scene::new();
    scene.queues[0].write(OLD);
    scene.begin(0).unwrap();
    scene.queues[0].read(TARGET, 512);
    scene.queues[0].read(0, 512);

    let next = scene.begin(0);

    expect_failure("the queue stands still", || assert!(next.is_some(), "the queue stands still"));
}

#[test]
fn a_long_request_is_cut_only_between_blocks() {
    let mut scene = Scene::new();
    scene.queues[0].read(512, PART_BYTES + 8192);
    scene.queues[0].queue(VIRTIO_BLK_T_OUT, 512, &vec![NEW; PART_BYTES as usize + 8192], 0);
    for _ in 0..2 {
        let (mut next, mut parts) = (scene.begin(0), Vec::new());
        while let Some(part) = next {
            parts.push(part.2.data_bytes());
            next = scene.carry_out(part);
        }
        scene.publish();
        assert_eq!(parts, [PART_BYTES - 512, 8192 + 512]);
    }
}

#[test]
fn a_repeated_write_does_not_come_back_after_a_read_that_was_begun_later() {
    let mut scene = Scene::new();
    scene.write_behind_a_slow_request();
    let read = scene.queues[1].read(0, PART_BYTES + 512);
    scene.serve(1);
    assert!(!scene.loses_an_overwrite_after(read), "{COMES_BACK}");
}

#[test]
fn a_repeated_write_does_not_come_back_although_it_was_begun_between_the_parts_of_a_read() {
    let mut scene = Scene::new();
    let read = scene.queues[1].read(0, PART_BYTES + 512);
    let second_part = scene.begin(1).and_then(|first_part| scene.carry_out(first_part));
    scene.write_behind_a_slow_request();
    scene.finish(second_part);
    assert!(!scene.loses_an_overwrite_after(read), "{COMES_BACK}");
}

/// A read that has to start again lets the writes that wait for its blocks go first.
#[test]
fn a_repeated_write_does_not_come_back_although_it_has_overtaken_a_read() {
    let mut scene = Scene::new();
    let read = scene.queues[1].read(TARGET, 512);
    let overtaken = scene.begin(1);
    scene.write_behind_a_slow_request();
    scene.finish(overtaken);
    assert!(!scene.loses_an_overwrite_after(read), "{COMES_BACK}");
}

#[test]
fn a_repeated_write_does_not_come_back_although_its_queue_is_stopped_while_another_runs() {
    let mut scene = Scene::new();
    scene.write_behind_a_slow_request();
    scene.stop(0);
    let read = scene.queues[1].read(TARGET, 512);
    scene.serve(1);
    assert!(!scene.loses_an_overwrite_after(read), "{COMES_BACK}");
}

#[test]
fn a_repeated_write_does_not_come_back_although_a_new_gateway_serves_another_queue_first() {
    let mut scene = Scene::new();
    scene.write_behind_a_slow_request();
    scene.restart_gateway();
    let read = scene.queues[1].read(TARGET, 512);
    scene.serve(1);
    assert!(!scene.loses_an_overwrite_after(read), "{COMES_BACK}");
}

/// A migration's destination is a new gateway too.
#[test]
fn a_repeated_write_does_not_come_back_although_the_hypervisor_enables_one_queue_before_it_starts_the_other()
{
    let kill: fn(&mut Scene) = |scene| scene.gateway = Gateway::default();
    let pause: fn(&mut Scene) = |scene| (0..2).for_each(|queue| scene.stop(queue));
    for (interrupt, has_event_indices) in [(kill, true), (kill, false), (pause, true), (pause, false)] {
        let mut scene = Scene::with_event_indices(has_event_indices);
        scene.write_behind_a_slow_request();
        scene.serve(1);
        interrupt(&mut scene);
        scene.start(1);
        let read = scene.queues[1].read(TARGET, 512);
        scene.serve(1);
        assert!(!scene.loses_an_overwrite_after(read), "{COMES_BACK}");
    }
}

/// Such a driver may kick only if they are zero.
#[test]
fn the_flags_of_a_used_ring_stay_zero_without_event_indices() {
    let mut scene = Scene::with_event_indices(false);
    scene.write_behind_a_slow_request();
    for GuestQueue { memory, base, .. } in &scene.queues {
        assert_eq!(memory.read_obj::<u16>(GuestAddress((base + USED).into())).unwrap(), 0);
    }
}

/// Its firmware uses only one queue.
#[test]
fn a_guest_that_is_reset_does_not_wait_for_a_queue_that_it_never_starts_again() {
    for has_event_indices in [true, false] {
        let mut scene = Scene::with_event_indices(has_event_indices);
        scene.write_behind_a_slow_request();
        scene.stop(0);
        scene.stop(1);

        scene.queues[1].reset();
        scene.start(1);
        scene.queues[1].write(NEW);
        scene.serve(1);
        assert!(scene.queues[1].is_answered());
    }
}

#[test]
fn a_request_that_waits_for_a_write_is_not_overtaken_by_the_next() {
    let mut scene = Scene::new();
    scene.queues[0].write(OLD);
    scene.queues[0].write(NEW);
    let first_write = scene.begin(0);
    let read = scene.queues[1].read(TARGET, 512);
    scene.serve(1);

    scene.finish(first_write);
    scene.serve(0);
    scene.serve(1);
    assert_eq!(scene.queues[1].memory.read_obj::<u8>(read).unwrap(), OLD);
}

#[test]
fn a_read_is_answered_although_an_earlier_one_of_another_block_still_waits() {
    let mut scene = Scene { may_trade: true, ..Scene::new() };
    scene.restart_gateway();
    scene.queues[0].read(TARGET, 512);
    scene.queues[0].read(0, 512);
    let (waiting, next) = (scene.begin(0), scene.begin(0));
    assert!(waiting.is_some() && next.is_some());

    scene.finish(next);

    assert_eq!(scene.queues[0].answered(), 1);
}

#[test]
fn every_request_is_answered_and_no_write_comes_back_in_whatever_order_things_happen() {
    try_random_orders(2);
}

#[test]
fn no_write_comes_back_in_a_single_queue_with_or_without_notes() {
    try_random_orders(1);
}

fn try_random_orders(queues: usize) {
    for seed in 0..4000 {
        let (rng, mut running) = (&mut StdRng::seed_from_u64(seed), Vec::new());
        let mut scene = Scene::with(rng.random(), queues == 1);
        let upgraded_at = rng.random_range(1..30);
        for step in 1..60 {
            if step == upgraded_at && seed % 4 > 0 {
                scene.may_trade = true;
                scene.gateway.rings.iter_mut().for_each(|ring| ring.may_trade = true);
            }
            let queue = rng.random_range(0..queues);
            let has_space = usize::from(scene.queues[queue].queued) < BUFFERS.len();
            match rng.random_range(0..16) {
                0..2 if has_space => scene.queues[queue].write(step),
                2..4 if has_space => _ = scene.queues[queue].read(*[0, TARGET].choose(rng).unwrap(), 512),
                4..9 => running.extend(scene.begin(queue)),
                9..12 if !running.is_empty() => {
                    scene.carry_out(running.swap_remove(rng.random_range(0..running.len())));
                }
                12..14 => scene.publish(),
                14 if rng.random() => {
                    running.clear();
                    scene.gateway = Gateway::default();
                }
                14 => {
                    running.clear();
                    scene.restart_gateway();
                }
                15 if !scene.gateway.rings[queue].queue.ready() => scene.start(queue),
                15 => {
                    running.retain(|&(other, ..)| other != queue);
                    scene.stop(queue);
                }
                _ => {}
            }
        }
        for queue in 0..queues {
            if !scene.gateway.rings[queue].queue.ready() {
                scene.start(queue);
            }
        }
        for request in running {
            scene.finish(Some(request));
        }
        scene.publish();
        scene.serve_to_the_end();
        let history = &scene.history;
        assert_eq!(BTreeSet::from_iter(history).len(), history.len(), "seed {seed}: {history:?}");
    }
}

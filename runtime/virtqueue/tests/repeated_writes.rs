//! A new gateway does every unanswered write again. A guest that has read such a write, and then overwritten it,
//! must not see it come back.

#![cfg(test)]

use std::sync::Arc;

use paddock_gateway::{Export, Io, Outcome};
use paddock_known_issue::expect_failure;
use paddock_virtqueue::{AnswerOrder, DirtyLog, Memory, PART_BYTES, Ring, SECTOR_BYTES};
use virtio_bindings::virtio_blk::{VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT};
use virtio_queue::QueueT;
use vm_memory::{Bytes, GuestAddress, GuestMemoryMmap};

const DISK: Export = Export { size: 4 << 20, read_only: false };
/// The offset of the sector that is written twice. A read from the disk's start gets to it in its second part.
const TARGET: u64 = PART_BYTES as u64;
const OLD: u8 = 1;
const NEW: u8 = 2;
const COMES_BACK: &str = "a write that was read and overwritten comes back";

/// Where a queue's parts lie in its memory. Each of its two requests has a buffer with a header, data and a status.
const AVAILABLE: u32 = 0x400;
const USED: u32 = 0x800;
const BUFFERS: [u64; 2] = [1 << 20, 4 << 20];
const HEADER_BYTES: u32 = 16;

/// The guest's side of a queue.
struct GuestQueue {
    memory: Memory,
    queued: u16,
}

impl GuestQueue {
    fn new() -> Self {
        let memory = GuestMemoryMmap::from_ranges(&[(GuestAddress(0), 8 << 20)]).unwrap();
        Self { memory: Arc::new(memory), queued: 0 }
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
        let (head, buffer) = (self.queued * 2, BUFFERS[usize::from(self.queued)]);
        let sent_bytes = HEADER_BYTES + u32::try_from(data.len()).unwrap();
        let (at, answer) = (u64::from(head) * 16, buffer + u64::from(sent_bytes));
        put(buffer, &[&u64::from(kind).to_le_bytes(), &(offset / SECTOR_BYTES).to_le_bytes(), data]);
        put(at, &[&buffer.to_le_bytes(), &sent_bytes.to_le_bytes(), &[1, 0], &(head + 1).to_le_bytes()]);
        put(at + 16, &[&answer.to_le_bytes(), &(read_bytes + 1).to_le_bytes(), &[2, 0, 0, 0]]);
        put(u64::from(AVAILABLE) + 4 + u64::from(self.queued) * 2, &[&head.to_le_bytes()]);
        put(u64::from(AVAILABLE) + 2, &[&(self.queued + 1).to_le_bytes()]);
        self.queued += 1;
        answer
    }

    fn is_answered(&self) -> bool {
        self.memory.read_obj::<u16>(GuestAddress(u64::from(USED) + 2)).unwrap() == self.queued
    }
}

/// A guest with two queues, and its disk.
struct Scene {
    queues: [GuestQueue; 2],
    disk: Vec<u8>,
    gateway: Gateway,
}

/// What is lost when a gateway is killed.
#[derive(Default)]
struct Gateway {
    rings: [Ring; 2],
    order: AnswerOrder,
}

/// A request that has been begun: its queue, its number and its first I/O.
type Begun = (usize, u64, Io);

impl Scene {
    fn new() -> Self {
        let disk = vec![0; DISK.size.try_into().unwrap()];
        Self { queues: [GuestQueue::new(), GuestQueue::new()], disk, gateway: Gateway::default() }
    }

    /// Begins the queue's next request, as the frontend does. Starts the queue first, if this gateway has not.
    fn begin(&mut self, queue: usize) -> Begun {
        let (ring, memory) = (&mut self.gateway.rings[queue], &self.queues[queue].memory);
        if !ring.enabled {
            ring.queue.set_size(16);
            ring.queue.set_avail_ring_address(Some(AVAILABLE), None);
            ring.queue.set_used_ring_address(Some(USED), None);
            ring.enabled = true;
            ring.start(memory).unwrap();
        }
        let request = ring.next(memory, DISK).unwrap().unwrap();
        let access = request.access().unwrap();
        let (number, io) = ring.begin(request, "vm", &DirtyLog::default()).unwrap().unwrap();
        self.gateway.order.begin(queue, number, access);
        (queue, number, io)
    }

    /// Carries out all parts of a request, and hands back what may be handed back.
    fn finish(&mut self, (queue, number, io): Begun) {
        let (Gateway { rings, order }, log, mut next) = (&mut self.gateway, DirtyLog::default(), Some(io));
        while let Some(io) = next {
            let outcome = match io {
                Io::Read { offset, length } => {
                    let data = &self.disk[offset.try_into().unwrap()..][..length as usize];
                    Outcome::Data([data.to_vec().into()].into())
                }
                Io::Write { offset, data } => {
                    self.disk[offset.try_into().unwrap()..][..data.len()].copy_from_slice(&data);
                    Outcome::Done
                }
                other => panic!("the guest has not asked for {other:?}"),
            };
            next = rings[queue].proceed(number, Ok(outcome), &log).unwrap();
        }
        for (index, ring) in rings.iter_mut().enumerate() {
            let limit =
                order.first_held(index).map_or(u64::from(u16::MAX), |held| held - ring.first_number());
            ring.publish(&self.queues[index].memory, &log, limit.try_into().unwrap()).unwrap();
            order.forget_before(index, ring.first_number());
        }
    }

    fn serve(&mut self, queue: usize) {
        let request = self.begin(queue);
        self.finish(request);
    }

    /// The write is done, but waits in the first queue behind a read that does not end.
    fn write_behind_a_slow_request(&mut self) {
        self.queues[0].read(0, 512);
        self.begin(0);
        self.queues[0].write(OLD);
        self.serve(0);
    }

    /// If the second queue's read has returned that write, the guest overwrites it. Then a new gateway takes over.
    fn loses_an_overwrite_after(mut self, read: GuestAddress) -> bool {
        if !self.queues[1].is_answered() || self.queues[1].memory.read_obj::<u8>(read).unwrap() != OLD {
            return false;
        }
        self.queues[1].write(NEW);
        self.serve(1);
        let is_acknowledged = self.queues[1].is_answered();

        self.gateway = Gateway::default();
        self.serve(0);
        self.serve(0);
        is_acknowledged && self.disk[usize::try_from(TARGET).unwrap()] != NEW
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
    let first_part = scene.begin(1);
    scene.write_behind_a_slow_request();
    scene.finish(first_part);
    let is_lost = scene.loses_an_overwrite_after(read);
    expect_failure(COMES_BACK, || assert!(!is_lost, "{COMES_BACK}"));
}

#[test]
fn a_repeated_write_does_not_come_back_although_a_new_gateway_serves_another_queue_first() {
    let mut scene = Scene::new();
    scene.write_behind_a_slow_request();
    scene.gateway = Gateway::default();
    let read = scene.queues[1].read(TARGET, 512);
    scene.serve(1);
    let is_lost = scene.loses_an_overwrite_after(read);
    expect_failure(COMES_BACK, || assert!(!is_lost, "{COMES_BACK}"));
}

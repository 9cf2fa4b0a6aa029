//! A guest that queues requests, mostly well-formed, and scribbles on its memory between any two steps.
//!
//! Every I/O must lie within the disk and within what was admitted for it, and a read-only disk gets no
//! write. A request that has begun is answered whatever the guest does, and only once.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use paddock_gateway::{Export, Io, IoError, Outcome};
use paddock_virtqueue::{DirtyLog, Memory, PART_BYTES, Ring};
use virtio_queue::QueueT;
use vm_memory::{Bytes as _, GuestAddress, GuestMemoryMmap, MmapRegion};

use crate::Reached;
use crate::input::Input;

pub const MILESTONES: &[&str] = &["a read", "a write", "a zeroing", "a second part", "a broken queue"];

const QUEUE_SIZE: u16 = 16;
const AVAILABLE: u32 = 0x400;
const USED: u32 = 0x800;
const HEADERS: u64 = 0x1000;
const INDIRECT_TABLE: u64 = 0x2000;
const DATA: u64 = 0x8000;
/// Two regions that adjoin, so that a buffer can lie in both.
const REGION_BYTES: usize = 0x1_0000;
const NEXT: u16 = 1;
const WRITABLE: u16 = 2;
const INDIRECT: u16 = 4;

static ZEROES: [u8; PART_BYTES as usize] = [0; PART_BYTES as usize];

pub fn run(bytes: &[u8]) -> Reached {
    let (input, mut reached) = (&mut Input(bytes), Reached::new());
    let regions = [0, REGION_BYTES as u64].map(|start| (GuestAddress(start), REGION_BYTES));
    let memory: Memory = Arc::new(GuestMemoryMmap::from_ranges(&regions).expect("memory is there"));
    let mut log = DirtyLog::default();
    log.share(Arc::new(MmapRegion::new(4096).expect("memory is there")), &memory);
    log.set_enabled(input.one_in(2));
    let export = Export { size: 1 << 31, read_only: input.one_in(8) };
    let mut ring = Ring::default();
    ring.queue.set_size(QUEUE_SIZE);
    ring.queue.set_avail_ring_address(Some(AVAILABLE), None);
    ring.queue.set_used_ring_address(Some(USED), None);
    ring.queue.set_event_idx(input.one_in(2));
    (ring.enabled, ring.may_trade) = (true, true);
    ring.start(&memory).expect("the hypervisor is honest");
    // Each I/O with its request's number and admitted memory, and how many requests the guest is owed.
    let (mut in_flight, mut owed) = (Vec::new(), 0);
    while !input.is_empty() {
        match input.byte() {
            0..64 => queue_request(&memory, input),
            64..80 => {
                let area = input.choose(&[0, AVAILABLE.into(), USED.into(), HEADERS, INDIRECT_TABLE]);
                put(&memory, area + u64::from(input.byte()), &input.integer::<u16>().to_le_bytes());
            }
            80..160 => match ring.next(&memory, export) {
                Ok(Some(request)) if input.one_in(8) => ring.put_back(request),
                Ok(Some(request)) => {
                    let memory_bytes = request.cost().memory_bytes;
                    let begun =
                        ring.begin(request, "vm", &memory, &log).expect("a request that was read can begin");
                    in_flight.extend(begun.map(|(number, io)| (number, io, memory_bytes)));
                    owed += 1;
                    assert!(owed <= QUEUE_SIZE.into(), "more requests were taken than the queue holds");
                }
                Ok(None) => {}
                Err(_) => _ = reached.insert("a broken queue"),
            },
            160..224 if !in_flight.is_empty() => {
                let (number, io, memory_bytes) = in_flight.swap_remove(input.below(in_flight.len()));
                let outcome = serve(&io, export, memory_bytes, &mut reached);
                let result = if input.one_in(8) { Err(IoError::NoSpace) } else { Ok(outcome) };
                if let Some(io) = ring.proceed(number, result, &log).expect("a request can be answered") {
                    reached.insert("a second part");
                    in_flight.push((number, io, memory_bytes));
                }
            }
            160..244 => {
                owed -= ring.publish(&memory, &log, 1 + input.below(8)).expect("the ring is in memory")
            }
            244.. => {
                // The guest resets its device. What is in flight still comes back.
                owed = 0;
                let finished = ring.stop();
                for index in [AVAILABLE + 2, USED + 2] {
                    put(&memory, index.into(), &finished.to_le_bytes());
                }
                ring.start(&memory).expect("the hypervisor is honest");
            }
        }
    }
    for (number, ..) in in_flight {
        ring.proceed(number, Err(IoError::Fenced), &log).expect("a request can be answered");
    }
    assert_eq!(ring.publish(&memory, &log, usize::MAX).ok(), Some(owed), "not every request was answered");
    reached
}

fn queue_request(memory: &Memory, input: &mut Input<'_>) {
    let index: u16 = memory.read_obj(GuestAddress(u64::from(AVAILABLE) + 2)).expect("it is in memory");
    let (head, kind) = (index % 4 * 4, input.choose(&[0, 0, 1, 1, 4, 8, 11, 13, 99]));
    let (header_at, mut header) = (HEADERS + u64::from(head) * 16, Vec::new());
    header.put_u64_le(kind);
    // The sector, and then a discard's own sector, count and flags.
    header.put_u64_le(input.integer());
    header.put_u64_le(input.integer());
    header.put_u32_le(input.integer());
    header.put_u32_le(input.choose(&[0, 1, 2]));
    put(memory, header_at, &header);

    let is_indirect = input.one_in(2);
    let segments = if is_indirect { input.choose(&[1, 3, 24, 126, 127, 1000]) } else { 1 + input.below(2) };
    let data = match kind {
        11 | 13 => (header_at + 16, 16, 0),
        _ => (DATA, input.choose(&[512, 0, 1, 20, 0x1_8000]), if kind == 1 { 0 } else { WRITABLE }),
    };
    let mut buffers = vec![(input.mostly(header_at), input.mostly(16), 0)];
    buffers.resize(1 + segments, (input.mostly(data.0), input.mostly(data.1), input.mostly(data.2)));
    buffers.push((input.mostly(header_at + 32), input.mostly(1), input.mostly(WRITABLE)));
    let (first, last) = (if is_indirect { 0 } else { head }, buffers.len() - 1);
    let mut table = Vec::new();
    for ((place, (address, length, flags)), next) in buffers.into_iter().enumerate().zip(first + 1..) {
        let (flags, next) = if place < last { (flags | NEXT, next) } else { (flags, first) };
        table.extend(descriptor(address, length, flags, next));
    }
    if is_indirect {
        put(memory, INDIRECT_TABLE, &table);
        let length = input.mostly(table.len().try_into().expect("the table is short"));
        table = descriptor(INDIRECT_TABLE, length, INDIRECT, 0);
    }
    put(memory, u64::from(head) * 16, &table);
    put(memory, u64::from(AVAILABLE) + 4 + u64::from(index % QUEUE_SIZE) * 2, &head.to_le_bytes());
    put(memory, u64::from(AVAILABLE) + 2, &index.wrapping_add(1).to_le_bytes());
}

fn descriptor(address: u64, length: u32, flags: u16, next: u16) -> Vec<u8> {
    [&address.to_le_bytes()[..], &length.to_le_bytes(), &flags.to_le_bytes(), &next.to_le_bytes()].concat()
}

fn put(memory: &Memory, at: u64, bytes: &[u8]) {
    memory.write_slice(bytes, GuestAddress(at)).expect("it is in memory");
}

fn serve(io: &Io, export: Export, memory_bytes: usize, reached: &mut Reached) -> Outcome {
    assert!(io.data_bytes() <= PART_BYTES && io.data_bytes() as usize <= memory_bytes, "too much at once");
    let (milestone, offset, length, outcome) = match *io {
        Io::Read { offset, length } => {
            let (first, second) = ZEROES[..length as usize].split_at(length as usize / 3);
            (
                "a read",
                offset,
                length,
                Outcome::Data([first, second].map(Bytes::from_static).into_iter().collect()),
            )
        }
        Io::Write { offset, .. } => ("a write", offset, io.data_bytes(), Outcome::Done),
        Io::Zero { offset, length } => ("a zeroing", offset, length, Outcome::Done),
        _ => panic!("virtio has no {io:?}"),
    };
    assert!(
        length > 0 && offset + u64::from(length) <= export.size,
        "{offset}+{length} is not part of the disk"
    );
    assert!(!(export.read_only && outcome == Outcome::Done), "a read-only disk was written");
    reached.insert(milestone);
    outcome
}

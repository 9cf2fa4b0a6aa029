//! UEFI firmware reads a boot file with one request, whatever limit the device has announced.

#![cfg(test)]

use std::sync::Arc;

use paddock_gateway::{Export, Io, Outcome};
use paddock_virtqueue::{DirtyLog, Overlaps, PART_BYTES, Ring, start_ring};
use virtio_bindings::virtio_blk::VIRTIO_BLK_S_OK;
use virtio_queue::QueueT;
use vm_memory::{Bytes, GuestAddress, GuestMemoryMmap};

const FILE_BYTES: u32 = 48 << 20;
const AVAILABLE: u32 = 0x400;
const USED: u32 = 0x800;
/// It is all zeroes, which asks to read from the disk's start.
const HEADER: u64 = 0x1000;
const ANSWER: u64 = 0x2000;

#[test]
fn a_read_of_48_mib_is_done_in_parts() {
    let memory = Arc::new(GuestMemoryMmap::from_ranges(&[(GuestAddress(0), 64 << 20)]).unwrap());
    let put = |at, parts: &[&[u8]]| memory.write_slice(&parts.concat(), GuestAddress(at)).unwrap();
    let (mut rings, log, status) = ([Ring::default()], DirtyLog::default(), ANSWER + u64::from(FILE_BYTES));
    rings[0].queue.set_size(16);
    rings[0].queue.set_avail_ring_address(Some(AVAILABLE), None);
    rings[0].queue.set_used_ring_address(Some(USED), None);
    (rings[0].enabled, rings[0].is_alone) = (true, true);
    start_ring(&mut rings, 0, &memory, &log).unwrap();
    put(0, &[&HEADER.to_le_bytes(), &16u32.to_le_bytes(), &[1, 0, 1, 0]]);
    put(16, &[&ANSWER.to_le_bytes(), &(FILE_BYTES + 1).to_le_bytes(), &[2, 0, 0, 0]]);
    put(status, &[&[0xff]]);
    put(u64::from(AVAILABLE) + 2, &[&[1, 0]]);

    let disk = Export { size: 1 << 30, read_only: false };
    let request = Overlaps::default().next(&mut rings, 0, &memory, disk).unwrap().unwrap();
    let (number, first) = rings[0].begin(request, "vm", &memory, &log).unwrap().expect("it was refused");
    let mut next = Some(first);
    while let Some(Io::Read { offset, length }) = next {
        assert!(length <= PART_BYTES);
        let data = vec![u8::try_from(offset >> 20).unwrap(); length as usize];
        next = rings[0].proceed(number, Ok(Outcome::Data([data.into()].into())), &log).unwrap();
    }

    let byte_at = |at| memory.read_obj::<u8>(GuestAddress(at)).unwrap();
    assert_eq!((byte_at(status - 1), u32::from(byte_at(status))), (46, VIRTIO_BLK_S_OK));
}

//! A request's descriptor chain, copied out of the guest's memory once.
//!
//! The guest can rewrite its descriptors at any time, and can link up to 65,535 of them. Working from a copy of
//! bounded length means that a request's cost is known, and that the request which is answered is the one that was
//! checked and admitted.

use smallvec::SmallVec;
use virtio_queue::DescriptorChain;
use vm_memory::{Bytes, GuestAddress, GuestMemory, GuestMemoryMmap, Permissions, VolatileSlice};

use crate::{Memory, QueueError};

pub(crate) struct Chain {
    /// The index of the first descriptor, by which the guest knows the request.
    pub(crate) head: u16,
    /// What the guest sends.
    pub(crate) readable: Buffers,
    /// Where the answer goes.
    pub(crate) writable: Buffers,
}

/// Pieces of the guest's memory, addressed as if they lay end to end.
pub(crate) struct Buffers {
    memory: Memory,
    segments: SmallVec<[(GuestAddress, u32); 2]>,
    bytes: u64,
}

impl Chain {
    pub(crate) fn copy(
        chain: DescriptorChain<&GuestMemoryMmap>,
        memory: &Memory,
        max_descriptors: usize,
    ) -> Result<Self, QueueError> {
        let (head, mut readable, mut writable) =
            (chain.head_index(), Buffers::new(memory), Buffers::new(memory));
        // `virtio-queue` silently ends a chain that loops or leads nowhere. Only the last descriptor's flag shows it.
        let mut is_complete = false;
        for descriptor in chain.take(max_descriptors) {
            let buffers = if descriptor.is_write_only() { &mut writable } else { &mut readable };
            buffers.push(descriptor.addr(), descriptor.len())?;
            is_complete = !descriptor.has_next();
        }
        if !is_complete {
            return Err(QueueError::EndlessChain { max_descriptors });
        }
        Ok(Self { head, readable, writable })
    }

    pub(crate) fn descriptors(&self) -> usize {
        self.readable.segments.len() + self.writable.segments.len()
    }
}

impl Buffers {
    fn new(memory: &Memory) -> Self {
        Self { memory: memory.clone(), segments: SmallVec::new(), bytes: 0 }
    }

    fn push(&mut self, address: GuestAddress, length: u32) -> Result<(), QueueError> {
        if self.in_one_region(address, length as usize).is_none()
            && !self.memory.check_range(address, length as usize, Permissions::ReadWrite)
        {
            return Err(QueueError::OutsideMemory);
        }
        self.segments.push((address, length));
        self.bytes += u64::from(length);
        Ok(())
    }

    /// Nearly every buffer is. The calls that can cross regions take five times as many instructions.
    fn in_one_region(&self, address: GuestAddress, bytes: usize) -> Option<VolatileSlice<'_>> {
        vm_memory::GuestMemoryBackend::get_slice(self.memory.as_ref(), address, bytes).ok()
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Fills `data` with the bytes from `offset` on.
    pub(crate) fn read(&self, offset: u64, mut data: &mut [u8]) -> Result<(), QueueError> {
        for (address, length) in self.ranges(offset, data.len()) {
            let part = data.split_off_mut(..length as usize).expect("the ranges add up to the data at most");
            match self.in_one_region(address, part.len()) {
                Some(slice) => _ = slice.copy_to(part),
                None => self.memory.read_slice(part, address).map_err(|_| QueueError::OutsideMemory)?,
            }
        }
        if data.is_empty() { Ok(()) } else { Err(QueueError::ShortRequest) }
    }

    /// Like [`read`](Self::read), into a new buffer that is not zeroed first.
    pub(crate) fn to_vec(&self, offset: u64, bytes: usize) -> Result<Vec<u8>, QueueError> {
        let mut data = Vec::with_capacity(bytes);
        for (address, length) in self.ranges(offset, bytes) {
            let copied = self.memory.write_all_volatile_to(address, &mut data, length as usize);
            copied.map_err(|_| QueueError::OutsideMemory)?;
        }
        if data.len() == bytes { Ok(data) } else { Err(QueueError::ShortRequest) }
    }

    /// Writes the pieces one after another, from `offset` on. Returns how many bytes they have.
    pub(crate) fn write<P: AsRef<[u8]>>(&self, offset: u64, pieces: &[P]) -> Result<usize, QueueError> {
        let total_bytes = pieces.iter().map(|piece| piece.as_ref().len()).sum();
        // One pass over both lists, since each can be long.
        let mut ranges = self.ranges(offset, total_bytes);
        let (mut address, mut free_bytes) = (GuestAddress(0), 0);
        for mut piece in pieces.iter().map(AsRef::as_ref) {
            while !piece.is_empty() {
                if free_bytes == 0 {
                    let (start, length) = ranges.next().ok_or(QueueError::ShortRequest)?;
                    (address, free_bytes) = (start, length as usize);
                }
                let (part, rest) = piece.split_at(piece.len().min(free_bytes));
                match self.in_one_region(address, part.len()) {
                    Some(slice) => slice.copy_from(part),
                    None => self.memory.write_slice(part, address).map_err(|_| QueueError::OutsideMemory)?,
                }
                address.0 += part.len() as u64;
                free_bytes -= part.len();
                piece = rest;
            }
        }
        Ok(total_bytes)
    }

    /// Where the `bytes` bytes from `offset` on lie in the guest's memory. No range is empty.
    pub(crate) fn ranges(&self, offset: u64, bytes: usize) -> impl Iterator<Item = (GuestAddress, u32)> {
        let (mut to_skip, mut wanted) = (offset, bytes as u64);
        self.segments.iter().filter_map(move |&(GuestAddress(start), length)| {
            let skipped = to_skip.min(length.into());
            let taken = wanted.min(u64::from(length) - skipped);
            (to_skip, wanted) = (to_skip - skipped, wanted - taken);
            let taken = u32::try_from(taken).expect("it is part of one segment");
            (taken > 0).then(|| (GuestAddress(start + skipped), taken))
        })
    }
}

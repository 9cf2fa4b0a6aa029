//! The *flag* is a byte in the guest's memory, which a gateway sets before it answers a request during a migration. It
//! is cleared once the marks are sure to be collected. So a guest that arrives with it may lack data that it has read.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use paddock_succession::Descriptor;
use rustix::fs::{MemfdFlags, memfd_create};
use vm_memory::{FileOffset, MmapRegion, VolatileMemory};

use crate::LogId;

const OFFSET_BYTES: u64 = size_of::<u64>() as u64;

/// Tells the keeper where the flag is, so that it can clear that once it has the socket.
pub struct FlagPlace {
    pub(crate) memory: File,
    /// Holds the flag's offset in `memory` while that may be set, and is empty otherwise. One more byte follows
    /// while the gateway is between two messages.
    pub(crate) offset: File,
}

impl FlagPlace {
    pub fn new(memory: &File) -> io::Result<Self> {
        Ok(Self { memory: memory.try_clone()?, offset: memfd_create("flag", MemfdFlags::CLOEXEC)?.into() })
    }

    pub fn save(&self) -> io::Result<[Descriptor; 2]> {
        Ok([Descriptor::copy_of(&self.memory)?, Descriptor::copy_of(&self.offset)?])
    }

    pub fn restore([memory, offset]: [Descriptor; 2]) -> Self {
        Self { memory: memory.open(), offset: offset.open() }
    }

    pub fn is_in(&self, memory: &File) -> io::Result<bool> {
        Ok(LogId::of(memory)? == LogId::of(&self.memory)?)
    }

    /// Call it between two messages.
    pub fn announce(&self, offset: u64) -> io::Result<()> {
        self.offset.write_all_at(&offset.to_ne_bytes(), 0)?;
        self.set_between_messages(true)
    }

    /// Call it only while a flag is announced.
    pub fn set_between_messages(&self, is_between: bool) -> io::Result<()> {
        self.offset.set_len(OFFSET_BYTES + u64::from(is_between))
    }

    /// Whether the gateway is known to have answered every message that it has read.
    pub(crate) fn was_between_messages(&self) -> bool {
        self.offset.metadata().is_ok_and(|file| file.len() > OFFSET_BYTES)
    }

    /// Must precede the stop of the flag's ring, since the guest may then use that memory for something else.
    pub fn withdraw(&self) -> io::Result<()> {
        self.offset.set_len(0)
    }

    pub(crate) fn clear(&self) -> io::Result<()> {
        let mut offset = [0; 8];
        if self.offset.read_at(&mut offset, 0)? < offset.len() {
            return Ok(());
        }
        // Huge pages can be written only through a mapping.
        let [offset, bytes] = [u64::from_ne_bytes(offset), self.memory.metadata()?.len()]
            .map(|number| usize::try_from(number).map_err(io::Error::other));
        let file = FileOffset::new(self.memory.try_clone()?, 0);
        let mapping = MmapRegion::<()>::from_file(file, bytes?).map_err(io::Error::other)?;
        mapping.get_ref::<u8>(offset?).map_err(io::Error::other)?.store(0);
        self.withdraw()
    }
}

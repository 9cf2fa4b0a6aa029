//! Writes to a pipe by handing it pages.
//!
//! A plain write holds the pipe's lock while it allocates and fills small pages, and the reader must then free each of
//! them. That takes half of the time of a reader as simple as `cat`.

use std::fs::File;
use std::io::{self, Write};

use memmap2::{Advice, MmapMut};
use rustix::io::retry_on_intr;
use rustix::pipe::{IoSliceRaw, SpliceFlags, vmsplice};

const HUGE_PAGE_BYTES: usize = 2 << 20;

pub(super) struct PipeWriter<'a> {
    pipe: &'a File,
    /// What has yet to be handed over is at its start.
    buffer: Option<(MmapMut, usize)>,
}

impl<'a> PipeWriter<'a> {
    pub(super) fn new(pipe: &'a File) -> Self {
        Self { pipe, buffer: None }
    }
}

impl Write for PipeWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (memory, filled) = match &mut self.buffer {
            Some(buffer) => buffer,
            none => none.insert((fresh_memory()?, 0)),
        };
        let taken = (&mut memory[*filled..]).write(bytes)?;
        *filled += taken;
        if *filled == memory.len() {
            self.flush()?;
        }
        Ok(taken)
    }

    /// The memory is never used again. A reader such as `pv` passes the pages on, so they may be read at any later time.
    #[expect(unsafe_code, reason = "vmsplice has no safe wrapper")]
    fn flush(&mut self) -> io::Result<()> {
        let Some((mut memory, filled)) = self.buffer.take() else { return Ok(()) };
        let mut sent = 0;
        while sent < filled {
            let rest = [IoSliceRaw::from_slice_mut(&mut memory[sent..filled])];
            // SAFETY: The memory is borrowed mutably, so the kernel may even write it, as it would for a pipe's other end.
            sent += retry_on_intr(|| unsafe { vmsplice(self.pipe, &rest, SpliceFlags::empty()) })?;
        }
        Ok(())
    }
}

fn fresh_memory() -> io::Result<MmapMut> {
    let memory = MmapMut::map_anon(HUGE_PAGE_BYTES)?;
    // Small pages work too.
    _ = memory.advise(Advice::HugePage);
    Ok(memory)
}

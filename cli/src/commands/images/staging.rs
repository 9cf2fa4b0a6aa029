//! Writes to a pipe without keeping its reader waiting.
//!
//! The kernel locks a pipe while it copies data in, and the reader spins meanwhile. So the data is copied into a pipe of
//! this process's own, and its pages are then moved over.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Write};

use rustix::pipe::{SpliceFlags, splice};

pub(super) struct StagedPipe<'a> {
    stage: (PipeReader, PipeWriter),
    pipe: &'a File,
}

impl<'a> StagedPipe<'a> {
    pub(super) fn new(pipe: &'a File) -> io::Result<Self> {
        let stage = io::pipe()?;
        super::files::widen(&stage.1);
        // Nobody else empties it, so a write must take only what fits.
        rustix::io::ioctl_fionbio(&stage.1, true)?;
        Ok(Self { stage, pipe })
    }
}

impl Write for StagedPipe<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (staged, mut moved) = (self.stage.1.write(bytes)?, 0);
        while moved < staged {
            let rest = staged - moved;
            moved += rustix::io::retry_on_intr(|| {
                splice(&self.stage.0, None, self.pipe, None, rest, SpliceFlags::empty())
            })?;
        }
        Ok(staged)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

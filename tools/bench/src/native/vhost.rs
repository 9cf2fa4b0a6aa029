//! The client for vhost-user-blk. It plays a hypervisor and its guest's driver, with libblkio's virtio driver.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;

use memmap2::MmapMut;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use virtio_driver::{
    EventFd, QueueNotifier, VhostUser, VirtioBlkQueue, VirtioBlkTransport, VirtioFeatureFlags,
};

use super::{Client, Request};

/// A request's header, its data and its status.
const DESCRIPTORS_PER_REQUEST: u16 = 3;
/// A ring does not show that its gateway has ended.
const TIMEOUT: Timespec = Timespec { tv_sec: 120, tv_nsec: 0 };

pub(super) struct Driver {
    /// It lies in the transport's memory, so it must be dropped first.
    queue: VirtioBlkQueue<'static, u16>,
    _transport: Box<VirtioBlkTransport>,
    kick: Box<dyn QueueNotifier>,
    interrupt: Arc<EventFd>,
    /// One buffer for each id.
    memory: MmapMut,
    buffer_bytes: usize,
}

impl Driver {
    pub(super) fn open(socket: &Path, depth: u16, buffer_bytes: usize) -> io::Result<Self> {
        let features = VirtioFeatureFlags::VERSION_1 | VirtioFeatureFlags::RING_EVENT_IDX;
        let mut transport: Box<VirtioBlkTransport> =
            Box::new(VhostUser::new(&socket.to_string_lossy(), features.bits())?);
        // The gateway answers this only once the disk is open.
        transport.get_config()?;
        let file = File::from(memfd_create("guest", MemfdFlags::CLOEXEC)?);
        file.set_len((usize::from(depth) * buffer_bytes).next_multiple_of(rustix::param::page_size()) as u64)?;
        // SAFETY: the file is new, and the gateway touches a buffer only while its request is in flight.
        #[expect(unsafe_code, reason = "the gateway must share the buffers")]
        let mut memory = unsafe { MmapMut::map_mut(&file)? };
        memory.fill(1);
        transport.map_mem_region(memory.as_ptr().addr(), memory.len(), file.as_raw_fd(), 0)?;
        let size = (depth * DESCRIPTORS_PER_REQUEST).next_power_of_two();
        let mut queue = VirtioBlkQueue::setup_queues(&mut *transport, 1, size)?.remove(0);
        queue.set_used_notif_enabled(true);
        let (kick, interrupt) = (transport.get_submission_notifier(0), transport.get_completion_fd(0));
        Ok(Self { queue, _transport: transport, kick, interrupt, memory, buffer_bytes })
    }
}

impl Client for Driver {
    fn submit(&mut self, id: u16, request: Request) -> io::Result<()> {
        let buffer = &mut self.memory[usize::from(id) * self.buffer_bytes..][..request.length as usize];
        if request.writes {
            self.queue.write(request.offset, request.mark(buffer), id)?;
        } else {
            self.queue.read(request.offset, buffer, id)?;
        }
        if self.queue.avail_notif_needed() { self.kick.notify() } else { Ok(()) }
    }

    fn complete(&mut self, requests: &[Request]) -> io::Result<(u16, &[u8])> {
        loop {
            match self.queue.completions().next().map(|answer| (answer.context, answer.ret)) {
                Some((id, 0)) => {
                    let buffer = &self.memory[usize::from(id) * self.buffer_bytes..];
                    return Ok((id, &buffer[..requests[usize::from(id)].read_bytes()]));
                }
                Some((_, status)) => return Err(io::Error::from_raw_os_error(-status)),
                None if poll(&mut [PollFd::new(&*self.interrupt, PollFlags::IN)], Some(&TIMEOUT))? == 0 => {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                None => _ = self.interrupt.read()?,
            }
        }
    }
}

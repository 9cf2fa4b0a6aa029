//! Saves what the hypervisor has set up, and sets the same up in the next process.

use std::io;

use paddock_succession::{Descriptor, saved};
use vhost::vhost_user::VhostUserBackendReqHandlerMut;
use vhost::vhost_user::message::{VhostUserLog, VhostUserMemoryRegion};
use vm_memory::{GuestAddress, GuestMemoryBackend, GuestMemoryRegion};

use super::Device;
use crate::queue::Queue;

impl Device {
    pub(crate) fn save(&self) -> io::Result<saved::VhostSetup> {
        let save_region = |region: &VhostUserMemoryRegion| {
            let mapped = self.memory.find_region(GuestAddress(region.guest_phys_addr));
            let file = mapped
                .and_then(GuestMemoryRegion::file_offset)
                .expect("each region is mapped from a file")
                .file();
            let (offset, bytes) = (region.mmap_offset, region.memory_size);
            Ok(saved::VhostRegion {
                mapping: saved::Mapping { file: Descriptor::copy_of(file)?, offset, bytes },
                guest_address: region.guest_phys_addr,
                hypervisor_address: region.user_addr,
            })
        };
        let (log, (offset, bytes)) =
            (self.log_file.as_ref().map(|(file, _)| Descriptor::copy_of(file)), self.log_extent);
        Ok(saved::VhostSetup {
            read_only: self.export.read_only,
            has_offered_features: self.has_offered_features,
            features: self.features,
            protocol_features: self.protocol_features,
            regions: self.regions.iter().map(save_region).collect::<io::Result<_>>()?,
            queues: self.queues.iter().map(Queue::save).collect::<io::Result<_>>()?,
            log: log.transpose()?.map(|file| saved::Mapping { file, offset, bytes }),
            is_log_wanted: self.is_log_wanted,
            was_restarted: self.log.was_restarted(),
        })
    }

    /// The features must have been negotiated again. The rings are left paused.
    pub(crate) fn restore(&mut self, saved: saved::VhostSetup) -> io::Result<()> {
        for saved::VhostRegion { mapping, guest_address, hypervisor_address } in saved.regions {
            let region =
                VhostUserMemoryRegion::new(guest_address, mapping.bytes, hypervisor_address, mapping.offset);
            self.map(&region, mapping.file.open()).map_err(io::Error::other)?;
        }
        if let Some(log) = saved.log {
            self.set_log_base(&VhostUserLog::new(log.bytes, log.offset), log.file.open())
                .map_err(io::Error::other)?;
        }
        // The socket has stayed open, so the log has lost no mark by this restart.
        if saved.was_restarted {
            self.log.note_start(&self.memory);
        }
        for queue in saved.queues {
            self.queues.push(Queue::restore(queue, &self.registry, self.kick_token)?);
        }
        (self.export.read_only, self.has_offered_features) = (saved.read_only, saved.has_offered_features);
        self.is_log_wanted = saved.is_log_wanted;
        Ok(())
    }
}

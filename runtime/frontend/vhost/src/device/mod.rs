//! The block device as the hypervisor sets it up through vhost-user messages: its features, memory and queues.

mod succession;

use std::fs::File;
use std::io;
use std::mem::offset_of;
use std::sync::Arc;

use mio::{Registry, Token};
use paddock_client::{Export, MAX_REQUEST_BYTES};
use paddock_keeper::LogId;
use paddock_types::BLOCK_BYTES;
use paddock_virtqueue::{DirtyLog, MAX_SEGMENTS, MAX_ZERO_SECTORS, Memory, SECTOR_BYTES};
use vhost::VhostUserMemoryRegionBase;
use vhost::vhost_user::message::*;
use vhost::vhost_user::{Error, GpuBackend, Result, VhostUserBackendReqHandlerMut};
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC};
use virtio_queue::QueueT;
use vm_memory::{GuestAddress, GuestRegionMmap};

use crate::mapping;
use crate::queue::{Kick, Queue};

/// QEMU asks for one queue for each of the guest's processors. Only the queues in use cost anything.
const MAX_QUEUES: u16 = 256;
const MAX_REGIONS: usize = 256;
/// Cloud Hypervisor before version 51 counts the configuration's offsets from here, and would otherwise see an empty disk.
const CONFIG_ALIAS: u32 = 0x100;

pub(crate) struct Device {
    pub(crate) export: Export,
    pub(crate) memory: Memory,
    pub(crate) queues: Vec<Queue>,
    pub(crate) log: DirtyLog,
    /// The file in which the log lies.
    pub(crate) log_file: Option<(File, LogId)>,
    /// The log is on, or has just been shared and is about to be.
    pub(crate) is_log_wanted: bool,
    /// The hypervisor has been told the features, which depend on `export`.
    pub(crate) has_offered_features: bool,
    /// Kept to translate addresses: the hypervisor gives a ring's place in its own address space, not the guest's.
    regions: Vec<VhostUserMemoryRegion>,
    /// The virtio features that the guest has accepted.
    features: u64,
    protocol_features: u64,
    /// The log's offset in its file, and its length.
    log_extent: (u64, u64),
    registry: Arc<Registry>,
    kick_token: Token,
}

impl Device {
    pub(crate) fn new(export: Export, registry: Arc<Registry>, kick_token: Token) -> Self {
        Self {
            export,
            memory: Memory::default(),
            queues: Vec::new(),
            log: DirtyLog::default(),
            log_file: None,
            is_log_wanted: false,
            has_offered_features: false,
            regions: Vec::new(),
            features: 0,
            protocol_features: 0,
            log_extent: (0, 0),
            registry,
            kick_token,
        }
    }

    /// Whether the log is on, and the device is started. The hypervisor says nothing of its log to one that is stopped.
    pub(crate) fn is_logging(&self) -> bool {
        self.log.is_enabled() && self.queues.iter().any(Queue::is_started)
    }

    /// Whether the hypervisor is still in the middle of turning its log on.
    pub(crate) fn has_unlogged_queue(&self) -> bool {
        self.queues.iter().any(|queue| queue.is_started() && !queue.is_logged)
    }

    fn queue(&mut self, index: u32) -> Result<&mut Queue> {
        if index >= MAX_QUEUES.into() {
            return Err(Error::InvalidParam);
        }
        let index = index as usize;
        self.queues.resize_with(self.queues.len().max(index + 1), Queue::default);
        Ok(&mut self.queues[index])
    }

    fn map(&mut self, region: &VhostUserMemoryRegion, file: File) -> Result<()> {
        if self.regions.len() >= MAX_REGIONS {
            return Err(Error::InvalidParam);
        }
        let mapping = mapping::map(file, region.mmap_offset, region.memory_size).map_err(unusable)?;
        let mapped = GuestRegionMmap::with_arc(mapping, GuestAddress(region.guest_phys_addr));
        let mapped = Arc::new(mapped.ok_or(Error::InvalidParam)?);
        self.set_memory(Arc::new(self.memory.insert_region(mapped).map_err(unusable)?));
        self.regions.push(*region);
        Ok(())
    }

    fn set_memory(&mut self, memory: Memory) {
        for queue in &mut self.queues {
            queue.ring.follow_memory(&memory);
        }
        self.memory = memory;
    }

    fn guest_address(&self, hypervisor_address: u64) -> Result<GuestAddress> {
        let within = |region: &VhostUserMemoryRegion| {
            let offset = hypervisor_address
                .checked_sub(region.user_addr)
                .filter(|&offset| offset < region.memory_size)?;
            Some(GuestAddress(region.guest_phys_addr + offset))
        };
        self.regions.iter().find_map(within).ok_or(Error::InvalidParam)
    }

    /// The device's configuration space, `virtio_blk_config`.
    fn config(&self) -> Vec<u8> {
        let block_sectors = BLOCK_BYTES as u64 / SECTOR_BYTES;
        let mut config = vec![0; size_of::<virtio_blk_config>()];
        let mut set = |at: usize, bytes: usize, value: u64| {
            config[at..][..bytes].copy_from_slice(&value.to_le_bytes()[..bytes])
        };
        set(offset_of!(virtio_blk_config, capacity), 8, self.export.size / SECTOR_BYTES);
        set(
            offset_of!(virtio_blk_config, size_max),
            4,
            (MAX_REQUEST_BYTES / u32::from(MAX_SEGMENTS.next_power_of_two())).into(),
        );
        set(offset_of!(virtio_blk_config, seg_max), 4, MAX_SEGMENTS.into());
        set(offset_of!(virtio_blk_config, blk_size), 4, SECTOR_BYTES);
        set(offset_of!(virtio_blk_config, physical_block_exp), 1, block_sectors.ilog2().into());
        set(offset_of!(virtio_blk_config, min_io_size), 2, block_sectors);
        set(offset_of!(virtio_blk_config, num_queues), 2, MAX_QUEUES.into());
        set(offset_of!(virtio_blk_config, max_discard_sectors), 4, MAX_ZERO_SECTORS.into());
        set(offset_of!(virtio_blk_config, max_discard_seg), 4, 1);
        set(offset_of!(virtio_blk_config, discard_sector_alignment), 4, block_sectors);
        set(offset_of!(virtio_blk_config, max_write_zeroes_sectors), 4, MAX_ZERO_SECTORS.into());
        set(offset_of!(virtio_blk_config, max_write_zeroes_seg), 4, 1);
        set(offset_of!(virtio_blk_config, write_zeroes_may_unmap), 1, 1);
        config
    }
}

/// Generates handlers that refuse the messages of features which the device does not offer.
macro_rules! refuse {
    ($($name:ident($($argument:ty),*) -> $answer:ty;)*) => {$(
        fn $name(&mut self, $(_: $argument),*) -> Result<$answer> {
            Err(Error::InvalidOperation(stringify!($name)))
        }
    )*};
}

impl VhostUserBackendReqHandlerMut for Device {
    fn set_owner(&mut self) -> Result<()> {
        Ok(())
    }

    fn reset_owner(&mut self) -> Result<()> {
        for index in 0..self.queues.len() {
            Queue::stop(&mut self.queues, index);
        }
        Ok(())
    }

    /// Without `VIRTIO_BLK_F_FLUSH` the guest knows that there is no cache, and sends no flushes.
    fn get_features(&mut self) -> Result<u64> {
        self.has_offered_features = true;
        let transport =
            [VIRTIO_F_VERSION_1, VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC, VIRTIO_BLK_F_MQ];
        let sizes =
            [VIRTIO_BLK_F_SIZE_MAX, VIRTIO_BLK_F_SEG_MAX, VIRTIO_BLK_F_BLK_SIZE, VIRTIO_BLK_F_TOPOLOGY];
        let writing = [VIRTIO_BLK_F_DISCARD, VIRTIO_BLK_F_WRITE_ZEROES];
        let access = if self.export.read_only { &[VIRTIO_BLK_F_RO][..] } else { &writing };
        let bits = transport.iter().chain(&sizes).chain(access);
        let vhost = VhostUserVirtioFeatures::PROTOCOL_FEATURES | VhostUserVirtioFeatures::LOG_ALL;
        Ok(bits.fold(vhost.bits(), |features, bit| features | (1 << bit)))
    }

    fn set_features(&mut self, features: u64) -> Result<()> {
        self.features = features;
        self.log.set_enabled(features & VhostUserVirtioFeatures::LOG_ALL.bits() != 0);
        self.is_log_wanted = self.log.is_enabled();
        Ok(())
    }

    fn get_protocol_features(&mut self) -> Result<VhostUserProtocolFeatures> {
        use VhostUserProtocolFeatures as Features;
        Ok(Features::MQ
            | Features::CONFIG
            | Features::CONFIGURE_MEM_SLOTS
            | Features::BACKEND_REQ
            | Features::LOG_SHMFD)
    }

    fn set_protocol_features(&mut self, features: u64) -> Result<()> {
        self.protocol_features = features;
        Ok(())
    }

    fn get_queue_num(&mut self) -> Result<u64> {
        Ok(MAX_QUEUES.into())
    }

    fn get_config(&mut self, offset: u32, size: u32, _: VhostUserConfigFlags) -> Result<Vec<u8>> {
        let offset = offset.checked_sub(CONFIG_ALIAS).unwrap_or(offset);
        // A newer hypervisor may ask for fields beyond these, which read as zeroes.
        Ok(self
            .config()
            .into_iter()
            .chain(std::iter::repeat(0))
            .skip(offset as usize)
            .take(size as usize)
            .collect())
    }

    fn set_mem_table(
        &mut self,
        regions: &[VhostUserMemoryRegion],
        files: Vec<File>,
        _: Option<bool>,
    ) -> Result<Option<Vec<VhostUserMemoryRegionBase>>> {
        self.set_memory(Memory::default());
        self.regions.clear();
        for (region, file) in regions.iter().zip(files) {
            self.map(region, file)?;
        }
        Ok(None)
    }

    fn get_max_mem_slots(&mut self) -> Result<u64> {
        Ok(MAX_REGIONS as u64)
    }

    fn add_mem_region(
        &mut self,
        region: &VhostUserSingleMemoryRegion,
        file: File,
        _: Option<bool>,
    ) -> Result<Option<VhostUserMemoryRegionBase>> {
        self.map(region, file).map(|()| None)
    }

    /// Requests in flight keep the mapping alive until they are answered.
    fn remove_mem_region(&mut self, region: &VhostUserSingleMemoryRegion) -> Result<()> {
        let start = region.guest_phys_addr;
        let (rest, _) =
            self.memory.remove_region(GuestAddress(start), region.memory_size).map_err(unusable)?;
        self.set_memory(Arc::new(rest));
        self.regions.retain(|other| other.guest_phys_addr != start);
        Ok(())
    }

    fn set_vring_num(&mut self, index: u32, size: u32) -> Result<()> {
        self.queue(index)?.ring.queue.try_set_size(size.try_into().map_err(unusable)?).map_err(unusable)
    }

    fn set_vring_addr(
        &mut self,
        index: u32,
        flags: VhostUserVringAddrFlags,
        descriptors: u64,
        used: u64,
        available: u64,
        _: u64,
    ) -> Result<()> {
        let [descriptors, used, available] =
            [descriptors, used, available].map(|hypervisor_address| self.guest_address(hypervisor_address));
        let queue = self.queue(index)?;
        queue.is_logged = flags.contains(VhostUserVringAddrFlags::VHOST_VRING_F_LOG);
        let queue = &mut queue.ring.queue;
        queue.try_set_desc_table_address(descriptors?).map_err(unusable)?;
        queue.try_set_used_ring_address(used?).map_err(unusable)?;
        queue.try_set_avail_ring_address(available?).map_err(unusable)
    }

    /// Ignored: a ring starts from the used index in the guest's memory. That is right even after a gateway's crash,
    /// when the hypervisor can only guess the base.
    fn set_vring_base(&mut self, _: u32, _: u32) -> Result<()> {
        Ok(())
    }

    fn get_vring_base(&mut self, index: u32) -> Result<VhostUserVringState> {
        self.queue(index)?;
        self.queues[index as usize].ring.mark_siblings(&self.log);
        Ok(VhostUserVringState::new(index, Queue::stop(&mut self.queues, index as usize).into()))
    }

    fn set_vring_kick(&mut self, index: u8, file: Option<File>) -> Result<()> {
        let file = file.ok_or(Error::InvalidOperation("a ring without a kick would have to be polled"))?;
        let kick =
            Kick::watch(file, self.registry.clone(), self.kick_token).map_err(Error::ReqHandlerError)?;
        if !self.queues.iter().any(Queue::is_started) {
            self.log.note_start(&self.memory);
        }
        let (features, memory) = (self.features, self.memory.clone());
        let queue = self.queue(index.into())?;
        queue.ring.queue.set_event_idx(features & (1 << VIRTIO_RING_F_EVENT_IDX) != 0);
        queue.ring.is_alone = features & (1 << VIRTIO_BLK_F_MQ) == 0;
        // Without this feature there is no message that enables a ring, so a ring is enabled from the start.
        queue.ring.enabled |= features & VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits() == 0;
        queue.start(kick, &memory).map_err(unusable)
    }

    fn set_vring_call(&mut self, index: u8, file: Option<File>) -> Result<()> {
        if let Some(file) = &file {
            // The file should be an eventfd, but a hostile hypervisor could pass a full pipe to block the worker.
            rustix::io::ioctl_fionbio(file, true).map_err(unusable)?;
        }
        self.queue(index.into())?.call = file;
        Ok(())
    }

    fn set_vring_err(&mut self, _: u8, _: Option<File>) -> Result<()> {
        Ok(())
    }

    fn set_vring_enable(&mut self, index: u32, enabled: bool) -> Result<()> {
        self.queue(index)?.ring.enabled = enabled;
        Ok(())
    }

    fn set_log_base(&mut self, log: &VhostUserLog, file: File) -> Result<()> {
        let (copy, id) = (file.try_clone().map_err(unusable)?, LogId::of(&file).map_err(unusable)?);
        self.log.share(mapping::map(file, log.mmap_offset, log.mmap_size).map_err(unusable)?, &self.memory);
        self.log_extent = (log.mmap_offset, log.mmap_size);
        (self.log_file, self.is_log_wanted) = (Some((copy, id)), true);
        Ok(())
    }

    refuse! {
        reset_device() -> ();
        set_config(u32, &[u8], VhostUserConfigFlags) -> ();
        set_gpu_socket(GpuBackend) -> ();
        get_shared_object(VhostUserSharedMsg) -> File;
        get_inflight_fd(&VhostUserInflight) -> (VhostUserInflight, File);
        set_inflight_fd(&VhostUserInflight, File) -> ();
        set_device_state_fd(VhostTransferStateDirection, VhostTransferStatePhase, File) -> Option<File>;
        check_device_state() -> ();
        get_shmem_config() -> VhostUserShMemConfig;
    }
}

fn unusable(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::ReqHandlerError(io::Error::other(error))
}

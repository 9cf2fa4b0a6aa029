//! The format in which a gateway's listeners and connections reach its successor, which may be of the next release.
//!
//! It has [the numbered encoding](paddock_types::encoding). So a new field or variant goes last, a field with a default,
//! and any other change raises [`VERSION`](crate::VERSION). The same holds for the types of the cores that it contains.

use bytes::Bytes;
use paddock_gateway::{Legacy, Standing};
use paddock_membership::Process;
use paddock_nbd::SavedTransmission;
use paddock_nvme::{Connect, SavedAdminQueue, SavedTransport};
use paddock_types::Generation;
use serde::{Deserialize, Serialize};

use crate::Descriptor;

#[derive(Debug, Serialize, Deserialize)]
pub struct Gateway {
    pub servers: Vec<Server>,
    pub clients: Vec<Client>,
    /// How many connections could not be saved, and so end with the old process.
    pub left_out: usize,
    pub metrics: Option<Descriptor>,
    /// The channel to whoever has asked for the restart, and waits for its end.
    pub requester: Descriptor,
    pub legacy: Legacy,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Server {
    /// With the name by which the keeper knows the listener.
    Nbd(String, Descriptor),
    Nvme(NvmeServer),
    Vhost(VhostServer),
}

/// A connection with an open disk, and no request in flight.
#[derive(Debug, Serialize, Deserialize)]
pub struct Client {
    pub export: String,
    pub standing: Standing,
    /// The disk's size when the client was last told of it, or could not be.
    pub size: u64,
    pub has_missed_growth: bool,
    /// Its process has written some disk.
    pub has_guest_written: bool,
    pub transport: Transport,
    /// Looking it up again would take longer than all else.
    pub peer: Option<Process>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Transport {
    Nbd(Stream, Nbd),
    /// With its controller's id.
    Nvme(Stream, u16, SavedTransport),
    Vhost(Box<VhostDevice>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Stream {
    pub socket: Descriptor,
    pub is_tcp: bool,
    /// What has been read from the socket, and has yet to reach the protocol.
    pub backlog: Bytes,
    pub must_probe: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Nbd {
    pub transmission: SavedTransmission,
    pub since: Option<Generation>,
    pub must_disconnect: bool,
    pub is_relayed: bool,
    /// Only release 0.4.0 sets or reads it.
    pub token_s_client: Option<Process>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NvmeServer {
    pub listener: Descriptor,
    pub controllers: Vec<NvmeController>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NvmeController {
    pub socket: Descriptor,
    pub queue: SavedAdminQueue,
    pub connect: Connect,
    pub has_io_queue: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VhostServer {
    /// The folder, with its lock.
    pub folder: Descriptor,
    pub sockets: Vec<VhostSocket>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VhostSocket {
    pub name: String,
    pub listener: Descriptor,
    pub inode: u64,
    /// The inodes of the connections that have come through it.
    pub clients: Vec<u64>,
}

/// All that a hypervisor has said on its socket, and what the gateway has concluded. The rings' own state lies in the
/// guest's memory.
#[derive(Debug, Serialize, Deserialize)]
pub struct VhostDevice {
    pub socket: Descriptor,
    pub back_channel: Option<Descriptor>,
    pub has_token: bool,
    pub setup: VhostSetup,
    pub custody: VhostCustody,
    pub is_stopping: bool,
    pub has_announced: bool,
    pub is_in_doubt: bool,
    /// While a guest arrives: whether the hypervisor has started all of its devices.
    pub arrival: Option<bool>,
    pub hypervisor: Option<Process>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VhostSetup {
    pub read_only: bool,
    pub has_offered_features: bool,
    pub features: u64,
    pub protocol_features: u64,
    pub regions: Vec<VhostRegion>,
    pub queues: Vec<VhostQueue>,
    pub log: Option<Mapping>,
    pub is_log_wanted: bool,
    /// The device was started while its log was on.
    pub was_restarted: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Mapping {
    pub file: Descriptor,
    pub offset: u64,
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VhostRegion {
    pub mapping: Mapping,
    pub guest_address: u64,
    pub hypervisor_address: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VhostQueue {
    pub size: u16,
    /// The guest's addresses of the descriptors, the available ring and the used ring.
    pub addresses: [u64; 3],
    pub has_event_indices: bool,
    pub is_alone: bool,
    pub is_enabled: bool,
    pub is_logged: bool,
    pub call: Option<Descriptor>,
    pub kick: Option<Descriptor>,
    pub next_used: u16,
    pub stopped_at: Option<u16>,
    /// The available and the used index.
    pub started_at: [u16; 2],
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VhostCustody {
    pub link: Option<KeeperLink>,
    /// The guest's memory, and the file that tells the keeper where the flag is.
    pub flag_place: Option<[Descriptor; 2]>,
    pub flag_set_at: Option<u64>,
    pub is_hypervisor_new: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct KeeperLink {
    pub socket: Descriptor,
    pub is_confirmed: bool,
    pub is_in_use: bool,
    /// The device and inode of the log that the keeper has.
    pub log: [u64; 2],
}

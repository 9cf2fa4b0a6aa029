//! Who may use a disk: its attachments, and the tokens among them.

use paddock_nvme::identity;

/// Where the package has a gateway serve NVMe/TCP.
pub const DEFAULT_PORTAL: &str = "127.0.0.1:4420";
/// Is never issued. Removing it changes nothing, and waits until every host that has lost a disk so far is fenced.
pub const NIL_TOKEN: &str = "0-000000000000000000000000";

super::json! {
    /// One client's right to use a disk or a snapshot through one gateway.
    pub struct DiskAttachment {
        /// DISK or DISK@SNAPSHOT.
        pub disk: String,
        pub host: String,
        pub role: AttachmentRole,
        pub key: KeyKind,
        /// Only an attachment that an admin has created has a token and a label.
        pub token: Option<String>,
        pub label: Option<String>,
        /// The client's process on its host, if that is its key.
        pub pid: Option<u32>,
        pub connected: bool,
        /// The host's gateway does not run, so its client may be dead, or only unable to reconnect.
        #[serde(default)]
        pub gateway_away: bool,
        /// A token that has no client, and awaits none.
        #[serde(default)]
        pub idle: bool,
        /// The latest client was a hypervisor that has closed in good order or has not written, so it may have saved a
        /// guest that fits the disk.
        #[serde(default)]
        pub ran_guest: bool,
        /// A token has had a client, and the cluster does not know that the latest has written nothing.
        #[serde(default)]
        pub may_have_written: bool,
        /// Changes with each new client.
        #[serde(default)]
        pub since: u64,
    }

    pub enum AttachmentRole {
        Writer,
        /// A migration's destination. It reads, and becomes the writer by its first write or the writer's removal.
        Standby,
        Reader,
    }

    /// How a client is told from others.
    pub enum KeyKind {
        Token,
        /// It has asked for DISK/NAME.
        Name,
        Process,
        /// The jobs of a program such as fio.
        SharedWriters,
        /// An import, an export or an apply.
        Copy,
    }

    /// A request for a token.
    #[serde(deny_unknown_fields)]
    pub struct NewAttachment {
        /// DISK or DISK@SNAPSHOT. A snapshot's token is always read-only.
        pub disk: String,
        /// The gateway, or node, on the client's host.
        pub host: String,
        /// The disk's VM is to migrate to this host. If the disk has no writer, this becomes the writer.
        #[serde(default)]
        pub standby: bool,
        /// The gateway of the host that the VM leaves. It is needed if a VM that has lost the disk may still run.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub from: Option<String>,
        /// The token works beside the disk's writer, on that writer's host.
        #[serde(default)]
        pub read_only: bool,
        /// The same disk, host and label give the same token again.
        #[serde(default)]
        pub label: String,
        /// Where that gateway serves NBD, if not at /run/paddock/nbd.sock. It is used only for the URI and the
        /// hypervisor settings in the response.
        pub socket: Option<String>,
    }

    /// A token's attachment, and how a client on its host uses it.
    pub struct IssuedAttachment {
        #[serde(flatten)]
        pub attachment: DiskAttachment,
        /// DISK~TOKEN: the name to ask for over NBD, and that of the socket in the gateway's vhost_folder.
        /// If that path has over 107 bytes, the socket ~TOKEN is there too.
        pub export: String,
        pub uri: String,
        /// Arguments for QEMU, quoted for a shell.
        pub qemu: String,
        /// A `disk` element for a libvirt domain.
        pub libvirt: String,
        /// The NVMe subsystem to which root on that host connects, over TCP, to get a block device.
        pub nqn: String,
        /// The UUID of the subsystem's one namespace, as in /dev/disk/by-id/nvme-uuid.UUID.
        pub uuid: String,
        /// The IP:PORT on that host at which its gateway serves NVMe/TCP, unless it was given another.
        pub portal: String,
    }

    pub struct RemovedAttachment {
        pub token: String,
        /// No disk had the token, so it had ended already or is mistyped.
        #[serde(default)]
        pub was_unknown: bool,
    }
}

/// The code of a refusal to migrate, which naming the host that the VM leaves may resolve.
pub const REPLACED_VM_MAY_RUN: &str = "replaced_vm_may_run";

impl NewAttachment {
    pub fn writer(disk: &str, host: &str, label: &str) -> Self {
        let [disk, host, label] = [disk, host, label].map(str::to_owned);
        Self { disk, host, standby: false, from: None, read_only: false, label, socket: None }
    }
}

impl IssuedAttachment {
    pub fn new(attachment: DiskAttachment, export: String, socket: &str) -> Self {
        let (qemu, libvirt) = super::connection::hypervisor_settings(
            socket,
            &export,
            attachment.role == AttachmentRole::Reader,
        );
        let token = attachment.token.as_deref().expect("an issued attachment has a token");
        let (nqn, uuid, portal) =
            (identity::nqn_of(token), identity::uuid_of(token).to_string(), DEFAULT_PORTAL.into());
        Self { uri: super::nbd_uri(socket, &export), attachment, export, qemu, libvirt, nqn, uuid, portal }
    }
}

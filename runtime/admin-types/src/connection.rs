//! Gateways, and what a hypervisor needs in order to open a disk through one.

use std::path::Path;

use paddock_types::serial_number;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::Disk;

super::json! {
    /// A process through which the VMs of one host reach their disks. Every node also runs a gateway.
    pub struct Gateway {
        pub name: String,
        pub running: bool,
        pub is_node: bool,
        /// How many disks are attached to this gateway.
        pub disks: usize,
        /// The disks that were taken from this host. It cannot open them until it is readmitted.
        pub barred_from: Vec<String>,
    }

    /// A request to restrict a disk to one gateway.
    #[serde(deny_unknown_fields)]
    pub struct Attachment {
        /// A gateway's name, or a node's.
        pub gateway: String,
        /// Where that gateway serves NBD, if not at /run/paddock/nbd.sock. It is used only for the URI and
        /// the hypervisor settings in the response.
        pub socket: Option<String>,
    }

    /// A disk, and how a VM on its gateway's host reaches it.
    pub struct Connection {
        #[serde(flatten)]
        pub disk: Disk,
        pub uri: String,
        /// Arguments for QEMU, quoted for a shell.
        pub qemu: String,
        /// A `disk` element for a libvirt domain.
        pub libvirt: String,
    }
}

impl Connection {
    pub fn new(disk: Disk, socket: &str) -> Self {
        let (qemu, libvirt) = hypervisor_settings(socket, &disk.name, false);
        Self { uri: nbd_uri(socket, &disk.name), qemu, libvirt, disk }
    }

    /// Gives the VM this token. The URI keeps the plain name, since a tool that used the token would keep a saved VM out.
    #[must_use]
    pub fn with_token(self, socket: &str, token: &str) -> Self {
        let (qemu, libvirt) = hypervisor_settings(socket, &format!("{}~{token}", self.disk.name), false);
        Self { qemu, libvirt, ..self }
    }
}

/// QEMU's arguments, and libvirt's element. Both set a reconnect delay. Without one, a restart of the gateway would be
/// an I/O error in the guest.
pub(crate) fn hypervisor_settings(socket: &str, name: &str, is_read_only: bool) -> (String, String) {
    let (option, element) = if is_read_only { (",read-only=on", "\n  <readonly/>") } else { ("", "") };
    let option_path = socket.replace(',', ",,");
    let blockdev = format!(
        "driver=nbd,node-name=d0,server.type=unix,server.path={option_path},export={name},\
             discard=unmap,reconnect-delay=600{option}"
    );
    // The same as over vhost-user-blk, and the same whichever token the guest has.
    let serial = serial_number(name.split_once('~').map_or(name, |(export, _token)| export));
    let qemu =
        format!("-blockdev {} -device virtio-blk,drive=d0,serial={serial}", shell_words::quote(&blockdev));
    let xml_path = socket.replace('&', "&amp;").replace('<', "&lt;").replace('\'', "&apos;");
    let libvirt = format!(
        "<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop'/>
  <source protocol='nbd' name='{name}'>
    <host transport='unix' socket='{xml_path}'/>
    <reconnect delay='600'/> <!-- libvirt 9.2 or later; else resume the guest after a gateway restart -->
  </source>
  <target dev='vda' bus='virtio'/>
  <serial>{serial}</serial>{element}
</disk>"
    );
    (qemu, libvirt)
}

/// Where an NBD client opens a disk or a snapshot, through the gateway that has this socket.
pub fn nbd_uri(socket: impl AsRef<Path>, export: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');
    format!(
        "nbd+unix:///{export}?socket={}",
        utf8_percent_encode(&socket.as_ref().to_string_lossy(), ESCAPED)
    )
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_uri_survives_any_path() {
        let uri = super::nbd_uri("/srv/a b&c/nbd.sock", "web-1@monday");
        assert_eq!(uri, "nbd+unix:///web-1@monday?socket=/srv/a%20b%26c/nbd.sock");
    }
}

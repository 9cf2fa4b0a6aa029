//! Tells whether this host is a virtual machine or a system container, which cannot see what hardware it shares.

use std::fs;
use std::net::IpAddr;
use std::path::Path;

/// systemd writes this inside LXC, systemd-nspawn and their like.
const SIGN_OF_A_CONTAINER: &str = "/run/systemd/container";
/// Only x86 has the processor's flag, and a hypervisor may hide that.
const SIGNS_OF_A_HYPERVISOR: [(&str, &[&str]); 5] = [
    ("proc/cpuinfo", &[" hypervisor"]),
    ("proc/device-tree/compatible", &["dummy-virt", "xenvm"]),
    ("sys/class/dmi/id/sys_vendor", &["QEMU", "VMware", "Xen"]),
    ("sys/class/dmi/id/product_name", &["KVM", "Virtual", "OpenStack"]),
    ("sys/hypervisor/type", &["xen"]),
];

pub(crate) fn is_virtual(root: &Path) -> bool {
    SIGNS_OF_A_HYPERVISOR.iter().any(|(file, words)| {
        fs::read_to_string(root.join(file)).is_ok_and(|text| words.iter().any(|word| text.contains(word)))
    })
}

/// Whether a node at this address may share a physical host with another unseen. Loopback addresses stand for the hosts
/// of a trial on one machine.
pub fn may_share_hardware(address: IpAddr) -> bool {
    !address.is_loopback() && (is_virtual(Path::new("/")) || Path::new(SIGN_OF_A_CONTAINER).exists())
}

//! Nodes in virtual machines, which cannot see their physical hosts.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use paddock_admin_types::Status;

use super::{Site, enter_a_network, node_arguments};
use crate::rig::{succeed, until};

#[test]
fn as_root_virtual_machines_that_name_no_zone_are_not_said_to_have_three_copies_and_a_fourth_is_refused() {
    let _scene = enter_virtual_machines();
    let mut site = Site::founded_at(address(1), |_| ());
    site.launch_in_boot("n1", "n1", 0);
    let token = site.run("token create");
    let join = |number| format!("join node {}", node_arguments(&format!("n{number}"), address(number)));
    for number in [2, 3] {
        let joined = site.feed(&token, &join(number));
        assert!(joined.status.success() && String::from_utf8_lossy(&joined.stderr).contains("is virtual"));
        site.launch_in_boot(&format!("n{number}"), &format!("n{number}"), number.into());
    }

    for code in ["ZONES_ASSUMED", "REVERTS_UNGUARDED"] {
        until("status names them all", || named(&site.status(), code) == ["n1", "n2", "n3"]);
    }
    assert!(!site.status().verdict.contains("three copies"));
    let fourth = site.feed(&token, &join(4));
    let said = String::from_utf8_lossy(&fourth.stderr);
    assert!(!fourth.status.success() && said.contains("needs a zone"), "{said}");
    let advice = &said.trim_end()[said.find("--zone").unwrap()..];
    site.run(&format!("{} {advice}", join(4)));
    site.launch_in_boot("n4", "n4", 4);
    until("the fourth has joined", || site.status().nodes.up == 4);

    site.run("node zone n2 hypervisor-2");
    assert_eq!(named(&site.status(), "ZONES_ASSUMED"), ["n1", "n3"]);
}

fn named(status: &Status, code: &str) -> Vec<String> {
    status.exceptions.iter().filter(|it| it.code == code).flat_map(|it| it.names.clone()).collect()
}

/// From here on this thread sees a hypervisor and no hardware clock, and no address counts as another's host's.
fn enter_virtual_machines() -> tempfile::NamedTempFile {
    enter_a_network();
    #[expect(unsafe_code, reason = "a thread may also unshare its descriptors with this call")]
    // SAFETY: the table of descriptors stays shared.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }.unwrap();
    let processor = tempfile::NamedTempFile::new().unwrap();
    fs::write(&processor, "flags : fpu hypervisor\n").unwrap();
    let script = "mount --make-rprivate /
        mount --bind \"$0\" /proc/cpuinfo
        if [ -d /sys/class/rtc ]; then mount -t tmpfs none /sys/class/rtc; fi
        ip address add 10.0.1.1/32 dev lo
        ip route add local 10.0.0.0/24 dev lo src 10.0.1.1";
    succeed(Command::new("sh").args(["-ec", script]).arg(processor.path()));
    processor
}

fn address(host: u8) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, host], 7400))
}

//! Nodes in virtual machines, which cannot see their physical hosts.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use paddock_admin_types::Status;
use paddock_daemon::Config;

use super::{Site, enter_a_network_of_containers, node_arguments};
use crate::rig::{succeed, until};

#[test]
fn as_root_a_virtual_machine_must_name_its_zone_and_status_names_one_that_an_earlier_release_let_in() {
    let _scene = enter_virtual_machines();
    let mut site = Site::founded_at(address(1), |init| _ = init.args(["--zone", "n1"]));
    let said = site.refusal("", &format!("init {}", node_arguments("other", address(9))));
    assert!(said.contains("needs a zone") && said.contains("--zone"), "{said}");
    let file = site.path("n1/node.toml");
    let mut config = Config::load(&file).unwrap();
    config.node.as_mut().unwrap().zone = None;
    config.save(&file).unwrap();
    site.launch_in_boot("n1", "n1", 0);

    for (name, number) in [("n2", 2), ("n3", 3)] {
        let join = format!("join node {}", node_arguments(name, address(number)));
        let said = site.refusal(&site.run("token create"), &join);
        assert!(said.contains("needs a zone"), "{said}");
        let advice = &said.trim_end()[said.find("--zone").unwrap()..];
        site.run(&format!("{join} {}", advice.replace("ZONE", name)));
        site.launch_in_boot(name, name, number.into());
    }

    until("status names them all", || named(&site.status(), "REVERTS_UNGUARDED") == ["n1", "n2", "n3"]);
    assert_eq!(named(&site.status(), "ZONES_ASSUMED"), ["n1"]);
    assert!(!site.status().verdict.contains("three copies"));
    site.run("node zone n1 hypervisor-1");
    assert!(named(&site.status(), "ZONES_ASSUMED").is_empty());
}

fn named(status: &Status, code: &str) -> Vec<String> {
    status.exceptions.iter().filter(|it| it.code == code).flat_map(|it| it.names.clone()).collect()
}

/// From here on this thread sees a hypervisor and no hardware clock.
fn enter_virtual_machines() -> tempfile::NamedTempFile {
    enter_a_network_of_containers();
    #[expect(unsafe_code, reason = "a thread may also unshare its descriptors with this call")]
    // SAFETY: the table of descriptors stays shared.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }.unwrap();
    let processor = tempfile::NamedTempFile::new().unwrap();
    fs::write(&processor, "flags : fpu hypervisor\n").unwrap();
    let script = "mount --make-rprivate /
        mount --bind \"$0\" /proc/cpuinfo
        if [ -d /sys/class/rtc ]; then mount -t tmpfs none /sys/class/rtc; fi";
    succeed(Command::new("sh").args(["-ec", script]).arg(processor.path()));
    processor
}

fn address(host: u8) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, host], 7400))
}

//! The Debian package on three fresh hosts, from the quick start's first line to its removal.

mod hosts;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use hosts::{Host, Hosts};
use serde_json::Value;

use crate::cleanup;
use crate::documents::blocks;
use crate::guest::reader::Reader;
use crate::rig::{LoopDevice, PADDOCK, succeed, until};

const QUICK_START: &str = include_str!("../../../../docs/quick-start.md");
const GREETING: &str = "Booted from Paddock";
const DISK: &str = "'nbd+unix:///vm-1?socket=/run/paddock/nbd.sock'";

#[test]
fn as_root_three_fresh_hosts_follow_the_quick_start_and_outlive_a_crash_new_drives_and_a_purge() {
    let folder = tempfile::tempdir().unwrap();
    cleanup::watch(folder.path());
    let package = build(folder.path());
    let device = LoopDevice::new(folder.path());
    let hosts = Hosts::boot(3);
    for host in &hosts.all {
        fs::copy(&package, host.path("/srv").join(package.file_name().unwrap())).unwrap();
    }
    let [host1, host2, host3] = &hosts.all[..] else { unreachable!() };

    follow_the_quick_start(&hosts);
    check_what_is_installed(host2);
    check_that_the_page_stays_off_the_network(host1, host2);
    host1.run(&format!("qemu-io -f raw -c 'write -P 7 1M 64M' {DISK}"));

    host2.run("systemctl kill --signal KILL paddock-node");
    host1.run("paddock wait --timeout 100s");

    // The first node has no contacts, and the third has no admin credential.
    host1.run("paddock node replace-drive --data /srv/new --capacity 1G --yes --wait");
    host3.run(&format!("mknod -m 600 /dev/new b {}", device.numbers()));
    host3.run("! paddock node replace-drive --device /dev/new --yes");
    host3.run("paddock node replace-drive --device /dev/new --yes --force");
    host1.run("paddock wait --timeout 100s");

    host2.run("apt purge --yes paddock && ! systemctl is-active paddock-node");
    host1.run(&format!("qemu-io -f raw -c 'read -P 7 1M 64M' {DISK}"));
    host2.run("apt install ./paddock_*.deb && systemctl enable --now paddock-node");
    host1.run("paddock wait --timeout 100s");
    assert_eq!(
        host1.run("paddock epochs --node host1").matches("host2 rejoined with data missing").count(),
        0
    );
}

#[test]
fn as_root_a_service_is_given_drives_while_it_runs_and_no_other_device() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [device, other] = folders.each_ref().map(|folder| LoopDevice::new(folder.path()));
    let hosts = with_the_package(1);
    let host = &hosts.all[0];
    let has_drives = |count: &str| until(count, || host.run("paddock status").contains(count));
    host.run("paddock init --address 10.0.0.1 --zone z1 --capacity 1G");
    host.run(&format!(
        "mknod -m 600 /dev/new b {}; mknod -m 600 /dev/other b {}",
        device.numbers(),
        other.numbers()
    ));

    host.run(
        "mkdir folder && paddock drive add host1 /dev/new && paddock drive add host1 folder --capacity 1G",
    );
    has_drives("drives  3 up");
    host.run("paddock is-drive /etc/paddock/node.toml /dev/new");
    host.run("! paddock is-drive /etc/paddock/node.toml /dev/other");

    // After a reboot, the name leads to another device.
    host.run("systemctl stop paddock-node && mv /dev/other /dev/new && systemctl start paddock-node");
    has_drives("drives  2 up");
    assert_eq!(host.run("stat --format %U /dev/new"), "root\n");
}

#[test]
fn as_root_a_node_waits_for_its_drive_s_mount_even_under_home() {
    let hosts = with_the_package(1);
    let host = &hosts.all[0];
    // The drive appears once there is a file of that name.
    let drive =
        "[Service]\nType=oneshot\nExecStart=sh -c 'until test -e /srv/appeared; do sleep 0.1; done'\n";
    fs::write(host.path("/etc/systemd/system/drive.service"), drive).unwrap();
    let fstab = "/srv/drive /home/paddock none bind,nofail,x-systemd.requires=drive.service 0 0\n";
    fs::write(host.path("/etc/fstab"), fstab).unwrap();
    host.run(
        "mkdir drive && touch appeared && systemctl daemon-reload && systemctl start home-paddock.mount",
    );
    host.run("paddock init --address 10.0.0.1 --zone z1 --capacity 1G --data /home/paddock");

    host.run("systemctl stop paddock-node home-paddock.mount && rm appeared");
    host.run("systemctl start --no-block home-paddock.mount paddock-node");
    let jobs = host.run("systemctl list-jobs paddock-node.service");
    assert!(jobs.contains("waiting"), "the node does not wait: {jobs}");

    host.run("touch appeared && systemctl start paddock-node && paddock status");
    host.run("systemctl stop paddock-node home-paddock.mount && rmdir /home/paddock");
}

#[test]
fn as_root_an_upgrade_starts_no_node_that_was_stopped_and_a_reinstall_does() {
    let hosts = with_the_package(1);
    let host = &hosts.all[0];
    let process_after =
        |line: &str| host.run(&format!("{line} >&2 && systemctl show --property MainPID paddock-node"));
    let running = process_after("paddock init --address 10.0.0.1 --zone z1 --capacity 1G");
    assert_eq!(process_after("dpkg --install paddock.deb"), running);
    host.run("systemctl stop paddock-node");

    host.run("dpkg --install paddock.deb && ! systemctl is-active paddock-node");
    host.run("dpkg --remove paddock && dpkg --install paddock.deb && systemctl is-active paddock-node");
}

#[test]
fn as_root_an_upgrade_keeps_a_guest_s_connection_and_a_gateway_that_hangs_is_replaced() {
    let hosts = with_the_package(4);
    let [first, nodes @ .., host] = &hosts.all[..] else { unreachable!() };
    first.run("paddock init --address 10.0.0.1 --zone z1 --capacity 1G");
    for (node, number) in nodes.iter().zip(2..) {
        let token = first.run("paddock token create");
        node.run_with(
            &format!("paddock join node --address 10.0.0.{number} --zone z{number} --capacity 1G"),
            &token,
        );
    }
    host.run_with("paddock join gateway", &first.run("paddock token create --role gateway"));
    first.run("paddock wait --timeout 100s && paddock disk create vm-1 4M");
    let property =
        |name: &str| host.run(&format!("systemctl show --value --property {name} paddock-gateway"));
    // Without a delay for reconnecting, QEMU fails if the gateway hangs up.
    host.run(&format!(
        "mkfifo commands && systemd-run --unit guest --working-directory /srv \
         sh -c \"qemu-io -f raw {DISK} <commands >answers 2>&1\" && \
         systemd-run --unit holder --working-directory /srv sh -c 'exec sleep 1000 >commands'"
    ));
    let writes = |count: usize| {
        host.run("echo 'write 0 4k' >commands");
        until("QEMU answers", || host.run("cat answers").matches("qemu-io>").count() > count);
        assert_eq!(host.run("cat answers").matches("wrote 4096").count(), count);
    };
    writes(1);

    for count in [2, 3] {
        let before = property("MainPID");
        host.run("dpkg --install paddock.deb");
        assert_ne!(property("MainPID"), before);
        writes(count);
    }

    assert_eq!(property("NRestarts"), "0\n");
    assert!(!host.run("journalctl --unit paddock-gateway").contains("going on without"));
    host.run("systemctl stop guest holder && systemctl kill --signal STOP paddock-gateway");
    until("systemd has replaced the gateway", || property("NRestarts") == "1\n");
    host.run(&format!("qemu-io -f raw -c 'write 0 4k' {DISK}"));
}

#[test]
fn as_root_a_first_node_that_can_keep_no_notes_founds_its_cluster_as_a_service() {
    let hosts = with_the_package(1);
    let host = &hosts.all[0];
    host.run("PADDOCK_VOLATILE=/nonexistent paddock init --address 10.0.0.1 --zone z1 --capacity 1G");
    host.run("paddock token create && ! ls -d /dev/shm/paddock-founder-*");
}

#[test]
fn as_root_a_migrating_guest_has_all_that_it_has_read_although_its_gateway_and_the_keeper_are_killed() {
    let hosts = with_the_package(3);
    let host = &hosts.all[0];
    host.run("paddock init --address 10.0.0.1 --zone z1 --capacity 1G");
    for (other, number) in hosts.all[1..].iter().zip(2..) {
        let token = host.run("paddock token create");
        other.run_with(
            &format!("paddock join node --address 10.0.0.{number} --zone z{number} --capacity 1G"),
            &token,
        );
    }
    host.run("sed -i '/^.nbd.$/a vhost_folder = \"/run/paddock/vhost\"' /etc/paddock/node.toml");
    host.run("systemctl restart paddock-node && paddock wait --timeout 100s");
    let folder = host.path("/srv");
    Reader::write_files(&folder);
    // Only the memory is compared, so the destination runs on the same host, with a disk of its own.
    let [mut source, mut destination] =
        [("source", ""), ("destination", "-S -incoming unix:migration")].map(|(name, arguments)| {
            let socket = format!("/run/paddock/vhost/{name}");
            host.run(&format!("paddock disk import --raw image {name} && touch {socket}"));
            host.run(&format!("until test -S {socket}; do sleep 0.1; done"));
            if !arguments.is_empty() {
                host.run(&format!("paddock disk admit {name}"));
            }
            let qemu = Reader::command_line(name, &[socket.into()]);
            host.run(&format!("systemd-run --unit {name} --working-directory /srv {qemu} {arguments}"));
            Reader::connect(&folder, name)
        });
    let holds_only_the_listener =
        || host.run("systemctl show --value --property NFileDescriptorStore paddock-keeper") == "1\n";
    source.keeps_reading();
    until("the keeper has the node's listener, and no guest's socket", holds_only_the_listener);
    source.begin_migration();
    source.keeps_reading();
    assert!(!holds_only_the_listener());
    let restarts = || host.run("systemctl show --value --property NRestarts paddock-keeper");

    host.run("! systemctl stop paddock-keeper");
    host.run("systemctl kill --signal KILL paddock-keeper");
    until("the keeper is back", || restarts() == "1\n");
    source.keeps_reading();
    host.run("systemctl kill --signal KILL paddock-node paddock-keeper");
    until("the keeper is back again", || restarts() == "2\n");
    source.tell("stop");

    source.arrives_intact_at(&mut destination);
    host.run("systemctl stop source");
    until("the keeper has let the guest's socket go", holds_only_the_listener);
    host.run("systemctl stop paddock-node");
    until("the keeper has ended", || {
        !host.attempt("systemctl is-active paddock-keeper", "").status.success()
    });
    host.run("dpkg --remove paddock && ! test -e /run/paddock-keeper.sock");
}

#[test]
fn the_quick_start_reaches_a_vm_in_six_distinct_commands() {
    let (to_the_vm, _) = QUICK_START.split_once("## Look around").unwrap();
    let lines = blocks(to_the_vm, "sh").flat_map(str::lines).filter(|line| !line.starts_with('#'));
    let commands: BTreeSet<_> = lines.map(|line| line.split(" -").next().unwrap()).collect();
    assert!(commands.len() <= 6, "{commands:?}");
}

fn with_the_package(count: usize) -> Hosts {
    let folder = tempfile::tempdir().unwrap();
    cleanup::watch(folder.path());
    let (package, hosts) = (build(folder.path()), Hosts::boot(count));
    for host in &hosts.all {
        fs::copy(&package, host.path("/srv/paddock.deb")).unwrap();
        host.run("dpkg --install paddock.deb");
    }
    hosts
}

fn build(folder: &Path) -> PathBuf {
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../packaging/build-deb"));
    succeed(script.arg(PADDOCK).arg(folder).env("DPKG_DEB_COMPRESSOR_TYPE", "none")).trim().into()
}

/// Types each line on the host that the comment above it names, and pastes the token where it is asked for.
fn follow_the_quick_start(hosts: &Hosts) {
    let (mut place, mut token, mut screen) = ("", String::new(), String::new());
    for line in blocks(QUICK_START, "sh").flat_map(str::lines) {
        if let Some(named) = line.strip_prefix("# On ") {
            place = named;
            continue;
        }
        for host in hosts.all.iter().filter(|host| place == "every host" || place == host.name) {
            if line.starts_with("qemu") {
                install_a_system(host);
            }
            let printed = host.run_with(line, if line.contains(" join ") { &token } else { "" });
            screen += &printed;
            if line.contains("token create") {
                token = printed;
            }
        }
    }
    for shown in [GREETING, "3 up", "http://localhost:7401/#"] {
        assert!(screen.contains(shown), "no {shown:?} in {screen}");
    }
}

/// What an installer would do, at its smallest: a boot sector that greets the serial port and powers off.
fn install_a_system(host: &Host) {
    let code: [&[u8]; 4] = [
        &[0x31, 0xc0, 0x8e, 0xd8, 0xbe, 0x1c, 0x7c, 0xba, 0xf8, 0x03], // ds = 0; si = the text; dx = the port
        &[0xac, 0x84, 0xc0, 0x74, 0x03, 0xee, 0xeb, 0xf8],             // send bytes until a zero
        &[0xba, 0x04, 0x06, 0xb8, 0x00, 0x20, 0xef, 0xf4, 0xeb, 0xfd], // ask ACPI to power off
        GREETING.as_bytes(),
    ];
    let mut sector = code.concat();
    sector.resize(510, 0);
    sector.extend([0x55, 0xaa]);
    fs::write(host.path("/srv/sector"), sector).unwrap();
    host.run(&format!("truncate -s 1M installer.iso && qemu-io -f raw -c 'write -s sector 0 512' {DISK}"));
}

fn check_that_the_page_stays_off_the_network(host1: &Host, host2: &Host) {
    let link = host1.run("paddock web --node host1 2>/dev/null");
    let (_, pass) = link.trim().split_once('#').unwrap();
    let ask = format!("curl -s --noproxy '*' --oauth2-bearer {pass} http://10.0.0.1:7401/overview");
    assert!(host1.run(&ask).contains("host3"));
    assert!(host2.run(&ask).contains("without encryption"));
    assert!(host1.run("paddock web --expires 0s").contains("http://127.0.0.1:"));
}

fn check_what_is_installed(host: &Host) {
    let verdict =
        host.run("systemd-analyze verify --man=no paddock-backup.service paddock-mirror.service paddock-node.service paddock-gateway.service paddock-keeper.service paddock-keeper.socket paddock-nvme.service paddock-nvme.socket 2>&1");
    assert!(!verdict.contains("paddock"), "{verdict}");
    for unit in ["node", "gateway", "keeper", "nvme"] {
        let stopped_earlier = host.run(&format!("systemctl show --property Before paddock-{unit}.service"));
        for guests in ["libvirt-guests.service", "pve-guests.service", "pve-ha-lrm.service"] {
            assert!(stopped_earlier.contains(guests), "{unit} may stop before {guests}");
        }
    }
    let service = host.run("systemctl show paddock-node");
    for property in ["User=paddock", "StatusText=serving", "UnitFileState=enabled", "WatchdogUSec=1min"] {
        assert!(service.lines().any(|line| line == property), "no {property} in {service}");
    }
    assert!(host.run("cat /etc/paddock/node.toml").contains("drives of its own.\ndata = "));
    host.run("bash -c '. /usr/share/bash-completion/completions/paddock && complete -p paddock'");
    assert!(host.run("dpkg --listfiles paddock").contains("/usr/share/man/man1/paddock-node-drain.1.gz"));
    let description: Value = serde_json::from_str(&host.run("cat /usr/share/paddock/openapi.json")).unwrap();
    assert!(description["paths"].is_object());
    check_the_manual_s_links(host);
}

/// The pages are written for the source tree, most of which a host does not have.
fn check_the_manual_s_links(host: &Host) {
    let folder = "cd /usr/share/doc/paddock";
    let links = host.run(&format!(r"{folder} && grep -ohP '\]\(\K(?!https?:)[^)#]+' *.md | sort -u"));
    assert!(links.lines().any(|link| link.ends_with("alerts.yml")), "{links}");
    host.run_with(&format!("{folder} && xargs ls"), &links);
}

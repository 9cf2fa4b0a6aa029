//! A disk admits only the keys of its attachments. The guests here are QEMU's own client, which reconnects and repeats its writes.

use std::io::{IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::net::{Shutdown, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use paddock_admin_types::{Disk, Gateway};
use paddock_dev::Options;
use paddock_load::nbd::{self, Map, Mapper};
use paddock_load::{Client, Uri};
use paddock_membership::ExportStatus;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::Signal;

use crate::isolation::in_own_process;
use crate::nbd::proxy::{Proxy, forward};
use crate::nbd::qemu_io::QemuIo;
use crate::nbd::{complaint_of, listen, raw, tool};
use crate::rig::{self, Background, Rig, WAIT_TIMEOUT, until};

/// Longer than any test.
const LONG_HOLD: Duration = Duration::from_secs(3600);
const SHORT_HOLD: Duration = Duration::from_secs(1);
/// For a guest that must carry on, and for one that is expected to be refused until it gives up.
const LONG_RECONNECT: u32 = 120;
const SHORT_RECONNECT: u32 = 3;

fn two_hosts(hold: Duration) -> Rig {
    let rig = Rig::with(&Options { nodes: 3, gateways: 2, hold, ..rig::options() });
    rig.run("disk create vm 16M");
    rig
}

impl Rig {
    fn open_at(&self, gateway: &str) -> Result<Client, String> {
        self.open_disk_at(gateway, "vm")
    }

    fn open_disk_at(&self, gateway: &str, disk: &str) -> Result<Client, String> {
        Client::open(&Uri::unix(self.process(gateway).socket, disk), WAIT_TIMEOUT)
            .map_err(|error| error.to_string())
    }

    #[track_caller]
    fn refusal_at(&self, gateway: &str) -> String {
        self.open_at(gateway).err().expect("the disk was opened")
    }

    fn vm(&self) -> Disk {
        self.json("disk info vm")
    }

    fn start_gateway(&self, name: &str) {
        self.start(&[name]).unwrap();
        self.await_service().unwrap();
    }

    /// Starts a gateway in a mount namespace with this boot id.
    fn start_in_boot(&self, name: &str, boot: &str) -> Background {
        let probe = format!("{name}-{boot}");
        let (process, id) = (self.process(name), self.dir().join(&probe));
        fs::write(&id, boot).unwrap();
        let script = "mount --bind \"$0\" /proc/sys/kernel/random/boot_id && exec \"$@\"";
        let log = fs::File::options().append(true).open(&process.log).unwrap();
        let mut command = Command::new("unshare");
        let gateway = Background::spawn(
            command.args(["--mount", "sh", "-c", script]).arg(id).args(&process.command).stderr(log),
        );
        self.run(&format!("disk create {probe} 16M"));
        until("the gateway serves", || self.open_disk_at(name, &probe).is_ok());
        gateway
    }

    /// Neither a command nor another host can change the disk.
    #[track_caller]
    fn assert_protected(&self) {
        for command in ["disk roll-back vm@before --yes", "disk detach vm", "disk attach vm --to g2"] {
            assert_eq!(self.attempt(command).status.code(), Some(6), "{command}");
        }
        // This process may be playing a proxy, and so needs a name.
        let refusal = self.open_disk_at("g2", "vm/intruder").err().expect("the disk was opened");
        assert!(refusal.contains("in use on gateway g1"), "{refusal}");
    }
}

#[track_caller]
fn assert_fails(guest: &mut QemuIo, command: &str) {
    guest.begin(command);
    let complaint = guest.complaint();
    assert!(complaint.contains("failed: Input/output error"), "{command}: {complaint:?}");
}

#[test]
fn a_disk_stays_as_it_is_under_its_guest_while_the_gateway_stops_dies_or_hangs() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm before");
    rig.run("disk create bare 4M");
    let (mut guest, _bare) =
        (QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT), QemuIo::open(&rig, "g1", "bare", LONG_RECONNECT));

    for (byte, fault) in (1..).zip(["stop", "kill", "pause"]) {
        guest.run(&format!("write -q -P {byte} 0 4k"));
        rig.run(&format!("dev {fault} --dir {} g1", rig.dir().display()));
        until("the disk is held", || rig.vm().held);
        rig.assert_protected();
        assert_eq!(rig.attempt("disk remove bare --yes").status.code(), Some(6));
        assert!(rig.status().exceptions.iter().any(|exception| exception.code == "DISKS_HELD"));

        if fault == "pause" {
            rig.resume(&["g1"]).unwrap()
        } else {
            rig.start_gateway("g1")
        }
        guest.run(&format!("read -q -P {byte} 0 4k"));
    }

    drop(guest);
    assert_eq!(rig.open_at("g2").unwrap().read(0, 1).unwrap(), [3]);
    rig.open_at("g1").expect("a host whose client closed is not barred");
}

#[test]
fn a_command_waits_for_the_gateway_to_notice_that_an_awaited_guest_has_ended() {
    for command in ["detach vm", "migrate vm --finish"] {
        let rig = two_hosts(LONG_HOLD);
        let mut guest = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
        guest.run("read -q 0 4k");
        rig.kill(&["g1"]).unwrap();
        rig.start_gateway("g1");
        until("the guest is awaited", || rig.vm().held);
        let _target = command.contains("migrate").then(|| {
            rig.run("disk migrate vm --to g2");
            rig.open_at("g2").unwrap()
        });

        drop(guest);

        rig.run(&format!("disk {command}"));
    }
}

#[test]
fn a_disk_whose_awaited_guest_has_ended_can_be_removed_long_before_its_hold_would_end() {
    let rig = two_hosts(LONG_HOLD);
    let mut guest = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    guest.run("read -q 0 4k");
    rig.kill(&["g1"]).unwrap();
    rig.start_gateway("g1");
    until("the guest is awaited", || rig.vm().held);

    drop(guest);

    until("the disk is free", || !rig.vm().held);
    rig.run("disk remove vm --yes");
}

#[test]
fn an_inspection_from_the_guest_s_own_host_does_not_release_a_disk_that_is_held() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm before");
    let mut guest = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    guest.run("write -q -P 1 0 4k");
    guest.signal(Signal::STOP);
    rig.kill(&["g1"]).unwrap();
    rig.start_gateway("g1");

    assert!(rig.refusal_at("g1").contains("holds it for a client that may reconnect"));
    assert_eq!(rig.reader("vm").read(0, 1).unwrap(), [1]);
    rig.assert_protected();

    guest.signal(Signal::CONT);
    guest.run("read -q -P 1 0 4k");
}

#[test]
fn an_inspection_through_the_guest_s_own_proxy_does_not_release_a_disk_that_is_held() {
    in_own_process(|| {
        let rig = two_hosts(LONG_HOLD);
        rig.run("disk snapshot vm before");
        let proxy = Proxy::start(rig.dir().join("proxy"), rig.process("g1").socket);
        let mut guest = QemuIo::open_through(proxy.path(), "vm/guest", LONG_RECONNECT);
        guest.run("write -q -P 1 0 4k");
        guest.signal(Signal::STOP);
        rig.kill(&["g1"]).unwrap();
        rig.start_gateway("g1");

        for export in ["vm", "vm/look"] {
            complaint_of(&mut tool(&format!("qemu-img info {}", Uri::unix(proxy.path(), export))));
        }

        rig.assert_protected();
        guest.signal(Signal::CONT);
        guest.run("write -q -P 2 0 4k");
        guest.quit();
        until("the disk is free", || rig.vm().attached_to.is_none());
    });
}

/// The link stands for a host that is set up again under another name, with the same socket.
#[test]
fn a_replaced_guest_stays_out_although_another_gateway_has_taken_over_its_socket() {
    let rig = two_hosts(LONG_HOLD);
    let socket = rig.dir().join("socket");
    symlink(rig.process("g1").socket, &socket).unwrap();
    let mut guest = QemuIo::open_through(&socket, "vm", SHORT_RECONNECT);
    guest.run("write -q -P 1 0 4k");
    guest.signal(Signal::STOP);
    rig.kill(&["g1"]).unwrap();
    rig.run("gateway evict g1 --yes");
    rig.open_at("g2").unwrap().write(0, &[2]).unwrap();
    until("the successor has closed", || !rig.vm().in_use);

    fs::remove_file(&socket).unwrap();
    symlink(rig.process("g2").socket, &socket).unwrap();
    guest.signal(Signal::CONT);

    assert_fails(&mut guest, "write -P 3 0 4k");
    assert_eq!(rig.open_at("g2").unwrap().read(0, 1).unwrap(), [2]);
}

/// To the cluster, another machine with the host's name is just another boot.
#[test]
fn a_replaced_guest_stays_out_at_its_renamed_host_although_another_machine_has_the_old_name_and_is_not_barred()
 {
    for is_evicted in [true, false] {
        let rig = two_hosts(LONG_HOLD);
        rig.kill(&["g1", "g2"]).unwrap();
        let first = rig.start_in_boot("g1", "1");
        let socket = rig.dir().join("socket");
        symlink(rig.process("g1").socket, &socket).unwrap();
        let mut guest = QemuIo::open_through(&socket, "vm", SHORT_RECONNECT);
        guest.run("write -q -P 1 0 4k");
        guest.signal(Signal::STOP);
        drop(first);
        if is_evicted {
            rig.run("gateway evict g1 --yes");
            rig.run("gateway readmit g1");
        }
        let _other_machine = rig.start_in_boot("g1", "2");
        until("the disk is free", || rig.vm().attached_to.is_none());
        rig.open_at("g1").unwrap().write(0, &[2]).unwrap();
        until("the successor has closed", || !rig.vm().in_use);

        // The guest's machine is set up again without a reboot.
        let _renamed = rig.start_in_boot("g2", "1");
        fs::remove_file(&socket).unwrap();
        symlink(rig.process("g2").socket, &socket).unwrap();
        guest.signal(Signal::CONT);

        assert_fails(&mut guest, "write -P 3 0 4k");
        assert_eq!(rig.open_at("g2").unwrap().read(0, 1).unwrap(), [2]);
    }
}

#[test]
fn a_guest_that_died_with_its_gateway_does_not_keep_its_successor_s_disk_from_being_released() {
    let rig = two_hosts(LONG_HOLD);
    let guest = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    rig.kill(&["g1"]).unwrap();
    drop(guest);
    rig.start_gateway("g1");

    QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT).run("write -q -P 1 0 4k");
    assert_eq!(rig.open_at("g2").unwrap().read(0, 1).unwrap(), [1]);
}

#[test]
fn a_guest_that_ends_while_its_gateway_is_down_releases_its_disk_and_bars_nobody() {
    let rig = two_hosts(LONG_HOLD);
    let guest = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    rig.kill(&["g1"]).unwrap();
    drop(guest);
    rig.start_gateway("g1");

    until("the disk is free", || rig.vm().attached_to.is_none());
    assert!(rig.vm().barred_hosts.is_empty());
}

#[test]
fn a_guest_that_ends_without_having_reconnected_releases_its_disk() {
    let rig = two_hosts(LONG_HOLD);
    let guest = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    rig.kill(&["g1"]).unwrap();
    rig.start_gateway("g1");
    rig.refusal_at("g2");

    drop(guest);
    until("the disk is free", || rig.vm().attached_to.is_none());
}

#[test]
fn an_idle_guest_keeps_its_disk_from_every_other_client_once_its_gateway_is_back() {
    let rig = two_hosts(SHORT_HOLD);
    rig.run("disk snapshot vm before");
    let mut idle_guest = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    idle_guest.run("write -q -P 1 0 4k");
    rig.stop(&["g1"]).unwrap();
    until("the hold is over", || !rig.vm().in_use);
    rig.start_gateway("g1");

    until("the disk is protected again", || rig.vm().in_use);
    rig.assert_protected();
    rig.refusal_at("g1");
    idle_guest.run("read -q -P 1 0 4k");
    idle_guest.run("write -q -P 3 0 4k");
}

#[test]
fn neither_a_second_vm_nor_fio_gets_the_disk_of_a_guest_on_their_host() {
    let rig = two_hosts(LONG_HOLD);
    let mut guest = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    let uri = rig.uri("vm");
    complaint_of(tool(&format!("qemu-io -f raw {uri} -c")).arg("write -P 2 0 4k"));
    complaint_of(&mut tool(&format!("fio --name=all --ioengine=nbd --uri={uri} --rw=write")));
    assert!(complaint_of(&mut tool(&format!("qemu-img info {uri}"))).contains("by another client"));
    let drive = format!(
        "if=virtio,driver=nbd,server.type=unix,server.path={},export=vm",
        rig.process("g1").socket.display()
    );
    let refusal = complaint_of(&mut tool(&format!(
        "timeout 60 qemu-system-x86_64 -nodefaults -display none -drive {drive}"
    )));
    assert!(refusal.contains("by another client"), "{refusal}");

    guest.run("read -q -P 0 0 4k");
    guest.run("write -q -P 1 0 4k");
}

#[test]
fn a_guest_may_write_although_the_one_before_it_was_killed_with_a_write_under_way() {
    let rig = two_hosts(LONG_HOLD);
    let mut killed = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    rig.run("disk limit vm --operations 1 --burst 1s");
    for _ in 0..5 {
        killed.run("aio_write -q -P 1 0 4k");
    }
    drop(killed);

    let mut next = rig.open_at("g1").unwrap();
    next.write(0, &[2]).unwrap();
    assert_eq!(next.read(0, 1).unwrap(), [2]);
}

#[test]
fn a_replaced_guest_that_still_runs_writes_nothing_after_its_host_has_been_let_back_in() {
    let rig = two_hosts(LONG_HOLD);
    for command in ["gateway readmit g1", "disk attach vm --to g1"] {
        let mut old_guest = QemuIo::open(&rig, "g1", "vm", SHORT_RECONNECT);
        rig.kill(&["g1"]).unwrap();
        rig.run("disk take-over vm --yes");
        rig.start_gateway("g1");
        rig.run(command);

        assert_fails(&mut old_guest, "write -q -P 1 0 4k");
        assert_eq!(rig.open_at("g1").unwrap().read(0, 1).unwrap(), [0]);
    }
}

#[test]
fn a_program_that_has_lost_its_disk_stays_out_whatever_an_operator_says() {
    let rig = two_hosts(LONG_HOLD);
    let old_guest = rig.open_at("g1").unwrap();
    rig.kill(&["g1"]).unwrap();
    drop(old_guest);
    rig.run("disk take-over vm --yes");
    rig.start_gateway("g1");

    for command in [
        "disk attach vm --to g1",
        "gateway readmit g1 --disk vm",
        "gateway readmit g1 --force",
        "disk admit vm",
    ] {
        rig.run(command);
        assert!(rig.refusal_at("g1").contains("since this client had it"), "{command}");
    }

    rig.open_disk_at("g1", "vm/next-guest").unwrap().write(0, &[1]).unwrap();
}

#[test]
fn a_replaced_guest_behind_a_proxy_stays_out_when_its_host_is_readmitted() {
    in_own_process(|| {
        let rig = two_hosts(LONG_HOLD);
        let proxy = Proxy::start(rig.dir().join("proxy"), rig.process("g1").socket);
        let mut old_guest = QemuIo::open_through(proxy.path(), "vm/first-boot", SHORT_RECONNECT);
        rig.kill(&["g1"]).unwrap();
        rig.run("disk take-over vm --yes");
        rig.start_gateway("g1");
        rig.run("gateway readmit g1");

        old_guest.begin("write -q -P 1 0 4k");
        let complaint = old_guest.complaint();
        assert!(!complaint.is_empty(), "the replaced guest has written");

        QemuIo::open_through(proxy.path(), "vm/second-boot", LONG_RECONNECT).run("write -q -P 2 0 4k");
        assert_fails(&mut old_guest, "write -q -P 1 0 4k");
    });
}

/// The gateway sees just what it sees of a program that outlives its guest.
#[test]
fn a_replaced_guest_behind_a_tunnel_that_is_not_recognised_stays_out_at_a_readmission() {
    let rig = two_hosts(LONG_HOLD);
    for export in ["vm/guest", "vm"] {
        let open_through_tunnel = || {
            let (mut guest, tunnel) = UnixStream::pair().unwrap();
            let gateway = UnixStream::connect(rig.process("g1").socket).unwrap();
            // A tunnel that asks for the export itself does not read ahead.
            (&gateway).write_all(&raw::export_name(export)).unwrap();
            forward(&tunnel, &gateway);
            forward(&gateway, &tunnel);
            raw::try_await_export(&mut guest).map(|()| guest)
        };
        let _old_connection = open_through_tunnel().unwrap();
        rig.kill(&["g1"]).unwrap();
        rig.run("disk take-over vm --yes");
        rig.start_gateway("g1");
        assert!(open_through_tunnel().is_err());
        rig.run("gateway readmit g1");

        assert!(open_through_tunnel().is_err(), "{export}");
    }
}

#[test]
fn a_guest_keeps_its_disk_when_its_proxy_closes_the_connection() {
    in_own_process(|| {
        let rig = two_hosts(LONG_HOLD);
        rig.run("disk snapshot vm before");
        let proxy = Proxy::start(rig.dir().join("proxy"), rig.process("g1").socket);
        let mut guest = QemuIo::open_through(proxy.path(), "vm/guest", LONG_RECONNECT);
        guest.run("write -q -P 1 0 4k");

        proxy.break_connections();

        until("the gateway has seen the close", || rig.vm().held || !rig.vm().in_use);
        rig.assert_protected();
        guest.run("read -q -P 1 0 4k");
        guest.run("write -q -P 2 0 4k");
        guest.quit();
        until("the disk is free", || rig.vm().attached_to.is_none());
    });
}

#[test]
fn a_plain_name_is_refused_over_tcp_and_through_a_proxy_with_the_advice_to_add_a_name() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm nightly");
    let address = listen(&rig);
    let (_, _proxy, _) = open_through_new_proxy(&rig, "proxy", "none");
    for export in ["vm", "vm@nightly"] {
        let uris = |export: &str| {
            [format!("nbd://{address}/{export}"), Uri::unix(rig.dir().join("proxy"), export).to_string()]
        };
        for (plain, named) in uris(export).into_iter().zip(uris(&format!("{export}/look"))) {
            let refusal = complaint_of(&mut tool(&format!("qemu-img info {plain}")));
            assert!(refusal.contains(&format!("ask for `{export}/NAME`")), "{refusal}");
            rig::succeed(&mut tool(&format!("qemu-img info {named}")));
        }
    }
}

/// The kernel's own client is left with such a socket.
#[test]
fn a_socket_that_outlives_its_process_is_hung_up_on_unless_it_has_a_token() {
    const OPEN_AND_PASS_ON: &str = "import pathlib, socket, sys
pathlib.Path('/proc/self/comm').write_text('nbd-client')
own = socket.socket(socket.AF_UNIX)
own.connect(sys.argv[1])
own.sendall(bytes.fromhex(sys.argv[2]))
own.recv(28, socket.MSG_WAITALL)
socket.send_fds(socket.socket(fileno=1), [b'.'], [own.fileno()])";
    let rig = two_hosts(LONG_HOLD);
    let left_by_a_process = |export: &str| {
        let (ours, theirs) = UnixStream::pair().unwrap();
        let request = String::from_iter(raw::export_name(export).iter().map(|byte| format!("{byte:02x}")));
        let mut python = Command::new("python3");
        python.args(["-c", OPEN_AND_PASS_ON]).arg(rig.process("g1").socket).arg(request);
        assert!(python.stdout(OwnedFd::from(theirs)).status().unwrap().success());
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(&ours, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC).unwrap();
        let Some(RecvAncillaryMessage::ScmRights(mut sockets)) = control.drain().next() else { panic!() };
        let socket = UnixStream::from(sockets.next().unwrap());
        socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        socket
    };

    raw::await_hang_up(&mut left_by_a_process("vm"));

    write_and_close(left_by_a_process(&rig.issue("vm --host g1").export));
}

/// Starts a proxy to g1 in a process of its own, and opens the disk through it. Returns whether that was allowed.
fn open_through_new_proxy(rig: &Rig, name: &str, export: &str) -> (bool, Background, UnixStream) {
    let (path, gateway) = (rig.dir().join(name), rig.process("g1").socket);
    let mut proxy = tool("systemd-socket-activate --listen");
    proxy.arg(&path).arg("/usr/lib/systemd/systemd-socket-proxyd").arg(gateway).stderr(Stdio::null());
    let proxy = Background::spawn(&mut proxy);
    let mut guest = None;
    until("the proxy listens", || {
        guest = UnixStream::connect(&path).ok();
        guest.is_some()
    });
    let mut guest = guest.unwrap();
    guest.write_all(&raw::export_name(export)).unwrap();
    let is_let_in = raw::try_await_export(&mut guest).is_ok();
    (is_let_in, proxy, guest)
}

#[track_caller]
fn write_and_close(mut guest: UnixStream) {
    guest.write_all(&[raw::request(raw::WRITE, 0, 1), vec![1]].concat()).unwrap();
    raw::await_replies(&mut guest, 1);
    guest.write_all(&raw::request(raw::DISCONNECT, 0, 0)).unwrap();
    raw::await_hang_up(&mut guest);
}

#[test]
fn a_replaced_guest_stays_out_although_its_proxy_was_restarted() {
    for is_gateway_down in [false, true] {
        let rig = two_hosts(SHORT_HOLD);
        let (is_let_in, proxy, _guest) = open_through_new_proxy(&rig, "first", "vm/guest");
        assert!(is_let_in);
        if is_gateway_down {
            rig.kill(&["g1"]).unwrap();
        }
        drop(proxy);
        until("another host has written", || rig.open_at("g2").is_ok_and(|mut it| it.write(0, &[2]).is_ok()));
        until("the disk is free", || rig.vm().attached_to.is_none());
        if is_gateway_down {
            rig.start_gateway("g1");
        }

        assert!(!open_through_new_proxy(&rig, "second", "vm/guest").0, "the replaced guest was let in");
        rig.run("gateway readmit g1");
        rig.open_at("g1").unwrap().write(0, &[3]).unwrap();
        assert!(!open_through_new_proxy(&rig, "third", "vm/guest").0, "the replaced guest was readmitted");

        rig.run("gateway readmit g1 --force");
        assert!(!open_through_new_proxy(&rig, "fourth", "vm/guest").0, "the replaced guest was forced in");
    }
}

#[test]
fn a_guest_behind_a_proxy_can_migrate_back_once_its_source_has_closed() {
    let rig = two_hosts(LONG_HOLD);
    let (_, _proxy, mut source) = open_through_new_proxy(&rig, "first", "vm/guest");
    rig.run("disk migrate vm --to g2");
    let mut moved = rig.open_disk_at("g2", "vm/guest").unwrap();
    moved.write(0, &[2]).unwrap();
    rig.run("disk migrate vm --to g1");
    source.write_all(&raw::request(raw::DISCONNECT, 0, 0)).unwrap();
    raw::await_hang_up(&mut source);

    let (is_let_in, _proxy, back) = open_through_new_proxy(&rig, "second", "vm/guest");
    assert!(is_let_in);
    write_and_close(back);
}

fn move_to_g2_and_name_g1(rig: &Rig) {
    rig.run("disk migrate vm --to g2");
    rig.open_at("g2").unwrap().write(0, &[2]).unwrap();
    rig.run("disk migrate vm --to g1");
}

#[test]
fn a_guest_keeps_its_disk_while_its_proxy_is_restarted() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm before");
    let (_, proxy, _guest) = open_through_new_proxy(&rig, "first", "vm/guest");
    drop(proxy);

    until("the gateway has seen the close", || rig.vm().held || !rig.vm().in_use);
    rig.assert_protected();
    rig.refusal_at("g1");

    let (is_let_in, _proxy, guest) = open_through_new_proxy(&rig, "second", "vm/guest");
    assert!(is_let_in);
    write_and_close(guest);
    until("the disk is free", || rig.vm().attached_to.is_none());
}

#[test]
fn a_guest_returns_to_its_migration_s_source_although_its_proxy_was_restarted() {
    let rig = two_hosts(LONG_HOLD);
    let (_, proxy, _guest) = open_through_new_proxy(&rig, "first", "vm/guest");
    rig.run("disk migrate vm --to g2");
    let _destination = rig.open_at("g2").unwrap();
    drop(proxy);
    until("the gateway has seen the close", || rig.vm().held);

    let (is_let_in, ..) = open_through_new_proxy(&rig, "second", "vm/guest");

    assert!(is_let_in, "the guest was refused");
}

#[test]
fn a_migration_s_source_behind_a_proxy_stays_out_although_the_guest_comes_back_behind_another() {
    let rig = two_hosts(LONG_HOLD);
    let (_, proxy, _source) = open_through_new_proxy(&rig, "first", "vm/source");
    move_to_g2_and_name_g1(&rig);
    let (is_let_in, _proxy, back) = open_through_new_proxy(&rig, "second", "vm/back");
    assert!(is_let_in, "the guest was refused");
    write_and_close(back);

    drop(proxy);

    for export in ["vm/source", "vm"] {
        assert!(!open_through_new_proxy(&rig, "third", export).0, "the migration's source was let in");
        std::fs::remove_file(rig.dir().join("third")).unwrap();
    }
}

#[test]
fn a_guest_whose_proxy_has_ended_is_replaced_by_a_program_on_its_host_once_the_hold_is_over() {
    let rig = two_hosts(SHORT_HOLD);
    let (_, proxy, _guest) = open_through_new_proxy(&rig, "first", "vm/guest");
    drop(proxy);

    until("the hold is over", || !rig.vm().in_use);
    rig.open_at("g1").unwrap().write(0, &[2]).unwrap();
    until("the disk is free", || rig.vm().attached_to.is_none());
    assert!(!open_through_new_proxy(&rig, "second", "vm/guest").0, "the replaced guest was let in");
}

#[test]
fn clients_at_one_address_are_told_apart_by_the_names_that_they_give_themselves() {
    let rig = two_hosts(LONG_HOLD);
    let address = listen(&rig);
    let open =
        |export: &str| Client::open(&format!("nbd://{address}/{export}").parse().unwrap(), WAIT_TIMEOUT);
    let mut guest = open("vm/first-boot").unwrap();
    guest.write(0, &[1]).unwrap();
    for export in ["vm/another", "vm"] {
        assert!(open(export).is_err(), "a second program was let in");
    }

    rig.kill(&["g1"]).unwrap();
    rig.run("disk take-over vm --yes");
    rig.start_gateway("g1");
    for command in ["disk attach vm --to g1", "gateway readmit g1"] {
        rig.run(command);
        assert!(open("vm/first-boot").is_err(), "the replaced guest was let in");
        open("vm/second-boot").unwrap().write(0, &[3]).unwrap();
    }
}

/// Opens an export at g1 and hangs up without `NBD_CMD_DISC`, as a proxy does when it ends. Returns whether it was let in.
fn open_and_hang_up(rig: &Rig, export: &str) -> bool {
    let mut client = UnixStream::connect(rig.process("g1").socket).unwrap();
    client.write_all(&raw::export_name(export)).unwrap();
    let is_let_in = raw::try_await_export(&mut client).is_ok();
    if is_let_in {
        client.shutdown(Shutdown::Write).unwrap();
        raw::await_hang_up(&mut client);
    }
    is_let_in
}

/// The gateway lists its clients before it admits one, so the cluster then knows of each that has gone.
fn open_and_close(rig: &Rig, export: &str) {
    let mut client = UnixStream::connect(rig.process("g1").socket).unwrap();
    client.write_all(&raw::export_name(export)).unwrap();
    raw::await_export(&mut client);
    client.write_all(&raw::request(raw::DISCONNECT, 0, 0)).unwrap();
    raw::await_hang_up(&mut client);
}

fn rotate_snapshot(rig: &Rig) {
    rig.run("disk remove vm@nightly --yes");
    rig.run("disk snapshot vm nightly");
}

#[test]
fn a_reader_that_has_named_itself_gets_no_later_snapshot_after_its_proxy_has_hung_up() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm nightly");
    assert!(open_and_hang_up(&rig, "vm@nightly/running"));
    open_and_close(&rig, "vm@nightly/closed");
    open_and_close(&rig, "vm@nightly/last");

    rotate_snapshot(&rig);

    assert!(!open_and_hang_up(&rig, "vm@nightly/running"), "the reader got another snapshot");
    assert!(open_and_hang_up(&rig, "vm@nightly/closed"));
}

fn open_bitmap(rig: &Rig, export: &str) -> Result<Mapper, nbd::Error> {
    Mapper::open(&rig.process("g1").socket, export, Map::ChangedSince("nightly"))
}

#[test]
fn the_hold_for_a_killed_name_ends_although_its_gateway_has_restarted_since() {
    let rig = two_hosts(SHORT_HOLD);
    assert!(open_and_hang_up(&rig, "vm/killed"));
    until("the hold is over", || !rig.vm().in_use);
    rig.kill(&["g1"]).unwrap();
    rig.start_gateway("g1");

    rig.open_at("g2").unwrap().write(0, &[3]).unwrap();

    assert!(!open_and_hang_up(&rig, "vm/killed"), "the client got a disk that has changed");
}

#[test]
fn a_reconnection_that_is_refused_for_its_dirty_bitmap_releases_no_disk() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm nightly");
    let _lost = open_bitmap(&rig, "vm/backup").unwrap();
    rig.kill(&["g1"]).unwrap();
    rig.start_gateway("g1");
    rig.run("disk remove vm@nightly --yes");

    assert!(open_bitmap(&rig, "vm/backup").is_err());

    rig.refusal_at("g2");
}

#[test]
fn a_first_open_that_is_refused_for_its_dirty_bitmap_holds_no_disk() {
    let rig = two_hosts(LONG_HOLD);
    assert!(open_bitmap(&rig, "vm/backup").is_err());
    until("the disk is free", || rig.vm().attached_to.is_none());
}

#[test]
fn a_client_that_reconnects_gets_no_dirty_bitmap_of_a_later_snapshot_of_the_same_name() {
    for restarts in [false, true] {
        let rig = two_hosts(LONG_HOLD);
        let lose_connections = || {
            if restarts {
                rig.kill(&["g1"]).unwrap();
                rig.start_gateway("g1");
            }
        };
        rig.run("disk snapshot vm nightly");
        let first = open_bitmap(&rig, "vm/backup").unwrap();
        lose_connections();
        let second = open_bitmap(&rig, "vm/backup").expect("the snapshot is the same");
        lose_connections();

        rotate_snapshot(&rig);

        let refusal = open_bitmap(&rig, "vm/backup").err().expect("the bitmap has another base");
        assert!(refusal.to_string().contains("start a new client"), "{refusal}");
        drop((first, second));
        rig.run("disk take-over vm --yes");
        rig.run("gateway readmit g1");
        open_bitmap(&rig, "vm/next-backup").unwrap();
    }
}

#[test]
fn a_client_whose_other_connection_is_back_first_gets_no_dirty_bitmap_of_a_later_snapshot() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm nightly");
    let _lost = (rig.open_disk_at("g1", "vm/backup").unwrap(), open_bitmap(&rig, "vm/backup").unwrap());
    rig.kill(&["g1"]).unwrap();
    rig.start_gateway("g1");
    rotate_snapshot(&rig);

    let data = rig.open_disk_at("g1", "vm/backup").unwrap();

    let refusal = open_bitmap(&rig, "vm/backup").err().expect("the bitmap has another base");
    assert!(refusal.to_string().contains("start a new client"), "{refusal}");
    drop(data);
    open_bitmap(&rig, "vm/next-backup").unwrap();
}

#[test]
fn a_client_that_has_closed_its_other_connection_gets_no_dirty_bitmap_of_a_later_snapshot() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm nightly");
    let _lost = (rig.open_disk_at("g1", "vm/backup").unwrap(), open_bitmap(&rig, "vm/backup").unwrap());
    rig.kill(&["g1"]).unwrap();
    rig.start_gateway("g1");
    rotate_snapshot(&rig);

    drop(rig.open_disk_at("g1", "vm/backup").unwrap());
    until("the disk is released", || !rig.vm().in_use);

    assert!(open_bitmap(&rig, "vm/backup").is_err(), "the bitmap has another base");
}

#[test]
fn readers_that_were_killed_get_no_later_snapshot_and_leave_no_room_until_their_host_is_readmitted() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm nightly");
    let exports = Vec::from_iter((0..ExportStatus::MAX_NAMES).map(|it| format!("vm@nightly/reader-{it}")));
    for export in &exports {
        assert!(open_and_hang_up(&rig, export), "{export}");
    }

    rotate_snapshot(&rig);
    let refusal = rig.open_disk_at("g1", "vm@nightly/new").err().expect("the names have no bound");
    rig.open_disk_at("g1", "vm@nightly").unwrap();
    rig.run(refusal.split('`').nth(1).and_then(|line| line.strip_prefix("paddock ")).expect(&refusal));
    assert!(open_and_hang_up(&rig, "vm@nightly/new"));

    thread::scope(|scope| {
        for export in &exports {
            scope.spawn(|| assert!(!open_and_hang_up(&rig, export), "the reader got another snapshot"));
        }
    });
}

#[test]
fn a_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run() {
    let rig = two_hosts(LONG_HOLD);
    let replaced = QemuIo::open(&rig, "g1", "vm", SHORT_RECONNECT);
    rig.run("disk take-over vm --yes");
    let _successor = rig.open_at("g2").unwrap();
    assert_awaits_replaced_guest(&rig.attempt("disk migrate vm --to n1"));
    rig.run("gateway readmit g1");
    assert_awaits_replaced_guest(&rig.attempt("disk migrate vm --to n1"));

    drop(replaced);
    rig.run("disk migrate vm --to n1");
}

#[test]
fn a_guest_whose_predecessor_s_host_has_died_migrates_if_its_own_host_is_named() {
    let rig = two_hosts(LONG_HOLD);
    let _replaced = QemuIo::open(&rig, "g1", "vm", SHORT_RECONNECT);
    rig.kill(&["g1"]).unwrap();
    rig.run("disk take-over vm --yes");
    let _successor = rig.open_at("g2").unwrap();

    for migrate in ["disk migrate vm --to n1", "attachment create vm --host n1 --standby"] {
        assert_awaits_replaced_guest(&rig.attempt(migrate));
        let refusal = complaint_of(&mut rig.command(&format!("{migrate} --from g1")));
        assert!(refusal.contains("from g1, which does not have it"), "{refusal}");

        for _ in 0..2 {
            rig.run(&format!("{migrate} --from g2"));
        }
        assert_eq!(rig.vm().migrating_to.as_deref(), Some("n1"));
        rig.run("disk migrate vm --cancel");
    }
}

#[test]
fn a_replaced_guest_beside_its_successor_gets_in_neither_by_force_nor_by_a_migration_from_their_host() {
    let rig = two_hosts(LONG_HOLD);
    let mut replaced = QemuIo::open(&rig, "g1", "vm", SHORT_RECONNECT);
    rig.kill(&["g1"]).unwrap();
    rig.run("disk take-over vm --yes");
    rig.start_gateway("g1");

    rig.run("gateway readmit g1 --force");

    assert_fails(&mut replaced, "write -q 0 4k");
    let _successor = rig.open_at("g1").unwrap();
    assert_awaits_replaced_guest(&rig.attempt("disk migrate vm --to g2 --from g1"));
}

#[test]
fn a_standby_token_begins_no_migration_while_a_guest_that_has_lost_the_disk_may_run() {
    let rig = two_hosts(LONG_HOLD);
    let replaced = QemuIo::open(&rig, "g1", "vm", SHORT_RECONNECT);
    rig.run("disk take-over vm --yes");
    let successor = rig.issue("vm --host g2 --standby");
    crate::tokens::open(&successor).unwrap().write(0, &[2]).unwrap();
    assert_eq!(rig.issue("vm --host g2 --standby").uri, successor.uri);

    assert_awaits_replaced_guest(&rig.attempt("attachment create vm --host n1 --standby"));

    drop(replaced);
    rig.run("gateway readmit g1 --force");
    let standby = rig.issue("vm --host n1 --standby");
    assert_eq!(rig.vm().migrating_to.as_deref(), Some("n1"));
    assert_eq!(rig.issue("vm --host n1 --standby").uri, standby.uri);
}

#[test]
fn a_disk_is_not_migrated_while_a_guest_that_has_lost_its_token_may_run() {
    let rig = two_hosts(LONG_HOLD);
    let token = rig.issue("vm --host g1");
    let _replaced = QemuIo::open(&rig, "g1", &token.export, SHORT_RECONNECT);
    rig.withdraw(&token);
    let _successor = rig.open_at("g2").unwrap();

    assert_awaits_replaced_guest(&rig.attempt("disk migrate vm --to n1"));
    rig.run("disk migrate vm --to n1 --from g2");
}

#[test]
fn a_disk_is_not_migrated_while_a_guest_that_has_lost_its_token_to_a_standby_may_run() {
    let rig = two_hosts(LONG_HOLD);
    let _replaced = QemuIo::open(&rig, "g1", &rig.issue("vm --host g1").export, SHORT_RECONNECT);
    rig.issue("vm --host g2 --standby");
    rig.run("disk take-over vm --yes");

    assert_awaits_replaced_guest(&rig.attempt("disk migrate vm --to n1"));
}

#[test]
fn a_renamed_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run() {
    let rig = two_hosts(LONG_HOLD);
    let _replaced = QemuIo::open(&rig, "g1", "vm", SHORT_RECONNECT);
    rig.run("disk take-over vm --yes");
    rig.run("disk rename vm new");
    let _successor = rig.open_disk_at("g2", "new").unwrap();

    assert_awaits_replaced_guest(&rig.attempt("disk migrate new --to n1"));
}

#[track_caller]
pub(crate) fn assert_awaits_replaced_guest(answer: &std::process::Output) {
    assert!(!answer.status.success(), "the migration has begun");
    let said = String::from_utf8_lossy(&answer.stderr);
    assert!(answer.status.code() == Some(6) && said.contains("may still run on g1"), "{said}");
}

#[test]
fn no_readmission_lets_a_process_in_that_still_has_its_old_connection() {
    let rig = two_hosts(LONG_HOLD);
    let _old_connection = rig.open_at("g1").unwrap();
    rig.run("disk take-over vm --yes");
    rig.run("gateway readmit g1 --disk vm --force");
    assert!(rig.refusal_at("g1").contains("may not reconnect"));
}

#[test]
fn a_destination_gets_the_disk_when_its_source_closes_or_is_evicted_and_can_then_be_taken_over() {
    let rig = two_hosts(LONG_HOLD);
    for is_taken in [false, true] {
        let source = rig.open_at("g1").unwrap();
        rig.run("disk migrate vm --from g1 --to g2");
        let mut destination = QemuIo::open(&rig, "g2", "vm", SHORT_RECONNECT);
        if is_taken {
            rig.run("gateway evict g1 --yes");
        } else {
            drop(source);
        }
        until("the disk has moved", || rig.vm().attached_to.as_deref() == Some("g2"));
        assert_eq!(rig.attempt("disk migrate vm --cancel").status.code(), Some(6));
        destination.run("read -q 0 4k");

        rig.run("disk take-over vm --yes");
        rig.open_at("n1").unwrap().write(0, &[1]).unwrap();
        assert_fails(&mut destination, "write -q 0 4k");
        rig.run("gateway readmit g2");
    }
}

#[test]
fn a_host_that_was_taken_over_or_evicted_repeats_no_write_until_an_admin_readmits_it() {
    let rig = two_hosts(LONG_HOLD);
    for command in ["disk take-over vm --yes", "gateway evict g1 --yes", "gateway evict g1 --force --yes"] {
        let mut old_guest = QemuIo::open(&rig, "g1", "vm", SHORT_RECONNECT);
        rig.pause(&["g1"]).unwrap();
        old_guest.begin("write -q -P 1 0 4k");
        rig.run(command);
        rig.open_at("g2").unwrap().write(0, &[2]).unwrap();
        until("the new guest has closed", || !rig.vm().in_use);

        rig.kill(&["g1"]).unwrap();
        rig.start_gateway("g1");
        assert!(old_guest.complaint().contains("failed"));
        assert_fails(&mut old_guest, "write -q -P 1 0 4k");
        assert_eq!(rig.open_at("g2").unwrap().read(0, 1).unwrap(), [2]);
        assert_eq!(rig.vm().barred_hosts, ["g1"]);
        assert!(rig.status().exceptions.iter().any(|exception| exception.code == "HOSTS_BARRED"));

        drop(old_guest);
        let refusal = rig.refusal_at("g1");
        let readmit =
            refusal.split('`').nth(1).and_then(|line| line.strip_prefix("paddock ")).expect(&refusal);
        assert!(rig.json::<Gateway>(readmit).barred_from.is_empty());
        assert_eq!(rig.open_at("g1").unwrap().read(0, 1).unwrap(), [2]);
    }
}

#[test]
fn once_the_hold_is_over_a_guest_either_carries_on_or_gets_an_error() {
    let takings: [fn(&Rig); 3] = [
        |rig| rig.open_at("g2").unwrap().write(0, &[2]).unwrap(),
        |rig| _ = rig.run("disk roll-back vm@before --yes"),
        |rig| {
            for command in ["disk remove vm@before --yes", "disk remove vm --yes", "disk create vm 16M"] {
                rig.run(command);
            }
        },
    ];
    let rig = two_hosts(SHORT_HOLD);
    rig.run("disk snapshot vm before");
    let outlast_the_hold = || {
        rig.stop(&["g1"]).unwrap();
        until("the hold is over", || !rig.vm().in_use);
    };
    for take in takings {
        let mut guest = QemuIo::open(&rig, "g1", "vm", SHORT_RECONNECT);
        guest.run("write -q -P 1 0 4k");
        outlast_the_hold();
        rig.start_gateway("g1");
        guest.run("read -q -P 1 0 4k");

        outlast_the_hold();
        take(&rig);
        until("nobody has the disk", || !rig.vm().in_use);
        rig.start_gateway("g1");
        assert_fails(&mut guest, "read -q 0 4k");
        drop(guest);
        rig.run("gateway readmit g1");
    }
}

#[test]
fn a_guest_whose_disk_was_removed_by_force_never_reconnects_to_the_next_of_that_name() {
    let rig = two_hosts(LONG_HOLD);
    let mut old_guest = QemuIo::open(&rig, "g1", "vm", SHORT_RECONNECT);
    rig.run("disk remove vm --force --yes");
    rig.run("disk create vm 16M");
    let mut new_guest = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    new_guest.run("write -q -P 2 0 4k");

    rig.kill(&["g1"]).unwrap();
    rig.start_gateway("g1");
    assert_fails(&mut old_guest, "write -q -P 1 0 4k");
    new_guest.run("read -q -P 2 0 4k");
}

#[test]
fn a_reader_of_a_snapshot_survives_a_restart_but_never_reconnects_to_the_next_of_that_name() {
    let rig = two_hosts(LONG_HOLD);
    let mut guest = rig.open_at("g2").unwrap();
    guest.write(0, &[1]).unwrap();
    rig.run("disk snapshot vm nightly");
    let mut backup = QemuIo::open(&rig, "g1", "vm@nightly", SHORT_RECONNECT);
    rig.kill(&["g1"]).unwrap();
    rig.start_gateway("g1");
    backup.run("read -q -P 1 0 1");

    rig.kill(&["g1"]).unwrap();
    rig.run("disk remove vm@nightly --yes");
    guest.write(0, &[2]).unwrap();
    rig.run("disk snapshot vm nightly");
    rig.start_gateway("g1");
    assert_fails(&mut backup, "read -q 0 1");
    QemuIo::open(&rig, "g1", "vm@nightly", SHORT_RECONNECT).run("read -q -P 2 0 1");
}

#[test]
fn a_destination_that_only_reads_leaves_the_disk_with_a_source_that_restarts() {
    let rig = two_hosts(SHORT_HOLD);
    let mut guest = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    guest.run("write -q -P 1 0 4k");
    rig.run("disk migrate vm --to g2");
    rig.stop(&["g1"]).unwrap();
    until("the hold is over", || !rig.vm().in_use);

    let mut destination = QemuIo::open(&rig, "g2", "vm", SHORT_RECONNECT);
    destination.run("read -q -P 1 0 4k");
    rig.run("disk migrate vm --cancel");
    assert_fails(&mut destination, "write -q -P 9 0 4k");
    rig.start_gateway("g1");
    guest.run("read -q -P 1 0 4k");
    guest.run("write -q -P 2 0 4k");
}

#[test]
fn a_migration_s_source_cannot_reconnect_and_write_but_the_guest_can_come_back() {
    let rig = two_hosts(LONG_HOLD);
    let mut source = QemuIo::open(&rig, "g1", "vm", SHORT_RECONNECT);
    rig.run("disk migrate vm --to g2");
    let mut destination = QemuIo::open(&rig, "g2", "vm", LONG_RECONNECT);
    destination.run("write -q -P 2 0 4k");
    assert_eq!(rig.attempt("disk migrate vm --cancel").status.code(), Some(6));

    rig.run("disk migrate vm --to g1");
    rig.kill(&["g1"]).unwrap();
    rig.start_gateway("g1");
    assert_fails(&mut source, "write -q -P 1 0 4k");
    let mut back = QemuIo::open(&rig, "g1", "vm", LONG_RECONNECT);
    back.run("read -q -P 2 0 4k");

    // The guest has written nothing since it came back, so only the end of its last source shows that it has moved.
    assert_eq!(rig.attempt("disk migrate vm --finish").status.code(), Some(6));
    drop(destination);
    assert_eq!(rig.json::<Disk>("disk migrate vm --finish").attached_to.as_deref(), Some("g1"));
    assert!(rig.vm().in_use && rig.refusal_at("g2").contains("in use on gateway g1"));
    back.run("write -q -P 3 0 4k");
}

#[test]
fn a_migration_s_source_cannot_come_back_on_a_second_connection_until_its_first_has_closed() {
    let rig = two_hosts(LONG_HOLD);
    let source = rig.open_at("g1").unwrap();
    rig.run("disk migrate vm --to g2");
    rig.open_at("g2").unwrap().write(0, &[2]).unwrap();
    until("the destination has closed", || !rig.vm().in_use);
    assert!(rig.refusal_at("g1").contains("may not reconnect"));

    drop(source);
    assert_eq!(rig.open_at("g1").unwrap().read(0, 1).unwrap(), [2]);
}

#[test]
fn a_tcp_connection_that_is_reset_holds_its_disk_and_one_that_is_closed_releases_it() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm before");
    let address = listen(&rig);
    let uri: Uri = format!("nbd://{address}/vm/guest").parse().unwrap();

    let mut connection = TcpStream::connect(&address).unwrap();
    connection.write_all(&raw::export_name("vm/guest")).unwrap();
    raw::await_export(&mut connection);
    rustix::net::sockopt::set_socket_linger(&connection, Some(Duration::ZERO)).unwrap();
    drop(connection);
    until("the disk is held", || rig.vm().held);
    rig.assert_protected();

    Client::open(&uri, WAIT_TIMEOUT).unwrap().write(0, &[1]).unwrap();
    assert_eq!(rig.open_at("g2").unwrap().read(0, 1).unwrap(), [1]);
}

#[test]
fn a_guest_that_ends_with_a_read_stalled_releases_its_disk() {
    let rig = Rig::with(&Options { nodes: 6, ..rig::options() });
    rig.run("disk create vm 4M");
    let mut guest = rig.client("vm");
    guest.write(0, &[1]).unwrap();
    rig.settle();
    let replicas = rig.replicas("vm", 0);
    rig.pause(&[&replicas[0], &replicas[1]]).unwrap();
    guest.timeout = Duration::from_millis(200);
    assert!(guest.read(0, 1).is_err());

    drop(guest);
    until("the disk is released", || !rig.vm().in_use);
}

#[test]
fn a_tcp_connection_that_ends_without_a_word_from_its_client_holds_its_disk() {
    let rig = two_hosts(LONG_HOLD);
    rig.run("disk snapshot vm before");
    let mut tunnel = TcpStream::connect(listen(&rig)).unwrap();
    tunnel.write_all(&raw::export_name("vm/guest")).unwrap();
    raw::await_export(&mut tunnel);

    drop(tunnel);

    until("the gateway has seen the close", || rig.vm().held || !rig.vm().in_use);
    rig.assert_protected();
}

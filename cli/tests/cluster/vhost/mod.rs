//! The parts of vhost-user-blk that a guest does not exercise: the dirty page log, and hostile hypervisors.

mod bridge;
mod guests;
mod hypervisor;
mod migrations;
mod resets;

use std::fs::{self, File};
use std::io::Write;
use std::net::Shutdown;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub(crate) use self::bridge::bridge;
use paddock_admin_types::Disk;
use paddock_known_issue::expect_failure;
use paddock_load::{Client, Disks, Uri};
use rustix::process::Pid;

use self::hypervisor::Hypervisor;
use crate::nbd::qemu_io::QemuIo;
use crate::nbd::raw::await_hang_up;
use crate::nbd::script::Script;
use crate::nbd::threads::stream_on_second_thread;
use crate::nbd::{reconfigure_gateway, small_cluster};
use crate::rig::{Rig, WAIT_TIMEOUT, keeps_writing, steady, until, without_descriptors};

#[test]
fn a_migrating_hypervisor_is_told_of_every_page_that_a_read_has_changed() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");

    let mut hypervisor = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    let log = hypervisor.start_log();
    hypervisor.queue(false);
    hypervisor.kick();
    until("the pages of the ring, the status and the data are marked", || {
        let mut bits = [0; 8];
        log.read_exact_at(&mut bits, 0).unwrap();
        u64::from_le_bytes(bits) == 1 << 0 | 1 << 2 | 1 << 16
    });
}

#[test]
fn a_hypervisor_that_counts_the_configuration_from_offset_256_sees_the_disk_s_size() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");

    let mut hypervisor = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));

    assert_eq!([0, 256].map(|offset| hypervisor.configuration_at(offset) * 512), [64 << 20; 2]);
}

#[test]
fn a_hypervisor_that_makes_its_interrupts_block_does_not_hang_the_gateway() {
    let rig = small_cluster(1);
    let (mut hypervisor, _) = block_an_interrupt(&rig);

    rustix::io::read(&hypervisor.call, &mut [0; 8]).unwrap();
    hypervisor.reconnect(&rig.vhost_socket("g1", "vm")).unwrap();
}

#[test]
fn a_hypervisor_that_makes_its_interrupts_block_does_not_hold_up_its_worker_s_thread() {
    let (_, held) = block_an_interrupt(&small_cluster(1));
    expect_failure("it was held", || assert!(held < Duration::from_millis(50), "it was held for {held:?}"));
}

/// Returns once the gateway has hung up, with the time that this took.
fn block_an_interrupt(rig: &Rig) -> (Hypervisor, Duration) {
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 4M");
    let mut hypervisor = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    // The gateway shares this flag, and an event file takes no more than this.
    rustix::io::read(&hypervisor.call, &mut [0; 8]).unwrap();
    hypervisor.call.write_all(&(u64::MAX - 1).to_ne_bytes()).unwrap();
    rustix::io::ioctl_fionbio(&hypervisor.call, false).unwrap();

    let began = std::time::Instant::now();
    hypervisor.queue(false);
    hypervisor.kick();
    hypervisor.await_success();
    await_hang_up(&mut hypervisor.stream);
    (hypervisor, began.elapsed())
}

#[test]
fn as_root_a_hypervisor_that_passes_a_file_which_never_answers_does_not_hang_the_gateway() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 4M");
    rig.run("disk create other 4M");
    let mut hypervisor = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    let (file, _file_system) = crate::faults::drives::fuse::silent_file(&rig.dir().join("silent"));

    hypervisor.give_call(&file);

    hypervisor.stream.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    let is_silent =
        hypervisor.await_turn().is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock);
    assert!(!is_silent, "the worker hangs");
    await_hang_up(&mut hypervisor.stream);
    rig.client("other").write(0, &[1]).unwrap();
}

#[test]
fn as_root_a_gateway_that_was_passed_a_file_which_never_answers_ends_whole() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 4M");
    let mut hypervisor = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    let (file, _file_system) = crate::faults::drives::fuse::silent_file(&rig.dir().join("silent"));
    hypervisor.give_call(&file);
    await_hang_up(&mut hypervisor.stream);
    let gateway = rig.process("g1");

    crate::rig::send_signal(Pid::from_raw(gateway.pid.unwrap()).unwrap(), rustix::process::Signal::KILL);

    until("the gateway's sockets are free", || UnixStream::connect(&gateway.socket).is_err());
    let threads =
        fs::read_dir(format!("/proc/{}/task", gateway.pid.unwrap())).into_iter().flatten().flatten();
    let mut names = threads.filter_map(|it| fs::read_to_string(it.path().join("comm")).ok());
    let is_stuck = names.any(|name| name.starts_with("vhost-screen"));
    paddock_known_issue::expect_failure("is left", || assert!(!is_stuck, "a thread is left"));
}

/// The gateway has noted in it how many queues there are, before it had the log.
#[test]
fn a_migrating_hypervisor_is_told_of_the_page_of_a_queue_that_was_never_used() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");

    let mut hypervisor = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    let log = hypervisor.start_log();
    hypervisor.stop_queue(1);

    let mut bits = [0; 8];
    log.read_exact_at(&mut bits, 0).unwrap();
    assert_eq!(u64::from_le_bytes(bits), 1 << 1);
}

#[test]
fn a_hypervisor_that_is_refused_and_lives_on_does_not_keep_the_disk() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let mut guest = QemuIo::open(&rig, "g1", "vm", 3);
    guest.run("write -q 0 4k");

    await_hang_up(&mut UnixStream::connect(rig.vhost_socket("g1", "vm")).unwrap());
    drop(guest);
    until("the disk is free", || rig.json::<Disk>("disk info vm").attached_to.is_none());
}

/// As QEMU's `yank` does. Returns once the gateway has seen it.
fn shut_socket(hypervisor: &mut Hypervisor) {
    hypervisor.stream.shutdown(Shutdown::Write).unwrap();
    await_hang_up(&mut hypervisor.stream);
}

#[test]
fn a_hypervisor_that_shuts_its_socket_and_lives_on_keeps_its_disk() {
    let rig = small_cluster(2);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let socket = rig.vhost_socket("g1", "vm");
    let mut hypervisor = Hypervisor::connect(&socket);

    shut_socket(&mut hypervisor);

    let elsewhere = Client::open(&Uri::unix(rig.process("g2").socket, "vm"), WAIT_TIMEOUT);
    assert!(elsewhere.is_err(), "another host has got the disk");
    hypervisor.reconnect(&socket).unwrap();
}

#[test]
fn a_paused_hypervisor_that_shuts_its_socket_keeps_its_token_to_itself() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let issued = rig.issue("vm --host g1");
    let socket = rig.token_socket("g1", &issued.export);
    let mut hypervisor = Hypervisor::connect(&socket);
    hypervisor.stop_queues();

    shut_socket(&mut hypervisor);

    assert!(!Script::start("qemu-kvm", &[]).opens(&rig, "g1", &issued.export), "a second VM has the token");
    hypervisor.reconnect(&socket).unwrap();
}

#[test]
fn a_replaced_hypervisor_that_has_shut_its_socket_stays_out_when_its_host_is_readmitted() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let socket = rig.vhost_socket("g1", "vm");
    let mut hypervisor = Hypervisor::connect(&socket);
    rig.run("disk take-over vm --yes");

    shut_socket(&mut hypervisor);
    rig.run("gateway readmit g1");

    assert!(hypervisor.reconnect(&socket).is_err(), "the replaced guest was let in");
}

#[test]
fn a_new_token_gets_its_socket_after_a_restart_beside_another_socket() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    rig.vhost_socket("g1", "other");
    rig.stop(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    rig.await_service().unwrap();
    rig.client("vm").write(0, &[1]).unwrap();

    Hypervisor::connect(&rig.token_socket("g1", &rig.issue("vm --host g1").export));
}

#[test]
fn a_restarted_gateway_lets_go_of_the_memory_of_a_vm_that_has_left() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 4M");
    let guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    rig.restart(&["g1"]).unwrap();
    let descriptors = format!("/proc/{}/fd", rig.process("g1").pid.unwrap());
    let has_memory = || {
        let mut files = fs::read_dir(&descriptors).unwrap().flatten().flat_map(|it| fs::read_link(it.path()));
        files.any(|it| it.to_string_lossy().starts_with("/memfd:guest"))
    };
    assert!(has_memory());

    drop(guest);

    until("the memory is closed", || !has_memory());
}

#[test]
fn a_token_of_a_disk_with_the_longest_name_gets_a_socket_that_can_be_reached() {
    let (rig, name) = (small_cluster(1), "x".repeat(128));
    rig.offer_vhost("g1", "");
    rig.run(&format!("disk create {name} 4M"));
    let issued = rig.issue(&format!("{name} --host g1"));

    let mut hypervisor = Hypervisor::connect(&rig.token_socket("g1", &issued.export[name.len()..]));

    hypervisor.queue(true);
    hypervisor.kick();
    hypervisor.await_success();
}

/// To that gateway, a VM that has ended looks just like one that has shut its socket and will reconnect.
#[test]
fn a_gateway_that_sees_no_process_demands_a_token_with_which_a_vm_migrates_back() {
    let rig = small_cluster(2);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let (socket, process) = (rig.vhost_socket("g1", "vm"), rig.process("g1"));
    let _gateway = rig.restart_in_a_container("g1");
    let witness = rig.vhost_socket("g1", "witness");
    until("the gateway has its sockets", || UnixStream::connect(&witness).is_ok());
    await_hang_up(&mut UnixStream::connect(&socket).unwrap());
    let refusal = Client::open(&Uri::unix(&process.socket, "vm"), WAIT_TIMEOUT).err().expect("it was let in");
    assert!(refusal.to_string().contains("cannot see its process"), "{refusal}");
    let first = rig.token_socket("g1", &rig.issue("vm --host g1").export);
    let mut hypervisor = Hypervisor::connect(&first);
    rig.run("disk migrate vm --to g2");
    let mut moved = Client::open(&Uri::unix(rig.process("g2").socket, "vm"), WAIT_TIMEOUT).unwrap();
    moved.write(0, &[1]).unwrap();
    shut_socket(&mut hypervisor);

    let second = rig.token_socket("g1", &rig.issue("vm --host g1 --standby").export);

    until("the old VM's socket has gone", || !first.exists());
    hypervisor.reconnect(&second).unwrap();
}

/// QEMU tries again every second, and its guest stands still until the gateway has answered or hung up.
#[test]
fn a_hypervisor_that_was_refused_does_not_wait_for_its_next_refusal_and_is_served_nothing() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 64M");
    let socket = rig.vhost_socket("g1", "vm");
    let mut hypervisor = Hypervisor::connect(&socket);
    rig.run("disk take-over vm --yes");
    shut_socket(&mut hypervisor);
    assert!(hypervisor.reconnect(&socket).is_err());
    hypervisor.queue(true);
    hypervisor.kick();

    hypervisor.stream = UnixStream::connect(&socket).unwrap();
    hypervisor.stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    hypervisor.start_queues().unwrap();

    await_hang_up(&mut hypervisor.stream);
    assert_eq!(hypervisor.bytes_at(hypervisor::USED + 2, 1), [0], "its write was answered");
}

#[test]
fn a_socket_that_is_asked_for_while_the_gateway_is_out_of_descriptors_appears_afterwards() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.vhost_socket("g1", "earlier");
    let gateway = rig.process("g1");

    without_descriptors(Pid::from_raw(gateway.pid.unwrap()).unwrap(), || {
        File::create(rig.dir().join("g1.vhost/vm")).unwrap();
        until("the gateway has failed", || {
            fs::read_to_string(&gateway.log).unwrap().contains("g1.vhost: Too many open files")
        });
    });
    rig.vhost_socket("g1", "vm");
}

/// That is how tools for configuration make a file.
#[test]
fn a_file_that_is_renamed_into_the_folder_becomes_a_socket() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.vhost_socket("g1", "earlier");
    let draft = rig.dir().join("draft");
    File::create(&draft).unwrap();

    fs::rename(draft, rig.dir().join("g1.vhost/vm")).unwrap();

    rig.vhost_socket("g1", "vm");
}

#[test]
fn a_hypervisor_that_abuses_vhost_user_holds_up_no_other_disk() {
    harms_nobody(|socket| {
        let message = |request: u32, length: u32| [request, 1, length].map(u32::to_ne_bytes).concat();
        let send = |bytes: &[u8]| {
            let mut stream = UnixStream::connect(socket).unwrap();
            stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
            // It may be cut off before it has finished.
            let _ = stream.write_all(bytes);
            stream
        };
        let unfinished = vec![send(&message(1, 0)[..5]), send(&message(2, 8))];
        // Far more questions than a socket has space for answers.
        await_hang_up(&mut send(&message(1, 0).repeat(1 << 20)));
        await_hang_up(&mut send(&[0xff; 8192]));
        unfinished
    });
}

#[test]
fn a_hypervisor_that_takes_its_memory_away_loses_its_device_and_harms_nobody() {
    harms_nobody(|socket| {
        // First only the data of a write is gone, and then its queue as well.
        for left_bytes in [hypervisor::DATA, 0] {
            let mut hypervisor = Hypervisor::connect(socket);
            hypervisor.queue(true);
            hypervisor.memory.set_len(left_bytes).unwrap();
            hypervisor.kick();
            await_hang_up(&mut hypervisor.stream);
        }
    });
}

#[test]
fn so_does_one_whose_worker_has_changed_threads_since_it_shared_the_memory() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "workers = 2");
    rig.run("disk create evil 64M");
    rig.run("disk create stream 64M");
    // The workers get the disks in turn.
    let mut hypervisor = Hypervisor::connect(&rig.vhost_socket("g1", "evil"));
    let (mut quiet, mut stream) = (rig.filled_disks(1), Disks::blank([rig.uri("stream")]));
    let _beside = quiet.start(&steady()).unwrap();
    let load = stream_on_second_thread(&rig, &mut stream);

    hypervisor.queue(true);
    hypervisor.memory.set_len(hypervisor::DATA).unwrap();
    hypervisor.kick();

    await_hang_up(&mut hypervisor.stream);
    keeps_writing(&load);
}

/// Neither the abused disk nor another on the same worker suffers. What `abuse` returns is kept to the end.
#[track_caller]
fn harms_nobody<T>(abuse: impl FnOnce(&Path) -> T) {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "workers = 1");
    let mut bystander = rig.filled_disks(1);
    let load = bystander.start(&steady()).unwrap();
    rig.run("disk create evil 64M");
    rig.client("evil").write(0, &[7; 512]).unwrap();

    let _kept = abuse(&rig.vhost_socket("g1", "evil"));

    keeps_writing(&load);
    load.stop().assert_clean();
    assert_eq!(rig.reader("evil").read(0, 512).unwrap(), [7; 512]);
}

impl Rig {
    /// Restarts the gateway with a folder for vhost-user-blk, and these other lines in its `[nbd]` table.
    pub(crate) fn offer_vhost(&self, gateway: &str, lines: &str) {
        let folder = self.dir().join(format!("{gateway}.vhost"));
        reconfigure_gateway(self, gateway, &format!("vhost_folder = '{}'\n{lines}", folder.display()));
    }

    /// The socket that the gateway makes for a token's export.
    pub(crate) fn token_socket(&self, gateway: &str, export: &str) -> PathBuf {
        let socket = self.dir().join(format!("{gateway}.vhost/{export}"));
        until("the token has a socket", || socket.exists());
        socket
    }

    pub(crate) fn vhost_socket(&self, gateway: &str, disk: &str) -> PathBuf {
        let socket = self.dir().join(format!("{gateway}.vhost/{disk}"));
        if !socket.exists() {
            File::create(&socket).unwrap();
        }
        until("the file has become a socket", || !socket.is_file());
        socket
    }
}

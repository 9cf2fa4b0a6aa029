//! The NVMe/TCP target under a native host. `cargo xtask platforms` tests it under Linux's own driver.

use std::io::Write;
use std::net::TcpStream;
use std::thread;

use paddock_admin_types::{DiskAttachment, IssuedAttachment, Location};
use paddock_dev::Options;
use paddock_nvme_client::{Command, Controller, Error, Queue};
use rustix::thread::{Uid, set_thread_uid};

use crate::ownership::assert_awaits_replaced_guest;
use crate::rig::{self, Rig, until};

const MIB: u64 = 1 << 20;
const NAMESPACE: u32 = 0;
const ACTIVE_NAMESPACES: u32 = 2;
const NAMESPACE_NAMES: u32 = 3;

const DO_NOT_RETRY: u16 = 0x4000;
const DENIED: u16 = DO_NOT_RETRY | 0x15;
const INVALID_CONNECT: u16 = 0x182;

fn attached() -> (Rig, IssuedAttachment) {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    rig.run("disk create vm 128M");
    let issued = rig.issue("vm --host g1 --label kernel");
    (rig, issued)
}

fn connect(issued: &IssuedAttachment) -> Controller {
    until("the gateway listens", || TcpStream::connect(&issued.portal).is_ok());
    Controller::connect(&issued.portal, &issued.nqn).unwrap()
}

/// A token's further controller needs an operator's word.
fn connect_beside(rig: &Rig, issued: &IssuedAttachment) -> Controller {
    rig.run("disk admit vm");
    connect(issued)
}

#[track_caller]
fn fetch(queue: &mut Queue, command: &Command<'_>) -> Vec<u8> {
    queue.call(command).unwrap();
    queue.data.clone()
}

#[track_caller]
fn status_of<T>(result: Result<T, Error>) -> u16 {
    match result.map(drop) {
        Err(Error::Status(status)) => status,
        other => panic!("{other:?}"),
    }
}

#[test]
fn what_a_host_writes_zeroes_and_deallocates_is_what_nbd_reads() {
    let (rig, issued) = attached();
    let mut host = connect(&issued);
    for offset in [0, 100 * MIB] {
        host.io.call(&Command::write(offset, &[7; 1 << 20])).unwrap();
    }
    host.io.call(&Command::write_zeroes(512, 1024)).unwrap();
    // The last range is padding, which the command does not count.
    let ranges = [(2048, 512), (0, 0), (3072, 100 << 20), (0, 512)];
    host.io.call(&Command::deallocate(&ranges).with(10, 2)).unwrap();

    let mut reader = rig.reader("vm");
    for (offset, sectors) in [(0, [7, 0, 0, 7, 0, 7, 0, 0]), (100 * MIB, [0, 0, 0, 0, 0, 0, 7, 7])] {
        let expected = sectors.map(|byte| [byte; 512]).concat();
        assert!(fetch(&mut host.io, &Command::read(offset, 4096)) == expected);
        assert!(reader.read(offset, 4096).unwrap() == expected);
    }
}

#[test]
fn the_gateway_tells_its_host_whether_a_token_is_for_a_disk() {
    let (rig, issued) = attached();
    connect(&issued);
    let token = issued.attachment.token.as_ref().unwrap();
    let check = |export| paddock_mapper::check_export(token, export, issued.portal.parse().unwrap());

    check("vm").unwrap();
    assert!(matches!(check("scratch"), Err(paddock_mapper::Error::OtherExport(_))));
    rig.withdraw(&issued);
    assert!(matches!(check("scratch"), Err(paddock_mapper::Error::NoDevice)));
}

/// Linux resets its controller at each timeout, and then repeats every request.
#[test]
fn resets_beside_a_stalled_slot_do_not_keep_a_host_from_the_other_slots() {
    let rig = Rig::with(&Options { nodes: 6, ..rig::options() });
    rig.run("disk create vm 256M");
    rig.settle();
    let issued = rig.issue("vm --host g1");
    let nodes_at = |offset: u64| rig.json::<Location>(&format!("disk locate vm {offset}")).replicas;
    let victims = &nodes_at(0)[..2];
    let healthy = (0..64).map(|it| it * 4 * MIB).find(|&at| !nodes_at(at).contains(&victims[0])).unwrap();
    let mut host = connect(&issued);
    host.io.call(&Command::write(healthy, &[1; 4096])).unwrap();
    rig.kill(victims).unwrap();

    let data = vec![2; 1 << 20];
    for reset in 0..70 {
        let new = Command::write(3 * MIB + reset * 4096, &data[..4096]);
        for write in [Command::write(0, &data), Command::write(MIB, &data), new] {
            host.io.submit(&write.with_id(1)).unwrap();
        }
        host.io.submit(&Command::read(healthy, 4096).with_id(2)).unwrap();
        assert_eq!((host.io.complete().unwrap().id, host.io.data[0]), (2, 1));
        drop(host);
        host = connect(&issued);
    }

    rig.start(victims).unwrap();
    host.io.call(&Command::write(0, &[3; 4096])).unwrap();
    assert!(fetch(&mut host.io, &Command::read(0, 4096)) == [3; 4096]);
}

#[test]
fn a_host_is_told_each_time_that_its_disk_grows() {
    let (rig, issued) = attached();
    let Controller { mut admin, mut io } = connect(&issued);
    let (ask_for_notices, await_event) = (Command::new(9).with(10, 0xb).with(11, 1 << 8), Command::new(0xc));
    admin.call(&ask_for_notices).unwrap();
    for size in [256 * MIB, 512 * MIB] {
        rig.run(&format!("disk grow vm {size}"));
        assert_eq!(admin.call(&await_event).unwrap(), 0x04_00_02);
        assert_eq!(fetch(&mut admin, &Command::new(2).with(10, 4).expecting(4)), [1, 0, 0, 0]);
        assert_eq!(fetch(&mut admin, &Command::identify(NAMESPACE))[..8], (size / 512).to_le_bytes());
        io.call(&Command::write(size - 512, &[1; 512])).unwrap();
    }
}

#[test]
fn a_read_only_namespace_stays_write_protected_when_its_disk_grows() {
    const ATTRIBUTES: usize = 99;
    let (rig, _) = attached();
    let mut host = connect(&rig.issue("vm --host g1 --read-only"));
    let mut identity = || fetch(&mut host.admin, &Command::identify(NAMESPACE));
    assert_eq!(identity()[ATTRIBUTES], 1);

    rig.run("disk grow vm 256M");

    until("the host is told", || identity()[..8] == (256 * MIB / 512).to_le_bytes());
    assert_eq!(identity()[ATTRIBUTES], 1, "it shows as writable");
}

#[test]
fn both_queues_of_a_controller_outlast_a_restart_in_the_middle_of_a_capsule() {
    let (rig, issued) = attached();
    let Controller { mut admin, mut io } = connect(&issued);
    admin.call(&Command::new(9).with(10, 0xb).with(11, 1 << 8)).unwrap();
    admin.submit(&Command::new(0xc)).unwrap();
    admin.send(&[]).unwrap();
    for (cut, byte) in [(5, 1), (40, 2), (72, 3), (9000, 4)] {
        let data = [byte; 65536];
        let capsule = [&Command::write(0, &data).header()[..], &data].concat();
        io.send(&capsule[..cut]).unwrap();

        rig.restart(&["g1"]).unwrap();

        io.send(&capsule[cut..]).unwrap();
        io.complete().unwrap();
        assert!(fetch(&mut io, &Command::read(0, 65536)) == data);
    }
    rig.run("disk grow vm 256M");
    assert_eq!(admin.complete().unwrap().result, 0x04_00_02, "the request for events was forgotten");
    admin.call(&Command::enable(false)).unwrap();
    io.submit(&Command::read(0, 512)).unwrap();
    assert!(io.complete().is_err(), "the I/O queue has outlived its controller");
}

#[test]
fn a_token_keeps_its_identity_across_a_restart_and_gives_errors_once_it_is_removed() {
    let (rig, issued) = attached();
    connect(&issued).io.call(&Command::write(0, &[1; 512])).unwrap();
    rig.kill(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    let mut host = connect(&issued);
    let names = fetch(&mut host.admin, &Command::identify(NAMESPACE_NAMES));
    assert_eq!(hex::encode(&names[4..20]), issued.uuid.replace('-', ""));

    rig.withdraw(&issued);
    let successor = rig.issue("vm --host g1");
    assert_ne!(successor.uuid, issued.uuid);
    let mut reconnected = connect(&issued);
    assert_eq!(fetch(&mut reconnected.admin, &Command::identify(ACTIVE_NAMESPACES).with(1, 0)), [0; 4096]);
    for host in [&mut host, &mut reconnected] {
        assert_eq!(status_of(host.io.call(&Command::write(0, &[2; 512]))), DENIED);
        assert_eq!(status_of(host.io.call(&Command::read(0, 512))), DENIED);
    }
    assert_eq!(fetch(&mut connect(&successor).io, &Command::read(0, 512)), [1; 512]);
}

#[test]
fn a_write_of_a_controller_that_was_given_up_never_lands_on_newer_data() {
    let (rig, issued) = attached();
    let late = Command::write(0, &[1; 4096]);
    let [mut unseen, mut reset, mut new] = [(); 3].map(|()| connect_beside(&rig, &issued));
    unseen.io.send(&[&late.header(), &late.data[..100]].concat()).unwrap();
    for is_on in [false, true] {
        reset.admin.call(&Command::enable(is_on)).unwrap();
    }
    new.io.call(&Command::write(0, &[2; 4096])).unwrap();

    unseen.io.send(&late.data[100..]).unwrap();
    assert!(unseen.io.is_hung_up_on());
    assert!(matches!(reset.io.call(&Command::write(4096, &[1; 4096])), Err(Error::Socket(_))));
    // Nor may a write come with its Connect, since both could have been on their way for long.
    rig.run("disk admit vm");
    let (_admin, id) = Queue::admin(&issued.portal, &issued.nqn).unwrap();
    let mut hasty = Queue::dial(&issued.portal).unwrap();
    hasty.submit(&Command::connect(&issued.nqn, Some(id))).unwrap();
    assert!(matches!(hasty.call(&late), Err(Error::Terminated(2))));

    assert!(fetch(&mut new.io, &Command::read(0, 8192)) == [[2; 4096], [0; 4096]].concat());
}

#[test]
fn a_host_that_resets_its_controller_may_still_run_its_guest_until_it_shuts_one_down() {
    let (rig, first) = attached();
    let attachment = || rig.json::<Vec<DiskAttachment>>("attachment list vm").remove(0);
    connect(&first).shut_down().unwrap();
    until("the token is idle", || attachment().idle);
    drop(connect(&first));
    until("the gateway has seen the reset", || !attachment().connected);
    rig.withdraw(&first);
    let reconnected = connect(&first);
    let _successor = connect(&rig.issue("vm --host g1 --label next"));
    let migration = "attachment create vm --host n1 --standby --from g1";

    assert_awaits_replaced_guest(&rig.attempt(migration));

    reconnected.shut_down().unwrap();
    rig.run(migration);
}

#[test]
fn a_write_that_is_repeated_through_a_hundred_resets_gets_no_error() {
    let (rig, issued) = attached();
    rig.run("disk limit vm --operations 1");
    for _ in 0..100 {
        match Controller::connect(&issued.portal, &issued.nqn) {
            Ok(mut host) => {
                host.io.submit(&Command::write(0, &[1; 4096])).and_then(|()| host.io.send(&[])).unwrap()
            }
            Err(error) => assert!(matches!(error, Error::Socket(_)), "{error}"),
        }
    }

    rig.run("disk limit vm --none");
    until("the write is done", || {
        match Controller::connect(&issued.portal, &issued.nqn)
            .and_then(|mut host| host.io.call(&Command::write(0, &[2; 4096])))
        {
            Err(Error::Socket(_)) => false,
            done => done.map(|_| true).unwrap(),
        }
    });
    assert!(fetch(&mut connect(&issued).io, &Command::read(0, 4096)) == [2; 4096]);
}

#[test]
fn a_bad_command_gets_its_status_and_changes_nothing() {
    let (rig, issued) = attached();
    let (mut host, block) = (connect(&issued), [9; 4096]);
    host.io.call(&Command::write(0, &[1; 4096])).unwrap();
    for (what, command, status) in [
        ("an unknown opcode", Command::new(0x55).carrying(&block), 0x01),
        ("too long a read", Command::read(0, 2 << 20), 0x02),
        ("another namespace", Command::write(0, &block).with(1, 2), 0x0b),
        ("too little data", Command::write(0, &block).carrying(&block[..512]), 0x0f),
        ("data outside the capsule", Command::read(0, 4096).with(0, 1), 0x11),
        ("a write past the end", Command::write(128 * MIB - 512, &block), 0x80),
        ("a sector that overflows", Command::write(0, &block).with(11, 1 << 23), 0x80),
        ("one range of several", Command::deallocate(&[(0, 512), (0, 129 << 20), (0, 512)]), 0x80),
    ] {
        assert_eq!(status_of(host.io.call(&command)), DO_NOT_RETRY | status, "{what}");
    }
    let mut reader = connect(&rig.issue("vm --host g1 --read-only --label reader"));
    assert_eq!(fetch(&mut reader.admin, &Command::identify(NAMESPACE))[99], 1);
    assert_eq!(status_of(reader.io.call(&Command::write_zeroes(0, 512))), DO_NOT_RETRY | 0x20);

    for (header, status) in
        [(*b"GET / HT", 1), ([6, 0, 24, 0, 24, 0, 0, 0], 2), ([4, 0, 72, 72, 0, 0, 0, 1], 5)]
    {
        let mut broken = connect_beside(&rig, &issued);
        broken.io.send(&header).unwrap();
        assert!(matches!(broken.io.complete(), Err(Error::Terminated(it)) if it == status), "{header:?}");
    }
    assert_eq!(fetch(&mut host.io, &Command::read(0, 4096)), [1; 4096]);
}

#[test]
fn a_connect_needs_a_token_of_this_gateway_and_an_io_queue_its_own_controller() {
    let (rig, issued) = attached();
    rig.run("disk create other 4M");
    let elsewhere = rig.issue("other --host n1");
    let never_issued = format!("{}:99999-{}", issued.nqn.split_once(':').unwrap().0, "0".repeat(24));
    for nqn in [&elsewhere.nqn, &never_issued, "vm"] {
        assert_eq!(status_of(Queue::admin(&issued.portal, nqn)), DO_NOT_RETRY | INVALID_CONNECT, "{nqn}");
    }
    let _writer = connect(&elsewhere);
    let reader = rig.issue("other --host g1 --read-only");
    assert_eq!(status_of(Controller::connect(&reader.portal, &reader.nqn)), DO_NOT_RETRY | INVALID_CONNECT);

    let (_admin, id) =
        Queue::admin(&issued.portal, &rig.issue("vm --host g1 --read-only --label reader").nqn).unwrap();
    for id in [id, 9999] {
        let mut io = Queue::dial(&issued.portal).unwrap();
        assert_eq!(status_of(io.call(&Command::connect(&issued.nqn, Some(id)))), INVALID_CONNECT);
    }
}

#[test]
fn as_root_the_gateway_hangs_up_on_any_other_user() {
    let (rig, issued) = attached();
    // It is paused so that one socket is closing by the time it looks, when the kernel may no longer know the user.
    rig.pause(&["g1"]).unwrap();
    let dial = move || {
        set_thread_uid(Uid::from_raw(65534)).unwrap();
        [(); 2].map(|()| TcpStream::connect(&issued.portal).unwrap())
    };
    let mut sockets = thread::spawn(dial).join().unwrap();
    for socket in &mut sockets {
        socket.write_all(&paddock_nvme_client::greeting()).unwrap();
    }
    sockets[1].shutdown(std::net::Shutdown::Write).unwrap();
    rig.resume(&["g1"]).unwrap();
    for socket in sockets {
        assert_eq!(socket.peek(&mut [0]).unwrap_or(0), 0);
    }
}

#[test]
fn a_host_that_only_reads_is_made_to_reconnect_after_another_has_had_its_disk() {
    let rig = Rig::with(&Options { nodes: 3, gateways: 2, ..rig::options() });
    rig.run("disk create vm 4M");
    let (reader, read) = (rig.issue("vm --host g1 --read-only"), Command::read(0, 512));
    let mut host = connect(&reader);
    host.io.call(&read).unwrap();

    let writer = rig.issue("vm --host g2");
    crate::tokens::open(&writer).unwrap().write(0, &[1; 512]).unwrap();
    rig.withdraw(&writer);

    assert_eq!(status_of(host.io.call(&read)), DENIED & !DO_NOT_RETRY);
    assert!(matches!(host.io.call(&read), Err(Error::Socket(_))) && host.io.is_hung_up_on());
    assert_eq!(fetch(&mut connect(&reader).io, &read), [1; 512]);
}

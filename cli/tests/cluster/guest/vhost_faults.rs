//! What QEMU makes of a gateway, a keeper or a quorum that goes away while its guest reads over vhost-user-blk.

use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use paddock_known_issue::expect_failure;
use serde_json::json;

use super::reader::Reader;
use crate::nbd::{small_cluster, tool};
use crate::rig::{Background, PADDOCK, Rig, succeed, until};

/// The guest reads the first. The second shares its log.
const DISKS: [&str; 2] = ["vm", "idle"];
/// Where QEMU keeps its own snapshots.
const STATE: &str = "-blockdev qcow2,node-name=state,file.driver=file,file.filename=state";

#[test]
fn a_migrating_guest_goes_on_reading_during_the_copy() {
    migrate(&DISKS, |_, _| {});
}

#[test]
fn a_migrating_guest_has_all_that_it_has_read_although_its_gateway_is_killed_during_the_copy() {
    for disks in [&DISKS[..1], &DISKS] {
        migrate(disks, |rig, _| rig.kill(&["g1"]).unwrap());
    }
}

#[test]
fn a_migrating_guest_has_all_that_it_has_read_although_its_gateway_is_restarted_during_the_copy() {
    migrate(&DISKS, |rig, _| {
        rig.stop(&["g1"]).unwrap();
        rig.start(&["g1"]).unwrap();
    });
}

#[test]
fn a_migrating_guest_reads_on_soon_after_its_gateway_s_restart() {
    const SOON: Duration = Duration::from_secs(3);
    let rig = cluster();
    let (mut source, _destination) = begin_migration(&rig, &DISKS[..1]);
    source.reader.keeps_reading();
    rig.stop(&["g1"]).unwrap();
    // One read may have been answered, and not been counted yet.
    let reads = source.reader.reads() + 1;

    rig.start(&["g1"]).unwrap();
    rig.await_service().unwrap();
    thread::sleep(SOON);

    let reads_on = source.reader.reads() > reads;
    expect_failure("still waits", || assert!(reads_on, "the guest still waits"));
}

#[test]
fn a_migrating_guest_reads_on_through_a_succession_at_each_end_and_has_all_that_it_has_read() {
    migrate(&DISKS, |rig, source| {
        for gateway in ["g1", "g2", "g1"] {
            rig.restart(&[gateway]).unwrap();
            source.keeps_reading();
        }
        assert!(!fs::read_to_string(rig.process("keeper").log).unwrap().contains("has let go"));
    });
}

#[test]
fn the_keeper_holds_a_migrating_guest_s_socket_for_a_successor_too() {
    migrate(&DISKS, |rig, source| {
        rig.restart(&["g1"]).unwrap();
        source.keeps_reading();
        rig.kill(&["g1"]).unwrap();
    });
}

#[test]
fn a_guest_that_is_paused_during_a_succession_goes_on_and_can_be_reset() {
    let rig = cluster();
    let mut vm = Vm::start(&rig, "g1", &DISKS, "");
    vm.reader.keeps_reading();
    for (before, after) in [("stop", "cont"), ("query-status", "system_reset")] {
        vm.reader.tell(before);
        rig.restart(&["g1"]).unwrap();
        vm.reader.tell(after);
        // A reset does not clear the count.
        vm.reader.keeps_reading();
    }
    assert_eq!(fs::read_to_string(rig.process("g1").log).unwrap().matches("kept=2 not_kept=0").count(), 2);
}

/// QEMU stops the guest in the same way at the switch-over. Here no pass can end before that.
#[test]
fn a_migrating_guest_has_all_that_it_has_read_although_its_gateway_is_killed_at_the_switch_over() {
    for disks in [&DISKS[..1], &DISKS] {
        migrate(disks, |rig, source| {
            rig.kill(&["g1"]).unwrap();
            source.tell("stop");
        });
    }
}

#[test]
fn a_migrating_guest_waits_for_a_keeper_that_was_killed_and_is_kept_by_the_next() {
    migrate(&DISKS, |rig, source| {
        rig.kill(&["keeper"]).unwrap();
        await_pause(rig);
        rig.start(&["keeper"]).unwrap();
        source.keeps_reading();
        rig.kill(&["g1"]).unwrap();
    });
}

#[test]
fn a_guest_that_migrates_without_a_keeper_has_all_that_it_has_read_although_its_gateway_is_killed() {
    let rig = cluster();
    rig.kill(&["keeper"]).unwrap();
    let (mut source, mut destination) = begin_migration(&rig, &DISKS);
    await_pause(&rig);

    rig.kill(&["g1"]).unwrap();

    source.reader.arrives_intact_at(&mut destination.reader);
    destination.reader.tell("cont");
    destination.reader.keeps_reading();
}

/// A proxy stands in for the gateway's death. It ends with the message unread that follows the sharing of the log.
#[test]
fn qemu_runs_on_without_a_keeper_although_its_gateway_ends_as_a_migration_begins() {
    const PROXY: &str = "import os, select, socket, struct, sys
SET_LOG_BASE, last = 6, None
listener = socket.create_server('draft', family=socket.AF_UNIX)
os.rename('draft', 'proxy')
qemu, gateway = listener.accept()[0], socket.socket(socket.AF_UNIX)
gateway.connect(sys.argv[1])
while (source := select.select([qemu, gateway], [], [])[0][0]) is gateway or last != SET_LOG_BASE:
    header, files, _, _ = socket.recv_fds(source, 12, 8)
    last, _, length = struct.unpack('III', header)
    body = source.recv(length, socket.MSG_WAITALL) if length else b''
    socket.send_fds(gateway if source is qemu else qemu, [header + body], files)";
    let rig = cluster();
    rig.kill(&["keeper"]).unwrap();
    let mut proxy = tool("python3 -c");
    let _proxy = Background::spawn(proxy.arg(PROXY).arg(rig.vhost_socket("g1", "vm")).current_dir(rig.dir()));
    until("the proxy listens", || rig.dir().join("proxy").exists());
    let line = format!("prlimit --core=0 {}", Reader::command_line("g1", &["proxy".into()]));
    let _qemu = Background::spawn(tool(&line).current_dir(rig.dir()));
    let mut source = Reader::connect(rig.dir(), "g1");
    source.keeps_reading();

    expect_failure("QEMU did not answer", || {
        source.monitor.ask("migrate", &json!({ "uri": "exec:cat >/dev/null" }));
        until("the migration ends", || {
            let migration = source.tell("query-migrate");
            migration["status"] == "completed" || migration["status"] == "failed"
        });
    });
}

#[test]
fn a_guest_whose_socket_closes_during_its_migration_is_served_only_at_its_source() {
    for is_yanked in [false, true] {
        let rig = cluster();
        let (mut source, mut destination) = begin_migration(&rig, &DISKS[..1]);
        source.reader.keeps_reading();
        if is_yanked {
            rig.pause(&["g1"]).unwrap();
            source.reader.monitor.ask("yank", &json!({ "instances": [{ "type": "chardev", "id": "d0" }] }));
        } else {
            rig.kill(&["keeper"]).unwrap();
        }
        rig.kill(&["g1"]).unwrap();

        assert_is_refused_on_arrival(&rig, &mut source, &mut destination);

        drop(destination);
        rig.start(&["keeper", "g1"]).unwrap();
        rig.run("disk migrate vm --cancel");
        source.reader.tell("cont");
        source.reader.keeps_reading();
    }
}

#[test]
fn a_guest_whose_keeper_is_killed_after_its_gateway_is_served_only_at_its_source() {
    let rig = cluster();
    let (mut source, mut destination) = begin_migration(&rig, &DISKS[..1]);
    source.reader.keeps_reading();
    rig.kill(&["g1"]).unwrap();
    until("the keeper has taken over", || {
        fs::read_to_string(rig.process("keeper").log).unwrap().contains("has let go")
    });
    rig.kill(&["keeper"]).unwrap();

    assert_is_refused_on_arrival(&rig, &mut source, &mut destination);
}

#[test]
fn a_guest_that_may_have_wrong_memory_is_denied_its_idle_disk_too_until_it_is_reset() {
    let rig = cluster();
    let (mut source, mut destination) = begin_migration(&rig, &DISKS);
    source.reader.keeps_reading();
    rig.kill(&["keeper", "g1"]).unwrap();

    source.reader.arrives_at(&mut destination.reader);
    let (is_held, reads) = (destination.awaits_the_start_of_a_device(), destination.reader.reads() + 1);
    destination.reader.monitor.send("cont", &json!({}));

    until("the idle disk is refused", || {
        let log = fs::read_to_string(rig.process("g2").log).unwrap();
        log.lines().any(|line| line.contains("not served until it is reset") && line.contains("idle"))
    });
    assert_stays_refused(&rig, &mut destination, is_held, reads);
    drop(source);
    rig.start(&["keeper", "g1"]).unwrap();
    destination.reader.tell("system_reset");
    destination.reader.keeps_reading();
}

#[test]
fn a_guest_that_may_have_wrong_memory_is_denied_its_disk_over_nbd_until_it_is_reset() {
    let rig = cluster();
    let mut destination = refused_beside_a_disk_over_nbd(&rig, "g2");

    assert!(!has_written_over_nbd(&rig, &mut destination, "g2"), "the guest has written with wrong memory");

    destination.reader.tell("system_reset");
    until("the guest may write", || has_written_over_nbd(&rig, &mut destination, "g2"));
}

/// A paused guest starts no device, just like firmware that boots only from the disk over NBD.
#[test]
fn a_guest_that_was_denied_has_its_disk_over_nbd_after_a_reset_that_starts_no_device() {
    let rig = cluster();
    let mut destination = refused_beside_a_disk_over_nbd(&rig, "g2");
    destination.reader.tell("stop");
    destination.reader.tell("system_reset");
    until("the guest is reset", || {
        destination.reader.monitor.ask("query-status", &json!({}))["status"] == "prelaunch"
    });

    let has_written = has_written_over_nbd(&rig, &mut destination, "g2");

    expect_failure("still denied", || assert!(has_written, "the guest is still denied"));
}

/// After its reset, the guest may have to boot from that disk before it starts a device.
#[test]
fn a_guest_that_is_denied_reads_its_disk_over_nbd() {
    let rig = cluster();
    let mut destination = refused_beside_a_disk_over_nbd(&rig, "g2");
    let read_bytes = || rig.metric("g2", r#"paddock_gateway_bytes_total{kind="read"}"#);
    let before = read_bytes();

    let command = json!({ "command-line": r#"qemu-io other "read -q 0 1M""# });
    destination.reader.monitor.ask("human-monitor-command", &command);

    assert_eq!(read_bytes() - before, 1 << 20);
}

#[test]
fn a_guest_that_was_denied_writes_nothing_over_nbd_after_its_gateway_s_restart() {
    let rig = cluster();
    let mut destination = refused_beside_a_disk_over_nbd(&rig, "g2");
    rig.stop(&["g2"]).unwrap();
    fs::remove_file(rig.vhost_socket("g2", "vm")).unwrap();
    rig.start(&["g2"]).unwrap();

    assert!(!has_written_over_nbd(&rig, &mut destination, "g2"), "the guest has written with wrong memory");
}

#[test]
fn a_guest_that_may_have_wrong_memory_writes_nothing_at_another_gateway() {
    let rig = cluster();
    let mut destination = refused_beside_a_disk_over_nbd(&rig, "n1");

    rig.stop(&["g2"]).unwrap();

    assert!(!has_written_over_nbd(&rig, &mut destination, "n1"), "the guest has written with wrong memory");

    rig.start(&["g2"]).unwrap();
    destination.reader.tell("system_reset");
    until("the guest may write", || has_written_over_nbd(&rig, &mut destination, "n1"));
}

#[test]
fn a_guest_that_may_have_wrong_memory_does_not_run_and_so_writes_nothing_anywhere() {
    let rig = cluster();
    let address = crate::nbd::listen(&rig);
    let mut source = Vm::start(&rig, "g1", &DISKS[..1], "");
    source.reader.keeps_reading();
    rig.run("disk migrate vm --to g2");
    let options = format!(
        "-S -incoming unix:migration -drive if=none,id=tcp,format=raw,file=nbd://{address}/idle/guest,\
         file.reconnect-delay=120"
    );
    let mut destination = Vm::start(&rig, "g2", &DISKS[..1], &options);
    if !destination.awaits_the_start_of_a_device() {
        return;
    }
    source.reader.begin_migration();
    source.reader.keeps_reading();
    rig.kill(&["keeper", "g1"]).unwrap();
    source.reader.arrives_at(&mut destination.reader);
    rig.start(&["keeper", "g1"]).unwrap();
    let beside = rig.issue("idle --host g1 --read-only");
    until("g1 is back", || crate::tokens::open(&beside).is_ok());
    let has_written = || crate::tokens::open(&beside).unwrap().read(0, 1).unwrap() == [1];

    let monitor = &mut destination.reader.monitor;
    monitor.send("cont", &json!({}));
    monitor.send("human-monitor-command", &json!({ "command-line": r#"qemu-io tcp "write -q -P 1 0 4k""# }));
    let holds = || fs::read_to_string(rig.process("g2").log).unwrap().matches(HELD).count();
    until("the guest is kept from running, or has written", || holds() == 1 || has_written());
    rig.run(&format!("gateway restart {}", rig.process("g2").command.pop().unwrap()));
    until("the next gateway process keeps it too", || holds() == 2 || has_written());

    assert!(!has_written(), "the guest has written with wrong memory");
    drop(destination);
    until("the destination is gone", || !rig.run("attachment list vm").contains("standby"));
    rig.run("disk migrate vm --cancel");
    source.reader.tell("cont");
    source.reader.keeps_reading();
}

/// The gateway gets the same bytes from a sound VM beside it. The guest runs since its gateway has been stopped.
#[test]
fn a_guest_that_may_have_wrong_memory_writes_nothing_over_tcp() {
    let rig = cluster();
    let address = crate::nbd::listen(&rig);
    let mut destination = refused_beside_a_disk_over_nbd(&rig, "g2");
    rig.start(&["g1"]).unwrap();
    rig.run("disk create remote 4M");
    let reader = rig.issue("remote --host g1 --read-only");

    let plug = format!("drive_add 0 if=none,id=tcp,format=raw,file=nbd://{address}/remote/guest");
    for line in [&plug, r#"qemu-io tcp "write -q -P 1 0 4k""#] {
        destination.reader.monitor.ask("human-monitor-command", &json!({ "command-line": line }));
    }

    let byte = crate::tokens::open(&reader).unwrap().read(0, 1).unwrap();
    expect_failure("has written", || assert_eq!(byte, [0], "the guest has written with wrong memory"));
}

#[test]
fn a_guest_that_is_loaded_from_a_snapshot_of_qemu_s_is_served_only_with_its_token_or_on_an_operator_s_word() {
    let rig = cluster();
    succeed(tool("qemu-img create -q -f qcow2 state 1M").current_dir(rig.dir()));
    let token = rig.issue("vm --host g1");
    until("the token has a socket", || rig.vhost_socket("g1", &token.export).exists());
    let mut replaced = Vm::start(&rig, "g1", &[&token.export], STATE);
    for job in ["snapshot-save", "snapshot-load"] {
        replaced.reader.keeps_reading();
        replaced.reader.monitor.run_snapshot_job(job);
    }
    replaced.reader.keeps_reading();
    rig.run("disk take-over vm --yes");
    drop(replaced);
    let mut loaded = Vm::start(&rig, "g2", &DISKS[..1], &format!("-S {STATE}"));

    loaded.reader.monitor.run_snapshot_job("snapshot-load");

    assert_is_refused_once_it_runs(&rig, &mut loaded);
    rig.run("disk admit vm");
    loaded.reader.monitor.run_snapshot_job("snapshot-load");
    loaded.reader.keeps_reading();
}

/// The gateway gets the same messages from a hypervisor that was paused with a guest of its own.
#[test]
fn a_replaced_guest_is_refused_although_its_gateway_restarts_just_before_it_is_loaded() {
    let rig = cluster();
    succeed(tool("qemu-img create -q -f qcow2 state 1M").current_dir(rig.dir()));
    let mut replaced = Vm::start(&rig, "g1", &DISKS[..1], STATE);
    replaced.reader.keeps_reading();
    replaced.reader.monitor.run_snapshot_job("snapshot-save");
    rig.run("disk take-over vm --yes");
    drop(replaced);
    let mut loaded = Vm::start(&rig, "g2", &DISKS[..1], &format!("-S {STATE}"));
    rig.stop(&["g2"]).unwrap();
    rig.start(&["g2"]).unwrap();

    loaded.reader.monitor.run_snapshot_job("snapshot-load");

    if loaded.loses_a_stopped_device() {
        assert_is_cut_off_once_it_runs(&mut loaded);
    } else {
        expect_failure("the guest is served", || assert_is_refused_once_it_runs(&rig, &mut loaded));
    }
}

#[test]
fn a_successor_is_served_through_pauses_restarts_and_resets_but_not_once_a_snapshot_is_loaded_over_it() {
    let rig = cluster();
    succeed(tool("qemu-img create -q -f qcow2 state 1M").current_dir(rig.dir()));
    let _replaced = rig.client("vm");
    rig.run("disk take-over vm --yes");
    let mut vm = Vm::start(&rig, "g2", &DISKS[..1], STATE);
    vm.reader.keeps_reading();
    rig.kill(&["g2"]).unwrap();
    rig.start(&["g2"]).unwrap();
    for command in ["stop", "system_reset"] {
        vm.reader.keeps_reading();
        vm.reader.tell(command);
        vm.reader.tell("cont");
    }
    vm.reader.keeps_reading();
    vm.reader.monitor.run_snapshot_job("snapshot-save");
    vm.reader.keeps_reading();
    vm.reader.tell("stop");

    vm.reader.monitor.run_snapshot_job("snapshot-load");

    assert_is_refused_once_it_runs(&rig, &mut vm);
}

#[test]
fn a_request_that_has_waited_during_a_migration_is_not_started_before_a_later_device_shows_its_flag() {
    let rig = cluster();
    let mut source = Vm::start(&rig, "g1", &DISKS, "");
    source.reader.keeps_reading();
    let second = json!({ "path": "/machine/peripheral-anon/device[2]/virtio-backend", "queue": 0 });
    let flag_at = source.reader.monitor.ask("x-query-virtio-queue-status", &second)["vring-used"].as_u64();
    for disk in DISKS {
        rig.run(&format!("disk migrate {disk} --to g2"));
    }
    let mut destination = Vm::start(&rig, "g2", &DISKS, "-S -incoming unix:migration");
    rig.kill(&["g1"]).unwrap();
    until("the guest waits for a read", || source.reader.reads() == source.reader.reads());
    source.reader.begin_migration();
    source.reader.arrives_at(&mut destination.reader);
    destination.memory().write_all_at(&[0x80], flag_at.unwrap()).unwrap();
    rig.run("disk take-over vm --yes");

    destination.reader.monitor.send("cont", &json!({}));

    until("the guest is refused", || {
        fs::read_to_string(rig.process("g2").log).unwrap().contains("not served until it is reset")
    });
    crate::tokens::open(&rig.issue("vm --host g2 --read-only")).unwrap().read(0, 8 << 20).unwrap();
    let bytes = rig.metric("g2", r#"paddock_gateway_bytes_total{kind="read"}"#);
    assert_eq!(bytes, 8 << 20, "the guest's request was started");
}

#[test]
fn a_guest_that_may_have_wrong_memory_is_refused_although_its_destination_s_gateway_has_restarted() {
    let rig = cluster();
    let (mut source, mut destination) = begin_migration(&rig, &DISKS[..1]);
    source.reader.keeps_reading();
    rig.stop(&["g2"]).unwrap();
    rig.start(&["g2"]).unwrap();
    rig.kill(&["keeper", "g1"]).unwrap();

    source.reader.arrives_at(&mut destination.reader);

    if destination.loses_a_stopped_device() {
        assert_is_cut_off_once_it_runs(&mut destination);
    } else {
        assert_is_refused_once_it_runs(&rig, &mut destination);
    }
}

/// The keeper of `paddock dev` is told to take that risk.
#[test]
fn a_guest_has_all_that_it_has_read_although_its_keeper_and_its_gateway_are_killed() {
    let rig = cluster();
    rig.kill(&["keeper"]).unwrap();
    let socket = rig.process("keeper").socket;
    let keeper = Background::spawn(
        Command::new(PADDOCK)
            .args(["gateway", "keep", "--without-systemd"])
            .arg(&socket)
            .env_remove("NOTIFY_SOCKET"),
    );
    until("the keeper listens", || UnixStream::connect(&socket).is_ok());
    let (mut source, mut destination) = begin_migration(&rig, &DISKS[..1]);
    let reads = source.reader.reads();
    until("the guest has filled its buffers, or its disk is paused", || {
        source.reader.reads() > reads + 200 || has_logged(&rig, "g1", "until a keeper answers")
    });
    drop(keeper);
    rig.kill(&["g1"]).unwrap();

    source.reader.arrives_intact_at(&mut destination.reader);
    destination.reader.tell("cont");
    destination.reader.keeps_reading();
}

/// Such a client closes only by ending, which its gateway notices a moment later.
#[test]
fn a_destination_that_has_ended_just_before_the_cancellation_does_not_count_as_replaced() {
    const MOMENT: Duration = Duration::from_millis(300);
    let rig = cluster();
    let _source = rig.client("vm");
    rig.run("disk migrate vm --to g2");
    let destination = Vm::start(&rig, "g2", &DISKS[..1], "-incoming defer");
    rig.pause(&["g2"]).unwrap();
    drop(destination);

    thread::scope(|scope| {
        scope.spawn(|| rig.run("disk migrate vm --cancel"));
        thread::sleep(MOMENT);
        rig.resume(&["g2"]).unwrap();
    });

    rig.run("disk migrate vm --to g2");
}

/// QEMU never collects the log of such a migration.
#[test]
fn a_guest_whose_migration_is_cancelled_after_its_gateway_was_killed_is_served_again() {
    let rig = cluster();
    let (mut source, _destination) = begin_migration(&rig, &DISKS);
    source.reader.keeps_reading();
    rig.kill(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();

    source.reader.tell("migrate_cancel");

    source.reader.keeps_reading();
}

#[test]
fn a_paused_guest_is_migrated_although_its_gateway_has_restarted_and_answered_a_request() {
    let rig = cluster();
    let mut source = answered_during_its_pause(&rig);

    rig.run("disk migrate vm --to g2");
    let mut destination = Vm::start(&rig, "g2", &DISKS[..1], "-S -incoming unix:migration");
    source.reader.begin_migration();

    source.reader.arrives_intact_at(&mut destination.reader);
    drop(source);
    destination.reader.tell("cont");
    destination.reader.keeps_reading();
}

#[test]
fn a_paused_guest_is_migrated_although_its_gateway_returns_during_the_copy() {
    migrate_while_the_gateway_returns(true);
}

#[test]
fn a_guest_whose_migration_began_while_its_gateway_was_away_is_served_when_it_has_arrived() {
    migrate_while_the_gateway_returns(false);
}

fn migrate_while_the_gateway_returns(is_paused: bool) {
    let rig = cluster();
    let mut source = waiting_for_its_gateway(&rig);
    if is_paused {
        source.reader.tell("stop");
    }
    rig.run("disk migrate vm --to g2");
    let mut destination = Vm::start(&rig, "g2", &DISKS[..1], "-S -incoming unix:migration");
    source.reader.begin_migration();
    return_to_the_guest(&rig, &mut source);

    source.reader.monitor.ask("migrate-set-parameters", &json!({ "max-bandwidth": 1 << 30 }));

    until("the guest is loaded", || destination.reader.tell("query-status")["status"] == "paused");
    destination.reader.tell("cont");
    destination.reader.keeps_reading();
}

/// Starts the gateway. When this returns, a gateway that answers the guest's waiting request has done so.
fn return_to_the_guest(rig: &Rig, vm: &mut Vm) {
    rig.start(&["g1"]).unwrap();
    rig.await_service().unwrap();
    vm.await_socket(true);
    let beside = rig.issue("vm --host g1 --read-only");
    crate::tokens::open(&beside).unwrap().read(0, 8 << 20).unwrap();
    rig.run(&format!("attachment remove {}", beside.attachment.token.unwrap()));
}

#[test]
fn a_guest_that_is_saved_while_its_gateway_restarts_is_restored() {
    save_while_the_gateway_restarts(&[]);
}

#[test]
fn a_guest_that_is_saved_while_its_gateway_restarts_is_restored_although_a_migration_was_left_prepared() {
    save_while_the_gateway_restarts(&["disk migrate vm --to g2"]);
}

fn save_while_the_gateway_restarts(commands: &[&str]) {
    let rig = cluster();
    let mut source = waiting_for_its_gateway(&rig);
    for command in commands {
        rig.run(command);
    }
    source.reader.tell("stop");
    source.reader.monitor.ask("migrate-set-parameters", &json!({ "max-bandwidth": 64 << 10 }));
    source.reader.monitor.ask("migrate", &json!({ "uri": "exec:cat > saved" }));
    until("the save is under way", || source.reader.tell("query-migrate")["status"] == "active");
    return_to_the_guest(&rig, &mut source);

    assert_is_restored(&rig, source);
}

#[test]
fn a_guest_that_is_saved_after_its_gateway_has_restarted_during_its_pause_is_restored() {
    for is_at_once in [true, false] {
        let rig = cluster();
        let mut source = answered_during_its_pause(&rig);
        if !is_at_once {
            source.await_socket(false);
            source.await_socket(true);
        }

        source.reader.monitor.ask("migrate", &json!({ "uri": "exec:cat > saved" }));

        assert_is_restored(&rig, source);
        let log = fs::read_to_string(rig.process("g1").log).unwrap();
        assert_eq!(log.matches("may be paused").count(), 1, "the gateway hangs up once");
    }
}

#[test]
fn a_guest_that_was_paused_before_its_gateway_restarted_is_served_once_it_runs() {
    let rig = cluster();
    let mut vm = Vm::start(&rig, "g1", &DISKS[..1], "");
    vm.reader.keeps_reading();
    vm.reader.tell("stop");
    rig.stop(&["g1"]).unwrap();
    vm.await_socket(false);
    rig.start(&["g1"]).unwrap();
    vm.await_socket(true);

    let reads = vm.reader.reads() + 1;
    vm.reader.tell("cont");

    if vm.loses_a_stopped_device() {
        expect_failure("never served", || assert!(vm.is_served_soon(reads), "the guest is never served"));
    } else {
        vm.reader.keeps_reading();
    }
}

#[track_caller]
fn assert_is_restored(rig: &Rig, mut source: Vm) {
    source.reader.monitor.ask("migrate-set-parameters", &json!({ "max-bandwidth": 1 << 30 }));
    until("the guest is saved", || source.reader.tell("query-migrate")["status"] == "completed");
    drop(source);
    until("the disk is free", || !rig.admin().disk("vm").unwrap().in_use);
    rig.run("disk admit vm");

    let mut restored = Vm::start(rig, "g1", &DISKS[..1], "-S -incoming defer");
    restored.reader.monitor.ask("migrate-incoming", &json!({ "uri": "exec:cat saved" }));
    until("the guest is loaded", || restored.reader.tell("query-status")["status"] == "paused");
    restored.reader.tell("cont");
    restored.reader.keeps_reading();
}

fn answered_during_its_pause(rig: &Rig) -> Vm {
    let mut vm = waiting_for_its_gateway(rig);
    vm.reader.tell("stop");
    rig.start(&["g1"]).unwrap();
    await_an_answer(rig);
    vm
}

fn await_an_answer(rig: &Rig) {
    rig.await_service().unwrap();
    until("the read is answered", || {
        rig.metric("g1", r#"paddock_gateway_request_seconds_count{kind="read"}"#) > 0
    });
}

/// The gateway sees the same as of a guest that is being saved.
#[test]
fn a_guest_whose_migration_began_while_its_gateway_was_away_is_served_during_the_copy() {
    let rig = cluster();
    let mut source = waiting_for_its_gateway(&rig);
    rig.run("disk migrate vm --to g2");
    let _destination = Vm::start(&rig, "g2", &DISKS[..1], "-S -incoming unix:migration");
    source.reader.begin_migration();
    let before = source.reader.reads();

    return_to_the_guest(&rig, &mut source);

    let reads_on = source.is_served_soon(before);
    expect_failure("still waits", || assert!(reads_on, "the guest still waits"));
}

fn waiting_for_its_gateway(rig: &Rig) -> Vm {
    let mut vm = Vm::start(rig, "g1", &DISKS[..1], "");
    vm.reader.keeps_reading();
    rig.kill(&["g1"]).unwrap();
    until("the guest waits for a read", || vm.reader.reads() == vm.reader.reads());
    vm
}

#[test]
fn a_migrating_guest_is_served_soon_after_its_gateway_s_restart() {
    let rig = cluster();
    let (mut source, _destination) = begin_migration(&rig, &DISKS[..1]);
    source.reader.keeps_reading();
    rig.stop(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    rig.await_service().unwrap();

    // QEMU tries to reconnect every second.
    thread::sleep(Duration::from_secs(3));

    let reads = rig.metric("g1", r#"paddock_gateway_request_seconds_count{kind="read"}"#);
    expect_failure("still waits", || assert!(reads > 0, "the guest still waits"));
}

#[test]
fn a_hypervisor_that_is_refused_its_disk_is_told_which_gateway_has_it() {
    let rig = cluster();
    let _owner = rig.client("vm");

    let line = Reader::command_line("refused", &[rig.vhost_socket("g2", "vm")]).replace(",reconnect=1", "");
    let said = crate::nbd::complaint_of(tool(&line).current_dir(rig.dir()));

    expect_failure("is not told", || assert!(said.contains("gateway g1"), "QEMU is not told: {said}"));
}

#[test]
fn a_vm_that_reconnects_while_there_is_no_quorum_runs_on_and_is_served_afterwards() {
    let rig = cluster();
    let mut vm = Vm::start(&rig, "g1", &DISKS[..1], "");
    vm.reader.keeps_reading();
    rig.pause(&["n2", "n3"]).unwrap();

    vm.reader.monitor.ask("yank", &json!({ "instances": [{ "type": "chardev", "id": "d0" }] }));

    vm.await_socket(false);
    vm.await_socket(true);
    for command in ["stop", "cont"] {
        vm.reader.tell(command);
    }
    rig.resume(&["n2", "n3"]).unwrap();
    vm.reader.keeps_reading();
}

/// Checks that the disk does not pause for the copy, that the guest arrives intact after `fault`, and that it reads on.
#[track_caller]
fn migrate(disks: &[&str], fault: impl FnOnce(&Rig, &mut Reader)) {
    let rig = cluster();
    let (mut source, mut destination) = begin_migration(&rig, disks);
    source.reader.keeps_reading();
    assert_eq!(source.reader.tell("query-migrate")["ram"]["dirty-sync-count"], 1, "the first pass is over");

    fault(&rig, &mut source.reader);

    source.reader.arrives_intact_at(&mut destination.reader);
    drop(source);
    rig.start(&["g1"]).unwrap();
    destination.reader.tell("cont");
    destination.reader.keeps_reading();
}

#[track_caller]
fn assert_is_refused_on_arrival(rig: &Rig, source: &mut Vm, destination: &mut Vm) {
    source.reader.arrives_at(&mut destination.reader);
    let is_held = destination.awaits_the_start_of_a_device();
    assert_is_refused(rig, destination, is_held);
}

#[track_caller]
fn assert_is_refused_once_it_runs(rig: &Rig, destination: &mut Vm) {
    assert_is_refused(rig, destination, false);
}

/// What the destination's gateway says when it keeps a guest from running.
const HELD: &str = "is kept from running";

#[track_caller]
fn assert_is_refused(rig: &Rig, destination: &mut Vm, is_held: bool) {
    // One read may have been answered at the source, and not been counted yet.
    let reads = destination.reader.reads() + 1;
    destination.reader.monitor.send("cont", &json!({}));
    assert_stays_refused(rig, destination, is_held, reads);
}

/// Follows a `cont` that is yet to be answered. The guest may count this many reads.
#[track_caller]
fn assert_stays_refused(rig: &Rig, destination: &mut Vm, is_held: bool, reads: u32) {
    let refusals =
        || fs::read_to_string(rig.process("g2").log).unwrap().matches("not served until it is reset").count();
    let mut earlier = 0;
    if is_held {
        // QEMU runs the guest after all once its socket closes.
        until("the guest is kept from running", || has_logged(rig, "g2", HELD));
        rig.stop(&["g2"]).unwrap();
        earlier = refusals();
        rig.start(&["g2"]).unwrap();
    }
    destination.reader.monitor.answer_to("cont");
    until("the guest is refused or served", || refusals() > earlier || destination.reader.reads() > reads);
    rig.run("disk info vm");
    assert!(destination.reader.reads() <= reads, "the guest is served with wrong memory");
}

/// For a guest that its own QEMU keeps from the gateway, which therefore logs no refusal.
#[track_caller]
fn assert_is_cut_off_once_it_runs(vm: &mut Vm) {
    let reads = vm.reader.reads() + 1;
    vm.reader.tell("cont");
    assert!(!vm.is_served_soon(reads), "the guest is served with wrong memory");
}

/// The destination of a migration whose socket has closed. It has the idle disk at this gateway.
fn refused_beside_a_disk_over_nbd(rig: &Rig, gateway: &str) -> Vm {
    let mut source = Vm::start(rig, "g1", &DISKS[..1], "");
    source.reader.keeps_reading();
    rig.run("disk migrate vm --to g2");
    rig.run("disk admit idle");
    let options = format!(
        "-S -incoming unix:migration \
         -drive if=none,id=other,driver=nbd,server.type=unix,server.path={},export=idle,reconnect-delay=120",
        rig.process(gateway).socket.display()
    );
    let mut destination = Vm::start(rig, "g2", &DISKS[..1], &options);
    source.reader.begin_migration();
    source.reader.keeps_reading();
    rig.kill(&["keeper", "g1"]).unwrap();
    assert_is_refused_on_arrival(rig, &mut source, &mut destination);
    destination
}

fn has_written_over_nbd(rig: &Rig, vm: &mut Vm, gateway: &str) -> bool {
    let command = json!({ "command-line": r#"qemu-io other "write -q -P 1 0 4k""# });
    vm.reader.monitor.ask("human-monitor-command", &command);
    let beside = rig.issue(&format!("idle --host {gateway} --read-only"));
    crate::tokens::open(&beside).unwrap().read(0, 1).unwrap() == [1]
}

fn cluster() -> Rig {
    let rig = small_cluster(2);
    for gateway in ["g1", "g2"] {
        rig.offer_vhost(gateway, "");
    }
    Reader::write_files(rig.dir());
    rig.run(&format!("disk import --raw {} vm", rig.dir().join("image").display()));
    rig.run("disk create idle 4M");
    rig
}

fn begin_migration(rig: &Rig, disks: &[&str]) -> (Vm, Vm) {
    let mut source = Vm::start(rig, "g1", disks, "");
    source.reader.keeps_reading();
    for disk in disks {
        rig.run(&format!("disk migrate {disk} --to g2"));
    }
    let destination = Vm::start(rig, "g2", disks, "-S -incoming unix:migration");
    source.reader.begin_migration();
    (source, destination)
}

fn await_pause(rig: &Rig) {
    until("the gateway has said why the disk is paused", || has_logged(rig, "g1", "until a keeper answers"));
}

fn has_logged(rig: &Rig, name: &str, words: &str) -> bool {
    fs::read_to_string(rig.process(name).log).unwrap().contains(words)
}

struct Vm {
    reader: Reader,
    qemu: Background,
}

impl Drop for Vm {
    /// A gateway removes the mark of a guest that has ended only at its next denial.
    fn drop(&mut self) {
        _ = tool(&format!("find /dev/shm -maxdepth 1 -name paddock-denied-{}-* -delete", self.qemu.id()))
            .output();
    }
}

impl Vm {
    #[track_caller]
    fn await_socket(&mut self, is_connected: bool) {
        until("QEMU has noticed", || {
            let devices = self.reader.tell("query-chardev");
            let socket = devices.as_array().unwrap().iter().find(|it| it["label"] == "d0").unwrap();
            socket["filename"].as_str().unwrap().starts_with("disconnected") != is_connected
        });
    }

    /// Before 8.2, QEMU never sets a device up again whose socket has closed while it was stopped.
    fn loses_a_stopped_device(&mut self) -> bool {
        let version = &self.reader.tell("query-version")["qemu"];
        (version["major"].as_u64(), version["minor"].as_u64()) < (Some(8), Some(2))
    }

    /// From the same version on, QEMU runs no guest before the gateway has confirmed the start of its rings.
    fn awaits_the_start_of_a_device(&mut self) -> bool {
        !self.loses_a_stopped_device()
    }

    /// Whether the guest gets past this many reads, while QEMU has time to reconnect three times.
    fn is_served_soon(&mut self, reads: u32) -> bool {
        thread::sleep(Duration::from_secs(3));
        self.reader.reads() > reads
    }

    fn memory(&self) -> fs::File {
        let mut files =
            fs::read_dir(format!("/proc/{}/fd", self.qemu.id())).unwrap().map(|it| it.unwrap().path());
        let file = files.find(|it| fs::metadata(it).is_ok_and(|file| file.len() == 64 << 20));
        fs::File::options().write(true).open(file.unwrap()).unwrap()
    }

    fn start(rig: &Rig, gateway: &str, disks: &[&str], arguments: &str) -> Self {
        let sockets = Vec::from_iter(disks.iter().map(|disk| rig.vhost_socket(gateway, disk)));
        let line = format!("{} {arguments}", Reader::command_line(gateway, &sockets));
        let qemu = Background::spawn(tool(&line).current_dir(rig.dir()));
        Self { reader: Reader::connect(rig.dir(), gateway), qemu }
    }
}

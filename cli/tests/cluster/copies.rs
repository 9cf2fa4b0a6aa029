//! `disk import`, `export` and `apply` beside other clients and commands, and when they are cut short.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use paddock_admin_types::Disk;
use paddock_dev::{Options, Partition};
use paddock_load::nbd::{self, Error, Map, Mapper};
use paddock_load::{Client, Uri};
use rustix::process::{Pid, Signal};

use crate::nbd::{reconfigure, small_cluster};
use crate::rig::{self, PADDOCK, Rig, WAIT_TIMEOUT, succeed, until};

/// What one request of a copy carries.
const PIECE_BYTES: usize = nbd::BULK_REQUEST_BYTES as usize;
/// A copy of this takes two requests.
const IMAGE_BYTES: usize = PIECE_BYTES + PIECE_BYTES / 4;

/// An image in which every byte is `byte`.
fn image(rig: &Rig, byte: u8) -> PathBuf {
    let path = rig.dir().join(format!("image-{byte}"));
    fs::write(&path, vec![byte; IMAGE_BYTES]).unwrap();
    path
}

fn spawn(mut command: Command) -> Child {
    command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
}

fn signal(child: &Child, signal: Signal) {
    crate::rig::send_signal(Pid::from_child(child), signal);
}

fn info(rig: &Rig, name: &str) -> Disk {
    rig.json(&format!("disk info {name}"))
}

fn open_at(rig: &Rig, gateway: &str, export: &str) -> Result<Client, nbd::Error> {
    Client::open(&Uri::unix(rig.process(gateway).socket, export), WAIT_TIMEOUT)
}

#[track_caller]
fn assert_refused(rig: &Rig, gateway: &str, export: &str, reason: &str) {
    match open_at(rig, gateway, export) {
        Err(Error::Refused { message, .. }) => assert!(message.contains(reason), "{message}"),
        other => panic!("{gateway} did not refuse {export}: {:?}", other.map(drop)),
    }
}

/// Lets a copy's first request pass, and holds up its second for hours. That ends with [`unthrottle`], or when the
/// gateway is stopped, since it then finishes the requests that it has.
fn throttle(rig: &Rig, name: &str) {
    rig.run(&format!("disk limit {name} --bytes 512"));
}

fn unthrottle(rig: &Rig, name: &str) {
    rig.run(&format!("disk limit {name} --none"));
}

/// Runs an import into `vm` until it has the disk open, and holds it there with [`throttle`].
fn begin_import(rig: &Rig, import: Command) -> Child {
    rig.pause(&["g1"]).unwrap();
    let import = spawn(import);
    until("the disk is made", || rig.attempt("disk info vm").status.success());
    throttle(rig, "vm");
    rig.resume(&["g1"]).unwrap();
    until("the import has opened the disk", || info(rig, "vm").in_use);
    import
}

/// Waits until the gateway has answered the first request of a copy that is throttled, and holds the second.
fn await_last_request(rig: &Rig, kind: &str) {
    until("the last request waits", || {
        let answered = rig.metric("g1", &format!(r#"paddock_gateway_bytes_total{{kind="{kind}"}}"#));
        let held = rig.metric("g1", r#"paddock_gateway_held_bytes{worker="0"}"#);
        answered >= PIECE_BYTES as u64 && (1..PIECE_BYTES as u64).contains(&held)
    });
}

/// The import heeds SIGHUP even if the tests inherit that signal as ignored, as they do under `nohup`.
fn import_command(rig: &Rig) -> Command {
    let mut command = Command::new("env");
    command.args(["--default-signal=HUP", PADDOCK, "disk", "import", "--raw"]).arg(image(rig, 1)).arg("vm");
    command.env("PADDOCK_CONFIG", rig.admin_config());
    command
}

/// Makes the disk `copy` with the snapshot `monday`. Returns the command that applies the diff to `tuesday`,
/// in which every byte changes from `old` to 2, and the disk grows to `size`.
fn prepare_diff(rig: &Rig, old: u8, size: usize) -> String {
    for disk in ["vm", "copy"] {
        rig.run(&format!("disk import --raw {} {disk}", image(rig, old).display()));
        rig.run(&format!("disk snapshot {disk} monday"));
    }
    rig.run(&format!("disk grow vm {size}"));
    rig.client("vm").write(0, &vec![2; size]).unwrap();
    rig.run("disk snapshot vm tuesday");
    let diff = rig.dir().join("diff");
    rig.run(&format!("disk export vm@tuesday {} --since monday", diff.display()));
    format!("disk apply {} copy", diff.display())
}

#[test]
fn an_import_that_fails_leaves_another_disk_of_its_name_alone() {
    let rig = small_cluster(2);
    let mut stuck = begin_import(&rig, import_command(&rig));
    rig.pause(&["g1"]).unwrap();
    rig.run("disk remove vm --force --yes");
    rig.run(&format!(
        "disk import --raw {} vm --socket {}",
        image(&rig, 2).display(),
        rig.process("g2").socket.display()
    ));
    let mut guest = open_at(&rig, "g2", "vm").unwrap();

    rig.kill(&["g1"]).unwrap();
    assert!(!stuck.wait().unwrap().success());
    assert!(rig.attempt("disk info vm").status.success(), "the failed import removed the guest's disk");
    assert_eq!(guest.read(0, 1).unwrap(), [2]);
}

#[test]
fn an_import_writes_nothing_to_a_disk_that_took_its_name_before_it_opened() {
    let rig = small_cluster(2);
    rig.pause(&["g1"]).unwrap();
    let mut late = spawn(import_command(&rig));
    until("the disk is made", || rig.attempt("disk info vm").status.success());
    rig.run("disk remove vm --yes");
    rig.run("disk create vm 20M");
    signal(&late, Signal::STOP);
    rig.resume(&["g1"]).unwrap();
    rig.client("vm").write(0, &[2]).unwrap();
    until("the guest has closed", || !info(&rig, "vm").in_use);

    signal(&late, Signal::CONT);
    assert!(!late.wait().unwrap().success());
    assert_eq!(rig.client("vm").read(0, 1).unwrap(), [2]);
}

#[test]
fn the_disk_of_an_import_serves_nobody_and_goes_if_the_import_is_killed() {
    let rig = small_cluster(2);
    let mut import = begin_import(&rig, import_command(&rig));
    assert_refused(&rig, "g1", "vm", "unfinished");
    assert!(rig.run("disk list").contains("UNFINISHED"));
    assert_refused(&rig, "g2", "vm", "paddock disk remove vm");
    assert!(!rig.attempt("disk snapshot vm half").status.success());
    assert!(!rig.attempt(&format!("disk export vm {}", rig.dir().join("half").display())).status.success());

    import.kill().unwrap();
    import.wait().unwrap();
    _ = rig.attempt("disk limit vm --none");

    until("the disk is removed", || {
        let disks = rig.json::<Vec<Disk>>("disk list");
        assert!(disks.iter().all(|disk| disk.unfinished.is_some()), "half a disk passes for a whole one");
        disks.is_empty()
    });
}

#[test]
fn an_import_that_loses_its_terminal_or_its_gateway_leaves_nothing_in_the_way_of_the_next() {
    let rig = small_cluster(1);
    let mut import = begin_import(&rig, import_command(&rig));
    signal(&import, Signal::HUP);
    _ = rig.attempt("disk limit vm --none");
    assert!(!import.wait().unwrap().success());
    assert!(rig.json::<Vec<Disk>>("disk list").is_empty());

    // It takes three requests, so the import cannot have sent all of it when the gateway ends.
    let large = rig.dir().join("large");
    fs::write(&large, vec![1; IMAGE_BYTES + PIECE_BYTES]).unwrap();
    let import_command = || rig.command(&format!("disk import --raw {} vm", large.display()));
    for ending in ["stop", "kill"] {
        let mut import = begin_import(&rig, import_command());
        signal(&import, Signal::STOP);
        rig.run(&format!("dev {ending} --dir {} g1", rig.dir().display()));
        until("the gateway is reported gone", || !rig.admin().gateway("g1").unwrap().running);
        signal(&import, Signal::CONT);
        assert!(!import.wait().unwrap().success());
        rig.start(&["g1"]).unwrap();
        rig.await_service().unwrap();
        assert!(
            import_command().output().unwrap().status.success(),
            "the next import failed after a {ending}"
        );
        until("the import has closed", || !info(&rig, "vm").in_use);
        rig.run("disk remove vm --yes");
    }
}

#[test]
fn an_import_whose_gateway_stops_during_its_last_write_leaves_a_whole_disk_or_none() {
    let rig = small_cluster(1);
    let mut import = begin_import(&rig, import_command(&rig));
    await_last_request(&rig, "write");

    rig.stop(&["g1"]).unwrap();

    if import.wait().unwrap().success() {
        rig.start(&["g1"]).unwrap();
        rig.await_service().unwrap();
        unthrottle(&rig, "vm");
        until("the import has closed", || !info(&rig, "vm").in_use);
        assert!(rig.client("vm").read(0, IMAGE_BYTES.try_into().unwrap()).unwrap() == vec![1; IMAGE_BYTES]);
    } else {
        assert!(rig.json::<Vec<Disk>>("disk list").is_empty(), "half a disk is left");
    }
}

#[test]
fn an_import_that_is_interrupted_during_its_last_write_leaves_no_disk() {
    let rig = small_cluster(1);
    let mut import = begin_import(&rig, import_command(&rig));
    await_last_request(&rig, "write");

    signal(&import, Signal::TERM);
    unthrottle(&rig, "vm");

    assert!(!import.wait().unwrap().success(), "the import ignored the signal");
    assert!(rig.json::<Vec<Disk>>("disk list").is_empty());
}

#[test]
fn an_export_that_is_interrupted_during_its_last_read_leaves_no_file() {
    let rig = small_cluster(1);
    let exported = rig.dir().join("exported");
    succeed(&mut import_command(&rig));
    until("the import has closed", || !info(&rig, "vm").in_use);
    throttle(&rig, "vm");
    let mut export = spawn(rig.command(&format!("disk export vm {}", exported.display())));
    await_last_request(&rig, "read");

    signal(&export, Signal::TERM);
    unthrottle(&rig, "vm");

    assert!(!export.wait().unwrap().success(), "the export ignored the signal");
    assert!(!exported.exists());
}

/// The shell passes one on, and the kernel sends another as the shell ends.
#[test]
fn an_import_cleans_up_although_the_loss_of_its_terminal_is_signalled_twice() {
    let rig = small_cluster(1);
    let mut import = begin_import(&rig, import_command(&rig));
    let status = format!("/proc/{}/status", import.id());
    for _ in 0..2 {
        signal(&import, Signal::HUP);
        until("the signal has been taken", || {
            let status = fs::read_to_string(&status).unwrap();
            status.contains("ShdPnd:\t0000000000000000") || status.contains("zombie")
        });
    }

    _ = rig.attempt("disk limit vm --none");
    assert!(!import.wait().unwrap().success());
    assert!(rig.json::<Vec<Disk>>("disk list").is_empty(), "half a disk is left");
}

#[test]
fn an_import_under_nohup_outlives_its_terminal() {
    let rig = small_cluster(1);
    let mut nohup = Command::new("nohup");
    nohup.args([PADDOCK, "disk", "import", "--raw"]).arg(image(&rig, 1)).arg("vm");
    nohup.env("PADDOCK_CONFIG", rig.admin_config());
    let mut import = begin_import(&rig, nohup);

    signal(&import, Signal::HUP);
    unthrottle(&rig, "vm");
    assert!(import.wait().unwrap().success());
}

#[test]
fn an_export_keeps_a_guest_on_its_own_host_out_until_it_ends() {
    let rig = small_cluster(1);
    let (original, exported) = (image(&rig, 1), rig.dir().join("exported"));
    rig.run(&format!("disk import --raw {} vm", original.display()));
    until("the import has closed", || !info(&rig, "vm").in_use);
    throttle(&rig, "vm");
    let mut export = spawn(rig.command(&format!("disk export vm {}", exported.display())));
    until("the export has opened the disk", || info(&rig, "vm").in_use);

    assert_refused(&rig, "g1", "vm", "in use");
    unthrottle(&rig, "vm");
    assert!(export.wait().unwrap().success());
    rig.client("vm").write(0, &[2]).unwrap();
    assert!(fs::read(exported).unwrap() == fs::read(original).unwrap());
}

#[test]
fn the_export_of_a_snapshot_waits_until_its_replicas_have_been_compared_unless_told_not_to() {
    // The comparison waits for a paused node until its lease has run out.
    let rig = Rig::with(&Options { nodes: 3, gateways: 1, lease: Duration::from_secs(30), ..rig::options() });
    rig.run(&format!("disk import --raw {} vm", image(&rig, 1).display()));
    rig.pause(&["n3"]).unwrap();
    rig.run("disk snapshot vm monday");
    let export = |file: &str| format!("disk export vm@monday {}", rig.dir().join(file).display());

    let mut careful =
        rig.command(&export("careful")).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(careful.stderr.take().unwrap()).lines();
    assert!(said.next().is_some_and(|line| line.unwrap().contains("waiting")), "the export did not wait");
    rig.run(&format!("{} --unreconciled", export("hasty")));
    rig.resume(&["n3"]).unwrap();
    assert!(careful.wait().unwrap().success());
}

#[test]
fn a_snapshot_is_exported_while_a_replica_is_away() {
    let rig = small_cluster(1);
    let (original, exported) = (image(&rig, 1), rig.dir().join("exported"));
    rig.run(&format!("disk import --raw {} vm", original.display()));
    rig.stop(&["n3"]).unwrap();
    rig.run("disk snapshot vm monday");

    let mut export = spawn(rig.command(&format!("disk export vm@monday {}", exported.display())));

    until("the export has ended", || export.try_wait().unwrap().is_some());
    assert!(fs::read(exported).unwrap() == fs::read(original).unwrap());
}

#[test]
fn a_diff_keeps_every_guest_out_from_its_first_check_to_its_snapshot() {
    let rig = small_cluster(2);
    let apply = prepare_diff(&rig, 1, IMAGE_BYTES);
    throttle(&rig, "copy");
    let mut apply = spawn(rig.command(&apply));
    until("the disk is held", || info(&rig, "copy").in_use);

    for gateway in ["g1", "g2"] {
        assert_refused(&rig, gateway, "copy", "copy");
    }
    unthrottle(&rig, "copy");
    assert!(apply.wait().unwrap().success());
    assert!(
        rig.client("copy@tuesday").read(0, IMAGE_BYTES.try_into().unwrap()).unwrap() == vec![2; IMAGE_BYTES]
    );
    rig.client("copy").write(0, &[3]).unwrap();
}

#[test]
fn a_diff_whose_file_is_overwritten_by_another_after_its_check_takes_no_snapshot() {
    let rig = small_cluster(1);
    // It is so long that the command is held up before it has read the end.
    let (apply, next) = (prepare_diff(&rig, 1, 20 * PIECE_BYTES), rig.dir().join("next"));
    rig.client("vm").write(0, &[3]).unwrap();
    rig.run("disk snapshot vm wednesday");
    rig.run(&format!("disk export vm@wednesday {} --since tuesday", next.display()));
    throttle(&rig, "copy");
    let mut apply = spawn(rig.command(&apply));
    until("the disk is held", || info(&rig, "copy").in_use);

    fs::copy(next, rig.dir().join("diff")).unwrap();
    unthrottle(&rig, "copy");

    assert!(!apply.wait().unwrap().success());
    assert_is_at_monday(&rig, 1);
}

/// Checks that `copy` is as [`prepare_diff`] made it.
#[track_caller]
fn assert_is_at_monday(rig: &Rig, old: u8) {
    assert_eq!(info(rig, "copy").snapshots.len(), 1);
    assert!(rig.client("copy").read(0, IMAGE_BYTES.try_into().unwrap()).unwrap() == vec![old; IMAGE_BYTES]);
}

#[test]
fn a_diff_that_grows_its_disk_is_applied_although_the_gateway_hangs_up_on_the_clients_of_such_disks() {
    let rig = small_cluster(1);
    reconfigure(&rig, "reconnect_on_growth = true");
    for disk in ["vm", "copy"] {
        rig.run(&format!("disk create {disk} 1M"));
        rig.run(&format!("disk snapshot {disk} monday"));
    }
    rig.run("disk grow vm 2M");
    rig.client("vm").write(1 << 20, &[2]).unwrap();
    rig.run("disk snapshot vm tuesday");
    let diff = rig.dir().join("diff");
    rig.run(&format!("disk export vm@tuesday {} --since monday", diff.display()));

    rig.run(&format!("disk apply {} copy", diff.display()));

    assert_eq!(rig.client("copy@tuesday").read(1 << 20, 1).unwrap(), [2]);
}

#[test]
fn a_disk_with_half_a_diff_serves_nobody_and_is_rolled_back_if_the_command_is_killed() {
    kill_and_repeat_a_diff(IMAGE_BYTES);
}

#[test]
fn a_diff_of_several_objects_is_whole_when_it_is_repeated_after_a_kill() {
    kill_and_repeat_a_diff(20 << 20);
}

fn kill_and_repeat_a_diff(size: usize) {
    let rig = small_cluster(1);
    // The check has nothing to read, so it is the writing that is held up.
    let line = prepare_diff(&rig, 0, size);
    throttle(&rig, "copy");
    let mut apply = spawn(rig.command(&line));
    until("the diff is being written", || info(&rig, "copy").unfinished.is_some());
    assert_refused(&rig, "g1", "copy", "paddock disk roll-back");
    assert!(!rig.attempt("disk snapshot copy tuesday").status.success());

    apply.kill().unwrap();
    apply.wait().unwrap();
    unthrottle(&rig, "copy");

    until("the disk is rolled back", || info(&rig, "copy").unfinished.is_none());
    assert_is_at_monday(&rig, 0);
    rig.run(&line);
    assert_eq!(info(&rig, "copy").unfinished, None);
    assert!(rig.client("copy@tuesday").read(0, size.try_into().unwrap()).unwrap() == vec![2; size]);
}

#[test]
fn a_gateway_that_has_missed_a_rollback_gives_no_dirty_bitmap_of_the_history_before_it() {
    let rig = small_cluster(2);
    rig.run("disk create vm 1M");
    for (byte, snapshot) in [(1, "monday"), (2, "tuesday")] {
        rig.client("vm").write(0, &[byte]).unwrap();
        rig.run(&format!("disk snapshot vm {snapshot}"));
    }
    let socket = rig.process("g2").socket;
    let changes = || Mapper::open(&socket, "vm", Map::ChangedSince("tuesday"))?.ranges(1 << 20);
    until("the guest has closed", || !info(&rig, "vm").in_use);
    assert_eq!(changes().unwrap(), []);
    until("the backup has closed", || !info(&rig, "vm").in_use);

    let nodes = Vec::from_iter(rig.nodes().iter().map(|node| rig.process(node).address));
    let cut = Partition::between(&[rig.process("g2").address], &nodes).unwrap();
    rig.run("disk roll-back vm@monday --yes");
    thread::scope(|scope| {
        let backup = scope.spawn(changes);
        until("the gateway is opening the disk", || {
            rig.metric("g2", r#"paddock_gateway_clients{worker="0"}"#) > 0
        });
        drop(cut);
        let answer = backup.join().unwrap();
        assert!(matches!(answer, Err(Error::Refused { .. })), "a changed block was left out: {answer:?}");
    });
}

#[test]
fn no_copy_goes_through_a_gateway_of_another_cluster() {
    let (rig, other) = (small_cluster(1), small_cluster(1));
    other.run("disk create vm 32M");
    other.client("vm").write(0, &[2]).unwrap();
    other.run("disk snapshot vm monday");
    until("the guest has closed", || !info(&other, "vm").in_use);
    let assert_refused = |line: &str| {
        let output = rig.attempt(&format!("{line} --socket {}", other.process("g1").socket.display()));
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains("another cluster"), "{line}: {message}");
    };

    let import = format!("disk import --raw {} vm", image(&rig, 1).display());
    assert_refused(&import);
    assert_eq!(other.client("vm").read(0, 1).unwrap(), [2]);

    rig.run(&import);
    rig.run("disk snapshot vm monday");
    for source in ["vm", "vm@monday"] {
        assert_refused(&format!("disk export {source} {}", rig.dir().join("backup").display()));
    }
}

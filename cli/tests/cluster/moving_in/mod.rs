//! Disks come in from Ceph, and from other NBD servers.

mod block_sizes;

use std::io::{self, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::{Child, Command, Stdio};
use std::{fs, thread};

use paddock_admin_types::Disk;

use crate::images::{cluster_with_an_image, refusal, run, shell};
use crate::nbd::{complaint_of, small_cluster};
use crate::rig::{PADDOCK, Rig, succeed, until};

/// Ceph's own `rbd` has written these.
const FILES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/moving_in/rbd");
/// What becomes of the snapshot `2026-01-06T10:00`.
const TUESDAY: &str = "2026-01-06T10-00.ddbd49e5";

#[test]
fn an_image_of_ceph_is_copied_ahead_and_topped_up_from_files_and_from_pipes() {
    for (disk, copy) in [("file", by_file as fn(&Rig, &str, &str, &str) -> Command), ("pipe", by_pipe)] {
        let rig = small_cluster(1);
        succeed(&mut copy(&rig, "import", "monday.diff", disk));
        succeed(&mut copy(&rig, "apply --force", "tuesday.diff", disk));
        run(&rig, &format!("disk grow {disk} 20M"));
        for diff in ["wednesday.diff", "head.diff"] {
            succeed(&mut copy(&rig, "apply --force", diff, disk));
        }
        assert_is_the_image(&rig, disk);
    }
}

#[test]
fn a_diff_of_ceph_that_may_be_another_image_s_is_refused() {
    let rig = small_cluster(1);
    succeed(&mut by_file(&rig, "import", "monday.diff", "vm"));
    let before = sum_of(&rig, "vm");

    // The other image need not have been imported.
    let said = complaint_of(&mut by_pipe(&rig, "apply", "tuesday.diff", "vm"));

    assert!(said.contains("is not named after vm"), "{said}");
    assert_eq!(sum_of(&rig, "vm"), before);
    run(&rig, "disk create small 4M");
    run(&rig, "disk snapshot small monday");
    let said = complaint_of(&mut by_pipe(&rig, "apply --force", "tuesday.diff", "small"));
    assert!(said.contains("may not be for small"), "{said}");

    let diff = [&b"rbd diff v1\nf\x04\0\0\0vm.as"[..], &(12_u64 << 20).to_le_bytes(), b"e"].concat();
    fs::write(rig.dir().join("diff"), diff).unwrap();
    run(&rig, "disk create v 12M");
    for disk in ["v", "vm"] {
        run(&rig, &format!("disk snapshot {disk} vm.a"));
    }
    assert!(refusal(&rig, "disk apply diff v").contains("is not named after v"));
    run(&rig, "disk apply diff vm");
    succeed(&mut by_file(&rig, "apply --force", "tuesday.diff", "vm"));
    assert_eq!(sum_of(&rig, "vm"), sum_in_ceph("vm@2026-01-06T10:00"));
}

#[test]
fn an_image_of_ceph_comes_with_all_its_snapshots() {
    let rig = small_cluster(1);
    succeed(&mut by_pipe(&rig, "import", "vm.export", "vm"));

    assert_is_the_image(&rig, "vm");
    assert_eq!(names(&rig), ["vm"]);
    assert!(complaint_of(&mut by_file(&rig, "import", "vm.export", "vm")).contains("already exists"));
}

#[test]
fn an_export_of_ceph_that_is_cut_short_or_cannot_be_followed_leaves_no_disk() {
    let rig = small_cluster(1);
    for (file, step) in [("monday.diff", 2500), ("vm.export", 2000)] {
        let whole = fs::read(format!("{FILES}/{file}")).unwrap();
        let cuts = (11..whole.len()).step_by(step).chain([whole.len() - 1]).map(|at| whole[..at].to_vec());
        for bytes in cuts.chain([[&whole[..], b"e"].concat()]) {
            fs::write(rig.dir().join("cut"), &bytes).unwrap();
            assert!(refusal(&rig, "disk import cut vm").contains("export"), "{} bytes", bytes.len());
        }
    }
    assert!(complaint_of(&mut by_file(&rig, "import", "shrunk.export", "vm")).contains("has shrunk"));
    assert!(complaint_of(&mut by_file(&rig, "import", "tuesday.diff", "vm")).contains("disk apply"));

    assert_eq!(names(&rig), [""; 0]);
}

#[test]
fn an_import_of_ceph_s_snapshots_is_unfinished_between_them_and_leaves_nothing_if_it_is_killed() {
    let rig = small_cluster(1);
    let whole = fs::read(format!("{FILES}/vm.export")).unwrap();
    let mut import = Running(rig.command("disk import - vm").stdin(Stdio::piped()).spawn().unwrap());
    import.0.stdin.as_mut().unwrap().write_all(&whole[..whole.len() - 1]).unwrap();
    let listed = || rig.json::<Vec<Disk>>("disk list").pop();
    until("it has three snapshots", || listed().is_some_and(|it| it.snapshots.len() == 3));
    assert!(listed().unwrap().unfinished.is_some_and(|it| it.command == "import"));

    drop(import);

    until("the import is undone", || names(&rig).is_empty());
}

#[test]
fn a_diff_of_ceph_that_does_not_fit_or_is_cut_short_changes_nothing() {
    let rig = small_cluster(1);
    succeed(&mut by_file(&rig, "import", "monday.diff", "vm"));
    succeed(&mut by_file(&rig, "apply --force", "tuesday.diff", "vm"));
    let refused = |diff| complaint_of(&mut by_file(&rig, "apply --force", diff, "vm"));
    assert!(refused("head.diff").contains("no such snapshot"));
    assert!(refused("tuesday.diff").contains("may have been applied already"));
    assert!(refused("monday.diff").contains("--from-snap"));
    assert!(refused("vm.export").contains("disk import"));

    assert!(refused("wednesday.diff").contains("paddock disk grow vm 20971520"));
    assert_eq!(sum_of(&rig, "vm"), sum_in_ceph("vm@2026-01-06T10:00"));

    run(&rig, "disk grow vm 20M");
    let grown = sum_of(&rig, "vm");
    shell(&rig, &format!("head -c -1 {FILES}/wednesday.diff > cut"));
    let cut = rig.dir().join("cut");
    for copy in [by_file, by_pipe] {
        assert!(
            complaint_of(&mut copy(&rig, "apply --force", cut.to_str().unwrap(), "vm")).contains("cut short")
        );
    }
    assert_eq!(sum_of(&rig, "vm"), grown);

    succeed(&mut by_file(&rig, "apply --force", "wednesday.diff", "vm"));
    assert!(refused("shrunk.diff").contains("has shrunk"));
    shell(&rig, &format!("head -c -1 {FILES}/head.diff > cut"));
    assert!(refusal(&rig, "disk apply cut vm --force").contains("cut short"));
    assert_eq!(sum_of(&rig, "vm"), sum_in_ceph("vm@wednesday"));
}

#[test]
fn the_last_of_an_export_s_overlapping_changes_wins() {
    let rig = small_cluster(1);
    let record = |tag: &[u8], numbers: &[u64]| {
        [tag, &Vec::from_iter(numbers.iter().flat_map(|it| it.to_le_bytes()))].concat()
    };
    let mut diff = [b"rbd diff v1\n".to_vec(), record(b"s", &[1 << 20])].concat();
    diff.extend([record(b"w", &[0, 1 << 20]), vec![1; 1 << 20], record(b"z", &[8192, 100])].concat());
    diff.extend(
        [record(b"w", &[0, 4096]), vec![0; 4096], record(b"w", &[8192, 1]), vec![2], b"e".into()].concat(),
    );
    fs::write(rig.dir().join("diff"), diff).unwrap();

    run(&rig, "disk import diff vm");

    let expected = [&[0; 4096][..], &[1; 4096], &[2], &[0; 99], &[1]].concat();
    assert_eq!(rig.client("vm").read(0, 12288).unwrap()[..expected.len()], expected);
}

#[test]
fn an_image_of_any_format_comes_in_through_qemu_nbd() {
    let rig = cluster_with_an_image();
    shell(&rig, "qemu-img convert -f raw -O qcow2 guest.raw guest.qcow2");
    let sum = succeed(Command::new("sha256sum").arg(rig.dir().join("guest.raw")))[..64].to_owned();

    // By default, qemu-nbd takes one client, and ends when that leaves.
    for (disk, options, checks) in [("lone", "", ""), ("shared", "--shared 2", ""), ("sum", "", "--sha256")] {
        let (_server, uri) = serve(&rig, disk, &format!("--format qcow2 {options} guest.qcow2"));
        let checks = if checks.is_empty() { String::new() } else { format!(" {checks} {sum}") };
        run(&rig, &format!("disk import {uri} {disk}{checks}"));
        assert_eq!(sum_of(&rig, disk), sum);
    }
}

#[test]
fn an_nbd_export_that_is_written_during_its_import_leaves_no_disk() {
    let rig = cluster_with_an_image();
    shell(&rig, "truncate --size 64M guest.raw");
    let (_server, uri) = serve(&rig, "guest", "--format raw --shared 2 guest.raw");
    rig.pause(&["g1"]).unwrap();
    let import = rig.command(&format!("disk import {uri} vm")).stderr(Stdio::piped()).spawn().unwrap();
    until("the disk is made", || rig.attempt("disk info vm").status.success());

    // The import has already learnt that this is a hole.
    shell(&rig, "printf late | dd of=guest.raw bs=1M seek=60 conv=notrunc");
    rig.resume(&["g1"]).unwrap();

    let said = String::from_utf8(import.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("has changed during the import"), "{said}");
    assert_eq!(names(&rig), [""; 0]);
}

#[test]
fn the_holes_of_a_huge_export_are_not_read() {
    let rig = small_cluster(1);
    shell(&rig, "qemu-img create -f qcow2 huge 32T && qemu-io -c 'write -P 7 31T 4k' huge");
    let (_server, uri) = serve(&rig, "huge", "--format qcow2 --shared 2 huge");

    run(&rig, &format!("disk import {uri} vm --raw"));

    assert_eq!(rig.client("vm").read(31 << 40, 4096).unwrap(), [7; 4096]);
}

#[test]
fn the_holes_of_an_export_that_has_been_replaced_meanwhile_are_not_believed() {
    let rig = cluster_with_an_image();
    shell(&rig, "truncate -s 8M blank.raw");
    let _servers = ["guest", "blank"].map(|it| serve(&rig, it, &format!("--format raw --shared 2 {it}.raw")));
    let (folder, socket) = (rig.dir().to_owned(), rig.dir().join("both.sock"));
    let listener = UnixListener::bind(&socket).unwrap();
    thread::spawn(move || {
        for (name, client) in ["guest.sock", "blank.sock"].into_iter().zip(listener.incoming().flatten()) {
            let server = UnixStream::connect(folder.join(name)).unwrap();
            for (mut from, mut to) in
                [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)]
            {
                thread::spawn(move || io::copy(&mut from, &mut to));
            }
        }
    });

    run(&rig, &format!("disk import nbd+unix:///?socket={} vm", socket.display()));

    assert_eq!(sum_of(&rig, "vm"), succeed(Command::new("sha256sum").arg(rig.dir().join("guest.raw")))[..64]);
}

#[test]
fn an_nbd_server_that_fails_or_serves_the_wrong_bytes_leaves_no_disk() {
    let rig = cluster_with_an_image();
    shell(&rig, "qemu-img convert -f raw -O qcow2 guest.raw guest.qcow2");
    let failing =
        r#"json:{"driver":"raw","file":{"driver":"blkdebug","image":{"driver":"file","filename":"guest.raw"},
        "inject-error":[{"event":"read_aio","sector":4096,"errno":5}]}}"#
            .replace([' ', '\n'], "");
    let wrong_sum = format!(" --sha256 {:064}", 0);

    for (socket, image, options, cause) in [
        ("a", "--format raw guest.qcow2", "", "serves no raw image"),
        ("b", "--format raw guest.raw", &*wrong_sum, "another checksum"),
        ("c", "--format raw guest.raw", " --size 1M", "has 4194304 bytes"),
        ("d", &*failing, "", "cannot read nbd+unix"),
    ] {
        let (_server, uri) = serve(&rig, socket, image);
        let said = refusal(&rig, &format!("disk import {uri} vm{options}"));
        assert!(said.contains(cause), "{said}");
    }
    assert!(refusal(&rig, "disk import nbd+unix:///?socket=none vm").contains("cannot read"));
    assert!(refusal(&rig, "disk import nbds://localhost/vm vm").contains("is not an NBD URI"));

    assert_eq!(names(&rig), [""; 0]);
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn serve(rig: &Rig, name: &str, arguments: &str) -> (Running, String) {
    let [socket, pid] = ["sock", "pid"].map(|ending| rig.dir().join(format!("{name}.{ending}")));
    let mut server = Command::new("qemu-nbd");
    server.arg("--read-only").arg("--socket").arg(&socket).arg("--pid-file").arg(&pid);
    let server = Running(server.args(arguments.split_whitespace()).current_dir(rig.dir()).spawn().unwrap());
    until("qemu-nbd serves", || pid.exists());
    (server, format!("nbd+unix:///?socket={}", socket.display()))
}

fn by_file(rig: &Rig, verb: &str, file: &str, disk: &str) -> Command {
    let mut command = rig.command(&format!("disk {verb} {file} {disk}"));
    command.current_dir(FILES);
    command
}

fn by_pipe(rig: &Rig, verb: &str, file: &str, disk: &str) -> Command {
    let mut command = Command::new("sh");
    command.arg("-c").arg(format!("cat {file} | {PADDOCK} disk {verb} - {disk}"));
    command.env("PADDOCK_CONFIG", rig.dir().join("admin.toml")).current_dir(FILES);
    command
}

fn names(rig: &Rig) -> Vec<String> {
    rig.json::<Vec<Disk>>("disk list").into_iter().map(|disk| disk.name).collect()
}

#[track_caller]
fn assert_is_the_image(rig: &Rig, disk: &str) {
    for (here, there) in [
        ("", ""),
        ("@monday", "@monday"),
        (&*format!("@{TUESDAY}"), "@2026-01-06T10:00"),
        ("@wednesday", "@wednesday"),
    ] {
        assert_eq!(sum_of(rig, &format!("{disk}{here}")), sum_in_ceph(&format!("vm{there}")), "{disk}{here}");
    }
}

fn sum_of(rig: &Rig, name: &str) -> String {
    shell(rig, "rm -f exported");
    run(rig, &format!("disk export {name} exported"));
    succeed(Command::new("sha256sum").arg(rig.dir().join("exported")))[..64].to_owned()
}

fn sum_in_ceph(name: &str) -> String {
    let sums = fs::read_to_string(format!("{FILES}/sha256sums")).unwrap();
    sums.lines().find_map(|line| line.strip_suffix(name)?.strip_suffix("  ")).unwrap().to_owned()
}

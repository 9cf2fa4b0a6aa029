//! Full backups, diffs and raw images through pipes.

mod executioner;
mod faulty;
mod marks;
mod mirrors;
mod points;
mod policies;
mod s3;
mod settings;
mod stores;
mod surprises;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use paddock_admin_types::Disk;
use paddock_known_issue::expect_failure;
use rand::prelude::*;

use crate::nbd::small_cluster;
use crate::rig::{PADDOCK, Rig, succeed, until};

const MIB: usize = 1 << 20;
const READ_BYTES: &str = r#"paddock_gateway_bytes_total{kind="read"}"#;

/// The disk `vm`, and what it should hold.
struct Guest<'a> {
    rig: &'a Rig,
    image: Vec<u8>,
    random: StdRng,
}

impl<'a> Guest<'a> {
    fn new(rig: &'a Rig, size: usize) -> Self {
        rig.run(&format!("disk create vm {size}"));
        Self { rig, image: vec![0; size], random: StdRng::seed_from_u64(1) }
    }

    fn write(&mut self, offset: usize, length: usize) {
        let data = &mut self.image[offset..][..length];
        self.random.fill_bytes(data);
        self.rig.client("vm").write(offset as u64, data).unwrap();
    }

    fn discard(&mut self, offset: usize, length: u32) {
        self.image[offset..][..length as usize].fill(0);
        self.rig.client("vm").zero(offset as u64, length).unwrap();
    }

    fn grow(&mut self, bytes: usize) {
        self.image.resize(self.image.len() + bytes, 0);
        self.rig.run(&format!("disk grow vm {}", self.image.len()));
    }

    /// Takes a snapshot, and returns what `disk export` with these options writes of it.
    fn back_up(&self, snapshot: &str, options: &str) -> Vec<u8> {
        self.rig.run(&format!("disk snapshot vm {snapshot}"));
        export(self.rig, &format!("vm@{snapshot} - {options}"))
    }
}

#[track_caller]
fn export(rig: &Rig, arguments: &str) -> Vec<u8> {
    let output = rig.attempt(&format!("disk export {arguments}"));
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

/// Reads every byte over NBD, so that the check does not rest on an export.
fn contents(rig: &Rig, name: &str) -> Vec<u8> {
    let mut client = rig.client(name);
    client.read(0, client.export().size.try_into().unwrap()).unwrap()
}

/// Starts a `disk` command, and gives it the bytes. Its input stays open.
fn begin_feeding(rig: &Rig, line: &str, bytes: &[u8]) -> Child {
    let mut command = rig.command(&format!("disk {line}"));
    let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    _ = child.stdin.as_ref().unwrap().write_all(bytes);
    child
}

/// The error has what the command said.
fn feed(rig: &Rig, line: &str, bytes: &[u8]) -> Result<(), String> {
    let output = begin_feeding(rig, line, bytes).wait_with_output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

/// A shell in the cluster's folder, in which `paddock` is aimed at that cluster.
fn bash(rig: &Rig, script: &str) -> Command {
    let (built, inherited) = (Path::new(PADDOCK).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut command = Command::new("bash");
    command.args(["-eo", "pipefail", "-c", script, "script"]).current_dir(rig.dir());
    command
        .env("PADDOCK_CONFIG", rig.admin_config())
        .env("PATH", format!("{built}:{}:{inherited}", s3::PROGRAMS));
    command
}

#[test]
fn a_chain_of_backups_restores_every_byte_and_no_diff_reads_its_base() {
    let (rig, other) = (small_cluster(1), small_cluster(1));
    let mut guest = Guest::new(&rig, 24 * MIB);
    guest.write(3 * MIB, 6 * MIB);
    let full = guest.back_up("0", "--json");
    assert!(full.len() < 6 * MIB + 4096, "the holes take {} bytes", full.len() - 6 * MIB);
    feed(&other, "import - copy", &full).unwrap();

    for night in 1..=3 {
        guest.grow(MIB);
        guest.write(guest.image.len() - 700, 700);
        guest.write(night * 2 * MIB + 100, 10_000);
        guest.discard((4 + night) * MIB + 512, 20_000);
        let read = || rig.metric("g1", READ_BYTES) + other.metric("g1", READ_BYTES);
        let before = read();
        let diff = guest.back_up(&night.to_string(), &format!("--since {}", night - 1));
        feed(&other, "apply - copy", &diff).unwrap();
        assert!(read() - before < 200_000, "night {night} read {} bytes", read() - before);
        assert!(contents(&other, &format!("copy@{night}")) == guest.image);
        rig.run(&format!("disk remove vm@{} --yes", night - 1));
    }

    let checksum =
        |rig: &Rig, disk| rig.admin().disk(disk).unwrap().snapshots.pop().unwrap().checksum.unwrap();
    let derived = [checksum(&rig, "vm"), checksum(&other, "copy")];
    feed(&other, "import - anew", &export(&rig, "vm@3 -")).unwrap();
    assert_eq!(derived, [checksum(&other, "anew"), checksum(&other, "anew")]);
}

#[test]
fn a_raw_image_that_its_guest_has_filled_with_a_backup_is_never_imported_as_that() {
    let rig = small_cluster(1);
    // Both have the length of a disk, as one in 512 of those that Ceph or release 0.4.0 writes.
    let mut of_ceph = b"rbd diff v1\ns\0\0\0\x01\0\0\0\0w".to_vec();
    of_ceph.extend([0_u64, 473].map(u64::to_le_bytes).concat());
    of_ceph.resize(512, b'e');
    let of_paddock = include_bytes!("whole-sectors.full").to_vec();

    for (number, bytes) in [of_ceph, of_paddock].iter().enumerate() {
        let file = rig.dir().join(format!("{number}.raw"));
        fs::write(&file, bytes).unwrap();
        for source in [file.to_str().unwrap(), "-"] {
            let said = feed(&rig, &format!("import {source} copy"), bytes).unwrap_err();
            assert!(said.contains("may be a raw image"), "{said}");
            assert!(rig.admin().disks().unwrap().is_empty());
        }

        feed(&rig, &format!("import - copy --raw --size {}", bytes.len()), bytes).unwrap();
        assert_eq!(&contents(&rig, "copy"), bytes);
        feed(&rig, "import - restored --backup", bytes).unwrap();
        assert_eq!(rig.admin().disk("restored").unwrap().size, 16 * MIB as u64);
        for disk in ["copy", "restored"] {
            rig.run(&format!("disk remove {disk} --force --purge --yes"));
        }
    }
}

#[test]
fn a_chain_goes_on_although_its_disk_ends_within_a_block_and_grows() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, 4096 + 512);
    guest.write(0, 4096 + 512);
    feed(&rig, "import - copy", &guest.back_up("0", "")).unwrap();

    for (night, growth) in (1..).zip([0, 512, 3072, 512, 0]) {
        guest.grow(growth);
        guest.write(if night == 4 { 8192 } else { 0 }, 1);
        feed(&rig, "apply - copy", &guest.back_up(&night.to_string(), &format!("--since {}", night - 1)))
            .unwrap();
        assert!(contents(&rig, "copy") == guest.image);
        // This works the checksum out anew, so the next diff fits only if the copy has derived the same.
        export(&rig, &format!("vm@{night} -"));
    }
}

#[test]
fn a_diff_is_refused_by_a_restored_base_that_differs_only_where_the_diff_does_not_reach() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, 8 * MIB);
    guest.write(0, MIB);
    feed(&rig, "import - stale", &guest.back_up("monday", "")).unwrap();
    let stale = guest.image.clone();
    rig.run("disk remove vm@monday --yes");
    guest.write(4096, 1);
    guest.back_up("monday", "");
    guest.write(5 * MIB, 1);

    let said = feed(&rig, "apply - stale", &guest.back_up("tuesday", "--since monday")).unwrap_err();

    assert!(said.contains("is not what the diff was made from"), "{said}");
    assert!(contents(&rig, "stale") == stale);
}

/// Makes `vm` with two snapshots, and `copy` at the first. Returns that one's contents, its full backup, and the diff.
fn two_nights(rig: &Rig) -> [Vec<u8>; 3] {
    let mut guest = Guest::new(rig, 8 * MIB);
    guest.write(0, 5 * MIB);
    let (monday, full) = (guest.image.clone(), guest.back_up("monday", ""));
    feed(rig, "import - copy", &full).unwrap();
    guest.write(MIB, 5 * MIB);
    [monday, full, guest.back_up("tuesday", "--since monday")]
}

fn has_nothing_half_made(rig: &Rig) -> bool {
    let disks = rig.json::<Vec<Disk>>("disk list");
    disks.len() == 2 && disks.iter().all(|disk| disk.unfinished.is_none())
}

#[test]
fn a_stream_that_is_cut_short_or_damaged_is_refused_and_leaves_nothing() {
    let rig = small_cluster(1);
    let ([monday, full, diff], file) = (two_nights(&rig), rig.dir().join("bad"));

    for (line, good) in [("import - new", &full), ("apply - copy", &diff)] {
        let mut bad_ones = vec![[good, &b"\0"[..]].concat()];
        for at in [0, 9, 40, good.len() / 2, good.len() - 17, good.len() - 1] {
            let mut damaged = good.clone();
            damaged[at] ^= 1;
            bad_ones.extend([damaged, good[..at].to_vec()]);
        }
        for (case, bad) in bad_ones.iter().enumerate() {
            assert!(feed(&rig, line, bad).is_err() && has_nothing_half_made(&rig), "{line}: case {case}");
            fs::write(&file, bad).unwrap();
            let line = line.replace('-', file.to_str().unwrap());
            assert!(feed(&rig, &line, &[]).is_err() && has_nothing_half_made(&rig), "{line}: case {case}");
        }
    }

    assert!(contents(&rig, "copy") == monday);
    assert!(feed(&rig, "apply - copy", &full).unwrap_err().contains("paddock disk import"));
    assert!(feed(&rig, "import - new", &diff).unwrap_err().contains("paddock disk apply"));
    feed(&rig, "apply - copy", &diff).unwrap();
    assert!(contents(&rig, "copy") == contents(&rig, "vm"));
}

#[test]
fn a_restore_that_is_killed_is_undone_by_the_cluster() {
    let rig = small_cluster(1);
    let [monday, full, diff] = two_nights(&rig);
    let written = || rig.metric("g1", r#"paddock_gateway_bytes_total{kind="write"}"#);

    for with_its_gateway in [false, true] {
        for (line, stream) in [("import - new", &full), ("apply - copy", &diff)] {
            let before = written();
            let mut restore = begin_feeding(&rig, line, &stream[..3 * MIB]);
            until("some of it is written", || written() > before);
            if with_its_gateway {
                rig.kill(&["g1"]).unwrap();
            }
            restore.kill().unwrap();
            restore.wait().unwrap();
            if with_its_gateway {
                rig.start(&["g1"]).unwrap();
                rig.await_service().unwrap();
            }
            until("it is undone", || has_nothing_half_made(&rig));
            assert!(contents(&rig, "copy") == monday);
        }
    }

    feed(&rig, "apply - copy", &diff).unwrap();
    assert!(contents(&rig, "copy") == contents(&rig, "vm"));
}

#[test]
fn the_base_of_a_diff_stays_until_that_has_been_applied_or_undone() {
    let rig = small_cluster(1);
    let [monday, _, diff] = two_nights(&rig);
    let mut apply = begin_feeding(&rig, "apply - copy", &diff[..3 * MIB]);
    until("it has begun", || !has_nothing_half_made(&rig));

    assert!(!rig.attempt("disk remove copy@monday --yes").status.success());

    assert!(!apply.wait().unwrap().success());
    assert!(has_nothing_half_made(&rig) && contents(&rig, "copy") == monday);
    feed(&rig, "apply - copy", &diff).unwrap();
    rig.run("disk remove copy@monday --yes");
}

#[test]
fn a_diff_that_is_cut_short_leaves_its_disk_at_the_old_size() {
    let rig = small_cluster(1);
    let (mut guest, file) = (Guest::new(&rig, MIB), rig.dir().join("short"));
    feed(&rig, "import - copy", &guest.back_up("monday", "")).unwrap();
    guest.grow(4 * MIB);
    guest.write(0, 5 * MIB);
    let whole = guest.back_up("tuesday", "--since monday");
    let short = &whole[..4 * MIB];

    fs::write(&file, short).unwrap();
    feed(&rig, &format!("apply {} copy", file.display()), &[]).unwrap_err();
    assert!(contents(&rig, "copy") == vec![0; MIB]);

    feed(&rig, "apply - copy", short).unwrap_err();
    assert!(contents(&rig, "copy") == vec![0; MIB]);

    // Without room to check the diff, the command asks for the growth first.
    fs::write(rig.dir().join("whole"), whole).unwrap();
    let apply = || bash(&rig, "cat whole | TMPDIR=missing paddock disk apply - copy").output().unwrap();
    let remedy = format!("disk grow copy {}", 5 * MIB);
    assert!(String::from_utf8(apply().stderr).unwrap().contains(&remedy));
    rig.run(&remedy);
    assert!(apply().status.success() && contents(&rig, "copy") == guest.image);
}

#[test]
fn an_export_succeeds_although_its_remarks_cannot_be_written_and_names_a_missing_socket() {
    let rig = small_cluster(1);
    let backup = Guest::new(&rig, MIB).back_up("monday", "");

    let export = bash(&rig, "paddock disk export vm@monday - 2> /dev/full").output().unwrap();

    assert!(export.status.success() && export.stdout == backup);
    let refusal = feed(&rig, "export vm@monday - --socket /missing.sock", &[]).unwrap_err();
    assert!(refusal.contains("cannot connect to /missing.sock"), "{refusal}");
}

#[test]
fn an_export_that_is_killed_leaves_no_file_and_one_whose_reader_leaves_fails() {
    let rig = small_cluster(1);
    Guest::new(&rig, 8 * MIB).write(0, 8 * MIB);
    assert!(!bash(&rig, "paddock disk export vm - | head -c 1").output().unwrap().status.success());
    let folder = rig.dir().join("backups");
    fs::create_dir(&folder).unwrap();
    until("the disk is released", || !rig.admin().disk("vm").unwrap().in_use);
    rig.run("disk limit vm --bytes 512");

    let mut export = rig.command(&format!("disk export vm {}/vm.raw", folder.display())).spawn().unwrap();
    until("the export has begun", || rig.admin().disk("vm").unwrap().in_use);
    export.kill().unwrap();
    export.wait().unwrap();

    assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
}

#[test]
fn a_raw_image_goes_through_pipes_with_its_holes_but_only_at_its_exact_length() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, 16 * MIB);
    guest.write(5 * MIB + 1, MIB);
    assert!(guest.back_up("monday", "--raw") == guest.image);

    for (options, reason) in
        [("", "--size"), ("--raw", "--size"), ("--size 17M", "shorter"), ("--size 15M", "longer")]
    {
        let said = feed(&rig, &format!("import - copy {options}"), &guest.image).unwrap_err();
        assert!(said.contains(reason), "{said}");
    }
    succeed(&mut bash(
        &rig,
        "mkfifo pipe; paddock disk export vm@monday pipe --raw & paddock disk import pipe copy --size 16M; wait $!
         paddock disk import <(paddock disk export copy /dev/stdout) third; paddock disk export third third.raw",
    ));

    let third = rig.dir().join("third.raw");
    assert!(fs::read(&third).unwrap() == guest.image);
    assert!(fs::metadata(third).unwrap().blocks() * 512 < 2 * MIB as u64);
}

/// The program of commit d397aac3 has exported both diffs.
#[test]
fn the_diffs_of_an_earlier_release_still_apply_and_still_know_their_base() {
    let rig = small_cluster(1);
    let monday = vec![1; 5 * 4096 + 512];
    let mut tuesday = [monday.clone(), vec![0; 5 * 4096]].concat();
    tuesday[4096..8192].fill(2);
    tuesday[3 * 4096..4 * 4096].fill(0);
    tuesday[10 * 4096..].fill(3);
    let diffs: [&[u8]; 2] = [include_bytes!("d397aac3.diff"), include_bytes!("d397aac3-quick.diff")];

    for (number, (diff, option)) in diffs.into_iter().zip(["", "--force"]).enumerate() {
        let stranger = vec![9; tuesday.len()];
        for (name, base, expected) in [("right", &monday, &tuesday), ("wrong", &stranger, &stranger)] {
            let disk = format!("{name}-{number}");
            feed(&rig, &format!("import - {disk} --size {}", base.len()), base).unwrap();
            rig.run(&format!("disk snapshot {disk} monday"));
            if !option.is_empty() {
                assert!(feed(&rig, &format!("apply - {disk}"), diff).unwrap_err().contains(option));
            }
            assert_eq!(feed(&rig, &format!("apply - {disk} {option}"), diff).is_ok(), name == "right");
            assert!(contents(&rig, &disk) == *expected, "{disk}");
        }
    }
}

#[test]
fn a_copy_that_names_its_disk_s_id_takes_no_other_disk_of_that_name() {
    let rig = small_cluster(1);
    let [_, full, diff] = two_nights(&rig);
    let [vm, copy] = ["vm", "copy"].map(|name| rig.admin().disk(name).unwrap().id);

    assert!(export(&rig, &format!("vm:{vm}@monday -")) == full);
    assert!(export(&rig, &format!("vm:{vm}@tuesday - --since monday")) == diff);
    for line in ["export vm:ID@monday -", "export vm:ID@tuesday - --since monday", "export vm:ID -"] {
        assert!(
            feed(&rig, &line.replace("ID", &copy.to_string()), &[]).unwrap_err().contains("no disk named")
        );
    }
    assert!(feed(&rig, &format!("apply - copy:{vm}"), &diff).unwrap_err().contains("no disk named"));
    feed(&rig, &format!("apply - copy:{copy}"), &diff).unwrap();
}

#[test]
fn a_chain_goes_on_although_its_disk_ends_within_a_block_and_the_copy_has_grown() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, 4096 + 512);
    let full = guest.back_up("0", "");
    assert!(feed(&rig, "import - copy --size 1M", &full).unwrap_err().contains("paddock disk grow"));
    feed(&rig, "import - copy", &full).unwrap();
    rig.run("disk grow copy 1M");

    for night in 1..=3 {
        guest.write(4096, 512);
        let diff = guest.back_up(&night.to_string(), &format!("--since {}", night - 1));
        feed(&rig, "apply - copy", &diff).unwrap();
        assert!(contents(&rig, "copy").starts_with(&guest.image));
    }
}

#[test]
fn a_disk_that_grows_during_a_restore_gets_no_wrong_checksum() {
    let rig = small_cluster(1);
    let mut guest = Guest::new(&rig, 4 * MIB + 512);
    guest.write(0, 4 * MIB + 512);
    let full = guest.back_up("0", "");
    guest.write(0, 4 * MIB + 512);
    let diff = guest.back_up("1", "--since 0");
    feed(&rig, "import - old", &full).unwrap();

    for (command, disk, night, backup) in [("apply", "old", 1, diff), ("import", "new", 0, full)] {
        let (most, last) = backup.split_at(backup.len() - 1);
        // That is more than a pipe holds, so the command has begun to write.
        let restore = begin_feeding(&rig, &format!("{command} - {disk}"), most);
        rig.run(&format!("disk grow {disk} 5M"));
        restore.stdin.as_ref().unwrap().write_all(last).unwrap();
        assert!(restore.wait_with_output().unwrap().status.success());

        let checksum = || rig.admin().disk(disk).unwrap().snapshots[night].checksum.clone();
        let recorded = checksum();
        export(&rig, &format!("{disk}@{night} -"));
        assert!(recorded.is_none() || recorded == checksum(), "{command} recorded a wrong checksum");
    }
    assert!(contents(&rig, "old").starts_with(&guest.image));
}

#[test]
fn a_diff_that_is_killed_leaves_its_disk_at_the_old_size() {
    let rig = small_cluster(1);
    let (mut guest, file) = (Guest::new(&rig, MIB), rig.dir().join("diff"));
    feed(&rig, "import - copy", &guest.back_up("monday", "")).unwrap();
    guest.grow(7 * MIB);
    guest.write(0, 8 * MIB);
    fs::write(&file, guest.back_up("tuesday", "--since monday")).unwrap();
    rig.run("disk limit copy --bytes 64K");

    let mut apply = begin_feeding(&rig, &format!("apply {} copy", file.display()), &[]);
    until("it has begun", || !has_nothing_half_made(&rig));
    apply.kill().and_then(|()| apply.wait()).unwrap();

    until("it is undone", || has_nothing_half_made(&rig));
    let size = rig.admin().disk("copy").unwrap().size;
    expect_failure("it has grown", || assert_eq!(size, MIB as u64, "it has grown"));
}

#[test]
fn an_import_that_is_killed_before_it_has_opened_its_disk_leaves_none() {
    let rig = small_cluster(1);
    let socket = rig.dir().join("silent.sock");
    let silent_gateway = UnixListener::bind(&socket).unwrap();

    let mut import =
        begin_feeding(&rig, &format!("import - new --size 1M --socket {}", socket.display()), &[1; 512]);
    let _connection = silent_gateway.accept().unwrap();
    import.kill().and_then(|()| import.wait()).unwrap();

    assert!(rig.admin().disk("new").is_ok());
    rig.run("recovery grace 3s");
    until("it is removed", || rig.json::<Vec<Disk>>("disk list").is_empty());
}

#[test]
fn an_export_whose_gateway_restarts_while_it_waits_for_its_snapshot_says_so() {
    let rig = Rig::new();
    Guest::new(&rig, MIB).write(0, 4096);
    rig.settle();
    let replicas = rig.replicas("vm", 0);
    let absent = Vec::from_iter(replicas.iter().take(2).map(|it| &**it));
    rig.stop(&absent).unwrap();
    rig.run("disk snapshot vm monday");
    let mut export = begin_feeding(&rig, "export vm@monday -", &[]);
    let mut said = BufReader::new(export.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.contains("waiting to export")));

    rig.stop(&["g1"]).and_then(|()| rig.start(&["g1"])).unwrap();
    until("the gateway listens", || UnixStream::connect(rig.process("g1").socket).is_ok());
    rig.start(&absent).unwrap();

    let said = String::from_iter(said);
    assert_eq!(export.wait().unwrap().code(), Some(1), "{said}");
    assert!(said.contains("the gateway stopped during the copy"), "{said}");
}

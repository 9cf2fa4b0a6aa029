//! A file system that fills up under stores that have capacity to spare.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use paddock_admin_client::AdminConfig;
use paddock_admin_types::{Status, VoterState};
use paddock_dev::{Options, Partition};
use paddock_load::Client;
use paddock_load::nbd::{Errno, Error};
use rustix::fs::FallocateFlags;
use tempfile::{NamedTempFile, TempDir};

use crate::rig::{LoopDevice, Rig, USED_BYTES, options, succeed, until};

const MIB: u64 = 1 << 20;

/// A small file system in memory.
struct Mount(TempDir);

impl Mount {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        succeed(Command::new("mount").args(["-t", "tmpfs", "-o", "size=512M", "tmpfs"]).arg(folder.path()));
        Self(folder)
    }

    fn ext4() -> Self {
        Self::ext4_of(512 * MIB)
    }

    fn ext4_of(bytes: u64) -> Self {
        Self::formatted_by(Command::new("mkfs.ext4").args(["-q", "-F", "-b", "4096"]), bytes)
    }

    fn btrfs() -> Self {
        Self::formatted_by(Command::new("mkfs.btrfs").arg("-q"), 512 * MIB)
    }

    /// Its loop device and its image go when it is unmounted.
    fn formatted_by(mkfs: &mut Command, bytes: u64) -> Self {
        let (folder, image) = (TempDir::new().unwrap(), NamedTempFile::new_in("/dev/shm").unwrap());
        image.as_file().set_len(bytes).unwrap();
        succeed(mkfs.arg(image.path()));
        succeed(Command::new("mount").args(["-o", "loop"]).arg(image.path()).arg(folder.path()));
        Self(folder)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.0.path()).status();
    }
}

/// A mebibyte that differs from every other, so that one that is lost or misplaced shows.
fn piece(tag: u64) -> Vec<u8> {
    tag.to_le_bytes().repeat(1 << 17)
}

fn warns(status: &Status) -> bool {
    status.exceptions.iter().any(|exception| exception.code == "NEAR_FULL")
}

#[test]
fn a_node_refuses_a_file_system_that_cannot_allocate_ahead_as_root() {
    let mount =
        Mount::formatted_by(Command::new("mkfs.ext4").args(["-q", "-F", "-O", "^extent,^64bit"]), 512 * MIB);
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    start_empty_on(&mount, &rig, "n1");
    let log = rig.process("n1").log;
    until("it says why", || fs::read_to_string(&log).unwrap().contains("cannot allocate space ahead"));
}

/// This ext4's files end at 2 TiB, and an ordinary one's at 16 TiB.
#[test]
fn a_store_s_capacity_stays_below_the_largest_file_of_its_file_system_as_root() {
    const TIB: u64 = 1 << 40;
    let arguments = ["-q", "-F", "-b", "4096", "-O", "^huge_file"];
    let mount = Mount::formatted_by(Command::new("mkfs.ext4").args(arguments), 512 * MIB);
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 3 * TIB, ..options() });
    start_empty_on(&mount, &rig, "n1");
    rig.settle();

    let size = || rig.admin().drives().unwrap()[0].size_bytes;
    until("the drive has a smaller share", || size() < 3 * TIB);
    assert!((TIB..2 * TIB).contains(&(size() + size() / 32)), "it has {} bytes", size());
}

/// Writes one MiB after another from here on, until the cluster is full. Returns where that was.
fn write_until_full(guest: &mut Client, from: u64) -> u64 {
    let (end, refusal) =
        (from..).find_map(|nth| Some((nth, guest.write(nth * MIB, &piece(nth)).err()?))).unwrap();
    assert!(matches!(refusal, Error::Failed(Errno::NO_SPACE)), "{refusal} after {end} MiB");
    end
}

/// Wipes the node, and starts it in a new folder on the file system. Returns that folder.
fn start_empty_on(mount: &Mount, rig: &Rig, node: &str) -> PathBuf {
    let (data, folder) =
        (rig.manifest().unwrap().node(node).unwrap().data.clone(), mount.0.path().join(node));
    rig.stop(&[node]).unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::create_dir(&folder).unwrap();
    symlink(&folder, data).unwrap();
    rig.start(&[node]).unwrap();
    folder
}

#[test]
fn empty_stores_warn_of_a_file_system_that_is_nearly_full_as_root() {
    let mount = Mount::new();
    let rig = Rig::under(mount.0.path(), &Options { nodes: 3, capacity_bytes: 512 * MIB, ..options() });
    rig.until_status("every store has told its space", |status| status.writable_bytes > 64 * MIB);

    leave_8_mib(&mount);

    rig.until_status("a store has noticed", |status| status.writable_bytes < 32 * MIB);
    assert!(warns(&rig.status()), "status has no warning");
}

/// Returns the file that takes the rest. A sixty-fourth of the file system stays free, so nothing has been refused yet.
fn leave_8_mib(mount: &Mount) -> PathBuf {
    let (foreign, space) = (mount.0.path().join("foreign"), rustix::fs::statvfs(mount.0.path()).unwrap());
    fs::write(&foreign, vec![1; (space.f_bavail * space.f_frsize - 8 * MIB).try_into().unwrap()]).unwrap();
    foreign
}

#[test]
fn a_filling_file_system_gives_a_warning_then_enospc_and_stops_no_node_as_root() {
    let mount = Mount::new();
    let rig = Rig::under(mount.0.path(), &Options { nodes: 3, capacity_bytes: 512 * MIB, ..options() });
    rig.run("disk create vm 1G");
    let mut guest = rig.client("vm");
    for nth in 0..48 {
        guest.write(nth * MIB, &piece(nth)).unwrap();
    }
    rig.settle();
    assert!(!warns(&rig.status()));

    let foreign = leave_8_mib(&mount);
    rig.until_status("the idle nodes warn", warns);
    fs::remove_file(foreign).unwrap();
    rig.until_status("the warning ends", |status| !warns(status));

    let end = write_until_full(&mut guest, 48);
    assert!(end > 64, "only {end} MiB fit");
    rig.until_status("the full nodes warn", warns);
    for nth in 0..end {
        assert!(guest.read(nth * MIB, 1 << 20).unwrap() == piece(nth));
    }
    for nth in 0..32 {
        guest.write(nth * MIB, &piece(!nth)).unwrap();
    }
    for nth in 0..32 {
        assert!(guest.read(nth * MIB, 1 << 20).unwrap() == piece(!nth));
    }

    guest.zero(0, 32 << 20).unwrap();
    until("there is space again", || guest.write(end * MIB, &piece(end)).is_ok());
    for nth in 0..32 {
        assert!(guest.read(nth * MIB, 1 << 20).unwrap() == vec![0; 1 << 20]);
    }
    for nth in 32..=end {
        assert!(guest.read(nth * MIB, 1 << 20).unwrap() == piece(nth));
    }
    rig.settle();
}

#[test]
fn nodes_on_a_file_system_with_no_free_block_start_serve_reads_and_remove_a_disk_as_root() {
    let mount = Mount::new();
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 128 * MIB, ..options() });
    // Only the nodes' folders and logs go there, because the rig must still be able to write its own files.
    let nodes = rig.nodes();
    rig.stop(&nodes).unwrap();
    for node in rig.manifest().unwrap().nodes {
        for (path, kind) in [(node.data, "data"), (node.process.log, "log")] {
            let moved = mount.0.path().join(format!("{}.{kind}", node.process.name));
            succeed(Command::new("mv").arg(&path).arg(&moved));
            symlink(moved, path).unwrap();
        }
    }
    rig.start(&nodes).unwrap();
    rig.run("disk create kept 1G");
    rig.run("disk create doomed 1G");
    let (mut kept, mut to_remove) = (rig.client("kept"), rig.client("doomed"));
    for nth in 0..8 {
        kept.write(nth * MIB, &piece(nth)).unwrap();
    }
    for nth in 0..64 {
        to_remove.write(nth * MIB, &piece(nth)).unwrap();
    }
    drop(to_remove);
    rig.settle();

    let foreign = fs::write(mount.0.path().join("foreign"), vec![1; 512 << 20]);
    assert_eq!(foreign.unwrap_err().kind(), ErrorKind::StorageFull);
    rig.start(&nodes).unwrap();

    // The stores use up what they have been granted.
    let end = write_until_full(&mut kept, 8);
    rig.until_status("the nodes warn", warns);
    for nth in 0..end {
        assert!(kept.read(nth * MIB, 1 << 20).unwrap() == piece(nth));
    }
    for nth in 0..8 {
        kept.write(nth * MIB, &piece(!nth)).unwrap();
    }
    assert!(matches!(kept.write(end * MIB, &piece(end)), Err(Error::Failed(Errno::NO_SPACE))));
    rig.run("disk remove doomed --yes --purge");
    until("there is space again", || kept.write(end * MIB, &piece(end)).is_ok());
    for nth in 0..8 {
        assert!(kept.read(nth * MIB, 1 << 20).unwrap() == piece(!nth));
    }
}

#[test]
fn a_program_that_takes_every_free_block_under_a_writing_guest_stops_no_node_as_root() {
    let mount = Mount::new();
    let rig = Rig::under(mount.0.path(), &Options { nodes: 3, capacity_bytes: 128 * MIB, ..options() });
    rig.run("disk create vm 1G");
    let mut guest = rig.client("vm");
    for nth in 0..16 {
        guest.write(nth * MIB, &piece(nth)).unwrap();
    }
    rig.settle();

    let foreign = mount.0.path().join("foreign");
    let file = File::create(&foreign).unwrap();
    // In one step, so that the nodes have no time to see it coming.
    let space = rustix::fs::fstatvfs(&file).unwrap();
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, space.f_bavail * space.f_frsize - MIB).unwrap();
    let end = write_until_full(&mut guest, 16);
    for nth in 0..end {
        assert!(guest.read(nth * MIB, 1 << 20).unwrap() == piece(nth));
    }
    guest.zero(0, 8 << 20).unwrap();

    drop(file);
    fs::remove_file(foreign).unwrap();
    until("there is space again", || guest.write(end * MIB, &piece(end)).is_ok());
    rig.settle();
}

#[test]
fn nodes_beside_a_program_that_keeps_filling_a_tmpfs_start_serve_reads_and_remove_a_disk_as_root() {
    start_read_and_remove_while_filling(&Mount::new());
}

#[test]
fn nodes_beside_a_program_that_keeps_filling_ext4_start_serve_reads_and_remove_a_disk_as_root() {
    start_read_and_remove_while_filling(&Mount::ext4());
}

#[test]
fn nodes_beside_a_program_that_keeps_filling_btrfs_start_serve_reads_and_remove_a_disk_as_root() {
    let mount = Mount::btrfs();
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 512 * MIB, ..options() });
    let mut folders = Vec::new();
    // Only files that a node has made itself are overwritten in place, so each node begins there with an empty folder.
    for node in rig.nodes() {
        folders.push(start_empty_on(&mount, &rig, &node));
        rig.settle();
    }
    fill_beside(&mount, &rig, &folders);
}

#[test]
fn nodes_start_again_after_their_file_system_has_filled_at_once_under_scattered_writes_as_root() {
    let mount = Mount::ext4_of(4096 * MIB);
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 4096 * MIB, ..options() });
    let (nodes, folders) = (rig.nodes(), move_onto(&mount, &rig));
    rig.run("disk create kept 1G");
    rig.run("disk create busy 100G");
    let mut kept = rig.client("kept");
    kept.write(0, &piece(1)).unwrap();
    let job = "--name=vm --ioengine=nbd --rw=randwrite --bs=4k --iodepth=128 --norandommap --thread";
    let uri = format!("--uri={}", rig.process("g1").uri("busy"));
    let mut fio = Command::new("fio");
    fio.args(job.split(' ')).arg(uri).stdout(Stdio::null()).stderr(Stdio::null());
    let load = Started(fio.spawn().unwrap());
    until("the stores have grown", || folders[0].join("store").metadata().unwrap().blocks() * 512 > 48 * MIB);

    let file = File::create(mount.0.path().join("sudden")).unwrap();
    // It fails, and keeps all that it could get.
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, 4096 * MIB).unwrap_err();
    while_filling(&mount.0.path().join("foreign"), || {
        rig.until_status("the nodes warn", warns);
        rig.kill(&nodes).unwrap();
        drop(load);
        rig.start(&nodes).unwrap();
        assert!(kept.read(0, 1 << 20).unwrap() == piece(1));
        rig.run("disk remove busy --yes --purge --force");
    });
}

fn start_read_and_remove_while_filling(mount: &Mount) {
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 512 * MIB, ..options() });
    fill_beside(mount, &rig, &move_onto(mount, &rig));
}

/// Returns the nodes' new data folders.
fn move_onto(mount: &Mount, rig: &Rig) -> Vec<PathBuf> {
    let nodes = rig.nodes();
    rig.stop(&nodes).unwrap();
    let mut folders = Vec::new();
    for node in rig.manifest().unwrap().nodes {
        let moved = mount.0.path().join(&node.process.name);
        succeed(Command::new("mv").arg(&node.data).arg(&moved));
        symlink(&moved, node.data).unwrap();
        folders.push(moved);
    }
    rig.start(&nodes).unwrap();
    folders
}

fn fill_beside(mount: &Mount, rig: &Rig, folders: &[PathBuf]) {
    const WRITES: u64 = 250;
    let nodes = rig.nodes();
    rig.run("disk create kept 1G");
    rig.run("disk create doomed 1G");
    let (mut kept, mut to_remove) = (rig.client("kept"), rig.client("doomed"));
    for nth in 0..32 {
        to_remove.write(nth * MIB, &piece(nth)).unwrap();
    }
    drop(to_remove);
    rig.settle();
    // No checkpoint has covered these when the nodes die, so the next start must write one.
    let block = |nth: u64| (nth + 1).to_le_bytes().repeat(512);
    for nth in 0..WRITES {
        kept.write(nth * MIB, &block(nth)).unwrap();
    }
    rig.kill(&nodes).unwrap();
    let mut check = || {
        for nth in 0..WRITES {
            assert!(kept.read(nth * MIB, 4096).unwrap() == block(nth));
        }
    };
    let reserved_bytes = || -> u64 {
        let files = folders.iter().flat_map(|folder| fs::read_dir(folder).unwrap().flatten());
        let reserved = files.filter(|file| file.file_name() != "store");
        reserved.map(|file| file.metadata().unwrap().blocks() * 512).sum()
    };

    let (foreign, before) = (mount.0.path().join("foreign"), reserved_bytes());
    while_filling(&foreign, || {
        for _ in 0..3 {
            rig.start(&nodes).unwrap();
            check();
            rig.kill(&nodes).unwrap();
        }
        let inspected = succeed(
            Command::new(env!("CARGO_BIN_EXE_paddock"))
                .arg("inspect")
                .args(folders)
                .arg("--key-file")
                .arg(rig.dir().join("authority.pem"))
                .args(["--disk", "kept", "--offset", "7M", "--json"]),
        );
        let digest = hex::encode(ring::digest::digest(&ring::digest::SHA256, &block(7)));
        assert!(inspected.matches(&digest).count() >= 2, "{inspected}");
        rig.start(&nodes).unwrap();
        write_until_full(&mut rig.client("doomed"), 32);
        rig.until_status("the nodes warn", warns);
        assert!(reserved_bytes() >= before, "the other program was given space");
        until("its client's close is logged", || !rig.admin().disk("doomed").unwrap().in_use);
        rig.run("disk remove doomed --yes --purge");
        until("the disk's space is free", || rig.total(&nodes, USED_BYTES) == 3 * WRITES * 4096);
        check();
    });

    fs::remove_file(foreign).unwrap();
    rig.until_status("the warning ends", |status| !warns(status));
    rig.settle();
    rig.kill(&nodes).unwrap();
    rig.start(&nodes).unwrap();
    check();
}

/// Fills the file system, and goes on taking every block that becomes free until `act` ends.
fn while_filling(path: &Path, act: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (mut file, is_over) = (File::create(path).unwrap(), AtomicBool::new(false));
    while file.write_all(&[1; 4096]).is_ok() {}
    // ext4 sets aside more for cached writes than they turn out to need.
    file.sync_all().unwrap();
    while file.write_all(&[1; 4096]).is_ok() {}
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                if file.write_all(&[1; 4096]).is_err() {
                    thread::sleep(Duration::from_micros(100));
                }
            }
        });
        let _stop = Stop(&is_over);
        act();
    });
}

#[test]
fn the_nodes_that_a_command_remembers_are_on_the_drive_when_it_ends_as_root() {
    let (mount, rig) = (Mount::ext4(), Rig::with(&Options { nodes: 3, ..options() }));
    let (path, memory) = (mount.0.path().join("admin.toml"), mount.0.path().join("admin.nodes"));
    let config = AdminConfig::load(&rig.admin_config()).unwrap();
    let nodes = config.nodes[..1].to_vec();
    AdminConfig { nodes, remember: Some(memory.clone()), ..config }.save(&path).unwrap();

    succeed(rig.command("status").env("PADDOCK_CONFIG", path));

    // ext4 gives cached data no block until it writes it, so a power cut would leave such a file empty.
    let extents = succeed(Command::new("filefrag").arg("-v").arg(memory));
    assert!(extents.contains("1 extent found") && !extents.contains("delalloc"), "{extents}");
}

#[test]
fn a_node_that_cannot_write_its_log_keeps_running() {
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    rig.stop(&["n2"]).unwrap();
    rig.until_status("the node is away", |status| status.nodes.up == 2);
    let command = rig.process("n2").command;
    let full = File::options().write(true).open("/dev/full").unwrap();
    let node = Started(Command::new(&command[0]).args(&command[1..]).stderr(full).spawn().unwrap());

    rig.until_status("the node is up", |status| status.nodes.up == 3);
    drop(node);
}

/// A process that the rig does not know of, and so would not end.
struct Started(Child);

impl Drop for Started {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Makes every write to a file system hang, until this is dropped.
struct Frozen<'a>(&'a Mount);

impl<'a> Frozen<'a> {
    fn new(mount: &'a Mount) -> Self {
        succeed(Command::new("fsfreeze").arg("--freeze").arg(mount.0.path()));
        Self(mount)
    }
}

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        let _ = Command::new("fsfreeze").arg("--unfreeze").arg(self.0.0.path()).status();
    }
}

/// Moves the node's data folder to the file system, while its store stays outside. Returns the new folder.
fn move_event_log(rig: &Rig, node: &str, mount: &Mount) -> PathBuf {
    rig.stop(&[node]).unwrap();
    let data = rig.manifest().unwrap().node(node).unwrap().data.clone();
    let (moved, store) = (mount.0.path().join("data"), paddock_daemon::store_in(&data));
    let outside = rig.dir().join(format!("store-of-{node}"));
    fs::rename(&store, &outside).unwrap();
    succeed(Command::new("mv").arg(&data).arg(&moved));
    symlink(&moved, &data).unwrap();
    symlink(outside, &store).unwrap();
    rig.start(&[node]).unwrap();
    rig.settle();
    moved
}

#[test]
fn a_voter_whose_event_log_hangs_loses_its_vote_and_keeps_other_zones_from_stopping_as_root() {
    let mount = Mount::ext4();
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    move_event_log(&rig, "n2", &mount);

    let frozen = Frozen::new(&mount);
    rig.until_status("n2 no longer counts as voting", |status| {
        status.voters.iter().any(|voter| voter.node == "n2" && voter.state == VoterState::Silent)
    });
    assert_eq!(rig.attempt("maintenance begin n1").status.code(), Some(3));
    drop(frozen);
    rig.settle();
}

/// Takes away the space that the node's event log has allocated, and fills its file system before the node can take
/// any. Returns the file that fills the file system.
fn exhaust_event_log(rig: &Rig, node: &str, mount: &Mount, folder: &Path) -> File {
    rig.pause(&[node]).unwrap();
    let log = File::options().write(true).open(folder.join("events")).unwrap();
    log.set_len(log.metadata().unwrap().len()).unwrap();
    let mut filler = File::create(mount.0.path().join("filler")).unwrap();
    while filler.write_all(&[1; 1 << 16]).is_ok() {}
    rig.resume(&[node]).unwrap();
    filler
}

fn event_log_has_waited(rig: &Rig, node: &str) -> bool {
    fs::read_to_string(rig.process(node).log).is_ok_and(|log| log.contains("waits to be written"))
}

#[test]
fn a_voter_whose_event_log_waits_for_space_keeps_other_zones_from_stopping_as_root() {
    let mount = Mount::new();
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    let folder = move_event_log(&rig, "n2", &mount);
    let filler = exhaust_event_log(&rig, "n2", &mount, &folder);
    // Each request adds to the log, until its last page is full.
    rig.until_status("n2 no longer counts as voting", |status| {
        status.voters.iter().any(|voter| voter.node == "n2" && voter.state == VoterState::Silent)
            && event_log_has_waited(&rig, "n2")
    });

    let refusal = rig.attempt("maintenance begin n1");
    assert_eq!(refusal.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("n2, a voter in another zone"));
    filler.set_len(0).unwrap();
    rig.settle();
    assert!(rig.attempt("maintenance begin n1").status.success());
}

/// A leader that cannot write its log keeps the lead, since no other node could take its place as a voter.
#[test]
fn a_leader_that_keeps_the_lead_may_not_stop_while_the_other_two_cannot_reach_each_other_as_root() {
    let mounts = [Mount::new(), Mount::new(), Mount::new()];
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    let nodes = rig.nodes();
    let folders =
        Vec::from_iter(nodes.iter().zip(&mounts).map(|(it, mount)| move_event_log(&rig, it, mount)));
    let mut leading = None;
    until("a node leads", || {
        leading = nodes.iter().position(|node| rig.member(node).voter == Some(VoterState::Leading));
        leading.is_some()
    });
    let index = leading.unwrap();
    let leader = &nodes[index];
    // This keeps the pause short. If the lead moves all the same, there is no quorum to approve anything.
    fill_to_the_last_block(&mounts[index].0.path().join("bulk"));
    let _filler = exhaust_event_log(&rig, leader, &mounts[index], &folders[index]);
    // Each request adds to the log, until its last page is full.
    rig.until_status("the leader no longer counts as voting", |status| {
        status.voters.iter().any(|voter| voter.node == *leader && voter.state == VoterState::Silent)
            && event_log_has_waited(&rig, leader)
    });
    let others = rig.addresses(&rig.all_but(&nodes[index..=index]));
    let _link = Partition::between(&others[..1], &others[1..]).unwrap();

    let answer = rig.attempt(&format!("maintenance begin {leader}"));

    assert!(!answer.status.success(), "the stop would cost the quorum");
}

/// Every page that a snapshot shares is copied when it is overwritten, as on ZFS.
fn snapshot_and_fill(mount: &Mount) {
    let root = mount.0.path();
    succeed(Command::new("btrfs").args(["subvolume", "snapshot"]).arg(root).arg(root.join("old")));
    fill_to_the_last_block(&root.join("filler"));
}

fn fill_to_the_last_block(path: &Path) {
    let mut filler = File::options().create(true).append(true).open(path).unwrap();
    for bytes in [1 << 20, 4096] {
        while filler.write_all(&vec![1; bytes]).and_then(|()| filler.sync_all()).is_ok() {}
    }
}

#[test]
fn a_node_starts_again_on_a_full_btrfs_with_a_snapshot_as_root() {
    let mount = Mount::btrfs();
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 512 * MIB, ..options() });
    start_empty_on(&mount, &rig, "n1");
    let mut disks = rig.filled_disks(1);
    rig.settle();
    snapshot_and_fill(&mount);

    rig.kill(&["n1"]).unwrap();
    rig.start(&["n1"]).unwrap();
    rig.settle();
    rig.kill(&["n2"]).unwrap();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_drive_stops_on_a_full_file_system_that_cannot_overwrite_in_place_and_loses_nothing_as_root() {
    let mount = Mount::btrfs();
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 512 * MIB, ..options() });
    start_empty_on(&mount, &rig, "n1");
    let mut disks = rig.filled_disks(1);
    rig.settle();
    snapshot_and_fill(&mount);
    let log = rig.process("n1").log;
    until("n1 stops", || {
        disks.fill().unwrap().assert_clean();
        fs::read_to_string(&log).unwrap().contains("its file system is full")
    });

    paddock_known_issue::expect_failure("the drive has stopped", || {
        assert!(!fs::read_to_string(&log).unwrap().contains("does not serve"), "the drive has stopped");
    });
    fs::remove_file(mount.0.path().join("filler")).unwrap();
    rustix::fs::syncfs(File::open(mount.0.path()).unwrap()).unwrap();
    rig.start(&["n1"]).unwrap();
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn small_writes_take_little_of_a_whole_device_as_root() {
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    let (device, file) =
        (LoopDevice::new(rig.dir()), PathBuf::from(rig.process("n1").command.last().unwrap()));
    rig.stop(&["n1"]).unwrap();
    let mut config = paddock_daemon::Config::load(&file).unwrap();
    config.node.as_mut().unwrap().device = Some(device.path.clone().into());
    config.save(&file).unwrap();
    rig.start(&["n1"]).unwrap();
    rig.settle();

    rig.run("disk create vm 1G");
    let mut guest = rig.client("vm");
    for object in 0..64 {
        guest.write(object * 4 * MIB, &[7; 4096]).unwrap();
    }
    rig.settle();
    rig.until_status("status counts just the data", |status| status.used_bytes == 3 * 64 * 4096);
    let percent = rig.metric("n1", r#"paddock_store_utilization_percent{limit="capacity"}"#);
    assert!(percent <= 1, "256 KiB took {percent}% of a device of 1 GiB");
}

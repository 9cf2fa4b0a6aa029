//! The upgrade on a real file system and a real block device.

use std::path::{Path, PathBuf};
use std::process::Command;

use super::{assert_unchanged, reserve_addresses, shell, unpack};
use crate::rig::{self, LoopDevice, Rig};

/// Every call by which the upgrade changes a file or a folder, but for the store's writes. The upgrade's own tests cut those.
const CHANGES: [&str; 9] = [
    "write",
    "pwrite64",
    "fsync",
    "fdatasync",
    "ftruncate",
    "fallocate",
    "rename,renameat",
    "renameat2",
    "unlink,unlinkat",
];

/// A node's data folder, on a file system of its own.
struct Mount(PathBuf);

#[test]
fn as_root_file_systems_and_a_device_that_are_four_fifths_full_are_upgraded_and_fuller_ones_refused() {
    let _turn = reserve_addresses("full");
    let scratch = unpack("full");
    let dir = scratch.path().to_owned();
    let device = LoopDevice::on(&dir.join("n1/device.img"), 512);
    let mounts = [Mount::ext4(&dir, "n2", "152M"), Mount::xfs_with_30_mb_free(&dir, "n3")];
    shell(&dir, &format!("ln -s {} n1/device", device.path));
    let percent = shell(&dir, "df --output=pcent n2/data | tr -dc 0-9");
    assert!(percent.parse::<u8>().unwrap() >= 80, "{percent}%");

    let all_data = "cksum n1/device n?/data/{events,store}* 2>&1 || true";
    let before = shell(&dir, &format!("fallocate -l 16M n2/data/other && {all_data}"));
    assert!(shell(&dir, "! $PADDOCK dev upgrade --dir . 2>&1").contains("free some space"));
    assert_eq!(shell(&dir, all_data), before);
    shell(&dir, "rm n2/data/other && sync -f n2/data && $PADDOCK dev upgrade --dir .");

    let rig = Rig::inside(scratch, &rig::options());
    let _unmounted_first = mounts;
    rig.settle();
    for node in ["n3", "n1"] {
        rig.stop(&[node]).unwrap();
        assert_unchanged(&dir);
        rig.start(&[node]).unwrap();
        rig.settle();
    }
    shell(&dir, &format!("qemu-io -f raw -c 'write -P 1 0 8M' -c 'read -P 1 0 8M' '{}'", rig.uri("disk")));
}

#[test]
fn as_root_a_file_system_that_cannot_allocate_ahead_is_refused_untouched() {
    let scratch = unpack("varied");
    let _mount = Mount::ext4(scratch.path(), "n1", "100M -O ^extent,^64bit");
    let before = shell(scratch.path(), "cksum n1/data/*");
    assert!(shell(scratch.path(), "! $PADDOCK upgrade n1/node.toml 2>&1").contains("ext4 or XFS"));
    assert_eq!(shell(scratch.path(), "cksum n1/data/*"), before);
}

/// A copy of the image has only what has reached the device, as after a loss of power. Before every other copy the
/// file system commits its journal, so that names and lengths get there ahead of the data.
#[test]
fn as_root_the_upgrade_can_be_repeated_after_a_loss_of_power_at_any_change_of_a_file() {
    let scratch = unpack("varied");
    let dir = scratch.path();
    shell(
        dir,
        "for node in n1 n3 n4; do $PADDOCK upgrade $node/node.toml --summaries n2/data/summaries; done",
    );
    let _mount = Mount::ext4(dir, "n2", "64M");
    let upgrade = "$PADDOCK upgrade n2/node.toml";
    let outcome = || (shell(dir, &format!("{upgrade} >&2; ls n2/data; cksum n2/data/events")), blocks(dir));
    shell(dir, "cp image original");
    let expected = outcome();

    for calls in CHANGES {
        for cut in 0.. {
            shell(dir, "umount n2/data && rm image && cp original image && mount -o loop image n2/data");
            let kill = format!("strace -o /dev/null -e inject={calls}:signal=KILL:when={}", 1 + cut / 2);
            if shell(dir, &format!("{kill} {upgrade} >&2 && echo ended || true")).contains("ended") {
                assert!(cut > 0, "the upgrade never calls {calls}");
                break;
            }
            if cut % 2 == 1 {
                shell(dir, "touch n2/data && sync n2/data");
            }
            shell(dir, "cp image cut && umount n2/data && mv cut image && mount -o loop image n2/data");
            assert!(outcome() == expected, "cut {cut} at {calls}");
        }
    }
}

/// The version of each block of n2's store, whose data must be intact.
fn blocks(dir: &Path) -> Vec<paddock_types::Version> {
    let file = paddock_device::StoreFile::open_read_only(&dir.join("n2/data/store")).unwrap();
    let mut store = paddock_page_store::Inspection::open(file, None).unwrap();
    let objects = Vec::from_iter(store.objects()).into_iter();
    let blocks =
        objects.flat_map(|(it, _)| store.blocks(it, paddock_types::BlockRange::OBJECT).unwrap().unwrap());
    blocks.inspect(|block| assert!(block.intact)).map(|block| block.version).collect()
}

impl Mount {
    /// The smallest XFS is much larger than the node's data, so another file fills it.
    fn xfs_with_30_mb_free(dir: &Path, node: &str) -> Self {
        let dir = dir.join(node);
        shell(&dir, "truncate -s 300M image && mkfs.xfs -q image && mv data old && mkdir data");
        shell(&dir, "mount -o loop,allocsize=4k image data");
        let mount = Self(dir.join("data"));
        shell(&dir, "cp old/* data && rm -r old && sync -f data");
        shell(&dir, "fallocate -l $(($(df -k --output=avail data | tail -1) - 30000))K data/other");
        mount
    }

    /// `format` begins with the size of its image, which is the file `image`.
    fn ext4(dir: &Path, node: &str, format: &str) -> Self {
        let data = format!("{node}/data");
        shell(dir, &format!("mkfs.ext4 -q -b 4096 -m 0 -N 64 -J size=4 -d {data} image {format}"));
        shell(dir, &format!("mount -o loop image {data} && rmdir {data}/lost+found && sync -f {data}"));
        Self(dir.join(data))
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

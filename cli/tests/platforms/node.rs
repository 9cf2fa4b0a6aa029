//! A packaged node on SCSI drives, under a real kernel, systemd and udev.

use paddock_guest::{Guest, Image};

use crate::rig::PADDOCK;
use crate::scratch::Scratch;

#[test]
fn a_packaged_node_keeps_its_drives_through_udev_a_pull_and_a_new_path_and_gets_no_others() {
    let scratch = Scratch::new();
    let mut host = Guest::start(&Image::build(&[], ""), &scratch.path().join("n1"), "n1", 1536);
    let package = paddock_guest::package(PADDOCK.as_ref(), scratch.path());
    host.await_boot();
    host.install(&package);
    host.run("modprobe scsi_debug add_host=3 per_host_store=1 dev_size_mb=256; udevadm wait --settle /dev/sd{a,b,c}");
    let has_drives_up = |count: usize| {
        host.until(&format!("paddock status --json | tr -d ' \\n' | grep '\"drives\":{{\"up\":{count},'"));
    };

    host.run("paddock init --address 127.0.0.1 --device /dev/sda /dev/sdb");
    has_drives_up(2);
    host.run("timeout 100 udevadm trigger --settle --action change --subsystem-match block");
    assert_eq!(host.run("stat --format %U /dev/sd{a,b,c}"), "paddock\npaddock\nroot");

    // The open descriptor keeps the name in use, so the drive comes back under another.
    host.run(
        "adapter=$(basename $(realpath /sys/block/sdb/device/../..)); exec 3< /dev/sdb
         echo 1 > /sys/block/sdb/device/delete
         echo '- - -' > /sys/class/scsi_host/$adapter/scan; udevadm wait --settle /dev/sdd",
    );
    host.until("paddock drive list | grep /dev/sdd");
    has_drives_up(2);

    host.run("paddock drive add n1 /dev/sdc");
    has_drives_up(3);
    host.run(
        "timeout 100 udevadm trigger --settle --action change --subsystem-match block; systemctl restart paddock-node",
    );
    host.run("paddock wait");
    has_drives_up(3);
}

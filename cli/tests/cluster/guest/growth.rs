//! A running guest sees its disks grow.

use serde_json::json;

use super::monitor::Monitor;
use super::{SHARED_MEMORY, check_root, cluster_with_images, nbd_disk, vhost_disk};
use crate::nbd::reconfigure;
use crate::rig::{options, until};

#[test]
fn a_running_guest_sees_a_disk_grow_over_vhost_user_blk_and_over_nbd() {
    let rig = cluster_with_images(&options());
    rig.offer_vhost("g1", "");
    reconfigure(&rig, "reconnect_on_growth = true");
    let (boot, root) = (vhost_disk(&rig, "g1", "boot"), nbd_disk(&rig, "g1", "root"));
    let (mut guest, mut monitor) = Monitor::boot(&rig, "g1", &format!("{SHARED_MEMORY} {boot} {root}"));
    guest.keeps_working();

    rig.run("disk grow boot 128M");
    until("the guest has noticed", || guest.console().contains("on disks of 262144 524288 sectors"));

    rig.run("disk grow root 512M");
    guest.keeps_working();
    monitor.ask("block_resize", &json!({ "node-name": "root", "size": 512 << 20 }));
    until("the guest has noticed", || guest.console().contains("on disks of 262144 1048576 sectors"));

    rig.stop(&["g1"]).unwrap();
    rig.run("disk grow boot 256M");
    rig.start(&["g1"]).unwrap();
    until("the guest has noticed", || guest.console().contains("on disks of 524288 1048576 sectors"));

    guest.shut_down();
    check_root(&rig);
}

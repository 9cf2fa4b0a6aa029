//! Runs the Proxmox plugin's tests of mapped volumes, which are in Perl.

use std::fs;
use std::path::Path;

use paddock_guest::Image;

use crate::hosts;

#[test]
fn the_plugin_maps_volumes_for_containers_and_cloud_init() {
    let image = Image::build(&["perl"], "");
    let rig = hosts::cluster();
    let [host] = hosts::boot(&rig, &image, ["host"], 512);
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../integrations/proxmox");
    for file in ["PaddockPlugin.pm", "tests/Proxmox.pm", "tests/devices.t"] {
        host.write(file, fs::read(folder.join(file)).unwrap());
    }
    host.run("perl -T -I. -Itests tests/devices.t");
}

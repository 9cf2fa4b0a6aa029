//! The Cinder driver under the real Cinder, Glance and Keystone, with Tempest, and with os-brick on two hosts.

use std::env;

use paddock_guest::{Guest, Image};

use crate::hosts;
use crate::pytest::cinder_tests;
use crate::rig::succeed;

#[test]
fn tempest_passes_and_os_brick_attaches_grows_and_migrates_volumes() {
    let image = Image::build(&["python3-os-brick"], "");
    let rig = hosts::cluster();
    let hosts = hosts::boot(&rig, &image, ["hv-1", "hv-2"], 512);
    let ssh_configs = env::join_paths(hosts.iter().map(Guest::ssh_config)).unwrap();
    println!(
        "{}",
        succeed(cinder_tests(&rig, "test_services.py").arg("-rP").env("HYPERVISORS", ssh_configs))
    );
}

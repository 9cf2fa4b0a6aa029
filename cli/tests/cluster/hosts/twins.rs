//! One drive under two paths. Two loop devices on one file stand for a shelf with two cables.

use std::fs;

use super::{Site, free_address, node_arguments};
use crate::rig::{LoopDevice, until};

fn two_paths(site: &Site, host: &str) -> [LoopDevice; 2] {
    fs::create_dir(site.path(host)).unwrap();
    [LoopDevice::new(&site.path(host)), LoopDevice::on(&site.path(host).join("device"), 512)]
}

/// The kernel then says nothing that shows the two to be one.
fn hide_serial_number(site: &Site, host: &str) {
    fs::remove_file(site.path(host).join("device")).unwrap();
}

fn join(name: &str, devices: &str) -> String {
    format!("join node {} --device {devices}", node_arguments(name, free_address()))
}

#[test]
fn as_root_a_second_path_of_a_drive_is_refused_by_every_command_that_would_format_it() {
    let mut site = Site::with_nodes(2);
    let ([first, second], token) = (two_paths(&site, "n3"), site.run("token create"));
    let (both, same) = (format!("{} {}", first.path, second.path), format!("same drive as {}", first.path));
    for line in [format!("init {} --device {both}", node_arguments("n9", free_address())), join("n3", &both)]
    {
        assert!(site.refusal(&token, &line).contains(&same));
    }
    site.run_with(&token, &join("n3", &first.path));
    site.start("node", "n3");
    until("n3 has joined", || site.status().drives.up == 3);

    let erase = format!("{} --erase", second.path);
    let changes =
        ["add n3", "replace n3/1 --yes"].map(|it| format!("drive {it} {erase} --file n3/node.toml"));
    for line in changes.iter().chain([&join("n4", &erase)]) {
        assert!(site.refusal(&token, line).contains(&same));
    }
    hide_serial_number(&site, "n3");
    for line in changes {
        assert!(site.refusal("", &line).contains("is, or is a copy of, the drive n3/1"));
    }
}

#[test]
fn as_root_a_node_whose_configuration_lists_a_drive_under_two_paths_makes_one_store_on_it() {
    let mut site = Site::with_nodes(1);
    for (count, name, has_serial) in [(2, "n2", true), (3, "n3", false)] {
        let [first, second] = two_paths(&site, name);
        site.run_with(&site.run("token create"), &join(name, &first.path));
        let file = site.path(&format!("{name}/node.toml"));
        let section = format!("\n[[node.drives]]\nnumber = 2\npath = {:?}\n", second.path);
        fs::write(&file, fs::read_to_string(&file).unwrap() + &section).unwrap();
        if !has_serial {
            hide_serial_number(&site, name);
        }

        site.start("node", name);

        until("one path serves, and the other is refused", || {
            let up = site.status().drives.up;
            assert!(up <= count, "both paths serve");
            up == count && site.log(name).contains("does not serve")
        });
    }
}

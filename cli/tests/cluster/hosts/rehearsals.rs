//! Copies of a cluster's nodes, which are restored at other addresses and can reach the original.

use std::fs;
use std::process::Command;

use paddock_daemon::Config;
use paddock_known_issue::expect_failure;
use paddock_membership::Format;
use rustix::process::{Signal, kill_process};

use super::{Site, free_address};
use crate::rig::{succeed, until};
use crate::scratch::Scratch;

const NODES: [&str; 5] = ["n1", "n2", "n3", "n4", "n5"];
const COPIED: [&str; 3] = ["n1", "n2", "n3"];

#[test]
fn a_forced_copy_neither_stops_nor_stalls_the_original_while_each_of_its_nodes_reboots() {
    reboot_each_node_beside_a_copy(Site::founded());
}

#[test]
fn a_forced_copy_does_not_disturb_an_original_that_holds_its_format_back() {
    reboot_each_node_beside_a_copy(Site::founded_in(Format::FIRST));
}

/// It looks just like the last node of a cluster that was destroyed, and restored at new addresses.
#[test]
fn a_node_without_a_quorum_does_not_join_a_forced_copy_whose_log_continues_its_own() {
    let (mut site, copy) = stop_and_copy(Site::founded());
    copy.run("recovery grace 3s");
    until("the copy misses the others", || copy.status().nodes.out == 2);
    site.start("node", "n5");
    let has_joined = || copy.status().nodes.up > COPIED.len();
    until("it has joined or stopped", || has_joined() || site.log("n5").contains("another history"));
    expect_failure("it has joined", || assert!(!has_joined(), "it has joined"));
}

fn stop_and_copy(founded: Site) -> (Site, Site) {
    let mut site = Site::grow(founded, NODES.len());
    site.run("disk create vm 4M");
    for node in NODES {
        site.power_off(node);
    }
    let copy = force_a_copy_of(&site);
    (site, copy)
}

fn reboot_each_node_beside_a_copy(founded: Site) {
    let (mut site, copy) = stop_and_copy(founded);
    let signal = |signal| COPIED.map(|node| kill_process(copy.pid(node), signal).unwrap());
    signal(Signal::STOP);
    for node in NODES {
        site.start("node", node);
    }
    site.run("wait --timeout 120s");
    signal(Signal::CONT);
    until("the copy has reported the others gone", || copy.status().nodes.away == 2);
    if site.status().format >= Format::THIRD.0 {
        until("the copy is named", || site.status().exceptions.iter().any(|it| it.code == "OTHER_HISTORY"));
    }

    for node in NODES {
        assert!(site.stop(node).success(), "{node} had stopped");
        fs::remove_file(site.path(&format!("{node}/log"))).unwrap();
        site.start("node", node);
        until("the node is back", || {
            assert!(NODES.iter().all(|it| !site.log(it).contains("another history")), "a node has stopped");
            site.log(node).contains("this node is up")
        });
        site.run(&format!("disk create {node} 4M"));
        site.client(node, node).write(0, b"monday").unwrap();
    }
}

fn force_a_copy_of(site: &Site) -> Site {
    let addresses = COPIED.map(|node| {
        (
            Config::load(&site.path(&format!("{node}/node.toml"))).unwrap().node.unwrap().address,
            free_address(),
        )
    });
    let (scratch, memory) = (Scratch::new(), Scratch::under("/dev/shm".as_ref()));
    let mut copy = Site { running: Vec::new(), founder: addresses[0].1, scratch, memory };
    let folders = [(&site.scratch, &copy.scratch), (&site.memory, &copy.memory)];
    let mut changes =
        Vec::from(folders.map(|(old, new)| [old, new].map(|it| it.path().display().to_string())));
    for (old, new) in addresses {
        changes.extend([[old, new].map(|it| it.to_string()), [old, new].map(|it| format!("{}:", it.ip()))]);
    }
    succeed(Command::new("cp").arg("-a").args(COPIED.map(|node| site.path(node))).arg(copy.path("")));
    for file in ["n1/admin.toml", "n1/node.toml", "n2/node.toml", "n3/node.toml"].map(|it| copy.path(it)) {
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, changes.iter().fold(text, |text, [old, new]| text.replace(old, new))).unwrap();
    }
    for node in COPIED {
        let file = copy.path(&format!("{node}/node.toml"));
        let contacts = addresses.map(|(_, new)| new).into();
        Config { contacts, ..Config::load(&file).unwrap() }.save(&file).unwrap();
        copy.start("node", node);
    }
    copy.until_voters_wait(COPIED.len());
    copy.run("force-quorum --yes");
    copy.run("disk create rehearsal 4M");
    copy
}

//! Copies of a cluster's nodes, which are restored at other addresses and can reach the original.

use std::fs;
use std::process::Command;

use paddock_daemon::Config;
use rustix::process::{Signal, kill_process};

use super::{Site, free_address};
use crate::rig::{succeed, until};
use crate::scratch::Scratch;

const NODES: [&str; 5] = ["n1", "n2", "n3", "n4", "n5"];
const COPIED: [&str; 3] = ["n1", "n2", "n3"];

#[test]
fn a_forced_copy_neither_stops_nor_stalls_the_original_while_each_of_its_nodes_reboots() {
    let mut site = Site::with_nodes(NODES.len());
    site.run("disk create vm 4M");
    for node in NODES {
        site.power_off(node);
    }
    let copy = force_a_copy_of(&site);
    let signal = |signal| COPIED.map(|node| kill_process(copy.pid(node), signal).unwrap());
    signal(Signal::STOP);
    for node in NODES {
        site.start("node", node);
    }
    site.run("wait --timeout 120s");
    signal(Signal::CONT);
    until("the copy is named", || site.status().exceptions.iter().any(|it| it.code == "OTHER_HISTORY"));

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

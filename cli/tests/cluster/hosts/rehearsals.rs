//! Copies of a cluster's nodes, which are restored at other addresses and can reach the original.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use paddock_admin_types::{Status, VoterState};
use paddock_daemon::Config;
use paddock_membership::Format;
use rustix::process::{Signal, kill_process};

use super::{Site, enter_a_network, free_address};
use crate::rig::{send_signal, succeed, until};
use crate::scratch::Scratch;

const NODES: [&str; 5] = ["n1", "n2", "n3", "n4", "n5"];
const COPIED: [&str; 3] = ["n1", "n2", "n3"];

#[test]
fn a_forced_copy_neither_stops_nor_stalls_the_original_while_each_of_its_nodes_reboots() {
    reboot_each_node_beside_a_copy(Site::founded());
}

#[test]
fn a_forced_copy_does_not_disturb_an_original_that_holds_its_format_back() {
    reboot_each_node_beside_a_copy(Site::founded_in(Format::THIRD));
}

#[test]
fn a_node_without_a_quorum_does_not_join_a_forced_copy_whose_log_continues_its_own() {
    let (mut site, copy) = stop_and_copy(Site::founded());
    copy.run("recovery grace 3s");
    // The copy's own nodes may finish catching up only once the others are out.
    until("the copy does without the others", || {
        let nodes = copy.status().nodes;
        (nodes.out, nodes.up) == (2, COPIED.len())
    });
    site.start("node", "n5");
    let began = Instant::now();
    // It used to give in after two leases.
    until("it has been asked for long", || {
        assert_eq!(copy.status().nodes.up, COPIED.len(), "it has joined");
        site.log("n5").contains("not its recorded address") && began.elapsed() > Duration::from_secs(12)
    });

    for node in &NODES[..4] {
        site.start("node", node);
    }
    site.run("wait --timeout 120s");
    assert!(!site.run("disk list").contains("forced"));
}

/// The copy is of two nodes out of three, so it names the third at the original's address even once it is forced.
#[test]
fn the_commands_and_the_gateway_of_a_copy_never_reach_the_original() {
    let mut site = Site::with_nodes(3);
    site.add_gateway("g1");
    site.run("disk create vm 4M");
    site.client("g1", "vm").write(0, b"monday").unwrap();
    site.run("wait --timeout 120s");
    for host in ["g1", "n1", "n2", "n3"] {
        site.stop(host);
    }
    let mut copy = copy_of(&site, &["n1", "n2"], &["n1", "n2"]);
    succeed(Command::new("cp").arg("-a").arg(site.path("g1")).arg(copy.path("")));
    let [old, new] = [&site, &copy].map(|it| it.scratch.path().display().to_string());
    let file = copy.path("g1/gateway.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&old, &new)).unwrap();
    let contacts = vec![address_of(&copy, "n1"), address_of(&copy, "n2")];
    Config { contacts, ..Config::load(&file).unwrap() }.save(&file).unwrap();
    for node in COPIED {
        site.start("node", node);
    }
    site.run("wait --timeout 120s");

    copy.start("gateway", "g1");
    force(&mut copy, &["n1", "n2"]);
    // Only the copy has this disk.
    drop(copy.client("g1", "forced"));
    assert!(copy.refusal("", "epochs --node n3").contains("lacks the history"));
    copy.power_off("n1");
    copy.power_off("n2");
    assert!(copy.refusal("", "status").contains("no node answered"));

    assert!(!site.run("disk list").contains("forced"));
    assert_eq!(site.client("n3", "vm").read(0, 6).unwrap(), b"monday");
}

#[test]
fn a_copy_writes_nothing_to_its_original_s_stores_and_a_node_that_moves_stops_no_backup() {
    let mut site = Site::with_nodes(3);
    site.run("disk create vm 4M --label backup=nightly --label mirror=dr");
    site.client("n1", "vm").write(0, b"monday").unwrap();
    fs::create_dir(site.path("stores")).unwrap();
    site.run("backup init stores/backups --key-copy key");
    site.run("mirror enable dr --label mirror=dr --lag 10s --store stores/mirrors");
    site.run("backup now vm");
    site.run("mirror run --once");
    let (new, contacts) = (free_address(), [address_of(&site, "n1")]);
    site.stop("n3");
    reconfigure(&site, "n3", new, &contacts);
    site.start("node", "n3");
    site.run(&format!("node address n3 {new}"));
    site.run("wait --timeout 120s");
    site.run("backup now vm");
    site.run("mirror run --once");
    for node in COPIED {
        site.stop(node);
    }
    let mut copy = copy_of(&site, &COPIED, &COPIED);
    for node in COPIED {
        copy.start("node", node);
    }
    copy.run("wait --timeout 120s");
    let files = || succeed(Command::new("find").arg(site.path("stores")).args(["-printf", "%p %T@\n"]));
    let before = files();

    let forget = ["backup forget vm --yes", "backup forget vm:1 --yes"];
    for line in
        ["backup now vm", "backup run --once", "mirror run --once", "mirror demote dr"].iter().chain(&forget)
    {
        let said = copy.refusal("", line);
        assert!(said.contains("may be a copy") && said.contains("delete _clusters/"), "{line}: {said}");
    }

    assert_eq!(files(), before);
    let record = fs::read_dir(site.path("stores/backups/_clusters")).unwrap().next().unwrap().unwrap().path();
    fs::remove_dir_all(site.path("stores/backups/_clusters")).unwrap();
    // The store refuses to read an object beneath a file.
    fs::write(record.parent().unwrap(), "").unwrap();
    assert!(copy.refusal("", "backup now vm").contains("let this key read _clusters/"));
    fs::remove_dir_all(site.path("stores/mirrors/_clusters")).unwrap();
    copy.run("mirror status");
    // The same goes for a store that only release 0.4.0 has used.
    let is_taken = site.path("stores/mirrors/_clusters").exists();
    paddock_known_issue::expect_failure("it passes", || assert!(!is_taken, "it passes for the original"));
}

#[test]
fn an_admin_does_not_turn_to_a_copy_at_a_contact_that_the_cluster_has_left() {
    let (mut site, mut copy) = copy_n3_to_the_former_address_of_n1();
    let (former, n2) = (address_of(&copy, "n3"), address_of(&site, "n2"));
    let admin = format!("credential = 'admin.pem'\nremember = 'admin.nodes'\nnodes = ['{former}', '{n2}']");
    fs::write(site.path("n1/admin.toml"), admin).unwrap();
    for node in COPIED {
        site.start("node", node);
    }
    site.run("wait --timeout 120s");
    for node in COPIED {
        site.stop(node);
    }
    force(&mut copy, &["n1", "n3"]);

    let said = site.refusal("", "disk list");

    assert!(said.contains("may be a copy"), "{said}");
    fs::remove_file(site.path("n1/admin.nodes")).unwrap();
    assert!(site.run("disk list").contains("forced"));
}

/// The nodes restart in between, and so are without a quorum when they first hear the copy.
#[test]
fn a_copy_at_an_address_that_is_still_a_contact_does_not_take_its_original_s_place() {
    let (mut site, mut copy) = copy_n3_to_the_former_address_of_n1();
    copy.start("node", "n3");
    for node in COPIED {
        site.start("node", node);
    }

    until("the copy is ignored", || {
        assert!(!site.log("n3").contains("has taken this node's name"), "the original has stopped");
        site.log("n2").contains(&format!("n3 at {}, which is not its recorded", address_of(&copy, "n3")))
    });
    site.run("wait --timeout 120s");
    assert!(site.run("node list").contains(&address_of(&site, "n3").to_string()));
}

#[test]
fn a_wiped_node_does_not_join_a_copy_at_a_contact_that_the_cluster_has_left() {
    let (mut site, mut copy) = copy_n3_to_the_former_address_of_n1();
    force(&mut copy, &["n1", "n3"]);
    let mut config = Config::load(&site.path("n2/node.toml")).unwrap();
    config.node.as_mut().unwrap().data = site.path("empty");
    fs::create_dir(site.path("empty")).unwrap();
    config.save(&site.path("n2/node.toml")).unwrap();

    let logged = site.log("n2").len();
    site.start("node", "n2");

    until("it has waited for long", || {
        assert!(!site.log("n2")[logged..].contains("this node is up"), "it has joined");
        site.log("n2")[logged..].contains("no contact has answered yet")
    });
}

/// Every node of the original has stopped, and `n2` and `n3` still list that address.
fn copy_n3_to_the_former_address_of_n1() -> (Site, Site) {
    let mut site = Site::with_nodes(3);
    site.run("wait --timeout 120s");
    let (former, new) = (address_of(&site, "n1"), free_address());
    let others = ["n2", "n3"].map(|node| address_of(&site, node));
    let admin = format!("credential = 'admin.pem'\nnodes = ['{}', '{}']", others[0], others[1]);
    site.stop("n1");
    reconfigure(&site, "n1", new, &others);
    site.start("node", "n1");
    let own_admin = fs::read_to_string(site.path("n1/admin.toml")).unwrap();
    fs::write(site.path("n1/admin.toml"), admin).unwrap();
    site.run(&format!("node address n1 {new}"));
    site.run("wait --timeout 120s");
    fs::write(site.path("n1/admin.toml"), own_admin.replace(&former.to_string(), &new.to_string())).unwrap();
    for node in COPIED {
        site.stop(node);
    }
    let copy = copy_of(&site, &["n1", "n3"], &["n1", "n3"]);
    let copies = [address_of(&copy, "n1"), former];
    reconfigure(&copy, "n1", copies[0], &copies);
    reconfigure(&copy, "n3", former, &copies);
    (site, copy)
}

fn reconfigure(site: &Site, node: &str, address: SocketAddr, contacts: &[SocketAddr]) {
    let file = site.path(&format!("{node}/node.toml"));
    let mut config = Config { contacts: contacts.into(), ..Config::load(&file).unwrap() };
    config.node.as_mut().unwrap().address = address;
    config.save(&file).unwrap();
}

#[test]
fn as_root_one_history_of_three_nodes_stops_once_it_meets_another_that_was_forced_beside_a_copy() {
    let_histories_of_three_nodes_meet(|site| {
        site.start("node", "n2");
        site.start("node", "n3");
    });
}

#[test]
fn as_root_one_of_two_forced_histories_of_three_nodes_stops_once_they_meet() {
    let_histories_of_three_nodes_meet(|site| {
        site.power_off("n2");
        site.power_off("n3");
        force(site, &["n2", "n3"]);
    });
}

/// `n1` is forced beside a copy of `n3`, behind a firewall. `start_others` gives `n2` and `n3` a quorum too.
fn let_histories_of_three_nodes_meet(start_others: fn(&mut Site)) {
    enter_a_network();
    let mut site = Site::with_nodes(3);
    until("all vote", || {
        let states = site.status().voters.into_iter().map(|it| it.state);
        states.filter(|it| matches!(it, VoterState::Voting | VoterState::Leading)).count() == 3
    });
    site.run("disk create vm 4M");
    for node in ["n1", "n2", "n3"] {
        send_signal(site.pid(node), Signal::STOP);
    }
    for node in ["n1", "n2", "n3"] {
        kill_process(site.pid(node), Signal::KILL).unwrap();
        site.await_exit(node);
    }
    let mut forced = copy_of(&site, &["n1", "n3"], &["n3"]);
    let [one, other] = [(&forced, ["n1", "n3"]), (&site, ["n2", "n3"])].map(|(site, nodes)| {
        let [first, second] = nodes.map(|node| address_of(site, node));
        let admin = format!("credential = 'admin.pem'\nnodes = ['{first}', '{second}']");
        fs::write(site.path("n1/admin.toml"), admin).unwrap();
        format!("{{ {}, {} }}", first.ip(), second.ip())
    });
    succeed(Command::new("nft").arg(format!(
        "table ip wall {{ chain input {{ type filter hook input priority 0; \
         ip saddr {one} ip daddr {other} drop; ip saddr {other} ip daddr {one} drop; }}; }}"
    )));
    forced.power_off("n1");
    forced.power_off("n3");
    // A node removes the notes in its former folder, which a copy on a host of its own would not find.
    let hidden = forced.memory.path().join("hidden");
    fs::rename(site.memory.path(), &hidden).unwrap();
    force(&mut forced, &["n1", "n3"]);
    fs::rename(hidden, site.memory.path()).unwrap();
    start_others(&mut site);
    until("both sides have a quorum", || {
        let output = site.command("status --json").output().unwrap();
        serde_json::from_slice::<Status>(&output.stdout).is_ok_and(|status| status.quorum)
    });
    site.run("disk create other 4M");

    succeed(Command::new("nft").arg("delete table ip wall"));

    // On a busy machine the forced side may be without a quorum just then, and is the one to stop.
    until("one side has stopped", || (site.log("n2") + &forced.log("n1")).contains("another history"));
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
    let mut copy = copy_of(site, &COPIED, &COPIED);
    force(&mut copy, &COPIED);
    copy
}

fn force(site: &mut Site, nodes: &[&str]) {
    for node in nodes {
        site.start("node", node);
    }
    site.until_voters_wait(nodes.len());
    site.run("force-quorum --yes");
    site.run("disk create forced 4M");
}

fn address_of(site: &Site, node: &str) -> SocketAddr {
    Config::load(&site.path(&format!("{node}/node.toml"))).unwrap().node.unwrap().address
}

/// Copies `nodes`, of which `n1` must be one. Those that are `moved` get new addresses.
fn copy_of(site: &Site, nodes: &[&str], moved: &[&str]) -> Site {
    let (scratch, memory) = (Scratch::new(), Scratch::under("/dev/shm".as_ref()));
    let mut copy = Site { running: Vec::new(), founder: site.founder, scratch, memory };
    let folders = [(&site.scratch, &copy.scratch), (&site.memory, &copy.memory)];
    let mut changes =
        Vec::from(folders.map(|(old, new)| [old, new].map(|it| it.path().display().to_string())));
    for node in moved {
        let (old, new) = (address_of(site, node), free_address());
        changes.extend([[old, new].map(|it| it.to_string()), [old, new].map(|it| format!("{}:", it.ip()))]);
    }
    succeed(Command::new("cp").arg("-a").args(nodes.iter().map(|node| site.path(node))).arg(copy.path("")));
    let files = Vec::from_iter(nodes.iter().map(|node| copy.path(&format!("{node}/node.toml"))));
    for file in files.iter().chain([&copy.path("n1/admin.toml")]) {
        let text = fs::read_to_string(file).unwrap();
        fs::write(file, changes.iter().fold(text, |text, [old, new]| text.replace(old, new))).unwrap();
    }
    for file in &files {
        let contacts = nodes.iter().map(|node| address_of(&copy, node)).collect();
        Config { contacts, ..Config::load(file).unwrap() }.save(file).unwrap();
    }
    copy.founder = address_of(&copy, "n1");
    copy
}

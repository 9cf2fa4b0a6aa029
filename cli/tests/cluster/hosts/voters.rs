//! What becomes of the voters when hosts are restored or lost for good (voter-recovery rule).

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use paddock_admin_client::AdminConfig;
use paddock_admin_types::{Exception, Location, Status, VoterState};
use paddock_consensus::{HeardNote, HeartbeatNote};
use paddock_daemon::Config;
use paddock_types::NodeId;
use rustix::process::{Signal, kill_process};

use super::{Site, free_address, node_arguments};
use crate::api::Api;
use crate::rig::{succeed, until};

impl Site {
    pub(super) fn until_voters_wait(&self, count: usize) {
        until("the voters wait", || {
            let output = self.command("status --json").output().unwrap();
            serde_json::from_slice::<Status>(&output.stdout).is_ok_and(|status| {
                !status.quorum
                    && status.voters.iter().filter(|it| it.state == VoterState::Waiting).count() >= count
            })
        });
    }
}

#[test]
fn a_founder_whose_folder_is_put_back_to_its_first_day_begins_no_second_history() {
    let site = Site::founded();
    let first_day = fs::read(site.path("n1/data/events")).unwrap();
    let mut site = Site::grow(site, 3);
    site.run("disk create vm 4M");
    site.client("n2", "vm").write(0, b"monday").unwrap();
    for node in ["n3", "n2", "n1"] {
        _ = site.stop(node);
    }

    fs::remove_file(site.path("n1/data/store")).unwrap();
    restore_log(&site.path("n1/data/events"), &first_day);
    site.start("node", "n1");
    site.until_voters_wait(1);

    for node in ["n2", "n3"] {
        site.start("node", node);
    }
    site.run("wait --timeout 120s");
    assert_eq!(site.client("n1", "vm").read(0, 6).unwrap(), b"monday");
}

#[test]
fn a_copy_of_the_founder_from_before_its_first_start_founds_nothing() {
    put_the_founder_back_to_before_its_first_start(Site::founded());
}

#[test]
fn a_copy_of_a_founder_that_keeps_no_notes_founds_nothing_either() {
    put_the_founder_back_to_before_its_first_start(Site::founded_without_notes());
}

fn put_the_founder_back_to_before_its_first_start(site: Site) {
    succeed(Command::new("cp").arg("-a").args([site.path("n1"), site.path("image")]));
    let mut site = Site::grow(site, 3);
    site.run("disk create vm 4M");
    site.client("n2", "vm").write(0, b"monday").unwrap();
    for node in ["n3", "n2", "n1"] {
        site.power_off(node);
    }

    fs::remove_dir_all(site.path("n1")).unwrap();
    fs::rename(site.path("image"), site.path("n1")).unwrap();
    site.start("node", "n1");
    site.until_voters_wait(1);
    assert!(!site.command("disk create other 4M").output().unwrap().status.success());
}

fn with_two_of_three_voters_replaced() -> Site {
    let mut site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    site.client("n1", "vm").write(0, b"monday").unwrap();
    site.run("wait --timeout 120s");
    for lost in ["n2", "n3"] {
        site.stop(lost);
        fs::remove_dir_all(site.path(lost)).unwrap();
    }

    for lost in ["n2", "n3"] {
        site.run(&format!("credential issue node {lost} {lost}.pem --authority n1/authority.pem"));
        let (node, contact) = (node_arguments(lost, free_address()), site.founder);
        site.run(&format!("join node --credential {lost}.pem --contact {contact} {node}"));
        site.start("node", lost);
    }
    site.until_voters_wait(2);
    site
}

#[test]
fn the_old_addresses_of_replaced_voters_are_not_called_broken_links() {
    let (site, began) = (with_two_of_three_voters_replaced(), Instant::now());
    // A link is named after ten seconds.
    until("a broken link would have been named", || {
        let exceptions = site.status().exceptions;
        assert!(exceptions.iter().all(|it| it.code != "LINKS_BROKEN"), "{exceptions:?}");
        began.elapsed() > Duration::from_secs(20)
    });
}

#[test]
fn a_majority_of_voters_that_is_lost_for_good_is_replaced_as_the_runbook_says() {
    let site = with_two_of_three_voters_replaced();
    site.run("force-quorum --yes");
    until("all three are back", || site.status().quorum && site.status().nodes.away == 0);

    site.run("accept-loss --yes");
    site.run("wait --timeout 120s");
    site.run("disk acknowledge-loss vm");
    assert_eq!(site.client("n2", "vm").read(0, 6).unwrap(), b"monday");
}

/// The seal of a later write would show that the log is old.
fn restore_log(log: &Path, backup: &[u8]) {
    fs::write(log, backup).unwrap();
    fs::remove_file(log.with_extension("new")).unwrap();
}

#[test]
fn damage_to_the_last_writes_of_two_event_logs_does_not_undo_them() {
    let mut site = Site::with_nodes(3);
    site.stop("n3");
    site.run("disk create committed 4M");
    for node in ["n1", "n2", "n3"] {
        site.power_off(node);
    }
    for log in ["n1/data/events", "n2/data/events"].map(|it| site.path(it)) {
        let mut bytes = fs::read(&log).unwrap();
        let name = bytes.windows(9).position(|it| it == b"committed").unwrap();
        bytes.truncate(name);
        fs::write(log, bytes).unwrap();
    }
    for node in ["n1", "n2", "n3"] {
        site.start("node", node);
    }

    until("the loss is known", || site.refusal("", "force-quorum").contains("This is not safe"));
}

/// As when all system drives are restored from one night's backup.
fn with_drives_set_aside(nodes: &[&str]) -> Site {
    with_a_lost_change(nodes, "disk create new 4M", ("new", 0))
}

/// The change is followed by a write to that disk and offset.
fn with_a_lost_change(nodes: &[&str], change: &str, (disk, offset): (&str, u64)) -> Site {
    let mut site = Site::with_nodes(nodes.len());
    site.run("disk create vm 256M");
    site.client("n1", "vm").write(0, b"monday").unwrap();
    site.run("wait --timeout 120s");
    let logs = Vec::from_iter(nodes.iter().map(|node| site.path(&format!("{node}/data/events"))));
    let backups = Vec::from_iter(logs.iter().map(|log| fs::read(log).unwrap()));
    site.run(change);
    site.client("n1", disk).write(offset, b"tuesday").unwrap();
    for node in nodes {
        site.power_off(node);
    }
    for (log, backup) in logs.iter().zip(backups) {
        restore_log(log, &backup);
    }
    for node in nodes {
        site.start("node", node);
    }

    site.until_voters_wait(nodes.len());
    until("the stores are heard", || site.refusal("", "force-quorum").contains("This is not safe"));
    site.run("force-quorum --yes");
    until("the drives are set aside", || {
        let is_named = |it: &Exception| it.message.contains("set aside") && it.names.len() >= 2;
        site.status().exceptions.iter().any(|it| it.code == "DATA_LOST" && is_named(it))
    });
    site
}

#[test]
fn drives_that_are_set_aside_are_not_given_up_while_their_nodes_are_stopped_to_be_copied() {
    let mut site = with_drives_set_aside(&["n1", "n2", "n3", "n4", "n5"]);
    let set_aside = site.status().exceptions.into_iter().find(|it| it.message.contains("set aside")).unwrap();
    let stopped = Vec::from_iter(set_aside.names[..2].iter().map(|drive| drive.split('/').next().unwrap()));
    site.run("recovery grace 3s");
    for node in &stopped {
        site.stop(node);
    }
    until("both are out", || site.status().nodes.out == 2);

    let refusal = site.refusal("", "accept-loss --yes");

    assert!(refusal.contains("has yet to rejoin"), "{refusal}");
}

#[test]
fn a_disk_that_a_forced_quorum_gave_up_can_be_brought_back_from_the_drives_that_are_set_aside() {
    const NODES: [&str; 3] = ["n1", "n2", "n3"];
    let mut site = with_drives_set_aside(&NODES);
    for node in NODES {
        site.stop(node);
    }
    let exported = site.run("inspect n1/data n2/data n3/data --export-lost lost --json");
    let [layer]: [serde_json::Value; 1] = serde_json::from_str(&exported).unwrap();
    assert!(site.refusal("", "inspect n1/data --export-lost lost").contains("exists"));
    for node in NODES {
        site.start("node", node);
    }
    until("all losses are accepted", || {
        site.feed("", "accept-loss --yes");
        site.feed("", "wait --timeout 1s").status.success()
    });

    let (file, socket) = (layer["file"].as_str().unwrap(), site.path("n1/nbd.sock"));
    site.run(&format!("disk import {file} saved --raw --socket {}", socket.display()));
    assert_eq!(site.client("n2", "saved").read(0, 7).unwrap(), b"tuesday");
}

#[test]
fn a_write_after_a_growth_that_was_given_up_is_exported_also_from_a_store_that_lies_apart() {
    const NODES: [&str; 3] = ["n1", "n2", "n3"];
    let mut site = with_a_lost_change(&NODES, "disk grow vm 260M", ("vm", 256 << 20));
    // Two drives acknowledge a write, so the third may have lost power before it. That one rejoins, unless it had recorded
    // the growth already.
    let mut set_aside = Vec::new();
    until("each is set aside or catching up", || {
        let status = site.status();
        let named = status.exceptions.into_iter().filter(|it| it.message.contains("set aside"));
        set_aside = named.flat_map(|it| it.names).collect();
        set_aside.len() >= 2 && set_aside.len() + status.nodes.catching_up == NODES.len()
    });
    for node in NODES {
        site.stop(node);
    }
    let mut holders = Vec::new();
    for node in NODES {
        let refusal = site.refusal("", &format!("inspect {node}/data --export-lost part-{node}"));
        assert!(refusal.contains("is set aside too"), "{refusal}");
        if fs::read_dir(site.path(&format!("part-{node}"))).unwrap().count() > 0 {
            assert!(set_aside.iter().any(|it| it == node), "{node} is not among {set_aside:?}");
            holders.push(node);
        }
    }
    assert!(holders.len() >= 2, "only {holders:?} have the acknowledged write");

    fs::rename(site.path(&format!("{}/data/store", holders[1])), site.path("apart")).unwrap();
    let exported = site.run("inspect n1/data n2/data n3/data --device apart --export-lost lost --json");
    let [layer]: [serde_json::Value; 1] = serde_json::from_str(&exported).unwrap();
    let (file, mut bytes) = (fs::File::open(site.path(layer["file"].as_str().unwrap())).unwrap(), [0; 7]);
    std::os::unix::fs::FileExt::read_exact_at(&file, &mut bytes, 256 << 20).unwrap();
    assert_eq!((&bytes, layer["written_bytes"].as_u64()), (b"tuesday", Some(4096)));
}

#[test]
fn old_event_logs_beside_current_stores_lose_no_disk_without_the_operator() {
    let site = with_drives_set_aside(&["n1", "n2", "n3"]);
    assert!(site.refusal("", "accept-loss").contains("Disks and snapshots may have vanished"));
    let api = Api::new(&site.path("n1/admin.pem"), site.founder);
    let echo = api.call("GET /loss", &[], "").1["acceptance"].to_string();
    let (_, refusal) = api.call("POST /loss/accept", &[], &echo);
    assert!(
        refusal.to_string().contains("lost_changes=true"),
        "a client that sees no lost slot has accepted"
    );

    until("all losses are accepted", || {
        site.feed("", "accept-loss --yes");
        site.status().settled
    });
    site.run("disk acknowledge-loss vm");
    assert_eq!(site.client("n2", "vm/restarted").read(0, 6).unwrap(), b"monday");
}

#[test]
fn a_restarted_gateway_keeps_a_client_from_the_disk_to_which_a_forced_quorum_has_given_its_disk_s_name() {
    assert_client_stays_out_once_undone(SWAP, false);
}

#[test]
fn a_restarted_gateway_keeps_a_client_from_a_removed_disk_that_a_forced_quorum_has_brought_back() {
    assert_client_stays_out_once_undone(["disk remove vm --yes", "disk create vm 4M"], false);
}

#[test]
fn a_client_reaches_no_other_disk_although_that_was_opened_since_the_forced_quorum() {
    assert_client_stays_out_once_undone(SWAP, true);
}

const SWAP: [&str; 2] = ["disk rename vm former", "disk rename next vm"];

fn assert_client_stays_out_once_undone(passing: [&str; 2], is_opened_since: bool) {
    const NODES: [&str; 3] = ["n1", "n2", "n3"];
    let mut site = Site::with_nodes(3);
    for command in ["disk create vm 4M", "disk create next 4M", "wait --timeout 120s"] {
        site.run(command);
    }
    let logs = NODES.map(|node| site.path(&format!("{node}/data/events")));
    let backups = logs.each_ref().map(|log| fs::read(log).unwrap());
    for command in passing {
        site.run(command);
    }
    let mut lost = site.client("n1", "vm");
    lost.write(0, b"monday").unwrap();
    for node in NODES {
        site.power_off(node);
    }
    for (log, backup) in logs.iter().zip(backups) {
        restore_log(log, &backup);
    }
    for node in NODES {
        site.start("node", node);
    }
    site.until_voters_wait(3);
    site.run("force-quorum --yes");
    if is_opened_since {
        until("the loss is acknowledged", || site.feed("", "disk acknowledge-loss vm").status.success());
        let uri = site.uri("n1", "vm").to_string();
        let look = || Command::new("qemu-io").args(["-f", "raw", "-c", "quit", &uri]).output().unwrap();
        until("a new process gets the disk", || look().status.success());
        until("the disk is free", || site.run("attachment list vm --json").trim() == "[]");
    }

    let again = paddock_load::Client::open(&site.uri("n1", "vm"), crate::rig::WAIT_TIMEOUT);

    let refusal = again.err().expect("the client has reached another disk").to_string();
    assert!(refusal.contains("older than a forced quorum"), "{refusal}");
}

#[test]
fn an_admin_without_a_node_s_credential_is_not_told_to_start_voters_that_run() {
    let mut site = Site::with_nodes(3);
    for node in ["n1", "n2", "n3"] {
        site.power_off(node);
    }
    for node in ["n2", "n3"] {
        fs::remove_dir_all(site.path(&format!("{node}/data"))).unwrap();
    }
    for node in ["n1", "n2", "n3"] {
        site.start("node", node);
    }
    let admin = format!("credential = 'n1/admin.pem'\nnodes = ['{}']", site.founder);
    fs::write(site.path("admin.toml"), admin).unwrap();

    until("it is told what they wait for", || {
        let refusal = site.refusal("", "--config admin.toml status");
        refusal.contains("may wait for paddock force-quorum") && !refusal.contains("silent")
    });
}

#[test]
fn forcing_a_quorum_is_never_called_safe_and_is_called_unsafe_unless_the_whole_logs_meet_every_majority() {
    let mut site = Site::with_nodes(3);
    for node in ["n1", "n2", "n3"] {
        site.power_off(node);
    }
    fs::remove_dir_all(site.path("n2/data")).unwrap();
    for node in ["n1", "n2"] {
        site.start("node", node);
    }
    site.until_voters_wait(2);
    assert!(site.refusal("", "force-quorum").contains("This is not safe"));

    site.start("node", "n3");
    site.until_voters_wait(3);
    assert!(site.refusal("", "force-quorum").contains("cannot tell whether this is safe"));
    site.run("force-quorum --yes");
    assert!(site.status().quorum);
}

#[test]
fn a_cluster_comes_back_although_every_node_has_a_new_address() {
    let mut site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    site.client("n1", "vm").write(0, b"monday").unwrap();
    let (nodes, addresses) = (["n1", "n2", "n3"], [(); 3].map(|()| free_address()));
    for node in nodes {
        site.stop(node);
    }

    for (node, address) in nodes.into_iter().zip(addresses) {
        let file = site.path(&format!("{node}/node.toml"));
        let mut config = Config { contacts: addresses.into(), ..Config::load(&file).unwrap() };
        config.node.as_mut().unwrap().address = address;
        config.save(&file).unwrap();
        site.start("node", node);
    }
    let admin = AdminConfig::new(addresses.map(|it| it.to_string()).into(), site.path("n1/nbd.sock"));
    admin.save(&site.path("n1/admin.toml")).unwrap();
    site.run("wait --timeout 120s");
    assert_eq!(site.client("n2", "vm").read(0, 6).unwrap(), b"monday");
}

#[test]
fn a_host_that_was_replaced_while_it_hung_stops_and_says_why() {
    let mut site = Site::with_nodes(3);
    kill_process(site.pid("n3"), Signal::STOP).unwrap();
    until("n3 is away", || site.status().nodes.away == 1);
    let token = site.run("token create --name n3");
    let arguments = node_arguments("successor", free_address()).replace("--name successor", "--name n3");
    site.run_with(&token, &format!("join node {arguments}"));
    site.start("node", "successor");
    site.run("wait --timeout 120s");

    kill_process(site.pid("n3"), Signal::CONT).unwrap();
    assert!(!site.await_exit("n3").success());
    assert!(site.log("n3").contains("has taken this node's name"), "{}", site.log("n3"));
    assert_eq!(site.status().nodes.up, 3);
}

/// The drive and its watermark stay current, as after a reverted process that has made up for its commits.
#[test]
fn a_node_whose_last_process_had_forgotten_heartbeats_is_not_trusted() {
    const WATERMARK_BYTES: usize = 24;
    let mut site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    site.run("wait --timeout 120s");
    let config = Config::load(&site.path("n3/node.toml")).unwrap();
    let [note, _] = paddock_daemon::notes::paths(&config.node.unwrap().notes.unwrap());
    let trail = || fs::read(&note).unwrap().split_off(WATERMARK_BYTES);
    let earlier = trail();
    for _ in 0..3 {
        let last = trail();
        until("n3 has sent another heartbeat", || trail() != last);
        site.run("wait --timeout 120s");
    }

    kill_process(site.pid("n3"), Signal::KILL).unwrap();
    site.await_exit("n3");
    fs::write(&note, [&fs::read(&note).unwrap()[..WATERMARK_BYTES], &earlier].concat()).unwrap();
    site.start("node", "n3");
    until("n3 has rejoined without its data", || {
        site.run("epochs --node n1").contains("n3 rejoined with data missing")
    });
}

#[test]
fn a_node_whose_last_process_had_forgotten_heartbeats_is_not_trusted_although_the_voters_lose_power() {
    forget_heartbeats_and_restart_the_voters(|site, voter| site.power_off(voter));
}

#[test]
fn a_node_whose_last_process_had_forgotten_heartbeats_is_not_trusted_although_the_voters_are_killed_before_they_save()
 {
    forget_heartbeats_and_restart_the_voters(|site, voter| {
        kill_process(site.pid(voter), Signal::KILL).unwrap();
        site.await_exit(voter);
        fs::remove_file(site.path(&format!("{voter}/data/heard"))).unwrap();
    });
}

/// The leader logs heartbeats every five seconds, so most runs leave none of the forgotten ones in the log.
fn forget_heartbeats_and_restart_the_voters(end: fn(&mut Site, &str)) {
    const WATERMARK_BYTES: usize = 24;
    let mut site = Site::with_nodes(3);
    site.add_gateway("g1");
    site.run("disk create vm 4M");
    let mut client = site.client("g1", "vm");
    client.write(0, b"monday").unwrap();
    let config = Config::load(&site.path("n3/node.toml")).unwrap();
    let [note, _] = paddock_daemon::notes::paths(&config.node.unwrap().notes.unwrap());
    let earlier = fs::read(&note).unwrap().split_off(WATERMARK_BYTES);
    let saved_by = |voter| {
        let file = fs::read(site.path(&format!("{voter}/data/heard"))).unwrap();
        let mut notes = file.chunks(HeardNote::MAX_BYTES).filter_map(|it| HeardNote::decode(it).ok());
        notes.find(|note| note.node() == NodeId::of("n3"))
    };
    for _ in 0..3 {
        let last = ["n1", "n2"].map(|voter| (voter, saved_by(voter)));
        until("both voters have saved a later heartbeat", || {
            client.write(0, b"tuesday").unwrap();
            last.iter().all(|(voter, last)| saved_by(voter).is_some_and(|it| Some(it) != *last))
        });
    }

    kill_process(site.pid("n3"), Signal::KILL).unwrap();
    site.await_exit("n3");
    for voter in ["n1", "n2"] {
        end(&mut site, voter);
    }
    fs::write(&note, [&fs::read(&note).unwrap()[..WATERMARK_BYTES], &earlier].concat()).unwrap();
    for node in ["n1", "n2", "n3"] {
        site.start("node", node);
    }
    until("n3 has rejoined without its data", || {
        let epochs = site.command("epochs --node n1").output().unwrap();
        String::from_utf8_lossy(&epochs.stdout).contains("n3 rejoined with data missing")
    });
}

/// The first reboot shows that the saved trail has every heartbeat, also those of the goodbye. Before the second, it is
/// put back to what a process that had forgotten some would have saved.
#[test]
fn a_node_whose_last_process_had_forgotten_heartbeats_is_not_trusted_after_a_clean_stop_and_a_reboot() {
    const TRAIL_OFFSET: usize = 64;
    let mut site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    site.run("wait --timeout 120s");
    let node = Config::load(&site.path("n3/node.toml")).unwrap().node.unwrap();
    let (notes, saved) = (node.notes.unwrap(), node.data.join("heartbeats"));
    let [note, _] = paddock_daemon::notes::paths(&notes);
    let trail = || fs::read(&note).unwrap().split_off(TRAIL_OFFSET);
    let shut_down = |site: &mut Site| {
        kill_process(site.pid("n3"), Signal::TERM).unwrap();
        site.await_exit("n3");
        let last = HeartbeatNote::decode(&trail()).unwrap();
        paddock_daemon::notes::remove(&notes);
        last
    };
    let has_lost_data = |site: &Site| site.run("epochs --node n1").contains("n3 rejoined with data missing");

    let last = shut_down(&mut site);
    assert_eq!(HeartbeatNote::decode(&fs::read(&saved).unwrap()), Ok(last));
    site.start("node", "n3");
    until("n3 has rejoined", || site.run("epochs --node n1").contains("n3 rejoined"));
    site.run("wait --timeout 120s");
    assert!(!has_lost_data(&site));

    let next_trail = || {
        let last = trail();
        until("n3 has sent another heartbeat", || trail() != last);
        trail()
    };
    let [_, earlier, ..] = [(); 5].map(|()| {
        site.run("wait --timeout 120s");
        next_trail()
    });
    shut_down(&mut site);
    fs::write(&saved, earlier).unwrap();
    site.start("node", "n3");
    until("n3 has rejoined without its data", || has_lost_data(&site));
}

#[test]
fn a_node_that_cannot_save_its_heartbeats_at_a_clean_stop_is_verified_after_a_reboot() {
    let mut site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    site.run("wait --timeout 120s");
    let node = Config::load(&site.path("n3/node.toml")).unwrap().node.unwrap();
    kill_process(site.pid("n3"), Signal::TERM).unwrap();
    site.await_exit("n3");
    fs::remove_file(node.data.join("heartbeats")).unwrap();
    fs::create_dir(node.data.join("heartbeats")).unwrap();
    site.start("node", "n3");
    until("n3 has rejoined", || site.run("epochs --node n1").contains("n3 rejoined"));
    site.run("wait --timeout 120s");

    assert!(!site.run("epochs --node n1").contains("verified"));

    // If n3 left alone, the others would level its seats away, and its drive would need no proof.
    for name in ["n1", "n2", "n3"] {
        kill_process(site.pid(name), Signal::TERM).unwrap();
        site.await_exit(name);
    }
    paddock_daemon::notes::remove(&node.notes.unwrap());
    for name in ["n1", "n2", "n3"] {
        site.start("node", name);
    }
    site.run("wait --timeout 120s");
    until("n3 has been verified", || site.run("epochs --node n1").contains("n3 verified"));
    let epochs = site.run("epochs --node n1");
    assert_eq!(epochs.matches("verified").count(), 1, "{epochs}");
    assert!(!epochs.contains("and n3 verified"), "{epochs}");
}

/// Returns the voters too.
fn with_ten_grantors_and_a_disk() -> (Site, Vec<String>) {
    let site = Site::with_nodes(10);
    site.run("disk create vm 4M");
    until("all nodes are grantors", || site.status().grantors.len() == 10);
    let voters = site.status().voters.into_iter().map(|it| it.node).collect();
    (site, voters)
}

#[test]
fn a_running_guest_outlasts_half_of_the_voters_and_status_says_so() {
    let (mut site, voters) = with_ten_grantors_and_a_disk();
    let location: Location = serde_json::from_str(&site.run("--json disk locate vm 0")).unwrap();
    let has_replica = |node: &str| location.replicas.iter().any(|it| it.split('/').next() == Some(node));
    let mut guest = site.client("n1", "vm");
    guest.write(0, b"monday").unwrap();

    for node in voters.iter().filter(|&it| it != "n1" && !has_replica(it)).take(4) {
        site.power_off(node);
    }
    let began = Instant::now();
    until("the voters' last lease would have ended", || {
        guest.write(0, b"friday").unwrap();
        began.elapsed() > Duration::from_secs(7)
    });
    assert_eq!(guest.read(0, 6).unwrap(), b"friday");
    let status: Status =
        serde_json::from_slice(&site.command("status --json").output().unwrap().stdout).unwrap();
    assert!(!status.quorum && status.verdict.contains("Running guests go on"), "{}", status.verdict);
}

#[test]
fn a_new_host_at_another_address_takes_the_place_of_a_lost_grantor_while_nobody_has_a_lease() {
    let (mut site, voters) = with_ten_grantors_and_a_disk();
    let (voting, others): (Vec<_>, Vec<_>) =
        site.status().grantors.into_iter().partition(|it| voters.contains(it));
    let lost = Vec::from_iter(others.into_iter().chain(voting).filter(|it| it != "n1").take(5));
    lost.iter().for_each(|node| site.power_off(node));
    let status = |site: &Site| {
        serde_json::from_slice::<Status>(&site.command("status --json").output().unwrap().stdout)
    };
    until("status names the grantors", || {
        status(&site).is_ok_and(|it| {
            it.exceptions.iter().any(|it| it.code == Exception::NO_LEASES && it.names.len() == 5)
        })
    });

    let replaced = &lost[0];
    fs::remove_dir_all(site.path(replaced)).unwrap();
    site.run(&format!("credential issue node {replaced} new.pem --authority n1/authority.pem"));
    let (node, contact) = (node_arguments(replaced, free_address()), site.founder);
    site.run(&format!("join node --credential new.pem --contact {contact} {node}"));
    site.start("node", replaced);
    until("the others are reported gone", || status(&site).is_ok_and(|it| it.nodes.away == 4));
}

//! What grows with the years and with the number of nodes, and what must not. Guests write throughout.
//!
//! These take minutes. The consensus layer's own tests hold the same bounds in seconds, without stores or guests.

use std::time::Duration;

use paddock_consensus::{Control, Tuning};
use paddock_membership::MemberState;
use paddock_sim::story::{Block, Cluster, Ending, HostId, Sim};

const WORDS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

// Off by default, because it takes minutes. It shows that files stay bounded: no log passed 2.5 MB in 48,383 entries.
// Run it with `--ignored` after a change to the log. journal/runs-at-scale.md has the figures.
/// The quiet hours of each day are left out, since nothing is logged in them but watermarks.
#[test]
#[ignore = "takes minutes"]
fn a_year_of_waves_and_attaches_leaves_files_bounded_and_a_node_that_slept_through_it_rejoins() {
    const DISKS: usize = 100;
    let mut cluster = Sim::new().nodes(9).zones(4).tiny_stores().auditing_one_write_in(100).start();
    let tuning = Tuning::default();
    let blocks = create_disks(&mut cluster, DISKS);
    write_all(&mut cluster, 0, &blocks, "last year");
    let sleeper = cluster.nodes()[0];
    cluster.stop(sleeper, Ending::PowerLoss);
    let slept_at = cluster.state().position();
    // Until its grace has ended and its copies are made anew, no other zone may stop.
    cluster.run_for(cluster.state().settings().grace);
    cluster.wait_until(|cluster| cluster.state().slot_count(cluster.drive(sleeper)) == 0);

    let mut largest_file = 0;
    for day in 0..365 {
        let waves = cluster.state().waves();
        for (wave, blocks) in waves.iter().zip(blocks.chunks(DISKS / waves.len())) {
            let in_wave = |&node: &HostId| wave.contains(&cluster.id(node));
            let wave: Vec<_> = cluster.nodes_but(&[sleeper]).into_iter().filter(in_wave).collect();
            cluster.stop_all(&wave, Ending::Goodbye);
            write_all(&mut cluster, day, blocks, WORDS[day % 7]);
            bring_back(&mut cluster, &wave);
        }
        let files = cluster.nodes().into_iter().map(|node| cluster.log_bytes(node));
        largest_file = files.fold(largest_file, usize::max);
    }
    let (epoch, entries) = (cluster.state().epoch().0, cluster.state().position().0 - slept_at.0);
    println!("{epoch} epochs and {entries} entries; the largest file had {largest_file} bytes");
    assert!(epoch > tuning.history_epochs as u64 && entries > tuning.log_entries as u64);
    assert!(largest_file < 2 * tuning.log_bytes + (256 << 10));

    cluster.launch(sleeper);
    cluster.settle();
    cluster.run_for(cluster.lease());
    assert_eq!(agreed_epochs(&cluster), tuning.history_epochs);
    assert!(cluster.state().slot_count(cluster.drive(sleeper)) > 0);
    assert_all_say(&mut cluster, &blocks, WORDS[364 % 7]);
}

// Off by default, for its time and memory. It shows how control traffic grows: the busiest voter sent 0.83, 1.48 and
// 2.75 MB in 10 s at 500, 1,000 and 2,000 nodes. Run it with `--ignored` after a change to heartbeats or events.
// journal/runs-at-scale.md has the figures.
#[test]
#[ignore = "takes minutes, and much memory"]
fn two_thousand_nodes_agree_and_no_control_traffic_grows_faster_than_their_number() {
    let traffic = [500, 1000, 2000]
        .map(|nodes| std::thread::spawn(move || traffic_of_a_wave(nodes)))
        .map(|run| run.join().unwrap());
    println!("bytes sent by the busiest voter and the busiest other node: {traffic:?}");
    for (smaller, larger) in traffic.iter().zip(&traffic[1..]) {
        assert!(larger.0 <= smaller.0 * 21 / 10 && larger.1 <= smaller.1 * 21 / 10);
    }
}

/// Thirty nodes of one zone reboot, within ten seconds.
fn traffic_of_a_wave(nodes: usize) -> (usize, usize) {
    let mut cluster = Sim::new().nodes(nodes).zones(16).start();
    let blocks = create_disks(&mut cluster, 50);
    write_all(&mut cluster, 0, &blocks, "monday");
    // Voters hold back entries that make no epoch, and these must not be counted with the wave's.
    cluster.run_for(Duration::from_secs(1));
    let (voters, end) = (cluster.voters(), cluster.age() + Duration::from_secs(10));
    let before: Vec<_> =
        cluster.nodes().into_iter().map(|node| (node, cluster.control_bytes(node))).collect();

    let zone = cluster.member(cluster.replicas(blocks[0])[0]).zone.clone();
    let in_zone = |&node: &HostId| cluster.member(node).zone == zone;
    let mut wave: Vec<_> = cluster.nodes_but(&voters).into_iter().filter(in_zone).collect();
    wave.sort_by_key(|&node| cluster.state().slot_count(cluster.drive(node)) == 0);
    wave.truncate(30);
    cluster.stop_all(&wave, Ending::Goodbye);
    write_all(&mut cluster, 1, &blocks, "tuesday");
    bring_back(&mut cluster, &wave);
    cluster.run_for(end - cluster.age());

    let most = |is_voter| {
        let nodes = before.iter().filter(|(node, _)| voters.contains(node) == is_voter);
        nodes.map(|&(node, before)| cluster.control_bytes(node) - before).max().unwrap()
    };
    let traffic = (most(true), most(false));
    cluster.settle();
    agreed_epochs(&cluster);
    assert_all_say(&mut cluster, &blocks, "tuesday");
    traffic
}

fn create_disks(cluster: &mut Cluster, count: usize) -> Vec<Block> {
    (0..count).map(|disk| cluster.create_disk(&format!("vm-{disk}"))).collect()
}

/// The two gateways take turns, so each disk is attached anew.
fn write_all(cluster: &mut Cluster, turn: usize, blocks: &[Block], word: &'static str) {
    for &block in blocks {
        let guest = cluster.open(cluster.gateway(1 + turn % 2), block);
        cluster.write(guest, block, word);
        cluster.close(guest);
    }
}

fn assert_all_say(cluster: &mut Cluster, blocks: &[Block], word: &str) {
    for &block in blocks {
        let guest = cluster.open(cluster.gateway(1), block);
        assert_eq!(cluster.read(guest, block), word);
    }
}

fn bring_back(cluster: &mut Cluster, nodes: &[HostId]) {
    for &node in nodes {
        cluster.launch(node);
    }
    for &node in nodes {
        let is_back = |cluster: &Cluster| cluster.member(node).state == MemberState::Up;
        cluster.wait_until(|cluster| is_back(cluster) && cluster.takes_requests(node));
    }
}

/// Asserts that every node lists the same epochs, and returns how many.
fn agreed_epochs(cluster: &Cluster) -> usize {
    let mut lists = cluster.nodes().into_iter().map(|node| cluster.control(node).map(Control::epochs));
    let first = lists.next().unwrap();
    assert!(lists.all(|list| list == first));
    first.expect("it runs").len()
}

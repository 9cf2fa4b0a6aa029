//! What grows with the years and with the number of nodes, and what must not.

use std::collections::BTreeSet;

use paddock_consensus::Tuning;
use paddock_membership::{Event, GatewayProcess, Key, KeyReport, Process, Step};
use paddock_types::GatewayId;

use crate::cluster::Cluster;
use crate::seconds;

/// The quiet hours of each day are left out, since nothing is logged in them but watermarks.
#[test]
fn a_year_of_waves_and_attaches_leaves_files_bounded_and_a_node_that_slept_through_it_rejoins() {
    const DISKS: usize = 300;
    let (mut cluster, tuning) = (Cluster::of(6, 3), Tuning::default());
    let sleeper = cluster.add_node(0);
    cluster.start([sleeper]);
    cluster.settle(seconds(2));
    (0..DISKS).for_each(|disk| cluster.create_disk(0, &format!("d{disk}")));
    cluster.stop([sleeper]);

    let mut largest_file = 0;
    for _day in 0..365 {
        for host in 0..6 {
            cluster.stop([host]);
            cluster.start([host]);
            cluster.settle(seconds(2));
        }
        attach_every_disk(&mut cluster, 0);
        largest_file = cluster.hosts.iter().map(|host| host.file.len()).fold(largest_file, usize::max);
    }
    let (epoch, position) = (cluster.newest.epoch().0, cluster.newest.position().0);
    println!("{epoch} epochs and {position} entries; the largest file had {largest_file} bytes");
    assert!(epoch > tuning.history_epochs as u64);
    assert!(largest_file < 2 * tuning.log_bytes + (256 << 10));

    cluster.start([sleeper]);
    cluster.settle(seconds(2));
    let epochs = cluster.process(sleeper).control.epochs();
    assert_eq!(epochs.len(), tuning.history_epochs);
    assert_eq!(epochs, cluster.process(0).control.epochs());
}

#[test]
fn a_cold_start_s_arrivals_fill_few_entries() {
    const NODES: usize = 40;
    // A batch holds about four arrivals, as one of the real size holds 166 of hosts with twelve drives.
    let mut cluster = Cluster::new(1, NODES, 5, Tuning { batch_bytes: 600, ..Tuning::default() });
    cluster.kill(cluster.all());
    cluster.start(cluster.all());
    cluster.settle(seconds(20));

    let rejoins = BTreeSet::from_iter(cluster.newest.members().map(|(_, member)| member.rejoin_epoch));
    assert!(rejoins.len() <= 4, "the nodes rejoined in {rejoins:?}");
}

#[test]
fn a_larger_state_is_written_out_less_often() {
    let [small, large] = [1, 500].map(|disks| {
        let mut cluster = Cluster::new(1, 3, 3, Tuning { log_bytes: 600, ..Tuning::default() });
        (0..disks).for_each(|disk| cluster.create_disk(0, &format!("d{disk}")));
        let compacts = |_: &u32| {
            let before = cluster.hosts[0].file.len();
            cluster.order(0, Event::Barrier, seconds(1)).unwrap();
            cluster.hosts[0].file.len() < before
        };
        (0..1000).filter(compacts).count()
    });
    assert!(large > 0 && small > 10 * large, "{small} and {large} compactions");
}

#[test]
fn a_short_file_that_would_take_long_to_replay_is_compacted_once_the_burst_is_over() {
    let mut cluster = Cluster::new(1, 3, 3, Tuning { entry_work: 1024, ..Tuning::default() });
    let files = |cluster: &Cluster| Vec::from_iter(cluster.hosts.iter().map(|host| host.file.clone()));
    let compacted = |cluster: &Cluster, before: &[Vec<u8>]| {
        files(cluster).iter().zip(before).filter(|(file, before)| !file.starts_with(before)).count()
    };
    let before = files(&cluster);

    for disk in 0..100 {
        cluster.create_disk(0, &format!("d{disk}"));
        cluster.run_for(seconds(1));
    }
    assert_eq!(compacted(&cluster, &before), 0);
    cluster.run_for(seconds(30));
    assert_eq!(compacted(&cluster, &before), 3);

    let before = files(&cluster);
    cluster.create_disk(0, "one-more");
    cluster.run_for(seconds(30));
    assert_eq!(compacted(&cluster, &before), 0);
}

fn attach_every_disk(cluster: &mut Cluster, host: usize) {
    let gateway = GatewayId::of(&cluster.hosts[host].name);
    let to =
        GatewayProcess { gateway, session: cluster.newest.gateway(gateway).expect("a node is one").session };
    let view = cluster.newest.clone();
    for disk in view.disks() {
        let key = Key::vm(Process { boot: u64::MAX, pid: 1 << 20, started: 1 << 32 });
        let report = KeyReport::of_one(disk, to, key, Step::Connect).into();
        cluster.tell(host, |process, now| process.control.propose(now, report));
    }
    cluster.wait(seconds(1), "all have a writer", |cluster| {
        cluster.newest.disks().all(|disk| disk.ownership.is_owned_by(to))
    });
    for disk in view.disks() {
        let attach = Event::Attach { disk: disk.id, to, replaces: disk.generation };
        cluster.tell(host, |process, now| process.control.propose(now, attach));
    }
    cluster.wait(seconds(1), "all are attached", |cluster| {
        cluster.newest.disks().all(|disk| disk.attachment == Some(to))
    });
}

// Off by default, for its time and memory. It shows how the traffic of this layer alone grows. Run it with
// `--ignored` after a change to heartbeats or events. The gain was not measured. No journal entry covers it.
#[test]
#[ignore = "takes half a minute, and much memory"]
fn two_thousand_nodes_agree_and_no_traffic_grows_faster_than_their_number() {
    let traffic = [500, 1000, 2000].map(traffic_of_a_wave);
    println!("bytes sent by the busiest voter and the busiest other node: {traffic:?}");
    for (smaller, larger) in traffic.iter().zip(&traffic[1..]) {
        assert!(larger.0 <= smaller.0 * 21 / 10 && larger.1 <= smaller.1 * 21 / 10);
    }
}

/// Thirty nodes that are not voters reboot.
fn traffic_of_a_wave(nodes: usize) -> (usize, usize) {
    let mut cluster = Cluster::of(nodes, 20);
    cluster.run_for(seconds(6));
    cluster.hosts.iter_mut().for_each(|host| host.sent_bytes = 0);
    let (voters, end) = (cluster.voters(), cluster.now + seconds(10));
    let wave: Vec<_> = cluster.all().filter(|host| !voters.contains(host)).take(30).collect();
    cluster.stop(wave.clone());
    cluster.run_for(seconds(3));
    cluster.start(wave);
    cluster.settle(seconds(2));
    cluster.run_for(end - cluster.now);

    let epochs = cluster.process(0).control.epochs();
    assert!(cluster.all().all(|host| cluster.process(host).control.epochs() == epochs));
    let most = |is_voter| {
        let hosts = cluster.all().filter(|host| voters.contains(host) == is_voter);
        hosts.map(|host| cluster.hosts[host].sent_bytes).max().unwrap()
    };
    (most(true), most(false))
}

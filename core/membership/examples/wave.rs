//! Measures what a planned wave and a dead zone cost the event log, among 1,000 hosts of 12 drives in zones of 50.
//!
//! `cargo run --release -p paddock-membership --example wave [HOSTS DRIVES ZONE DISKS [NTH]]`
//!
//! With `NTH`, every such host and disk is in a second pool.
#![allow(clippy::disallowed_methods, reason = "a measurement needs a clock")]

#[path = "../tests/cluster/mod.rs"]
mod cluster;

use std::time::{Duration, Instant};

use cluster::*;
use paddock_membership::*;
use paddock_types::encoding;

/// The leader's default bound on the work of one entry.
const ENTRY_WORK: usize = 1 << 17;
/// Beyond so many, the leader logs reports apart from their handovers.
const MANY_MOVES: usize = 2048;

fn main() {
    let mut sizes = std::env::args().skip(1).map(|it| it.parse().expect("a size is a number"));
    let [hosts, drives, zone, disks] = [1000, 12, 50, 200_000].map(|usual| sizes.next().unwrap_or(usual));
    let mut cluster = fleet(hosts, drives, zone, disks, sizes.next());
    let names = Vec::from_iter((1..=zone).map(|host| format!("n{host}")));
    let nodes = Vec::from_iter(names.iter().map(|name| id(name)));
    let command = |cluster: &Cluster, command| vec![Event::command(command, cluster.state.position())];
    let begin =
        Command::BeginMaintenance { nodes: nodes.clone(), lasts: seconds(900), grace: None, renews: false };
    let end = Command::EndMaintenance { nodes };
    time_decoding(&cluster.state);
    println!("{:<28}  epochs      kB  apply ms  longest ms  poll ms  stand-ins", "");

    let calm = cluster.state.clone();
    play("begin", &mut cluster, |it| command(it, begin.clone()));
    let reserved = cluster.state.clone();
    play("end, with no reboot", &mut cluster, |it| command(it, end.clone()));
    cluster.state = reserved;
    play("the wave stops", &mut cluster, |it| names.iter().map(|name| it.departure(name)).collect());
    let stopped = cluster.state.clone();
    play("another host fails", &mut cluster, |it| vec![it.departure(&format!("n{hosts}"))]);
    let arrivals = |cluster: &mut Cluster, names: &[String]| {
        Vec::from_iter(names.iter().map(|name| Event::Arrive(cluster.arrival(name, "").into())))
    };
    // Hosts boot at their own pace, so the later ones arrive while the fills of the earlier ones are open.
    cluster.state = stopped.clone();
    let mut cost = Cost::default();
    for some in names.chunks(zone.div_ceil(5)) {
        let events = arrivals(&mut cluster, some);
        cost.order(&mut cluster, events);
    }
    cost.print("it arrives in five parts", &cluster);
    cluster.state = stopped;
    play("the wave returns", &mut cluster, |it| arrivals(it, &names));
    play("end", &mut cluster, |it| command(it, end));
    cluster.state = calm;
    play("a zone dies", &mut cluster, |it| names.iter().map(|name| it.departure(name)).collect());
}

fn fleet(hosts: usize, drives: usize, zone: usize, disks: usize, nth: Option<usize>) -> Cluster {
    let mut cluster = Cluster::new(0, 0);
    if let Some(nth) = nth {
        let drives = (hosts * drives / nth).try_into().unwrap();
        cluster.command(Command::CreatePool { name: "second".into(), drives }).unwrap();
    }
    let pool_of =
        |i: usize| if nth.is_some_and(|nth| i.is_multiple_of(nth)) { "second" } else { DEFAULT_POOL };
    for host in 1..=hosts {
        (1..=drives).for_each(|drive| _ = cluster.store(&format!("n{host}/{drive}")));
        cluster.join_pool(&format!("n{host}"), &format!("z{}", host.div_ceil(zone)), pool_of(host)).unwrap();
    }
    // A command that names too old a position is refused.
    for first in (0..disks).step_by(1000) {
        let seen = cluster.state.position();
        let create = |i| {
            let disk =
                NewDisk { pool: Some(pool_of(i).into()), ..NewDisk::new(&format!("vm-{i}"), 50 * GIB) };
            Event::command(Command::CreateDisk(disk), seen)
        };
        cluster.order_all((first..disks.min(first + 1000)).map(create).collect());
    }
    assert_eq!(cluster.state.disks().count(), disks);
    cluster.log_boots();
    println!("{} drives, {} slots", cluster.state.drives().count(), cluster.state.slots().count());
    cluster
}

/// Every start of a node does this.
fn time_decoding(state: &State) {
    let bytes = encoding::encode_numbered(state);
    let time = |_| {
        let clock = Instant::now();
        let _decoded: State = encoding::decode(&bytes).unwrap();
        clock.elapsed()
    };
    println!("decoding the state's {} MiB takes {:.0?}", bytes.len() >> 20, (0..3).map(time).min().unwrap());
}

/// Orders the events, and then what follows from them. Each resync ends at once.
fn play(what: &str, cluster: &mut Cluster, events: impl FnOnce(&mut Cluster) -> Vec<Event>) {
    let (mut events, mut cost) = (events(cluster), Cost::default());
    cluster.elect();
    while !events.is_empty() {
        cost.order(cluster, events);
        cluster.now += seconds(1);
        let clock = Instant::now();
        events = cluster.balancer.poll(cluster.now, &cluster.state, &cluster.reports);
        cost.longest_poll = cost.longest_poll.max(clock.elapsed());
        events.extend(cluster.move_reports());
    }
    cost.print(what, cluster);
}

#[derive(Default)]
struct Cost {
    epochs: usize,
    bytes: usize,
    apply: Duration,
    /// Of the entries that make epochs, since requests wait only for those.
    longest: Duration,
    longest_poll: Duration,
}

impl Cost {
    fn print(&self, what: &str, cluster: &Cluster) {
        let [apply, longest, poll] =
            [self.apply, self.longest, self.longest_poll].map(|it| it.as_secs_f64() * 1e3);
        let (epochs, kilobytes, stand_ins) = (self.epochs, self.bytes / 1000, cluster.state.stand_in_count());
        println!("{what:<28} {epochs:7} {kilobytes:7} {apply:9.1} {longest:11.1} {poll:8.1} {stand_ins:10}");
    }

    /// Puts as many events into each entry as the leader may.
    fn order(&mut self, cluster: &mut Cluster, events: Vec<Event>) {
        let mut events = events.into_iter().peekable();
        while let Some(first) = events.next() {
            let is_report = |event: &Event| matches!(event, Event::MovesResynced { .. });
            let holds = is_report(&first) && cluster.state.plain_moves() > MANY_MOVES;
            let (mut work, mut batch) = (cluster.state.work_of(&first), vec![first]);
            while let Some(event) = events.next_if(|it| {
                work + cluster.state.work_of(it) <= ENTRY_WORK && is_report(it) == is_report(&batch[0])
            }) {
                work += cluster.state.work_of(&event);
                batch.push(event);
            }
            if holds {
                batch.insert(0, Event::HoldHandovers);
            } else {
                self.apply(cluster, vec![Event::Barrier]);
            }
            self.apply(cluster, batch);
        }
    }

    fn apply(&mut self, cluster: &mut Cluster, batch: Vec<Event>) {
        let before = cluster.state.clone();
        cluster.order_all(batch);
        let (entry, applied) = cluster.log.pop().expect("an entry was just ordered");
        let took = time_to_apply(&before, &entry);
        self.bytes += encoding::size_of(&entry);
        self.apply += took;
        if applied.epoch.is_some() {
            (self.epochs, self.longest) = (self.epochs + 1, self.longest.max(took));
        }
    }
}

/// The least of several tries, since the machine may be busy.
fn time_to_apply(before: &State, entry: &Entry) -> Duration {
    let time = |_| {
        let (mut state, clock) = (before.clone(), Instant::now());
        state.apply(entry);
        clock.elapsed()
    };
    (0..3).map(time).min().unwrap()
}

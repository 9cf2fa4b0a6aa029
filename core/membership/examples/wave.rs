//! Measures what a planned wave of 50 hosts costs the event log, among 1,000 hosts of 12 drives.
//!
//! `cargo run --release -p paddock-membership --example wave`
#![allow(clippy::disallowed_methods, reason = "a measurement needs a clock")]

#[path = "../tests/cluster/mod.rs"]
mod cluster;

use std::time::{Duration, Instant};

use cluster::*;
use paddock_membership::*;

const HOSTS: usize = 1000;
const DRIVES: usize = 12;
const WAVE: usize = 50;
const DISKS: usize = 200_000;
/// The leader's default bound on the work of one entry.
const ENTRY_WORK: usize = 1 << 17;

fn main() {
    let mut cluster = fleet();
    let names = Vec::from_iter((1..=WAVE).map(|host| format!("n{host}")));
    let nodes = Vec::from_iter(names.iter().map(|name| id(name)));
    let command = |cluster: &Cluster, command| vec![Event::command(command, cluster.state.position())];
    let begin =
        Command::BeginMaintenance { nodes: nodes.clone(), lasts: seconds(900), grace: None, renews: false };
    let end = Command::EndMaintenance { nodes };
    println!("{:<28} entries      kB  apply ms  longest ms  poll ms  stand-ins", "");

    play("begin", &mut cluster, |it| command(it, begin.clone()));
    let reserved = cluster.state.clone();
    play("end, with no reboot", &mut cluster, |it| command(it, end.clone()));
    cluster.state = reserved;
    play("the wave stops", &mut cluster, |it| names.iter().map(|name| it.departure(name)).collect());
    play("another host fails", &mut cluster, |it| vec![it.departure(&format!("n{HOSTS}"))]);
    play("the wave returns", &mut cluster, |it| {
        names.iter().map(|name| Event::Arrive(it.arrival(name, "").into())).collect()
    });
    play("end", &mut cluster, |it| command(it, end));
}

fn fleet() -> Cluster {
    let mut cluster = Cluster::new(0, 0);
    for host in 1..=HOSTS {
        (1..=DRIVES).for_each(|drive| _ = cluster.store(&format!("n{host}/{drive}")));
        cluster.join(&format!("n{host}"), &format!("z{}", host.div_ceil(WAVE)));
    }
    let seen = cluster.state.position();
    let create = |i| Event::command(Command::create_disk(&format!("vm-{i}"), GIB << (6 + i % 7)), seen);
    cluster.order_all((0..DISKS).map(create).collect());
    cluster.log_boots();
    println!("{} drives, {} slots", cluster.state.drives().count(), cluster.state.slots().count());
    cluster
}

/// Orders the events, and then what follows from them. Each resync ends at once.
fn play(what: &str, cluster: &mut Cluster, events: impl FnOnce(&mut Cluster) -> Vec<Event>) {
    let (mut events, mut cost) = (events(cluster), Cost::default());
    while !events.is_empty() {
        cost.order(cluster, events);
        cluster.now += seconds(1);
        let clock = Instant::now();
        events = cluster.balancer.poll(cluster.now, &cluster.state, &cluster.reports);
        cost.longest_poll = cost.longest_poll.max(clock.elapsed());
        events.extend(cluster.move_reports());
    }
    let [apply, longest, poll] =
        [cost.apply, cost.longest, cost.longest_poll].map(|it| it.as_secs_f64() * 1e3);
    let (entries, kilobytes, stand_ins) = (cost.entries, cost.bytes / 1000, cluster.state.stand_in_count());
    println!("{what:<28} {entries:7} {kilobytes:7} {apply:9.1} {longest:11.1} {poll:8.1} {stand_ins:10}");
}

#[derive(Default)]
struct Cost {
    entries: usize,
    bytes: usize,
    apply: Duration,
    longest: Duration,
    longest_poll: Duration,
}

impl Cost {
    /// Puts as many events into each entry as the leader may.
    fn order(&mut self, cluster: &mut Cluster, events: Vec<Event>) {
        let mut events = events.into_iter().peekable();
        while let Some(first) = events.next() {
            let (mut work, mut batch) = (cluster.state.work_of(&first), vec![first]);
            while let Some(event) = events.next_if(|it| work + cluster.state.work_of(it) <= ENTRY_WORK) {
                work += cluster.state.work_of(&event);
                batch.push(event);
            }
            let before = cluster.state.clone();
            cluster.order_all(batch);
            let (entry, _) = cluster.log.pop().expect("an entry was just ordered");
            let took = time_to_apply(&before, &entry);
            self.entries += 1;
            self.bytes += postcard::to_stdvec(&entry).unwrap().len();
            (self.apply, self.longest) = (self.apply + took, self.longest.max(took));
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

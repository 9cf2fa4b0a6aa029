//! Faults at random that are aimed at attesters: brief deafness, voters that die together, and a drive that
//! goes back to any moment at all. No entry that was installed anywhere is ever undone. `SEEDS=100..200`
//! picks other seeds.

use paddock_consensus::Tuning;
use paddock_membership::Event;

use crate::cluster::Cluster;
use crate::random::try_seeds;
use crate::{millis, seconds};

#[test]
fn no_attester_is_deceived_by_a_drive_of_any_age() {
    try_seeds(0..150, run);
}

fn run(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let nodes = [3, 3, 3, 5, 7][random.usize(..5)];
    let mut cluster = Cluster::new(seed, nodes, nodes, Tuning::default());
    // The voter-recovery rule allows for one old drive at a time.
    let forgetful = random.usize(..nodes);
    let mut copy = cluster.hosts[forgetful].file.clone();
    for _ in 0..40 {
        let (running, stopped): (Vec<_>, Vec<_>) = cluster.all().partition(|&host| cluster.runs(host));
        let some = |hosts: &[usize]| hosts.iter().copied().filter(|_| random.bool()).collect::<Vec<_>>();
        let [some_running, some_stopped] = [&running[..], &stopped[..]].map(some);
        match random.u32(..12) {
            0 | 1 => copy = cluster.hosts[forgetful].file.clone(),
            2 | 3 => cluster.cut_off(&some_running),
            4 | 5 => cluster.cuts.clear(),
            6 | 7 => {
                cluster.cuts.retain(|_| random.u32(..8) == 0);
                cluster.kill(some_running);
            }
            8 => cluster.power_off(some_stopped),
            _ => {
                if some_stopped.contains(&forgetful) {
                    cluster.hosts[forgetful].file.clone_from(&copy);
                }
                cluster.start(some_stopped);
            }
        }
        if let Some(host) = random.choice(running).filter(|&host| cluster.runs(host)) {
            cluster.tell(host, |process, now| process.control.propose(now, Event::Barrier));
        }
        let longest = [3, 100, 1500, 4000][random.usize(..4)];
        cluster.run_for(millis(random.u64(..longest)));
    }
    cluster.cuts.clear();
    cluster.start(cluster.all().filter(|&host| !cluster.runs(host)).collect::<Vec<_>>());
    cluster.settle(seconds(10));
}

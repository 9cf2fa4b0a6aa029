//! A wave among five nodes of limited speed, under guests whose requests fall due whether or not they are answered.

use std::collections::VecDeque;
use std::time::Duration;

use paddock_known_issue::expect_failure;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Guest, Pending, Sim, Thread};
use paddock_types::OBJECT_BLOCKS;

use crate::minutes;

const MILLISECOND: Duration = Duration::from_millis(1);
const NODE_BYTES_PER_SECOND: u64 = 2 << 20;
/// About the most requests that five such nodes answer.
const PEAK_PER_SECOND: u64 = 1300;
/// QEMU sends this many requests at a time.
const DEPTH: usize = 16;
const OBJECTS: u64 = 16;

struct Load {
    cluster: Cluster,
    vms: Vec<Vm>,
    per_second: u64,
    milliseconds: u64,
    /// The longest that a request has waited since it fell due.
    longest_stall: Duration,
    /// The longest that one has waited since it was sent.
    longest_answer: Duration,
}

struct Vm {
    guest: Guest,
    first: Block,
    /// When each request that is not sent yet fell due.
    backlog: VecDeque<Duration>,
    sent: u64,
    /// Each with when it fell due, and when it was sent.
    in_flight: Vec<(Pending, Duration, Duration)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum OtherHosts {
    Sound,
    OneLimps,
}

impl Vm {
    /// Two requests of five write.
    fn send(&mut self, cluster: &mut Cluster) {
        while self.in_flight.len() < DEPTH
            && let Some(due) = self.backlog.pop_front()
        {
            let nth = self.sent / 5 * 2 + self.sent % 5 % 2;
            let block = self.first.plus(nth % OBJECTS * u64::from(OBJECT_BLOCKS) + nth / OBJECTS % 4);
            let request = if self.sent % 5 < 2 {
                cluster.begin_write(self.guest, block, "monday")
            } else {
                cluster.begin_read(self.guest, block)
            };
            self.in_flight.push((request, due, cluster.age()));
            self.sent += 1;
        }
    }
}

impl Load {
    fn new(per_second: u64) -> Self {
        let mut cluster = Sim::new().nodes(5).gateways(2).auditing_one_write_in(1000).start();
        let vms = Vec::from_iter((0..8).map(|nth| {
            let first = cluster.create_disk_of(&format!("vm-{nth}"), OBJECTS << 22);
            let guest = cluster.open(cluster.gateway(1 + nth % 2), first);
            Vm { guest, first, backlog: VecDeque::new(), sent: 0, in_flight: Vec::new() }
        }));
        cluster.settle();
        for node in cluster.nodes() {
            cluster.limit_speed_of(node, NODE_BYTES_PER_SECOND);
        }
        let (longest_stall, longest_answer) = Default::default();
        Self { cluster, vms, per_second, milliseconds: 0, longest_stall, longest_answer }
    }

    fn run(&mut self, milliseconds: u64) {
        let Self { cluster, vms, per_second, .. } = self;
        for now in self.milliseconds..self.milliseconds + milliseconds {
            for nth in now * *per_second / 1000..(now + 1) * *per_second / 1000 {
                let turn = usize::try_from(nth).unwrap() % vms.len();
                vms[turn].backlog.push_back(cluster.age());
            }
            for vm in vms.iter_mut() {
                for (request, ..) in Vec::from_iter(vm.in_flight.extract_if(.., |it| cluster.has_ended(it.0)))
                {
                    cluster.finish(request).unwrap();
                }
                vm.send(cluster);
                if let Some(&(_, due, sent)) = vm.in_flight.first() {
                    self.longest_stall = self.longest_stall.max(cluster.age() - due);
                    self.longest_answer = self.longest_answer.max(cluster.age() - sent);
                }
            }
            cluster.run_for(MILLISECOND);
        }
        self.milliseconds += milliseconds;
    }

    /// The first node is down for six seconds. From its return on, a limping host is paused for 900 ms of each second.
    fn wave(&mut self, others: OtherHosts) {
        let (home, last) = (self.cluster.nodes()[0], self.cluster.nodes()[4]);
        let nodes = [self.cluster.id(home)].into();
        self.cluster.command(Command::BeginMaintenance {
            nodes,
            lasts: minutes(60),
            grace: None,
            renews: false,
        });
        self.run(2000);
        self.cluster.begin_goodbye(home);
        self.run(6000);
        self.cluster.launch(home);
        for _ in 0..6 {
            if others == OtherHosts::OneLimps {
                self.cluster.pause(last, Thread::ALL);
            }
            self.run(900);
            self.cluster.resume(last);
            self.run(100);
        }
    }
}

#[test]
fn at_half_of_their_peak_five_nodes_carry_a_wave_beside_a_host_that_limps() {
    let mut load = Load::new(PEAK_PER_SECOND / 2);

    load.wave(OtherHosts::OneLimps);

    let home = load.cluster.drive(load.cluster.nodes()[0]);
    assert_eq!(load.cluster.state().unheld_slots(home).count(), 0);
    assert!(load.longest_stall < 300 * MILLISECOND, "{:?}", load.longest_stall);
}

#[test]
fn guests_that_five_nodes_carry_do_not_fall_behind_in_a_wave() {
    let mut load = Load::new(PEAK_PER_SECOND * 85 / 100);
    load.run(6000);
    assert!(load.longest_stall < 500 * MILLISECOND, "{:?}", load.longest_stall);

    load.wave(OtherHosts::Sound);

    // The guests wait in their own queues, and not for any one answer.
    assert!(load.longest_answer < 1000 * MILLISECOND, "{:?}", load.longest_answer);
    expect_failure("fell behind", || {
        assert!(load.longest_stall < 1000 * MILLISECOND, "a guest fell behind by {:?}", load.longest_stall);
    });
}

//! Keeps the checked guests apart from the nodes, so that a stall is one that the nodes have caused.

use std::fs;

use rustix::io::Errno;
use rustix::process::{Pid, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::Error;
use crate::system::{Member, process};

const LOWEST_PRIORITY: i32 = 19;

pub(super) struct Cores {
    of_nodes: CpuSet,
    of_guests: CpuSet,
}

/// Clock ticks of the nodes' cores, since the machine started.
#[derive(Clone, Copy, Default)]
pub(super) struct Ticks {
    pub(super) all: u64,
    pub(super) kernel: u64,
    pub(super) idle: u64,
}

impl Cores {
    /// Divides those that this program may use. A single core is shared.
    pub(super) fn divide() -> Result<Self, Error> {
        let own = sched_getaffinity(None).map_err(failed)?;
        let own = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| own.is_set(core)));
        let first_of_guests = own.len() - own.len().div_ceil(16);
        Ok(Self {
            of_nodes: set_of(&own[..first_of_guests.max(1)]),
            of_guests: set_of(&own[first_of_guests..]),
        })
    }

    /// Moves the calling thread, and so all that it starts from now on.
    pub(super) fn join_nodes(&self) -> Result<(), Error> {
        sched_setaffinity(None, &self.of_nodes).map_err(failed)
    }

    pub(super) fn join_guests(&self) -> Result<(), Error> {
        sched_setaffinity(None, &self.of_guests).map_err(failed)
    }

    /// Moves the gateways of the checked guests, and puts the others behind the nodes.
    pub(super) fn arrange(&self, checked: &[Member], others: &[Member]) -> Result<(), Error> {
        for_each_thread(checked, |thread| sched_setaffinity(thread, &self.of_guests))?;
        for_each_thread(others, |thread| setpriority_process(thread, LOWEST_PRIORITY))
    }

    pub(super) fn ticks_of_nodes(&self) -> Ticks {
        let mut sum = Ticks::default();
        for line in fs::read_to_string("/proc/stat").unwrap_or_default().lines() {
            let Some((name, counts)) = line.split_once(' ') else { continue };
            let core = name.strip_prefix("cpu").and_then(|number| number.parse().ok());
            let counts = Vec::<u64>::from_iter(counts.split(' ').filter_map(|count| count.parse().ok()));
            if core.is_some_and(|core| self.of_nodes.is_set(core))
                && let [user, nice, system, idle, io_wait, irq, soft_irq, stolen, ..] = counts[..]
            {
                sum.all += user + nice + system + idle + io_wait + irq + soft_irq + stolen;
                sum.kernel += system + irq + soft_irq;
                sum.idle += idle + io_wait;
            }
        }
        sum
    }
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    for &core in cores {
        set.set(core);
    }
    set
}

fn for_each_thread(
    members: &[Member],
    change: impl Fn(Option<Pid>) -> Result<(), Errno>,
) -> Result<(), Error> {
    for (thread, ..) in members.iter().flat_map(|member| process::threads(member.pid)) {
        match change(Pid::from_raw(thread)) {
            Ok(()) | Err(Errno::SRCH) => {}
            Err(errno) => return Err(failed(errno)),
        }
    }
    Ok(())
}

fn failed(errno: Errno) -> Error {
    Error::Scheduling(errno.into())
}

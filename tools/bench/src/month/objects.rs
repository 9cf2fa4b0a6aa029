//! `paddock-bench objects`: what a node's millions of objects cost it, in memory and after a kill.

use std::time::{Duration, Instant};

use paddock_admin_types::NewDisk;
use paddock_load::{Disks, Mix, Pace, Workload};

use super::testbed::Testbed;
use super::{Plan, Results};
use crate::system::{
    Environment, LARGE_DISK_BYTES, MIB, OBJECT_BYTES, disk_name, in_parallel, process, zero_large_disk,
};
use crate::{Error, interrupt, trace};

const RATE: u32 = 2000;
/// Long enough for the load to fill every cache.
const CACHE_WARM_UP: Duration = Duration::from_secs(15);
const AWAY: Duration = Duration::from_secs(7);

/// Give three nodes as many objects as 10 TB would be, kill one, and measure its rejoin
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench objects --count 625000")]
pub(crate) struct Args {
    /// How many objects each node holds. Most have only a stamp, which says that they are zeroes
    #[arg(long, default_value_t = 2_500_000, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    #[command(flatten)]
    environment: Environment,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let disks =
        u64::from(args.count).div_ceil(LARGE_DISK_BYTES / OBJECT_BYTES).try_into().expect("below a u32");
    let (loaded_disks, away, outage) = (disks, AWAY, AWAY);
    let plan = Plan {
        nodes: 3,
        zones: 3,
        gateways: 1,
        disks,
        loaded_disks,
        rate: RATE,
        away,
        outage,
        seed: 1,
        guests_first: false,
    };
    args.environment.with_scratch(|dir| {
        let (testbed, mut results) = (Testbed::up(dir, &args.environment, plan)?, Results::new(plan));
        results.begin("many objects");
        let disk = |number| NewDisk::new(disk_name(number), LARGE_DISK_BYTES);
        testbed.admin.create_disks(&Vec::from_iter((0..disks).map(disk)))?;
        in_parallel(&testbed.loaded_uris()?, zero_large_disk)?;
        results.note("on each node", (disks as u64 * LARGE_DISK_BYTES / OBJECT_BYTES) as f64, "", None);
        kill_and_rejoin(&testbed, &mut results)?;
        Ok(results)
    })
}

fn kill_and_rejoin(testbed: &Testbed, results: &mut Results) -> Result<(), Error> {
    let mut disks = Disks::blank(testbed.loaded_uris()?);
    let mix = Mix { writes: 50, zeroes: 0, sizes: "4K".parse().expect("a valid size"), skew: 0.0 };
    let workload =
        |duration, seed| Workload { pace: Pace::PerSecond(RATE.into()), mix: mix.clone(), duration, seed };
    let mut report = trace::follow("loading", disks.start(&workload(CACHE_WARM_UP, 1))?)?.report;
    testbed.settle()?;
    let pids = || Ok::<_, Error>(testbed.nodes()?.into_iter().flat_map(|node| node.pid));
    let peak = || Ok::<_, Error>(pids()?.map(process::peak_memory_bytes).max().unwrap_or(0) as f64 / MIB);
    results.note("memory at its peak", peak()?, "MiB", Some(512.0));

    testbed.cluster.kill(&["n3"])?;
    let missed = trace::follow("loading", disks.start(&workload(AWAY, 2))?)?.report;
    let sources: Vec<_> = pids()?.collect();
    let read = || sources.iter().copied().map(process::read_bytes).sum::<u64>();
    let (resynced, read_before, began) = (testbed.resynced()?, read(), Instant::now());
    testbed.cluster.start(&["n3"])?;
    testbed.await_status("it has rejoined", |status| status.nodes.away == 0)?;
    results.seconds("from its launch to its rejoin", began.elapsed(), Some(10.0));
    testbed.settle()?;
    results.seconds("until it had caught up", began.elapsed(), None);
    results.note("it had missed", missed.written_bytes as f64 / MIB, "MiB", None);
    results.note(
        "it was sent",
        testbed.resynced()?.since(&resynced).catch_up_bytes as f64 / MIB,
        "MiB",
        None,
    );
    results.note("its sources read", (read() - read_before) as f64 / MIB, "MiB", None);
    results.note("memory at its peak, by now", peak()?, "MiB", Some(512.0));

    // What is read back must now come from the node that was away, or agree with it.
    testbed.cluster.stop(&["n2"])?;
    report.add(&missed);
    report.add(&disks.read_back()?);
    results.conclude(report, testbed.stored_bytes());
    Ok(())
}

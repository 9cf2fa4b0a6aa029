//! What the cluster's size costs when nothing goes wrong.

use std::path::Path;
use std::time::{Duration, Instant};

use paddock_admin_types::NewDisk;
use paddock_dev::Process;
use paddock_load::Disks;

use super::testbed::Testbed;
use super::{Plan, Results};
use crate::system::{Environment, LARGE_DISK_BYTES, MIB, disk_name, process};
use crate::{Error, interrupt, median_and_max, trace};

const SCREEN_LINES: usize = 24;
/// A wait before costs at rest are measured. By its end the balancer has been through all slots, and the logs
/// are written.
const SETTLING_TIME: Duration = Duration::from_secs(3);

pub(super) fn found(
    dir: &Path,
    environment: &Environment,
    plan: Plan,
    results: &mut Results,
) -> Result<Testbed, Error> {
    results.begin("setting up");
    let began = Instant::now();
    let testbed = Testbed::up(dir, environment, plan)?;
    results.seconds("founding the cluster", began.elapsed(), None);
    Ok(testbed)
}

pub(super) fn create_disks(testbed: &Testbed, results: &mut Results) -> Result<(), Error> {
    let disk = |number| NewDisk::new(disk_name(number), LARGE_DISK_BYTES);
    let disks: Vec<_> = (0..testbed.plan.disks).map(disk).collect();
    let (epoch, began) = (testbed.admin.status()?.epoch, Instant::now());
    testbed.admin.create_disks(&disks)?;
    results.seconds("creating the disks", began.elapsed(), Some(60.0));
    testbed.settle()?;
    results.note("epochs meanwhile", (testbed.admin.status()?.epoch - epoch) as f64, "", Some(0.0));

    let slots: Vec<_> = testbed.admin.nodes()?.iter().map(|node| f64::from(node.slots)).collect();
    let mean = slots.iter().sum::<f64>() / slots.len() as f64;
    results.note(
        "slots of the fullest node",
        slots.into_iter().fold(0.0, f64::max) / mean,
        "x mean",
        Some(1.1),
    );
    Ok(())
}

pub(super) fn attach_and_fill(
    disks: &mut Disks,
    testbed: &Testbed,
    results: &mut Results,
) -> Result<(), Error> {
    results.begin("starting the guests");
    let began = Instant::now();
    let fill = disks.start_fill()?;
    results.seconds("attaching all at once", began.elapsed(), Some(10.0));
    trace::prepare("filling", fill)?;
    testbed.settle()?;
    results.seconds("until all were filled", began.elapsed(), None);
    Ok(())
}

pub(super) fn status(testbed: &Testbed, results: &mut Results) -> Result<(), Error> {
    let (took, lines) = testbed.time_command("status")?;
    results.seconds("paddock status", took, Some(1.0));
    results.count("its lines", lines, Some(SCREEN_LINES));
    let (took, lines) = testbed.time_command("disk list")?;
    results.seconds("paddock disk list", took, Some(1.0));
    results.count("disks that it left out", (testbed.plan.disks + 1).saturating_sub(lines), Some(0));
    results.seconds("paddock top", testbed.time_command("top")?.0, Some(1.0));
    Ok(())
}

pub(super) fn rest(testbed: &Testbed, section: &'static str, results: &mut Results) -> Result<(), Error> {
    results.begin(section);
    status(testbed, results)?;
    let voters = testbed.voters()?;
    interrupt::sleep(SETTLING_TIME)?;

    let nodes = testbed.nodes()?;
    let cpu = |node: &Process| node.pid.map(process::cpu_time).unwrap_or_default();
    let (before, began): (Vec<_>, _) = (nodes.iter().map(cpu).collect(), Instant::now());
    interrupt::sleep(testbed.plan.outage)?;
    let (mut of_voters, mut of_learners) = (Vec::new(), Vec::new());
    for (node, before) in nodes.iter().zip(before) {
        let percent = 100.0 * cpu(node).saturating_sub(before).div_duration_f64(began.elapsed());
        if voters.contains(&node.name) {
            of_voters.push(percent);
        } else {
            of_learners.push(percent);
        }
    }
    let memory = nodes.iter().flat_map(|node| node.pid).map(|pid| process::memory_bytes(pid) as f64 / MIB);

    let (median, most) = median_and_max(memory.collect());
    results.note("memory of the median node", median, "MiB", None);
    results.note("memory of the largest node", most, "MiB", Some(64.0));
    let (median, most) = median_and_max(of_learners);
    results.note("CPU of the median node", median, "%", None);
    results.note("CPU of the busiest learner", most, "%", Some(1.0));
    results.note("CPU of the busiest voter", median_and_max(of_voters).1, "%", Some(5.0));
    Ok(())
}

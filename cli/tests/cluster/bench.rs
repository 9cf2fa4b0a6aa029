//! The benchmarks run from start to finish, and their figures add up.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::rig::{PADDOCK, succeed};
use crate::scratch::Scratch;

#[test]
fn a_small_wave_reports_what_was_missed_and_plots_the_fault() {
    let scratch = Scratch::new();
    let results =
        bench(&scratch, "wave --quick --scenarios kill --disks 2 --disk-size 16M --away 2s --rate 300");

    let [calm, kill] = &results["runs"][0]["outcomes"].as_array().unwrap()[..] else { panic!("{results}") };
    let figure = |outcome: &Value, name: &str| outcome[name].as_f64().unwrap();
    assert!(figure(calm, "reads") > 100.0 && figure(calm, "missed_bytes") == 0.0, "{calm}");
    // Whatever the zone missed must have reached it somehow.
    assert!(figure(kill, "missed_bytes") > 0.0, "{kill}");
    assert!(figure(kill, "catch_up_bytes") > 0.9 * figure(kill, "missed_bytes"), "{kill}");
    assert!(figure(kill, "moved_bytes") == 0.0, "{kill}");
    assert!(fs::read_to_string(scratch.path().join("out/latency.svg")).unwrap().contains("fault begins"));
}

#[test]
fn fio_measures_paddock_and_counts_its_cpu() {
    let results =
        bench(&Scratch::new(), "compare --quick --jobs mixed-peak --disks 2 --disk-size 16M --duration 1s");

    let figures = &results["series"][0]["runs"][0];
    for name in ["operations_per_second", "p50_us", "cpu_us_per_operation"] {
        assert!(figures[name].as_f64() > Some(1.0), "{figures}");
    }
}

#[test]
fn a_chain_is_read_beside_a_plain_disk_and_every_clone_s_reads_are_counted() {
    let line = "snapshots --snapshots 2 --clones 4 --nodes 6 --images 1 --runs 1 --disk-size 8M";
    let results = bench(&Scratch::new(), line);

    assert!(results["chain"][0]["chain"].as_f64() > Some(1.0), "{results}");
    // Each of a clone's 32 reads asks two replicas of the image. The two of its own must not be counted.
    let reads = results["crowds"][0].as_array().unwrap().iter().map(|reads| reads.as_u64().unwrap());
    assert!((4 * 32 * 2..4 * 32 * 4).contains(&reads.sum::<u64>()), "{results}");
}

#[test]
fn a_small_month_loses_nothing_moves_nothing_needlessly_and_ends_on_one_history() {
    let results = bench(&Scratch::new(), "month --quick");

    // Times and memory depend on the machine and the build. Counts do not.
    let figures = results["figures"].as_array().unwrap();
    let counts = figures.iter().filter(|figure| ["", "B"].iter().any(|unit| figure["unit"] == *unit));
    let goals: Vec<_> = counts.filter(|figure| !figure["at_most"].is_null()).collect();
    assert!(goals.len() > 20, "{results}");
    for figure in goals {
        assert!(figure["value"].as_f64() <= figure["at_most"].as_f64(), "{figure}");
    }
}

fn bench(scratch: &Scratch, line: &str) -> Value {
    // It cleans up and ends with the test, even with one that is killed.
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "TERM", PADDOCK, "--json", "bench"]).args(line.split(' '));
    let printed =
        succeed(command.arg("--dir").arg(scratch.path()).arg("--out").arg(scratch.path().join("out")));
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 1, "more than the results is left behind");
    serde_json::from_str(&printed).unwrap()
}

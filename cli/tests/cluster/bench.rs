//! The benchmarks run from start to finish, and their figures add up.

use std::fs::{self, File};
use std::process::{Command, Output};
use std::sync::LazyLock;

use serde_json::Value;

use crate::rig::{PADDOCK, succeed, until};
use crate::scratch::Scratch;

/// The path of `paddock-bench`. Cargo builds only this package's programs for its tests, so they build that one.
static BENCH: LazyLock<String> = LazyLock::new(|| {
    let mut cargo = Command::new(env!("CARGO"));
    // With a test among its targets, this build has the same features as the tests', and compiles nothing twice.
    cargo.args(
        "build --locked --workspace --bin paddock-bench --test cluster --message-format json".split(' '),
    );
    if !cfg!(debug_assertions) {
        cargo.arg("--release");
    }
    // Some build scripts watch the variables that Cargo sets for a test, and would all be run again.
    for (name, _) in std::env::vars() {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") || name == "OUT_DIR" {
            cargo.env_remove(name);
        }
    }
    let executable =
        |line| Some(serde_json::from_str::<Value>(line).ok()?["executable"].as_str()?.to_owned());
    succeed(&mut cargo)
        .lines()
        .filter_map(executable)
        .find(|it| it.ends_with("/paddock-bench"))
        .expect("Cargo names what it built")
});

#[test]
fn each_transport_carries_every_load() {
    let results = bench(&Scratch::new(), "transports --nodes 3 --runs 1 --duration 200ms --cold-blocks 1000");

    let runs = results.as_array().unwrap();
    assert_eq!(runs.len(), 18);
    assert!(
        runs.iter()
            .all(|run| ["nbd", "vhost", "nvme"].iter().all(|it| run[it]["operations"].as_u64().unwrap() > 0)),
        "{results}"
    );
}

#[test]
fn every_kind_of_client_is_timed_through_an_upgrade_and_qemu_through_a_crash() {
    let results = bench(&Scratch::new(), "restarts --nodes 5 --disks 2 --runs 1 --events upgrade,crash");

    let [upgrade, crash] = &results.as_array().unwrap()[..] else { panic!("{results}") };
    assert_eq!(upgrade["native_ms"].as_array().unwrap().len(), 3, "{results}");
    assert!(crash["qemu_ms"].as_f64().unwrap() > 50.0, "{results}");
}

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

    // The suite reads what a wave has saved. Whether this small one met the goals is beside the point.
    fs::create_dir(scratch.path().join("zone")).unwrap();
    fs::rename(scratch.path().join("out"), scratch.path().join("zone/1")).unwrap();
    let mut suite = Command::new(&*BENCH);
    let tables =
        suite.args(["suite", "zone", "--runs", "0", "--results"]).arg(scratch.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&tables.stdout).contains("\n| kill | "), "{tables:?}");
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
fn the_catalogue_s_commands_are_timed_and_their_answers_counted() {
    let results = bench(&Scratch::new(), "catalogue --disks 150 --volumes 3");

    let items =
        Vec::from_iter(results["steps"].as_array().unwrap().iter().map(|it| it["items"].as_u64().unwrap()));
    assert_eq!(items, [150, 150, 150, 2, 100, 1, 3, 150, 150, 150, 150, 1]);
}

#[test]
fn a_host_s_drives_are_measured_against_one_and_a_dead_one_s_data_is_counted_as_it_moves() {
    let line =
        "drives --drives 3 --peak-time 1s --cases errors --runs 1 --disks 2 --disk-size 32M --rate 300";
    let results = bench(&Scratch::new(), line);

    let peaks = results["peaks"].as_array().unwrap();
    let column = |name| Vec::from_iter(peaks.iter().map(|peak| peak[name].as_u64().unwrap()));
    assert_eq!(["drives", "hosts"].map(column), [[1, 1, 1, 1, 3, 3, 3, 3], [3, 3, 2, 2, 3, 3, 2, 2]]);
    assert!(peaks.iter().all(|peak| peak["operations_per_second"].as_f64() > Some(1.0)), "{peaks:?}");
    let [held, moved] =
        ["held_bytes", "moved_bytes"].map(|name| results["failures"][0][name].as_u64().unwrap());
    assert!(0 < held && held <= 2 * moved, "{moved} of {held} bytes were moved");
}

#[test]
fn a_chain_is_read_beside_a_plain_disk_and_every_clone_s_reads_are_counted() {
    let line = "snapshots --snapshots 2 --clones 4 --nodes 6 --images 1 --runs 1 --disk-size 8M";
    let results = bench(&Scratch::new(), line);

    assert!(results["chain"][0]["chain"].as_f64() > Some(1.0), "{results}");
    // Each of a clone's 32 reads asks two replicas of the image. The two of its own must not be counted.
    let reads = results["image_reads"][0].as_array().unwrap().iter().map(|reads| reads.as_u64().unwrap());
    assert!((4 * 32 * 2..4 * 32 * 4).contains(&reads.sum::<u64>()), "{results}");
}

#[test]
fn every_backup_of_the_benchmark_is_restored_and_a_diff_sends_little_more_than_its_change() {
    let results =
        bench(&Scratch::new(), "backups --runs 1 --disk-size 64M --huge-size 200G --clones 3 --diffs 2");

    let figures = results["figures"].as_array().unwrap();
    let sent = figures.iter().find(|it| it["name"] == "scattered diff: sent, times the change").unwrap();
    // On a busy machine, hedged reads fetch each old and new block up to three times.
    assert!((1.0..7.0).contains(&sent["values"][0].as_f64().unwrap()), "{sent}");
}

#[test]
fn a_night_of_snapshots_makes_no_epoch_and_fails_no_disk_with_a_node_down() {
    let shape = "--nodes 4 --zones 4 --gateways 2 --disks 20 --others 2 --span 1M";
    let results = bench(
        &Scratch::new(),
        &format!("night {shape} --rate 200 --pace 20 --keep 2 --trials night,node-down,backups"),
    );

    let outcomes = &results["outcomes"];
    assert_eq!(outcomes[1]["epochs"], 0);
    assert_eq!([1, 2, 3].map(|trial| &outcomes[trial]["night"]["failed_disks"]), [0, 0, 0]);
}

#[test]
fn the_disks_of_a_small_mirror_read_back_at_the_other_site() {
    let results = bench(&Scratch::new(), "mirror --nodes 3 --disks 4 --span 1M --lag 2 --seconds 3");

    assert!(results["log_entries_per_second"][1].as_f64() > Some(0.0), "{results}");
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

#[test]
fn as_root_slow_drives_take_their_time_and_serve_a_reboot_and_a_rebuild() {
    let line = "catch-up --drive-latency 2ms --trials reboot,rebuild --disks 2 --rate 200 --away 1s";
    let results = bench(&Scratch::new(), line);

    for trial in ["reboot", "rebuild"] {
        assert!(figure(&results, trial, "copied") > 0.0, "{results}");
        assert!(figure(&results, trial, "the busiest drive, of its limits") > 0.0, "{results}");
        assert!(figure(&results, trial, "the guests' p99") >= 2.0, "{results}");
    }
}

#[test]
fn as_root_held_disks_read_back_after_a_wave_and_are_all_closed() {
    let shape = "--nodes 5 --zones 5 --gateways 3 --disks 60 --open 50 --checked 4 --rate 100";
    let results = bench(&Scratch::new(), &format!("open-disks {shape} --outage 1s --phases wave,close"));

    let steps = results["steps"].as_array().unwrap();
    let names = Vec::from_iter(steps.iter().map(|step| step["name"].as_str().unwrap()));
    assert_eq!(names, ["begin", "stop", "crash", "return", "read-back", "close"]);
    assert!(steps[0]["epochs"].as_u64() > Some(0) && steps[3]["epochs"].as_u64() > Some(0), "{results}");
    assert!(steps[5]["milestone_seconds"][2].is_f64() && results["is_cut_short"] == false, "{results}");
}

#[test]
fn guests_are_timed_from_the_rejoin_and_not_from_the_pause() {
    let results = bench(&Scratch::new(), "rejoin --disks 8 --objects 2");

    let wait = |name| figure(&results, "two nodes rejoin", name);
    assert!(wait("longest stall") > wait("the same, counted from the rejoin") + 1.0, "{results}");
}

#[test]
fn a_new_clone_s_first_read_is_timed_and_the_nodes_memory_is_noted() {
    let results = bench(&Scratch::new(), "new-clone --disks 20 --watch 0s");

    assert!(figure(&results, "the clone", "opening it, and its first read") > 0.0, "{results}");
    assert!(figure(&results, "the clone", "the largest node at its peak") > 1.0, "{results}");
}

#[test]
fn a_guest_beside_idle_tokens_is_timed_through_a_restart() {
    let results = bench(&Scratch::new(), "idle-tokens --disks 2 --disk-size 1T --away 500ms");

    assert!(figure(&results, "a node restarts", "longest stall at that host") > 0.0, "{results}");
    assert!(results["load"]["reads"].as_u64() > Some(0), "{results}");
}

#[test]
fn the_steps_for_separate_hosts_make_a_cluster_whose_load_and_epochs_are_summed_up() {
    let scratch = Scratch::new();
    let (root, subnet) = (scratch.path(), rand::random::<u8>());
    let step = |host: u8, line: &str| {
        let mut command = Command::new(&*BENCH);
        command.args(["host", "--program", PADDOCK]).args(line.split(' '));
        // Development clusters keep out of 127.255/16.
        command
            .env("BENCH_HOST", host.to_string())
            .env("BENCH_ADDRESS", format!("127.255.{subnet}.20{host}"));
        command
            .env("BENCH_DIR", root.join(format!("h{host}")))
            .env("BENCH_LOGS", root.join(format!("logs/h{host}")));
        command
    };
    let tokens = succeed(&mut step(0, "found"));
    let token = |line: usize| {
        fs::write(root.join("token"), tokens.lines().nth(line).unwrap()).unwrap();
        File::open(root.join("token")).unwrap()
    };
    for host in [1, 2] {
        succeed(step(host, "enrol 1 1").stdin(token(0)));
        succeed(&mut step(host, "start 1 1"));
    }
    succeed(step(1, "gateway").stdin(token(1)));
    let has_three_voters = || {
        let status: Value = serde_json::from_str(&succeed(&mut step(0, "admin status --json"))).unwrap();
        status["voters"].as_array().unwrap().len() == 3
    };
    until("three nodes vote", has_three_voters);
    until("the gateway listens", || root.join("h1/g1n1/nbd.sock").exists());
    let mut watch = step(0, &format!("watch 127.255.{subnet}.200")).spawn().unwrap();
    for (host, line) in [
        (0, "admin wait"),
        (0, "disks 2 load-1-"),
        (1, "--phase calm load 2 --rate 200 --duration 1s"),
        (2, "--phase wave stop 1 1"),
        (2, "rest 1s"),
        (2, "start 1 1"),
        (0, "admin wait"),
    ] {
        succeed(&mut step(host, line));
    }
    let sum_up = || Command::new(&*BENCH).arg("summary").arg(root.join("logs")).output().unwrap();
    let printed = |output: &Output| String::from_utf8_lossy(&output.stdout).into_owned();
    until("a sample follows the wave", || printed(&sum_up()).contains("  1 were up: half "));
    let whole = sum_up();
    fs::remove_file(root.join("logs/h1/verdicts.jsonl")).unwrap();
    let (summary, cut_short) = (printed(&whole), sum_up());
    for host in 0..3 {
        succeed(&mut step(host, "clean"));
    }
    watch.wait().unwrap();

    assert!(whole.status.success() && !cut_short.status.success());
    assert!(printed(&cut_short).contains("1 loads failed or were cut short"));

    for expected in [
        "\ncalm: ",
        "1 loads have ended, with ",
        " 0 errors and 0 wrong answers",
        "  1 stopped: half ",
        ", idle ",
        "h2: TERM",
        " reached 3 nodes in ",
        "; 1 catching up; ",
        " after the first request",
    ] {
        assert!(summary.contains(expected), "no {expected:?} in\n{summary}");
    }
    let calm = summary.split("\ncalm: ").nth(1).and_then(|it| it.split("\n\n").next()).unwrap();
    assert!(
        !calm.contains(" 0 operations") && !calm.contains("median 0.0 ms, p99 0 ms, longest 0 ms;"),
        "{calm}"
    );
    assert!(!root.join("h2").exists());
}

fn figure(results: &Value, section: &str, name: &str) -> f64 {
    let mut figures = results["figures"].as_array().unwrap().iter();
    let found = figures.find(|it| it["section"] == section && it["name"] == name);
    found.and_then(|it| it["value"].as_f64()).unwrap_or_else(|| panic!("no {name:?} in {results}"))
}

fn bench(scratch: &Scratch, line: &str) -> Value {
    // It cleans up and ends with the test, even with one that is killed.
    let mut command = Command::new("setpriv");
    command
        .args(["--pdeathsig", "TERM", &BENCH, "--json"])
        .args(line.split(' '))
        .args(["--program", PADDOCK]);
    let printed =
        succeed(command.arg("--dir").arg(scratch.path()).arg("--out").arg(scratch.path().join("out")));
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 1, "more than the results is left behind");
    serde_json::from_str(&printed).unwrap()
}

//! Runs every check side by side, and says how long each took.
//!
//! Tests of real processes mostly wait, but miss their leases if they are starved. All other checks only compute, and
//! give the same answer however slowly they run. So those run meanwhile at the lowest priority, on the cores left idle.

use std::error::Error;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::process::Command;
use std::time::Instant;
use std::{env, thread};

use xshell::Shell;

use crate::tools;

/// The tests that never look at a real clock, as a filter of cargo-nextest: the simulator, the cores under it, and the
/// tools of the same kind.
const SIMULATED: &str = "deps(=paddock-sim) | package(=paddock-model) | package(=paddock-fuzz)";

/// A stage's name, and its command.
type Stage<'a> = (&'static str, &'a [&'a str]);

struct Finished {
    name: &'static str,
    seconds: u64,
    passed: bool,
}

pub(crate) fn everything(shell: &Shell) -> Result<(), Box<dyn Error>> {
    if !tools::is_root(shell)? {
        return Err("only root can run every test; `cargo xtask test` runs the others".into());
    }
    let (began, root, xtask) = (Instant::now(), shell.current_dir(), env::current_exe()?);
    let (xtask, not_simulated) = (&*xtask.to_string_lossy(), &*format!("not ({SIMULATED})"));
    shell.create_dir("target/ci")?;

    let preparations: [Stage; 2] = [
        ("install", &[xtask, "install"]),
        ("build", &["cargo", "build", "--workspace", "--all-targets", "--locked"]),
    ];
    let checks: [Stage; 4] = [
        ("processes", &[xtask, "test", "--filterset", not_simulated]),
        ("simulated", &["nice", "-n19", xtask, "test", "--filterset", SIMULATED]),
        ("mutants", &["nice", "-n19", "target/debug/paddock-mutants"]),
        // In the tests' own folder, clippy would hold Cargo's lock against them.
        ("lint", &["nice", "-n19", "env", "CARGO_TARGET_DIR=target/lint", xtask, "lint"]),
    ];
    let mut finished = side_by_side(&root, &preparations)?;
    if finished.iter().all(|stage| stage.passed) {
        finished.extend(side_by_side(&root, &checks)?);
    }

    for Finished { name, seconds, passed } in &finished {
        println!("{name:10} {seconds:5} s  {}", if *passed { "ok" } else { "FAILED" });
    }
    println!("{:10} {:5} s", "in all", began.elapsed().as_secs());
    if finished.iter().all(|stage| stage.passed) {
        return Ok(());
    }
    Err("a stage has failed; its output is above, and in target/ci".into())
}

fn side_by_side(root: &Path, stages: &[Stage]) -> io::Result<Vec<Finished>> {
    thread::scope(|scope| {
        let running = Vec::from_iter(stages.iter().map(|&stage| scope.spawn(move || run(root, stage))));
        running.into_iter().map(|stage| stage.join().expect("a stage does not panic")).collect()
    })
}

/// Runs the stage with its output in a file, and prints that at the end, so that the stages' lines do not mix.
fn run(root: &Path, (name, words): Stage) -> io::Result<Finished> {
    let (began, path) = (Instant::now(), root.join(format!("target/ci/{name}.log")));
    println!("{name} has begun, and writes to {}", path.display());
    let log = File::create(&path)?;
    let mut command = Command::new(words[0]);
    command.args(&words[1..]).current_dir(root).stdout(log.try_clone()?).stderr(log);
    let passed = command.status()?.success();
    io::stdout().write_all(&[format!("\n==== {name}\n").into_bytes(), fs::read(path)?].concat())?;
    Ok(Finished { name, seconds: began.elapsed().as_secs(), passed })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stages_run_at_once_and_one_that_fails_hides_no_other() {
        let shell = Shell::new().unwrap();
        let root = shell.create_temp_dir().unwrap();
        shell.create_dir(root.path().join("target/ci")).unwrap();
        let stages: [Stage; 2] = [
            ("waits", &["timeout", "60", "sh", "-c", "until [ -e sign ]; do sleep 0.01; done; exit 0"]),
            ("fails", &["sh", "-c", "touch sign; echo why >&2; exit 1"]),
        ];

        let finished = side_by_side(root.path(), &stages).unwrap();

        assert_eq!(Vec::from_iter(finished.iter().map(|it| it.passed)), [true, false]);
        assert_eq!(shell.read_file(root.path().join("target/ci/fails.log")).unwrap(), "why\n");
    }
}

//! The project's own tasks. `cargo xtask ci` is all that continuous integration runs.

mod fuzz;
mod tools;
mod upgrade;

use std::error::Error;
use std::process::ExitCode;

use clap::Parser;
use xshell::{Shell, cmd};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Install what is missing, lint, and run every test
    Ci,
    /// Install the Debian packages and Rust components that are missing
    Install,
    /// Check formatting, and run clippy with warnings as errors
    Lint,
    /// Run every test
    Test,
    /// Fuzz one target or all of them, guided by coverage
    Fuzz(fuzz::Fuzz),
    /// Build the Debian package, into target/debian
    Deb,
    /// Roll a loaded cluster from an earlier commit's program to this tree's
    UpgradeFrom(upgrade::Upgrade),
}

fn main() -> ExitCode {
    match run(&Task::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
    }
}

fn run(task: &Task) -> Result<(), Box<dyn Error>> {
    let shell = Shell::new()?;
    shell.change_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    match task {
        Task::Ci => {
            tools::install_missing(&shell)?;
            // A failed lint must not hide what the tests have to say.
            let linted = lint(&shell);
            test(&shell).and(linted)
        }
        Task::Install => tools::install_missing(&shell),
        Task::Deb => deb(&shell),
        Task::Fuzz(fuzz) => return fuzz.run(&shell),
        Task::Lint => lint(&shell),
        Task::Test => test(&shell),
        Task::UpgradeFrom(upgrade) => return upgrade.run(&shell),
    }?;
    Ok(())
}

fn deb(shell: &Shell) -> xshell::Result<()> {
    let target = shell.var("CARGO_TARGET_DIR").unwrap_or_else(|_| "target".into());
    cmd!(shell, "cargo build --release --locked --bin paddock").run()?;
    cmd!(shell, "packaging/build-deb {target}/release/paddock {target}/debian").run()
}

fn lint(shell: &Shell) -> xshell::Result<()> {
    cmd!(shell, "cargo fmt --all --check").run()?;
    cmd!(shell, "cargo clippy --workspace --all-targets --locked -- -D warnings").run()?;
    // In a build of the whole workspace the daemon turns on `paddock-process`'s feature `node` for every crate.
    cmd!(shell, "cargo clippy --package paddock-control --locked -- -D warnings").run()
}

/// Cargo runs one test on each core. Tests of real clusters take turns on top of that, by themselves.
fn test(shell: &Shell) -> xshell::Result<()> {
    let test = ["cargo", "test", "--workspace", "--locked", "--no-fail-fast"];
    let _path = shell.push_env("PATH", format!("{}:/usr/sbin", shell.var("PATH")?));
    // The tests of the benchmarks would otherwise compile this while other tests are timing their clusters.
    cmd!(shell, "cargo build --locked --package paddock-bench").run()?;
    if tools::is_root(shell)? {
        return cmd!(shell, "env {test...}").run();
    }
    // Some tests filter packets. Anybody may do that in a network of their own, where nothing can be fetched.
    cmd!(shell, "env {test...} --no-run").run()?;
    let script = r#"ip link set lo up && exec "$@""#;
    eprintln!("note: only root can run the tests that use loop devices or boot containers");
    cmd!(shell, "unshare --map-root-user --net sh -c {script} sh {test...} -- --skip as_root").run()
}

//! The project's own tasks. `cargo xtask ci` is all that continuous integration runs.

mod ci;
mod fuzz;
mod known_issues;
mod lint;
mod platforms;
mod test;
mod test_names;
mod tools;
mod upgrade;

use std::error::Error;
use std::process::ExitCode;

use clap::Parser;
use xshell::{Shell, cmd};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Install what is missing, lint, and run every test and every mutant, as root
    Ci,
    /// Install the Debian packages and the tools that are missing
    Install,
    /// Check formatting, lints, Python's types, the dependencies' licences, and that no test has vanished
    Lint,
    /// Install what is missing, and run the tests
    Test(test::Test),
    /// Install what the slow tests under real kernels and platforms need, and run them
    Platforms(platforms::Platforms),
    /// Fuzz one target or all of them, guided by coverage
    Fuzz(fuzz::Fuzz),
    /// Make the lists of open bugs anew, from the files in docs/known-issues
    KnownIssues,
    /// Build the Debian package, into target/debian
    Deb,
    /// Roll a loaded cluster from an earlier commit's program to this tree's
    UpgradeFrom(upgrade::Upgrade),
}

fn main() -> ExitCode {
    // Some build scripts watch the variables that `cargo run` has set for this program. With those, every change between a
    // task's build and any other would compile most of the workspace again.
    for (name, _) in std::env::vars_os() {
        if ["CARGO_PKG_", "CARGO_MANIFEST_"].iter().any(|prefix| name.to_string_lossy().starts_with(prefix)) {
            // SAFETY: the program has only one thread so far.
            #[expect(unsafe_code, reason = "the shell's library cannot remove a variable for all commands")]
            unsafe {
                std::env::remove_var(name);
            }
        }
    }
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
        Task::Ci => return ci::everything(&shell),
        Task::Install => tools::install_missing(&shell),
        Task::Deb => deb(&shell),
        Task::Fuzz(fuzz) => return fuzz.run(&shell),
        Task::KnownIssues => return known_issues::write_lists(&shell),
        Task::Lint => {
            tools::install_missing(&shell)?;
            return lint::everything(&shell);
        }
        Task::Platforms(platforms) => return platforms.run(&shell),
        Task::Test(test) => tools::install_missing(&shell).and_then(|()| test.run(&shell)),
        Task::UpgradeFrom(upgrade) => return upgrade.run(&shell),
    }?;
    Ok(())
}

fn deb(shell: &Shell) -> xshell::Result<()> {
    let target = shell.var("CARGO_TARGET_DIR").unwrap_or_else(|_| "target".into());
    cmd!(shell, "cargo build --release --locked --bins").run()?;
    cmd!(shell, "packaging/build-deb {target}/release/paddock {target}/debian").run()
}

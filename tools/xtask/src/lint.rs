//! Checks that need no running cluster: format, lints, types and dependencies.

use std::error::Error;

use xshell::{Shell, cmd};

use crate::{known_issues, test_names, tools};

pub(crate) fn everything(shell: &Shell) -> Result<(), Box<dyn Error>> {
    rust(shell)?;
    // Advisories change from day to day, and fetching them needs GitHub. `cargo deny check advisories` does that.
    cmd!(shell, "cargo deny --locked check --hide-inclusion-graph bans licenses sources").run()?;
    python(shell)?;
    known_issues::check_lists(shell)?;
    test_names::check(shell)
}

fn rust(shell: &Shell) -> xshell::Result<()> {
    cmd!(shell, "cargo fmt --all --check").run()?;
    cmd!(shell, "cargo clippy --workspace --all-targets --locked -- -D warnings").run()?;
    // In a build of the whole workspace the daemon turns on `paddock-process`'s feature `node` for every crate.
    cmd!(shell, "cargo clippy --package paddock-control --locked -- -D warnings").run()
}

/// Checks the files that `ruff.toml` does not exclude. Tests need no type annotations.
fn python(shell: &Shell) -> xshell::Result<()> {
    let [ruff, mypy] = ["ruff", "mypy"].map(|tool| tools::python_tool(shell, tool));
    cmd!(shell, "{ruff} check").run()?;
    cmd!(shell, "{ruff} format --check").run()?;
    let files = cmd!(shell, "{ruff} check --show-files").read()?;
    let root = shell.current_dir().canonicalize().unwrap_or_default();
    let files =
        files.lines().map(|file| file.trim_start_matches(&*root.to_string_lossy()).trim_start_matches('/'));
    let sources = Vec::from_iter(files.filter(|file| file.ends_with(".py") && !file.contains("tests/")));
    if sources.is_empty() {
        return Ok(());
    }
    cmd!(shell, "{mypy} {sources...}").run()
}

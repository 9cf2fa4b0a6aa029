//! Runs the tests with cargo-nextest. `.config/nextest.toml` says which are quick, and how many cores each needs.

use xshell::{Shell, cmd};

use crate::tools;

#[derive(clap::Args)]
pub(crate) struct Test {
    /// Leave out the long tests, so that the rest takes about three minutes on 32 cores
    #[arg(long)]
    quick: bool,
    /// More arguments for `cargo nextest run`, such as part of a test's name
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    nextest: Vec<String>,
}

impl Test {
    pub(crate) fn run(&self, shell: &Shell) -> xshell::Result<()> {
        let profile = if self.quick { "quick" } else { "default" };
        let test = ["cargo", "nextest", "run", "--workspace", "--locked", "--profile", profile];
        let more = &self.nextest;
        let _path = shell.push_env("PATH", format!("{}:/usr/sbin", shell.var("PATH")?));
        if !self.quick {
            // The tests of the benchmarks would otherwise compile this while other tests are timing their clusters.
            cmd!(shell, "cargo build --locked --workspace --bin paddock-bench --test cluster").run()?;
        }
        if tools::is_root(shell)? {
            return cmd!(shell, "env {test...} {more...}").run();
        }
        // Some tests filter packets. Anybody may do that in a network of their own, where nothing can be fetched.
        cmd!(shell, "env {test...} --no-run").run()?;
        let script = r#"ip link set lo up && exec "$@""#;
        eprintln!("note: only root can run the tests that use loop devices or boot containers");
        cmd!(shell, "unshare --map-root-user --net sh -c {script} sh {test...} {more...} -- --skip as_root")
            .run()
    }
}

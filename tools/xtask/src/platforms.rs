//! Runs the slow tests in `cli/tests/platforms`, under real kernels and real platforms.

use std::error::Error;

use xshell::{Shell, cmd};

use crate::tools;

/// Each program that the other tests do not need, and the Debian package that has it.
const PROGRAMS: &[(&str, &str)] = &[("mmdebstrap", "mmdebstrap"), ("ssh", "openssh-client")];

#[derive(clap::Args)]
pub(crate) struct Platforms {
    /// Run only the tests with this in their names, such as `block_device::`
    #[arg(default_value = "", hide_default_value = true)]
    filter: String,
}

impl Platforms {
    pub(crate) fn run(&self, shell: &Shell) -> Result<(), Box<dyn Error>> {
        if !tools::is_root(shell)? {
            return Err("only root can build the guests of these tests".into());
        }
        tools::install_missing(shell)?;
        tools::install_packages(shell, PROGRAMS)?;
        let _path = shell.push_env("PATH", format!("{}:/usr/sbin", shell.var("PATH")?));
        let filter = &self.filter;
        Ok(cmd!(shell, "cargo test --locked --package paddock --test platforms -- --show-output --skip cleanup:: {filter}").run()?)
    }
}

//! The commands that a service manager runs: `node run`, `gateway run` and the hidden `prepare`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_daemon::{Config, DaemonError, LogFormat};

use super::{DEFAULT_NODE_CONFIG, service};
use crate::context::{Context, Outcome, failed};

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  PADDOCK_LOG=debug paddock node run /etc/paddock/node.toml

It logs to stderr: as JSON lines with --json, or with PADDOCK_LOG_FORMAT=json.")]
pub(crate) struct RunNode {
    /// The node's configuration
    #[arg(default_value = DEFAULT_NODE_CONFIG)]
    file: PathBuf,
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock gateway run /etc/paddock/gateway.toml

It logs to stderr: as JSON lines with --json, or with PADDOCK_LOG_FORMAT=json.")]
pub(crate) struct RunGateway {
    /// The gateway's configuration
    #[arg(default_value = "/etc/paddock/gateway.toml")]
    file: PathBuf,
}

/// Gives the service's user the files that a configuration names. The systemd units run this as root before
/// each start, so that a new drive or credential needs no further step.
#[derive(clap::Args)]
pub(crate) struct Prepare {
    user: String,
    file: PathBuf,
}

impl RunNode {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        serve(context, &self.file, |config| paddock_daemon::run_node(config, paddock_admin_server::serve))
    }
}

impl RunGateway {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        serve(context, &self.file, paddock_daemon::run_gateway)
    }
}

fn serve(context: &Context, file: &Path, run: impl FnOnce(&Config) -> Result<(), DaemonError>) -> Outcome {
    let is_json =
        context.is_json() || std::env::var_os("PADDOCK_LOG_FORMAT").is_some_and(|format| format == "json");
    paddock_daemon::log_to_stderr(if is_json { LogFormat::Json } else { LogFormat::Text });
    run(&load(file)?).map_err(failed("stopped"))
}

fn load(file: &Path) -> Outcome<Config> {
    Config::load(file).map_err(failed("bad_config")).map_err(|problem| match file.try_exists() {
        Ok(false) => {
            problem.next("set this host up with `paddock init` or `paddock join`, or name another file")
        }
        _ => problem,
    })
}

impl Prepare {
    pub(crate) fn run(self) -> Outcome {
        let config = load(&self.file)?;
        let give = |option, path: &PathBuf| {
            service::succeed(Command::new("chown").args([option, "--", &format!("{}:", self.user)]).arg(path))
        };
        give("--dereference", &config.credential)?;
        let Some(node) = &config.node else { return Ok(()) };
        std::fs::create_dir_all(&node.data).map_err(failed("cannot_write"))?;
        let named = [Some(&node.data), node.device.as_ref(), node.authority.as_ref()];
        for path in named.into_iter().flatten() {
            give("--dereference", path)?;
        }
        if let Some(notes) = &node.notes {
            let user = node.data.metadata().map_err(failed("system"))?.uid();
            paddock_daemon::notes::give_to(notes, user).map_err(failed("cannot_write"))?;
        }
        // The service's user can put symbolic links into its own folder. If root followed those, that user
        // could take over any file.
        for path in paddock_daemon::data_files(node).filter(|path| path.exists()) {
            give("--no-dereference", &path)?;
        }
        Ok(())
    }
}

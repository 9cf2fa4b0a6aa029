//! The commands that a service manager runs: `node run`, `gateway run` and `gateway keep`.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{process, thread};

use paddock_admin_types::{Kind, Problem};
use paddock_daemon::{Config, DaemonError, LogFormat};

use super::DEFAULT_NODE_CONFIG;
use crate::context::{Context, Outcome, failed};

const LAST_LINE_TIMEOUT: Duration = Duration::from_secs(2);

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

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock gateway keep /run/paddock-keeper.sock

The package starts the keeper when it is needed. Elsewhere, run it as the gateway's user, and apart
from the gateway, which it must outlive. After SIGTERM it ends once no VM is migrating.")]
pub(crate) struct RunKeeper {
    /// Where to listen: the `keeper_socket` of the gateway's configuration
    #[arg(default_value = paddock_keeper::DEFAULT_SOCKET)]
    socket: PathBuf,
    /// Lets migrating disks go on without systemd, so a guest gets wrong memory if keeper and gateway are both killed.
    /// It counts only in a cluster of `paddock dev`.
    #[arg(long, hide = true)]
    without_systemd: bool,
}

impl RunNode {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let file = super::absolute(&self.file)?;
        serve(context, &file, |config| paddock_daemon::run_node(config, &file, paddock_admin_server::serve))
    }
}

impl RunGateway {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        serve(context, &self.file, paddock_daemon::run_gateway)
    }
}

impl RunKeeper {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        with_log(context, || {
            let is_trial = std::env::var_os(paddock_dev::TRIAL_VARIABLE).is_some();
            paddock_keeper::run(&self.socket, self.without_systemd && is_trial).map_err(failed("stopped"))
        })
    }
}

fn serve(context: &Context, file: &Path, run: impl FnOnce(&Config) -> Result<(), DaemonError>) -> Outcome {
    // Other daemons take their file as `--config`. Ignoring that would run the host's default process instead.
    let named = context.config();
    if Config::load(named).is_ok() && super::absolute(named)? != super::absolute(file)? {
        let message = format!("--config is for an admin.toml, and {} is not one", named.display());
        return Err(Problem::new(Kind::Invalid, "usage", message).next("give that file without --config"));
    }
    with_log(context, || run(&load(file)?).map_err(failed("stopped")))
}

fn with_log(context: &Context, run: impl FnOnce() -> Outcome) -> Outcome {
    let is_json =
        context.is_json() || std::env::var_os("PADDOCK_LOG_FORMAT").is_some_and(|format| format == "json");
    paddock_daemon::log_to_stderr(if is_json { LogFormat::Json } else { LogFormat::Text })
        .map_err(|error| failed("stopped")(DaemonError::System(error)))?;
    let outcome = run();
    paddock_daemon::flush_log();
    if outcome.is_err() {
        // The error is printed next. If nobody reads it, the process must end all the same, or it is never restarted.
        _ = thread::Builder::new().spawn(|| {
            thread::sleep(LAST_LINE_TIMEOUT);
            process::exit(1)
        });
    }
    outcome
}

pub(super) fn load(file: &Path) -> Outcome<Config> {
    Config::load(file).map_err(failed("bad_config")).map_err(|problem| match file.try_exists() {
        Ok(false) => {
            problem.next("set this host up with `paddock init` or `paddock join`, or name another file")
        }
        _ => problem,
    })
}

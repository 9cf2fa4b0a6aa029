//! The commands that reach this host's gateway through its operator's socket, and not through the cluster.

use std::path::{Path, PathBuf};

use paddock_succession::operator;
use serde_json::json;

use super::run::load;
use crate::context::{Context, Outcome, failed};
use crate::format::count;

const GATEWAY_CONFIG: &str = "/etc/paddock/gateway.toml";

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock gateway restart

Run it on the gateway's host. The gateway starts this program, which reads the configuration anew
and takes over the connections. If that fails, the old process goes on. With the package,
`systemctl reload paddock-gateway` does the same.")]
pub(crate) struct RestartGateway {
    /// The gateway's configuration
    #[arg(default_value = GATEWAY_CONFIG)]
    file: PathBuf,
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock gateway reconnect web-1

Run it on the VM's host, after `paddock disk grow`. A client that does not reconnect by itself,
such as QEMU without `reconnect-delay`, gets I/O errors.")]
pub(crate) struct ReconnectClients {
    disk: String,
    /// The configuration of the gateway, or of the node that serves the disk
    #[arg(default_value = GATEWAY_CONFIG)]
    file: PathBuf,
}

impl RestartGateway {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let program = std::env::current_exe().map_err(failed("system"))?;
        let restarted =
            operator::restart(&socket_of(&self.file)?, &program).map_err(failed("not_restarted"))?;
        let mut text =
            format!("process {} has taken over, with {}", restarted.pid, count(restarted.kept, "connection"));
        if restarted.not_kept > 0 {
            text += &format!("; {} could not be kept, and must reconnect", restarted.not_kept);
        }
        context.show(&restarted, text);
        Ok(())
    }
}

impl ReconnectClients {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let clients =
            operator::reconnect(&socket_of(&self.file)?, &self.disk).map_err(failed("not_reconnected"))?;
        let text = match clients {
            0 => format!("no connection to {} at this gateway has missed a growth", self.disk),
            _ => format!("hung up on {} to {}", count(clients, "connection"), self.disk),
        };
        context.show(&json!({ "disk": self.disk, "connections": clients }), text);
        Ok(())
    }
}

fn socket_of(file: &Path) -> Outcome<PathBuf> {
    Ok(load(file)?.operator_socket())
}

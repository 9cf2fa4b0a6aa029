//! Founding a cluster, joining it, and running its processes.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use humantime::parse_duration;
use paddock_api::AdminConfig;
use paddock_api::types::{Kind, Problem};
use paddock_credentials::{Authority, Role};
use paddock_daemon::{Config, GatewayConfig, NodeConfig};
use paddock_membership::{Recovery, Settings};
use serde_json::json;

use super::credential::TokenSource;
use crate::context::{Context, Outcome, failed};
use crate::words::{parse_lease, parse_size};

#[derive(clap::Args)]
pub(crate) struct RunNode {
    /// The node's configuration
    #[arg(default_value = "/etc/paddock/node.toml")]
    file: PathBuf,
}

#[derive(clap::Subcommand)]
#[command(after_help = "Example:\n  paddock gateway run /etc/paddock/gateway.toml")]
pub(crate) enum GatewayCommand {
    /// Run a gateway with no store in the foreground, until SIGTERM
    Run {
        /// The gateway's configuration
        #[arg(default_value = "/etc/paddock/gateway.toml")]
        file: PathBuf,
    },
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock init --name n1 --address 10.0.0.1:7400 --zone rack-1 --capacity 10T
  paddock node run")]
pub(crate) struct Init {
    #[command(flatten)]
    host: Host,
    #[command(flatten)]
    node: NodeArgs,
    /// How long a node may be away before its data is copied elsewhere
    #[arg(long, default_value = "10m", value_name = "TIME", value_parser = parse_duration)]
    grace: Duration,
    /// How long a node may go unheard before it is reported gone
    #[arg(long, default_value = "5s", value_name = "TIME", value_parser = parse_lease)]
    lease: Duration,
}

#[derive(clap::Subcommand)]
#[command(after_help = "\
The token comes from `paddock token create`, on standard input. The host makes its own key, and shows
the token only to a node of the cluster that the token names.

Example:
  paddock join node --name n2 --address 10.0.0.2:7400 --zone rack-2 --capacity 10T
  paddock node run")]
pub(crate) enum Join {
    /// Store data, and serve disks too
    Node {
        #[command(flatten)]
        host: Host,
        #[command(flatten)]
        node: NodeArgs,
        #[command(flatten)]
        token: TokenSource,
    },
    /// Serve disks to this host's VMs, and store nothing
    Gateway {
        #[command(flatten)]
        host: Host,
        #[command(flatten)]
        token: TokenSource,
    },
    /// Run commands from this host
    Admin {
        /// Its name in the cluster
        #[arg(long)]
        name: String,
        /// Where to write the configuration and the credential
        #[arg(long, default_value = "/etc/paddock", value_name = "FOLDER")]
        dir: PathBuf,
        #[command(flatten)]
        token: TokenSource,
    },
}

/// What every process is set up with.
#[derive(clap::Args)]
pub(crate) struct Host {
    /// Its name in the cluster
    #[arg(long)]
    name: String,
    /// Where to write the configuration and credentials
    #[arg(long, default_value = "/etc/paddock", value_name = "FOLDER")]
    dir: PathBuf,
    /// Where to serve NBD
    #[arg(long, default_value = AdminConfig::USUAL_SOCKET, value_name = "PATH")]
    socket: PathBuf,
    /// Where to serve Prometheus metrics, to anybody
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

#[derive(clap::Args)]
pub(crate) struct NodeArgs {
    /// Where the other nodes reach this one
    #[arg(long, value_name = "IP:PORT")]
    address: SocketAddr,
    /// Shared by nodes that can fail or reboot together [default: a zone of its own]
    #[arg(long)]
    zone: Option<String>,
    /// The most data to store, such as 10T
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    capacity: u64,
    /// Where to keep the node's state
    #[arg(long, default_value = "/var/lib/paddock", value_name = "FOLDER")]
    data: PathBuf,
    /// A blank block device to store on, instead of a file in that folder
    #[arg(long, value_name = "PATH")]
    device: Option<PathBuf>,
}

impl RunNode {
    pub(super) fn run(self) -> Outcome {
        paddock_daemon::log_to_stderr();
        let config = Config::load(&self.file).map_err(failed("bad_config"))?;
        paddock_daemon::run_node(&config, paddock_api::serve).map_err(failed("stopped"))
    }
}

impl GatewayCommand {
    pub(crate) fn run(self) -> Outcome {
        let Self::Run { file } = self;
        paddock_daemon::log_to_stderr();
        paddock_daemon::run_gateway(&Config::load(&file).map_err(failed("bad_config"))?)
            .map_err(failed("stopped"))
    }
}

impl Init {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let Self { host, node, grace, lease } = self;
        let file = host.unused_file(Role::Node)?;
        let authority = Authority::generate().map_err(failed("credential"))?;
        let credential = authority.issue(Role::Node, &host.name).map_err(failed("credential"))?;
        let node = NodeConfig { authority: Some("authority.pem".into()), ..node.config()? };
        let settings = Settings { lease, grace, recovery: Recovery::default() };
        paddock_daemon::init(&host.name, &node, settings).map_err(failed("cannot_found"))?;

        authority.save(&host.dir.join("authority.pem")).map_err(failed("credential"))?;
        credential.save(&host.dir.join("node.pem")).map_err(failed("credential"))?;
        let admin = AdminConfig::new(vec![node.address.to_string()], host.socket.clone());
        let admin_file = admin.issue(&authority, &host.dir)?;
        host.config(Role::Node, Vec::new(), Some(node))?.save(&file).map_err(failed("cannot_write"))?;

        let text = format!(
            "made a cluster, with {} as its first node\n  \
             keep a copy of {}: it signs every credential\n  \
             next:  paddock node run {}",
            host.name,
            host.dir.join("authority.pem").display(),
            file.display(),
        );
        context.show(&json!({ "name": host.name, "config": file, "admin_config": admin_file }), text);
        Ok(())
    }
}

impl Join {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let (role, host, node, token) = match self {
            Self::Node { host, node, token } => (Role::Node, host, Some(node.config()?), token),
            Self::Gateway { host, token } => (Role::Gateway, host, None, token),
            Self::Admin { name, dir, token } => (
                Role::Admin,
                Host { name, dir, socket: AdminConfig::USUAL_SOCKET.into(), metrics: None },
                None,
                token,
            ),
        };
        let file = host.unused_file(role)?;
        let (credential, contacts) = token.enrol(role, &host.name)?;
        credential.save(&host.dir.join(format!("{role}.pem"))).map_err(failed("credential"))?;
        let next = if role == Role::Admin {
            let nodes = contacts.iter().map(ToString::to_string).collect();
            AdminConfig::new(nodes, host.socket).save(&file).map_err(failed("cannot_write"))?;
            format!("paddock --config {} status", file.display())
        } else {
            host.config(role, contacts, node)?.save(&file).map_err(failed("cannot_write"))?;
            format!("paddock {role} run {}", file.display())
        };
        let text = format!("this host is set up as {role} {}\n  next:  {next}", host.name);
        context.show(&json!({ "name": host.name, "config": file }), text);
        Ok(())
    }
}

impl Host {
    /// Where the process's configuration goes. One that exists is never overwritten.
    fn unused_file(&self, role: Role) -> Outcome<PathBuf> {
        let file = self.dir.join(format!("{role}.toml"));
        if file.exists() {
            let problem =
                Problem::new(Kind::Conflict, "configured", format!("{} exists already", file.display()));
            return Err(problem.next("choose another folder with --dir"));
        }
        fs::create_dir_all(&self.dir).map_err(failed("cannot_write"))?;
        Ok(file)
    }

    fn config(&self, role: Role, contacts: Vec<SocketAddr>, node: Option<NodeConfig>) -> Outcome<Config> {
        let nbd = GatewayConfig { socket: Some(absolute(&self.socket)?), ..GatewayConfig::default() };
        let credential = format!("{role}.pem").into();
        Ok(Config { credential, contacts, metrics: self.metrics, source: None, node, nbd })
    }
}

impl NodeArgs {
    fn config(self) -> Outcome<NodeConfig> {
        let device = self.device.as_deref().map(absolute).transpose()?;
        Ok(NodeConfig {
            zone: self.zone,
            device,
            ..NodeConfig::new(self.address, absolute(&self.data)?, self.capacity)
        })
    }
}

/// A relative path in a configuration starts at that file's folder, not at the one where it was typed.
fn absolute(path: &Path) -> Outcome<PathBuf> {
    std::path::absolute(path).map_err(failed("bad_path"))
}

//! `paddock init` and `paddock join`: founding a cluster, and setting a host up as a part of one.

use std::fs;
use std::net::{SocketAddr, SocketAddrV4, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use paddock_admin_client::{AdminConfig, Client};
use paddock_admin_types::{Kind, Problem};
use paddock_credentials::{Authority, Credential, Role, Serial};
use paddock_daemon::{Config, GatewayConfig, MetricsAddress, NodeConfig};
use paddock_membership::{Recovery, Settings};
use paddock_net::enrolment::Admission;
use paddock_types::{ClusterId, NodeId};
use serde_json::json;

use super::draft::Draft;
use super::service::Service;
use super::storage::{Storage, StorageArgs};
use super::{DEFAULT_FOLDER, absolute, pool, speed, zone};
use crate::commands::credential::{IssuedCredential, TokenSource};
use crate::commands::direct_clients::DirectClients;
use crate::commands::recovery::WholeCopies;
use crate::context::{Context, Outcome, failed, spinner};
use crate::format::{DEFAULT_PORT, parse_address, parse_lease, parse_name, parse_time};

const DEFAULT_METRICS_PORT: u16 = 7401;
/// With the lease and the balancer's reviews, disks are then served within a minute of the last start.
const WHOLE_COPIES_DELAY: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock init --address 10.0.0.1 --zone rack-1 --device /dev/nvme0n1 /dev/nvme1n1

Where Paddock's package is installed, this also starts the node, now and at every boot.")]
pub(crate) struct Init {
    #[command(flatten)]
    host: Host,
    #[command(flatten)]
    node: NodeArgs,
    /// How long a node may be away before its data is copied elsewhere
    #[arg(long, default_value = "10m", value_name = "TIME", value_parser = parse_time)]
    grace: Duration,
    /// How long a gateway that restarts or hangs keeps its disks
    #[arg(long, default_value = "2m", value_name = "TIME", value_parser = parse_time)]
    hold: Duration,
    /// How long a node may go unheard before it is reported gone
    #[arg(long, default_value = "5s", value_name = "TIME", value_parser = parse_lease)]
    lease: Duration,
    /// What disks do after a blackout, if a host with one of their three copies stays off. `accept` acts after 30s
    #[arg(long, default_value = "wait", value_name = "POLICY")]
    whole_copies: WholeCopies,
}

#[derive(clap::Subcommand)]
#[command(after_help = "\
The token comes from `paddock token create`, on standard input. The host makes its own key, and shows
the token only to a node of the cluster that the token names. Where Paddock's package is installed,
this also starts the node or gateway, now and at every boot.

Example:
  paddock join node --address 10.0.0.2 --zone rack-2 --device /dev/nvme0n1")]
pub(crate) enum Join {
    /// Store data, and serve disks too
    Node {
        #[command(flatten)]
        host: Host,
        #[command(flatten)]
        node: Box<NodeArgs>,
        /// Its pool; needed once the cluster has several
        #[arg(long, value_name = "NAME", value_parser = parse_name)]
        pool: Option<String>,
        #[command(flatten)]
        token: TokenSource,
        #[command(flatten)]
        issued: IssuedCredential,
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
        #[command(flatten)]
        home: NameAndFolder,
        #[command(flatten)]
        token: TokenSource,
    },
}

#[derive(clap::Args)]
pub(crate) struct NameAndFolder {
    /// Its name in the cluster [default: the host's name]
    #[arg(long, default_value_t = host_name(), hide_default_value = true)]
    name: String,
    /// Where to write the configuration and credentials
    #[arg(long, default_value = DEFAULT_FOLDER, value_name = "FOLDER")]
    dir: PathBuf,
    /// Succeed, and read no token, if the host is set up already with this name and address
    #[arg(long)]
    if_absent: bool,
}

/// What every process is set up with.
#[derive(clap::Args)]
pub(crate) struct Host {
    #[command(flatten)]
    home: NameAndFolder,
    /// Where to serve NBD
    #[arg(long, default_value = paddock_admin_types::DEFAULT_SOCKET, value_name = "PATH")]
    socket: PathBuf,
    /// Where to serve block devices, over NVMe/TCP [default: 127.0.0.1:4420, for the package's service on the default socket]
    #[arg(long, value_name = "IP:PORT")]
    nvme: Option<SocketAddrV4>,
    /// Where to serve metrics, to anybody, and a node's web page [default: port 7401 of a node on port 7400]
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    direct_clients: DirectClients,
    /// Only write the configuration, and leave the service as it is
    #[arg(long)]
    no_start: bool,
}

#[derive(clap::Args)]
pub(crate) struct NodeArgs {
    /// Where the other nodes reach this one. The default port is 7400
    #[arg(long, value_name = "IP[:PORT]", value_parser = parse_address)]
    address: SocketAddr,
    /// Shared by nodes that can fail or reboot together [default: that of this host's other nodes, or else its own; a virtual machine needs one once the cluster has three]
    #[arg(long, value_parser = parse_name)]
    zone: Option<String>,
    /// Its share of the data, in percent of what its drives' size would give it
    #[arg(long, default_value_t = NodeConfig::DEFAULT_WEIGHT, value_parser = clap::value_parser!(u32).range(1..))]
    weight: u32,
    /// Where to keep the node's state
    #[arg(long, default_value = "/var/lib/paddock", value_name = "FOLDER")]
    data: PathBuf,
    #[command(flatten)]
    storage: StorageArgs,
}

impl Init {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let Self { host, node, grace, hold, lease, whole_copies } = self;
        Settings::check_grace(grace, lease)
            .map_err(|refusal| Problem::from_error(Kind::Invalid, "grace_too_short", &refusal))?;
        let NameAndFolder { name, dir, .. } = &host.home;
        if dir.join("authority.pem").exists() && host.home.is_done(Role::Node, Some(node.address))? {
            return host.keep(context, Role::Node);
        }
        Draft::discard(dir)?;
        let file = host.home.unused_file("node.toml")?;
        // Neither file may be overwritten: it could be an operator's only key to another cluster.
        let authority_file = host.home.unused_file("authority.pem")?;
        host.home.unused_file("admin.toml")?;
        host.check_socket()?;
        let (node, storage) = node.check(&host.home, None)?;
        let authority = Authority::generate().map_err(failed("credential"))?;
        let credential =
            authority.issue_with(Role::Node, name, Serial::FIRST).map_err(failed("credential"))?;
        let zone = zone::choose(name, &node, &Default::default(), |option, problem| {
            problem.next(format!("run this again, and add {option}"))
        })?;
        let node = NodeConfig { authority: Some("authority.pem".into()), zone, ..node };
        let trusts_whole_copies = whole_copies == WholeCopies::Accept;
        let whole_copies_after = trusts_whole_copies.then_some(WHOLE_COPIES_DELAY);
        let recovery = Recovery { trusts_whole_copies, whole_copies_after, ..Recovery::default() };
        let settings = Settings { lease, grace, hold, recovery, ..Settings::default() };
        host.home.save(&credential)?;
        let draft = Draft::save(&host.config(Role::Node, Vec::new(), Some(node.clone()))?, dir)?;
        paddock_daemon::init(&credential, &node, settings).map_err(failed("cannot_found"))?;
        let storage_note = storage.describe(&node.data);
        storage.set_aside()?;

        authority.save(&authority_file).map_err(failed("credential"))?;
        let admin = AdminConfig::new(vec![node.address.to_string()], absolute(&host.socket)?);
        let admin_file = admin.issue(&authority, dir)?;
        draft.finish(&file)?;
        let started = host.start(Role::Node, &file)?;

        let next = if started { "paddock token create".into() } else { run_by_hand(Role::Node, &file) };
        let blackout = if trusts_whole_copies {
            "after a blackout, disks go on with two copies; a drive that has lost writes can then give older data"
        } else {
            "after a blackout, disks wait for hosts that stay off; see paddock recovery whole-copies --help"
        };
        let text = format!(
            "made a cluster, with {name} as its first node{storage_note}\n  \
             keep a copy of {}: it signs every credential\n  \
             {blackout}\n  \
             next:  {next}",
            authority_file.display(),
        );
        context.show(
            &json!({ "name": name, "config": file, "admin_config": admin_file, "started": started, "changed": true }),
            text,
        );
        Ok(())
    }
}

impl Join {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        match self {
            Self::Node { host, node, pool, token, issued } => {
                let address = node.address;
                host.join(context, Some(*node), pool, |name, check_cluster| {
                    match issued.load(name, address)? {
                        Some(admission) => {
                            check_cluster(admission.credential.cluster(), None).map(|()| admission)
                        }
                        None => token.enrol_node(name, address, check_cluster),
                    }
                })
            }
            Self::Gateway { host, token } => {
                host.join(context, None, None, |name, _| token.enrol(Role::Gateway, name, None))
            }
            Self::Admin { home, token } => {
                if home.is_done(Role::Admin, None)? {
                    home.show_unchanged(context, Role::Admin, false);
                    return Ok(());
                }
                let file = home.unused_file("admin.toml")?;
                let Admission { credential, contacts, .. } = token.enrol(Role::Admin, &home.name, None)?;
                home.save(&credential)?;
                let nodes = contacts.iter().map(ToString::to_string).collect();
                let config = AdminConfig::new(nodes, paddock_admin_types::DEFAULT_SOCKET.into());
                config.save(&file).map_err(failed("cannot_write"))?;
                // The answer names the voters. Until it knows those, an admin believes a node that answers alone.
                _ = Client::open(&file).and_then(|client| client.status());
                let next = format!("paddock --config {} status", file.display());
                let text = format!("this host is set up as admin {}\n  next:  {next}", home.name);
                context.show(&json!({ "name": home.name, "config": file, "changed": true }), text);
                Ok(())
            }
        }
    }
}

impl NameAndFolder {
    fn file_of(&self, role: Role) -> PathBuf {
        self.dir.join(format!("{role}.toml"))
    }

    /// Whether `--if-absent` leaves nothing to do. Fails if the host is set up as something else.
    fn is_done(&self, role: Role, address: Option<SocketAddr>) -> Outcome<bool> {
        let file = self.file_of(role);
        if !self.if_absent || !file.exists() {
            return Ok(false);
        }
        let (credential, present_address) = if role == Role::Admin {
            (AdminConfig::load(&file)?.credential, None)
        } else {
            let config = Config::load(&file).map_err(failed("bad_config"))?;
            (config.credential, config.node.map(|node| node.address))
        };
        let credential = Credential::load(&credential).map_err(failed("credential"))?;
        let cause = match &credential.identity().name {
            name if *name != self.name => format!("this host is set up as {name}"),
            _ if present_address != address => "its node has another address".to_owned(),
            _ => return Ok(true),
        };
        Err(Problem::new(Kind::Conflict, "configured", format!("{} exists already", file.display()))
            .because(cause))
    }

    fn show_unchanged(&self, context: &Context, role: Role, started: bool) {
        let result =
            json!({ "name": self.name, "config": self.file_of(role), "started": started, "changed": false });
        context.show(&result, format!("this host is set up as {role} {} already", self.name));
    }

    /// The path for a new file of that name. Fails if the file exists, so that nothing is ever overwritten.
    fn unused_file(&self, name: &str) -> Outcome<PathBuf> {
        let file = self.dir.join(name);
        if file.exists() {
            let problem =
                Problem::new(Kind::Conflict, "configured", format!("{} exists already", file.display()));
            return Err(
                problem.next("choose another folder with --dir, or add --if-absent to keep this set-up")
            );
        }
        fs::create_dir_all(&self.dir).and_then(|()| paddock_durable::sync_name(&self.dir)).map_err(
            |error| {
                let problem =
                    Problem::new(Kind::Failed, "cannot_write", format!("cannot make {}", self.dir.display()));
                problem.because(error).next("run this as root, or choose another folder with --dir")
            },
        )?;
        Ok(file)
    }

    /// A service's folder is made by root at each start, where no other user can get in the way.
    fn new_notes_folder(&self) -> PathBuf {
        let is_service = Service::of(Role::Node, &self.dir.join("node.toml")).is_some();
        paddock_daemon::notes::new_folder(if is_service { "/run" } else { "/dev/shm" }.as_ref(), &self.name)
    }

    fn save(&self, credential: &Credential) -> Outcome {
        let file = self.dir.join(format!("{}.pem", credential.identity().role));
        credential.save(&file).map_err(failed("credential"))
    }
}

impl Host {
    /// `enrol` gets a credential for a name, and the addresses of some nodes. First it lets the function that it is given
    /// refuse the cluster, and the name that a token is for.
    fn join(
        &self,
        context: &Context,
        node: Option<NodeArgs>,
        pool: Option<String>,
        enrol: impl FnOnce(&str, &dyn Fn(ClusterId, Option<&str>) -> Outcome) -> Outcome<Admission>,
    ) -> Outcome {
        let role = if node.is_some() { Role::Node } else { Role::Gateway };
        if self.home.is_done(role, node.as_ref().map(|it| it.address))? {
            return self.keep(context, role);
        }
        Draft::discard(&self.home.dir)?;
        let (name, file) = (&self.home.name, self.home.unused_file(&format!("{role}.toml"))?);
        let (node, storage) =
            node.map(|node| node.check(&self.home, Some(NodeId::of(name)))).transpose()?.unzip();
        let Admission { credential, contacts, zones, pools } = enrol(name, &|cluster, invited| {
            storage.iter().try_for_each(|it| it.check_owners(cluster, invited))
        })?;
        self.check_socket()?;
        self.home.save(&credential)?;
        // The token admits this name only once, so the next attempt must use what it has given.
        let retry_with = |option: &str, problem: Problem| {
            let credential = self.home.dir.join("node.pem");
            let contact = contacts.first().map_or_else(|| "ADDRESS".into(), ToString::to_string);
            problem.next(format!(
                "run this again, with no token, and add {option} --credential {} --contact {contact}",
                credential.display()
            ))
        };
        let place = |node: NodeConfig| {
            let zone = zone::choose(name, &node, &zones, retry_with)?;
            let pool = pool::choose(name, pool, &pools).map_err(|it| retry_with("--pool POOL", it))?;
            Outcome::Ok(NodeConfig { zone, pool, ..node })
        };
        let node = node.map(place).transpose()?;
        if let Some(warning) = node.as_ref().and_then(|node| speed::warning(name, node, &pools)) {
            remark!("{warning}");
        }
        let storage_note =
            node.as_ref().zip(storage.as_ref()).map(|(node, it)| it.describe(&node.data)).unwrap_or_default();
        if let Some(storage) = storage {
            storage.set_aside()?;
        }
        self.config(role, contacts, node)?.save(&file).map_err(failed("cannot_write"))?;
        let started = self.start(role, &file)?;
        let text = if started {
            format!("{role} {name} has joined{storage_note}")
        } else {
            format!(
                "this host is set up as {role} {name}{storage_note}\n  next:  {}",
                run_by_hand(role, &file)
            )
        };
        context.show(&json!({ "name": name, "config": file, "started": started, "changed": true }), text);
        Ok(())
    }

    /// The earlier run may have failed just before it started the service.
    fn keep(&self, context: &Context, role: Role) -> Outcome {
        self.home.show_unchanged(context, role, self.start(role, &self.home.file_of(role))?);
        Ok(())
    }

    /// Two services with one socket would take it from each other at every restart.
    fn check_socket(&self) -> Outcome {
        let socket = absolute(&self.socket)?;
        let resolved = |path: &Path| Some(fs::canonicalize(path.parent()?).ok()?.join(path.file_name()?));
        let is_same = |other: PathBuf| {
            other == socket || resolved(&other).is_some_and(|it| Some(it) == resolved(&socket))
        };
        let has_socket = |role: &Role| {
            let config = Config::load(&self.home.dir.join(format!("{role}.toml")));
            config.is_ok_and(|config| config.nbd.socket.is_some_and(is_same))
        };
        let Some(role) = [Role::Node, Role::Gateway].into_iter().find(has_socket) else { return Ok(()) };
        let message = format!("this host's {role} serves {} already", socket.display());
        Err(Problem::new(Kind::Conflict, "socket_in_use", message)
            .next("a node serves its host's VMs too; for a second process, choose another --socket"))
    }

    fn config(&self, role: Role, contacts: Vec<SocketAddr>, node: Option<NodeConfig>) -> Outcome<Config> {
        let is_on_default_port = node.as_ref().is_some_and(|node| node.address.port() == DEFAULT_PORT);
        let usual = is_on_default_port.then_some(MetricsAddress::Port(DEFAULT_METRICS_PORT));
        // Of a host's two services, only one can have the port, as only one can have the socket.
        let has_port = self.socket == Path::new(paddock_admin_types::DEFAULT_SOCKET)
            && Service::of(role, &self.home.dir.join(format!("{role}.toml"))).is_some();
        let nvme = self.nvme.or(paddock_admin_types::DEFAULT_PORTAL.parse().ok().filter(|_| has_port));
        Ok(Config {
            contacts,
            metrics: self.metrics.map(MetricsAddress::Full).or(usual),
            node,
            nbd: GatewayConfig {
                socket: Some(absolute(&self.socket)?),
                nvme,
                direct_clients: self.direct_clients.names(),
                ..GatewayConfig::default()
            },
            ..Config::new(format!("{role}.pem").into())
        })
    }

    /// Starts the systemd service if there is one. Returns whether it did.
    fn start(&self, role: Role, file: &Path) -> Outcome<bool> {
        let Some(service) = Service::of(role, file).filter(|_| !self.no_start) else { return Ok(false) };
        let _waiting = spinner("starting");
        service.start().map(|()| true)
    }
}

impl NodeArgs {
    fn check(self, home: &NameAndFolder, joining: Option<NodeId>) -> Outcome<(NodeConfig, Storage)> {
        let ip = self.address.ip();
        if ip.is_unspecified() || UdpSocket::bind((ip, 0)).is_err() {
            let problem =
                Problem::new(Kind::Invalid, "bad_address", format!("{ip} is not an address of this host"));
            return Err(problem.next("ip -brief address"));
        }
        let data = absolute(&self.data)?;
        let storage = self.storage.check(joining)?;
        let notes = Some(home.new_notes_folder());
        let node = NodeConfig::new(self.address, data, storage.capacity_bytes);
        paddock_daemon::check_unused(&node)
            .map_err(|refusal| Problem::from_error(Kind::Conflict, "folder_not_empty", &refusal))?;
        if let Some(service) = Service::of(Role::Node, &home.dir.join("node.toml")) {
            service.create_data_folder(&node.data)?;
        }
        Ok((
            NodeConfig { zone: self.zone, weight: self.weight, drives: storage.drives(), notes, ..node },
            storage,
        ))
    }
}

fn run_by_hand(role: Role, file: &Path) -> String {
    format!("paddock {role} run {}", file.display())
}

pub(crate) fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().split('.').next().unwrap_or_default().to_owned()
}

//! `paddock dev`: a whole cluster on this machine. The work is done by `paddock_dev`.

use std::io::{self, Write};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use paddock_admin_types::Kind;
use paddock_dev::{Cluster, Error, Fault, Lifetime, Options};
use serde_json::json;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::direct_clients::DirectClients;
use crate::context::{Context, Outcome, failed, spinner};
use crate::format::{count, list, parse_capacity, parse_grace, parse_lease, parse_time};

const DEMO_DISK: &str = "demo";
const DEMO_BYTES: u64 = 1 << 30;

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock dev up --dir /tmp/demo --nodes 9 --detach
  export PADDOCK_CONFIG=/tmp/demo/admin.toml
  paddock dev kill --dir /tmp/demo n1 n2 n3
  paddock dev start --dir /tmp/demo n1 n2 n3
  paddock dev down --dir /tmp/demo

Nodes are n1, n2, ...; zones z1, z2, ...; gateways g1, g2, .... DIR/cluster.json lists them all.")]
pub(crate) enum Command {
    /// Make a cluster, or start the one in DIR again
    Up(Up),
    /// Let new nodes join at once, spread over the zones
    Add {
        #[command(flatten)]
        folder: Folder,
        /// How many
        #[arg(long, value_name = "N")]
        nodes: usize,
        /// Their pool, which is created if there is none of this name
        #[arg(long, value_name = "NAME")]
        pool: Option<String>,
    },
    /// Send SIGTERM, and return when the processes are gone
    Stop(Targets),
    /// Send SIGKILL, as in a crash
    Kill(Targets),
    /// Send SIGKILL and remove the notes in memory, as in a loss of power
    PowerOff(Targets),
    /// Send SIGSTOP, as in a hang
    Pause(Targets),
    /// Send SIGCONT
    Resume(Targets),
    /// Launch processes that are not running
    Start(Targets),
    /// Replace processes as an upgrade does; a gateway keeps its connections
    Restart(Targets),
    /// Empty nodes' data folders, killing the nodes first if they run
    Wipe(Targets),
    /// Make one drive fail, also across restarts of its node
    FailDrive {
        #[command(flatten)]
        folder: Folder,
        /// Its node and its number, such as n2/3
        drive: String,
        #[arg(long, default_value = "errors")]
        how: Failure,
    },
    /// Stop every process, and keep the data
    Down(Folder),
    /// Convert a stopped cluster that release 0.1.0 has made
    Upgrade {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        choices: crate::conversion_choices::Choices,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum Failure {
    /// Every read and write fails
    Errors,
    /// No read or write ends
    Hang,
    /// Every read and write takes 20 ms longer
    Slow,
    /// It works again
    None,
}

#[derive(clap::Args)]
pub(crate) struct Folder {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct Targets {
    #[command(flatten)]
    folder: Folder,
    /// Nodes, gateways, or `keeper`
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
}

#[derive(clap::Args)]
pub(crate) struct Up {
    #[command(flatten)]
    folder: Folder,
    /// How many storage nodes
    #[arg(long, default_value_t = Options::default().nodes, value_name = "N")]
    nodes: usize,
    /// How many zones they are in
    #[arg(long, default_value_t = Options::default().zones, value_name = "N")]
    zones: usize,
    /// How many gateways run alone, as on hypervisor hosts
    #[arg(long, default_value_t = Options::default().gateways, value_name = "N")]
    gateways: usize,
    /// How long a node may be away before its data is copied elsewhere
    #[arg(long, default_value = "10m", value_name = "TIME", value_parser = parse_grace)]
    grace: Duration,
    /// How long a gateway that restarts or hangs keeps its disks
    #[arg(long, default_value = "2m", value_name = "TIME", value_parser = parse_time)]
    hold: Duration,
    /// How long a node may go unheard before it is reported gone
    #[arg(long, default_value = "5s", value_name = "TIME", value_parser = parse_lease)]
    lease: Duration,
    /// Use the intervals and batches of a cluster of N nodes with 12 drives each
    #[arg(long, env = "PADDOCK_PACE_AS", value_name = "N")]
    pace_as: Option<u16>,
    /// How many drives each node has
    #[arg(long, default_value = "1", value_name = "N", value_parser = paddock_dev::parse_drives)]
    drives: NonZeroU16,
    /// The capacity of each drive; its files are sparse
    #[arg(long, default_value = "256G", value_name = "SIZE", value_parser = parse_capacity)]
    capacity: u64,
    /// Put each store on a loop device, which `dev down` removes; needs root
    #[arg(long = "loop")]
    on_loop_devices: bool,
    #[command(flatten)]
    direct_clients: DirectClients,
    /// Return once I/O works, and leave the cluster running
    #[arg(long)]
    detach: bool,
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        match self {
            Self::Up(up) => up.run(context),
            Self::Add { folder, nodes, pool } => {
                let cluster = Cluster::open(folder.dir)?;
                if let Some(pool) = &pool
                    && cluster.ensure_pool(pool)?
                {
                    remark!("created the pool {pool}");
                }
                let names = cluster.add_to(pool.as_deref(), nodes)?;
                cluster.await_members(&names)?;
                context.show(&json!({ "joined": names }), format!("{} joined", list(&names)));
                Ok(())
            }
            Self::Stop(targets) => targets.act(context, "stopped", Cluster::stop),
            Self::Kill(targets) => targets.act(context, "killed", Cluster::kill),
            Self::PowerOff(targets) => targets.act(context, "powered off", Cluster::power_off),
            Self::Pause(targets) => targets.act(context, "paused", Cluster::pause),
            Self::Resume(targets) => targets.act(context, "resumed", Cluster::resume),
            Self::Start(targets) => targets.act(context, "started", Cluster::start),
            Self::Restart(targets) => targets.act(context, "restarted", Cluster::restart),
            Self::Wipe(targets) => targets.act(context, "wiped", Cluster::wipe),
            Self::FailDrive { folder, drive, how } => {
                let (fault, text) = match how {
                    Failure::Errors => (Some(Fault::Errors), "fails every operation"),
                    Failure::Hang => (Some(Fault::Hang), "hangs"),
                    Failure::Slow => (Some(Fault::Slow), "is slow"),
                    Failure::None => (None, "works again"),
                };
                Cluster::open(folder.dir)?.fail_drive(&drive, fault)?;
                context.show(
                    &json!({ "drive": drive, "how": fault.map(Fault::name) }),
                    format!("{drive} {text}"),
                );
                Ok(())
            }
            Self::Upgrade { folder, choices } => {
                super::upgrade::whole_cluster(context, &Cluster::open(folder.dir)?, &choices)
            }
            Self::Down(folder) => {
                let cluster = Cluster::open(folder.dir)?;
                cluster.down()?;
                context.show(&cluster.manifest()?, stopped(&cluster));
                Ok(())
            }
        }
    }
}

impl Targets {
    fn act(
        self,
        context: &Context,
        verb: &str,
        action: fn(&Cluster, &[String]) -> Result<(), Error>,
    ) -> Outcome {
        action(&Cluster::open(self.folder.dir)?, &self.names)?;
        context.show(&json!({ verb.replace(' ', "_"): self.names }), format!("{verb} {}", list(&self.names)));
        Ok(())
    }
}

impl Up {
    fn run(self, context: &Context) -> Outcome {
        let Self {
            folder,
            nodes,
            zones,
            gateways,
            grace,
            hold,
            lease,
            pace_as,
            drives,
            capacity,
            on_loop_devices,
            direct_clients,
            detach,
        } = self;
        let options = Options {
            nodes,
            zones,
            gateways,
            grace,
            hold,
            lease,
            paced_as: pace_as.unwrap_or(0),
            drives,
            capacity_bytes: capacity,
            on_loop_devices,
            direct_clients: direct_clients.names(),
            ..Options::default()
        };
        let program = std::env::current_exe().map_err(failed("system"))?;
        let launch = || Cluster::launch(&folder.dir, &program, &options, Lifetime::Detached);
        if detach {
            let cluster = launch()?;
            await_service(&cluster)?;
            let text = format!("{}. To talk to it:\n  {}", running(&cluster)?, export_config(&cluster));
            context.show(&cluster.manifest()?, text);
            return Ok(());
        }

        // The handlers are installed before the first launch, so that an early Ctrl-C leaves no process
        // behind.
        let mut signals = Signals::new([SIGINT, SIGTERM, SIGHUP]).map_err(failed("system"))?;
        let cluster = Arc::new(launch()?);
        let (fail, failure) = mpsc::channel();
        let (starting, context, waker) = (cluster.clone(), context.clone(), signals.handle());
        thread::spawn(move || {
            if let Err(problem) = await_service(&starting).and_then(|()| offer_demo(&context, &starting)) {
                let _ = fail.send(problem);
                waker.close();
            }
        });
        signals.forever().next();
        let outcome = failure.try_recv().map_or(Ok(()), Err);
        cluster.down()?;
        // The terminal may be gone by now.
        let _ = writeln!(io::stderr(), "\n{}", stopped(&cluster));
        outcome
    }
}

fn await_service(cluster: &Cluster) -> Outcome {
    let _waiting = spinner("starting the cluster");
    Ok(cluster.await_service()?)
}

fn offer_demo(context: &Context, cluster: &Cluster) -> Outcome {
    match cluster.client()?.create_disk(DEMO_DISK, DEMO_BYTES) {
        Err(problem) if problem.kind != Kind::Conflict => return Err(problem),
        _ => {}
    }
    let manifest = cluster.manifest()?;
    let first = manifest.first_gateway();
    let uri = first.uri(DEMO_DISK);
    let (paddock, dir, zone) =
        (quoted(&first.command[0]), quoted(cluster.dir()), manifest.zone("z2").join(" "));
    let text = format!(
        "{running}.

It has a disk of 1 GiB, for QEMU or any other NBD client:
  {uri}

Try this in another terminal. It checks every answer while a whole zone crashes and returns:
  {export}
  {paddock} verify --yes --duration 20s '{uri}' &
  {paddock} dev kill --dir {dir} {zone}
  sleep 8; {paddock} status
  {paddock} dev start --dir {dir} {zone}

To watch it in a browser, run this in that terminal too, and open the link:
  {paddock} web

Ctrl-C stops the cluster.",
        running = running(cluster)?,
        export = export_config(cluster),
    );
    context.show(&json!({ "uri": uri, "config": cluster.admin_config() }), text);
    Ok(())
}

fn running(cluster: &Cluster) -> Outcome<String> {
    let manifest = cluster.manifest()?;
    Ok(format!(
        "Paddock is up: {} in {} zones, and {}",
        count(manifest.nodes.len(), "node"),
        manifest.options.zones,
        count(manifest.gateways.len(), "gateway"),
    ))
}

fn export_config(cluster: &Cluster) -> String {
    format!("export PADDOCK_CONFIG={}", quoted(cluster.admin_config()))
}

fn stopped(cluster: &Cluster) -> String {
    format!("The cluster has stopped. Its data stays in {}.", cluster.dir().display())
}

fn quoted(path: impl AsRef<Path>) -> String {
    shell_words::quote(&path.as_ref().to_string_lossy()).into_owned()
}

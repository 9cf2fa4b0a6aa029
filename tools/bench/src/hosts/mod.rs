//! `paddock-bench host`: one host's part in a benchmark that spans separate machines.
//!
//! Nothing here talks to the other hosts. The person who runs the benchmark starts each step on each host,
//! by any means, in the order that docs/benchmarks.md gives. Each host records its logs and results in one folder,
//! and [`summary`] reads a copy of all those folders.

mod beyond_bare;
mod echo;
mod epochs;
mod guests;
mod phase;
mod processes;
mod records;
mod run;
pub(crate) mod summary;
mod watch;

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use humantime::parse_duration;
use paddock_admin_client::{AdminConfig, Client};
use paddock_admin_types::{NewDisk, NewToken, Role, Status};
use paddock_load::{Disks, Uri};
use rustix::process::Signal;

use self::echo::Echo;
use self::processes::StopSignal;
use self::records::Records;
use crate::error::{Error, cannot};
use crate::holders::{Holders, Writes};
use crate::system::{LARGE_DISK_BYTES, Program, process};
use crate::{entries, interrupt};

/// Node N of a host listens on these ports plus N.
const NODE_PORT_BASE: u16 = 7400;
const NODE_METRICS_PORT_BASE: u16 = 7600;
/// The same for gateway N.
const GATEWAY_METRICS_PORT_BASE: u16 = 7800;
const TOKEN_SECONDS: u32 = 24 * 60 * 60;
/// The file in the logs folder that says when this host's nodes were started and stopped.
const ACTIONS_FILE: &str = "actions";
/// An action that begins a phase is this, and the phase's name.
const PHASE_PREFIX: &str = "phase ";
/// The action that every load records before it opens a disk.
const LOAD_ACTION: &str = "load";
/// The files there with the guests' latencies, each load's report, and the sampler's records.
const GUESTS_FILE: &str = "guests.jsonl";
const VERDICTS_FILE: &str = "verdicts.jsonl";
const WATCH_FILE: &str = "host.jsonl";
/// The name of every node begins with this, and that of no other process.
const NODE_PREFIX: &str = "h";
/// The folders that hold the process ids of the load, of the holder of idle disks, and of the sampler.
const HOLD_HOME: &str = "idle";
const LOAD_HOME: &str = "load";
const WATCH_HOME: &str = "watch";

/// Do one host's part in a benchmark on separate machines
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Example:
  export BENCH_HOST=3 BENCH_ADDRESS=10.0.0.3
  paddock-bench host enrol 1 10 < node-token
  paddock-bench host start 1 10

docs/benchmarks.md gives the order of the steps.")]
pub(crate) struct Args {
    #[command(flatten)]
    host: Host,
    /// Begin a phase of this name with the step. The summary has a row for each
    #[arg(long, value_name = "NAME")]
    phase: Option<String>,
    #[command(subcommand)]
    step: Step,
}

#[derive(Debug, clap::Args)]
struct Host {
    /// This host's number. Storage hosts count from 0, and so do load hosts
    #[arg(long, env = "BENCH_HOST")]
    number: usize,
    /// Where the other hosts reach this one
    #[arg(long, env = "BENCH_ADDRESS", value_name = "IP")]
    address: IpAddr,
    /// How many zones the storage hosts are dealt into
    #[arg(long, env = "BENCH_ZONES", default_value_t = 20, value_parser = clap::value_parser!(u16).range(3..))]
    zones: u16,
    /// How many drives each node has
    #[arg(long, env = "BENCH_DRIVES", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    drives: u8,
    /// How many gateways each load host has. Its disks are dealt out to them
    #[arg(long, env = "BENCH_GATEWAYS", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..199))]
    gateways: u16,
    /// Where to keep configurations and data
    #[arg(long, env = "BENCH_DIR", default_value = "/dev/shm/paddock-bench", value_name = "FOLDER")]
    dir: PathBuf,
    /// Where to keep logs and results
    #[arg(long, env = "BENCH_LOGS", default_value = "logs", value_name = "FOLDER")]
    logs: PathBuf,
    /// What the nodes and gateways log. The summary needs what the default gives
    #[arg(long, env = "BENCH_LOG", default_value = epochs::LOG_FILTER, value_name = "FILTER")]
    log_filter: String,
    #[command(flatten)]
    program: Program,
}

#[derive(Debug, clap::Subcommand)]
enum Step {
    /// On storage host 0: found the cluster, and print a token for nodes and then one for gateways
    Found,
    /// On storage host 0: create disks of 50 GB, named PREFIX1 to PREFIXCOUNT for each prefix
    Disks {
        count: u32,
        #[arg(required = true)]
        prefixes: Vec<String>,
    },
    /// On storage host 0: run `paddock` as the cluster's admin
    Admin {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<OsString>,
    },
    /// On a storage host: set nodes up, with the token on standard input
    Enrol(Nodes),
    /// On a storage host: start nodes
    Start(Nodes),
    /// On a storage host: stop nodes
    Stop(Stop),
    /// On a storage host: freeze nodes, so that they fall silent and close no connection
    Pause(Nodes),
    /// On a storage host: let frozen nodes run again
    Resume(Nodes),
    /// On storage host 0: record the cluster's status, at intervals and for a time
    Follow {
        #[arg(value_parser = parse_duration)]
        duration: Duration,
        #[arg(long, default_value = "1s", value_parser = parse_duration)]
        interval: Duration,
    },
    /// On a storage host, as root: leave all its nodes only 40% of one core, for a time
    Confine {
        #[arg(value_parser = parse_duration)]
        duration: Duration,
    },
    /// On a load host: set its gateways up and start them, with the token on standard input
    Gateway,
    /// On a load host: replace the first gateway, while its guests stay connected
    ReplaceGateway,
    /// On a load host: load the disks load-HOST-1 to load-HOST-COUNT, and check every answer
    Load(guests::Args),
    /// On a load host: end the load, and wait for its verdict
    EndLoad,
    /// On a load host: open the disks idle-HOST-1 to idle-HOST-COUNT, write a block to each, and keep them open
    Hold {
        count: u32,
        /// How many are being opened at a time
        #[arg(long, default_value = "20")]
        at_once: NonZeroUsize,
    },
    /// On a load host: close all those disks at once
    EndHold,
    /// On every host: record where its time goes, until `clean`
    Watch {
        /// Time bare round trips to these hosts, which must be watched too
        #[arg(value_name = "IP")]
        peers: Vec<IpAddr>,
    },
    /// Only wait, as for a phase of calm
    Rest {
        #[arg(value_parser = parse_duration)]
        duration: Duration,
    },
    /// End the processes that these steps have started here, and remove their data
    Clean,
}

/// A range of this host's nodes, which are numbered from 1.
#[derive(Debug, clap::Args)]
struct Nodes {
    #[arg(value_parser = clap::value_parser!(u16).range(1..199))]
    first: u16,
    #[arg(value_parser = clap::value_parser!(u16).range(1..199))]
    last: u16,
}

#[derive(Debug, clap::Args)]
struct Stop {
    #[command(flatten)]
    nodes: Nodes,
    #[arg(default_value = "term", ignore_case = true)]
    signal: StopSignal,
}

/// What `paddock gateway restart --json` prints.
#[derive(serde::Deserialize)]
struct Restarted {
    pid: u32,
}

/// Returns whether the step succeeded.
pub(crate) fn run(Args { host, phase, step }: &Args) -> Result<bool, Error> {
    for folder in [&host.dir, &host.logs] {
        fs::create_dir_all(folder).map_err(cannot("create", folder))?;
    }
    if let Some(phase) = phase {
        host.record_action(&format!("{PHASE_PREFIX}{phase}"))?;
    }
    match step {
        Step::Found => host.found()?,
        Step::Disks { count, prefixes } => host.create_disks(*count, prefixes)?,
        Step::Admin { arguments } => return host.admin(arguments),
        Step::Enrol(nodes) => host.enrol(nodes)?,
        Step::Start(nodes) => host.start(nodes)?,
        Step::Stop(stop) => host.stop(stop)?,
        Step::Pause(nodes) => host.signal("pause", nodes, Signal::STOP)?,
        Step::Resume(nodes) => host.signal("resume", nodes, Signal::CONT)?,
        Step::Follow { duration, interval } => host.follow(*duration, *interval)?,
        Step::Confine { duration } => processes::confine(&entries(&host.dir), *duration)?,
        Step::Gateway => host.start_gateways()?,
        Step::ReplaceGateway => host.replace_gateway()?,
        Step::Load(args) => return host.load(args),
        Step::EndLoad => processes::stop(&[host.dir.join(LOAD_HOME)], StopSignal::Term)?,
        Step::Hold { count, at_once } => host.hold(*count, *at_once)?,
        Step::EndHold => processes::stop(&[host.dir.join(HOLD_HOME)], StopSignal::Term)?,
        Step::Watch { peers } => host.watch(peers)?,
        Step::Rest { duration } => thread::sleep(*duration),
        Step::Clean => {
            processes::stop(&entries(&host.dir), StopSignal::Kill)?;
            fs::remove_dir_all(&host.dir).map_err(cannot("remove", &host.dir))?;
        }
    }
    Ok(true)
}

impl Host {
    fn found(&self) -> Result<(), Error> {
        process::run(self.describe_node(self.paddock()?.arg("init"), 1)?)?;
        self.launch("node", &self.node_name(1))?;
        let admin = Client::open(&self.admin_config())?;
        for role in [Role::Node, Role::Gateway] {
            println!("{}", admin.create_token(&NewToken::new(role, TOKEN_SECONDS))?.token);
        }
        Ok(())
    }

    fn create_disks(&self, count: u32, prefixes: &[String]) -> Result<(), Error> {
        let names =
            prefixes.iter().flat_map(|prefix| (1..=count).map(move |number| format!("{prefix}{number}")));
        let disks: Vec<_> = names.map(|name| NewDisk::new(name, LARGE_DISK_BYTES)).collect();
        Ok(Client::open(&self.admin_config())?.create_disks(&disks)?)
    }

    fn admin(&self, arguments: &[OsString]) -> Result<bool, Error> {
        let words: Vec<_> = arguments.iter().take(2).map(|word| word.to_string_lossy()).collect();
        let began = Instant::now();
        let succeeded =
            process::succeeds(self.paddock()?.arg("--config").arg(self.admin_config()).args(arguments))?;
        let verb = if succeeded { "took" } else { "failed after" };
        self.record_action(&format!("`{}` {verb} {:.2?}", words.join(" "), began.elapsed()))?;
        Ok(succeeded)
    }

    fn follow(&self, duration: Duration, interval: Duration) -> Result<(), Error> {
        let (admin, end) = (Client::open(&self.admin_config())?, Instant::now() + duration);
        while Instant::now() < end {
            self.record_action(&match admin.status() {
                Ok(Status { epoch, nodes, slots, .. }) => format!(
                    "status: epoch {epoch}; nodes: {} up, {} away, {} catching up; \
                     slots: {} degraded, {} with a stand-in, {} moving, {} stalled",
                    nodes.up,
                    nodes.away,
                    nodes.catching_up,
                    slots.degraded,
                    slots.with_stand_in,
                    slots.moving,
                    slots.stalled
                ),
                Err(_) => "status: no answer".to_owned(),
            })?;
            thread::sleep(interval);
        }
        Ok(())
    }

    /// Skips the nodes that are set up already, such as the one that founded the cluster.
    fn enrol(&self, nodes: &Nodes) -> Result<(), Error> {
        let token = self.token_file()?;
        for number in nodes.numbers() {
            if !self.dir.join(self.node_name(number)).join("node.toml").exists() {
                let mut join = self.paddock()?;
                join.args(["join", "node", "--token-file"]).arg(token.path());
                process::run(self.describe_node(&mut join, number)?)?;
            }
        }
        Ok(())
    }

    fn start(&self, nodes: &Nodes) -> Result<(), Error> {
        self.record_action("start")?;
        for number in nodes.numbers() {
            self.launch("node", &self.node_name(number))?;
        }
        Ok(())
    }

    fn stop(&self, Stop { nodes, signal }: &Stop) -> Result<(), Error> {
        self.record_action(&signal.to_string())?;
        processes::stop(&self.homes(nodes), *signal)
    }

    fn signal(&self, action: &str, nodes: &Nodes, signal: Signal) -> Result<(), Error> {
        self.record_action(action)?;
        processes::signal(&self.homes(nodes), signal).map(drop)
    }

    fn start_gateways(&self) -> Result<(), Error> {
        let token = self.token_file()?;
        for number in 1..=self.gateways {
            let (name, mut join) = (self.gateway_name(number), self.paddock()?);
            join.args(["join", "gateway", "--token-file"]).arg(token.path());
            process::run(self.describe_process(&mut join, &name, GATEWAY_METRICS_PORT_BASE + number))?;
            self.launch("gateway", &name)?;
        }
        Ok(())
    }

    fn replace_gateway(&self) -> Result<(), Error> {
        let home = self.dir.join(self.gateway_name(1));
        let mut restart = self.paddock()?;
        restart.args(["gateway", "restart", "--json"]).arg(home.join("gateway.toml"));
        let Restarted { pid } = process::json(&mut restart)?;
        self.record_action("replaced its gateway")?;
        processes::record_pid(&home, pid)
    }

    /// Returns whether the load met no error and no wrong answer.
    fn load(&self, args: &guests::Args) -> Result<bool, Error> {
        let _home = processes::adopt_self(&self.dir.join(LOAD_HOME))?;
        self.record_action(LOAD_ACTION)?;
        let disks = Disks::used(self.uris("load", args.count));
        let report = guests::run(args, disks, Records::open(self.logs.join(GUESTS_FILE))?)?;
        Records::open(self.logs.join(VERDICTS_FILE))?.add(&report)?;
        println!("{report}");
        Ok(report.is_clean())
    }

    /// Runs until SIGTERM.
    fn hold(&self, count: u32, at_once: NonZeroUsize) -> Result<(), Error> {
        let (_home, began) = (processes::adopt_self(&self.dir.join(HOLD_HOME))?, Instant::now());
        interrupt::catch()?;
        let _holders =
            Holders::open_in_turns(&self.uris("idle", count), Writes::Scattered(1), at_once.get())?;
        self.record_action(&format!("opened {count} idle disks in {:.1?}", began.elapsed()))?;
        while interrupt::sleep(Duration::from_secs(1)).is_ok() {}
        Ok(())
    }

    fn uris(&self, prefix: &str, count: u32) -> Vec<Uri> {
        let sockets = (1..=self.gateways).map(|number| self.socket_of(&self.gateway_name(number))).cycle();
        // With a name of its own, each disk's client is another VM to its gateway.
        let export = |disk| format!("{prefix}-{}-{disk}/{prefix}-guest-{disk}", self.number);
        let uri = |(disk, socket): (u32, PathBuf)| Uri::unix(&socket, export(disk));
        (1..=count).zip(sockets).map(uri).collect()
    }

    fn watch(&self, peers: &[IpAddr]) -> Result<(), Error> {
        let _home = processes::adopt_self(&self.dir.join(WATCH_HOME))?;
        let echo = Echo::start(self.address, peers.to_vec()).map_err(Error::Transport)?;
        watch::run(&self.dir, &echo, Records::open(self.logs.join(WATCH_FILE))?)
    }

    fn record_action(&self, action: &str) -> Result<(), Error> {
        let path = self.logs.join(ACTIONS_FILE);
        let line = format!("{} {action}\n", humantime::format_rfc3339_micros(SystemTime::now()));
        let file = File::options().create(true).append(true).open(&path);
        file.and_then(|mut file| file.write_all(line.as_bytes())).map_err(cannot("write", &path))
    }

    fn launch(&self, role: &str, name: &str) -> Result<(), Error> {
        let home = self.dir.join(name);
        let mut command = self.paddock()?;
        command
            .args([role, "run"])
            .arg(home.join(format!("{role}.toml")))
            .env("PADDOCK_LOG", &self.log_filter);
        processes::launch(&mut command, &home, &self.logs.join(format!("{name}.log")))
    }

    /// Copies the token on standard input into a private file, because several commands may need it and a
    /// secret must not be an argument.
    fn token_file(&self) -> Result<tempfile::NamedTempFile, Error> {
        let copy = || {
            let (mut token, mut file) = (String::new(), tempfile::NamedTempFile::new_in(&self.dir)?);
            io::stdin().read_line(&mut token)?;
            file.write_all(token.as_bytes())?;
            Ok(file)
        };
        copy().map_err(cannot("copy the token into", &self.dir))
    }

    /// Adds the options of `paddock init` or `paddock join node`.
    fn describe_node<'a>(&self, command: &'a mut Command, number: u16) -> Result<&'a mut Command, Error> {
        let name = self.node_name(number);
        for drive in 1..=self.drives {
            let folder = self.dir.join(&name).join(format!("drive-{drive}"));
            fs::create_dir_all(&folder).map_err(cannot("create", &folder))?;
            command.arg("--device").arg(folder);
        }
        Ok(self
            .describe_process(command, &name, NODE_METRICS_PORT_BASE + number)
            .args(["--address", &SocketAddr::new(self.address, NODE_PORT_BASE + number).to_string()])
            .args(["--zone", &format!("z{}", self.number % usize::from(self.zones))])
            .args(["--capacity", "256G", "--data"])
            .arg(self.dir.join(name).join("data")))
    }

    /// Adds the options that nodes and gateways share.
    fn describe_process<'a>(
        &self,
        command: &'a mut Command,
        name: &str,
        metrics_port: u16,
    ) -> &'a mut Command {
        command.args(["--name", name, "--metrics", &SocketAddr::new(self.address, metrics_port).to_string()]);
        command.arg("--dir").arg(self.dir.join(name)).arg("--socket").arg(self.socket_of(name))
    }

    fn paddock(&self) -> Result<Command, Error> {
        let mut command = Command::new(self.program.path()?);
        // The nodes' notes then go away with the folder.
        command.env("PADDOCK_VOLATILE", &self.dir);
        Ok(command)
    }

    fn admin_config(&self) -> PathBuf {
        AdminConfig::path_in(&self.dir.join(self.node_name(1)))
    }

    fn socket_of(&self, name: &str) -> PathBuf {
        self.dir.join(name).join("nbd.sock")
    }

    fn homes(&self, nodes: &Nodes) -> Vec<PathBuf> {
        nodes.numbers().map(|number| self.dir.join(self.node_name(number))).collect()
    }

    fn node_name(&self, number: u16) -> String {
        format!("{NODE_PREFIX}{}n{number}", self.number)
    }

    fn gateway_name(&self, number: u16) -> String {
        format!("g{}n{number}", self.number)
    }
}

impl Nodes {
    fn numbers(&self) -> RangeInclusive<u16> {
        self.first..=self.last
    }
}

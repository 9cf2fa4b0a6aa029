//! `paddock-bench host`: one host's part in a benchmark that spans separate machines.
//!
//! Nothing here talks to the other hosts. The person who runs the benchmark starts each step on each host,
//! by any means, in the order that docs/benchmarks.md gives. Each host records its logs and results in one folder,
//! and [`summary`] reads a copy of all those folders.

mod epochs;
mod processes;
pub(crate) mod summary;

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, SystemTime};

use clap::Parser;
use humantime::parse_duration;
use paddock_admin_client::{AdminConfig, Client};
use paddock_admin_types::{NewDisk, NewToken, Role, nbd_uri};

use self::processes::StopSignal;
use crate::error::{Error, cannot};
use crate::system::{LARGE_DISK_BYTES, Program, process};
use crate::{Findings, entries, load};

/// Node N of a host listens on these ports plus N.
const NODE_PORT_BASE: u16 = 7400;
const NODE_METRICS_PORT_BASE: u16 = 7600;
const GATEWAY_METRICS_PORT: u16 = 7599;
const TOKEN_SECONDS: u32 = 24 * 60 * 60;
/// The file in the logs folder that says when this host's nodes were started and stopped.
const ACTIONS_FILE: &str = "actions";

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
    /// Where to keep configurations and data
    #[arg(long, env = "BENCH_DIR", default_value = "/dev/shm/paddock-bench", value_name = "FOLDER")]
    dir: PathBuf,
    /// Where to keep logs and results
    #[arg(long, env = "BENCH_LOGS", default_value = "logs", value_name = "FOLDER")]
    logs: PathBuf,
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
    /// On a storage host: stop nodes, and start them again after a time
    Wave {
        #[arg(value_parser = parse_duration)]
        away: Duration,
        #[command(flatten)]
        stop: Stop,
    },
    /// On a storage host, as root: leave all its nodes only 40% of one core, for a time
    Confine {
        #[arg(value_parser = parse_duration)]
        duration: Duration,
    },
    /// On a load host: set a gateway up and start it, with the token on standard input
    Gateway,
    /// On a load host: load the disks load-HOST-1 to load-HOST-COUNT, and record the results under a label
    Load {
        label: String,
        count: u32,
        /// Options of `paddock-bench load`
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        options: Vec<String>,
    },
    /// Record under a label how busy the host is
    Cpu {
        label: String,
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

/// Returns whether the step succeeded.
pub(crate) fn run(Args { host, step }: &Args) -> Result<bool, Error> {
    for folder in [&host.dir, &host.logs] {
        fs::create_dir_all(folder).map_err(cannot("create", folder))?;
    }
    match step {
        Step::Found => host.found()?,
        Step::Disks { count, prefixes } => host.create_disks(*count, prefixes)?,
        Step::Admin { arguments } => {
            return process::succeeds(
                host.paddock()?.arg("--config").arg(host.admin_config()).args(arguments),
            );
        }
        Step::Enrol(nodes) => host.enrol(nodes)?,
        Step::Start(nodes) => host.start(nodes)?,
        Step::Stop(stop) => host.stop(stop)?,
        Step::Wave { away, stop } => {
            host.stop(stop)?;
            thread::sleep(*away);
            host.start(&stop.nodes)?;
        }
        Step::Confine { duration } => processes::confine(&entries(&host.dir), *duration)?,
        Step::Gateway => host.start_gateway()?,
        Step::Load { label, count, options } => return host.load(label, *count, options),
        Step::Cpu { label, duration } => host.record_cpu(label, *duration)?,
        Step::Clean => {
            processes::stop(&entries(&host.dir), StopSignal::Kill)?;
            fs::remove_dir_all(&host.dir).map_err(cannot("remove", &host.dir))?;
        }
    }
    Ok(true)
}

impl Host {
    fn found(&self) -> Result<(), Error> {
        process::run(self.describe_node(self.paddock()?.arg("init"), 1))?;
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

    /// Skips the nodes that are set up already, such as the one that founded the cluster.
    fn enrol(&self, nodes: &Nodes) -> Result<(), Error> {
        let token = self.token_file()?;
        for number in nodes.numbers() {
            if !self.dir.join(self.node_name(number)).join("node.toml").exists() {
                let mut join = self.paddock()?;
                join.args(["join", "node", "--token-file"]).arg(token.path());
                process::run(self.describe_node(&mut join, number))?;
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
        let homes: Vec<_> = nodes.numbers().map(|number| self.dir.join(self.node_name(number))).collect();
        processes::stop(&homes, *signal)
    }

    fn start_gateway(&self) -> Result<(), Error> {
        let (name, token) = (self.gateway_name(), self.token_file()?);
        let mut join = self.paddock()?;
        join.args(["join", "gateway", "--token-file"]).arg(token.path());
        process::run(self.describe_process(&mut join, &name, GATEWAY_METRICS_PORT))?;
        self.launch("gateway", &name)
    }

    /// Returns whether the load met no error and no wrong answer.
    fn load(&self, label: &str, count: u32, options: &[String]) -> Result<bool, Error> {
        // 64 KiB in each of the first 16 objects gives every disk data in all of its slots.
        const FIXED_OPTIONS: &str = "load --yes --span 64M --piece 64K --skew 0";
        let socket = self.socket_of(&self.gateway_name());
        let uris = (1..=count).map(|disk| nbd_uri(&socket, &format!("load-{}-{disk}", self.number)));
        let words = FIXED_OPTIONS.split(' ').map(str::to_owned).chain(uris).chain(options.iter().cloned());
        let args = load::Args::parse_from(words);

        // The file is made first, so that the summary can tell a load that was cut short from one that never ran.
        let path = self.logs.join(format!("{label}.json"));
        let file = File::create(&path).map_err(cannot("create", &path))?;
        let results = load::run(&args)?;
        let json = serde_json::to_vec(&results).expect("results are plain data");
        (&file).write_all(&json).map_err(cannot("write", &path))?;
        Ok(results.passed())
    }

    /// Saves the kernel's counts of CPU time from before and after the interval.
    fn record_cpu(&self, label: &str, duration: Duration) -> Result<(), Error> {
        let totals = || {
            let stat = fs::read_to_string("/proc/stat").map_err(cannot("read", Path::new("/proc/stat")))?;
            Ok::<_, Error>(stat.lines().next().unwrap_or_default().to_owned())
        };
        let before = totals()?;
        thread::sleep(duration);
        let path = self.logs.join(format!("{label}.cpu"));
        fs::write(&path, format!("{before}\n{}\n", totals()?)).map_err(cannot("write", &path))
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
            .env("PADDOCK_LOG", epochs::LOG_FILTER);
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
    fn describe_node<'a>(&self, command: &'a mut Command, number: u16) -> &'a mut Command {
        let name = self.node_name(number);
        self.describe_process(command, &name, NODE_METRICS_PORT_BASE + number)
            .args(["--address", &SocketAddr::new(self.address, NODE_PORT_BASE + number).to_string()])
            .args(["--zone", &format!("z{}", self.number % usize::from(self.zones))])
            .args(["--capacity", "256G", "--data"])
            .arg(self.dir.join(name).join("data"))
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

    fn node_name(&self, number: u16) -> String {
        format!("h{}n{number}", self.number)
    }

    fn gateway_name(&self) -> String {
        format!("g{}", self.number)
    }
}

impl Nodes {
    fn numbers(&self) -> RangeInclusive<u16> {
        self.first..=self.last
    }
}

//! `paddock-guest`: a [`Guest`] for tests that are not written in Rust.

use std::io;
use std::path::PathBuf;

use clap::Parser;
use paddock_dev::Cluster;
use paddock_guest::{Guest, Image};

/// Boot a Debian guest, print the path of a file for `ssh -F FILE guest`, and run until standard input closes
#[derive(Parser)]
struct Args {
    /// Where to keep the guest's files
    folder: PathBuf,
    /// Its host name, and its gateway's name
    #[arg(long, default_value = "guest")]
    name: String,
    /// Install Paddock, and join the `paddock dev` cluster in this folder as a gateway and an admin
    #[arg(long, value_name = "FOLDER")]
    cluster: Option<PathBuf>,
    /// Further packages of Debian's, separated by spaces
    #[arg(long, default_value = "")]
    packages: String,
    /// Shell commands to run in the image when it is built
    #[arg(long, default_value = "")]
    setup: String,
    #[arg(long, default_value_t = 1024)]
    memory_mib: u32,
}

fn main() {
    let args = Args::parse();
    let mut guest = Guest::start(
        &Image::build(&[&args.packages], &args.setup),
        &args.folder,
        &args.name,
        args.memory_mib,
    );
    guest.await_boot();
    if let Some(cluster) = args.cluster.map(|folder| Cluster::open(folder).unwrap()) {
        let program = PathBuf::from(&cluster.manifest().unwrap().nodes[0].process.command[0]);
        guest.join(&cluster, &paddock_guest::package(&program, &args.folder));
    }
    println!("{}", guest.ssh_config().display());
    io::copy(&mut io::stdin(), &mut io::sink()).unwrap();
}

//! `paddock-csi`: Paddock's driver for Kubernetes. It speaks the Container Storage Interface (CSI) on a unix socket.
//!
//! The *controller* creates and attaches disks through the admin API. The *node plugin* maps and mounts them, and has no
//! credential. Neither is on the data path, which leads from the host's kernel to the host's gateway.

mod access;
mod controller;
mod node;
mod services;

mod proto {
    #![allow(unreachable_pub, clippy::too_many_lines, reason = "the code is generated")]
    tonic::include_proto!("csi.v1");
}

use std::error::Error;
use std::fs;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use rustix::fs::Mode;
use tokio::net::UnixListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio_stream::wrappers::UnixListenerStream;
use tonic::transport::Server;

use crate::proto::controller_server::ControllerServer;
use crate::proto::identity_server::IdentityServer;
use crate::proto::node_server::NodeServer;
use crate::services::{Blocking, Plugin};

/// Paddock's driver for Kubernetes
#[derive(Parser)]
#[command(version)]
struct Args {
    /// Where to listen
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
    /// Be the controller, with this admin.toml
    #[arg(long, value_name = "FILE", required_unless_present = "gateway")]
    config: Option<PathBuf>,
    /// Be the node plugin of the host whose gateway has this name
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    let Err(error) = serve(Args::parse()).await else { return ExitCode::SUCCESS };
    eprintln!("error: {error}");
    ExitCode::FAILURE
}

async fn serve(Args { socket, config, gateway }: Args) -> Result<(), Box<dyn Error>> {
    let controller = config.map(controller::Controller::new).transpose()?;
    if fs::symlink_metadata(&socket).is_ok_and(|left| left.file_type().is_socket()) {
        fs::remove_file(&socket)?;
    }
    // Whoever can connect can use every volume.
    let usual_mask = rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let listener = UnixListener::bind(&socket)
        .map_err(|error| format!("cannot listen on {}: {error}", socket.display()))?;
    rustix::process::umask(usual_mask);
    let mut terminate = signal(SignalKind::terminate())?;
    Server::builder()
        .add_service(IdentityServer::new(Plugin))
        .add_optional_service(controller.map(|it| ControllerServer::new(Blocking::new(it))))
        .add_optional_service(gateway.map(|gateway| NodeServer::new(Blocking::new(node::Node { gateway }))))
        .serve_with_incoming_shutdown(UnixListenerStream::new(listener), async {
            terminate.recv().await;
            // The calls that are running still finish, by when a successor may have its socket here.
            _ = fs::remove_file(&socket);
        })
        .await?;
    Ok(())
}

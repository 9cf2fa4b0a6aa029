//! Where a gateway listens. No setting opens a disk to the network without a client certificate.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use rustls::{RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// A unix socket for NBD.
    pub socket: Option<PathBuf>,
    /// A TCP address for NBD. It must be a loopback address unless `tls` is set.
    pub listen: Option<SocketAddr>,
    /// A folder in which each empty file becomes a vhost-user-blk socket for the disk of that name.
    pub vhost_folder: Option<PathBuf>,
    /// The most threads that serve disks. By default half of the cores, and at most 8.
    pub workers: Option<NonZeroUsize>,
    /// Hang up on the NBD clients of a disk that grows, so that they reconnect and learn its new size.
    /// Only for a host whose clients all do reconnect.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reconnect_on_growth: bool,
    pub tls: Option<NbdTls>,
}

/// Makes every client of the TCP address start TLS and show a certificate. All files are PEM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NbdTls {
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// Whoever has a certificate from this authority may open any disk.
    pub client_authority: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(
        "cannot serve NBD on {0}: anyone who reaches that address could write any disk\n  \
         next:  listen on a loopback address, or set up [nbd.tls]"
    )]
    Exposed(SocketAddr),
    #[error("cannot listen on {}: another process does\n  next:  stop it, or choose another path", .0.display())]
    SocketInUse(PathBuf),
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("cannot read {} for NBD over TLS: {source}", .path.display())]
    Pem { path: PathBuf, source: pem::Error },
    #[error("cannot use the certificates in [nbd.tls]: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot use the client authority in [nbd.tls]: {0}")]
    Authority(#[from] VerifierBuilderError),
    #[error("cannot start the gateway's threads: {0}")]
    Start(#[from] io::Error),
}

impl GatewayConfig {
    pub(crate) fn serves_disks(&self) -> bool {
        self.socket.is_some() || self.listen.is_some() || self.vhost_folder.is_some()
    }

    /// Each worker has its own links to the nodes, and fewer workers send fuller batches.
    pub(super) fn worker_limit(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.workers.map_or((cores / 2).clamp(1, 8), usize::from)
    }
}

impl NbdTls {
    pub(super) fn load(&self) -> Result<Arc<ServerConfig>, GatewayError> {
        let provider = paddock_credentials::provider();
        let mut authority = RootCertStore::empty();
        certificates(&self.client_authority)?.into_iter().try_for_each(|it| authority.add(it))?;
        let clients =
            WebPkiClientVerifier::builder_with_provider(authority.into(), provider.clone()).build()?;
        let key = PrivateKeyDer::from_pem_file(&self.key).map_err(unreadable(&self.key))?;
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(clients)
            .with_single_cert(certificates(&self.certificate)?, key)?;
        // NBD clients never resume a session.
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, GatewayError> {
    CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(unreadable(path))
}

fn unreadable(path: &Path) -> impl FnOnce(pem::Error) -> GatewayError {
    move |source| GatewayError::Pem { path: path.to_owned(), source }
}

//! Where NBD is served. No setting opens a disk to the network without a client certificate.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::ring::cipher_suite;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{NoServerSessionStorage, VerifierBuilderError, WebPkiClientVerifier};
use rustls::{RootCertStore, ServerConfig, SupportedCipherSuite};
use serde::{Deserialize, Serialize};

use crate::Programs;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Config {
    /// The host's unix socket, to which a refusal may point.
    pub socket: Option<PathBuf>,
    pub programs: Programs,
}

/// Makes every client of the TCP address start TLS and show a certificate. All files are PEM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// Whoever has a certificate from this authority may open any disk.
    pub client_authority: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(
        "cannot serve NBD on {0}: anyone who reaches that address could write any disk\n  \
         next:  listen on a loopback address, or set up [nbd.tls]"
    )]
    Exposed(SocketAddr),
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("cannot read {} for NBD over TLS: {source}", .path.display())]
    Pem { path: PathBuf, source: pem::Error },
    #[error("cannot use the certificates in [nbd.tls]: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot use the client authority in [nbd.tls]: {0}")]
    Authority(#[from] VerifierBuilderError),
    #[error("cannot set up the NBD server's event loop: {0}")]
    EventLoop(#[from] io::Error),
}

impl Tls {
    pub(crate) fn load(&self) -> Result<Arc<ServerConfig>, StartError> {
        let mut provider = Arc::unwrap_or_clone(paddock_credentials::provider());
        provider.cipher_suites.extend(tls_1_2_suites());
        let provider = Arc::new(provider);
        let mut authority = RootCertStore::empty();
        for certificate in certificates(&self.client_authority)? {
            authority.add(certificate)?;
        }
        let clients =
            WebPkiClientVerifier::builder_with_provider(authority.into(), provider.clone()).build()?;
        let key = PrivateKeyDer::from_pem_file(&self.key).map_err(unreadable(&self.key))?;
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(clients)
            .with_single_cert(certificates(&self.certificate)?, key)?;
        config.ignore_client_order = true;
        // NBD clients never resume a session.
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        Ok(Arc::new(config))
    }
}

/// NBD requires TLS 1.2 of a server, and `nbd-client` offers nothing else. Paddock's other ports take only 1.3.
///
/// ChaCha20 comes first. TLS 1.2 cannot change its keys, so with AES-GCM a connection must end after 2^24 records.
fn tls_1_2_suites() -> [SupportedCipherSuite; 6] {
    [
        cipher_suite::TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
        cipher_suite::TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
        cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
        cipher_suite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
        cipher_suite::TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
    ]
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, StartError> {
    CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(unreadable(path))
}

fn unreadable(path: &Path) -> impl FnOnce(pem::Error) -> StartError {
    move |source| StartError::Pem { path: path.to_owned(), source }
}

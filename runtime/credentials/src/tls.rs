//! TLS 1.3 configurations that trust the cluster's authority and nothing else.
//!
//! Sessions are never resumed, so every connection presents a certificate and is checked against the revocations.

use std::fmt;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{
    Resumption, WantsClientCert, verify_server_cert_signed_by_trust_anchor, verify_server_name,
};
use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::SingleCertAndKey;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, ConfigBuilder, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, RootCertStore, ServerConfig, SignatureScheme,
};

use crate::{Credential, Fingerprint, Identity};

/// The host name in every node's certificate, and in no other. Checking it proves that the server is a node,
/// without tying certificates to addresses, which may change.
pub const NODE_HOST_NAME: &str = "node.paddock";

/// Why a validly signed credential is refused. The peer learns the reason from a TLS alert.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denied {
    Revoked,
    /// Revoked, because another host has taken the node's name.
    Replaced,
    WrongRole,
}

impl Denied {
    /// The alert that the peer gets for [`Denied::Replaced`].
    pub const REPLACED_ALERT: AlertDescription = AlertDescription::UnsupportedCertificate;
}

impl Credential {
    /// Shows this credential, and accepts any node of the cluster, whatever host name was dialed.
    pub fn client_config(&self) -> ClientConfig {
        self.client_config_without(|_| false)
    }

    /// Like [`Self::client_config`], but shows each node's identity to `is_revoked`, and refuses it if that is true.
    /// The identity is proved only once the handshake has succeeded.
    pub fn client_config_without(
        &self,
        is_revoked: impl Fn(&Identity) -> bool + Send + Sync + 'static,
    ) -> ClientConfig {
        let resolver = Arc::new(SingleCertAndKey::from(Arc::clone(&self.chain)));
        let mut config =
            client_builder(self.authority(), Box::new(is_revoked)).with_client_cert_resolver(resolver);
        config.resumption = Resumption::disabled();
        config
    }

    /// Accepts the cluster's credentials that `admit` lets in.
    pub fn server_config(
        &self,
        admit: impl Fn(&Identity) -> Result<(), Denied> + Send + Sync + 'static,
    ) -> ServerConfig {
        let standard = WebPkiClientVerifier::builder_with_provider(Arc::clone(&self.roots), provider())
            .build()
            .expect("a credential has an authority");
        self.server_config_with(Arc::new(ClientVerifier { standard, admit: Box::new(admit) }))
    }

    /// Accepts anybody: a host that enrols has no credential yet.
    pub fn open_server_config(&self) -> ServerConfig {
        self.server_config_with(WebPkiClientVerifier::no_client_auth())
    }

    fn server_config_with(&self, verifier: Arc<dyn ClientCertVerifier>) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider speaks TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(Arc::clone(&self.chain))));
        config.send_tls13_tickets = 0;
        config
    }
}

/// Shows no credential, and accepts any node that the pinned authority has certified.
pub fn pinned_client_config(authority: Fingerprint) -> ClientConfig {
    client_builder(authority, Box::new(|_| false)).with_no_client_auth()
}

/// The ciphers of all of Paddock's TLS.
#[allow(
    deprecated,
    reason = "rustls warns that ring has no post-quantum key exchange; docs/security.md says so"
)]
pub fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_AES_256_GCM_SHA384];
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..rustls::crypto::ring::default_provider() })
}

fn client_builder(
    authority: Fingerprint,
    is_revoked: Box<IsRevoked>,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let provider = provider();
    let verifier =
        NodeVerifier { authority, is_revoked, algorithms: provider.signature_verification_algorithms };
    ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider speaks TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
}

type IsRevoked = dyn Fn(&Identity) -> bool + Send + Sync;

/// The standard checks of a server certificate. The root is taken from the server's own chain and recognised
/// by its fingerprint, because a host that enrols knows only that fingerprint.
struct NodeVerifier {
    authority: Fingerprint,
    is_revoked: Box<IsRevoked>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for NodeVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        _dialed: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let root = chain.iter().find(|candidate| Fingerprint::of(candidate) == self.authority);
        let mut roots = RootCertStore::empty();
        roots.add(root.ok_or(CertificateError::UnknownIssuer)?.clone())?;
        if Identity::of(certificate).is_ok_and(|node| (self.is_revoked)(&node)) {
            return Err(CertificateError::Revoked.into());
        }
        let certificate = ParsedCertificate::try_from(certificate)?;
        verify_server_cert_signed_by_trust_anchor(&certificate, &roots, &[], now, self.algorithms.all)?;
        verify_server_name(&certificate, &NODE_HOST_NAME.try_into().expect("a valid host name"))?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

impl fmt::Debug for NodeVerifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("NodeVerifier").finish_non_exhaustive()
    }
}

type Admit = dyn Fn(&Identity) -> Result<(), Denied> + Send + Sync;

/// The standard checks of a client certificate, followed by the caller's check of its role and revocation.
struct ClientVerifier {
    standard: Arc<dyn ClientCertVerifier>,
    admit: Box<Admit>,
}

impl ClientCertVerifier for ClientVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.standard.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _chain: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified = self.standard.verify_client_cert(certificate, &[], now)?;
        let identity = Identity::of(certificate).map_err(|_| CertificateError::BadEncoding)?;
        match (self.admit)(&identity) {
            Ok(()) => Ok(verified),
            Err(Denied::Revoked) => Err(CertificateError::Revoked.into()),
            Err(Denied::Replaced) => Err(CertificateError::InvalidPurpose.into()),
            Err(Denied::WrongRole) => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.standard.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.standard.supported_verify_schemes()
    }
}

impl fmt::Debug for ClientVerifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ClientVerifier").finish_non_exhaustive()
    }
}

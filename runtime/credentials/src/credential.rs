//! A private key, its certificate and the authority's, kept together in one file.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use paddock_types::{ClusterId, DigestKey, NodeKey};
use rcgen::{KeyPair, PublicKeyData};
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};

use crate::authority::new_key;
use crate::{CredentialError, Fingerprint, Identity, node_key, secret, tls};

const DIGEST_KEY_LABEL: &str = "PADDOCK DIGEST KEY";

/// All that a process needs to prove its identity, and to authenticate the rest of its cluster.
pub struct Credential {
    identity: Identity,
    key: PrivatePkcs8KeyDer<'static>,
    digest_key: Option<DigestKey>,
    node_key: Option<NodeKey>,
    /// The subject's certificate, then the authority's.
    pub(crate) chain: Arc<CertifiedKey>,
    pub(crate) roots: Arc<RootCertStore>,
}

/// A new key that waits for its certificate. The private half never leaves the host that made it.
pub struct CertificateRequest(KeyPair);

/// The authority's answer to a [`CertificateRequest`]. A node's holds the digest key, so only that node may
/// see it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IssuedCertificate {
    pub(crate) certificate: Vec<u8>,
    pub(crate) authority: Vec<u8>,
    pub(crate) digest_key: Option<DigestKey>,
    /// It travels apart, where release 0.3.0 does not look.
    #[serde(skip)]
    pub node_key: Option<NodeKey>,
}

impl Credential {
    fn new(
        key: PrivatePkcs8KeyDer<'static>,
        certificate: CertificateDer<'static>,
        authority: CertificateDer<'static>,
        digest_key: Option<DigestKey>,
        node_key: Option<NodeKey>,
    ) -> Result<Self, CredentialError> {
        let identity = Identity::of(&certificate)?;
        let mut roots = RootCertStore::empty();
        roots.add(authority.clone())?;
        let chain =
            CertifiedKey::from_der(vec![certificate, authority], key.clone_key().into(), &tls::provider())?;
        Ok(Self { identity, key, digest_key, node_key, chain: Arc::new(chain), roots: Arc::new(roots) })
    }

    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        let pem = secret::read(path)?;
        let digest_key = secret::find_section(&pem, DIGEST_KEY_LABEL).and_then(|key| key.try_into().ok());
        let mut certificates = CertificateDer::pem_slice_iter(pem.as_bytes());
        match (PrivatePkcs8KeyDer::from_pem_slice(pem.as_bytes()), certificates.next(), certificates.next()) {
            (Ok(key), Some(Ok(certificate)), Some(Ok(authority))) => {
                Self::new(key, certificate, authority, digest_key.map(DigestKey), node_key::find(&pem))
            }
            _ => Err(CredentialError::Malformed { path: path.to_owned(), expected: "credential" }),
        }
    }

    pub fn save(&self, path: &Path) -> Result<(), CredentialError> {
        let certificates: Vec<&[u8]> = self.chain.cert.iter().map(AsRef::as_ref).collect();
        let mut pem = secret::to_pem(self.key.secret_pkcs8_der(), &certificates);
        if let Some(DigestKey(key)) = self.digest_key {
            pem.insert_str(0, &secret::section(DIGEST_KEY_LABEL, &key));
        }
        if let Some(key) = self.node_key {
            pem.insert_str(0, &node_key::section(key));
        }
        secret::write(path, &pem)
    }

    /// The secret that the cluster's nodes share. Only a node's credential has it.
    pub fn digest_key(&self) -> Option<DigestKey> {
        self.digest_key
    }

    /// The key of a node's drives. A node that has it encrypts the drives that it formats, unless it holds format 3.
    pub fn node_key(&self) -> Option<NodeKey> {
        self.node_key
    }

    /// For a node of a cluster whose format knows no encrypted drives yet.
    #[must_use]
    pub fn without_node_key(self) -> Self {
        Self { node_key: None, ..self }
    }

    /// An issuer gives no key before format 4, but the node may have encrypted a drive with the one that it has.
    #[must_use]
    pub fn or_node_key_of(self, earlier: &Self) -> Self {
        Self { node_key: self.node_key.or(earlier.node_key), ..self }
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The fingerprint of the authority, which identifies the cluster that the credential belongs to.
    pub fn authority(&self) -> Fingerprint {
        Fingerprint::of(&self.chain.cert[1])
    }

    /// The short form of [`Self::authority`], by which a store and an event log name their cluster.
    pub fn cluster(&self) -> ClusterId {
        self.authority().cluster()
    }
}

impl PartialEq for Credential {
    fn eq(&self, other: &Self) -> bool {
        self.chain.cert == other.chain.cert
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Credential({})", self.identity)
    }
}

impl CertificateRequest {
    pub fn new() -> Result<Self, CredentialError> {
        Ok(Self(new_key()?))
    }

    pub fn public_key(&self) -> Vec<u8> {
        self.0.subject_public_key_info()
    }

    pub fn complete(self, grant: IssuedCertificate) -> Result<Credential, CredentialError> {
        Credential::new(
            self.0.serialize_der().into(),
            grant.certificate.into(),
            grant.authority.into(),
            grant.digest_key,
            grant.node_key,
        )
    }
}

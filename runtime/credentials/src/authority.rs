//! The cluster's certificate authority: the one key that signs its credentials and join tokens.

use std::fmt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use paddock_types::{ClusterId, DigestKey, NodeKey, Scope};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, SerialNumber, SubjectPublicKeyInfo,
};
use ring::{digest, hmac};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::identity::{BASIS_ATTRIBUTE, READ_ONLY_ATTRIBUTE, check_name};
use crate::{
    CertificateRequest, Credential, CredentialError, IssuedCertificate, NODE_HOST_NAME, Role, Serial, secret,
};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(30 * 365);
/// Five years, because an expiry that nobody noticed would stop I/O. A leaked credential is dealt with by
/// revoking it, not by waiting for it to expire.
const CREDENTIAL_LIFETIME: Duration = DAY.saturating_mul(5 * 365);
/// Certificates are backdated by this much, so that a host whose clock is behind accepts them.
const MAX_CLOCK_SKEW: Duration = DAY;

/// The signing key and its certificate. It is needed only to enrol hosts and to renew credentials, so a
/// cluster serves I/O without it.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: CertificateDer<'static>,
    /// When the credentials that it makes expire, if not after the usual time.
    expiry: Option<SystemTime>,
}

/// The SHA-256 of an authority's certificate. It tells clusters apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 32]);

impl Authority {
    pub fn generate() -> Result<Self, CredentialError> {
        let key = new_key()?;
        let mut params = params_for(&format!("Paddock cluster {:x}", Serial::now().0), AUTHORITY_LIFETIME);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = params.self_signed(&key)?.der().clone();
        Ok(Self { issuer: Issuer::new(params, key), certificate, expiry: None })
    }

    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        let pem = secret::read(path)?;
        let parse = || {
            let certificate = CertificateDer::from_pem_slice(pem.as_bytes()).ok()?;
            let issuer = Issuer::from_ca_cert_der(&certificate, KeyPair::from_pem(&pem).ok()?).ok()?;
            issuer.key_usages().contains(&KeyUsagePurpose::KeyCertSign).then_some(Self {
                issuer,
                certificate,
                expiry: None,
            })
        };
        parse().ok_or_else(|| CredentialError::Malformed { path: path.to_owned(), expected: "authority" })
    }

    pub fn save(&self, path: &Path) -> Result<(), CredentialError> {
        secret::write(path, &secret::to_pem(self.issuer.key().serialized_der(), &[&self.certificate]))
    }

    /// Makes credentials that expire at this time, so that a test need not wait five years.
    #[must_use]
    pub fn granting_until(self, expiry: SystemTime) -> Self {
        Self { expiry: Some(expiry), ..self }
    }

    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.certificate)
    }

    /// Makes a whole credential here, including its private key. Its serial is the time, and it is revoked from
    /// the start if all the subject's credentials have ever been.
    pub fn issue(&self, role: Role, name: &str) -> Result<Credential, CredentialError> {
        self.issue_with(role, name, Serial::now())
    }

    /// Like [`Self::issue`], with this serial.
    pub fn issue_with(&self, role: Role, name: &str, serial: Serial) -> Result<Credential, CredentialError> {
        self.issue_after(role, name, serial, Serial(0), &Scope::default())
    }

    /// Like [`Self::issue_with`], for one who has learned that the log has reached the serial `basis`.
    pub fn issue_after(
        &self,
        role: Role,
        name: &str,
        serial: Serial,
        basis: Serial,
        scope: &Scope,
    ) -> Result<Credential, CredentialError> {
        let request = CertificateRequest::new()?;
        let grant = self.grant(role, name, serial, basis, scope, &request.public_key())?;
        request.complete(grant)
    }

    /// Signs a certificate for a key that was made on another host.
    pub fn grant(
        &self,
        role: Role,
        name: &str,
        serial: Serial,
        basis: Serial,
        scope: &Scope,
        public_key: &[u8],
    ) -> Result<IssuedCertificate, CredentialError> {
        check_name(name)?;
        role.check_scope(scope)?;
        let mut params = params_for(name, CREDENTIAL_LIFETIME);
        if let Some(expiry) = self.expiry {
            params.not_after = expiry.into();
        }
        params.distinguished_name.push(DnType::OrganizationalUnitName, role.name());
        params.distinguished_name.push(DnType::from_oid(&BASIS_ATTRIBUTE), basis.0.to_string());
        if scope.read_only {
            params.distinguished_name.push(DnType::from_oid(&READ_ONLY_ATTRIBUTE), "read-only");
        }
        if let Some(project) = &scope.project {
            check_name(project)?;
            params.distinguished_name.push(DnType::OrganizationName, project);
        }
        // X.509 requires a unique serial number for each certificate, but renewals share their [`Serial`]. So
        // the number is the time of issue followed by that serial.
        let number = [Serial::now().0.to_be_bytes(), serial.0.to_be_bytes()].concat();
        params.serial_number = Some(SerialNumber::from_slice(&number));
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if role == Role::Node {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            params.subject_alt_names = vec![rcgen::SanType::DnsName(NODE_HOST_NAME.try_into()?)];
        }
        let certificate = params.signed_by(&SubjectPublicKeyInfo::from_der(public_key)?, &self.issuer)?;
        Ok(IssuedCertificate {
            certificate: certificate.der().to_vec(),
            authority: self.certificate.to_vec(),
            digest_key: (role == Role::Node).then(|| self.digest_key()),
            node_key: (role == Role::Node).then(|| self.node_key(name)),
        })
    }

    /// The key that authenticates join tokens. It is derived from the signing key, so there is no second
    /// secret to keep, and no record of the tokens that were issued.
    pub(crate) fn token_key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, self.derive(b"paddock token 1").as_ref())
    }

    /// It is derived too, so a node gets the same key whenever, and however often, it is enrolled.
    fn digest_key(&self) -> DigestKey {
        DigestKey(*self.derive(b"paddock digest 1").as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    /// It is derived too, so a host that is installed anew under its old name opens its drives again.
    pub fn node_key(&self, name: &str) -> NodeKey {
        let key = self.derive(format!("paddock node key 1 {name}").as_bytes());
        NodeKey(key.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    fn derive(&self, purpose: &[u8]) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, self.issuer.key().serialized_der()), purpose)
    }
}

impl fmt::Debug for Authority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Authority({})", self.fingerprint())
    }
}

impl Fingerprint {
    /// The cluster whose authority has this fingerprint.
    pub fn cluster(&self) -> ClusterId {
        ClusterId(u64::from_le_bytes(*self.0.first_chunk().expect("it has 32 bytes")))
    }

    pub(crate) fn of(certificate: &[u8]) -> Self {
        Self(digest::digest(&digest::SHA256, certificate).as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// The library's default curve is P-384, whose handshakes take ten times as long.
pub(crate) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn params_for(common_name: &str, lifetime: Duration) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = (SystemTime::now() - MAX_CLOCK_SKEW).into();
    params.not_after = (SystemTime::now() + lifetime).into();
    params
}

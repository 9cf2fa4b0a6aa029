//! Leave to look at the web page, in a form that fits a link.
//!
//! An admin signs a pass with its own key, so making one needs no node, and checking one needs no
//! shared secret and no record. It opens nothing else, and ends with that admin's credential.

use std::sync::Arc;
use std::time::SystemTime;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::SignatureScheme;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::identity::since_1970;
use crate::{Credential, CredentialError, Identity, Role, provider};

/// Checks the passes of one cluster.
#[derive(Debug)]
pub struct Usher(Arc<dyn ClientCertVerifier>);

#[derive(Serialize, Deserialize)]
struct Pass {
    certificate: Vec<u8>,
    /// In seconds since 1970.
    expires: u64,
    signature: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PassError {
    #[error("this is not a Paddock pass; check that all of the link was copied")]
    Malformed,
    #[error("no admin of this cluster made the pass")]
    Forged,
    #[error("the pass has expired")]
    Expired,
}

impl Credential {
    /// A secret, though only to what the web page shows.
    pub fn pass(&self, expires: SystemTime) -> Result<String, CredentialError> {
        let expires = since_1970(expires).as_secs();
        let signer = self.chain.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]);
        let signature = signer.ok_or(CredentialError::NoIdentity)?.sign(&statement(expires))?;
        let pass = Pass { certificate: self.chain.cert[0].to_vec(), expires, signature };
        Ok(URL_SAFE_NO_PAD.encode(postcard::to_stdvec(&pass).expect("a pass is plain data")))
    }

    pub fn usher(&self) -> Usher {
        let verifier = WebPkiClientVerifier::builder_with_provider(Arc::clone(&self.roots), provider());
        Usher(verifier.build().expect("a credential has an authority"))
    }
}

impl Usher {
    /// The admin who made the pass. Whether that admin is revoked is for the caller to check.
    pub fn admit(&self, text: &str, now: SystemTime) -> Result<Identity, PassError> {
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| PassError::Malformed)?;
        let pass: Pass = postcard::from_bytes(&bytes).map_err(|_| PassError::Malformed)?;
        let signer = self.signer(&pass, now).filter(|signer| signer.role == Role::Admin);
        let signer = signer.ok_or(PassError::Forged)?;
        if since_1970(now).as_secs() < pass.expires { Ok(signer) } else { Err(PassError::Expired) }
    }

    fn signer(&self, pass: &Pass, now: SystemTime) -> Option<Identity> {
        let certificate = CertificateDer::from(pass.certificate.as_slice());
        self.0.verify_client_cert(&certificate, &[], UnixTime::since_unix_epoch(since_1970(now))).ok()?;
        let (_, parsed) = X509Certificate::from_der(&certificate).ok()?;
        let key =
            UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &parsed.public_key().subject_public_key.data);
        key.verify(&statement(pass.expires), &pass.signature).ok()?;
        Identity::of(&certificate).ok()
    }
}

/// Nothing that TLS has the same key sign begins like this.
fn statement(expires: u64) -> Vec<u8> {
    format!("paddock pass 1, until {expires}").into_bytes()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Authority;

    #[test]
    fn only_an_unaltered_unexpired_pass_from_an_admin_of_this_cluster_is_admitted() {
        let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let usher = ours.issue(Role::Node, "n1").unwrap().usher();
        let (now, hour) = (SystemTime::now(), Duration::from_secs(3600));
        let pass =
            |authority: &Authority, role| authority.issue(role, "ada").unwrap().pass(now + hour).unwrap();

        let good = pass(&ours, Role::Admin);
        assert_eq!(usher.admit(&good, now).unwrap().name, "ada");
        assert_eq!(usher.admit(&good, now + hour), Err(PassError::Expired));
        assert_eq!(usher.admit(&good[..100], now), Err(PassError::Malformed));
        assert_eq!(usher.admit(&pass(&theirs, Role::Admin), now), Err(PassError::Forged));
        assert_eq!(usher.admit(&pass(&ours, Role::Gateway), now), Err(PassError::Forged));

        let mut stretched: Pass = postcard::from_bytes(&URL_SAFE_NO_PAD.decode(good).unwrap()).unwrap();
        stretched.expires += 1;
        let stretched = URL_SAFE_NO_PAD.encode(postcard::to_stdvec(&stretched).unwrap());
        assert_eq!(usher.admit(&stretched, now), Err(PassError::Forged));
    }
}

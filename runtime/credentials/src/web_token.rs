//! Signed, expiring, URL-safe tokens for read-only access to the web page.
//!
//! An admin signs a web token with the key of its own credential. So making one needs no node, and checking one
//! needs no shared secret and no record. A web token is good for nothing but the page, and stops working when that
//! admin's credential expires or is revoked.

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

/// Checks the web tokens of one cluster.
#[derive(Debug)]
pub struct WebTokenVerifier(Arc<dyn ClientCertVerifier>);

#[derive(Serialize, Deserialize)]
struct WebToken {
    certificate: Vec<u8>,
    /// In seconds since 1970.
    expires: u64,
    signature: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WebTokenError {
    #[error("this is not a Paddock web token; check that all of the link was copied")]
    Malformed,
    #[error("no admin of this cluster made the web token")]
    Forged,
    #[error("the web token has expired")]
    Expired,
}

impl Credential {
    /// Signs a web token. Whoever has it can see what the web page shows, until `expires`.
    pub fn web_token(&self, expires: SystemTime) -> Result<String, CredentialError> {
        let expires = since_1970(expires).as_secs();
        let signer = self.chain.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256]);
        let signature = signer.ok_or(CredentialError::NoIdentity)?.sign(&signed_message(expires))?;
        let token = WebToken { certificate: self.chain.cert[0].to_vec(), expires, signature };
        Ok(URL_SAFE_NO_PAD.encode(postcard::to_stdvec(&token).expect("a token is plain data")))
    }

    pub fn web_token_verifier(&self) -> WebTokenVerifier {
        let verifier = WebPkiClientVerifier::builder_with_provider(Arc::clone(&self.roots), provider());
        WebTokenVerifier(verifier.build().expect("a credential has an authority"))
    }
}

impl WebTokenVerifier {
    /// Returns the admin who signed the token. The caller must check that this admin has not been revoked.
    pub fn verify(&self, text: &str, now: SystemTime) -> Result<Identity, WebTokenError> {
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| WebTokenError::Malformed)?;
        let token: WebToken = postcard::from_bytes(&bytes).map_err(|_| WebTokenError::Malformed)?;
        let signer = self.signer(&token, now).filter(|signer| signer.role == Role::Admin);
        let signer = signer.ok_or(WebTokenError::Forged)?;
        if since_1970(now).as_secs() < token.expires { Ok(signer) } else { Err(WebTokenError::Expired) }
    }

    fn signer(&self, token: &WebToken, now: SystemTime) -> Option<Identity> {
        let certificate = CertificateDer::from(token.certificate.as_slice());
        self.0.verify_client_cert(&certificate, &[], UnixTime::since_unix_epoch(since_1970(now))).ok()?;
        let (_, parsed) = X509Certificate::from_der(&certificate).ok()?;
        let key =
            UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &parsed.public_key().subject_public_key.data);
        key.verify(&signed_message(token.expires), &token.signature).ok()?;
        Identity::of(&certificate).ok()
    }
}

/// What the admin signs. TLS uses the same key, but none of the messages that it signs begins with this text,
/// so a signature from one cannot be replayed in the other.
fn signed_message(expires: u64) -> Vec<u8> {
    format!("paddock web token 1, until {expires}").into_bytes()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Authority;

    #[test]
    fn only_an_unaltered_unexpired_token_from_an_admin_of_this_cluster_is_accepted() {
        let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let verifier = ours.issue(Role::Node, "n1").unwrap().web_token_verifier();
        let (now, hour) = (SystemTime::now(), Duration::from_secs(3600));
        let token = |authority: &Authority, role| {
            authority.issue(role, "ada").unwrap().web_token(now + hour).unwrap()
        };

        let good = token(&ours, Role::Admin);
        assert_eq!(verifier.verify(&good, now).unwrap().name, "ada");
        assert_eq!(verifier.verify(&good, now + hour), Err(WebTokenError::Expired));
        assert_eq!(verifier.verify(&good[..100], now), Err(WebTokenError::Malformed));
        assert_eq!(verifier.verify(&token(&theirs, Role::Admin), now), Err(WebTokenError::Forged));
        assert_eq!(verifier.verify(&token(&ours, Role::Gateway), now), Err(WebTokenError::Forged));

        let mut stretched: WebToken = postcard::from_bytes(&URL_SAFE_NO_PAD.decode(good).unwrap()).unwrap();
        stretched.expires += 1;
        let stretched = URL_SAFE_NO_PAD.encode(postcard::to_stdvec(&stretched).unwrap());
        assert_eq!(verifier.verify(&stretched, now), Err(WebTokenError::Forged));
    }
}

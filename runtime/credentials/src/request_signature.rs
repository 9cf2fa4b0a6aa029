//! Shows that the caller of one request can read a node's credential, and which credential that is.
//!
//! A signature is of no use for another request, and ends with the revocation of that credential.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::SignatureScheme;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;

use crate::{Credential, Identity, Role, tls};

/// Keeps a signature from passing for one of a TLS handshake, which the same key makes.
const PURPOSE: &str = "paddock: the caller has this node's credential";

/// All that a signature covers.
pub struct SignedRequest<'a> {
    pub caller: &'a Identity,
    pub method: &'a str,
    /// With the query.
    pub path: &'a str,
    pub body: &'a [u8],
}

impl SignedRequest<'_> {
    fn to_bytes(&self) -> Vec<u8> {
        let Self { caller, method, path, body } = *self;
        postcard::to_stdvec(&(PURPOSE, caller.subject(), caller.serial.0, method, path, body))
            .expect("writing to memory cannot fail")
    }
}

impl Credential {
    /// This credential's certificate and its signature of the request, as text.
    pub fn sign_request(&self, request: &SignedRequest) -> Option<String> {
        let signer = self.chain.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])?;
        let signature = signer.sign(&request.to_bytes()).ok()?;
        Some([&*self.chain.cert[0], &signature].map(|part| URL_SAFE_NO_PAD.encode(part)).join("."))
    }

    /// The node of this cluster that has [signed](Self::sign_request) the request, if one has. It may be revoked.
    pub fn signer_of(&self, request: &SignedRequest, text: &str) -> Option<Identity> {
        let (certificate, signature) = text.split_once('.')?;
        let certificate = CertificateDer::from(URL_SAFE_NO_PAD.decode(certificate).ok()?);
        let verifier = WebPkiClientVerifier::builder_with_provider(Arc::clone(&self.roots), tls::provider());
        verifier.build().ok()?.verify_client_cert(&certificate, &[], UnixTime::now()).ok()?;
        let (_, parsed) = x509_parser::parse_x509_certificate(&certificate).ok()?;
        let key =
            UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &parsed.public_key().subject_public_key.data);
        key.verify(&request.to_bytes(), &URL_SAFE_NO_PAD.decode(signature).ok()?).ok()?;
        Identity::of(&certificate).ok().filter(|signer| signer.role == Role::Node)
    }
}

//! The key file, which is a file of identities for `age`. The last key encrypts, and each decrypts.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use age::pq::{Identity, Recipient};
use age::secrecy::ExposeSecret;
use paddock_admin_types::{Kind, Problem};
use paddock_credentials::CredentialError;

use crate::{Result, digest, file_error};

const MAX_FILE_BYTES: u64 = 1 << 20;
const OPEN_TO_OTHERS: u32 = 0o077;

pub(crate) struct Keys {
    identities: Vec<Identity>,
    newest: Recipient,
}

/// Refuses a file with a secret that others can open. It does not open the file again, which may be a pipe.
pub(crate) fn check_is_private(path: &Path) -> Result<()> {
    if path.metadata().map_err(file_error(path))?.mode() & OPEN_TO_OTHERS == 0 {
        return Ok(());
    }
    let exposed = CredentialError::Exposed { path: path.to_owned() };
    Err(Problem::from_error(Kind::Invalid, "exposed_secret", &exposed))
}

impl Keys {
    pub(crate) fn generate() -> Self {
        let identity = Identity::generate();
        Self { newest: identity.to_public(), identities: vec![identity] }
    }

    /// For the file that a configuration names.
    pub(crate) fn load_own(path: &Path) -> Result<Self> {
        Self::load(path).and_then(|keys| check_is_private(path).map(|()| keys))
    }

    /// A copy may lie on a stick, whose files have no modes.
    pub(crate) fn load(path: &Path) -> Result<Self> {
        if path.to_string_lossy().to_uppercase().contains("AGE-SECRET-KEY") {
            return Err(Problem::new(
                Kind::Invalid,
                "bad_key",
                "a key was given in place of its file's name",
            )
            .next("put the key into a file of mode 0600, and name that file"));
        }
        let unusable =
            Problem::new(Kind::Invalid, "bad_key", format!("cannot use the key {}", path.display()));
        let (mut text, mut identities) = (String::new(), Vec::<Identity>::new());
        let read = File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_string(&mut text));
        read.map_err(|error| unusable.clone().because(error))?;
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        for (line, number) in text.split(['\r', '\n']).map(str::trim).zip(1..) {
            if !line.is_empty() && !line.starts_with('#') {
                let cause = format!(
                    "line {number} is no whole key; one begins with AGE-SECRET-KEY-PQ-1, and is on one line"
                );
                identities.push(line.to_uppercase().parse().map_err(|_| unusable.clone().because(cause))?);
            }
        }
        let newest = identities.last().ok_or_else(|| unusable.because("the file has no key"))?.to_public();
        Ok(Self { identities, newest })
    }

    /// It has no public key, as `age-keygen` would add. Whoever has that can forge a backup.
    pub(crate) fn to_text(&self) -> String {
        let lines = self.identities.iter().map(|it| format!("{}\n", it.to_string().expose_secret()));
        "# Without this file, no backup can be restored. The last key encrypts new ones.\n".to_owned()
            + &String::from_iter(lines)
    }

    /// Names the key that encrypts.
    pub(crate) fn fingerprint(&self) -> String {
        digest(&self.newest.to_string())
    }

    pub(crate) fn includes(&self, other: &Self) -> bool {
        let public = |it: &Identity| it.to_public().to_string();
        other.identities.iter().all(|key| self.identities.iter().any(|it| public(it) == public(key)))
    }

    pub(crate) fn encrypt<W: Write>(&self, output: W) -> io::Result<age::stream::StreamWriter<W>> {
        let recipient: &dyn age::Recipient = &self.newest;
        age::Encryptor::with_recipients([recipient].into_iter()).expect("there is one").wrap_output(output)
    }

    pub(crate) fn decrypt(&self, input: &[u8]) -> std::result::Result<impl Read, age::DecryptError> {
        age::Decryptor::new_buffered(input)?
            .decrypt(self.identities.iter().map(|it| it as &dyn age::Identity))
    }
}

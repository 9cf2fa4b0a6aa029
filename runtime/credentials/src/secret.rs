//! Reading and writing files that hold secrets. Only the user who owns such a file may be able to open it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use tempfile::NamedTempFile;

use crate::CredentialError;

/// Editors on Windows put this at the start of a file.
pub(crate) const BYTE_ORDER_MARK: char = '\u{feff}';

/// Refuses a file that the group or others can open.
pub fn read(path: &Path) -> Result<String, CredentialError> {
    let unreadable = |source| CredentialError::Read { path: path.to_owned(), source };
    let mut file = File::open(path).map_err(unreadable)?;
    if file.metadata().map_err(unreadable)?.permissions().mode() & 0o077 != 0 {
        return Err(CredentialError::Exposed { path: path.to_owned() });
    }
    let mut text = String::new();
    file.read_to_string(&mut text).map_err(unreadable)?;
    Ok(text.trim_start_matches(BYTE_ORDER_MARK).to_owned())
}

/// Replaces the file atomically and durably. The new file has mode 0600 before anything is written to it.
pub fn write(path: &Path, text: &str) -> Result<(), CredentialError> {
    let replace = || -> io::Result<()> {
        let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let mut file = NamedTempFile::new_in(folder)?;
        if let Ok(old) = path.metadata() {
            // Root may renew the credential of a process that runs as another user.
            fchown(&file, Some(old.uid()), Some(old.gid()))?;
        }
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder)?.sync_all()
    };
    replace().map_err(|source| CredentialError::Write { path: path.to_owned(), source })
}

/// A key followed by certificates, in the form that other TLS tools read too.
pub(crate) fn to_pem(key: &[u8], certificates: &[&[u8]]) -> String {
    certificates.iter().fold(section("PRIVATE KEY", key), |text, der| text + &section("CERTIFICATE", der))
}

/// One section of a PEM file. Other tools skip a section whose label they do not know.
pub(crate) fn section(label: &str, bytes: &[u8]) -> String {
    let lines: Vec<String> = bytes.chunks(48).map(|line| STANDARD.encode(line)).collect();
    format!("-----BEGIN {label}-----\n{}\n-----END {label}-----\n", lines.join("\n"))
}

/// The bytes of the first section with this label.
pub(crate) fn find_section(pem: &str, label: &str) -> Option<Vec<u8>> {
    let (_, rest) = pem.split_once(&format!("-----BEGIN {label}-----"))?;
    let (body, _) = rest.split_once("-----END")?;
    STANDARD.decode(body.split_whitespace().collect::<String>()).ok()
}

//! Lets an interrupted `paddock init` be repeated.
//!
//! `init` writes the node's credential, then a draft of its configuration, and only then the log and the keys. Its last
//! step renames the draft. So a draft shows that the cluster has never run, and that its files may be removed.

use std::path::{Path, PathBuf};
use std::{fs, io};

use paddock_credentials::{Authority, Credential};
use paddock_daemon::{Config, notes};

use crate::context::{Outcome, failed};

/// The configuration of a first node whose set-up has not finished.
pub(super) struct Draft {
    file: PathBuf,
}

impl Draft {
    pub(super) fn save(config: &Config, folder: &Path) -> Outcome<Self> {
        let file = path_in(folder);
        config.save(&file).map_err(failed("cannot_write"))?;
        Ok(Self { file })
    }

    pub(super) fn finish(self, file: &Path) -> Outcome {
        fs::rename(self.file, file)
            .and_then(|()| paddock_durable::sync_name(file))
            .map_err(failed("cannot_write"))
    }

    /// Removes what an interrupted `init` has left, if anything. Keys of any other cluster stay.
    pub(super) fn discard(folder: &Path) -> Outcome {
        let file = path_in(folder);
        if !file.exists() || folder.join("node.toml").exists() {
            return Ok(());
        }
        let config = Config::load(&file).map_err(failed("bad_config"))?;
        let credential = Credential::load(&config.credential).map_err(failed("credential"))?;
        let cluster = credential.authority();
        if Credential::load(&folder.join("admin.pem")).is_ok_and(|admin| admin.authority() == cluster) {
            remove(&folder.join("admin.toml"))?;
        }
        let authority = folder.join("authority.pem");
        if Authority::load(&authority).is_ok_and(|found| found.fingerprint() == cluster) {
            remove(&authority)?;
        }
        if let Some(node) = &config.node {
            paddock_daemon::undo_init(node).map_err(failed("cannot_write"))?;
        }
        notes::remove(&notes::founder::folder(&credential));
        remove(&file)
    }
}

fn path_in(folder: &Path) -> PathBuf {
    folder.join("node.toml.unfinished")
}

fn remove(file: &Path) -> Outcome {
    match fs::remove_file(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.and_then(|()| paddock_durable::sync_name(file)).map_err(failed("cannot_write")),
    }
}

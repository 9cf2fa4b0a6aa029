//! What a host must remember of a hypervisor's guest beyond one gateway process, and tell its other gateways.
//!
//! Each fact is an empty file, a *mark*, in a folder that lies in memory. So a mark lasts as long as any hypervisor does,
//! and looking for one cannot hang a worker.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use paddock_gateway::Fate;

use crate::{Key, Process, keys};

const FOLDER: &str = "/dev/shm";

#[derive(Clone, Copy)]
pub(crate) enum Mark {
    /// The guest may have wrong memory.
    Denied,
    /// The guest has run in this hypervisor, and has begun to migrate from it.
    Leaving,
}

impl Mark {
    pub(crate) fn set(self, hypervisor: Process, is_set: bool) {
        self.remove_those_of_ended_processes();
        let path = self.path_of(hypervisor);
        let outcome = if is_set { fs::File::create_new(&path).map(drop) } else { fs::remove_file(&path) };
        let as_wanted = if is_set { io::ErrorKind::AlreadyExists } else { io::ErrorKind::NotFound };
        if let Some(error) = outcome.err().filter(|it| it.kind() != as_wanted) {
            tracing::warn!(
                "cannot tell this host's other gateways of a guest in {}: {error}",
                path.display()
            );
        }
    }

    /// Anybody may write the folder, so another user's file counts only if that is root.
    pub(crate) fn is_set(self, hypervisor: Process) -> bool {
        let mark = fs::symlink_metadata(self.path_of(hypervisor));
        mark.is_ok_and(|it| [0, rustix::process::geteuid().as_raw()].contains(&it.uid()))
    }

    fn remove_those_of_ended_processes(self) {
        for file in fs::read_dir(FOLDER).into_iter().flatten().flatten() {
            let hypervisor = file.file_name().to_str().and_then(|name| self.process_of(name));
            if hypervisor.is_some_and(|it| keys::fate_of(Key::vm(it)) == Fate::Ended) {
                // It may be another user's, or another gateway may have removed it.
                _ = fs::remove_file(file.path());
            }
        }
    }

    fn prefix(self) -> &'static str {
        match self {
            Self::Denied => "paddock-denied-",
            Self::Leaving => "paddock-leaving-",
        }
    }

    fn path_of(self, Process { boot, pid, started }: Process) -> PathBuf {
        Path::new(FOLDER).join(format!("{}{pid}-{started}-{boot}", self.prefix()))
    }

    fn process_of(self, name: &str) -> Option<Process> {
        let (pid, rest) = name.strip_prefix(self.prefix())?.split_once('-')?;
        let (started, boot) = rest.split_once('-')?;
        Some(Process { boot: boot.parse().ok()?, pid: pid.parse().ok()?, started: started.parse().ok()? })
    }
}

//! Tells a host's other gateways which hypervisors have a guest that is denied for its wrong memory.
//!
//! Each has an empty file, its *mark*, in a folder that lies in memory. So a mark outlasts its gateway, and looking for
//! one cannot hang a worker.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use paddock_gateway::Fate;

use crate::{Key, Process, keys};

const FOLDER: &str = "/dev/shm";
const PREFIX: &str = "paddock-denied-";

pub(crate) fn set(hypervisor: Process, is_denied: bool) {
    remove_those_of_ended_processes();
    let path = path_of(hypervisor);
    let outcome = if is_denied { fs::File::create_new(&path).map(drop) } else { fs::remove_file(&path) };
    let as_wanted = if is_denied { io::ErrorKind::AlreadyExists } else { io::ErrorKind::NotFound };
    if let Some(error) = outcome.err().filter(|it| it.kind() != as_wanted) {
        tracing::warn!("cannot tell this host's other gateways of a guest in {}: {error}", path.display());
    }
}

/// Anybody may write the folder, so another user's file counts only if that is root.
pub(crate) fn is_set(hypervisor: Process) -> bool {
    let mark = fs::symlink_metadata(path_of(hypervisor));
    mark.is_ok_and(|it| [0, rustix::process::geteuid().as_raw()].contains(&it.uid()))
}

fn remove_those_of_ended_processes() {
    for file in fs::read_dir(FOLDER).into_iter().flatten().flatten() {
        let hypervisor = file.file_name().to_str().and_then(process_of);
        if hypervisor.is_some_and(|it| keys::fate_of(Key::Vm(it)) == Fate::Ended) {
            // It may be another user's, or another gateway may have removed it.
            _ = fs::remove_file(file.path());
        }
    }
}

fn path_of(Process { boot, pid, started }: Process) -> PathBuf {
    Path::new(FOLDER).join(format!("{PREFIX}{pid}-{started}-{boot}"))
}

fn process_of(name: &str) -> Option<Process> {
    let (pid, rest) = name.strip_prefix(PREFIX)?.split_once('-')?;
    let (started, boot) = rest.split_once('-')?;
    Some(Process { boot: boot.parse().ok()?, pid: pid.parse().ok()?, started: started.parse().ok()? })
}

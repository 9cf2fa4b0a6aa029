//! Cleans up after tests that cannot do so themselves, because they are killed or abort.
//!
//! The cleaner is a shell that reads a pipe, which closes however this process ends. Every process that a test
//! starts inherits the pipe's reading end, at any depth, and the cleaner finds them by that. It touches nothing
//! else.

use std::io::{self, PipeReader, PipeWriter, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::{env, fs};

use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Signal, getpid, kill_process};

use crate::rig::{Rig, until};
use crate::scratch::Scratch;

static PIPE: LazyLock<(PipeReader, PipeWriter)> = LazyLock::new(start_cleaner);

/// Has the folder removed when this process ends, and every process killed that is started from now on.
pub(crate) fn watch(folder: &Path) {
    (&PIPE.1).write_all(format!("{}\n", folder.display()).as_bytes()).unwrap();
}

#[expect(clippy::zombie_processes, reason = "its work begins when this process has ended")]
fn start_cleaner() -> (PipeReader, PipeWriter) {
    let (reader, writer) = io::pipe().unwrap();
    let mut shell = Command::new("sh");
    // In a process group of its own, the cleaner survives a signal that is sent to ours.
    shell.args(["-c", include_str!("cleanup.sh")]).process_group(0);
    shell.stdin(reader.try_clone().unwrap()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    fcntl_setfd(&reader, FdFlags::empty()).unwrap();
    (reader, writer)
}

#[test]
fn a_test_that_is_killed_leaves_no_process_and_no_file_behind() {
    const VICTIM: &str = "PADDOCK_TEST_VICTIM";
    if env::var_os(VICTIM).is_some() {
        let rig = Rig::new();
        rig.pause(&["n1"]).unwrap();
        println!("\nleaves {}", rig.dir().display());
        kill_process(getpid(), Signal::KILL).unwrap();
    }

    let _permit = Scratch::new();
    let mut victim = Command::new(env::current_exe().unwrap());
    let output = victim.args(["--nocapture", "cleanup::"]).env(VICTIM, "1").output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    let folder =
        said.lines().find_map(|line| line.strip_prefix("leaves ")).expect("the victim had a cluster");

    let runs_there = |process: fs::DirEntry| {
        fs::read_to_string(process.path().join("cmdline")).is_ok_and(|line| line.contains(folder))
    };
    until("its processes have ended", || !fs::read_dir("/proc").unwrap().flatten().any(runs_there));
    until("its folder is gone", || !Path::new(folder).exists());
}

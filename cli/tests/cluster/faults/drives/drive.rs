//! A drive that can lose power and fail: a loop device on a [`Medium`], usually with a real file system on it.
//!
//! Only other processes may open it. This one serves it, and could never exit while it waited for itself.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io, panic, thread};

use paddock_daemon::Config;
use rustix::thread::UnshareFlags;

use super::fuse;
use super::medium::Medium;
use crate::rig::{Rig, succeed, until};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Ext4,
    Xfs,
    /// The store has the whole device.
    Raw,
}

pub(super) struct Drive {
    pub(super) node: String,
    kind: Kind,
    medium: Arc<Mutex<Medium>>,
    folder: PathBuf,
    /// Keeps the loop device, which goes by itself once this process has ended.
    holder: Option<Child>,
}

impl Drive {
    /// Restarts the node on a new first drive. A file system takes the whole of its data folder.
    pub(super) fn install(rig: &Rig, node: &str, kind: Kind) -> Self {
        let folder = rig.dir().join(node);
        let mut drive = Self { node: node.into(), kind, medium: Arc::default(), folder, holder: None };
        rig.stop(&[node]).unwrap();
        drive.attach();
        if kind == Kind::Raw {
            let file = drive.folder.join("node.toml");
            let mut config = Config::load(&file).unwrap();
            let node = config.node.as_mut().unwrap();
            node.drives.retain(|drive| drive.number.get() > 1);
            node.device = Some(drive.folder.join("device"));
            config.save(&file).unwrap();
        } else {
            let mkfs = match kind {
                Kind::Ext4 => "mkfs.ext4 -q -b 4096 -E nodiscard,assume_storage_prezeroed=1",
                _ => "mkfs.xfs -q -K",
            };
            drive.run(&format!("{mkfs} device && mv data old && mkdir data && mount device data"));
            drive.run("cp old/* data && sync --file-system data && rm -r old");
        }
        rig.start(&[node]).unwrap();
        rig.settle();
        drive
    }

    /// The drive hangs for as long as this is held.
    pub(super) fn medium(&self) -> MutexGuard<'_, Medium> {
        self.medium.lock().unwrap()
    }

    /// Brings the drive back after a loss of power, with nothing of it left in the kernel's caches.
    pub(super) fn power_on(&mut self) {
        until("the file system is unmounted", || self.kind == Kind::Raw || self.attempt("umount data"));
        self.attach();
        if self.kind != Kind::Raw {
            self.run("mount device data");
        }
    }

    fn attach(&mut self) {
        self.detach();
        let image = self.folder.join(format!("image-{}", self.medium().cuts));
        fuse::mount(self.medium.clone(), &image);
        // A loop device keeps the mode of a benchmark that was killed, and would then pass no flush on to the medium.
        let script = r#"device=$(losetup --find --show "$0") && exec 3<"$device" && losetup --detach "$device" &&
            echo write back >"/sys/block/${device#/dev/}/queue/write_cache" &&
            umount --lazy "$0" && ln -sf "$device" device && echo attached && exec cat"#;
        let mut command = Command::new("sh");
        command.args(["-c", script]).arg(&image).current_dir(&self.folder);
        let holder =
            self.holder.insert(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        BufReader::new(holder.stdout.as_mut().unwrap()).lines().next().expect("no loop device").unwrap();
        fs::remove_file(image).unwrap();
    }

    fn detach(&mut self) {
        if let Some(mut holder) = self.holder.take() {
            _ = holder.wait();
        }
    }

    #[track_caller]
    pub(super) fn run(&self, line: &str) {
        succeed(&mut shell(&self.folder, line));
    }

    pub(super) fn attempt(&self, line: &str) -> bool {
        shell(&self.folder, line).output().is_ok_and(|output| output.status.success())
    }
}

impl Drop for Drive {
    fn drop(&mut self) {
        self.attempt("umount --lazy data");
        self.detach();
    }
}

fn shell(folder: &Path, line: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", line]).current_dir(folder);
    command
}

/// Runs a test on a thread with mounts of its own. They go with its last process, however the test ends.
pub(super) fn with_private_mounts(test: impl FnOnce() + Send) {
    let run = || {
        #[expect(unsafe_code, reason = "a thread may also unshare its descriptors with this call")]
        // SAFETY: the table of descriptors stays shared.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.expect("this test needs root");
        succeed(Command::new("mount").args(["--make-rprivate", "/"]));
        test();
    };
    thread::scope(|scope| scope.spawn(run).join()).unwrap_or_else(|cause| panic::resume_unwind(cause));
}

/// Forbids io_uring to this thread and all that it starts, as Docker's default profile does.
pub(super) fn forbid_io_uring() {
    let step = |code: u32, skip_if_false, k| libc::sock_filter {
        code: code.try_into().unwrap(),
        jt: 0,
        jf: skip_if_false,
        k,
    };
    let mut steps = [
        step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        step(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_io_uring_setup.try_into().unwrap()),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EPERM.cast_unsigned()),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let filter = libc::sock_fprog { len: steps.len().try_into().unwrap(), filter: steps.as_mut_ptr() };
    #[expect(unsafe_code, reason = "no safe wrapper is at hand")]
    // SAFETY: the kernel copies the filter, which is valid throughout the call.
    let result = unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &raw const filter) };
    assert_eq!(result, 0, "{}", io::Error::last_os_error());
}

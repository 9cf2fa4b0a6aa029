//! Has this host's kernel connect to its gateway over NVMe/TCP, and finds the block device that results.
//!
//! The kernel then reconnects by itself, so no process has to stay. All of this needs root, and can be repeated.

mod users;

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{SocketAddrV4, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use paddock_nvme::identity;
pub use paddock_nvme::identity::uuid_of;
use paddock_nvme::inquiry::{self, Answer};
use users::is_in_use;
pub use users::loop_devices_on;

const FABRICS: &str = "/dev/nvme-fabrics";
const SUBSYSTEMS: &str = "/sys/class/nvme-subsystem";
const CORE_PARAMETERS: &str = "/sys/module/nvme_core/parameters";
/// The kernel looks for the namespace after the connection is made.
const SCAN_TIMEOUT: Duration = Duration::from_secs(10);
/// udev opens a device for a moment after every writer's close.
const BUSY_TIMEOUT: Duration = Duration::from_secs(2);
/// As long as the kernel waits for a gateway that is restarting.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(60);
/// For an inquiry without whose answer the work goes on.
const BRIEF_INQUIRY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {FABRICS}: {0}\n  next:  run this as root, on a kernel that has the module nvme-tcp")]
    NoDriver(io::Error),
    #[error(
        "this kernel's NVMe multipath is off, so a request that has to wait would fail\n  \
         next:  boot with nvme_core.multipath=Y"
    )]
    NoMultipath,
    #[error(
        "cannot connect to the gateway at {0}: {1}\n  \
         next:  check that this host's gateway runs, that the token is for it, and that its configuration has nvme = \"{0}\""
    )]
    Connect(SocketAddrV4, io::Error),
    #[error(
        "no device has appeared, so the token has probably been removed\n  next:  paddock attachment list"
    )]
    NoDevice,
    #[error("that token is not for {0}\n  next:  paddock attachment list")]
    OtherExport(String),
    #[error("{} is in use\n  next:  unmount it, and stop the programs that have it open", .0.display())]
    InUse(PathBuf),
    #[error("cannot disconnect from the gateway: {0}")]
    Disconnect(io::Error),
}

/// One attachment to which the kernel is connected, or is reconnecting.
#[derive(Debug)]
pub struct Mapping {
    pub token: String,
    /// Its subsystem's folder in sysfs.
    folder: PathBuf,
}

/// Returns the token's block device, such as `/dev/nvme1n1`.
pub fn map(token: &str, portal: SocketAddrV4) -> Result<PathBuf, Error> {
    let is_new = connect(token, portal)?;
    if let Some(device) =
        poll(SCAN_TIMEOUT, || Mapping::of_token(token)?.device().filter(|it| File::open(it).is_ok()))
    {
        return Ok(device);
    }
    if let Some(empty) = Mapping::of_token(token).filter(|_| is_new) {
        empty.disconnect()?;
    }
    Err(Error::NoDevice)
}

/// Fails unless the gateway accepts the token for this disk or snapshot.
pub fn check_export(token: &str, export: &str, portal: SocketAddrV4) -> Result<(), Error> {
    if !rustix::process::geteuid().is_root() {
        return Err(Error::NoDriver(io::ErrorKind::PermissionDenied.into()));
    }
    match inquire(token, export, portal, INQUIRY_TIMEOUT).map_err(|error| Error::Connect(portal, error))? {
        Answer::Accepted => Ok(()),
        Answer::OtherExport => Err(Error::OtherExport(export.into())),
        Answer::Ended => Err(Error::NoDevice),
        Answer::Unknown => Err(Error::Connect(portal, io::Error::other("it does not accept the token"))),
    }
}

fn inquire(token: &str, export: &str, portal: SocketAddrV4, timeout: Duration) -> io::Result<Answer> {
    let (mut stream, mut reply) =
        (TcpStream::connect_timeout(&portal.into(), timeout)?, [0; inquiry::REPLY_BYTES]);
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all(&inquiry::request(token, export))?;
    stream.read_exact(&mut reply)?;
    Ok(inquiry::answer(&reply))
}

/// A kernel that cannot turn multipath off, as RHEL 10's, has no such parameter. Only a kernel with multipath has `iopolicy`.
fn has_multipath(parameters: &Path) -> bool {
    let setting = fs::read_to_string(parameters.join("multipath"));
    setting.map_or_else(|_| parameters.join("iopolicy").exists(), |setting| setting.starts_with('Y'))
}

/// Returns false if the kernel has this connection already.
fn connect(token: &str, portal: SocketAddrV4) -> Result<bool, Error> {
    // A comma would start another option.
    if !token.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-') {
        return Err(Error::Connect(portal, io::Error::other("that is no token")));
    }
    if !Path::new(FABRICS).exists() {
        Command::new("modprobe").arg("nvme-tcp").output().map_err(Error::NoDriver)?;
    }
    let mut fabrics = File::options().write(true).open(FABRICS).map_err(Error::NoDriver)?;
    if !has_multipath(CORE_PARAMETERS.as_ref()) {
        return Err(Error::NoMultipath);
    }
    let (nqn, ip, port) = (identity::nqn_of(token), portal.ip(), portal.port());
    let options =
        format!("transport=tcp,traddr={ip},trsvcid={port},nqn={nqn},reconnect_delay=1,ctrl_loss_tmo=-1");
    match fabrics.write_all(options.as_bytes()) {
        Ok(()) => Ok(true),
        Err(error) if error.raw_os_error() == Some(libc::EALREADY) => Ok(false),
        Err(error) => Err(Error::Connect(portal, error)),
    }
}

impl Mapping {
    pub fn all() -> impl Iterator<Item = Self> {
        entries(SUBSYSTEMS).filter_map(|folder| {
            let nqn = fs::read_to_string(folder.join("subsysnqn")).ok()?;
            Some(Self { token: identity::token_in(nqn.trim_end())?.to_owned(), folder })
        })
    }

    pub fn of_token(token: &str) -> Option<Self> {
        Self::all().find(|mapping| mapping.token == token)
    }

    /// `device` may be a link, as in `/dev/disk/by-id`.
    pub fn of_device(device: &Path) -> Option<Self> {
        let device = fs::canonicalize(device).ok()?;
        Self::all().find(|mapping| mapping.device().as_ref() == Some(&device))
    }

    /// `None` once the kernel has found that the token was removed.
    pub fn device(&self) -> Option<PathBuf> {
        let disk = entries(&self.folder).find(|entry| entry.join("size").exists())?;
        Some(Path::new("/dev").join(disk.file_name()?))
    }

    /// Whether the gateway says that the token has ended. If it cannot tell, a mapping without a device counts, although
    /// the kernel may still be looking for that. A read could wait for ever.
    pub fn is_dead(&self) -> bool {
        match self.inquire("") {
            Some(Answer::Ended) => true,
            Some(Answer::OtherExport) => false,
            Some(Answer::Accepted | Answer::Unknown) | None => self.device().is_none(),
        }
    }

    /// Whether the gateway says that the token is for another disk or snapshot.
    pub fn is_of_other_than(&self, export: &str) -> bool {
        self.inquire(export) == Some(Answer::OtherExport)
    }

    /// Asks the gateway, unless the kernel has lost a device's connection to it.
    fn inquire(&self, export: &str) -> Option<Answer> {
        let is_live = |it: &PathBuf| fs::read(it.join("state")).is_ok_and(|state| state == b"live\n");
        let mut controllers = entries(&self.folder).filter(|it| is_live(it) || self.device().is_none());
        let address = controllers.find_map(|it| fs::read_to_string(it.join("address")).ok())?;
        let part = |key| address.trim_end().split(',').find_map(|it| it.strip_prefix(key));
        let portal = SocketAddrV4::new(part("traddr=")?.parse().ok()?, part("trsvcid=")?.parse().ok()?);
        inquire(&self.token, export, portal, BRIEF_INQUIRY_TIMEOUT).ok()
    }

    /// Removes the device, unless something has it mounted or open.
    pub fn unmap(&self) -> Result<(), Error> {
        if let Some(device) = self.device()
            && poll(BUSY_TIMEOUT, || (!is_in_use(&device)).then_some(())).is_none()
        {
            return Err(Error::InUse(device));
        }
        self.disconnect()
    }

    /// Removes the device, whose users then get errors.
    pub fn disconnect(&self) -> Result<(), Error> {
        for switch in entries(&self.folder).map(|it| it.join("delete_controller")).filter(|it| it.exists()) {
            fs::write(switch, "1").map_err(Error::Disconnect)?;
        }
        Ok(())
    }
}

fn entries<P: AsRef<Path>>(folder: P) -> impl Iterator<Item = PathBuf> + use<P> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn poll<T>(timeout: Duration, mut look: impl FnMut() -> Option<T>) -> Option<T> {
    let started = Instant::now();
    loop {
        let found = look();
        if found.is_some() || started.elapsed() > timeout {
            return found;
        }
        thread::sleep(started.elapsed().clamp(Duration::from_millis(2), Duration::from_millis(100)));
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use paddock_nvme::Status;

    use super::*;

    #[test]
    fn a_mapping_whose_device_has_yet_to_appear_is_dead_only_if_its_token_has_ended() {
        for state in ["connecting\n", "live\n"] {
            assert!(!is_dead_without_a_device(state, Status::INVALID_HOST), "{state}");
            assert!(is_dead_without_a_device(state, Status::DENIED), "{state}");
        }
    }

    fn is_dead_without_a_device(state: &str, Status(answer): Status) -> bool {
        let (gateway, subsystem) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
        let (port, controller) = (gateway.local_addr().unwrap().port(), subsystem.path().join("nvme0"));
        fs::create_dir(&controller).unwrap();
        fs::write(controller.join("state"), state).unwrap();
        fs::write(controller.join("address"), format!("traddr=127.0.0.1,trsvcid={port}\n")).unwrap();
        thread::spawn(move || {
            let (mut stream, mut reply) = (gateway.accept().unwrap().0, [0; inquiry::REPLY_BYTES]);
            stream.read_exact(&mut inquiry::request("a", "")).unwrap();
            reply[inquiry::REPLY_BYTES - 2..].copy_from_slice(&(answer << 1).to_le_bytes());
            stream.write_all(&reply).unwrap();
        });
        Mapping { token: "a".into(), folder: subsystem.path().into() }.is_dead()
    }

    #[test]
    fn multipath_is_on_if_the_kernel_says_so_or_cannot_turn_it_off() {
        for (files, is_on) in [
            (&[("multipath", "Y\n"), ("iopolicy", "numa\n")][..], true),
            (&[("multipath", "N\n"), ("iopolicy", "numa\n")], false),
            (&[("iopolicy", "numa\n")], true),
            (&[("io_timeout", "30\n")], false),
        ] {
            let folder = tempfile::tempdir().unwrap();
            files.iter().for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
            assert_eq!(has_multipath(folder.path()), is_on, "{files:?}");
        }
    }
}

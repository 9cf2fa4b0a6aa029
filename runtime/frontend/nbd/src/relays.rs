//! Tells whether a process on the unix socket may be a proxy or a tunnel, which carries another client's bytes.
//!
//! Linux shows most sockets by which a relay gets its clients: a listener, a connection that it has accepted, or one to
//! another machine. A program that has such a socket for another purpose must name itself. This finds the relays that
//! speak NBD, which [reading ahead](crate::read_ahead) does not give away.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use paddock_client::keys::is_hidden;
use paddock_frontend_stream::tcp_sockets;

/// Whoever started a process has chosen where its output goes. Its input counts, since inetd puts a client there.
const OUTPUT_STREAMS: [&str; 2] = ["1", "2"];
/// The kernel's names of the protocols whose every socket may reach another machine.
const OTHER_TRANSPORTS: [&str; 4] = ["UDP", "SCTP", "MPTCP", "AF_VSOCK"];
/// A process with this many sockets is looked at only once in [`MAX_AGE`], or opening thousands of disks would take
/// quadratic time. A smaller one may be a relay that has had no client until now.
const MANY_SOCKETS: usize = 64;
const MAX_AGE: Duration = Duration::from_secs(1);

/// What a process's sockets say of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sign {
    None,
    /// It holds a connection that it has accepted.
    Accepted,
    /// It listens, and so may get a client later.
    Listening,
    /// It has dialed an address that may be another machine's.
    Remote,
    /// The gateway may not look into it, as into another user's without privileges.
    Hidden,
}

#[derive(Default)]
pub(crate) struct RelayDetector {
    /// The answers for processes with many sockets, and when each was found.
    recent: BTreeMap<u32, (Sign, Instant)>,
}

impl RelayDetector {
    pub(crate) fn sign_of(&mut self, pid: u32) -> io::Result<Sign> {
        self.recent.retain(|_, (_, found_at)| found_at.elapsed() < MAX_AGE);
        if let Some(&(answer, _)) = self.recent.get(&pid) {
            return Ok(answer);
        }
        let process = PathBuf::from(format!("/proc/{pid}"));
        let found =
            sockets_of(&process).and_then(|sockets| Ok((sockets.len(), sign_among(&process, sockets)?)));
        let (sockets, answer) = match found {
            Err(error) if is_hidden(&error) => return Ok(Sign::Hidden),
            other => other?,
        };
        if sockets >= MANY_SOCKETS {
            self.recent.insert(pid, (answer, Instant::now()));
        }
        Ok(answer)
    }
}

/// By inode, the links to a process's sockets.
type Sockets = BTreeMap<u64, PathBuf>;

fn sockets_of(process: &Path) -> io::Result<Sockets> {
    let mut sockets = Sockets::new();
    for entry in fs::read_dir(process.join("fd"))? {
        let entry = entry?;
        if OUTPUT_STREAMS.iter().any(|&stream| entry.file_name() == stream) {
            continue;
        }
        let target = match fs::read_link(entry.path()) {
            // It has been closed since it was listed.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            target => target?,
        };
        let inode = target.to_str().and_then(|it| it.strip_prefix("socket:[")?.strip_suffix(']'));
        sockets.extend(inode.and_then(|inode| Some((inode.parse::<u64>().ok()?, entry.path()))));
    }
    Ok(sockets)
}

/// A socket is listed only in the network namespace in which it was made, and that need not be its holder's.
fn sign_among(process: &Path, mut sockets: Sockets) -> io::Result<Sign> {
    let gateway = Path::new("/proc/self");
    let mut sign = Sign::None;
    // If the two share a namespace, the second reading finds what the first has skipped because the table changed.
    for viewer in [process, gateway] {
        let table = fs::read(viewer.join("net/unix"))?;
        for (inode, own_sign) in String::from_utf8_lossy(&table).lines().filter_map(unix_socket) {
            match sockets.remove(&inode).map(|_| own_sign) {
                Some(Sign::Accepted) => return Ok(Sign::Accepted),
                Some(Sign::Listening) => sign = Sign::Listening,
                _ => {}
            }
        }
        if sockets.is_empty() {
            return Ok(sign);
        }
    }
    let (listeners, connected): (Vec<_>, Vec<_>) =
        tcp_sockets::list()?.into_iter().partition(|it| it.is_listening);
    let listened_on = BTreeSet::from_iter(listeners.iter().map(|listener| listener.address));
    let dialing_ports = tcp_sockets::dialing_ports();
    // An accepted socket has the address of a listener, or the port of one that listens on every address. If that
    // has been closed, the port may still show that it was not dialed from.
    let is_accepted = |(ip, port): (IpAddr, u16)| {
        listened_on.contains(&(ip, port))
            || listened_on.iter().any(|&(ip, other)| other == port && ip.is_unspecified())
            || !dialing_ports.contains(&port)
    };
    if connected.iter().any(|socket| sockets.contains_key(&socket.inode) && is_accepted(socket.address)) {
        return Ok(Sign::Accepted);
    }
    if listeners.iter().any(|it| sockets.contains_key(&it.inode)) {
        sign = Sign::Listening;
    }
    let mut is_remote =
        connected.iter().any(|it| sockets.contains_key(&it.inode) && !it.address.0.is_loopback());
    for socket in listeners.iter().chain(&connected) {
        sockets.remove(&socket.inode);
    }
    // An accepted unix socket is in its client's namespace. TCP sockets in another one take long to list, so any counts.
    let is_elsewhere = fs::read_link(process.join("ns/net"))? != fs::read_link(gateway.join("ns/net"))?;
    for protocol in sockets.iter().filter_map(|(&inode, link)| protocol_of(inode, link)) {
        if protocol.starts_with("UNIX") || (is_elsewhere && protocol.starts_with("TCP")) {
            return Ok(Sign::Accepted);
        }
        is_remote |= OTHER_TRANSPORTS.iter().any(|it| protocol.starts_with(it));
    }
    Ok(if is_remote { Sign::Remote } else { sign })
}

/// Such as `UNIX-STREAM` or `TCPv6`. `None` if the socket has been closed.
fn protocol_of(inode: u64, link: &Path) -> Option<String> {
    let mut name = [0; 32];
    let length = rustix::fs::getxattr(link, "system.sockprotoname", &mut name[..]).ok()?;
    (fs::metadata(link).ok()?.ino() == inode).then(|| String::from_utf8_lossy(&name[..length]).into_owned())
}

/// Takes a line of `/proc/net/unix`, and returns the socket's inode and its sign. One that was accepted is a connected
/// stream with a name, namely its listener's.
fn unix_socket(line: &str) -> Option<(u64, Sign)> {
    const LISTENS: &str = "00010000";
    const STREAM: &str = "0001";
    const CONNECTED: &str = "03";
    let [_, _, _, flags, kind, state, inode, ref name @ ..] = Vec::from_iter(line.split_whitespace())[..]
    else {
        return None;
    };
    let sign = match name.first() {
        Some(_) if (kind, state) == (STREAM, CONNECTED) => Sign::Accepted,
        Some(_) if flags == LISTENS => Sign::Listening,
        _ => Sign::None,
    };
    Some((inode.parse().ok()?, sign))
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream, UdpSocket};
    use std::os::fd::OwnedFd;
    use std::os::unix::net::{UnixListener, UnixStream};
    use std::process::{self, Command, Stdio};
    use std::sync::Mutex;
    use std::{env, thread};

    use super::*;

    /// One test looks at this process's own sockets, so no other may have any meanwhile.
    static SOCKETS: Mutex<()> = Mutex::new(());

    #[test]
    fn a_process_may_be_a_relay_while_it_holds_a_connection_that_it_has_accepted() {
        let _alone = SOCKETS.lock();
        let mut detector = RelayDetector::default();
        let mut has_accepted = |pid| detector.sign_of(pid).ok().map(|sign| sign == Sign::Accepted);
        for address in ["127.0.0.1:0", "0.0.0.0:0"] {
            let listener = TcpListener::bind(address).unwrap();
            let _dialed = TcpStream::connect(("127.0.0.1", listener.local_addr().unwrap().port())).unwrap();
            assert_eq!(has_accepted(process::id()), Some(false));
            let _accepted = listener.accept().unwrap();
            assert_eq!(has_accepted(process::id()), Some(true));
        }
        let folder = tempfile::tempdir().unwrap();
        let listener = UnixListener::bind(folder.path().join("proxy")).unwrap();
        let _dialed = UnixStream::connect(folder.path().join("proxy")).unwrap();
        assert_eq!(has_accepted(process::id()), Some(false));
        let _accepted = listener.accept().unwrap();
        assert_eq!(has_accepted(process::id()), Some(true));

        assert_eq!(detector.sign_of(u32::MAX).ok(), Some(Sign::Hidden));
    }

    /// Looks at a process that holds only this socket, and that `launcher` starts.
    fn is_accepted(launcher: &[&str], socket: impl Into<OwnedFd>) -> Option<bool> {
        let mut command = Command::new("env");
        command.args(launcher).args(["sh", "-c", "exec 3<&0 </dev/null; echo; exec sleep 600"]);
        let mut holder = command.stdin(socket.into()).stdout(Stdio::piped()).spawn().unwrap();
        holder.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        let answer = RelayDetector::default().sign_of(holder.id()).ok().map(|sign| sign == Sign::Accepted);
        holder.kill().unwrap();
        holder.wait().unwrap();
        answer
    }

    #[test]
    fn a_relay_is_recognised_although_it_has_closed_its_listener() {
        let _alone = SOCKETS.lock();
        let listener = (1024..).find_map(|port| TcpListener::bind(("127.0.0.1", port)).ok()).unwrap();
        let dialed = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (accepted, _) = listener.accept().unwrap();
        drop(listener);
        assert_eq!(is_accepted(&[], dialed.try_clone().unwrap()), Some(false));
        assert_eq!(is_accepted(&[], accepted), Some(true));
    }

    #[test]
    fn a_relay_is_recognised_although_its_connection_is_its_standard_input() {
        let _alone = SOCKETS.lock();
        let folder = tempfile::tempdir().unwrap();
        let listener = UnixListener::bind(folder.path().join("proxy")).unwrap();
        let _dialed = UnixStream::connect(folder.path().join("proxy")).unwrap();
        let (accepted, unnamed) = (listener.accept().unwrap().0, UnixStream::pair().unwrap());
        for (input, is_relay) in [(accepted, true), (unnamed.0, false)] {
            let mut command = Command::new("sh");
            command.args(["-c", "echo; exec sleep 600"]).stdin(OwnedFd::from(input));
            let mut holder = command.stdout(Stdio::piped()).spawn().unwrap();
            holder.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
            let answer =
                RelayDetector::default().sign_of(holder.id()).ok().map(|sign| sign == Sign::Accepted);
            holder.kill().unwrap();
            holder.wait().unwrap();
            assert_eq!(answer, Some(is_relay));
        }
    }

    /// It runs again in a network namespace, whose address stands for one that other machines can reach.
    #[test]
    fn a_tunnel_is_recognised_by_its_connection_to_another_machine() {
        const INSIDE: &str = "PADDOCK_TEST_IN_NAMESPACE";
        let _alone = SOCKETS.lock();
        if env::var_os(INSIDE).is_none() {
            let script = "ip link set lo up && ip address add 192.0.2.1 dev lo && exec \"$0\" --exact \"$1\"";
            let mut again = Command::new("unshare");
            again.args(["--map-root-user", "--net", "sh", "-c", script]).env(INSIDE, "1");
            let output =
                again.arg(env::current_exe().unwrap()).args(thread::current().name()).output().unwrap();
            assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
            return;
        }
        let listener = TcpListener::bind("192.0.2.1:0").unwrap();
        let _dialed = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        assert_eq!(RelayDetector::default().sign_of(process::id()).unwrap(), Sign::Remote);
    }

    #[test]
    fn a_tunnel_over_udp_is_recognised() {
        let _alone = SOCKETS.lock();
        let _socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        assert_eq!(RelayDetector::default().sign_of(process::id()).unwrap(), Sign::Remote);
    }

    #[test]
    fn a_relay_is_missed_if_its_closed_listener_had_a_port_that_the_kernel_dials_from() {
        let _alone = SOCKETS.lock();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _dialed = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (accepted, _) = listener.accept().unwrap();
        drop(listener);
        assert_eq!(is_accepted(&[], accepted), Some(false));
    }

    #[test]
    fn a_relay_is_recognised_in_a_network_namespace_of_its_own() {
        const UNSHARE: &[&str] = &["unshare", "--map-root-user", "--net"];
        let _alone = SOCKETS.lock();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let dialed = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        assert_eq!(is_accepted(UNSHARE, dialed.try_clone().unwrap()), Some(false));
        assert_eq!(is_accepted(UNSHARE, listener.accept().unwrap().0), Some(true));

        let folder = tempfile::tempdir().unwrap();
        let listener = UnixListener::bind(folder.path().join("proxy")).unwrap();
        let dialed = UnixStream::connect(folder.path().join("proxy")).unwrap();
        assert_eq!(is_accepted(UNSHARE, dialed.try_clone().unwrap()), Some(false));
        assert_eq!(is_accepted(UNSHARE, listener.accept().unwrap().0), Some(true));
    }

    #[test]
    fn a_relay_is_recognised_although_its_client_is_in_another_network_namespace() {
        let _alone = SOCKETS.lock();
        let folder = tempfile::tempdir().unwrap();
        let listener = UnixListener::bind(folder.path().join("proxy")).unwrap();
        let mut client = Command::new("unshare");
        client.args(["--map-root-user", "--net", "qemu-img", "info"]).stderr(Stdio::null());
        let mut client = client.arg(format!("nbd:unix:{}/proxy", folder.path().display())).spawn().unwrap();
        let answer = is_accepted(&[], listener.accept().unwrap().0);
        client.kill().unwrap();
        client.wait().unwrap();
        assert_eq!(answer, Some(true));
    }
}

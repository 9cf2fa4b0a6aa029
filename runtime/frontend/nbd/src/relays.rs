//! Tells whether a process on the unix socket may be a proxy or a tunnel, which carries another client's bytes.
//!
//! A relay holds the connection that it has accepted from that client, and Linux shows that. The sign can be wrong
//! either way: a program may serve something else, and `ssh -R` accepts nothing. So it is only ever a reason for more
//! caution, and never lifts the rule that keeps late writes out.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use crate::tcp_sockets;

/// Whoever started a process has chosen what its standard streams are.
const STANDARD_STREAMS: [&str; 3] = ["0", "1", "2"];
/// A process with this many sockets is looked at only once in [`MAX_AGE`], or opening thousands of disks would take
/// quadratic time. A smaller one may be a relay that has had no client until now.
const MANY_SOCKETS: usize = 64;
const MAX_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RelayDetector {
    /// The answers for processes with many sockets, and when each was found.
    recent: BTreeMap<u32, (Option<bool>, Instant)>,
}

impl RelayDetector {
    /// Whether the process holds a connection that it has accepted. `None` if that cannot be seen, as for another
    /// user's process if the gateway has no privileges.
    pub(crate) fn has_accepted(&mut self, pid: u32) -> Option<bool> {
        self.recent.retain(|_, (_, found_at)| found_at.elapsed() < MAX_AGE);
        if let Some(&(answer, _)) = self.recent.get(&pid) {
            return answer;
        }
        let process = PathBuf::from(format!("/proc/{pid}"));
        let sockets = socket_inodes(&process).ok()?;
        let answer = has_accepted_any(&process, &sockets).ok();
        if sockets.len() >= MANY_SOCKETS {
            self.recent.insert(pid, (answer, Instant::now()));
        }
        answer
    }
}

fn socket_inodes(process: &Path) -> io::Result<BTreeSet<u64>> {
    let mut inodes = BTreeSet::new();
    for entry in fs::read_dir(process.join("fd"))? {
        let entry = entry?;
        if STANDARD_STREAMS.iter().any(|&stream| entry.file_name() == stream) {
            continue;
        }
        let target = match fs::read_link(entry.path()) {
            // It has been closed since it was listed.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            target => target?,
        };
        let inode = target.to_str().and_then(|it| it.strip_prefix("socket:[")?.strip_suffix(']'));
        inodes.extend(inode.and_then(|inode| inode.parse::<u64>().ok()));
    }
    Ok(inodes)
}

fn has_accepted_any(process: &Path, sockets: &BTreeSet<u64>) -> io::Result<bool> {
    let table = fs::read(process.join("net/unix"))?;
    let mut unix = BTreeMap::from_iter(String::from_utf8_lossy(&table).lines().filter_map(unix_socket));
    unix.retain(|inode, _| sockets.contains(inode));
    let has_accepted = unix.values().any(|&is_accepted| is_accepted);
    if has_accepted || unix.len() == sockets.len() {
        return Ok(has_accepted);
    }
    if fs::read_link(process.join("ns/net"))? != fs::read_link("/proc/self/ns/net")? {
        return Err(io::Error::other("its TCP sockets are in another network namespace"));
    }
    // An accepted socket has the address of a listener, or the port of one that listens on every address.
    let (listeners, connected): (Vec<_>, Vec<_>) =
        tcp_sockets::list()?.into_iter().partition(|it| it.is_listening);
    let listened_on = BTreeSet::from_iter(listeners.iter().map(|listener| listener.address));
    let mut own =
        connected.iter().filter(|socket| sockets.contains(&socket.inode)).map(|socket| socket.address);
    Ok(own.any(|(ip, port)| listened_on.contains(&(ip, port)) || listened_on.contains(&(0, port))))
}

/// Takes a line of `/proc/net/unix`, and returns the socket's inode and whether it was accepted. Then it is a
/// connected stream with a name, namely its listener's.
fn unix_socket(line: &str) -> Option<(u64, bool)> {
    const STREAM: &str = "0001";
    const CONNECTED: &str = "03";
    let [_, _, _, _, kind, state, inode, ref name @ ..] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    Some((inode.parse().ok()?, (kind, state) == (STREAM, CONNECTED) && !name.is_empty()))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::unix::net::{UnixListener, UnixStream};
    use std::process;

    use super::*;

    #[test]
    fn a_process_may_be_a_relay_while_it_holds_a_connection_that_it_has_accepted_or_cannot_be_seen() {
        let mut detector = RelayDetector::default();
        let mut has_accepted = |pid| detector.has_accepted(pid);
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

        assert_eq!(has_accepted(u32::MAX), None);
    }
}

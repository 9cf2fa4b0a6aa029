//! A proxy in the test's own process, from one Unix socket to another.

use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io, thread};

use crate::isolation::assert_in_own_process;

pub(crate) struct Proxy {
    path: PathBuf,
    listener: Arc<UnixListener>,
    clients: Arc<Mutex<Vec<UnixStream>>>,
}

impl Proxy {
    pub(crate) fn start(path: PathBuf, server: PathBuf) -> Self {
        assert_in_own_process();
        fs::write("/proc/self/comm", "proxy").unwrap();
        let proxy =
            Self { listener: Arc::new(UnixListener::bind(&path).unwrap()), path, clients: Arc::default() };
        let (listener, clients) = (proxy.listener.clone(), proxy.clients.clone());
        thread::spawn(move || {
            for client in listener.incoming().map_while(Result::ok) {
                if let Ok(server) = UnixStream::connect(&server) {
                    forward(&client, &server);
                    forward(&server, &client);
                    clients.lock().unwrap().push(client);
                }
            }
        });
        proxy
    }

    /// Breaks the connections from its clients, and so closes its own to the server.
    pub(crate) fn break_connections(&self) {
        for client in self.clients.lock().unwrap().drain(..) {
            _ = client.shutdown(Shutdown::Both);
        }
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Proxy {
    /// Makes the thread's `accept` fail.
    fn drop(&mut self) {
        _ = rustix::net::shutdown(&self.listener, rustix::net::Shutdown::Both);
    }
}

pub(crate) fn forward(from: &UnixStream, to: &UnixStream) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    thread::spawn(move || {
        _ = io::copy(&mut from, &mut to);
        _ = to.shutdown(Shutdown::Both);
    });
}

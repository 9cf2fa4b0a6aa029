//! A proxy in the test's own process, from one Unix socket to another.

use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{io, thread};

pub(crate) struct Proxy {
    path: PathBuf,
    listener: Arc<UnixListener>,
}

impl Proxy {
    pub(crate) fn start(path: PathBuf, server: PathBuf) -> Self {
        let proxy = Self { listener: Arc::new(UnixListener::bind(&path).unwrap()), path };
        let listener = proxy.listener.clone();
        thread::spawn(move || {
            for client in listener.incoming().map_while(Result::ok) {
                if let Ok(server) = UnixStream::connect(&server) {
                    forward(&client, &server);
                    forward(&server, &client);
                }
            }
        });
        proxy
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

fn forward(from: &UnixStream, to: &UnixStream) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    thread::spawn(move || {
        _ = io::copy(&mut from, &mut to);
        _ = to.shutdown(Shutdown::Both);
    });
}

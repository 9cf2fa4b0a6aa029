//! What an operator can ask of the gateway on the same host, through its *operator's socket*.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Channel;

/// Longer than all the steps of a restart may take.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Has this program succeed the gateway's process. The answer is a [`Restarted`].
    Restart(OsString),
    /// Hangs up on the clients of this export that have missed its growth. The answer is their number.
    Reconnect(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Restarted {
    pub pid: u32,
    /// How many connections the new process serves.
    pub kept: usize,
    /// How many have ended, or still wait for their disks.
    pub not_kept: usize,
}

/// An error says what was refused, why, and what to do next.
pub type Answer<T> = Result<T, String>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "no gateway listens on {0}\n  cause: it does not run, or is of release 0.3.0 or earlier\n  \
         next:  start or restart its service"
    )]
    NotListening(String),
    #[error(
        "the gateway has not answered on {0}: {1}\n  next:  run this as root or as the gateway's user, and read its log"
    )]
    NoAnswer(String, io::Error),
    #[error("{0}")]
    Refused(String),
}

pub fn restart(socket: &Path, program: &Path) -> Result<Restarted, Error> {
    ask(socket, &Request::Restart(program.into()))
}

pub fn reconnect(socket: &Path, export: &str) -> Result<usize, Error> {
    ask(socket, &Request::Reconnect(export.to_owned()))
}

fn ask<T: serde::de::DeserializeOwned>(socket: &Path, request: &Request) -> Result<T, Error> {
    let exchange = || {
        let channel = Channel::new(UnixStream::connect(socket)?);
        channel.send(request, TIMEOUT)?;
        channel.receive::<Answer<T>>(Some(TIMEOUT))
    };
    let path = socket.display().to_string();
    match exchange() {
        Ok(answer) => answer.map_err(Error::Refused),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) => {
            Err(Error::NotListening(path))
        }
        Err(error) => Err(Error::NoAnswer(path, error)),
    }
}

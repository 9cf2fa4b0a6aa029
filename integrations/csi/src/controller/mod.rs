//! The controller: volumes are disks, and a node's right to one is a token.
//!
//! It keeps no state. A volume's id is its disk's `NAME:ID`, so a call that is repeated late never meets a newer disk.

mod attachments;
mod class;
mod snapshots;
mod volumes;

use std::path::PathBuf;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_client::Client;
use paddock_admin_types::{Kind, Problem};
use tonic::{Code, Status};
use xxhash_rust::xxh3::xxh3_128;

use crate::proto::{Capabilities, Empty};
use crate::services::Outcome;

/// How soon a renewed credential is picked up.
const RELOAD_INTERVAL: Duration = Duration::from_secs(600);
/// How long a call waits for a snapshot or a clone, before its caller is told to call again.
const SEAL_TIMEOUT: Duration = Duration::from_secs(10);
/// With this, a snapshot's `NAME:ID@SNAPSHOT` fits in the 128 bytes that CSI allows. Kubernetes's names are shorter.
const MAX_NAME_BYTES: usize = 50;

pub(crate) struct Controller {
    config: PathBuf,
    /// With the time at which it was made.
    client: Mutex<(Client, Instant)>,
}

impl Controller {
    pub(crate) fn new(config: PathBuf) -> Result<Self, Problem> {
        Ok(Self { client: Mutex::new((Client::open(&config)?, Instant::now())), config })
    }

    pub(crate) fn controller_get_capabilities(&self, _: &Empty) -> Outcome<Capabilities> {
        const VOLUMES: i32 = 1;
        const ATTACHMENTS: i32 = 2;
        const SNAPSHOTS: i32 = 5;
        const LISTS_OF_SNAPSHOTS: i32 = 6;
        const CLONES: i32 = 7;
        const GROWTH: i32 = 9;
        const MODES_FOR_PODS: i32 = 13;
        Ok(Capabilities::of(&[
            VOLUMES,
            ATTACHMENTS,
            SNAPSHOTS,
            LISTS_OF_SNAPSHOTS,
            CLONES,
            GROWTH,
            MODES_FOR_PODS,
        ]))
    }

    /// Makes one request of the admin API.
    fn ask<T>(&self, request: impl FnOnce(&Client) -> Result<T, Problem>) -> Outcome<T> {
        self.client().and_then(|client| request(&client)).map_err(|problem| as_status(&problem))
    }

    /// Likewise, but gives `None` if what the request names does not exist.
    fn find<T>(&self, request: impl FnOnce(&Client) -> Result<T, Problem>) -> Outcome<Option<T>> {
        match self.ask(request) {
            Err(status) if status.code() == Code::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    fn client(&self) -> Result<Client, Problem> {
        let mut latest = self.client.lock().expect("nothing panics under this lock");
        if latest.1.elapsed() > RELOAD_INTERVAL {
            *latest = (Client::open(&self.config)?, Instant::now());
        }
        Ok(latest.0.clone())
    }
}

fn as_status(problem: &Problem) -> Status {
    let code = match problem.kind {
        _ if problem.code == "over_quota" => Code::ResourceExhausted,
        Kind::Invalid => Code::InvalidArgument,
        Kind::NotFound => Code::NotFound,
        Kind::Conflict | Kind::Unsafe => Code::FailedPrecondition,
        // The change may have been made, and with this code the sidecars keep asking until they know.
        Kind::Unreachable | Kind::TimedOut | Kind::Failed => Code::Unavailable,
    };
    Status::new(code, problem.to_string())
}

/// What a volume or snapshot is called in Paddock, where a name has fewer characters to choose from.
fn plain_name(name: &str) -> String {
    if name.len() <= MAX_NAME_BYTES && paddock_types::is_plain_name(name) {
        return name.to_owned();
    }
    format!("csi-{:032x}", xxh3_128(name.as_bytes()))
}

/// Waits for what needs its disk to be quiesced, which mostly takes milliseconds.
fn await_seal<T>(name: &str, mut look: impl FnMut() -> Outcome<Option<T>>) -> Outcome<T> {
    let started = Instant::now();
    while started.elapsed() < SEAL_TIMEOUT {
        if let Some(sealed) = look()? {
            return Ok(sealed);
        }
        thread::sleep(Duration::from_millis(200));
    }
    Err(Status::unavailable(format!(
        "{name} still waits for its source to be quiesced; see `paddock status`"
    )))
}

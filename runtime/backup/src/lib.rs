//! Scheduled snapshots, and their compressed and encrypted copies in S3 or a folder.
//!
//! A *point* is one snapshot of one disk in the store: a full backup, or a diff from its parent. A *chain* is a full backup
//! with the diffs that build on it. The *runner* keeps no state, so any number may run, and any may be killed. Four rules
//! make that safe:
//!
//! - Every object has a name of its own, with a random part, so none ever gets other contents. The three
//!   exceptions, a sign, a cluster's whereabouts and the name of a disk's newest point, hold no data.
//! - A point exists only once its manifest is written, which follows all its data.
//! - Chains share nothing, and only whole chains are deleted, manifests first.
//! - A chain is deleted because newer ones have been read back, and never because something is missing.
//!
//! [`layout`] names the objects, [`send`] makes points, and [`prune`] deletes them. A [`mirror`] is a backup with a follower.

mod config;
mod group_restore;
mod history;
mod keys;
mod layout;
mod mirror;
mod objects;
mod original;
mod parity;
mod prune;
mod restore;
mod runner;
mod schedule;
mod scripts;
mod scrub;
mod select;
mod send;
mod setup;
mod status;
mod store;
mod verify;

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, SystemTime};

use paddock_admin_client::Client;
use paddock_admin_types::{Disk, Kind, MirrorMark, Problem, Snapshot};
use paddock_diff::{Changes, Checksum};

pub use self::config::{Bucket, Config, Policy, Shard, parse_period};
pub use self::history::Condition;
pub use self::mirror::{
    Choice, GroupState, GroupStatus, Mirror, Mirrors, enable as enable_mirror, follow as follow_mirror,
};
pub use self::prune::Doomed;
pub use self::restore::{Restored, unreadable};
pub use self::select::{Listed, Selection};
pub use self::send::{limits_of, settings_of};
pub use self::setup::{NewKey, Place, check_key, init};
pub use self::status::{DiskStatus, PolicyStatus};
pub use self::verify::Verified;

type Result<T> = std::result::Result<T, Problem>;

/// One store, with the keys to it.
pub struct Backups<'a> {
    config: Arc<Config>,
    keys: Arc<keys::Keys>,
    store: store::Store,
    /// When this process last wrote the store's sign, in seconds since 1970.
    signed: Arc<AtomicU64>,
    watcher: &'a dyn Watcher,
}

/// The disks' side: the admin API, and a gateway for the data.
pub trait Cluster: Sync {
    fn admin(&self) -> &Client;

    /// Keeps the snapshot open until the result is dropped.
    fn open_snapshot(&self, disk: &Disk, snapshot: &Snapshot) -> Result<Box<dyn std::any::Any>>;

    /// Writes the snapshot as a full backup, or as a diff from a base. That is refused as a conflict unless the base has
    /// the checksum, if one is given.
    fn export(
        &self,
        disk: &Disk,
        snapshot: &Snapshot,
        base: Option<(&Snapshot, Option<Checksum>)>,
        output: &mut dyn Write,
    ) -> Result<Exported>;

    /// Makes a disk from a full backup, and returns its id. No disk is left unless the backup turns out to be whole.
    /// It has the mark before any guest could open it.
    fn import(&self, name: &str, backup: &mut dyn Changes, mark: Option<MirrorMark>) -> Result<u64>;

    /// Applies a diff to a mirror's standby, or replaces its data by a full backup's, and takes the backup's snapshot.
    fn change_standby(&self, disk: &Disk, backup: &mut dyn Changes) -> Result<()>;
}

pub struct Exported {
    /// Of the snapshot's contents. A diff derives it from its base's.
    pub checksum: Checksum,
    pub data_bytes: u64,
    /// The backup's header has that mark.
    pub may_have_lost_data: bool,
}

/// Whoever follows the work: an operator, or a log.
pub trait Watcher: Sync {
    fn remark(&self, text: &str);

    /// Shows a task of this many steps until the result is dropped. That is called with the steps that are done.
    fn progress(&self, task: String, steps: u64) -> Box<dyn Fn(u64) + '_>;
}

impl<'a> Backups<'a> {
    /// Reads a `backup.toml` and its keys. The store is not asked anything yet.
    pub fn open(config: &Path, watcher: &'a dyn Watcher) -> Result<Self> {
        let config = Config::load(config)?;
        let keys = Arc::new(keys::Keys::load_own(&config.key)?);
        Ok(Self {
            store: store::Store::open(&config)?,
            config: Arc::new(config),
            keys,
            signed: Arc::default(),
            watcher,
        })
    }

    /// The same, with this [limit](store::Store::within) on each call to the store.
    pub fn within(&self, limit: Duration) -> Self {
        self.through(self.store.within(limit))
    }

    fn through(&self, store: store::Store) -> Self {
        Self {
            store,
            config: Arc::clone(&self.config),
            keys: Arc::clone(&self.keys),
            signed: Arc::clone(&self.signed),
            watcher: self.watcher,
        }
    }
}

/// In seconds since 1970.
fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Stands for a text that the store must not show.
fn digest(text: &str) -> String {
    hex::encode(&ring::digest::digest(&ring::digest::SHA256, text.as_bytes()).as_ref()[..8])
}

fn digest_number(text: &str) -> u64 {
    u64::from_str_radix(&digest(text), 16).expect("a digest has 64 bits")
}

const DAMAGED: &str = "backup_damaged";

/// The store has answered, and what it has is wrong. A store that fails to answer is no such case.
fn damaged(object: impl Display, how: impl Display) -> Problem {
    Problem::new(Kind::Failed, DAMAGED, "the backup is damaged")
        .because(format!("the object {object} {how}"))
        .next("put that object back, or choose another point from paddock backup list")
}

fn file_error(path: &Path) -> impl Fn(io::Error) -> Problem {
    move |error| Problem::new(Kind::Failed, "file", format!("{}: {error}", path.display()))
}

/// One problem for all that have failed. Each has been shown by itself, unless it is the only one.
fn summarise(mut failures: Vec<Problem>, watcher: &dyn Watcher) -> Result<()> {
    if failures.len() < 2 {
        return failures.pop().map_or(Ok(()), Err);
    }
    for failure in &failures {
        watcher.remark(&failure.to_string());
    }
    let first = failures.swap_remove(0);
    Err(Problem {
        message: format!("{}, and {} more failed as shown above", first.message, failures.len()),
        ..first
    })
}

/// Says what the problem has prevented.
fn during(task: impl Display, problem: Problem) -> Problem {
    Problem { message: format!("{task}: {}", problem.message), ..problem }
}

/// Calls `work` for each item, on this many threads, and returns the results in order.
fn in_parallel<T: Sync, R: Send>(items: &[T], threads: usize, work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let queue = std::sync::Mutex::new(items.iter().enumerate());
    let take = || queue.lock().expect("a panic ends the process").next();
    let drain = || Vec::from_iter(std::iter::from_fn(take).map(|(index, item)| (index, work(item))));
    let mut results = std::thread::scope(|scope| {
        let workers = Vec::from_iter((0..threads.min(items.len())).map(|_| scope.spawn(drain)));
        Vec::from_iter(workers.into_iter().flat_map(|it| it.join().expect("a panic ends the process")))
    });
    results.sort_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}

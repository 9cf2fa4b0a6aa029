//! Blocking calls to S3 or a folder, neither of which is a local disk: each may be slow, fail for a moment, or be replaced
//! by something that only looks like it.
//!
//! A call ends within its caller's [patience](Store::within), in one of four ways:
//!
//! | The object is | The call returns |
//! | --- | --- |
//! | present | `Ok` |
//! | absent, by the store's own word | `None` from [`Store::find`], and otherwise the problem that it is missing |
//! | refused | a problem, at once |
//! | unknown, although the call was repeated | a problem for which [`is_unknown`] holds |
//!
//! A listing is whole or fails, but it may be old. So what it lacks must be asked for by name before anything rests on that.

mod bucket;
mod folder;

use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectMeta;
use object_store::path::Path;
use paddock_admin_types::{Kind, Problem};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use self::bucket::Bucket;
use self::folder::Folder;
use crate::config::Config;
use crate::layout::SIGNS;
use crate::{Result, damaged};

/// Bounds the data that is being compressed, encrypted or sent, or the reverse. Only what a thread is working on is in memory twice.
const MIB_IN_TRANSIT: usize = 96;
/// For the work on the data, and again for a folder's files. The allocator keeps freed memory for each thread.
const MAX_THREADS: usize = 8;
/// All objects in transit share the link, so this is enough for about 2 Mbit/s.
const LONGEST_TRY: Duration = Duration::from_secs(600);
const PAUSES: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(2);
/// The most names that S3 deletes in one request.
const NAMES_PER_CALL: usize = 1000;
const FAILED: &str = "store";
pub(crate) const NO_STORE: &str = "no_store";

#[derive(Clone)]
pub(crate) struct Store {
    pub(crate) runtime: Handle,
    pub(crate) remote: Remote,
    pub(crate) transit: Arc<Semaphore>,
    _threads: Arc<Threads>,
}

/// The store as tasks see it.
#[derive(Clone)]
pub(crate) struct Remote {
    place: Arc<Place>,
    name: Arc<str>,
    patience: Patience,
    pulse: Pulse,
}

enum Place {
    Bucket(Bucket),
    Folder(Folder),
}

#[derive(Clone, Copy, PartialEq)]
struct Patience {
    /// For how long a call that fails is repeated.
    failing: Duration,
    /// For how long a call may last while no data of any object moves.
    silent: Duration,
}

/// When an object's data last moved. A call that is slow because it shares the link must not pass for one that hangs.
#[derive(Clone)]
struct Pulse(Arc<Mutex<Instant>>);

/// Dropping a runtime would wait for threads that a lost mount never lets go.
struct Threads(Option<Runtime>);

/// Why one try has not succeeded.
#[derive(Clone, Debug, thiserror::Error)]
enum Failure {
    #[error("the store has no such object")]
    Absent,
    #[error("the object is too long")]
    TooLong,
    #[error("the folder is not the store")]
    NoStore,
    #[error("{cause}")]
    Refused { cause: String, next: &'static str },
    #[error("{0}")]
    Unknown(String),
}

type Try<T> = std::result::Result<T, Failure>;

impl Patience {
    const USUAL: Self = Self { failing: Duration::from_secs(10), silent: Duration::from_secs(120) };
    const LONG: Self = Self { failing: Duration::from_secs(180), silent: LONGEST_TRY };
}

/// Whether the problem is the store's, and so says nothing about the object.
pub(crate) fn is_of_store(problem: &Problem) -> bool {
    [FAILED, NO_STORE].contains(&&*problem.code)
}

/// Whether the store gave no answer that counts. A write or a deletion may have been made all the same.
pub(crate) fn is_unknown(problem: &Problem) -> bool {
    problem.code == FAILED && problem.kind == Kind::TimedOut
}

pub(crate) fn no_store(name: &str) -> Problem {
    Problem::new(Kind::NotFound, NO_STORE, format!("{name} is no store of backups"))
        .because(format!("it has no {SIGNS}"))
        .next("mount it, or correct the configuration; paddock backup init prepares a new one")
}

impl Store {
    /// This asks the store nothing, and does not touch its folder.
    pub(crate) fn open(config: &Config) -> Result<Self> {
        Self::new(config, false)
    }

    /// For a place that has yet to become a store. An empty folder is then not taken for one that is not mounted.
    pub(crate) fn open_unprepared(config: &Config) -> Result<Self> {
        Self::new(config, true)
    }

    fn new(config: &Config, may_be_empty: bool) -> Result<Self> {
        let unusable =
            Problem::new(Kind::Invalid, "bad_store", format!("cannot use the store {:?}", config.store));
        let place = match (config.store.split_once("://"), &config.s3) {
            (Some(("s3", place)), Some(bucket)) => Bucket::open(place, bucket).map(Place::Bucket),
            (Some(("s3", _)), None) => Err("the configuration has no [s3] with its keys".into()),
            (None, _) if !config.store.is_empty() => {
                Ok(Place::Folder(Folder::new(config.store.as_ref(), may_be_empty)))
            }
            _ => Err("a store is s3://BUCKET/PREFIX, or a folder".into()),
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .max_blocking_threads(MAX_THREADS)
            .enable_all()
            .build()
            .map_err(|error| Problem::new(Kind::Failed, "system", error))?;
        Ok(Self {
            remote: Remote {
                place: Arc::new(place.map_err(|cause| unusable.because(cause))?),
                name: config.store.as_str().into(),
                patience: Patience::USUAL,
                pulse: Pulse(Arc::new(Mutex::new(Instant::now()))),
            },
            runtime: runtime.handle().clone(),
            transit: Arc::new(Semaphore::new(MIB_IN_TRANSIT)),
            _threads: Arc::new(Threads(Some(runtime))),
        })
    }

    /// The same store, whose every call is repeated for this long, and given up once no data has moved for this long.
    pub(crate) fn within(&self, limit: Duration) -> Self {
        self.with(Patience { failing: limit, silent: limit })
    }

    /// For a call whose failure would waste a long upload or restore. A caller's own [limit](Self::within) stands.
    pub(crate) fn persistent(&self) -> Self {
        if self.remote.patience == Patience::USUAL { self.with(Patience::LONG) } else { self.clone() }
    }

    fn with(&self, patience: Patience) -> Self {
        Self { remote: Remote { patience, ..self.remote.clone() }, ..self.clone() }
    }

    pub(crate) fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.runtime.block_on(self.remote.put(name, bytes.into()))
    }

    /// Writes empty objects that must stay away once they are deleted. A try that has failed may still arrive, so each try
    /// gets new names. Returns what came with those that were written.
    pub(crate) fn put_once<T, const N: usize>(
        &self,
        folder: &str,
        draw: impl Fn() -> (T, [String; N]),
    ) -> Result<T> {
        self.call("write to", folder, || async {
            let (drawn, names) = draw();
            for name in names {
                self.remote.place.put(&name, Bytes::new()).await?;
            }
            Ok(drawn)
        })
    }

    /// For an object that must be there.
    pub(crate) fn get(&self, name: &str, most_bytes: usize) -> Result<Bytes> {
        self.runtime.block_on(self.remote.get(name, most_bytes))
    }

    /// `None` only if the store itself says that it has no such object.
    pub(crate) fn find(&self, name: &str, most_bytes: usize) -> Result<Option<Bytes>> {
        match self.runtime.block_on(self.remote.read(name, None, most_bytes)) {
            Err(Failure::Absent) => Ok(None),
            read => read.map(Some).map_err(|failure| self.remote.explain("read", name, failure)),
        }
    }

    pub(crate) fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let read = self.runtime.block_on(self.remote.read(name, Some(range), usize::MAX));
        read.map_err(|failure| self.remote.explain("read", name, failure))
    }

    pub(crate) fn size_of(&self, name: &str) -> Result<u64> {
        self.call("read", name, || async {
            match &*self.remote.place {
                Place::Bucket(bucket) => bucket.size_of(&parse(name)?).await,
                Place::Folder(folder) => folder.size_of(parse(name)?).await,
            }
        })
    }

    /// Calls `visit` for each object beneath the folder, in no order. They may be too many to keep.
    pub(crate) fn list(&self, folder: &str, mut visit: impl FnMut(ObjectMeta)) -> Result<()> {
        self.list_with_drafts(folder, |object| {
            if !folder::is_draft(object.location.as_ref()) {
                visit(object);
            }
        })
    }

    /// Also visits the files that are being written into a folder, or that a killed writer has left there.
    pub(crate) fn list_with_drafts(&self, folder: &str, mut visit: impl FnMut(ObjectMeta)) -> Result<()> {
        let top = parse(folder).map_err(|failure| self.remote.explain("list", folder, failure))?;
        match &*self.remote.place {
            Place::Bucket(bucket) => {
                let mut next = Some(bucket::Page::First);
                while let Some(page) = next {
                    let objects;
                    (objects, next) = self.call("list", folder, || bucket.list(&top, &page))?;
                    objects.into_iter().for_each(&mut visit);
                }
            }
            Place::Folder(files) => {
                let mut folders = vec![top];
                while let Some(inner) = folders.pop() {
                    let names = self.call("list", folder, || files.names_in(inner.clone()))?;
                    for names in names.chunks(NAMES_PER_CALL) {
                        let describe = || files.describe(inner.clone(), names.to_vec());
                        let (objects, deeper) = self.call("list", folder, describe)?;
                        objects.into_iter().for_each(&mut visit);
                        folders.extend(deeper);
                    }
                }
            }
        }
        Ok(())
    }

    /// An object that is gone already is no failure, since another runner may be deleting the same ones.
    #[expect(clippy::needless_pass_by_value, reason = "every caller collects the names for this")]
    pub(crate) fn delete(&self, names: Vec<String>) -> Result<()> {
        for names in names.chunks(NAMES_PER_CALL) {
            self.call("delete", &names[0], || async {
                let paths = names.iter().map(|name| parse(name)).collect::<Try<_>>()?;
                match &*self.remote.place {
                    Place::Bucket(bucket) => bucket.delete(paths).await,
                    Place::Folder(folder) => folder.delete(paths, self.remote.pulse.clone()).await,
                }
            })?;
        }
        Ok(())
    }

    pub(crate) fn delete_folder(&self, folder: &str) -> Result<()> {
        let (mut names, mut deleted) = (Vec::new(), Ok(()));
        self.list_with_drafts(folder, |object| {
            if deleted.is_ok() {
                names.push(object.location.to_string());
            }
            if names.len() == NAMES_PER_CALL {
                deleted = self.delete(std::mem::take(&mut names));
            }
        })?;
        deleted.and_then(|()| self.delete(names))
    }

    /// For a listing that contradicts what is known of the folder.
    pub(crate) fn outdated(&self, folder: &str, how: impl std::fmt::Display) -> Problem {
        let cause = format!("the listing is old or incomplete: {how}");
        let problem = self.remote.explain("list", folder, Failure::Unknown(cause));
        problem.next("try again, and turn off any cache of listings before the store")
    }

    fn call<T, F: Future<Output = Try<T>>>(&self, verb: &str, what: &str, once: impl Fn() -> F) -> Result<T> {
        let outcome = self.runtime.block_on(self.remote.persist(once));
        outcome.map_err(|failure| self.remote.explain(verb, what, failure))
    }
}

impl Place {
    async fn put(&self, name: &str, bytes: Bytes) -> Try<()> {
        match self {
            Self::Bucket(bucket) => bucket.put(&parse(name)?, bytes).await,
            Self::Folder(folder) => folder.put(parse(name)?, bytes).await,
        }
    }
}

impl Remote {
    pub(crate) async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let written = self.persist(|| self.place.put(name, bytes.clone()));
        written.await.map_err(|failure| self.explain("write", name, failure))?;
        self.pulse.beat();
        Ok(())
    }

    pub(crate) async fn get(&self, name: &str, most_bytes: usize) -> Result<Bytes> {
        self.read(name, None, most_bytes).await.map_err(|failure| self.explain("read", name, failure))
    }

    async fn read(&self, name: &str, range: Option<Range<u64>>, most_bytes: usize) -> Try<Bytes> {
        let once = || async {
            let (name, range, pulse) = (parse(name)?, range.clone(), self.pulse.clone());
            match &*self.place {
                Place::Bucket(bucket) => bucket.read(&name, range, most_bytes as u64, pulse).await,
                Place::Folder(folder) => folder.read(name, range, most_bytes as u64, pulse).await,
            }
        };
        self.persist(once).await.map(Bytes::from)
    }

    /// Repeats a try whose outcome is unknown. That is safe, since a name is only ever written with the same contents.
    async fn persist<T, F: Future<Output = Try<T>>>(&self, once: impl Fn() -> F) -> Try<T> {
        let (began, mut first_failure, mut pause) = (Instant::now(), None, PAUSES.start);
        let silent_at = || self.pulse.last().max(began) + self.patience.silent;
        loop {
            let (mut answer, longest) = (pin!(once()), Instant::now() + LONGEST_TRY);
            let cause = loop {
                match timeout_at(silent_at().min(longest), &mut answer).await {
                    Ok(Err(Failure::Unknown(cause))) => break cause,
                    Ok(outcome) => return outcome,
                    Err(_) if Instant::now() < silent_at().min(longest) => {}
                    Err(_) => break format!("it has not answered for {} s", began.elapsed().as_secs()),
                }
            };
            let last_try =
                silent_at().min(*first_failure.get_or_insert_with(Instant::now) + self.patience.failing);
            if Instant::now() + pause >= last_try {
                return Err(Failure::Unknown(cause));
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = PAUSES.end.min(pause * 2);
        }
    }

    fn explain(&self, verb: &str, what: &str, failure: Failure) -> Problem {
        let problem = |kind| Problem::new(kind, FAILED, format!("cannot {verb} {what} in {}", self.name));
        match failure {
            Failure::Absent => damaged(what, "is missing"),
            Failure::TooLong => damaged(what, "is too long"),
            Failure::NoStore => no_store(&self.name),
            Failure::Refused { cause, next } => problem(Kind::Failed).because(cause).next(next),
            Failure::Unknown(cause) => problem(Kind::TimedOut)
                .because(cause)
                .next("check the store's server and the way to it, and try again"),
        }
    }
}

impl Pulse {
    fn beat(&self) {
        *self.0.lock().expect("a panic ends the process") = Instant::now();
    }

    fn last(&self) -> Instant {
        *self.0.lock().expect("a panic ends the process")
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// Refuses a name that would lead out of the store.
fn parse(name: &str) -> Try<Path> {
    Path::parse(name).map_err(|error| Failure::Refused { cause: error.to_string(), next: "correct the name" })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn store_in(folder: &tempfile::TempDir) -> Store {
        fs::create_dir(folder.path().join(SIGNS)).unwrap();
        let config = Config::parse("store = '.'\nkey = 'key'", &folder.path().join("backup.toml")).unwrap();
        Store::open(&config).unwrap().within(Duration::from_millis(300))
    }

    #[test]
    fn a_file_that_cannot_be_examined_fails_its_listing_and_is_not_absent() {
        let folder = tempfile::tempdir().unwrap();
        let store = store_in(&folder);
        std::os::unix::fs::symlink("loop", folder.path().join("_store/loop")).unwrap();

        assert!(is_unknown(&store.list(SIGNS, drop).unwrap_err()));
        assert!(is_unknown(&store.find("_store/loop", 1).unwrap_err()));
    }

    #[test]
    fn a_folder_that_has_been_unmounted_lacks_nothing_and_takes_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let store = store_in(&folder).within(LONGEST_TRY);
        assert_eq!(store.find("a/b", 1).unwrap(), None);
        fs::remove_dir(folder.path().join(SIGNS)).unwrap();

        let (found, deleted) = (store.find("a/b", 1).map(drop), store.delete(vec!["a/b".to_owned()]));
        for outcome in [found, deleted, store.list("a", drop), store.put("a/b", Vec::new())] {
            assert_eq!(outcome.unwrap_err().code, NO_STORE);
        }
    }

    #[test]
    fn a_folder_that_never_answers_holds_up_neither_a_call_nor_the_end() {
        let folder = tempfile::tempdir().unwrap();
        let store = store_in(&folder);
        assert!(
            std::process::Command::new("mkfifo")
                .arg(folder.path().join("silent"))
                .status()
                .unwrap()
                .success()
        );

        assert!(is_unknown(&store.get("silent", 1).unwrap_err()));
        drop(store);
    }
}

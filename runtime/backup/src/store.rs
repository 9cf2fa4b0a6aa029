//! Blocking calls to S3 or a folder.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use paddock_admin_types::{Kind, Problem};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use crate::config::{Bucket, Config};
use crate::{Result, damaged};

/// Bounds the data that is being compressed, encrypted or sent, or the reverse. Only what a thread is working on is in memory twice.
const MIB_IN_TRANSIT: usize = 96;
/// For the work on the data, and again for a folder's files. The allocator keeps freed memory for each thread.
const MAX_THREADS: usize = 8;
/// All objects in transit share the link, so this is enough for about 2 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
const RETRIES: usize = 5;

pub(crate) struct Store {
    pub(crate) runtime: Runtime,
    pub(crate) remote: Remote,
    pub(crate) transit: Arc<Semaphore>,
}

/// The store as tasks see it.
#[derive(Clone)]
pub(crate) struct Remote {
    objects: Arc<dyn ObjectStore>,
    name: Arc<str>,
}

impl Store {
    pub(crate) fn open(config: &Config) -> Result<Self> {
        let unusable =
            Problem::new(Kind::Invalid, "bad_store", format!("cannot use the store {:?}", config.store));
        let objects = match (config.store.split_once("://"), &config.s3) {
            (Some(("s3", place)), Some(bucket)) => open_bucket(place, bucket),
            (Some(("s3", _)), None) => Err("the configuration has no [s3] with its keys".into()),
            (Some(_), _) => Err("a store is s3://BUCKET/PREFIX, or a folder".into()),
            (None, _) => open_folder(&config.store, !config.mirrors.is_empty()),
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .max_blocking_threads(MAX_THREADS)
            .enable_all()
            .build();
        Ok(Self {
            remote: Remote {
                objects: objects.map_err(|cause| unusable.because(cause))?,
                name: config.store.as_str().into(),
            },
            runtime: runtime.map_err(|error| Problem::new(Kind::Failed, "system", error))?,
            transit: Arc::new(Semaphore::new(MIB_IN_TRANSIT)),
        })
    }

    pub(crate) fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.runtime.block_on(self.remote.put(name, bytes))
    }

    pub(crate) fn get(&self, name: &str, most_bytes: usize) -> Result<Bytes> {
        self.runtime.block_on(self.remote.get(name, most_bytes))
    }

    pub(crate) fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.runtime.block_on(self.remote.objects.get_range(&name.into(), range));
        bytes.map_err(|error| self.remote.read_error(name, error))
    }

    pub(crate) fn describe(&self, name: &str) -> Result<ObjectMeta> {
        let answer = self.runtime.block_on(self.remote.objects.head(&name.into()));
        answer.map_err(|error| self.remote.read_error(name, error))
    }

    /// Calls `visit` for each object beneath the folder, in no order. They may be too many to keep.
    pub(crate) fn list(&self, folder: &str, visit: impl FnMut(ObjectMeta)) -> Result<()> {
        self.list_within(Duration::MAX, folder, visit)
    }

    /// Gives up on a store that stays silent for that long.
    pub(crate) fn list_within(
        &self,
        patience: Duration,
        folder: &str,
        mut visit: impl FnMut(ObjectMeta),
    ) -> Result<()> {
        let listed = self.runtime.block_on(async {
            let mut objects = self.remote.objects.list(Some(&folder.into()));
            while let Some(object) = tokio::time::timeout(patience, objects.try_next()).await?? {
                visit(object);
            }
            Ok::<_, Box<dyn std::error::Error>>(())
        });
        listed.map_err(|error| self.remote.error("list", folder, &*error))
    }

    pub(crate) fn delete(&self, names: Vec<String>) -> Result<()> {
        self.delete_all(stream::iter(names).map(|name| Ok(Path::from(name))).boxed(), "objects")
    }

    pub(crate) fn delete_folder(&self, folder: &str) -> Result<()> {
        let _inside = self.runtime.enter();
        let objects = self.remote.objects.list(Some(&folder.into())).map_ok(|object| object.location);
        self.delete_all(objects.boxed(), folder)
    }

    /// Another runner may be deleting the same objects.
    fn delete_all(
        &self,
        names: stream::BoxStream<'static, object_store::Result<Path>>,
        what: &str,
    ) -> Result<()> {
        self.runtime.block_on(async {
            let mut outcomes = self.remote.objects.delete_stream(names);
            while let Some(outcome) = outcomes.next().await {
                match outcome {
                    Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                    Err(error) => return Err(self.remote.error("delete", what, &error)),
                }
            }
            Ok(())
        })
    }
}

impl Remote {
    pub(crate) async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let answer = self.objects.put(&name.into(), bytes.into()).await;
        answer.map(drop).map_err(|error| self.error("write", name, &error))
    }

    pub(crate) async fn get(&self, name: &str, most_bytes: usize) -> Result<Bytes> {
        let object = self.objects.get(&name.into()).await.map_err(|error| self.read_error(name, error))?;
        if object.meta.size > most_bytes as u64 {
            return Err(damaged(name, "is too long"));
        }
        object.bytes().await.map_err(|error| self.read_error(name, error))
    }

    fn read_error(&self, name: &str, error: object_store::Error) -> Problem {
        match error {
            object_store::Error::NotFound { .. } => damaged(name, "is missing"),
            error => self.error("read", name, &error),
        }
    }

    fn error(&self, verb: &str, what: &str, error: &dyn std::error::Error) -> Problem {
        let root = std::iter::successors(Some(error), |it| it.source()).last().unwrap_or(error).to_string();
        let text = error.to_string();
        Problem::new(Kind::Failed, "store", format!("cannot {verb} {what} in {}", self.name))
            .because(if text.contains(&root) { text } else { format!("{text}: {root}") })
    }
}

type Opened = std::result::Result<Arc<dyn ObjectStore>, Box<dyn std::error::Error>>;

/// A mirror's folder may be missing, since a standby must be able to take over without it. It then looks empty.
fn open_folder(folder: &str, may_be_missing: bool) -> Opened {
    let durable = |files: LocalFileSystem| files.with_fsync(true).with_automatic_cleanup(true);
    match LocalFileSystem::new_with_prefix(folder) {
        Err(_) if may_be_missing => {
            let prefix = Path::from_absolute_path(std::path::absolute(folder)?)?;
            Ok(Arc::new(PrefixStore::new(durable(LocalFileSystem::new()), prefix)))
        }
        files => Ok(Arc::new(durable(files?))),
    }
}

/// The builder always gets both keys. Without them, it would ask a cloud's metadata address for some.
fn open_bucket(place: &str, bucket: &Bucket) -> Opened {
    let (name, prefix) = place.split_once('/').unwrap_or((place, ""));
    let keys = [&bucket.access_key_id, &bucket.secret_access_key].map(|key| key.trim());
    let region = bucket.region.as_deref().map_or("us-east-1", str::trim);
    // The library panics on what cannot go into a request.
    if keys.iter().any(|key| key.is_empty() || !key.chars().all(|c| c.is_ascii_graphic())) {
        return Err("the access key or its secret is empty, or has a space or a stray character".into());
    }
    if !paddock_types::is_plain_name(name) || !paddock_types::is_plain_name(region) {
        return Err("the names of a bucket and a region have only letters, digits, '.', '_' or '-'".into());
    }
    #[expect(
        deprecated,
        reason = "it lacks post-quantum key exchange, but the objects are encrypted with that"
    )]
    let provider = rustls::crypto::ring::default_provider();
    _ = provider.install_default();
    let mut options = ClientOptions::new().with_timeout(REQUEST_TIMEOUT);
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(name)
        .with_region(region)
        .with_access_key_id(keys[0])
        .with_secret_access_key(keys[1])
        .with_retry(RetryConfig { max_retries: RETRIES, ..RetryConfig::default() });
    if let Some(endpoint) = &bucket.endpoint {
        let url = reqwest::Url::parse(endpoint).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        let url = url.ok_or("write the endpoint as in https://s3.example.com")?;
        let is_plain = url.scheme() == "http";
        options = options.with_allow_http(is_plain).with_no_system_certificates(is_plain);
        builder = builder.with_endpoint(url.as_str().trim_end_matches('/'));
    }
    Ok(Arc::new(PrefixStore::new(builder.with_client_options(options).build()?, Path::parse(prefix)?)))
}

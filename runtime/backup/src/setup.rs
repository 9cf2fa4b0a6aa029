//! `paddock backup init` and `check-key`, and the checks that come before any upload.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use paddock_admin_types::{Kind, Problem};
use serde::Serialize;

use crate::config::{Bucket, Config};
use crate::keys::Keys;
use crate::layout::SIGNS;
use crate::objects::WRONG_KEY;
use crate::store::{NO_STORE, Store, is_unknown, no_store};
use crate::{Backups, Result, Watcher, file_error, now};

/// In seconds. A bucket's rules count in days.
const SIGN_PAUSE: u64 = 3600;
const FIRST_POLICY: &str = r#"
[policy.nightly]
label = "backup=nightly"
group_by = "vm"
every = "1day"
at = "02:00"      # UTC
snapshots = 7
backups = 30      # leave this out for snapshots only
"#;

/// Where a new configuration's key comes from.
#[derive(Clone, Copy)]
pub enum NewKey<'a> {
    /// A new one, which is also written to this file, if any.
    Generated { copy: Option<&'a Path> },
    /// That of a store which has backups already.
    From(&'a Path),
}

/// The store of a new configuration.
pub struct Place<'a> {
    pub store: &'a str,
    pub s3: Option<Bucket>,
    pub key: NewKey<'a>,
}

impl Place<'_> {
    /// The store as the configuration names it.
    pub fn absolute(&self) -> Result<String> {
        if self.store.contains("://") {
            return Ok(self.store.to_owned());
        }
        let path = Path::new(self.store);
        let first = self.store.split('/').next().unwrap_or_default();
        let lacks_parent =
            path.is_relative() && path.parent().is_some_and(|it| !Path::new(".").join(it).is_dir());
        // As NFS, ssh, SMB or a browser write a place on another host, or with a `~` that no shell has replaced.
        if first.contains([':', '\\'])
            || first.starts_with('~')
            || self.store.starts_with("//")
            || lacks_parent
        {
            let message = format!("{} is neither a bucket nor a folder of this host", self.store);
            return Err(Problem::new(Kind::Invalid, "bad_store", message)
                .next("write s3://BUCKET/PREFIX, or mount the share and give its folder's full path"));
        }
        Ok(std::path::absolute(self.store)
            .map_err(file_error(self.store.as_ref()))?
            .to_string_lossy()
            .into_owned())
    }
}

/// Writes a configuration with a first policy, and its key. Returns the key's path.
pub fn init(path: &Path, place: Place, watcher: &dyn Watcher) -> Result<PathBuf> {
    create_config(path, place, watcher, |_| Ok(FIRST_POLICY.to_owned()))
}

/// `tables` gives the rest of the file, and may ask the store. This replaces no file, and leaves none if it fails.
pub(crate) fn create_config(
    path: &Path,
    place: Place,
    watcher: &dyn Watcher,
    tables: impl FnOnce(&Backups) -> Result<String>,
) -> Result<PathBuf> {
    #[derive(Serialize)]
    struct Head<'a> {
        store: &'a str,
        key: &'a Path,
        s3: Option<Bucket>,
    }
    let (store, Place { s3, key, .. }) = (place.absolute()?, place);
    let key_path = path.with_extension("key");
    // The operator may have put the store's key where it belongs.
    let is_in_place = matches!(key, NewKey::From(file) if is_same_file(file, &key_path));
    let has_new_key = matches!(key, NewKey::Generated { .. });
    let (keys, copy) = match key {
        NewKey::Generated { copy } => (Keys::generate(), copy),
        NewKey::From(file) if is_in_place => (Keys::load_own(file)?, None),
        NewKey::From(file) => (Keys::load(file)?, None),
    };
    let new_keys = Vec::from_iter((!is_in_place).then_some(&*key_path).into_iter().chain(copy));
    if let Some(file) = [path].iter().chain(&new_keys).find(|file| file.symlink_metadata().is_ok()) {
        return Err(Problem::new(
            Kind::Conflict,
            "file_exists",
            format!("{} already exists", file.display()),
        )
        .next("edit the configuration, or name a new one with --backup-config"));
    }
    if has_new_key && !store.contains("://") {
        let folder = PathBuf::from(&store);
        fs::create_dir_all(&folder)
            .and_then(|()| paddock_durable::sync_name(&folder))
            .map_err(file_error(&folder))?;
    }
    let head = Head { store: &store, key: key_path.file_name().unwrap_or_default().as_ref(), s3 };
    let invalid =
        |cause| Problem::new(Kind::Invalid, "bad_config", "cannot write that configuration").because(cause);
    let text = toml::to_string(&head).map_err(|error| invalid(error.to_string()))?;
    let config = Config::parse(&text, path).map_err(invalid)?;
    let backups = Backups {
        store: Store::open_unprepared(&config)?,
        config: Arc::new(config),
        keys: Arc::new(keys),
        signed: Arc::default(),
        watcher,
    };
    let text = text + &tables(&backups)?;
    let needs_sign = backups.may_join(has_new_key)?;

    let mut files =
        Vec::from_iter(new_keys.into_iter().map(|file| (file.to_owned(), backups.keys.to_text())));
    if copy.is_some() || matches!(key, NewKey::From(_)) {
        _ = fs::remove_file(receipt_of(&key_path));
        files.push((receipt_of(&key_path), backups.keys.fingerprint()));
    }
    files.push((path.to_owned(), text));
    let mut written = Vec::new();
    let mut outcome = files.iter().try_for_each(|(file, text)| create_secret(file, text, &mut written));
    if outcome.is_ok() && needs_sign {
        outcome = backups.put_sign();
    }
    if outcome.is_err() {
        for file in written {
            _ = fs::remove_file(file);
        }
    }
    outcome.map(|()| key_path)
}

/// Notes that the operator has a copy of the keys, if this file is one.
pub fn check_key(config: &Path, copy: &Path) -> Result<()> {
    let path = Config::load(config)?.key;
    let keys = Keys::load_own(&path)?;
    let refused = Problem::new(Kind::Invalid, "no_copy", format!("{} is no copy of the key", copy.display()))
        .next(format!(
            "copy {} to a place that outlasts this host, fetch it back, and check that",
            path.display()
        ));
    if is_same_file(&path, copy) {
        return Err(refused.because("it is the key file itself"));
    }
    if !Keys::load(copy)?.includes(&keys) {
        return Err(refused.because("it lacks a key that the key file has"));
    }
    paddock_durable::replace(&receipt_of(&path), keys.fingerprint()).map_err(file_error(&receipt_of(&path)))
}

impl Backups<'_> {
    /// Whether the store needs a sign. A store has one key file, so that no restore finds backups that it cannot read.
    fn may_join(&self, has_new_key: bool) -> Result<bool> {
        let histories = self.histories()?;
        let newest =
            Vec::from_iter(histories.iter().filter_map(|it| Some((&it.source, it.points().next_back()?))));
        let has_backups = !newest.is_empty();
        match self.check_store() {
            Ok(()) => Ok(false),
            Err(problem) if problem.code == "store" => Err(problem),
            // A sign in a bare mount point would let every later backup go there while the share is not mounted.
            Err(problem) if problem.code == NO_STORE && !has_backups && !has_new_key => {
                Err(problem.next("mount it, or correct its name; to begin a new store, leave out --key"))
            }
            // A store that has no backups yet can begin again.
            Err(_)
                if !has_backups
                    || newest.iter().any(|(source, point)| self.manifest(source, point).is_ok()) =>
            {
                Ok(true)
            }
            Err(_) => {
                let cause =
                    if has_new_key { "a new key would not open them" } else { "that key opens none of them" };
                Err(Problem::new(
                    Kind::Conflict,
                    WRONG_KEY,
                    format!("{} has backups already", self.config.store),
                )
                .because(cause)
                .next("give the copy of its key with --key, or choose another folder or prefix"))
            }
        }
    }

    /// Fails unless this is the store that `init` has prepared, for these keys. A folder that is not mounted is empty.
    pub(crate) fn check_store(&self) -> Result<()> {
        let mut signs = Vec::new();
        self.store.list(SIGNS, |object| signs.push(object.location.to_string()))?;
        let mut outcome = Err(no_store(&self.config.store));
        for sign in signs {
            outcome = self.get_sealed(&sign, 0).map(drop);
            if outcome.as_ref().err().is_none_or(is_unknown) {
                break;
            }
        }
        outcome
    }

    fn put_sign(&self) -> Result<()> {
        self.put_sealed(&format!("{SIGNS}/{}", self.keys.fingerprint()), &[], 0)
    }

    /// A bucket's rule for old objects would otherwise expire or archive the sign, and so stop all backups.
    pub(crate) fn renew_sign(&self) {
        let due = |last: u64| (last.abs_diff(now()) > SIGN_PAUSE).then(now);
        if self.signed.fetch_update(Ordering::Relaxed, Ordering::Relaxed, due).is_ok()
            && let Err(problem) = self.put_sign()
        {
            self.watcher.remark(&format!("the store's sign was not renewed: {problem}"));
        }
    }

    /// Backups whose only key is on the host that has failed are of no use.
    pub(crate) fn check_key_is_copied(&self) -> Result<()> {
        let path = &self.config.key;
        if fs::read_to_string(receipt_of(path)).is_ok_and(|seen| seen == self.keys.fingerprint()) {
            return Ok(());
        }
        Err(Problem::new(Kind::Unsafe, "key_not_copied", "no copy of the key has been checked")
            .because(format!("without {}, no backup can be restored", path.display()))
            .next("copy it to a place that outlasts this host, and run paddock backup check-key COPY"))
    }
}

fn receipt_of(key: &Path) -> PathBuf {
    key.with_added_extension("checked")
}

fn is_same_file(one: &Path, other: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    identity(one).is_some() && identity(one) == identity(other)
}

fn create_secret<'a>(path: &'a Path, text: &str, created: &mut Vec<&'a Path>) -> Result<()> {
    let mut file =
        File::options().write(true).create_new(true).mode(0o600).open(path).map_err(file_error(path))?;
    created.push(path);
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    written.and_then(|()| paddock_durable::sync_name(path)).map_err(file_error(path))
}

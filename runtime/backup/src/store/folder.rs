//! One try of each call to a store that is a folder, which is usually on a share.
//!
//! Only `ENOENT` means that a file is absent, and only while the folder is seen to be the store. A share that is not
//! mounted would otherwise look empty, and take backups onto the system's drive.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectMeta;
use object_store::path::Path as Name;
use tokio::task::JoinSet;

use super::{Failure, Pulse, Try};
use crate::layout::SIGNS;

const PIECE_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub(super) struct Folder {
    root: Arc<Path>,
    may_be_empty: bool,
}

/// A file is written as `NAME#NUMBER`, and then renamed.
pub(super) fn is_draft(name: &str) -> bool {
    name.rsplit_once('#').is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}

impl Folder {
    pub(super) fn new(root: &Path, may_be_empty: bool) -> Self {
        Self { root: root.into(), may_be_empty }
    }

    pub(super) async fn put(&self, name: Name, bytes: Bytes) -> Try<()> {
        self.run(move |this| {
            this.check_is_store()?;
            let path = this.path_of(&name);
            let draft = this.root.join(format!("{name}#{}", rand::random::<u32>()));
            let write = || {
                this.make_folder(path.parent().expect("it is beneath the root"))?;
                let mut file = File::create_new(&draft)?;
                file.write_all(&bytes).and_then(|()| file.sync_all())?;
                // Some mounts upload a file only when it is closed.
                drop(file);
                fs::rename(&draft, &path).and_then(|()| paddock_durable::sync_name(&path))
            };
            write().inspect_err(|_| _ = fs::remove_file(&draft)).map_err(judge)
        })
        .await
    }

    pub(super) async fn read(
        &self,
        name: Name,
        range: Option<Range<u64>>,
        most_bytes: u64,
        pulse: Pulse,
    ) -> Try<Vec<u8>> {
        self.run(move |this| {
            let mut file = this.present(File::open(this.path_of(&name)))?.ok_or(Failure::Absent)?;
            let size = file.metadata().map_err(judge)?.len();
            if size > most_bytes {
                return Err(Failure::TooLong);
            }
            let Range { start, end } = range.unwrap_or(0..size);
            if start > 0 {
                file.seek(SeekFrom::Start(start)).map_err(judge)?;
            }
            let mut bytes = Vec::with_capacity((end - start).try_into().or(Err(Failure::TooLong))?);
            for at in (start..end).step_by(PIECE_BYTES.try_into().expect("it is small")) {
                (&file).take(PIECE_BYTES.min(end - at)).read_to_end(&mut bytes).map_err(judge)?;
                pulse.beat();
            }
            Ok(bytes)
        })
        .await
    }

    pub(super) async fn size_of(&self, name: Name) -> Try<u64> {
        self.run(move |this| Ok(this.present(this.path_of(&name).metadata())?.ok_or(Failure::Absent)?.len()))
            .await
    }

    pub(super) async fn names_in(&self, folder: Name) -> Try<Vec<String>> {
        self.run(move |this| {
            let read = |entries: fs::ReadDir| entries.map(|it| Ok(it?.file_name())).collect();
            let names: Option<Vec<_>> = this.present(fs::read_dir(this.path_of(&folder)).and_then(read))?;
            Ok(names.into_iter().flatten().filter_map(|name| name.into_string().ok()).collect())
        })
        .await
    }

    /// Sorts a folder's entries into objects and folders. One whose name no object can have is left out.
    pub(super) async fn describe(
        &self,
        folder: Name,
        names: Vec<String>,
    ) -> Try<(Vec<ObjectMeta>, Vec<Name>)> {
        self.run(move |this| {
            let (mut objects, mut folders) = (Vec::new(), Vec::new());
            for location in names.iter().filter_map(|name| Name::parse(format!("{folder}/{name}")).ok()) {
                match this.present(this.path_of(&location).metadata())? {
                    Some(found) if found.is_dir() => folders.push(location),
                    Some(found) => {
                        let (last_modified, size) = (found.modified().map_err(judge)?.into(), found.len());
                        objects.push(ObjectMeta {
                            location,
                            last_modified,
                            size,
                            e_tag: None,
                            version: None,
                        });
                    }
                    None => {}
                }
            }
            Ok((objects, folders))
        })
        .await
    }

    /// Deletes the files in their order, and each folder that this leaves empty.
    pub(super) async fn delete(&self, names: Vec<Name>, pulse: Pulse) -> Try<()> {
        self.run(move |this| {
            for path in names.iter().map(|name| this.path_of(name)) {
                this.present(fs::remove_file(&path))?;
                for folder in path.ancestors().skip(1) {
                    if folder == &*this.root || fs::remove_dir(folder).is_err() {
                        break;
                    }
                }
                pulse.beat();
            }
            Ok(())
        })
        .await
    }

    /// Work that has not begun when its caller gives up is dropped.
    async fn run<T: Send + 'static>(&self, work: impl FnOnce(&Self) -> Try<T> + Send + 'static) -> Try<T> {
        let (this, mut task) = (self.clone(), JoinSet::new());
        task.spawn_blocking(move || work(&this));
        let ended = task.join_next().await.expect("there is one");
        ended.unwrap_or_else(|error| Err(Failure::Unknown(error.to_string())))
    }

    fn path_of(&self, name: &Name) -> PathBuf {
        self.root.join(name.as_ref())
    }

    fn present<T>(&self, outcome: io::Result<T>) -> Try<Option<T>> {
        match outcome {
            Err(error) if error.kind() == ErrorKind::NotFound => self.check_is_store().map(|()| None),
            outcome => outcome.map(Some).map_err(judge),
        }
    }

    fn check_is_store(&self) -> Try<()> {
        if self.may_be_empty || self.root.join(SIGNS).try_exists().map_err(judge)? {
            Ok(())
        } else {
            Err(Failure::NoStore)
        }
    }

    /// Makes the folder and those above it durably, but never the root.
    fn make_folder(&self, folder: &Path) -> io::Result<()> {
        if folder == &*self.root || folder.try_exists()? {
            return Ok(());
        }
        self.make_folder(folder.parent().expect("it is beneath the root"))?;
        match fs::create_dir(folder) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => paddock_durable::sync_name(folder),
        }
    }
}

/// A write meets `ENOENT` if another runner has just removed its empty folder, so that is tried again too.
#[expect(clippy::needless_pass_by_value, reason = "it is passed to `map_err`")]
fn judge(error: io::Error) -> Failure {
    let next = match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
            "make room in the store, as with paddock backup forget"
        }
        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => {
            "check the folder's permissions, and how it is mounted"
        }
        ErrorKind::NotADirectory | ErrorKind::IsADirectory | ErrorKind::InvalidFilename => {
            "check the store's path, and move away what does not belong into the store"
        }
        _ => return Failure::Unknown(error.to_string()),
    };
    Failure::Refused { cause: error.to_string(), next }
}

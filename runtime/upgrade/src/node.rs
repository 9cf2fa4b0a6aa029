//! The upgrade of one node's files.
//!
//! The new log goes into a file of progress before the store is switched, and into its own place afterwards. So a
//! repeat can finish a switch without any old data, and today's program refuses the node until all is done.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use paddock_consensus::LogError;
use paddock_credentials::Credential;
use paddock_daemon::{Config, DaemonError, NodeConfig, StoppedLog, store_in};
use paddock_device::StoreFile;
use paddock_membership::DriveInfo;
use paddock_page_store::format::PAGE;
use paddock_store_api::{Device, Identity, OpenError};
use paddock_types::{Losses, NodeId, Watermark};
use serde::{Deserialize, Serialize};

use crate::old::store::Store;
use crate::staging::head_checksums;
use crate::state::drive_of;
use crate::store::{self, Converted};
use crate::{Error, Plan, Summary, old, record};

/// A stopped node with old data that has passed the checks. It cannot start for as long as this exists.
pub struct Node {
    files: Files,
    old: Store,
    summary: Summary,
    prepared: Option<Progress>,
}

struct Files {
    config: NodeConfig,
    log: StoppedLog,
    /// As configured, and with links resolved.
    store_name: PathBuf,
    store_path: PathBuf,
    store: StoreFile,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    /// These show that the old store has not run since.
    source: (Watermark, Vec<Option<u64>>),
    /// The new store is in a file of its own.
    is_packed: bool,
    converted: Converted,
    /// The new event log, once the switch may begin.
    log: Option<Vec<u8>>,
}

impl Node {
    /// `None` if the host has no old data. A switch that was cut short is finished first.
    pub fn open(config_file: &Path) -> Result<Option<Self>, Error> {
        let Config { credential: credential_file, node, .. } = Config::load(config_file)?;
        let Some(config) = node else { return Ok(None) };
        let credential = Credential::load(&credential_file)
            .map_err(io::Error::other)
            .map_err(Error::io(&credential_file))?;
        // A folder that is missing may only be unmounted, and must not be created.
        config.data.metadata().map_err(Error::io(&config.data))?;
        let (log, path) = (StoppedLog::open(&config)?, config.data.clone());
        let has_old_log = match paddock_consensus::check_header(log.contents(), credential.cluster()) {
            Ok(()) => false,
            Err(LogError::EarlierFormat(old::log::VERSION)) => true,
            Err(LogError::EarlierFormat(found)) => return Err(Error::OtherFormat { path, found }),
            Err(source) => return Err(DaemonError::Log { path, source }.into()),
        };
        let store_name = config.device.clone().unwrap_or_else(|| store_in(&config.data));
        if !has_old_log && !store_name.exists() {
            return Ok(None);
        }
        let store_path = store_name.canonicalize().map_err(Error::io(&store_name))?;
        let mut files =
            Files { store: StoreFile::open_existing(&store_path)?, config, log, store_name, store_path };
        if has_old_log && files.resume().map_err(Error::io(&path))? {
            return Ok(None);
        }
        match Store::open(&mut files.store) {
            Err(OpenError::NewerFormat { .. } | OpenError::Blank) if !has_old_log => {
                files.tidy().map(|()| None).map_err(Error::io(&path))
            }
            Err(OpenError::NewerFormat { .. }) => Err(Error::MixedFormats(path)),
            Ok(_) if !has_old_log => Err(Error::MixedFormats(path)),
            Err(cause) => Err(Error::Store { path: files.store_name, cause }),
            Ok(old) => Self::checked(files, old, &credential).map(Some),
        }
    }

    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// How much [`Self::prepare`] reads.
    pub fn data_bytes(&self) -> u64 {
        self.old.data_bytes()
    }

    /// Builds the new store, unless an earlier run has. Returns how many blocks are damaged.
    pub fn prepare(&mut self, progress: &mut dyn FnMut(u64)) -> Result<usize, Error> {
        let prepared = match self.prepared.take() {
            Some(prepared) => prepared,
            None => {
                let built = self.build(self.should_pack()?, progress);
                built
                    .map_err(Error::store(&self.files.store_name))
                    .inspect_err(|_| _ = remove(&self.files.packed_path()))?
            }
        };
        Ok(self.prepared.insert(prepared).converted.damaged_blocks)
    }

    /// The node must be prepared, and the plan made with its summary.
    pub fn switch(self, plan: &Plan) -> Result<(), Error> {
        let Self { mut files, prepared, .. } = self;
        let progress = Progress { log: Some(plan.log.clone()), ..prepared.expect("the node is prepared") };
        let mut switch = || {
            files.save(&progress)?;
            if progress.is_packed {
                files.store = StoreFile::open_existing(&files.packed_path()).map_err(io::Error::other)?;
                progress.converted.staged.switch(&mut files.store)?;
                fs::rename(files.packed_path(), &files.store_path)?;
            }
            files.finish(&progress.converted, &plan.log)
        };
        switch().map_err(Error::io(&files.config.data))
    }

    fn checked(mut files: Files, old: Store, credential: &Credential) -> Result<Self, Error> {
        let (name, path) = (credential.identity().name.clone(), files.store_name.clone());
        let found = Identity { cluster: old.identity().cluster, drive: drive_of(old.identity().node) };
        if found.cluster != credential.cluster().0 {
            return Err(Error::Store { path, cause: OpenError::OtherCluster { found } });
        }
        if found.drive.host() != NodeId::of(&name) {
            return Err(Error::Store { path, cause: OpenError::OtherNode { found } });
        }
        if old::overflow::is_in_use(&path).map_err(Error::io(&path))? {
            let problem =
                format!("the file system of {name} was full, and some of its data is in the overflow area");
            return Err(Error::NeedsOperator { problem, cure: "free some space there".into() });
        }
        if old.lost() != Losses::None {
            return Err(Error::NotAtRest(format!("the store of {name} has lost stamps")));
        }
        let size_bytes = files.config.capacity_bytes.into_iter().chain(files.store.fixed_bytes()).min();
        let drive = DriveInfo {
            size_bytes: size_bytes.ok_or(DaemonError::MissingSection("node.capacity"))?,
            path: path.to_string_lossy().into_owned(),
            serial: String::new(),
        };
        let stopped_at =
            files.log.path().metadata().map_err(Error::io(files.log.path()))?.mtime().unsigned_abs();
        let log = files.log.contents().to_vec();
        let summary =
            Summary { name, drive, watermark: old.watermark(), proof: old.proof(), stopped_at, log };
        let prepared = files.still_prepared(old.watermark()).map_err(Error::io(&path))?;
        let node = Self { files, old, summary, prepared };
        if node.prepared.is_none() {
            node.should_pack()?;
        }
        Ok(node)
    }

    /// Whether to copy the data into a new file, because that takes less space than to fill the old one's holes.
    /// Fails if the better way does not fit.
    fn should_pack(&self) -> Result<bool, Error> {
        let (path, occupied) = (&self.files.store_path, self.old.occupied());
        let in_place = store::needed_bytes(&self.old, &occupied);
        let (needed, free, is_packed) = if let Some(size) = self.files.store.fixed_bytes() {
            let pages =
                self.old.first_extent_page() + occupied.iter().map(|it| it.end - it.start).sum::<u64>();
            (in_place - pages * PAGE, size.saturating_sub(pages * PAGE), false)
        } else {
            let allocated = |path: &Path| path.metadata().map_or(0, |found| found.blocks() * 512);
            let end = occupied.last().map_or(0, |pages| pages.end * PAGE);
            let growth = in_place.max(end).saturating_sub(allocated(path));
            let packed = store::needed_bytes(&self.old, &[]);
            let space = rustix::fs::statvfs(path).map_err(io::Error::from).map_err(Error::io(path))?;
            let free = space.f_bavail * space.f_frsize + allocated(&self.files.packed_path());
            (growth.min(packed), free, packed < growth)
        };
        if needed <= free { Ok(is_packed) } else { Err(Error::NoSpace { path: path.clone(), needed, free }) }
    }

    fn build(&mut self, is_packed: bool, progress: &mut dyn FnMut(u64)) -> Result<Progress, OpenError> {
        let (files, capacity_bytes) = (&mut self.files, self.summary.drive.size_bytes);
        remove(&files.progress_path())?;
        remove(&files.packed_path())?;
        let mut packed = None;
        if is_packed {
            files.create(&files.packed_path())?;
            packed = Some(StoreFile::open(&files.packed_path()).map_err(io::Error::other)?);
        }
        let converted =
            store::convert(&mut self.old, &mut files.store, packed.as_mut(), capacity_bytes, progress)?;
        let source = (self.old.watermark(), head_checksums(&mut files.store)?);
        let progress = Progress { source, is_packed, converted, log: None };
        files.save(&progress)?;
        Ok(progress)
    }
}

impl Files {
    fn progress_path(&self) -> PathBuf {
        self.config.data.join("upgrade")
    }

    fn packed_path(&self) -> PathBuf {
        self.store_path.with_added_extension("upgrade")
    }

    fn load(&self) -> io::Result<Option<Progress>> {
        match fs::read(self.progress_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(record::decode(&bytes?)),
        }
    }

    fn save(&self, progress: &Progress) -> io::Result<()> {
        let (path, draft) = (self.progress_path(), self.progress_path().with_added_extension("new"));
        let mut file = self.create(&draft)?;
        file.write_all(&record::encode(progress))?;
        file.sync_all()?;
        fs::rename(draft, &path)?;
        paddock_durable::sync_name(&path)
    }

    /// The file will hold the store's keys. It belongs to the node's user, even if root runs the upgrade.
    fn create(&self, path: &Path) -> io::Result<File> {
        remove(path)?;
        let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        let owner = self.config.data.metadata()?;
        if rustix::process::geteuid().is_root() {
            fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
        }
        Ok(file)
    }

    fn still_prepared(&mut self, watermark: Watermark) -> io::Result<Option<Progress>> {
        let source = (watermark, head_checksums(&mut self.store)?);
        let Some(progress) = self.load()?.filter(|it| it.source == source) else { return Ok(None) };
        let is_intact = match progress.is_packed.then(|| StoreFile::open_existing(&self.packed_path())) {
            None => progress.converted.staged.is_intact(&mut self.store)?,
            Some(Ok(mut packed)) => progress.converted.staged.is_intact(&mut packed)?,
            Some(Err(_)) => false,
        };
        Ok(is_intact.then_some(progress))
    }

    /// Finishes a switch, if one has begun.
    fn resume(&mut self) -> io::Result<bool> {
        match self.load()? {
            Some(Progress { converted, log: Some(log), .. })
                if converted.staged.has_begun(&mut self.store)? =>
            {
                self.finish(&converted, &log).map(|()| true)
            }
            _ => Ok(false),
        }
    }

    fn finish(&mut self, converted: &Converted, log: &[u8]) -> io::Result<()> {
        paddock_durable::sync_name(&self.store_path)?;
        converted.staged.switch(&mut self.store)?;
        self.log.replace(&self.config, log)?;
        self.tidy()
    }

    fn tidy(&self) -> io::Result<()> {
        if self.progress_path().exists() {
            old::overflow::companions(&self.store_name).iter().try_for_each(|path| remove(path))?;
        }
        remove(&self.progress_path())
    }
}

/// Removes a file or an empty folder, if it exists.
fn remove(path: &Path) -> io::Result<()> {
    match path.symlink_metadata() {
        Ok(found) if found.is_dir() => fs::remove_dir(path),
        Ok(_) => fs::remove_file(path),
        Err(_) => Ok(()),
    }
}

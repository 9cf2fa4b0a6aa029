//! The upgrade of one node's files.
//!
//! The plan goes into a file of progress before the store is switched, and into the event log afterwards. So a
//! repeat can finish a switch without any old data, and today's program refuses the node until all is done.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use paddock_consensus::{LogError, Note};
use paddock_credentials::Credential;
use paddock_daemon::{Config, DaemonError, NodeConfig, StoppedLog, store_in};
use paddock_device::StoreFile;
use paddock_membership::DriveInfo;
use paddock_store_api::{Action, Device, Identity, OpenError};
use paddock_types::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};

use crate::old::log::Log;
use crate::old::store::Store;
use crate::staging::{Staged, head_checksums};
use crate::state::drive_of;
use crate::store::{Space, Survey};
use crate::{Error, Options, Plan, Summary, old, plan, record};

/// A stopped node with old data that has passed the checks. It cannot start for as long as this exists.
pub struct Node {
    files: Files,
    summary: Summary,
    stage: Stage,
}

enum Stage {
    Checked(Box<(Store, Survey)>),
    Prepared(Prepared),
}

struct Files {
    config: NodeConfig,
    credential: Credential,
    log: StoppedLog,
    store_path: PathBuf,
    store: StoreFile,
    summaries: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Prepared {
    /// These show that the old store has not run since.
    old_head: Vec<Option<u64>>,
    staged: Staged,
    damaged_blocks: usize,
}

/// The summary that other nodes may have, the new store, and the plan once the switch may begin.
type Progress = (Summary, Prepared, Option<Plan>);

impl Node {
    /// `None` if the host has no old data. A switch that was cut short is finished first.
    pub fn open(config_file: &Path, options: &Options) -> Result<Option<Self>, Error> {
        let Config { credential: credential_file, node, .. } = Config::load(config_file)?;
        let Some(config) = node else { return Ok(None) };
        let credential = Credential::load(&credential_file)
            .map_err(io::Error::other)
            .map_err(Error::io(&credential_file))?;
        // A folder that is missing may only be unmounted, and must not be created.
        let path = config.data.clone();
        path.metadata().map_err(Error::io(&path))?;
        let is_old = |log: &[u8]| match paddock_consensus::check_header(log, credential.cluster()) {
            Ok(()) => Ok(false),
            Err(LogError::EarlierFormat(old::log::VERSION)) => Ok(true),
            Err(LogError::EarlierFormat(found)) => Err(Error::OtherFormat { path: path.clone(), found }),
            Err(source) => Err(DaemonError::Log { path: path.clone(), source }.into()),
        };
        if paddock_daemon::is_running(&config) {
            let log = fs::read(path.join(old::log::FILE)).map_err(Error::io(&path))?;
            if !is_old(&log)? {
                return Ok(None);
            }
            let state = Log::parse(&log).ok_or(Error::MixedFormats(path))?.replay();
            plan::check(&state, &Default::default(), &options.without)?;
            return Err(Error::Running(credential.identity().name.clone()));
        }

        let log = StoppedLog::open(&config)?;
        let has_old_log = is_old(log.contents())?;
        let store_path = config.device.clone().unwrap_or_else(|| store_in(&config.data));
        if !has_old_log && !store_path.exists() {
            return Ok(None);
        }
        let store = StoreFile::open_existing(&store_path).map_err(Error::File)?;
        let summaries = options.summaries.map_or_else(|| path.join("summaries"), Path::to_owned);
        let mut files = Files { config, credential, log, store_path, store, summaries };
        let mut progress = files.load().map_err(Error::io(&path))?.filter(|_| has_old_log);
        if let Some((_, Prepared { staged, .. }, Some(plan))) = &mut progress
            && staged.has_begun(&files.store).map_err(Error::io(&files.store_path))?
        {
            return files.switch(staged, plan, options).map(|()| None);
        }
        // This comes first, because a store looks corrupt without its pages in that area.
        if old::overflow::is_in_use(&files.store_path).map_err(Error::io(&files.store_path))? {
            let name = files.name();
            let problem =
                format!("the file system of {name} was full, and some of its data is in the overflow area");
            return Err(Error::NeedsOldProgram { problem, cure: "free some space there".into() });
        }
        match Store::open(&mut files.store) {
            Err(OpenError::NewerFormat { .. } | OpenError::Blank) if !has_old_log => {
                files.finish(options).map(|()| None)
            }
            Err(OpenError::NewerFormat { .. }) => Err(Error::MixedFormats(path)),
            Ok(_) if !has_old_log => Err(Error::MixedFormats(path)),
            Err(cause) => Err(Error::Store { path: files.store_path, cause }),
            Ok(old) => Self::checked(files, old, progress, options).map(Some),
        }
    }

    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    pub fn cluster(&self) -> ClusterId {
        self.files.credential.cluster()
    }

    /// See [`Options::summaries`].
    pub fn summaries(&self) -> &Path {
        &self.files.summaries
    }

    /// Builds the new store, unless an earlier run has. Returns how many blocks are damaged.
    pub fn prepare(&mut self, options: &Options) -> Result<usize, Error> {
        let Files { store, store_path, config, .. } = &self.files;
        if let Stage::Checked(checked) = &self.stage {
            let converted = checked.1.convert(&checked.0, store, self.summary.drive.size_bytes, options);
            let (staged, damaged_blocks) = converted.map_err(Error::store(store_path))?;
            let old_head = head_checksums(store).map_err(Error::io(store_path))?;
            self.stage = Stage::Prepared(Prepared { old_head, staged, damaged_blocks });
        }
        let Stage::Prepared(prepared) = &self.stage else { unreachable!("it has just been prepared") };
        self.files.save(&self.summary, prepared, None).map_err(Error::io(&config.data))?;
        Ok(prepared.damaged_blocks)
    }

    /// The node must be prepared.
    pub fn switch(self, plan: &Plan, options: &Options) -> Result<(), Error> {
        let Self { mut files, summary, stage: Stage::Prepared(mut prepared) } = self else {
            panic!("the node is not prepared");
        };
        files.save(&summary, &prepared, Some(plan)).map_err(Error::io(&files.config.data))?;
        files.switch(&mut prepared.staged, plan, options)
    }

    fn checked(
        files: Files,
        old: Store,
        progress: Option<Progress>,
        options: &Options,
    ) -> Result<Self, Error> {
        let (name, path) = (files.name().to_owned(), &files.store_path);
        let found = Identity { cluster: old.identity().cluster, drive: drive_of(old.identity().node) };
        if found.cluster != files.credential.cluster().0 {
            return Err(Error::store(path)(OpenError::OtherCluster { found }));
        }
        if found.drive.host() != NodeId::of(&name) {
            return Err(Error::store(path)(OpenError::OtherNode { found }));
        }
        let (watermark, proof) = (old.watermark(), old.proof());
        let (earlier, prepared) = progress.map(|(summary, prepared, _)| (summary, prepared)).unzip();
        let is_intact = |prepared: &Prepared| {
            Ok(prepared.old_head == head_checksums(&files.store)?
                && prepared.staged.is_intact(&files.store)?)
        };
        let (losses, stage) = match earlier.as_ref().zip(prepared) {
            Some((earlier, prepared)) if is_intact(&prepared).map_err(Error::store(path))? => {
                (earlier.losses.clone(), Stage::Prepared(prepared))
            }
            _ => {
                let survey = Survey::of(&old, &files.store, options).map_err(Error::store(path))?;
                let space = survey.space(&old, &files.store, files.capacity_bytes()?);
                files.check_space(&space.map_err(Error::store(path))?)?;
                (survey.losses.clone(), Stage::Checked(Box::new((old, survey))))
            }
        };
        let fresh = Summary {
            name,
            drive: DriveInfo {
                size_bytes: files.capacity_bytes()?,
                path: path.to_string_lossy().into_owned(),
                ..DriveInfo::default()
            },
            watermark,
            proof,
            losses,
            stopped_at: files
                .log
                .path()
                .metadata()
                .map_err(Error::io(files.log.path()))?
                .mtime()
                .unsigned_abs(),
            log: files.log.contents().to_vec(),
            without: Default::default(),
        };
        // The others switch only once this node is prepared. If it knows nothing of that, it has gone back in time.
        let taken = Plan::taken(files.credential.cluster(), &files.summaries)?;
        if earlier.is_none() && Plan::latest(taken, std::slice::from_ref(&fresh)).is_some() {
            paddock_durable::replace(&files.restored_path(), "").map_err(Error::io(&files.config.data))?;
        }
        // Other nodes may have switched with the earlier summary, unless the cluster has run since.
        let mut summary = earlier.filter(|it| it.log_end() == fresh.log_end()).unwrap_or(fresh);
        summary.without.extend(options.without.iter().cloned());
        Ok(Self { files, summary, stage })
    }
}

impl Files {
    fn name(&self) -> &str {
        &self.credential.identity().name
    }

    fn capacity_bytes(&self) -> Result<u64, DaemonError> {
        let limits = self.config.capacity_bytes.into_iter().chain(self.store.fixed_bytes());
        limits.min().ok_or(DaemonError::MissingSection("node.capacity"))
    }

    fn check_space(&self, space: &Space) -> Result<(), Error> {
        let path = &self.store_path;
        let (needed, free) = if self.store.fixed_bytes().is_some() {
            (space.written_bytes, space.free_bytes)
        } else {
            // The first page has its space already, so this only shows whether the file system can allocate ahead.
            self.store
                .execute(&Action::Grow { offset: 0, length: 1 })
                .map_err(|it| Error::store(path)(it.into()))?;
            let allocated = path.metadata().map_err(Error::io(path))?.blocks() * 512;
            let found = rustix::fs::statvfs(path).map_err(io::Error::from).map_err(Error::io(path))?;
            let growth = space.written_bytes.max(space.total_bytes.saturating_sub(allocated));
            (growth + Staged::batch_bytes(space.total_bytes), found.f_bavail * found.f_frsize)
        };
        if needed <= free { Ok(()) } else { Err(Error::NoSpace { path: path.clone(), needed, free }) }
    }

    fn progress_path(&self) -> PathBuf {
        self.config.data.join("upgrade")
    }

    /// This file exists if the node may have voted with a later log than the one that it has.
    fn restored_path(&self) -> PathBuf {
        self.progress_path().with_added_extension("restored")
    }

    fn load(&self) -> io::Result<Option<Progress>> {
        match fs::read(self.progress_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(record::decode(&bytes?)),
        }
    }

    /// The file holds the store's keys. Root may be writing it in a folder where the node's user could plant a link.
    fn save(&self, summary: &Summary, prepared: &Prepared, plan: Option<&Plan>) -> io::Result<()> {
        let (path, draft) = (self.progress_path(), self.progress_path().with_added_extension("new"));
        remove(&draft)?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(&record::encode(&(summary, prepared, plan)))?;
        file.sync_all()?;
        fs::rename(draft, &path)?;
        paddock_durable::sync_name(&path)
    }

    fn switch(&mut self, staged: &mut Staged, plan: &Plan, options: &Options) -> Result<(), Error> {
        staged.switch(&self.store, options).map_err(Error::store(&self.store_path))?;
        self.install(plan, Log::parse(self.log.contents()).map_or(0, |old| old.boot), None)?;
        self.finish(options)
    }

    fn install(&mut self, plan: &Plan, own_boot: u128, note: Option<Note>) -> Result<(), Error> {
        plan.save_in(&self.summaries, self.name())?;
        let log = plan.log(own_boot);
        self.log.replace((&self.config, &self.credential), &log, note).map_err(Error::io(&self.config.data))
    }

    /// Until a node that has switched is started, the operator can still vouch for its log, and it can still follow nodes
    /// that have done without it.
    fn finish(&mut self, options: &Options) -> Result<(), Error> {
        self.tidy().map_err(Error::io(&self.config.data))?;
        let taken = Plan::taken(self.credential.cluster(), &self.summaries)?;
        let is_installed = |plan: &Plan| plan.log(0) == self.log.contents();
        if taken.iter().any(|(node, plan)| node == self.name() && is_installed(plan))
            && let Some(plan) = Plan::latest(taken, &[])
        {
            if !is_installed(&plan) {
                self.install(&plan, 0, None)?;
            }
            if let Some(note) = plan.note(self.name(), &options.without)
                && !self.restored_path().exists()
            {
                self.install(&plan, 0, Some(note))?;
            }
        }
        Ok(())
    }

    fn tidy(&self) -> io::Result<()> {
        if self.progress_path().exists() {
            old::overflow::companions(&self.store_path).iter().try_for_each(|path| remove(path))?;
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

//! Adds, replaces and removes the drives of a running node.
//!
//! Each change is written to the configuration before the drive is formatted, so the next start finds what this process
//! has used. Repeating a change does nothing more.

use std::collections::BTreeSet;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use paddock_device::{CandidateError, StoreFile, is_block_device, serial_of};
use paddock_membership::View;
use paddock_page_store::format::Label;
use paddock_store_api::Device;
use paddock_types::{DriveId, NodeId};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::config::{capacity_of, is_same};
use super::drive::Phase;
use super::search::{Contents, peek};
use super::supervisor::Supervisor;
use super::{Drive, DriveConfig, Drives, Offer, comes_within, retire};
use crate::{Config, DaemonError};

/// How long a request waits for a device to answer, and then for its store to open.
const DEVICE_TIMEOUT: Duration = Duration::from_secs(5);
const REMOVAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum DriveError {
    #[error(transparent)]
    Device(#[from] CandidateError),
    #[error(
        "refusing to format {path}\n  cause: it holds {contents}\n  \
         next:  if that may be destroyed, repeat the command on its host, with --erase"
    )]
    NotBlank { path: PathBuf, contents: String },
    #[error(
        "refusing to overwrite {0}\n  next:  name another folder, or delete that file if nobody needs it"
    )]
    FileExists(PathBuf),
    #[error("{path} is, or is a copy of, the drive {name}\n  next:  paddock drive list")]
    Duplicate { path: PathBuf, name: String },
    #[error(
        "{path} is on the same file system as {other}, so that space would count twice\n  \
         next:  mount a drive there, or give the folder its share with --capacity"
    )]
    SharedFileSystem { path: PathBuf, other: PathBuf },
    #[error("{0} is not an absolute path")]
    RelativePath(PathBuf),
    #[error("{0} does not answer\n  next:  look for its errors in the kernel's log")]
    Unanswered(PathBuf),
    #[error("this node has no drive {0}\n  next:  paddock drive list")]
    Unknown(String),
    #[error("{0} still works\n  next:  add the new drive, and then remove this one")]
    StillWorks(String),
    #[error(
        "cannot give up {name} for the blank drive at {path}\n  cause: {cause}\n  \
         next:  mount {name} or put it back; if it is gone for good, paddock drive replace --force"
    )]
    MayBeNeeded { name: String, path: PathBuf, cause: &'static str },
    #[error(
        "a node can have at most {} drives, and one that was removed while it was absent still counts\n  \
         next:  if such a drive is gone for good, paddock drive remove NAME --force",
        DriveId::MAX_NUMBER
    )]
    NoNumber,
    #[error("{name} is configured now, but does not open: {problem}")]
    DoesNotOpen { name: String, problem: String },
    #[error(
        "the node cannot record the drive\n  cause: {0}\n  next:  type the command on the node's host, as root"
    )]
    NotRecorded(DaemonError),
    #[error(transparent)]
    Daemon(#[from] DaemonError),
}

/// What an offered path turns out to be.
enum Found {
    /// One of this node's drives.
    Known {
        drive: Arc<Drive>,
        config: DriveConfig,
        capacity_bytes: u64,
    },
    Blank(Offer),
}

/// The numbers that a new drive of the node may get. Those of removed drives come last, so that a name seldom means two drives.
/// A store that may return keeps its number, since it may have the last good copy of a block.
fn unused_drive_numbers(view: &View, node: NodeId) -> Vec<NonZeroU16> {
    let record = |number: &NonZeroU16| view.drive(node.drive(number.get()));
    let all = (1..=DriveId::MAX_NUMBER).filter_map(NonZeroU16::new);
    let free = all.filter(|number| !view.may_return(node.drive(number.get())));
    let mut unused =
        Vec::from_iter(free.filter(|number| record(number).is_none_or(|drive| drive.is_removed())));
    unused.sort_by_key(|number| record(number).is_some());
    unused
}

impl Drives {
    /// Adds a blank drive, and returns its number. A drive of this node is opened again instead, if it has failed, moved
    /// or grown.
    pub(crate) async fn add(
        self: Arc<Self>,
        path: PathBuf,
        capacity: Option<u64>,
    ) -> Result<u16, DriveError> {
        let _changing = self.changing.lock().await;
        match self.examine(&path, capacity).await? {
            Found::Known { drive, config, capacity_bytes } => {
                self.reopen(&drive, config, capacity_bytes).await
            }
            Found::Blank(offer) => {
                let (this, store) = (Arc::clone(&self), offer.path().to_owned());
                self.install(self.ask_device(&path, move || this.number_for(&store)).await?, offer).await
            }
        }
    }

    /// Puts a blank drive in the place of one that does not work.
    pub(crate) async fn replace(
        self: Arc<Self>,
        number: NonZeroU16,
        path: PathBuf,
        capacity: Option<u64>,
    ) -> Result<u16, DriveError> {
        let _changing = self.changing.lock().await;
        let (name, view) = (self.host.drive_name(number.get()), self.view());
        let recorded = view.drive(self.host.identity(number.get()).drive).filter(|drive| !drive.is_removed());
        let old = self.get(number.get());
        if recorded.is_none() && old.is_none() {
            return Err(DriveError::Unknown(name));
        }
        let works =
            old.is_some_and(|old| old.open().is_some()) && recorded.is_some_and(|it| it.state.is_present());
        match self.examine(&path, capacity).await? {
            Found::Known { drive, config, capacity_bytes } if config.number == number => {
                self.reopen(&drive, config, capacity_bytes).await
            }
            Found::Known { drive, .. } => {
                Err(DriveError::Duplicate { path, name: self.host.drive_name(drive.id.number()) })
            }
            Found::Blank(_) if works => Err(DriveError::StillWorks(name)),
            Found::Blank(offer) => self.install(number, offer).await,
        }
    }

    /// By how much the node's capacity would grow. It fails as [`Self::add`] would.
    pub(crate) async fn preview(
        self: &Arc<Self>,
        path: &Path,
        capacity: Option<u64>,
    ) -> Result<u64, DriveError> {
        Ok(match self.examine(path, capacity).await? {
            Found::Known { drive, capacity_bytes, .. } => {
                capacity_bytes.saturating_sub(self.view().drive(drive.id).map_or(0, |it| it.info.size_bytes))
            }
            Found::Blank(offer) => {
                let config = self.host.config.with_capacity(offer.as_drive(NonZeroU16::MIN));
                config.capacity_bytes.unwrap_or(offer.capacity_bytes())
            }
        })
    }

    /// Closes each drive that the cluster has emptied and removed, and records the hardware that has taken a drive's place.
    pub(super) async fn follow_changes(self: Arc<Self>) {
        let mut members = BTreeSet::new();
        loop {
            sleep(REMOVAL_INTERVAL).await;
            let (_changing, view) = (self.changing.lock().await, self.view());
            for drive in self.all() {
                let Some(record) = view.drive(drive.id) else { continue };
                if !record.is_removed() {
                    members.insert(drive.id);
                    self.record_new_hardware(&drive).await;
                } else if members.remove(&drive.id) || !self.may_be_newcomer(&drive, record) {
                    self.remove(drive).await;
                }
            }
        }
    }

    /// The next start looks for each drive by its listed serial number, wherever that device is by then.
    async fn record_new_hardware(&self, drive: &Drive) {
        let (path, serial) = {
            let state = drive.state();
            if state.open().is_none() || state.config.serial.is_none() || state.serial.is_empty() {
                return;
            }
            (state.path.clone(), Some(state.serial.clone()))
        };
        if self.all().iter().any(|it| it.config().serial == serial) {
            return;
        }
        let config = DriveConfig { path, serial, ..drive.config() };
        if let Err(error) = self.record(config.number, Some(config.clone())).await {
            warn!(
                "{} is new hardware; correct its `serial` in the configuration ({error})",
                self.describe(drive)
            );
        }
        drive.state().config = config;
    }

    /// A new drive may have been given the number of a removed one, and have yet to join. So may the removed store, if it
    /// was never emptied. But a drive that is being erased would join once it had been formatted.
    fn may_be_newcomer(&self, drive: &Drive, removed: &paddock_membership::Drive) -> bool {
        let status = drive.status(self.host.clock.now());
        matches!(drive.state().phase, Phase::Opening | Phase::Unformatted | Phase::Open(_))
            && (self.view().may_return(drive.id)
                || status.report.is_none_or(|it| it.watermark.store != removed.watermark.store))
    }

    async fn remove(&self, drive: Arc<Drive>) {
        retire(std::slice::from_ref(&drive)).await;
        match self.record(drive.config().number, None).await {
            Ok(()) => info!("{} is removed, and can be pulled", self.describe(&drive)),
            Err(error) => warn!(
                "{} is removed; delete its section in the configuration ({error})",
                self.describe(&drive)
            ),
        }
        self.change_list(|list| list.remove(&drive.id.number()));
    }

    async fn examine(self: &Arc<Self>, offered: &Path, capacity: Option<u64>) -> Result<Found, DriveError> {
        if !offered.is_absolute() {
            return Err(DriveError::RelativePath(offered.into()));
        }
        let (this, path) = (Arc::clone(self), offered.to_owned());
        self.ask_device(offered, move || this.identify(&path, capacity)).await
    }

    fn identify(&self, offered: &Path, capacity: Option<u64>) -> Result<Found, DriveError> {
        let path = Offer::store_path(offered);
        let known = match peek(&path, self.host.identity(1)) {
            Contents::Drive(number) => self.get(number).or_else(|| self.unlisted_drive_at(&path)),
            Contents::Blank | Contents::Other => None,
        };
        let Some(drive) = known else {
            let offer = Offer::check(offered, capacity, false)?;
            self.key_for_new_store().transpose()?;
            for other in self.all().iter().filter(|it| self.answers(it)) {
                let store = other.state().path.clone();
                offer.check_beside(&store)?;
            }
            return Ok(Found::Blank(offer));
        };
        let current = drive.state().path.clone();
        if self.answers(&drive) && !is_same(&current, &path) {
            return Err(DriveError::Duplicate { path, name: self.host.drive_name(drive.id.number()) });
        }
        let mut config = drive.config();
        config.capacity_bytes = capacity.or(config.capacity_bytes);
        if self.get(drive.id.number()).is_none()
            || !config.locate().is_some_and(|listed| is_same(&listed, &path))
        {
            (config.path, config.serial) =
                (path.clone(), serial_of(&path).filter(|_| is_block_device(&path)));
        }
        let capacity_bytes = StoreFile::peek(&path)
            .and_then(|file| capacity_of(config.capacity_bytes, &path, file.fixed_bytes()))
            .map_err(|cause| CandidateError::Io { path, cause })?;
        Ok(Found::Known { drive, config, capacity_bytes })
    }

    /// A store that the cluster still wants from this node, and that the configuration does not list: the host was
    /// installed anew, or the drive was removed while it was absent, and may have a good copy of a damaged block.
    fn unlisted_drive_at(&self, path: &Path) -> Option<Arc<Drive>> {
        let (label, view) = (Label::find(&mut StoreFile::peek(path).ok()?).ok()?, self.view());
        let id = label.identity.drive;
        let record = view.drive(id).filter(|it| it.watermark.store == label.store)?;
        let is_wanted =
            !record.is_removed() || (view.may_return(id) && view.listed_blocks().next().is_some());
        let config =
            self.host.config.with_capacity(DriveConfig::new(NonZeroU16::new(id.number())?, path.into()));
        is_wanted.then(|| Arc::new(Drive::new(id, config)))
    }

    fn number_for(&self, path: &Path) -> Result<NonZeroU16, DriveError> {
        // A blank drive in the place of an absent one replaces that.
        if let Some(old) =
            self.all().iter().find(|it| !self.view().is_present(it.id) && it.config().is_at(path))
        {
            if let Some(cause) = self.view().reason_to_keep(old.id) {
                let name = self.host.drive_name(old.id.number());
                return Err(DriveError::MayBeNeeded { name, path: path.into(), cause });
            }
            return Ok(old.config().number);
        }
        let listed =
            Config::load(&self.host.config_file)?.node.map(|node| node.all_drives()).unwrap_or_default();
        let unused = unused_drive_numbers(&self.view(), self.host.identity(1).drive.host());
        // Root may have listed the drive already, for a node that cannot write its configuration.
        let prepared = listed.iter().find(|it| it.path == path && self.get(it.number.get()).is_none());
        let is_unlisted = |number: &NonZeroU16| {
            listed.iter().all(|it| it.number != *number) && self.get(number.get()).is_none()
        };
        let prepared = prepared.map(|drive| drive.number).filter(|number| unused.contains(number));
        prepared.or_else(|| unused.into_iter().find(is_unlisted)).ok_or(DriveError::NoNumber)
    }

    async fn install(self: &Arc<Self>, number: NonZeroU16, offer: Offer) -> Result<u16, DriveError> {
        let config = self.host.config.with_capacity(offer.as_drive(number));
        self.start(config, Some(offer)).await
    }

    async fn reopen(
        self: &Arc<Self>,
        drive: &Drive,
        config: DriveConfig,
        capacity_bytes: u64,
    ) -> Result<u16, DriveError> {
        if self.answers(drive) && drive.state().size_bytes == capacity_bytes {
            self.record(config.number, Some(config.clone())).await.map_err(DriveError::NotRecorded)?;
            return Ok(config.number.get());
        }
        self.start(config, None).await
    }

    /// Records the drive, closes any that has its number, and opens it.
    async fn start(self: &Arc<Self>, config: DriveConfig, offer: Option<Offer>) -> Result<u16, DriveError> {
        let number = config.number.get();
        self.record(config.number, Some(config.clone())).await.map_err(DriveError::NotRecorded)?;
        retire(self.get(number).as_slice()).await;
        let set_aside = self.ask_device(&config.path, || offer.map_or(Ok(()), Offer::set_aside)).await;
        let drive = self.enlist(config);
        Supervisor::start(self, Arc::clone(&drive))?;
        set_aside?;
        comes_within(DEVICE_TIMEOUT, || !matches!(drive.state().phase, Phase::Opening | Phase::Unformatted))
            .await;
        let problem = drive.state().problem.clone();
        if !problem.is_empty() {
            return Err(DriveError::DoesNotOpen { name: self.host.drive_name(number), problem });
        }
        info!("{} was added", self.describe(&drive));
        Ok(number)
    }

    async fn record(&self, number: NonZeroU16, drive: Option<DriveConfig>) -> Result<(), DaemonError> {
        let (file, open) =
            (self.host.config_file.clone(), self.all().into_iter().filter(|it| it.open().is_some()));
        let serving = Vec::from_iter(open.map(|it| (it.id.number(), it.state().path.clone())));
        let recorded =
            tokio::task::spawn_blocking(move || Config::set_drive(&file, number, drive.as_ref(), &serving));
        // Drives that had changed bays are listed anew. No search may find a replaced drive in another's former place.
        for listed in recorded.await.expect("a panic ends the process")? {
            if let Some(drive) = self.get(listed.number.get()).filter(|_| listed.number != number) {
                let config = &mut drive.state().config;
                (config.path, config.serial) = (listed.path, listed.serial);
            }
        }
        Ok(())
    }

    /// Runs `work` on a thread that is abandoned if the device hangs.
    async fn ask_device<T: Send + 'static>(
        &self,
        path: &Path,
        work: impl FnOnce() -> Result<T, DriveError> + Send + 'static,
    ) -> Result<T, DriveError> {
        let (answer, answered) = oneshot::channel();
        self.host.spawner.spawn_helper("offer", || _ = answer.send(work())).map_err(DaemonError::from)?;
        let answer = timeout(DEVICE_TIMEOUT, answered).await.ok().and_then(Result::ok);
        answer.ok_or_else(|| DriveError::Unanswered(path.into()))?
    }
}

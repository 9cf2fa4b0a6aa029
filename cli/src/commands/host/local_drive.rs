//! What `paddock drive add` and `replace` do on the node's own host, because the node itself may not.
//!
//! The package's node can neither open a new device nor write its configuration. And no node erases a device, so that an
//! admin's credential alone destroys nothing that is not Paddock's.

use std::fs;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use paddock_admin_client::Client;
use paddock_admin_server::drive_problem;
use paddock_admin_types::{Drive, Kind, NewDrive, Problem};
use paddock_credentials::{Credential, Role};
use paddock_daemon::{Config, DriveConfig, DriveError, Offer};
use paddock_device::StoreFile;
use paddock_page_store::format::Label;
use paddock_types::NodeId;

use super::prepare::Account;
use super::service::{SERVICE_USER, Service};
use crate::context::{Outcome, failed};

pub(crate) struct LocalDrive {
    file: PathBuf,
    offer: Offer,
    is_for_service: bool,
    /// The node's drives, as the cluster knows them.
    joined: Vec<Drive>,
    /// The numbers of its removed drives that may return.
    kept: Vec<u16>,
}

impl LocalDrive {
    /// `None` if the node needs no help, or can get none here.
    pub(crate) fn check(
        file: &Path,
        client: &Client,
        node: &str,
        new: &NewDrive,
        may_erase: bool,
    ) -> Outcome<Option<Self>> {
        let credential = Config::load(file).ok().and_then(|config| Credential::load(&config.credential).ok());
        let is_here =
            credential.is_some_and(|it| it.cluster() == client.cluster() && it.identity().name == node);
        let is_for_service = is_here && Service::of(Role::Node, file).is_some();
        if may_erase && !is_here {
            return Err(Problem::new(Kind::Invalid, "other_host", format!("cannot erase a device of {node} from here"))
                .next("type the command on its host, as root, and name its configuration with --file if that is elsewhere"));
        }
        if !may_erase && !is_for_service {
            return Ok(None);
        }
        let offer = Offer::check(new.path.as_ref(), new.capacity_bytes, may_erase).map_err(drive_problem)?;
        let joined = client.drives()?.into_iter().filter(|drive| drive.node == node).collect();
        let kept = client
            .nodes()?
            .into_iter()
            .filter(|it| it.name == node)
            .flat_map(|it| it.kept_drive_numbers)
            .collect();
        Ok(Some(Self { file: file.into(), offer, is_for_service, joined, kept }))
    }

    pub(crate) fn capacity_bytes(&self) -> u64 {
        self.offer.capacity_bytes()
    }

    /// The number under which the node will add the drive. One in the place of an absent drive replaces that.
    pub(crate) fn number(&self) -> Outcome<u16> {
        let config = Config::load(&self.file).map_err(failed("bad_config"))?;
        let listed = config.node.map(|node| node.all_drives()).unwrap_or_default();
        let is_absent = |number| self.joined.iter().any(|it| it.number == number && !it.is_present());
        if let Some(old) = listed.iter().find(|it| is_absent(it.number.get()) && it.is_at(self.offer.path()))
        {
            return Ok(old.number.get());
        }
        // A drive that was added a moment ago is listed, and has not joined yet.
        let listed = listed.iter().map(|drive| drive.number.get());
        let used = Vec::from_iter(listed.chain(self.joined.iter().map(|drive| drive.number)));
        let next = used.iter().max().map_or(1, |highest| highest + 1);
        let mut numbers = (next..=DriveConfig::MAX_NUMBER).chain(1..next);
        numbers
            .find(|number| !used.contains(number) && !self.kept.contains(number))
            .ok_or_else(|| drive_problem(DriveError::NoNumber))
    }

    /// Call this before [`Self::hand_over`], which erases the device. `given_up` is a drive that needs no check.
    pub(crate) fn check_erasing(&self, client: &Client, given_up: Option<&Drive>) -> Outcome {
        self.check_serves_nowhere()?;
        let found = StoreFile::peek(self.offer.path()).ok().and_then(|mut file| Label::find(&mut file).ok());
        let held =
            found.map(|it| it.identity).filter(|it| it.cluster == client.cluster().0).map(|it| it.drive);
        let is_erased = |drive: &&Drive| Some(NodeId::of(&drive.node).drive(drive.number)) == held;
        match client.drives()?.iter().find(is_erased) {
            Some(drive) if given_up.is_none_or(|it| it.name != drive.name) => {
                client.check_drive_removal(drive)
            }
            _ => Ok(()),
        }
    }

    /// A second path of a drive without a serial number shows only by its contents.
    fn check_serves_nowhere(&self) -> Outcome {
        let first_page = |path: &Path| StoreFile::peek(path).and_then(|file| file.first_page()).ok()?;
        let Some(offered) = first_page(self.offer.path()) else { return Ok(()) };
        let mut serving = self.joined.iter().filter(|drive| drive.is_present());
        let Some(same) = serving.find(|it| first_page(it.path.as_ref()).as_ref() == Some(&offered)) else {
            return Ok(());
        };
        Err(drive_problem(DriveError::Duplicate { path: self.offer.path().into(), name: same.name.clone() }).next("if it is certainly another device, clear it with blkdiscard --zeroout --length 1M, and repeat this"))
    }

    /// Makes the drive ready for the node, and then calls `tell_node`.
    pub(crate) fn hand_over<T>(self, number: u16, tell_node: impl FnOnce() -> Outcome<T>) -> Outcome<T> {
        let drive = self.offer.as_drive(NonZeroU16::try_from(number).map_err(failed("bad_answer"))?);
        self.offer.set_aside().map_err(drive_problem)?;
        if !self.is_for_service {
            return tell_node();
        }
        let before = fs::read(&self.file).map_err(failed("bad_config"))?;
        let serving =
            self.joined.iter().filter(|it| it.is_present()).map(|it| (it.number, PathBuf::from(&it.path)));
        Config::set_drive(&self.file, drive.number, Some(&drive), &Vec::from_iter(serving))
            .map_err(failed("cannot_write"))?;
        Service::await_udev();
        let outcome = Account::named(SERVICE_USER)?.give(&drive.path).and_then(|()| tell_node());
        // After any other failure the node may be using the drive.
        if outcome.as_ref().is_err_and(|problem| {
            problem.code == "cannot_write"
                || matches!(problem.kind, Kind::Unsafe | Kind::Invalid | Kind::Conflict)
        }) {
            paddock_durable::replace(&self.file, before).map_err(failed("cannot_write"))?;
        }
        outcome
    }
}

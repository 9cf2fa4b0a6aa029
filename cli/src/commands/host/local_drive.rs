//! What `paddock drive add` and `replace` do on the node's own host, because the node itself may not.
//!
//! The package's node can neither open a new device nor write its configuration. And no node erases a device, so that an
//! admin's credential alone destroys nothing that is not Paddock's.

use std::fs;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use paddock_admin_client::Client;
use paddock_admin_server::drive_problem;
use paddock_admin_types::{Kind, NewDrive, Problem};
use paddock_credentials::{Credential, Role};
use paddock_daemon::{Config, DriveConfig, DriveError, Offer};

use super::prepare::Account;
use super::service::{SERVICE_USER, Service};
use crate::context::{Outcome, failed};

pub(crate) struct LocalDrive {
    file: PathBuf,
    offer: Offer,
    is_for_service: bool,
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
        Ok(Some(Self { file: file.into(), offer, is_for_service }))
    }

    pub(crate) fn capacity_bytes(&self) -> u64 {
        self.offer.capacity_bytes()
    }

    /// A drive that was added a moment ago is in the configuration, and not yet in the cluster's list.
    pub(crate) fn unused_number(&self, client: &Client, node: &str) -> Outcome<u16> {
        let config = Config::load(&self.file).map_err(failed("bad_config"))?;
        let listed = config.node.iter().flat_map(|node| node.all_drives()).map(|drive| drive.number.get());
        let joined =
            client.drives()?.into_iter().filter(|drive| drive.node == node).map(|drive| drive.number);
        let used = Vec::from_iter(listed.chain(joined));
        let next = used.iter().max().map_or(1, |highest| highest + 1);
        let mut numbers = (next..=DriveConfig::MAX_NUMBER).chain(1..next);
        numbers.find(|number| !used.contains(number)).ok_or_else(|| drive_problem(DriveError::NoNumber))
    }

    /// Makes the drive ready for the node, and then calls `tell_node`.
    pub(crate) fn hand_over<T>(self, number: u16, tell_node: impl FnOnce() -> Outcome<T>) -> Outcome<T> {
        let drive = self.offer.as_drive(NonZeroU16::try_from(number).map_err(failed("bad_answer"))?);
        self.offer.set_aside().map_err(drive_problem)?;
        if !self.is_for_service {
            return tell_node();
        }
        let before = fs::read(&self.file).map_err(failed("bad_config"))?;
        Config::set_drive(&self.file, drive.number, Some(&drive)).map_err(failed("cannot_write"))?;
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

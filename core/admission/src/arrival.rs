//! Refuses a client that the state would admit, but that may have had other contents under the export's name.

use std::net::IpAddr;

use paddock_gateway_types::OpenError;
use paddock_membership::{
    Doubt, Excerpt, ExportStatus, Intent, Key, KeyState, LatestClient, ONE_WRITER, Origin, Role, Uptime,
};
use paddock_types::NodeId;

/// What a host can see of a client's process when that opens an export.
///
/// It is part of [`Admitted`](crate::Admitted), so a new field goes last.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Arrival {
    /// It is a hypervisor that was started to receive or to restore a guest, and has yet to write.
    pub is_loading: bool,
    /// It is seen to be a hypervisor, so a guest can be saved from it.
    pub runs_guest: bool,
    /// When it began, if it is the client itself and no proxy.
    pub started: Option<Uptime>,
    /// Where it comes from, if it comes over a network.
    pub address: Option<IpAddr>,
    /// Set if it is the kernel of this machine: see [`Origin::Kernel`].
    #[serde(default)]
    pub kernel_boot: Option<u16>,
}

pub(crate) enum Objection {
    Refuse(OpenError),
    /// Until the view changes.
    Wait,
}

impl Arrival {
    pub(crate) fn origin(self) -> Origin {
        self.address
            .map(Origin::Address)
            .or(self.kernel_boot.map(Origin::Kernel))
            .unwrap_or(Origin::UnixSocket)
    }

    pub(crate) fn objection(self, view: &Excerpt, status: ExportStatus, key: Key) -> Option<Objection> {
        let name = || status.name.to_owned();
        let error = match status.doubt_about(key, self.started) {
            Some(Doubt::Undated) => return Some(Objection::Wait),
            Some(Doubt::OlderProcess) => OpenError::OlderThanForcedQuorum { name: name() },
            Some(Doubt::UnknownName) => {
                OpenError::UnknownName { name: name(), host: view.host_name(status.host()) }
            }
            None if reconnects(status, key) => return None,
            // A copy passes the mark on.
            None if status.disk.suspect_since.is_some() && !key.is_copy() => {
                OpenError::MayHaveLostData { name: name(), disk: status.disk.name.clone() }
            }
            // A copy or a job is simply run again, whereas a guest would wait for good.
            None if key.may_reconnect() && is_being_removed(view, status) => {
                OpenError::NodeIsLeaving { name: name(), host: view.host_name(status.host()) }
            }
            None if self.is_loading => objection_to_loaded_guest(view, status, key)?,
            // A command that was repeated after a migration must not let a second VM in beside the first.
            None if status.admission(key) == Ok(Role::Standby)
                && !status.disk.ownership.is_moving_to(status.host()) =>
            {
                OpenError::InUseHere { name: name(), owner: view.host_name(status.host()) }
            }
            None => return None,
        };
        Some(Objection::Refuse(error))
    }
}

fn is_being_removed(view: &Excerpt, status: ExportStatus) -> bool {
    view.member(NodeId::of(&view.host_name(status.host()))).is_some_and(|it| it.intent == Intent::Remove)
}

/// A hypervisor keeps its arguments when its guest has arrived, so only the record shows that it has had the export.
pub(crate) fn reconnects(status: ExportStatus, key: Key) -> bool {
    // From format 4 a record names its process, so one that does not is another client's.
    let record = status.record(key).filter(|it| it.key == key || it.latest_client == LatestClient::Unknown);
    record.is_some_and(|it| it.state != KeyState::Idle || it.key.process().is_some())
}

/// Why a guest that has run in another process must not get the export with this key.
pub(crate) fn objection_to_loaded_guest(view: &Excerpt, status: ExportStatus, key: Key) -> Option<OpenError> {
    let name = status.name.to_owned();
    if view.has(ONE_WRITER) {
        return (!status.expects_loaded_guest(key)).then_some(OpenError::LoadedGuest { name });
    }
    let role = status.admission(key).ok();
    let is_expected = role == Some(Role::Standby) || (role == Some(Role::Reader) && key.is_token());
    let host = status.replaced_guest_for(key.process()).filter(|_| !is_expected)?;
    Some(OpenError::MayBeReplaced { name, host: view.host_name(host) })
}

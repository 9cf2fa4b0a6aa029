//! Refuses a migration whose guest may not be the one that has the disk.

use paddock_admin_types::{Kind, Problem, REPLACED_VM_MAY_RUN};
use paddock_membership::{Disk, View};
use paddock_types::GatewayId;

use super::ApiError;
use super::attachments::await_gateway;
use super::cluster::Cluster;
use super::disks::find_disk;

/// The host that the guest leaves, if the caller has named it.
#[derive(Clone, Copy)]
pub(super) struct Source<'a>(pub(super) Option<&'a str>);

impl Source<'_> {
    /// Waits briefly before a migration to `destination`, since the source of the last one may have only just ended.
    pub(super) async fn await_replaced_guest(
        self,
        cluster: &Cluster,
        disk: &str,
        destination: impl Fn(&Disk) -> Option<GatewayId>,
    ) {
        await_gateway(cluster, |view| {
            let disk = find_disk(view, disk)?;
            let host = destination(disk).and_then(|to| self.replaced_guest(view, disk, to));
            Ok(host.and_then(|(_, host)| view.gateway(host)).is_some_and(|gateway| gateway.live))
        })
        .await;
    }

    /// Passes if there is no `destination`.
    pub(super) fn check(
        self,
        view: &View,
        disk: &Disk,
        destination: Option<GatewayId>,
    ) -> Result<(), ApiError> {
        let Some(to) = destination else { return Ok(()) };
        let name = &disk.name;
        if let Some(from) = self.0
            && ![Some(GatewayId::of(from)), Some(to)].contains(&disk.attached_to())
        {
            let message = format!("cannot migrate {name} from {from}, which does not have it");
            let problem = Problem::new(Kind::Conflict, "wrong_source", message);
            return Err(problem
                .next(format!("stop any VM of it there, and see paddock attachment list {name}"))
                .into());
        }
        let Some((lost_as, host)) = self.replaced_guest(view, disk, to) else { return Ok(()) };
        let host = view.host_name(host);
        let message = format!(
            "cannot migrate {name}, because a VM that has lost it may still run on {host}, and migrating that one would ruin it"
        );
        let next = match self.0 {
            Some(_) => format!("stop that VM, then paddock gateway readmit {host} --disk {lost_as}"),
            None => "stop that VM if it runs, and name the host that your VM leaves, with --from".to_owned(),
        };
        Err(Problem::new(Kind::Conflict, REPLACED_VM_MAY_RUN, message).next(next).into())
    }

    /// A repeat begins no migration.
    fn replaced_guest<'a>(
        self,
        view: &'a View,
        disk: &'a Disk,
        to: GatewayId,
    ) -> Option<(&'a str, GatewayId)> {
        let from = self.0.map(GatewayId::of);
        // A guest that stays on its host leaves that host.
        let from = if disk.attached_to() == Some(to) { Some(to) } else { from };
        let (name, loser) =
            view.replaced_guest(disk, from, to).filter(|_| !disk.ownership.is_destination(to))?;
        Some((name, loser.host))
    }
}

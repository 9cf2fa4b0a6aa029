//! Checks an excerpt by the questions that a gateway asks of it. This knows nothing of parts.

use std::collections::BTreeSet;
use std::iter;

use paddock_catalogue::Disk;
use paddock_topology::{GatewayProcess, Session, Standing};
use paddock_types::{GatewayId, Peer};

use super::Subject;
use super::part::hosts_of;
use crate::State;

/// Asserts that the excerpt and the whole state give the same answer.
macro_rules! same {
    ($states:expr, |$state:ident| $question:expr) => {{
        let [in_excerpt, in_whole] = $states.map(|$state| $question);
        assert_eq!(in_excerpt, in_whole, "an excerpt is wrong about {}", stringify!($question));
    }};
}

impl State {
    /// Panics unless this excerpt tells the host what `whole`, which is of the same position, would tell it.
    pub fn check_excerpt_of(&self, whole: &Self, host: GatewayId) {
        let (both, me) = ([self, whole], GatewayProcess { gateway: host, session: Session(0) });
        same!(both, |it| (
            it.position,
            &it.record,
            &it.eras,
            &it.settings,
            &it.voters,
            &it.grantors,
            it.running_processes()
        ));
        same!(both, |it| Vec::from_iter(it.members().map(|(id, member)| (id, member.for_gateways()))));
        same!(both, |it| Vec::from_iter(it.drives().map(|(id, drive)| (id, drive.for_gateways()))));
        same!(both, |it| Vec::from_iter(it.revoked().map(|(who, through)| (
            who,
            through,
            it.min_basis(who)
        ))));
        same!(both, |it| (it.last_rejoin(), it.last_revocation(), it.revocations_at(it.position)));
        same!(both, |it| (it.gateway(host), it.poses_as_node(Peer::Gateway(host)), it.watched_keys(me)));
        same!(both, |it| Vec::from_iter(it.tokens_at(host)));
        same!(both, |it| (it.unseen_era(host), it.owners.changes_lost()));
        same!(both, |it| Vec::from_iter(it.owners.tokens().filter(|(_, issued)| issued.host == host)));
        same!(both, |it| Vec::from_iter(it.disks_with_keys_of(host).chain(it.disks_attached_to(host))));
        same!(both, |it| Vec::from_iter(it.owners.readers_at(host)));
        for subject in &self.coverage.as_ref().expect("it is an excerpt").subjects {
            match subject {
                Subject::Name(name) => check_name(both, name, host),
                &Subject::Token(token) => same!(both, |it| it.owners.token(token)),
                Subject::Catalogue => {
                    let disks = whole.disks().filter(|disk| !disk.is_removed());
                    assert!(disks.map(|disk| &disk.name).eq(self.catalogue()), "the catalogue is wrong");
                }
            }
        }
        for disk in self.disks() {
            assert!(self.covers(&Subject::Name(disk.name.clone())), "{} is there only in part", disk.name);
            check_disk(both, disk, host);
        }
        let used = BTreeSet::from_iter(self.disks().flat_map(Disk::slots));
        assert!(self.slots().map(|(slot, _)| slot).eq(used), "an excerpt has other slots than its disks");
    }
}

fn check_name(both: [&State; 2], name: &str, host: GatewayId) {
    same!(both, |it| it.disk_named(name));
    same!(both, |it| Vec::from_iter(it.lost_names_of(name)));
    let snapshots = both[1].disk_named(name).into_iter().flat_map(|disk| &disk.history.snapshots);
    let lost = both.into_iter().flat_map(|it| it.owners.names_lost_by(host));
    let exports = iter::once(name.to_owned())
        .chain(snapshots.map(|snapshot| format!("{name}@{}", snapshot.name)))
        .chain(lost.filter(|export| super::disk_name_in(export) == name));
    for export in exports {
        same!(both, |it| (it.owners.revocations(&export), it.owners.is_barred(&export, host)));
        same!(both, |it| Vec::from_iter(
            it.owners.revocations(&export).iter().map(|key| it.gateway(key.host))
        ));
        same!(both, |it| it.export_status(&export, host).map(|it| (
            it.version,
            it.records,
            it.takes_reports()
        )));
    }
}

fn check_disk(both: [&State; 2], disk: &Disk, host: GatewayId) {
    same!(both, |it| Vec::from_iter(hosts_of(disk).map(|host| it.gateway(host))));
    same!(both, |it| Vec::from_iter(it.lost_guests(disk.id).into_iter().flatten().map(|&at| it.gateway(at))));
    same!(both, |it| (it.is_trusted_with(host, disk), it.may_read_a_snapshot(host, disk)));
    same!(both, |it| (it.may_only_read(host, disk), it.is_switching_over(disk)));
    same!(both, |it| disk
        .ownership
        .records()
        .iter()
        .filter_map(|key| key.process())
        .find(|&process| process.gateway == host && it.may_attach(disk, process)));
    same!(both, |it| (it.transfer_node(disk), Vec::from_iter(it.other_reconcilers(disk))));
    same!(both, |it| (
        Vec::from_iter(it.ready_transfers(disk)),
        it.awaits_reconciliation_of_rollback(disk.id, host)
    ));
    for &layer in disk.history.sealed.iter().chain([&disk.top]) {
        same!(both, |it| (it.layer(layer), Vec::from_iter(it.aliases_of(layer))));
        same!(both, |it| (it.awaits_reconciliation(layer, host), it.is_withheld(host, layer)));
        same!(both, |it| (Vec::from_iter(it.logged_floors(layer)), it.bounds_of(layer, disk.id)));
        same!(both, |it| it.base(layer).map(|base| it.disk_of_layer(base)));
    }
    for slot in disk.slots() {
        same!(both, |it| (it.slot(slot), it.levelled_in(slot), it.seat_to_level(slot)));
        for seat in both[0].slot(slot).into_iter().flat_map(|it| it.seats) {
            let is_known =
                seat.standing != Standing::Unverified || both[0].may_be_unverified(seat.occupant());
            assert!(is_known, "an excerpt rules out a doubt that it has");
        }
    }
}

//! The commands that give a disk to a host, or take it away.

use std::time::Duration;

use paddock_catalogue::{Access, Disk, Role, Step};
use paddock_state_base::words::{flag, span, with_option};
use paddock_state_base::{Format, Lifetime, Target, Token, Topic};
use paddock_types::{DiskId, GatewayId};

use super::{Rules, host_of, was_opened};
use crate::{AccessControl, NewToken, ONE_WRITER};

pub fn take_over(disk: DiskId) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("disk take-over {}", state.disk_name(disk)),
        move |change| change.take_over(disk),
    )
    .on(Target::Disk(disk))
    .sets(host_of(disk))
    .decides([take_over_of(disk)])
    .overtaken_if(move |state, seen| was_opened(state, disk, seen))
}

pub fn set_access(disk: DiskId, access: Access) -> Rules<'static> {
    let words = move |state: &AccessControl| {
        let name = state.disk_name(disk);
        match access {
            Access::Only(host) => format!("disk attach {name} --to {}", state.host_name(host)),
            Access::Nobody | Access::Private => format!("disk detach {name}"),
            Access::Anyone => format!("disk detach {name} --to-anyone"),
        }
    };
    let to = if let Access::Only(host) = access { Some(host) } else { None };
    Rules::new(Format::ANY, words, move |change| change.set_access(disk, access))
        .on(Target::Disk(disk))
        .sets(host_of(disk))
        .decides(to.map(admission_of))
        .depends_on(to.map(eviction_of))
        .overtaken_if(move |state, seen| {
            let has_lost =
                |(host, disk): (_, &Disk)| state.owners.has_lost_after(seen, host, Some(&disk.name));
            was_opened(state, disk, seen) || to.zip(state.disk(disk)).is_some_and(has_lost)
        })
}

pub fn migrate(disk: DiskId, to: Option<GatewayId>) -> Rules<'static> {
    let words = move |state: &AccessControl| match to {
        Some(to) => format!("disk migrate {} --to {}", state.disk_name(disk), state.host_name(to)),
        None => format!("disk migrate {} --cancel", state.disk_name(disk)),
    };
    Rules::new(Format::ANY, words, move |change| match to {
        Some(to) => change.begin_migration(disk, to),
        None => change.cancel_migration(disk),
    })
    .on(Target::Disk(disk))
    .sets(host_of(disk))
    .decides(to.map(admission_of))
    .depends_on(to.map(eviction_of))
    .overtaken_if(move |state, seen| was_opened(state, disk, seen))
}

pub fn finish_migration(disk: DiskId) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("disk migrate {} --finish", state.disk_name(disk)),
        move |change| change.finish_migration(disk),
    )
    .on(Target::Disk(disk))
    .sets(host_of(disk))
    .overtaken_if(move |state, seen| was_opened(state, disk, seen))
}

pub fn admit(disk: DiskId, snapshot: Option<&str>) -> Rules<'_> {
    let suffix = snapshot.map(|it| format!("@{it}")).unwrap_or_default();
    Rules::new(
        ONE_WRITER.format(),
        move |state| format!("disk admit {}{suffix}", state.disk_name(disk)),
        move |change| change.vouch(disk, snapshot),
    )
    .on(snapshot.map_or(Target::Disk(disk), |name| Target::Snapshot(disk, name)))
    .depends_on([host_of(disk)])
    .overtaken_if(move |state, seen| snapshot.is_none() && was_opened(state, disk, seen))
}

pub fn create_token(disk: DiskId, token: &NewToken) -> Rules<'_> {
    let words = move |state: &AccessControl| {
        let snapshot = token.snapshot.as_ref().map(|it| format!("@{it}")).unwrap_or_default();
        let role = match token.role {
            Role::Writer => "",
            Role::Standby => " --standby",
            Role::Reader => " --read-only",
        };
        let (disk, host) = (state.disk_name(disk), state.host_name(token.host));
        format!("attachment create {disk}{snapshot} --host {host}{role}")
    };
    Rules::new(Format::ANY, words, move |change| change.create_token(disk, token))
        .on(Target::Disk(disk))
        .depends_on([eviction_of(token.host), take_over_of(disk)])
        .dropped()
}

pub fn remove_token(token: Token) -> Rules<'static> {
    let words = move |state: &AccessControl| {
        let disk = state.owners.token(token).map(|it| state.disk_name(it.disk));
        with_option(format!("attachment remove {token}"), "of", disk)
    };
    Rules::new(Format::ANY, words, move |change| {
        change.remove_token(token);
        Ok(())
    })
    .on(Target::Token(token))
    .lasts(Lifetime::Forever)
}

pub fn evict(host: GatewayId, force: bool) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("gateway evict {}{}", state.host_name(host), flag("--force", force)),
        move |change| change.evict(host),
    )
    .decides([eviction_of(host)])
    .depends_on([admission_of(host)])
    .overtaken_if(move |state, seen| {
        let is_at_host = |disk: &Disk| disk.ownership.attachments().any(|it| it.host == host);
        !force && state.disks_with_keys_of(host).any(|disk| disk.opened > seen && is_at_host(disk))
    })
    .costs(move |state| state.disks.count() + state.work_of_holds(host))
}

pub fn readmit(host: GatewayId, disk: Option<&str>, force: bool) -> Rules<'_> {
    readmission(Format::ANY, host, disk, if force { Step::Forget } else { Step::Readmit })
}

pub fn lift_bars(host: GatewayId, disk: Option<&str>) -> Rules<'_> {
    readmission(Format::THIRD, host, disk, Step::CallStopped)
}

pub fn readmit_programs(host: GatewayId, disk: Option<&str>) -> Rules<'_> {
    readmission(Format::THIRD, host, disk, Step::ForgetProgram)
}

pub fn set_hold(hold: Duration) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |_| format!("gateway hold {}", span(hold)),
        move |change| {
            change.state.catalogue.topology.settings.hold = hold;
            Ok(())
        },
    )
    .sets(Topic::new("the time of a hold"))
}

fn readmission(format: Format, host: GatewayId, disk: Option<&str>, step: Step) -> Rules<'_> {
    let words = move |state: &AccessControl| {
        let forced = flag("--force", matches!(step, Step::Forget | Step::ForgetProgram));
        with_option(format!("gateway readmit {}{forced}", state.host_name(host)), "--disk", disk)
    };
    Rules::new(format, words, move |change| change.readmit(host, disk, step))
        .decides([admission_of(host)])
        .overtaken_if(move |state, seen| state.owners.has_lost_after(seen, host, disk))
        // The names are searched for the check, and twice for the change.
        .costs(move |state| 3 * state.owners.names_with_losses() + state.work_of_holds(host))
}

fn admission_of(host: GatewayId) -> Topic<'static> {
    Topic::of("the admission of a host", host.0)
}

fn eviction_of(host: GatewayId) -> Topic<'static> {
    Topic::of("the eviction of a host", host.0)
}

fn take_over_of(disk: DiskId) -> Topic<'static> {
    Topic::of("the take-over of a disk", disk.0)
}

//! How long an attachment keeps its disk from others, and the refusal that they get meanwhile.

use std::time::Duration;

use paddock_catalogue::{Attachment, Disk, Hold, Key, KeyState, Snapshot};
use paddock_state_base::{Feature, Format, Refusal, SnapshotId};
use paddock_types::{GatewayId, Position};

use crate::{AccessControl, Owners};

/// See [`AccessControl::spared_reader`].
const AWAITED_READERS: Feature = Feature::since(Format::FIFTH);

/// The cost of starting or ending the hold on one disk, in slots. It is a rough figure: a hold changes
/// several trees, whereas a slot is one counter.
const SLOTS_PER_HOLD: usize = 32;

impl AccessControl {
    pub fn owners(&self) -> &Owners {
        &self.owners
    }

    /// The disks with a running hold. A migrating disk can have two, and then comes twice.
    pub fn held_disks(&self) -> impl Iterator<Item = &Disk> {
        self.owners.index.held_disks().filter_map(|disk| self.disk(disk))
    }

    /// The hold that an attachment has from now on, given how its host's gateway stands.
    pub(crate) fn next_hold(&self, attachment: &Attachment) -> Hold {
        let is_running = self.gateway(attachment.host).is_some_and(|gateway| gateway.live);
        let is_served = attachment.process().is_some_and(|process| self.live_process(process).is_some());
        match (attachment.state, attachment.hold) {
            (KeyState::Connected, _) if is_served => Hold::Unneeded,
            _ if attachment.key.is_token() => Hold::Suspended,
            _ if attachment.key.is_copy() || !attachment.state.is_attached() => Hold::Expired,
            (KeyState::Connected | KeyState::Awaited, _) if is_running => Hold::Suspended,
            (_, Hold::Unneeded | Hold::Suspended) => Hold::Running(self.position),
            (_, hold @ (Hold::Running(_) | Hold::Expired)) => hold,
        }
    }

    /// What is left of an attachment's hold, as of the last reading that was logged.
    pub fn hold_left(&self, attachment: &Attachment) -> Option<Duration> {
        let Hold::Running(since) = attachment.hold else { return None };
        Some(self.settings.hold.saturating_sub(self.owners.index.hold_elapsed(since)?))
    }

    /// The refusal of a command that would have changed the disk under this attachment's client.
    pub(crate) fn refusal_for(&self, disk: &Disk, attachment: &Attachment) -> Refusal {
        self.refusal_of_export(disk.name.clone(), attachment)
    }

    /// About how many slots' work it is to change the keys of all the host's disks.
    pub fn work_of_holds(&self, host: GatewayId) -> usize {
        SLOTS_PER_HOLD * self.owners.index.of_host(host).count()
    }

    /// A reader of the snapshot that is a token, or that a running gateway has connected.
    pub fn active_reader(&self, snapshot: SnapshotId) -> Option<&Attachment> {
        let is_active = |it: &&Attachment| it.key.is_token() || self.next_hold(it) == Hold::Unneeded;
        self.owners.readers_of(snapshot).find(is_active)
    }

    /// A reader for which routine removals wait. That includes one whose gateway is away, or has hung up on it. No operator
    /// sees such a removal, and the reader would get errors when it went on.
    pub(crate) fn spared_reader(&self, snapshot: SnapshotId) -> Option<&Attachment> {
        // Nobody may ever see a named client end, so it counts only until its gateway has been started again.
        let is_with_its_gateway = |it: &Attachment| {
            it.process()
                .zip(self.gateway(it.host))
                .is_some_and(|(served, latest)| served.session == latest.session)
        };
        let may_go_on = |it: &&Attachment| match (it.key, it.state) {
            (Key::Process(..), KeyState::Connected | KeyState::Awaited) => true,
            (key, KeyState::Connected) => key.is_name() && is_with_its_gateway(it),
            _ => false,
        };
        let absent =
            || self.owners.readers_of(snapshot).find(may_go_on).filter(|_| self.has(AWAITED_READERS));
        self.active_reader(snapshot).or_else(absent)
    }

    pub(crate) fn refusal_of_export(&self, name: String, attachment: &Attachment) -> Refusal {
        let host = self.host_name(attachment.host);
        match (attachment.key.token(), self.hold_left(attachment)) {
            (Some(token), _) => Refusal::HasToken { name, host, token },
            (_, Some(left)) => Refusal::Held { name, host, left },
            (_, None) => Refusal::InUse { name, owner: host },
        }
    }

    /// The snapshots of a series that come before `newest`, or all of them, but for the `spared` latest. The latest comes
    /// first. One that is being read, as by a backup that runs late, is left out.
    pub fn surplus_snapshots<'a>(
        &self,
        disk: &'a Disk,
        newest: &str,
        spared: u32,
        is_of_series: impl Fn(&str) -> bool,
    ) -> Vec<&'a Snapshot> {
        let older = disk.history.snapshots.iter().take_while(|it| it.name != newest);
        let series = Vec::from_iter(older.filter(|it| is_of_series(&it.name)));
        let surplus = series.into_iter().rev().skip(spared as usize);
        surplus.filter(|it| self.spared_reader(it.id).is_none()).collect()
    }

    /// The holds that are running: where each began, and how long it has lasted.
    pub fn holds(&self) -> impl Iterator<Item = (Position, Duration)> {
        self.owners.holds()
    }
}

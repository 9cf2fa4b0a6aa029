//! Whom the format waits for before it rises.
//!
//! | The process | It counts as understanding |
//! |---|---|
//! | runs | what it reports, and until then the present format |
//! | is absent, and its host has guests | the present format: it may only be cut off, and the rise would stop it |
//! | is a node within its grace period | the present format: it may come back with the old program |
//! | is a node that is out, or a gateway without guests | anything, so that a dead host delays no cure for long |
//!
//! No disk is served before format 3, so the rise to that waits for no absent process.

use paddock_catalogue::{Attachment, KeyState};
use paddock_state_base::{DISK_SERVICE, Format};
use paddock_topology::{MemberState, Reports};
use paddock_types::{GatewayId, NodeId, Peer};

use crate::AccessControl;

/// A process that follows the log, or is expected back.
#[derive(Clone, Copy, Debug)]
pub struct LogReader<'a> {
    pub name: &'a str,
    /// The latest that it is known to understand.
    pub format: Format,
    pub is_running: bool,
}

impl AccessControl {
    pub fn log_readers<'a>(&'a self, reports: &'a Reports) -> impl Iterator<Item = LogReader<'a>> {
        let running = move |name, peer| {
            let format = reports.get(&peer).map_or(self.format(), |received| received.report.format);
            LogReader { name, format, is_running: true }
        };
        let absent = move |name, peer| {
            // No node rejoins before format 3, so one that is absent then may well run, and have `hold_format` set.
            let report = reports.get(&peer).filter(|_| !self.has(DISK_SERVICE)).map(|it| it.report.format);
            let least = self.format().max(DISK_SERVICE.format());
            LogReader { name, format: report.map_or(least, |it| it.min(least)), is_running: false }
        };
        let nodes = self.members().filter_map(move |(node, member)| {
            let (name, peer) = (member.name.as_str(), Peer::Node(node));
            match member.state {
                MemberState::Up | MemberState::CatchingUp => Some(running(name, peer)),
                MemberState::Away => Some(absent(name, peer)),
                MemberState::Out => self.has_guests(GatewayId::of(name)).then(|| absent(name, peer)),
            }
        });
        let standalone = self.gateways().filter(|(_, it)| self.member(NodeId::of(&it.name)).is_none());
        let gateways = standalone.filter_map(move |(id, gateway)| {
            let (name, peer) = (gateway.name.as_str(), Peer::Gateway(id));
            if gateway.live {
                Some(running(name, peer))
            } else {
                self.has_guests(id).then(|| absent(name, peer))
            }
        });
        nodes.chain(gateways)
    }

    /// Whether a client at the host had a disk open, and is known neither to have closed nor to have lost it.
    fn has_guests(&self, host: GatewayId) -> bool {
        let is_guest = |it: &Attachment| {
            it.host == host
                && matches!(it.state, KeyState::Connected | KeyState::Awaited | KeyState::Unreachable)
        };
        let mut disks = self.owners.index().of_host(host).filter_map(|disk| self.disk(disk));
        disks.any(|disk| disk.ownership.records().iter().any(is_guest))
    }
}

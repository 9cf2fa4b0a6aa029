//! How a group leaves the released protocol while its two sites upgrade at different times.
//!
//! 1. A site that has the new format says so in the store. That stays true, so an old listing can only hide it.
//! 2. A standby with a point, which has the format and sees that its source has, turns its marks into a record. From then
//!    on its log refuses the old commands, so only the permits or force can open it. It publishes its note.
//! 3. The other site turns its marks into a record once it sees that note. A demoted one is demoted anew, with permits.

use std::rc::Rc;

use super::decision::{Order, Point, Record, Side};
use super::proposed::Role;
use super::world::{Group, Protocol, Site, View, World};
use super::{Flaw, released};

impl World {
    /// Returns whether the site has turned its marks into a record. That is one event.
    pub(super) fn convert(&mut self, site: Site, group: Group, view: View) -> bool {
        if self.protocol != Protocol::Upgrade || !self.has_upgraded[site] {
            return false;
        }
        let (standing, note) = (self.standing(site, group), self.proposed.note(site, group, view).cloned());
        let is_other_ready =
            (self.has_upgraded[1 - site] && view == View::Fresh) || self.has(Flaw::ConvertsAlone);
        let may_begin =
            standing.as_of.is_some() || (self.has(Flaw::SourceConvertsFirst) && standing.members > 0);
        if note.is_none() && !(is_other_ready && may_begin) {
            return false;
        }
        let members = if standing.members > 0 { released::members(self, site, group) } else { Vec::new() };
        let mut record = Record { version: 1, side: Side::Source, ..Record::default() };
        if standing.side == Side::Standby {
            for &disk in &members {
                self.disks[site][disk].role = Role::Member { group, id: self.new_id(site) };
            }
            let point =
                |time| Point { id: self.new_id(site), time: Some(time), parts: self.parts(site, group) };
            (record.side, record.points) = (Side::Standby, standing.as_of.map(point).into_iter().collect());
        } else if members.is_empty() && note.as_ref().is_some_and(Record::leads) {
            record.side = Side::Standby;
        } else if let Some(point) = note.as_ref().and_then(|it| it.points.first())
            && self.bind(site, group, &members, point)
        {
            record.points.push(point.clone());
        }
        // A mark does not say whether its promotion was forced.
        let is_source = record.leads();
        record.forced = is_source.then_some(record.points.len());
        for (place, disk) in self.disks[site].iter_mut().enumerate() {
            let is_closed = disk.mark.take().is_some_and(|it| it.side != released::Side::Source);
            if is_closed
                && disk.role == Role::Free
                && (record.side == Side::Standby || !members.contains(&place))
            {
                disk.role = Role::OldCopy;
            }
            disk.snapshots.clear();
        }
        self.proposed.records[site][group] = Rc::new(record);
        // The same event takes a point, whatever the other site's note says.
        if is_source {
            let order = if standing.side == Side::Demoted { Order::Demote } else { Order::Run };
            while self.carry_out(site, group, order, View::Cut(0)).is_some() {}
        }
        true
    }

    /// Gives the standby's ids to the disks that have its point, which spares them a full copy. Returns whether any has.
    fn bind(&mut self, site: Site, group: Group, members: &[usize], point: &Point) -> bool {
        let (ignores_checksum, mut has_bound) = (self.has(Flaw::BindsByName), false);
        for &disk in members {
            let disk = &mut self.disks[site][disk];
            let has = |checksum| ignores_checksum || disk.snapshots.iter().any(|it| it.data == checksum);
            if let Some(part) =
                point.parts.iter().find(|it| it.name.is_some() && it.name == disk.name && has(it.checksum))
            {
                (disk.role, has_bound) = (Role::Member { group, id: part.member }, true);
            }
        }
        has_bound
    }
}

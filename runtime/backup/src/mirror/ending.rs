//! Groups of which one site has no disk.
//!
//! A standby expects every group that the other site has claimed, so that a promotion misses none. When a group loses its
//! last disk, its source therefore says that it has ended. Nothing is deleted for that but what the standby has applied:
//! the disks may have been removed by mistake, and the standby's copy may be the last.

use paddock_admin_types::MirrorSide;
use paddock_membership::MirrorPoint;

use super::Mirrors;
use super::layout::{FINAL, Note};
use super::survey::{Group, side_of};
use crate::Result;

pub(super) fn is_end(note: &Note) -> bool {
    matches!(note, Note::End { .. })
}

impl Group<'_> {
    /// The latest term and point of which the marks or the store know. A standby's mark may have the term of a promotion
    /// that was taken back, which no source has reached.
    fn progress(&self) -> (u32, Option<MirrorPoint>) {
        let points = self.notes.iter().filter_map(|note| match *note {
            Note::Point { point, .. } | Note::Ack(point) => Some(point),
            Note::Claim { origin, .. } => origin,
            Note::End { .. } | Note::Wish { .. } => None,
        });
        let own = self.mark().filter(|mark| mark.side != MirrorSide::Standby);
        let terms = self.claims().map(|it| it.term).chain(own.map(|mark| mark.term));
        (terms.max().unwrap_or(0), points.chain(self.point()).max())
    }

    /// A runner that was paused may note an end after the group has got a disk again, and has gone on.
    pub(super) fn ended_term(&self) -> Option<u32> {
        let (latest, newest) = self.progress();
        let holds =
            |note: &Note| matches!(*note, Note::End { term, point } if term >= latest && point >= newest);
        self.notes.iter().any(holds).then_some(latest)
    }

    pub(super) fn has_ended(&self) -> bool {
        self.has_only_copies() && self.ended_term().is_some()
    }

    fn has_only_copies(&self) -> bool {
        self.disks.iter().all(|disk| side_of(disk) == MirrorSide::Standby)
    }

    /// Whether the other site has the group, or has left a point of it.
    pub(super) fn is_expected(&self) -> bool {
        let is_claimed = self.peer().is_some_and(|peer| peer.term == self.progress().0);
        (is_claimed && !self.has_ended()) || self.next_point().is_some()
    }

    pub(super) fn is_to_be_ended(&self) -> bool {
        let (latest, newest) = self.progress();
        // Old copies from the site's time as a standby have earlier terms.
        let was_source = self.claims().any(|it| it.site == self.site && it.term == latest)
            && self.peer().is_none_or(|peer| peer.term < latest)
            && self.mark().is_none_or(|mark| mark.term < latest);
        // Whoever moves a group away may remove its disks as soon as they are demoted.
        let is_handed_over = newest == Some(MirrorPoint { term: latest, number: FINAL });
        let is_applied =
            |note: &Note| matches!(*note, Note::Point { point, .. } if self.acks().any(|it| it >= point));
        self.has_only_copies()
            && was_source
            && !self.has_begun_promotion()
            && !is_handed_over
            && (!self.has_ended() || self.notes.iter().any(is_applied))
    }
}

impl Mirrors<'_> {
    pub(super) fn end(&self, group: &mut Group) -> Result<()> {
        // A survey lists the disks first, so it can show a new group's claim without them.
        let (term, point) = group.progress();
        self.survey_again(group)?;
        if !group.is_to_be_ended() {
            return Ok(());
        }
        if let Some(acknowledged) = group.acks().max() {
            self.prune_store(group, acknowledged)?;
        }
        self.note(group, Note::End { term, point })
    }
}

//! Which site is a group's source, and in which term.
//!
//! A term is one site's stretch as the source. The site says so in the store, by a *claim*. Points are named by their
//! term, so no term is ever continued after its last point.

use paddock_admin_types::MirrorSide;
use paddock_membership::MirrorPoint;

use super::Mirrors;
use super::ending::is_end;
use super::layout::{FINAL, Note};
use super::survey::Group;
use crate::Result;

/// What a site has said of itself.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Claim {
    pub(super) site: String,
    pub(super) term: u32,
    pub(super) origin: Option<MirrorPoint>,
}

impl Claim {
    pub(super) fn into_note(self) -> Note {
        Note::Claim { site: self.site, term: self.term, origin: self.origin }
    }
}

impl Group<'_> {
    pub(super) fn claims(&self) -> impl Iterator<Item = Claim> {
        self.notes.iter().filter_map(|note| match note.clone() {
            Note::Claim { site, term, origin } => Some(Claim { site, term, origin }),
            _ => None,
        })
    }

    fn own_claim(&self) -> Option<Claim> {
        self.claims().filter(|it| it.site == self.site).max_by_key(|it| (it.term, it.origin))
    }

    /// The latest claim of any other site.
    pub(super) fn peer(&self) -> Option<Claim> {
        self.claims().filter(|it| it.site != self.site).max_by_key(|it| (it.term, it.origin))
    }

    fn marked_term(&self) -> u32 {
        self.mark().map_or(0, |mark| mark.term)
    }

    /// The site's own claim counts, since every disk that had a mark may have been replaced.
    fn held_term(&self) -> u32 {
        self.own_claim().map_or(1, |it| it.term).max(self.marked_term())
    }

    /// The term that the site is in. While it admits guests, it goes on from the one that it holds:
    ///
    /// | If | then to | since otherwise |
    /// | --- | --- | --- |
    /// | the standby has acknowledged a later term, which it has not claimed | that term | it would ignore every point |
    /// | the term has had its last point, from disks that are gone | the next | a second one would pass for the first |
    /// | the other site's group of this name has ended | the one after its | that would be a split |
    /// | it was promoted without the store, at a later point than the other site | the one after its | the old source, which may have called moves off unseen, would win |
    /// | it was promoted without the store, and the other site has none of its points since | that site's | one would be told to yield, although nothing shows which was promoted last |
    pub(super) fn term(&self) -> u32 {
        if self.side() != MirrorSide::Source {
            return self.held_term();
        }
        let peer = self.peer();
        let acknowledged = self.acks().map(|it| it.term);
        let unclaimed = acknowledged.filter(|&term| peer.as_ref().is_none_or(|peer| peer.term < term));
        let term = unclaimed.fold(self.held_term(), u32::max);
        let term = if self.has_had_last_point(term) { term.saturating_add(1) } else { term };
        let has_given_way = |peer: &Claim| {
            self.ended_term() == Some(peer.term) || (self.is_promoted_unseen() && peer.origin < self.point())
        };
        let is_level = |peer: &Claim| {
            self.is_promoted_unseen() && peer.origin.is_none_or(|it| it.term < self.marked_term())
        };
        match peer {
            Some(peer) if has_given_way(&peer) => term.max(peer.term + 1),
            Some(peer) if is_level(&peer) => term.max(peer.term),
            _ => term,
        }
    }

    /// The term that a promotion begins. One that was interrupted goes on with the term that it has claimed.
    pub(super) fn next_term(&self) -> u32 {
        let latest = self.marked_term().max(self.peer().map_or(0, |peer| peer.term));
        self.held_term().max(latest + 1)
    }

    fn has_had_last_point(&self, term: u32) -> bool {
        let last = MirrorPoint { term, number: FINAL };
        self.notes.iter().any(|note| match note {
            Note::Point { site, point, .. } => site == self.site && *point == last,
            Note::Ack(point) => *point == last,
            Note::Claim { origin, .. } => *origin == Some(last),
            Note::End { .. } | Note::Wish { .. } => false,
        })
    }

    /// Whether the marks show a promotion that the store does not.
    fn is_promoted_unseen(&self) -> bool {
        let mark = self.mark().filter(|mark| mark.side == MirrorSide::Source);
        mark.is_some_and(|mark| self.own_claim().is_none_or(|it| it.term < mark.term))
    }

    /// Whether the store shows a promotion that the marks do not.
    pub(super) fn has_begun_promotion(&self) -> bool {
        let is_later = |it: Claim| it.term > self.marked_term() && it.origin == self.point();
        let can_be_promoted = match self.side() {
            MirrorSide::Source => false,
            MirrorSide::Demoted => true,
            MirrorSide::Standby => self.point().is_some_and(|it| it.number == FINAL),
        };
        can_be_promoted && self.own_claim().is_some_and(is_later)
    }

    /// The claim of a site that has been promoted although this one is no standby.
    pub(super) fn rival(&self) -> Option<Claim> {
        let own = match self.side() {
            MirrorSide::Source => self.term(),
            MirrorSide::Demoted => self.marked_term(),
            MirrorSide::Standby => return None,
        };
        self.peer().filter(|peer| peer.term >= own)
    }

    /// Whether this standby has the last point of a source that, by the store, has not gone on since.
    pub(super) fn has_all_writes(&self) -> bool {
        let Some(last) = self.point().filter(|it| it.number == FINAL) else { return false };
        match self.peer() {
            Some(peer) if peer.term >= last.term => peer.term == last.term,
            _ => self.has_begun_promotion(),
        }
    }

    pub(super) fn claim_of(&self, term: u32) -> Note {
        Note::Claim { site: self.site.to_owned(), term, origin: self.point() }
    }

    /// Whether the other site could miss that this one has the group. Disks that were merely made beside a rival claim
    /// nothing, since that would stop the rival too.
    pub(super) fn lacks_claim(&self) -> bool {
        let is_claimed = self.own_claim().is_some_and(|it| it.term >= self.term());
        self.side() != MirrorSide::Standby
            && (self.rival().is_none() || self.is_promoted_unseen())
            && (!is_claimed || self.notes.iter().any(is_end))
    }
}

impl Mirrors<'_> {
    /// Has the store show the site's term, and no earlier one.
    pub(super) fn claim(&self, group: &mut Group) -> Result<()> {
        // A survey lists the disks first, so it can show a last point beside disks that had yet to be demoted.
        if group.term() > group.held_term() {
            self.survey_again(group)?;
        }
        let term = group.term();
        if group.lacks_claim() {
            self.note(group, group.claim_of(term))?;
        }
        if group.side() == MirrorSide::Standby || group.rival().is_some() {
            return Ok(());
        }
        self.delete_notes(group, |note| match note {
            Note::Claim { site, term: earlier, .. } => *site == self.site && *earlier < term,
            note => is_end(note),
        })
    }
}

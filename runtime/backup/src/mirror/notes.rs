//! What the store says of the two sites, and what this one has to tell it.

use paddock_mirror::claims::{self, Claim, FINAL, Traces};
use paddock_mirror::{Point, Record, Side, Standing};

use super::Mirrors;
use super::layout::Note;
use super::survey::Group;
use crate::Result;

impl Group<'_> {
    pub(super) fn standing(&self) -> Standing {
        let (own, traces) = (self.claim_of(self.site), self.traces());
        let notes = self.notes.iter().filter_map(|note| match *note {
            Note::Record { site, record } if site != self.site => Some(paddock_mirror::Note { site, record }),
            Note::Claim { site, claim } if site != self.site && Some(claim) == self.claim_of(site) => {
                Some(paddock_mirror::Note { site, record: claims::other_record(claim, own, &traces) })
            }
            _ => None,
        });
        Standing::new(self.record, &Vec::from_iter(notes))
    }

    pub(super) fn claim_of(&self, wanted: u64) -> Option<Claim> {
        let claims = self.notes.iter().filter_map(|note| match *note {
            Note::Claim { site, claim } if site == wanted => Some(claim),
            _ => None,
        });
        claims.max()
    }

    pub(super) fn traces(&self) -> Traces {
        let mut traces = Traces::default();
        for note in &self.notes {
            match *note {
                Note::End { term, point } => traces.end = traces.end.max(Some((term, point))),
                Note::Point { point, .. } | Note::Ack(point) => {
                    traces.newest = traces.newest.max(Some(point))
                }
                _ => {}
            }
        }
        traces
    }

    pub(super) fn acks(&self) -> impl Iterator<Item = Point> {
        self.notes.iter().filter_map(|note| if let Note::Ack(point) = note { Some(*point) } else { None })
    }

    pub(super) fn published_version(&self) -> u64 {
        let versions = self.notes.iter().filter_map(|note| match note {
            Note::Record { site, record } if *site == self.site => Some(record.version),
            _ => None,
        });
        versions.max().unwrap_or(0)
    }

    pub(super) fn is_published(&self) -> bool {
        self.own_notes().all(|it| self.notes.contains(&it))
            && !self.notes.iter().any(|it| self.is_outdated(it))
    }

    /// The record, and then the same for a site that runs release 0.4.0.
    fn own_notes(&self) -> impl Iterator<Item = Note> + use<> {
        let (site, Record { version, side, term, base, .. }) = (self.site, self.record);
        let has_led = self.claim_of(site).is_some()
            && !self.notes.iter().any(|it| matches!(it, Note::Claim { claim, .. } if claim.term > term));
        let has_end = self.traces().end.is_some_and(|end| end >= (term, self.traces().newest));
        let plain = match side {
            Some(Side::Source | Side::Demoted) => Some(Note::Claim { site, claim: Claim { term, base } }),
            None if has_led && !has_end => {
                Some(Note::End { term, point: Some(Point { term, number: FINAL }) })
            }
            None | Some(Side::Standby) => None,
        };
        let record =
            (version > 0).then_some(Note::Record { site, record: Record { heard: None, ..self.record } });
        record.into_iter().chain(plain)
    }

    /// The record may be old by now, so nothing of a later version or term counts as that.
    fn is_outdated(&self, note: &Note) -> bool {
        let Record { version, side, term, .. } = self.record;
        let (follows, leads) =
            (side == Some(Side::Standby), matches!(side, Some(Side::Source | Side::Demoted)));
        match *note {
            Note::Record { site, record } => site == self.site && record.version < version,
            Note::Claim { site, claim } => {
                site == self.site && (claim.term < term && leads || claim.term <= term && follows)
            }
            Note::Point { site, point, .. } => site == self.site && follows && point.term <= term,
            Note::End { term: ended, .. } => leads && ended <= term,
            Note::Permit { last, .. } => leads && last.term < term,
            Note::Ack(_) | Note::Wish { .. } => false,
        }
    }
}

impl Mirrors<'_> {
    pub(super) fn publish(&self, group: &mut Group) -> Result<()> {
        for note in group.own_notes() {
            self.note(group, note)?;
        }
        let outdated = Vec::from_iter(group.notes.iter().filter(|it| group.is_outdated(it)).cloned());
        let has_sent = outdated.iter().any(|it| matches!(it, Note::Claim { .. } | Note::Point { .. }));
        if has_sent && group.record.side == Some(Side::Standby) {
            self.delete_data(group, |point| point.term <= group.record.term)?;
        }
        self.delete_notes(group, |it| outdated.contains(it))
    }
}

//! What two sites' records say of each other.

use crate::{Point, Record, Side};

/// A record as the store shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Note {
    /// The cluster's id.
    pub site: u64,
    pub record: Record,
}

/// A site's record, beside the newest note of the other site that counts.
#[derive(Clone, Copy)]
pub struct Standing {
    pub own: Record,
    pub note: Option<Note>,
}

impl Standing {
    /// `notes` are those of all other sites. A site that was lost leaves its last note for good, so the one with the latest
    /// term is the other site.
    pub fn new(own: Record, notes: &[Note]) -> Self {
        let is_newest = |note: &&Note| {
            let heard = own.heard.filter(|&(site, _)| site == note.site).map_or(0, |(_, version)| version);
            let version = note.record.version;
            version >= heard && notes.iter().all(|it| it.site != note.site || it.record.version <= version)
        };
        let note = notes.iter().filter(is_newest).max_by_key(|it| (it.record.term, leads(&it.record)));
        Self { own, note: note.copied() }
    }

    pub fn other(&self) -> Option<&Record> {
        self.note.as_ref().map(|it| &it.record)
    }

    /// The other site's record, if that site may have writes that this one lacks.
    pub fn leader(&self) -> Option<&Record> {
        self.other().filter(|other| leads(other) && !has_handed_over(other, &self.own))
    }

    /// Whether this site is demoted, and the other was promoted with all its data.
    pub fn has_handed_over(&self) -> bool {
        self.other().is_some_and(|other| has_handed_over(&self.own, other))
    }

    /// The other site's record, if each may have writes that the other lacks.
    pub fn rival(&self) -> Option<&Record> {
        self.leader().filter(|_| leads(&self.own) && !self.has_handed_over())
    }

    /// Whether the site has a rival, and nothing shows that it was promoted after that.
    pub fn is_split(&self) -> bool {
        self.rival().is_some_and(|rival| !was_promoted_after(&self.own, rival))
    }

    pub(crate) fn has_lost(&self) -> bool {
        self.rival().is_some_and(|rival| was_promoted_after(rival, &self.own))
    }

    /// The last point of the other site, which is demoted.
    pub fn offer(&self) -> Option<Point> {
        self.leader()?.last
    }
}

fn leads(record: &Record) -> bool {
    matches!(record.side, Some(Side::Source | Side::Demoted))
}

fn has_handed_over(demoted: &Record, other: &Record) -> bool {
    demoted.last.is_some() && other.base == demoted.last && other.side != Some(Side::Standby)
}

/// Whether `other` has had a point from that term or a later one.
fn has_followed(other: &Record, term: u32) -> bool {
    other.base.is_some_and(|base| base.term >= term)
}

/// Terms do not show that, since a site that is promoted without the store does not know the other's.
fn was_promoted_after(site: &Record, other: &Record) -> bool {
    let is_forced = |site: &Record, other| site.forced.is_some_and(|term| !has_followed(other, term));
    has_followed(site, other.term) || (is_forced(site, other) && !is_forced(other, site))
}

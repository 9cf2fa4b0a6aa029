//! The proposed protocol: what a site does next for one group. It does no I/O, and is meant to move into a core.
//!
//! Each site has a [`Record`] of the group in its log, and publishes copies of that, its *notes*, in the store. A site may
//! see any of the other's earlier notes, or none. So a note only proves what once was, and never what is.
//!
//! One decision needs more: after a demotion, either site may open the group without force, and only one must. So the
//! demotion first stores a *permit* for each site. A site deletes the other's permit, and opens the group only if it can
//! still read its own after that.

use super::Flaw;

/// It is random in the product, and never used twice.
pub type Id = u16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Side {
    /// The site has never had the group.
    #[default]
    Absent,
    Source,
    /// Its newest point is its last, and gives the permits their id.
    Demoted,
    Standby,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    /// Each change raises it, and names the version that it replaces.
    pub version: u16,
    /// The version of the other site's newest note on which a change has rested.
    pub heard: u16,
    pub side: Side,
    /// Oldest first, and each descends from the one before. A standby has at most one.
    pub points: Vec<Point>,
    /// The point at which the site last went from standby to source.
    pub base: Option<Id>,
    /// If it was opened by force, how many of its points are from before that. It stays until the standby has a later one.
    pub forced: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Point {
    pub id: Id,
    /// By the source's clock.
    pub time: Option<u8>,
    pub parts: Vec<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Part {
    /// A disk gets a new one whenever it joins a group, and its copy has the same.
    pub member: Id,
    /// Only a setting.
    pub name: Option<u8>,
    pub checksum: u16,
}

/// What a runner or a command has looked up.
pub struct Facts<'a> {
    pub record: &'a Record,
    /// The newest of the other site's that the store has shown.
    pub note: Option<&'a Record>,
    /// The store has this version of the record.
    pub is_published: bool,
    /// The disks that have the group's label and admit guests. Unless the site is the source, they are *strays*.
    pub labelled: Vec<Id>,
    /// No member of the newest point has been removed here.
    pub is_whole: bool,
    pub is_point_due: bool,
    /// From before the disks were listed, since a point lacks the writes of a disk that got the label after that.
    pub time: u8,
    pub permits: Permits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Order {
    Run,
    Demote,
    Promote,
    ForcePromote,
    Rejoin,
    ForceRejoin,
}

/// What this process has done about permits. A process that starts again has done nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Permits {
    Untouched,
    /// They serve one proposal, whatever its outcome.
    Written(Id),
    OwnSeen(Id),
    OtherDeleted(Id),
    /// The other site can never open the group at this last point without force.
    Won(Id),
    OwnMissing,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Stores the data of the record's points, and then the note.
    Publish,
    /// With a new id, also if a write is only being repeated: a late one would bring a deleted permit back.
    WritePermits,
    ReadOwnPermit(Id),
    DeleteOtherPermit(Id),
    Propose {
        replaces: u16,
        heard: u16,
        change: Change,
    },
}

/// One event of the log, which changes the record and its disks together.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// Makes these disks the members, and takes a point. With `last`, it closes them first. The log refuses this if one has
    /// changed its labels since it was listed.
    Take {
        disks: Vec<Id>,
        last: Option<Id>,
        time: u8,
    },
    /// The standby has this point, so the earlier ones go.
    Acknowledge(Id),
    /// Makes a site that has no writes of its own a standby at this point.
    Follow(Option<Id>),
    /// Keeps each member in a snapshot, and makes the site a standby at this point. Members that the point lacks become old
    /// copies, which nothing writes or opens. The point loses its time, which may say nothing of the other site's writes.
    Yield(Option<Id>),
    /// Makes these strays old copies.
    CloseStrays(Vec<Id>),
    /// Unless the point `descends` from the standby's, it goes into new copies. Members that it lacks become old copies.
    Apply {
        point: Point,
        descends: bool,
    },
    Open {
        is_forced: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    NoSuchGroup,
    Split,
    /// A disk has got the label since the group was closed, and would stay behind.
    Stray,
    NoPoint,
    /// The source is not demoted, or this site lacks some of its last point.
    WritesCouldBeLost,
    /// The other site has opened the group, or has begun to.
    PermitIsGone,
    NotSplit,
    /// Nothing shows that the other site was promoted after this one.
    MayBeTheLiveSite,
}

impl Record {
    pub fn newest(&self) -> Option<Id> {
        self.points.last().map(|it| it.id)
    }

    pub fn has(&self, point: Id) -> bool {
        self.points.iter().any(|it| it.id == point)
    }

    /// Whether the site may have writes that the other lacks.
    pub fn leads(&self) -> bool {
        matches!(self.side, Side::Source | Side::Demoted)
    }

    fn has_handed_over_to(&self, other: &Self) -> bool {
        self.side == Side::Demoted && other.leads() && other.base == self.newest()
    }

    pub fn is_split_from(&self, other: &Self) -> bool {
        self.leads() && other.leads() && !self.has_handed_over_to(other) && !other.has_handed_over_to(self)
    }
}

/// The next step, or `None` once the order is carried out.
pub fn next(order: Order, mut facts: Facts, flaw: Option<Flaw>) -> Result<Option<Step>, Refusal> {
    let record = facts.record;
    facts.note = facts.note.filter(|it| it.version >= record.heard || flaw == Some(Flaw::TrustsOlderNotes));
    let site = Decision { facts, flaw };
    match order {
        Order::Run => Ok(site.publish().or_else(|| site.run())),
        Order::Demote => site.demote(),
        Order::Promote | Order::ForcePromote if record.side == Side::Source => Ok(site.publish()),
        Order::Promote => site.promote().map(Some),
        Order::ForcePromote if record.points.is_empty() => Err(Refusal::NoPoint),
        Order::ForcePromote => Ok(Some(site.propose(Change::Open { is_forced: true }))),
        Order::Rejoin | Order::ForceRejoin => site.rejoin(order == Order::ForceRejoin),
    }
}

struct Decision<'a> {
    facts: Facts<'a>,
    flaw: Option<Flaw>,
}

impl Decision<'_> {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn rival(&self) -> Option<&Record> {
        self.facts.note.filter(|note| self.facts.record.is_split_from(note))
    }

    fn propose(&self, change: Change) -> Step {
        let Facts { record, note, .. } = self.facts;
        Step::Propose { replaces: record.version, heard: note.map_or(record.heard, |it| it.version), change }
    }

    fn take(&self, last: Option<Id>) -> Step {
        self.propose(Change::Take { disks: self.facts.labelled.clone(), last, time: self.facts.time })
    }

    fn publish(&self) -> Option<Step> {
        let is_silent = self.has(Flaw::SilentInSplit) && self.rival().is_some();
        (self.facts.record.side != Side::Absent && !self.facts.is_published && !is_silent)
            .then_some(Step::Publish)
    }

    fn run(&self) -> Option<Step> {
        let Facts { record, note, is_whole, .. } = self.facts;
        match (record.side, note.filter(|it| it.leads())) {
            (Side::Absent, None) => (!self.facts.labelled.is_empty()).then(|| self.take(None)),
            (Side::Absent, Some(_)) => Some(self.propose(Change::Follow(None))),
            (Side::Standby, source) => {
                let point = source?.points.last().filter(|it| Some(it.id) != record.newest() || !is_whole)?;
                let descends = source?.points.iter().any(|it| Some(it.id) == record.newest());
                Some(self.propose(Change::Apply { point: point.clone(), descends }))
            }
            (Side::Demoted, Some(source))
                if record.has_handed_over_to(source) || self.has(Flaw::FollowsAnySource) =>
            {
                let at = if self.has(Flaw::FollowsAnySource) { source.base } else { record.newest() };
                Some(self.propose(Change::Follow(at)))
            }
            (Side::Source | Side::Demoted, _) => self.send(),
        }
    }

    fn send(&self) -> Option<Step> {
        let Facts { record, note, is_point_due, .. } = self.facts;
        let acknowledged = note.filter(|it| it.side == Side::Standby).and_then(Record::newest);
        let place = record.points.iter().position(|it| Some(it.id) == acknowledged);
        if let Some(place) = place.filter(|&it| it > 0 || record.forced == Some(0)) {
            return Some(self.propose(Change::Acknowledge(record.points[place].id)));
        }
        (record.side == Side::Source && is_point_due && self.rival().is_none()).then(|| self.take(None))
    }

    fn demote(&self) -> Result<Option<Step>, Refusal> {
        let Facts { record, note, permits, .. } = self.facts;
        let has_labelled = !self.facts.labelled.is_empty();
        match (record.side, permits) {
            _ if self.rival().is_some() => Err(Refusal::Split),
            (Side::Absent, _) if !has_labelled => Err(Refusal::NoSuchGroup),
            (Side::Absent, _) if note.is_some() => Err(Refusal::Stray),
            (Side::Demoted | Side::Standby, _) if has_labelled => Err(Refusal::Stray),
            (Side::Demoted | Side::Standby, _) => Ok(self.publish()),
            (_, Permits::Written(id)) => Ok(Some(self.take(Some(id)))),
            _ => Ok(Some(Step::WritePermits)),
        }
    }

    /// Finishes a move at the standby, or calls it off at the demoted source.
    fn promote(&self) -> Result<Step, Refusal> {
        let Facts { record, note, is_whole, permits, .. } = self.facts;
        let last = record.newest().ok_or(Refusal::NoPoint)?;
        let skips_permit = if record.side == Side::Standby {
            let is_last = note.is_some_and(|it| it.side == Side::Demoted && it.newest() == Some(last));
            if !is_last || !(is_whole || self.has(Flaw::PromotesPartOfGroup)) {
                return Err(Refusal::WritesCouldBeLost);
            }
            self.has(Flaw::PromotesWithoutPermit)
        } else {
            if note.is_some_and(|it| record.has_handed_over_to(it) || record.is_split_from(it)) {
                return Err(Refusal::PermitIsGone);
            }
            self.has(Flaw::CallsOffWithoutPermit)
        };
        let open = self.propose(Change::Open { is_forced: false });
        match permits {
            _ if skips_permit => Ok(open),
            Permits::Won(id) if id == last => Ok(open),
            Permits::OtherDeleted(id) if id == last && self.has(Flaw::ReadsPermitOnce) => Ok(open),
            // The first reading keeps a site that has lost from deleting the permit of a winner that was interrupted.
            Permits::OwnSeen(id) if id == last => Ok(Step::DeleteOtherPermit(last)),
            Permits::OwnMissing => Err(Refusal::PermitIsGone),
            _ => Ok(Step::ReadOwnPermit(last)),
        }
    }

    fn rejoin(&self, force: bool) -> Result<Option<Step>, Refusal> {
        let (record, labelled) = (self.facts.record, &self.facts.labelled);
        if record.side == Side::Standby {
            let close = || self.propose(Change::CloseStrays(labelled.clone()));
            return Ok(if labelled.is_empty() { self.publish() } else { Some(close()) });
        }
        let rival = self.rival().ok_or(Refusal::NotSplit)?;
        let has_lost =
            rival.forced.is_some() && (record.forced.is_none() || self.has(Flaw::ForcedSiteYields));
        if !has_lost && !force {
            return Err(Refusal::MayBeTheLiveSite);
        }
        let common = rival.points.iter().map(|it| it.id).rfind(|&it| record.has(it));
        // Both sites may rejoin at once, and one of them must then have a point at which to be promoted.
        let at = common.or(record.newest().filter(|_| !self.has(Flaw::RejoinsWithoutPoint)));
        Ok(Some(self.propose(Change::Yield(at))))
    }
}

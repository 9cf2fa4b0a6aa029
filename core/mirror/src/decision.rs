//! The next step of an order.

use crate::{Point, Record, Side, Standing};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Order {
    /// Once it is carried out, the runner sends or applies points, as the record's side says, unless the group is split.
    Run,
    Demote,
    /// Finishes a move at the standby, or calls it off at the demoted source.
    Promote,
    ForcePromote,
    Rejoin,
    ForceRejoin,
}

/// What a runner or a command has looked up: first the record, then the disks, and then the store.
#[derive(Clone, Copy)]
pub struct Facts {
    pub standing: Standing,
    /// The cluster's format has records. Otherwise a change reaches only the disks' marks and the store.
    pub keeps_records: bool,
    pub disks: Disks,
    /// The version of this site's newest note.
    pub published: u64,
    /// The store says of this site what its record does, and no more.
    pub is_published: bool,
    /// The newest point that any standby has acknowledged.
    pub acknowledged: Option<Point>,
    /// The store has a point of the other site that this one lacks.
    pub has_point_to_apply: bool,
    /// The store lists the standby's permit for the other site's last point, but not the source's.
    pub has_taken_permit: bool,
    pub permits: Permits,
}

/// Those that have the group's label at this site.
#[derive(Clone, Copy, Default)]
pub struct Disks {
    /// Some admit guests. Unless the site is the source, they are *strays*.
    pub has_open: bool,
    /// Some are demoted.
    pub has_demoted: bool,
    /// Some are copies from the site's present time as a standby, or old copies at a site that lacks the group.
    pub has_copies: bool,
    /// The copies' newest point.
    pub point: Option<Point>,
    /// No copy of that point has gone, or has lost data.
    pub is_whole: bool,
    /// The latest in their marks.
    pub term: u32,
}

/// What this process has done about permits. A process that starts again has done nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Permits {
    Untouched,
    /// They serve one proposal, whatever its outcome.
    Written(Point),
    OwnSeen(Point),
    OtherDeleted(Point),
    /// The other site can never open the group at this last point without force.
    Won(Point),
    OwnMissing(Point),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Stores the record as a note, and deletes what the site has left in the store from before.
    Publish,
    /// For a new last point of this term, also if a write is only repeated: a late one would bring a deleted permit back.
    WritePermits(u32),
    /// A permit is named by its last point, and by the side of the site that may use it.
    ReadPermit(Point, Side),
    DeletePermit(Point, Side),
    /// One event replaces that version of the record, and changes the marks.
    Propose {
        replaces: u64,
        record: Record,
        marks: Marks,
    },
}

/// What becomes of the group's disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Marks {
    Stay,
    /// The open disks are demoted.
    Close,
    /// The demoted disks, or the copies of the newest point, are opened.
    Open,
    /// The demoted disks that have this last point become its copies.
    Follow(Point),
    /// The demoted disks that have the later of these points are kept in a snapshot, and become its copies.
    Yield([Option<Point>; 2]),
    /// The demoted disks are kept in a snapshot, and become copies without a point.
    GiveUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Split,
    /// A disk has got the label since the group was closed, and would stay behind.
    Stray,
    NeedsFormat,
    /// An interrupted `rejoin` has closed the group.
    Rejoining,
    NoPoint,
    /// The source is not demoted, or its last point has not arrived.
    NotDemoted,
    /// The standby lacks a part of the last point, or has lacked one after it took the source's permit.
    NotWhole,
    /// The other site has opened the group, or has begun to.
    PermitIsGone,
    /// Release 0.4.0 has demoted the group, and may open it without asking.
    NoPermits,
    NotSplit,
    /// Nothing shows that the other site was promoted after this one.
    MayBeTheLiveSite,
}

type Decision = Result<Option<Step>, Refusal>;

/// `None` once the order is carried out.
pub fn next(order: Order, facts: &Facts) -> Decision {
    // A forced promotion needs nothing from the store, so a run follows it.
    if order == Order::ForcePromote {
        return facts.force();
    }
    if let Some(step) = facts.settle() {
        return Ok(Some(step));
    }
    match order {
        Order::Run | Order::ForcePromote => Ok(None),
        Order::Demote => facts.demote(),
        Order::Promote => facts.promote(),
        Order::Rejoin | Order::ForceRejoin => facts.rejoin(order == Order::ForceRejoin),
    }
}

impl Permits {
    /// After a [`Step::ReadPermit`].
    #[must_use]
    pub fn after_reading(self, last: Point, is_there: bool) -> Self {
        match self {
            _ if !is_there => Self::OwnMissing(last),
            Self::OtherDeleted(deleted) if deleted == last => Self::Won(last),
            _ => Self::OwnSeen(last),
        }
    }

    /// After a [`Step::Propose`], whatever its outcome.
    #[must_use]
    pub fn after_proposing(self) -> Self {
        if matches!(self, Self::Written(_)) { Self::Untouched } else { self }
    }
}

impl Facts {
    /// Disks that were made beside the other site's group get no record, which would stop that site too.
    pub fn is_split(&self) -> bool {
        self.standing.is_split()
            || (self.side().is_none() && self.disks.has_open && self.standing.leader().is_some())
    }

    fn side(&self) -> Option<Side> {
        self.standing.own.side
    }

    /// The latest of which anything knows.
    fn latest_term(&self) -> u32 {
        let terms = [self.standing.other().map(|it| it.term), self.acknowledged.map(|it| it.term)];
        terms.into_iter().flatten().fold(self.standing.own.term.max(self.disks.term), u32::max)
    }

    fn propose(&self, record: Record, marks: Marks) -> Step {
        let Standing { own, note } = self.standing;
        let version = if self.keeps_records { own.version.max(self.published) + 1 } else { 0 };
        let heard = note.map(|it| (it.site, it.record.version)).or(own.heard);
        Step::Propose { replaces: own.version, record: Record { version, heard, ..record }, marks }
    }

    /// A term's points come after all that either site has, so a term is never continued after its last point.
    fn lead(&self) -> Record {
        Record { side: Some(Side::Source), term: self.latest_term() + 1, last: None, ..self.standing.own }
    }

    fn follow(&self, marks: Marks) -> Step {
        let own = self.standing.own;
        let term = self.standing.other().map_or(own.term, |other| other.term.max(own.term));
        self.propose(
            Record { side: Some(Side::Standby), term, last: None, base: None, forced: None, ..own },
            marks,
        )
    }

    fn open(&self, is_forced: bool) -> Step {
        let mut record = self.lead();
        if self.side() != Some(Side::Demoted) {
            record.base = self.disks.point;
        }
        if is_forced {
            record.forced = Some(record.term);
        }
        self.propose(record, Marks::Open)
    }

    /// The steps that need no operator.
    fn settle(&self) -> Option<Step> {
        let (Self { standing, disks, .. }, own) = (self, self.standing.own);
        // A source that has ended may have left the last copy of its disks in the store.
        let has_left_point = self.has_point_to_apply && standing.other().is_some_and(|it| it.side.is_none());
        let is_led = standing.leader().is_some() || has_left_point;
        let is_other_standby = standing.other().is_some_and(|it| it.side == Some(Side::Standby));
        let change = |record| Some(self.propose(record, Marks::Stay));
        match (own.side, own.last) {
            (None, _) if disks.has_open && standing.leader().is_none() => return change(self.lead()),
            (None, _) if !disks.has_open && is_led => return Some(self.follow(Marks::Stay)),
            (Some(Side::Source), _) if !disks.has_open => {
                return change(Record { side: None, forced: None, ..own });
            }
            (Some(Side::Source), _) if self.least_term() > own.term => {
                return change(Record { term: self.least_term(), ..own });
            }
            (_, Some(last)) if standing.has_handed_over() => return Some(self.follow(Marks::Follow(last))),
            (Some(Side::Standby), _) if self.has_only_strays() && standing.note.is_some() && !is_led => {
                return change(self.lead());
            }
            // It has followed an old note. The other site's copies would lag for ever.
            (Some(Side::Standby), _) if is_other_standby && !disks.has_copies && !disks.has_demoted => {
                return change(Record { side: None, ..own });
            }
            (Some(Side::Standby), _) if self.must_decline() => {
                return change(Record { declined: standing.offer(), ..own });
            }
            _ => {}
        }
        // The record has yet to enter the log, or the log has gone back, as after a forced quorum.
        if self.keeps_records && ((own.version == 0 && own.side.is_some()) || own.version < self.published) {
            return change(own);
        }
        (!self.is_published).then_some(Step::Publish)
    }

    /// So it is once the move of a group without disks has been called off.
    fn has_nothing(&self) -> bool {
        let has_disks = self.disks.has_open || self.disks.has_copies || self.disks.has_demoted;
        self.side().is_none() && !has_disks && self.standing.leader().is_none() && !self.has_point_to_apply
    }

    fn has_only_strays(&self) -> bool {
        self.disks.has_open && !self.disks.has_copies && !self.disks.has_demoted
    }

    /// A standby ignores the points of a source whose term is behind its own point. Release 0.4.0 goes on as the source
    /// beside a rival with an earlier term, and after its group has ended it follows only a later one.
    fn least_term(&self) -> u32 {
        let standing = &self.standing;
        let beside_rival = match standing.rival() {
            Some(rival) if !standing.is_split() => rival.term + 1,
            Some(rival) if standing.own.forced.is_some() && !standing.has_lost() => rival.term,
            Some(_) => return standing.own.term,
            None => standing.other().filter(|it| it.side.is_none()).map_or(0, |ended| ended.term + 1),
        };
        self.acknowledged.map_or(0, |it| it.term.saturating_add(it.is_last().into())).max(beside_rival)
    }

    /// Neither site could open the group any more, so the standby lets the source call the move off without its permit.
    fn must_decline(&self) -> bool {
        let offer = self.standing.offer();
        let has_it = self.disks.point == offer && self.disks.is_whole;
        self.keeps_records && self.has_taken_permit && !has_it && self.standing.own.declined != offer
    }

    fn demote(&self) -> Decision {
        let (own, disks) = (self.standing.own, self.disks);
        match (own.side, self.permits) {
            _ if self.is_split() => Err(Refusal::Split),
            // The demoted disks have been replaced, so their move is called off first.
            (Some(Side::Demoted), _) if disks.has_open && !disks.has_demoted => self.promote(),
            (Some(Side::Demoted | Side::Standby), _) if disks.has_open => Err(Refusal::Stray),
            (Some(Side::Demoted), _) if own.last.is_none() => Err(Refusal::Rejoining),
            (None | Some(Side::Demoted | Side::Standby), _) => Ok(None),
            _ if !self.keeps_records => Err(Refusal::NeedsFormat),
            (_, Permits::Written(last)) if last.term == own.term => Ok(Some(
                self.propose(Record { side: Some(Side::Demoted), last: Some(last), ..own }, Marks::Close),
            )),
            _ => Ok(Some(Step::WritePermits(own.term))),
        }
    }

    fn promote(&self) -> Decision {
        let (standing, own) = (&self.standing, self.standing.own);
        let (last, side, other_side) = match (own.side, own.last) {
            (Some(Side::Source), _) => return Ok(None),
            _ if self.has_nothing() => return Ok(None),
            (Some(Side::Demoted), _) if standing.is_split() => return Err(Refusal::PermitIsGone),
            (Some(Side::Demoted), Some(last))
                if standing.other().is_none_or(|it| it.declined != own.last) =>
            {
                (last, Side::Demoted, Side::Standby)
            }
            // The other site has no permit, or will never use it.
            (Some(Side::Demoted), _) => return Ok(Some(self.open(false))),
            (None | Some(Side::Standby), _) => {
                let last =
                    standing.offer().filter(|&it| Some(it) == self.disks.point).ok_or(Refusal::NotDemoted)?;
                if !self.disks.is_whole || own.declined == Some(last) {
                    return Err(Refusal::NotWhole);
                }
                (last, Side::Standby, Side::Demoted)
            }
        };
        match self.permits {
            _ if last.number == crate::claims::FINAL => Err(Refusal::NoPermits),
            Permits::Won(it) if it == last => Ok(Some(self.open(false))),
            // The first reading keeps a site that has lost from deleting the permit of a winner that was interrupted.
            Permits::OwnSeen(it) if it == last => Ok(Some(Step::DeletePermit(last, other_side))),
            Permits::OwnMissing(it) if it == last => Err(Refusal::PermitIsGone),
            _ => Ok(Some(Step::ReadPermit(last, side))),
        }
    }

    fn force(&self) -> Decision {
        if self.side() == Some(Side::Source) || self.has_nothing() {
            Ok(None)
        } else if self.side() == Some(Side::Demoted) || self.disks.point.is_some() {
            Ok(Some(self.open(true)))
        } else if self.has_only_strays() && self.standing.leader().is_none() {
            Ok(Some(self.propose(self.lead(), Marks::Stay)))
        } else {
            Err(Refusal::NoPoint)
        }
    }

    fn rejoin(&self, force: bool) -> Decision {
        let (standing, own, disks) = (&self.standing, self.standing.own, self.disks);
        if own.side == Some(Side::Standby) {
            let marks = [(disks.has_open, Marks::Close), (disks.has_demoted, Marks::GiveUp)];
            return Ok(marks.into_iter().find(|it| it.0).map(|(_, marks)| self.propose(own, marks)));
        }
        let leads = |it: &&Record| matches!(it.side, Some(Side::Source | Side::Demoted));
        let other =
            standing.other().filter(leads).filter(|_| force || self.is_split()).ok_or(Refusal::NotSplit)?;
        Ok(Some(match own.side {
            None if disks.has_open => self.follow(Marks::Stay),
            None => return Err(Refusal::NotSplit),
            _ if !force && !standing.has_lost() => return Err(Refusal::MayBeTheLiveSite),
            Some(Side::Source) => self.propose(Record { side: Some(Side::Demoted), ..own }, Marks::Close),
            _ => self.follow(Marks::Yield([other.base, own.base])),
        }))
    }
}

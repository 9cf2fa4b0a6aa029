//! The replicated state of one slot and one disk, and the events that change it.

use paddock_membership::{Move, MoveKind, Pass, ReplicaSet, Seat, SeatChange, Slot, Standing, Suspicion};
use paddock_types::{DriveId, Epoch, Generation, NodeId};

use crate::switch::{Rules, Switch};

pub(crate) const NODES: [DriveId; 5] =
    [NodeId(0).drive(1), NodeId(1).drive(1), NodeId(2).drive(1), NodeId(3).drive(1), NodeId(4).drive(1)];

/// One value for each node.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PerNode<T>(pub [T; NODES.len()]);

impl<T> std::ops::Index<DriveId> for PerNode<T> {
    type Output = T;

    fn index(&self, node: DriveId) -> &T {
        &self.0[node.host().0 as usize]
    }
}

impl<T> std::ops::IndexMut<DriveId> for PerNode<T> {
    fn index_mut(&mut self, node: DriveId) -> &mut T {
        &mut self.0[node.host().0 as usize]
    }
}

/// A drive's last rejoin, and its commits since.
pub(crate) type Watermark = (Epoch, u32);

/// What a node says when it has finished a resync.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Report {
    pub node: DriveId,
    pub watermark: Watermark,
    /// The epoch of the move, or the one since which the seat has been unverified.
    pub since: Epoch,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    Leave(DriveId),
    Rejoin {
        node: DriveId,
        watermark: Watermark,
        recorded: usize,
        is_proven: bool,
    },
    OpenFill {
        seat: usize,
        incoming: DriveId,
    },
    Reserve(DriveId),
    /// It may be true or false, and says nothing of the node's lease.
    Suspect(DriveId, Suspicion),
    OpenLevelling {
        seat: usize,
        stand_in: Option<DriveId>,
    },
    Resynced(Report),
    Verified(Report),
    HandOver,
    CallOff,
    Attach {
        is_quiesced: bool,
    },
    Checked(Generation),
    Seal,
    Reopen,
    AcceptLoss,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Cluster {
    pub position: usize,
    pub epoch: Epoch,
    pub slot: Slot,
    /// Since when each node's seat has been unverified, if it is.
    pub doubted_at: PerNode<Epoch>,
    pub is_present: PerNode<bool>,
    /// The node is reserved for maintenance, and has not rejoined since.
    pub is_stopping: PerNode<bool>,
    pub suspicion: PerNode<Suspicion>,
    /// When a seat last became vacant, or got a stand-in.
    pub levelled_in: Epoch,
    /// When a fill last took a seat from its holder.
    pub handed_over_in: Epoch,
    pub watermarks: PerNode<Watermark>,
    /// The watermark of each drive's last report of a move or a verification.
    last_reports: PerNode<Watermark>,
    /// Each drive's lost seat, if it has one, was once as the drive is now.
    is_earlier_state: PerNode<bool>,
    pub generation: Generation,
    /// The layer awaits a check. For a sealed one, that is its reconciliation.
    pub is_unclean: bool,
    pub is_sealed: bool,
    /// The first and last of the entries that a forced quorum gave up.
    pub given_up: Option<(usize, usize)>,
    is_doubted_since_override: bool,
}

impl Cluster {
    pub(crate) fn founded() -> Self {
        let seats = [0, 1, 2].map(|seat| Seat::new(NODES[seat], Epoch(0)));
        Self {
            position: 0,
            epoch: Epoch(0),
            slot: Slot { seats, moving: None },
            doubted_at: PerNode::default(),
            is_present: PerNode([true; NODES.len()]),
            is_stopping: PerNode::default(),
            suspicion: PerNode::default(),
            levelled_in: Epoch(0),
            handed_over_in: Epoch(0),
            watermarks: PerNode::default(),
            last_reports: PerNode::default(),
            is_earlier_state: PerNode::default(),
            generation: Generation(0),
            is_unclean: false,
            is_sealed: false,
            given_up: None,
            is_doubted_since_override: false,
        }
    }

    pub(crate) fn replicas(&self, rules: Rules) -> ReplicaSet {
        let moving = self.slot.moving.filter(|_| !rules.breaks(Switch::NoJointQuorum));
        Slot { moving, ..self.slot }.replica_set()
    }

    pub(crate) fn is_unverified(&self, node: DriveId) -> bool {
        self.slot.standing_of(node) == Some(Standing::Unverified)
    }

    /// Whether the seat is verified, and its holder present.
    pub(crate) fn is_sound(&self, seat: Seat) -> bool {
        seat.standing == Standing::Verified && self.is_present[seat.occupant()]
    }

    pub(crate) fn is_at_rest(&self) -> bool {
        self.slot.moving.is_none()
            && self.slot.seats.iter().all(|&seat| self.is_sound(seat) && seat.is_at_home())
    }

    /// Whether the slot could neither serve nor fill a seat, even with every node running.
    pub(crate) fn awaits_operator(&self) -> bool {
        let replicas = self.slot.replica_set();
        !replicas.has_enough_copies(|node| replicas.is_backed(node, |_| true))
            && !replicas.can_fill_from(|_| true)
    }

    pub(crate) fn acceptance_cuts_off(&self) -> bool {
        self.slot.seats.iter().filter(|seat| seat.is_at_home()).count() < 2 || self.is_doubted_since_override
    }

    /// This state as the first of a new era, which gives up the entries from here to `latest`.
    pub(crate) fn forced(mut self, latest: &Self) -> Self {
        self.given_up = Some((self.position + 1, latest.position));
        (self.position, self.epoch, self.generation) =
            (latest.position + 1, latest.epoch.next(), latest.generation);
        (self.slot.moving, self.is_present) = (None, PerNode::default());
        (self.is_unclean, self.is_doubted_since_override) = (true, true);
        for seat in 0..ReplicaSet::COPIES {
            self.change(seat, SeatChange::Doubted);
        }
        self
    }

    /// `None` if the event is refused.
    pub(crate) fn after(mut self, event: Event, rules: Rules) -> Option<Self> {
        self.position += 1;
        let makes_epoch =
            !matches!(event, Event::Resynced(_) | Event::Attach { .. } | Event::Checked(_) | Event::Seal);
        if makes_epoch {
            self.epoch = self.epoch.next();
        }
        match event {
            Event::Leave(node) => {
                require(std::mem::take(&mut self.is_present[node]))?;
                self.call_off_for(node, rules);
            }
            Event::Rejoin { node, watermark, recorded, is_proven } => {
                let is_abandoned =
                    self.given_up.is_some_and(|(first, last)| (first..=last).contains(&recorded));
                let (boot, commits) = self.watermarks[node];
                let logged = (boot, if rules.breaks(Switch::NoReportWatermark) { 0 } else { commits });
                let is_behind = is_abandoned || watermark < logged;
                if is_behind {
                    self.is_earlier_state[node] = !is_abandoned
                        && self.slot.standing_of(node) != Some(Standing::Lost)
                        && watermark.0 == boot
                        && watermark >= self.last_reports[node];
                }
                self.rejoin(node, is_behind, is_proven, rules);
            }
            Event::OpenFill { seat, incoming } => {
                require(self.slot.moving.is_none() && self.is_present[incoming])?;
                require(self.slot.seat_of(incoming).is_none())?;
                self.slot.moving = Some(Move::fill(self.epoch, seat, incoming));
            }
            Event::Reserve(node) => self.is_stopping[node] = true,
            Event::Suspect(node, suspicion) => self.suspect(node, suspicion, rules)?,
            Event::OpenLevelling { seat, stand_in } => self.open_levelling(seat, stand_in, rules)?,
            Event::Resynced(report) => self.resynced(report)?,
            Event::Verified(report) => {
                self.log_watermark(report)?;
                require(self.doubted_at[report.node] == report.since)?;
                self.change(self.slot.seat_of(report.node)?, SeatChange::Verified)?;
                self.is_doubted_since_override &= NODES.iter().any(|&node| self.is_unverified(node));
            }
            Event::HandOver => self.hand_over(rules)?,
            Event::CallOff => _ = self.slot.moving.take()?,
            Event::Attach { is_quiesced } => {
                self.generation.0 += 1;
                self.is_unclean |= !is_quiesced && !self.is_sealed;
            }
            Event::Checked(generation) => {
                require(generation == self.generation && std::mem::take(&mut self.is_unclean))?
            }
            Event::Seal => {
                require(!self.is_sealed && !self.is_unclean)?;
                (self.is_sealed, self.is_unclean) = (true, !rules.breaks(Switch::NoReconciliation));
            }
            Event::Reopen => require(!self.is_unclean && std::mem::take(&mut self.is_sealed))?,
            Event::AcceptLoss => self.accept_loss(rules)?,
        }
        if makes_epoch {
            self.open_home_fill();
        }
        Some(self)
    }

    fn rejoin(&mut self, node: DriveId, is_behind: bool, is_proven: bool, rules: Rules) {
        (self.is_present[node], self.watermarks[node]) = (true, (self.epoch, 0));
        (self.is_stopping[node], self.suspicion[node]) = (false, Suspicion::Clear);
        self.call_off_for(node, rules);
        let Some(seat) = self.slot.seat_of(node) else { return };
        if is_behind && rules.breaks(Switch::LostIsVacant) {
            self.change(seat, SeatChange::Vacated(self.epoch));
        } else if is_behind {
            self.change(seat, SeatChange::FellBehind);
        } else if !is_proven && !rules.breaks(Switch::NoVerification) {
            self.change(seat, SeatChange::Doubted);
        }
    }

    fn suspect(&mut self, node: DriveId, suspicion: Suspicion, rules: Rules) -> Option<()> {
        require(
            self.is_present[node] && std::mem::replace(&mut self.suspicion[node], suspicion) != suspicion,
        )?;
        let Some(moving) = self.slot.moving else { return Some(()) };
        let is_covered = moving.stand_in().is_some() && self.slot.homes()[moving.seat] == node;
        match suspicion {
            Suspicion::Silent if moving.successor() == Some(node) => self.slot.moving = None,
            Suspicion::Silent if is_covered && rules.breaks(Switch::SuspectIsReplacedAtOnce) => {
                self.slot.moving = None;
                self.change(moving.seat, SeatChange::StoodIn(moving.stand_in()?, moving.epoch));
            }
            Suspicion::Clear if is_covered && !self.needs_cover(node) => self.slot.moving = None,
            _ => {}
        }
        Some(())
    }

    fn is_heard(&self, node: DriveId) -> bool {
        self.is_present[node] && self.suspicion[node] != Suspicion::Silent
    }

    fn needs_cover(&self, node: DriveId) -> bool {
        self.is_stopping[node] || !self.is_present[node] || self.suspicion[node] != Suspicion::Clear
    }

    /// Ends the move if it cannot go on, now that the node has left or rejoined.
    fn call_off_for(&mut self, node: DriveId, rules: Rules) {
        let (seat, has_rejoined) = (self.slot.seat_of(node), self.is_present[node]);
        self.slot.moving.take_if(|moving| match (moving.incoming(), seat) {
            (Some(incoming), _) => incoming == node && !rules.breaks(Switch::FillOutlastsRejoin),
            (None, None) => moving.stand_in() == Some(node) && !rules.breaks(Switch::StandInOutlastsRejoin),
            (None, Some(seat)) if seat == moving.seat => {
                has_rejoined && !rules.breaks(Switch::LevellingOutlastsSwap)
            }
            (None, Some(_)) if has_rejoined => !rules.breaks(Switch::LevellingOutlastsRejoin),
            (None, Some(_)) => !rules.breaks(Switch::LevellingOutlastsSwap),
        });
    }

    /// It displaces any fill.
    fn open_levelling(&mut self, seat: usize, stand_in: Option<DriveId>, rules: Rules) -> Option<()> {
        let given_up = self.slot.seats[seat];
        require(match stand_in {
            Some(it) => {
                self.needs_cover(given_up.drive) && self.is_heard(it) && self.slot.seat_of(it).is_none()
            }
            None if given_up.stand_in.is_some() => !self.is_sound(given_up),
            None => {
                given_up.standing == Standing::Lost
                    || given_up.holder().is_some_and(|it| !self.is_present[it])
            }
        })?;
        require(self.slot.moving.is_none_or(|moving| moving.incoming().is_some()))?;
        let may_stay = |other: Seat| {
            (self.is_sound(other) && other.is_at_home())
                || (rules.breaks(Switch::LevelUnverified)
                    && other.holder().is_some_and(|it| self.is_present[it]))
        };
        require(self.slot.seats.iter().all(|&other| other == given_up || may_stay(other)))?;
        self.slot.moving = Some(Move::levelling(self.epoch, seat, stand_in));
        Some(())
    }

    /// It displaces another drive's fill.
    fn open_home_fill(&mut self) {
        let is_busy = self.slot.is_home_fill() || self.slot.moving.is_some_and(|it| it.incoming().is_none());
        let seats = self.slot.seats.into_iter().enumerate();
        let is_back = |seat: &Seat| {
            let is_needed = !self.slot.occupants().into_iter().all(|it| self.is_heard(it));
            let stays_covered = self.is_stopping[seat.drive] || (self.needs_cover(seat.drive) && !is_needed);
            self.is_heard(seat.drive) && (seat.stand_in.is_none() || !stays_covered)
        };
        let due = seats.filter(|(_, seat)| !seat.is_at_home() && is_back(seat));
        if let Some((index, _)) = due.min_by_key(|(_, seat)| seat.standing).filter(|_| !is_busy) {
            self.slot.moving = Some(self.slot.home_fill(self.epoch, index));
        }
    }

    fn resynced(&mut self, report: Report) -> Option<()> {
        self.log_watermark(report)?;
        let seat = self.slot.seat_of(report.node);
        match &mut self.slot.moving.as_mut().filter(|moving| moving.epoch == report.since)?.kind {
            MoveKind::Fill { is_reported, .. } => *is_reported = true,
            MoveKind::Levelling { reported, .. } => reported[seat?] = true,
        }
        Some(())
    }

    fn hand_over(&mut self, rules: Rules) -> Option<()> {
        let moving = self.slot.moving.take()?;
        match moving.kind {
            MoveKind::Fill { incoming, pass: Pass::First, is_reported } if !rules.breaks(Switch::OnePass) => {
                self.slot.moving = Some(Move::fill_in(Pass::Second, self.epoch, moving.seat, incoming));
                require(is_reported)
            }
            MoveKind::Fill { incoming, is_reported, .. } => {
                require(is_reported)?;
                self.change(moving.seat, SeatChange::Filled(incoming, moving.epoch))
            }
            MoveKind::Levelling { reported, stand_in } => {
                require(
                    moving.is_reported() || (rules.breaks(Switch::LevelOneWay) && reported.contains(&true)),
                )?;
                let stood_in = stand_in.map(|drive| SeatChange::StoodIn(drive, moving.epoch));
                self.change(moving.seat, stood_in.unwrap_or(SeatChange::Vacated(self.epoch)))
            }
        }
    }

    /// Either two holders go on alone, or every free seat goes to its home drive, with whatever that has.
    fn accept_loss(&mut self, rules: Rules) -> Option<()> {
        require(self.awaits_operator())?;
        let cuts_off = self.acceptance_cuts_off();
        (self.slot.moving, self.is_doubted_since_override) = (None, false);
        self.is_unclean |= cuts_off;
        self.give_stand_in_a_seat();
        for index in 0..ReplicaSet::COPIES {
            let seat = self.slot.seats[index];
            let is_skipped = rules.breaks(Switch::AcceptSkipsLevelledDrive) && !self.is_present[seat.drive];
            let spare = NODES.into_iter().find(|&node| self.slot.seat_of(node).is_none());
            let change = match seat.standing {
                Standing::Verified if rules.breaks(Switch::AcceptVerifiesNobody) => continue,
                Standing::Verified | Standing::Unverified => SeatChange::Doubted,
                Standing::Lost
                    if self.is_earlier_state[seat.drive] && seat.stand_in.is_none() && !cuts_off =>
                {
                    // It is known to lack writes, so nobody can vouch for it.
                    self.is_doubted_since_override = true;
                    SeatChange::Taken(seat.drive, self.epoch)
                }
                Standing::Vacant | Standing::Lost if !cuts_off => SeatChange::Vacated(self.epoch),
                Standing::Vacant if is_skipped => SeatChange::Taken(spare?, self.epoch),
                Standing::Vacant | Standing::Lost => SeatChange::Taken(seat.drive, self.epoch),
            };
            self.change(index, change);
        }
        Some(())
    }

    /// It takes a lost seat, and leaves its own to the home drive.
    fn give_stand_in_a_seat(&mut self) -> Option<()> {
        let own = self.slot.seat_of(self.slot.stand_in()?)?;
        let holder = self.slot.seats[own].holder();
        self.change(own, SeatChange::Vacated(self.epoch));
        let lost = self.slot.seats.iter().position(|seat| seat.standing == Standing::Lost)?;
        self.change(lost, SeatChange::Taken(holder?, self.epoch))
    }

    /// A report counts only for the rejoin under which it was made.
    fn log_watermark(&mut self, Report { node, watermark, .. }: Report) -> Option<()> {
        require(watermark.0 == self.watermarks[node].0)?;
        self.watermarks[node] = self.watermarks[node].max(watermark);
        self.last_reports[node] = self.watermarks[node];
        Some(())
    }

    fn change(&mut self, index: usize, change: SeatChange) -> Option<()> {
        let seat = self.slot.seats[index].after(change)?;
        if matches!(change, SeatChange::Filled(..)) && self.slot.seats[index].standing.is_held() {
            self.handed_over_in = self.epoch;
        }
        self.slot.seats[index] = seat;
        self.doubted_at[seat.occupant()] = self.epoch;
        if matches!(change, SeatChange::Vacated(_) | SeatChange::StoodIn(..)) {
            self.levelled_in = self.epoch;
        }
        Some(())
    }
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

//! One run: the log, the processes, and the draw of their steps and their faults.

use paddock_membership::Suspicion;
use paddock_types::{DriveId, Version};
use strum::VariantArray;

use crate::checks::{Checked, History, Violation, ensure};
use crate::cluster::{Cluster, Event, NODES, PerNode};
use crate::drive::{Drive, Image, Process};
use crate::faults::Harm;
use crate::gateway::{Gateway, Purpose, Request};
use crate::switch::Rules;

const STEPS: usize = 800;
/// With no more faults, this many rounds of everybody's work must heal the slot.
const HEALING_ROUNDS: usize = 40;

/// How often the runs got somewhere, to show that they are not idle.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reached {
    pub operations: u64,
    pub errors: u64,
    pub fills: u64,
    pub levellings: u64,
    pub stand_ins: u64,
    pub silent_rollbacks: u64,
    pub accepted_losses: u64,
    pub forced_quorums: u64,
    /// Operations that have ended under an epoch which the log had left behind. The model has no leases to bound that.
    pub late_operations: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
enum Step {
    Ask,
    AskLate,
    DeliverLate,
    Decide,
    Hear,
    Finish,
    Learn,
    Order,
    Balance,
    Rejoin,
    AcceptLoss,
    Reclaim,
    OpenFill,
    Reserve,
    /// A node is suspected or cleared, whatever it is doing.
    Suspect,
    WriteAround,
    CallOff,
    ChangeGateway,
    AttachHostile,
    ChangeLayers,
    LeaveOrphan,
    /// The same, while the stand-in's levelling is open.
    OrphanOnNewStandIn,
    Leave,
    LeaveAhead,
    ForgeSnapshot,
    Resume,
    Stop,
    FlipBit,
    LosePower,
    Wipe,
    /// A stand-in takes a write while the levelling is open, and loses it.
    WipeNewStandIn,
    RollBack,
    Rot,
    RotEverywhere,
    ForceQuorum,
}

/// Some runs have only the faults of one of these sets, and many of them. That reaches the longest chains of events.
const AIMS: [&[Step]; 11] = [
    &[Step::Suspect, Step::WriteAround, Step::Leave, Step::LeaveOrphan],
    &[Step::Suspect, Step::WriteAround, Step::LosePower, Step::RollBack],
    &[Step::Reserve, Step::OrphanOnNewStandIn],
    &[Step::Reserve, Step::WriteAround, Step::Stop, Step::LeaveOrphan],
    &[Step::Reserve, Step::WriteAround, Step::RollBack, Step::Wipe, Step::WipeNewStandIn],
    &[Step::Reserve, Step::LeaveOrphan, Step::ForceQuorum],
    &[Step::ForgeSnapshot, Step::ChangeLayers],
    &[Step::LeaveOrphan, Step::ForceQuorum],
    &[Step::OpenFill, Step::RotEverywhere, Step::Reclaim],
    &[Step::OpenFill, Step::Leave, Step::RollBack],
    &[Step::OpenFill, Step::Leave, Step::AskLate, Step::DeliverLate, Step::ChangeGateway],
];

impl Step {
    /// Each run draws its own weights, so that some have one kind of fault and some have all.
    fn draw_weight(self, aim: Option<&[Self]>, rng: &mut fastrand::Rng) -> usize {
        let (usual, is_optional) = match self {
            Self::Ask | Self::Hear => (60, false),
            Self::Decide | Self::Finish | Self::Learn => (40, false),
            Self::Order | Self::Balance => (20, false),
            Self::Rejoin | Self::AcceptLoss => (3, false),
            Self::AskLate | Self::DeliverLate => (10, true),
            Self::OpenFill | Self::Reclaim | Self::RollBack | Self::Rot | Self::ChangeLayers => (4, true),
            Self::ChangeGateway
            | Self::LeaveOrphan
            | Self::Leave
            | Self::LeaveAhead
            | Self::Resume
            | Self::Reserve
            | Self::Suspect
            | Self::WriteAround
            | Self::AttachHostile => (2, true),
            _ => (1, true),
        };
        let factors: &[usize] = match aim {
            _ if !is_optional => &[1, 3, 3, 6],
            None => &[0, 0, 0, 1, 2, 4],
            Some(steps) if steps.contains(&self) => &[1, 3, 6],
            Some(_) => &[0],
        };
        usual * factors[rng.usize(..factors.len())]
    }
}

#[derive(Debug)]
pub(crate) struct World {
    pub rules: Rules,
    pub rng: fastrand::Rng,
    trace: Option<fn(&str)>,
    /// The state after each entry.
    pub log: Vec<Cluster>,
    pub proposals: Vec<Event>,
    /// Requests that may arrive at any later time, or twice, or never.
    pub in_flight: Vec<Request>,
    pub drives: PerNode<Drive>,
    pub gateways: Vec<Gateway>,
    /// A gateway that sends nothing for now.
    pub paused: Option<usize>,
    /// In some runs ordinary repairs are rare, so that the replicas differ for long.
    repairs_one_in: usize,
    reads_per_write: usize,
    /// In some runs a read would rather wait for a replica, or for its levelling, than restamp.
    pub reads_wait: bool,
    most_faults: usize,
    // The rest is for the checks. No rule reads it.
    pub history: History,
    pub acknowledged: Version,
    /// What the drive that had been levelled away had when a loss was accepted.
    pub kept: Option<Version>,
    pub harm: PerNode<Option<Harm>>,
    /// Of drives and of power.
    pub faults: usize,
    /// A forced quorum gives up no change of layers, and no accepted loss.
    pub kept_if_forced: usize,
    pub reached: Reached,
}

impl World {
    pub(crate) fn new(seed: u64, rules: Rules, trace: Option<fn(&str)>) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let drive = Drive { is_proven: true, process: Some(Process::default()), ..Drive::default() };
        let mut world = Self {
            repairs_one_in: [1, 10, 1000][rng.usize(..3)],
            reads_per_write: [1, 4, 30][rng.usize(..3)],
            reads_wait: rng.bool(),
            most_faults: [1, 2, 3, 6, 100][rng.usize(..5)],
            rules,
            rng,
            trace,
            log: vec![Cluster::founded()],
            proposals: Vec::new(),
            in_flight: Vec::new(),
            drives: PerNode(NODES.map(|_| drive.clone())),
            gateways: Vec::new(),
            paused: None,
            history: History::new(),
            acknowledged: Version::UNWRITTEN,
            kept: None,
            harm: PerNode::default(),
            faults: 0,
            kept_if_forced: 0,
            reached: Reached::default(),
        };
        // After this, a wiped drive is behind its watermark.
        for node in NODES {
            world.drives[node].process = None;
            world.rejoin(node);
        }
        world.attach(true, false);
        world.kept_if_forced = world.log.len();
        world
    }

    pub(crate) fn run(mut self) -> Result<Reached, Violation> {
        let (mut urn, aim) = (Vec::new(), AIMS.get(self.rng.usize(..2 * AIMS.len())).copied());
        for &step in Step::VARIANTS {
            urn.extend(std::iter::repeat_n(step, step.draw_weight(aim, &mut self.rng)));
        }
        for _ in 0..STEPS {
            let step = urn[self.rng.usize(..urn.len())];
            self.step(step)?;
            self.review()?;
        }
        self.heal()?;
        Ok(self.reached)
    }

    pub(crate) fn latest(&self) -> &Cluster {
        self.log.last().expect("the log begins with the founding")
    }

    pub(crate) fn note(&self, line: impl FnOnce() -> String) {
        if let Some(trace) = self.trace {
            trace(&line());
        }
    }

    /// Returns whether the event took effect.
    pub(crate) fn order(&mut self, event: Event) -> bool {
        let before = *self.latest();
        let Some(state) = before.after(event, self.rules) else { return false };
        self.note(|| {
            format!("position {}: {event:?} leaves {:?} {:?}", state.position, state.epoch, state.slot)
        });
        match (event, before.slot.incoming()) {
            (Event::HandOver, Some(_)) => self.reached.fills += 1,
            (Event::HandOver, None) if before.slot.successor().is_some() => self.reached.stand_ins += 1,
            (Event::HandOver, None) => self.reached.levellings += 1,
            _ => {}
        }
        self.log.push(state);
        true
    }

    fn step(&mut self, step: Step) -> Checked {
        let (node, other, any) = (self.some_node(), self.some_node(), NODES[self.rng.usize(..NODES.len())]);
        // Mostly the newest gateway, and sometimes the one before it.
        let gateway = self.gateways.len().saturating_sub(1 + usize::from(self.rng.usize(..3) == 0));
        let position = self.latest().position.saturating_sub(self.rng.usize(..5) / 3);
        let new_stand_in = self.latest().slot.moving.and_then(|it| it.stand_in());
        match step {
            Step::Ask | Step::AskLate if self.paused == Some(gateway) => {}
            Step::Ask | Step::AskLate => self.operate(gateway, node, matches!(step, Step::AskLate)),
            Step::DeliverLate => {
                if let Some(&request) =
                    self.rng.choice(&self.in_flight[self.in_flight.len().saturating_sub(6)..])
                {
                    self.deliver(request);
                }
            }
            Step::Decide => {
                let proposals = self.proposals.len();
                self.decide(gateway)?;
                // The worst moment for a late request is between the end of a check and its entry.
                if self.proposals.len() > proposals {
                    self.stir(node);
                }
            }
            Step::Hear if self.is_only_repairing(node) && self.rng.usize(..self.repairs_one_in) > 0 => {}
            Step::Hear => _ = self.hear(node, other),
            Step::Finish => self.finish(node)?,
            Step::Learn if self.rng.bool() => self.follow_log(gateway, position),
            Step::Learn => _ = self.view_of(node, position),
            Step::Order if self.proposals.is_empty() => {}
            Step::Order => {
                let event = self.proposals.swap_remove(self.rng.usize(..self.proposals.len()));
                self.order(event);
            }
            Step::Balance => {
                let seat = self.rng.usize(..3);
                _ = self.order(Event::HandOver) || self.order(Event::OpenLevelling { seat, stand_in: None });
            }
            Step::Rejoin => self.rejoin(any),
            Step::AcceptLoss => self.accept_loss()?,
            Step::Reclaim => self.reclaim(any)?,
            Step::OpenFill => {
                let seat = self.rng.usize(..3);
                self.order(Event::OpenFill { seat, incoming: any });
            }
            Step::Reserve => self.reserve(node, any),
            Step::Suspect => self.suspect(node, any),
            Step::WriteAround => self.write_around(node)?,
            Step::CallOff => _ = self.order(Event::CallOff),
            Step::ChangeGateway => self.change_gateway(false),
            Step::AttachHostile => self.change_gateway(!self.gateways[self.gateways.len() - 1].is_hostile),
            Step::ChangeLayers => self.change_layers(),
            Step::LeaveOrphan => self.leave_orphan(node),
            Step::OrphanOnNewStandIn => new_stand_in.into_iter().for_each(|it| self.leave_orphan(it)),
            Step::Leave => _ = self.order(Event::Leave(node)),
            Step::LeaveAhead => self.leave_ahead(gateway)?,
            Step::ForgeSnapshot => self.forge_snapshot(node)?,
            Step::Resume => self.paused = None,
            Step::Stop => self.stop(node),
            Step::FlipBit => self.flip_bit(),
            _ if self.faults >= self.most_faults => {}
            Step::LosePower => self.lose_power(node),
            Step::Wipe => self.replace_image(node, Image::default()),
            Step::WipeNewStandIn => {
                if let Some(stand_in) = new_stand_in {
                    self.write_around(node)?;
                    self.replace_image(stand_in, Image::default());
                    self.rejoin(stand_in);
                }
            }
            Step::RollBack => self.roll_back(node),
            Step::Rot => self.rot(node),
            Step::RotEverywhere => self.latest().slot.holders().for_each(|holder| self.rot(holder)),
            Step::ForceQuorum => self.force_quorum(),
        }
        // A node that is down often comes back before anybody has reported it gone.
        if matches!(step, Step::LosePower | Step::Wipe | Step::RollBack) && self.rng.bool() {
            self.rejoin(node);
        }
        Ok(())
    }

    /// Nearly always a replica or a home drive of the slot.
    fn some_node(&mut self) -> DriveId {
        let slot = self.latest().slot;
        let nth = self.rng.usize(..4);
        slot.homes()
            .get(nth)
            .copied()
            .or(slot.successor().filter(|_| !slot.is_home_fill()))
            .or(slot.stand_in())
            .unwrap_or_else(|| NODES[self.rng.usize(..NODES.len())])
    }

    fn is_only_repairing(&self, node: DriveId) -> bool {
        let state = self.latest();
        let is_levelling = state.slot.moving.is_some_and(|moving| moving.incoming().is_none());
        state.slot.is_holder(node) && !state.is_unverified(node) && !is_levelling
    }

    fn operate(&mut self, gateway: usize, node: DriveId, is_late: bool) {
        let purpose = match self.rng.usize(..=self.reads_per_write) {
            0 => Purpose::Write,
            _ if self.rng.usize(..3) == 0 => Purpose::Check,
            _ => Purpose::Read,
        };
        self.begin(gateway, purpose);
        match self.request(gateway, node) {
            Some(request) if is_late => self.in_flight.push(request),
            Some(request) => self.deliver(request),
            None => {}
        }
    }

    /// Forgets the harm that the rules claim to have made up for, and checks that claim.
    fn review(&mut self) -> Checked {
        for node in NODES {
            if self.harm[node].is_some()
                && self.drives[node].process.is_some()
                && !self.latest().is_unverified(node)
            {
                self.harm[node] = None;
            }
        }
        self.check_invariants()
    }

    /// Ends the faults, and starts every node. The slot must get back to three verified holders and a clean disk.
    fn heal(&mut self) -> Checked {
        self.note(|| "the faults end".into());
        for node in NODES {
            if self.latest().is_stopping[node] {
                self.stop(node);
            }
            self.rejoin(node);
            self.order(Event::Suspect(node, Suspicion::Clear));
        }
        self.review()?;
        self.accept_loss()?;
        if self.latest().awaits_operator() {
            return ensure(self.harm.0.contains(&Some(Harm::Silent)), Violation::NeverHeals);
        }
        self.attach(false, false);
        let gateway = self.gateways.len() - 1;
        for _ in 0..HEALING_ROUNDS {
            self.work_one_round(gateway)?;
            if self.latest().is_at_rest() && !self.latest().is_unclean {
                let versions = self.latest().slot.holders().map(|node| self.drives[node].image.block.version);
                let has_kept =
                    self.kept.is_none_or(|kept| versions.into_iter().any(|it| it.stamp >= kept.stamp));
                return ensure(has_kept, Violation::SurvivingCopyIgnored);
            }
        }
        Err(Violation::NeverHeals)
    }

    fn work_one_round(&mut self, gateway: usize) -> Checked {
        self.follow_log(gateway, self.latest().position);
        self.begin(gateway, Purpose::Check);
        for node in NODES {
            self.view_of(node, self.latest().position);
            NODES.into_iter().for_each(|source| _ = self.hear(node, source));
            self.finish(node)?;
            self.ask(gateway, node);
        }
        self.decide(gateway)?;
        for event in std::mem::take(&mut self.proposals).into_iter().chain([Event::HandOver]) {
            self.order(event);
        }
        self.review()
    }
}

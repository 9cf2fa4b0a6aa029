//! Two ways to search: every state up to a depth, and long runs that a seed draws.

use std::collections::HashSet;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use clap::ValueEnum;
use fastrand::Rng;
use paddock_mirror::Order;

use super::promises::Healing;
use super::world::{Act, Event, SITES, View, World};
use super::{Breach, Flaw, Kind, Protocol};

const MAX_EVENTS: usize = 70;

pub struct Search {
    pub protocol: Protocol,
    pub flaw: Option<Flaw>,
    pub kinds: Vec<Kind>,
    /// Any other breach is passed over.
    pub sought: Option<Breach>,
}

pub struct Counterexample {
    pub breach: Breach,
    is_mirrored: bool,
    events: Vec<Event>,
    /// If the breach came only while the sites were healed, the commands for that.
    healing: Option<Vec<Event>>,
}

impl Counterexample {
    fn new(breach: Breach, is_mirrored: bool, events: Vec<Event>) -> Self {
        Self { breach, is_mirrored, events, healing: None }
    }

    /// Its acts and faults in one line, such as `A Demote, B Promote OldListing`.
    pub fn story(&self) -> String {
        let tell = |&Event(site, act): &Event| {
            let kinds = String::from_iter(act.kinds().iter().flatten().map(|it| format!(" {it:?}")));
            (!kinds.is_empty()).then(|| format!("{}{kinds}", SITES[site]))
        };
        Vec::from_iter(self.events.iter().chain(self.healing.iter().flatten()).filter_map(tell)).join(", ")
    }
}

impl fmt::Display for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{:?}, from a disk {}",
            self.breach,
            if self.is_mirrored { "that B has a copy of" } else { "at A" }
        )?;
        self.events.iter().try_for_each(|it| write!(f, "\n    {it}"))?;
        let Some(commands) = &self.healing else { return Ok(()) };
        write!(f, "\n  and then, with the runners at work before each command and after the last:")?;
        commands.iter().try_for_each(|it| write!(f, "\n    {it}"))
    }
}

impl fmt::Debug for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Default)]
struct Seen {
    states: HashSet<u64>,
    healed: HashSet<u64>,
}

fn hash(state: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    state.hash(&mut hasher);
    hasher.finish()
}

fn is_within(act: Act, kinds: &[Kind]) -> bool {
    act.kinds().iter().flatten().all(|it| kinds.contains(it))
}

impl Search {
    /// With every kind of event, for any breach.
    pub fn new(protocol: Protocol, flaw: Option<Flaw>) -> Self {
        Self { protocol, flaw, kinds: Kind::value_variants().to_vec(), sought: None }
    }

    fn pick(&self, breaches: Vec<Breach>) -> Option<Breach> {
        breaches.into_iter().find(|&it| self.sought.is_none_or(|sought| it == sought))
    }

    fn heal(&self, world: World) -> Option<Breach> {
        self.pick(world.heal().breaches.into_iter().map(|it| it.0).collect())
    }

    /// Visits each state that so many acts of guests and operators reach, with any work of the runners between them, and
    /// heals it. Returns their number. It remembers a state by 64 bits.
    pub fn visit_all(&self, acts: usize) -> Result<usize, Counterexample> {
        let mut seen = Seen::default();
        for is_mirrored in [true, false] {
            let (world, mut events) = (World::new(self.protocol, self.flaw, is_mirrored), Vec::new());
            if let Some(breach) = self.visit(&world, acts, &mut seen, &mut events) {
                return Err(self.shorten(Counterexample::new(breach, is_mirrored, events)));
            }
        }
        Ok(seen.states.len())
    }

    /// The same, from the state in which A has demoted a group that B has a copy of.
    pub fn visit_all_after_demotion(&self, acts: usize) -> Result<usize, Counterexample> {
        let (mut world, mut seen) = (World::new(self.protocol, self.flaw, true), Seen::default());
        let mut events = vec![Event(0, Act::Do(Order::Demote, 0, View::Fresh))];
        world.take(events[0]).expect("it is possible");
        match self.visit(&world, acts, &mut seen, &mut events) {
            Some(breach) => Err(self.shorten(Counterexample::new(breach, true, events))),
            None => Ok(seen.states.len()),
        }
    }

    fn visit(&self, world: &World, acts: usize, seen: &mut Seen, trail: &mut Vec<Event>) -> Option<Breach> {
        if !seen.states.insert(hash(&(world, acts))) {
            return None;
        }
        // Healing takes most of the time, and needs neither paused processes nor old listings.
        let mut rested = World { paused: Default::default(), ..world.clone() };
        rested.store.forget_the_past();
        if seen.healed.insert(hash(&rested))
            && let Some(breach) = self.heal(world.clone())
        {
            return Some(breach);
        }
        for event in world.events().into_iter().filter(|it| is_within(it.1, &self.kinds)) {
            let Some(acts) = acts.checked_sub(usize::from(event.1.is_counted())) else { continue };
            let mut next = world.clone();
            let Some(breaches) = next.take(event) else { continue };
            // States that differ only in what no event can see count as one.
            if !self.kinds.contains(&Kind::OldListing) {
                next.store.forget_the_past();
            }
            trail.push(event);
            if let Some(breach) = self.pick(breaches).or_else(|| self.visit(&next, acts, seen, trail)) {
                return Some(breach);
            }
            trail.pop();
        }
        None
    }

    /// The failing seeds' counterexamples, each without the events that it does not need.
    pub fn draw(&self, seeds: Range<u64>) -> impl Iterator<Item = Counterexample> {
        seeds.filter_map(|seed| self.run(seed)).map(|it| self.shorten(it))
    }

    /// Each run has only some of the kinds, since one with all of them seldom gets a move done.
    fn run(&self, seed: u64) -> Option<Counterexample> {
        let mut rng = Rng::with_seed(seed);
        let is_drawn = |it: &Kind| {
            rng.u8(..4)
                < if matches!(it, Kind::Write | Kind::Demote | Kind::Promote) || self.kinds.len() < 8 {
                    4
                } else {
                    2
                }
        };
        let kinds = Vec::from_iter(self.kinds.iter().copied().filter(is_drawn));
        let (is_mirrored, share_of_work, stays_in_group) = (rng.u8(..8) > 0, rng.u8(2..8), rng.bool());
        let (mut world, mut events) = (World::new(self.protocol, self.flaw, is_mirrored), Vec::new());
        for _ in 0..rng.usize(4..=MAX_EVENTS) {
            let mut possible = world.events();
            possible.retain(|it| {
                is_within(it.1, &kinds) && !(stays_in_group && matches!(it.1, Act::Make { group: 1.., .. }))
            });
            // It draws the kind first, so that a kind with many events crowds out no other.
            let kind = rng.choice(&kinds).copied().filter(|_| rng.u8(..10) >= share_of_work);
            possible.retain(|it| match kind {
                Some(kind) => it.1.kinds().contains(&Some(kind)),
                None => matches!(it.1, Act::Do(Order::Run, ..) | Act::Resume(_) | Act::Upgrade),
            });
            rng.shuffle(&mut possible);
            let Some((event, breaches)) = possible.into_iter().find_map(|it| Some((it, world.take(it)?)))
            else {
                continue;
            };
            events.push(event);
            if let Some(breach) = self.pick(breaches) {
                return Some(Counterexample::new(breach, is_mirrored, events));
            }
        }
        Some(Counterexample::new(self.heal(world)?, is_mirrored, events))
    }

    /// Those of the events that are possible, up to the breach, if it still comes.
    fn replay(&self, found: &Counterexample, events: impl Iterator<Item = Event>) -> Option<Counterexample> {
        let (mut world, mut taken) = (World::new(self.protocol, self.flaw, found.is_mirrored), Vec::new());
        for event in events {
            let Some(breaches) = world.take(event) else { continue };
            taken.push(event);
            if breaches.contains(&found.breach) {
                return Some(Counterexample::new(found.breach, found.is_mirrored, taken));
            }
        }
        let Healing { mut commands, breaches } = world.heal();
        commands.truncate(breaches.iter().find(|it| it.0 == found.breach)?.1);
        Some(Counterexample { events: taken, healing: Some(commands), ..*found })
    }

    /// Leaves out one event, or a fault of the store, or else two events, for as long as the breach stays.
    fn shorten(&self, mut found: Counterexample) -> Counterexample {
        loop {
            let count = found.events.len();
            let without = |left_out: [usize; 2]| {
                self.replay(&found, (0..count).filter(|it| !left_out.contains(it)).map(|it| found.events[it]))
            };
            let refreshed = |place: usize| {
                let mut events = found.events.clone();
                events[place].1 = events[place].1.with_fresh_view()?;
                self.replay(&found, events.into_iter())
            };
            let mut pairs = (0..count).flat_map(|first| (0..first).map(move |second| [first, second]));
            let shorter = ((0..count).rev().find_map(|it| without([it, it])))
                .or_else(|| (0..count).find_map(refreshed))
                .or_else(|| pairs.find_map(without));
            match shorter {
                Some(shorter) => found = shorter,
                None => return self.replay(&found, found.events.iter().copied()).expect("a run repeats"),
            }
        }
    }
}

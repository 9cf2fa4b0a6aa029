//! One seeded run: a storm of faults under load, then a calm in which everything must come right.
//!
//! The seed draws everything: the cluster, the load, which kinds of fault there are at all, and how
//! often. A run with few kinds goes deep where one with every kind would only thrash.

mod archive;
mod bounds;
mod calm;
mod follower;
mod full;
mod nemesis;
mod strikes;
mod unrest;
mod vms;
mod workload;

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use paddock_gateway::Gateway;
use paddock_types::Time;

use self::archive::Archive;
use self::nemesis::Nemesis;
pub(crate) use self::unrest::unrest;
use self::vms::Vms;
use self::workload::Workload;
use crate::check::Violation;
use crate::dice::Dice;
use crate::features::{Feature, Features};
use crate::setup::Setup;
use crate::totals::{Totals, Work};
use crate::trace::{Trace, trace};
use crate::world::World;

/// A seed that broke a promise.
#[derive(Clone, Debug, thiserror::Error)]
#[error("seed {seed} failed: {violation}\n  replay: cargo sim --seeds {seed} --trace")]
pub struct Failure {
    pub seed: u64,
    pub violation: Violation,
}

/// Runs one seed. The same seed gives the same run, on any machine, for as long as the code is the same.
pub fn run(seed: u64, trace: Option<Trace>) -> Result<Totals, Failure> {
    let outcome = catching_panics(|| {
        let mut run = Run::new(seed, trace)?;
        let outcome = run.storm().and_then(|()| run.calm());
        match outcome.map_err(|violation| run.world.allow_for_rollbacks(violation)) {
            Ok(()) if run.has_given_up_checks() => {
                run.world.totals.partly_checked_seeds.push(seed);
                run.world.totals.features.clear();
            }
            Ok(()) => run.world.totals.passed = 1,
            Err(limit @ Violation::LateRollback(_)) => {
                trace!(run.world, Events, "the run is cut short: {limit}");
                run.world.totals.cut_short_seeds.push(seed);
                run.world.totals.features.clear();
            }
            Err(violation) => return Err(violation),
        }
        let hosts = run.world.hosts.iter().filter_map(|host| host.process.as_ref()?.gateway.as_ref());
        let gave_way: u64 = hosts.map(Gateway::gave_way).sum();
        run.world.totals.did(Work::RequestsThatGaveWay, gave_way.try_into().expect("runs are short"));
        let simulated_millis = run.world.now().as_micros() / 1000;
        Ok(Totals { seeds: 1, simulated_millis, ..run.world.totals })
    });
    outcome.map_err(|violation| Failure { seed, violation })
}

struct Run {
    world: World,
    workload: Workload,
    archive: Option<Archive>,
    vms: Option<Vms>,
    nemesis: Nemesis,
    storm: Duration,
    /// The operator vouches once in the calm, and once more after the cold start that larger stores take.
    has_vouched: bool,
}

impl Run {
    fn new(seed: u64, trace: Option<Trace>) -> Result<Self, Violation> {
        let (features, mut dice) = (Features::of(seed), Dice::new(seed));
        let (setup, duel) = (Setup::draw(&mut dice, &features), features.has(Feature::Duel));
        let leases = match features.has(Feature::LongStorm) {
            true => 100,
            false => dice.pick(&[3, 6, 10, if duel { 6 } else { 20 }]),
        };
        let storm = setup.settings.lease * leases;
        let mut world = World::new(setup, dice.fork(), trace)?;
        trace!(world, Events, "{features:?}");
        world.totals.features.extend(features.iter().map(|feature| (feature, 1)));
        let mut workload = Workload::draw(dice.fork(), &world, storm, duel);
        if features.has(Feature::Limits) {
            workload.impose_limits();
        }
        if features.has(Feature::Streams) {
            workload.stream(&world);
        }
        let mut nemesis = Nemesis::draw(dice.fork(), &mut world, storm, duel);
        if features.has(Feature::FullDrives) {
            nemesis.fill_drives();
        }
        let archive = features.has(Feature::Snapshots).then(|| Archive::new(dice.fork(), &world, storm));
        let vms = features.has(Feature::Reconnection).then(|| Vms::draw(dice.fork(), &world, storm));
        Ok(Self { world, workload, archive, vms, nemesis, storm, has_vouched: false })
    }

    fn has_given_up_checks(&self) -> bool {
        self.archive.as_ref().is_some_and(Archive::has_given_up)
            || self.vms.as_ref().is_some_and(Vms::has_given_up)
    }

    fn storm(&mut self) -> Result<(), Violation> {
        // Some storms break over a cluster that is still forming.
        if !self.world.dice.one_in(8) {
            let formed =
                |run: &Self| run.workload.is_running(&run.world) && run.world.head().voters().len() >= 3;
            self.wait(self.world.lease() * 10, formed)?;
        }
        self.nemesis.begin(&mut self.world);
        for _ in 0..2 {
            self.advance(self.world.now() + self.storm / 2)?;
            self.world.audit_everything()?;
        }
        Ok(())
    }

    /// Says whether the condition came to hold in time.
    fn wait(&mut self, patience: Duration, mut holds: impl FnMut(&Self) -> bool) -> Result<bool, Violation> {
        let limit = self.world.now() + patience;
        while !holds(self) {
            if self.world.now() >= limit {
                return Ok(false);
            }
            self.advance(limit.min(self.world.now() + self.world.lease() / 16))?;
        }
        Ok(true)
    }

    fn advance(&mut self, limit: Time) -> Result<(), Violation> {
        let Self { world, workload, archive, vms, nemesis, .. } = self;
        loop {
            while let Some(sighting) = world.sightings.pop_front() {
                workload.see(world, &sighting);
                archive.iter_mut().try_for_each(|archive| archive.see(world, &sighting))?;
                vms.iter_mut().try_for_each(|vms| vms.see(world, &sighting))?;
                nemesis.see(world, &sighting)?;
            }
            let cue = archive.iter().map(Archive::due).chain(vms.iter().map(Vms::due));
            let cue = cue.fold(workload.due().min(nemesis.due()), Time::min);
            if world.step(cue.min(limit))? {
                continue;
            }
            if cue > limit {
                return Ok(());
            }
            workload.act(world);
            archive.iter_mut().for_each(|archive| archive.act(world));
            vms.iter_mut().for_each(|vms| vms.act(world));
            nemesis.act(world, workload)?;
        }
    }
}

thread_local! {
    /// `Some` while this thread runs a seed: the message of its panic, once there is one.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

fn catching_panics<T>(run: impl FnOnce() -> Result<T, Violation>) -> Result<T, Violation> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let caught =
                PANIC.with_borrow_mut(|message| message.as_mut().map(|message| *message = panic.to_string()));
            if caught.is_none() || std::env::var_os("RUST_BACKTRACE").is_some() {
                usual(panic);
            }
        }));
    });
    PANIC.set(Some(String::new()));
    let outcome = panic::catch_unwind(AssertUnwindSafe(run));
    let message = PANIC.take().unwrap_or_default();
    outcome.unwrap_or(Err(Violation::Panic(message)))
}

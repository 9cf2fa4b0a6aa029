//! Aims lift a restriction that ordinary seeds keep, or make a rare situation common.

use std::time::Duration;

use clap::ValueEnum;
use paddock_membership::Settings;

use crate::features::{Feature, Features};
use crate::rng::Rng;
use crate::setup::{Setup, Tunings};

/// What a run can be aimed at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Aim {
    /// Every other fault takes a write from a replica that has just acknowledged it, and that another missed.
    LateRollbacks,
    /// Nodes lose data before the last loss is repaired, in every run.
    SecondLosses,
    /// A replica stops right after it alone has stored a write, and the write's gateway loses its disk.
    AbsentOrphans,
    /// Every kind of fault occurs in one run.
    EveryFault,
    /// During the faults, the operator pauses and caps recovery, begins maintenance and forces quorums.
    BusyOperator,
    /// Faults begin while the cluster is still forming.
    Founding,
    /// There are 9 to 18 nodes.
    ManyNodes,
    /// Each gateway has several workers.
    ManyWorkers,
    /// The timers and bounds are those of a real cluster.
    ProductionTimers,
    /// Guests hardly pause, and their gateways' links are slower than that load.
    SteadyLoad,
    /// Resyncs go over slow links.
    SlowResyncs,
}

impl Aim {
    /// What a command line needs to replay a run with this aim.
    pub(super) fn option(aim: Option<Self>) -> String {
        let value = aim.and_then(|aim| aim.to_possible_value());
        value.map(|value| format!(" --aim {}", value.get_name())).unwrap_or_default()
    }

    /// The aim that the caller has asked for, and those of [`Feature::MixedAims`]. They shape the cluster.
    pub(super) fn draw(
        asked: Option<Self>,
        features: &Features,
        setup: &mut Setup,
        rng: &mut Rng,
    ) -> Vec<Self> {
        let is_drawn =
            |&aim: &Self| Some(aim) == asked || (features.has(Feature::MixedAims) && rng.one_in(4));
        let aims = Vec::from_iter(Self::value_variants().iter().copied().filter(is_drawn));
        for aim in &aims {
            aim.shape(setup, rng);
        }
        if aims.contains(&Self::SteadyLoad) && asked != Some(Self::SteadyLoad) {
            setup.tunings.pace_probes_for(setup.nodes);
        }
        aims
    }

    /// Changes the cluster that the seed has drawn, if the aim is about that.
    fn shape(self, setup: &mut Setup, rng: &mut Rng) {
        match self {
            Self::ManyNodes => (setup.nodes, setup.zones) = (9 + rng.below(10), rng.pick(&[0, 3, 3, 4, 5])),
            Self::ManyWorkers => setup.gateway_workers = rng.pick(&[2, 3]),
            Self::ProductionTimers => {
                // Only the longest waits are shortened, since a run could not outlast them.
                let (grace, hold) = (Duration::from_secs(15), Duration::from_secs(10));
                setup.settings = Settings { grace, hold, ..Settings::default() };
                setup.tunings = Tunings::default();
                setup.tunings.gateway.slow_request = None;
                setup.conditions.latency = setup.conditions.latency.min(Duration::from_millis(2));
                setup.drive_delay = setup.drive_delay.min(Duration::from_millis(5));
            }
            _ => {}
        }
    }
}

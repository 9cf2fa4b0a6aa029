//! Decides whether, when and how often a message arrives. It never looks inside one.

use std::time::Duration;

use crate::dice::Dice;
use crate::host::HostId;

#[derive(Debug, Default)]
pub(crate) struct Network {
    pub(crate) weather: Weather,
    pub(crate) obstacles: Vec<Obstacle>,
}

/// What befalls every message. Each chance is one in so many, and 0 is never.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weather {
    /// The longest usual delay. Each message draws its own, so messages pass each other.
    pub(crate) latency: Duration,
    pub(crate) loss: u32,
    pub(crate) duplication: u32,
    pub(crate) straggling: u32,
    /// The longest delay of a straggler or a duplicate.
    pub(crate) straggle: Duration,
}

/// The kinds of connection between two processes. They fail apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    Control,
    Liveness,
    /// Requests of gateways, and their replies.
    Guest,
    /// Requests of replicas, and their replies.
    Resync,
}

impl Lane {
    pub(crate) const ALL: &[Self] = &[Self::Control, Self::Liveness, Self::Guest, Self::Resync];
}

/// Drops or delays what some hosts send to some others.
#[derive(Clone, Debug)]
pub(crate) struct Obstacle {
    pub(crate) name: u64,
    pub(crate) from: Vec<HostId>,
    pub(crate) to: Vec<HostId>,
    pub(crate) lanes: &'static [Lane],
    /// `None` lets nothing through.
    pub(crate) delay: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Fate {
    Blocked,
    Lost,
    Arrives(Duration),
    Straggles(Duration),
    ArrivesTwice(Duration, Duration),
}

impl Network {
    pub(crate) fn fate(&self, from: HostId, to: HostId, lane: Lane, dice: &mut Dice) -> Fate {
        let weather = self.weather;
        let mut delay = weather.latency / 8 + dice.up_to(weather.latency);
        for obstacle in self.obstacles.iter().filter(|obstacle| obstacle.hinders(from, to, lane)) {
            let Some(longest) = obstacle.delay else { return Fate::Blocked };
            delay += dice.up_to(longest);
        }
        if dice.one_in(weather.loss) {
            Fate::Lost
        } else if dice.one_in(weather.straggling) {
            Fate::Straggles(delay + dice.any_scale(weather.straggle))
        } else if dice.one_in(weather.duplication) {
            Fate::ArrivesTwice(delay, delay + dice.any_scale(weather.straggle))
        } else {
            Fate::Arrives(delay)
        }
    }

    pub(crate) fn clear(&mut self, name: u64) {
        self.obstacles.retain(|obstacle| obstacle.name != name);
    }

    /// From now on every message arrives, once and soon.
    pub(crate) fn calm(&mut self) {
        *self = Self {
            weather: Weather { latency: self.weather.latency, ..Weather::default() },
            obstacles: vec![],
        };
    }
}

impl Obstacle {
    fn hinders(&self, from: HostId, to: HostId, lane: Lane) -> bool {
        from != to && self.lanes.contains(&lane) && self.from.contains(&from) && self.to.contains(&to)
    }
}

//! What a world is made of, before anything happens in it.

use std::time::Duration;

use paddock_membership::Settings;

use crate::dice::Dice;
use crate::features::{Feature, Features};
use crate::guest::Sectors;
use crate::network::Weather;

pub(crate) const AMPLE_BYTES: u64 = 1 << 40;

#[derive(Clone, Debug)]
pub(crate) struct Setup {
    pub(crate) nodes: usize,
    /// Nodes take these in turn. With none, each node is a zone of its own.
    pub(crate) zones: usize,
    pub(crate) gateways: usize,
    pub(crate) settings: Settings,
    pub(crate) tunings: Tunings,
    pub(crate) weather: Weather,
    /// The longest that a device takes, and that one thread takes to wake another.
    pub(crate) disk_delay: Duration,
    pub(crate) hop: Duration,
    pub(crate) tiny_stores: bool,
    pub(crate) capacity_bytes: u64,
    /// Nodes take these in turn, as multiples of that.
    pub(crate) sizes: &'static [u64],
    /// Whether messages pass through their encodings.
    pub(crate) encode: bool,
    pub(crate) sectors: Sectors,
    /// One acknowledgement in so many is audited at once.
    pub(crate) audit_gap: u32,
}

/// The bounds and timers of the cores.
#[derive(Clone, Debug, Default)]
pub struct Tunings {
    pub group: paddock_consensus::Tuning,
    pub replica: paddock_replica::Tuning,
    pub gateway: paddock_gateway::Tuning,
}

impl Default for Setup {
    /// Production settings on a quick, sound network, with every check at its strictest.
    fn default() -> Self {
        Self {
            nodes: 3,
            zones: 3,
            gateways: 1,
            settings: Settings::default(),
            tunings: Tunings::default(),
            weather: Weather { latency: Duration::from_micros(200), ..Weather::default() },
            disk_delay: Duration::from_micros(200),
            hop: Duration::from_micros(50),
            tiny_stores: false,
            capacity_bytes: AMPLE_BYTES,
            sizes: &[1],
            encode: true,
            sectors: Sectors::whole_blocks(),
            audit_gap: 1,
        }
    }
}

impl Setup {
    pub(crate) fn draw(dice: &mut Dice, features: &Features) -> Self {
        let mut setup = Self::draw_plain(dice);
        if features.has(Feature::Duel) {
            // Enough voters that events are still ordered while two replicas hear nothing.
            (setup.nodes, setup.zones, setup.gateways) = (dice.pick(&[4, 5, 5]), 0, 2);
        }
        if features.has(Feature::SmallScheduler) {
            setup.tunings.crowd(dice, setup.settings.lease);
        }
        if features.has(Feature::Streams) {
            setup.widen();
        }
        if features.has(Feature::SmallStores) {
            setup.cramp(dice, features.has(Feature::Streams));
        }
        setup
    }

    fn draw_plain(dice: &mut Dice) -> Self {
        let lease = Duration::from_millis(dice.pick(&[500, 1000, 1000, 2000]));
        let nodes =
            if dice.one_in(50) { 10 + dice.below(8) } else { dice.pick(&[3, 3, 4, 4, 4, 5, 5, 6, 7]) };
        let weather = Weather {
            latency: lease / dice.pick(&[5000, 1000, 200, 50]),
            loss: dice.pick(&[0, 0, 0, 200, 30, 8]),
            duplication: dice.pick(&[0, 0, 100, 10]),
            straggling: dice.pick(&[0, 0, 100, 10]),
            straggle: lease * dice.pick(&[1, 4]),
        };
        Self {
            nodes,
            zones: dice.pick(&[0, 3, 3, 4]),
            gateways: dice.pick(&[0, 1, 2, 2]),
            settings: Settings {
                lease,
                grace: lease * dice.pick(&[1, 3, 3, 12]),
                hold: lease * dice.pick(&[1, 1, 2, 4, 8]) / 2,
                ..Settings::default()
            },
            tunings: Tunings::draw(dice, lease),
            weather,
            disk_delay: lease / dice.pick(&[u32::MAX, 2000, 200, 40]),
            hop: lease / dice.pick(&[u32::MAX, u32::MAX, 2000, 100]),
            tiny_stores: !dice.one_in(4),
            capacity_bytes: AMPLE_BYTES,
            sizes: &[1],
            encode: dice.one_in(4),
            sectors: Sectors::draw(dice),
            audit_gap: dice.pick(&[0, 100, 100, 20]),
        }
    }

    /// Lifts the bounds under which whole objects would take too long.
    fn widen(&mut self) {
        let Tunings { replica, gateway, .. } = &mut self.tunings;
        (replica.page_blocks, replica.busy_bytes_per_second) = (128, 96 << 20);
        (replica.hold_bytes, gateway.window_bytes) = (64 << 20, 32 << 20);
        self.sectors = Sectors::whole_blocks();
    }

    /// Makes the stores too small for most loads, and mostly unequal.
    fn cramp(&mut self, dice: &mut Dice, has_streams: bool) {
        // A stream fills a store only if its writes fit, and it overwrites only if most of its object does.
        let kibibytes = if has_streams { [2048, 4096, 4608, 6144, 9216] } else { [16, 32, 64, 128, 256] };
        self.capacity_bytes = dice.pick(&kibibytes) << 10;
        self.sizes = dice.pick::<&[u64]>(&[&[1], &[1, 1, 64], &[1, 64, 64], &[1, 2, 4], &[2, 1, 1, 3]]);
    }
}

impl Tunings {
    pub(crate) fn crowd(&mut self, dice: &mut Dice, lease: Duration) {
        self.gateway.fairness = paddock_gateway::Fairness {
            window: dice.pick(&[2, 2, 4, 12]),
            spare: dice.pick(&[1, 8, 64]),
            crowd: dice.pick(&[1, 4, 32]),
            period: lease / 10,
            first_savings: dice.pick(&[0, 16]),
            most_savings: dice.pick(&[0, 0, 16]),
            grace: 64,
            quiet_memory: lease,
            slice_blocks: dice.pick(&[1, 4, 16]),
            ..paddock_gateway::Fairness::default()
        };
    }

    /// Timers in step with the lease, and bounds so small that a few blocks reach them.
    fn draw(dice: &mut Dice, lease: Duration) -> Self {
        let gateway = paddock_gateway::Tuning {
            hedge_max: lease / 25,
            avoid_max: lease,
            silence: lease / dice.pick(&[4, 20]),
            retry: lease / dice.pick(&[10, 40]),
            resend: lease / dice.pick(&[4, 20]),
            forget: lease * 2,
            window_bytes: dice.pick(&[8 << 10, 64 << 10, 32 << 20]),
            hint_min: lease / dice.pick(&[1, 4, 20]),
            hint_calm: lease / 5,
            hint_max: lease * 2,
            patience: lease / 10,
            repropose: lease / 2,
            ..Default::default()
        };
        let replica = paddock_replica::Tuning {
            hold: lease / dice.pick(&[2, 10]),
            hold_bytes: dice.pick(&[16 << 10, 64 << 20, 64 << 20]),
            promise: lease * 2,
            survey_objects: dice.pick(&[1, 3, 256]),
            summary_parts: dice.pick(&[2, 3, 48]),
            page_blocks: dice.pick(&[1, 4, 32]),
            passes: dice.pick(&[1, 2, 8]),
            steps_per_pass: dice.pick(&[1, 2, 8]),
            late: lease / dice.pick(&[10, 50]),
            retry: lease / dice.pick(&[5, 20]),
            resend: lease / dice.pick(&[1, 3]),
            busy_bytes_per_second: dice.pick(&[1 << 20, 96 << 20]),
            notice_delay: lease / dice.pick(&[4, 100]),
            anti_entropy_step: lease / 2,
            anti_entropy_rest: lease * dice.pick(&[2, 8]),
            scrub_rest: lease * dice.pick(&[5, 1000, 1000]),
            reclaim_delay: lease / dice.pick(&[1, 10]),
            ..Default::default()
        };
        let balancer = paddock_membership::Tuning {
            tick: lease / 4,
            pace: lease / dice.pick(&[2, 20]),
            settle: lease / dice.pick(&[2, 20]),
            settle_at_most: lease * 2,
            watermark_interval: lease / dice.pick(&[1, 4]),
            moves_into_node: dice.pick(&[1, 3, 128]),
            moves_in_all: dice.pick(&[4, 4096]),
            slice: dice.pick(&[3, 4096]),
        };
        let group = paddock_consensus::Tuning {
            log_entries: dice.pick(&[4, 16, 8192]),
            log_bytes: dice.pick(&[2 << 10, 2 << 20]),
            batch_bytes: dice.pick(&[400, 256 << 10]),
            history_epochs: dice.pick(&[4, 4096]),
            epoch_gap: lease / dice.pick(&[10, 100]),
            join_gap: lease / 10,
            pledge: lease / 4,
            balancer,
            ..paddock_consensus::Tuning::default()
        };
        Self { group, replica, gateway }
    }
}

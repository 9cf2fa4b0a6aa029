//! The pairs of faults.

use std::time::{Duration, Instant};

use paddock_admin_types::{Node, Status};
use paddock_dev::Partition;

use crate::system::{Action, Member, Paddock, Replicated, Role, System, addresses, names};
use crate::trace::Recorder;
use crate::{Error, interrupt};

/// The second host dies after this long, even if the first is not covered.
const LONGEST_WAIT_FOR_COVER: Duration = Duration::from_secs(15);
const FLAPS: usize = 4;
/// How long both hosts of a flapping pair are up between two turns.
const BETWEEN_FLAPS: Duration = Duration::from_millis(300);
const LOST_PERCENT: u8 = 5;
const DARK: Duration = Duration::from_secs(1);
/// How long two whole copies wait for the third host, as in the documents' example.
const ACCEPT_AFTER: &str = "30s";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Trial {
    /// Nothing fails
    Calm,
    /// A host dies, and another once stand-ins cover the first
    Host,
    /// The same with a whole zone first
    Zone,
    /// A zone is reserved and rebooted, and a host dies meanwhile
    Wave,
    /// Two hosts lose their links in turn
    Flap,
    /// A host loses 5% of its packets each way, while another reboots with no reservation
    Loss,
    /// Every host loses power, and one in a hundred never returns. This must be the last trial
    Blackout,
}

struct Stage<'a> {
    paddock: &'a Paddock,
    members: Vec<Member>,
}

impl Trial {
    /// Returns the time to cover, if the trial measures that. In a blackout that is the time from the last start until no
    /// slot is stalled.
    pub(super) fn play(
        self,
        paddock: &Paddock,
        away: Duration,
        recorder: &mut Recorder<'_>,
    ) -> Result<Option<Duration>, Error> {
        let stage = Stage { paddock, members: paddock.members()? };
        let [zone, other_zone] = ["z3", "z2"].map(|name| stage.zone(name));
        let [first, second] = [&zone, &other_zone].map(|it| &it[it.len() - 1..]);
        match self {
            Self::Calm => interrupt::sleep(away)?,
            Self::Host => return stage.die_in_turn(first, second, away, recorder).map(Some),
            Self::Zone => return stage.die_in_turn(&zone, second, away, recorder).map(Some),
            Self::Wave => stage.die_in_wave(&zone, second, away, recorder)?,
            Self::Blackout => return stage.black_out(&zone, away, recorder).map(Some),
            Self::Flap => {
                for node in [first, second].into_iter().cycle().take(FLAPS) {
                    recorder.annotate("a link fails");
                    let cut = paddock.cut_off(node)?;
                    interrupt::sleep(away)?;
                    drop(cut);
                    interrupt::sleep(BETWEEN_FLAPS)?;
                }
            }
            Self::Loss => {
                recorder.annotate("the loss begins");
                let _loss =
                    Partition::lossy(&addresses(second), &paddock.addresses_but(second)?, LOST_PERCENT)?;
                interrupt::sleep(away / 4)?;
                recorder.annotate("a host stops");
                paddock.apply(Action::Stop, first)?;
                interrupt::sleep(away)?;
                recorder.annotate("it starts");
                paddock.apply(Action::Start, first)?;
                paddock.await_catch_up(first)?;
            }
        }
        Ok(None)
    }
}

impl Stage<'_> {
    fn die_in_turn(
        &self,
        first: &[Member],
        second: &[Member],
        away: Duration,
        recorder: &mut Recorder<'_>,
    ) -> Result<Duration, Error> {
        let client = self.paddock.admin()?;
        let is_covered = |all: Vec<Node>| {
            let dead = all.iter().filter(|it| first.iter().any(|node| node.name == it.name));
            all.iter().map(|it| it.stand_in_slots).sum::<usize>() >= dead.map(|it| it.slots as usize).sum()
        };
        recorder.annotate("the first death");
        let began = Instant::now();
        let first = self.paddock.kill_silently(first)?;
        interrupt::until("stand-ins cover the hosts", || {
            Ok(client.nodes().is_ok_and(is_covered) || began.elapsed() > LONGEST_WAIT_FOR_COVER)
        })?;
        let cover = began.elapsed();
        recorder.annotate("the second death");
        let second = self.paddock.kill_silently(second)?;
        interrupt::sleep(away)?;
        recorder.annotate("they start");
        self.paddock.revive(first)?;
        self.paddock.revive(second).map(|()| cover)
    }

    fn die_in_wave(
        &self,
        wave: &[Member],
        victim: &[Member],
        away: Duration,
        recorder: &mut Recorder<'_>,
    ) -> Result<(), Error> {
        let list = names(wave).join(" ");
        recorder.annotate("begin");
        self.paddock.run(&format!("maintenance begin {list}"))?;
        recorder.annotate("the zone stops");
        self.paddock.apply(Action::Stop, wave)?;
        interrupt::sleep(away / 2)?;
        recorder.annotate("a host dies");
        let dead = self.paddock.kill_silently(victim)?;
        interrupt::sleep(away)?;
        recorder.annotate("the zone starts");
        self.paddock.apply(Action::Start, wave)?;
        self.paddock.await_catch_up(wave)?;
        self.paddock.run(&format!("maintenance end {list}"))?;
        recorder.annotate("the host starts");
        self.paddock.revive(dead)
    }

    fn black_out(
        &self,
        zone: &[Member],
        away: Duration,
        recorder: &mut Recorder<'_>,
    ) -> Result<Duration, Error> {
        self.paddock.run(&format!("recovery whole-copies accept --after {ACCEPT_AFTER}"))?;
        // They are of one zone, so that every disk keeps two copies.
        let nodes = self.members.iter().filter(|it| matches!(it.role, Role::Node { .. })).count();
        let dead = &zone[zone.len().saturating_sub(nodes.div_ceil(100))..];
        let _silence = self.paddock.cut_off(dead)?;
        recorder.annotate("the power fails");
        self.paddock.cluster().power_off(&names(&self.members))?;
        interrupt::sleep(DARK)?;
        let mut others = self.members.clone();
        others.retain(|it| dead.iter().all(|dead| dead.name != it.name));
        self.paddock.apply(Action::Start, &others)?;
        recorder.annotate("the last start");
        let (began, client) = (Instant::now(), self.paddock.admin()?);
        interrupt::until("no slot is stalled", || {
            let is_served = |it: Status| it.nodes.away == dead.len() && it.slots.stalled == 0;
            Ok(client.status().is_ok_and(is_served))
        })?;
        let served = began.elapsed();
        recorder.annotate("every slot serves");
        interrupt::sleep(away)?;
        self.paddock.run("recovery grace 10s").map(|()| served)
    }

    fn zone(&self, name: &str) -> Vec<Member> {
        self.members.iter().filter(|it| it.role == Role::Node { zone: name.into() }).cloned().collect()
    }
}

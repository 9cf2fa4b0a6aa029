//! What the web page draws over time: the guests' I/O beside the cluster's events, of all disks or of one.

use std::collections::BTreeMap;

use paddock_admin_types::{BusyDisk, Disk};
use paddock_daemon::unix_time;
use paddock_figures::{DISK_FIGURES, Order, Query, Sample, Series, Shard, Span, Subject};
use paddock_membership::{self as membership, MemberState, View};
use serde::{Deserialize, Serialize};

use super::cluster::{Cluster, Freshness};
use super::events::{self, Event};
use super::{ApiError, disks, top};

const MAX_EVENTS: usize = 300;
const NEIGHBOURS: usize = 5;
/// A shard has other hosts too, whose disks may all be busier.
const NEIGHBOURS_ASKED: usize = 4096;

#[derive(Deserialize)]
pub(crate) struct HistoryQuery {
    #[serde(default)]
    span: Span,
    disk: Option<String>,
}

#[derive(Default, Serialize)]
pub(crate) struct History {
    step_seconds: u64,
    /// The oldest first.
    steps: Vec<Step>,
    events: Vec<Event>,
    /// `None` too if the disk that was asked for does not exist.
    disk: Option<DiskPage>,
}

#[derive(Serialize)]
struct Step {
    /// When it began, in seconds since 1970.
    time: u64,
    /// `None` if nothing is known.
    io: Option<Io>,
}

/// Counts are for each second, and times are in seconds.
#[derive(Serialize)]
struct Io {
    reads: f64,
    writes: f64,
    read_bytes: f64,
    written_bytes: f64,
    mean: Option<f64>,
    longest: Option<f64>,
    /// The share of the step in which requests were held back by the disk's limits.
    limited: f64,
}

#[derive(Serialize)]
struct DiskPage {
    #[serde(flatten)]
    disk: Disk,
    replicas: Vec<Replica>,
    /// The busiest other disks of its host.
    neighbours: Vec<BusyDisk>,
}

/// A host that has copies of the disk.
#[derive(Serialize)]
struct Replica {
    name: String,
    zone: String,
    slots: usize,
    /// In how many of those it stands in for another.
    standing_in: usize,
    is_up: bool,
}

impl Cluster {
    /// Goes by what this node knows, and so adds nothing to the log.
    pub(crate) async fn history(
        &self,
        HistoryQuery { span, disk }: HistoryQuery,
    ) -> Result<History, ApiError> {
        let view = self.report(Freshness { last_known: true }).await?.view;
        let Ok(disk) = disk.map(|name| disks::find_disk(&view, &name)).transpose() else {
            return Ok(History::default());
        };
        let subject = |shard| disk.map_or(Subject::Shard(shard), |disk| Subject::Disk(disk.id));
        let series =
            if view.has(DISK_FIGURES) { self.handle.survey_history(subject, span).await } else { Vec::new() };
        let steps = steps_of(&series, span, unix_time());
        let mut events = events::since(steps[0].time, &self.handle, &self.handle.epochs().await?);
        events.truncate(MAX_EVENTS);
        let disk = match disk {
            Some(disk) => Some(self.disk_page(&view, disk).await),
            None => None,
        };
        Ok(History { step_seconds: span.step_seconds(), steps, events, disk })
    }

    async fn disk_page(&self, view: &View, disk: &membership::Disk) -> DiskPage {
        let described = disks::describe(view, disk, &self.used_by([disk]).await);
        let shards = disk.attached_to().filter(|_| view.has(DISK_FIGURES)).map(Shard::of);
        let query = Query { first: Some((Order::Load, NEIGHBOURS_ASKED)), ..Query::default() };
        let mut page = self.handle.survey_figures(shards.into_iter().collect(), &query).await;
        page.disks.retain(|(host, it)| Some(*host) == disk.attached_to() && it.disk != disk.id);
        page.disks.truncate(NEIGHBOURS);
        DiskPage {
            disk: described,
            replicas: replicas_of(view, disk),
            neighbours: top::describe_all(view, page),
        }
    }
}

/// The sum of the series, up to `now`.
fn steps_of(series: &[Series], span: Span, now: u64) -> Vec<Step> {
    let length = span.step_seconds();
    // A short step's rates would be far off while its posts are still to come.
    let last = now.saturating_sub(Span::Minutes.step_seconds()) / length;
    let step = |number: u64| {
        let (time, sum) =
            (number * length, series.iter().filter_map(|it| it.at(number)).reduce(Sample::plus));
        Step { time, io: sum.map(|sum| Io::of(sum, (now - time).min(length) as f64)) }
    };
    ((last + 1).saturating_sub(span.steps())..=last).map(step).collect()
}

impl Io {
    fn of(sum: Sample, seconds: f64) -> Self {
        let (operations, in_seconds) = (sum.reads.saturating_add(sum.writes), |micros| micros as f64 / 1e6);
        Self {
            reads: sum.reads as f64 / seconds,
            writes: sum.writes as f64 / seconds,
            read_bytes: sum.read_bytes as f64 / seconds,
            written_bytes: sum.written_bytes as f64 / seconds,
            mean: sum.micros.checked_div(operations).filter(|&it| it > 0).map(in_seconds),
            longest: Some(sum.longest_micros).filter(|&it| it > 0).map(in_seconds),
            limited: (in_seconds(sum.limited_micros) / seconds).min(1.0),
        }
    }
}

fn replicas_of(view: &View, disk: &membership::Disk) -> Vec<Replica> {
    let mut hosts = BTreeMap::new();
    for seat in disk.slots().into_iter().filter_map(|slot| view.slot(slot)).flat_map(|slot| slot.seats) {
        for (drive, stands_in) in
            [(seat.drive, false)].into_iter().chain(seat.stand_in.map(|_| (seat.occupant(), true)))
        {
            let Some(member) = view.member(drive.host()) else { continue };
            let replica = hosts.entry(membership::words::natural(&member.name)).or_insert_with(|| Replica {
                name: member.name.clone(),
                zone: member.zone.to_string(),
                slots: 0,
                standing_in: 0,
                is_up: true,
            });
            replica.slots += 1;
            replica.standing_in += usize::from(stands_in);
            replica.is_up &= view.drive(drive).is_some_and(|it| it.state == MemberState::Up);
        }
    }
    hosts.into_values().collect()
}

//! The bytes that disks and snapshots use, and the metrics of each disk.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use paddock_daemon::{Exposition, Usage, encode_disk_metrics, escape_label};
use paddock_figures::{DISK_FIGURES, Figures, Query, Shard};
use paddock_membership::{Disk, Snapshot, View};
use paddock_types::{DiskId, GatewayId, LayerId};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use serde::Deserialize;
use tokio::sync::Mutex;
use utoipa::IntoParams;

use super::ApiError;
use super::cluster::{Cluster, Freshness, run_blocking};

/// Up to this many disks are counted afresh. For more, all are, and the count is kept.
const MAX_COUNTED_AFRESH: usize = 500;
const MAX_AGE: Duration = Duration::from_secs(45);

/// This node's last count of all disks, and when it began.
pub(super) type LastCount = Mutex<Option<(Instant, Used)>>;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WithUsage {
    // Off by default, because it asks other nodes, and waits for one that has just fallen silent. It gains the used
    // bytes. Use it where those are shown or billed. See journal/used-bytes.md.
    /// Fill in `used_bytes`, which is then at most a minute old.
    #[serde(default)]
    pub(super) usage: bool,
}

/// A count, and the view whose layers it names.
#[derive(Clone, Debug, Default)]
pub(super) struct Used(Option<Arc<(Usage, Arc<View>)>>);

impl Cluster {
    pub(super) async fn used_by<'a>(&self, disks: impl IntoIterator<Item = &'a Disk>) -> Used {
        let disks = Vec::from_iter(disks.into_iter().take(MAX_COUNTED_AFRESH + 1));
        if disks.is_empty() {
            return Used::default();
        } else if disks.len() <= MAX_COUNTED_AFRESH {
            let slots = disks.into_iter().flat_map(Disk::slots).collect();
            return self.count(|_| slots).await;
        }
        let mut last = self.last_count.lock().await;
        if let Some((_, used)) = last.as_ref().filter(|(began, _)| began.elapsed() < MAX_AGE) {
            return used.clone();
        }
        let count = (Instant::now(), self.count(|view| view.slots().map(|(slot, _)| slot).collect()).await);
        last.insert(count).1.clone()
    }

    async fn count(
        &self,
        slots: impl FnOnce(&View) -> BTreeSet<paddock_types::SlotId> + Send + 'static,
    ) -> Used {
        let (handle, view) = (self.handle.clone(), self.handle.view());
        run_blocking(move || Used(Some(Arc::new((handle.count_usage(&view, slots(&view)), view))))).await
    }
}

impl Used {
    /// With its snapshots. `None` if nothing was counted, or not all of this disk.
    pub(super) fn by_disk(&self, disk: &Disk) -> Option<u64> {
        self.sum(disk, |then| then.history.sealed.iter().copied().chain([then.top]).collect())
    }

    pub(super) fn by_snapshot(&self, disk: &Disk, snapshot: &Snapshot) -> Option<u64> {
        self.sum(disk, |then| then.history.snapshot(snapshot.id).map(|it| it.layer).into_iter().collect())
    }

    /// `layers` gets the disk as it was at the count. What was made since had no data then.
    fn sum(&self, disk: &Disk, layers: impl FnOnce(&Disk) -> Vec<LayerId>) -> Option<u64> {
        let (usage, view) = self.0.as_deref()?;
        let is_whole =
            usage.uncounted.is_empty() || disk.slots().iter().all(|it| !usage.uncounted.contains(it));
        let layers = view.disk(disk.id).map(layers).unwrap_or_default();
        is_whole.then(|| layers.iter().filter_map(|layer| usage.bytes.get(layer)).sum())
    }
}

/// Show each disk's size and used bytes, and its figures, as Prometheus metrics
#[utoipa::path(
    get, path = "/disk-metrics", operation_id = "show_disk_metrics",
    responses((status = OK, body = String, content_type = "text/plain"))
)]
pub(super) async fn metrics(State(cluster): State<Cluster>) -> Result<impl IntoResponse, ApiError> {
    let view = cluster.view().await?;
    let used = cluster.used_by(Vec::from_iter(view.disks())).await;
    let query = Query { project: cluster.scope().project, ..Query::default() };
    let shards = Shard::all().filter(|_| view.has(DISK_FIGURES)).collect();
    let figures = cluster.handle.survey_figures(shards, &query).await.disks;
    let report = cluster.report(Freshness { last_known: true }).await?;
    // A migrating disk, or one whose snapshot is read, has several gateways.
    let mut rates = BTreeMap::<DiskId, u64>::new();
    let mut add =
        |disk, rate| _ = rates.entry(disk).and_modify(|sum| *sum = sum.saturating_add(rate)).or_insert(rate);
    if view.has(DISK_FIGURES) {
        figures.iter().for_each(|(_, it)| add(it.disk, it.per_minute.both().operations.div_ceil(60)));
    } else {
        super::recent_traffic(&report)
            .flat_map(|(_, it)| it.busiest.iter())
            .for_each(|(disk, rate)| add(disk, rate.into()));
    }
    let page = run_blocking(move || {
        let (mut registry, mut page) = (Registry::with_prefix("paddock"), String::new());
        registry.register_collector(Box::new(DiskMetrics { view, used, rates, figures }));
        prometheus_text::encode(&mut page, &registry).expect("a string takes any text");
        page
    });
    Ok(([(CONTENT_TYPE, Exposition::CONTENT_TYPE)], page.await))
}

#[derive(Debug)]
struct DiskMetrics {
    view: Arc<View>,
    used: Used,
    rates: BTreeMap<DiskId, u64>,
    figures: Vec<(GatewayId, Figures)>,
}

impl Collector for DiskMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let mut gauges = |name, help, value: &dyn Fn(&Disk) -> Option<u64>| {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            let disks = self.view.disks().filter(|disk| !disk.is_removed());
            disks.filter_map(|disk| Some((disk, value(disk)?))).try_for_each(|(disk, value)| {
                let project = escape_label(disk.project().unwrap_or_default());
                family.encode_family(&[("disk", &*disk.name), ("project", &project)])?.encode_gauge(&value)
            })
        };
        gauges("disk_size_bytes", "The size that the guest sees", &|disk| Some(disk.size))?;
        gauges("disk_used_bytes", "One copy of the data of the disk and its snapshots", &|disk| {
            self.used.by_disk(disk)
        })?;
        gauges("disk_operations_per_second", "Over the last seconds", &|disk| {
            self.rates.get(&disk.id).copied()
        })?;
        let series = self.figures.iter().filter_map(|&(host, figures)| {
            let (disk, host) = (self.view.listed_disk(figures.disk)?, self.view.gateway(host)?);
            Some(([&*disk.name, disk.project().unwrap_or_default(), &host.name], figures))
        });
        encode_disk_metrics(&mut encoder, &Vec::from_iter(series))
    }
}

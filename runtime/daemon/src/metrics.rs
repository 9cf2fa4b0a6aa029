//! Serves Prometheus metrics over plain HTTP. Their values are read from the process's state at each scrape.
//!
//! On a node, the same port serves the web page.

use std::convert::Infallible;
use std::fmt;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http_body_util::Full;
use hyper::Response;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use paddock_event_loop::Exposition;
use paddock_event_loop::escape_label;
use paddock_membership::{MemberState, Service, StoreReport, View};
use paddock_process::{Condition, DriveStatus};
use paddock_replica::{Counters, ResyncBytes};
use paddock_types::Utilization;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::DaemonError;
use crate::drives::{Drives, Totals};
use crate::shared::Shared;
use crate::web_pages::Origin;

const MAX_SCRAPES: usize = 64;
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) fn registry(shared: Weak<Shared>) -> Registry {
    let mut registry = Registry::with_prefix("paddock");
    registry.register(
        "build",
        "The running program",
        Info::new(vec![("version", env!("CARGO_PKG_VERSION"))]),
    );
    registry.register_collector(Box::new(ProcessCollector(shared)));
    registry
}

async fn listen(address: SocketAddr, shared: &Shared) -> Result<TcpListener, DaemonError> {
    let listen = async {
        if shared.metrics_listener.get().is_none() {
            _ = shared.metrics_listener.set(TcpListener::bind(address).await?.into_std()?);
        }
        TcpListener::from_std(shared.metrics_listener.get().expect("it was just set").try_clone()?)
    };
    listen.await.map_err(|source| DaemonError::Metrics { address, source })
}

/// The port needs no credential, so each connection is limited to one request, a small buffer and a short time.
pub(crate) async fn serve(address: SocketAddr, shared: Arc<Shared>) {
    let listener = shared.obtain(Service::Metrics, || listen(address, &shared)).await;
    let scrapes = Arc::new(Semaphore::new(MAX_SCRAPES));
    while let Ok(permit) = Arc::clone(&scrapes).acquire_owned().await {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (shared, origin) = (Arc::clone(&shared), Origin::of(&stream, peer));
        tokio::spawn(async move {
            let service =
                service_fn(|request| answer(&shared, hyper::Request::into_parts(request).0, origin));
            let connection = http1::Builder::new()
                .keep_alive(false)
                .max_buf_size(16 << 10)
                .serve_connection(TokioIo::new(stream), service);
            _ = timeout(SCRAPE_TIMEOUT, connection).await;
            drop(permit);
        });
    }
}

async fn answer(
    shared: &Shared,
    request: Parts,
    origin: Origin,
) -> Result<Response<Full<Bytes>>, Infallible> {
    let response = match shared.pages.get() {
        _ if request.uri.path() == "/metrics" => scrape(shared),
        Some(pages) => pages(request, origin).await,
        None => {
            let mut response = Response::new("only /metrics is served here\n".into());
            *response.status_mut() = hyper::StatusCode::NOT_FOUND;
            response
        }
    };
    Ok(response.map(Full::new))
}

pub(crate) fn as_text(shared: &Shared) -> String {
    let mut text = String::new();
    prometheus_text::encode(&mut text, &shared.metrics.lock().expect("a panic ends the process"))
        .expect("a string takes any text");
    text
}

fn scrape(shared: &Shared) -> Response<Bytes> {
    let mut response = Response::new(as_text(shared).into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(Exposition::CONTENT_TYPE));
    response
}

#[derive(Debug)]
struct ProcessCollector(Weak<Shared>);

impl Collector for ProcessCollector {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Some(shared) = self.0.upgrade() else { return Ok(()) };
        let mut out = Exposition(encoder);
        let expires = shared
            .plane
            .endpoint
            .identity()
            .expires
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default();
        out.gauge(
            "credential_expiry_timestamp_seconds",
            "When this process's credential expires",
            expires.as_secs(),
        )?;
        let help = "Lines that the log's reader did not take in time, or that could not be written";
        out.counter("dropped_log_lines", help, crate::logging::dropped_lines())?;
        let down = shared.services_down.all();
        let down = Service::ALL.map(|service| (service.key(), u64::from(down.contains(service))));
        out.gauges(
            "service_down",
            "Whether the process cannot provide what this key of its configuration asks for",
            "key",
            down,
        )?;
        encode_cluster(&mut out, shared.plane.views.latest().as_deref())?;
        let Some(drives) = &shared.drives else { return Ok(()) };
        let lease = drives.lease() - shared.plane.clock.now();
        out.gauge(
            "lease_remaining_seconds",
            "How much longer the node may serve without hearing from the grantors",
            lease.as_secs_f64(),
        )?;
        let Totals { counters, timings } = drives.totals();
        let timings = timings.by_kind().map(|(kind, it)| (kind, it.total(), it.buckets()));
        let help = "Time from handing any of the drives an operation to seeing it end";
        out.histograms("device_operation_seconds", help, "kind", timings)?;
        let statuses = drives.statuses(shared.plane.clock.now());
        encode_stores(&mut out, &Vec::from_iter(statuses.iter().filter_map(current_report)))?;
        encode_drives(&mut out, &shared, drives)?;
        encode_counters(&mut out, counters)
    }
}

/// Each drive's series have names of their own, so that summing one of the node's never counts anything twice.
fn encode_drives(out: &mut Exposition<'_>, shared: &Shared, drives: &Drives) -> fmt::Result {
    let (view, now) = (shared.plane.views.latest(), shared.plane.clock.now());
    let drives = Vec::from_iter(drives.all().iter().map(|drive| {
        let mut totals = Totals::default();
        drive.add_to(&mut totals);
        (drive.status(now), totals.timings)
    }));
    let name = |drive: &DriveStatus| format!("{}/{}", shared.plane.name, drive.id.number());
    let help = "Whether the drive has failed, hangs or is missing";
    let mut failed = out.0.encode_descriptor("drive_failed", help, None, MetricType::Gauge)?;
    for (drive, _) in &drives {
        let is_failed =
            !matches!(drive.condition, Condition::Opening | Condition::Erasing | Condition::Serving { .. })
                || view.as_ref().and_then(|view| view.drive(drive.id)).is_some_and(|it| it.is_failed());
        let labels = [
            ("drive", name(drive)),
            ("path", escape_label(&drive.info.path)),
            ("serial", escape_label(&drive.info.serial)),
        ];
        failed.encode_family(&labels)?.encode_gauge(&u64::from(is_failed))?;
    }
    let stores = || drives.iter().filter_map(|(drive, _)| Some((name(drive), current_report(drive)?)));
    out.gauges(
        "drive_used_bytes",
        "Space holding data",
        "drive",
        stores().map(|(name, it)| (name, it.used_bytes)),
    )?;
    let capacities = stores().map(|(name, it)| (name, it.capacity_bytes));
    out.gauges("drive_capacity_bytes", "The most data that the drive holds", "drive", capacities)?;
    let paces = || stores().map(|(name, it)| (name, it.pace.unwrap_or_default()));
    let help = "The mean time of a guest's read or write in the store, over ten seconds";
    out.gauges(
        "drive_latency_seconds",
        help,
        "drive",
        paces().map(|(name, it)| (name, f64::from(it.latency_micros) / 1e6)),
    )?;
    let rates = paces().map(|(name, it)| (name, u64::from(it.requests_per_second)));
    out.gauges("drive_requests_per_second", "Guests' reads and writes, over ten seconds", "drive", rates)?;
    let writes = drives.iter().map(|(drive, it)| (name(drive), it.writes().total(), it.writes().buckets()));
    out.histograms(
        "drive_write_seconds",
        "Time from handing the drive a write to seeing it end",
        "drive",
        writes,
    )
}

fn current_report(drive: &DriveStatus) -> Option<StoreReport> {
    drive.report.filter(|_| matches!(drive.condition, Condition::Serving { .. }))
}

fn encode_cluster(out: &mut Exposition<'_>, view: Option<&View>) -> fmt::Result {
    let read = |number: fn(&View) -> u64| view.map_or(0, number);
    out.gauge("epoch", "The installed epoch", read(|view| view.epoch().0))?;
    out.gauge("position", "The last installed entry of the event log", read(|view| view.position().0))?;
    out.gauge("format", "The format that the cluster uses", read(|view| view.format().0.into()))?;
    let states = [
        ("up", MemberState::Up),
        ("catching_up", MemberState::CatchingUp),
        ("away", MemberState::Away),
        ("out", MemberState::Out),
    ];
    let members = || view.into_iter().flat_map(|view| view.members());
    let count = |(label, state)| (label, members().filter(|(_, it)| it.state == state).count() as u64);
    out.gauges("nodes", "Members by state, in the installed epoch", "state", states.map(count))
}

fn encode_stores(out: &mut Exposition<'_>, stores: &[StoreReport]) -> fmt::Result {
    let sum = |of: fn(&StoreReport) -> u64| stores.iter().map(of).sum::<u64>();
    out.gauge("store_used_bytes", "Space holding data, on all drives", sum(|it| it.used_bytes))?;
    out.gauge("store_capacity_bytes", "The most data that all drives hold", sum(|it| it.capacity_bytes))?;
    let mut fill = Utilization::default().limits().map(|(limit, _)| (limit, 0));
    for store in stores {
        for ((_, highest), (_, percent)) in fill.iter_mut().zip(store.utilization.limits()) {
            *highest = u64::from(percent).max(*highest);
        }
    }
    out.gauges("store_utilization_percent", "How close the fullest store is to each limit", "limit", fill)?;
    out.gauge(
        "slots_behind",
        "Slots in which the node knows that it lacks writes",
        sum(|it| it.slots_behind.into()),
    )
}

fn encode_counters(out: &mut Exposition<'_>, counters: Counters) -> fmt::Result {
    let Counters { reads, snapshot_reads, writes, stale_epoch_refusals, damaged_blocks, .. } = counters;
    out.counter("replica_reads", "Reads served to gateways", reads)?;
    out.counter("replica_snapshot_reads", "Reads served of snapshots and of clones' images", snapshot_reads)?;
    out.counter("replica_writes", "Writes stored for gateways", writes)?;
    out.counter("stale_epoch_refusals", "Requests refused for their epoch", stale_epoch_refusals)?;
    out.counter("damaged_blocks", "Blocks that failed their checksum", damaged_blocks)?;
    out.counter("scrubbed_bytes", "Data that scrubs have checked", counters.scrubbed_bytes)?;
    let ResyncBytes { catch_up, repair, moves } = counters.resync_received_bytes;
    let help = "All that resyncs received, digests and stamps included";
    let by_reason = [("catch_up", catch_up), ("repair", repair), ("move", moves)];
    out.counters("resync_received_bytes", help, "reason", by_reason)
}

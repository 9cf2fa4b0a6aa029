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
use paddock_membership::{MemberState, StoreReport, View};
use paddock_replica::{Counters, ResyncBytes};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, prometheus_text};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::DaemonError;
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

pub(crate) async fn listen(address: SocketAddr) -> Result<TcpListener, DaemonError> {
    TcpListener::bind(address).await.map_err(|source| DaemonError::Metrics { address, source })
}

/// The port needs no credential, so each connection is limited to one request, a small buffer and a short time.
pub(crate) async fn serve(listener: TcpListener, shared: Arc<Shared>) {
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

fn scrape(shared: &Shared) -> Response<Bytes> {
    let mut body = String::new();
    prometheus_text::encode(&mut body, &shared.metrics.lock().expect("a panic ends the process"))
        .expect("a string takes any text");
    let mut response = Response::new(body.into());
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
        encode_cluster(&mut out, shared.plane.views.latest().as_deref())?;
        let Some(data) = &shared.data else { return Ok(()) };
        let lease = data.lease() - shared.plane.clock.now();
        out.gauge(
            "lease_remaining_seconds",
            "How much longer the node may serve without hearing from the voters",
            lease.as_secs_f64(),
        )?;
        let timings = data.device_timings().by_kind().map(|(kind, it)| (kind, it.total(), it.buckets()));
        let help = "Time from handing the store's device an operation to seeing it end";
        out.histograms("device_operation_seconds", help, "kind", timings)?;
        let reports = data.report();
        let (store, counters) = (reports.store().unwrap_or_default(), reports.counters());
        drop(reports);
        encode_replica(&mut out, store, counters)
    }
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

fn encode_replica(out: &mut Exposition<'_>, store: StoreReport, counters: Counters) -> fmt::Result {
    let Counters { reads, snapshot_reads, writes, stale_epoch_refusals, damaged_blocks, .. } = counters;
    out.gauge("store_used_bytes", "Space holding data", store.used_bytes)?;
    out.gauge("store_capacity_bytes", "The most data that the store holds", store.capacity_bytes)?;
    let fill = store.utilization.limits().map(|(limit, percent)| (limit, u64::from(percent)));
    out.gauges("store_utilization_percent", "How close the store is to each of its limits", "limit", fill)?;
    out.gauge("slots_behind", "Slots in which the node knows that it lacks writes", store.slots_behind)?;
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

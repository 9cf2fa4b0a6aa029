//! Carries [each disk's figures](paddock_figures) from a gateway to its collectors, and from those to whoever asks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use paddock_client::WorkerPool;
use paddock_figures::{DISK_FIGURES, Figures, IDLE_INTERVAL, Page, Query, Shard, WINDOW, collectors_of};
use paddock_types::{GatewayId, NodeId, Peer, Time};
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;

use crate::questions::{self, Question};
use crate::shared::Shared;

/// How long a silent collector is awaited. The other one has the same figures.
pub(crate) const PATIENCE: Duration = Duration::from_millis(500);

/// Posts this process's ledger. Never returns.
pub(crate) async fn keep_posting(shared: &Arc<Shared>, pool: &WorkerPool) {
    let shard = Shard::of(GatewayId::of(&shared.plane.name));
    let (mut last_collectors, mut due) = (Vec::new(), Time::ZERO);
    loop {
        tokio::time::sleep(WINDOW).await;
        let (disks, view, now) = (pool.figures(), pool.view(), shared.plane.clock.now());
        if disks.is_empty() || !view.has(DISK_FIGURES) {
            continue;
        }
        let (collectors, is_active) = (collectors_of(shard, &view), disks.iter().any(Figures::is_active));
        if is_active || now >= due || collectors != last_collectors {
            let post =
                |&node: &NodeId| ask::<()>(shared, node, Question::PostFigures(disks.clone()), PATIENCE);
            join_all(collectors.iter().map(post)).await;
            // The post that shows the disks idle follows the last busy one at once.
            (last_collectors, due) = (collectors, if is_active { now } else { now + IDLE_INTERVAL });
        }
    }
}

/// Asks both collectors of each shard, and takes the one that has heard more.
pub(crate) async fn survey(shared: &Arc<Shared>, shards: Vec<Shard>, query: &Query) -> Page {
    let asked = by_collector(shared, shards);
    let ask = |(node, shards)| {
        ask::<Vec<(Shard, Page)>>(shared, node, Question::Figures(shards, query.clone()), PATIENCE)
    };
    let mut pages = BTreeMap::<Shard, Page>::new();
    for (shard, page) in join_all(asked.into_iter().map(ask)).await.into_iter().flatten().flatten() {
        if pages.get(&shard).is_none_or(|other| other.coverage < page.coverage) {
            pages.insert(shard, page);
        }
    }
    Page::join(pages.into_values(), query)
}

pub(crate) fn by_collector(shared: &Shared, shards: Vec<Shard>) -> BTreeMap<NodeId, Vec<Shard>> {
    let mut all = BTreeMap::<NodeId, Vec<Shard>>::new();
    let Some(view) = shared.plane.views.latest().map(Into::into) else { return all };
    for shard in shards {
        collectors_of(shard, &view).into_iter().for_each(|node| all.entry(node).or_default().push(shard));
    }
    all
}

pub(crate) async fn ask<T: DeserializeOwned + Send + 'static>(
    shared: &Arc<Shared>,
    node: NodeId,
    question: Question,
    patience: Duration,
) -> Option<T> {
    let shared = Arc::clone(shared);
    spawn_blocking(move || questions::ask(&shared, node, &question, patience)).await.ok()?.ok()
}

pub(crate) fn collect(shared: &Arc<Shared>, from: Peer, disks: Vec<Figures>) {
    let Some(view) = shared.plane.views.latest() else { return };
    let mut collection = shared.figures.lock().expect("a panic ends the process");
    let now = shared.plane.clock.now();
    let host = match from {
        Peer::Node(node) => GatewayId::of(&view.name_of(node)),
        Peer::Gateway(gateway) => gateway,
    };
    let news = collection
        .add(now, host, disks, |disk| matches!(from, Peer::Node(_)) || view.may_report_on(host, disk));
    crate::history::record(shared, Shard::of(host), news);
}

pub(crate) fn pages(shared: &Shared, shards: Vec<Shard>, query: &Query) -> Vec<(Shard, Page)> {
    let Some(view) = shared.plane.views.latest() else { return Vec::new() };
    let (now, collection) =
        (shared.plane.clock.now(), shared.figures.lock().expect("a panic ends the process"));
    shards.into_iter().map(|shard| (shard, collection.page(now, shard, query, &view))).collect()
}

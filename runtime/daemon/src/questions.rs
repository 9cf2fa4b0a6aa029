//! What nodes ask each other on behalf of the admin API, and what gateways post to them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use paddock_figures::{Figures, Query, Shard, Span, Subject};
use paddock_types::{NodeId, Peer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::shared::Shared;
use crate::usage::SlotsByDrive;
use crate::{audit, figures, history, usage};

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// The records that the node has of this segment.
    AuditLog(u64),
    /// The [`usage::Count`] of each of these drives that could make one.
    Usage(SlotsByDrive),
    /// The asker's own ledger. A gateway may ask nothing else.
    PostFigures(Vec<Figures>),
    /// A page for each of these shards.
    Figures(Vec<Shard>, Query),
    /// Those of these series that the node has.
    History(Vec<(Subject, Span)>),
    /// When the latest epochs began.
    EpochTimes,
}

/// Blocks until the node has answered, or has been silent for `patience`.
pub(crate) fn ask<T: DeserializeOwned>(
    shared: &Shared,
    node: NodeId,
    question: &Question,
    patience: Duration,
) -> io::Result<T> {
    let answer = paddock_net::questions::ask(&shared.plane.endpoint, node, &encode(question), patience)?;
    postcard::from_bytes(&answer).map_err(io::Error::other)
}

pub(crate) async fn answer(shared: Arc<Shared>, from: Peer, question: Vec<u8>) -> Vec<u8> {
    match (postcard::from_bytes(&question), from) {
        (Ok(Question::PostFigures(disks)), _) => {
            figures::collect(&shared, from, disks);
            Vec::new()
        }
        (Err(_), _) | (_, Peer::Gateway(_)) => Vec::new(),
        (Ok(Question::AuditLog(segment)), _) => encode(&audit::own_records(shared, segment).await),
        (Ok(Question::Usage(slots)), _) => encode(&usage::count_own(&shared, slots).await),
        (Ok(Question::History(wanted)), _) => encode(&history::own_series(&shared, wanted)),
        (Ok(Question::EpochTimes), _) => encode(&shared.plane.views.epoch_starts()),
        (Ok(Question::Figures(shards, query)), _) => {
            let pages = tokio::task::spawn_blocking(move || encode(&figures::pages(&shared, shards, &query)));
            pages.await.unwrap_or_default()
        }
    }
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("plain data can be encoded")
}

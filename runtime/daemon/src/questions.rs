//! What nodes ask each other on behalf of the admin API.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use paddock_types::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::shared::Shared;
use crate::usage::SlotsByDrive;
use crate::{audit, usage};

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// The records that the node has of this segment.
    AuditLog(u64),
    /// The [`usage::Count`] of each of these drives that could make one.
    Usage(SlotsByDrive),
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

pub(crate) async fn answer(shared: Arc<Shared>, question: Vec<u8>) -> Vec<u8> {
    match postcard::from_bytes(&question) {
        Ok(Question::AuditLog(segment)) => encode(&audit::own_records(shared, segment).await),
        Ok(Question::Usage(slots)) => encode(&usage::count_own(&shared, slots).await),
        Err(_) => Vec::new(),
    }
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("plain data can be encoded")
}

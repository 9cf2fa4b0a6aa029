//! Writes and reads this node's audit log, and fetches from other nodes the records that it lacks.
//!
//! A node lacks the records of the entries that it skipped by installing a snapshot, as when it joined or was wiped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use paddock_audit_log::{AuditFiles, Segment};
use paddock_membership::{AuditRecord, View};
use paddock_types::NodeId;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use crate::log_thread::LogJob;
use crate::questions::{self, Question};
use crate::shared::Shared;

/// How many nodes are asked for a record before it counts as lost. The voters come first.
const MAX_ASKED: usize = 16;
/// How long a reader waits for the log's thread, before it asks other nodes for the latest records.
const APPEND_TIMEOUT: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);
const FIRST_RETRY: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);

/// Reads of the log take only a few of the process's threads for blocking work. A guest that opens its disk waits for one
/// of those, and so does the goodbye. Answers have turns of their own, since other nodes' searches wait for them.
static SEARCHES: Semaphore = Semaphore::const_new(2);
static ANSWERS: Semaphore = Semaphore::const_new(1);

/// Which records to read.
pub struct AuditQuery {
    /// Only those with a higher number.
    pub after: u64,
    /// Only this many, from the end.
    pub last: usize,
    pub matches: Box<dyn Fn(&AuditRecord) -> bool + Send>,
}

#[derive(Default)]
pub struct AuditExcerpt {
    /// Oldest first.
    pub records: Vec<AuditRecord>,
    /// How many of the records that were searched could be had from no node.
    pub missing: usize,
}

/// Reads the log as of `view`.
pub(crate) async fn read(shared: Arc<Shared>, view: Arc<View>, query: AuditQuery) -> AuditExcerpt {
    let (answer, answered) = oneshot::channel();
    if shared.log.as_ref().is_some_and(|log| log.send(LogJob::Answer(answer)).is_ok()) {
        _ = timeout(APPEND_TIMEOUT, answered).await;
    }
    in_turn(&SEARCHES, move || Reader::new(&shared, &view).search(&query)).await
}

/// Keeps the files whole while this node is a voter. So the log outlives the nodes that wrote it, and others know whom to ask.
pub(crate) async fn keep_whole_on_voters(shared: Arc<Shared>) {
    let (me, mut retry) = (NodeId::of(&shared.plane.name), FIRST_RETRY);
    loop {
        let view = shared.plane.views.until(|view| view.is_voter(me)).await;
        let everything = AuditQuery { after: 0, last: usize::MAX, matches: Box::new(|_| false) };
        let is_whole = read(shared.clone(), view, everything).await.missing == 0;
        retry = if is_whole { FIRST_RETRY } else { (retry * 2).min(CHECK_INTERVAL) };
        tokio::select! {
            () = sleep(if is_whole { CHECK_INTERVAL } else { retry }) => {}
            _ = shared.plane.views.until(|view| !view.is_voter(me)) => {}
        }
    }
}

/// What this node's files have of a segment.
pub(crate) async fn own_records(shared: Arc<Shared>, segment: u64) -> Vec<AuditRecord> {
    in_turn(&ANSWERS, move || files_of(&shared).read(Segment(segment))).await
}

/// The turn lasts until `work` ends, even if its caller has given up.
async fn in_turn<T: Send + 'static>(
    turns: &'static Semaphore,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let turn = turns.acquire().await;
    spawn_blocking(move || (work(), turn).0).await.expect("a panic ends the process")
}

fn files_of(shared: &Shared) -> &AuditFiles {
    shared.audit.as_ref().expect("only a node has an audit log")
}

/// The log thread's part. A failure stops nothing, since other nodes have the same records.
pub(crate) struct Writer<'a> {
    files: &'a AuditFiles,
    has_appended: bool,
    is_failing: bool,
}

impl<'a> Writer<'a> {
    pub(crate) fn new(shared: &'a Shared) -> Self {
        Self { files: files_of(shared), has_appended: false, is_failing: false }
    }

    pub(crate) fn append(&mut self, mut records: Vec<AuditRecord>) {
        // Each start applies the event log again, and the files have most of those records.
        if !mem::replace(&mut self.has_appended, true) {
            let segments = BTreeSet::from_iter(records.iter().map(|it| Segment::of(it.number)));
            let known = segments.into_iter().flat_map(|segment| self.files.read(segment));
            let known = BTreeSet::from_iter(known.map(|it| (it.number, it.logged)));
            records.retain(|it| !known.contains(&(it.number, it.logged)));
        }
        self.report(self.files.append(&records));
    }

    pub(crate) fn sync(&mut self) {
        self.report(self.files.sync());
    }

    fn report(&mut self, outcome: io::Result<()>) {
        if let (false, Err(error)) = (mem::replace(&mut self.is_failing, outcome.is_err()), outcome) {
            warn!("cannot write the audit log, so this node will fetch it from others: {error}");
        }
    }
}

struct Reader<'a> {
    shared: &'a Shared,
    view: &'a View,
    /// The nodes to ask, in order. One that fails is not asked again.
    peers: Vec<NodeId>,
}

impl<'a> Reader<'a> {
    fn new(shared: &'a Shared, view: &'a View) -> Self {
        let others = view.members().map(|(node, _)| node).filter(|&node| !view.is_voter(node));
        let peers = view.voters().chain(others);
        let peers =
            peers.filter(|&node| node != NodeId::of(&shared.plane.name) && view.is_host_present(node));
        Self { shared, view, peers: peers.take(MAX_ASKED).collect() }
    }

    fn search(&mut self, query: &AuditQuery) -> AuditExcerpt {
        let (mut found, last) = (AuditExcerpt::default(), self.view.audited());
        for segment in Segment::kept(last).rev() {
            let numbers = segment.numbers(last);
            if found.records.len() == query.last || numbers.end - 1 <= query.after {
                break;
            }
            let mut records = self.whole(segment);
            for number in numbers.rev().take_while(|&number| number > query.after) {
                match records.remove(&number) {
                    _ if found.records.len() == query.last => break,
                    Some(record) => found.records.extend(Some(record).filter(&query.matches)),
                    None => found.missing += 1,
                }
            }
        }
        found.records.reverse();
        found
    }

    fn whole(&mut self, segment: Segment) -> BTreeMap<u64, AuditRecord> {
        let (files, numbers) = (files_of(self.shared), segment.numbers(self.view.audited()));
        let mut known = BTreeMap::new();
        // Returns the records that are new, and whether any is still missing.
        let mut add = |mut records: Vec<AuditRecord>| {
            records.retain(|it| {
                numbers.contains(&it.number)
                    && self.view.has_audited(it)
                    && known.insert(it.number, it.clone()).is_none()
            });
            (records, known.len() < numbers.clone().count())
        };
        let (_, mut has_gaps) = add(files.read(segment));
        self.peers.retain(|&node| {
            if !has_gaps {
                return true;
            }
            match questions::ask(self.shared, node, &Question::AuditLog(segment.0), PATIENCE) {
                Ok(records) => {
                    let new;
                    (new, has_gaps) = add(records);
                    // The next reader fetches them again if this fails.
                    _ = files.append(&new);
                    true
                }
                Err(error) => {
                    debug!("{} has not sent its audit log: {error}", self.view.name_of(node));
                    false
                }
            }
        });
        known
    }
}

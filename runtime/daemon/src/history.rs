//! Keeps [the disks' last day](paddock_figures::History), and the times of the epochs, while the nodes reboot in turn.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use paddock_figures::{DISK_FIGURES, News, Series, Shard, Span, Subject};
use paddock_membership::MemberState;
use paddock_types::{Epoch, NodeId};
use rand::seq::IteratorRandom;

use crate::figures::{PATIENCE, ask, by_collector};
use crate::questions::Question;
use crate::shared::Shared;
use crate::unix_time;

type Answer = Vec<(Subject, Span, Series)>;

/// For the questions that nobody waits for, and that are asked only once.
const LONG_PATIENCE: Duration = Duration::from_secs(10);
/// The answer for this many disks has about a MiB.
const DISKS_AT_ONCE: usize = 128;
/// Some of the nodes that are asked may have just rebooted too.
const NODES_ASKED_FOR_TIMES: usize = 3;
/// A node that has just started has more urgent links to open.
const DELAY_OF_TIMES: Duration = Duration::from_secs(2);

pub(crate) fn record(shared: &Arc<Shared>, shard: Shard, News { samples, missed }: News) {
    let (mut history, now) = (shared.history.lock().expect("a panic ends the process"), unix_time());
    for (disk, sample) in samples {
        history.add(now, Subject::Disk(disk), sample);
        history.add(now, Subject::Shard(shard), sample);
    }
    if !missed.is_empty() {
        let subjects = [Subject::Shard(shard)].into_iter().chain(missed.into_iter().map(Subject::Disk));
        tokio::spawn(catch_up(Arc::clone(shared), shard, subjects.collect()));
    }
}

async fn catch_up(shared: Arc<Shared>, shard: Shard, subjects: Vec<Subject>) {
    let own = NodeId::of(&shared.plane.name);
    for other in by_collector(&shared, vec![shard]).into_keys().filter(|&it| it != own) {
        for subjects in subjects.chunks(DISKS_AT_ONCE) {
            let wanted = subjects.iter().flat_map(|&subject| Span::ALL.map(|span| (subject, span)));
            let Some(answer) =
                ask::<Answer>(&shared, other, Question::History(wanted.collect()), LONG_PATIENCE).await
            else {
                break;
            };
            let mut history = shared.history.lock().expect("a panic ends the process");
            for (subject, span, series) in answer {
                history.merge(unix_time(), subject, span, &series);
            }
        }
    }
}

pub(crate) fn own_series(shared: &Shared, wanted: Vec<(Subject, Span)>) -> Answer {
    let history = shared.history.lock().expect("a panic ends the process");
    let found = |(subject, span)| Some((subject, span, history.series(subject, span)?.clone()));
    wanted.into_iter().filter_map(found).collect()
}

/// Asks each shard's collectors for its `subject`, and gives one series for each subject that any of them has.
/// Every shard is asked for a disk, which may have moved between hosts.
pub(crate) async fn survey(
    shared: &Arc<Shared>,
    subject: impl Fn(Shard) -> Subject,
    span: Span,
) -> Vec<Series> {
    let ask = |(node, shards): (NodeId, Vec<Shard>)| {
        let mut wanted = Vec::from_iter(shards.into_iter().map(|shard| (subject(shard), span)));
        wanted.dedup();
        ask::<Answer>(shared, node, Question::History(wanted), PATIENCE)
    };
    let answers = join_all(by_collector(shared, Shard::all().collect()).into_iter().map(ask)).await;
    let mut all = BTreeMap::<Subject, Series>::new();
    for (subject, _, series) in answers.into_iter().flatten().flatten() {
        all.entry(subject).or_default().merge(span, &series);
    }
    all.into_values().collect()
}

/// Asks other nodes once when the epochs began that this one has not seen begin. Never returns.
pub(crate) async fn learn_epoch_times(shared: &Arc<Shared>) {
    let (own, views) = (NodeId::of(&shared.plane.name), &shared.plane.views);
    tokio::time::sleep(DELAY_OF_TIMES).await;
    let view = views.until(|view| view.member(own).is_some_and(|it| it.state == MemberState::Up)).await;
    let others = view.members().filter(|(node, it)| *node != own && it.state == MemberState::Up);
    let others =
        others.filter(|_| view.has(DISK_FIGURES)).choose_multiple(&mut rand::rng(), NODES_ASKED_FOR_TIMES);
    let others = Vec::from_iter(others.into_iter().map(|it| it.0));
    drop(view);
    for node in others {
        let starts = ask::<Vec<(Epoch, SystemTime)>>(shared, node, Question::EpochTimes, LONG_PATIENCE).await;
        starts.into_iter().flatten().for_each(|(epoch, time)| views.learn_epoch_start(epoch, time));
    }
    std::future::pending().await
}

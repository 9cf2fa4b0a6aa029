//! How far each standby is behind. As for backups, the runner tells the cluster until when none will lag.

use paddock_admin_types::{BackupReport, MirrorSide};
use serde::Serialize;

use super::survey::{Group, Survey};
use super::{Choice, Mirrors, now_ms};
use crate::Result;

#[derive(Serialize)]
pub struct GroupStatus {
    pub mirror: String,
    pub group: String,
    pub state: GroupState,
    pub term: u32,
    pub disks: Vec<String>,
    /// They have the group's label or mark, but are not mirrored.
    pub left_out: Vec<String>,
    /// The time of the newest point that the standby is known to have, in seconds since 1970.
    pub as_of: Option<u64>,
    /// How old that point is. It is 0 if that is a demoted group's last.
    pub lag_seconds: Option<f64>,
    pub lagging: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupState {
    Source,
    Demoted,
    Standby,
    /// The other site has been promoted, and this one has data that it may lack.
    Split,
    /// The source has no disk of it any more, and this site has an old copy.
    Ended,
}

impl Mirrors<'_> {
    /// A standby knows where it stands without the store.
    pub fn status(&self, choice: Choice) -> Result<Vec<GroupStatus>> {
        let Survey { groups, store, .. } = self.survey_for_operator(choice)?;
        if let Err(problem) = store {
            self.remark(format!("nothing is known of the other site: {problem}"));
        }
        Ok(groups.iter().map(|group| self.status_of(group)).collect())
    }

    pub(super) fn status_of(&self, group: &Group) -> GroupStatus {
        let state = match group.side() {
            MirrorSide::Standby if group.has_ended() => GroupState::Ended,
            MirrorSide::Standby => GroupState::Standby,
            _ if group.is_split() => GroupState::Split,
            MirrorSide::Demoted => GroupState::Demoted,
            MirrorSide::Source => GroupState::Source,
        };
        let is_standby = group.side() == MirrorSide::Standby;
        let point = if is_standby { group.point() } else { group.backlog().acknowledged };
        let (time, members) = (point.and_then(|it| group.time_of(it)), group.members());
        let term = group.record.term.max(group.mark().map_or(1, |mark| mark.term));
        // A last point has all there is, until some site begins a later term.
        let standing = group.standing();
        let last = if is_standby {
            standing.offer()
        } else {
            group.record.last.filter(|_| standing.leader().is_none())
        };
        let is_last = last.is_some() && point == last;
        let age = if is_last { Some(0) } else { time.map(|time| now_ms().saturating_sub(time)) };
        let lag = age.filter(|_| state != GroupState::Ended);
        let (mut disks, mut left_out) = (Vec::new(), Vec::new());
        for disk in &group.disks {
            if members.iter().any(|it| it.id == disk.id) {
                disks.push(disk.name.clone());
            } else {
                left_out.push(disk.name.clone());
            }
        }
        disks.sort();
        let is_behind = group.flaw().is_some() || lag.is_none_or(|lag| lag > group.policy.lag * 1000);
        GroupStatus {
            mirror: group.mirror.to_owned(),
            group: group.name(),
            state,
            term,
            disks,
            left_out,
            as_of: time.map(|time| time / 1000),
            lag_seconds: lag.map(|lag| std::time::Duration::from_millis(lag).as_secs_f64()),
            lagging: group.stray().is_some() || (state != GroupState::Ended && is_behind),
        }
    }

    /// Has the cluster expect a report, so that a runner which never starts is noticed.
    pub(super) fn announce(&self, mirror: &str) -> Result<()> {
        let report = BackupReport { only_if_new: true, ..self.report_of(mirror, &[]) };
        self.backups.send_report(self.cluster, |shard| format!("mirror.{mirror}.{shard}"), &report, &report)
    }

    pub(super) fn report(&self, groups: &[Group]) -> Result<()> {
        for mirror in self.backups.config.mirrors.keys() {
            let own =
                Vec::from_iter(groups.iter().filter(|it| it.mirror == mirror).map(|it| self.status_of(it)));
            let guess = BackupReport { only_if_new: true, ..self.report_of(mirror, &[]) };
            let name = |shard| format!("mirror.{mirror}.{shard}");
            self.backups.send_report(self.cluster, name, &self.report_of(mirror, &own), &guess)?;
        }
        Ok(())
    }

    fn report_of(&self, mirror: &str, groups: &[GroupStatus]) -> BackupReport {
        let (split, others): (Vec<_>, Vec<_>) = groups.iter().partition(|it| it.state == GroupState::Split);
        let (lagging, current): (Vec<&GroupStatus>, Vec<_>) = others.into_iter().partition(|it| it.lagging);
        let oldest = current.iter().filter_map(|it| it.lag_seconds).fold(0.0, f64::max);
        let oldest = std::time::Duration::from_secs_f64(oldest).as_secs();
        let count = |groups: &[&GroupStatus]| groups.iter().map(|it| it.disks.len().max(1) as u64).sum();
        BackupReport {
            valid_for_seconds: self.backups.config.mirrors[mirror].lag.saturating_sub(oldest),
            overdue: count(&lagging),
            examples: lagging.iter().flat_map(|it| &it.disks).take(3).cloned().collect(),
            only_if_new: false,
            split: Some(count(&split)),
        }
    }
}

//! The standby's side: applies the store's points in order, and acknowledges each once all its disks have it.

use paddock_admin_types::{Disk, Kind, LabelChange, MirrorSide, Problem, SnapshotChecksum};
use paddock_diff::{Privacy, Reader, Settings};
use paddock_membership::MirrorPoint;

use super::Mirrors;
use super::layout::{FINAL, Note, Part};
use super::survey::{Group, point_of, side_of};
use crate::objects::{Download, WRONG_KEY};
use crate::prune::remove_snapshots;
use crate::send::{limits_of, settings_of};
use crate::{DAMAGED, Result, digest, during, unreadable};

/// Many groups are applied at once.
const BYTES_AHEAD: usize = 8 << 20;
/// The codes with which a disk refuses a diff that was made from other data.
const MISFITS: [&str; 3] = ["no_base", "changed", "other_base"];

impl Group<'_> {
    /// The peer's oldest point that this site lacks, unless one before that has yet to be sent again.
    pub(super) fn next_point(&self) -> Option<(MirrorPoint, Note)> {
        let (peer, own) = (self.peer()?, self.point());
        // A standby that has lost its disks is behind the last acknowledgement, and nothing before that will come.
        let reached = self.acks().chain(own).chain(peer.origin).max();
        let points = self.notes.iter().filter_map(|note| match note {
            Note::Point { site, point, previous, .. }
                if *site == peer.site && Some(*point) > own && *previous <= reached =>
            {
                Some((*point, note.clone()))
            }
            _ => None,
        });
        points.min_by_key(|it| it.0)
    }

    /// The peer's term, if the group is demoted, and the peer was promoted with all its data.
    pub(super) fn handed_over_in(&self) -> Option<u32> {
        let mark = self.mark().filter(|mark| mark.side == MirrorSide::Demoted)?;
        let last = MirrorPoint { term: mark.term, number: FINAL };
        self.peer().filter(|peer| peer.origin == Some(last)).map(|peer| peer.term)
    }

    fn has_sent(&self) -> bool {
        self.notes.iter().any(|note| is_left_by(note, self.site, self.followed_term()))
    }

    /// A site that has removed its disks to end a split has no mark.
    fn followed_term(&self) -> u32 {
        self.mark().map(|mark| mark.term).or(self.peer().map(|peer| peer.term)).unwrap_or(0)
    }

    fn unacknowledged(&self) -> Option<MirrorPoint> {
        self.point().filter(|&point| self.acks().all(|ack| ack < point))
    }

    pub(super) fn has_work_as_standby(&self) -> bool {
        self.next_point().is_some() || self.unacknowledged().is_some() || self.has_sent()
    }
}

/// A note of a later term than the mark's comes from a promotion since the mark was read.
fn is_left_by(note: &Note, own_site: &str, last_term: u32) -> bool {
    matches!(
        note,
        Note::Claim { site, term, .. } | Note::Point { site, point: MirrorPoint { term, .. }, .. }
            if site == own_site && *term <= last_term
    )
}

impl Mirrors<'_> {
    pub(super) fn catch_up(&self, group: &mut Group) -> Result<()> {
        if let (Some(term), Some(mark)) = (group.handed_over_in(), group.mark()) {
            let last = MirrorPoint { term: mark.term, number: FINAL };
            self.make_standby(group, &group.members(), term, Some(last))?;
        }
        self.withdraw(group)?;
        loop {
            if let Some(point) = group.unacknowledged() {
                self.note(group, Note::Ack(point))?;
            }
            let Some((point, note)) = group.next_point() else { return Ok(()) };
            match self.apply_point(group, point, &note) {
                // The source sends a point again if the store lacks it.
                Err(problem) if [DAMAGED, WRONG_KEY].contains(&&*problem.code) => {
                    self.backups.check_store()?;
                    self.delete_notes(group, |it| *it == note)?;
                    return Err(problem
                        .next("the source sends it again; if this goes on, compare the two sites' keys"));
                }
                outcome => outcome?,
            }
        }
    }

    /// Deletes what the site has left in the store from its time as the source. Its claim would stop the other site.
    pub(super) fn withdraw(&self, group: &mut Group) -> Result<()> {
        if group.has_sent() {
            let term = group.followed_term();
            self.delete_data(group, |point| point.term <= term)?;
            self.delete_notes(group, |note| is_left_by(note, &self.site, term))?;
        }
        Ok(())
    }

    fn apply_point(&self, group: &mut Group, point: MirrorPoint, note: &Note) -> Result<()> {
        let term = group.peer().map_or(0, |peer| peer.term).max(group.mark().map_or(0, |it| it.term));
        let (parts, mut disks, mut unfit) = (self.parts(group, note)?, Vec::new(), Vec::new());
        for part in &parts {
            let name = &part.manifest.disk;
            match self.apply_part(group, term, point, part).map_err(|it| during(format!("for {name}"), it))? {
                Some(disk) => disks.push(disk),
                None => unfit.push(name.clone()),
            }
        }
        if !unfit.is_empty() {
            for name in &unfit {
                self.note(group, Note::Wish { disk: digest(name), point: Some(point) })?;
            }
            return self.delete_notes(group, |it| it == note);
        }
        for (disk, part) in disks.iter().zip(&parts) {
            self.copy_settings(disk, &part.manifest.settings)?;
        }
        self.mark(group, &disks, (term, MirrorSide::Standby), Some(point))?;
        if group.side() == MirrorSide::Standby && group.point() >= Some(point) {
            Ok(())
        } else {
            Err(moved_on())
        }
    }

    /// Returns the disk once it has the point, or `None` if it needs a full copy for that.
    fn apply_part(&self, group: &Group, term: u32, point: MirrorPoint, part: &Part) -> Result<Option<Disk>> {
        let (name, admin) = (&part.manifest.disk, self.cluster.admin());
        let checksum = part.manifest.checksum.to_string();
        let misfit = |cause: &str| {
            self.remark(format!("{name} needs a full copy for {}: {cause}", point.snapshot(group.id)));
            None
        };
        let open = || {
            Reader::new(Download::new(&self.backups, part.stream(), BYTES_AHEAD, &|_| ())).map_err(unreadable)
        };
        let outcome = match self.find_standby(group, name, point)? {
            Some(disk) if group.snapshot_at(&disk, point).is_some() => Ok(()),
            Some(disk) => self.cluster.change_standby(&disk, &mut open()?),
            None if part.is_full => {
                let mark = group.new_mark(term, MirrorSide::Standby, None, 1);
                self.cluster.import(name, &mut open()?, Some(mark)).map(drop)
            }
            None => return Ok(misfit("this site lacks the disk")),
        };
        // Whatever the outcome, another runner may have applied the point meanwhile.
        let disk = self.find_standby(group, name, point)?;
        let Some((disk, snapshot)) = disk.as_ref().and_then(|it| Some((it, group.snapshot_at(it, point)?)))
        else {
            return match outcome {
                Err(problem) if MISFITS.contains(&&*problem.code) => Ok(misfit(&problem.message)),
                outcome => outcome.and(Err(moved_on())),
            };
        };
        match &snapshot.checksum {
            // A standby that is larger than its source may end in a longer block, which has another checksum.
            _ if snapshot.size != part.manifest.size => {}
            Some(own) if *own == checksum => {}
            // A runner was killed before it recorded that. The next diff would have to read the whole disk.
            None => admin
                .note_checksum(&disk.exact_name(), &SnapshotChecksum { snapshot: snapshot.id, checksum })?,
            Some(_) => {
                return remove_snapshots(self.cluster, disk, [snapshot])
                    .map(|()| misfit("its checksum differs"));
            }
        }
        Ok(Some(disk.clone()))
    }

    /// The disk of this name, which must be a standby that has yet to get past the point.
    fn find_standby(&self, group: &Group, name: &str, point: MirrorPoint) -> Result<Option<Disk>> {
        let disk = match self.cluster.admin().disk(name) {
            Err(problem) if problem.kind == Kind::NotFound => return Ok(None),
            disk => disk?,
        };
        // An import that was killed gives its name up to the next.
        if disk.unfinished.as_ref().is_some_and(|it| it.command == "import") {
            return Ok(None);
        }
        let mark = disk.mirror.as_ref();
        let id = mark.and_then(|mark| u64::from_str_radix(&mark.group, 16).ok());
        if !id.is_some_and(|id| super::survey::is_of_mirror(id, group.mirror)) {
            return Err(Problem::new(
                Kind::Conflict,
                "disk_exists",
                "this site has another disk of that name",
            )
            .next("rename one of the two"));
        }
        let is_past = id == Some(group.id) && mark.and_then(point_of) > Some(point);
        if side_of(&disk) != MirrorSide::Standby || is_past { Err(moved_on()) } else { Ok(Some(disk)) }
    }

    /// A disk can become private only when it is made. If its source has been replaced by such a one, it is restricted.
    fn copy_settings(&self, disk: &Disk, wanted: &Settings) -> Result<()> {
        let (admin, name, own) = (self.cluster.admin(), disk.exact_name(), settings_of(disk));
        if own.labels != wanted.labels {
            let remove = own.labels.into_keys().filter(|key| !wanted.labels.contains_key(key)).collect();
            admin.label_disk(&name, &LabelChange { set: wanted.labels.clone(), remove })?;
        }
        if disk.limits != limits_of(wanted) {
            admin.limit_disk(&name, &limits_of(wanted))?;
        }
        if own.privacy != wanted.privacy
            && (own.privacy, wanted.privacy) != (Privacy::Restricted, Privacy::Private)
        {
            admin.detach_disk(&name, wanted.privacy == Privacy::Open)?;
        }
        Ok(())
    }
}

fn moved_on() -> Problem {
    Problem::new(Kind::Conflict, "mirror_moved_on", "the disk is no longer a standby that lacks this point")
        .next("paddock mirror status")
}

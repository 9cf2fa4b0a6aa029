//! The standby's side: applies the store's points in order, and acknowledges each once all its disks have it.

use paddock_admin_types::{
    Disk, Kind, LabelChange, MirrorSide, MirroredLimits, NewMirrorMark, Problem, Snapshot, SnapshotChecksum,
};
use paddock_diff::{Checksum, Privacy, Reader};
use paddock_membership::MirrorPoint;
use paddock_mirror::Side;

use super::Mirrors;
use super::layout::{Note, Part};
use super::survey::{Group, is_of_mirror, point_of, side_of};
use crate::objects::{Download, WRONG_KEY};
use crate::prune::remove_snapshots;
use crate::send::{limits_of, settings_of};
use crate::{DAMAGED, Result, digest, during, unreadable};

/// Many groups are applied at once.
const BYTES_AHEAD: usize = 8 << 20;
/// The codes with which a disk refuses a diff that was made from other data.
const MISFITS: [&str; 3] = ["no_base", "changed", "other_base"];
const NAME_TAKEN: &str = "disk_exists";

impl Group<'_> {
    /// The peer's oldest point that this site lacks, unless one before that has yet to be sent again.
    pub(super) fn next_point(&self) -> Option<(MirrorPoint, Note)> {
        let (peer, own) =
            (self.standing().note.filter(|it| it.record.side != Some(Side::Standby))?, self.point());
        // A standby that has lost its disks is behind the last acknowledgement, and nothing before that will come.
        let reached = self.acks().chain(own).chain(peer.record.base).max();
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

    /// Whether a full copy of the part would overwrite another disk's copy, which may be the last, or one that another group's
    /// point needs.
    fn would_displace(&self, standby: &Disk, point: MirrorPoint, part: &Part) -> bool {
        let mark = standby
            .mirror
            .as_ref()
            .filter(|mark| mark.group != self.key() || self.is_other_disk(standby, part));
        mark.and_then(point_of).is_some() && self.snapshot_at(standby, point).is_none()
    }

    /// That is also so for a copy that has yet to learn its original. In format 4, a copy is known only by its name.
    fn is_other_disk(&self, standby: &Disk, part: &Part) -> bool {
        self.keeps_records && part.original.as_ref().is_some_and(|it| *it != self.original_of(standby))
    }

    fn unacknowledged(&self) -> Option<MirrorPoint> {
        self.point().filter(|&point| self.acks().all(|ack| ack < point))
    }

    pub(super) fn has_work_as_standby(&self) -> bool {
        self.next_point().is_some() || self.unacknowledged().is_some()
    }
}

impl Mirrors<'_> {
    pub(super) fn catch_up(&self, group: &mut Group) -> Result<()> {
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

    fn apply_point(&self, group: &mut Group, point: MirrorPoint, note: &Note) -> Result<()> {
        let (parts, mut disks, mut unfit) = (self.parts(group, note)?, Vec::new(), Vec::new());
        for part in &parts {
            let name = &part.manifest.disk;
            match self.apply_part(group, point, part) {
                Ok(Some(disk)) => disks.push(disk),
                Ok(None) => unfit.push(name.clone()),
                Err(problem) => {
                    // The source then sends the point anew as soon as its own disk has another name.
                    if problem.code == NAME_TAKEN {
                        self.note(group, Note::Wish { disk: digest(name), point: Some(point) })?;
                    }
                    return Err(during(format!("for {name}"), problem));
                }
            }
        }
        if !unfit.is_empty() {
            for name in &unfit {
                self.note(group, Note::Wish { disk: digest(name), point: Some(point) })?;
            }
            return self.delete_notes(group, |it| it == note);
        }
        for (disk, part) in disks.iter().zip(&parts) {
            self.copy_settings(group, disk, part)?;
        }
        let taken_ms = parts.iter().filter_map(|it| it.taken_ms).min();
        let term = group.marks().map(|it| it.term).fold(group.record.term.max(point.term), u32::max);
        let mark = group.new_mark(term, MirrorSide::Standby, Some(point), disks.len());
        self.set_marks(NewMirrorMark {
            disks: disks.iter().map(Disk::exact_name).collect(),
            mark: mark.clone(),
            taken_ms,
            original: None,
        })?;
        for (disk, part) in disks.iter().zip(&parts).filter(|(disk, part)| group.is_other_disk(disk, part)) {
            let (disks, original) = (vec![disk.exact_name()], part.original.clone());
            self.set_marks(NewMirrorMark { disks, mark: mark.clone(), taken_ms, original })?;
        }
        self.refresh(group, &disks)?;
        if group.point() >= Some(point) { Ok(()) } else { Err(moved_on()) }
    }

    /// Returns the disk once it has the point, or `None` if it needs a full copy for that.
    fn apply_part(&self, group: &Group, point: MirrorPoint, part: &Part) -> Result<Option<Disk>> {
        let (name, admin) = (&part.manifest.disk, self.cluster.admin());
        let misfit = |cause: &str| {
            self.remark(format!("{name} needs a full copy for {}: {cause}", point.snapshot(group.id)));
            None
        };
        let open = || {
            Reader::new(Download::new(&self.backups, part.stream(), BYTES_AHEAD, &|_| ())).map_err(unreadable)
        };
        let mut standby = self.find_standby(group, part, point)?;
        if let Some(old) = standby.take_if(|it| part.is_full && group.would_displace(it, point, part)) {
            self.set_aside(&old)?;
        }
        let outcome = match standby {
            Some(disk) if group.snapshot_at(&disk, point).is_some() => Ok(()),
            Some(disk) => {
                self.close_as_source_is(&disk, part.manifest.settings.privacy)?;
                self.cluster.change_standby(&disk, &mut open()?)
            }
            None if part.is_full => {
                let mark = group.new_mark(group.record.term, MirrorSide::Standby, None, 1);
                self.cluster.import(name, &mut open()?, Some(mark)).map(drop)
            }
            None => return Ok(misfit("this site lacks the disk")),
        };
        // Whatever the outcome, another runner may have applied the point meanwhile.
        let disk = self.find_standby(group, part, point)?;
        let Some((disk, snapshot)) = disk.as_ref().and_then(|it| Some((it, group.snapshot_at(it, point)?)))
        else {
            return match outcome {
                Err(problem) if MISFITS.contains(&&*problem.code) => Ok(misfit(&problem.message)),
                outcome => outcome.and(Err(moved_on())),
            };
        };
        if differs(snapshot, part) {
            return remove_snapshots(self.cluster, disk, [snapshot]).map(|()| misfit("its checksum differs"));
        }
        // Only a full copy that has arrived replaces what the disk had lost.
        let replaced = disk.snapshots.iter().take_while(|it| it.id != snapshot.id).last();
        if part.is_full && !snapshot.may_have_lost_data && replaced.is_some_and(|it| it.may_have_lost_data) {
            admin.acknowledge_loss(Some(&disk.exact_name()))?;
        }
        // A runner was killed before it recorded that. The next diff would have to read the whole disk.
        if snapshot.checksum.is_none() && snapshot.size == part.manifest.size {
            let checksum = part.manifest.checksum.to_string();
            admin.note_checksum(&disk.exact_name(), &SnapshotChecksum { snapshot: snapshot.id, checksum })?;
        }
        Ok(Some(disk.clone()))
    }

    /// The disk of the part's name, which must be a standby that has yet to get past the point.
    fn find_standby(&self, group: &Group, part: &Part, point: MirrorPoint) -> Result<Option<Disk>> {
        let disk = match self.cluster.admin().disk(&part.manifest.disk) {
            Err(problem) if problem.kind == Kind::NotFound => return Ok(None),
            disk => disk?,
        };
        // An import that was killed gives its name up to the next.
        if disk.unfinished.as_ref().is_some_and(|it| it.command == "import") {
            return Ok(None);
        }
        let mark = disk.mirror.as_ref();
        let id = mark.and_then(|mark| u64::from_str_radix(&mark.group, 16).ok());
        let is_copy = id == Some(group.id)
            || (side_of(&disk) == MirrorSide::Standby && id.is_some_and(|id| is_of_mirror(id, group.mirror)));
        if !is_copy {
            return Err(name_taken().next("rename one of the two"));
        }
        if side_of(&disk) == MirrorSide::Standby {
            check_nothing_leaks(&disk, part)?;
        }
        let is_past = id == Some(group.id) && mark.and_then(point_of) > Some(point);
        if side_of(&disk) != MirrorSide::Standby || is_past { Err(moved_on()) } else { Ok(Some(disk)) }
    }

    /// Frees the name of another disk's or group's copy. That copy keeps its mark, so its group can still be promoted.
    fn set_aside(&self, disk: &Disk) -> Result<()> {
        // A name has at most 128 bytes.
        let name = format!("{:.100}.old-{}", disk.name, disk.id);
        self.cluster.admin().rename_disk(&disk.exact_name(), &name)?;
        self.remark(format!(
            "{} was the copy of another disk, or of another group's, and is now named {name}",
            disk.name
        ));
        Ok(())
    }

    /// Comes before the disk gets any data. A disk can become private only when it is made, so it is restricted instead.
    fn close_as_source_is(&self, disk: &Disk, wanted: Privacy) -> Result<()> {
        if closeness(settings_of(disk).privacy) < closeness(wanted) {
            self.cluster.admin().detach_disk(&disk.exact_name(), false)?;
        }
        Ok(())
    }

    fn copy_settings(&self, group: &Group, disk: &Disk, part: &Part) -> Result<()> {
        let wanted = &part.manifest.settings;
        let (admin, name, own) = (self.cluster.admin(), disk.exact_name(), settings_of(disk));
        if own.labels != wanted.labels {
            let remove = own.labels.into_keys().filter(|key| !wanted.labels.contains_key(key)).collect();
            admin.label_disk(&name, &LabelChange { set: wanted.labels.clone(), remove })?;
        }
        let limits = limits_of(wanted);
        // A site that has yet to reach format 5 takes all limits for an operator's.
        match part.ceiling.clone().filter(|_| group.keeps_records) {
            Some(ceiling)
                if (&disk.limits, disk.ceiling.as_ref().unwrap_or(&disk.limits)) != (&limits, &ceiling) =>
            {
                admin.set_mirrored_limits(&name, &MirroredLimits { limits, ceiling })?;
            }
            None if disk.limits != limits => _ = admin.limit_disk(&name, &limits)?,
            _ => {}
        }
        if own.privacy != wanted.privacy
            && (own.privacy, wanted.privacy) != (Privacy::Restricted, Privacy::Private)
        {
            admin.detach_disk(&name, wanted.privacy == Privacy::Open)?;
        }
        Ok(())
    }
}

/// A standby that is larger than its source may end in a longer block, which has another checksum.
fn differs(snapshot: &Snapshot, part: &Part) -> bool {
    let (size, checksum) = (part.manifest.size, part.manifest.checksum.to_string());
    let is_comparable = Checksum::survives_growth(size, snapshot.size);
    snapshot.size < size || (is_comparable && snapshot.checksum.as_ref().is_some_and(|own| *own != checksum))
}

fn closeness(privacy: Privacy) -> u8 {
    match privacy {
        Privacy::Open => 0,
        Privacy::Private => 1,
        Privacy::Restricted => 2,
    }
}

/// The source's disk may be another one than the standby is a copy of, and only have its name. The standby keeps its
/// snapshots, and gets the source's project and privacy. So those must not admit anybody new to the snapshots.
fn check_nothing_leaks(standby: &Disk, part: &Part) -> Result<()> {
    let (name, wanted) = (&standby.name, &part.manifest.settings);
    let project = wanted.labels.get("project");
    let has_own_snapshots = standby.snapshots.iter().any(|it| MirrorPoint::of_snapshot(&it.name).is_none());
    let is_opened = wanted.privacy == Privacy::Open && settings_of(standby).privacy != Privacy::Open;
    let (cause, command) = if standby.labels.get("project") != project {
        let change =
            project.map_or("--remove project".to_owned(), |it| format!("project={}", shell_words::quote(it)));
        ("its project is not that of the source's disk", format!("label {name} {change}"))
    } else if part.is_full && is_opened && has_own_snapshots {
        (
            "it is closed and has snapshots, and the source's disk is open",
            format!("detach {name} --to-anyone"),
        )
    } else {
        return Ok(());
    };
    Err(name_taken()
        .because(cause)
        .next(format!("rename one of the two; or if they are the same disk, run paddock disk {command}")))
}

fn name_taken() -> Problem {
    Problem::new(Kind::Conflict, NAME_TAKEN, "this site has another disk of that name")
}

fn moved_on() -> Problem {
    Problem::new(Kind::Conflict, "mirror_moved_on", "the disk is no longer a standby that lacks this point")
        .next("paddock mirror status")
}

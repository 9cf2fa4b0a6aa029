//! Reads points back, without a cluster.

use std::cell::Cell;
use std::collections::BTreeSet;

use paddock_admin_types::Problem;
use paddock_diff::{Changes, Reader};
use serde::Serialize;

use crate::history::History;
use crate::layout::{Manifest, Mark, Point, Source};
use crate::objects::Download;
use crate::restore::unreadable;
use crate::{Backups, DAMAGED, Result, Selection, during, summarise};

/// Several disks may be read back at once, beside their uploads.
const BYTES_AHEAD: usize = 32 << 20;

#[derive(Serialize)]
pub struct Verified {
    pub disks: usize,
    pub points: usize,
}

impl Backups<'_> {
    /// Does all that a restore of each selected point would, except to write a disk. A point that fails is marked, so that
    /// nothing builds on it or is deleted for its sake. One that succeeds loses such a mark.
    pub fn verify(&self, selection: &Selection) -> Result<Verified> {
        let (histories, mut points, mut failures) = (self.selected(selection)?, 0, Vec::new());
        if histories.is_empty() {
            return Err(selection.nothing_found());
        }
        for history in &histories {
            let mut proven = BTreeSet::new();
            // One merge proves a whole lineage, so the newest come first.
            let mut unproven = selection.points_of(history);
            points += unproven.len();
            while let Some(point) = unproven.pop() {
                match self.verify_lineage(history, point) {
                    Ok(()) => proven.extend(history.lineage(point)?.iter().map(|it| it.id)),
                    Err(problem) => failures.extend(self.condemn(&history.source, point, problem)),
                }
                unproven.retain(|point| !proven.contains(&point.id));
            }
            // The key to a store may only allow reading.
            _ = self
                .store
                .delete(proven.iter().flat_map(|&id| history.objects_of_marks(Mark::Damaged, id)).collect());
        }
        summarise(failures, self.watcher).map(|()| Verified { disks: histories.len(), points })
    }

    fn verify_lineage(&self, history: &History, point: &Point) -> Result<()> {
        let lineage = self.read_lineage(history, point)?;
        let task = format!("verifying {} up to {}", lineage[lineage.len() - 1].1.disk, point.id);
        let show = self.watcher.progress(task, lineage.iter().map(|(_, it)| it.objects).sum());
        let done = Cell::new(0);
        let count = |_| show(done.replace(done.get() + 1) + 1);
        read_to_end(&mut self.merge(&history.source, &lineage, &count)?)?;
        for (point, manifest) in &lineage {
            self.mend_spares(&history.source, point, manifest);
        }
        Ok(())
    }

    /// Looks after what a restore of a whole point does not read. The key to a store may only allow reading.
    fn mend_spares(&self, source: &Source, point: &Point, manifest: &Manifest) {
        let parity = self.mend_parity(&source.stream_of(point, manifest), 0..manifest.objects);
        if let Err(problem) = parity.and_then(|()| self.mend_manifest(source, point, manifest)) {
            self.watcher.remark(&format!("the point {} may not outlast further damage: {problem}", point.id));
        }
    }

    /// Reads one point's own objects, which takes little memory however long its chain is. Returns false if the point has
    /// been deleted meanwhile.
    pub(crate) fn read_back(&self, source: &Source, point: &Point) -> Result<bool> {
        let read = self.manifest(source, point).and_then(|manifest| {
            let show = self
                .watcher
                .progress(format!("reading {}@{} back", manifest.disk, manifest.snapshot), manifest.objects);
            let download = Download::new(self, source.stream_of(point, &manifest), BYTES_AHEAD, &show);
            read_to_end(&mut Reader::new(download).map_err(unreadable)?)?;
            self.mend_spares(source, point, &manifest);
            Ok(())
        });
        read.map(|()| true).or_else(|problem| self.condemn(source, point, problem).map_or(Ok(false), Err))
    }

    /// `None` if the point has only been deleted meanwhile.
    fn condemn(&self, source: &Source, point: &Point, problem: Problem) -> Option<Problem> {
        if problem.code == DAMAGED
            && let Ok(history) = self.history(source)
        {
            if history.points().all(|it| it != point) && self.check_store().is_ok() {
                return None;
            }
            if !history.has(Mark::Damaged, point.id) {
                _ = self.mark(source, Mark::Damaged, point.id);
            }
        }
        let name = self.manifest(source, point).map_or("the disk ".to_owned(), |it| it.disk + ":");
        Some(during(format!("the point {} of {name}{} cannot be restored", point.id, source.disk), problem))
    }
}

fn read_to_end(backup: &mut impl Changes) -> Result<()> {
    while backup.next_change().map_err(unreadable)?.is_some() {}
    Ok(())
}

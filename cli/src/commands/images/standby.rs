//! Brings a mirror's standby to its next point. If that fails or is killed, the cluster rolls the disk back.

use paddock_admin_types::{Disk, Kind, NewDiff, Problem};
use paddock_diff::{Changes, Checksum, Header};
use paddock_nbd_client::{self as nbd, BULK_REQUEST_BYTES, Map};

use super::restore::write_backup;
use super::{Copier, check_still_open, nbd_error, snapshot_of};
use crate::context::Outcome;

impl Copier<'_> {
    /// A full backup replaces all of the disk's data. Its snapshots stay. Returns the bytes of data.
    pub(super) fn change_standby(&self, disk: &Disk, backup: &mut dyn Changes) -> Outcome<u64> {
        let (name, header) = (&disk.exact_name(), backup.header().clone());
        let mut held = self.open(name)?;
        let new = |base| NewDiff { size: header.size(), base: Some(base), for_standby: true };
        match &header {
            Header::Diff(diff) => {
                let base = match self.check_base(name, &mut held, diff) {
                    // The gateway compares no disk with a snapshot behind which it has been rolled back.
                    Err(problem) if problem.code == "refused" => {
                        check_still_open(&mut held)?;
                        return Err(Problem { code: "changed".to_owned(), ..problem });
                    }
                    base => base?,
                };
                self.while_applying(name, &new(base.snapshot.id), || {
                    self.write_diff(name, held, base, diff, backup)
                })
            }
            Header::Full(_) => {
                // Another runner may have had the disk meanwhile. A failure would then roll back its copy.
                let disk = self.admin.disk(name)?;
                if header.snapshot().is_some_and(|it| snapshot_of(&disk, it).is_some()) {
                    return Ok(0);
                }
                let base = disk.snapshots.last().ok_or_else(|| {
                    Problem::new(
                        Kind::Failed,
                        "no_snapshot",
                        format!("{} has lost all its snapshots", disk.name),
                    )
                    .next("take one, or remove the disk; it is then copied again")
                })?;
                self.while_applying(name, &new(base.id), || self.replace_data(name, held, backup))
            }
        }
    }

    fn replace_data(&self, name: &str, mut held: nbd::Client, backup: &mut dyn Changes) -> Outcome<u64> {
        let mut disk = self.reopen(name, &mut held)?;
        let mut rest = 0..disk.export().size;
        while !rest.is_empty() {
            let (ranges, mut writer) = (self.map_some(name, Map::Data, &mut rest)?, disk.bulk_writer());
            for range in ranges {
                for start in range.clone().step_by(BULK_REQUEST_BYTES as usize) {
                    let length = u32::try_from(range.end - start).unwrap_or(u32::MAX).min(BULK_REQUEST_BYTES);
                    writer.zero(start, length).map_err(nbd_error)?;
                }
            }
            writer.finish().map_err(nbd_error)?;
        }
        let written = write_backup(&mut disk, backup, &self.progress(format!("replacing {name}")))?;
        let header = backup.header();
        self.pass_on_mark(name, header)?;
        let checksum =
            Checksum::survives_growth(header.size(), disk.export().size).then_some(written.checksum);
        self.finish_with_snapshot(name, header.snapshot().unwrap_or_default(), &mut disk, checksum)
            .map(|()| written.data_bytes)
    }
}

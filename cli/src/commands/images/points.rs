//! The exports and imports of `paddock backup` and `paddock mirror`.

use std::io::Write;
use std::path::{Path, PathBuf};

use paddock_admin_client::Client;
use paddock_admin_types::{Disk, Kind, MirrorMark, Problem, Snapshot};
use paddock_backup::{Cluster, Exported};
use paddock_diff::{Changes, Checksum, DiffError, Header, Record};
use paddock_membership::CopyId;

use super::export::{ExportOptions, full_header, may_have_lost_data};
use super::{Copier, snapshot_of};
use crate::commands::labels::NewLabels;
use crate::commands::snapshots::SnapshotName;
use crate::context::{Context, Outcome, Reporting};

pub(crate) struct Disks {
    admin: Client,
    socket: PathBuf,
    /// For restored disks, in place of the pools that they had.
    pub(crate) pool: Option<String>,
}

/// Keeps the store's own account of a failure, which an import would put down to a bad file.
struct FromStore<'a> {
    backup: &'a mut dyn Changes,
    failure: Option<Problem>,
}

impl Disks {
    pub(crate) fn open(context: &Context, socket: Option<PathBuf>) -> Outcome<Self> {
        let admin = context.client()?;
        Ok(Self { socket: socket.unwrap_or_else(|| admin.socket().to_owned()), admin, pool: None })
    }

    fn copier(&self) -> Copier<'_> {
        let (socket, id) = (self.socket.clone(), CopyId(rand::random()));
        Copier {
            admin: &self.admin,
            socket,
            id,
            labels: NewLabels::default(),
            pool: self.pool.clone(),
            mark: None,
            reporting: Reporting::BarOrLog,
        }
    }
}

impl Cluster for Disks {
    fn admin(&self) -> &Client {
        &self.admin
    }

    fn open_snapshot(&self, disk: &Disk, snapshot: &Snapshot) -> Outcome<Box<dyn std::any::Any>> {
        let name = SnapshotName { disk: disk.exact_name(), snapshot: snapshot.name.clone() };
        Ok(Box::new(self.copier().open(&name.to_string())?))
    }

    fn export(
        &self,
        disk: &Disk,
        snapshot: &Snapshot,
        base: Option<(&Snapshot, Option<Checksum>)>,
        output: &mut dyn Write,
    ) -> Outcome<Exported> {
        let (copier, options, output) =
            (self.copier(), ExportOptions::default(), (output, Path::new("the store")));
        let name = SnapshotName { disk: disk.exact_name(), snapshot: snapshot.name.clone() };
        let replaced = |it: &Snapshot| {
            Problem::new(
                Kind::Conflict,
                "other_base",
                format!("{}@{} is no longer what it was", disk.name, it.name),
            )
        };
        let open = || {
            let (source, listed) = copier.open_snapshot(&name, &options)?;
            let same = snapshot_of(&listed, &snapshot.name).filter(|it| it.id == snapshot.id).cloned();
            let is_marked = may_have_lost_data(&listed, same.as_ref());
            Ok::<_, Problem>((source, same.ok_or_else(|| replaced(snapshot))?, is_marked))
        };
        let Some((base, base_checksum)) = base else {
            let ((mut source, listed, may_have_lost_data), mut checksum) = (open()?, Checksum::default());
            let header = full_header(disk, Some(snapshot), source.export().size, may_have_lost_data);
            let data_bytes =
                copier.write_full(&name.to_string(), &mut source, header, &mut checksum, output)?;
            copier.note_checksum(&name.disk, &listed, checksum);
            return Ok(Exported { checksum, data_bytes, may_have_lost_data });
        };
        let diff = copier.open_diff(name.clone(), &base.name, &options)?;
        if diff.to.id != snapshot.id {
            return Err(replaced(snapshot));
        }
        if diff.from.id != base.id || base_checksum.is_some_and(|it| it != diff.header.checksum) {
            return Err(replaced(base));
        }
        let may_have_lost_data = diff.header.may_have_lost_data;
        let (data_bytes, derived) = copier.write_changes(diff, true, output)?;
        let read = || {
            open().and_then(|(mut source, listed, _)| copier.checksum_of(&disk.name, &listed, &mut source))
        };
        Ok(Exported { checksum: derived.map_or_else(read, Ok)?, data_bytes, may_have_lost_data })
    }

    fn import(&self, name: &str, backup: &mut dyn Changes, mark: Option<MirrorMark>) -> Outcome<u64> {
        let mut backup = FromStore { backup, failure: None };
        let imported = Copier { mark, ..self.copier() }.import_backup(&mut backup, name, None, || Ok(()));
        imported.map(|it| it.id).map_err(|problem| backup.failure.unwrap_or(problem))
    }

    fn change_standby(&self, disk: &Disk, backup: &mut dyn Changes) -> Outcome {
        let mut backup = FromStore { backup, failure: None };
        let changed = self.copier().change_standby(disk, &mut backup);
        changed.map(drop).map_err(|problem| backup.failure.unwrap_or(problem))
    }
}

impl Changes for FromStore<'_> {
    fn header(&self) -> &Header {
        self.backup.header()
    }

    fn next_change(&mut self) -> Result<Option<Record<'_>>, DiffError> {
        self.backup.next_change().map_err(|error| {
            self.failure = Some(paddock_backup::unreadable(error));
            DiffError::Damaged
        })
    }
}

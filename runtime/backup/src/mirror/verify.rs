//! `paddock mirror verify`. The two sites compare checksums at every point, but each derives its own from the changes.
//! Only a reading of all data shows that a diff has missed one, or was not applied.

use std::io;

use paddock_admin_types::{Disk, Kind, Problem};
use paddock_membership::MirrorPoint;

use super::layout::Note;
use super::survey::Group;
use super::{Choice, Mirrors};
use crate::{Result, digest, in_parallel, summarise};

/// Each reads as fast as the gateway allows.
const READERS: usize = 3;

impl Mirrors<'_> {
    /// Reads each disk's newest point at this site. One that is wrong is copied again. Returns how many disks it has read.
    pub fn verify(&self, choice: Choice) -> Result<usize> {
        let groups = self.chosen(choice)?.groups;
        let disks =
            Vec::from_iter(groups.iter().flat_map(|it| it.members().into_iter().map(move |disk| (it, disk))));
        let outcomes = in_parallel(&disks, READERS, |(group, disk)| {
            let mut group = (*group).clone();
            let outcome = self.again_on_conflict(&mut group, |group| self.verify_disk(group, disk));
            outcome.map_err(|problem| group.explain("verify", problem))
        });
        summarise(outcomes.into_iter().filter_map(Result::err).collect(), self.backups.watcher)
            .map(|()| disks.len())
    }

    fn verify_disk(&self, group: &mut Group, disk: &Disk) -> Result<()> {
        let disk = self.cluster.admin().disk(&disk.exact_name())?;
        let points = disk
            .snapshots
            .iter()
            .filter(|it| MirrorPoint::of_snapshot(&it.name).is_some_and(|it| it.0 == group.id));
        let Some((snapshot, agreed)) = points.rev().find_map(|it| Some((it, it.checksum.as_ref()?))) else {
            return Err(Problem::new(Kind::NotFound, "no_point", format!("{} has no point yet", disk.name)));
        };
        if self.cluster.export(&disk, snapshot, None, &mut io::sink())?.checksum.to_string() == *agreed {
            return Ok(());
        }
        self.note(group, Note::Wish { disk: digest(&disk.name), point: None })?;
        Err(Problem::new(Kind::Failed, "mirror_differs", format!("{} differs between the sites", disk.name))
            .because(format!(
                "{}@{} does not have the checksum on which they have agreed",
                disk.name, snapshot.name
            ))
            .next("the next point copies it in full; verify it again then, and report this as a bug"))
    }
}

//! Gives a restored disk the pool, project, labels, limits and privacy that its backup has.
//!
//! A backup is only a file, which anybody may have made. So each setting is restored by an ordinary command, which the
//! cluster checks against the caller's credential.

use paddock_admin_client::Client;
use paddock_admin_types::{Attachment, Disk, Kind, MirrorMark, NewImport, NewMirrorMark, Problem};
use paddock_diff::{Full, Header, Privacy, Settings};

use super::Copier;
use crate::context::Outcome;

pub(super) struct Restored {
    settings: Settings,
    /// The backup had no settings.
    is_default: bool,
    mark: Option<MirrorMark>,
}

impl Copier<'_> {
    /// A project's credential restores into its own project, and the command's labels replace the backup's.
    pub(super) fn settings_to_restore(&self, header: &Header) -> Outcome<Restored> {
        let kept = if let Header::Full(Full { settings, .. }) = header { settings.clone() } else { None };
        let mut restored = Restored {
            is_default: kept.is_none(),
            settings: kept.unwrap_or_default(),
            mark: self.mark.clone(),
        };
        let labels = &mut restored.settings.labels;
        labels.extend(self.admin.project().map(|project| ("project".to_owned(), project.to_owned())));
        labels.append(&mut self.labels.clone().into());
        restored.settings.pool = self.pool_to_restore(restored.settings.pool.take())?;
        Ok(restored)
    }

    /// The default pool may be too small or too slow for the disk. Only a mirror, which nobody can ask, falls back on it.
    fn pool_to_restore(&self, kept: Option<String>) -> Outcome<Option<String>> {
        let Some(kept) = kept.filter(|_| self.pool.is_none()) else { return Ok(self.pool.clone()) };
        if self.admin.pools()?.iter().any(|it| it.name == kept) {
            return Ok(Some(kept));
        }
        if self.mark.is_none() {
            return Err(Problem::new(
                Kind::NotFound,
                "no_such_pool",
                format!("this cluster has no pool {kept:?}"),
            )
            .because("the backup's disk was in that pool")
            .next("add --pool with one from paddock pool list, such as --pool default"));
        }
        remark!("note: this cluster has no pool {kept:?}, so the disk goes to the default one");
        Ok(None)
    }

    /// Adds the way out for a disk from a backup without settings, which no project's trust can open.
    pub(super) fn explain_privacy(&self, name: &str, problem: Problem) -> Problem {
        let is_bare = |disk: Disk| disk.private && !disk.restricted && !disk.labels.contains_key("project");
        if problem.code != "refused" || !self.admin.disk(name).is_ok_and(is_bare) {
            return problem;
        }
        problem.next(format!(
            "use a node's gateway, or paddock disk label {name} project=PROJECT, \
             or open it to every gateway with paddock disk detach {name} --to-anyone"
        ))
    }
}

impl Restored {
    pub(super) fn new_disk(&self, size: u64) -> NewImport {
        NewImport {
            size,
            labels: self.settings.labels.clone(),
            private: self.settings.privacy != Privacy::Open,
            pool: self.settings.pool.clone(),
        }
    }

    /// A restricted disk is closed to its project's trusted gateways too, so it is attached to the copy's alone.
    pub(super) fn before_writing(&self, admin: &Client, disk: &Disk) -> Outcome {
        if let Some(mark) = self.mark.clone() {
            admin.set_mirror_mark(&NewMirrorMark {
                disks: vec![disk.exact_name()],
                mark,
                taken_ms: None,
                original: None,
            })?;
        }
        if self.settings.privacy != Privacy::Restricted {
            return Ok(());
        }
        let gateway = disk.attached_to.clone().ok_or_else(|| {
            Problem::new(Kind::Conflict, "copy_lost_disk", format!("{} was taken from the import", disk.name))
        })?;
        admin.attach_disk(&disk.exact_name(), &Attachment { gateway, socket: None }).map(drop)
    }

    /// The limits come last, since they would slow the copy down.
    pub(super) fn before_finishing(&self, admin: &Client, disk: &Disk) -> Outcome {
        let limits = paddock_backup::limits_of(&self.settings);
        if limits.operations_per_second.or(limits.bytes_per_second).is_none() {
            return Ok(());
        }
        admin.limit_disk(&disk.exact_name(), &limits).map(drop)
    }

    /// The disk is whole by now, so nothing here fails the import.
    pub(super) fn after_finishing(&self, admin: &Client, name: &str, id: u64) {
        if self.settings.privacy == Privacy::Restricted {
            match admin.detach_disk(&format!("{name}:{id}"), false) {
                Ok(_) => remark!(
                    "{name} is attached to no gateway\n  to use it: paddock disk attach {name} --to GATEWAY"
                ),
                Err(problem) => remark!("{name} is still attached to this host's gateway: {problem}"),
            }
        } else if self.is_default && admin.project().is_none() {
            remark!(
                "{name} is private, since its backup does not say who may open it\n  \
                 to give it to a project: paddock disk label {name} project=PROJECT\n  \
                 to open it to every gateway: paddock disk detach {name} --to-anyone"
            );
        }
    }
}

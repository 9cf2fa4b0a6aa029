//! Creating, cloning, growing and deleting volumes.

use std::ops::RangeInclusive;

use paddock_admin_types::{Disk, NewClone, NewDisk, Removal, SnapshotsFate};
use tonic::Status;

use super::class::Class;
use super::{Controller, await_seal, plain_name};
use crate::proto::verdict::Confirmed;
use crate::proto::{
    Access, CreatedVolume, Empty, Grown, Growth, Id, NewVolume, SizeRange, Source, Validation, Verdict,
    Volume,
};
use crate::services::{Outcome, missing, required};

const DEFAULT_BYTES: u64 = 1 << 30;
const BLOCK_BYTES: u64 = paddock_types::BLOCK_BYTES as u64;
/// The label with the id of what a disk was cloned from. It tells a repeated call from another one with the same name.
const SOURCE: &str = "csi-source";

impl Controller {
    pub(crate) fn create_volume(&self, wanted: &NewVolume) -> Outcome<CreatedVolume> {
        let (name, sizes, mut class) = (
            plain_name(&wanted.name),
            sizes_in(wanted.size.unwrap_or_default())?,
            Class::parse(&wanted.parameters)?,
        );
        check_all(&wanted.accesses, &class)?;
        let source = wanted.source.clone().unwrap_or_default();
        class
            .labels
            .extend(source.snapshot.iter().chain(&source.volume).map(|it| (SOURCE.into(), it.id.clone())));
        let disk = match self.find(|client| client.disk(&name))? {
            Some(earlier) => earlier,
            None => self.create_disk(name, &sizes, &source, &class)?,
        };
        let id = disk.exact_name();
        let is_elsewhere = class.pool.as_ref().is_some_and(|pool| *pool != disk.pool);
        if is_elsewhere || !sizes.contains(&disk.size) || disk.labels.get(SOURCE) != class.labels.get(SOURCE)
        {
            return Err(Status::already_exists(format!(
                "the disk {} exists, with another size, source or pool",
                disk.name
            )));
        }
        if disk.unfinished.is_some() {
            await_seal(&id, || Ok(self.ask(|client| client.disk(&id))?.unfinished.is_none().then_some(())))?;
        }
        // A clone would otherwise be as slow as its source's pool, and stall with it.
        if class.pool.is_some() && !self.ask(|client| client.disk(&id))?.other_pools.is_empty() {
            self.ask(|client| client.flatten(&id))?;
        }
        if class.has_limits() {
            self.ask(|client| client.limit_disk(&id, &class.limits))?;
        }
        Ok(CreatedVolume {
            volume: Some(Volume {
                bytes: disk.size,
                id,
                context: class.context(),
                source: wanted.source.clone(),
            }),
        })
    }

    fn create_disk(
        &self,
        name: String,
        sizes: &RangeInclusive<u64>,
        source: &Source,
        class: &Class,
    ) -> Outcome<Disk> {
        let (labels, pool) = (class.labels.clone(), class.pool.clone());
        let (disk, snapshot, source_bytes) = match (&source.snapshot, &source.volume) {
            (Some(Id { id }), _) => {
                let found = self
                    .find_snapshot(id)?
                    .ok_or_else(|| Status::not_found(format!("there is no snapshot {id:?}")))?;
                (found.exact_disk, Some(found.snapshot.name), found.snapshot.size)
            }
            (None, Some(Id { id })) => {
                (required(id, "source")?.to_owned(), None, self.ask(|client| client.disk(id))?.size)
            }
            (None, None) => {
                let size = if *sizes.start() == 0 { DEFAULT_BYTES.min(*sizes.end()) } else { *sizes.start() };
                return self.ask(|client| client.create_labelled_disk(&NewDisk { name, size, labels, pool }));
            }
        };
        if source_bytes > *sizes.end() {
            return Err(Status::out_of_range(format!(
                "a clone has at least the {source_bytes} bytes of its source"
            )));
        }
        let clone = NewClone { name, size: Some(source_bytes.max(*sizes.start())), labels, pool };
        self.ask(|client| client.create_clone(&disk, snapshot.as_deref(), &clone))
    }

    /// The disk goes to the trash. All its snapshots stay, since Kubernetes can adopt one without telling the driver.
    pub(crate) fn delete_volume(&self, Id { id }: &Id) -> Outcome {
        let how = Removal { snapshots: Some(SnapshotsFate::Keep), ..Removal::default() };
        self.find(|client| client.remove_disk_with(id, how))?;
        Ok(Empty {})
    }

    pub(crate) fn controller_expand_volume(&self, Growth { volume, size }: &Growth) -> Outcome<Grown> {
        let sizes = sizes_in(size.ok_or_else(|| missing("capacity range"))?)?;
        let mut disk = self.ask(|client| client.disk(volume))?;
        if disk.size < *sizes.start() {
            disk = self.ask(|client| client.grow_disk(volume, *sizes.start()))?;
        }
        // For a raw block device, the node's part is to wait until its kernel has the new size.
        Ok(Grown { bytes: disk.size, needs_node: true })
    }

    pub(crate) fn validate_volume_capabilities(&self, wanted: &Validation) -> Outcome<Verdict> {
        let Validation { volume, context, accesses } = wanted.clone();
        Access::required(accesses.first()).and(required(&volume, "volume id"))?;
        self.ask(|client| client.disk(&volume))?;
        Ok(match Class::parse(&context).and_then(|class| check_all(&accesses, &class)) {
            Ok(()) => Verdict { confirmed: Some(Confirmed { context, accesses }), message: String::new() },
            Err(refusal) => Verdict { confirmed: None, message: refusal.message().into() },
        })
    }
}

fn check_all(accesses: &[Access], class: &Class) -> Outcome<()> {
    Access::required(accesses.first())?;
    accesses.iter().try_for_each(|access| access.check(class.may_migrate).map(drop))
}

/// The sizes in the range that are whole blocks.
fn sizes_in(SizeRange { min_bytes, max_bytes }: SizeRange) -> Outcome<RangeInclusive<u64>> {
    let (Ok(min), Ok(max)) = (u64::try_from(min_bytes), u64::try_from(max_bytes)) else {
        return Err(Status::invalid_argument("a size cannot be negative"));
    };
    let sizes = min.next_multiple_of(BLOCK_BYTES)..=if max == 0 { u64::MAX } else { max - max % BLOCK_BYTES };
    if sizes.is_empty() || *sizes.end() == 0 {
        return Err(Status::out_of_range(format!(
            "no size from {min} to {max} bytes is a multiple of {BLOCK_BYTES}"
        )));
    }
    Ok(sizes)
}

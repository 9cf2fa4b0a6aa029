//! The node plugin. *Staging* a volume maps its disk and mounts its file system, once for the node. *Publishing* binds
//! that file system, or the raw device, to a pod's path.
//!
//! Its only state is a file with the token in the staging folder, under the mount, since unstaging is told no token.

mod device;
mod format;
mod mounts;

use std::collections::HashMap;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use paddock_mapper::Mapping;
use tonic::Status;

use self::device::Device;
use crate::access::{FileSystem, PORTAL, TOKEN, UNWRITTEN};
use crate::proto::usage::Unit;
use crate::proto::{
    Access, Capabilities, Empty, Id, NodeGrown, NodeGrowth, Publish, Stage, Statistics, Usage, VolumePath,
};
use crate::services::{Outcome, missing, required};

pub(crate) struct Node {
    pub(crate) gateway: String,
}

impl Node {
    pub(crate) fn node_get_capabilities(&self, _: &Empty) -> Outcome<Capabilities> {
        const STAGING: i32 = 1;
        const STATISTICS: i32 = 2;
        const GROWTH: i32 = 3;
        const MODES_FOR_PODS: i32 = 5;
        Ok(Capabilities::of(&[STAGING, STATISTICS, GROWTH, MODES_FOR_PODS]))
    }

    pub(crate) fn node_get_info(&self, _: &Empty) -> Outcome<Id> {
        Ok(Id { id: self.gateway.clone() })
    }

    pub(crate) fn node_stage_volume(&self, wanted: &Stage) -> Outcome {
        let (staging, access) = (path(&wanted.staging_path)?, Access::required(wanted.access.as_ref())?);
        let device = stage(staging, &wanted.attachment, access)?;
        if access.kind()?.is_some() {
            // An earlier call may have been interrupted just after it had mounted the volume.
            device.grow_file_system(staging)?;
        }
        Ok(Empty {})
    }

    pub(crate) fn node_unstage_volume(&self, staged: &VolumePath) -> Outcome {
        unstage(path(&staged.path)?, None)?;
        Ok(Empty {})
    }

    pub(crate) fn node_publish_volume(&self, wanted: &Publish) -> Outcome {
        let (staging, target, access) =
            (path(&wanted.staging_path)?, path(&wanted.path)?, Access::required(wanted.access.as_ref())?);
        let read_only = wanted.read_only || access.is_read_only();
        // A kubelet that was cut off does not know that the volume has been elsewhere, and has a new token.
        let device = stage(staging, &wanted.attachment, access)?;
        let is_raw = access.kind()?.is_none();
        let is_published =
            if is_raw && read_only { device.view_at(target).is_some() } else { device.is_at(target) };
        if !is_published {
            unpublish(target)?;
            if is_raw {
                File::create(target).map_err(failed)?;
                mounts::bind(&if read_only { device.new_view()? } else { device }.0, target)?;
            } else {
                fs::create_dir_all(target).map_err(failed)?;
                mounts::bind(staging, target)?;
            }
        }
        if read_only {
            mounts::make_read_only(target)?;
        }
        Ok(Empty {})
    }

    pub(crate) fn node_unpublish_volume(&self, published: &VolumePath) -> Outcome {
        let target = path(&published.path)?;
        unpublish(target)?;
        match if target.is_dir() { fs::remove_dir(target) } else { fs::remove_file(target) } {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(failed(error)),
            _ => Ok(Empty {}),
        }
    }

    pub(crate) fn node_get_volume_stats(
        &self,
        VolumePath { volume, path }: &VolumePath,
    ) -> Outcome<Statistics> {
        let path = Path::new(required(volume, "volume id").and(required(path, "path"))?);
        let device = Device::at(path)?;
        if !path.is_dir() {
            return Ok(Statistics {
                usage: vec![Usage { total: device.bytes()?, unit: Unit::Bytes.into(), ..Usage::default() }],
            });
        }
        let counts = rustix::fs::statvfs(path).map_err(failed)?;
        let usage = |unit: Unit, [total, free, available]: [u64; 3]| Usage {
            total,
            used: total - free,
            available,
            unit: unit.into(),
        };
        let bytes = [counts.f_blocks, counts.f_bfree, counts.f_bavail].map(|blocks| blocks * counts.f_frsize);
        let inodes = [counts.f_files, counts.f_ffree, counts.f_ffree];
        Ok(Statistics { usage: vec![usage(Unit::Bytes, bytes), usage(Unit::Inodes, inodes)] })
    }

    pub(crate) fn node_expand_volume(&self, wanted: &NodeGrowth) -> Outcome<NodeGrown> {
        let (published, staging) =
            (Path::new(required(&wanted.path, "path")?), Path::new(&wanted.staging_path));
        let device = Device::at(published)?;
        let bytes = device.bytes()?;
        if bytes.cast_signed() < wanted.size.unwrap_or_default().min_bytes {
            return Err(Status::unavailable(
                "this node's gateway has yet to tell its kernel of the new size",
            ));
        }
        device.grow_views()?;
        if published.is_dir() {
            // A pod's mount may be read-only.
            device.grow_file_system(if device.is_at(staging) { staging } else { published })?;
        }
        Ok(NodeGrown { bytes })
    }
}

fn stage(staging: &Path, attachment: &HashMap<String, String>, access: &Access) -> Outcome<Device> {
    let (kind, field) = (access.kind()?, |key| attachment.get(key).ok_or_else(|| missing("publish context")));
    let (token, portal) = (field(TOKEN)?, field(PORTAL)?.parse().map_err(|_| missing("valid portal"))?);
    // This comes first, so that a late call with a removed token fails before it can disturb the present one's mount.
    let device = Device(paddock_mapper::map(token, portal).map_err(failed)?);
    if device.is_at(staging) {
        return Ok(device);
    }
    let is_recorded = fs::read_to_string(staging.join(TOKEN)).is_ok_and(|it| it == *token);
    if let Err(refusal) = unstage(staging, Some(token)) {
        // No later unstaging would know of this token.
        if let Some(mapping) = Mapping::of_token(token).filter(|_| !is_recorded) {
            _ = mapping.unmap();
        }
        return Err(refusal);
    }
    fs::write(staging.join(TOKEN), token).map_err(failed)?;
    if let (Some(kind), Some(wanted)) = (kind, &access.file_system)
        && let Err(refusal) = mount(
            &device,
            staging,
            kind,
            &wanted.options,
            access.is_read_only(),
            attachment.contains_key(UNWRITTEN),
        )
    {
        // The kubelet does not unstage what it could not stage.
        unstage(staging, None)?;
        return Err(refusal);
    }
    Ok(device)
}

/// What is only to be read is neither formatted, repaired nor grown.
fn mount(
    device: &Device,
    folder: &Path,
    kind: FileSystem,
    options: &[String],
    is_read_only: bool,
    was_unwritten: bool,
) -> Outcome<()> {
    let options = [options, is_read_only.then(|| "ro".to_owned()).as_slice()].concat();
    if !options.iter().flat_map(|it| it.split(',')).any(|it| it == "ro") {
        format::format_if_blank(device, kind, was_unwritten)?;
        if kind == FileSystem::Ext4 {
            device.check_file_system()?;
        }
    }
    mounts::mount(&device.0, folder, kind, &options)?;
    // A clone may be larger than its source.
    device.grow_file_system(folder)
}

/// A view goes only after its mount, since the next loop device gets its number.
fn unpublish(target: &Path) -> Outcome<()> {
    let view = Device::loop_at(target);
    mounts::unmount(target)?;
    view.as_ref().map_or(Ok(()), Device::remove_view)
}

/// Unmounts and unmaps what is staged in this folder, but leaves the device of the token `kept`.
fn unstage(staging: &Path, kept: Option<&str>) -> Outcome<()> {
    mounts::unmount(staging)?;
    match fs::read_to_string(staging.join(TOKEN)) {
        Ok(token) if Some(&*token) != kept => {
            if let Some(mapping) = Mapping::of_token(&token) {
                // A call that was interrupted may have left a view.
                for view in mapping.device().map(Device).iter().flat_map(Device::views) {
                    Device::remove_view(&view)?;
                }
                mapping.unmap().map_err(failed)?;
            }
            fs::remove_file(staging.join(TOKEN)).map_err(failed)
        }
        Err(error) if error.kind() != ErrorKind::NotFound => Err(failed(error)),
        _ => Ok(()),
    }
}

fn path(field: &str) -> Outcome<&Path> {
    Some(Path::new(field)).filter(|path| path.is_absolute()).ok_or_else(|| missing("absolute path"))
}

fn failed(error: impl Display) -> Status {
    Status::internal(error.to_string())
}

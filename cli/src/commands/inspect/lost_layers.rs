//! Exports the layers that stores have and the event log does not know, as after a `force-quorum` that gave a disk up.
//! Blocks beyond a disk's end, from a growth that was given up, are exported too.
//!
//! A store knows no names, sizes or parents. So each layer becomes a sparse file that is named after its id.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use paddock_admin_types::{Kind, Problem};
use paddock_page_store::InspectedBlock;
use paddock_types::{BLOCK_BYTES, BlockRange, Content, LayerId, OBJECT_BYTES, ObjectId};
use serde::Serialize;

use super::StoppedNode;
use crate::context::{Context, Outcome, failed};
use crate::format::{size, table};

#[derive(Serialize)]
struct Exported {
    file: PathBuf,
    written_bytes: u64,
    /// These have no good copy of their newest version, or a store cannot read their stamps.
    damaged_blocks: u64,
}

pub(super) fn export(context: &Context, nodes: &mut [StoppedNode], folder: &Path) -> Outcome {
    let views = nodes.iter().filter_map(|node| node.view.as_ref());
    let newest = views.max_by_key(|view| view.latest_generation()).cloned();
    let known_bytes = |layer| {
        let Some((view, layer)) = newest.as_ref().and_then(|it| Some((it, it.resolve_layer(layer)?))) else {
            return 0;
        };
        view.disk_of_layer(layer).map_or(u64::MAX, |disk| disk.size)
    };
    let mut layers = BTreeMap::<LayerId, BTreeSet<ObjectId>>::new();
    for (object, _) in nodes.iter().flat_map(|node| node.store.objects()) {
        if object.index.offset() + OBJECT_BYTES > known_bytes(object.layer) {
            layers.entry(object.layer).or_default().insert(object);
        }
    }

    let cannot_export = |path: &Path, error| failed("cannot_export")(format!("{}: {error}", path.display()));
    let made = DirBuilder::new().mode(0o700).create(folder).and_then(|()| paddock_durable::sync_name(folder));
    made.map_err(|error| cannot_export(folder, error))?;
    let mut all = Vec::new();
    for (layer, objects) in layers {
        let path = folder.join(format!("layer-{}.raw", layer.0));
        all.extend(
            export_layer(nodes, &objects, known_bytes(layer), &path)
                .map_err(|error| cannot_export(&path, error))?,
        );
    }
    let row = |it: &Exported| {
        [it.file.display().to_string(), size(it.written_bytes), it.damaged_blocks.to_string()]
    };
    context.show(&all, table(["FILE", "WRITTEN", "DAMAGED BLOCKS"], all.iter().map(row)));
    if all.iter().any(|it| it.damaged_blocks > 0) {
        let problem = Problem::new(Kind::Failed, "damaged", "some blocks are damaged, and are left out");
        return Err(problem.next("export again from other drives"));
    }
    let mut set_aside = newest.iter().flat_map(|view| view.drives_set_aside());
    if let Some((drive, name)) = set_aside.find(|&(drive, _)| nodes.iter().all(|it| it.drive() != drive)) {
        let message =
            format!("the export may lack blocks, since drive {name}/{} is set aside too", drive.number());
        return Err(
            Problem::new(Kind::Failed, "incomplete", message).next("export again with all such drives")
        );
    }
    Ok(())
}

/// Exports the blocks from `start` on. Leaves no file if there are none.
fn export_layer(
    nodes: &mut [StoppedNode],
    objects: &BTreeSet<ObjectId>,
    start: u64,
    path: &Path,
) -> io::Result<Option<Exported>> {
    let file = File::create_new(path)?;
    let mut exported = Exported { file: path.to_owned(), written_bytes: 0, damaged_blocks: 0 };
    file.set_len(objects.iter().map(|it| it.index.offset() + OBJECT_BYTES).max().unwrap_or(0))?;
    for &object in objects {
        let Some(copies) = newest_copies(nodes, object)? else {
            exported.damaged_blocks += OBJECT_BYTES / BLOCK_BYTES as u64;
            continue;
        };
        for (node, InspectedBlock { block, version, offset, intact, .. }) in copies {
            let place = object.index.offset() + u64::from(block) * BLOCK_BYTES as u64;
            let bytes = match (version.content, offset) {
                _ if place + BLOCK_BYTES as u64 <= start => continue,
                (Content::Unwritten, _) => continue,
                (Content::Zero, _) => Some(vec![0; BLOCK_BYTES].into()),
                (Content::Data, Some(offset)) if intact => nodes[node].store.page_at(offset)?,
                (Content::Data | Content::Damaged, _) => None,
            };
            if let Some(bytes) = bytes {
                file.write_all_at(&bytes, place)?;
                exported.written_bytes += BLOCK_BYTES as u64;
            } else {
                exported.damaged_blocks += 1;
            }
        }
    }
    if exported.written_bytes == 0 && exported.damaged_blocks == 0 {
        return std::fs::remove_file(path).map(|()| None);
    }
    file.sync_all()?;
    paddock_durable::sync_name(path)?;
    Ok(Some(exported))
}

/// The best copy of each block, with the index of its node. `None` if some store cannot tell what it has.
fn newest_copies(
    nodes: &mut [StoppedNode],
    object: ObjectId,
) -> io::Result<Option<Vec<(usize, InspectedBlock)>>> {
    let mut newest = BTreeMap::new();
    for (index, node) in nodes.iter_mut().enumerate() {
        let Some(copies) = node.store.blocks(object, BlockRange::OBJECT)? else { return Ok(None) };
        for copy in copies {
            let best = newest.entry(copy.block).or_insert((index, copy));
            if (copy.version, copy.intact) > (best.1.version, best.1.intact) {
                *best = (index, copy);
            }
        }
    }
    Ok(Some(newest.into_values().collect()))
}

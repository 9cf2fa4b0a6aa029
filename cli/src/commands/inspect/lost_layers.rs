//! Exports the layers that stores have and the event log does not know, as after a `force-quorum` that gave a disk up.
//! Blocks beyond a disk's end, from a growth that was given up, are exported too.
//!
//! A store that `accept-loss` gave up has its blocks of the lost slots exported, into files of their own.
//!
//! A store knows no names, sizes or parents. So each layer becomes a sparse file that is named after its id.

use std::collections::BTreeMap;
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

/// Each with the indexes of the stores from which to take it.
type Objects = BTreeMap<ObjectId, Vec<usize>>;
type Layers = BTreeMap<LayerId, Objects>;

#[derive(Serialize)]
struct Exported {
    file: PathBuf,
    /// Unless the cluster has lost the whole layer.
    disk: Option<String>,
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
    let (mut unknown, mut given_up) = (Layers::new(), Layers::new());
    for (index, node) in nodes.iter().enumerate() {
        let record =
            newest.as_ref().and_then(|view| view.given_up_store(node.drive(), node.store.watermark()));
        for (object, _) in node.store.objects() {
            if object.index.offset() + OBJECT_BYTES > known_bytes(object.layer) {
                unknown.entry(object.layer).or_default().insert(object, Vec::from_iter(0..nodes.len()));
            }
            // The other stores have gone on without these writes, perhaps under later stamps.
            if known_bytes(object.layer) > 0 && record.is_some_and(|it| it.slots.contains(&object.slot)) {
                given_up.entry(object.layer).or_default().entry(object).or_default().push(index);
            }
        }
    }

    let cannot_export = |path: &Path, error| failed("cannot_export")(format!("{}: {error}", path.display()));
    let made = DirBuilder::new().mode(0o700).create(folder).and_then(|()| paddock_durable::sync_name(folder));
    made.map_err(|error| cannot_export(folder, error))?;
    let mut all = Vec::new();
    let unknown = unknown.iter().map(|(&layer, objects)| ("layer", layer, objects, known_bytes(layer)));
    let given_up = given_up.iter().map(|(&layer, objects)| ("given-up", layer, objects, 0));
    for (kind, layer, objects, start) in unknown.chain(given_up) {
        let path = folder.join(format!("{kind}-{}.raw", layer.0));
        let exported =
            export_layer(nodes, objects, start, &path).map_err(|error| cannot_export(&path, error))?;
        let disk = newest.as_ref().and_then(|view| view.disk_of_layer(view.resolve_layer(layer)?));
        all.extend(exported.map(|it| Exported { disk: disk.map(|disk| disk.name.clone()), ..it }));
    }
    let row = |it: &Exported| {
        let disk = it.disk.clone().unwrap_or_else(|| "-".to_owned());
        [it.file.display().to_string(), disk, size(it.written_bytes), it.damaged_blocks.to_string()]
    };
    context.show(&all, table(["FILE", "DISK", "WRITTEN", "DAMAGED BLOCKS"], all.iter().map(row)));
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
    objects: &Objects,
    start: u64,
    path: &Path,
) -> io::Result<Option<Exported>> {
    let file = File::create_new(path)?;
    let mut exported = Exported { file: path.to_owned(), disk: None, written_bytes: 0, damaged_blocks: 0 };
    file.set_len(objects.keys().map(|it| it.index.offset() + OBJECT_BYTES).max().unwrap_or(0))?;
    for (&object, stores) in objects {
        let Some(copies) = newest_copies(nodes, stores, object)? else {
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
    stores: &[usize],
    object: ObjectId,
) -> io::Result<Option<Vec<(usize, InspectedBlock)>>> {
    let mut newest = BTreeMap::new();
    for &index in stores {
        let Some(copies) = nodes[index].store.blocks(object, BlockRange::OBJECT)? else { return Ok(None) };
        for copy in copies {
            let best = newest.entry(copy.block).or_insert((index, copy));
            if (copy.version, copy.intact) > (best.1.version, best.1.intact) {
                *best = (index, copy);
            }
        }
    }
    Ok(Some(newest.into_values().collect()))
}

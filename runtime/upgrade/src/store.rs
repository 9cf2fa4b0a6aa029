//! Builds a page store from a store of the extent engine, on the same device or on another.

use std::ops::Range;

use bytes::Bytes;
use paddock_page_store::format::{HEAD_PAGES, PAGE, Page, Reader};
use paddock_page_store::{Import, ImportedBlock, Inspection, Keys, Secret, Settings};
use paddock_store_api::{Action, Device, Identity, OpenError};
use paddock_types::{Content, ObjectId};
use serde::{Deserialize, Serialize};

use crate::old::store::{Block, Store};
use crate::staging::{Staged, Staging};
use crate::state::drive_of;

/// The most that a block takes in the new map, in both copies: a run of its own, with a stamp, a page and a tag.
const MAP_BYTES_PER_BLOCK: u64 = 96;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Converted {
    pub(crate) staged: Staged,
    pub(crate) damaged_blocks: usize,
}

/// The size of a new store, at most, if it spares this many bytes of the old one.
pub(crate) fn needed_bytes(old: &Store, spared: &[Range<Page>]) -> u64 {
    let spared_bytes: u64 = spared.iter().map(|pages| (pages.end - pages.start) * PAGE).sum();
    let written = old.logged_bytes() + old.data_bytes() / PAGE * MAP_BYTES_PER_BLOCK + Import::bytes_for(0);
    old.first_extent_page() * PAGE + (spared_bytes + written).max(Import::bytes_for(old.data_bytes()))
}

/// Reads and checks every block. With a `target`, all data is copied there. Without one it stays where it is, unless
/// it is still in the old log, and the old store is left whole. `progress` is given each amount of data that is done.
pub(crate) fn convert<D: Device>(
    old: &mut Store,
    source: &mut D,
    mut target: Option<&mut D>,
    capacity_bytes: u64,
    progress: &mut dyn FnMut(u64),
) -> Result<Converted, OpenError> {
    // What a killed process has left in the drive's cache must not vanish after it was read.
    source.perform(&Action::Sync)?;
    let spared = if target.is_none() { old.occupied() } else { Vec::new() };
    let is_spared = |page: &Page| {
        spared.get(spared.partition_point(|it| it.end <= *page)).is_some_and(|it| it.contains(page))
    };
    let (mut staged, mut damaged_blocks, mut data_blocks) = (Staged::default(), 0, 0);
    let mut staging = Staging { device: target.as_deref_mut().unwrap_or(source), staged: &mut staged };
    let mut import = Import::begin(&mut staging, settings(old, capacity_bytes), &spared)?;

    for (object, data_bytes) in old.objects() {
        let mut blocks = read(old, source, object)?;
        for block in &mut blocks {
            match block {
                ImportedBlock::Data { page, .. } => {
                    (*page, data_blocks) = (page.filter(is_spared), data_blocks + 1)
                }
                ImportedBlock::Damaged(_) => damaged_blocks += 1,
                ImportedBlock::Unwritten | ImportedBlock::Zero(_) => {}
            }
        }
        let mut staging = Staging { device: target.as_deref_mut().unwrap_or(source), staged: &mut staged };
        import.add(&mut staging, object, blocks)?;
        progress(data_bytes);
    }

    let mut staging = Staging { device: target.unwrap_or(source), staged: &mut staged };
    import.finish(&mut staging, old.assignments(), old.watermark(), old.proof())?;
    let found = Inspection::open(staging)?;
    if (found.watermark(), found.data_bytes()) != (old.watermark(), data_blocks * PAGE) {
        return Err(OpenError::Inconsistent);
    }
    Ok(Converted { staged, damaged_blocks })
}

/// The new ring takes the place of the old log. A new secret voids all that the old store has left there.
pub(crate) fn settings(old: &Store, capacity_bytes: u64) -> Settings {
    let identity = Identity { cluster: old.identity().cluster, drive: drive_of(old.identity().node) };
    let keys = Keys { digests: old.digest_key(), checksums: Secret(rand::random()) };
    let usual = Settings::new(identity, old.watermark().store, keys, capacity_bytes);
    Settings { ring_bytes: usual.ring_bytes.min((old.first_extent_page() - HEAD_PAGES) * PAGE), ..usual }
}

/// A page that cannot be read is an error, since the fault may pass, and the page may be a block's last copy.
fn read(old: &mut Store, device: &mut dyn Device, object: ObjectId) -> Result<Vec<ImportedBlock>, OpenError> {
    let blocks = old.blocks(device, object)?;
    let mut pages = Reader::new(device).pages(blocks.iter().filter_map(|block| block.page))?.into_iter();
    let mut import = |block: &Block| {
        let stamp = block.version().stamp;
        let Some(page) = block.page else {
            return Ok(match block.version().content {
                Content::Unwritten => ImportedBlock::Unwritten,
                Content::Zero => ImportedBlock::Zero(stamp),
                Content::Damaged | Content::Data => ImportedBlock::Damaged(stamp),
            });
        };
        let bytes: Bytes = pages.next().flatten().ok_or(OpenError::Unreadable { offset: page * PAGE })?;
        Ok(match old.is_intact(object, block, &bytes) {
            true => ImportedBlock::Data { stamp, bytes, page: Some(page) },
            false => match old.repaired(page).filter(|bytes| old.is_intact(object, block, bytes)) {
                Some(bytes) => ImportedBlock::Data { stamp, bytes, page: None },
                None => ImportedBlock::Damaged(stamp),
            },
        })
    };
    blocks.iter().map(&mut import).collect()
}

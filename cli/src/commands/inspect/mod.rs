//! `paddock inspect`: reads the stores of stopped nodes as those nodes would find them at their next start.
//!
//! It needs no running cluster, and changes nothing of theirs.

mod keys;
mod lost_layers;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use paddock_admin_types::{Kind, Problem};
use paddock_device::{FileError, StoreFile};
use paddock_membership::View;
use paddock_page_store::format::Label;
use paddock_page_store::{InspectedBlock, Inspection};
use paddock_types::{BLOCK_BYTES, BlockRange, Content, DriveId, Losses, ObjectId, ObjectIndex};
use serde::Serialize;

use self::keys::KeyFiles;
use crate::context::{Context, Outcome, failed};
use crate::format::{parse_size, size, table};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  paddock inspect /var/lib/paddock
  paddock inspect /tmp/demo/n*/data --disk web-1 --offset 12M    Count the copies of one block

Copies of one write have the same stamp. The SHA-256 is that of the block's 4,096 bytes.
If a store cannot be read, the others are shown, and the command then fails.")]
pub(crate) struct Args {
    /// The data folders of stopped nodes
    #[arg(required = true, value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    /// Show each node's copy of one block of this disk
    #[arg(long, value_name = "NAME")]
    disk: Option<String>,
    /// Any byte of that block
    #[arg(long, default_value = "0", requires = "disk", value_parser = parse_size)]
    offset: u64,
    /// The node's drives, if its stores are not in its data folder
    #[arg(long = "device", value_name = "PATH")]
    devices: Vec<PathBuf>,
    /// The node's node.pem, or the cluster's authority.pem [default: beside each FOLDER, or beside admin.toml]
    #[arg(long = "key-file", value_name = "FILE")]
    key_files: Vec<PathBuf>,
    /// Copy what the cluster has lost, and drives that are set aside still have, into this new folder
    #[arg(long, value_name = "FOLDER", conflicts_with = "disk")]
    export_lost: Option<PathBuf>,
}

struct StoppedNode {
    name: String,
    store: Inspection<StoreFile>,
    view: Option<Arc<View>>,
}

#[derive(Serialize)]
struct Summary {
    node: String,
    drive: u16,
    store_id: String,
    /// The epoch of the last rejoin that the store has recorded.
    rejoin_epoch: u64,
    commits: u64,
    slots: usize,
    /// In these the node stands in for another, and has only the latest writes.
    stand_in_slots: usize,
    objects: usize,
    data_bytes: u64,
    lost_stamps: bool,
}

/// One node's copy of one block.
#[derive(Default, Serialize)]
struct BlockCopy {
    node: String,
    drive: u16,
    /// `data`, `zeroes`, `damaged`, `unwritten`, or `lost` if its stamp cannot be read.
    content: &'static str,
    /// Generation and sequence.
    stamp: Option<String>,
    sha256: Option<String>,
    /// Where its bytes lie in the store's file.
    file_offset: Option<u64>,
    /// The node in whose place this one takes new writes.
    stands_in_for: Option<String>,
}

impl Args {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let (mut nodes, mut unreadable) = (Vec::new(), Vec::new());
        let keys = KeyFiles::new(&self.key_files, &self.folders, context.config())?;
        for (folder, path, is_found) in self.stores() {
            match StoppedNode::open(folder, path, is_found, &keys) {
                Err(problem) if problem.code == "bad_store" => unreadable.push(problem),
                node => nodes.push(node?),
            }
        }
        // A dead drive is a common reason to look at the others.
        let shown = if nodes.is_empty() { Ok(()) } else { self.show(context, nodes) };
        let last = unreadable.pop();
        unreadable.iter().for_each(|problem| remark!("error: {problem}"));
        last.map_or(shown, Err)
    }

    /// Each store with a folder whose log describes it, and whether it was found there. Devices take the place of a
    /// single folder's stores, and add to those of several.
    fn stores(&self) -> Vec<(&Path, PathBuf, bool)> {
        let counts = |path: &PathBuf| self.devices.is_empty() || (self.folders.len() > 1 && path.exists());
        let mut stores = Vec::new();
        for folder in &self.folders {
            let found = paddock_daemon::stores_in(folder).into_iter().filter(counts);
            stores.extend(found.map(|path| (folder.as_path(), path, true)));
        }
        stores.extend(self.devices.iter().map(|path| (self.folders[0].as_path(), path.clone(), false)));
        stores
    }

    fn show(&self, context: &Context, mut nodes: Vec<StoppedNode>) -> Outcome {
        if let Some(folder) = &self.export_lost {
            return lost_layers::export(context, &mut nodes, folder);
        }
        let Some(disk) = &self.disk else {
            let summaries: Vec<Summary> = nodes.iter().map(StoppedNode::summary).collect();
            let header = ["DRIVE", "STORE", "REJOIN EPOCH", "COMMITS", "SLOTS", "OBJECTS", "DATA"];
            context.show(&summaries, table(header, summaries.iter().map(Summary::row)));
            return Ok(());
        };
        let (view, layers, block) = address(&nodes, disk, self.offset)?;
        // Of a node's drives, those that have the slot are shown, or else its first.
        let has_slot = |node: &StoppedNode| node.store.slots().any(|(slot, _)| slot == layers[0].slot);
        let mut shown = BTreeSet::from_iter(nodes.iter().filter(|it| has_slot(it)).map(|it| it.name.clone()));
        nodes.retain(|node| has_slot(node) || shown.insert(node.name.clone()));
        let seats = view.slot(layers[0].slot).expect("a disk's slots are in use").seats;
        let mut copies = Vec::new();
        for node in &mut nodes {
            let covered = seats.into_iter().find(|seat| seat.stand_in == Some(node.drive()));
            let stands_in_for = covered.map(|seat| view.name_of(seat.drive.host()));
            copies.push(BlockCopy { stands_in_for, ..node.copy(&layers, block)? });
        }
        context.show(
            &copies,
            table(["DRIVE", "CONTENT", "STAMP", "SHA-256"], copies.iter().map(BlockCopy::row)),
        );
        Ok(())
    }
}

/// Finds the block in the newest of the nodes' logs. Returns that, its object in each layer of the disk, and its
/// index within those objects.
fn address(nodes: &[StoppedNode], name: &str, offset: u64) -> Outcome<(Arc<View>, Vec<ObjectId>, u16)> {
    let newest = nodes.iter().filter_map(|node| node.view.as_ref()).max_by_key(|view| view.position());
    let disk = newest.and_then(|view| view.disk_named(name)).filter(|disk| offset < disk.size);
    let Some((view, disk)) = newest.zip(disk) else {
        let message = format!("these nodes know no disk named {name} with a byte at offset {offset}");
        return Err(Problem::new(Kind::NotFound, "no_such_disk", message));
    };
    let index = ObjectIndex::containing(offset);
    let block =
        u16::try_from((offset - index.offset()) / BLOCK_BYTES as u64).expect("an object has few blocks");
    let slot = disk.slot_of(index);
    let ids = view.chain(disk.top).flat_map(|layer| view.ids_of(layer));
    Ok((Arc::clone(view), ids.map(|layer| ObjectId { slot, layer, index }).collect(), block))
}

impl StoppedNode {
    /// `is_found` says that the operator has named only the folder.
    fn open(folder: &Path, path: PathBuf, is_found: bool, keys: &KeyFiles) -> Outcome<Self> {
        let problem = |error| match error {
            FileError::InUse { .. } => Problem::from_error(Kind::Conflict, "in_use", &error),
            _ => Problem::from_error(Kind::Failed, "bad_store", &error),
        };
        let refused = |cause| problem(FileError::Refused { path: path.clone(), cause });
        let mut file = StoreFile::open_read_only(&path).map_err(problem)?;
        let label = Label::find(&mut file).map_err(refused)?;
        // Reading the log would create the folder.
        fs::read_dir(folder).map_err(|error| failed("bad_log")(format!("{}: {error}", folder.display())))?;
        let view = paddock_daemon::recorded_view(folder).map_err(failed("bad_log"))?;
        let drive = label.identity.drive;
        let name = view.as_ref().map(|view| view.name_of(drive.host()));
        let store = Inspection::open(file, keys.key_for(&path, &label, name.as_deref())?).map_err(refused)?;
        let name = name.unwrap_or_else(|| drive.host().to_string());
        let logged = view.as_ref().and_then(|view| view.drive(drive)).map(|it| it.watermark);
        let own = store.watermark();
        if is_found && logged.is_some_and(|it| it.store != own.store && it.boot > own.boot) {
            let message = format!("{name} has used another store since {}", path.display());
            let next = "name the node's device with --device, or this file if you mean the old store";
            return Err(Problem::new(Kind::Conflict, "replaced_store", message).next(next));
        }
        Ok(Self { name, store, view })
    }

    fn drive(&self) -> DriveId {
        self.store.identity().drive
    }

    fn summary(&self) -> Summary {
        let watermark = self.store.watermark();
        Summary {
            node: self.name.clone(),
            drive: self.store.identity().drive.number(),
            store_id: format!("{:016x}", watermark.store.0),
            rejoin_epoch: watermark.boot.0,
            commits: watermark.commits,
            slots: self.store.slots().count(),
            stand_in_slots: self.view.as_ref().map_or(0, |view| view.stand_in_slots(self.drive()).count()),
            objects: self.store.objects().count(),
            data_bytes: self.store.data_bytes(),
            lost_stamps: self.store.lost() != Losses::None,
        }
    }

    /// The highest version in any layer, as a read would find it.
    fn copy(&mut self, layers: &[ObjectId], block: u16) -> Outcome<BlockCopy> {
        let (node, drive) = (self.name.clone(), self.store.identity().drive.number());
        let look = |&object| self.store.blocks(object, BlockRange::new(block, block + 1));
        let found: Option<Vec<_>> =
            layers.iter().map(look).collect::<Result<_, _>>().map_err(failed("bad_store"))?;
        let newest = found.and_then(|found| found.into_iter().flatten().max_by_key(|block| block.version));
        let Some(InspectedBlock { version, offset, intact, .. }) = newest else {
            return Ok(BlockCopy { node, drive, content: "lost", ..BlockCopy::default() });
        };
        let content = match version.content {
            Content::Unwritten => {
                return Ok(BlockCopy { node, drive, content: "unwritten", ..BlockCopy::default() });
            }
            Content::Zero => "zeroes",
            Content::Data if intact => "data",
            Content::Data | Content::Damaged => "damaged",
        };
        Ok(BlockCopy {
            node,
            drive,
            content,
            stamp: Some(format!("{}.{}", version.stamp.generation, version.stamp.sequence)),
            sha256: offset.map_or(Ok(None), |offset| self.sha256_at(offset)).map_err(failed("bad_store"))?,
            file_offset: offset,
            stands_in_for: None,
        })
    }

    /// `None` if the drive cannot read the block.
    fn sha256_at(&mut self, offset: u64) -> std::io::Result<Option<String>> {
        let bytes = self.store.page_at(offset)?;
        Ok(bytes.map(|bytes| hex::encode(ring::digest::digest(&ring::digest::SHA256, &bytes))))
    }
}

impl Summary {
    fn row(&self) -> [String; 7] {
        let Self {
            node,
            drive,
            store_id,
            rejoin_epoch,
            commits,
            slots,
            stand_in_slots,
            objects,
            data_bytes,
            lost_stamps,
        } = self;
        let data = size(*data_bytes) + if *lost_stamps { ", with stamps lost" } else { "" };
        [
            format!("{node}/{drive}"),
            store_id.clone(),
            rejoin_epoch.to_string(),
            commits.to_string(),
            if *stand_in_slots > 0 {
                format!("{slots}; stands in for {stand_in_slots}")
            } else {
                slots.to_string()
            },
            objects.to_string(),
            data,
        ]
    }
}

impl BlockCopy {
    fn row(&self) -> [String; 4] {
        let or_dash = |text: &Option<String>| text.as_deref().unwrap_or("-").to_owned();
        let role = self.stands_in_for.as_ref().map(|home| format!(", for {home}")).unwrap_or_default();
        [
            format!("{}/{}{role}", self.node, self.drive),
            self.content.to_owned(),
            or_dash(&self.stamp),
            or_dash(&self.sha256),
        ]
    }
}

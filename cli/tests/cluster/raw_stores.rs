//! Looks into nodes' stores behind their backs, and makes clusters whose stores are plain.

use std::fs;
use std::path::{Path, PathBuf};

use paddock_credentials::Authority;
use paddock_dev::Options;
use paddock_device::StoreFile;
use paddock_membership::Format;
use paddock_page_store::Inspection;
use paddock_page_store::format::Superblock;
use paddock_store_api::{Action, Device, Outcome, PAGE_BYTES};

use crate::rig::Rig;

impl Rig {
    /// As an upgrade from release 0.3.0 leaves a cluster: in the newest format, with the drives that it had before.
    pub(crate) fn with_plain_drives(options: &Options) -> Self {
        let rig = Self::with(&Options { hold_format: Some(Format::THIRD), ..options.clone() });
        rig.let_the_format_rise();
        rig
    }

    pub(crate) fn let_the_format_rise(&self) {
        let processes = Vec::from_iter(self.manifest().unwrap().processes().cloned());
        for process in &processes {
            let file = process.command.last().unwrap();
            fs::write(file, fs::read_to_string(file).unwrap().replace("hold_format", "# hold_format"))
                .unwrap();
        }
        let names = Vec::from_iter(processes.into_iter().map(|it| it.name));
        self.stop(&names).unwrap();
        self.start(&names).unwrap();
        self.await_service().unwrap();
        self.until_status("the format has risen", |status| status.format == Format::NEWEST.0);
        self.settle();
    }

    /// The offsets at which the node's only store has this block.
    pub(crate) fn places_of(&self, node: &str, block: &[u8]) -> Vec<u64> {
        self.search(node, &self.dir().join(node).join("data/store"), block)
    }

    /// Whether the node's only store has each block on its own page and nowhere else, as it soon does when idle.
    pub(crate) fn has_only_records_in_ring(&self, node: &str) -> bool {
        let key = Authority::load(&self.dir().join("authority.pem")).unwrap().node_key(node);
        let file = StoreFile::peek(&self.dir().join(node).join("data/store")).unwrap();
        Inspection::open(file, Some(key)).is_ok_and(|store| !store.has_data_in_ring())
    }

    /// Whether any file in the node's folder is a store with this block.
    pub(crate) fn has_in_any_store(&self, node: &str, block: &[u8]) -> bool {
        files_in(&self.dir().join(node)).iter().any(|file| self.has_in(node, file, block))
    }

    /// Whether the file is a store with this block, on a page of its own or still only in the ring.
    pub(crate) fn has_in(&self, node: &str, path: &Path, block: &[u8]) -> bool {
        let key = Authority::load(&self.dir().join("authority.pem")).unwrap().node_key(node);
        let store = StoreFile::peek(path).ok().and_then(|file| Inspection::open(file, Some(key)).ok());
        store.is_some_and(|store| store.repairs().any(|page| page.starts_with(block)))
            || !self.search(node, path, block).is_empty()
    }

    fn search(&self, node: &str, path: &Path, block: &[u8]) -> Vec<u64> {
        let key = Authority::load(&self.dir().join("authority.pem")).unwrap().node_key(node);
        let Ok(mut file) = StoreFile::peek(path) else { return Vec::new() };
        let Ok(superblock) = Superblock::find(&mut file, Some(key)) else { return Vec::new() };
        let cipher = superblock.cipher();
        let has_block = |&offset: &u64| {
            let read = cipher.over(&mut file).perform(&Action::Read { offset, length: PAGE_BYTES });
            matches!(read, Ok(Outcome::Read(page)) if page.starts_with(block))
        };
        (0..path.metadata().unwrap().len()).step_by(PAGE_BYTES).filter(has_block).collect()
    }
}

/// The regular files, at any depth.
pub(crate) fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_file() { vec![path] } else { files_in(&path) }).collect()
}

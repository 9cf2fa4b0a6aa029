//! Rebuilds the index from every segment's summary, and from the frames of those that have none.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use paddock_types::{Epoch, StoreId};
use rustc_hash::FxHashSet;
use slab::Slab;

use super::LogStore;
use super::cleaner::Cleaner;
use super::head::Head;
use super::index::{Entry, Index};
use super::segments::{Item, SEGMENT_PAGES, SUMMARY_AT, SUMMARY_PAGES, Segment, Segments, Title, first_page};
use crate::device::read_pages;
use crate::frame::{self, Key};
use crate::layout::PAGE_BYTES;
use crate::table::checksum;
use crate::unsettled::Unsettled;
use crate::{Action, Device, OpenError, Owner, Settings};

impl LogStore {
    pub fn open(device: &mut impl Device, settings: Settings) -> Result<Self, OpenError> {
        let id = label(device, &settings)?;
        device.perform(&Action::Sync)?;
        let mut segments = Segments::new(id);
        let order = read_titles(device, &mut segments)?;
        let mut log = Vec::new();
        for (&serial, &segment) in &order {
            log.push((serial, segment, read_items(device, &segments, segment)?));
        }
        device.perform(&Action::Sync)?;
        let (index, mark) = replay(&log, &mut segments);
        let title = Title { serial: order.keys().copied().max().unwrap_or(0), nonce: settings.fresh_id.0 };
        Ok(Self {
            id,
            capacity_bytes: settings.capacity_bytes,
            tenures: index.tenures.clone(),
            index,
            head: Head::new(title, mark, &mut segments),
            segments,
            cleaner: Cleaner::default(),
            unsettled: Unsettled::default(),
            waiting: VecDeque::new(),
            waiting_slots: FxHashSet::default(),
            stirred: false,
            deliveries: Slab::new(),
            purposes: Slab::new(),
            urgent: VecDeque::new(),
            done: VecDeque::new(),
        })
    }
}

fn label(device: &mut dyn Device, settings: &Settings) -> Result<StoreId, OpenError> {
    let (key, page) = (Key::LABEL.and(1), read_pages(device, 0, 1)?);
    match key.decode::<(Owner, StoreId)>(&page) {
        Some((found, _)) if found.cluster != settings.owner.cluster => Err(OpenError::OtherCluster { found }),
        Some((found, _)) if found.node != settings.owner.node => Err(OpenError::OtherNode { found }),
        Some((_, id)) => Ok(id),
        None if page.iter().any(|&byte| byte != 0) => Err(OpenError::Foreign),
        None => {
            device.perform(&Action::write(0, key.encode(&(settings.owner, settings.fresh_id))))?;
            Ok(settings.fresh_id)
        }
    }
}

/// The segments in use, by their serials.
fn read_titles(device: &mut dyn Device, segments: &mut Segments) -> io::Result<BTreeMap<u64, u32>> {
    let mut order = BTreeMap::new();
    for segment in 1.. {
        let page = read_pages(device, first_page(segment), 1)?;
        let Some(title) = segments.key.and(segment.into()).decode::<Option<Title>>(&page) else { break };
        segments.all.push(Segment { title, cleanable: title.is_some(), ..Segment::default() });
        match title {
            Some(title) => _ = order.insert(title.serial, segment),
            None => _ = segments.free.insert(segment),
        }
    }
    Ok(order)
}

/// Writes the summary if it is missing.
fn read_items(device: &mut dyn Device, segments: &Segments, segment: u32) -> io::Result<Vec<Item>> {
    let summary = read_pages(device, first_page(segment) + u64::from(SUMMARY_AT), SUMMARY_PAGES as usize)?;
    if let Some(items) = segments.key_at(segment, SUMMARY_AT).unwrap(&summary).and_then(frame::split) {
        return Ok(items);
    }
    let bytes = read_pages(device, first_page(segment), SUMMARY_AT as usize)?;
    let from = |page: u32| &bytes[page as usize * PAGE_BYTES..];
    let is_torn = |item: &Item| {
        matches!(*item, Item::Block { checksum: expected, page: page @ 1.., .. }
            if checksum(&from(page)[..PAGE_BYTES]) != expected)
    };
    let (mut whole, mut start) = (Vec::new(), 1);
    for page in 1..SUMMARY_AT {
        let key = segments.key_at(segment, page).and(u64::from(start));
        let (Some(body), Some(pages)) = (key.unwrap(from(page)), key.pages(from(page))) else { continue };
        if frame::split(body).is_none_or(|items| items.iter().any(is_torn)) {
            break;
        }
        whole.extend_from_slice(body);
        start = page + u32::try_from(pages).expect("a frame is short");
    }
    device.perform(&segments.write_summary(segment, &whole))?;
    Ok(frame::split(&whole).expect("each part was decoded"))
}

fn replay(log: &[(u64, u32, Vec<Item>)], segments: &mut Segments) -> (Index, (Epoch, u64)) {
    let mut removals = BTreeMap::<_, Vec<_>>::new();
    for item in log.iter().flat_map(|(_, _, items)| items) {
        if let Item::Remove { objects, at } = item {
            removals.entry(objects.start().slot).or_default().push((objects, *at));
        }
    }
    let (mut index, mut mark) = (Index::default(), Default::default());
    for (serial, segment, items) in log {
        for (number, item) in (0..).zip(items) {
            match *item {
                Item::Block { object, block, version, checksum, page } => {
                    let mut removals = removals.get(&object.slot).into_iter().flatten();
                    if !removals.any(|(objects, at)| *at > (*serial, number) && objects.contains(&object)) {
                        let entry = Entry { version, checksum, page: segment * SEGMENT_PAGES + page };
                        index.set(object, block, entry, segments);
                    }
                }
                Item::Remove { .. } => {}
                Item::Tenure(slot, tenure) => index.set_tenure(slot, tenure),
                Item::Mark(boot, commits) => mark = (boot, commits),
            }
        }
    }
    (index, mark)
}

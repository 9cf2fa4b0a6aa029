//! What mirrors keep in a store, beneath `_mirrors/MIRROR`.
//!
//! | Object | Written by | Holds |
//! | --- | --- | --- |
//! | `policy/TIME` | `enable` | the [`Mirror`](super::Mirror), for `follow` |
//! | `state/GROUP/NOTE` | either site | a [`Note`]. A point's has its [`Parts`], and a claim the group's name. |
//! | `data/GROUP/SITE/POINT/NONCE/NUMBER` | the source | a piece of one disk's full backup or diff |
//!
//! So one listing of `state` shows where every group stands. Whoever can forge a note's name can stop a mirror, or have
//! it copy more. Contents are encrypted under their names, so nobody without the key can change a disk.

use paddock_admin_types::{Kind, Problem};
use paddock_membership::MirrorPoint;
use serde::{Deserialize, Serialize};

use super::Mirrors;
use super::survey::Group;
use crate::layout::{Manifest, VERSION};
use crate::objects::{MAX_OBJECT_BYTES, Stream};
use crate::{Result, damaged};

/// The number of the point that a demoted group sends last in its term.
pub(super) const FINAL: u64 = u64::MAX;
const MAX_PARTS_BYTES: usize = 1 << 20;
const MAX_NAME_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Note {
    /// The site is the group's source in this term. It was promoted at `origin`.
    Claim { site: String, term: u32, origin: Option<MirrorPoint> },
    /// All data of the point is stored. It is to be applied after `previous`.
    Point { site: String, point: MirrorPoint, previous: Option<MirrorPoint>, nonce: u64 },
    /// The standby has all of the point.
    Ack(MirrorPoint),
    /// The source of this term has no disk of the group any more. A later term or point makes that void.
    End { term: u32, point: Option<MirrorPoint> },
    /// The disk with this digest is to be sent in full: in this point, or else in the next. If the point is still stored,
    /// it waits because the standby has another disk of that name.
    Wish { disk: String, point: Option<MirrorPoint> },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Parts {
    pub(super) version: u32,
    pub(super) disks: Vec<Part>,
}

/// One disk's share of a point.
#[derive(Serialize, Deserialize)]
pub(super) struct Part {
    pub(super) folder: String,
    pub(super) is_full: bool,
    pub(super) manifest: Manifest,
    /// When the source took the point, in milliseconds since 1970. Release 0.4.0 does not say.
    pub(super) taken_ms: Option<u64>,
}

pub(super) fn folder_of(mirror: &str, kind: &str) -> String {
    format!("_mirrors/{mirror}/{kind}")
}

fn write_point(point: Option<MirrorPoint>) -> String {
    point.map_or("none".to_owned(), |it| format!("{}-{}", it.term, it.number))
}

fn parse_point(text: &str) -> Option<MirrorPoint> {
    let (term, number) = text.split_once('-')?;
    Some(MirrorPoint { term: term.parse().ok()?, number: number.parse().ok()? })
}

impl Note {
    fn name(&self) -> String {
        match self {
            Self::Claim { site, term, origin } => format!("claim.{site}.{term}.{}", write_point(*origin)),
            Self::Point { site, point, previous, nonce } => {
                format!("point.{site}.{}.{}.{nonce}", write_point(Some(*point)), write_point(*previous))
            }
            Self::Ack(point) => format!("ack.{}", write_point(Some(*point))),
            Self::End { term, point } => format!("end.{term}.{}", write_point(*point)),
            Self::Wish { disk, point } => format!("wish.{disk}.{}", write_point(*point)),
        }
    }

    /// From an object's name beneath `state`. Returns the group too. Any other object is left alone.
    fn parse(path: &str) -> Option<(u64, Self)> {
        let mut path = path.rsplit('/');
        let (name, group) = (path.next()?, u64::from_str_radix(path.next()?, 16).ok()?);
        let note = match Vec::from_iter(name.split('.'))[..] {
            ["claim", site, term, origin] => {
                // There must be room for later terms.
                let term = term.parse().ok().filter(|&term| term < u32::MAX / 2)?;
                Self::Claim { site: site.into(), term, origin: parse_point(origin) }
            }
            ["point", site, point, previous, nonce] => Self::Point {
                site: site.into(),
                point: parse_point(point)?,
                previous: parse_point(previous),
                nonce: nonce.parse().ok()?,
            },
            ["ack", point] => Self::Ack(parse_point(point)?),
            ["end", term, point] => Self::End { term: term.parse().ok()?, point: parse_point(point) },
            ["wish", disk, point] => Self::Wish { disk: disk.into(), point: parse_point(point) },
            _ => return None,
        };
        (note.name() == name).then_some((group, note))
    }
}

impl Part {
    pub(super) fn stream(&self) -> Stream {
        self.manifest.stream_in(self.folder.clone())
    }
}

impl Group<'_> {
    pub(super) fn folder(&self) -> String {
        format!("{}/{}", folder_of(self.mirror, "state"), self.key())
    }

    fn object_of(&self, note: &Note) -> String {
        format!("{}/{}", self.folder(), note.name())
    }

    fn data_of(&self, site: &str) -> String {
        format!("{}/{:016x}/{site}", folder_of(self.mirror, "data"), self.id)
    }

    pub(super) fn new_data_folder(&self, site: &str, point: MirrorPoint) -> String {
        format!("{}/{}/{:016x}", self.data_of(site), write_point(Some(point)), rand::random::<u64>())
    }
}

impl Mirrors<'_> {
    /// Calls `visit` with each note beneath the folder, and its group.
    pub(super) fn list_notes(&self, folder: &str, mut visit: impl FnMut(u64, Note)) -> Result<()> {
        self.backups.store.list(folder, |object| {
            if let Some((group, note)) = Note::parse(object.location.as_ref()) {
                visit(group, note);
            }
        })
    }

    /// For any note but a point's.
    pub(super) fn note(&self, group: &mut Group, note: Note) -> Result<()> {
        if !group.notes.contains(&note) {
            let object = group.object_of(&note);
            match note {
                Note::Claim { .. } => {
                    self.backups.put_sealed(&object, group.name().as_bytes(), MAX_NAME_BYTES)?
                }
                _ => self.backups.store.put(&object, Vec::new())?,
            }
            group.notes.push(note);
        }
        Ok(())
    }

    pub(super) fn claimed_name(&self, group: &Group) -> Option<String> {
        let mut claims = group.notes.iter().filter(|it| matches!(it, Note::Claim { .. }));
        let name = claims.find_map(|it| self.backups.get_sealed(&group.object_of(it), MAX_NAME_BYTES).ok());
        String::from_utf8(name?).ok()
    }

    /// Asks for a claim by its name, which a mount answers from its server even while it lists the folder from its cache.
    pub(super) fn still_has(&self, group: &Group, claim: &Note) -> Result<bool> {
        Ok(self.backups.store.find(&group.object_of(claim), MAX_PARTS_BYTES)?.is_some())
    }

    pub(super) fn put_parts(&self, group: &mut Group, note: Note, disks: Vec<Part>) -> Result<()> {
        let text = serde_json::to_vec(&Parts { version: VERSION, disks }).expect("it is plain data");
        self.backups
            .put_sealed(&group.object_of(&note), &text, MAX_PARTS_BYTES)
            .map(|()| group.notes.push(note))
    }

    pub(super) fn parts(&self, group: &Group, note: &Note) -> Result<Vec<Part>> {
        let name = group.object_of(note);
        let parts = serde_json::from_slice::<Parts>(&self.backups.get_sealed(&name, MAX_PARTS_BYTES)?);
        let is_usable = |it: &Part| (1..=MAX_OBJECT_BYTES).contains(&it.manifest.object_bytes);
        match parts {
            Ok(Parts { version: VERSION, disks }) if disks.iter().all(is_usable) => Ok(disks),
            Ok(Parts { version: VERSION, .. }) => Err(damaged(name, "is no point")),
            _ => Err(Problem::new(Kind::Failed, "later_release", "the source runs a later release")
                .next("upgrade paddock at this site")),
        }
    }

    pub(super) fn delete_notes(&self, group: &mut Group, is_stale: impl Fn(&Note) -> bool) -> Result<()> {
        let stale =
            Vec::from_iter(group.notes.iter().filter(|it| is_stale(it)).map(|it| group.object_of(it)));
        self.backups.store.delete(stale).map(|()| group.notes.retain(|it| !is_stale(it)))
    }

    /// Deletes what this site has uploaded for those points, also if it never got as far as their notes.
    pub(super) fn delete_data(&self, group: &Group, is_stale: impl Fn(MirrorPoint) -> bool) -> Result<()> {
        let mut stale = Vec::new();
        self.backups.store.list_with_drafts(&group.data_of(&self.site), |object| {
            if object.location.as_ref().rsplit('/').nth(2).and_then(parse_point).is_some_and(&is_stale) {
                stale.push(object.location.to_string());
            }
        })?;
        self.backups.store.delete(stale)
    }
}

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

use paddock_admin_types::{Kind, Limits, Problem};
use paddock_membership::MirrorPoint;
use paddock_mirror::claims::{Claim, FINAL};
use paddock_mirror::{Record, Side};
use serde::{Deserialize, Serialize};

use super::Mirrors;
use super::survey::Group;
use crate::layout::{Manifest, VERSION};
use crate::objects::{MAX_OBJECT_BYTES, Stream};
use crate::{Result, damaged};

/// No term is this high, so there is room for later ones.
const MAX_TERM: u32 = u32::MAX / 2;
const MAX_PARTS_BYTES: usize = 1 << 20;
const MAX_NAME_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Note {
    /// A version of the site's record, without what that has heard.
    Record { site: u64, record: Record },
    /// The site at this side may open the group at this last point, once it has deleted the other's permit.
    Permit { last: MirrorPoint, side: Side },
    /// The site is the group's source in this term. Release 0.4.0 reads no records, and writes none.
    Claim { site: u64, claim: Claim },
    /// All data of the point is stored. It is to be applied after `previous`.
    Point { site: u64, point: MirrorPoint, previous: Option<MirrorPoint>, nonce: u64 },
    /// The standby has all of the point.
    Ack(MirrorPoint),
    /// The source of this term has no disk of the group any more. It goes with a claim.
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
    /// The limits that the disk's project cannot raise. A source says so from format 5 on.
    pub(super) ceiling: Option<Limits>,
    /// [Stands for the disk](Group::original_of), whose name another may have had. Release 0.4.0 does not say.
    pub(super) original: Option<String>,
}

pub(super) fn folder_of(mirror: &str, kind: &str) -> String {
    format!("_mirrors/{mirror}/{kind}")
}

fn write_point(point: Option<MirrorPoint>) -> String {
    point.map_or("none".to_owned(), |it| format!("{}-{}", it.term, it.number))
}

fn parse_point(text: &str) -> Option<MirrorPoint> {
    let (term, number) = text.split_once('-')?;
    Some(MirrorPoint { term: parse_term(term)?, number: number.parse().ok()? })
}

fn parse_term(text: &str) -> Option<u32> {
    text.parse().ok().filter(|&term| term < MAX_TERM)
}

fn write_side(side: Option<Side>) -> &'static str {
    match side {
        None => "none",
        Some(Side::Source) => "source",
        Some(Side::Demoted) => "demoted",
        Some(Side::Standby) => "standby",
    }
}

fn parse_side(text: &str) -> Option<Side> {
    [Side::Source, Side::Demoted, Side::Standby].into_iter().find(|&it| write_side(Some(it)) == text)
}

impl Note {
    fn name(&self) -> String {
        match self {
            Self::Record { site, record } => {
                let Record { version, term, .. } = record;
                let points = [record.last, record.base, record.declined].map(write_point).join(".");
                let forced = record.forced.map_or("none".to_owned(), |it| it.to_string());
                format!("record.{site}.{version}.{}.{term}.{forced}.{points}", write_side(record.side))
            }
            Self::Permit { last, side } => {
                format!("permit.{}.{}", write_point(Some(*last)), write_side(Some(*side)))
            }
            Self::Claim { site, claim } => format!("claim.{site}.{}.{}", claim.term, write_point(claim.base)),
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
            ["record", site, version, side, term, forced, last, base, declined] => {
                let [last, base, declined] = [last, base, declined].map(parse_point);
                let version = version.parse().ok().filter(|&version| version < u64::MAX / 2)?;
                let (side, term, forced) = (parse_side(side), parse_term(term)?, parse_term(forced));
                let record = Record { version, side, term, last, base, forced, declined, heard: None };
                Self::Record { site: site.parse().ok()?, record }
            }
            ["permit", last, side] => Self::Permit { last: parse_point(last)?, side: parse_side(side)? },
            ["claim", site, term, base] => {
                let claim = Claim { term: parse_term(term)?, base: parse_point(base) };
                Self::Claim { site: site.parse().ok()?, claim }
            }
            ["point", site, point, previous, nonce] => Self::Point {
                site: site.parse().ok()?,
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

    fn data_of(&self, site: u64) -> String {
        format!("{}/{:016x}/{site}", folder_of(self.mirror, "data"), self.id)
    }

    pub(super) fn new_data_folder(&self, site: u64, point: MirrorPoint) -> String {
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

    /// Asks for the note by its name, which a mount answers from its server even while it lists the folder from its cache.
    pub(super) fn has_note(&self, group: &Group, note: &Note) -> Result<bool> {
        Ok(self.backups.store.find(&group.object_of(note), MAX_PARTS_BYTES)?.is_some())
    }

    /// Also if the listing lacks it.
    pub(super) fn delete_note(&self, group: &mut Group, note: &Note) -> Result<()> {
        self.backups.store.delete(vec![group.object_of(note)]).map(|()| group.notes.retain(|it| it != note))
    }

    /// Returns their last point, whose number is never used twice.
    pub(super) fn write_permits(&self, group: &mut Group, term: u32) -> Result<MirrorPoint> {
        let permits = |last| [Side::Demoted, Side::Standby].map(|side| Note::Permit { last, side });
        let last = self.backups.store.put_once(&group.folder(), || {
            let last = MirrorPoint { term, number: rand::random_range(MirrorPoint::LEAST_LAST..FINAL) };
            (last, permits(last).map(|it| group.object_of(&it)))
        })?;
        group.notes.extend(permits(last));
        Ok(last)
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
        self.backups.store.list_with_drafts(&group.data_of(self.site), |object| {
            if object.location.as_ref().rsplit('/').nth(2).and_then(parse_point).is_some_and(&is_stale) {
                stale.push(object.location.to_string());
            }
        })?;
        self.backups.store.delete(stale)
    }
}

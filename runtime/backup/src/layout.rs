//! What a store holds. Later releases must go on reading all of it.
//!
//! | Object | Holds |
//! | --- | --- |
//! | `_store/KEY` | nothing, encrypted. This *sign* shows that this is the store, and that the key fits. |
//! | `_clusters/CLUSTER` | the cluster's anchor, the day, and digests of its voters' addresses. They [keep a copy out](crate::original). |
//! | `_newest/CLUSTER/DISK` | the name of the disk's newest manifest, if it is there at all. It gives an old listing away. |
//! | `_newest/names/DIGEST` | the same, for the last disk that was stored under a name or in a group |
//! | `_points/CLUSTER/DISK/POINT.CHAIN.PARENT.TIME.POLICY.NAME.GROUP` | a point's [`Manifest`] |
//! | the same, and `.receipt` | the manifest again, or from release 0.4.0 nothing. So a lost manifest neither hides its point nor costs it. |
//! | `_points/CLUSTER/DISK/MARK.POINT.NONCE` | nothing. It is a [`Mark`]. |
//! | `_data/CLUSTER/DISK/CHAIN/POINT/NUMBER` | a part of the point's full backup or diff |
//! | `_data/CLUSTER/DISK/CHAIN/POINT/parity/NUMBER` | the [parity](crate::parity) of 16 such parts |
//!
//! `DISK` is the disk's id, and `NAME` and `GROUP` are digests. So one listing finds a point and its ancestors, and a
//! manifest that cannot be read is still known to be the newest of its disk. No disk's name begins with `_`, so the
//! folders of [the scripts](crate::scripts) can lie beside these.

use std::fmt;
use std::str::FromStr;

use paddock_admin_types::{Kind, Problem};
use paddock_diff::{Checksum, Settings};
use serde::{Deserialize, Serialize};

use crate::objects::{MAX_OBJECT_BYTES, Stream};
use crate::store::is_unknown;
use crate::{Backups, Result, damaged};

pub(crate) const SIGNS: &str = "_store";
pub(crate) const CLUSTERS: &str = "_clusters";
pub(crate) const POINTS: &str = "_points";
pub(crate) const DATA: &str = "_data";
const NEWEST: &str = "_newest";
pub(crate) const VERSION: u32 = 1;
pub(crate) const RECEIPT: &str = ".receipt";
const MAX_MANIFEST_BYTES: usize = 256 << 10;
/// Any number of disks can have a group's label.
const MAX_NAMES_LEFT_OUT: usize = 64;

/// One disk of one cluster.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Source {
    pub(crate) cluster: String,
    pub(crate) disk: u64,
}

/// A disk's later snapshots have higher ids, so this orders its points whatever the clocks say. A chain has the id of its
/// full backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PointId {
    pub(crate) snapshot: u64,
    pub(crate) nonce: u64,
}

/// What the name of a manifest says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Point {
    pub(crate) id: PointId,
    pub(crate) chain: PointId,
    pub(crate) parent: Option<PointId>,
    /// When the snapshot was asked for, in seconds since 1970.
    pub(crate) time: u64,
    pub(crate) policy: String,
    pub(crate) name_digest: String,
    pub(crate) group_digest: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mark {
    /// The point could not be read back, so neither it nor a later one of its chain counts.
    Damaged,
    /// The chain may be about to be deleted, so it must get no more points.
    Closed,
    /// The chain's manifests are being deleted. Once none is left, whoever finds this may delete its data.
    Deleting,
    /// Release 0.4.0 has begun to delete the chain, data first. So its points may still restore, but nothing rests on them.
    Pruned,
    /// The chain did not add up to the next full backup. Its diffs lack a change, which no reading of them can show.
    Differs,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub(crate) version: u32,
    pub(crate) disk: String,
    pub(crate) snapshot: String,
    pub(crate) size: u64,
    /// Of the snapshot's whole contents.
    #[serde(with = "as_text")]
    pub(crate) checksum: Checksum,
    pub(crate) settings: Settings,
    pub(crate) group: Option<Group>,
    /// The fingerprint of the key that encrypts the point.
    pub(crate) key: String,
    pub(crate) data_bytes: u64,
    pub(crate) objects: u64,
    pub(crate) object_bytes: usize,
    pub(crate) stored_bytes: u64,
    /// As the header of the point's backup says, from which a restored disk gets the mark.
    #[serde(default)]
    pub(crate) may_have_lost_data: bool,
    #[serde(default)]
    pub(crate) has_parity: bool,
    /// The name of the manifest that was the disk's newest before this one. It gives a gap in a listing away.
    #[serde(default)]
    pub(crate) previous: Option<String>,
}

/// The disks that were taken at one moment.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Group {
    pub(crate) name: String,
    /// Each one's id and name.
    pub(crate) members: Vec<(u64, String)>,
    /// The names of the disks that had the group's label too, and that nothing was to store with it.
    #[serde(default)]
    pub(crate) left_out: Vec<String>,
}

impl Manifest {
    pub(crate) fn stream_in(&self, folder: String) -> Stream {
        let Self { objects, object_bytes, has_parity, .. } = *self;
        Stream { folder, object_bytes, objects, has_parity }
    }
}

impl Group {
    /// One word, which no disk can have as its name, stands for too many names.
    pub(crate) fn new(name: String, members: Vec<(u64, String)>, left_out: &[String]) -> Self {
        let left_out = match left_out.len() {
            ..=MAX_NAMES_LEFT_OUT => left_out.to_vec(),
            count => vec![format!("unselected:{count}")],
        };
        Self { name, members, left_out }
    }
}

mod as_text {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Checksum;

    pub(super) fn serialize<S: Serializer>(checksum: &Checksum, output: S) -> Result<S::Ok, S::Error> {
        output.collect_str(checksum)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Checksum, D::Error> {
        String::deserialize(input)?.parse().map_err(D::Error::custom)
    }
}

/// The object that names the newest manifest with this digest of a name or a group.
pub(crate) fn newest_with(digest: &str) -> String {
    format!("{NEWEST}/names/{digest}")
}

impl Source {
    /// Splits the name of an object into its source, and the rest.
    pub(crate) fn of(object: &str) -> Option<(Self, &str)> {
        let mut parts = object.splitn(4, '/').skip(1);
        Some((Self { cluster: parts.next()?.to_owned(), disk: parts.next()?.parse().ok()? }, parts.next()?))
    }

    pub(crate) fn points(&self) -> String {
        format!("{POINTS}/{}/{}", self.cluster, self.disk)
    }

    pub(crate) fn newest(&self) -> String {
        format!("{NEWEST}/{}/{}", self.cluster, self.disk)
    }

    pub(crate) fn data_of_chain(&self, chain: PointId) -> String {
        format!("{DATA}/{}/{}/{chain}", self.cluster, self.disk)
    }

    pub(crate) fn data_of(&self, chain: PointId, point: PointId) -> String {
        format!("{}/{point}", self.data_of_chain(chain))
    }

    pub(crate) fn manifest_of(&self, point: &Point) -> String {
        let Point { id, chain, time, policy, name_digest, .. } = point;
        let parent = point.parent.map_or("full".to_owned(), |parent| parent.to_string());
        let group = point.group_digest.as_deref().unwrap_or("alone");
        format!("{}/{id}.{chain}.{parent}.{time}.{policy}.{name_digest}.{group}", self.points())
    }

    pub(crate) fn receipt_of(&self, point: &Point) -> String {
        self.manifest_of(point) + RECEIPT
    }

    pub(crate) fn stream_of(&self, point: &Point, manifest: &Manifest) -> Stream {
        manifest.stream_in(self.data_of(point.chain, point.id))
    }
}

impl fmt::Display for PointId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.snapshot, self.nonce)
    }
}

impl FromStr for PointId {
    type Err = ();

    fn from_str(text: &str) -> std::result::Result<Self, ()> {
        let (snapshot, nonce) = text.split_once('-').ok_or(())?;
        Ok(Self {
            snapshot: snapshot.parse().or(Err(()))?,
            nonce: u64::from_str_radix(nonce, 16).or(Err(()))?,
        })
    }
}

impl Point {
    /// From the name of a manifest or of its receipt.
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let name = name.strip_suffix(RECEIPT).unwrap_or(name);
        let [id, chain, parent, time, policy, name_digest, group] = Vec::from_iter(name.split('.'))[..]
        else {
            return None;
        };
        let point = Self {
            id: id.parse().ok()?,
            chain: chain.parse().ok()?,
            parent: if parent == "full" { None } else { Some(parent.parse().ok()?) },
            time: time.parse().ok().filter(|&time: &u64| time < u64::MAX / 2)?,
            policy: policy.to_owned(),
            name_digest: name_digest.to_owned(),
            group_digest: (group != "alone").then(|| group.to_owned()),
        };
        // So following the parents comes to an end.
        point.parent.is_none_or(|parent| parent < point.id).then_some(point)
    }
}

impl Mark {
    fn word(self) -> &'static str {
        match self {
            Self::Damaged => "damaged",
            Self::Closed => "closed",
            Self::Deleting => "deleting",
            Self::Pruned => "pruned",
            Self::Differs => "differs",
        }
    }

    pub(crate) fn parse(name: &str) -> Option<(Self, PointId)> {
        let [word, id, _] = Vec::from_iter(name.split('.'))[..] else { return None };
        [Self::Damaged, Self::Closed, Self::Deleting, Self::Pruned, Self::Differs]
            .into_iter()
            .find(|it| it.word() == word)
            .zip(id.parse().ok())
    }
}

impl Backups<'_> {
    pub(crate) fn mark(&self, source: &Source, mark: Mark, id: PointId) -> Result<()> {
        self.store.put(
            &format!("{}/{}.{id}.{:016x}", source.points(), mark.word(), rand::random::<u64>()),
            Vec::new(),
        )
    }

    pub(crate) fn put_manifest(&self, source: &Source, point: &Point, manifest: &Manifest) -> Result<()> {
        let text = serde_json::to_vec(manifest).expect("it is plain data");
        self.put_sealed(&source.manifest_of(point), &text, MAX_MANIFEST_BYTES)?;
        self.put_sealed(&source.receipt_of(point), &text, MAX_MANIFEST_BYTES)
    }

    /// Writes either copy of a point's manifest anew from the other, unless it is whole.
    pub(crate) fn mend_manifest(&self, source: &Source, point: &Point, manifest: &Manifest) -> Result<()> {
        let names = [source.manifest_of(point), source.receipt_of(point)];
        // Release 0.4.0 has left its receipts empty.
        let copies =
            names.iter().filter(|_| manifest.has_parity).map(|it| self.get_sealed(it, MAX_MANIFEST_BYTES));
        let (name, text) = match &Vec::from_iter(copies)[..] {
            [Err(_), Ok(text)] => (&names[0], text.clone()),
            [Ok(text), Err(_)] => (&names[1], text.clone()),
            _ => return Ok(()),
        };
        self.watcher.remark(&format!("{name} could not be read, and is written anew from its copy"));
        self.put_sealed(name, &text, MAX_MANIFEST_BYTES)
    }

    pub(crate) fn manifest(&self, source: &Source, point: &Point) -> Result<Manifest> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let name = source.manifest_of(point);
        let text = self.get_sealed(&name, MAX_MANIFEST_BYTES).or_else(|cause| {
            let copy = self.get_sealed(&source.receipt_of(point), MAX_MANIFEST_BYTES);
            copy.map_err(|problem| if is_unknown(&problem) { problem } else { cause })
        })?;
        if serde_json::from_slice(&text).is_ok_and(|Versioned { version }| version > VERSION) {
            let message = format!("the point {} was made by a later release", point.id);
            return Err(
                Problem::new(Kind::Failed, "later_release", message).next("use that release of paddock")
            );
        }
        let is_usable = |it: &Manifest| (1..=MAX_OBJECT_BYTES).contains(&it.object_bytes);
        serde_json::from_slice(&text).ok().filter(is_usable).ok_or_else(|| damaged(name, "is no manifest"))
    }
}

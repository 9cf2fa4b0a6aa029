//! A mirror's policy, and `paddock mirror enable` and `follow`, which write it to `mirror.toml`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use paddock_admin_types::{Disk, DiskFilter, Kind, Problem};
use paddock_membership::Catalogue;
use serde::{Deserialize, Serialize, Serializer};

use super::layout::folder_of;
use super::{Mirrors, check_credential, now_ms};
use crate::config::{Config, check_selection, period};
use crate::schedule::group_name;
use crate::setup::{Place, create_config};
use crate::{Backups, Cluster, Result, Watcher, damaged, file_error};

/// Each costs about 15 entries of the event log at either site, which every node applies.
const MAX_POINTS_PER_SECOND: f64 = 20.0;
const MAX_POLICY_BYTES: usize = 64 << 10;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mirror {
    /// Selects the disks, as `paddock disk list --label` does.
    pub label: String,
    /// Disks that have the same value of this label are taken at one moment.
    pub group_by: Option<String>,
    /// In seconds: how far the standby may be behind. A point is taken twice in that time.
    #[serde(deserialize_with = "period", serialize_with = "as_period")]
    pub lag: u64,
}

fn as_period<S: Serializer>(&seconds: &u64, output: S) -> std::result::Result<S::Ok, S::Error> {
    output.collect_str(&humantime::format_duration(Duration::from_secs(seconds)))
}

impl Mirror {
    pub(super) fn disks(&self, cluster: &dyn Cluster) -> Result<Vec<Disk>> {
        cluster.admin().find_disks(&DiskFilter { label: Some(self.label.clone()), ..DiskFilter::default() })
    }

    /// A disk that is in no group is one by itself. A project chooses its disks' names, which must not be others' groups.
    pub(super) fn group_of(&self, disk: &Disk) -> String {
        group_name(self.group_by.as_deref(), disk).unwrap_or_else(|| match disk.labels.get("project") {
            Some(project) => format!("{project}/{}", disk.name),
            None => disk.name.clone(),
        })
    }

    /// The share of what the event log can carry that this many disks take.
    #[expect(clippy::cast_precision_loss, reason = "it is an estimate")]
    pub(super) fn load(&self, disks: usize) -> f64 {
        disks as f64 * 2.0 / (self.lag as f64 * MAX_POINTS_PER_SECOND)
    }

    fn to_table(&self, name: &str) -> String {
        format!("\n[mirror.{name}]\n{}", toml::to_string(self).expect("it is plain data"))
    }
}

/// Makes this cluster the source of a new mirror, and returns how many disks that has. It may be repeated.
pub fn enable(
    config: &Path,
    place: Place,
    (name, mut mirror): (&str, Mirror),
    cluster: &dyn Cluster,
    watcher: &dyn Watcher,
) -> Result<usize> {
    check_credential(cluster)?;
    check_selection(name, &mut mirror.label, &mut mirror.group_by).map_err(|cause| {
        Problem::new(Kind::Invalid, "bad_mirror", "cannot enable that mirror").because(cause)
    })?;
    let others = if config.exists() { Config::load(config)?.mirrors } else { BTreeMap::new() };
    let disks = check_fits(name, &mirror, &others, cluster)?;
    // This refuses a key that the mirror's standby does not have.
    let mirrors = add(config, place, name, cluster, watcher, |backups| {
        backups.published(name).map(|_| mirror.clone())
    })?;
    if mirrors.backups.published(name)?.as_ref() != Some(&mirror) {
        let text = toml::to_string(&mirror).expect("it is plain data");
        mirrors.backups.put_sealed(
            &format!("{}/{:020}", folder_of(name, "policy"), now_ms()),
            text.as_bytes(),
            MAX_POLICY_BYTES,
        )?;
    }
    mirrors.announce(name).map(|()| disks)
}

/// Makes this cluster the standby of a mirror that the store has. It may be repeated.
pub fn follow(
    config: &Path,
    place: Place,
    name: &str,
    cluster: &dyn Cluster,
    watcher: &dyn Watcher,
) -> Result<()> {
    check_credential(cluster)?;
    let mirrors = add(config, place, name, cluster, watcher, |backups| {
        backups.published(name)?.ok_or_else(|| {
            Problem::new(
                Kind::NotFound,
                "no_such_mirror",
                format!("{} has no mirror {name}", backups.config.store),
            )
            .next("run paddock mirror enable at the source first, with the same store")
        })
    })?;
    mirrors.announce(name)
}

/// Writes a configuration with the mirror, or adds that to the one that exists.
fn add<'a>(
    config: &Path,
    place: Place,
    name: &str,
    cluster: &'a dyn Cluster,
    watcher: &'a dyn Watcher,
    policy: impl Fn(&Backups) -> Result<Mirror>,
) -> Result<Mirrors<'a>> {
    if !config.exists() {
        create_config(config, place, watcher, |backups| Ok(policy(backups)?.to_table(name)))?;
        return Mirrors::open(config, cluster, watcher);
    }
    let backups = Backups::open(config, watcher)?;
    let conflict = |message| Problem::new(Kind::Conflict, "file_exists", message);
    if backups.config.store != place.absolute()? {
        return Err(conflict(format!("{} names the store {}", config.display(), backups.config.store))
            .next("give that store, or name a new file with --mirror-config"));
    }
    let mirror = policy(&backups)?;
    match backups.config.mirrors.get(name) {
        Some(earlier) if *earlier == mirror => {}
        Some(_) => {
            return Err(conflict(format!("{} has another policy for {name}", config.display()))
                .next("to change it, edit that file at both sites, and restart their services"));
        }
        None => {
            // Appending keeps the file's mode, which guards the keys to the store.
            let appended = File::options().append(true).open(config).and_then(|mut file| {
                file.write_all(mirror.to_table(name).as_bytes()).and_then(|()| file.sync_all())
            });
            appended.map_err(file_error(config))?;
        }
    }
    Mirrors::open(config, cluster, watcher)
}

/// Refuses a mirror that the cluster could not follow beside the others. Returns how many disks it has.
fn check_fits(
    name: &str,
    mirror: &Mirror,
    others: &BTreeMap<String, Mirror>,
    cluster: &dyn Cluster,
) -> Result<usize> {
    let refused = Problem::new(Kind::Invalid, "bad_mirror", format!("cannot enable the mirror {name}"));
    let (disks, mut room) = (mirror.disks(cluster)?, 1.0);
    let by_id = BTreeMap::from_iter(disks.iter().map(|it| (it.id, &it.name)));
    for (other, policy) in others.iter().filter(|it| it.0 != name) {
        let theirs = policy.disks(cluster)?;
        if let Some(shared) = theirs.iter().find_map(|it| by_id.get(&it.id)) {
            return Err(
                refused.because(format!("{shared} is in the mirror {other}, and a disk can be in only one"))
            );
        }
        room -= policy.load(theirs.len());
    }
    if mirror.load(disks.len()) > room {
        let least = Mirror { lag: 1, ..mirror.clone() }.load(disks.len()) / room;
        return Err(Problem { code: "too_frequent".to_owned(), ..refused }
            .because(format!(
                "each of its {} disks is taken twice within the lag, and the event log can carry \
                 {MAX_POINTS_PER_SECOND} a second for all mirrors",
                disks.len()
            ))
            .next(if room > 0.0 {
                format!("give --lag {}s or more, or choose fewer disks", least.ceil())
            } else {
                "raise the lag of the other mirrors".to_owned()
            }));
    }
    let mut sizes = BTreeMap::<String, usize>::new();
    for disk in &disks {
        *sizes.entry(mirror.group_of(disk)).or_default() += 1;
    }
    match sizes.into_iter().find(|&(_, size)| size > Catalogue::MAX_GROUP) {
        Some((group, size)) => Err(refused.because(format!(
            "the group {group} has {size} disks, and {} is the most",
            Catalogue::MAX_GROUP
        ))),
        None => Ok(disks.len()),
    }
}

impl Backups<'_> {
    /// The policy that the mirror's source has last given the store.
    fn published(&self, mirror: &str) -> Result<Option<Mirror>> {
        let mut newest = None;
        self.store.list(&folder_of(mirror, "policy"), |it| {
            newest = newest.take().max(Some(it.location.to_string()))
        })?;
        let read = |name: String| {
            toml::from_slice(&self.get_sealed(&name, MAX_POLICY_BYTES)?)
                .map_err(|_| damaged(name, "is no policy"))
        };
        newest.map(read).transpose()
    }
}

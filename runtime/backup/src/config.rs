//! `backup.toml` and `mirror.toml`: where the store is, and which disks go there when.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use paddock_admin_types::{Kind, Problem};
use paddock_membership::Label;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::keys::check_is_private;
use crate::{Mirror, Result, digest_number};

/// Stands for the policy of the points that `paddock backup now` makes.
pub(crate) const MANUAL: &str = "now";
/// A disk can have 256, and some are needed for other uses.
const MAX_SNAPSHOTS: usize = 200;
/// In seconds. S3 refuses a client whose clock is further off.
pub(crate) const MAX_CLOCK_SKEW: u64 = 900;
const DAY: u64 = 86_400;
/// Periods are counted from 4 January 1970, so that a week begins on Sunday.
const FIRST_SUNDAY: u64 = 3 * DAY;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// `s3://BUCKET/PREFIX`, or a folder.
    pub store: String,
    pub key: PathBuf,
    pub s3: Option<Bucket>,
    #[serde(default)]
    pub shard: Shard,
    #[serde(default, rename = "policy")]
    pub policies: BTreeMap<String, Policy>,
    #[serde(default, rename = "mirror")]
    pub mirrors: BTreeMap<String, Mirror>,
}

/// How to reach an S3 server. The keys are never looked for anywhere else.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bucket {
    /// `None` for Amazon's.
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub access_key_id: String,
    #[serde(deserialize_with = "secret")]
    pub secret_access_key: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// Selects the disks, as `paddock disk list --label` does.
    pub label: String,
    /// Disks that have the same value of this label are taken at one moment.
    pub group_by: Option<String>,
    /// In seconds.
    #[serde(deserialize_with = "period")]
    pub every: u64,
    /// In seconds since midnight, in UTC.
    #[serde(default, deserialize_with = "time_of_day")]
    pub at: u64,
    /// How many stay in the cluster.
    pub snapshots: usize,
    /// At least this many points stay in the store. `None` if none is made.
    pub backups: Option<usize>,
    /// In seconds: how often each object of the chain that takes the next diff is read.
    #[serde(default = "read_back_every", deserialize_with = "period")]
    pub read_back_every: u64,
}

pub(crate) fn read_back_every() -> u64 {
    7 * DAY
}

/// The part of the groups that one runner looks after, as in `2/8`.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub struct Shard {
    number: u64,
    count: u64,
}

impl Config {
    pub(crate) fn load(path: &Path) -> Result<Self> {
        let unusable = |kind, code| Problem::new(kind, code, format!("cannot use {}", path.display()));
        let text = fs::read_to_string(path).map_err(|error| {
            let next = "paddock backup init STORE, or name another file with --backup-config";
            let is_missing = error.kind() == std::io::ErrorKind::NotFound;
            let problem = unusable(Kind::Invalid, "bad_config").because(error);
            if is_missing { problem.next(next) } else { problem }
        })?;
        let config =
            Self::parse(&text, path).map_err(|cause| unusable(Kind::Invalid, "bad_config").because(cause))?;
        if config.s3.is_some() {
            check_is_private(path)?;
        }
        Ok(config)
    }

    /// The error does not quote the file, since that has a secret.
    pub(crate) fn parse(text: &str, path: &Path) -> std::result::Result<Self, String> {
        let mut config: Self = toml::from_str(text).map_err(|error| {
            let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or_default();
            format!("line {}: {}", before.matches('\n').count() + 1, error.message())
        })?;
        let folder = path.parent().unwrap_or(Path::new(""));
        config.key = folder.join(&config.key);
        config.store = config.store.trim().to_owned();
        if !config.store.contains("://") && !config.store.is_empty() {
            config.store = folder.join(&config.store).to_string_lossy().into_owned();
        }
        for (name, policy) in &mut config.policies {
            check_selection(name, &mut policy.label, &mut policy.group_by)
                .and_then(|()| policy.check())
                .map_err(|cause| format!("policy {name:?}: {cause}"))?;
        }
        for (name, mirror) in &mut config.mirrors {
            check_selection(name, &mut mirror.label, &mut mirror.group_by)
                .map_err(|cause| format!("mirror {name:?}: {cause}"))?;
        }
        Ok(config)
    }
}

/// Checks the name of a policy or mirror, and how that chooses its disks. It removes stray spaces.
pub(crate) fn check_selection(
    name: &str,
    label: &mut String,
    group_by: &mut Option<String>,
) -> std::result::Result<(), String> {
    let tidy = |term: &str| Vec::from_iter(term.splitn(2, '=').map(str::trim)).join("=");
    *label = Vec::from_iter(label.split(',').map(tidy)).join(",");
    *group_by = group_by.as_deref().map(|key| key.trim().to_owned());
    // Such a label would select nothing, and so no disk would ever be overdue.
    let impossible = label.split(',').find(|term| {
        let (key, value) = term.split_once('=').unwrap_or((term, ""));
        !Label::new(key, value).is_valid()
    });
    // With a dot, one policy's snapshots could pass for another's.
    let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
    if !is_plain || !(1..=32).contains(&name.len()) || name == MANUAL {
        Err(format!("a name has 1 to 32 letters, digits, '-' or '_', and is not {MANUAL:?}"))
    } else if label.is_empty() {
        Err("label is empty; write it as in \"backup=nightly\"".to_owned())
    } else if let Some(term) = impossible {
        Err(format!("no disk can have the label {term:?}; write it as in \"backup=nightly\""))
    } else if group_by.as_ref().is_some_and(|key| !Label::new(key, "").is_valid()) {
        Err("group_by is the key of one label, as in \"vm\"".to_owned())
    } else {
        Ok(())
    }
}

impl Policy {
    fn check(&self) -> std::result::Result<(), String> {
        let complaint = if !(1..=MAX_SNAPSHOTS).contains(&self.snapshots) {
            format!("snapshots must be from 1 to {MAX_SNAPSHOTS}")
        } else if self.backups == Some(0) {
            "backups must be at least 1; leave it out for snapshots only".to_owned()
        } else {
            return Ok(());
        };
        Err(complaint)
    }

    /// The latest time at which the policy was due, as of `time`.
    pub(crate) fn last_due(&self, time: u64) -> u64 {
        let phase = (FIRST_SUNDAY + self.at) % self.every;
        time.saturating_sub((time + self.every - phase) % self.every)
    }

    /// The due time that a snapshot of this time stands for. The runner's clock says when one is due, and a node's when it
    /// was taken.
    pub(crate) fn period_of(&self, taken: u64) -> u64 {
        self.last_due(taken + (self.every / 4).min(MAX_CLOCK_SKEW))
    }

    /// A snapshot from just before a due time may be that period's, by a slow clock, or the late one of a disk that has only
    /// just got its label. So it does not stand in for one from after the due time.
    pub(crate) fn are_of_one_period(&self, one: u64, other: u64) -> bool {
        self.period_of(one) == self.period_of(other) && self.last_due(one) == self.last_due(other)
    }

    pub(crate) fn next_due(&self, time: u64) -> u64 {
        self.last_due(time) + self.every
    }
}

impl Shard {
    /// After the last comes the first. `None` if there is only one.
    pub(crate) fn next(self) -> Option<Self> {
        (self.count > 1).then_some(Self { number: self.number % self.count + 1, ..self })
    }

    pub(crate) fn count(self) -> u64 {
        self.count
    }

    pub(crate) fn includes(self, group: &str) -> bool {
        digest_number(group) % self.count + 1 == self.number
    }
}

impl Default for Shard {
    fn default() -> Self {
        Self { number: 1, count: 1 }
    }
}

impl std::fmt::Display for Shard {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-of-{}", self.number, self.count)
    }
}

impl TryFrom<String> for Shard {
    type Error = &'static str;

    fn try_from(text: String) -> std::result::Result<Self, Self::Error> {
        let shard = two_numbers(&text, '/').filter(|(number, count)| (1..=*count).contains(number));
        shard
            .map(|(number, count)| Self { number, count })
            .ok_or("write a shard as in \"2/8\", counting from 1")
    }
}

fn two_numbers(text: &str, separator: char) -> Option<(u64, u64)> {
    let (first, second) = text.split_once(separator)?;
    first.trim().parse().ok().zip(second.trim().parse().ok())
}

pub(crate) fn period<'de, D: Deserializer<'de>>(input: D) -> std::result::Result<u64, D::Error> {
    parse_period(&String::deserialize(input)?).map_err(D::Error::custom)
}

/// In seconds.
pub fn parse_period(text: &str) -> std::result::Result<u64, &'static str> {
    // The library would read `5M` as five months.
    let time = humantime::parse_duration(text.trim()).ok().filter(|_| !text.contains('M'));
    let seconds = time.map(|time| time.as_secs()).filter(|seconds| (1..=366 * DAY).contains(seconds));
    seconds.ok_or("write a period of up to a year, as in \"15m\", \"6h\" or \"1day\"")
}

/// The library's error would quote a secret that looks like a number.
fn secret<'de, D: Deserializer<'de>>(input: D) -> std::result::Result<String, D::Error> {
    String::deserialize(input).map_err(|_| D::Error::custom("write the secret in quotes"))
}

fn time_of_day<'de, D: Deserializer<'de>>(input: D) -> std::result::Result<u64, D::Error> {
    let time = String::deserialize(input).ok().and_then(|text| two_numbers(&text, ':'));
    let seconds = time
        .filter(|&(hour, minute)| hour < 24 && minute < 60)
        .map(|(hour, minute)| hour * 3600 + minute * 60);
    seconds.ok_or_else(|| D::Error::custom("write a time of day in UTC, in quotes, as in \"02:00\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "store = 'here'\nkey = 'backup.key'\n[policy.p]\nlabel = 'a=b'\nevery = '7days'\nat = '02:30'\nsnapshots = 7\n";

    fn parse(text: &str) -> std::result::Result<Config, String> {
        Config::parse(text, Path::new("/etc/backup.toml"))
    }

    #[test]
    fn a_weekly_policy_is_due_on_sundays_at_its_time_however_the_file_was_saved() {
        let seconds = |text| {
            humantime::parse_rfc3339(text).unwrap().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs()
        };
        let config = parse(&format!("\u{feff}{}", TEXT.replace('\n', " \r\n"))).unwrap();
        let (policy, sunday) = (&config.policies["p"], seconds("2027-03-14T02:30:00Z"));
        assert_eq!([policy.last_due(sunday), policy.next_due(sunday - 1)], [sunday; 2]);
        assert_eq!(policy.last_due(seconds("2027-03-21T02:29:59Z")), sunday);
        assert_eq!((config.store.as_str(), config.key.to_str().unwrap()), ("/etc/here", "/etc/backup.key"));
    }

    #[test]
    fn a_mistake_is_refused_with_its_place_and_without_the_file_s_secrets() {
        for (right, wrong, advice) in [
            ("7days", "5M", "line 5: write a period"),
            ("7days", "0s", "line 5: write a period"),
            ("02:30", "24:00", "line 6: write a time"),
            ("snapshots = 7", "snapshots = 0", "from 1 to 200"),
            ("snapshots = 7", "snapshots = 7\nbackup = 3", "line 8: unknown field `backup`"),
            ("snapshots = 7", "snapshots = 7\nbackups = 0", "at least 1"),
            ("policy.p", "policy.'p.q'", "a name has"),
            ("a=b", " ", "label is empty"),
            ("a=b", "a: b", "no disk can have the label \"a: b\""),
            ("a=b", "a=b,", "no disk can have the label \"\""),
            ("snapshots = 7", "snapshots = 7\ngroup_by = 'vm:'", "group_by is the key"),
            ("key =", "shard = '0/2'\nkey =", "counting from 1"),
            ("[policy", "[s3]\nsecret_access_key = hunter2\n[policy", "line 4"),
            ("[policy", "[s3]\nsecret_access_key = 8675309\n[policy", "line 4: write the secret in quotes"),
        ] {
            let said = parse(&TEXT.replace(right, wrong)).err().unwrap();
            assert!(said.contains(advice) && !said.contains("hunter2"), "{wrong}: {said}");
        }
    }

    #[test]
    fn a_disk_s_late_first_snapshot_does_not_stand_in_for_the_next_period_s() {
        let policy = &parse(TEXT).unwrap().policies["p"];
        let due = policy.next_due(1_800_000_000);
        assert!(!policy.are_of_one_period(due - 60, due + 1));
        assert!(policy.are_of_one_period(due + 1, due + 6 * DAY));
    }

    #[test]
    fn spaces_around_a_label_s_key_and_value_are_no_part_of_them() {
        let config = parse(&TEXT.replace("a=b", " a = b c , d ")).unwrap();
        assert_eq!(config.policies["p"].label, "a=b c,d");
    }

    #[test]
    fn each_group_is_in_exactly_one_shard() {
        for group in (0..100).map(|number| number.to_string()) {
            assert_eq!((1..=8).filter(|&number| Shard { number, count: 8 }.includes(&group)).count(), 1);
        }
    }
}

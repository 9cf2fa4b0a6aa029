//! Labels: the pairs of a key and a value by which operators and platforms sort their disks.

use std::fmt;
use std::sync::Arc;

use paddock_state_base::{Outcome, Refusal};
use serde::{Deserialize, Serialize};

use crate::{Catalogue, Disk};

/// `KEY=VALUE`. Disks that have the same label share its memory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label(Arc<(String, String)>);

/// One disk's labels, in order of their keys, of which each comes once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels(Box<[Label]>);

/// What the disks with one label add up to. Removed disks do not count, even in the trash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LabelTotals {
    pub disks: u64,
    /// The sum of the disks' sizes.
    pub bytes: u128,
}

impl Label {
    const MAX_KEY_BYTES: usize = 128;
    const MAX_VALUE_BYTES: usize = 255;

    /// The state refuses a label that is not valid, so this need not.
    pub fn new(key: &str, value: &str) -> Self {
        Self(Arc::new((key.into(), value.into())))
    }

    pub fn key(&self) -> &str {
        &self.0.0
    }

    pub fn value(&self) -> &str {
        &self.0.1
    }

    /// A filter lists labels with commas between them, and terminals print them.
    pub fn is_valid(&self) -> bool {
        let (key, value) = (self.key(), self.value());
        key.len() <= Self::MAX_KEY_BYTES
            && key.starts_with(|c: char| c.is_ascii_alphanumeric())
            && key.chars().all(|c| c.is_ascii_alphanumeric() || "._-/".contains(c))
            && value.len() <= Self::MAX_VALUE_BYTES
            && !value.contains(|c: char| c.is_control() || c == ',')
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.key(), self.value())
    }
}

impl Labels {
    /// Every process holds every disk's labels.
    const MAX: usize = 16;

    pub fn iter(&self) -> impl Iterator<Item = &Label> {
        self.0.iter()
    }

    pub fn get(&self, key: &str) -> Option<&str> {
        self.iter().find(|label| label.key() == key).map(Label::value)
    }

    pub fn check(&self) -> Outcome {
        if let Some(label) = self.iter().find(|label| !label.is_valid()) {
            return Err(Refusal::BadDiskLabel { label: label.to_string().chars().take(129).collect() });
        }
        if self.0.len() > Self::MAX { Err(Refusal::TooManyLabels { max: Self::MAX }) } else { Ok(()) }
    }

    pub fn project(&self) -> Option<&str> {
        self.get(PROJECT_KEY)
    }

    /// The text of a command, with an option for each label.
    pub(crate) fn in_words(&self, text: String) -> String {
        text + &String::from_iter(self.iter().map(|label| format!(" --label {label}")))
    }
}

/// Of several labels with one key, the first counts.
impl FromIterator<Label> for Labels {
    fn from_iter<I: IntoIterator<Item = Label>>(labels: I) -> Self {
        let mut labels = Vec::from_iter(labels);
        labels.sort_by(|a, b| a.key().cmp(b.key()));
        labels.dedup_by(|a, b| a.key() == b.key());
        Self(labels.into())
    }
}

impl Catalogue {
    /// The disks that have the label, removed ones too, oldest first. This visits no other disk.
    pub fn disks_labelled(&self, label: &Label) -> impl Iterator<Item = &Disk> + use<'_> {
        self.disks.labels().disks_with(label).filter_map(|disk| self.listed_disk(disk))
    }

    pub fn label_totals(&self, label: &Label) -> LabelTotals {
        self.disks.labels().totals(label)
    }
}

/// The key of the label that names a disk's project.
pub const PROJECT_KEY: &str = "project";

impl Disk {
    pub fn project(&self) -> Option<&str> {
        self.labels.project()
    }
}

//! How a part of the state defines an operator's command: its effect, its words in the audit log, and its terms.
//!
//! A command is one function that returns [`Rules`], in its part's `apply/commands.rs`. Checks that all commands
//! share, such as those of scopes, quotas and late arrival, go by the [`Terms`], and know no command by name.

use paddock_types::{DiskId, Position};

use crate::{Format, Outcome, Token};

/// A part of the state that commands can change.
pub trait Part {
    /// An event being applied to it.
    type Change<'a>;
}

/// All that the state knows of one command of the part `P`.
pub struct Rules<'a, P: Part> {
    pub terms: Terms<'a>,
    pub apply: Effect<'a, P>,
    /// The command much as an operator would type it, with the names that its ids have before it is applied. Each text
    /// becomes one record of the audit log.
    pub words: Query<'a, P, Vec<String>>,
    /// About how many slots applying it visits, unless that is a handful.
    pub work: Option<Query<'a, P, usize>>,
    /// Whether it would hit something that has come after this position, which is the last that its caller saw.
    pub is_overtaken: Option<LateCheck<'a, P>>,
}

type Effect<'a, P> = Box<dyn FnOnce(&mut <P as Part>::Change<'_>) -> Outcome + 'a>;
type Query<'a, P, T> = Box<dyn Fn(&P) -> T + 'a>;
type LateCheck<'a, P> = Box<dyn Fn(&P, Position) -> bool + 'a>;

/// What the checks that all commands share need to know of one.
#[derive(Debug, Default)]
pub struct Terms<'a> {
    /// The format that the cluster must have reached.
    pub format: Format,
    pub target: Target<'a>,
    /// The names of the disks that it makes.
    pub new_disks: Vec<&'a str>,
    /// The projects that it concerns, beside those of its target. `None` stands for being in no project.
    pub projects: Vec<Option<&'a str>>,
    /// Even a read-only credential may give it.
    pub is_for_anyone: bool,
    /// Once applied, it voids each command that depends on one of these, and whose caller had not seen it.
    pub decides: Vec<Topic<'a>>,
    pub depends_on: Vec<Topic<'a>>,
    /// The state keeps only its outcome, and not the command. It then cannot decide anything.
    pub is_dropped: bool,
    pub lasts: Lifetime,
    pub answer: Answer<'a>,
}

/// The existing disks that a command acts on. A project's credential may act only on its own.
#[derive(Clone, Copy, Debug, Default)]
pub enum Target<'a> {
    #[default]
    Cluster,
    /// A disk that is not removed.
    Disk(DiskId),
    /// The same, together with its snapshot of this name.
    DiskAndSnapshot(DiskId, &'a str),
    /// A snapshot, which may have outlasted its disk.
    Snapshot(DiskId, &'a str),
    InTrash(DiskId),
    /// Groups of disks. Those that are gone are passed over.
    Batch(&'a [Vec<DiskId>]),
    /// The disk that the token was issued for, if the token still counts.
    Token(Token),
}

/// A matter on which the later of two operators' decisions must not be undone by the earlier one, arriving late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Topic<'a> {
    /// Which node, drive, disk or host it concerns, if any.
    id: u64,
    matter: &'static str,
    name: &'a str,
}

/// For how long a command may be on its way. After that it may have been applied, and forgotten since.
#[derive(Clone, Copy, Debug, Default)]
pub enum Lifetime {
    /// The state must remember every command since the position that its caller saw.
    #[default]
    WhileRemembered,
    /// Until a quorum is forced. It has a record of its own, by which a repeat is recognised.
    ForItsEra,
    /// It is harmless however late or often it comes.
    Forever,
}

/// What the state records of a command, for its caller to be told.
#[derive(Clone, Copy, Debug, Default)]
pub enum Answer<'a> {
    /// The disk of its target, if that is one disk.
    #[default]
    Target,
    /// That disk as it was before.
    FormerTarget,
    NewDisk(&'a str),
    /// The serial that it has drawn.
    Serial,
}

impl<'a, P: Part> Rules<'a, P> {
    /// A command with one record in the audit log. A new command needs the format of its [`Feature`](crate::Feature).
    pub fn new(
        format: Format,
        words: impl Fn(&P) -> String + 'a,
        apply: impl FnOnce(&mut P::Change<'_>) -> Outcome + 'a,
    ) -> Self {
        Self::with_records(format, move |state| vec![words(state)], apply)
    }

    /// A command with any number of records.
    pub fn with_records(
        format: Format,
        words: impl Fn(&P) -> Vec<String> + 'a,
        apply: impl FnOnce(&mut P::Change<'_>) -> Outcome + 'a,
    ) -> Self {
        let terms = Terms { format, ..Terms::default() };
        Self { terms, apply: Box::new(apply), words: Box::new(words), work: None, is_overtaken: None }
    }

    #[must_use]
    pub fn on(mut self, target: Target<'a>) -> Self {
        self.terms.target = target;
        self
    }

    #[must_use]
    pub fn makes_disk(mut self, name: &'a str, project: Option<&'a str>) -> Self {
        self.terms.new_disks.push(name);
        self.terms.projects.push(project);
        self
    }

    #[must_use]
    pub fn concerns_projects(mut self, projects: impl IntoIterator<Item = Option<&'a str>>) -> Self {
        self.terms.projects.extend(projects);
        self
    }

    #[must_use]
    pub fn for_anyone(mut self) -> Self {
        self.terms.is_for_anyone = true;
        self
    }

    #[must_use]
    pub fn decides(mut self, topics: impl IntoIterator<Item = Topic<'a>>) -> Self {
        self.terms.decides.extend(topics);
        self
    }

    #[must_use]
    pub fn depends_on(mut self, topics: impl IntoIterator<Item = Topic<'a>>) -> Self {
        self.terms.depends_on.extend(topics);
        self
    }

    #[must_use]
    pub fn dropped(mut self) -> Self {
        self.terms.is_dropped = true;
        self
    }

    #[must_use]
    pub fn lasts(mut self, lifetime: Lifetime) -> Self {
        self.terms.lasts = lifetime;
        self
    }

    #[must_use]
    pub fn answers(mut self, answer: Answer<'a>) -> Self {
        self.terms.answer = answer;
        self
    }

    #[must_use]
    pub fn costs(mut self, work: impl Fn(&P) -> usize + 'a) -> Self {
        self.work = Some(Box::new(work));
        self
    }

    #[must_use]
    pub fn overtaken_if(mut self, check: impl Fn(&P, Position) -> bool + 'a) -> Self {
        self.is_overtaken = Some(Box::new(check));
        self
    }

    /// The command both decides the topic and depends on it, as the change of a setting does.
    #[must_use]
    pub fn sets(self, topic: Topic<'a>) -> Self {
        self.decides([topic]).depends_on([topic])
    }
}

impl<'a> Target<'a> {
    /// The disk that the command names, if it names one.
    pub fn disk(self) -> Option<DiskId> {
        match self {
            Self::Disk(disk)
            | Self::DiskAndSnapshot(disk, _)
            | Self::Snapshot(disk, _)
            | Self::InTrash(disk) => Some(disk),
            Self::Cluster | Self::Batch(_) | Self::Token(_) => None,
        }
    }

    /// Every disk that the command names.
    pub fn disks(self) -> impl Iterator<Item = DiskId> + use<'a> {
        let groups = if let Self::Batch(groups) = self { groups } else { &[] };
        self.disk().into_iter().chain(groups.iter().flatten().copied())
    }
}

impl<'a> Topic<'a> {
    /// A matter of the whole cluster. Two commands share a topic only if they give it the same words.
    pub fn new(matter: &'static str) -> Self {
        Self::of(matter, 0_u64)
    }

    /// A matter of one node, drive, disk or host.
    pub fn of(matter: &'static str, id: impl Into<u64>) -> Self {
        Self { id: id.into(), matter, name: "" }
    }

    /// Narrows the matter down to one label or project.
    #[must_use]
    pub fn named(self, name: &'a str) -> Self {
        Self { name, ..self }
    }
}

//! Turns the versions that the sources have shown for some blocks into what this drive is to fetch and store.

use paddock_membership::{Slot, Standing};
use paddock_store_api::BlockStore;
use paddock_types::{BlockRange, Blocks, BlocksBuilder, DriveId, Epoch, ObjectId, Shown, Version};
use smallvec::SmallVec;

use super::hearing::{Audience, Hearing, Nodes};
use super::step::{Failure, Next, Scene, Step};
use super::verdict::{Copies, Terms, Verdict, verdict};

/// The sources' answers for a range of blocks.
#[derive(Debug)]
pub(super) struct Comparison<'a> {
    pub object: ObjectId,
    pub range: BlockRange,
    pub sources: Vec<(DriveId, &'a Blocks)>,
    /// Those sources, and any that are known to be like them.
    represented: Nodes,
    has_heard_everyone: bool,
    epoch: Epoch,
}

/// Consecutive blocks that have one version on each drive. A thinly written object has few of those.
#[derive(Debug)]
struct Stretch {
    range: BlockRange,
    own: Version,
    /// In the order of the sources.
    shown: SmallVec<[Version; 3]>,
}

/// A fill's replacement of an object whose stamps its drive cannot read. Those may yet come back, so they are given up
/// only in one step, with all of the new data in hand.
#[derive(Debug)]
pub(super) struct Rewrite {
    object: ObjectId,
    /// The blocks that are not in hand yet, the next one last.
    remaining: Vec<(u16, Version)>,
    in_hand: BlocksBuilder,
    from: Nodes,
    epoch: Epoch,
}

impl<'a> Comparison<'a> {
    pub(super) fn new(
        scene: &Scene<impl BlockStore>,
        object: ObjectId,
        range: BlockRange,
        hearing: &'a Hearing,
    ) -> Self {
        Self {
            object,
            range,
            sources: hearing.blocks().collect(),
            represented: hearing.represented(),
            has_heard_everyone: hearing.is_exhaustive(scene.cx.me, scene.slot),
            epoch: hearing.epoch,
        }
    }

    pub(super) fn plan(&self, scene: &Scene<impl BlockStore>, own: &Blocks) -> Next {
        let mut verdicts = self.verdicts(scene, own);
        verdicts.retain(|(stretch, _)| !scene.goal.only_replaces() || stretch.own != Version::UNWRITTEN);
        if verdicts.iter().any(|&(_, verdict)| verdict == Verdict::HearEveryone) {
            return self.hear_everyone();
        }
        let (mut takes, mut marks) = (Vec::new(), Vec::new());
        for (stretch, verdict) in verdicts {
            let blocks = stretch.range.iter();
            match verdict {
                Verdict::Keep | Verdict::HearEveryone => {}
                Verdict::Take(version) => {
                    let from = self.suppliers(&stretch, version);
                    takes.extend(blocks.map(|block| ((block, version), from.clone())));
                }
                Verdict::MarkUnwritten(version) => marks.extend(blocks.map(|block| (block, version))),
                Verdict::Uncopyable => return Failure::Uncopyable.into(),
            }
        }
        let (object, epoch, page_blocks) = (self.object, self.epoch, scene.cx.tuning.page_blocks);
        let mut steps =
            Vec::from_iter(pages(&marks, page_blocks).map(|marks| Step::Beneath { object, marks, epoch }));
        for run in
            takes.chunk_by(|((one, _), from), ((next, _), next_from)| one + 1 == *next && from == next_from)
        {
            let wanted = Vec::from_iter(run.iter().map(|&(wanted, _)| wanted));
            match &run[0].1 {
                Some(from) => steps.extend(pages(&wanted, page_blocks).map(|wanted| Step::Fetch {
                    object,
                    wanted,
                    from: from.clone(),
                    rewrite: None,
                })),
                None => steps.push(Step::store(object, versions(&wanted), epoch)),
            }
        }
        steps.into_iter().rev().collect()
    }

    /// The same, if the drive cannot read its own stamps.
    pub(super) fn plan_rewrite(&self, scene: &Scene<impl BlockStore>) -> Next {
        if self.range != BlockRange::OBJECT || !scene.may_lower(self.object) {
            return Failure::Unfinished.into();
        }
        let mut remaining = Vec::new();
        let verdicts =
            self.verdicts(scene, &Blocks::uniform(self.range, Version::UNWRITTEN, Default::default()));
        for (block, verdict) in
            verdicts.iter().flat_map(|(it, verdict)| it.range.iter().map(|block| (block, *verdict)))
        {
            match verdict {
                Verdict::Keep => remaining.push((block, Version::UNWRITTEN)),
                Verdict::Take(version) if !version.is_damaged() => remaining.push((block, version)),
                Verdict::HearEveryone => return self.hear_everyone(),
                // The unreadable stamps may be those of the last good copy.
                Verdict::Take(_) | Verdict::MarkUnwritten(_) | Verdict::Uncopyable => {
                    return Failure::Unfinished.into();
                }
            }
        }
        remaining.reverse();
        let (object, epoch, from) = (self.object, self.epoch, self.represented.clone());
        Box::new(Rewrite { object, remaining, in_hand: BlocksBuilder::new(0), from, epoch })
            .next(scene)
            .into()
    }

    fn hear_everyone(&self) -> Next {
        Step::Versions { object: self.object, range: self.range, audience: Audience::Everyone }.into()
    }

    fn verdicts(&self, scene: &Scene<impl BlockStore>, own: &Blocks) -> Vec<(Stretch, Verdict)> {
        let terms = Terms {
            reason: scene.goal.reason,
            may_lower: scene.may_lower(self.object),
            has_heard_everyone: self.has_heard_everyone,
        };
        let is_acknowledged = |it: Version| scene.cx.view.is_acknowledged(self.object.layer, it.stamp);
        let judge = |stretch: Stretch| {
            let verdict = verdict(&self.copies(scene.cx.me, scene.slot, &stretch), terms, is_acknowledged);
            (stretch, verdict)
        };
        self.stretches(own).into_iter().map(judge).collect()
    }

    /// Cuts the range wherever a span of any copy ends.
    fn stretches(&self, own: &Blocks) -> Vec<Stretch> {
        // Each copy's remaining spans, and where the first of those begins.
        let copies = self.sources.iter().map(|&(_, blocks)| blocks).chain([own]);
        let mut copies = Vec::from_iter(copies.map(|blocks| (&blocks.spans[..], blocks.start)));
        let (mut stretches, mut start) = (Vec::new(), self.range.start);
        while start < self.range.end {
            let ends = copies.iter().map(|(spans, begins)| begins + spans[0].count);
            let end = ends.fold(self.range.end, u16::min);
            let mut shown = SmallVec::from_iter(copies.iter().map(|(spans, _)| spans[0].version));
            let own = shown.pop().expect("this drive's copy is the last");
            stretches.push(Stretch { range: BlockRange::new(start, end), own, shown });
            for (spans, begins) in &mut copies {
                if *begins + spans[0].count == end {
                    (*spans, *begins) = (&spans[1..], end);
                }
            }
            start = end;
        }
        stretches
    }

    /// What each source has shown of the stretch.
    fn shown(&self, stretch: &Stretch) -> impl Iterator<Item = (DriveId, Version)> {
        self.sources.iter().zip(&stretch.shown).map(|(&(drive, _), &version)| (drive, version))
    }

    fn copies(&self, me: DriveId, slot: Slot, stretch: &Stretch) -> Copies {
        let own = stretch.own;
        let seats = slot.seats.map(|seat| {
            let source = self.shown(stretch).find(|&(drive, _)| Some(drive) == seat.holder());
            let version = source.map(|(_, version)| version).or((seat.holder() == Some(me)).then_some(own));
            match (seat.standing, version) {
                (Standing::Vacant, _) => Shown::Vacant,
                (Standing::Lost, _) | (_, None) => Shown::Unknown,
                (Standing::Unverified, Some(version)) => Shown::Unverified(version),
                (Standing::Verified, Some(version)) => Shown::Verified(version),
            }
        });
        Copies { seats, own }
    }

    /// The sources that have the data of this version. `None` if it has no data.
    fn suppliers(&self, stretch: &Stretch, version: Version) -> Option<Nodes> {
        let suppliers =
            Nodes::from_iter(self.shown(stretch).filter(|&(_, it)| it == version).map(|(drive, _)| drive));
        let have_all = suppliers.len() == self.sources.len();
        version.has_data().then(|| if have_all { self.represented.clone() } else { suppliers })
    }
}

impl Rewrite {
    pub(super) fn fetched(mut self: Box<Self>, scene: &Scene<impl BlockStore>, page: &Blocks) -> Step {
        for (_, version, data) in page.iter() {
            self.in_hand.push(version, data);
            self.remaining.pop();
        }
        self.next(scene)
    }

    fn next(mut self: Box<Self>, scene: &Scene<impl BlockStore>) -> Step {
        while let Some((_, version)) = self.remaining.pop_if(|(_, version)| !version.has_data()) {
            self.in_hand.push(version, None);
        }
        let with_data = self.remaining.iter().rev().take_while(|(_, version)| version.has_data());
        let page = Vec::from_iter(with_data.take(scene.cx.tuning.page_blocks.into()).copied());
        let object = self.object;
        if page.is_empty() {
            return Step::store(object, self.in_hand.finish(), self.epoch);
        }
        Step::Fetch { object, wanted: versions(&page), from: self.from.clone(), rewrite: Some(self) }
    }
}

/// For each mark, the highest older data that any source has, as its block or beneath that.
pub(super) fn data_beneath(marks: &Blocks, hearing: &Hearing) -> Blocks {
    let mut copies = Vec::from_iter(hearing.blocks().map(|(_, blocks)| blocks.iter()));
    let mut beneath = BlocksBuilder::new(marks.start);
    for mark in marks.versions() {
        let older =
            copies.iter_mut().filter_map(Iterator::next).filter(|(_, it, _)| *it < mark && !it.is_damaged());
        let (_, version, data) = older.max_by_key(|&(_, version, _)| version).unwrap_or_default();
        beneath.push(version, data);
    }
    beneath.finish()
}

/// Cuts ascending blocks into pages of consecutive ones, without their data.
pub(super) fn pages(blocks: &[(u16, Version)], max_blocks: u16) -> impl Iterator<Item = Blocks> {
    blocks
        .chunk_by(|one, next| one.0 + 1 == next.0)
        .flat_map(move |run| run.chunks(max_blocks.into()))
        .map(versions)
}

fn versions(blocks: &[(u16, Version)]) -> Blocks {
    let mut built = BlocksBuilder::new(blocks[0].0);
    for &(_, version) in blocks {
        built.push(version, None);
    }
    built.finish()
}

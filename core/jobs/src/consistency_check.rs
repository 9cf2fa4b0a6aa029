//! The consistency check makes an unclean disk clean, by making sure that no replica has an orphan write of a
//! dead gateway (unclean-disk rule). Until it ends, reads must hear every replica or restamp what they
//! return.
//!
//! It [surveys](paddock_quorum_io::quorum::survey) the top layer from coarse to fine, and restamps each block whose highest version
//! is not on a quorum. The new stamp outranks whatever any replica has. The guest goes on reading and writing meanwhile.
//!
//! A block with no good copy cannot be restamped, and its copies may come back in any order. So the check waits until
//! one does, or until the nodes have put its mark on a quorum.

use paddock_gateway_types::{Context, IoError};
use paddock_membership::{Disk, Event};
use paddock_quorum_io::operation::piece::{Piece, PieceResult, Purpose};
use paddock_quorum_io::quorum::call::QuorumCall;
use paddock_quorum_io::quorum::survey::{Subject, Survey, Unsettled};
use paddock_quorum_io::quorum::tracker::OperationId;
use paddock_quorum_io::quorum::tracker::{ReplicaTracker, Turn};
use paddock_types::{BlockRange, DriveId, ObjectIndex, SlotId, Time, Version};
use paddock_wire::{Class, FencingToken, MAX_DATA_BLOCKS, Reply, Target};

#[derive(Debug)]
pub struct ConsistencyCheck {
    pub id: OperationId,
    pub token: FencingToken,
    /// What is left to do, the current step last.
    steps: Vec<Step>,
    survey: Option<Survey>,
    is_restamping: bool,
    resume_at: Time,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Survey(SlotId, Subject),
    Restamp { slot: SlotId, index: ObjectIndex, range: BlockRange },
}

#[derive(Debug)]
pub enum CheckProgress {
    /// There is nothing to do until a reply comes, the tracker wakes the check, or this time.
    Pending(Option<Time>),
    /// The caller must run this piece, and report to [`ConsistencyCheck::restamp_ended`].
    Restamp(Piece),
}

impl ConsistencyCheck {
    pub fn new(id: OperationId, disk: &Disk) -> Self {
        let survey = |slot| Step::Survey(slot, Subject::Objects(ObjectIndex(0)));
        Self {
            id,
            token: FencingToken { disk: disk.id, generation: disk.generation },
            steps: disk.slots().into_iter().map(survey).collect(),
            survey: None,
            is_restamping: false,
            resume_at: Time::ZERO,
        }
    }

    pub fn is_done(&self) -> bool {
        self.steps.is_empty()
    }

    /// The event that reports the result, once there is one.
    pub fn result(&self) -> Option<Event> {
        let FencingToken { disk, generation } = self.token;
        self.is_done().then_some(Event::MarkedClean { disk, generation })
    }

    /// Forgets the answers to the current step. Finished steps stay finished in a new epoch, because only the
    /// answers about one block need to share an epoch.
    pub fn cancel_call(&mut self, tracker: &mut ReplicaTracker) {
        if let Some(survey) = self.survey.take() {
            survey.call.end(tracker);
        }
    }

    pub fn accept(&mut self, cx: &Context, drive: DriveId, reply: Reply) {
        if let Some(survey) = &mut self.survey {
            survey.accept(cx, drive, reply);
        }
    }

    pub fn restamp_ended(&mut self, cx: &Context, result: &Result<PieceResult, IoError>) {
        let succeeded = matches!(result, Ok(PieceResult::Blocks(found)) if !found.has_damage());
        self.is_restamping = false;
        if let (Some(Step::Restamp { slot, index, .. }), false) = (self.steps.pop(), succeeded) {
            // There may be no space, or no good copy. The object is surveyed again, since the replicas may have come to agree.
            self.steps.push(Step::Survey(slot, Subject::Blocks(index)));
            self.resume_at = cx.now + cx.tuning.repropose;
        }
    }

    pub fn advance(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) -> CheckProgress {
        while let Some(&step) = self.steps.last() {
            let (slot, subject) = match step {
                Step::Restamp { .. } if self.is_restamping => return CheckProgress::Pending(None),
                Step::Restamp { .. } if cx.now < self.resume_at => {
                    return CheckProgress::Pending(Some(self.resume_at));
                }
                Step::Restamp { index, range, .. } => {
                    self.is_restamping = true;
                    return CheckProgress::Restamp(Piece::new(index, range, Purpose::Restamp));
                }
                Step::Survey(slot, subject) => (slot, subject),
            };
            self.survey = self.survey.take().or_else(|| {
                let call = QuorumCall::new(cx, (self.id, Turn::first_of(self.id, Class::Ordinary)), slot)?;
                Some(Survey::new(call, Target::Disk(self.token), subject))
            });
            let Some(survey) = &mut self.survey else { return CheckProgress::Pending(None) };
            let Some(unsettled) = survey.advance(cx, tracker) else {
                return CheckProgress::Pending(survey.call.wake_at(cx.now, tracker));
            };
            self.cancel_call(tracker);
            self.steps.pop();
            self.narrow(slot, subject, unsettled);
        }
        CheckProgress::Pending(None)
    }

    /// Adds the finer steps that a survey has shown to be needed.
    fn narrow(&mut self, slot: SlotId, subject: Subject, unsettled: Unsettled) {
        match (subject, unsettled) {
            (_, Unsettled::Objects(page)) => {
                let subjects = page
                    .next
                    .map(Subject::Objects)
                    .into_iter()
                    .chain(page.objects.into_iter().map(Subject::Blocks));
                self.steps.extend(subjects.map(|subject| Step::Survey(slot, subject)));
            }
            // A version of this generation is exempt. Its write is never given up, and its lock keeps reads away until
            // it is acknowledged.
            (Subject::Blocks(index) | Subject::Objects(index), Unsettled::Blocks(highest)) => {
                let may_be_orphan =
                    |it: Version| it != Version::UNWRITTEN && it.stamp.generation < self.token.generation;
                let blocks = highest.iter().filter(|&(_, it, _)| may_be_orphan(it)).map(|(block, ..)| block);
                let ranges = Vec::from_iter(BlockRange::covering(blocks, MAX_DATA_BLOCKS));
                self.steps.extend(ranges.into_iter().map(|range| Step::Restamp { slot, index, range }));
            }
        }
    }
}

//! Voter recovery: decides when a node that has just started may vote (voter-recovery rule).
//!
//! Raft assumes that a voter never forgets a vote or an acknowledged entry. But a drive can be wiped, damaged
//! or put back from a backup, and an old log file looks exactly like a current one. For example, voters A and
//! B commit an entry that C lacks. B is restored from yesterday's backup and A is down. B and C would now
//! elect a leader without the entry.
//!
//! So every node starts as if it might have forgotten something. It follows the log as a learner, and takes
//! no part in Raft until it has recovered in one of the following ways. The first two are proofs that need no
//! clocks, and are related to the recovery protocol of Viewstamped Replication (Liskov and Cowling, 2012).
//!
//! 1. **A barrier.** The node installs a proposal that this process made. A majority committed that entry
//!    after the start and without this node. So the node now has every entry that was ever committed with its
//!    help, and no candidate for which it once voted can still win. This is the usual way, but it needs a
//!    leader.
//!
//! 2. **A survey.** Nobody leads, and the node hears enough other voters to meet every majority. At least one
//!    of them then knows of any term or committed entry that the node has forgotten. `survey` explains the
//!    two rounds. They yield a *recovery term*, above which the node may vote, and a *floor*: the oldest log
//!    for which it may vote.
//!
//! 3. **An attestation.** Another voter saw the node's last process stop, is sure of its final watermark, and
//!    the file covers that watermark (see `attestation`). With two of three voters down, this lets either one
//!    restore the quorum. It assumes that clocks run at about the same rate.
//!
//! 4. **Being the only voter.** The file is undamaged, and every contact has replied without knowing of a
//!    later entry. A founder's old file does not show that other voters were added, but those voters would
//!    say so.
//!
//! 5. **`paddock force-quorum`.** The operator accepts the risk.
//!
//! The last three can be wrong, so there are two precautions. For [`HEAD_START`] the node votes only for the
//! newest log that it has heard of, which lets a voter that does have the lost entries win. And it skips a
//! random number of terms, so that a second history, if it does start one, is detected as a fork.

mod survey;

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_learner::Outbox;
use paddock_learner::log::{LogId, LogWatermark};
use paddock_learner::message::{Attestation, FinalWatermarks, RecoveryReply, RecoveryRequest};
use paddock_membership::{Intent, ProposalId, Session, State};
use paddock_types::{NodeId, Time};

use self::survey::Survey;
use crate::raft_node::RaftNode;
use crate::{Config, Role};

/// Ways 3 and 4 wait this long after the start, so that a voter that knows the file to be old can reply
/// first.
const OBJECTION_PERIOD: Duration = Duration::from_millis(300);
/// How long a `force-quorum` stays in effect if it cannot be acted on at once. It must not apply to a later
/// incident.
const FORCE_QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// Long enough for several elections. It has to end, because the voter with the newest log may never
/// campaign.
const HEAD_START: Duration = Duration::from_secs(3);
/// A voter that recovers without proof skips fewer than this many terms.
const MAX_SKIPPED_TERMS: u64 = 1 << 16;

pub(crate) struct VoterRecovery {
    me: NodeId,
    session: Session,
    stage: Stage,
    file: FileCondition,
    /// The watermark that the file had when this process started.
    found: LogWatermark,
    /// The proposal that was made only to be seen committed (way 1).
    barrier: Option<ProposalId>,
    /// Runs while this node is a voter that may not vote, or whose log is behind its floor.
    survey: Option<Survey>,
    /// The addresses of other nodes, from the configuration, that must reply before a sole voter acts alone
    /// (way 4).
    contacts: BTreeSet<String>,
    objections_until: Time,
    /// Until then, a `force-quorum` has been received and not yet acted on.
    forced_until: Time,
}

/// A node leaves `Waiting` once: for `Recovered` by ways 1 and 2, and for `Unproven` by ways 3 to 5. It goes
/// on from `Unproven` to `Recovered` when the head start ends or a survey completes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The node takes no part in Raft.
    Waiting,
    /// The node votes. If it has a floor, a survey set that floor, and it stays until the node's log reaches
    /// it.
    Recovered,
    /// The node votes without proof. Its floor is only a head start, and is dropped at the given time.
    Unproven { head_start_until: Time },
    /// As `Unproven`, but the node was already voting when the operator forced a quorum, and so was stuck
    /// below its floor. That happens when the only log that reached the floor has been destroyed. Voters with
    /// lost files report their floors in place of their logs, so a survey would only bring the same floor
    /// back, and is ignored.
    FloorOverridden { head_start_until: Time },
}

/// What is known about the file with which this process started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FileCondition {
    /// Nothing speaks against the file, although it could still be an old copy.
    Intact,
    /// The file is well formed, but an attester or the store's watermark shows that it is old. No attestation
    /// counts.
    Stale,
    /// The file was missing or corrupt, at this start or at an earlier one after which the node never caught
    /// up.
    Damaged,
}

impl VoterRecovery {
    pub(crate) fn new(
        me: NodeId,
        config: &Config,
        found: LogWatermark,
        is_intact: bool,
        state: &State,
        now: Time,
    ) -> Self {
        let is_own =
            |contact: &String| matches!(&config.role, Role::Node { address, .. } if address == contact);
        let contacts: BTreeSet<_> =
            config.contacts.iter().filter(|contact| !is_own(contact)).cloned().collect();
        let is_alone = contacts.is_empty() && state.members().nth(1).is_none();
        Self {
            me,
            session: config.session,
            stage: Stage::Waiting,
            file: if is_intact { FileCondition::Intact } else { FileCondition::Damaged },
            found,
            barrier: None,
            survey: None,
            contacts,
            objections_until: if is_alone { now } else { now + OBJECTION_PERIOD },
            forced_until: Time::ZERO,
        }
    }

    /// False from when the file is found damaged until the node has caught up. The file records this, so that
    /// a second restart cannot make a damaged log look like a short but sound one.
    pub(crate) fn is_file_intact(&self) -> bool {
        self.file != FileCondition::Damaged
    }

    /// There is evidence that the file is old, whatever an attester may say.
    pub(crate) fn mark_file_stale(&mut self) {
        if self.file == FileCondition::Intact {
            self.file = FileCondition::Stale;
        }
    }

    pub(crate) fn force_quorum(&mut self, now: Time) {
        self.forced_until = now + FORCE_QUORUM_TIMEOUT;
    }

    /// Any proposal of this process would do for way 1, but a voter cannot count on having another to make.
    pub(crate) fn needs_barrier(&self, raft: &RaftNode) -> bool {
        raft.is_voter() && self.stage == Stage::Waiting && self.barrier.is_none()
    }

    pub(crate) fn barrier_proposed(&mut self, id: ProposalId) {
        self.barrier = Some(id);
    }

    pub(crate) fn barrier(&self) -> Option<ProposalId> {
        self.barrier
    }

    /// Way 1. The node has all that it ever acknowledged, so it needs no floor.
    pub(crate) fn own_proposal_installed(&mut self, now: Time, raft: &mut RaftNode) {
        if self.stage == Stage::Waiting {
            self.stage = Stage::Recovered;
            raft.allow_voting(now, 0, LogId::default());
        }
    }

    /// Replies to another voter's survey. A node replies even while it is recovering itself, or no cluster
    /// could start after a power cut.
    pub(crate) fn answer(
        &self,
        now: Time,
        request: RecoveryRequest,
        raft: &mut RaftNode,
        attestation: Option<Attestation>,
        final_watermarks: FinalWatermarks,
    ) -> RecoveryReply {
        // A working leader is not deposed, since the asker can recover through that leader.
        let has_leader = raft.leader(now).is_some();
        if !has_leader && let Some(term) = request.recovery_term {
            raft.raise_term(term);
        }
        let watermark = if self.is_file_intact() {
            Some(raft.watermark())
        } else {
            // A damaged log proves nothing. But the floor, if there is one, covers all that the lost file had
            // acknowledged.
            raft.unmet_floor().map(|last| LogWatermark { term: raft.term(), last })
        };
        RecoveryReply {
            session: request.session,
            committed: raft.committed(),
            watermark,
            has_leader,
            attestation,
            pending_voters: raft.pending_voters(),
            final_watermarks,
        }
    }

    pub(crate) fn reply_received(&mut self, now: Time, from: NodeId, reply: RecoveryReply) {
        let Some(survey) = &mut self.survey else { return };
        if reply.session != self.session || !survey.expects(from) {
            return;
        }
        let shows_loss = reply.attestation.is_some_and(|attested| !self.found.covers(attested.watermark));
        survey.add(now, from, reply);
        if shows_loss {
            self.mark_file_stale();
        }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, raft: &mut RaftNode, outbox: &mut Outbox) {
        if self.stage.head_start_until().is_some_and(|until| now >= until) {
            self.stage = Stage::Recovered;
            raft.set_floor(LogId::default());
        }
        // The survey goes on while the floor is unmet. The entry at the floor may never have been committed,
        // and may since have been lost. Fresh replies then lower the floor.
        if raft.is_voter() && !self.has_caught_up(raft) {
            let mut survey = match self.survey.take() {
                Some(survey) if survey.is_about(state) => survey,
                _ => Survey::new(self.me, state, now),
            };
            for (_, removed) in state.members().filter(|(_, member)| member.intent == Intent::Remove) {
                self.contacts.remove(&removed.address);
            }
            survey.refresh(now, raft.pending_voters());
            self.decide(now, &mut survey, raft);
            survey.ask(now, self.session, raft.committed(), &self.contacts, outbox);
            self.survey = Some(survey);
        } else {
            self.survey = None;
        }
        if self.has_caught_up(raft) {
            self.file = FileCondition::Intact;
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.survey.as_ref().map_or(Time::NEVER, Survey::deadline)
    }

    pub(crate) fn check_invariants(&self, raft: &RaftNode) {
        assert_eq!(
            self.stage != Stage::Waiting,
            raft.is_recovered(),
            "Raft's participation does not match {:?}",
            self.stage
        );
        if let Some(survey) = &self.survey {
            survey.check_invariants();
        }
    }

    fn has_caught_up(&self, raft: &RaftNode) -> bool {
        self.stage != Stage::Waiting && raft.unmet_floor().is_none()
    }

    /// Tries ways 2 to 5 with the replies so far.
    fn decide(&mut self, now: Time, survey: &mut Survey, raft: &mut RaftNode) {
        // With a leader, way 1 will do. A voter that has committed more may know of other voters than this
        // node does, so the node first fetches those entries.
        if survey.replies().any(|reply| reply.has_leader || reply.committed > raft.committed()) {
            return;
        }
        let is_waiting = self.stage == Stage::Waiting;
        // Attested watermarks of stopped voters depend on clocks. They stand in for those voters' replies
        // only if nothing speaks against this node's file, and the node has no attestation of its own.
        let stopped = if is_waiting && self.file == FileCondition::Intact && !survey.has_final_attestation() {
            survey.stopped_voters()
        } else {
            FinalWatermarks::new()
        };
        let next_term = survey.highest_term(&stopped).max(raft.term()) + 1;
        if is_waiting {
            survey.try_second_round(now, next_term, &stopped);
        }
        let is_forced = now < self.forced_until;
        let overrides_floor =
            (is_forced && !is_waiting) || matches!(self.stage, Stage::FloorOverridden { .. });

        if !overrides_floor && let Some(proof) = survey.proof(&stopped) {
            self.stage = Stage::Recovered;
            if is_waiting {
                raft.allow_voting(now, proof.recovery_term, proof.floor);
            } else {
                raft.set_floor(proof.floor);
            }
        } else if is_forced || (is_waiting && self.may_trust_file(now, survey)) {
            self.forced_until = Time::ZERO;
            let head_start_until = self.stage.head_start_until().unwrap_or(now + HEAD_START);
            let skipped_terms;
            (self.stage, skipped_terms) = if is_waiting {
                (Stage::Unproven { head_start_until }, self.session.0 % MAX_SKIPPED_TERMS)
            } else {
                (Stage::FloorOverridden { head_start_until }, 0)
            };
            raft.allow_voting(now, next_term + skipped_terms, survey.newest_log());
        }
    }

    /// Ways 3 and 4.
    fn may_trust_file(&self, now: Time, survey: &Survey) -> bool {
        let is_attested = self.file == FileCondition::Intact && survey.has_final_attestation();
        let is_unopposed = survey.is_sole_voter() && survey.replies().count() >= self.contacts.len();
        // Corruption can cut a founder's file back to when the founder was the only voter, so way 4 too needs
        // an undamaged file.
        self.is_file_intact() && now >= self.objections_until && (is_attested || is_unopposed)
    }
}

impl Stage {
    fn head_start_until(self) -> Option<Time> {
        match self {
            Self::Unproven { head_start_until } | Self::FloorOverridden { head_start_until } => {
                Some(head_start_until)
            }
            Self::Waiting | Self::Recovered => None,
        }
    }
}

//! A node's own drives: what its driver and its replicas say of them, and what the log has yet to be told.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{
    CONVERSION_STAGES, Drive, DriveArrival, DriveDeparture, DriveInfo, ENCRYPTED_DRIVES, Event, Protection,
    Session, State, StoreReport, Trouble, Watermarks,
};
use paddock_types::{DriveId, DriveProof, Epoch, HistoryMark, Losses, NodeId, Watermark};

use crate::log::LogId;
use crate::{Outbox, Output};

/// A longer path, serial number or problem is cut short, since every process keeps those of every drive.
const MAX_TEXT_BYTES: usize = 200;

/// What the driver knows of one of the node's drives.
#[derive(Clone, Debug)]
pub struct DriveStatus {
    pub id: DriveId,
    pub info: DriveInfo,
    /// The last that its replica has published.
    pub report: Option<StoreReport>,
    pub condition: Condition,
    /// Why it is stopped or missing.
    pub problem: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Opening,
    /// It is being overwritten, to be encrypted. Nobody waits for it meanwhile.
    Erasing,
    /// Its store is open. It has had work and completed none for this long. A saturated drive is slow, but still
    /// completes operations.
    Serving {
        stalled_for: Duration,
    },
    /// Its replica has ended on an error.
    Stopped,
    /// It was not found, or was refused.
    Missing,
}

/// A replica's request to join or rejoin the cluster (rejoin rule).
#[derive(Clone, Debug)]
pub struct RejoinRequest {
    pub drive: DriveId,
    /// Tells this replica from the earlier ones of its drive, which may have had another store.
    pub opening: Session,
    /// The watermark that the store found on its drive.
    pub found: Watermark,
    pub lost: Losses,
    pub proof: DriveProof,
}

/// The part of a [`DriveStatus`] that the log must follow. It changes seldom.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Diagnosis {
    info: DriveInfo,
    is_opening: bool,
    /// With the store's last watermark.
    trouble: Option<(Trouble, Option<Watermark>)>,
    problem: String,
}

impl Diagnosis {
    /// Without what the cluster's format has no room for.
    fn info_for(&self, state: &State) -> DriveInfo {
        let protection =
            if state.has(ENCRYPTED_DRIVES) { self.info.protection } else { Protection::default() };
        DriveInfo { protection, ..self.info.clone() }
    }

    /// In the terms that the cluster's format has.
    fn trouble_for(&self, state: &State) -> Option<(Trouble, Option<Watermark>)> {
        let (trouble, watermark) = self.trouble?;
        let is_known = trouble != Trouble::Erasing || state.has(CONVERSION_STAGES);
        Some((if is_known { trouble } else { Trouble::Missing }, watermark))
    }
}

impl DriveStatus {
    pub(crate) fn is_hung(&self, lease: Duration) -> bool {
        matches!(self.condition, Condition::Serving { stalled_for } if stalled_for > lease)
    }

    pub(crate) fn diagnose(&self, lease: Duration) -> Diagnosis {
        let trouble = match self.condition {
            Condition::Serving { .. } => self.is_hung(lease).then_some(Trouble::Hung),
            Condition::Stopped => Some(Trouble::Errors),
            Condition::Opening | Condition::Missing => Some(Trouble::Missing),
            Condition::Erasing => Some(Trouble::Erasing),
        };
        let cut = |text: &str| text[..text.floor_char_boundary(MAX_TEXT_BYTES)].to_owned();
        Diagnosis {
            info: DriveInfo { path: cut(&self.info.path), serial: cut(&self.info.serial), ..self.info },
            is_opening: self.condition == Condition::Opening,
            trouble: trouble.map(|trouble| (trouble, self.report.map(|report| report.watermark))),
            problem: cut(&self.problem),
        }
    }
}

#[derive(Default)]
pub(crate) struct OwnDrives {
    diagnoses: BTreeMap<DriveId, Diagnosis>,
    /// Each with its replica's latest rejoin when it asked. Only a later epoch answers the request.
    requests: BTreeMap<DriveId, (RejoinRequest, Option<Epoch>)>,
    /// The entry that each store relied on when it last asked.
    relied_on: BTreeMap<DriveId, HistoryMark>,
}

impl OwnDrives {
    pub(crate) fn set_diagnoses(&mut self, diagnoses: BTreeMap<DriveId, Diagnosis>) {
        self.diagnoses = diagnoses;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.diagnoses.is_empty()
    }

    pub(crate) fn request_rejoin(&mut self, state: &State, request: RejoinRequest) {
        let after = rejoin_epoch_of(&request, state);
        self.relied_on.insert(request.drive, request.proof.relies_on);
        self.requests.insert(request.drive, (request, after));
    }

    /// Tells the replicas of their rejoins.
    pub(crate) fn answer_requests(&mut self, state: &State, outbox: &mut Outbox) {
        self.requests.retain(|&drive, (request, after)| {
            let Some(epoch) = rejoin_epoch_of(request, state).filter(|&epoch| *after < Some(epoch)) else {
                return true;
            };
            outbox.push(Output::Rejoined { drive, opening: request.opening, epoch });
            false
        });
    }

    /// Whether some drive has not asked to rejoin, but should soon.
    pub(crate) fn expects_more(&self) -> bool {
        self.diagnoses
            .iter()
            .any(|(drive, it)| it.is_opening || (it.trouble.is_none() && !self.requests.contains_key(drive)))
    }

    /// The newest entry that a store has recorded, and whether every store that is likely to has said so.
    pub(crate) fn last_recorded(&self) -> (LogId, bool) {
        let ids = self.relied_on.values().map(|mark| LogId { term: mark.term, position: mark.position });
        let has_said = |(drive, it): (_, &Diagnosis)| {
            self.relied_on.contains_key(drive) || (it.trouble.is_some() && !it.is_opening)
        };
        (ids.max().unwrap_or_default(), !self.is_empty() && self.diagnoses.iter().all(has_said))
    }

    /// An event that reports stores which were given up, or rely on entries that the log has lost, unless it knows of them all.
    pub(crate) fn set_aside(&self, node_name: &str, state: &State) -> Option<Event> {
        let mut stores = self.requests.iter().map(|(&drive, (request, _))| (drive, request.found));
        if let Some((drive, found)) = stores.find(|&(drive, found)| state.misses_return_of(drive, found)) {
            return Some(Event::GivenUpStoreReturns { drive, found });
        }
        let marks = self.requests.iter().map(|(&drive, (request, _))| (drive, request.proof.relies_on));
        let drives =
            Vec::from_iter(marks.filter(|&(drive, mark)| {
                !state.admits_store(drive, mark) && !state.is_set_aside(drive, mark)
            }));
        (!drives.is_empty()).then(|| Event::SetAside { node_name: node_name.into(), drives })
    }

    pub(crate) fn awaits_release(&self, state: &State) -> bool {
        self.requests
            .iter()
            .any(|(&drive, (request, _))| state.given_up_store(drive, request.found).is_some())
    }

    /// The working drives that ask to rejoin. `heard` is what the voters have heard from earlier processes.
    pub(crate) fn arrivals(&self, state: &State, heard: &Watermarks) -> Vec<DriveArrival> {
        let arrival = |(&drive, (request, _)): (_, &(RejoinRequest, _))| {
            let diagnosis = self.diagnoses.get(&drive).filter(|it| it.trouble.is_none())?;
            let has_retired = |record: &Drive| {
                record.is_removed()
                    && record.watermark.store == request.found.store
                    && !state.may_return(drive)
            };
            let is_admitted = state.admits_store(drive, request.proof.relies_on)
                && state.given_up_store(drive, request.found).is_none();
            (is_admitted && !state.drive(drive).is_some_and(has_retired)).then(|| DriveArrival {
                number: drive.number(),
                info: diagnosis.info_for(state),
                opening: request.opening,
                previous_rejoin: state.drive(drive).map(|record| record.rejoin_epoch),
                watermark: request.found,
                heard_watermark: heard.get(drive),
                losses: request.lost.clone(),
                proof: request.proof,
            })
        };
        self.requests.iter().filter_map(arrival).collect()
    }

    /// An event that logs what was heard of the drives without which the node is about to rejoin. Such a drive may come
    /// under a later process, which would not know whether its last one had been reverted (rejoin rule).
    pub(crate) fn evidence(
        node: NodeId,
        state: &State,
        heard: &Watermarks,
        arriving: &[DriveArrival],
    ) -> Option<Event> {
        let left_out =
            state.drives_of(node).filter(|(drive, _)| arriving.iter().all(|it| it.number != drive.number()));
        let news = Vec::from_iter(left_out.filter_map(|(drive, record)| {
            Some((drive, heard.get(drive).filter(|&it| record.is_newer_watermark(it))?))
        }));
        (!news.is_empty()).then_some(Event::Watermarks(news))
    }

    /// An event that corrects the state's record of one of the node's drives.
    pub(crate) fn correction(&self, node: NodeId, state: &State) -> Option<Event> {
        let mut kept = state.drives_of(node).filter(|(_, record)| !record.is_removed());
        kept.find_map(|(drive, record)| {
            let (diagnosis, rejoin_epoch) = (self.diagnoses.get(&drive), record.rejoin_epoch);
            let problem = diagnosis.map_or("its node's configuration does not list it", |it| &it.problem);
            match diagnosis.map_or(Some((Trouble::Missing, None)), |it| it.trouble_for(state)) {
                Some((trouble, watermark)) => record.is_news(trouble, problem).then(|| {
                    Event::DriveLeaves(Box::new(DriveDeparture {
                        drive,
                        rejoin_epoch,
                        trouble,
                        problem: problem.into(),
                        watermark,
                    }))
                }),
                None => {
                    let info = diagnosis?.info_for(state);
                    (record.state.is_present() && *record.info != info).then(|| Event::DescribeDrive {
                        drive,
                        rejoin_epoch,
                        info: Box::new(info),
                    })
                }
            }
        })
    }
}

/// The epoch of the drive's latest rejoin, if the replica that asks made it, and not an earlier one.
fn rejoin_epoch_of(request: &RejoinRequest, state: &State) -> Option<Epoch> {
    state
        .drive(request.drive)
        .filter(|record| record.opening == request.opening)
        .map(|record| record.rejoin_epoch)
}

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use paddock_membership::{Attachment, Event, View};
use paddock_types::{Generation, Stamp, Time};

use crate::quorum::rollbacks::Rollbacks;
use crate::{Output, Tuning};

const MAX_ABANDONED: usize = 1 << 16;

/// What every part of the gateway needs in order to act: the time, the view, and a way out.
#[derive(Debug)]
pub(crate) struct Context {
    pub me: Attachment,
    pub now: Time,
    pub view: Arc<View>,
    pub tuning: Tuning,
    pub is_stopping: bool,
    pub out: VecDeque<Output>,
    /// Writes that are known never to have been acknowledged, and for whose second copy there is no room.
    pub abandoned: BTreeSet<Stamp>,
    pub rollbacks: Rollbacks,
    /// Shared by all disks and never reset, so that no path can lead to a stamp being drawn twice.
    sequence: u64,
    /// Counts connections. See [`paddock_membership::ClientList::serial`].
    serial: u64,
}

/// Names an operation, or a consistency check, to the locks and links that will wake it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OperationId(pub u64);

impl Context {
    pub(crate) fn new(me: Attachment, view: Arc<View>, tuning: Tuning) -> Self {
        Self {
            me,
            now: Time::ZERO,
            view,
            tuning,
            is_stopping: false,
            out: VecDeque::new(),
            abandoned: BTreeSet::new(),
            rollbacks: Rollbacks::default(),
            sequence: 0,
            serial: 0,
        }
    }

    pub(crate) fn draw_stamp(&mut self, generation: Generation) -> Stamp {
        self.sequence += 1;
        Stamp { generation, sequence: self.sequence }
    }

    pub(crate) fn draw_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub(crate) fn abandon(&mut self, stamp: Stamp) {
        self.abandoned.insert(stamp);
        if self.abandoned.len() > MAX_ABANDONED {
            self.abandoned.pop_first();
        }
    }

    pub(crate) fn propose(&mut self, event: Event) {
        self.out.push_back(Output::Propose(event));
    }
}

//! Those who read and write the block: one gateway for each generation, and the nodes that reconcile a sealed layer.

use paddock_membership::Standing;
use paddock_types::{Content, DriveId, Generation, Shown, Stamp, Tag, Version};

use crate::checks::{Checked, Seen};
use crate::cluster::{Cluster, Event, PerNode};
use crate::switch::Switch;
use crate::world::World;

#[derive(Clone, Debug)]
pub(crate) struct Gateway {
    pub generation: Generation,
    pub is_running: bool,
    /// It sends different data under one stamp, and says that it has quiesced.
    pub is_hostile: bool,
    pub call: Option<Call>,
    position: usize,
    /// How many calls it has begun, which also numbers its stamps.
    calls: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Write,
    Read,
    Check,
}

/// One question to the replicas, under one epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    purpose: Purpose,
    write: Option<Version>,
    answers: PerNode<Option<Version>>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Request {
    pub to: DriveId,
    pub generation: Generation,
    pub position: usize,
    pub write: Option<Version>,
    /// The gateway, and the number of its call.
    from: (usize, u64),
}

impl World {
    /// Begins the next generation. A sealed layer gets two gateways, which may reconcile it at once.
    pub(crate) fn attach(&mut self, is_quiesced: bool, is_hostile: bool) {
        self.order(Event::Attach { is_quiesced });
        let Cluster { generation, position, is_sealed, .. } = *self.latest();
        let is_hostile = is_hostile && !is_sealed;
        let gateway = Gateway { generation, is_running: true, is_hostile, call: None, position, calls: 0 };
        self.gateways.extend(std::iter::repeat_n(gateway, 1 + usize::from(is_sealed)));
    }

    /// A new epoch restarts the call. A gateway's write keeps its stamp, but a reconciler compares again.
    pub(crate) fn follow_log(&mut self, id: usize, position: usize) {
        let gateway = &mut self.gateways[id];
        let before = self.log[gateway.position].epoch;
        gateway.position = gateway.position.max(position);
        let view = &self.log[gateway.position];
        gateway.is_running &= view.generation == gateway.generation;
        if let Some(call) =
            gateway.call.filter(|_| view.epoch != before && !self.rules.breaks(Switch::MixedEpochs))
        {
            let keeps_write = !view.is_sealed || self.rules.breaks(Switch::ReconcilerOutlastsEpoch);
            self.call(id, call.purpose, call.write.filter(|_| keeps_write));
        }
    }

    /// Begins an operation, unless one is under way. It is of another kind if the layer allows no such one.
    pub(crate) fn begin(&mut self, id: usize, wanted: Purpose) {
        let gateway = &self.gateways[id];
        let Cluster { is_sealed, is_unclean, .. } = self.log[gateway.position];
        if !gateway.is_running || gateway.is_hostile || gateway.call.is_some() {
            return;
        }
        match wanted {
            _ if is_sealed && is_unclean => self.call(id, Purpose::Check, None),
            Purpose::Check if is_unclean => self.call(id, Purpose::Check, None),
            Purpose::Write if !is_sealed => {
                let tag = self.new_data(id);
                self.call(id, Purpose::Write, Some(self.next_version(id, tag)))
            }
            _ => self.call(id, Purpose::Read, None),
        }
    }

    /// What the gateway would send to the node now.
    pub(crate) fn request(&mut self, id: usize, to: DriveId) -> Option<Request> {
        let Gateway { generation, is_running, is_hostile, call, position, calls } = self.gateways[id];
        self.log[position].slot.assignment(to).filter(|_| is_running)?;
        let write = if is_hostile {
            let tag = self.new_data(id);
            Some(self.next_version(id, tag))
        } else {
            call.filter(|call| call.answers[to].is_none())?.write
        };
        Some(Request { to, generation, position, write, from: (id, calls) })
    }

    pub(crate) fn ask(&mut self, id: usize, to: DriveId) {
        if let Some(request) = self.request(id, to) {
            self.deliver(request);
        }
    }

    pub(crate) fn deliver(&mut self, request: Request) {
        let Some(version) = self.serve(request) else { return };
        self.note(|| format!("{request:?} finds {version:?}"));
        let gateway = &mut self.gateways[request.from.0];
        if let Some(call) = gateway.call.as_mut().filter(|_| gateway.calls == request.from.1) {
            call.answers[request.to] = Some(version);
        }
    }

    /// Ends the gateway's call, if enough replicas have answered.
    pub(crate) fn decide(&mut self, id: usize) -> Checked {
        let Gateway { call: Some(call), is_running: true, position, generation, .. } = self.gateways[id]
        else {
            return Ok(());
        };
        let (view, rules) = (self.log[position], self.rules);
        let (replicas, has_answered) = (view.replicas(rules), |node| call.answers[node].is_some());
        if let Some(version) = call.write {
            if !replicas.is_write_quorum(has_answered) {
                return Ok(());
            }
            self.acknowledged = self.acknowledged.max(version);
            return self.end(id, call.purpose, version);
        }
        let is_check = call.purpose == Purpose::Check;
        let is_skipped = |node| is_check && !view.is_present[node] && rules.breaks(Switch::CheckSkipsAbsent);
        let has_heard_all =
            view.slot.replica_set().is_every_replica(|node| has_answered(node) || is_skipped(node));
        let shown = view.slot.seats.map(|seat| match seat.holder().and_then(|node| call.answers[node]) {
            Some(version) => Shown::Verified(version),
            None if seat.standing == Standing::Vacant => Shown::Vacant,
            None => Shown::Unknown,
        });
        let pick =
            rules.pick(shown, view.slot.successor().and_then(|node| call.answers[node]), view.is_sealed);
        let winner = pick.version;
        let may_be_orphan = view.is_unclean && winner.stamp.generation < generation;
        let needs_all = is_check || (may_be_orphan && self.reads_wait);
        let awaits_copy = winner.is_damaged() && !view.slot.all_replicas().all(has_answered);
        if !replicas.is_read_quorum(has_answered) || (needs_all && !has_heard_all) || awaits_copy {
            return Ok(());
        }
        let shows_winner =
            |node| call.answers[node].is_some_and(|it| rules.rank(it).is_same_write(rules.rank(winner)));
        let needs_repair = may_be_orphan && replicas.needs_read_repair(shows_winner);
        if winner.is_damaged() && is_check && needs_repair {
            // Only resyncs store lost marks, so the check tries again later.
            self.gateways[id].call = None;
        } else if winner.is_damaged() {
            self.end(id, call.purpose, winner)?;
        } else if pick.has_passed_over
            || (may_be_orphan && !has_heard_all && !rules.breaks(Switch::NoRestamp))
        {
            self.call(id, call.purpose, Some(self.next_version(id, winner.tag)));
        } else if needs_repair && (is_check || !rules.breaks(Switch::NoReadRepair)) {
            self.call(id, call.purpose, Some(winner));
        } else {
            self.end(id, call.purpose, winner)?;
        }
        Ok(())
    }

    fn end(&mut self, id: usize, purpose: Purpose, result: Version) -> Checked {
        self.note(|| format!("gateway {id} ends its {purpose:?} with {result:?}"));
        self.gateways[id].call = None;
        self.reached.operations += 1;
        let is_late = self.log[self.gateways[id].position].epoch < self.log[self.log.len() - 1].epoch;
        self.reached.late_operations += u64::from(is_late);
        let generation = self.gateways[id].generation;
        match purpose {
            Purpose::Check => self.proposals.push(Event::Checked(generation)),
            Purpose::Read if result.is_damaged() => self.check_error()?,
            Purpose::Read => self.history.add(generation, Seen::Read(result.tag))?,
            Purpose::Write => self.history.add(generation, Seen::Acknowledged(result.tag))?,
        }
        Ok(())
    }

    fn call(&mut self, id: usize, purpose: Purpose, write: Option<Version>) {
        let gateway = &mut self.gateways[id];
        gateway.calls += 1;
        gateway.call = Some(Call { purpose, write, answers: PerNode::default() });
    }

    fn next_version(&self, id: usize, tag: Tag) -> Version {
        let Gateway { generation, calls, .. } = self.gateways[id];
        Version { stamp: Stamp { generation, sequence: calls + 1 }, tag, content: Content::Data }
    }

    fn new_data(&mut self, id: usize) -> Tag {
        self.history.begin_write(self.gateways[id].generation)
    }
}

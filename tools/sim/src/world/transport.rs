//! Carries packets between hosts as the daemon's links would, through the interceptors and the faults of the
//! network.

use std::time::Duration;

use paddock_consensus::LinkOrder;
use paddock_process::LinkLoss;
use paddock_replica::Caller;
use paddock_types::{DriveId, Peer};
use paddock_wire::{Request, RequestBody};

use super::{Scheduled, World};
use crate::check::Violation;
use crate::host::{HostId, Input, Link, Packet, ToControl, ToGateway, ToLiveness, ToReplica};
use crate::network::{Delivery, Lane};
use crate::totals::{Fault, Work};
use crate::trace::trace;

/// About how long a request is without its data.
const REQUEST_HEAD_BYTES: usize = 32;

fn request_bytes(request: &Request) -> usize {
    match &request.body {
        RequestBody::Write { blocks, .. } => REQUEST_HEAD_BYTES + blocks.data.len(),
        _ => REQUEST_HEAD_BYTES,
    }
}

impl World {
    /// Sends to a peer if there is an open link to it, or an address to dial.
    pub(super) fn send(&mut self, from: HostId, peer: Peer, packet: Packet) {
        let Some(process) = &mut self.hosts[from.0].process else { return };
        let lane = packet.lane();
        let address = match lane {
            Lane::Control => process.control.machine().address_of(peer),
            Lane::Liveness => process.liveness.machine().address_of(peer),
            Lane::Guest | Lane::Resync => return self.transmit(from, self.by_peer[&peer], packet),
        };
        if address.is_some() || process.linked.contains(&(peer, lane)) {
            self.transmit(from, self.by_peer[&peer], packet);
        }
    }

    /// Delivers a request at once, past every fault. If its link has `life` 0, which no process has, the reply goes
    /// to [`World::probed`].
    pub(crate) fn probe(&mut self, to: HostId, link: Link, request: Request) {
        self.queue.at(
            self.now(),
            Scheduled::Arrival { from: link.host, to, packet: Packet::Request(link, request) },
        );
    }

    pub(super) fn transmit(&mut self, from: HostId, to: HostId, packet: Packet) {
        let Some(packet) = self.pass_interceptors(from, to, packet) else { return };
        if let (Some(progress), Packet::Request(_, request)) = (&mut self.progress, &packet) {
            progress.observe(self.queue.now(), from, &request.body);
        }
        let sent = &mut self.hosts[from.0].control_bytes;
        let packet = if self.setup.encode { packet.through_encoding(sent) } else { packet };
        let delivery = self.network.delivery(from, to, packet.lane(), &mut self.rng);
        self.totals.add_work(Work::Messages, 1);
        let delay = match (delivery, &packet) {
            (Delivery::Blocked, _) => return self.trace_packet(from, "-x", to, &packet),
            // The closing of a connection is neither lost nor much delayed. Delivered late, it would be taken for
            // the closing of a newer connection.
            (_, Packet::Closed(_) | Packet::DriveClosed(..)) => self.network.conditions.latency,
            (Delivery::Lost, _) => {
                self.totals.add_fault(Fault::MessageLost);
                return self.trace_packet(from, "-x", to, &packet);
            }
            (Delivery::Arrives(delay), _) => delay,
            (Delivery::Delayed(delay), _) => {
                self.totals.add_fault(Fault::MessageDelayed);
                delay
            }
            (Delivery::ArrivesTwice(delay, again), _) => {
                self.totals.add_fault(Fault::MessageDuplicated);
                self.queue.after(again, Scheduled::Arrival { from, to, packet: packet.clone() });
                delay
            }
        };
        let delay = self.pass_bottleneck(from, to, &packet).unwrap_or(delay);
        let due = self.now() + self.occupy_nodes([from, to], &packet).unwrap_or(delay);
        if self.last_due.insert((from, to), due).is_some_and(|last| due < last) {
            self.totals.add_fault(Fault::MessageReordered);
        }
        self.queue.at(due, Scheduled::Arrival { from, to, packet });
    }

    /// Queues the packet on a link of limited rate, if it takes one, and returns how long it needs to get through.
    fn pass_bottleneck(&mut self, from: HostId, to: HostId, packet: &Packet) -> Option<Duration> {
        let (now, slow_links) = (self.queue.now(), &mut self.network.slow_links);
        match packet {
            Packet::Request(link, request) if link.lane == Lane::Guest => {
                Some(slow_links.get_mut(&(from, link.lane))?.requests.carry(now, request_bytes(request)))
            }
            Packet::Reply(link, reply) => {
                Some(slow_links.get_mut(&(to, link.lane))?.replies.carry(now, reply.frame_bytes()))
            }
            _ => None,
        }
    }

    /// Queues the packet at each of its ends that is a node of limited speed, and returns how long the slower needs.
    fn occupy_nodes(&mut self, ends: [HostId; 2], packet: &Packet) -> Option<Duration> {
        let (now, slow_nodes) = (self.queue.now(), &mut self.network.slow_nodes);
        let bytes = || match packet {
            Packet::Request(_, request) => Some(request_bytes(request)),
            Packet::Reply(_, reply) => Some(reply.frame_bytes()),
            _ => None,
        };
        ends.into_iter().filter_map(|end| Some(slow_nodes.get_mut(&end)?.carry(now, bytes()?))).max()
    }

    /// Hands a packet to its thread. A host that has power but no process refuses the connection, and one without
    /// power is silent.
    pub(super) fn arrive(&mut self, from: HostId, to: HostId, packet: Packet) -> Result<(), Violation> {
        let (peer, lane, life) = (self.host(from).peer, packet.lane(), self.host(to).life());
        if !self.host(to).is_running() {
            if self.host(to).powered
                && !matches!(packet, Packet::Closed(_) | Packet::DriveClosed(..) | Packet::Reply(..))
            {
                self.transmit(to, from, Packet::Closed(lane));
            }
            return Ok(());
        }
        self.trace_packet(from, "->", to, &packet);
        let drive_in = |host: HostId, bay| self.host(host).drives().nth(bay).expect("links end at drives");
        let input = match (packet, peer) {
            (Packet::Message(message), _) => Input::Control(ToControl::Message(peer, message)),
            (Packet::Liveness(message), _) => Input::Liveness(ToLiveness::Message(peer, message)),
            (Packet::Request(link, request), _) => {
                let drive = drive_in(to, link.bay);
                if self.thread_of(drive).is_some_and(|thread| !thread.is_open()) {
                    self.transmit(to, from, Packet::DriveClosed(lane, drive));
                    return Ok(());
                }
                Input::replica(drive, ToReplica::Request(Caller { link: link.number(), peer }, request))
            }
            (Packet::Reply(link, reply), _) if link.life == life => match lane {
                Lane::Resync => Input::replica(
                    drive_in(to, link.worker),
                    ToReplica::Reply(drive_in(from, link.bay), reply),
                ),
                _ => Input::Gateway(ToGateway::Reply {
                    worker: link.worker,
                    from: drive_in(from, link.bay),
                    reply,
                }),
            },
            (Packet::Reply(..), _) => return Ok(()),
            (Packet::DriveClosed(_, drive), _) => {
                self.disconnect_from_drive(to, drive, lane);
                return Ok(());
            }
            (Packet::Closed(_), _) => {
                self.disconnect(to, peer, lane);
                return Ok(());
            }
        };
        self.receive(to, peer, lane, input)
    }

    /// Gives a thread an input from the network. A thread that waits on its sockets runs at once, but one time in
    /// eight it is busy and gets to the input later.
    fn receive(&mut self, host: HostId, from: Peer, lane: Lane, input: Input) -> Result<(), Violation> {
        let (now, thread) = (self.now(), input.strand());
        let busy = self.rng.one_in(8);
        let Some(process) = &mut self.hosts[host.0].process else { return Ok(()) };
        if matches!(lane, Lane::Control | Lane::Liveness) {
            process.linked.insert((from, lane));
        }
        if busy || process.schedule(thread).suspended_until > now {
            self.enqueue(host, input);
            return Ok(());
        }
        process.schedule(thread).inbox.push_back(input);
        self.turn(host, thread)
    }

    /// Dials a heartbeat link and sends nothing on it. A host that has power but no process refuses.
    pub(super) fn dial(&mut self, from: HostId, to: HostId) {
        if self.host(to).powered && !self.host(to).is_running() {
            self.transmit(to, from, Packet::Closed(Lane::Liveness));
        }
    }

    pub(super) fn obey(&mut self, host: HostId, order: LinkOrder) {
        match order {
            LinkOrder::Knock(node) => {
                let other = self.host_of(node);
                let is_cut = [(host, other), (other, host)].into_iter().any(|(from, to)| {
                    self.network.blocks(from, to, Lane::Liveness)
                        || self.interceptors.values().any(|it| it.holds_heartbeats(from, to))
                });
                if self.host(other).powered && !is_cut {
                    self.enqueue(host, Input::Liveness(ToLiveness::Reached(node)));
                }
            }
            // A simulated message waits for no dial.
            LinkOrder::Redial { .. } => {}
        }
    }

    /// Has a node that goes on running close its heartbeat link to another host.
    pub(crate) fn hang_up(&mut self, node: HostId, other: HostId) {
        let peer = self.host(node).peer;
        self.enqueue(other, Input::Liveness(ToLiveness::LinkLost(peer, LinkLoss::HungUp)));
    }

    /// Tells a process that its link to a peer has ended.
    pub(crate) fn disconnect(&mut self, host: HostId, peer: Peer, lane: Lane) {
        let Some(process) = &mut self.hosts[host.0].process else { return };
        process.linked.remove(&(peer, lane));
        let input = match (lane, peer) {
            (Lane::Control, _) => Input::Control(ToControl::Disconnected(peer)),
            (Lane::Liveness, _) => Input::Liveness(ToLiveness::LinkLost(peer, LinkLoss::Refused)),
            (Lane::Guest | Lane::Resync, Peer::Node(node)) => {
                return self
                    .host(self.host_of(node))
                    .drives()
                    .for_each(|drive| self.disconnect_from_drive(host, drive, lane));
            }
            (Lane::Guest | Lane::Resync, Peer::Gateway(_)) => return,
        };
        self.enqueue(host, input);
    }

    fn disconnect_from_drive(&mut self, host: HostId, drive: DriveId, lane: Lane) {
        if lane == Lane::Guest {
            return self.enqueue(host, Input::Gateway(ToGateway::Disconnected(drive)));
        }
        for own in self.host(host).drives() {
            self.enqueue(host, Input::replica(own, ToReplica::Disconnected(drive)));
        }
    }

    fn trace_packet(&mut self, from: HostId, arrow: &str, to: HostId, packet: &Packet) {
        let names = |world: &Self| format!("{} {arrow} {}", world.host(from).name, world.host(to).name);
        match packet {
            Packet::Request(link, request) => {
                trace!(self, Data, "{} {:?} {request:?}", names(self), link.lane)
            }
            Packet::Reply(link, reply) => trace!(self, Data, "{} {:?} {reply:?}", names(self), link.lane),
            _ => trace!(self, Everything, "{} {packet:?}", names(self)),
        }
    }
}

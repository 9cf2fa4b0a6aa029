//! The fixture of the targets that attack storage: three replicas and two gateways, with disks, snapshots and a
//! clone.
//!
//! Messages take no time, and events are applied as soon as they are proposed, with no consensus. A run therefore
//! spends its time in the code that it is aimed at.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use paddock_gateway::{self as gateway, ClientId, Gateway, Io, IoError, Outcome};
use paddock_membership::{
    self as membership, Access, Arrival, Command, DriveArrival, Entry, Event, GatewayProcess, Key, NodeJob,
    NodeJobs, Process, Proposal, ProposalId, Session, State, View,
};
use paddock_page_store::Store;
use paddock_replica::{self as replica, Caller, Replica};
use paddock_store_api::{BlockStore, Identity, MemoryDevice};
use paddock_types::{
    Answered, BLOCK_BYTES, DiskId, DriveProof, GatewayId, Losses, NodeId, OBJECT_BYTES, Peer, StoreId, Time,
    Watermark,
};
use paddock_wire::{Reply, ReplyBody, Request};

pub(crate) const NODES: [&str; 3] = ["n1", "n2", "n3"];
/// The compromised host. It owns the disks `own` and `copy`.
pub(crate) const ATTACKER: &str = "g1";
/// The only host that may use the disk `victim`.
pub(crate) const BYSTANDER: &str = "g2";
/// What every byte of the victim's data is.
pub(crate) const SECRET: u8 = 0x5e;
pub(crate) const DISK_BYTES: u64 = OBJECT_BYTES + 8 * BLOCK_BYTES as u64;

/// The two hosts' gateways, and then each node's own, which flattens and reconciles layers.
const GATEWAYS: [&str; 5] = [ATTACKER, BYSTANDER, NODES[0], NODES[1], NODES[2]];
const FIRST_NODE_GATEWAY: usize = 2;
/// The link number of the first gateway. Lower numbers are the nodes' links to each other.
const FIRST_GATEWAY_LINK: u64 = 10;
/// The link on which a target's own requests arrive.
const INJECTED_LINK: u64 = 100;
/// The tag of guest requests whose answers are ignored.
const UNWATCHED: u64 = 1;
/// Far more rounds than any input can need. A cluster that is still busy after so many is in a livelock.
const MAX_ROUNDS: usize = 20_000;
pub(crate) const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Cluster {
    pub(crate) view: Arc<View>,
    /// The replies to injected requests.
    pub(crate) replies: Vec<Reply>,
    /// If set, this replaces the next reply that one node gives to another.
    pub(crate) forged_answer: Option<ReplyBody>,
    /// Gateways' requests to this node are lost.
    pub(crate) unreachable: Option<usize>,
    /// Whether the nodes' own gateways stand still. A transfer would otherwise be over before the attacker could
    /// interfere with it.
    pub(crate) are_transfers_paused: bool,
    now: Time,
    nodes: Vec<Node>,
    /// The gateways, in the order of [`GATEWAYS`]. The attacker's honest gateway is dropped once the disks are set
    /// up.
    gateways: [Option<Gateway>; GATEWAYS.len()],
    events: VecDeque<Event>,
    opened: BTreeMap<ClientId, bool>,
    done: Option<Result<Outcome, IoError>>,
    /// A counter that makes sessions, clients and proposals unique.
    count: u64,
}

struct Node {
    id: NodeId,
    device: MemoryDevice,
    replica: Replica<Store>,
    session: Session,
}

/// An open disk or snapshot.
#[derive(Clone, Copy)]
pub(crate) struct Client {
    gateway: usize,
    id: ClientId,
}

impl Cluster {
    /// Sets the fixture up. Also returns the bystander's client of `victim`.
    pub(crate) fn new() -> (Self, Client) {
        let view = Arc::new(View::new(State::genesis(membership::Settings::default())));
        let (replies, forged_answer, now, nodes, gateways, events, opened, done, count) = Default::default();
        let mut it = Self {
            view,
            replies,
            forged_answer,
            unreachable: None,
            are_transfers_paused: false,
            now,
            nodes,
            gateways,
            events,
            opened,
            done,
            count,
        };
        for (seed, index) in (1..).zip(0..NODES.len()) {
            it.start_node(index, MemoryDevice::new(seed));
        }
        it.run_for(Duration::ZERO);
        for (index, name) in [ATTACKER, BYSTANDER].into_iter().enumerate() {
            let session = Session(it.next_number());
            it.must_order(Event::GatewayHello { name: name.into(), session, serial: None });
            it.start_gateway(index, session);
        }

        let own = it.create_disk("own");
        let client = it.open(0, "own");
        for (block, name) in [(0, "monday"), (1, "tuesday")] {
            it.write(client, block, 1);
            it.take_snapshot(own, name);
        }
        it.write(client, 2, 1);
        it.must_command(Command::clone_snapshot(own, "tuesday", "copy"));
        it.open(0, "copy");
        it.gateways[0] = None;

        let victim = it.create_disk("victim");
        let access = Access::Only(GatewayId::of(BYSTANDER));
        it.must_command(Command::SetAccess { disk: victim, access });
        let client = it.open(1, "victim");
        it.write(client, 0, SECRET);
        it.take_snapshot(victim, "monday");
        it.write(client, 1, SECRET);
        (it, client)
    }

    pub(crate) fn disk_id(&self, name: &str) -> DiskId {
        self.view.disk_named(name).expect("no target removes it").id
    }

    /// Commits one event as an entry of its own, and installs the new state everywhere.
    pub(crate) fn order(&mut self, event: Event) -> membership::Outcome {
        let proposals = vec![Proposal { id: ProposalId(self.next_number().into()), event }];
        let entry = Entry { position: self.view.position().next(), term: 1, proposals };
        let mut applied = Arc::make_mut(&mut self.view).apply(Arc::new(entry));
        for node in &mut self.nodes {
            node.replica.install(self.now, self.view.clone());
        }
        for gateway in self.gateways.iter_mut().flatten() {
            gateway.install(self.now, self.view.clone());
        }
        for (node, gateway) in self.nodes.iter().zip(self.gateways[FIRST_NODE_GATEWAY..].iter_mut().flatten())
        {
            for job in NodeJobs::new(node.id).follow(&self.view) {
                match job {
                    NodeJob::Attach(disk) => gateway.attach_in_background(self.now, &disk),
                    NodeJob::Transfer(disk) => gateway.transfer(self.now, disk),
                    NodeJob::Hasten(layer) => gateway.hasten(self.now, layer),
                    NodeJob::ProbeLinks => gateway.probe_links(self.now),
                }
            }
        }
        applied.outcomes.remove(0).1
    }

    pub(crate) fn inject(&mut self, node: usize, peer: Peer, request: Request) {
        self.nodes[node].replica.request(self.now, Caller { link: INJECTED_LINK, peer }, request);
    }

    /// The node loses power and starts again, so it has to catch up.
    pub(crate) fn restart(&mut self, index: usize) {
        let Node { id, mut device, .. } = self.nodes.remove(index);
        device.lose_power();
        for node in &mut self.nodes {
            node.replica.disconnected(self.now, id.drive(1));
        }
        for gateway in self.gateways.iter_mut().flatten() {
            gateway.disconnected(self.now, id.drive(1));
        }
        self.start_node(index, device);
    }

    /// Opens a snapshot through the bystander's gateway.
    pub(crate) fn open_snapshot(&mut self, name: &str) -> Client {
        self.open(1, name)
    }

    /// Creates a disk, and opens it through the bystander's gateway.
    pub(crate) fn open_new_disk(&mut self, name: &str) -> Client {
        self.create_disk(name);
        self.open(1, name)
    }

    /// Submits a request, and ignores its answer, which may be an error.
    pub(crate) fn submit_unwatched(&mut self, client: Client, io: Io) {
        self.gateways[client.gateway].as_mut().expect("it runs").submit(self.now, client.id, UNWATCHED, io);
    }

    pub(crate) fn scrub(&mut self) {
        for node in &mut self.nodes {
            node.replica.start_scrub(self.now);
        }
    }

    pub(crate) fn write(&mut self, client: Client, block: u64, byte: u8) {
        let write = Io::Write { offset: block * BLOCK_BYTES as u64, data: vec![byte; BLOCK_BYTES].into() };
        self.perform(client, write).expect("an honest guest can write");
    }

    /// The number and the first byte of each block that is not zeroes.
    pub(crate) fn contents(&mut self, client: Client) -> Result<Vec<(usize, u8)>, IoError> {
        let read = Io::Read { offset: 0, length: DISK_BYTES.try_into().expect("disks are small") };
        let Outcome::Data(pieces) = self.perform(client, read)? else { panic!("a read gave no data") };
        let blocks = pieces.iter().flat_map(|piece| piece.chunks(BLOCK_BYTES));
        Ok(blocks.map(|block| block[0]).enumerate().filter(|&(_, byte)| byte != 0).collect())
    }

    pub(crate) fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    fn perform(&mut self, client: Client, io: Io) -> Result<Outcome, IoError> {
        self.gateways[client.gateway].as_mut().expect("it runs").submit(self.now, client.id, 0, io);
        self.run_until(WAIT_TIMEOUT, |it| it.done.is_some());
        self.done.take().expect("an honest guest is answered")
    }

    fn open(&mut self, gateway: usize, name: &str) -> Client {
        let id = ClientId(self.next_number());
        self.gateways[gateway].as_mut().expect("it runs").open(
            self.now,
            id,
            name,
            Key::vm(Process { boot: gateway as u64, pid: 1, started: 1 }),
            None,
            gateway::Arrival::default(),
        );
        self.run_until(WAIT_TIMEOUT, |it| it.opened.contains_key(&id));
        assert_eq!(self.opened.get(&id), Some(&true), "{name} does not open");
        Client { gateway, id }
    }

    fn create_disk(&mut self, name: &str) -> DiskId {
        self.must_command(Command::create_disk(name, DISK_BYTES));
        self.disk_id(name)
    }

    fn take_snapshot(&mut self, disk: DiskId, name: &str) {
        self.must_command(Command::Snapshot { disk, name: name.into() });
        self.run_until(WAIT_TIMEOUT, |it| {
            it.view.disk(disk).is_some_and(|disk| disk.history.pending.is_none())
        });
    }

    fn must_command(&mut self, command: Command) {
        self.must_order(Event::command(command, self.view.position()));
    }

    fn must_order(&mut self, event: Event) {
        self.order(event).expect("the fixture is valid");
    }

    fn next_number(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    fn start_gateway(&mut self, index: usize, session: Session) {
        let attachment = GatewayProcess { gateway: GatewayId::of(GATEWAYS[index]), session };
        self.gateways[index] = Some(Gateway::new(attachment, self.view.clone(), gateway::Tuning::default()));
    }

    fn start_node(&mut self, index: usize, mut device: MemoryDevice) {
        let (id, session) = (NodeId::of(NODES[index]), Session(self.next_number()));
        let owner = Identity { cluster: 1, drive: id.drive(1) };
        let settings = paddock_page_store::Settings::new(
            owner,
            StoreId(id.0.into()),
            paddock_page_store::Keys::PREDICTABLE,
            1 << 30,
        )
        .tiny();
        let store = Store::open(&mut device, settings).expect("the store is sound");
        let mut replica =
            Replica::new(id.drive(1), store, self.view.clone(), self.now, replica::Tuning::default());
        replica.set_lease(Time::NEVER);
        replica.heartbeat_answered(self.now, Answered::ALWAYS);
        self.nodes.insert(index, Node { id, device, replica, session });
        self.start_gateway(FIRST_NODE_GATEWAY + index, session);
    }

    pub(crate) fn run_until(&mut self, span: Duration, holds: impl Fn(&Self) -> bool) {
        let end = self.now + span;
        for _ in 0..MAX_ROUNDS {
            if self.round() {
                continue;
            }
            if holds(self) || self.now == end {
                return;
            }
            let nodes = self.nodes.iter().map(|node| node.replica.deadline());
            let deadline = nodes
                .chain(self.gateways[..self.running_gateways()].iter().flatten().map(Gateway::deadline))
                .fold(end, Time::min);
            self.now = deadline.max(self.now);
        }
        panic!("the cluster does not come to rest");
    }

    fn running_gateways(&self) -> usize {
        if self.are_transfers_paused { FIRST_NODE_GATEWAY } else { GATEWAYS.len() }
    }

    /// Polls every core and carries out its outputs. Returns whether there were any.
    fn round(&mut self) -> bool {
        let mut is_busy = false;
        for index in 0..self.nodes.len() {
            while let Some(output) = self.nodes[index].replica.poll(self.now) {
                self.handle_replica_output(index, output);
                is_busy = true;
            }
            let Node { device, replica, .. } = &mut self.nodes[index];
            while device.step(self.now, replica.store_mut()).expect("the device is sound") {
                is_busy = true;
            }
            is_busy |= replica.store().has_done();
        }
        for (index, name) in GATEWAYS.into_iter().enumerate().take(self.running_gateways()) {
            while let Some(output) = self.gateways[index].as_mut().and_then(|it| it.poll(self.now)) {
                let peer = match index {
                    FIRST_NODE_GATEWAY.. => Peer::Node(NodeId::of(name)),
                    _ => Peer::Gateway(GatewayId::of(name)),
                };
                self.handle_gateway_output(Caller { link: FIRST_GATEWAY_LINK + index as u64, peer }, output);
                is_busy = true;
            }
        }
        while let Some(event) = self.events.pop_front() {
            _ = self.order(event);
        }
        is_busy
    }

    fn handle_replica_output(&mut self, index: usize, output: replica::Output) {
        let (now, from) = (self.now, self.nodes[index].id);
        match output {
            replica::Output::Reply { link: INJECTED_LINK, reply } => self.replies.push(reply),
            replica::Output::Reply { link: link @ FIRST_GATEWAY_LINK.., reply } => {
                let index = usize::try_from(link - FIRST_GATEWAY_LINK).expect("it is an index");
                if let Some(gateway) = &mut self.gateways[index] {
                    gateway.reply(now, from.drive(1), reply);
                }
            }
            replica::Output::Reply { link, mut reply } => {
                reply.body = self.forged_answer.take().unwrap_or(reply.body);
                self.nodes[usize::try_from(link).expect("it is an index")].replica.reply(
                    now,
                    from.drive(1),
                    reply,
                );
            }
            replica::Output::Request { to, request, .. } => {
                self.deliver(to.host(), Caller { link: index as u64, peer: Peer::Node(from) }, request);
            }
            replica::Output::Propose(event) => self.events.push_back(event),
            replica::Output::Behind(_) | replica::Output::LinksIdle => {}
            replica::Output::HeartbeatWanted { .. } => {
                self.nodes[index].replica.heartbeat_answered(now, Answered::ALWAYS)
            }
            replica::Output::Closed | replica::Output::Reverted => {
                unreachable!("no replica is closed or reverted")
            }
            replica::Output::Rejoin { found, lost, proof } => {
                let session = self.nodes[index].session;
                self.must_order(arrival(&self.view, NODES[index], session, found, lost, proof));
                self.nodes[index].replica.rejoined(now, self.view.epoch());
            }
        }
    }

    fn handle_gateway_output(&mut self, caller: Caller, output: gateway::Output) {
        match output {
            gateway::Output::Request { to, .. }
                if self.unreachable.is_some_and(|it| self.nodes[it].id == to.host()) => {}
            gateway::Output::Request { to, request } => self.deliver(to.host(), caller, request),
            gateway::Output::Propose(event) => self.events.push_back(event),
            gateway::Output::Opened { client, result } => _ = self.opened.insert(client, result.is_ok()),
            gateway::Output::Done { tag: UNWATCHED, .. } => {}
            gateway::Output::Done { result, .. } => self.done = Some(result),
            // The other outputs need nothing here. No core is ever behind, for example, since all install each
            // entry at once.
            _ => {}
        }
    }

    fn deliver(&mut self, to: NodeId, caller: Caller, request: Request) {
        let node = self.nodes.iter_mut().find(|node| node.id == to).expect("only these nodes have joined");
        node.replica.request(self.now, caller, request);
    }
}

/// The event by which a node joins or rejoins, in a zone of its own.
pub(crate) fn arrival(
    state: &State,
    name: &str,
    session: Session,
    found: Watermark,
    lost: Losses,
    proof: DriveProof,
) -> Event {
    let follows = state.member_named(name).map(|(_, member)| member.rejoin_epoch);
    let (name, zone, address) = (name.to_owned(), String::new(), name.to_owned());
    Event::Arrive(Box::new(Arrival {
        name,
        zone,
        weight: 1,
        address,
        session,
        serial: 0,
        previous_rejoin: follows,
        drives: vec![DriveArrival {
            number: 1,
            opening: session,
            previous_rejoin: follows,
            watermark: found,
            losses: lost,
            proof,
            ..DriveArrival::default()
        }],
        pool: None,
    }))
}

/// Whether the voters would order this event for the attacker.
pub(crate) fn attacker_may_propose(state: &State, event: &Event) -> bool {
    let peer = Peer::Gateway(GatewayId::of(ATTACKER));
    event.is_allowed_from(peer) && !event.speaks_for_another(peer, state) && state.admits(event).is_ok()
}

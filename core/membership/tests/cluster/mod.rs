//! A cluster without processes: the state, a balancer on a virtual clock, and nodes that do as told.
#![allow(dead_code, unreachable_pub, reason = "each test file uses its own part")]

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_balancer::{Balancer, Tuning};
use paddock_health::{Code, Health};
use paddock_membership::*;
use paddock_types::DriveId;
use paddock_types::*;

pub const GIB: u64 = 1 << 30;

pub fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn id(name: &str) -> NodeId {
    NodeId::of(name)
}

/// From a label such as `n2/3`. A node's name stands for its first drive.
pub fn drive(name: &str) -> DriveId {
    let (node, number) = name.split_once('/').unwrap_or((name, "1"));
    id(node).drive(number.parse().unwrap())
}

pub struct Cluster {
    pub state: State,
    pub balancer: Balancer,
    pub now: Time,
    pub reports: Reports,
    /// Every entry so far, and what came of it.
    pub log: Vec<(Entry, Applied)>,
    /// Whether incoming replicas are filled as time passes.
    pub fills: bool,
    proposals: u128,
}

impl Cluster {
    /// Nodes n1, n2, ... in zones z1, z2, ..., which are consecutive groups of them.
    pub fn new(nodes: usize, zones: usize) -> Self {
        Self::founded_with(Settings::default(), nodes, zones)
    }

    pub fn founded_with(settings: Settings, nodes: usize, zones: usize) -> Self {
        let mut cluster = Self {
            state: State::genesis(settings),
            balancer: Balancer::new(Tuning::default()),
            now: Time::ZERO,
            reports: Reports::new(),
            log: Vec::new(),
            fills: true,
            proposals: 0,
        };
        for i in 0..nodes {
            cluster.join(&format!("n{}", i + 1), &format!("z{}", i * zones / nodes + 1));
        }
        cluster
    }

    /// With disks d1, d2, ... of 50 GiB.
    pub fn with_disks(mut self, disks: usize) -> Self {
        for i in 1..=disks {
            self.command(Command::create_disk(&format!("d{i}"), 50 * GIB)).unwrap();
        }
        self
    }

    /// With a further pool of nodes s1, s2, ..., in the zones z1, z2, ... in turn.
    pub fn with_pool(mut self, name: &str, nodes: usize, zones: usize) -> Self {
        self.command(Command::CreatePool { name: name.into(), drives: 1 }).unwrap();
        for i in 0..nodes {
            self.join_pool(&format!("s{}", i + 1), &format!("z{}", i % zones + 1), name).unwrap();
        }
        self
    }

    pub fn join_pool(&mut self, name: &str, zone: &str, pool: &str) -> Outcome {
        let arrival = self.arrival(name, zone);
        self.arrive(Arrival { pool: Some(pool.into()), ..arrival })
    }

    pub fn create_in(&mut self, pool: &str, name: &str, size: u64) -> Outcome {
        self.command(Command::CreateDisk(NewDisk { pool: Some(pool.into()), ..NewDisk::new(name, size) }))
    }

    pub fn propose(&mut self, event: Event) -> Proposal {
        self.proposals += 1;
        Proposal { id: ProposalId(self.proposals), event }
    }

    pub fn commit(&mut self, proposals: Vec<Proposal>) -> Applied {
        let entry = Entry { position: self.state.position().next(), term: 1, proposals };
        let applied = self.state.apply(&entry);
        self.log.push((entry, applied.clone()));
        applied
    }

    pub fn order_all(&mut self, events: Vec<Event>) -> Applied {
        let proposals = events.into_iter().map(|event| self.propose(event)).collect();
        self.commit(proposals)
    }

    pub fn order(&mut self, event: Event) -> Outcome {
        self.order_all(vec![event]).outcomes.remove(0).1
    }

    pub fn command(&mut self, command: Command) -> Outcome {
        self.order(Event::command(command, self.state.position()))
    }

    pub fn member(&self, name: &str) -> &Member {
        self.state.member(id(name)).unwrap()
    }

    pub fn disk(&self, name: &str) -> &Disk {
        self.state.disk_named(name).unwrap()
    }

    pub fn drive(&self, name: &str) -> &Drive {
        self.state.drive(drive(name)).unwrap()
    }

    pub fn store(&mut self, name: &str) -> &mut StoreReport {
        let stores = &mut self.reports.entry(Peer::Node(drive(name).host())).or_default().report.stores;
        if stores.get(drive(name)).is_none() {
            stores.entry(drive(name)).capacity_bytes = 1000 * GIB;
        }
        stores.entry(drive(name))
    }

    pub fn report(&mut self, name: &str) -> &mut Report {
        &mut self.reports.entry(Peer::Node(id(name))).or_default().report
    }

    /// What a new process of the node would say, with its stores as it left them.
    pub fn arrival(&mut self, name: &str, zone: &str) -> Arrival {
        self.proposals += 1;
        self.store(name);
        let numbers =
            (1..=DriveId::MAX_NUMBER).filter(|&it| store_of(&self.reports, id(name).drive(it)).is_some());
        let drives = Vec::from_iter(numbers)
            .into_iter()
            .map(|it| self.drive_arrival(&format!("{name}/{it}")))
            .collect();
        Arrival {
            name: name.into(),
            zone: zone.into(),
            weight: 1,
            address: format!("{name}:7400"),
            session: Session(self.proposals.try_into().unwrap()),
            serial: 0,
            previous_rejoin: self.state.member(id(name)).map(|member| member.rejoin_epoch),
            drives,
            pool: None,
        }
    }

    /// What the node would say of the drive, once it has opened it anew.
    pub fn drive_arrival(&mut self, name: &str) -> DriveArrival {
        self.proposals += 1;
        let (StoreReport { watermark, capacity_bytes, .. }, known) =
            (*self.store(name), self.state.drive(drive(name)));
        // A store records no epoch while it is away.
        let complete_before =
            known.filter(|it| !it.state.is_present()).map_or(self.state.epoch(), |it| it.left_at);
        DriveArrival {
            number: drive(name).number(),
            info: DriveInfo {
                size_bytes: capacity_bytes,
                path: format!("/dev/{name}"),
                serial: "S1".into(),
                protection: if self.state.has(ENCRYPTED_DRIVES) {
                    Protection::Encrypted
                } else {
                    Protection::Keyless
                },
            },
            opening: Session(self.proposals.try_into().unwrap()),
            previous_rejoin: known.map(|it| it.rejoin_epoch),
            watermark,
            proof: DriveProof { complete_before, last: Some(watermark), ..DriveProof::default() },
            ..DriveArrival::default()
        }
    }

    /// The arrival of a member, with a change in what it says of its first drive.
    pub fn arrival_with(&mut self, name: &str, change: impl FnOnce(&mut DriveArrival)) -> Arrival {
        let mut arrival = self.arrival(name, "");
        change(&mut arrival.drives[0]);
        arrival
    }

    pub fn arrive(&mut self, arrival: Arrival) -> Outcome {
        let names = Vec::from_iter(arrival.drives.iter().map(|it| format!("{}/{}", arrival.name, it.number)));
        self.order(Event::Arrive(Box::new(arrival)))?;
        for name in names {
            self.store(&name).watermark.boot = self.state.epoch();
        }
        Ok(())
    }

    /// Every node reports a watermark of its latest rejoin, as it must before it serves.
    pub fn log_boots(&mut self) {
        let unlogged = self.state.drives().filter(|(_, record)| !record.is_boot_logged());
        let watermarks =
            unlogged.map(|(drive, it)| (drive, Watermark { boot: it.rejoin_epoch, ..it.watermark }));
        self.order(Event::Watermarks(watermarks.collect())).unwrap();
    }

    pub fn join(&mut self, name: &str, zone: &str) {
        let arrival = self.arrival(name, zone);
        self.arrive(arrival).unwrap();
    }

    pub fn start(&mut self, name: &str) {
        self.join(name, "");
    }

    pub fn wipe(&mut self, name: &str) {
        let store = self.store(name);
        store.watermark = Watermark { store: StoreId(store.watermark.store.0 + 1), ..Watermark::default() };
    }

    pub fn departure(&self, name: &str) -> Event {
        let rejoin_epoch = self.member(name).rejoin_epoch;
        Event::Leave {
            node: id(name),
            rejoin_epoch,
            cause: Departure::Gone,
            watermarks: Watermarks::default(),
        }
    }

    pub fn stop(&mut self, name: &str) {
        self.order(self.departure(name)).unwrap();
    }

    pub fn catch_up(&mut self, name: &str) {
        self.order(Event::CaughtUp { drive: drive(name), rejoin_epoch: self.drive(name).rejoin_epoch })
            .unwrap();
    }

    /// The node's report that it has verified all its seats.
    pub fn verification(&self, name: &str) -> Event {
        let Drive { rejoin_epoch, watermark, .. } = *self.drive(name);
        let watermark = Watermark { boot: rejoin_epoch, ..watermark };
        Event::Verified {
            drive: drive(name),
            rejoin_epoch,
            as_of: self.state.epoch(),
            except: Vec::new(),
            watermark,
        }
    }

    pub fn verify(&mut self, name: &str) -> Outcome {
        self.order(self.verification(name))
    }

    /// A `MovesResynced` event from each node that a fill or a levelling waits for.
    pub fn move_reports(&self) -> Vec<Event> {
        let mut unfilled: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (slot, moving) in self.state.moves().filter(|(_, moving)| !moving.is_reported()) {
            let slot_now = self.state.slot(slot).unwrap();
            let is_awaited = |&drive: &DriveId| match moving.kind {
                MoveKind::Fill { incoming, .. } => incoming == drive,
                MoveKind::Levelling { reported, .. } => {
                    slot_now.seat_of(drive).is_some_and(|it| it != moving.seat && !reported[it])
                }
            };
            let has_sources = slot_now.replica_set().can_fill_from(|drive| self.state.is_present(drive));
            for drive in slot_now.all_replicas().filter(is_awaited).filter(|_| has_sources) {
                unfilled.entry(drive).or_default().push((slot, moving.epoch));
            }
        }
        let notice = |(drive, moves)| Event::MovesResynced {
            drive,
            rejoin_epoch: self.state.drive(drive).unwrap().rejoin_epoch,
            moves,
            watermark: self.state.drive(drive).unwrap().watermark,
        };
        unfilled.into_iter().map(notice).collect()
    }

    pub fn hello(&mut self, name: &str, session: u64) -> GatewayProcess {
        self.order(Event::GatewayHello { name: name.into(), session: Session(session), serial: None })
            .unwrap();
        GatewayProcess { gateway: GatewayId::of(name), session: Session(session) }
    }

    pub fn report_gone(&mut self, process: GatewayProcess) {
        let since = self.state.gateway(process.gateway).unwrap().since;
        self.order(Event::GatewayGone { gateway: process.gateway, since }).unwrap();
    }

    /// The event by which a gateway reports a step of a client of d1.
    pub fn step(&self, by: GatewayProcess, key: Key, step: Step) -> Event {
        KeyReport::of_one(self.disk("d1"), by, key, step).into()
    }

    /// Counts as stale unless the key is then connected.
    pub fn connect(&mut self, by: GatewayProcess, key: Key) -> Outcome {
        self.order(self.step(by, key, Step::Connect))?;
        let mut attachments = self.disk("d1").ownership.attachments();
        let is_connected =
            attachments.any(|it| (it.key, it.process(), it.state) == (key, Some(by), KeyState::Connected));
        if is_connected { Ok(()) } else { Err(Refusal::Stale) }
    }

    /// The host's VM closes d1, and has never lost a connection.
    pub fn close(&mut self, by: GatewayProcess) -> Outcome {
        self.order(self.step(by, vm_on(by), Step::End))
    }

    pub fn attach(&mut self, to: GatewayProcess) -> Outcome {
        let disk = self.disk("d1");
        self.order(Event::Attach { disk: disk.id, to, replaces: disk.generation })
    }

    /// Does what a gateway does when its host's VM opens d1.
    pub fn open(&mut self, by: GatewayProcess) -> Outcome {
        self.connect(by, vm_on(by))?;
        self.attach(by)
    }

    /// The event by which d1's destination says that it has a write waiting.
    pub fn switch_over(&self, by: GatewayProcess) -> Event {
        Event::SwitchOver(SwitchOverRequest { by, ..self.disk("d1").switch_over_request().unwrap() })
    }

    pub fn elect(&mut self) {
        self.balancer = Balancer::new(Tuning::default());
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            self.report_epoch();
            let mut events = self.balancer.poll(self.now, &self.state, &self.reports);
            events.extend(self.words_of_empty_stores());
            events.extend(self.words_of_offers());
            events.extend(if self.fills { self.move_reports() } else { Vec::new() });
            if !events.is_empty() {
                self.order_all(events);
            } else if self.now < end {
                assert!(self.balancer.deadline() > self.now, "the balancer would spin");
                self.now = self.balancer.deadline().min(end);
            } else {
                return;
            }
        }
    }

    /// The stores of the drives that are present report that they have installed the latest epoch.
    fn report_epoch(&mut self) {
        for (drive, _) in self.state.drives().filter(|(_, it)| it.state.is_present()) {
            let stores = self.reports.get_mut(&Peer::Node(drive.host())).map(|it| &mut it.report.stores);
            if let Some(stores) = stores.filter(|it| it.get(drive).is_some()) {
                stores.entry(drive).epoch = self.state.epoch();
            }
        }
    }

    fn words_of_offers(&self) -> impl Iterator<Item = Event> {
        let present = self.state.drives().filter(|(_, it)| it.state.is_present());
        present.filter_map(|(drive, it)| {
            Some(Event::Offered { drive, rejoin_epoch: it.rejoin_epoch, since: it.owes_offers_since? })
        })
    }

    pub fn words_of_empty_stores(&self) -> Vec<Event> {
        let is_empty = |&(drive, _): &(DriveId, _)| {
            self.state.awaits_emptying(drive)
                && store_of(&self.reports, drive).is_some_and(|it| !it.has_copies)
        };
        let as_of = self.state.epoch();
        let empty = self.state.drives().filter(is_empty);
        empty.map(|(drive, it)| Event::Emptied { drive, rejoin_epoch: it.rejoin_epoch, as_of }).collect()
    }

    pub fn health(&self) -> Health {
        Health::of(&self.state, &self.reports)
    }

    pub fn codes(&self) -> Vec<Code> {
        self.health().exceptions.iter().map(|exception| exception.code).collect()
    }

    /// Runs until `paddock wait` would return, and says how long that took.
    pub fn settle(&mut self) -> Duration {
        let start = self.now;
        while !self.health().is_settled(Duration::ZERO) {
            assert!(self.now - start < seconds(120), "never settled: {:#?}", self.health());
            self.run_for(seconds(1));
        }
        self.now - start
    }

    pub fn moves_opened(&self) -> usize {
        let events = self.log.iter().flat_map(|(entry, _)| &entry.proposals).map(|proposal| &proposal.event);
        events.map(|event| if let Event::Rebalance(steps) = event { steps.open.len() } else { 0 }).sum()
    }
}

/// The key of the one VM on this gateway's host.
pub fn vm_on(process: GatewayProcess) -> Key {
    Key::vm(Process { boot: process.gateway.0, pid: 1, started: 1 })
}

pub fn name(number: u8) -> Key {
    Key::named([number; 16])
}

pub fn admin_of(project: &str) -> Caller {
    let scope = Scope { read_only: false, project: Some(project.into()) };
    Caller { subject: format!("admin/{project}"), serial: 1, basis: 0, scope }
}

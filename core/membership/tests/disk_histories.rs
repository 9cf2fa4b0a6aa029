//! Long random sequences of the commands and events about disks, beside failing nodes and accepted losses. None may
//! panic or break an invariant, and one that is refused may change no disk.
//!
//! `SEEDS=1000..2000 cargo test -p paddock-membership --test disk_histories` runs other seeds.

mod cluster;

use std::collections::{BTreeMap, BTreeSet};

use cluster::*;
use fastrand::Rng;
use paddock_membership::*;
use paddock_types::*;

const STEPS: usize = 1000;
/// The kinds of command that [`History`] gives.
const KINDS: usize = 27;

#[test]
fn no_sequence_of_commands_panics_or_leaves_half_of_a_refused_one() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (mut accepted, mut had_stand_in) = (BTreeSet::new(), false);
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("SEEDS={seed}..{}", seed + 1);
        let mut history = History::new(seed);
        for _ in 0..STEPS {
            history.step();
            let state = &history.cluster.state;
            state.check_invariants();
            let mut seats = state.slots().flat_map(|(slot, _)| state.slot(slot).unwrap().seats);
            had_stand_in = had_stand_in || seats.any(|seat| seat.stand_in.is_some());
        }
        let state = history.cluster.state;
        assert_eq!(
            paddock_types::encoding::decode(&paddock_types::encoding::encode_numbered(&state)),
            Some(state)
        );
        accepted.extend(history.accepted);
    }
    assert!(had_stand_in, "the histories are too tame");
    assert_eq!(accepted.len(), KINDS, "only these commands ever took effect: {accepted:?}");
}

struct History {
    cluster: Cluster,
    rng: Rng,
    /// The kinds of command that have taken effect.
    accepted: BTreeSet<String>,
    /// The store that each node had before its last wipe, and may get back.
    old_stores: BTreeMap<String, StoreReport>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let settings = Settings { lease: seconds(1), grace: seconds(rng.u64(5..60)), ..Settings::default() };
        let nodes = rng.usize(4..=6);
        let mut cluster = Cluster::founded_with(settings, nodes, rng.usize(3..=nodes));
        cluster.hello("g1", 1);
        cluster.hello("g2", 1);
        if seed % 2 == 1 {
            cluster.order(Event::WatchLosses).unwrap();
        }
        Self { cluster, rng, accepted: BTreeSet::new(), old_stores: BTreeMap::new() }
    }

    fn step(&mut self) {
        let event = match self.rng.u8(..100) {
            ..3 => return self.cluster.run_for(seconds(self.rng.u64(..15))),
            3..8 => self.node_event(),
            8..50 => self.gateway_event(),
            _ => self.command().map(|command| self.given(command)),
        };
        let Some(event) = event else { return };
        let before = self.cluster.state.clone();
        match (self.cluster.order(event.clone()), event.as_command()) {
            (Ok(()), Some(command)) => {
                let kind = format!("{command:?}").chars().take_while(char::is_ascii_alphabetic).collect();
                self.accepted.insert(kind);
            }
            (Ok(()), None) => {}
            (Err(refusal), _) => {
                assert!(self.cluster.state.disks().eq(before.disks()), "{event:?} changed a disk: {refusal}");
            }
        }
    }

    /// By an operator or by the project, and sometimes late.
    fn given(&mut self, mut command: Command) -> Event {
        let (state, rng) = (&self.cluster.state, &mut self.rng);
        command.default_to_project("shop");
        let seen = Position(state.position().0 - if rng.u8(..8) == 0 { rng.u64(..5) } else { 0 });
        let caller = (rng.u8(..4) == 0).then(|| admin_of("shop"));
        state.event_for(command, Provenance { seen, era: None, caller, time: 0 })
    }

    fn node_event(&mut self) -> Option<Event> {
        let members = Vec::from_iter(self.cluster.state.members().map(|(_, member)| member.clone()));
        let Member { name, state, .. } = self.rng.choice(members)?;
        if !state.is_present() {
            if self.rng.bool() {
                self.old_stores.insert(name.clone(), *self.cluster.store(&name));
                self.cluster.wipe(&name);
            } else if let Some(old) = self.old_stores.get_mut(&name).filter(|_| self.rng.bool()) {
                std::mem::swap(old, self.cluster.store(&name));
            }
            return Some(Event::Arrive(Box::new(self.cluster.arrival(&name, ""))));
        }
        let rejoin_epoch = self.cluster.drive(&name).rejoin_epoch;
        Some(match self.rng.u8(..5) {
            0 => Event::CaughtUp { drive: drive(&name), rejoin_epoch },
            1 => self.cluster.verification(&name),
            2 => {
                let (nodes, lasts) = (vec![id(&name)], seconds(self.rng.u64(10..200)));
                self.cluster
                    .command(Command::BeginMaintenance { nodes, lasts, grace: None, renews: false })
                    .ok()?;
                self.cluster.run_for(seconds(2));
                self.cluster.departure(&name)
            }
            _ => self.cluster.departure(&name),
        })
    }

    fn gateway_event(&mut self) -> Option<Event> {
        let (state, rng) = (&self.cluster.state, &mut self.rng);
        let record = rng.choice(Vec::from_iter(state.disks()))?;
        let (disk, generation) = (record.id, record.generation);
        let host = rng.choice(["g1", "g1", "g2", "n1"])?;
        let (gateway, member) = (GatewayId::of(host), state.gateway(GatewayId::of(host))?);
        let by = GatewayProcess { gateway, session: member.session };
        let attached = rng.choice(Vec::from_iter(record.ownership.attachments()));
        let known = attached.map_or(name(1), |it| it.key);
        Some(match rng.u8(..25) {
            ..4 => KeyReport::of_one(
                record,
                by,
                rng.choice([vm_on(by), Key::Copy(CopyId(1)), known])?,
                Step::Connect,
            )
            .into(),
            4..8 => {
                let step = rng.choice([Step::Await, Step::Break, Step::Lapse, Step::End, Step::End])?;
                KeyReport::of_one(record, attached?.process()?, known, step).into()
            }
            8..11 => Event::Attach { disk, to: attached?.process()?, replaces: generation },
            11 | 12 => Event::AttachInBackground { disk, to: by, replaces: generation },
            13 => Event::Detach { disk, generation, owes_hints: rng.bool() },
            14 | 15 => Event::MarkedClean { disk, generation },
            16..19 => Event::Quiesced { disk, generation },
            19..23 => {
                Event::Transferred { disk, transfer: rng.choice(Vec::from_iter(record.history.transfers()))? }
            }
            23 => Event::SwitchOver(record.switch_over_request()?),
            _ if member.live && rng.bool() => Event::GatewayGone { gateway, since: member.since },
            _ => Event::GatewayHello { name: host.into(), session: Session(rng.u64(..)), serial: None },
        })
    }

    fn command(&mut self) -> Option<Command> {
        let (state, rng) = (&self.cluster.state, &mut self.rng);
        let new = NewDisk::new(&format!("d{}", rng.u8(..5)), OBJECT_BYTES * rng.u64(1..4));
        let host = GatewayId::of(rng.choice(["g1", "g2"])?);
        Some(match rng.u8(..50) {
            0 => Command::CreateDisk(new),
            1 => Command::BeginImport { new, copy: CopyId(1) },
            2 => Command::SetTrash(seconds(rng.u64(..3) * 10)),
            3 => Command::SetQuota { project: "shop".into(), bytes: rng.bool().then_some(new.size * 8) },
            4 => Command::Evict { host, force: rng.bool() },
            5..8 => Command::Readmit { host, disk: None, force: rng.bool() },
            8 => {
                let absent = state.members().filter(|(_, it)| !it.state.is_present() && rng.u8(..4) == 0);
                state.plan_loss(&Vec::from_iter(absent.map(|(node, _)| node))).ok()?.command()
            }
            9 => Command::SetTrust { project: "shop".into(), host, is_trusted: rng.u8(..4) > 0 },
            _ => self.disk_command(new, host)?,
        })
    }

    fn disk_command(&mut self, NewDisk { name, size, .. }: NewDisk, host: GatewayId) -> Option<Command> {
        let (state, rng) = (&self.cluster.state, &mut self.rng);
        let record = rng.choice(Vec::from_iter(state.disks()))?;
        let (disk, snapshot, copy) = (record.id, format!("s{}", rng.u8(..3)), CopyId(1));
        Some(match rng.u8(..25) {
            0 | 1 => {
                let snapshots =
                    rng.choice([None, Some(SnapshotsFate::Kept), Some(SnapshotsFate::Removed)])?;
                Command::RemoveDisk { disk, how: Removal { force: rng.bool(), purge: rng.bool(), snapshots } }
            }
            2 => Command::RestoreDisk { disk, name },
            3 => Command::PurgeDisk { disk },
            4 => Command::RenameDisk { disk, name },
            5 => Command::GrowDisk { disk, size },
            6 => Command::Snapshot { disk, name: snapshot },
            7 | 8 => {
                let group = state.disks().filter(|it| !it.is_removed() && rng.bool()).map(|it| it.id);
                Command::SnapshotDisks { groups: vec![group.collect()], name: snapshot, retention: None }
            }
            9..12 => Command::RemoveSnapshot { disk, name: snapshot },
            12 => Command::RollBack { disk, snapshot },
            13 => Command::clone_snapshot(disk, &snapshot, &name),
            14 | 15 => Command::clone_disk(disk, &name),
            16 => Command::Flatten { disk },
            17 => Command::TakeOver { disk },
            18 => Command::Migrate { disk, to: rng.bool().then_some(host) },
            19 => Command::BeginApply {
                disk,
                size,
                copy,
                base: record.history.snapshots.last().map(|it| it.id),
            },
            20 => Command::FinishCopy { disk, copy, snapshot: rng.bool().then_some(snapshot) },
            21 => Command::AbandonCopy { disk, copy },
            22 => {
                let access =
                    rng.choice([Access::Anyone, Access::Anyone, Access::Only(host), Access::Nobody])?;
                Command::SetAccess { disk, access }
            }
            23 => {
                let role = rng.choice([Role::Writer, Role::Standby, Role::Reader])?;
                let snapshot = rng.bool().then_some(snapshot);
                let token = Box::new(NewToken { snapshot, host, role, label: name, random: [0; 12] });
                Command::CreateToken { disk, token }
            }
            _ => Command::RemoveToken(record.ownership.attachments().next()?.key.token()?),
        })
    }
}

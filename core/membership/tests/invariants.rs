//! Random histories, with proposals delayed, repeated, batched and made up, against the rules.
//!
//! `SEEDS=1000..2000 cargo test -p paddock-membership --test invariants` runs other seeds.

mod cluster;

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::*;
use fastrand::Rng;
use paddock_membership::*;
use paddock_types::*;

const NAMES: [&str; 9] = ["n1", "n2", "n3", "n4", "n5", "n6", "n7", "n8", "n9"];

#[test]
fn no_history_breaks_a_rule_and_every_one_heals() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..150".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (mut handovers, mut losses, mut absences) = (0, 0, 0);
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("SEEDS={seed}..{}", seed + 1);
        let mut history = History::new(seed);
        for _ in 0..400 {
            history.step();
            absences += usize::from(history.cluster.state != history.cluster.state.spilled());
        }
        history.heal();
        let causes = || history.cluster.log.iter().filter_map(|(_, applied)| applied.epoch.as_ref());
        handovers += causes().filter(|record| record.cause.contains("handed over")).count();
        losses += causes().filter(|record| record.cause.contains("accepted as lost")).count();
    }
    println!(
        "{handovers} epochs with handovers, {losses} with accepted losses, {absences} with plain absences"
    );
    assert!(handovers > 0 && losses > 0 && absences > 0, "the histories are too tame");
}

struct History {
    cluster: Cluster,
    rng: Rng,
    /// Applies the same entries, and is often replaced by a snapshot of itself.
    learner: State,
    /// Applies them too, and keeps each slot in the ordinary tables.
    spilled: State,
    pending: Vec<Proposal>,
    rezones: bool,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        // The lease only has to allow the shortest grace.
        let settings = Settings { lease: seconds(1), ..Settings::default() };
        let mut cluster = Cluster::founded_with(settings, rng.usize(3..=6), 3).with_disks(2);
        cluster.command(Command::SetGrace(seconds(rng.u64(1..20)))).unwrap();
        let [learner, spilled] = [cluster.state.clone(), cluster.state.spilled()];
        Self { learner, spilled, cluster, pending: Vec::new(), rezones: rng.bool(), rng }
    }

    fn step(&mut self) {
        let Cluster { balancer, now, state, reports, .. } = &mut self.cluster;
        *now += Duration::from_millis(self.rng.u64(..1500));
        let mut events = balancer.poll(*now, state, reports);
        balancer.check_invariants();
        events.extend(self.cluster.move_reports().into_iter().filter(|_| self.rng.bool()));
        events.extend(self.random_event());
        self.pending.extend(events.into_iter().map(|event| self.cluster.propose(event)));

        self.rng.shuffle(&mut self.pending);
        let mut batch = self.pending.split_off(self.rng.usize(..=self.pending.len()));
        let (earlier, _) = &self.cluster.log[self.rng.usize(..self.cluster.log.len())];
        batch.extend(earlier.proposals.iter().cloned());
        if self.rng.u8(..4) == 0 {
            batch.insert(0, self.cluster.propose(Event::HoldHandovers));
        }

        let before = self.cluster.state.clone();
        let applied = self.cluster.commit(batch);
        let (entry, _) = self.cluster.log.last().unwrap();
        if self.rng.u8(..20) == 0 {
            self.learner = encoding::decode(&encoding::encode(&self.learner)).unwrap();
            assert_eq!(self.learner, before);
        }
        assert_eq!(self.learner.apply(entry), applied);
        assert_eq!(self.spilled.apply(entry), applied);
        self.spilled = self.spilled.spilled();
        check_same_answers(&self.cluster.state, &self.spilled);
        check_state(&self.cluster.state, !self.rezones);
        check_change(&before, &self.cluster.state, entry, &applied);
    }

    fn random_event(&mut self) -> Option<Event> {
        let name = self.rng.choice(NAMES)?;
        let (node, zone) = (id(name), format!("z{}", self.rng.u8(1..=4)));
        let roll = self.rng.u8(..100);
        if roll < 2 {
            self.cluster.wipe(name);
        }
        if roll < 20 {
            let mut arrival = self.cluster.arrival(name, &zone);
            arrival.drives[0].proof.last.take_if(|_| self.rng.u8(..4) == 0);
            return Some(Event::Arrive(Box::new(arrival)));
        }
        let state = &self.cluster.state;
        let rejoin_epoch = state.member(node)?.rejoin_epoch;
        Some(match roll {
            ..32 => self.cluster.departure(name),
            32..50 => Event::CaughtUp { drive: node.drive(1), rejoin_epoch },
            50..60 => Event::Verified {
                drive: node.drive(1),
                rejoin_epoch,
                as_of: state.epoch(),
                except: state.slots_of(node.drive(1)).filter(|_| self.rng.u8(..8) == 0).collect(),
                watermark: Watermark { boot: rejoin_epoch, ..state.drive(node.drive(1))?.watermark },
            },
            60..62 => Event::Unreadable {
                drive: node.drive(1),
                rejoin_epoch,
                slots: state.slots_of(node.drive(1)).take(2).collect(),
            },
            62..72 => {
                let steps = state.slots().map(|(slot, replicas)| PlannedMove {
                    slot,
                    outgoing_replica: replicas[self.rng.usize(..3)],
                    incoming_replica: node.drive(1),
                });
                let hand_over = state.moves().map(|(slot, moving)| (slot, moving.epoch)).collect();
                Event::Rebalance(Rebalance { hand_over, call_off: Vec::new(), open: steps.collect() })
            }
            72..74 => Event::Retire { node },
            74..76 => return (self.cluster.elect(), None).1,
            _ => Event::command(self.random_command(node, zone)?, self.cluster.state.position()),
        })
    }

    fn random_command(&mut self, node: NodeId, zone: String) -> Option<Command> {
        let (state, rng) = (&self.cluster.state, &mut self.rng);
        let (name, size) = (format!("d{}", rng.u8(1..4)), OBJECT_BYTES * rng.u64(1..20));
        Some(match rng.u8(..11) {
            0 => Command::create_disk(&name, size),
            1 => Command::purge(state.disk_named(&name).filter(|_| rng.bool())?.id, true),
            2 => Command::GrowDisk { disk: state.disk_named(&name)?.id, size },
            3 => Command::SetIntent { node, intent: rng.choice([Intent::Drain, Intent::Remove])? },
            4 | 5 => Command::SetIntent { node, intent: Intent::Serve },
            6 => Command::SetWeight { node, weight: rng.u32(..4) },
            7 => self.rezones.then_some(Command::SetZone { node, zone })?,
            8 => state.plan_loss(&[]).unwrap().command(),
            9 => Command::BeginMaintenance {
                nodes: vec![node],
                lasts: seconds(20),
                grace: None,
                renews: false,
            },
            _ => Command::PauseRecovery(rng.u8(..4) == 0),
        })
    }

    /// Once the faults stop and the operator has done what status asks, the cluster must settle.
    fn heal(&mut self) {
        let cluster = &mut self.cluster;
        cluster.command(Command::PauseRecovery(false)).unwrap();
        for name in NAMES {
            _ = cluster.command(Command::SetIntent { node: id(name), intent: Intent::Serve });
            // A store that was given up has to be released first.
            let (drive, found) = (id(name).drive(1), cluster.arrival(name, "z4").drives[0].watermark);
            _ = cluster.order(Event::GivenUpStoreReturns { drive, found });
            if cluster.state.awaits_release(drive) {
                cluster.command(Command::ReleaseDrive { drive }).unwrap();
            }
            cluster.join(name, "z4");
            _ = cluster
                .order(Event::CaughtUp { drive: id(name).drive(1), rejoin_epoch: cluster.state.epoch() });
        }
        _ = cluster.command(cluster.state.plan_loss(&[]).unwrap().command());
        NAMES.into_iter().for_each(|name| _ = cluster.verify(name));
        cluster.settle();
        check_state(&cluster.state, cluster.state.zones_in(paddock_membership::PoolId::DEFAULT) >= 3);
    }
}

fn check_state(state: &State, in_three_zones: bool) {
    let spares = Spares::of(state, &[]);
    let due = state.slots().filter_map(|(slot, _)| state.levelling_in(slot, &spares));
    assert!(state.levellings_due(&spares).eq(due), "the search for levellings skips one");
    state.check_invariants();
    let used: BTreeSet<_> = state.disks().flat_map(Disk::slots).collect();
    assert!(state.slots().map(|(slot, _)| slot).eq(used), "exactly the slots of disks have rows");
    for (id, replicas) in state.slots() {
        let slot = state.slot(id).unwrap();
        assert_eq!(slot.all_replicas().collect::<BTreeSet<_>>().len(), slot.all_replicas().count());
        assert!(slot.all_replicas().all(|node| slot.assignment(node) <= Some(state.epoch())));
        let zones = BTreeSet::from(replicas.map(|node| &state.member(node.host()).unwrap().zone));
        let occupied = BTreeSet::from(slot.occupants().map(|drive| &state.host_of(drive).zone));
        // An accepted loss seats a stand-in beside its home drive, which may be in the same zone.
        let has_both = state.data_given_up_at(id).is_some() && state.zone_conflicts().any(|it| it == id);
        assert!(!in_three_zones || zones.len().min(occupied.len()) >= 3 - usize::from(has_both));
    }
    for (node, member) in state.members() {
        assert_eq!(state.slot_count(node.drive(1)) as usize, state.slots_of(node.drive(1)).count());
        assert!(member.state != MemberState::Away || member.absence.is_some());
    }
}

fn check_same_answers(state: &State, spilled: &State) {
    let of_slots = |it: &State| {
        let answers =
            |(id, homes)| (homes, it.slot(id), it.levelled_in(id), it.stand_in_of(id), it.move_in(id));
        (Vec::from_iter(it.slots().map(answers)), Vec::from_iter(it.moves()), it.stand_in_count())
    };
    assert_eq!(of_slots(state), of_slots(spilled));
    for (drive, _) in state.drives() {
        let of_drive = |it: &State| {
            let lists = [
                Vec::from_iter(it.unheld_slots(drive)),
                Vec::from_iter(it.stand_in_slots(drive)),
                Vec::from_iter(it.unverified_slots(drive)),
            ];
            (lists, it.doubted_at(drive), it.has_lost_data_on(drive), it.drive(drive).cloned())
        };
        assert_eq!(of_drive(state), of_drive(spilled));
    }
    let records =
        |it: &State| encoding::encode(&Vec::from_iter(it.slots().map(|(id, _)| it.slots.record(id))));
    assert_eq!(records(state), records(spilled));
}

fn check_change(before: &State, after: &State, entry: &Entry, applied: &Applied) {
    let made_epoch = applied.epoch.is_some();
    assert_eq!(after.epoch().0, before.epoch().0 + u64::from(made_epoch));
    let events = || entry.proposals.iter().map(|proposal| &proposal.event);
    let states = |state: &State| {
        state.members().map(|(node, it)| (node, it.state, it.rejoin_epoch)).collect::<Vec<_>>()
    };
    assert!(made_epoch || states(before) == states(after));
    let either: BTreeSet<_> = before.slots().chain(after.slots()).map(|(slot, _)| slot).collect();
    let place = |seat: Seat| seat.after(SeatChange::Verified).filter(|it| it.is_at_home()).unwrap_or(seat);
    let replicas = |state: &State, slot| state.slot(slot).map(|slot| slot.seats.map(place));
    let changed = either.into_iter().filter(|&slot| replicas(before, slot) != replicas(after, slot));
    assert!(changed.eq(after.slots_changed_since(before)));
    for (drive, _) in after.drives() {
        let has_part = |slot: Slot| {
            slot.homes().into_iter().chain(slot.stand_in()).chain(slot.successor()).any(|it| it == drive)
        };
        assert!(
            after
                .moves()
                .filter(|&(slot, _)| after.slot(slot).is_some_and(has_part))
                .eq(after.moves_of(drive))
        );
    }
    let is_whole = |slot: Slot| slot.seats.iter().all(|it| it.is_at_home() && after.is_present(it.drive));
    let missing = after.slots().map(|(slot, _)| slot).filter(|&slot| !after.slot(slot).is_some_and(is_whole));
    assert!(missing.eq(after.slots_missing_a_drive()));
    if events().any(|event| matches!(event, Event::Command(Command::RemoveDisk { .. }, _))) {
        return;
    }
    let accepts_loss = applied.epoch.as_ref().is_some_and(|record| record.cause.contains("accepted as lost"));
    for (id, old, new) in
        before.slots().map(|(id, _)| (id, before.slot(id).unwrap(), after.slot(id).unwrap()))
    {
        assert!(made_epoch || (old.seats == new.seats && old.all_replicas().eq(new.all_replicas())));
        for (was, is) in old.seats.into_iter().zip(new.seats) {
            let node = is.occupant().host();
            let reports = |event: &Event| matches!(event, Event::MovesResynced { drive: n, moves, .. } if *n == node.drive(1) && moves.contains(&(id, is.since)));
            let is_filled = old.moving.is_some_and(|moving| {
                (moving.incoming(), moving.epoch) == (Some(node.drive(1)), is.since)
                    && (moving.is_reported() || events().any(reports))
            });
            let has_reported = |seat: usize| {
                let names = |event: &Event| matches!(event, Event::MovesResynced { drive, moves, .. } if *drive == old.seats[seat].drive && moves.contains(&(id, is.since)));
                let is_logged =
                    |it: Move| matches!(it.kind, MoveKind::Levelling { reported, .. } if reported[seat]);
                old.seats[seat] == was || old.moving.is_some_and(is_logged) || events().any(names)
            };
            let stands_in = is.stand_in.is_some()
                && old.moving.is_some_and(|it| (it.stand_in(), it.epoch) == (is.stand_in, is.since))
                && (0..3).all(has_reported);
            let is_kept = (was.occupant(), was.since) == (is.occupant(), is.since);
            let is_taken = accepts_loss && is.standing == Standing::Unverified;
            assert!(
                !is.standing.is_held() || is_kept || is_filled || stands_in || is_taken,
                "{node} has no data of slot {id}"
            );

            let store = |state: &State| state.drive(node.drive(1)).map(|it| it.watermark.store);
            let is_other_store = was.standing.is_held() && is_kept && store(before) != store(after);
            assert!(!(is_other_store && is.standing.is_held()), "{node} keeps its seat with another store");
            let verifies = |event: &Event| matches!(event, Event::Verified { drive: n, except, .. } if *n == node.drive(1) && !except.contains(&id));
            let is_verified =
                is_kept && (was.standing, is.standing) == (Standing::Unverified, Standing::Verified);
            assert!(
                !is_verified || events().any(verifies),
                "{node} is verified in slot {id} without a report"
            );
        }
    }
}

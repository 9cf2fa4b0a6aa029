//! `apply` visits only what its event names, or the event [pays for the rest](State::work_of). Every process applies
//! entries on its control thread, so any other visit holds up epochs as the cluster grows.
//!
//! These tests apply the same events to a small state and a large one. The fuzzer's generator makes the events, so a new
//! kind is covered from the day that it is added.

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::{
    Caller, Command, CopyId, Disk, Entry, Event, GatewayProcess, Key, KeyReport, Label, Labels, NewDisk,
    NewToken, Proposal, ProposalId, Provenance, Removal, Role, Session, State, Step,
};
use paddock_state_base::visits;
use paddock_types::{GatewayId, Scope};

use crate::input::Input;
use crate::storage::{ATTACKER, BYSTANDER, Cluster, DISK_BYTES};
use crate::values::Dictionary;

const PROJECT: &str = "shop";
const DRAWS: u64 = 60_000;

/// Applies the events as one entry, and returns whether all were accepted.
fn apply(state: &mut State, events: Vec<Event>) -> bool {
    let position = state.position().next();
    let ids = (u128::from(position.0) << 64..).map(ProposalId);
    let proposals = ids.zip(events).map(|(id, event)| Proposal { id, event }).collect();
    state.apply(&Entry { position, term: 1, proposals }).outcomes.iter().all(|(_, outcome)| outcome.is_ok())
}

#[track_caller]
fn order_each(state: &mut State, count: usize, event: impl Fn(&State, usize) -> Event) {
    let events = (0..count).map(|number| event(state, number)).collect();
    assert!(apply(state, events), "the fixture is refused");
}

#[track_caller]
fn command_each(state: &mut State, count: usize, command: impl Fn(&State, usize) -> Command) {
    order_each(state, count, |state, number| Event::command(command(state, number), state.position()));
}

#[track_caller]
fn command(state: &mut State, command: impl Fn(&State) -> Command) {
    command_each(state, 1, |state, _| command(state));
}

fn disk<'a>(state: &'a State, name: &str) -> &'a Disk {
    state.disk_named(name).expect("the fixture has it")
}

fn in_project() -> Labels {
    Labels::from_iter([Label::new("project", PROJECT)])
}

fn new_disk(name: &str) -> NewDisk {
    NewDisk { labels: in_project(), ..NewDisk::new(name, DISK_BYTES) }
}

fn token(disk: &Disk, snapshot: Option<&str>, host: &str) -> Command {
    let (snapshot, host) = (snapshot.map(Into::into), GatewayId::of(host));
    // The tokens of one entry must differ in this.
    let random = std::array::from_fn(|byte| disk.id.0.to_le_bytes()[byte % 8]);
    let token = NewToken { snapshot, host, role: Role::Reader, label: "vm".into(), random };
    Command::CreateToken { disk: disk.id, token: token.into() }
}

fn snapshot(disk: &Disk, name: &str) -> Command {
    Command::Snapshot { disk: disk.id, name: name.into() }
}

/// The disks that the events name: attached and idle ones, a clone, an import and one in the trash. Their project has quotas.
fn subjects() -> State {
    let mut state = Cluster::new().0.view.state().clone();
    let it = &mut state;
    for name in ["own", "copy", "victim"] {
        command(it, |it| Command::LabelDisk {
            disk: disk(it, name).id,
            set: in_project(),
            unset: Vec::new(),
        });
    }
    command(it, |_| Command::CreateDisks(["idle", "image", "trashed"].map(new_disk).into()));
    for name in ["first", "second"] {
        command(it, |it| snapshot(disk(it, "idle"), name));
        command(it, |it| snapshot(disk(it, "image"), name));
    }
    command(it, |it| token(disk(it, "image"), Some("second"), ATTACKER));
    command(it, |it| Command::RemoveDisk { disk: disk(it, "trashed").id, how: Removal::default() });
    command(it, |_| Command::BeginImport { new: new_disk("import"), copy: CopyId(1) });
    let (project, bytes) = (|| PROJECT.to_owned(), Some(1 << 60));
    command(it, |_| Command::SetQuota { project: project(), bytes });
    command(it, |_| Command::SetPoolQuota { project: project(), pool: "default".into(), bytes });
    state
}

/// Adds so many of everything that the state has many of, in a fixed number of entries.
fn with_others(mut state: State, count: usize) -> State {
    let it = &mut state;
    let name = |kind: &str, number: usize| format!("{kind}-{number}");
    order_each(it, count, |_, n| Event::GatewayHello {
        name: name("host", n),
        session: Session(1),
        serial: None,
    });
    for kind in ["used", "lost", "gone"] {
        command_each(it, count, |_, n| Command::CreateDisk(new_disk(&name(kind, n))));
    }
    command_each(it, count, |it, n| snapshot(disk(it, &name("used", n)), "night"));
    command_each(it, count, |it, n| token(disk(it, &name("used", n)), None, BYSTANDER));
    command_each(it, count, |it, n| token(disk(it, &name("used", n)), Some("night"), &name("host", n)));
    command_each(it, count, |it, n| {
        Command::clone_snapshot(disk(it, "own").id, "tuesday", &name("clone", n))
    });
    order_each(it, count, |it, n| {
        let by = GatewayProcess { gateway: GatewayId::of(&name("host", n)), session: Session(1) };
        KeyReport::of_one(disk(it, &name("lost", n)), by, Key::named([1; 16]), Step::Connect).into()
    });
    command_each(it, count, |it, n| Command::TakeOver { disk: disk(it, &name("lost", n)).id });
    command_each(it, count, |it, n| Command::RemoveDisk {
        disk: disk(it, &name("gone", n)).id,
        how: Removal::default(),
    });
    assert!(it.owners().bars().count() >= count && !it.owners().revocations("lost-0").is_empty());
    state
}

/// Gives one disk so many layers of snapshots, and as many of removed ones.
fn with_layers(mut state: State, count: usize) -> State {
    let it = &mut state;
    for kind in ["kept", "brief"] {
        command_each(it, count, |it, n| snapshot(disk(it, "idle"), &format!("{kind}-{n}")));
    }
    command_each(it, count, |it, n| Command::RemoveSnapshot {
        disk: disk(it, "idle").id,
        name: format!("brief-{n}"),
    });
    assert!(disk(it, "idle").history.sealed.len() > 2 * count);
    state
}

/// Half are commands, and half of those are the project's own.
fn draw(dictionary: &Dictionary, state: &State, seed: u64) -> Option<Event> {
    let mut bytes = [0; 256];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    let input = &mut Input(&bytes);
    if seed % 4 < 2 {
        return dictionary.generate_near("Disk", input).filter(|it: &Event| it.as_command().is_none());
    }
    let scope = Scope { read_only: false, project: Some(PROJECT.into()) };
    let caller = (seed % 4 == 2).then(|| Caller { subject: "admin/shop".into(), serial: 1, basis: 0, scope });
    let command = dictionary.generate_near("Disk", input).filter(|it: &Command| it.check_bounds().is_ok())?;
    Some(state.event_for(command, Provenance { seen: state.position(), era: None, caller, time: 0 }))
}

fn kind_of(event: &Event) -> String {
    let text = event.as_command().map_or_else(|| format!("{event:?}"), |it| format!("{it:?}"));
    text.chars().take_while(char::is_ascii_alphanumeric).collect()
}

/// A node's arrival reviews the holds of its own gateway's disks. It does not pay for those, since that would split a
/// wave's return into more epochs.
fn disks_of_arriving_host(state: &State, event: &Event) -> usize {
    let Event::Arrive(arrival) = event else { return 0 };
    state.owners().index().of_host(GatewayId::of(&arrival.name)).count()
}

/// Panics if an event has more unpaid visits in the large state than `allowed` makes of those in the small one.
fn compare(subjects: &State, [small, large]: &[State; 2], allowed: impl Fn(usize) -> usize) {
    assert_eq!(small.position(), large.position(), "the same events should fit both");
    let dictionary = Dictionary::of(subjects);
    let (mut drawn, mut accepted, mut excesses) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    let is_in_both = |id| small.disk(id).map(|it| &it.name) == large.disk(id).map(|it| &it.name);
    let names_the_same = |event: &Event| event.as_command().is_none_or(|it| it.disks().all(is_in_both));
    for event in (0..DRAWS).filter_map(|seed| draw(&dictionary, small, seed)).filter(names_the_same) {
        let kind = (event.as_command().is_some(), kind_of(&event));
        let [few, many] = [small, large].map(|state| {
            let mut state = state.clone();
            visits::during(|| accepted.extend(apply(&mut state, vec![event.clone()]).then(|| kind.clone())))
        });
        let paid = large.work_of(&event).saturating_sub(small.work_of(&event));
        if many > allowed(few) + paid + disks_of_arriving_host(large, &event) {
            excesses.insert(kind.1.clone(), format!("{many} visits against {few}, and it pays for {paid}"));
        }
        drawn.insert(kind);
    }
    assert!(excesses.is_empty(), "{excesses:#?}");

    // An event that is refused at its first check shows little. Most of a node's events need a fault to be accepted.
    for (is_command, least_percent) in [(true, 70), (false, 35)] {
        let count = |kinds: &BTreeSet<(bool, String)>| kinds.iter().filter(|it| it.0 == is_command).count();
        let refused =
            Vec::from_iter(drawn.difference(&accepted).filter(|it| it.0 == is_command).map(|it| &it.1));
        assert!(
            count(&accepted) * 100 >= count(&drawn) * least_percent,
            "these are never accepted: {refused:?}"
        );
    }
}

#[test]
fn no_event_visits_the_disks_hosts_and_keys_that_it_does_not_name_unless_it_pays_for_them() {
    let subjects = subjects();
    // An id that the generator has made up may name disks of different kinds in the two states.
    compare(&subjects, &[20, 200].map(|count| with_others(subjects.clone(), count)), |few| few + 90);
}

#[test]
fn no_event_costs_the_square_of_a_disk_s_layers_unless_it_pays_for_that() {
    let subjects = subjects();
    compare(&subjects, &[8, 80].map(|count| with_layers(subjects.clone(), count)), |few| 11 * few);
}

//! The excerpt rule: a gateway holds only what it uses, gets only what has changed, and believes no other history.

use std::time::Duration;

use paddock_consensus::{Message, Output, Tuning};
use paddock_known_issue::expect_failure;
use paddock_learner::log::LogId;
use paddock_learner::message::{Contents, Excerpt, ExcerptRequest, Request, Statement};
use paddock_membership::{
    Command, Cutter, Entry, Event, ExportStatus, GatewayProcess, Key, KeyReport, KeyStep, NewDisk, NewToken,
    OwnerEvent, Proposal, ProposalId, Role, Session, State, Step, Subject,
};
use paddock_types::{GatewayId, Peer, Position};

use crate::cluster::{Cluster, creation};
use crate::{LEASE, millis, seconds};

fn with_disks(count: usize, tuning: Tuning) -> (Cluster, usize) {
    let mut cluster = Cluster::new(1, 3, 3, tuning);
    cluster.tell(0, |process, now| {
        (0..count).for_each(|disk| _ = process.control.propose(now, creation(&format!("d{disk}"))));
    });
    cluster.wait(seconds(9), "all are made", |cluster| cluster.newest.disks().count() == count);
    let gateway = cluster.add_gateway();
    cluster.start([gateway]);
    cluster.settle(seconds(1));
    (cluster, gateway)
}

fn name(disk: &str) -> Subject {
    Subject::Name(disk.to_owned())
}

fn state(cluster: &Cluster, host: usize) -> &State {
    cluster.process(host).control.view().unwrap()
}

fn hold(cluster: &mut Cluster, gateway: usize, subject: &Subject) {
    cluster.tell(gateway, |process, now| process.control.hold(now, subject.clone()));
    cluster.wait(millis(200), "it is covered", |cluster| state(cluster, gateway).covers(subject));
}

/// What the nodes send while this happens.
fn bytes_sent(cluster: &mut Cluster, happen: impl FnOnce(&mut Cluster)) -> usize {
    cluster.hosts.iter_mut().for_each(|host| host.sent_bytes = 0);
    happen(cluster);
    cluster.hosts[..3].iter().map(|host| host.sent_bytes).sum()
}

/// Hands the gateway a whole excerpt of what would follow the newest state, as from node 0 with its first credential.
fn push_next(cluster: &mut Cluster, gateway: usize, event: Event, subjects: &[Subject]) {
    let mut next = cluster.newest.state().clone();
    let last = cluster.newest.entries_after(Position(next.position().0 - 1)).remove(0);
    let proposals = vec![Proposal { id: ProposalId(7), event }];
    let entry = Entry { position: last.position.next(), term: last.term, proposals };
    next.apply(&entry);
    let mut cutter = Cutter::new(&next);
    let cut = cutter.cut(GatewayId::of(&cluster.hosts[gateway].name), subjects).0.unwrap();
    let (all, new) = cut.parts().map(|(&id, bytes)| (id, bytes.clone())).unzip();
    let mut message = Message::from(Statement::Excerpt(Box::new(Excerpt {
        id: LogId::of(&entry),
        follows: Some(last.position),
        past_epoch: None,
        contents: Contents::Listed { all, new },
        ordered: Vec::new(),
    })));
    message.link_serial = Some(1);
    let from = Peer::Node(cluster.id(0));
    cluster.may_fork = true;
    cluster.tell(gateway, |process, now| process.control.receive(now, from, message));
}

#[test]
fn a_gateway_has_a_disk_only_while_it_holds_its_name() {
    let (mut cluster, gateway) = with_disks(100, Tuning::default());
    assert_eq!((state(&cluster, gateway).disks().count(), state(&cluster, gateway).slots().count()), (0, 0));
    for subject in ["d7", "d7", "unborn"].map(name) {
        hold(&mut cluster, gateway, &subject);
    }
    cluster.tell(gateway, |process, _| process.control.release(&name("d7")));
    cluster.create_disk(0, "unborn");
    cluster.run_for(LEASE);
    assert!(state(&cluster, gateway).disks().map(|disk| &disk.name).eq(["d7", "unborn"]));

    cluster.tell(gateway, |process, _| process.control.release(&name("d7")));
    cluster.wait(seconds(3), "it is dropped", |cluster| state(cluster, gateway).disk_named("d7").is_none());
}

#[test]
fn a_gateway_starts_and_looks_a_disk_up_while_any_one_node_runs() {
    for survivor in 0..3 {
        let (mut cluster, gateway) = with_disks(3, Tuning::default());
        cluster.pause((0..3).filter(|&node| node != survivor));
        hold(&mut cluster, gateway, &name("d1"));
        assert!(state(&cluster, gateway).disk_named("d1").is_some());

        cluster.kill([gateway]);
        cluster.start([gateway]);
        cluster.wait(seconds(1), "it has a view", |cluster| cluster.position(gateway) > Position(0));
        hold(&mut cluster, gateway, &Subject::Catalogue);
        assert_eq!(state(&cluster, gateway).catalogue(), ["d0", "d1", "d2"]);
    }
}

#[test]
fn an_excerpt_of_many_messages_is_installed_whole_over_a_bad_network_while_the_state_changes() {
    let (mut cluster, gateway) = with_disks(300, Tuning { batch_bytes: 500, ..Tuning::default() });
    (cluster.loss, cluster.latency) = (0.05, 50..5000);
    cluster.tell(gateway, |process, now| {
        (0..400).for_each(|disk| process.control.hold(now, name(&format!("d{disk}"))));
    });
    (300..400).for_each(|disk| cluster.create_disk(0, &format!("d{disk}")));
    // The cluster compares each excerpt that is installed with the whole state.
    cluster.wait(LEASE, "it has all", |cluster| state(cluster, gateway).disks().count() == 400);
}

#[test]
fn neither_a_change_nor_a_new_source_sends_the_other_disks_again() {
    let (mut cluster, gateway) = with_disks(1000, Tuning::default());
    let whole = bytes_sent(&mut cluster, |cluster| {
        cluster.tell(gateway, |process, now| {
            (0..1003).for_each(|disk| process.control.hold(now, name(&format!("d{disk}"))));
        });
        cluster.run_for(millis(10));
    });
    for node in 0..3 {
        cluster.cuts = [(node, gateway), (gateway, node)].into();
        let new = format!("d{}", 1000 + node);
        let sent = bytes_sent(&mut cluster, |cluster| {
            cluster.create_disk(0, &new);
            cluster.wait(LEASE, "it has come", |cluster| state(cluster, gateway).disk_named(&new).is_some());
        });
        assert!(sent < whole / 2, "{sent} bytes were sent, and the whole excerpt has {whole}");
    }
}

#[test]
fn a_push_that_lacks_a_held_name_is_not_installed() {
    let (mut cluster, gateway) = with_disks(1, Tuning::default());
    hold(&mut cluster, gateway, &name("d0"));
    let position = cluster.position(gateway);
    push_next(&mut cluster, gateway, Event::Barrier, &[]);
    assert_eq!(cluster.position(gateway), position);
    push_next(&mut cluster, gateway, Event::Barrier, &[name("d0")]);
    assert_eq!(cluster.position(gateway), position.next());
}

#[test]
fn an_excerpt_that_revokes_its_sender_is_not_installed() {
    for (revoked, is_installed) in [("node/n0", false), ("node/n1", true)] {
        let (mut cluster, gateway) = with_disks(0, Tuning::default());
        let (position, node) = (cluster.position(gateway), paddock_types::NodeId::of(&revoked[5..]));
        push_next(&mut cluster, gateway, Event::Supersede { node, serial: 2 }, &[]);
        assert_eq!(cluster.position(gateway) > position, is_installed);
        assert_eq!(state(&cluster, gateway).is_revoked(revoked, 1), is_installed);
    }
}

#[test]
fn a_gateway_hears_that_another_is_revoked() {
    let (mut cluster, gateway) = with_disks(0, Tuning::default());
    let revoke = Command::Revoke { subject: "gateway/thief".into(), through: 1 };
    cluster.order(0, Event::command(revoke, cluster.newest.position()), seconds(1)).unwrap();
    cluster.wait(millis(10), "it knows", |cluster| state(cluster, gateway).is_revoked("gateway/thief", 1));
}

#[test]
fn a_gateway_gets_no_entries_and_no_snapshot() {
    let (mut cluster, gateway) = with_disks(3, Tuning::default());
    let (peer, after) = (cluster.process(gateway).peer, Position(1));
    let chunk = Request::SnapshotChunk { position: Position(0), offset: 0 };
    for request in [Request::Fetch { after, subscribe: true }, Request::Pull { after }, chunk] {
        cluster.tell(0, |process, now| {
            process.control.receive(now, peer, request.into());
            assert!(process.control.poll(now).is_none());
        });
    }
}

/// Asks each node for 2,000 disks, as if it had none of them yet.
fn ask_for_everything(cluster: &mut Cluster) {
    let subjects = Vec::from_iter((0..2000).map(|disk| name(&format!("d{disk}"))));
    let greedy = Request::Excerpt(Box::new(ExcerptRequest { subjects, ..ExcerptRequest::default() }));
    let thief = Peer::Gateway(GatewayId::of("thief"));
    for node in 0..3 {
        cluster.tell(node, |process, now| process.control.receive(now, thief, greedy.clone().into()));
    }
}

#[test]
fn a_gateway_that_keeps_asking_for_everything_gets_a_bounded_share_and_delays_no_other() {
    let (mut cluster, honest) = with_disks(2000, Tuning::default());
    let flood = |cluster: &mut Cluster| (0..200).for_each(|_| ask_for_everything(cluster));
    flood(&mut cluster);
    assert_eq!(bytes_sent(&mut cluster, flood), 0);
    hold(&mut cluster, honest, &name("d1"));
}

#[test]
fn a_gateway_that_keeps_asking_for_everything_takes_under_a_twentieth_of_a_control_thread() {
    /// About what it takes a node to encode and send a byte.
    const TIME_PER_BYTE: Duration = Duration::from_nanos(13);
    let (mut cluster, _) = with_disks(2000, Tuning::default());
    (0..200).for_each(|_| ask_for_everything(&mut cluster));

    let bytes = bytes_sent(&mut cluster, |cluster| {
        for _ in 0..20 {
            ask_for_everything(cluster);
            cluster.run_for(millis(5));
        }
    });

    let busy = TIME_PER_BYTE * u32::try_from(bytes / 3).unwrap();
    expect_failure("it takes", || assert!(busy < millis(5), "it takes {busy:?} of 100 ms"));
}

#[test]
fn a_stream_of_new_names_does_not_keep_a_gateway_asking_a_voter_that_hangs() {
    for hung in 0..3 {
        let (mut cluster, gateway) = with_disks(10, Tuning::default());
        cluster.pause([hung]);
        for disk in 0..10 {
            cluster.tell(gateway, |process, now| process.control.hold(now, name(&format!("d{disk}"))));
            cluster.run_for(millis(20));
        }
        let covered = state(&cluster, gateway).disks().count();
        assert!(covered >= 7, "only {covered} of the names are covered while n{hung} hangs");
    }
}

/// A named reader stays revoked for good, and each night's snapshot has another name.
#[test]
fn no_part_grows_with_the_readers_that_another_host_loses_each_night() {
    let (mut cluster, gateway) = with_disks(1, Tuning::default());
    let disk = cluster.newest.disk_named("d0").unwrap().id;
    let by = GatewayProcess { gateway: GatewayId::of("backup"), session: Session(u64::MAX) };
    let order_all = |cluster: &mut Cluster, names: &[String], event: &dyn Fn(&State, String) -> Event| {
        let events = Vec::from_iter(names.iter().map(|name| event(&cluster.newest, name.clone())));
        cluster
            .tell(0, |process, now| events.into_iter().for_each(|it| _ = process.control.propose(now, it)));
        cluster.run_for(millis(100));
    };
    for nights in Vec::from_iter((0..40).map(|night| format!("night-{night}"))).chunks(10) {
        order_all(&mut cluster, nights, &|state, name| {
            Event::command(Command::Snapshot { disk, name }, state.position())
        });
        order_all(&mut cluster, nights, &|state, name| {
            let export = format!("d0@{name}");
            let ExportStatus { snapshot, version: replaces, .. } =
                state.export_status(&export, by.gateway).unwrap();
            let step = |key| KeyStep {
                key: Key::named([key; 16]),
                step: Step::Connect,
                bases: Vec::new(),
                runs_guest: false,
                origin: paddock_membership::Origin::Unknown,
                parting: None,
            };
            let steps = (0..64).map(step).collect();
            OwnerEvent::Report(KeyReport {
                disk,
                snapshot,
                by,
                replaces,
                serial: 1,
                steps,
                is_unwritten: false,
            })
            .into()
        });
        order_all(&mut cluster, nights, &|state, name| {
            Event::command(Command::RemoveSnapshot { disk, name }, state.position())
        });
    }
    let mut cutter = Cutter::new(&cluster.newest);
    let cut = cutter.cut(GatewayId::of("owner"), &[name("d0")]).0.unwrap();
    let largest = cut.parts().map(|(_, bytes)| bytes.len()).max().unwrap();
    assert!(largest < 4096, "a part of {largest} bytes would outgrow a message in time");
    hold(&mut cluster, gateway, &name("d0"));
    assert_eq!(state(&cluster, gateway).owners().revocations("d0@night-0").len(), 64);
}

#[test]
fn a_large_excerpt_is_cut_in_steps_and_comes_whole() {
    let (mut cluster, gateway) = with_disks(100, Tuning::default());
    let subjects = Vec::from_iter((0..ExcerptRequest::MAX_SUBJECTS).map(|disk| name(&format!("d{disk}"))));
    let mut cutter = Cutter::new(&cluster.newest);
    let (cut, work) = cutter.cut(GatewayId::of("greedy"), &subjects);
    assert!(cut.is_none() && work < 4 << 20, "the first step takes {work} bytes of work");

    cluster
        .tell(gateway, |process, now| subjects.iter().for_each(|it| process.control.hold(now, it.clone())));
    (100..110).for_each(|disk| cluster.create_disk(0, &format!("d{disk}")));
    cluster.wait(LEASE, "it has all", |cluster| state(cluster, gateway).disks().count() == 110);
}

/// Orders commands that depend on nothing, many in an entry.
fn order_in_bulk(cluster: &mut Cluster, commands: impl Iterator<Item = Command>) {
    for some in Vec::from_iter(commands).chunks(500) {
        let seen = cluster.newest.position();
        let mut events = Vec::from_iter(some.iter().map(|it| Event::command(it.clone(), seen)));
        let last = events.pop().unwrap();
        cluster
            .tell(0, |process, now| events.into_iter().for_each(|it| _ = process.control.propose(now, it)));
        cluster.order(0, last, seconds(1)).unwrap();
    }
}

#[test]
fn a_gateway_follows_although_one_disk_s_tokens_outgrow_a_message_and_one_more_sends_few_bytes() {
    let (mut cluster, gateway) = with_disks(1, Tuning::default());
    let (host, disk) =
        (GatewayId::of(&cluster.hosts[gateway].name), cluster.newest.disk_named("d0").unwrap().id);
    let token = |number: u32| {
        let mut random = [0; 12];
        random[..4].copy_from_slice(&number.to_le_bytes());
        let (snapshot, label) = (Some(format!("s{}", number % 128)), format!("{number:0256}"));
        Command::CreateToken {
            disk,
            token: Box::new(NewToken { snapshot, host, role: Role::Reader, label, random }),
        }
    };
    cluster.kill([gateway]);
    for number in 0..128 {
        order_in_bulk(&mut cluster, [Command::Snapshot { disk, name: format!("s{number}") }].into_iter());
    }
    order_in_bulk(&mut cluster, (1..8000).map(token));
    let has_tokens = |cluster: &Cluster, count| {
        cluster.process(gateway).control.view().is_some_and(|view| view.tokens_at(host).count() == count)
    };

    cluster.start([gateway]);
    cluster.wait(LEASE, "it has all", |cluster| has_tokens(cluster, 7999));
    cluster.run_for(LEASE);
    let sent = bytes_sent(&mut cluster, |cluster| {
        order_in_bulk(cluster, [token(0)].into_iter());
        cluster.wait(LEASE, "it has the last", |cluster| has_tokens(cluster, 8000));
    });

    assert!(sent < 1 << 20, "{sent} bytes were sent for one token");
}

#[test]
fn a_gateway_follows_although_the_revocations_outgrow_a_message() {
    let (mut cluster, gateway) = with_disks(0, Tuning::default());
    cluster.kill([gateway]);
    let revoke = |number| Command::RevokeAll { subject: format!("admin/{number:0128}"), clock: 1 };
    order_in_bulk(&mut cluster, (0..8000).map(revoke));

    cluster.start([gateway]);

    cluster.wait(LEASE, "it has all", |cluster| {
        cluster.process(gateway).control.view().is_some_and(|view| view.revoked().count() == 8000)
    });
}

/// Whether a gateway gets its excerpt, if it starts on a host whose clients have so many disks.
fn is_fed_with(disks: usize) -> bool {
    let (mut cluster, gateway) = with_disks(0, Tuning::default());
    let host = GatewayId::of(&cluster.hosts[gateway].name);
    let by = GatewayProcess { gateway: host, session: cluster.newest.gateway(host).unwrap().session };
    cluster.kill([gateway]);
    for first in (0..disks).step_by(1000) {
        let new =
            Vec::from_iter((first..first + 1000).map(|disk| NewDisk::new(&format!("d{disk}"), 1 << 20)));
        let creations = Event::command(Command::CreateDisks(new.clone()), cluster.newest.position());
        cluster.order(0, creations, seconds(1)).unwrap();
        let mut openings = Vec::from_iter(new.iter().map(|it| opening(&cluster.newest, by, &it.name)));
        let last = openings.pop().unwrap();
        cluster
            .tell(0, |process, now| openings.into_iter().for_each(|it| _ = process.control.propose(now, it)));
        cluster.order(0, last, seconds(1)).unwrap();
    }
    cluster.start([gateway]);
    cluster.run_for(LEASE);
    cluster.process(gateway).control.view().is_some_and(|view| view.disks().count() == disks)
}

fn opening(state: &State, by: GatewayProcess, name: &str) -> Event {
    let ExportStatus { snapshot, version: replaces, .. } = state.export_status(name, by.gateway).unwrap();
    let disk = state.disk_named(name).unwrap().id;
    let steps = vec![KeyStep::new(Key::named([1; 16]), Step::Connect, Vec::new())];
    OwnerEvent::Report(KeyReport { disk, snapshot, by, replaces, serial: 1, steps, is_unwritten: false })
        .into()
}

#[test]
fn a_gateway_with_seventy_thousand_disks_gets_its_excerpt() {
    assert!(is_fed_with(70_000));
}

#[test]
fn a_node_serves_the_gateways_that_it_knows_before_new_ones() {
    let (mut cluster, _) = with_disks(100, Tuning::default());
    let subjects = Vec::from_iter((0..100).map(|disk| name(&format!("d{disk}"))));
    let request = Request::Excerpt(Box::new(ExcerptRequest { subjects, ..ExcerptRequest::default() }));
    let first_served = |cluster: &mut Cluster, askers: &[Peer]| {
        cluster.tell(0, |process, now| {
            askers.iter().for_each(|&it| process.control.receive(now, it, request.clone().into()));
            std::iter::from_fn(|| process.control.poll(now)).find_map(|output| match output {
                Output::Send { to: to @ Peer::Gateway(_), .. } => Some(to),
                _ => None,
            })
        })
    };
    let askers = Vec::from_iter((0..20).map(|number| Peer::Gateway(GatewayId::of(&format!("hv-{number}")))));
    cluster.run_for(seconds(2));
    first_served(&mut cluster, &askers[19..]);
    cluster.run_for(seconds(1));

    assert_eq!(first_served(&mut cluster, &askers), Some(askers[19]));
}

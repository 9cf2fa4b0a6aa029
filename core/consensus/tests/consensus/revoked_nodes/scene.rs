//! A cluster in which a revoked node can lie to a voter, and the lies.

use std::sync::Arc;

use paddock_consensus::Message;
use paddock_learner::applied::Snapshot;
use paddock_learner::message::{Newcomers, RaftKind, RaftMessage, SnapshotChunk, Statement, Testimony};
use paddock_membership::{Entry, Proposal, ProposalId, VoterBoot};
use paddock_types::{Peer, Position};

use super::LAST_BOOT;
use crate::cluster::{Cluster, creation};
use crate::{LEASE, seconds};

/// Three voters, of which one is cut off, and one more node.
pub(super) struct Scene {
    pub(super) cluster: Cluster,
    pub(super) behind: usize,
    pub(super) informed: [usize; 2],
    pub(super) liar: usize,
    /// The true boot of the liar's first host.
    pub(super) boot: VoterBoot,
}

impl Scene {
    pub(super) fn before_revocation() -> Self {
        Self::in_cluster(Cluster::of(4, 3))
    }

    pub(super) fn in_cluster(mut cluster: Cluster) -> Self {
        cluster.run_for(seconds(1));
        let voters = cluster.voters();
        let (behind, liar) = (voters[1], cluster.all().find(|host| !voters.contains(host)).unwrap());
        let boot = cluster.newest.member(cluster.id(liar)).unwrap().voter_boot.0;
        cluster.cut_off(&[behind]);
        Self { cluster, behind, informed: [voters[0], voters[2]], liar, boot }
    }

    /// Another host has replaced the liar.
    pub(super) fn after_revocation() -> Self {
        let mut scene = Self::before_revocation();
        scene.revoke();
        scene
    }

    /// The same, and nothing more is being ordered.
    pub(super) fn ready_for_forgery() -> Self {
        let mut scene = Self::after_revocation();
        scene.cluster.run_for(seconds(1));
        scene.cluster.may_fork = true;
        scene
    }

    pub(super) fn revoke(&mut self) {
        let Self { cluster, liar, .. } = self;
        cluster.power_off([*liar]);
        cluster.hosts[*liar].serial = 2;
        cluster.start([*liar]);
        let subject = format!("node/n{liar}");
        cluster.wait(LEASE, "its first host is revoked", |cluster| cluster.newest.is_revoked(&subject, 1));
    }

    pub(super) fn lie(&mut self, lie: Statement) {
        let from = Peer::Node(self.cluster.id(self.liar));
        let mut message = Message::from(lie);
        message.link_serial = Some(1);
        self.cluster.tell(self.behind, |process, now| process.control.receive(now, from, message));
    }

    pub(super) fn accuse_the_others(&mut self) {
        let others = self.informed.into_iter().filter(|&host| host != self.liar);
        let revoked = others.map(|host| (self.cluster.id(host), u64::MAX)).collect();
        let (asked, voters) = (self.cluster.now, vec!["nowhere".into()]);
        self.lie(Statement::Testimony(Testimony { asked, has_lease: true, revoked, voters }));
    }

    pub(super) fn missed_entries(&self) -> Vec<Arc<Entry>> {
        self.cluster.newest.entries_after(self.cluster.position(self.behind))
    }

    /// The false entry has the id that the next true one would have.
    pub(super) fn truth_and_a_lie(&self) -> Vec<Arc<Entry>> {
        let mut entries = self.missed_entries();
        let last = &entries[entries.len() - 1];
        entries.push(forged_entry(last.position.next(), last.term));
        entries
    }

    /// Empties the revocation and the true entries after it, which would revoke the liar too. Returns the revocation.
    pub(super) fn hide_revocation(&self, entries: &mut [Arc<Entry>]) -> Arc<Entry> {
        let hidden = self.cluster.newest.last_revocation()..=self.cluster.newest.position();
        let revocation = entries.iter().find(|entry| entry.position == *hidden.start()).unwrap().clone();
        for entry in entries.iter_mut().filter(|entry| hidden.contains(&entry.position)) {
            Arc::make_mut(entry).proposals.clear();
        }
        revocation
    }

    /// A leader's message that calls them all committed.
    pub(super) fn append_of(&self, entries: Vec<Arc<Entry>>) -> RaftMessage {
        let (previous, last) = (self.last_entry(), entries[entries.len() - 1].clone());
        RaftMessage {
            index: previous.position.0,
            log_term: previous.term,
            commit: last.position.0,
            entries,
            ..raft(RaftKind::Append, last.term + 1)
        }
    }

    pub(super) fn append(&mut self, entries: Vec<Arc<Entry>>) {
        let message = self.append_of(entries);
        self.lie(Statement::Raft { message, boot: self.boot, newcomers: Newcomers::new() });
    }

    /// The snapshot that the entries would lead to.
    pub(super) fn give_snapshot(&mut self, entries: &[Arc<Entry>]) {
        let mut state = self.cluster.process(self.behind).control.view().unwrap().state().clone();
        for entry in entries {
            state.apply(entry);
        }
        let (position, term) = (state.position(), entries[entries.len() - 1].term);
        let bytes = Snapshot { state, term, ..Snapshot::blank() }.to_wire().into();
        self.lie(Statement::Compacted { head: position });
        self.lie(Statement::SnapshotChunk(SnapshotChunk { position, offset: 0, bytes, is_last: true }));
    }

    pub(super) fn is_misled(&self, host: usize) -> bool {
        let view = self.cluster.hosts[host].process.as_ref().and_then(|process| process.control.view());
        view.is_some_and(|view| view.disk_named("forged").is_some())
    }

    pub(super) fn misled(&self) -> Vec<usize> {
        self.cluster.all().filter(|&host| self.is_misled(host)).collect()
    }

    pub(super) fn last_boots(&self, hosts: impl IntoIterator<Item = usize>) -> Newcomers {
        hosts.into_iter().map(|host| (self.cluster.id(host), LAST_BOOT)).collect()
    }

    /// The last that the voter which is behind has installed.
    pub(super) fn last_entry(&self) -> Arc<Entry> {
        let view = self.cluster.process(self.behind).control.view().unwrap();
        view.entries_after(Position(view.position().0 - 1))[0].clone()
    }

    pub(super) fn forged_entries(&self) -> Statement {
        let last = self.last_entry();
        let head = last.position.next();
        Statement::Entries { entries: vec![forged_entry(head, last.term)], head }
    }
}

pub(super) fn entries(entries: Vec<Arc<Entry>>) -> Statement {
    Statement::Entries { head: entries[entries.len() - 1].position, entries }
}

pub(super) fn forged_entry(position: Position, term: u64) -> Arc<Entry> {
    Arc::new(Entry {
        position,
        term,
        proposals: vec![Proposal { id: ProposalId(7), event: creation("forged") }],
    })
}

pub(super) fn raft(kind: RaftKind, term: u64) -> RaftMessage {
    RaftMessage {
        kind,
        term,
        log_term: 0,
        index: 0,
        commit: 0,
        commit_term: 0,
        reject: false,
        reject_hint: 0,
        is_leadership_transfer: false,
        entries: Vec::new(),
    }
}

//! A voter is given a false state, and then the true revocation of the liar. So its record of that is true.

use std::sync::Arc;

use paddock_consensus::Exit;
use paddock_membership::{Format, Proposal, ProposalId, Subject};
use paddock_types::Position;

use super::scene::{Scene, entries, forged_entry};
use crate::cluster::{Cluster, creation};
use crate::{LEASE, seconds};

#[derive(Clone, Copy, Debug)]
enum Lie {
    EarlierEntry,
    Snapshot,
    EventInTheSameEntry,
}

const LIES: [Lie; 3] = [Lie::EarlierEntry, Lie::Snapshot, Lie::EventInTheSameEntry];

#[test]
fn a_voter_that_was_misled_before_the_revocation_is_stopped() {
    for lie in LIES {
        let mut scene = Scene::before_revocation();
        scene.revoke_and_mislead(lie);

        scene.cluster.cuts.clear();
        scene.cluster.run_for(LEASE);

        assert_eq!(scene.cluster.hosts[scene.behind].exit, Some(Exit::Forked), "{lie:?}");
        assert_eq!(scene.misled(), []);
        scene.cluster.create_disk(scene.informed[0], "later");
    }
}

#[test]
fn a_gateway_that_starts_gets_no_false_state_from_a_voter_that_was_misled_before_the_revocation() {
    for lie in LIES {
        let mut scene = Scene::before_revocation();
        scene.revoke_and_mislead(lie);
        let gateway = scene.cluster.add_gateway();
        scene.leave_alone_with_the_misled_voter(gateway);

        scene.cluster.start([gateway]);
        scene.look_for_the_forged_disk(gateway);

        assert!(!scene.is_misled(gateway), "{lie:?}");
        scene.cluster.cuts.clear();
        scene.cluster.wait(LEASE, "it has a view", |cluster| cluster.position(gateway) > Position(0));
        assert!(!scene.is_misled(gateway), "{lie:?}");
    }
}

#[test]
fn a_gateway_that_runs_gets_no_false_state_from_a_voter_that_was_misled_before_the_revocation() {
    tempt_a_gateway_that_runs(Format::NEWEST);
}

#[test]
fn a_gateway_that_runs_gets_no_false_state_from_such_a_voter_in_format_3() {
    tempt_a_gateway_that_runs(Format::THIRD);
}

fn tempt_a_gateway_that_runs(format: Format) {
    for lie in LIES {
        let mut scene = Scene::in_cluster(Cluster::founded_in(format, 1, 4, 3, Default::default()));
        let gateway = scene.cluster.add_gateway();
        scene.cluster.cuts.extend([(gateway, scene.behind), (scene.behind, gateway)]);
        scene.cluster.start([gateway]);
        scene.cluster.run_for(seconds(1));
        scene.revoke_and_mislead(lie);
        assert_eq!(scene.cluster.position(gateway), scene.cluster.position(scene.behind));
        scene.leave_alone_with_the_misled_voter(gateway);

        scene.look_for_the_forged_disk(gateway);

        assert!(scene.cluster.runs(gateway) && !scene.is_misled(gateway), "{lie:?}");
    }
}

#[test]
fn a_gateway_with_one_contact_finds_a_second_node_to_confirm_its_first_state() {
    let Scene { mut cluster, .. } = Scene::after_revocation();
    cluster.cuts.clear();
    cluster.settle(LEASE);
    cluster.contacts = 1;

    let gateway = cluster.add_gateway();
    cluster.start([gateway]);

    cluster.wait(seconds(1), "it has a view", |cluster| cluster.position(gateway) > Position(0));
}

impl Scene {
    fn revoke_and_mislead(&mut self, lie: Lie) {
        self.cluster.create_disk(self.informed[0], "true");
        let creation_at = self.cluster.newest.position();
        self.revoke();
        let last = self.cluster.all().rfind(|&host| host != self.behind).unwrap();
        self.cluster.wait(LEASE, "any gateway knows", |it| it.position(last) == it.newest.position());
        self.cluster.may_fork = true;
        let revoked_at = self.cluster.newest.last_revocation();
        let (mut earlier, mut later): (Vec<_>, Vec<_>) =
            self.missed_entries().into_iter().partition(|it| it.position < revoked_at);
        if let Lie::EventInTheSameEntry = lie {
            let forged = Proposal { id: ProposalId(7), event: creation("forged") };
            Arc::make_mut(&mut later[0]).proposals.push(forged);
        } else {
            let replaced = earlier.iter_mut().find(|it| it.position == creation_at).unwrap();
            *replaced = forged_entry(replaced.position, replaced.term);
        }
        match lie {
            Lie::Snapshot => self.give_snapshot(&earlier),
            Lie::EarlierEntry | Lie::EventInTheSameEntry => self.lie(entries(earlier)),
        }
        self.lie(entries(later));
        assert!(self.is_misled(self.behind) && self.cluster.position(self.behind) == revoked_at);
    }

    fn leave_alone_with_the_misled_voter(&mut self, gateway: usize) {
        self.cluster.cuts.clear();
        self.cluster.cut_off(&[gateway, self.behind]);
    }

    fn look_for_the_forged_disk(&mut self, gateway: usize) {
        self.cluster.tell(gateway, |process, now| process.control.hold(now, Subject::Name("forged".into())));
        self.cluster.run_for(seconds(2));
    }
}

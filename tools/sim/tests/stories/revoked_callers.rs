//! Commands whose callers are revoked while the commands are on their way.

use paddock_membership::{Caller, Command, Provenance};
use paddock_sim::story::Sim;
use paddock_types::{OBJECT_BYTES, Scope};

use crate::ownership::order;
use crate::{MOMENT, monday};

const SUBJECT: &str = "admin/shop";

/// Format 3 has an event of its own for such a creation, which the simulator's check of callers must see too.
#[test]
fn a_project_s_creation_that_arrives_after_the_revocation_of_its_caller_makes_no_disk() {
    for sim in [Sim::new().in_format_3(), Sim::new()] {
        let (mut cluster, ..) = monday(sim);
        let [early, late] = ["early", "late"].map(|name| {
            let mut command = Command::create_disk(name, OBJECT_BYTES);
            command.default_to_project("shop");
            let scope = Scope { read_only: false, project: Some("shop".into()) };
            let caller = Some(Caller { subject: SUBJECT.into(), serial: 1, basis: 1, scope });
            let from = Provenance { seen: cluster.state().position(), era: None, caller, time: 0 };
            cluster.state().event_for(command, from)
        });
        let node = cluster.nodes()[0];

        cluster.propose_as_node(node, early);
        cluster.run_for(MOMENT);
        order(&mut cluster, Command::Revoke { subject: SUBJECT.into(), through: 1 });
        cluster.propose_as_node(node, late);
        cluster.run_for(MOMENT);

        assert_eq!(["early", "late"].map(|it| cluster.state().disk_named(it).is_some()), [true, false]);
    }
}

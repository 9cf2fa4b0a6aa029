//! A guest that has lost its disk finds no way back to it, and none of its writes lands any more.

use paddock_gateway::{IoError, OpenError};
use paddock_membership::{Command, CopyId, Key, Role};
use paddock_sim::story::{Ending, Sim, Traffic};

use crate::ownership::order;
use crate::{MOMENT, minutes, monday};

#[test]
fn a_guest_resumes_after_a_copy_or_shared_writers_only_if_they_have_written_nothing() {
    for (key, writes) in
        [Key::Copy(CopyId(1)), Key::Shared].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut cluster, old, block) = monday(Sim::new());
        cluster.stop(old.gateway, Ending::Kill);
        cluster.run_for(minutes(3));
        let visitor = cluster.open_showing(key, cluster.gateway(2), "web-1").unwrap();
        if writes {
            cluster.write(visitor, block, "tuesday");
        }
        cluster.close(visitor);
        cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());

        cluster.launch(old.gateway);

        let refusal = cluster.reconnect(old, "web-1").err();
        let barred = OpenError::HostBarred { name: "web-1".into(), host: "g1".into() };
        assert_eq!(refusal, writes.then_some(barred), "after {key:?}");
    }
}

#[test]
fn a_write_that_a_closed_connection_has_left_does_not_land_after_its_token_s_removal() {
    let mut cluster = Sim::new().start();
    let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
    let tokens = [Role::Writer, Role::Reader].map(|role| cluster.issue(gateway, block, role));
    let [writer, reader] = tokens.map(|token| cluster.open_with(token, gateway, "web-1").unwrap());
    cluster.write(writer, block, "monday");
    let stall = cluster.intercept(Traffic::Writes, &[gateway], &cluster.nodes());
    let left = cluster.begin_write(writer, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.begin_closing(writer);

    order(&mut cluster, Command::RemoveToken(tokens[0]));

    cluster.release(stall);
    assert_eq!(cluster.finish(left), Err(IoError::Fenced));
    assert_eq!(cluster.read(reader, block), "monday");
}

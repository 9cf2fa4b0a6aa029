//! Emulated hosts whose packaged gateways belong to a test's cluster.

use std::thread;

use paddock_dev::Options;
use paddock_guest::{Guest, Image};

use crate::rig::{PADDOCK, Rig};

/// Three nodes, each in a zone of its own, and the gateway `g1`.
pub(crate) fn cluster() -> Rig {
    Rig::with(&Options { nodes: 3, ..Options::default() })
}

/// Each host's gateway has the host's name.
pub(crate) fn boot<const N: usize>(
    rig: &Rig,
    image: &Image,
    names: [&str; N],
    memory_mib: u32,
) -> [Guest; N] {
    let mut hosts = names.map(|name| Guest::start(image, &rig.dir().join(name), name, memory_mib));
    let package = paddock_guest::package(PADDOCK.as_ref(), rig.dir());
    thread::scope(|scope| {
        for host in &mut hosts {
            scope.spawn(|| {
                host.await_boot();
                host.join(rig, &package);
            });
        }
    });
    hosts
}

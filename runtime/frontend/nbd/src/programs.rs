//! Tells what sort of program a client of the unix socket is. NBD has no way for a client to say so.

use paddock_client::{ClientIdentity, ClientKind, identity};

use crate::relays::RelayDetector;

/// The programs that are treated differently from the rest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Programs {
    /// The names of those whose processes may write one disk together.
    pub shared_writers: Vec<String>,
    /// Words that occur in the names of those whose process is one virtual machine.
    pub hypervisors: Vec<String>,
}

impl Default for Programs {
    fn default() -> Self {
        Self {
            shared_writers: vec!["fio".to_owned()],
            hypervisors: ["qemu", "kvm", "tapdisk"].map(str::to_owned).into(),
        }
    }
}

impl Programs {
    pub(crate) fn classify(&self, client: ClientIdentity, relays: &mut RelayDetector) -> ClientKind {
        let ClientIdentity::Process { pid, .. } = client else { return ClientKind::Relayed };
        self.kind_of(identity::names_of(client), || relays.has_accepted(pid))
    }

    /// Takes a process's [names](identity::names_of). In case of doubt it is a relay.
    fn kind_of(&self, names: Option<[String; 2]>, has_accepted: impl FnOnce() -> Option<bool>) -> ClientKind {
        let Some(names) = names else { return ClientKind::Relayed };
        if names.iter().any(|name| self.hypervisors.iter().any(|word| name.contains(word))) {
            ClientKind::Hypervisor
        } else if self.shared_writers.contains(&names[0]) {
            ClientKind::SharedWriter
        } else {
            match has_accepted() {
                Some(true) => ClientKind::Proxy,
                Some(false) => ClientKind::Other,
                None => ClientKind::Relayed,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hypervisor_is_recognised_whatever_it_calls_itself_and_a_process_that_cannot_be_seen_is_a_relay() {
        let kind_of = |names: [&str; 2], has_accepted| {
            Programs::default().kind_of(Some(names.map(str::to_owned)), || has_accepted)
        };
        assert_eq!(kind_of(["web-1", "qemu-system-x86_64"], Some(true)), ClientKind::Hypervisor);
        assert_eq!(kind_of(["fio", "kvm"], Some(false)), ClientKind::Hypervisor);
        assert_eq!(Programs::default().kind_of(None, || Some(false)), ClientKind::Relayed);
        assert_eq!(kind_of(["fio", "fio"], Some(false)), ClientKind::SharedWriter);
        assert_eq!(kind_of(["socat", "socat"], Some(true)), ClientKind::Proxy);
        assert_eq!(kind_of(["socat", "socat"], None), ClientKind::Relayed);
        assert_eq!(kind_of(["nbdcopy", "nbdcopy"], Some(false)), ClientKind::Other);
    }
}

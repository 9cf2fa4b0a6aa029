//! Tells what sort of program a client of the unix socket is. NBD has no way for a client to say so.

use paddock_client::ClientKind;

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
    /// Takes a process's [names](paddock_client::identity::names_of). In case of doubt it is a hypervisor, so
    /// that a VM gains nothing by a name that it was given.
    pub(crate) fn kind_of(&self, names: Option<[String; 2]>) -> ClientKind {
        let Some(names) = names else { return ClientKind::Hypervisor };
        if names.iter().any(|name| self.hypervisors.iter().any(|word| name.contains(word))) {
            ClientKind::Hypervisor
        } else if self.shared_writers.contains(&names[0]) {
            ClientKind::SharedWriter
        } else {
            ClientKind::Other
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hypervisor_is_recognised_whatever_it_calls_itself_and_so_is_a_process_that_cannot_be_seen() {
        let kind_of = |names: [&str; 2]| Programs::default().kind_of(Some(names.map(str::to_owned)));
        assert_eq!(kind_of(["web-1", "qemu-system-x86_64"]), ClientKind::Hypervisor);
        assert_eq!(kind_of(["fio", "kvm"]), ClientKind::Hypervisor);
        assert_eq!(Programs::default().kind_of(None), ClientKind::Hypervisor);
        assert_eq!(kind_of(["fio", "fio"]), ClientKind::SharedWriter);
        assert_eq!(kind_of(["socat", "socat"]), ClientKind::Other);
    }
}

//! Lets a cluster's first node find the others after its data folder was emptied or restored.
//!
//! The first node is configured with no contacts, since it had nobody to join. With no log, or one from its first day,
//! it would know nobody to ask. So it saves the voters' addresses outside its data folder as soon as there are several.
//! At later starts it takes these *seed peers* for its contacts.

#[cfg(feature = "node")]
use paddock_learner::{Config, Role};
use paddock_membership::State;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SeedPeers {
    /// The process is a gateway, or has contacts in its configuration.
    NotNeeded,
    Unsaved,
    /// Since this process started. Each start saves them anew, so they follow the voters over time.
    Saved,
}

impl SeedPeers {
    /// Gives a node with no contacts the addresses that it saved, which `load` reads.
    #[cfg(feature = "node")]
    pub(crate) fn restore(config: &mut Config, load: impl FnOnce() -> Vec<String>) -> Self {
        if matches!(config.role, Role::Gateway) || !config.contacts.is_empty() {
            return Self::NotNeeded;
        }
        config.contacts = load();
        Self::Unsaved
    }

    /// The addresses to save, if `state` is the first since the start to show several voters.
    pub(crate) fn take_due(&mut self, state: &State) -> Option<Vec<String>> {
        if *self != Self::Unsaved || state.voters().len() < 2 {
            return None;
        }
        *self = Self::Saved;
        let voters = state.voters().filter_map(|voter| state.member(voter));
        Some(voters.map(|member| member.address.clone()).collect())
    }
}

//! The operator's commands. Like real ones, they may be lost with a node, held up, and repeated at another node.

use std::time::Duration;

use paddock_membership::{Caller, Command, Key, KeyState, Proposal, ProposalId, Provenance};
use paddock_process::ToControl;

use super::{Scheduled, World};
use crate::host::{HostId, Input};
use crate::trace::trace;

/// One command in this many has a copy that comes late. Half of those have no other copy.
const LATE_ONE_IN: u32 = 4;
const MAX_DELAY: Duration = Duration::from_secs(20);

impl World {
    /// Changes the heaviest node's weight by one, up and down in turn. That makes an epoch, and hardly moves a slot.
    pub(crate) fn ask_for_epoch(&mut self) {
        let weights = self.nodes().filter_map(|(_, node)| Some((self.head().member(node)?.weight, node)));
        let (weight, node) = weights.max().expect("a cluster has a member");
        let weight = if weight % 2 == 0 { weight - 1 } else { weight + 1 };
        self.command_anywhere(Command::SetWeight { node, weight });
    }

    /// Proposes an operator's command through a node.
    pub(crate) fn command(&mut self, through: HostId, command: Command) {
        self.order(through, None, command);
    }

    /// Proposes what the admin API does before its first command in a format.
    pub(crate) fn watch_losses(&mut self) {
        if let Some(event) = self.head().missing_rules_of_format_3()
            && let Some(through) = self.any_serving_node()
        {
            self.enqueue(through, Input::propose(event));
        }
    }

    /// Lets a new client of a marked disk in. A copy, and a client that reconnects, must get in without that.
    pub(super) fn acknowledge_loss_for(&mut self, host: HostId, export: &str, key: Key) {
        let Some(status) = self.head().export_status(export, self.host(host).gateway()) else { return };
        let is_new = !key.is_copy() && status.record(key).is_none_or(|it| it.state == KeyState::Idle);
        if self.acknowledges_losses && is_new && status.disk.suspect_since.is_some() {
            self.command_anywhere(Command::AcknowledgeLoss { disk: Some(status.disk.id) });
        }
    }

    /// As [`Self::command_anywhere`], with a credential.
    pub(crate) fn command_as(&mut self, caller: Caller, command: Command) {
        if let Some(through) = self.any_serving_node() {
            self.order(through, Some(caller), command);
        }
    }

    fn order(&mut self, through: HostId, caller: Option<Caller>, command: Command) {
        trace!(self, Events, "the operator asks {} to {command:?}", self.host(through).name);
        let from = Provenance { seen: self.head().position(), era: Some(self.head().era()), caller, time: 0 };
        let event = self.head().event_for(command, from);
        if !self.delays_commands || !self.rng.one_in(LATE_ONE_IN) {
            return self.enqueue(through, Input::propose(event));
        }
        let proposal = Proposal { id: ProposalId(self.rng.bits().into()), event };
        if self.rng.one_in(2) {
            self.submit_command(through, proposal.clone());
        }
        let delay = self.rng.up_to(MAX_DELAY) / self.rng.pick(&[1, 4, 32]);
        self.queue.after(delay, Scheduled::LateCommand(Box::new(proposal)));
    }

    /// As [`Self::command`], through a random running node.
    pub(crate) fn command_anywhere(&mut self, command: Command) {
        if let Some(through) = self.any_serving_node() {
            self.command(through, command);
        }
    }

    pub(super) fn deliver_late(&mut self, proposal: Proposal) {
        if let Some(through) = self.any_serving_node().filter(|_| self.delays_commands) {
            trace!(self, Events, "{} gets a late copy of {:?}", self.host(through).name, proposal.event);
            self.submit_command(through, proposal);
        }
    }

    fn submit_command(&mut self, through: HostId, Proposal { id, event }: Proposal) {
        self.enqueue(through, Input::Control(ToControl::Submit { id, event }));
    }

    fn any_serving_node(&mut self) -> Option<HostId> {
        let nodes =
            Vec::from_iter(self.nodes().map(|(host, _)| host).filter(|&host| self.takes_guests(host)));
        self.rng.any(nodes)
    }
}

//! Applies the events by which a gateway attaches a disk. `attachment.rs` in the parent folder says which may.

use paddock_state_base::{Outcome, require};
use paddock_topology::GatewayProcess;
use paddock_types::{DiskId, Generation};

use super::Change;

impl Change<'_> {
    pub fn attach(&mut self, id: DiskId, to: GatewayProcess, replaces: Generation) -> Outcome {
        let disk = self.disk(id)?;
        require(self.state.may_attach(disk, to))?;
        let completes_migration = self.state.may_switch_over(disk, to);
        self.begin_writing(id, to, replaces)?;
        let disk = self.disk_mut(id);
        // Only its last host's word says that the replicas agree, and that host may have lied.
        disk.unclean |= disk.last_host.replace(to.gateway).is_some_and(|host| host != to.gateway);
        if completes_migration {
            self.complete_migration(id);
        }
        Ok(())
    }

    pub fn attach_in_background(&mut self, id: DiskId, to: GatewayProcess, replaces: Generation) -> Outcome {
        require(self.state.needs_background_attachment(self.disk(id)?))?;
        self.begin_writing(id, to, replaces)
    }

    /// A new generation lets the disk change, so the keys that have lapsed may not resume.
    fn begin_writing(&mut self, id: DiskId, to: GatewayProcess, replaces: Generation) -> Outcome {
        self.catalogue().begin_generation(id, to, replaces)?;
        self.displace_lapsed(id);
        Ok(())
    }
}

//! Passes the conversation with a hypervisor to the next process, between two of its messages.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Instant;

use paddock_client::Guest;
use paddock_succession::{Descriptor, saved};

use super::{Arrival, Control, lock};
use crate::doubt::Doubt;

/// What a predecessor has saved, until the device has a worker.
pub(crate) struct InheritedControl {
    saved: Box<saved::VhostDevice>,
    /// It is made before any worker gets a device, so that none runs ahead of what another's messages will show.
    arrival: Option<Arrival>,
    pub(crate) guest: Arc<Guest>,
}

impl InheritedControl {
    pub(crate) fn new(saved: Box<saved::VhostDevice>, stream: &Arc<UnixStream>) -> Self {
        let guest = Guest::of(saved.hypervisor);
        let arrival = (saved.arrival).map(|has_started_all_devices| Arrival {
            inbox: guest.inboxes.add(stream.clone()),
            has_started_all_devices,
        });
        Self { saved, arrival, guest }
    }
}

impl Control {
    pub(crate) fn save(&self, has_token: bool) -> io::Result<saved::VhostDevice> {
        Ok(saved::VhostDevice {
            socket: Descriptor::copy_of(&self.messages.stream)?,
            back_channel: self.messages.back_channel.as_ref().map(Descriptor::copy_of).transpose()?,
            has_token,
            setup: lock(&self.device).save()?,
            custody: self.custody.save()?,
            is_stopping: self.stopping_since.is_some(),
            has_announced: self.has_announced,
            is_in_doubt: self.doubt.is_some(),
            arrival: self.arrival.as_ref().map(|it| it.has_started_all_devices),
            hypervisor: self.guest.process(),
        })
    }

    pub(crate) fn restore(&mut self, inherited: InheritedControl) -> io::Result<()> {
        let saved = *inherited.saved;
        self.messages.renegotiate(
            self.device.clone(),
            saved.setup.features,
            saved.setup.protocol_features,
        )?;
        self.messages.back_channel = saved.back_channel.map(Descriptor::open);
        lock(&self.device).restore(saved.setup)?;
        self.custody.restore(saved.custody);
        self.stopping_since = saved.is_stopping.then(Instant::now);
        (self.has_announced, self.arrival) = (saved.has_announced, inherited.arrival);
        self.doubt = saved.is_in_doubt.then(Doubt::default);
        Ok(())
    }
}

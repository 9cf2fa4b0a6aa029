//! What a process offers beside its store and its vote. It goes on without any of these that it cannot provide.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    NbdSocket,
    NbdPort,
    Vhost,
    Nvme,
    Metrics,
    Authority,
}

/// A bit for each [`Service`], in their order. Bits of a later release are ignored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Services(u32);

impl Service {
    pub const ALL: [Self; 6] =
        [Self::NbdSocket, Self::NbdPort, Self::Vhost, Self::Nvme, Self::Metrics, Self::Authority];

    /// The key of the configuration file that asks for it.
    pub fn key(self) -> &'static str {
        match self {
            Self::NbdSocket => "socket",
            Self::NbdPort => "listen",
            Self::Vhost => "vhost_folder",
            Self::Nvme => "nvme",
            Self::Metrics => "metrics",
            Self::Authority => "authority",
        }
    }

    fn bit(self) -> u32 {
        1 << self as u32
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.key())
    }
}

impl Services {
    pub fn contains(self, service: Service) -> bool {
        self.0 & service.bit() != 0
    }

    pub fn iter(self) -> impl Iterator<Item = Service> {
        Service::ALL.into_iter().filter(move |&service| self.contains(service))
    }
}

impl FromIterator<Service> for Services {
    fn from_iter<I: IntoIterator<Item = Service>>(services: I) -> Self {
        Self(services.into_iter().fold(0, |bits, service| bits | service.bit()))
    }
}

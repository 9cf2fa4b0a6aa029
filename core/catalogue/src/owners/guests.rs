//! What a token's clients have done to the guests that may have been saved with it.
//!
//! A hypervisor does not say which saved state it loads. So a token lets a loaded guest in only while *every* state that
//! was saved at the end of one of its hypervisors fits the disk. `tools/model/src/saved_guests.rs` checks this rule.

use serde::{Deserialize, Serialize};

use crate::{Attachment, LatestClient, Origin};

/// The default takes a token from before format 5 for one that has had only its latest client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestHistory {
    earlier: Guests,
    latest: Conduct,
}

/// The guests that some clients may have left behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Guests {
    #[default]
    None,
    Fitting,
    /// The disk may have changed since one of them was saved.
    Outdated,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Conduct {
    /// It may have written, and has closed in good order.
    #[default]
    Closed,
    /// It has no connection, and has never written.
    Unwritten,
    /// It had not written before its present connection.
    Connected,
    /// It may have written, and has not closed in good order since.
    Written,
}

/// What a gateway has seen of a client whose last connection has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parting {
    /// It has not written since the state last had it without a connection.
    pub is_unwritten: bool,
    /// It has closed as a hypervisor does that has saved its guest, and not as one that is killed.
    pub is_in_order: bool,
}

impl GuestHistory {
    /// For the destination of a guest that takes its token along.
    pub fn after_migration(self) -> Self {
        Self { latest: Conduct::Written, ..self }
    }

    pub fn part(&mut self, parting: Parting) {
        self.latest = match self.latest {
            Conduct::Connected if parting.is_unwritten => Conduct::Unwritten,
            _ if parting.is_in_order => Conduct::Closed,
            _ => Conduct::Written,
        };
    }
}

impl Attachment {
    /// Call this before the record takes in a connection.
    pub fn note_connection(&mut self, reconnects: bool) {
        self.guests = match self.guests.latest {
            _ if !reconnects => GuestHistory { earlier: self.guests_left(), latest: Conduct::Connected },
            Conduct::Unwritten | Conduct::Connected => {
                GuestHistory { latest: Conduct::Connected, ..self.guests }
            }
            Conduct::Closed | Conduct::Written => GuestHistory { latest: Conduct::Written, ..self.guests },
        };
    }

    /// Whether the disk fits whichever guest was saved with this token, and its latest client has run one.
    pub fn fits_saved_guests(&self) -> bool {
        self.latest_client == LatestClient::Hypervisor && self.guests_left() == Guests::Fitting
    }

    /// The same for a client that is connected, and has not written since it connected.
    pub fn fits_saved_guests_without_a_write(&self) -> bool {
        let mut parted = self.clone();
        parted.guests.part(Parting { is_unwritten: true, is_in_order: false });
        parted.fits_saved_guests()
    }

    /// Whether the latest client was a hypervisor that may have saved a guest at its end.
    pub fn has_left_a_guest(&self) -> bool {
        self.latest_client == LatestClient::Hypervisor
            && matches!(self.guests.latest, Conduct::Closed | Conduct::Unwritten)
    }

    pub fn may_have_written(&self) -> bool {
        self.latest_client != LatestClient::Unknown && self.guests.latest != Conduct::Unwritten
    }

    /// Those of all its clients, the latest included.
    fn guests_left(&self) -> Guests {
        // Only an unseen client has an origin.
        let may_run_guest = self.latest_client == LatestClient::Hypervisor || self.origin != Origin::Unknown;
        match (self.guests.earlier, self.guests.latest) {
            (Guests::None, _) if !may_run_guest => Guests::None,
            (Guests::None, Conduct::Closed) | (Guests::None | Guests::Fitting, Conduct::Unwritten) => {
                Guests::Fitting
            }
            _ => Guests::Outdated,
        }
    }
}

//! A model of the rule by which a token lets a saved guest in: one disk, one token, and one client after another.
//!
//! The gateway cannot see which state a hypervisor loads. The promise is that whichever it is, nobody has changed the disk
//! since it was saved. The operator may load any state any number of times, and boot or copy with the token in between.
//! Its one duty is not to load a state from the middle of a process that has gone on to end in good order.

use clap::ValueEnum;

use crate::search::visit_all;

/// Breaks one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Flaw {
    /// Only the latest client counts, as in format 4.
    ForgetsEarlierClients,
    /// A hypervisor that has not written counts as none, although it may have saved a guest.
    CountsOnlyWriters,
    /// A hypervisor that is killed counts like one that quits.
    NeedsNoGoodbye,
    /// A gateway that has restarted says that a client has not written, if it has seen no write itself.
    RestartForgetsWrites,
    /// A reconnection makes the state forget that the client has written.
    ReconnectionForgetsWrites,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Earlier {
    #[default]
    NoGuest,
    Fitting,
    Outdated,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Conduct {
    #[default]
    Closed,
    Unwritten,
    Connected,
    Written,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Client {
    is_connected: bool,
    /// What the gateway's process knows.
    has_written: bool,
    /// A state has been saved in the middle of its run.
    has_gone_on: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    earlier: Earlier,
    latest: Conduct,
    is_hypervisor: bool,
    client: Option<Client>,
    has_fitting_state: bool,
    has_stale_state: bool,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Boot,
    Copy,
    Load,
    Write,
    SaveAndQuit,
    SaveAndGoOn,
    Quit,
    Kill,
    LoseConnection,
    RestartGateway,
    Reconnect,
}

/// Returns how many states there are, or else the fewest steps after which a stale guest is loaded.
pub fn explore(flaw: Option<Flaw>) -> Result<usize, String> {
    use Step::*;
    let steps = [
        Boot,
        Copy,
        Load,
        Write,
        SaveAndQuit,
        SaveAndGoOn,
        Quit,
        Kill,
        LoseConnection,
        RestartGateway,
        Reconnect,
    ];
    visit_all(World::default(), |_| steps.to_vec(), |world, step| world.take(step, flaw))
}

impl World {
    fn take(&mut self, step: Step, flaw: Option<Flaw>) -> Option<bool> {
        let connected = self.client.filter(|it| it.is_connected);
        match step {
            Step::Boot | Step::Copy => self.begin(matches!(step, Step::Boot), flaw)?,
            Step::Load => {
                (self.is_hypervisor && self.left_behind(flaw) == Earlier::Fitting).then_some(())?;
                self.begin(true, flaw)?;
                return Some(!self.has_stale_state);
            }
            Step::Write => {
                self.client = Some(Client { has_written: true, ..connected? });
                self.has_stale_state |= std::mem::take(&mut self.has_fitting_state);
            }
            Step::SaveAndGoOn => {
                self.client =
                    Some(Client { has_gone_on: true, ..self.client.filter(|_| self.is_hypervisor)? });
                self.has_fitting_state = true;
            }
            Step::SaveAndQuit | Step::Quit => {
                self.client.filter(|it| !it.has_gone_on)?;
                self.has_fitting_state |= matches!(step, Step::SaveAndQuit) && self.is_hypervisor;
                self.part(true);
                self.client = None;
            }
            Step::Kill => {
                self.client?;
                self.part(flaw == Some(Flaw::NeedsNoGoodbye));
                self.client = None;
            }
            Step::LoseConnection => {
                self.part(false);
                // The gateway keeps nothing of a client that the state has on record.
                self.client = Some(Client { is_connected: false, has_written: false, ..connected? });
            }
            Step::RestartGateway => {
                let has_written = flaw != Some(Flaw::RestartForgetsWrites);
                self.client = Some(Client { is_connected: false, has_written, ..connected? });
            }
            Step::Reconnect => {
                self.client =
                    Some(Client { is_connected: true, ..self.client.filter(|it| !it.is_connected)? });
                let is_unwritten = matches!(self.latest, Conduct::Unwritten | Conduct::Connected)
                    || flaw == Some(Flaw::ReconnectionForgetsWrites);
                self.latest = if is_unwritten { Conduct::Connected } else { Conduct::Written };
            }
        }
        Some(true)
    }

    fn begin(&mut self, is_hypervisor: bool, flaw: Option<Flaw>) -> Option<()> {
        self.client.is_none().then_some(())?;
        self.earlier =
            if flaw == Some(Flaw::ForgetsEarlierClients) { Earlier::NoGuest } else { self.left_behind(flaw) };
        (self.latest, self.is_hypervisor) = (Conduct::Connected, is_hypervisor);
        self.client = Some(Client { is_connected: true, has_written: false, has_gone_on: false });
        Some(())
    }

    /// The gateway reports how a connection has ended, if it has one.
    fn part(&mut self, is_in_order: bool) {
        let Some(client) = self.client.filter(|it| it.is_connected) else { return };
        self.latest = match self.latest {
            Conduct::Connected if !client.has_written => Conduct::Unwritten,
            _ if is_in_order => Conduct::Closed,
            _ => Conduct::Written,
        };
    }

    fn left_behind(&self, flaw: Option<Flaw>) -> Earlier {
        let is_unwritten = self.latest == Conduct::Unwritten;
        let has_guest = self.is_hypervisor && !(is_unwritten && flaw == Some(Flaw::CountsOnlyWriters));
        match self.earlier {
            Earlier::NoGuest if !has_guest => Earlier::NoGuest,
            Earlier::NoGuest if is_unwritten || self.latest == Conduct::Closed => Earlier::Fitting,
            Earlier::Fitting if is_unwritten => Earlier::Fitting,
            _ => Earlier::Outdated,
        }
    }
}

//! A model of the five rules in `docs/ownership.md`: one disk, two hosts, and hypervisors that their gateways can see.
//!
//! It visits every state that three processes can reach. Each step is one entry of the log, or one act of a guest. The
//! promise is that no request succeeds for a guest whose disk somebody else has changed since its last one.
//!
//! The operator makes every mistake but those that are the orchestrator's duty: it boots no VM with a saved one's token,
//! saves neither side of a migration, and resumes a source only once its migration is over.

use std::collections::{BTreeSet, VecDeque};

use clap::ValueEnum;

/// With four there are 12.7 million states, which take four minutes.
const PROCESSES: usize = 3;
const HOSTS: [u8; 2] = [0, 1];
const MAX_TOKENS: u8 = 2;

/// Breaks one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Flaw {
    /// A token or a name works for a second process beside its first.
    AnyProcessWithTheToken,
    /// A gateway's restart makes the state forget which process uses a token.
    RestartForgetsTheProcess,
    /// A process that closes is forgotten, although it has lost a connection and may come back on that.
    CloseForgetsAnyProcess,
    /// A writer whose disk is taken after the hold is not put on the list of losses.
    HoldForgetsTheWriter,
    /// The source of a migration is not put on that list if its token or name moves.
    SourceIsNotLost,
    /// `readmit` takes a host's processes off that list.
    ReadmissionForgets,
    /// A loaded guest gets a free disk by its plain name.
    PlainNameRestores,
    /// A loaded guest gets a free disk by the name that it ran with.
    NameRestores,
    /// A loaded guest gets the disk with a token that no guest has used.
    FreshTokenRestores,
    /// A migration begins beside a process that has lost the disk.
    LostGuestMigrates,
    /// The token of a source that has ended works for a new process, beside a standby with another token.
    SourceStartsAgain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Plain,
    /// There is one name, which the operator may give to any VM.
    Name,
    Token(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    host: u8,
    pass: Pass,
    /// `None` for a token without a client.
    user: Option<usize>,
    is_used: bool,
    has_expired: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Guest {
    /// Somebody else has changed the disk since its last request.
    is_stale: bool,
    /// A migration has left two of it.
    has_twin: bool,
    is_paused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Process {
    host: u8,
    pass: Pass,
    /// `None` while it awaits a migration.
    guest: Option<Guest>,
    is_connected: bool,
    has_lost_connection: bool,
    is_lost: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    writer: Option<Record>,
    standby: Option<Record>,
    /// The process whose guest the operator means to migrate, and where to.
    migration: Option<(usize, u8)>,
    tokens_issued: u8,
    is_name_lost: bool,
    /// `None` once it has ended.
    processes: Vec<Option<Process>>,
    saved: Option<(Pass, Guest)>,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Boot(u8, Pass),
    Restore(u8, Pass),
    AwaitGuest(Pass),
    Reconnect(usize),
    Write(usize),
    Close(usize),
    End(usize),
    Save(usize),
    Migrate(usize, u8),
    MoveGuest,
    Cancel,
    RestartGateway(u8),
    HoldEnds,
    Issue(u8),
    TakeOver,
    RollBack,
    Readmit(u8),
}

/// Returns how many states there are, or else the fewest steps after which a stale guest writes.
pub fn explore(flaw: Option<Flaw>) -> Result<usize, String> {
    let mut seen = BTreeSet::from([World::default()]);
    let mut due = VecDeque::from([(World::default(), Vec::new())]);
    while let Some((world, trail)) = due.pop_front() {
        for step in world.steps() {
            let mut next = Run { world: world.clone(), flaw, has_stale_write: false };
            if next.take(step).is_none() {
                continue;
            }
            let trail = || [trail.as_slice(), &[step]].concat();
            if next.has_stale_write {
                return Err(format!("{:?}", trail()));
            }
            if seen.insert(next.world.clone()) {
                due.push_back((next.world, trail()));
            }
        }
    }
    Ok(seen.len())
}

impl World {
    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let mut steps = vec![MoveGuest, Cancel, HoldEnds, TakeOver, RollBack];
        let passes = [Pass::Plain, Pass::Name].into_iter().chain((0..self.tokens_issued).map(Pass::Token));
        for pass in passes.filter(|_| self.processes.len() < PROCESSES) {
            steps.push(AwaitGuest(pass));
            steps.extend(HOSTS.into_iter().flat_map(|host| [Boot(host, pass), Restore(host, pass)]));
        }
        steps.extend(HOSTS.into_iter().flat_map(|host| [RestartGateway(host), Issue(host), Readmit(host)]));
        for id in 0..self.processes.len() {
            steps.extend([Reconnect(id), Write(id), Close(id), End(id), Save(id)]);
            steps.extend(HOSTS.map(|to| Migrate(id, to)));
        }
        steps
    }

    fn guests(&mut self) -> impl Iterator<Item = &mut Guest> {
        let running = self.processes.iter_mut().flatten().filter_map(|it| it.guest.as_mut());
        running.chain(self.saved.as_mut().map(|(_, guest)| guest))
    }
}

struct Run {
    world: World,
    flaw: Option<Flaw>,
    has_stale_write: bool,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// A step that is refused, or that makes no sense, returns `None`.
impl Run {
    fn take(&mut self, step: Step) -> Option<()> {
        match step {
            Step::Boot(host, pass) => {
                require(
                    pass == Pass::Plain
                        || pass == Pass::Name
                        || self.world.saved.is_none_or(|it| it.0 != pass),
                )?;
                // Nothing could tell this VM from the guest that is expected on another host.
                let source = self.world.writer.map(|it| it.host);
                require(self.world.migration.is_none_or(|(_, to)| to != host || Some(to) == source))?;
                self.start(
                    host,
                    pass,
                    Some(Guest { is_stale: false, has_twin: false, is_paused: false }),
                    false,
                )?;
            }
            Step::Restore(host, pass) => {
                let (ran_with, guest) = self.world.saved.take()?;
                let is_fresh = self.world.writer.is_some_and(|it| it.pass == pass && !it.is_used);
                let is_another_s = matches!(pass, Pass::Token(_)) && pass != ran_with && !is_fresh;
                require(!is_another_s && self.world.migration.is_none())?;
                self.start(host, pass, Some(guest), true)?;
            }
            Step::AwaitGuest(pass) => self.start(self.world.migration?.1, pass, None, true)?,
            Step::Reconnect(id) => {
                require(!self.process(id)?.is_connected)?;
                self.open(id, false)?;
            }
            Step::Write(id) => self.write(id)?,
            Step::Close(id) => self.close(id)?,
            Step::End(id) => self.end(id)?,
            Step::Save(id) => {
                let Process { pass, guest, .. } = *self.process(id)?;
                require(self.world.migration.is_none())?;
                self.world.saved = Some((pass, guest.filter(|it| !it.has_twin)?));
                self.end(id)?;
            }
            Step::Migrate(id, to) => self.prepare_migration(id, to)?,
            Step::MoveGuest => self.move_guest()?,
            Step::Cancel => self.end_migration(),
            Step::RestartGateway(host) => self.restart_gateway(host),
            Step::HoldEnds => {
                let writer = self.world.writer.filter(|it| !matches!(it.pass, Pass::Token(_)))?;
                require(!self.process(writer.user?)?.is_connected)?;
                self.world.writer.as_mut()?.has_expired = true;
            }
            Step::Issue(host) => {
                require(self.world.tokens_issued < MAX_TOKENS)?;
                self.make_way()?;
                let pass = Pass::Token(self.world.tokens_issued);
                self.world.writer =
                    Some(Record { host, pass, user: None, is_used: false, has_expired: false });
                self.world.tokens_issued += 1;
            }
            Step::TakeOver => {
                self.end_migration();
                let writer = self.world.writer.take()?;
                self.lose(writer);
            }
            Step::RollBack => {
                self.make_way()?;
                self.world.guests().for_each(|it| it.is_stale = true);
            }
            Step::Readmit(host) => {
                require(self.has(Flaw::ReadmissionForgets))?;
                self.world.processes.iter_mut().flatten().for_each(|it| it.is_lost &= it.host != host);
            }
        }
        Some(())
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn process(&mut self, id: usize) -> Option<&mut Process> {
        self.world.processes[id].as_mut()
    }

    /// A hypervisor that is refused its disk at its start ends.
    fn start(&mut self, host: u8, pass: Pass, guest: Option<Guest>, is_loading: bool) -> Option<()> {
        let new =
            Process { host, pass, guest, is_connected: false, has_lost_connection: false, is_lost: false };
        self.world.processes.push(Some(new));
        self.open(self.world.processes.len() - 1, is_loading)
    }

    fn open(&mut self, id: usize, is_loading: bool) -> Option<()> {
        let Process { host, pass, is_lost, .. } = *self.process(id)?;
        require(!is_lost)?;
        self.process(id)?.is_connected = true;
        let (writer, standby) = (self.world.writer, self.world.standby);
        let new = Record { host, pass, user: Some(id), is_used: true, has_expired: false };
        if standby.is_some_and(|it| it.user == Some(id)) {
            return Some(());
        }
        let own = writer
            .filter(|it| (it.host, it.pass) == (host, pass) && (pass != Pass::Plain || it.user == Some(id)));
        if let Some(own) = own.filter(|it| it.user.is_none_or(|user| user == id)) {
            require(own.user.is_some() || standby.is_none() || self.has(Flaw::SourceStartsAgain))?;
            require(!is_loading || own.is_used || self.has(Flaw::FreshTokenRestores))?;
            self.world.writer = Some(new);
            return Some(());
        }
        if own.is_some() && self.has(Flaw::AnyProcessWithTheToken) {
            return Some(());
        }
        let is_known = match pass {
            Pass::Plain => true,
            Pass::Name => !self.world.is_name_lost,
            Pass::Token(_) => false,
        };
        if let (Some(writer), Some((_, to))) = (writer, self.world.migration)
            && to == host
        {
            require(
                standby.is_none() && (is_known || writer.pass == pass) && (is_loading || writer.host != host),
            )?;
            self.world.standby = Some(new);
            return Some(());
        }
        let restores =
            self.has(if pass == Pass::Name { Flaw::NameRestores } else { Flaw::PlainNameRestores });
        require(is_known && (!is_loading || restores))?;
        self.make_way()?;
        self.world.writer = Some(new);
        Some(())
    }

    /// Refuses while anybody protects the disk.
    fn make_way(&mut self) -> Option<()> {
        require(self.world.standby.is_none() && self.world.writer.is_none_or(|it| it.has_expired))?;
        self.end_migration();
        if let Some(writer) = self.world.writer.take().filter(|_| !self.has(Flaw::HoldForgetsTheWriter)) {
            self.lose(writer);
        }
        Some(())
    }

    fn lose(&mut self, record: Record) {
        self.world.is_name_lost |= record.pass == Pass::Name;
        if let Some(process) = record.user.and_then(|id| self.process(id)) {
            (process.is_lost, process.is_connected) = (true, false);
        }
    }

    fn write(&mut self, id: usize) -> Option<()> {
        let process = *self.process(id)?;
        let guest = process.guest.filter(|it| process.is_connected && !it.is_paused)?;
        if self.world.standby.is_some_and(|it| it.user == Some(id)) {
            let source = self.world.writer?;
            self.complete_migration();
            if self.has(Flaw::SourceIsNotLost) && source.pass == process.pass {
                self.process(source.user?)?.is_connected = false;
            } else {
                self.lose(source);
            }
        }
        self.has_stale_write = guest.is_stale;
        self.world.guests().for_each(|it| it.is_stale = true);
        self.process(id)?.guest = Some(guest);
        Some(())
    }

    /// A process that has lost a connection may have another, which it reconnects later. Any other is done with its guest.
    fn close(&mut self, id: usize) -> Option<()> {
        let process = *self.process(id)?;
        require(process.is_connected && self.world.migration.is_none())?;
        if !process.has_lost_connection {
            return self.end(id);
        }
        self.process(id)?.is_connected = false;
        if self.has(Flaw::CloseForgetsAnyProcess) {
            self.release(id);
        } else if !matches!(process.pass, Pass::Token(_)) {
            self.world.writer.as_mut()?.has_expired = true;
        }
        Some(())
    }

    fn end(&mut self, id: usize) -> Option<()> {
        self.world.processes[id].take()?;
        self.release(id);
        Some(())
    }

    fn release(&mut self, id: usize) {
        self.world.standby.take_if(|it| it.user == Some(id));
        let Some(writer) = self.world.writer.filter(|it| it.user == Some(id)) else { return };
        let is_token = matches!(writer.pass, Pass::Token(_));
        if self.world.standby.is_some_and(|it| !is_token || it.pass == writer.pass) {
            self.complete_migration();
        } else {
            if self.world.standby.is_none() {
                self.end_migration();
            }
            self.world.writer = is_token.then_some(Record { user: None, ..writer });
        }
    }

    fn restart_gateway(&mut self, host: u8) {
        for process in
            self.world.processes.iter_mut().flatten().filter(|it| it.host == host && it.is_connected)
        {
            (process.is_connected, process.has_lost_connection) = (false, true);
        }
        if self.has(Flaw::RestartForgetsTheProcess)
            && let Some(writer) =
                self.world.writer.as_mut().filter(|it| it.host == host && it.pass != Pass::Plain)
        {
            writer.user = None;
        }
    }

    /// The operator names the host of the guest that it means, truthfully.
    fn prepare_migration(&mut self, id: usize, to: u8) -> Option<()> {
        let Process { host, guest, .. } = *self.process(id)?;
        let has_lost = self.world.processes.iter().flatten().any(|it| it.host == host && it.is_lost);
        require(guest.is_some() && self.world.migration.is_none() && self.world.writer?.host == host)?;
        require(!has_lost || self.has(Flaw::LostGuestMigrates))?;
        self.world.migration = Some((id, to));
        Some(())
    }

    fn move_guest(&mut self) -> Option<()> {
        let ((source, _), destination) = (self.world.migration?, self.world.standby?.user?);
        require(self.process(destination)?.guest.is_none())?;
        let guest = Guest { has_twin: true, ..self.process(source)?.guest.filter(|it| !it.is_paused)? };
        self.process(destination)?.guest = Some(guest);
        self.process(source)?.guest = Some(Guest { is_paused: true, ..guest });
        Some(())
    }

    fn complete_migration(&mut self) {
        self.world.writer = self.world.standby.take();
        self.end_migration();
    }

    fn end_migration(&mut self) {
        self.world.migration = None;
        if let Some(standby) = self.world.standby.take() {
            self.lose(standby);
        }
        self.world.guests().for_each(|it| it.is_paused = false);
    }
}

//! Decides when a hypervisor's messages are answered, and when its rings run.
//!
//! QEMU stands still, guest and monitor alike, while it awaits an answer. So no answer waits for the cluster for long,
//! except the disk's size, which QEMU asks for before its guest runs. And a guest that arrives with wrong memory is
//! kept from running by an answer that never comes.
//!
//! The rings write the guest's memory. They run only once the disk is open, and during a migration only while the
//! keeper has the socket.

mod succession;

use std::io;
use std::mem;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_client::{ClientContext, Disconnect, Export, Guest, Inbox, secondary_token};
use vhost::vhost_user::message::FrontendReq;
use vm_memory::GuestMemoryBackend;

pub(crate) use self::succession::InheritedControl;
use crate::VhostError;
use crate::alarm::Alarm;
use crate::custody::Custody;
use crate::device::Device;
use crate::doubt::Doubt;
use crate::flag::Flag;
use crate::messages::{Messages, Waiting};
use crate::queue::{Jump, Queue};

/// How long the stop of a device waits for its requests in flight. The rest are repeated when it is started again.
const DRAIN_WAIT: Duration = Duration::from_millis(200);
/// How often a device looks at what raises no event of its own, such as its link to the keeper.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// How many messages are answered for one event while the disk is not open.
const MAX_MESSAGES_PER_EVENT: usize = 64;

pub(crate) struct Control {
    /// The `vhost` crate requires the mutex. It is never contended, since only one worker locks it.
    pub(crate) device: Arc<Mutex<Device>>,
    messages: Messages,
    custody: Custody,
    alarm: Alarm,
    registry: Arc<Registry>,
    /// The socket's token. The alarm and the kicks of all queues share the secondary token.
    token: Token,
    is_open: bool,
    /// Until when no message is answered, unless the disk is open.
    held_until: Instant,
    /// Since when the hypervisor has been stopping the device. `None` once it has started a queue.
    stopping_since: Option<Instant>,
    /// The socket may hold a message.
    has_message: bool,
    are_rings_paused: bool,
    has_stopped_rings: bool,
    /// The hypervisor has been told to read the configuration since the device was last started.
    has_announced: bool,
    pub(crate) guest: Arc<Guest>,
    /// Set while the guest comes from another hypervisor, and may have brought a flag to this device or to another.
    arrival: Option<Arrival>,
    /// Set until the guest is known to run.
    doubt: Option<Doubt>,
    /// The hypervisor's arguments have shown that it receives a guest, which was therefore judged at its admission.
    is_receiver: bool,
}

struct Arrival {
    inbox: Arc<Inbox>,
    /// QEMU heeds an announcement only once it has sent the messages that start all devices.
    has_started_all_devices: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    /// Nothing is to be done before the next event.
    Idle,
    More,
    /// A message waits for the requests in flight, so no other may be begun.
    Draining,
}

impl Control {
    pub(crate) fn new(
        stream: Arc<UnixStream>,
        guest: Arc<Guest>,
        disk: &str,
        keeper: Arc<Path>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let registry = Arc::new(registry.try_clone()?);
        let guess = Export { size: 0, read_only: disk.contains('@') };
        let device = Arc::new(Mutex::new(Device::new(guess, registry.clone(), secondary_token(token))));
        let is_receiver = guest.receiver().is_some();
        let arrival = (is_receiver && guest.incoming().is_some())
            .then(|| Arrival { inbox: guest.inboxes.add(stream.clone()), has_started_all_devices: false });
        let messages = Messages::new(stream, device.clone())?;
        let alarm = Alarm::new(&registry, secondary_token(token))?;
        registry.register(&mut SourceFd(&messages.stream.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self {
            device,
            messages,
            custody: Custody::new(disk, keeper, Flag::new(guest.clone())),
            alarm,
            registry,
            token,
            is_open: false,
            held_until: Instant::now(),
            stopping_since: None,
            has_message: true,
            are_rings_paused: true,
            has_stopped_rings: false,
            has_announced: false,
            guest,
            arrival,
            doubt: Some(Doubt::default()),
            is_receiver,
        })
    }

    pub(crate) fn on_event(&mut self, event: &Event) {
        self.has_message |= event.token() == self.token;
    }

    pub(crate) fn has_hung_up(&self) -> bool {
        self.messages.has_hung_up()
    }

    /// Answers nothing for this long, unless the disk is opened.
    pub(crate) fn hold_messages(&mut self, wait: Duration) -> io::Result<()> {
        self.held_until = Instant::now() + wait;
        self.alarm.set(wait)
    }

    /// Lets a VM that reconnects while the voters are away set its device up, and so run on without its disk.
    pub(crate) fn serve_while_pending(&mut self) -> Result<(), Disconnect> {
        if Instant::now() < self.held_until {
            return Ok(());
        }
        for _ in 0..MAX_MESSAGES_PER_EVENT {
            if self.step(false, None)? == Progress::Idle {
                return Ok(());
            }
        }
        Ok(self.alarm.set(CHECK_INTERVAL)?)
    }

    /// The disk is open.
    pub(crate) fn admit(&mut self, export: Export) -> Result<(), VhostError> {
        let device = &mut *lock(&self.device);
        if device.has_offered_features && device.export.read_only != export.read_only {
            return Err(VhostError::WrongFeatures);
        }
        (device.export, self.is_open, self.has_message) = (export, true, true);
        Ok(())
    }

    /// Answers one message at most, and then lets the rings run or pauses them. An open disk has a `context`.
    pub(crate) fn step(
        &mut self,
        has_io_in_flight: bool,
        context: Option<&ClientContext<'_>>,
    ) -> Result<Progress, Disconnect> {
        let had_message = self.has_message;
        if let Some(arrival) = &self.arrival {
            arrival.inbox.set_being_read(had_message);
        }
        // A new hypervisor starts its rings only as its guest runs.
        if self.custody.flag.is_hypervisor_new
            || (self.doubt.is_some() && Doubt::is_dispelled(&lock(&self.device)))
        {
            self.doubt = None;
        }
        let progress = if self.is_open && lock(&self.device).log.catch_up() {
            Progress::More
        } else if had_message {
            self.answer_one(has_io_in_flight)?
        } else {
            Progress::Idle
        };
        self.has_message = progress != Progress::Idle;
        if let Some(context) = context.filter(|_| had_message) {
            self.judge_loaded_guest(context);
        }
        let awaited_other_devices = self.follow_arrival();
        let is_in_doubt = self.follow_doubt()?;
        let is_logging = lock(&self.device).is_logging();
        if had_message || is_logging || awaited_other_devices || self.custody.flag.is_refused_anywhere() {
            self.run_or_pause_rings(is_in_doubt)?;
        }
        // A later device may hold the hypervisor. This one must then take the flag, and gets no message to wake it.
        let awaits_later_devices = self.arrival.is_some()
            && self.custody.flag.is_hypervisor_new
            && self.has_announced
            && !self.custody.flag.is_refused_here();
        if is_logging
            || awaited_other_devices
            || awaits_later_devices
            || is_in_doubt
            || progress == Progress::Draining
        {
            self.alarm.set(CHECK_INTERVAL)?;
        }
        Ok(progress)
    }

    /// Call it before the guest can see a request's result.
    pub(crate) fn prepare_answer(&mut self) -> Result<MutexGuard<'_, Device>, VhostError> {
        let device = lock(&self.device);
        if device.log.is_enabled() && !self.are_rings_paused {
            self.custody.flag.set(&device).map_err(VhostError::Flag)?;
        }
        Ok(device)
    }

    /// Whether a ring may have been stopped since the last call, and so have forgotten its requests in flight.
    pub(crate) fn take_ring_stops(&mut self) -> bool {
        mem::take(&mut self.has_stopped_rings)
    }

    pub(crate) fn announce_growth(&mut self, export: Export) -> bool {
        lock(&self.device).export = export;
        self.messages.announce_change()
    }

    fn answer_one(&mut self, has_io_in_flight: bool) -> Result<Progress, Disconnect> {
        let Some(message) = self.messages.waiting(&self.custody.disk)? else { return Ok(Progress::Idle) };
        if self.would_let_a_refused_guest_run(&message) {
            self.custody.note_hold();
            return Ok(Progress::Idle);
        }
        match message.request {
            Some(FrontendReq::GET_CONFIG) if !self.is_open => return Ok(Progress::Idle),
            // QEMU does not ask for that when it reconnects, until it is told to.
            Some(FrontendReq::GET_CONFIG) => {
                self.custody.flag.is_hypervisor_new |= lock(&self.device).memory.num_regions() == 0;
                if let Some(arrival) = &mut self.arrival {
                    arrival.has_started_all_devices |= self.has_announced;
                }
            }
            Some(FrontendReq::RESET_OWNER) => self.custody.flag.clear(&lock(&self.device))?,
            Some(FrontendReq::GET_VRING_BASE) => {
                let is_busy =
                    has_io_in_flight || lock(&self.device).queues.iter().any(|it| !it.ring.is_idle());
                if self.stopping_since.get_or_insert_with(Instant::now).elapsed() < DRAIN_WAIT && is_busy {
                    return Ok(Progress::Draining);
                }
                self.has_announced = false;
                self.custody.flag.clear(&lock(&self.device))?;
            }
            Some(FrontendReq::SET_LOG_BASE) => {
                if self.doubt.is_some() && Doubt::calls_for_hang_up(&lock(&self.device)) {
                    self.messages.discard();
                    return Err(VhostError::MayBePaused.into());
                }
                if let Some(log) = &message.file {
                    self.custody.prepare(&self.messages.stream, log, &lock(&self.device));
                }
            }
            Some(FrontendReq::SET_VRING_KICK) => self.stopping_since = None,
            _ => {}
        }
        self.has_stopped_rings = true;
        self.custody.flag.set_between_messages(false)?;
        self.messages.handle(message)?;
        self.custody.flag.set_between_messages(true)?;
        Ok(Progress::More)
    }

    /// QEMU 8.2 and later await a confirmation once they have started a device's rings, and only then run the guest. Nothing
    /// else keeps that guest from its disks at other gateways, and from the network.
    fn would_let_a_refused_guest_run(&mut self, message: &Waiting) -> bool {
        self.custody.flag.is_hypervisor_new
            && self.arrival.as_ref().is_some_and(|it| !it.has_started_all_devices)
            && (message.wants_confirmation || message.request == Some(FrontendReq::GET_FEATURES))
            && self.custody.refuses_guest(&lock(&self.device))
            // A device that is not started cannot take the flag, and would pass for a reset one if the guest ran after all.
            && self.guest.inboxes.have_all_started()
    }

    /// QEMU's `snapshot-load` shows only in the rings. The guest that it loads may be one that has lost the disk.
    fn judge_loaded_guest(&mut self, context: &ClientContext<'_>) {
        let device = &mut *lock(&self.device);
        let Some(jump) = device.queues.iter_mut().filter_map(|it| it.jump.take()).max() else { return };
        let is_first = jump == Jump::AtFirstStart;
        if is_first && (self.is_receiver || !self.custody.flag.is_hypervisor_new) {
            return;
        }
        if let Some(reason) = context.objection_to_loaded_guest(is_first) {
            self.custody.refuse_loaded_guest(device, &reason);
        }
    }

    /// Ends the arrival once every device has shown its flag. Returns whether only other devices stood in its way.
    fn follow_arrival(&mut self) -> bool {
        let Some(arrival) = &self.arrival else { return false };
        self.custody.refuses_guest(&lock(&self.device));
        arrival.inbox.set_awaits_start(!lock(&self.device).queues.iter().any(Queue::is_started));
        arrival.inbox.set_being_read(false);
        let has_started_all_devices = arrival.has_started_all_devices;
        if has_started_all_devices && self.guest.inboxes.are_empty() {
            self.arrival = None;
        }
        has_started_all_devices
    }

    /// Returns whether requests have waited, of a guest that may be paused.
    fn follow_doubt(&mut self) -> Result<bool, VhostError> {
        let Some(doubt) = &mut self.doubt else { return Ok(false) };
        let device = lock(&self.device);
        if !Doubt::is_dispelled(&device) && doubt.has_run_out(&device) {
            self.messages.discard();
            return Err(VhostError::MayBePaused);
        }
        Ok(Doubt::matters(&device))
    }

    fn run_or_pause_rings(&mut self, may_be_saved_while_paused: bool) -> Result<(), VhostError> {
        let device = &mut *lock(&self.device);
        if !device.log.is_enabled() {
            self.custody.flag.clear(device).map_err(VhostError::Flag)?;
        }
        let must_pause = !self.custody.follow(&self.messages.stream, device)
            || self.custody.refuses_guest(device)
            || (self.arrival.is_some()
                && self.custody.flag.is_hypervisor_new
                && self.messages.can_announce())
            || (may_be_saved_while_paused && device.is_log_wanted)
            || !self.is_open;
        let were_paused = mem::replace(&mut self.are_rings_paused, must_pause);
        if !must_pause {
            Queue::run_all(&mut device.queues, &device.memory, &device.log)?;
        } else if !were_paused {
            Queue::pause_all(&mut device.queues);
            self.has_stopped_rings = true;
        }
        // The disk may have grown while the device was stopped or the gateway was down, and QEMU does not read the
        // size again by itself.
        let is_started = self.stopping_since.is_none() && device.queues.iter().any(Queue::is_started);
        if is_started && self.is_open && !self.has_announced {
            self.has_announced = self.messages.announce_change();
        }
        Ok(())
    }
}

impl Drop for Control {
    /// Closing the socket would not remove it from epoll while the keeper has it open.
    fn drop(&mut self) {
        let _ = self.registry.deregister(&mut SourceFd(&self.messages.stream.as_raw_fd()));
    }
}

pub(crate) fn lock(device: &Mutex<Device>) -> MutexGuard<'_, Device> {
    device.lock().expect("only the worker locks it, and a panic ends the worker")
}

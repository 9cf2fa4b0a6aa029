//! Hands messages to an output that may hang, such as a pipe that nobody reads. Only the spool's own thread waits for it.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use nix::sys::signal::{SigSet, SigmaskHow};

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for an output.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const TICK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) trait Sink: Send + 'static {
    fn write(&mut self, message: &[u8]) -> io::Result<()>;

    /// Is called when the queue is empty, at least once a second. It may push messages.
    fn on_idle(&mut self, _: &Spool) {}
}

#[derive(Default)]
pub(crate) struct Spool {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<Vec<u8>>,
    bytes: usize,
    is_writing: bool,
    dropped: u64,
}

impl Spool {
    pub(crate) fn start(name: &str, sink: impl Sink) -> io::Result<Arc<Self>> {
        let spool = Arc::<Self>::default();
        let drained = spool.clone();
        // The thread takes no signal. One that it took while its handler was being installed would be lost.
        let usual = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        let started = thread::Builder::new().name(name.into()).spawn(move || drained.drain(sink));
        usual.thread_set_mask()?;
        started.map(|_| spool)
    }

    /// A full queue drops its oldest messages, so that those which explain an exit are kept.
    pub(crate) fn push(&self, message: Vec<u8>) {
        let mut queue = self.lock();
        while queue.bytes + message.len() > MAX_QUEUED_BYTES && queue.pop().is_some() {
            queue.dropped += 1;
        }
        queue.bytes += message.len();
        queue.messages.push_back(message);
        self.changed.notify_all();
    }

    /// How many messages have not fitted into the queue, or were refused by the output.
    pub(crate) fn dropped(&self) -> u64 {
        self.lock().dropped
    }

    /// Waits until the output has taken every message, or for a second at most.
    pub(crate) fn flush(&self) {
        let is_busy = |queue: &mut Queue| queue.is_writing || !queue.messages.is_empty();
        drop(self.changed.wait_timeout_while(self.lock(), FLUSH_TIMEOUT, is_busy));
    }

    fn drain(&self, mut sink: impl Sink) -> ! {
        loop {
            while let Some(message) = self.next() {
                if sink.write(&message).is_err() {
                    self.lock().dropped += 1;
                }
            }
            sink.on_idle(self);
            let mut queue = self.lock();
            queue.is_writing = false;
            self.changed.notify_all();
            drop(self.changed.wait_timeout_while(queue, TICK_INTERVAL, |queue| queue.messages.is_empty()));
        }
    }

    fn next(&self) -> Option<Vec<u8>> {
        let mut queue = self.lock();
        queue.is_writing = true;
        queue.pop()
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("nothing panics under this lock")
    }
}

impl Queue {
    fn pop(&mut self) -> Option<Vec<u8>> {
        let message = self.messages.pop_front()?;
        self.bytes -= message.len();
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{SyncSender, sync_channel};

    use super::*;

    impl Sink for SyncSender<Vec<u8>> {
        fn write(&mut self, message: &[u8]) -> io::Result<()> {
            self.send(message.to_vec()).map_err(io::Error::other)
        }
    }

    #[test]
    fn an_output_that_hangs_holds_up_nobody_and_then_gets_the_latest_messages_in_order() {
        let (sink, output) = sync_channel(0);
        let spool = Spool::start("test", sink).unwrap();

        for number in 0..=255 {
            spool.push(vec![number; MAX_QUEUED_BYTES / 16]);
        }
        spool.flush();

        let arrived = Vec::from_iter((spool.dropped()..256).map(|_| output.recv().unwrap()[0]));
        assert!(arrived.len() <= 17 && arrived.ends_with(&Vec::from_iter(240..=255)), "{arrived:?}");
    }
}

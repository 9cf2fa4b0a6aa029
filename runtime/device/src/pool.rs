//! A few threads that make blocking system calls, for kernels and sandboxes without io_uring, and for what that cannot do.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::{io, thread};

use paddock_store_api::{Io, IoId, Outcome};
use rustix::event::{EventfdFlags, eventfd};

use crate::StoreFile;
use crate::queue::Queue;

/// The channels need no bound of their own, because the store bounds what it has in flight.
pub(crate) struct Pool {
    work: Sender<Io>,
    outcomes: Receiver<(IoId, io::Result<Outcome>)>,
    /// Never read: the loop is woken by each increase, and 2^64 is out of reach.
    signal: Arc<OwnedFd>,
    threads: Vec<JoinHandle<()>>,
    unfinished: usize,
}

impl Pool {
    pub(crate) fn new(file: &Arc<StoreFile>, threads: usize) -> io::Result<Self> {
        let ((work, ios), (finished, outcomes)) = (mpsc::channel::<Io>(), mpsc::channel());
        let signal = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let ios = Arc::new(Mutex::new(ios));
        let spawn = |_| {
            let (file, ios, finished, signal) =
                (Arc::clone(file), Arc::clone(&ios), finished.clone(), Arc::clone(&signal));
            thread::Builder::new().name("device".into()).spawn(move || {
                let next = || ios.lock().ok()?.recv().ok();
                while let Some(io) = next() {
                    // Either can fail only when nobody listens any more.
                    let _ = finished.send((io.id, file.execute(&io.action)));
                    let _ = rustix::io::write(&signal, &1u64.to_ne_bytes());
                }
            })
        };
        let threads = (0..threads).map(spawn).collect::<io::Result<_>>()?;
        Ok(Self { work, outcomes, signal, threads, unfinished: 0 })
    }
}

impl Queue for Pool {
    fn push(&mut self, io: Io) {
        self.unfinished += 1;
        self.work.send(io).expect("the threads live as long as the pool");
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>> {
        if self.unfinished == 0 {
            return Ok(None);
        }
        let Ok((id, outcome)) = self.outcomes.try_recv() else { return Ok(None) };
        self.unfinished -= 1;
        Ok(Some((id, outcome?)))
    }

    fn signals(&self) -> Vec<RawFd> {
        vec![self.signal.as_raw_fd()]
    }
}

impl Drop for Pool {
    /// Waits for the threads, so that the file is unlocked once the driver is gone.
    fn drop(&mut self) {
        self.work = mpsc::channel().0;
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

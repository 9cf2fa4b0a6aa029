//! Holds a server's thread still, from when it has saved its state until the succession is called off or the process ends.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use crate::saved::Server;

/// How long a server may go on with the handshakes that it has begun. It accepts no more meanwhile.
const HANDSHAKE_WAIT: Duration = Duration::from_secs(1);

/// The server goes on when this is dropped.
pub struct Suspension {
    saved: Receiver<io::Result<Server>>,
    _held: Sender<()>,
}

/// The server's side.
pub struct SuspensionRequest {
    saved: Sender<io::Result<Server>>,
    held: Receiver<()>,
    made: Instant,
}

impl Suspension {
    pub fn request() -> (Self, SuspensionRequest) {
        let ((sender, saved), (_held, held)) = (mpsc::channel(), mpsc::channel());
        (Self { saved, _held }, SuspensionRequest { saved: sender, held, made: Instant::now() })
    }

    /// Waits until the server stands still.
    pub fn saved(&self) -> io::Result<Server> {
        self.saved
            .recv_timeout(3 * HANDSHAKE_WAIT)
            .map_err(|_| io::Error::other("a listener's thread does not answer"))?
    }
}

impl SuspensionRequest {
    pub fn is_overdue(&self) -> bool {
        self.made.elapsed() >= HANDSHAKE_WAIT
    }

    /// Returns only if the succession is called off.
    pub fn stand_still(self, saved: io::Result<Server>) {
        _ = self.saved.send(saved);
        _ = self.held.recv();
    }
}

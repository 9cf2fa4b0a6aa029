//! What the library needs from the process that it runs in.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::thread;

use paddock_event_loop::{Clock, Stopwatch, Views};
use paddock_membership::{Event, GatewayProcess, GatewayReport};
use paddock_net::Endpoint;
use paddock_process::ControlRequest;

use crate::Time;

/// Resolves to true once an event is in the log and in the latest view, or to false if it was given up.
pub type Ordered = Pin<Box<dyn Future<Output = bool> + Send>>;

/// A process's session with the cluster.
///
/// Whoever implements this follows the consensus log and sends heartbeats, on threads of its own, so that a
/// busy worker never looks like a failed process. The workers call these methods, so only one may block.
pub trait Environment: Send + Sync {
    /// The gateway's name and session, under which all workers attach disks.
    fn attachment(&self) -> GatewayProcess;

    fn clock(&self) -> Clock;

    /// The cluster's state. A first view must be installed before a pool is made.
    fn views(&self) -> &Arc<Views>;

    /// The credential and source address with which the workers dial the nodes.
    fn endpoint(&self) -> &Arc<Endpoint>;

    /// Passes a request of the gateway core to the thread that follows the log, such as an event to propose.
    fn request(&self, request: ControlRequest);

    /// Proposes an event for which the caller waits.
    fn order(&self, event: Event) -> Ordered;

    /// Takes one worker's latest statistics. Heartbeats carry the sum over all workers. `as_of` is as in
    /// [`Reports::set_gateway`](paddock_process::Reports::set_gateway).
    fn report(&self, worker: usize, report: GatewayReport, as_of: Time);

    /// Blocks while the host may just have been reverted together with its memory. It may take a tenth of a millisecond
    /// to find that out.
    fn rule_out_revert(&self) {}

    /// Starts a thread for workers. The process decides what a panic there leads to, and may read `stopwatch` to
    /// notice a thread that hangs.
    fn spawn_thread(
        &self,
        name: String,
        _stopwatch: Arc<Stopwatch>,
        run: Box<dyn FnOnce() + Send>,
    ) -> io::Result<()> {
        thread::Builder::new().name(name).spawn(run).map(drop)
    }
}

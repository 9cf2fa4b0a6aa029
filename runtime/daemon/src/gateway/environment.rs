//! Gives the client library its access to this process's control and heartbeat threads.

use std::io;
use std::sync::Arc;

use paddock_client::{Environment, Ordered, Time};
use paddock_event_loop::{Clock, Stopwatch, Views};
use paddock_membership::{Event, GatewayProcess, GatewayReport};
use paddock_net::Endpoint;
use paddock_process::ControlRequest;

use super::reverts::Guard;
use crate::Handle;

pub(super) struct DaemonEnvironment(pub(super) Handle, pub(super) Guard);

impl Environment for DaemonEnvironment {
    fn attachment(&self) -> GatewayProcess {
        self.0.attachment()
    }

    fn clock(&self) -> Clock {
        self.0.clock()
    }

    fn views(&self) -> &Arc<Views> {
        &self.0.0.plane.views
    }

    fn endpoint(&self) -> &Arc<Endpoint> {
        &self.0.0.plane.endpoint
    }

    fn request(&self, request: ControlRequest) {
        self.0.0.plane.request(request);
    }

    fn order(&self, event: Event) -> Ordered {
        self.0.0.plane.order(event)
    }

    fn report(&self, worker: usize, report: GatewayReport, as_of: Time) {
        self.0.0.plane.report(worker, report, as_of);
    }

    fn rule_out_revert(&self) {
        self.1.await_answer_to_jump(&self.0.0);
    }

    fn spawn_thread(
        &self,
        name: String,
        stopwatch: Arc<Stopwatch>,
        run: Box<dyn FnOnce() + Send>,
    ) -> io::Result<()> {
        self.0.0.watch_worker(stopwatch);
        super::spawn(name, run).map(drop)
    }
}

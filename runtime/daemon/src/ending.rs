//! Whatever ends a process: a signal, or any one of its threads coming to an end.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;

use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;

use crate::DaemonError;

type Outcome = Result<(), DaemonError>;

pub(crate) struct Ending {
    terminate: Signal,
    interrupt: Signal,
    pub(crate) spawner: Spawner,
    reports: mpsc::UnboundedReceiver<Outcome>,
}

/// Starts threads whose end is the process's end. Each sends once.
#[derive(Clone)]
pub(crate) struct Spawner(mpsc::UnboundedSender<Outcome>);

impl Ending {
    pub(crate) fn new() -> Result<Self, DaemonError> {
        let (terminate, interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let (report, reports) = mpsc::unbounded_channel();
        Ok(Self { terminate, interrupt, spawner: Spawner(report), reports })
    }

    pub(crate) async fn wait(&mut self) -> Outcome {
        tokio::select! {
            Some(outcome) = self.reports.recv() => outcome,
            _ = self.terminate.recv() => Ok(()),
            _ = self.interrupt.recv() => Ok(()),
        }
    }
}

impl Spawner {
    pub(crate) fn spawn(
        &self,
        name: &'static str,
        run: impl FnOnce() -> Outcome + Send + 'static,
    ) -> Outcome {
        let report = self.0.clone();
        let outcome = move || catch_unwind(AssertUnwindSafe(run)).unwrap_or(Err(DaemonError::Panicked(name)));
        thread::Builder::new().name(name.to_owned()).spawn(move || report.send(outcome()))?;
        Ok(())
    }
}

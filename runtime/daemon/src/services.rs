//! Keeps track of the [`Service`]s that are down. The process goes on without such a one, tries it again every second, and
//! tells the log, its metrics and status.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use paddock_membership::{Service, Services};
use tracing::{error, info};

use crate::shared::Shared;

pub(crate) const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Each with the reason that was last logged.
#[derive(Default)]
pub(crate) struct ServicesDown(Mutex<BTreeMap<Service, String>>);

impl ServicesDown {
    pub(crate) fn all(&self) -> Services {
        self.lock().keys().copied().collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Service, String>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Shared {
    /// Takes note of an attempt to provide `service`.
    pub(crate) fn report<T>(&self, service: Service, attempt: Result<T, impl Display>) -> Option<T> {
        let mut down = self.services_down.lock();
        match attempt.as_ref().map_err(ToString::to_string) {
            Ok(_) if down.remove(&service).is_some() => info!("`{service}` works again"),
            Ok(_) => {}
            Err(reason) if down.get(&service) == Some(&reason) => {}
            Err(reason) => {
                error!("going on without `{service}`, and trying it again every second: {reason}");
                down.insert(service, reason);
            }
        }
        self.plane.reports().set_services_down(down.keys().copied().collect());
        attempt.ok()
    }

    /// Repeats `attempt` until it succeeds.
    pub(crate) async fn obtain<T, E: Display, F: Future<Output = Result<T, E>>>(
        &self,
        service: Service,
        attempt: impl Fn() -> F,
    ) -> T {
        loop {
            match self.report(service, attempt().await) {
                Some(obtained) => return obtained,
                None => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }
}

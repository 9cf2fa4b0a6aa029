//! Checks that no client gets more done than its disk's limits allow, by its gateway's own clock.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use paddock_gateway::{ClientId, Io};
use paddock_membership::{Limits, State};
use paddock_types::Time;

use crate::host::ToGateway;

/// The burst that a gateway allows a disk whose limits name none.
const MIN_BURST: Duration = Duration::from_millis(20);

/// Watches the requests that enter one gateway and the answers that leave it, with a meter for each client.
#[derive(Debug, Default)]
pub(crate) struct Meters(BTreeMap<ClientId, Meter>);

#[derive(Debug)]
struct Meter {
    export: String,
    limits: Limits,
    /// When each request under these limits was made, and how many bytes it has.
    asked: BTreeMap<u64, (Time, u64)>,
    /// The same for the requests that have succeeded, by tag and so oldest first.
    done: BTreeMap<u64, (Time, u64)>,
}

impl Meters {
    pub(crate) fn watch(&mut self, now: Time, state: &State, input: &ToGateway) {
        match *input {
            ToGateway::Open(client, ref export, ..) => {
                self.0.insert(client, Meter::new(export.clone(), limits_of(state, export)));
            }
            ToGateway::Close(client, _) => self.close(client),
            ToGateway::Install(_) => self.install(state),
            ToGateway::Submit(client, tag, ref io) => self.submit(now, client, tag, io),
            ToGateway::Fates(..)
            | ToGateway::HangUp(_)
            | ToGateway::PrepareToStop
            | ToGateway::PrepareToSave
            | ToGateway::BeginSettling
            | ToGateway::GoOn
            | ToGateway::Continue(_)
            | ToGateway::Inherit(..)
            | ToGateway::BeginClosing(_)
            | ToGateway::Reply { .. }
            | ToGateway::Disconnected(_) => {}
        }
    }

    /// When a client closes, the gateway starts all the waiting requests of its disk at once, including those of
    /// other clients. Those requests are therefore no longer metered.
    fn close(&mut self, client: ClientId) {
        let Some(closed) = self.0.remove(&client) else { return };
        for meter in self.0.values_mut().filter(|meter| meter.export == closed.export) {
            meter.asked.clear();
        }
    }

    fn install(&mut self, state: &State) {
        for meter in self.0.values_mut() {
            let limits = limits_of(state, &meter.export);
            if limits != meter.limits {
                *meter = Meter::new(meter.export.clone(), limits);
            }
        }
    }

    fn submit(&mut self, now: Time, client: ClientId, tag: u64, io: &Io) {
        if let Some(meter) = self.0.get_mut(&client).filter(|meter| meter.limits != Limits::default()) {
            meter.asked.insert(tag, (now, io.data_bytes().into()));
        }
    }

    /// Whether a request that has just succeeded kept to its disk's limits. `None` if it was not metered.
    pub(crate) fn judge(&mut self, now: Time, client: ClientId, tag: u64) -> Option<bool> {
        let meter = self.0.get_mut(&client)?;
        let request = meter.asked.remove(&tag)?;
        meter.done.insert(tag, request);
        let Limits { operations_per_second, bytes_per_second, .. } = meter.limits;
        Some(
            meter.keeps_to(now, operations_per_second, |_| 1)
                && meter.keeps_to(now, bytes_per_second, |it| it),
        )
    }
}

impl Meter {
    fn new(export: String, limits: Limits) -> Self {
        Self { export, limits, asked: BTreeMap::new(), done: BTreeMap::new() }
    }

    /// Over any span that ends now, all but the last request must fit the burst and the rate.
    fn keeps_to(&self, now: Time, per_second: Option<NonZeroU64>, cost: impl Fn(u64) -> u64) -> bool {
        // Times are whole microseconds and costs are not, so two microseconds are allowed for rounding.
        let slack = self.limits.burst.max(MIN_BURST) + Duration::from_micros(2);
        let mut spent = 0;
        self.done.values().rev().skip(1).all(|&(asked, bytes)| {
            spent += u128::from(cost(bytes));
            per_second.is_none_or(|rate| {
                spent * 1_000_000 <= (now - asked + slack).as_micros() * u128::from(rate.get())
            })
        })
    }
}

fn limits_of(state: &State, export: &str) -> Limits {
    state.disk_named(export).map(|disk| *disk.limits).unwrap_or_default()
}

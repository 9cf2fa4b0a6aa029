//! How long each epoch took to reach every node and gateway, as read from the logs of all hosts.
//!
//! The hosts' clocks disagree by about as much as an epoch takes to spread. So each host's clock error is
//! estimated from the epochs themselves, and every time is given both with and without that correction.

use std::collections::BTreeMap;

use super::phase::share_of;
use super::records::{Micros, micros_of};

/// The value of `PADDOCK_LOG` under which a process logs every epoch that it installs.
pub(super) const LOG_FILTER: &str = "info,paddock_control::control=debug";

/// Something that a node did, by the clock of its host.
#[derive(Clone, Copy)]
struct Stamped {
    host: usize,
    at: Micros,
}

#[derive(Default)]
struct Epoch {
    /// By the nodes that were present before it. A node that is rejoining installs old epochs long after they
    /// were made, which says nothing about how fast they spread.
    installs: Vec<Stamped>,
    gateways_installs: Vec<Stamped>,
    /// When each node whose state it changed had asked for that change.
    requests: Vec<Stamped>,
    /// How many nodes entered each state.
    new_states: BTreeMap<String, usize>,
}

#[derive(Default)]
pub(super) struct Epochs(BTreeMap<u64, Epoch>);

impl Epochs {
    pub(super) fn read_gateway_log(&mut self, host: usize, log: &str) {
        for (at, (number, _)) in log.lines().filter_map(|line| time_of(line).zip(installed_epoch(line))) {
            self.0.entry(number).or_default().gateways_installs.push(Stamped { host, at });
        }
    }

    /// Adds what one node has logged, over all its starts.
    pub(super) fn read_log(&mut self, host: usize, log: &str) {
        let (mut is_present, mut request) = (false, None);
        for line in log.lines() {
            let Some(at) = time_of(line) else { continue };
            if line.contains("asks for an epoch") {
                request = Some(Stamped { host, at });
            } else if line.contains("has started") {
                is_present = false;
            }
            let Some((number, new_state)) = installed_epoch(line) else { continue };
            let epoch = self.0.entry(number).or_default();
            if is_present {
                epoch.installs.push(Stamped { host, at });
            }
            // A node that was killed learns at its next start that it is away, which the others have long known.
            if let Some(state) = new_state
                && (is_present || state != "away")
            {
                *epoch.new_states.entry(state.to_owned()).or_default() += 1;
                epoch.requests.extend(request.take());
                is_present = state != "away";
            }
        }
    }

    /// A sentence about each epoch, with the time at which the first node installed it.
    pub(super) fn timeline(&self) -> Vec<(Micros, String)> {
        let errors = self.clock_errors();
        let corrected = |stamped: &Stamped| stamped.at - errors.get(&stamped.host).copied().unwrap_or(0);
        let span = |from: &[Stamped], to: &[Stamped]| {
            let milliseconds = |clock: &dyn Fn(&Stamped) -> Micros| {
                Some((to.iter().map(clock).max()? - from.iter().map(clock).min()?) as f64 / 1e3)
            };
            let (corrected, raw) = (milliseconds(&corrected)?, milliseconds(&|stamped| stamped.at)?);
            Some(format!("{corrected:.0} ms ({raw:.0} by the hosts' clocks)"))
        };
        let describe =
            |(number, Epoch { installs, gateways_installs, requests, new_states }): (&u64, &Epoch)| {
                let mut text = format!(
                    "epoch {number} reached {} nodes in {}",
                    installs.len(),
                    span(installs, installs)?
                );
                let mut times = Vec::from_iter(installs.iter().map(corrected));
                times.sort_unstable();
                let [half, most] = [50, 90].map(|percent| (share_of(&times, percent) - times[0]) / 1000);
                text += &format!(", half in {half} and 90% in {most}");
                let mut lags =
                    Vec::from_iter(gateways_installs.iter().map(|it| (corrected(it) - times[0]) / 1000));
                lags.sort_unstable();
                if let Some(last) = lags.last() {
                    let [half, most] = [50, 90].map(|percent| share_of(&lags, percent));
                    text += &format!("; {} gateways in {last}, half in {half} and 90% in {most}", lags.len());
                }
                for (state, count) in new_states {
                    text += &format!("; {count} {state}");
                }
                if let Some(span) = span(requests, installs) {
                    text += &format!("; {span} after the first request");
                }
                Some((installs.iter().map(|install| install.at).min()?, text))
            };
        self.0.iter().filter_map(describe).collect()
    }

    /// For each host, how much later than the median node its nodes usually say that they installed an epoch.
    ///
    /// That lag is taken for the error of the host's clock, so a real delay that a host has at every epoch is
    /// hidden too. Gateways are often late, so a load host's error is the lag of its quickest tenth.
    fn clock_errors(&self) -> BTreeMap<usize, Micros> {
        let mut lags = BTreeMap::<usize, Vec<Micros>>::new();
        let mut gateways_lags = BTreeMap::<usize, Vec<Micros>>::new();
        for Epoch { installs, gateways_installs, .. } in self.0.values().filter(|it| !it.installs.is_empty())
        {
            let median = share_among(installs.iter().map(|install| install.at).collect(), 50);
            for install in installs {
                lags.entry(install.host).or_default().push(install.at - median);
            }
            for &Stamped { host, at } in gateways_installs {
                gateways_lags.entry(host).or_default().push(at - median);
            }
        }
        let of_gateways = gateways_lags.into_iter().map(|(host, lags)| (host, share_among(lags, 10)));
        lags.into_iter().map(|(host, lags)| (host, share_among(lags, 50))).chain(of_gateways).collect()
    }
}

/// The time with which a line begins.
pub(super) fn time_of(line: &str) -> Option<Micros> {
    micros_of(humantime::parse_rfc3339(line.split_whitespace().next()?).ok()?)
}

/// The epoch that the line reports, and the node's own new state if that epoch changed it.
fn installed_epoch(line: &str) -> Option<(u64, Option<&str>)> {
    let (message, fields) = line.split_once(" epoch=")?;
    let number = fields.split_whitespace().next()?.parse().ok()?;
    if message.ends_with("installed an epoch") {
        return Some((number, None));
    }
    Some((number, Some(message.split_once("this node is ")?.1)))
}

fn share_among(mut values: Vec<Micros>, percent: usize) -> Micros {
    values.sort_unstable();
    share_of(&values, percent)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_always_late_is_not_taken_for_a_slow_epoch() {
        let log = |late_ms: u32, delay_ms: u32| {
            let line =
                |second: u32, ms: u32, text: &str| format!("2027-01-05T00:00:0{second}.{ms:03}Z {text}\n");
            [
                line(1, late_ms, "this node is up epoch=1"),
                line(2, late_ms, "installed an epoch epoch=2 position=7"),
                line(3, late_ms, "installed an epoch epoch=3 position=8"),
                line(4, late_ms + delay_ms, "installed an epoch epoch=4 position=9"),
            ]
            .concat()
        };
        let mut epochs = Epochs::default();
        epochs.read_log(0, &log(0, 0));
        epochs.read_log(1, &log(50, 7));
        epochs.read_gateway_log(2, &log(200, 30));

        let texts: Vec<_> = epochs.timeline().into_iter().map(|(_, text)| text).collect();
        assert_eq!(
            texts[0],
            "epoch 2 reached 2 nodes in 0 ms (50 by the hosts' clocks), half in 0 and 90% in 0; \
             1 gateways in 0, half in 0 and 90% in 0"
        );
        assert_eq!(
            texts[2],
            "epoch 4 reached 2 nodes in 7 ms (57 by the hosts' clocks), half in 0 and 90% in 7; \
             1 gateways in 30, half in 30 and 90% in 30"
        );
    }
}

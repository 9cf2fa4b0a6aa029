//! What the testbed alone costs: round trips of bare UDP packets, and how late a sleeping thread wakes.
//!
//! A guest's request can be no quicker than these, so they tell a stall of the product from one of its hosts. Like a
//! write, each question goes to three hosts, and the second answer makes a quorum.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::records::Histogram;

const PORT: u16 = 7598;
const INTERVAL: Duration = Duration::from_millis(5);
const QUESTION: u8 = 0;
const ANSWER: u8 = 1;
const COPIES: usize = 3;
const QUORUM: usize = 2;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Delays {
    pub(super) round_trips: Histogram,
    pub(super) quorums: Histogram,
    pub(super) latest_wake_micros: u64,
}

pub(super) struct Echo(Arc<Mutex<Delays>>);

impl Echo {
    /// Answers other hosts' packets, and sends its own to `peers` at random, until the process ends.
    pub(super) fn start(address: IpAddr, peers: Vec<IpAddr>) -> io::Result<Self> {
        let (socket, start) = (UdpSocket::bind((address, PORT))?, Instant::now());
        let delays = Arc::<Mutex<Delays>>::default();
        let (sender, of_sender, of_receiver) = (socket.try_clone()?, delays.clone(), delays.clone());
        thread::spawn(move || ask(&sender, &peers, start, &of_sender));
        thread::spawn(move || answer(&socket, start, &of_receiver));
        Ok(Self(delays))
    }

    pub(super) fn take_delays(&self) -> Delays {
        std::mem::take(&mut self.0.lock().expect("no thread panics"))
    }
}

fn ask(socket: &UdpSocket, peers: &[IpAddr], start: Instant, delays: &Mutex<Delays>) {
    loop {
        let asleep = Instant::now();
        thread::sleep(INTERVAL);
        let late = micros(asleep.elapsed().saturating_sub(INTERVAL));
        let packet = [&[QUESTION][..], &micros(start.elapsed()).to_le_bytes()].concat();
        for &peer in peers.choose_multiple(&mut rand::rng(), COPIES) {
            // A host that is down only goes uncounted.
            let _ = socket.send_to(&packet, (peer, PORT));
        }
        let mut delays = delays.lock().expect("no thread panics");
        delays.latest_wake_micros = delays.latest_wake_micros.max(late);
    }
}

fn answer(socket: &UdpSocket, start: Instant, delays: &Mutex<Delays>) {
    let (mut packet, mut answers) = ([0; 9], BTreeMap::<_, usize>::new());
    while let Ok((_, from)) = socket.recv_from(&mut packet) {
        let [kind, sent @ ..] = packet;
        if kind == QUESTION {
            packet[0] = ANSWER;
            let _ = socket.send_to(&packet, from);
        } else {
            let round_trip = micros(start.elapsed()).saturating_sub(u64::from_le_bytes(sent));
            let mut delays = delays.lock().expect("no thread panics");
            delays.round_trips.record(round_trip, 1);
            let count = answers.entry(sent).or_default();
            *count += 1;
            match *count {
                QUORUM => delays.quorums.record(round_trip, 1),
                COPIES => _ = answers.remove(&sent),
                _ => {}
            }
        }
    }
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}

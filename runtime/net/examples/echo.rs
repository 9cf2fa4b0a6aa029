//! Measures links by themselves: one thread sends frames over loopback, and another acknowledges them.
//!
//! `cargo run --release -p paddock-net --example echo` prints round trips a second for several loads.
//! With `-- outages` it pings instead, and prints every gap, to time how soon a cut link is back.

use std::error::Error;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{env, iter, thread};

use bytes::Bytes;
use mio::{Events, Poll, Token, Waker};
use paddock_credentials::{Authority, Identity, Role};
use paddock_net::enrolment::{Enrolling, Refusal, Request};
use paddock_net::{
    Accepted, AdminConnection, Directory, Dispatcher, Endpoint, Lane, LinkEvent, Links, Listener,
};
use paddock_types::NodeId;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

fn main() -> Result<()> {
    let authority = Authority::generate()?;
    let listener = Listener::bind("127.78.0.1:0".parse()?)?;
    let directory = Arc::new(OneNode(listener.address()?));
    start_node(listener, Endpoint::new(&authority.issue(Role::Node, "n1")?, None, directory.clone()))?;
    let mut gateway = Loop::new(Endpoint::new(&authority.issue(Role::Gateway, "g1")?, None, directory))?;
    if env::args().any(|argument| argument == "outages") {
        return report_outages(&mut gateway);
    }
    for (bytes, depth) in [(64, 1), (4 << 10, 1), (64, 32), (4 << 10, 8), (4 << 10, 32), (1 << 20, 4)] {
        let rate = round_trips_per_second(&mut gateway, &vec![7; bytes].into(), depth)?;
        println!("{bytes:>8} B, depth {depth:>2}: {rate:>9.0}/s, {:>6.0} MB/s", rate * bytes as f64 / 1e6);
    }
    Ok(())
}

fn round_trips_per_second(gateway: &mut Loop, payload: &Bytes, depth: u32) -> Result<f64> {
    let (start, mut sent, mut answered) = (Instant::now(), 0, 0);
    while start.elapsed() < Duration::from_secs(2) || answered < sent {
        while sent - answered < depth && start.elapsed() < Duration::from_secs(2) {
            gateway.links.send(NodeId::of("n1").drive(1), |_| payload.clone());
            sent += 1;
        }
        answered += u32::try_from(gateway.turn(None)?.len())?;
    }
    Ok(f64::from(answered) / start.elapsed().as_secs_f64())
}

fn report_outages(gateway: &mut Loop) -> Result<()> {
    let (mut last, pause) = (Instant::now(), Duration::from_millis(5));
    loop {
        gateway.links.send(NodeId::of("n1").drive(1), |_| Bytes::new());
        if gateway.turn(Some(pause))?.iter().any(|event| matches!(event, LinkEvent::DriveReply { .. })) {
            if last.elapsed() > 20 * pause {
                println!("no answer for {:?}", last.elapsed());
            }
            last = Instant::now();
        }
        thread::sleep(pause);
    }
}

fn start_node(listener: Listener, endpoint: Arc<Endpoint>) -> Result<()> {
    let mut node = Loop::new(endpoint.clone())?;
    let (sender, accepted) = mpsc::channel();
    let dispatcher = Arc::new(OneThread(sender, Waker::new(node.poll.registry(), Token(0))?));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    thread::spawn(move || runtime.block_on(listener.serve(endpoint, dispatcher)));
    thread::spawn(move || -> Result<()> {
        loop {
            for event in node.turn(None)? {
                if let LinkEvent::Request { link, .. } = event {
                    node.links.reply(link, |_| Bytes::from_static(&[0; 24]));
                }
            }
            accepted.try_iter().for_each(|accepted| node.links.add_accepted(accepted));
        }
    });
    Ok(())
}

struct Loop {
    poll: Poll,
    events: Events,
    links: Links,
}

impl Loop {
    fn new(endpoint: Arc<Endpoint>) -> Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            links: Links::new(endpoint, Lane::Data, poll.registry())?,
            events: Events::with_capacity(16),
            poll,
        })
    }

    fn turn(&mut self, limit: Option<Duration>) -> Result<Vec<LinkEvent>> {
        self.links.flush();
        self.poll.poll(&mut self.events, self.links.timeout().into_iter().chain(limit).min())?;
        self.events.iter().for_each(|event| _ = self.links.ready(event));
        Ok(iter::from_fn(|| self.links.poll()).collect())
    }
}

struct OneNode(SocketAddr);

impl Directory for OneNode {
    fn address(&self, _: NodeId) -> Option<SocketAddr> {
        Some(self.0)
    }

    fn is_revoked(&self, _: &Identity) -> bool {
        false
    }
}

struct OneThread(mpsc::Sender<Accepted>, Waker);

impl Dispatcher for OneThread {
    fn has_drive(&self, number: u16) -> bool {
        number <= 1
    }

    fn link(&self, _: Lane, accepted: Accepted) {
        _ = self.0.send(accepted);
        _ = self.1.wake();
    }

    fn admin(&self, _: AdminConnection) {}

    fn enrol(&self, _: Request) -> Enrolling<'_> {
        Box::pin(async { Err(Refusal::NotAnIssuer) })
    }
}

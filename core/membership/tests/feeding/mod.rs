//! The control machines of a node that is given entries, and of the gateways that it feeds. Time stands still for those.

use paddock_consensus::{Config, Control, Message, Output, Tuning, imported};
use paddock_learner::GatewayControl;
use paddock_membership::{Member, Session, State};
use paddock_types::{GatewayId, Peer, Time};

use crate::cluster::id;

pub(crate) fn new_gateway(state: &State, name: &str) -> GatewayControl {
    GatewayControl::new(config(state, name, paddock_consensus::Role::Gateway), Time::ZERO)
}

fn config(state: &State, name: &str, role: paddock_consensus::Role) -> Config {
    Config {
        cluster: state.settings().cluster,
        name: name.into(),
        role,
        session: Session(1),
        serial: 1,
        contacts: vec!["n1".into()],
        tuning: Tuning::default(),
    }
}

pub(crate) fn new_node(state: &State) -> Control {
    let Member { zone, weight, address, .. } = state.member(id("n2")).unwrap().clone();
    let digest_key = paddock_types::DigestKey([0; 16]);
    let role = paddock_consensus::Role::Node { zone, weight, address, digest_key, pool: None };
    Control::new(config(state, "n2", role), &imported(state.clone(), 1, 0), Time::ZERO).unwrap()
}

/// What the node sends to gateways.
pub(crate) fn answers(node: &mut Control, now: Time) -> Vec<(GatewayId, Vec<u8>)> {
    let mut frames = Vec::new();
    while let Some(output) = node.poll(now) {
        if let Output::Send { to: Peer::Gateway(host), message } = output {
            frames.push((host, frame_of(&message)));
        }
    }
    frames
}

/// What the gateway sends.
pub(crate) fn requests(gateway: &mut GatewayControl) -> Vec<Vec<u8>> {
    use paddock_learner::Output::{Contact, Send};
    let mut frames = Vec::new();
    while let Some(output) = gateway.poll(Time::ZERO) {
        if let Send { message, .. } | Contact { message, .. } = output {
            frames.push(frame_of(&message));
        }
    }
    frames
}

fn frame_of(message: &Message) -> Vec<u8> {
    let mut frame = Vec::new();
    message.encode(&mut frame);
    frame
}

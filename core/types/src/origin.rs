//! Where a node's link comes from, and what follows from that (address rule).

/// What the transport has found out about a node that has dialed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The dialer listens at this address, and was given these contacts by its operator.
    Listening { address: String, contacts: Vec<String> },
    /// Another process answers at the address that the dialer names as its own.
    Shadowed,
    /// The dialer runs release 0.3.0, which names no address, and has dialed from this host.
    Host(String),
}

/// How far the sender on a link that it has dialed is believed to be the holder of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whereabouts {
    /// It is where the log or the operator says that this node is.
    InPlace,
    /// Nothing says where it should be, as for a gateway or a node that is joining. Only its history can vouch for it.
    Unrecorded,
    /// It is a copy of the node, or has moved without an operator's word.
    Elsewhere,
}

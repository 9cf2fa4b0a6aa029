use paddock_types::{Epoch, Mark};
use serde::{Deserialize, Serialize};

/// A storage node, as the cluster knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub zone: String,
    pub weight: u32,
    /// Where peers reach it, as `host:port`.
    pub address: String,
    pub state: MemberState,
    /// The epoch of its join or latest return. It answers nothing under an earlier one (R10).
    pub return_epoch: Epoch,
    /// The highest mark of its store that the log has recorded.
    pub mark: Mark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberState {
    Up,
    /// Back, storing new writes, and merging what it missed.
    CatchingUp,
    /// Failed but expected: it keeps its place, and nothing is copied.
    Away,
    /// No longer a target for any slot.
    Out,
}

impl MemberState {
    /// Whether a node in this state is running and takes requests.
    pub fn is_present(self) -> bool {
        matches!(self, Self::Up | Self::CatchingUp)
    }
}

//! The number that said which kinds of event the cluster might use.

use serde::Deserialize;

use crate::old::membership::State;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Format(pub(crate) u16);

impl State {
    pub(crate) fn format(&self) -> Format {
        self.settings.format
    }
}

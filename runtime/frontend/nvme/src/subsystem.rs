//! What an NQN stands for in the cluster's state.

use paddock_client::{Export, Lookup, Subject, Token, WorkerPool};
use paddock_nvme::{Namespace, Refusal, identity};

pub(crate) struct Subsystem {
    pub(crate) token: Token,
    /// The name of the token's disk or snapshot, and what that is.
    ///
    /// A removed token has none, but its host may still connect, and then fails the requests that were waiting.
    /// Refusing it would leave them waiting for ever, since Linux before 6.10 retries after any refusal.
    pub(crate) export: Option<(String, Namespace)>,
}

impl Subsystem {
    pub(crate) fn token_in(nqn: &str) -> Result<Token, Refusal> {
        identity::token_in(nqn).and_then(|it| it.parse().ok()).ok_or(Refusal::Subsystem)
    }

    /// The views must have reached the token. Only a `lookup` tells another host's token from one that was removed.
    pub(crate) fn find(
        token: Token,
        pool: &WorkerPool,
        lookup: &mut Option<Lookup>,
    ) -> Result<Self, Refusal> {
        let (view, subject) = (pool.view(), Subject::Token(token));
        if view.owners().token(token).is_none() && !view.covers(&subject) {
            *lookup = Some(pool.look_up(subject));
            return Err(Refusal::Busy);
        }
        let Some(issued) = view.owners().token(token) else { return Ok(Self { token, export: None }) };
        if issued.host != pool.environment().attachment().gateway {
            return Err(Refusal::Subsystem);
        }
        let name = view.export_name(issued.disk, issued.snapshot);
        let export =
            name.and_then(|name| Export::of(&view, &name).map(|export| (name, as_namespace(export))));
        Ok(Self { token, export })
    }
}

pub(crate) fn as_namespace(Export { size, read_only }: Export) -> Namespace {
    Namespace { size, read_only }
}

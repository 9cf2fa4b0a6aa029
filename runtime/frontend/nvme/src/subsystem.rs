//! What an NQN stands for in the cluster's state.

use paddock_client::{Export, Token, WorkerPool};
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
    pub(crate) fn find(nqn: &str, pool: &WorkerPool) -> Result<Self, Refusal> {
        let token: Token =
            identity::token_in(nqn).and_then(|it| it.parse().ok()).ok_or(Refusal::Subsystem)?;
        let view = pool.view();
        if token.issued > view.position() {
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

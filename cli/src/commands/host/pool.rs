//! The pool of a node that joins.

use paddock_admin_types::{DEFAULT_POOL, Kind, Problem};
use paddock_net::enrolment::PoolFacts;

use crate::context::Outcome;
use crate::format::list;

/// The pool for the configuration of the node `name`. With `None`, that is the default one.
///
/// The node takes its share of the pool's data at once. So among several pools, none is chosen by default.
pub(super) fn choose(name: &str, named: Option<String>, pools: &[PoolFacts]) -> Outcome<Option<String>> {
    let refuse = |code, message: String| {
        let names = Vec::from_iter(pools.iter().map(|it| it.name.clone()));
        Err(Problem::new(Kind::Invalid, code, message).because(format!("the cluster has {}", list(&names))))
    };
    let chosen = match (named, pools.iter().find(|it| it.has_the_node)) {
        (Some(named), Some(own)) if named != own.name => {
            let message =
                format!("{name} is in the pool {}, which only `paddock node pool` changes", own.name);
            return refuse("other_pool", message);
        }
        (_, Some(own)) => own.name.clone(),
        (Some(named), None) if !pools.is_empty() && pools.iter().all(|it| it.name != named) => {
            return refuse(
                "no_such_pool",
                format!("there is no pool {named}; `paddock pool create` makes one"),
            );
        }
        (Some(named), None) => named,
        (None, None) if pools.len() > 1 => return refuse("pool_needed", format!("{name} needs a pool")),
        (None, None) => return Ok(None),
    };
    Ok(Some(chosen).filter(|it| it != DEFAULT_POOL))
}

//! `paddock verify`: puts a checked load on NBD exports, and reports every wrong answer.

use std::process;

use paddock_admin_types::{Kind, Problem};
use paddock_load::verify;

use crate::context::{Context, Outcome};

pub(super) fn run(arguments: &verify::Args, context: &Context) -> Outcome {
    let verdict = verify::run(arguments).map_err(|error| match error {
        verify::Error::NotConfirmed => Problem::from_error(Kind::Invalid, "not_confirmed", &error),
        verify::Error::Start(_) => Problem::from_error(Kind::Failed, "cannot_open", &error),
    })?;
    context.show(&verdict, &verdict);
    if !verdict.passed {
        // Returning a `Problem` would print a second JSON value after the verdict, which says it all.
        process::exit(1);
    }
    Ok(())
}

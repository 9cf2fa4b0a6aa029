//! The commands that put a checked load on disks.

use std::fmt::Display;
use std::process;

use paddock_admin_types::{Kind, Problem};
use paddock_load::verify;
use serde::Serialize;

use crate::context::{Context, Outcome, failed};

pub(super) fn verify(arguments: &verify::Args, context: &Context) -> Outcome {
    let verdict = verify::run(arguments).map_err(|error| match error {
        verify::Error::NotConfirmed => Problem::from_error(Kind::Invalid, "not_confirmed", &error),
        verify::Error::Start(_) => Problem::from_error(Kind::Failed, "cannot_open", &error),
    })?;
    conclude(context, &verdict, verdict.passed)
}

pub(super) fn bench(arguments: &paddock_bench::Args, context: &Context) -> Outcome {
    let results = paddock_bench::run(arguments).map_err(failed("bench_failed"))?;
    conclude(context, &results, results.is_clean())
}

fn conclude(context: &Context, result: &(impl Serialize + Display), is_clean: bool) -> Outcome {
    context.show(result, result);
    if !is_clean {
        // The result says what went wrong, and no second JSON value may follow it.
        process::exit(1);
    }
    Ok(())
}

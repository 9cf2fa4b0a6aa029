# What a request waits for

A request that hung could be explained only with a debugger, or with a simulator's trace of every message.

## Options

- **A `tracing` span for each request, with an event at each step.** Every request would pay for it. The steps that matter
  were taken before anyone knew that the request would hang, so the log would have to be on all the time.
- **A field that each step sets to its reason.** That is cheap, but it is a second copy of the state. It also goes stale
  without any step, as when a replica falls silent or is reported gone.
- **Derive the reason on demand.** A request records only when it was submitted. `Gateway::waits` finds its pieces in the
  operations, the attachment or the scheduler, and asks that part why they are there.

The third was chosen. The reason is a typed value, so stories can assert on it. `tracing` only carries the warning, and nothing in the core
depends on whether a subscriber listens. The warning's timer is in the core, so every front end gets it.
Seeded runs turn that timer off, because they have no log, and call `waits` when they stall.

## What it does not cover

Opens, background jobs, and requests that a front end has not submitted because it has no memory for them. The gateway also cannot
say why a replica does not answer.

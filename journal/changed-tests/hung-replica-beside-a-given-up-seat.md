# Changed check: a hung replica beside a seat that was given up

After the faults, each seed hangs one replica and demands that I/O goes on. Seed 1 with `--aim late-rollbacks` failed that.

Its operator had given up three of five nodes with `accept-loss`, and their drives awaited release. A slot had two holders and a vacant seat that no drive could fill.
The check hung one of the two. Promise 4 says that requests then wait, so the check demanded too much. It already skipped runs with a wiped or destroyed drive, but these drives were sound.

The trial is not skipped now either. It is made once more if every waiting disk has a request in a slot where a loss was accepted, the hung node holds a seat, and another seat is vacant with its drive `Out`.
The simulated operator first releases the drives, and the seat must be filled. The same node then hangs again, and a second wait fails the run. No limit, timing, workload or seed has changed.

## Review

An independent review, whose verdict is model-labelled, compared it with its former version. The first trial has a new excuse, which promise 4 states. The excuse is narrow, and the repeated trial has none, so the check is as strict about every wait that Paddock promises not to have.

# A log that nobody read stopped guests

## How it showed

A gateway logged into a pipe whose reader had hung, and a monitor kept looking at a disk in use. After 335 refusals the pipe was full, and the running guest waited for as long as the test lasted, 37 s.

## Cause

Every thread wrote its own lines to stderr, under stderr's lock. A search for other outputs that a serving thread waits for found these:

| Output | Who waited | Now |
| --- | --- | --- |
| The log | any thread | a spool |
| A panic's message, and the last `error:` line | the ending process, which was then never restarted | 1 s, and 2 s more for the last line |
| systemd's notifications | the main thread, which also accepts links | a spool |
| Reads of the audit log | all eight threads for blocking work, and so `status`, a new client's note and the goodbye | three threads at most, and the exit waits 2 s for them |
| Metrics | nobody: a scrape reads counters, and has 3 s | unchanged |
| Writes of the audit log | the event log's thread, on the event log's own drive | unchanged |
| The keeper's notifications | the keeper, which must not confirm a link before systemd holds it | unchanged |

## Fix

A *spool* is a queue of 1 MiB and one thread that writes it out. A full queue drops its oldest lines, since the newest explain an exit. They are counted in `paddock_dropped_log_lines_total`, and in a line of the log once that is read again.
Each statement of the code may log 100 lines in ten seconds, and one more line counts the rest. That covers every kind of refusal, also those not yet written, without a list.

| Option | Why not |
| --- | --- |
| Make stderr non-blocking | The flag is shared with whoever else has the pipe, it tears lines, and files ignore it. |
| `tracing-appender` | It drops the newest lines, and can be flushed only by dropping it, which a panic that aborts never does. |
| Limit only the lines of refusals | Any other line fills the pipe too, only later. |

## Cost

SIGKILL loses the lines that are still queued. One noisy disk can use up a statement's lines for the others.

## Test

`hosts::side_outputs`, and the tests of `spool.rs` and `repeats.rs`.

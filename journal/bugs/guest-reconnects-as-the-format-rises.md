# A guest that reconnected just as the format rose from 3 was refused its disk

## How it showed

The simulator's seeds 710013474 and 820009461 found it, with the rules of 0.4.0. A VM had migrated in with a token. It reconnected as the format rose to 4, and after its gateway's next restart every open was refused as a loaded guest. It was never shown on real processes.

## Cause

A report of format 3 names no process, and does not say that a hypervisor has the token. Applied in format 4, it reads as the report of another program. A running gateway corrects that with its next report, so the gateway must also end before that.

## Fix

The first plan was to leave the client unknown for a report of format 3. But nothing in the report shows its format: a client over TCP gives the same bytes, and must count as another program.
So the rise renews the version of each disk that has a token. A report is a compare-and-swap on that version, so the old ones become void, and the gateway reports again in the new format.

A stored rise to format 4 must replay as it did, so only a rise from 3 straight to 5 does that. That is the usual upgrade from 0.3.0. With `hold_format = 4` [the bug stays](../../docs/known-issues/hangs/guest-reconnects-as-the-format-rises.md).

## Cost

A client that connects just then waits for one more entry.

## Test

`a_guest_that_has_migrated_in_keeps_its_disk_if_it_reconnects_as_the_format_rises`. The same story with a rise to format 4 is expected to fail.

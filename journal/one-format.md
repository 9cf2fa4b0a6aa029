**Superseded by [format 3](format-3.md) and [format 4](format-4.md).** The gate is now tested between real formats.

# One format, and a gate that is still tested

Before anything was released, the code served four cluster formats and three store formats. The state had a tail for
later fields, messages had trailers and several forms of one answer, and the gateway, the replica and the store each
branched on the format. No cluster needed any of it, so it went, and what was format 4 is now format 1.

The gate has to stay: it keeps an event of a later format out of the log until every process understands it, and it
must already work in the first release. But with one format, no event is ever of a later one, and its tests could not fail.

| Option | Why not, or why |
| --- | --- |
| A format 2 behind a Cargo feature or an environment variable | The tests would run another program than the one that ships, or the shipped one would have a switch that raises a cluster for good. |
| An event that does nothing, and names the format that it needs | It needs a command of its own, and nothing visible shows that it was kept out. |
| **Format 0, which is format 1 without the snapshot command** | Chosen. It costs one constant and one match arm. `hold_format = 0` already makes a process stand for an older release, and the tests assert what they did before. |

Once a real format 2 exists, the tests should roll from 1 to 2, and format 0 should go.

## What the removal showed

Most of the store's tests had run on its first format, without table deltas or shadow extents, because only the replica
raised it. One of them failed on the real format: it wrote to a store that had not yet been told that its file system
was full. A real driver says that before it returns the store, so the test now does too.

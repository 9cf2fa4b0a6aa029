# One writer

## The problem

Deciding who may use a disk took 5,168 lines in 29 files, four times the quorum read and write, and was behind a third of the known losses.
Each fix had added a guess: whether a process is a proxy, whether a loaded guest is the one that lost a disk, which disk a client had before a forced quorum.
Each guess had a record of its own, and a case in which it was wrong. Two QEMUs with one token on one host both wrote, with no error, and no list had that.

[The five rules](../docs/ownership.md) take the other way, which Ceph, Crucible and NVMe's reservations take too: fence an identity that was declared, and refuse what has none.

## Proxies

| Option | Outcome |
| --- | --- |
| Look into the process's sockets, and watch how it reads the greeting. | 0.3.0 did, in 398 lines. A proxy that speaks NBD over pipes looks like any script, and its replaced VM wrote again. |
| List programs by a word in their names. | 0.3.0 did for hypervisors. `qemu-nbd` has the word, so a second list had to take it out again. |
| **List exact names, and refuse every other program a plain name.** | Chosen. A script needs a name, a token, or one line of configuration. |

A process that is on record still reconnects, so an upgrade cuts no running script off.

## The model

`tools/model/src/one_writer.rs` visits every state of two hosts and three hypervisors. With four it found no stale write either, in 12,733,341 states and four minutes.
Each of its ten flaws lets a stale guest write within eight steps.

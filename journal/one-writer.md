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

## A token belongs to one process

| Option | Outcome |
| --- | --- |
| Allow a token one connection. | Breaks `nbdcopy` and QEMU's reconnection, which overlaps the old connection. |
| Let the gateway remember the process. | A restart forgets it, and then the first of two VMs to reconnect wins. |
| **Put the process into the logged key.** | Chosen. It needs no table, and the gateway already reports a process's end. |

The gateway cannot see a process behind TCP, so two such clients with one token still both write, [if they come from one address](bugs/two-machines-wrote-with-one-token.md).

## Loaded guests

| Option | Outcome |
| --- | --- |
| Refuse a loaded guest only if some guest has lost the disk. | 0.3.0 did, with three tables. It refused rightful VMs for ever after one take-over, and served a VM that was saved before a roll-back. |
| Recognise the VM by the name in its command line. | Another guess, and a stale copy has the same name. |
| **Serve it only with a prepared migration, a token [that a hypervisor has used last](bugs/any-used-token-let-a-saved-guest-in.md), or `disk admit`.** | Chosen. It asks nothing about the past. |

The Proxmox plugin holds a hibernated VM's disks with tokens, and runs `disk admit` [only if those have lasted](bugs/proxmox-woke-a-vm-on-a-changed-disk.md).

## Forced quorums

Each host used to note which disk every client had, and a host that lost its notes let a client reach another disk.
Now the log is the only record. A process that is older than the forced quorum keeps what is on record for it, and gets nothing else without an operator.

## The size

The goal was much less code, and this release does not reach it: 2,016 lines of the product went, and 1,932 came.
Of those, 366 are the frozen rules of format 3, in the two files named `format_3.rs` in `core/access`. Migration on one host and the token's process are new.
`KeyState` and `Step` keep their old variants, because stored logs name them. They can shrink once no supported log has format 3.

`core/membership/tests/replay.rs` applies random histories, and compares each state with what 0.3.0 derived. One run of 600,000 entries found no difference.
In two of its 1,500 histories, 0.3.0 itself had two writers on record. [Honest gateways can do that](bugs/two-writers-after-a-shortened-key.md), so the conversion keeps one.

## Wrong guesses

- A vhost-user client that reconnects has running queues, just as a loaded one does. It needs a mark in `/dev/shm` to tell them apart.
- A second gateway of one host cannot be shut out through the log, since a hostile gateway could then deny another host's VMs.

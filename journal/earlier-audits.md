**Superseded by [the checks of the promises](promise-checks.md).** These runs of the audit are from before commit d397aac3.

# Earlier audits

## After 4 January

[The audit](../tools/audit/README.md) now keeps its guests reconnecting through take-overs, rollbacks and migrations.

| Commit | What ran | Result |
| --- | --- | --- |
| `af6f754` | All 126 scenarios, with data in memory. Ten are new: losses of power, sick hosts and a proxy, in the random mix. | 125 passed. One took a right wait for a fault, and passes since it [was changed](changed-tests/audit.md). |
| `6f78de8` | All 116 scenarios, with data in memory | 114 passed. Two took documented behaviour for a fault, and pass since they [were changed](changed-tests/audit.md). |
| `9870e01`, `78ea753` | All 116 scenarios, about half at each commit, with data in memory | 114 passed. Two found a needless refusal of `replace-drive`, which is fixed. [The journal](promise-checks.md) has this run, and the outside checks of [the list of promises](../tools/audit/promise-list.md). |
| `e6a9d88` | All 116 scenarios, with data in memory | 115 passed. `vhost_migrations_in_a_random_mix` failed; in further runs it [sometimes ends with a slot that needs an operator](fresh-seeds.md#after-the-renaming-at-e6a9d88). |
| `dff9497` | All 116 scenarios, with data in memory | All passed, with 9,380,630 requests. |
| `b4d1093` | Separate machines, with 12 power cuts and 10 partitions | 622,835 requests, and no wrong answer. A blackout while a zone with two voters was down needed `paddock force-quorum`. |
| `b4d1093` | The soak, for 15 minutes | 1.9 million requests, and no wrong answer. It failed all the same: the checker's own memory grew from 247 to 309 MiB, because [it kept the zeroes of every discard](soak.md#the-checker-grew). That is fixed. |

The simulator finds rarer things. [The journal](fresh-seeds.md) has each sample of fresh seeds, with its failures.

## The audit of 4 January 2027

Five reviews that had no part in the server took turns to list these promises and to check them against real processes, with
[a recorder and a checker](../tools/audit/README.md) of their own. The last did so at commit `ff28551`.
There no read was wrong, no acknowledged write was lost, and no nodes disagreed. **Later checks found [many bugs](bugs/README.md) that this audit had missed.**

| What ran | Result |
| --- | --- |
| All 94 scenarios, with data in memory | All passed, with 9,026,528 requests. With a zone stopped, killed, paused, limping or cut off, none took over 0.08 s. |
| All 94 again, with other seeds, on ext4 | 93 passed, with 7,490,750 requests. With a zone away, none took over 0.17 s. |
| `streams_in_a_full_cluster_with_bit_rot`, the one that failed | The audit was wrong. It damaged a running store through the page cache, Linux logged a collision with the node's direct writes and failed its I/O, and the node stopped, as it must. It now writes directly too, and passed with that seed and three more. |
| Nine of the scenarios on a machine with two cores | All passed, with 831,790 requests. |
| Six nodes and a gateway on separate machines: a power cut right after set-up, then under load 10 more, 5 partitions, and a zone whose clock jumped by an hour and back | 515,433 requests, with no error but 38 hang-ups from the two cuts to the gateway. All nodes showed the same 68 epochs, and no operator was needed. |
| A control: one more cut, with syncs turned into no-ops | The checker found 26,051 wrong blocks, as it should. |

Those machines keep direct writes through a cut and never tear a 4 KiB block. So 6 of the 10 cuts were made with the nodes
on the page cache, which they no longer use. Torn writes are left to the store's tests, to the tests that cut the power of simulated drives beneath
ext4 and XFS (`cli/tests/cluster/faults/drives`), and to [the simulator](simulator-in-detail.md#a-million-seeds), which also finds rarer things.

**The soak** ran for an hour on a machine of its own: 197 storms of faults, 42,703 epochs, 966 snapshots and 9,806,492 requests, with no wrong
answer and [no growth beyond its limits](soak.md#the-hour-again). That was at `4c35fd8`, one commit before `ff28551`.

**What the audits found** before that:

| Finding | Outcome |
| --- | --- |
| If a migration's source restarted or hung before the switch-over, the idle destination took the disk from the running guest. | Fixed: `source_is_absent_before_the_switch_over`. The destination reads throughout. |
| A gateway that was cut off let a new client in to a disk that it had lost, and then failed it with `EIO`; or it named the size from before a growth. | [Fixed](attaching.md#a-new-client-on-a-gateway-that-is-behind), at the second try: `new_guest_at_a_gateway_that_is_behind`. |
| A migration that began while its source was reported gone failed the guest. | [Fixed](../docs/ownership.md#migration): `migration_begins_while_its_source_is_gone`, `vhost_migrations_in_a_random_mix`. |
| Flattening a nearly empty disk of 64 TiB had not ended after three minutes. | Fixed: a transfer lists the objects that exist. `largest_disk`. |
| A node that is removed before it is reported gone keeps its grace. | Fixed: `accepting_a_loss_keeps_the_last_copy` gives the order once. |
| Over TCP, a write of a closed connection landed on newer data, 2 times in 728. | Fixed for the gateway's own host: `nbd_over_*`. For other hosts it was [fixed later](nbd-server.md#from-another-host). |
| `init` and `join` did not sync the configuration, so after an early power cut no host started. | Fixed: the cut right after set-up, above. |
| In a full cluster reads failed with `ENOSPC`. | [Fixed](full-cluster.md): `full_stores`. |
| A gateway that was cut off while a snapshot was pending lost the disk, and its guest got `EIO`. | Fixed: `snapshots_in_a_random_mix`. |
| `apply` took a diff of another disk, wrote under a running guest, and changed a disk before it found that the snapshot's name was taken. | Fixed: `diffs_that_do_not_fit_are_refused`. |
| For one lease after a node was killed, `maintenance begin` still let another zone stop. | Fixed: `interface_wait_and_maintenance`. |
| `inspect` showed a block as unwritten if it was last written before a snapshot. | Fixed. |
| In a full cluster with a zone down, writes wait, and reads behind them. | [Fixed](counting-space.md#one-holder-full-and-one-absent): `full_stores`. |
| A catch-up of 4,096,000 bytes counted 224 as `repair`. | Fixed: `catch_up_copies_what_was_missed` requires 0. |

**Not audited then:** upgrades, a lost block in a flattening, `force-quorum` for an old disk, `accept-loss` where the last copy is behind, a gateway
that lies with full knowledge of the protocol (that is left to [the fuzzers](../docs/fuzzing.md) and the simulator), and clusters of more than 30 nodes. The audit's hypervisor is its own: QEMU and libvirt are left to the *cluster* tests.

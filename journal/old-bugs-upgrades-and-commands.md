# Earlier bugs, upgrades and commands before release 0.4.0

A reviewer who wrote none of the code ran three checks on real processes, first at 72b8e10f and again at 9ccea7d0. **No read was wrong, no write was lost, and no earlier bug showed.**
The builds had no LTO, and the machine's load was between 90 and 270 on 32 cores, so these runs say nothing about stalls.

## Scripts of earlier bugs

Each of 139 cases stages one earlier bug. At 9ccea7d0, 135 behaved in the full run, and four gave no verdict. Those four behaved when they were run again:

- Two emulated guests met their script's time limit, and two streams did not fill their link, while the rest of the run took the CPU.
- The script of a node in a crash loop did not make its node fail, in three runs of six. That node had one slot, so its store probably never grew to the limit on file sizes. The script now takes the node with the most slots.

One more case ran only at 72b8e10f: a TLS 1.2 connection outlasted 2^24 records.

The scripts were first run as they were written for 0.3.0. Of 127, 97 behaved and 30 gave no verdict. Six that time a stall or count CPU were left for later.

| Cases | Why they gave no verdict | What changed |
| --- | --- | --- |
| 16 | Hosts from `init` and `join` refused the scripts' plain disk names, since only `dev up` read `PADDOCK_DIRECT_CLIENTS`. | The product. Those commands now read the variable too (a593ae0f). |
| 1 of those | It sends `Idempotency-Key` without `Paddock-Seen`. | It takes the changelog's step. |
| 4 | The machine lacked a kernel or UEFI firmware for a guest. | Both were installed. The CSI script also needed the loop module, a closed file and the variable in its guest. |
| 3 | They read the backup scripts from the manual. | They run the scripts of 0.3.0's manual with today's program. |
| 3 | They search a drive for a guest's bytes, which are encrypted now. | They use an upgraded cluster, whose drives are plain. |
| 2 | A fourth node in a container needs `--zone`. | They take the changelog's step. |
| 1 | A new name needs `gateway readmit` after `force-quorum`. | It takes the changelog's step. |
| 1 | The Proxmox plugin reads which host has a VM, and the script had no such record. | It moves the VM's configuration, as Proxmox does. |

Three cases had passed without testing anything. Two waited for a guest's bytes on an encrypted drive, and one had all its requests refused for the missing header. They behave with those mistakes corrected.
One of the six later cases used a name from two addresses, and now takes a new name for each connection. The five cases that search a drive now run on plain drives, and so say nothing about encrypted ones.

## Upgrades

The programs of 0.1.0, 0.2.0 and 0.3.0 each wrote fresh clusters of three to seven nodes. These had snapshots, clones of clones, roll-backs, flattenings, grown disks, odd sizes, limits and exported diffs, and from 0.2.0 on a disk in the trash.
Each upgrade followed [the guide](../docs/upgrade.md). Two `qemu-io` guests stayed connected throughout, checked every read, and allowed no error.

| From | The path | The fault |
| --- | --- | --- |
| 0.1.0 | `paddock upgrade` twice on each node | Each run got a kill at a random moment, and was repeated. Some had ended before the kill. |
| 0.1.0 | The same with `--without`, and the missing node later | The same, and one node was dead. |
| 0.1.0 | `dev upgrade` | A node was killed after the start, as in both rows above. |
| 0.2.0 | A roll to 0.3.0, and a roll to 0.4.0 | A node was killed during each roll. |
| 0.2.0 | One pause | One node was dead. |
| 0.3.0 | A roll | A node was killed during the roll. |
| 0.3.0 | A roll with `hold_format`, a roll back, and a roll for good | A node was killed during each roll. |

Every disk and snapshot was then compared with its model, byte for byte. That was repeated after two drives were encrypted and all nodes lost their notes in a kill, and again after two nodes were wiped in turn.
Each path ran twice at 72b8e10f and once at 9ccea7d0. **All 21 runs held,** with 240,465 requests of guests and 27 GiB compared.

Three earlier runs stopped at mistakes of the check. It expected success from `paddock upgrade` beside a running node, and encrypted a drive of three nodes without `--force`.
The guide now says that the first exits with an error. It also said that the format rises beside a dead node, which holds only for the rise to format 3.

## The commands of 0.3.0

194 commands and API calls from 0.3.0's manual ran with each program against a cluster of each release. The check compared exit codes, the fields of answers and the names of metrics. Six of the commands are refused by 0.3.0 too, so only their refusal was compared.
None of the 736 commands and options in the old help is gone, nor any key of the example configuration, nor any code of status.

| What differs | What was done |
| --- | --- |
| The old `credential replace` left a new node without its drives' key. | [Fixed](bugs/old-command-drops-a-node-s-key.md), and the changelog has a step. |
| `disk export --quick` is refused. It is the only option in the help of 0.1.0 that is gone. | [It stays removed](bugs/quick-diff-fits-another-base.md#the-idle-option). The changelog has the step. |
| A Python script is refused a plain name. That includes `nbdsh`. | The changelog had the step. |
| `Idempotency-Key` needs `Paddock-Seen`. | The changelog had the step. |
| An old full backup is restored as a private disk, and not through old nodes. The old program cannot import a new one. | The changelog had the steps. |

The API's description now builds `BusyDisk` with `allOf`, and that type keeps its fields.

## Not reached

The upgrades used `dev` clusters and no package, had no guest on vhost-user-blk, and no real loss of power. The old manual's pages on Kubernetes, Proxmox, Cinder and mapped devices were reached only through the scripts of earlier bugs.

# A thread for each drive

A node had one store, and any error of its device ended the process. A host with eight drives needed eight nodes, with
eight leases, and a dead drive waited out the ten minutes of grace that are meant for a reboot.

## Threads

| Option | Why not, or why |
| --- | --- |
| [up to four threads at one store](data-threads.md), as before | They gained 15 to 30% for large transfers and nothing for small ones, and one hung device stopped them all. Deleted by "Serve a store from one thread, with no lock". |
| one link for each host, and a hand-off to the drive's thread | A wake-up more for each request, which costs [50 µs](transport.md). A hung drive's requests would have to be kept from filling the link. Not built. |
| **a thread, a ring, links and a note for each drive** | Nothing on the data path is shared. The price is smaller batches, since a gateway spreads its requests over more links. |

The server name in the TLS hello says which drive a link is for. The listener hangs up before the handshake if that drive
is not open, since every gateway's worker dials a dead drive again within 50 ms.

Each drive also has a *supervisor* thread, which makes every other call that may hang: opening, recovering, and a look at the
device each second. Without that look, an idle drive could be dead for days. A failed read of the superblock does not stop the drive. It
starts a scrub, which writes the superblock again, and only a failed write stops it. The first design stopped a drive whose
superblock had become blank. That would have turned a `wipefs` on three running hosts, which a scrub mends, into three formatted stores.

One file for all drives' notes would have been simpler, but writes to one file take its lock in the kernel.

## Opening a drive again

A store that has failed a write is given up with all its memory, and recovered from the device, as after a restart. Its
replica draws a new *opening*, so that nothing which was true of the process counts as proof for it.
It is first tried after 2 s, well before the cluster gives it up. A drive that opens and then fails again waits eight times as long each
time, because each return costs epochs and may begin a fill.

## A thread that cannot be killed

The kernel closes a process's files only when its last thread has ended. A thread in an uninterruptible wait thus keeps the
port, the data folder, the notes and every other drive locked. So a node that stops closes each drive itself, and unlocks its folders
if one does not answer. After SIGKILL it cannot, and the next process has to wait until the kernel gives the device up.
Private tables of descriptors would cure that only in part, since io_uring's workers share the table of the thread that has the sockets.

## Finding drives

| Option | Why not, or why |
| --- | --- |
| read every block device of the host | One may be a guest's disk that this very node serves, so the start would hang. The service may not open them either. |
| a table of drives that the node keeps in its state folder | Root gives the service the devices that are listed. A node that was broken into could list the system's drive. |
| **`node.toml` lists paths and serial numbers, and superblocks decide** | Serial numbers are read from sysfs, which opens no device. Root alone decides what the service may open, and there is one list. |

The price: under the package, `drive add` must be typed on the host, and a removed drive's section stays until root deletes it.
No node erases a device, so an admin's credential cannot destroy what is not Paddock's.

A drive from another host is refused untouched. Taking it in as an old copy would need a second identity for a store, to save one fill.

## What went wrong

- **A replacement for a hung drive got no requests.** The old thread still had the links, so gateways never dialed again. The
  node now keeps a weak handle on each link, and hangs up from outside.
- **Two `drive add` in a row took one number** under the package, since the cluster had not listed the first yet. The second
  overwrote the first one's section. The number must now be unused in the file too.
- **Reading a blank device locked it,** so `drive replace`, which is meant to cut that read short, would have found it in use.
- **Removing a drive that was found in another's place** would have dropped the other's path from the file.

## Figures

All are single runs of a debug build, on four cores of a very busy machine, with `paddock-bench drives --disks 8 --rate 2000`.

| On loop devices | One drive: errors | hang | Two, in a planned reboot: errors | hang |
| --- | --- | --- | --- | --- |
| recovery begins, s | 12.1 | 32.3 | 12.1 | 32.3 |
| bytes moved against held | 1.01 | 1.01 | 0.99 | 1.02 |
| longest stall, ms; in calm | 54; 91 | 23; 46 | 660; 134 | 415; 37 |
| the same before there were stand-ins | | | 12,582 | 15,630 |

On files in memory the last two stalls were 126 and 116 ms. They came when the reboot began and ended. No request took 40 ms when the drives died.

With one core for each host, eight drives cost a host 36 µs for a 4 KiB write where one cost 28, and 11.5 against 9.1 for a read.
Eight cores could then give about six times the peak. **That is an estimate:** the peak with eight cores was not measured, and
neither was the gain of `COOP_TASKRUN` in this build. At rest, 24 drives' threads and supervisors take 0.6% of a core.
